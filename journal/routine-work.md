---
topic: Clients and operators
---

# Routine work asks about one node's partitions

*2027-01-08. Status: current.*

**Decision.** `cartwheel can-stop` calls the roll, and succeeds if each partition of the named nodes keeps R voters or a cover, W disks remain, and most of the cluster stays up.
Kubernetes asks the same in a `preStop` hook. Commands and alerts look at the nodes concerned, and not at whether the cluster is settled.

## The problem

A rolling restart waited for `status --wait`, which needs every node up and idle. At the target one node is always down, and 30 join or leave each hour, so it would never return.
For the same reason `CartwheelNotSettling`, which needed every member in reach, would never fire. Kubernetes waited 30 s between pods, whether or not the last had caught up.

## Options

None of these was timed. They differ in when they say yes.

| The rule | Why not |
|---|---|
| Every other owner votes | The mirrors of a dead node could never restart, though [pairs](pairs.md) were built for that |
| R other owners are up | One that has just restarted is up, and has no vote |
| R voters or a cover | Chosen. A cover counts only while the third owner is down. If that is catching up, waiting for it is better |
| The same, and the node is not the last holder of a degraded write | A holder whose fellow is dead stays one for the whole outage, though the owners have long pulled its rows |

| In Kubernetes | Why not |
|---|---|
| A readiness probe | It takes a node out of service exactly when that is most needed |
| A startup probe | It kills a node that is slow to catch up |
| A `preStop` hook | Chosen. The node serves while it waits. It has no token, so the route is open, gives no names, and shares one roll call a second |

A yes reserves nothing. A reservation through an open route would let any caller block every restart.

`leave` and `remove` need `--machine` for a machine. Without it, `east-1` typed for `east-1-2` would take out sixteen nodes.

## Wrong guesses

Votes alone seemed enough. But a read with an owner down also needs [most of the cluster](bugs/ousted-owners-read-stale.md) to agree on who has been removed. With a data center down and two nodes in each of the others, no node can be spared.
