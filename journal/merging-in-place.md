---
topic: Speed and scale
summary: "a merge costs what its delta does. Encoding and decoding still cost what the row does."
---

# Rows merge in place

*2027-01-10. Status: current.*

**Decision.** The one merge edits a row, and looks up only the dots that the other row has. A store *absorbs* a delta into the row in its slot, and thins only the lines that changed.
Stored bytes and the merge's results are as they were. Encoding and decoding still take time in proportion to the row, and are now most of what rows cost.

## The problem

A merge rebuilt a row's labels, runs and stamps. The store then scanned the result four times to tidy it, and compared it with the old row.
In a profile of the holiday mix at 35,000 operations a second on three nodes, decoding took 8% of the time, merging 7%, encoding 3% and thinning 2%.

Carts have five lines on average, but the rows that are written do not look so. We recorded every row and delta that one node merged:

| At a merge | Holiday mix: median, mean, 99th percentile | The shop's |
|---|---|---|
| The row's bytes | 207, 442, 3,543 | 176, 214, 860 |
| Its runs | 16, 41, 367 | 9, 12, 56 |
| Its lines | 4, 6, 25 | 4, 5, 29 |
| The delta's runs | 1, 10, 351 | 1, 2, 23 |

A hot cart has few lines, but many concurrent sets, each with a label, a run and a stamp. Those nodes were a test build on a busy machine, which makes contexts older and such rows longer.

## Options

| Option | Verdict |
|---|---|
| A second merge, for adds alone | An earlier trial gained 0 to 2%. It skips sets, removals and repair, and must be kept equal to the first |
| Cut out the fields that a delta touches, merge those, and put them back | Not built. A dead dot has no field, and a line's runs lie all over the row, so the cutting alone walks it |
| **Look up each of the delta's runs, list the edits, and then make them** | Chosen. Up to six edits are made one by one, and more by copying the list, so two long rows still merge in linear time |
| Keep a small delta's label, run and stamp inside the row | Not built. It saves three allocations of about 50 instructions each, and would take every row from 128 bytes to about 190 |
| Decode stamps only when they are asked for | Not built. They are 40% of a decode, but a row with bad stamps would then be accepted |

`merge` is now a copy and `merge_in`. A row is copied before a write only if something needs it as it was: the feed, the index of deadlines, an object's values or a read under way.

## What each change gained

These are instructions for one call, by Callgrind, over about 270 recorded merges of each workload. Times on this machine varied by half, so we went by counts.
The first three changes were first counted together, but they mostly serve different calls.

| Change | Call | Holiday mix | Shop | 5,000 lines |
|---|---|--:|--:|--:|
| Merging in place, and thinning only what changed | A store's merge | 42,700 to 16,400 | 9,800 to 6,300 | 1,593,000 to 35,000 |
| | `merge`, with its copy | 22,000 to 11,700 | 6,900 to 4,200 | 981,000 to 663,000 |
| | `covers` | 7,600 to 3,500 | 1,500 to 800 | 665,000 to 950 |
| Sorting dead spans, in place of merging a row for each | `killing` | 77,900 to 3,700 | 11,300 to 900 | 11,360,000 to 870,000 |
| Long numbers eight bytes at a time, and stamps as plain words | `decode` | 24,900 to 24,100 | 5,200 to 5,100 | No gain |
| | `encode` | 13,600 to 12,500 | 3,000 to 2,800 | No gain |
| A context in one pass | `Context::of` | 6,800 to 3,800 | 3,400 to 2,200 | No gain |
| Tables on the stack, which are not copied | `decode` | 24,100 to 24,100 | 5,100 to 4,800 | No gain |
| | `encode` | 12,500 to 11,900 | 2,800 to 2,600 | No gain |
| Keeping burials that a row has not seen as they are | The delta of a set | 14,700 to 8,900 | 9,300 to 7,100 | No gain |
| Looking only at each lane's last run | `next_dots` | 2,800 to 1,650 | 1,650 to 940 | 763,000 to 118,000 |
| Making only the labels that are used | A signed token | 4,700 to 3,900 | 3,800 to 3,000 | |

On three real nodes, 16 HTTP clients each added to a cart of their own. These are microseconds of all nodes' CPU for an add, in two alternate runs. The later build has all of that day's other changes too.

| | Five lines | 5,000 lines | Further, for the long cart |
|---|--:|--:|--:|
| Before | 671, 692 | 4,033, 4,642 | 3,362, 3,950 |
| After | 608, 729 | 1,792, 2,175 | 1,184, 1,446 |

That is three times the small cart's cost, but only because so light a load makes a small add dear. At a full load the aim of three times is not met.

## How far from the roofline

A store's merge of an add to 5,000 lines takes 35,000 instructions, nearly all to scan the runs for that line's stamps. Each owner then encodes the row, in 1.9 million, and hashes and logs it.
Only a store that logs deltas, and encodes a long row when it is asked for, can end that.

Decoding a line with its run and stamp takes 650 instructions, and encoding one 370. Copying their bytes would take about 5. Stamps are encoded in the order of labels and kept in the order of dots, so each way needs a sort and three passes.
In one profile after these changes, `causal` still took 27% of the holiday mix: decoding 5.2%, absorbing 4.4%, encoding 2.3%, and making and signing contexts 2.7%.

## Wrong guesses

- That the numbers' codec was slow. Reading eight bytes at once gained 3%. The cost is spread over every pass.
- That a large `SmallVec` is free. It is copied whole as it is returned, which was an eighth of the instructions of a small decode.
- That a key's space is known before its name. A nameless key counts as a cart's, and for 23 minutes a nameless delete left an object's values on disk. A story of erasure caught it.

## Checks

`a_merge_takes_the_further_state_of_each_dot` holds the merge to a model with an entry for each dot. `to_absorb_a_delta_is_to_merge_it_and_tidy_the_whole_row` covers the thinning.
The old crate was also linked beside the new one. They gave the same bytes for about 12,000 recorded merges, and for 750,000 random ones with collisions, aliases, burials and damaged encodings. The last build ran 200,000 of those.
