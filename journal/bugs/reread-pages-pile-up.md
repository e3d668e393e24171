---
topic: Hangs, crashes and refusals
summary: "copies of a reply piled up ahead of it."
---

# A strict read never ended on a very slow stream

*2027-01-05. Status: fixed.*

## How it showed

Seed 1081 of the simulator's search never settled. Its streams carried 112 bytes a second, and a strict read was still waiting after an hour.

## Cause

A replica that has more idempotency records than a page brings is read again, and that request is repeated while its reply is late. The replica put a copy of its reply into the stream for every repeat,
faster than the stream could carry them. Every later reply waited behind those.

## Fix

The reply to a repeat is a hedge, which a stream that is behind drops (`replica/sharing.rs`).

## Tests

`copies_of_a_page_that_is_read_again_do_not_pile_up_in_a_slow_stream`

## Cost

None.
