---
topic: Saved data is lost, or a node is stuck
---

# A closed client's `DEL` wiped a later add, behind a slow link

*2027-01-09. Status: fixed. What was left is cured by [an acknowledged byte](../acknowledged-bytes.md).*

## How it showed

Independent testing by a model, of suspected weak spots, found it. A node was paused for a second. A client on a link of 2 Mbit/s sent `DEL`, filled its socket and closed it. The shopper then added a mug elsewhere, and the `DEL` took it, 6 times of 6.

## Cause

After a stall, a connection reads ahead to find a close. It gave up after five rounds of 0.1 s, or after one that brought under 16 KiB, and took both for proof that no close was waiting.

## Fix

A look now follows where commands and TLS records end (`api/src/redis/look_ahead/framing.rs`, `api/src/tls_records.rs`). A live client's flow pauses between commands, and a backlog wherever a packet ends.
The look trusts a flow that pauses between commands four times in a row, that is silent there for a round, or that is silent anywhere for four. If the rounds run out first, writes that would remove something are refused until a reply has had time to draw a reset.
No add was lost at 2 or 0.5 Mbit/s.

## What failed

- Doubting every flow that lasts five rounds would refuse the edits of any busy shared connection after a pause. It was not built.
- Doubting every flow that stops in the middle of a command failed `a_request_behind_which_the_socket_has_filled_runs_only_if_its_client_is_there`, whose live client does that.

## Tests

`a_backlog_that_trickles_in_may_hide_a_close` and `a_client_that_goes_on_sending_whole_commands_is_not_refused`.

## Cost

A live client that fills a slow link gets `-UNAVAILABLE` for such writes just after a stall. A look can take 0.8 s where it took 0.1 s.

## What is left

A backlog passes for a live client if its link delivers nothing for 0.4 s, or if its packets end just where its commands do. The node then sees what a live client would show it.
Only sending a byte would draw a reset, and the protocol has none to send before the reply.
