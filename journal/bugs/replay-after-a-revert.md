---
topic: Security
summary: "the node has forgotten that it took them."
---

# Recorded packets can be replayed just after a revert

*2027-01-05. Status: open.*

## How it showed

It was found by reasoning about [when links must be reset](../fewer-resets.md#pauses), and has not been seen in a run.

## Cause

A link remembers in memory which packets it has taken. A machine that is put back to a memory snapshot has the link's keys, and has forgotten the packets since.

## Fix

A pause of 2 s or more, or any sign of a revert, resets every link. That leaves a revert within 2 s of its snapshot, and the check after a pause, which takes at most 300 ms.
Both end at the first packet that acknowledges something which the node has not sent. Nothing more has been tried.

## Tests

`a_node_that_was_put_back_to_a_snapshot_takes_no_packet_again` is expected to fail. It puts one end of a real link back to an earlier state, and plays a datagram to it again.
It shows only datagrams, and not the records of a stream.

## Cost

None yet.
