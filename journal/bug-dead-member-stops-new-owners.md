# One dead member keeps new owners from voting

*2027-01-05. Status: open.*

## How it showed

When all of a partition's owners change at once, as when three mirrors join together, they do not vote while any member is dead, even one that never
had the partition. The previous owners keep their rows meanwhile, so a leave does not end. If only one owner is new and the others have all restarted,
a dead member in the new owner's data center has that effect.

## Cause

With no owner that votes, nobody knows who the previous owners are, so the new ones wait to sync with every member (`protocol/src/readiness/rule.rs`).

## Fix

None has been made yet.

## Tests

This is expected to fail:

- `mirrors_that_join_together_vote_although_a_stranger_is_dead`
