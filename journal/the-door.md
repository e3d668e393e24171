---
topic: Reads and writes
summary: "a slab for requests, replies that are rendered once, and carts that need no timeline."
---

# The door renders a cart once, and hands requests over through a slab

*2027-01-10. Status: current.*

**Decision.** A request keeps one place in a slab from its connection to the node and back, and its body is boxed. A large cart's reply is kept until its row changes. A cart whose deadline is not due is shown with no timeline.
Each request still has a ticket of its own.

## The problem

On the holiday workload, connections took 16% of all nodes' CPU, and the hand-off another 1%. Half of that was rendering: the busiest carts are also the largest, and each read built every line and signed a context anew.
On the shop's workload expiry took 19%, although no cart was due.

## Options

Percent of all nodes' CPU, from `perf` on three one-core nodes at 24,000 operations a second, or 7,000 for the shop. Each figure is from one profile on a very busy machine, where an operation took 71 to 90 µs with no relation to the build.
Other changes landed between the profiles and made the rest cheaper, so the later shares are somewhat too high.

| Change | What was measured | Before | After |
|---|---|--:|--:|
| The slab, with boxed bodies | Submitting, taking and answering | 2.4 | 0.9 |
| Values without `Line`, and kept replies | Listing a cart's lines | 4.2 | 0.4 to 0.7 |
| Signing in one buffer, and kept replies | Contexts of reads | 2.9 | 1.9 to 2.3 |
| A read is not copied in case it must be repeated | Own writes, for reads | 0.4 | under 0.1 |
| The watches for a pause and a stop are polled once | Those polls | 0.6 | under 0.2 |
| Carts that are not due, in the shop | A read's verdict | 5.2 | 2.3 |
| The same | Finding when a written cart falls due | 2.3 | 1.5 |
| A convoy's writers stay on the heap | The entry's part of writes | 6.9 | 7.8 |
| Replying before reading (`c41ef0d6`, taken out again) | The client sockets' system calls | 5.7 | 6.0 |

Kept replies were not measured apart from the two changes that they share rows with. Nor was the last change to expiry, which decodes only the start of a deadline.
In all, connections went from 16% to 13%, and expiry in the shop from 19% to 16%.

**A batch for each connection** would be one request with many reads. It was not built here. Its replies would wait for the slowest, and the node's queue would count batches. With the slab, the whole hand-off is under 1%, which is all that it could still gain.

**Kept replies** are known by the address of their row, which the cache holds weakly, so it never keeps a row alive. It has 512 places of up to 8 KiB, for both protocols.

## How far from the roofline

Parsing, rendering and two system calls for a deep pipeline should take under 1 µs. The door took about 9, without those calls. What is left, in percent:

| System calls | Contexts and tokens | Parsing, and checking contexts | Remembering own writes | The entry's part of writes |
|--:|--:|--:|--:|--:|
| 6.0 | 2.8 | 2.0 | 1.0 | 7.8 |

A context is still built as a row, and then encoded. Writes still go in convoys, which bound a hot cart's growth through remote entries. In the shop, a replica's check of each delta is now the largest part of expiry, at 3.2%.

## A second pass

The aim was to halve the door, by making a connection's batch the unit of work. **It did not come near.** A profile with call graphs showed that the batch already is: the hand-off took 0.9%, and a turn makes one write for each connection.
The rest is work for each cart, and waits for memory. These are percents of nine nodes' CPU at 5,000 operations a second each, from 2,034 and 4,570 samples. The host was taking much of the machine, and the first run was saturated, so it made fewer system calls.

| Change | What was measured | Before | After |
|---|---|--:|--:|
| A turn's rows are fetched into the cache together, before any is rendered | Rendering, without caveats | 5.3 | 3.4 |
| [Caveats](buying-what-was-seen.md) take one pass over the cart, and a cheap hash of names | Those | 0.8 | 0.4 |
| Folding a connection's own writes keeps its table | Own writes | 2.4 | 1.1 |
| None | Parsing, and checking contexts | 2.2 | 2.0 |
| None | The client sockets' system calls | 4.0 | 6.4 |
| | All | 17.4 | 17.3 |

An overload makes the hot carts larger, so the second run flatters the first three rows.

Half of a send is waking the load generator, which on loopback the node pays for. A generator that slept through its replies would take that off the nodes. It was left alone, since no real node would gain.
Holding replies for a second turn would halve the sends, for a millisecond that reads in a cut do not have. It was not tried.

In `bench/versus-redis` the door is 38% of a pipelined read, 46% of an unpipelined one and 7% of an add. An add costs twelve reads, so no door can move that ratio by more than about an eighth.

**HTTP** pays a `recv` and a `send` for each request, and the kernel takes 27 to 34% of a node, against 19%. Its own code takes about as much as the Redis door's. Writes with `expires_in` now stay on the fast path, and busy carts' replies are kept. Neither was timed.
As a cut begins nothing is answered for 1.7 s, which at the target's rate is 20,000 requests a node. Twelve threads of load opened up to 12,288 connections to each. A node takes 10,000, and the generator takes a refusal for its death.
It now opens 3,072 in all, and the rest wait with their clocks running. That does not explain the reads of 3.8 s that were once seen at 2,000 a second. They are 2 s of the generator's patience plus 1.8 s, so most likely it failed over. That was not reproduced.

## Wrong guesses

- **That replies which go first would carry the acknowledgement.** Two thirds of a read's system call is the kernel sending one. That fell from 1.9% to 1.5%, and sends rose from 2.9% to 3.4%. Most likely commands and replies seldom come in the same round.
- **That moving the entry's large `Writer` was a real cost.** Its share did not fall.
- **That the hand-off was the door's main cost.** Rendering was over three times as much.
