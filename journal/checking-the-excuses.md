---
topic: Testing
summary: "a review found one excuse with no end, and a limit that random search never reached."
---

# Checking what the tests excuse

*2027-01-04. Status: current.*

**Decision.** The simulator's excuse for a stale read after a revert now ends with the first message from a witness, and random search
has seeds in which carts are full. Where an excuse is still wider than [the contract](starting-design.md), the difference is a
[known defect](../docs/known-issues.md#refusals-and-delays).

When the contract dropped some of its rules, the tests of those rules were replaced. A separate review then read every changed
test and judge since `0442714`, and attacked the running program.

## What was too loose

- **A reverted node was excused until it found out by itself.** So a node that ignored its witnesses would have been excused for ever. The simulator
  now ends the excuse when it delivers a witness's message, whatever the node makes of it.
- **No test showed that the judges reject a stale read beside a healthy witness.** The stories about reverts hold messages back, which is recorded as a cut
  between all nodes, and so excuses the read. Only their own assertions caught the planted bugs. A new story holds nothing back and asserts nothing, and the ledger
  catches its bug. Random search does not find that bug in 3,000 seeds.
- **Random search never filled a cart**, so only stories reached the size check and its judge. With a limit of a few lines, 369 of 600 seeds had a
  write refused as too large, and none failed.

## The two seeds with replaced owners

Both were replayed at `4979571`, and in both the missing write was on the disks of two replaced processes only. In both, those two were cut off
from the third owner, and had heard from no other member since the second was replaced. That is the contract's condition. A first reading of 891975 said
otherwise, because it has two identical cuts and only one is mended.

The simulator's excuse does not ask whether the two are out of reach, only whether they have heard. They hear late, because a member drops the requests of a
replaced process, and says why only in answer to a ping or a wake check.

## Attacks on the running program

Each was run once, on loopback. The first four ran beside clients that added to carts and checked strict reads against what had been confirmed.

| Attack | Result |
|---|---|
| The real volume starts while the empty one still runs | With 1.5 s of overlap it serves 3 s later. With 5 s it exits, and once started again it waits 41 s. Writes on three stopped empty volumes were missing until those were started again, and then none was. |
| A supervisor keeps starting a replaced process while its successor is paused | The successor keeps the name through 6 s and loses it in 46 s. No read was stale. |
| The whole cluster moves to new addresses, and copies of its directories start beside it | The move takes 5 s, and fresh copies exit. Copies from before the move know no live address, so they form a cluster of their own. |
| Pauses, and clock steps in both directions, with a data center down | No strict read was refused or wrong. |
| 1,200 random batches of Redis commands with lowerings, most of them transactions, against a model | They agree, apart from the known difference in `HINCRBY key field 0`. |
| Full carts with retries, transactions and a split | As the contract says. A degraded read can refuse a write to a cart that was cleared elsewhere. |
| Dripped requests, wrong passwords, changes of credential and large `EXISTS`, from up to 3,000 connections | Another token's requests took at most 50 ms. |
