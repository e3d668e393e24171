---
topic: Clients and operators
summary: "Redis names the keys that change and each is copied again, so no command is ever replayed."
---

# Importing by copying changed keys again

*2027-01-05. Status: current.*

**Decision.** An import never replays Redis's commands. Redis only tells it which keys have changed, through `CLIENT TRACKING`, and it makes each such key in Cartwheel equal to what Redis has now.
That one step, "read both and write if they differ", also does the first copy, the resuming and the verifying.

[The migration guide](../docs/migrating.md) has the steps, and `cli/src/transfer/` the code.

## The problem

Real carts already live in a Redis, and a shop cannot close while they are moved. They must arrive with their deadlines, none may be lost, and the operator needs proof of that before she switches.

We weighed the options below on paper, and built only the chosen ones.

## How to follow Redis

| Option | Verdict |
|---|---|
| Act as a replica, with `PSYNC` | It gives every change in order. But we would have to parse each version of the RDB format, and carry out every command that can touch a hash or a string, such as `RENAME` and `APPEND`. A replayed `HINCRBY` counts twice after a crash. Many hosted services refuse `PSYNC`. |
| A separate replication tool, such as RedisShake | It replays commands too, so Cartwheel would need all of them, and `RESTORE`. Users would have a second program to install. |
| Keyspace notifications | They name the changed keys, which is all that we need. But they must be turned on with `CONFIG SET`, which hosted services often refuse. |
| The application writes to both | Every application would have to be changed, and adds would race with the first copy. |
| **`CLIENT TRACKING` in broadcast mode** | Chosen. It names the changed keys too, needs no setting, and filters by prefix on the server. The `redis` crate speaks it. It needs Redis 6. |

A busy key is copied once for many changes, so the import does less work the further it falls behind. Redis's messages come on the same connection as its replies, so after two `PING`s
the import knows of every change before them. That tells a key which was copied wrongly from one which has merely changed since.

## When to verify

A check of every key after the writers have stopped would be the simplest proof, but the shop would be closed for as long as it takes. So the full check runs while the import is still following. After it, each key that
is written is read back. At the switch only the last few are left, and the pause is about a second for any number of keys.

## How to resume

A checkpoint would not do for Redis, because whatever changed while the import was down is unknown. So it compares everything again, and keeps no state. Deleted keys are the catch: to find them it must list Cartwheel's
keys too, and it cannot tell a deleted cart from another application's. We considered a file of all the keys that it had written. We chose what `rsync` does: report them, and delete only with a flag.

An export does keep a checkpoint, since [a cursor](listing.md) stays good for ever.

## Why HTTP

The Redis protocol cannot carry a line's details, and its port is optional. So the import writes over HTTP, which gained two changes, `set_value` and `set_string`. Quantities are set and not added, so that a repeated write cannot
double them. One request for each key is slower than a bulk endpoint would be. In return the import has no path of its own through the node, and is subject to the same limits as any client.

## A wrong guess

We assumed that the cluster would be the bottleneck. But an export of 100,000 keys took 111 s of CPU time in the command itself. With a timeout on the whole request, the HTTP library starts a thread for each look-up of
the host. With a timeout on each step it took 23 s. Each figure is one run, of the dev profile on a busy machine.

## What is left

- A write that timed out can land after a later one. The verification corrects that, unless it lands later still.
- A key and its deadline are two writes. If the import is killed between them, the key has no deadline until the import is run again.
