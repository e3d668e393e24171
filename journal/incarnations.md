# A process that is not who it was

2027-01-04. **Decision.** What a process remembers about itself is no evidence, so its peers keep the evidence. Every message
travels in an envelope: the sender's *incarnation* (which process holds the name), a number, and an echo of the highest number
that has come the other way. Peers refuse what does not fit, and the sender learns why from the answer. After a pause a node does
nothing until it has asked for those echoes. Whatever it cannot rule out it treats as a restart, which was already safe with a disk of
any age. The code is in `crates/protocol/src/identity` and `node/waking.rs`.

## The problem

Version 0.1 distrusted its disk at every start, and trusted its memory for ever. Four faults got through that.

| Done to real processes | What happened |
|---|---|
| A machine put back to a snapshot, memory and all | It issued the same dots again. Saved writes were lost with all three disks alive. It also used GCM nonces twice |
| A node started under the name of one that was only paused | Both voted, cleared carts came back in strict reads, and the member list flapped for good |
| A leaver started again by its supervisor | It joined again |
| A backup restored on new addresses, as a drill | The copies joined production ([restoring](restoring.md)) |

A fifth was written down as an exception: a removed node that was cut off went on voting.

## Reverts

From inside, a revert is a pause: the clock has jumped, or not even that.

| Option | Why not |
|---|---|
| Treat every pause as a restart | A node that stalls for 400 ms on a busy machine would take new actors, which hot rows keep for good, and lose its vote for 2.2 s. With a data center out it would lose it for the whole outage. Larger rows and longer detours then cause more stalls |
| Ask the hypervisor (`vmgenid`) | Not there for containers, checkpointed processes or older kernels. We use what it gives for free: the kernel's random numbers |
| Put the sender's clock in each message, and refuse old ones | A megabyte on a thin link is seconds behind the pings that pass it, and looks just like a reverted sender. Refusing it starves the link |
| **Number the messages to each peer** | Chosen. A late message has a number that has not come yet, and a reverted sender's has one that has |

So there are three cases.

- **A pause under two seconds** is nearly always a busy machine. The node asks six peers, waits for three, and goes on as it was unless
  one objects. In the simulator ten such pauses, with a member down, leave the cart with one run of dots, and each write on waking is
  saved within 50 ms.
- **A longer one** must be proved harmless, and only every member's word will do, since any of them may have coordinated a write that
  this node confirmed. With it, the node votes again after one round trip. Without it the node catches up, and takes writes after 300 ms.
- **No pause shows**, because the clock went back too. Peers refuse the requests whose numbers they have had, and the first message
  from any of them proves the revert. The node then refuses what it had begun, and drops what those writes left on its own disk.
  The runtime also counts a jump of the wall clock as a pause, which usually turns this case into the last.

**Wrong guess: that a confirmed pause may keep its actors.** A node that ran cut off may have shown a dot to a client, and no peer
knows. Issued again, that dot is killed by the client's context. Nothing can tell this from a pause, so a long pause always costs new actors.

**Wrong guess: that numbers are enough.** If the lost past was short, a burst of writes uses up its numbers and the next is accepted.
But the sender's *echo* has gone back too, and a higher number with a lower echo cannot happen otherwise. Each message
also repeats the last echo that came, so a node that has been cut off finds out even if a peer speaks first. Nor are numbers enough
when the snapshot is from before a restart, as when an upgrade is undone: that process really said nothing more. So a peer also says
whether it has heard from another life of the node meanwhile.

**Found by random search**, in 5 of its first 2,000 seeds: the row was dropped, but the write's idempotency record stayed, and handed
the same dots to the client's retry.

**Wrong guess: that a node about to catch up may drop a whole row.** The row can hold a write saved at `w=1`, or a hint, and dropping
it lowers every other write's copies by one. Now only the disowned write's dots become unseen: those that it issued, and those that it
ended, or a `set` would remove the old value everywhere and bring no new one. An old value that the write replaced cannot come back if
no other disk had it.

**Wrong guess: that a node remembers all that it has echoed.** It keeps four lives of each peer. A late message from a fifth recalled an
echo that the node no longer knew, and passed for proof of a revert. Echoes sent before a life was last forgotten now prove nothing.

**Wrong guess: that the node knows who "every member" is.** Reverted to before it had found its cluster, a node asked nobody, and called
that proof. When a peer then objected, the node took its fresh writes for tainted, and dropped a saved one with them. An answer now
carries the digest of the member list, and proves nothing unless that is the asker's.

