---
topic: Security
summary: "a removal closes the name, and only its number opens it again."
---

# A removal left a credential valid

*2027-01-05. Status: fixed, but for two removals of one name that are dated by wrong clocks.*

## How it showed

An operator removed a stolen machine's name, and the thief still joined and read a cart. In one case the node that took the order had a clock ten
minutes slow. In the other the name had a credential and had never joined, so the order was refused.

## Cause

A removal [revoked the credentials that were dated before it](../revocation.md), which compares two machines' clocks. It was kept in the name's member record, so it needed one.

## Fix

Credentials are issued offline, so the cluster cannot list the keys to revoke. It closes the name instead. Each removal has a number, and only a credential
that was issued to follow that removal is accepted afterwards: `cartwheel admit --after-removal NUMBER`. The next removal has a higher number, and so revokes that one.

The numbers begin above any date, and use the fields that held dates, so no format changes. A number includes the time of the order, which only serves to keep it
from being guessed in advance, and to order two removals whose nodes had not heard of each other.

Removing a name that is not listed adds a record for it.

A node in a trial has the admission key. If its credential is dated after a removal, it issues itself one that follows that removal, so trials work as before.

## Tests

`a_removal_revokes_an_unused_credential_whatever_its_date_and_only_its_number_readmits`.

## Cost

Readmitting takes a number, which `remove` and the refused node both print. A misspelt name is now revoked, where it used to be an error.

A second removal of a name could still be lost, if its node had missed the first and also had a clock that was behind the first's.

## Independent attack

**A slow clock.** The node cannot simply give its order again when it hears of a higher number. It hears just the same if its order came first, and the operator has since removed the name elsewhere
and readmitted it. It would then throw out a good member. Only clocks tell the two apart.

So it now keeps each order until half of the seeds or members have said what is revoked, and two machines have agreed on the time ([`gossip/late_orders.rs`](../../crates/protocol/src/gossip/late_orders.rs)).
That gives the number which a right clock would have. If a lower one has outranked the order, it gives the order again. The tests are `a_second_removal_through_a_slow_clock_revokes_what_followed_the_first`,
with a planted bug, and `a_first_removal_through_a_slow_clock_leaves_what_followed_the_second`. The cost is a round of questions for each removal. The number that `remove` printed is out of date once the order has been given
again, but the refused node prints the right one. A node that is cut off, and then suspended with its clocks, takes its order for later than it was.

The order is still lost if the node restarts before that, or if it was the first removal's clock that was wrong: nothing then says how old that is.
`a_second_removal_holds_although_its_node_missed_the_first_and_has_a_slow_clock`, whose node hears of no clock, is still expected to fail.

**Two slow clocks.** Giving an order again had a cost of the same kind. If a later removal was also numbered by a slow clock, it looked like an earlier one, and a node that was readmitted after it was removed.
An order through a right clock would have outranked it too. The fault was in the later number, and that cannot be mended once it has been printed, since a credential may follow it.
So a removal is now dated no earlier than the last time that two machines agreed on, plus what the node has run since. That raises a number toward the right one, unless two machines agree on a fast time: a node that has just heard both then numbers an order as they would.
`a_first_removal_leaves_what_followed_the_second_although_both_clocks_are_slow` fails without it, and `a_second_removal_revokes_what_followed_the_first_although_both_clocks_are_slow` shows that the thief stays out.
These stories used to make their numbers up. They now slow the node's clock, and ask it for the date as the admin API does.

A node that has heard no other clock since it started still has only its own, and so has one that agrees with another slow one. It could refuse the order, but the last machine in reach must be able to shut a thief out.
`a_first_removal_leaves_what_followed_a_second_through_a_slow_node_that_started_alone` is expected to fail.

Two tests of who may call the admin API removed the name `nobody`, and expected 404. They now expect 200, which is the fix itself. Their 401s and 403s are as they were.
