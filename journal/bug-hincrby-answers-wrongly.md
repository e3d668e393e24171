# `HINCRBY` can give a wrong answer

*2027-01-05. Status: open.*

## How it showed

With no fault, a positive `HINCRBY` on a string, or on a field that holds no number, is saved and answered where Redis gives an error. Twenty in a
pipeline all count, but do not answer 1 to 20. When no replica that confirmed an add has caught up, it is answered with just what was added.

## Cause

An add does not read first, and its answer is worked out from what the replicas report (`api/src/redis/ask.rs`). Consecutive adds run at the same time,
and share one report (`api/src/redis/key_order.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `hincrby_on_text_is_refused_or_shows`
- `pipelined_adds_are_answered_in_turn`
- `hincrby_counts_the_whole_line_in_an_outage_after_the_local_owner_has_restarted`
