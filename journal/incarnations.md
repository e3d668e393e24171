---
topic: Membership, catching up and repair
summary: "peers detect a process that was paused, put back to a snapshot or replaced."
---

# Detecting a process that was reverted or replaced

*2027-01-04. Status: partly superseded. [A later entry](silent-peers.md) replaces the rules for long pauses and for
taking a name, which cost reads and locked out good disks. The envelopes, the fencing and the handover stand. The
replaced rules were last at `0442714`.*

**Decision.** A process cannot trust its own memory of itself, so its peers keep the evidence. Every message travels in
an *envelope*, which holds the sender's *incarnation* (which process holds the node's name), a sequence number, and an
*echo* of the highest number that has come the other way. Peers refuse a message that does not fit what they have
already seen, and their answer tells the sender why. After a pause, a node asks for those echoes before it acts.

The code is in `crates/protocol/src/identity` and `node/waking.rs`.

## The problem

Version 0.1 distrusted its disk at every start, but trusted its memory for ever. Four faults got past that, each of
which we reproduced on real processes.

| The fault | What happened |
|---|---|
| A *revert*: a machine was put back to a snapshot, memory included | It issued the same [dots](words.md#causality) again, and saved writes were lost with all three disks intact. It also reused AES-GCM nonces. |
| A node was started under the name of one that was only paused | Both voted, so cleared carts came back in strict reads. The member list flapped between the two for good. |
| A node that had left was restarted by its supervisor | It joined again. |
| A backup was restored at new addresses, as a drill | The copies joined production. [Restoring](restoring.md) has that fix. |

A fifth fault was documented as an exception: a removed node that was cut off went on voting.

## Reverts

From the inside, a revert looks like a pause: the clock has jumped, or not even that.

| Option | Verdict |
|---|---|
| Treat every pause as a restart | A node that stalls for 400 ms on a busy machine would take new actors, which hot rows keep for good, and would stop voting for 2.2 s. With a data center out it would stop for the whole outage. Larger rows and longer detours would then cause more stalls. |
| Ask the hypervisor (`vmgenid`) | That is not available for containers, checkpointed processes or older kernels. We only use what it gives for free, which is fresh random numbers from the kernel. |
| Put the sender's clock in each message, and refuse old messages | A megabyte on a thin link arrives seconds after the pings that overtook it, and looks just like a reverted sender. Refusing it would starve the link. |
| **Number the messages to each peer** | Chosen. A late message has a number that the peer has not yet seen, while a reverted sender repeats a number. |

That gave three cases.

- **A pause under two seconds** is nearly always a busy machine. The node asks six peers, waits for three, and carries
  on unless one objects. In the simulator, ten such pauses with a member down left a cart with a single run of dots, and
  each write on waking was saved within 50 ms.
- **A longer pause** had to be proved harmless by every member, since any of them might have coordinated a write that
  this node confirmed. With that proof, the node voted again after one round trip. Without it, the node caught up as
  after a restart, and accepted writes after 300 ms. *This rule [was replaced](silent-peers.md#pauses).*
- **No pause is visible**, because the clock went back too. Peers refuse the requests whose numbers they have already
  seen, and the first message from any of them proves the revert. The node then refuses the writes that it had begun,
  and removes them from its own disk. The runtime also counted a jump of the wall clock as a pause, which usually turned
  this case into the previous one.

No check can happen before the first packet is sent, and a kernel with no `vmgenid` repeats its random numbers after a
revert. So the transport changed to AES-GCM-SIV, in which a repeated nonce reveals only that two packets were equal. It
makes two passes over the bytes instead of one.

### Wrong guesses about reverts

- **That a node may keep its actors after a pause that its peers confirm.** A node that ran while cut off may have shown
  a dot to a client without any peer knowing. If that dot is issued again, the client's context removes the new write.
  Nothing distinguishes this from a plain pause, so a long pause always costs new actors.
- **That sequence numbers are enough.** If little was lost in the revert, a burst of writes uses up the repeated
  numbers, and the next message is accepted. But the sender's *echo* has gone back too, and a higher number with a lower
  echo cannot arise in any other way. Each message also repeats the last echo that its sender received, so a node that
  has been cut off finds out even if the peer speaks first. Numbers also fail when the snapshot is from before a
  restart, as when an upgrade is undone, because that process really did send nothing more. So a peer also says whether
  it has since heard from a later run of the node.
- **That removing the write's row was enough.** Random search showed, in 5 of its first 2,000 runs, that the write's
  idempotency record stayed behind, and gave the same dots to the client's retry.
- **That a node which is about to catch up may drop a whole row.** The row can hold a write saved at `w=1`, or a hint,
  and dropping it leaves every other write with one copy fewer. Now the node forgets only the dots that the cancelled
  write added or removed. It must forget the removals too, or a `set` would remove the old value everywhere without
  bringing the new one. An old value that the write replaced cannot come back if no other disk had it.
- **That a node remembers everything that it has echoed.** It keeps records of four runs of each peer. A late message
  from a fifth run quoted an echo that the node had forgotten, which looked like proof of a revert. Echoes sent before
  the node last forgot a run now prove nothing.
- **That a node knows who "every member" is.** One node was reverted to before it had found its cluster, so it asked
  nobody, and took that as proof. When a peer then objected, the node treated its new writes as unsafe, and dropped a
  saved write with them. We made each answer carry a hash of the member list, and count only if that matched the
  asker's.

## Who holds a name

*The rules in this section [were replaced](silent-peers.md#names).*

An incarnation was (generation, term, disk, revision). A process on an empty disk took the next *term*, and a process on
its own disk at new addresses took the next *revision*. A restart in place changed nothing, so it disturbed no member
list or quorum. A single counter would not do, because a replaced node that was restarted a few times while cut off
would count past its successor.

A process that found a later incarnation in the member list had to decide whether that belonged to its predecessor or
its successor. But a disk that is rolled back to before a wipe has exactly the same bytes as a replaced node's disk. The
address tells them apart: a process that listens where the listed one did cannot be running beside it.

Random search broke these rules repeatedly. Seed 327 found the first case below, and a search of 320,000 seeds found
eight processes that gave up a name that was rightly theirs.

| What went wrong | The rule that we added |
|---|---|
| A replacement was paused just after it started, and was replaced in turn. When it woke it still thought itself new, and took the name back. | An empty disk takes a name only once. |
| A slow disk had never recorded its term, so after its node was replaced it passed for a new disk. | An incarnation names the three disks before it. Waiting for the disk would have stopped a node with a hung disk from coordinating. Nothing can help a disk that took no write at all. |
| A replacement first heard from the name's *first* holder, took the term that the second holder had, and lost the tie. Any node with an old member list could cause such a tie. | A process takes no term from a namesake. A disk that has caught up loses a tie, since it cannot be the newcomer. A later search showed that a process which every member lists must lose too. A wall clock would have settled the remaining ties, but we do not let it decide such things. |
| A node left, joined again, and was rolled back to when it had left. | The address decides here too. The process had already closed its client listeners, so it restarts internally, as a replaced one does. |

## Fencing a replaced process

**A quorum of two needs no clock.** Every reply carries a hash of the key's owners, and that hash now covers the process
behind each name. A successor votes only after it has compared its data with every other owner, so from then on each of
those owners disagrees with the old process. We first meant to give every vote a lease. That would need heartbeats to
140 other owners at 600 nodes, and a slow link would have cost votes.

**A quorum of one does need a clock.** An owner's vote counts alone only for 1.5 s after another owner's echo, and
otherwise the request asks a second owner. Owners help a successor to catch up only 1.7 s after they have stopped
vouching for the old process. The price is that a read at `r=1` on the cut-off side of a split is now degraded. Letting
any node in the same data center vouch would have avoided that. But it fails when the whole data center is given up,
which is when nodes are most likely to be removed while still alive. Random search then showed the same hole for `w=1`,
in 2 of 2,000 runs.

## Handing over what only the fenced disk holds

Peers refuse the old process under its old name, and send their replies to the name's new holder. So the old process
restarts internally under a name of its own, as a removed member, and hands off its rows in the usual way. That needed
no new protocol.

Random search found a gap in 5 of 320,000 runs. A replaced node woke after every other machine had been replaced too.
Every address that it knew was dead, so it never learnt of its replacement, and kept the writes that only it held.

| Option | Verdict |
|---|---|
| Require seeds to be host names that follow a replacement | The simulator assumed this for a while, but `--seed` accepts plain addresses too. |
| Have the successor remember its predecessor's address, and call it | The successor may be restarted or replaced first, and a removed node has no single successor. |
| **Keep the old address in the member list, and have any member ping it** | Chosen. The list is already stored and gossiped, and outlives every process. |

The address gets a record of its own, as a removed member (`gossip/absentees.rs`). Only a new disk at a new address
makes such a record, so nodes that move at every restart do not lengthen the list. A dead address gets about three pings
in ten seconds from the whole cluster, for good, and no member sends more than one of them. One process still cannot be
found: one that is itself started at a new address, with no live seed, after all the members that it knew have gone.

## What it costs

An envelope was 16 to 22 bytes. A long pause costs a question to each member, sent at most three times, and one more
actor in each row that the node then writes.

## In the simulator

A simulated node cannot be copied, but a run can be repeated. So to revert a node, the simulator runs the same seed
again up to the snapshot, and takes that run's node and disk. With these defences removed, random search found a reused
dot at seed 8 (19 of 600 seeds failed), a replaced node still voting at seed 17, and a stale read at seed 210. Reverts
that show no pause get runs of their own, on three nodes with no other fault, because [some of them cannot be
detected](../docs/impossible.md).
