# No node gives turns beside a full disk, or in a data center with no partitions

*2027-01-09. Status: open. Found by [the search of features](searching-every-feature.md#what-it-found-on-the-newest-build).*

## Cause

Only a key's owner in a data center gives turns there, since it judges each edit by its own copy. An owner with a full disk merges nothing, so entries pass it over. A new data center has no owners until all its nodes have joined.
Each entry then saves its write elsewhere, and counts a lost turn.

The search had also seen wrong answers in a new data center that the metric missed. Those may have been [another bug](bug-adds-in-a-move-get-other-sums.md). With that fixed, 1,200 races in the simulator
had none. Each that went wrong had begun before the data center got its partitions, and was counted.

## What a fix needs

A stand-in that all entries agree on, with a handover in each direction. Handovers follow the ring today, and a full disk is no part of that. It was not built.

## Tests

`commands_take_turns_although_their_owners_disk_is_full` and `commands_take_turns_in_a_data_center_that_has_no_partitions_yet` are expected to fail. `commands_take_turns_in_a_data_center_that_is_being_filled` passes.
