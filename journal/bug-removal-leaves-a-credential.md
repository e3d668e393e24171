# A removal left a credential valid

*2027-01-05. Status: fixed.*

## How it showed

An operator removed a stolen machine's name, and the thief still joined and read a cart. In one case the node that took the order had a clock ten
minutes slow. In the other the name had a credential and had never joined, so the order was refused.

## Cause

A removal [revoked the credentials that were dated before it](revocation.md), which compares two machines' clocks. It was kept in the name's member record, so it needed one.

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

A second removal of a name can still be lost, if its node has missed the first and also has a clock that is behind the first's.

## Independent attack

That last case stays open, with `a_second_removal_holds_although_its_node_missed_the_first_and_has_a_slow_clock`. The node could give its order again when it hears of a
higher number. But it hears just the same if its order came first, and the operator has since removed the name elsewhere and readmitted it. It would then throw out a good
member, and what only that member holds. Only clocks tell the two apart.

Two tests of who may call the admin API removed the name `nobody`, and expected 404. They now expect 200, which is the fix itself. Their 401s and 403s are as they were.
