---
topic: Wrong answers
summary: "it is now refused on text, answered in turn, and nil when the quantity is not known."
---

# `HINCRBY` can give a wrong answer

*2027-01-05. Status: fixed.*

## How it showed

With no fault, a positive `HINCRBY` on a string, or on a field that holds no number, is saved and answered where Redis gives an error. Twenty in a
pipeline all count, but do not answer 1 to 20. When no replica that confirmed an add has caught up, it is answered with just what was added.

## Cause

An add does not read first, and its answer is worked out from what the replicas report (`api/src/redis/ask.rs`). Consecutive adds run at the same time,
and share one report (`api/src/redis/key_order.rs`).

## Fix

- **Text and strings.** The node that is asked for the add's dots gives none if its copy has text in that field, or only a string. The coordinator then makes the read of a [size check](../cart-limit.md), and refuses the add only if that
  is not degraded and agrees. In any doubt the add is saved, as before, and so it is if its own connection has made a degraded write to the key. An add that lands beside text is answered with nil, since no quantity shows. Nothing is saved and taken back.
- **Pipelines.** An add waits for any earlier add of its connection to the same line. Those that wait together run together, as a *wave* (`api/src/redis/wave.rs`). Each is answered with what they all
  have learnt, less the units of the later ones.
- **No report.** A replica that is fit to report now says so even when it has no news. If none has, the answer is nil. The add is saved, so an error would be wrong too, and would make clients send it again.

## Tests

- `hincrby_on_text_is_refused`
- `an_add_is_not_refused_for_text_that_has_been_removed_out_of_sight`
- `adds_to_text_to_strings_and_in_a_row_are_answered_as_on_redis`
- `pipelined_adds_are_answered_in_turn`
- `hincrby_gives_no_quantity_in_an_outage_after_the_local_owner_has_restarted`

## Cost

- An add that follows another to the same line in a pipeline can take two round trips, where it took one, and twice as long in a fault. A transaction of adds no longer overlaps other adds to its key.
- Redis never answers `HINCRBY` with nil, and typed clients may throw on it. That happens for keys with no owner in reach that has caught up, or whose owners are all late.
- A byte in each request for dots, and in each confirmation of an add.

## Attempts that failed

On paper, an add with no report made a read for its answer. That read waits for the owners that the write has just given up on, so the add would pass its two seconds and mostly learn nothing.

## Independent attack

- After one degraded write to a key, its connection's adds were never checked again, even long after the outage. They now go unchecked only if such a write removed something and left no text of its own in the way.
  `an_add_is_refused_for_text_that_its_connection_wrote_in_an_outage_that_is_over` fails without that.
- A field that was given text, and 5 across a cut, shows 5. With no fault left, every `HINCRBY` of 1 was then saved, answered 5 and never shown. Such a field now counts as text, so the add is refused, or answered with nil in doubt.
  `an_add_to_a_number_that_hides_text_is_not_answered_as_if_it_counted` fails without that. The cost is an error that says "not an integer" of a field that shows one, until an `HSET`.
- The recorder's story `replies` found 47 adds to text or to a string that were saved in a fault. The 20 that we read were on the small side of a cut, and the text was the connection's own, so it was in reach. What is out of reach is whether
  somebody has removed it. They are saved by the rule that an add in doubt is never refused, and are [an open bug](add-to-text-in-a-cut.md).
- The recorder took nil for an answer at any time. It now finds fault with one when a healthy owner that has caught up was in reach. The checker allows it only beside text, in a fault or the 8.8 s after one, or when the add took half a second, which means that the machine stalled.
- The checker took a refusal for text that had been removed long before. It no longer does, if the removal was made in a calm, a second or more after the text was saved.
- A stall of the machine that the record does not name can make the checker find fault with a nil that was right. We had it take any operation of half a second for such a stall, and undid that: an independent review
  showed that the store's own slowness then excused wrong answers. Stalls would have to be measured apart from the store.
