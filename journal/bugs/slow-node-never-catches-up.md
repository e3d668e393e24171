---
topic: Hangs, crashes and refusals
---

# A starved node may never catch up

*2027-01-05. Status: open.*

## How it showed

A node on which each event takes over 2 s had not caught up on one partition after two simulated hours.

## Cause

It takes each such event for a pause of its process, and begins again (`protocol/src/identity/pause.rs`).

## Fix

None has been found.

## Tests

This is expected to fail:

- `a_node_on_which_an_event_takes_two_seconds_catches_up`

## Cost

None yet.

## Attempts that failed

A tick is itself taken for a pause, so the node never has a beat, and begins no sync. We gave it one each time that its gate opened. It then sent 1,386 comparisons in two hours, and began to fetch once.
But each pause also has it question its seeds and its peers, which was 11,000 messages, and in two hours it can take in only 3,300 events. It still did not catch up, so the change was undone.
A cure must ask less after a pause, and from inside each of these pauses looks just like a revert.
