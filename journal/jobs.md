---
topic: Clients and operators
summary: "a connection's waiting commands for one key share a read and a write, and are worked out in a pure crate."
---

# A connection's waiting commands for one key are one job

*2027-01-08. Status: current.*

**Decision.** The Redis door gathers the commands that wait for one key into a job, which makes one read and one write. The crate `commands` works a job out with no I/O,
so that another node can later run it. Each command says how good a read it needs, and fails alone if the job's read is worse.

## The problem

Each command waited for the one before, and then for the fault by itself. As a cut began, `HINCRBY`, `EXPIRE` and `HGETALL` took 3.4 s. go-redis sends a whole pipeline
again after 3 s, so the add counted twice. With no fault, each pair of `HINCRBY` and `EXPIRE` on one key cost three round trips.

## Options

Six nodes shared three cores, in a development build, with round trips of 12 to 28 ms.

| | One by one | Jobs |
|---|---|---|
| `HINCRBY`, `EXPIRE`, `HGETALL` as a cut begins; 20 clients | 3.41 s (3.39 to 3.41) | 1.55 s (1.53 to 1.67) |
| The same behind another `HGETALL`, under load; 4 clients | 3.63 to 3.64 s | 1.81 s |
| 50 pairs of `HINCRBY` and `EXPIRE` on one key; 3 runs | 2.49 s (2.48 to 2.54) | 0.038 s (0.034 to 0.040) |
| Processor time at the client's node for a lone `HINCRBY`; 3 runs | 48 µs (46 to 49) | 51 µs (48 to 53) |
| And for a lone `HGETALL` | 18 µs (16 to 19) | 18 µs (18 to 19) |

24 connections also sent random pipelines through a cut, beside 2,000 or 4,000 operations a second of the shop workload, on an overloaded machine. Three of the six runs had a pause and a kill too. Each reply was compared with a real Redis's.
None of 221,000 differed, apart from errors of reads, and 14 adds that got nil. One run without jobs had no nil.

The slowest pipelines of those runs took 2.1, 2.1, 2.7, 4.3, 5.7 and 6.0 s, against 6.1 s without jobs. In the one slow run that we traced, a lone `HDEL` took 4.2 s, so one read can take that long: it waits for owners that
had lagged before the cut, and may be only slow. Jobs do not mend that, and an add or `HSET` in a job with such an edit now waits with it.

These were weighed and not built:

- **A job as one transaction.** A transaction fails whole, so a degraded `HGETALL` would have refused the `DEL` beside it.
- **A strict read first**, and a weaker one if that fails. Every write on the small side of a cut would wait 0.4 to 1.8 s for its neighbour's error. The price of our choice is that a read in a job fails
  as soon as the write goes on, where alone it would wait up to half a second longer.
- **A read that takes any copy, whenever a job has a blind write.** That read waits for no slow owner, so a `DEL` in the job would miss a write in reach. It is the second read, where there is no fit copy.
  With every owner newly silent, such a job waits up to 1.8 s for the first and 1 s for the second.
- **Gathering a read that has nothing to wait for.** It would be answered only after the write behind it.

## Where a job is not like its commands one by one

- **A refusal that is meant for one command:** a full cart, a client that has closed, a missing earlier write. Nothing has been written, so the commands are run one by one.
- **An `EXPIRE` that finds no key** renews one that may be out of sight. One write cannot both say that and make the key, so the job ends before its next write.
- **A long reply.** Only the first command may hold the pool of replies: a later one could hold it while an earlier reply for another key waits for it. So the job ends before any later reply of over 16 KiB.
- **A write that is not confirmed** fails every command from the first change on, since their replies would show it.

## Wrong guesses

- We took a break after each field to be enough for `HSCAN`'s pattern. One field can take 130,000 steps, and `a_costly_hscan_pattern_lets_others_in` failed. Matching now stops within a field.
- We took it that a read which is not strict is never refused as degraded. With a stock client's patience it is, while an owner may be only slow, and that refused a job's add.
