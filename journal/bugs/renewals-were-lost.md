---
topic: Saved data is lost, or a node is stuck
summary: "a cart is now hidden at its deadline, and destroyed only when no renewal can turn up."
---

# Expiry destroyed carts whose renewal was saved

*2027-01-05. Status: fixed.*

## How it showed

- Shoppers on the small side of a cut renewed their carts every second, or sent `PERSIST`. Each request was answered as saved. After the heal the carts were gone.
- The same happened when the renewal was saved on two fallbacks, with all three owners in reach of each other.
- With no fault, `EXPIRE` answered 1 some milliseconds before the deadline, and the key died.
- A renewal of a cart that was only on the other side of a cut found it empty, and wrote nothing.

## Cause

An expiry was a removal, made as soon as a majority of the owners had no later deadline. But any W nodes may save a renewal, and a dead dot never comes back.

## Fix

Expiry now has two steps.

**Hiding** is a function of the row ([`timeline.rs`](../../crates/expiry/src/timeline.rs)). A deadline says since when its cart has lived, as well as until when, and a renewal keeps the
"since" of what it replaces. Deadlines that touch form one *spell*, and the cart expires at the end of each. So a renewal that turns up late closes the gap and undoes the expiry just by being
merged, and one that was made after the deadline does not. The first read after a deadline still saves a record before it answers, so that no slow clock shows the cart again, but that record ends nothing.

A read shows hidden lines as superseded. A removal or a `set` with its context therefore ends them, and no other write does. A renewal of a cart that seems empty is written all the same. It covers no line, so it can
lengthen a spell and cannot give a deadline.

**Destroying** is left to the sweep, and waits for the *horizon* ([`horizon.rs`](../../crates/protocol/src/expiry/horizon.rs)). Each pong says whether its sender has given all that it held for others to a majority of
their owners. A deadline is swept once every member has said so at least 3 s after it, and the sweep's read must hear every owner. A renewal that took longer than that to save is answered with an error.

Up to W − 1 members that are down are left out, so that one dead node of 600 does not stop it. That is safe only if the other copy still exists, so it is not done after any restart or removal that the absent member has not outlived.

## Tests

The stories in `testing/sim/tests/traps/renewals.rs`, each rule with a planted bug; `commands_on_keys_that_are_out_of_sight_keep_them_and_their_own_values`; and
`a_renewal_is_confirmed_only_if_it_was_saved_before_its_cart_could_be_destroyed`. [`horizon/model.rs`](../../crates/protocol/src/expiry/horizon/model.rs) tries every order of pongs, handoffs and one lost disk on the real code, and shows that each of six rules is needed.

The history checker used to excuse any expiry whose renewal was degraded. It now demands that the renewal holds in the final copies, and in return lets it bring back what a read had shown as expired.
Seeds from 4,000,000,000,000 on make such renewals through cuts.

## Cost

- Expired carts stay on disk for about ten seconds more, or minutes at 600 nodes, and [for as long as some members are away](../../docs/runbook.md#expired-carts-that-are-not-destroyed). A scan reads each of them meanwhile.
- A cart that is read before it is swept takes two writes to expire, not one, and the first needs a dot.
- `EXPIRE`, `PERSIST` and `GETEX` of a missing key make a write, and leave the few bytes of a deleted key.
- A deadline is saved on the cluster's W nodes even if the client asks for fewer.
- A pong is about 30 bytes longer, and a node that has carts due sends up to ten more pings a second.
- Deadlines are stored in a new form, and the wire version is 6. Old deadlines are still read.
- A cart that was shown as expired can come back, if a saved renewal turns up.

## Attempts that failed

The first rule left out any W − 1 members that were down, owners too. The model, which was written after the code, broke it at once: a renewal is on an owner and a fallback, the fallback loses its disk, and the owner
answers a ping and then goes down. An owner hands nothing over, so its pong says nothing of its copy. A key's own owners are now always waited for, unless the cluster has never had a fallback.

The wider search then lost a line that was added after a deadline. A degraded read hides a line on one owner's note, so that the renewal which follows does not bring it back, and that renewal had stored the line as expired. It now stores only what two notes show.

A later search of 12,000 seeds found two more:

- A sweep gave a time to a deadline that had none by replacing it. A client's write that ended the original at that moment left the sweep's copy, which then took later adds (seeds 3000000002798 and 4000000002212).
  The time is now a record beside the deadline: `a_deadline_that_is_replaced_while_a_sweep_gives_it_a_time_takes_nothing`.
  Of two such records the earlier counted, so one that turned up late moved a deadline that had passed, and brought lines back. A saved expiry now fixes the time: `a_dating_that_turns_up_after_the_expiry_brings_no_line_back`.
- A read that heard a late note hid a line that the saved expiry did not, and the next read showed it again (seed 4000000003049). Notes now count only until the expiry is saved, and for the sweep:
  `a_note_that_turns_up_after_an_expiry_was_saved_hides_no_line_from_only_some_reads`.

## Independent attack

[`properties.rs`](../../crates/expiry/src/properties.rs) runs random commands against a plain model of Redis, with and without sweeps, and then on two sides of a cut. The reproductions on real processes pass, and damaged records cause no panic. Two bugs came with hiding, and are fixed:

- **Hidden lines had no bound.** The size check saw only what a read shows, so a key that was used again and again grew for as long as one owner was down. A write that grows a cart is now refused once its hidden lines pass the ceiling, unless it clears them. That costs availability for such a key. See `lines_that_cannot_be_destroyed_do_not_pile_up_without_end`.
- **A merge could bring expired lines back.** A new value superseded the only line that the deadline had seen, and the merge then moved that value. An assignment to a cart with hidden lines now leaves a pin, as a removal does. See `moving_a_value_that_superseded_an_expired_line_brings_no_other_line_back`.

In simulated clusters of 60 and 600 nodes, of which a different one was down every 45 s, the horizon went on, about one such outage behind. No member was slow, and none joined or left.

A second attack tried 105 stories on nine nodes. A renewal was saved on an owner and a fallback, or on two fallbacks, and kept from the other owners. One of its disks was
then wiped, replaced, removed, made to fail or left alone, and the other node stayed up or went down. Meanwhile nodes joined, that node or another owner left, or another
owner was wiped. The renewal held in every one.
