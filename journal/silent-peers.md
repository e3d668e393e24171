---
topic: Membership, catching up and repair
summary: "a pause costs a round trip whoever is down, and any disk can take its name from a silent holder."
---

# A silent peer shows nothing

*2027-01-04. Status: current. It replaces the rules for long pauses and for taking names in [incarnations](incarnations.md). The envelopes, the
fencing and the handover described there stand.*

**Decision.** A node that wakes from a long pause takes new actors, asks its peers what they last heard from it, and goes on as before unless
one of them objects. A process takes a node's name only if the process listed under that name stays silent for 2.5 s, and otherwise hands
over its rows and stops. No disk is barred from its name for good. The code is in `crates/protocol/src/identity`.

## The problem

The earlier design tried to be right about two things that no node can know, and paid for it in ordinary faults.

**Was that pause a revert to a memory snapshot?** The node demanded the word of every member, and caught up as after a restart if one was
missing. At 600 nodes one always is. Black-box runs on nine nodes showed the cost.

| Fault | Result |
|---|---|
| A 2.5 s pause in a data center that was cut off | The node's carts could not be read until the cut healed |
| One node dead, and the others' wall clocks stepped by 3 s | Reads were refused, and `HINCRBY` answered 1 for a line of 1,000 |

**Which of two disks is the right one?** An empty disk always won, once, and the disk that it replaced was barred for good. After a bad
rollout started three nodes on empty volumes and was rolled back, none of the three served again. Following the runbook then lost 51 of 400 carts.
The rule had also grown three grounds for a takeover, a list of earlier disks, two ways of being "established" and a budget of reclaims. Each was
added for one failing seed.

## Pauses

[The contract](starting-design.md) now allows a stale read after a revert whose witnesses are all out of reach. So silence needs no rule.

| Whom a node asks after a long pause | For | Against |
|---|---|---|
| The other owners of its partitions | The cost does not grow with the cluster | Any node can coordinate a write, so the only witness may be no owner. A stale read would then happen with a witness in reach, which the contract does not allow |
| The 64 peers that it heard from last | Bounded, and exact in small clusters | The same hole, only rarer |
| **Every member, waiting at most 300 ms** | Exactly the contract | One small datagram to each member. Members that were unreachable before the pause get one round trip |

The first option becomes exact once only owners replicate writes, and should replace the third then.

**Wrong guess: that a member which was unreachable before the pause need not be waited for at all.** After a revert, "before the pause" is the snapshot, and the member
may have come back since and be the only witness. An independent check showed a stale strict read that way.

**A late witness must not undo writes.** When a peer proves a revert that no pause gave away, the node takes its unanswered writes back out of
its own rows, because their dots may have been issued twice. That can lose a value that only this node held. Under the old rule a visible pause
never led there, since the node had already started afresh. Under the new one it would have, whenever the witness was silent at first. So an objection from a peer
that has echoed nothing since the last long pause is put down to that pause, whose actors are already gone, and nothing is undone.

**A snapshot from before a restart** needs its own evidence, because the process in it really did send nothing more. The old check compared
durations on two clocks, and worked only at the moment of waking. Now a peer notes that one life of a node has ended when another life echoes a
message that was sent after the first was heard. That takes no clock, and any later message from that peer tells the reverted node.

**Wrong guess: that messages from a life that has ended can be refused.** They may be merely late, and two stories deliver such a write on purpose. They
are accepted, and only the echo says that the life is over. A dead process never reads it.

## Names

Whichever process holds a name catches up before it votes, and the other hands over its rows. So it does not matter for safety which one wins,
and the rule can be the one that surprises an operator least: a running node keeps its name.

| Situation | What the process does |
|---|---|
| It has the listed holder's address | Takes the name at once, since the holder cannot be listening there too |
| The holder is silent for 2.5 s | Takes the name. The wait doubles with each takeover, so two processes that cannot reach each other do not flap quickly |
| The holder still answers after 2.5 s | Hands over its rows, and exits with code 3. The delay lets an old pod finish shutting down |
| Its disk has lost the name before | Gives up at the holder's first answer, and takes the name only after 40 s of silence |

**Rejected: a disk that has lost its name never takes it again.** That is the simplest way to stop a supervisor from making two processes evict each
other at every pause. But a rollback that starts the real volume a moment too early would then bar it for good, which is the defect that we set out
to fix. The longer wait costs one line. Its price is that a replaced process which a supervisor keeps starting does evict a successor that
is silent for 40 s. That costs a catch-up and no data.

**A restart at a new address also waits 2.5 s**, although it is the same disk. The disk may be a plain copy whose original is still running. Before, copies of
every data directory took over the live cluster. Now each copy finds its original answering, and stops. `/health/ready` answers 503 during the wait.

**Wrong guess: that it is enough to ask the holder.** In random search a challenger knew only of a dead holder, took the name from it, and so evicted a later
holder that was running. A challenger now also asks one member at random, which refuses it and names the latest holder.

**What remains.** A process that took the name and crashed before anyone heard of it announces that takeover when it restarts, with no contest. The process
that holds the name by then asks it, gets an answer, and hands over.

## In the simulator

The operator no longer decides who holds a name, so the simulator follows what the processes decide. It treats the loser as declared dead, and still
demands that it hands everything over. Two faults are new: a restart at a new address, and a start on an empty volume that is rolled back. Random search
used to replace a node only once every member knew it, and now does so at any moment.

A stale read is excused only under the contract's two conditions, which `testing/sim/src/cluster/exceptions.rs` works out from what only the simulator can see.
After a revert that means that no peer which had heard from the node since the snapshot was healthy and in reach.

## A witness that knows only a later life

Random search found three stale reads in 42,000 seeds (2410, 22596 and 39123, before the fix), all alike. The whole cluster restarted, and then one
machine was put back to a snapshot from before the restart. Its peers had heard from it since the snapshot, but only from the restarted
process. They took the old life for a new one and objected to nothing. We had assumed that a witness always knows both lives.

Lives are random, so no peer can tell which of two came first. We considered numbering them on disk, but a wiped disk starts again at
zero, and every later pause would then look like a revert. Instead a check now says how long the pause was, and the peer says whether
another process spoke in that name meanwhile. A peer that missed the check gives itself away by echoing a life that is not the node's own.

A message from before a restart that arrives very late looks the same. So on this evidence the node catches up, but refuses no request.

## A rival is not a revert

A search of a million seeds found two runs (105879 and 911742, before the fix) in which a write that was confirmed at W = 1 vanished, with no revert at all.
Two processes had contested one name. A peer heard one and then the other, concluded that the first one's life had ended, and told it so. That process
took this for a revert that no pause had given away, and did what is right after one: it took the writes under way out of its own rows. Their dots had since
been ended by confirmed writes, whose only copy went with them.

"Your life has ended" and "I have had numbers that you have not sent" shared one signal, and only the second proves that a dot may have been issued twice.
They are now separate. If a name has ever changed hands, the first only makes its process catch up. A process that takes a name also begins a new life.
We first tried to tell a rival from a restart by its term, but two rivals can hold the same term.
