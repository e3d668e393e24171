---
topic: Testing
summary: "the simulator excused any missed degraded write beside a cut, and anything after a revert. It now names five known bugs instead."
---

# The simulator excuses only what the contract does, and names the rest

*2027-01-08. Status: current.*

**Decision.** The simulator holds each read to every degraded write that has a copy in that read's own reach, and checks every
promise after a revert. The store breaks those promises in five known ways. Each is a `KnownIssue`, which fails a story, and which
random search counts by name. Anything else fails the search.

## The problem

Real processes showed strict reads that missed saved writes, which random search had never reported. It had two blind spots.

- The history checker excused every missed degraded write while any link was cut or slow, wherever that link was.
- Once a machine had been reverted at an arbitrary moment, the simulator judged only dots and durability for the rest of the run. It
  dropped the history checker's verdict, the freshness of reads and the check on refusals.

## Options

**Where to judge reach.**

1. *In the history checker's replay.* A write binds all reads or none there, and the replay infers what a context saw from what was
   due. Making that depend on the reader would touch every rule. Not built.
2. *In the history checker, apart from the replay.* Clients do not see which nodes saved a write, so it is surely in reach only if
   fewer than W nodes are not. Built, as `checker/src/reach.rs`, for adds to a key from which nothing has yet been taken. It works on
   real processes too, where it lists known issues and fails nothing.
3. *In the simulator, from the disks.* It sees every kind of write, and which nodes had it when it was answered. Built, as
   `cluster/reach.rs`. A run fails if 2 finds a miss and the simulator has found nothing.

**What to do with the failures.** Leaving out the seeds that fail would hide other bugs in them, and any change of timing picks
other seeds. So each known issue is recognised by its own signs, and the run goes on.

| Known issue | Its signs | Of 4,000 seeds with reverts |
|---|---|--:|
| A degraded write is missed beside a cut | A cut lay between one of its disks and an owner | 0 |
| It is missed behind a slow link | A slow link did | 12 |
| A read is stale after a revert | Its coordinator or an owner had yet to hear from a witness | 63 |
| A write is refused after a revert | Its coordinator found the revert while it was under way | 2,294 |
| A write is made again | The anomaly goes if the history has each write in the snapshot sent twice | 7 |

No other failure was left in those seeds. Of the first 6,000 ordinary seeds, 9 met the first issue and 23 the second.

## The checker's excuses, and the search's

| It excused | Now |
|---|---|
| A second copy of a retry in any degraded read, and in any read after two lost disks or an early edit | No read shows more of a line than was ever written to it, unless an attempt's record may be lost. The older tests of the replay, and the toy store, leave this bound out |
| A missed degraded add whenever W nodes were out of the reader's reach | Not if those nodes were cut off from the writer too |
| A loss once any W disks were lost | Disks that were beyond a split from the writer do not count |
| Nil from an add that took 0.5 s | Not narrowed. Demanding 1.5 s found a nil after 0.55 s on overloaded cores, which is not traced, and is listed |
| Without a count, a write that took over 2 s beside a further fault, a slow member or a lease | A search counts it as a known issue. That is 6 to 16 runs in 100 |
| Any number of runs with a known issue | CI bounds each one's share. Refusals by a reverted node come in 56 of 100 runs with reverts, and the three other older issues in at most one of 200 |
| Any loss in a storm that was stopped | Each saved write must be on some disk |
| Any number of nils from an add to text, and a check that a slow machine skipped | Only a nil that took 0.4 s. A round that was too slow to be judged is made again |

With those, 4,000 seeds of seven profiles broke no promise but by late writes.

## What is still excused beyond the contract

- On real nodes the checker knows no holders, so any W lost disks on the writer's side excuse a loss, and any fault excuses nil for 8.8 s.
- A miss is put down to a revert if any owner was unaware of one, whether or not it answered. A link that has just turned slow gets three round trips.
- The simulator does not know which W disks were counted. A write on three disks is held to be in reach only if two are.
- The history has a storm, and a story's `hold`, as a cut of every link. Stories that hold traffic assert on their reads themselves.
- A copy does not count while its node or the reader is leaving, or while either does not list the other.
- In the ordinary seeds, a node whose clock goes back with it still counts as paused for a second, which excuses its refusals.

## Wrong guesses

- *A degraded write at `w=3` must meet a read at `r=1`.* Two of 4,000 seeds failed on that. Its three nodes need not be the owners, so it binds reads
  as a write at the cluster's W does, which is the history checker's rule too.
- *A reverted node refuses writes only until a witness's first message.* Two of 4,000 seeds refused later. The node's own count of reverts is the exact sign.
- *An overload hides writes.* Real processes showed that once. Eight simulated overloads of 9 to 60 nodes, with 298 to 11,923 degraded writes, hid none. So the story of
  it passes, and a miss beside nothing but slow processors fails the search.
- *A fallback hides its writes whenever it becomes an owner.* It does if the old owner is dead. If that leaves, it does not, on real processes either.
