---
topic: Clients and operators
summary: "a write whose client may have gone waits for it, and only a close that has been seen refuses it."
---

# Doubt about a client delays its write

*2027-01-10. Status: current. [Reading ahead into a file](reading-ahead-into-a-file.md) amends it.*

**Decision.** One call, `presence::confirm`, waits for the client if that is in doubt, and then checks for a close. The checks are private to it. No look ahead refuses anything, and HTTP looks and waits as Redis does.

## The problem

A removal that is built on the node's own read must not be made for a client that has closed, and a close can [wait behind a backlog](bugs/close-behind-a-full-socket.md).
Waiting for [an acknowledgement](acknowledged-bytes.md) and checking for one were two calls, which each command paired by hand. Four bugs refused the writes of open connections:
[a lifetime](bugs/pause-refuses-a-lifetime.md), [merges](bugs/pause-refuses-merges.md), [overload](bugs/overload-refuses-edits.md) and [HTTP](bugs/pipelined-http-writes-are-refused.md). The first made go-redis add twice.

## What it took to open no new way for a loss

A socket that is half closed acknowledges too, so each refusal that became a wait needed the look to do more.

| It used to refuse when | Now |
|---|---|
| Pipelines held the memory | Looks may overdraw the pool by a quarter, all connections together |
| The client had yet to show its token | The look is made again once it has |
| A backlog still trickled in after half a second | The look goes on for up to 10 s. Only removals wait for it |
| There is still no memory or time | The write waits for an acknowledgement, and 0.2 s more, in which a proxy passes on a reset |

A look that read more than a client's kernel can hold used to count as proof. A proxy holds more, so it now waits in the same way.

## Only one byte

A Redis reply has one byte that can be sent ahead, and an error cannot follow it. So a command that needs the client twice would end its connection, and a stock client would send the pipeline again. Three rules keep that rare:

- A write that has waited does not ask again. Its read had ended before any new stall.
- The connection remembers which lines its first command had read when the client was last heard. A second read with no others needs no second byte.
- With no byte left, a client that is still sending whole commands, or floods the look, counts as there.

A stopping node keeps back its last byte only while no command is under way, so it has a byte to send too.

## Options

| Option | Why not |
|---|---|
| For a lifetime, refuse only on a seen close | A closed client's short deadline would expire later adds |
| Wait before the write with a lifetime, and not after its read | The proof would be older than the read. In an overload each read meets a new stall |
| Remove only what existed when the bytes arrived | A closed client's `DEL` can wait in its own kernel, and arrive after the later add |
| Doubt an HTTP write only after a stall | That opens half a second in which a close goes unseen, which HTTP did not have |
| Leading zeros, for more bytes to send ahead | Not tried: strict parsers refuse them |
| End a begun reply with nonsense, so that no client resends | Not tried: lax parsers would read a number |

## What is left

A write is still refused if its client acknowledges nothing for 5 s. So is one that has spent its byte, meets a second stall, finds new lines, and hears nothing more from its client.
A half close went unseen behind 10 s of a slow link, or when the looks of a node held 32 MiB. That was a new way to lose an add, and [a file has closed it](reading-ahead-into-a-file.md).
