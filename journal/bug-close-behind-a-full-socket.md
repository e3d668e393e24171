# A close behind a full socket is not seen

*2027-01-05. Status: open.*

## How it showed

A client sent a paused node a `DEL`, and then more commands until its socket was full. It closed the connection, and the shopper added an item through another node. When the node woke, the `DEL`
removed the item. That happened three times out of three.

## Cause

A node [looks for the end of the stream](bug-abandoned-command.md) before such a write. TCP sends it after the data, and the node reads only 1,024 commands ahead. A reply would draw a reset
from a closed socket, but the first reply is that of the `DEL` itself.

## Fix

None has been built. Two ways were considered:

- Refuse the write whenever unread commands are waiting after a delay. That fails the pipelines of clients that are still there, after every stall.
- Read ahead until the socket is empty, or until more has come than two kernels can hold. That refuses nothing, but takes about 10 MB for each such connection, which must be reserved without a deadlock.

## Tests

`a_del_does_not_run_when_the_close_waits_behind_a_full_socket`, which is expected to fail.

## Cost

None.
