---
topic: Hangs, crashes and refusals
summary: "they are not kept as recent."
---

# Records of very wide writes stalled a node

*2027-01-06. Status: fixed. Found by a separate check, in an attack on [recent records](settled-twin-travels-alone.md).*

## How it showed

One owner was down. A cart had taken 1,000 keyed writes of 1,000 lines each, and was read degraded. Adds to other carts then took up to 5.1 s, where they had taken 0.1.

## Cause

Recent records were bounded by their number, but a record has a span for each line. Each read went through up to 1,024 of them on the node's one thread. Those took about 37 MB.

## Fix

A record with over sixteen spans is not kept as recent. It is delivered and settled as before.

## Tests

`the_record_of_a_write_of_very_many_lines_is_not_kept`.

## Cost

A degraded read can still count the retry of such a write twice, on an owner that got the first attempt by repair.

## The rest of that attack

No write was lost or counted too few times. Thirteen planted bugs had been made to switch off the new defences too, so their stories would not have noticed the loss of the old ones.
`scripts/planted-bugs` now also demands that such a story passes with only the new defences out.
