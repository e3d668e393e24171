---
topic: Hangs, crashes and refusals
summary: "a late message began a new life, which made others doubt theirs."
---

# Nodes made each other catch up without end

*2027-01-05. Status: fixed.*

## How it showed

Seed 815 at `a8b68ff` never settled. Two data centers had restarted, and streams ran 1.5 s behind datagrams. An hour later their nodes were still beginning to catch up anew, every second or two, and none voted.

## Cause

A node assumes that it has been reverted if a peer in a new life has heard another life of it (`identity/contacts.rs`). A late message from its own last life looks just the same. It then caught up, and began a new life itself.
That made it such a peer to the others, whose last lives also had messages on their way. So each doubt caused more.

## Fix

On that evidence alone a node still takes new actors and catches up, but keeps its life. If it really was reverted, its numbers give that away later, and it begins a new life then.

## Tests

`nodes_that_restart_behind_slow_streams_do_not_keep_making_each_other_catch_up`, with a planted bug. The seed settles.

## Cost

A node that really was reverted may catch up twice, and refuse the requests that are under way the second time.
