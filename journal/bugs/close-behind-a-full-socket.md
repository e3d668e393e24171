---
topic: Saved data is lost, or a node is stuck
summary: "after a stall, a connection now reads ahead to find it."
---

# A close behind a full socket is not seen

*2027-01-05. Status: fixed.*

## How it showed

A client sent a paused node a `DEL`, and then more commands until its socket was full. It closed the connection, and the shopper added an item through another node. When the node woke, the `DEL`
removed the item. That happened three times out of three.

## Cause

A node [looks for the end of the stream](abandoned-command.md) before such a write. TCP sends it after the data, and the node reads only 1,024 commands ahead. A reply would draw a reset
from a closed socket, but the first reply is that of the `DEL` itself.

## Fix

A connection keeps track of when a close would last have shown: its socket was empty, or it had sent a reply. If that was half a second ago, or the node has been paused, and commands are unread, it
lets no command go on until it has read ahead into memory (`api/src/redis/look_ahead.rs`). It stops when the close comes, the flow dries up, or more has come than the client's kernel can have held. The usual
look for a close then gives the right answer, so a client that is still there loses only time.

The memory is taken only if it is free, so nothing can deadlock. If there is none, or the client has yet to authenticate, writes that could take something away fail with `-UNAVAILABLE`, until a reply has had time to draw a reset.

A pause of under a third of a second goes unnoticed. So a connection that wakes to 32 KiB of commands, or has stalled for 50 ms with as much, reads ahead too, but takes 5 ms of quiet for the end, and refuses nothing.

Nothing reads ahead over HTTP. There such a write is refused if 16 KiB is unread behind it.

## Tests

- `a_del_does_not_run_when_the_close_waits_behind_a_full_socket`
- `a_request_behind_which_the_socket_has_filled_runs_only_if_its_client_is_there`

## Cost

- A connection with unread commands waits 0.1 to 0.5 s more after each stall, and may take some 5 MB of the common pool for each.
- A burst of over 48 KiB that has commands which read before they write waits 5 to 25 ms more.
- A pipeline that is far longer than a connection's share of memory, and stalls again and again, has some removals refused. `cartwheel_client_rejections_total` counts them as `backlogged`.
- A close behind a full socket can still go unseen for 50 ms, or for half a second if memory is short or the client is far away. So can one that a slow network has not delivered after half a second of reading, or that waits behind a send buffer of over 4.5 MiB.

## Attempts that failed

On paper, we refused the write whenever commands were unread after a delay. That fails the pipelines of clients that are still there, after every stall, so it is only the last resort.

## It came back (2027-01-08)

The second test failed once in CI: the `DEL` ran, though its client had closed over half a second before. 57 further runs did not repeat that, so the cause was found by reading, and we cannot say which
of these three it was. Each broke the half second above when the node's thread was short of time, and each now has a test in `look_ahead/tests.rs` that sets the clock and delivers the bytes itself.

- A brief look restarted the count of the stall, though it proves nothing. One that was under way also kept a thorough one from starting. So the last look before the write could be a brief one. Now the count goes on through it.
- A connection that had gone to sleep on an empty socket counted as in touch until it woke, however late. That now holds only if it has no command under way that could write.
- A thorough look gave up after five rounds, and blamed the network, even if it found the socket full each time that it ran. Such rounds no longer count, so on a starved node a look lasts until 4.5 MiB have come.

A wrong guess was TCP's own backoff: that a sender which has probed a closed window for a while resumes late. In 3,200 trials on a loaded machine's loopback, a full socket was drained after 0.3 or 0.8 s, and we saw no lull.
On a real network a lost segment can still make one that is taken for the end.

We did not make every look thorough. Each stall of 50 ms in a busy pipeline would then cost it up to half a second.

## Independent attack

Under TLS, a node was paused for 0.2 or 1 s while a client sent `DEL`, filled the socket with 2.8 MB and closed. None of eight such commands ran. Four clients that stayed, with 600 KB behind the `DEL`, got every reply in order.
