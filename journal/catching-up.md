# Catching up, through wipes and ring changes

**Problem.** The starting design has two rules, neither modelled: a restarted node syncs with N−W+1 other homes, and a new
owner with N−W+1 *previous* homes, going back through their predecessors. But there is no leader and so no one history of
rings. Two nodes may pass through different member lists on the way to the same one, and a wiped node remembers none. "The
previous homes" is not something a node can know.

Options, worked through by hand:

- **Keep each partition's lineage** on its replicas. It is lost with a disk, which is the case it is needed for.
- **Two-phase joins** (pending, then active). Concurrent changes then make a ring for every subset of those pending, which is
  why Cassandra forbids them.
- **Always ask every member.** Simple and right, but at 600 nodes someone is always down.
- **One stored bit, "moved in"** (chosen). A non-degraded write needs W homes that have moved in. Then syncing with N−W+1
  other moved-in homes (all of them, since `simulation.md`) is enough for *any* node, restarted, wiped or new, and no history is needed. When there are not that
  many, ask every member (the census). That happens at founding, and when two of a partition's homes change at once.

Schedules that broke earlier drafts, all before any code ran:

1. *A newcomer's acknowledgement counted as a home's.* D replaces C. A write lands on B and D, while A and C, who have not
   heard, give a stale read that is not degraded. So a home that has not moved in confirms only as a stand-in.
2. *A ring that one node never sees.* C is cut off; D joins, replaces it, takes a write with A, and is removed. C hears of
   both events together, sees its homes unchanged, and goes on voting without the write. So a newcomer must sync with its
   neighbours, C among them, before it moves in. That is also the cheap place to copy from.
3. *The source is wiped in the middle of a sync* and truthfully says that it has nothing more. So every reply names the life
   of the disk it came from.
4. *Three wiped nodes, cut off together,* found a second cluster and answer "empty". So a member list counts only if a
   founded member holds the same one, or the seeds do. See [below](#founding).
5. *All three homes are new,* as in a burst of joins on a small cluster, and reads are refused until the copy ends. So a
   former home answers, degraded, until it starts to release rows.

Two more were found by reading the finished code, and are now stories:

6. *A leaver that nobody replaces.* With a data center short, "all the other homes" is one, and the write's second copy is on
   the leaver. So too few homes and a leaver call for a census.
7. *An old disk's bit is old too.* It may be from before the node lost the partition and got it back, and then nobody asks the
   node that had it in between. So a join or leave in its data center clears the bit wherever the node has yet to vote.

**What it costs.** A dead neighbour keeps a newcomer from voting until it returns or is removed; so does any dead member,
when a census is needed. Reads then lean on the other homes or are marked degraded. We took that over a wrong answer.

**A wrong guess.** At first the neighbours were only the nearest five on the circle, so that one dead node among two hundred would
not hold up every move. We noted that a home pushed further down than that by simultaneous joins would not be told, and thought it
too remote to matter. Written as a story, with thirty joins, it gave a stale read that was not degraded. We looked for a cheaper exact
rule and found none: the replaced home cannot notice by itself until gossip reaches it, and "stop at the first former home" can stop
at a stale one. So the neighbours are the whole data center. The price is that **while a member is dead and not yet removed, no
newcomer or wiped node in its data center votes**; they answer, and the other homes carry the reads.

## Founding

**Problem.** Seeds may be down when a cluster is first started, and yet wiped nodes that cannot reach their seeds must not found a
second one. From the data directories and the network alone, the two cases are the same.

| Rule | What happened |
|---|---|
| Half of the seeds | Random search broke it once in 400,000 seeds: a wiped seed and new nodes founded a cluster while the rest were down, and gave a stale read |
| More than half | Passes that seed, and fixes nothing |
| Every seed | Sound, but a new cluster that names one dead seed never serves a read |
| Half within an hour of `init`, then every seed | What we had for a while. It left the wrong answer open for an hour, and that hour is when people test a cluster by wiping it |
| The same, and **a note outside the data directory** (chosen) | A wipe no longer hides that there was a cluster |

A node writes the note beside the cluster file when it first belongs to a founded cluster. Half of the seeds will do only if this
node and every node that it has met could have written one and have not. Anything doubtful (an old file, a read-only directory, an
unreadable note) means every seed. We would rather not write outside the data directory, and did not put the note in the cluster
file itself, which holds secrets and is often owned by other tools. The hour stays, for machines that are replaced whole. It is
the one use of the wall clock.

What is left: in that first hour, machines that never ran this cluster, were given its file without the note, fill every data center
and are half of each other's seeds. That is the very recipe for a new cluster. The simulator copies the note with the file.

The stricter rule at once failed two of CI's seeds, in which a wholly wiped cluster was never founded again. The simulator was
at fault: it still dropped a node's ping to its own seed address, as the first transport had, so that seed stayed silent for ever.
Real datagrams do arrive, and a test on real processes now says so.
