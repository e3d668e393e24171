---
topic: Hangs, crashes and refusals
summary: "they now leave its first fallbacks in time."
---

# A hot cart's writes took ten seconds with healthy nodes in reach

*2027-01-05. Status: fixed.*

## How it showed

Among 150 simulated nodes, writes to a hot cart took 9 to 12 s on an island of four or five nodes, 9 s with the disks of two data centers hung, and 4.8 s behind a one-way cut. No issuer was slow, so 2 s was promised.

## Cause

To [keep its holders few](collapse-at-300-nodes.md), a hot key's write went down its own data center's fallbacks three at a time. It gave each three 900 ms, and never passed a node that answered pings.

Before it had dots, it looked for no peer beyond the 32 fallbacks that it pings. And an owner spent its budget on pinging a second witness before it needed the answer.

## Fix

The write keeps to the first N + 2 fallbacks. Once it is 1 s old it also passes a node that answers pings promptly and has not stored it, if most peers are prompt. When too few are left it goes on as any other write.
While it waits, for its replicas or for a witness, it pings the owners and those fallbacks, so that their silences run together.

If no issuer is in reach, it searches the cluster for a peer. A second witness that has answered is not pinged again until the first is out of reach.

## Tests

`writes_to_a_hot_cart_are_saved_within_two_seconds_however_far_down_the_healthy_nodes_are` failed before.

## Cost

A hot write that is 1 s old, or whose owner or witness is silent, pings up to eight nodes, out of the budget. If disks are slow everywhere and nothing else is, a hot cart can again get more holders.
