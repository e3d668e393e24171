---
topic: Hangs, crashes and refusals
---

# A read's second round never ends behind a narrow stream

*2027-01-05. Status: fixed.*

## How it showed

In random search a strict read was still unanswered an hour after the last cut. Streams between two of its nodes carried 158 bytes a second.

## Cause

The read had records to share, too many for a datagram. It sent them again every few seconds, and each copy took longer than that to leave the stream. Once the queue was two minutes long, every copy was
refused as a reverted node's, since later messages had overtaken it that long ago. The read went on sending copies, so the queue never shrank.

## Fix

Each further try is a hedge, which a stream that is behind drops. Something of over 64 KiB keeps to its own stream, and its pauses go on doubling.

## Tests

`reads_that_share_over_a_narrow_stream_are_all_answered`.

## Cost

A second copy can delay other hedges to the same node while it is sent. A message that by itself takes over two minutes to cross a link is still refused.