**Nonces.** No check can come before the first packet, and a kernel with no `vmgenid` repeats its random numbers too. So the transport
uses AES-GCM-SIV, where a repeated nonce shows only that two packets were equal. It makes two passes over the bytes instead of one.

## Replacements

An incarnation is (generation, term, disk, revision). A process on an empty disk takes the next *term*; one on its own disk at new
addresses takes the next *revision*. A restart in place changes nothing, so it disturbs no list and no quorum. One counter would not do:
a replaced node that is restarted a few times while cut off would count past its successor.

A process that finds a later incarnation listed must decide whether that is its predecessor's or its successor's. A disk rolled back to
before a wipe and a replaced node's disk are the very same bytes. The address tells them apart: whoever listens where the listed process
did cannot be running beside it. `identity/name.rs` has the rule, with a table.

**Found by random search**, at seed 327: a replacement that was paused within a moment of starting, and replaced in turn, still
took itself for new when it woke, and took the name back. An empty disk now takes a name once.

**Found by a search of 320,000 seeds**, in which eight processes gave up a name that was rightly theirs:

- *A slow disk had never noted its term*, so after its node was replaced it passed for a new one. Waiting for the disk before taking the
  name would stop a node with a hung disk from coordinating. So an incarnation names the last three disks before it. A disk that took
  no write at all is empty, and nothing can help that.
- *A replacement heard first from the name's first holder*, took the term that the second had, and lost the tie. It now takes no term
  from a namesake. Any node with an old list can cause such a tie, so a disk that has caught up now yields one: it cannot be the one
  that had not heard. So does a process that has seen every member list it, which a later search showed to be needed. A wall clock would settle the rest, but we let it decide nothing except expiry.
- *A node left, joined again, and was rolled back to when it had left.* The address decides here too. The process had shut its doors to
  clients, so it starts again within itself, as a replaced one does.

**Fencing needs no clock for a quorum of two.** The digest of a key's owners, which every reply carries, now covers the process behind each
name. A successor votes only after an exchange with every other owner, so each of them disagrees with the old process from then on.
We first meant to give every vote a lease. That needs heartbeats to 140 other owners at 600 nodes, and a slow link would have cost votes.

**A quorum of one does need a clock.** An owner's vote stands alone only for 1.5 s after another owner's echo, and otherwise the request
asks a second owner. Owners help a successor only 1.7 s after they have stopped vouching. The price is that `r=1` on the cut-off side of a
split is now degraded. Letting a node of the same data center vouch would have avoided that, but not when the whole data center is given
up, which is when nodes are most likely removed alive. Random search then showed the same hole for `w=1`, in 2 of 2,000 seeds.

**What only the fenced disk holds** is handed over. Peers refuse the old name and send their replies to its new holder, so the process
starts again under a name of its own, as a removed member, and leaves by the usual way. That needed no new protocol.

**Found by random search**, in 5 of 320,000 seeds: a replaced node woke after every other machine had been replaced too. Every address
that it knew was dead, so it never found out, and kept the writes that only it held.

| Option | Why not |
|---|---|
| Require seeds to be host names that follow a replacement | The simulator assumed this for a while. But `--seed` takes plain addresses too |
| The successor remembers its predecessor's address, and calls | The successor may be restarted or replaced first. Nor has a removed node any one successor |
| **Keep the old address in the member list, and have any member ping it** | Chosen. It is stored and spread already, and outlives every process |

The address goes into a record of its own, as a removed member (`membership/absentees.rs`). Only a new disk at a new address makes one, so
nodes that move at every restart do not lengthen the list. A dead address gets about three pings in ten seconds from the whole cluster, for good,
and no member sends more than one. What remains is a process that nobody can find: one that is itself started at a new address, with no live
seed, after all the members that it knew have gone.

## Cost

An envelope is 16 to 22 bytes. A long pause costs a question to each member, asked at most three times, and one actor in each row that the
node then writes.

## In the simulator

A node cannot be copied, but a run can be repeated. A revert runs the seed again up to the snapshot, and takes that run's node and disk.
With the defences taken out, random search finds a reused dot at seed 8 (19 of 600 seeds fail), and a replaced node at seed 17 (a stale
read at seed 210). Reverts that show no pause get runs of their own, on three nodes with no other fault, because
[some of them cannot be detected](../docs/promises.md#a-name-is-one-processs-at-a-time).
