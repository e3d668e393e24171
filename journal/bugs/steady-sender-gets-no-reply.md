---
topic: Hangs, crashes and refusals
summary: "a look for a close had lost its time limit. It now ends after 10 s, and refuses the removal."
---

# A client that kept sending slowly got no reply

*2027-01-10. Status: fixed in part.*

Independent testing by a model, of the clients' side of a node, found it in [the look that reads into a file](../reading-ahead-into-a-file.md), before that was released.

## How it showed

With no fault, a client pipelined 300 HTTP adds with `expires_in`, and then ten a second. It had no reply in 30 s, in four runs of four. Nor had a Redis client that sent blocks of 4 KiB, after its node had paused for 0.7 s.

## Cause

A look ended only on silence, on pauses between commands, or after 4.5 MiB. Its limit of 10 s had been removed, since the removal then ran, and could take a later add. HTTP has no pauses that count, and blocks end in the middle of commands.

## Fix

The look gives up after a hundred rounds in which the node kept up, and the removal is refused. Letting it run would bring the loss back. Release 0.4.0 refused the same writes, after 0.1 to 1.3 s.

`a_look_at_an_endless_trickle_ends_and_lets_no_removal_run` shows it. It replaces a test that asked for the endless look.

## What is left

The client is open, and should be served. Following HTTP's framing, as Redis's is followed, would cure the case with no fault. That is not built.
