---
topic: Wrong answers
summary: "the second key is held for less time than the first may take to save."
---

# A slow write can split a watched move

*2027-01-09. Status: fixed, by [finishing transactions](../finishing-transactions.md). First seen once in a graceful restart, and repeated with a story on the rig of [the search of features](../searching-every-feature.md).*

## How it showed

Three clients of one data center raced with `WATCH` and a transaction on the same two keys, on nine overloaded nodes.

| Transaction | Faults | Sent | Applied in part |
|---|---|--:|--:|
| Adds to both keys | Restarts, or joins and leaves | 57,006 | 0 |
| Adds to one, and removes from the other | 26 graceful restarts | 23,367 | 33 |
| The same | Joins and leaves | 26,548 | 13 |

Each of the 46 answered `-UNCONFIRMED`. Of the 38 that were listed, all took over 0.3 s, and 35 over 0.45 s.

## Cause

A key that only loses something is written once the others are saved, so that no line is lost. Its hold lasts 0.45 s. If the first write takes longer, a rival gets the key, and the removal then fails its guard.
The test shows that with a slow link. The three quicker ones were not traced. A hold does not pass to a new keeper, which would explain them.

## Why it was left open at first

To remove the line all the same could lose it. The rival has seen it in both keys, and may have removed it from the other.

To renew the hold during the first write needs a new message. It would only narrow the window, since a rival must be saved within 2 s and so leaves the line. Neither was built.

## Tests

`a_watched_move_applies_whole_although_its_first_write_is_slow` fails without the fix.
