---
topic: Hangs, crashes and refusals
summary: "they share one ordered stream."
---

# A large row on a slow link holds up the repair of other keys

*2027-01-05. Status: open.*

## How it showed

While a large row crosses a slow link, later background messages to that peer wait behind it, unless they fit a datagram. Behind a row of 3 MB at 10 KB/s,
carts of 1 KB had not been repaired after a minute.

## Cause

Those messages share one ordered stream, and a row [travels as one message](large-row-never-travels.md).

## Fix

None has been made yet. Large rows need a stream of their own, or to be sent in pieces.

## Tests

This is expected to fail:

- `repair_goes_on_while_a_large_row_crosses_a_slow_link`

## Cost

None yet.
