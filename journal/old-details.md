---
topic: Clients and operators
summary: "a second write removed a line's oldest details, which let a clock choose what is kept."
---

# Removing old details with a second write

*2027-01-05. Status: withdrawn. Commit `4edd228` had the code.*

**Why it was withdrawn.** A review found that it broke two promises. A write may replace only the versions that its context saw, but here an add with no context removed details that
its client had never read. And a clock may choose which value is shown, but never which is kept: a node whose clock was slow could have its saved details dropped as the oldest. We had noticed the second
point, under "What it bends" below, and wrongly took it for a small price. It was a loss of saved data.

Every version is now kept until a write with a context replaces it, and only the cart's size limit bounds them. That is [a known defect](../docs/known-issues.md), but a full cart gives
an error that the shop can see and cure. The rest of this entry is as it was written.

**Decision.** When a write stores a line's details, the replicas that confirm it report the versions that they have. If there are more than eight, the node removes all but the latest four with
a second write, which the client does not wait for. The code was in `api/src/details.rs`.

## The problem

An add needs no context, so the details that come with it replace nothing. A shop that sends the price with every add stored one more copy each time. With details of 10 KB that differ, the cart was
full after about a hundred adds.

## Options

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| Read first, and write with that context | A retry would read the first attempt's details, or a later add's, and replace them with a dot that is already dead. The line would have no details. It also costs every such add a round trip. |
| Leave the details out if the cart already has the same | The retry of such an add could be a different write, and a concurrent removal would leave the new unit without details. |
| Afterwards, set the latest details again | The node's write would be concurrent with a client's removal, and an old price would outlive its line. |
| Afterwards, remove all but the latest | The latest may be the [twin](twins.md) of an older version, and removing a write removes its twins. |
| **Afterwards, remove all but the latest four** | Chosen. A line loses its details only if each of the four is the twin of a removed version. |

The report is the one that `HINCRBY` already asks for, so nothing was added to the protocol, and the add takes no longer.

## What it bends

Elsewhere a clock only chooses which value is shown. Here the clocks also choose which hidden versions are dropped, among those that the second write has seen. The version that is shown is never dropped, nor
the one that the client has just written.
