---
topic: Testing
summary: "a state sends each list of partitions once, and a read no longer takes the cube of its holders."
---

# What a holder costs does not grow with how much it holds, or with how many others do

*2027-01-10. Status: current. It follows [followers](followers.md).*

**Decision.** A state travels as an *outline* that names its lists of partitions, and each list is sent once in a session. Known holders are indexed by their lists. A read with a crowd of holders looks at them
a few times, and not at each reply. And a holder that has let go tells all within 20 s.

## The problem

600 real nodes collapsed when one machine was slow. Late writes had made hundreds of holders of the hot partitions, and some nodes held 49 episodes. That writes spread so is the cause, and has a cure of its own.
But the cluster was still 99% busy 110 s after all load had stopped, and this entry is about why.

| In that profile | Share | Why |
|---|--:|---|
| `Poll`, `Canvass::ask` | 13 to 32% | Each reply had every holder looked up in a list of every voice. So a read took the cube of their number |
| `KnownHolders::end` and `replace` | 9 to 16% | Each holding was entered under each of its 82 partitions, in lists of hundreds |
| Decoding states, `is_overdue`, `round_trip` | 4.5% | Each version sent all episodes again. Each change in any peer's standing searched all the untold |

States also filled the channel: 1.3 GB waited in a cut. And they were most of what a heal sent.

## What was changed

- **Outlines.** The channel takes a state in parts, and sends a peer only those that are new to it. A receiver that lacks a list ends the session, which no run has shown. Below level 13 the state goes whole.
- **Holders by set.** Nearly all holders of a partition name the same list, that of its owners. Only the first and the last now touch the partitions.
- **Polls** keep an index beyond eight entries. With over twelve holders they rest for half a millisecond for each further one, and 50 ms at most, while any is awaited. The last answer ends the rest.
- **The trickle** goes to a fortieth of the outdated each half second, where it went to one.

## Figures

Single runs of 180 processes on a crowded machine, with 300 operations a second through random nodes, so that nearly all follow all. The first column already [keeps its keys](links-that-last.md).

| For each node | Before | After |
|---|--:|--:|
| Channel's kB in a cut's first 10 s | 385 | 221 and 164 |
| Channel's kB in the heal | 480 | 146 and 127 |
| Partitions marked as held, 8 s after it has settled | 5,633 with the build before both | 22 and 91 |

Only outlines change the first two rows. **The index, the rests and the sets were not measured alone.** The 600 nodes ran them together with the cure for writes, and did not collapse.

## Not built

- **A holder beyond the stand-ins that names only the partition it has a write of.** Fewer reads would ask it. But such holders had six hints each, and each further partition would cost a message to every member.
- **Letting a first read do without a dead node.** A follower can vouch for a holder only until 1.6 s after they last spoke, and stand-ins seldom speak. Relying on the second copy [has twice given a stale read](bugs/reads-pass-over-a-holder.md). So a kill still takes read p99 to 0.9 s where most reads are first reads.

## What is left

- **On a machine that is short of processors, a cut's first 10 s were slower in every comparison** with the build from before [links were kept](links-that-last.md). With clients at random nodes, read p99 was 4.5 to 7.3 s against 1.7 to 4.1 with 120 nodes, and 7.5 to 13 s against 3.1 with 180. With 30 it stayed at 1.6 s.
  Side by side, the new nodes ran a fifth longer, and waited for a processor 0.6 to 1 s of each second against 0.2 to 0.5. That slows their clocks, and so the finding of silence. Each now dials the members that it probes by stream, which may be the extra work. So may the compiler: the new builds lacked link-time optimization, which the old one probably had, and which saves about 15%. It needs like builds on an idle machine.
- Repair keeps a record of each member that it has ever spoken with, and looks at them all in each round. That was a fifteenth of a lightly loaded node's time at 600 members.
- The rules for over 25 members are still apart from those for fewer.
- A simulation of 3,000 members took 38 GB before it was founded, and was stopped.
