---
topic: Clients and operators
summary: "once one key is written the rest are, from reads that were made in time."
---

# A transaction that has written one key writes the rest

*2027-01-09. Status: current.*

**Decision.** Every transaction on several keys reads them once, under one permit, and keeps those reads until it ends. Once a key is written, one that cannot be written at its turn gets what was rehearsed, out of turn.
A transaction that watches nothing holds its keys only if a command goes by what it reads. No message or stored form has changed.

## The problem

Three known issues left a moved line in both carts: [a slow first write](bugs/slow-write-splits-a-move.md), and [a close or a pause between the keys](bugs/commands-on-several-keys-race.md#what-is-left).
They had one cause. Each key could still be refused after another was written, for a failed guard or for a client that had gone. Each earlier fix finished one more kind of key: those under 8 KiB, then those that only gain.

## Why an old read is safe

A write removes only the dots that its read saw. The rehearsal's read ended before the client was last seen, and before any key was written. So however late that write lands, it takes nothing that was added afterwards.

Two things are not safe, and `EXEC` answers `-UNCONFIRMED` for them:

- **A deadline takes lines that it never saw.** So a write out of turn leaves out one that would shorten the key's life, or give it its first. So does a late write for a closed client, where the key has no home to judge it.
- **A guard or a condition was judged on the old read.** Two clients may have popped one element.

## Options

Six nodes, 12 to 28 ms apart, on three cores of a busy machine. Each figure is two runs, old and new in turn. The old is release 0.3.0, and the new a development build.

| Transaction on two keys | Alone, median | Twelve clients on the same keys |
|---|--:|--:|
| `HDEL`, `HINCRBY`: before | 64, 64 ms | 266, 268 a second |
| Now, with no holds | 52, 51 ms | 361, 364 |
| The same with an `HGET`: before | 64, 72 ms | 262, 258 |
| Now, with holds | 49, 50 ms | **57, 57** |
| Two `HINCRBY`s: before | 33, 33 ms | 380, 378 |
| Now, with no holds | 32, 33 ms | 338, 331 |

The second read of each key is gone. But a key that only loses is held while the other's write crosses to another data center, so held transactions on the same keys run one at a time.

| Option | Outcome |
|---|---|
| Hold the keys of every transaction, as first designed | The table shows what that costs a plain move: 57 a second for 360. An add would also wait for a dead home, or be refused for want of a hold. It gains nothing, since such commands are right when merged |
| Hold none unless they are watched | A closed client's `LPOP` would be merged with a live client's, with no fault at all |
| After any lapse, write from the old read and say `-UNCONFIRMED`, as first designed | A cut begins with writes of 1.75 s, so two adds to busy keys would fail there. While its client is there, an unwatched key is worked out again instead, which is exact |
| Leave out a shorter deadline after every close, as first designed | That splits the transaction for nothing where the home finds the key unchanged. A later add then follows the transaction, as on Redis |
| One message for all keys | It moves the pause to the home. Not built |
| Renew the holds during the first write | It needs a new message, and a rival must still be saved within 2 s. Not built |

A connection that ends between two keys, also after a pause, now drops all its other commands and waits for that one. It used to run them all on for up to 20 s, or after a pause drop this one too.

## Wrong guesses

- That removing the line after a lapse could lose it, if a rival saw it in both keys and removed the other. That rival asked for the removal, and gets what it would have got just after the transaction.
- That the reads for holds could serve every transaction. They are strict, so an add to two keys would have failed in a cut-off data center. Each key is read as it would be alone.

## What is left

A node that dies between the keys leaves both, as does a write that cannot be saved. A rival that gets a key whose hold has lapsed sees half of the transaction.
The keys of an unwatched transaction must now fit in 32 MiB, which takes a raised limit or a split to reach.

The tests are in `crates/cartwheel/tests/clients/between_keys.rs`. Six of the eight fail on 0.3.0.
