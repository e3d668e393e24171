---
topic: Speed and scale
summary: "concurrent sets get a lane of their own, and unused dots no longer split a context."
---

# Why hot rows are long, and what was made cheaper

*2027-01-10. Status: current.*

**Decision.** A line with many concurrent sets keeps them in a lane apart from its adds. Dots that no write takes are superseded in their line, and not dead, so a context has the line in one run.
A row that has cooled is fetched from main memory all at once. A write still encodes and hashes its whole row.

## The problem

`causal` and `expiry` took 22% of all nodes' time on the holiday mix, counting what they call: 4.4% to absorb deltas, 1.3% to encode rows, 1.2% to make contexts, and the rest in parts under 1%. A hot cart's context grew with every stall, to 7 KB.

**Rows are long because contexts are old.** A shopper edits about half a second after her read, and the hottest cart takes 2,250 writes a second. So 150 sets are concurrent, and each must be kept, with a label, a run and a stamp.
They shared their line's lane, and so cut its adds into as many runs again. That cart's row had 316 runs and 2.9 KB for seven lines. It grows with the delay, so in an overload, and not with time.

**Contexts grew because of unused dots.** We decoded one of 4,463 bytes, from 45 starved nodes. Its dozen issuers and their lanes took less than half. The rest was holes: when a witness is late, or an entry goes elsewhere, the offered dots were declared dead.
Each such event cut the run of every line in two, for good if the line is only added to.

## What each change gained

A program ran the holiday mix's calls on three copies of 60,000 carts, with no network or disk, and timed each. The figures are nanoseconds for an operation of the mix, in one run each. The machine was overloaded, and one build varied by a tenth.

| Change | Measured in | Before | After |
|---|---|--:|--:|
| Fetching a row's four blocks together | All work on carts below the hottest 30 | 5,619 | 4,752 |
| A lane for a line's sets | Absorbing and encoding, for the hottest 30 | 2,437 | 2,005 |
| | Their contexts, signed and updated | 1,062 | 1,120 |
| The latest birth from the stamps alone | Stamping a write | 530 | 123 |
| Reading a set's number without its timestamp | A cart's values | 821 | 459 |
| A line's sum without the line | The check of an add | 300 | 81 |
| Knowing that a row has only items without reading a name | A replica's doubts | 505 | 306 |
| `has_merged` with no copy | Comparing two copies of a hot cart | 645 | 246 |
| All but the last | Everything | 13,334 | 10,550 |

On nine real nodes, `causal`'s own functions went from 15.7% of the samples to 9.2%, the store's from 5.9% to 3.0%, and comparing bytes from 2.0% to 0.6%.
Those are one profile each, at different rates. The later build also has that day's other changes, and may inline less, so it overstates the gain.

The hottest row now has 212 runs, and its context 329 bytes where it had 244. Only an actor's first 24 lanes are opened for sets, since a lane stays for good.

| One cart, 5,000 writes a second through 45 starved nodes | Before | After |
|---|--:|--:|
| Largest context before any fault, in bytes | 2,133 | 1,685 |
| While its owners stand still for 0.8 s of each second | 8,773 | 5,082 |
| From 10 s after that | 4,517 | 2,143 |

That is one run of each. The first voided 121 offers and had a dozen issuers, and the second 41 and 6, so part of the gain is luck or other changes. `offers_that_are_not_taken_leave_a_context_no_longer` shows the change by itself.

## What failed, or was not built

- **Writing a run's or a stamp's numbers as one word, with no branch**, gained nothing: encoding stayed at 12% of that program. Its cost is spread over five passes.
- **Encoding once for each commit.** An entry's writes to a key leave together, so a key seldom changes twice in one.
- **Filling a context's holes as it is made.** A dead run between two of a line's may be another line's, from a request that is not yet saved.
- **Issuing unused dots again.** A context from a lost past may have them, and would remove the new write.
- **Splicing labels in place** was left, at 0.6% of a node.

## Wrong guesses

- That hot carts are most of the cost. The 30 hottest are a third of the operations and about half of the time. The others mostly wait for main memory, since a decoded row is five blocks that were fetched one after another.
- That a need with no value gets no value's label. An object's version is a value in the row, so every put opened a lane. A story about an old disk caught it.

## What is left

**The aim of halving this work is missed**: it fell by about a fifth. So is that of an add to 5,000 lines at three times the cost of one to five.
Each owner would have about 85 µs for that, which hashing and copying 100 KB would take by themselves. It needs a stored form in parts, each with its own digest.

A row still has two runs for each unused offer, until the line goes. A context also has a gap for each write under way, so it can pass 4 KiB while owners stall.

**On 600 real nodes it is far worse, and untraced.** In an overloaded cluster with client retries, a build from before these changes took a hot cart to a row of 253 KB and a context of 118 KB in 20 s. The row was not saved.
Offers with idempotency keys are never voided, and each further home adds its lanes, so these changes cannot be assumed to cure that.
With them, and 1,000 writes a second through 600 nodes, a context had 2,077 bytes after a stall. Its largest part was 311 gaps in one issuer's lanes, from offers whose writes had not come. That is where to look next.
