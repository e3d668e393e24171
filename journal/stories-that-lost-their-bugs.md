---
topic: Testing
summary: "holders, pulls and the roll call had come to pass them."
---

# Stories that no longer caught their planted bugs

*2027-01-08. Status: current.*

After reads, writes and repair were rebuilt, `scripts/planted-bugs` missed nine bugs in the files from `background.toml` to `leases.toml`.
None was deleted, and no assertion was changed.

| Bug | Why it was missed | Now |
|---|---|---|
| `reads-wait-for-no-late-echo` | The roll call also waits for a witness that is 400 ms away | The story also has links so slow that the roll call gives up |
| `vote-before-old-acknowledgements-expire` | The home became a holder, and the read asked it | The reader does not hear of the holder |
| `old-acknowledgements-count` | A wipe changes the owners' digest, which voids the acknowledgement | A new story rolls the disk back |
| `a-context-drops-burials` | C pulled the old version while a read waited 1.6 s | B is cut from C, and the story checks that C is empty |
| `stand-ins-make-up-only-w-copies` | Pulls count stand-ins in a function of their own | The bug is planted there |
| `any-queue-of-reads-has-room` | Writes no longer go through this limit | A new story piles up the repairs that follow reads |
| `an-add-is-taken-for-the-whole-line` | A holder that may have been missed also leads to a recount | `also` |
| `row-digests-that-a-client-can-predict` | The rows came with no walk of the trees | The story also wipes the replica |
| `a-successor-acknowledges-for-the-holder` | The write is short, and a lessee that knows of a holder asks it | `also` |

Two that needed a shift of the seed have other stories now: `a-nodes-own-queue-explains-no-silence` and `a-lease-is-not-timed-by-the-timekeeper`.

A later run missed a tenth, `a-start-begins-no-round`. Pulls that are owed also keep the owners from being settled, so it has `also`.

## Wrong guesses

For `old-acknowledgements-count` we first hid the holder from the reader, then hung the home's disk in place of pausing it, and then held its gossip.
None was enough. The trace showed different digests in the two acknowledgements.

## Found on the way

- **A stale read under a lease, with no bug planted.** `a_holder_that_is_put_back_across_a_change_of_timekeeper_shows_the_write_that_it_confirmed` failed with
  `CARTWHEEL_SEED_SHIFT=24`, one shift of 41. The holder is put back by 26 ms and asks its timekeeper two questions at once. The answer to the first echoes
  the number of the second, so they seem to have arrived out of order. The holder finds nothing wrong in that echo, and answers from its past. That is [fixed](bugs/lessee-put-back-reads-stale.md).
- The requests that a replica parks in `serve/replica/` are limited by count and bytes, and no longer by `LONGEST_QUEUE`.
