# A revoked machine stopped the cluster through a joiner

*2027-01-05. Status: fixed for nodes that join, restart or wake. [Open](../docs/known-defects.md#a-removed-machine-can-get-in-through-a-node-that-has-not-heard-of-its-removal) for a member that is cut off.*

## How it showed

A stolen machine was removed, and every member heard of it. The thief told his node to remove them all, and had it call a node that was joining. The joiner
passed the removals on, and every member exited.

## Cause

A node believed any peer that its transport let in, and the transport knows only the revocations in the node's own list. After a start that list may be old or empty.
Records are not signed, and none can be taken back. A thief could also stop such a node directly, by refusing its credential.

## Fix

After a start or a long pause, a node is not *informed*. It makes links and serves as before, but of a peer's records it takes only the peer's own, and those that name its own predecessor. Neither
can undo a removal. Other processes that it is told of, it pings, so that they can speak for themselves.

Meanwhile it asks witnesses of its own choosing what is revoked: its seeds, and the members on its disk. A seed's answer must repeat a random challenge. When witnesses accuse each other, the
majority decides. The node is informed when a credible seed is, or when most of the seeds or most of the members have answered, which lets a whole cluster start cold.
[`gossip/inquest.rs`](../crates/protocol/src/gossip/inquest.rs) has the rules.

Until then it believes a refusal of its own credential only from two seeds, from most members, or from one seed after 15 s.

## Tests

`a_thief_removes_nobody_through_a_joiner`, `a_thief_removes_nobody_through_a_member_that_was_down_or_wiped`, `a_thief_removes_nobody_through_a_member_that_was_paused` and
`a_thief_at_the_address_of_a_seed_is_outvoted`, with three planted bugs. On real processes, `a_removed_machine_cannot_stop_a_member_that_was_down`.
What must not be lost is in `a_node_that_restarts_while_its_seeds_are_down_saves_writes_at_once` and `a_cluster_starts_cold_with_most_of_its_seeds_or_most_of_its_members`.

## Cost

- Two more kinds of message, and a round trip before a joiner gets the member list. It waits 0.3 s more if most of its seeds are silent.
- A node on an empty disk whose seeds are all down takes writes once a member calls, but does not vote until a seed is back.
- A node that restarts among a minority of both seeds and members learns of removals only from a seed, and 10 s late.
- A removed node that restarts where it reaches no seed and few members runs on as if it were cut off, and says in its log that it is refused.

## Attempts that failed

- **Believing nobody but seeds.** A wiped node then refused writes while its seeds were down, and a replaced node that knew no live address never found out. Hence the harmless records and the pings.

Two more were thought through and not built.

- **Doubting again whenever most members are out of reach** would cover a member that is cut off. But the survivors of two lost data centers hear exactly what that member hears, so they
  would ignore the operator's removals unless those came from a seed.
- **Signing orders** with a key that no node has would cover every case. It needs the admission key for each removal, and other records signed as well.
