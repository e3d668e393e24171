---
topic: Hangs, crashes and refusals
summary: "the news of a start is repeated by stream."
---

# A cluster never settles across a link that its gossip fills

*2027-01-05. Status: fixed.*

## How it showed

`clusters_of_over_a_hundred_nodes_keep_the_promises` failed with seed 1000000000007, at the commit "Begin a read again when its coordinator hears that a member has been ousted". 144 nodes were left with a link of 19 KB/s between
them, and one still lacked a sync after an hour. No answer was wrong. Later commits changed what that seed does, which only hid the bug.

## Cause

Pings alone fill such a link, and nearly every datagram is dropped. Knocks go by stream and are answered, so no peer stays down. A node that has started [tells every member](settled-with-one-copy.md), once a second until
that member answers, and it did so only by datagram. In 100 s of that run, 238 such messages arrived and 18 answers did. Each one that arrived began a new round of syncs at its member. The syncs themselves go by stream and ended promptly, but some member always had one to make.

## Fix

Every third try goes by stream, and its answer comes back the same way (`protocol/src/background/announcement.rs`). The others stay datagrams, since some paths pass nothing else.

## Tests

`a_start_is_announced_for_good_across_a_link_that_gossip_fills` has 24 nodes and 2 KB/s, with the planted bug `a-start-is-announced-only-by-datagram`.
The seed was run again at that commit. It fails without this change, and passes with it.

## Cost

A member that ignores two tries, and is not down, may be dialled. No format has changed.

## Attempts that failed

A copy of each stalled request was sent by stream, which did not reach these messages. That idea cured [another hang](requests-wait-on-a-full-link.md).
