---
topic: Wrong answers
summary: "members tell each other their quorums."
---

# A rolling change of R and W read stale

*2027-01-09. Status: fixed, from level 12.*

Found by independent testing by a model, of the core.

## How it showed

The cluster file went from R = W = 2 to R = 1 and W = 3, and nodes were restarted one at a time, as the reference says. 49 of 50 reads through a restarted node missed an add that another had just saved.

## Cause

Each node used its own file's quorums, and never heard of another's.

## Fix

A node tells its file's quorums with the roll call, unless they are the defaults. Each uses the least R that meets every member's W, and the least W that meets every member's R (`serve/peers/quorums.rs`).
Asking operators for two rolling restarts would have left the documented way wrong.

## Cost

From the first restart to the last, every node uses the higher R and the higher W of the two files. With the defaults nothing more is sent.

## A bug in the fix

Independent testing by a model, of the core, found that a stopped member's file went on counting. With `r = 1` in it, the two nodes that were left refused every write, after `can-stop` had said yes.

A silent member now raises R and W no higher than the defaults. To forget it altogether would let two nodes that are cut off only from each other read stale again. This way each either meets the other's file or uses at least a majority.
`can-stop` goes by the highest quorums that the members who stay are using. Requests can still be refused in the seconds until a member is found silent, and `status` goes by its own file.

The tests are `the_file_of_a_member_that_is_down_makes_nobody_refuse`, with a planted bug, and `the_quorums_that_count_are_those_that_the_other_members_use`.

## What is left

Two nodes learn each other's quorums only once they have met since the restart. A client that sends its own `r` or `w` must itself meet both files.

## Test

`reads_meet_writes_at_every_step_of_a_change_of_quorums`, with the planted bug `a-node-goes-by-its-own-files-quorums`.
