# Failure detection is first-hand

*What decides a refusal, and how a write searches for fallbacks, is superseded by [deadlines.md](deadlines.md).*

**Problem.** The limits are judged on the worst 10 s window, where 1% is 100 ms of traffic. So when a data center is cut off,
its coordinators must stop waiting for the others within about 100 ms. SWIM with wide-area settings suspects for over a minute,
and a version tuned to be quick declares healthy nodes dead when the observer is the one that is overloaded.

**Choice.** No library, and no verdicts in gossip. Each node judges each peer from its own unanswered requests:

- *suspect* after 16 unanswered requests and 40 ms more than the link explains, or after 350 ms with fewer. A busy node has the
  evidence at once; an idle one does not mind waiting. Being wrong costs a hint.
- *unreachable*, which is only for operators and client routing, after 2.5 s of ignored probes.

Pings name up to 16 members that their sender cannot reach, and the receiver checks those for itself. So news of a death
spreads as fast as gossip, yet nobody can be talked into it, and there are no incarnation numbers or refutations.

**A node's own pauses.** A node that wakes from SIGSTOP finds every timer expired. Instead of forgiving that in each timer, all of
them run on a clock that stands still while the node is late for its tick. The age of an acknowledgement is the one thing timed on
the real clock. *(A node that wakes now also [checks with its peers](incarnations.md) before it acts.)*

**Slow is not silent.** A write widens its search only past nodes that reply to *nothing*. Were it to widen past slow ones, an
overloaded cluster would answer with twice the work.

**Cost.** Two nodes may disagree about who is reachable, and each pays a few probes a second for dead members, at most 120.

## What saturation taught

Two guesses above were wrong, and both showed only on overloaded machines.

- *That suspicion is free when wrong.* It also decided refusals, and a node that is not scheduled for half a second is a suspect.
  Now it only decides whom to ask; refusing takes unreachability.
- *That slow and silent are easy to tell apart.* When the coordinator's own network is full, everyone is silent, and each write
  doubling its search made 48,000 hints. The search is now by pings, shared by all writes, at most twice a second.

Hedges had the same flaw: 47 for every 100 requests at saturation. They are now paid for out of one request in sixteen.
