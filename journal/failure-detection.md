---
topic: Reads and writes
summary: "each node judges its peers by its own unanswered requests, and gossip carries no verdicts."
---

# Each node judges its peers for itself

*2027-01-04. Status: partly superseded. [Fixed deadlines](deadlines.md) now decide when a write is refused and how it
finds fallbacks. The pings described here caused storms at 600 nodes, and are now paid for from
[a budget](health-and-budget.md).*

**Decision.** We use no failure detection library, and gossip carries no verdicts. Each node judges each peer by its own
unanswered requests to that peer. A quick verdict, *suspect*, decides only whom to ask first, and a slow one,
*unreachable*, is shown to operators and used to route clients.

## The problem

Latency targets are judged on the p99 of the worst 10 s, and 1% of that is 100 ms of traffic. So when a data center is
cut off, its coordinators must stop waiting for the other data centers within about 100 ms. SWIM, the usual gossip
protocol for this, suspects a node for over a minute with wide-area settings. Tuned to be quick, it declares healthy
nodes dead when it is the observer that is overloaded.

## How it works

- A peer is a **suspect** after 16 unanswered requests and 40 ms more than its link's round trip explains, or after 350
  ms with fewer requests. A busy node has that evidence at once, and an idle node can afford to wait. A wrong suspicion
  costs one hint.
- A peer is **unreachable** after ignoring probes for 2.5 s.

Each ping names up to 16 members that its sender cannot reach, and the receiver checks those for itself. So news of a
death spreads as fast as gossip, but no node accepts it second-hand. That removes the need for SWIM's incarnation
numbers and refutations.

A node that wakes from a pause would find all its timers expired, and would blame its peers. Instead of correcting for
that in each timer, all timers run on a clock that stands still while the node is late for its periodic tick. Only the
age of an acknowledgement is measured on the real clock. [A later entry](incarnations.md) added a check with peers on
waking.

The cost is that two nodes may disagree about who is reachable. Each node also sends a few probes a second for each dead
member, up to 120 a second in all.

## Wrong guesses

All three showed only on overloaded machines.

- **That a wrong suspicion is nearly free.** At first suspicion also decided when to refuse a request, and a node that
  is not scheduled for half a second becomes a suspect. We changed refusals to require unreachability, and
  [later](deadlines.md#telling-slow-from-unreachable) a still longer silence.
- **That slow and silent nodes are easy to tell apart.** A write widened its search for fallbacks only past nodes that
  replied to *nothing*, so that an overloaded cluster would not be given twice the work. But when the coordinator's own
  network is full, every node is silent. Each write then kept doubling its search, which made 48,000 hints. We replaced
  that with one round of pings shared by all writes, at most twice a second.
- **That hedged requests would stay rare.** At saturation there were 47 for every 100 requests. They now come out of a
  budget of one for every sixteen requests.
