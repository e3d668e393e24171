---
topic: Reads and writes
summary: "one poll for all the reads of a turn, and a row that goes ahead of its question in a rejoin."
---

# One poll for the reads of a turn

*2027-01-10. Status: current. It replaces [convoys](convoys.md) for reads. [A later entry](second-rounds.md) has the present rules for pushed rows and for crowds, and mends some of what is left here.*

**Decision.** The first round of every read is a *ballot*: one poll, one question and one answer for up to 37 keys that have the same owners. It alone asks and judges, so degraded reads, covers, caretakers and holders all go by the batch.
A key gets state of its own only if its copies must be merged, or it needs more than its row. In a rejoin, the entry's row goes ahead of the question.

## The problem

A read took 19 to 26 µs of all nodes' CPU, where its bytes and system calls need about 1.2. The profile was flat: each read had its own convoy, poll, question, answer and timers, and was copied from one to the next.
A trial had batched only the plain reads of a healthy owner, so a side that was cut off gained nothing.

And in an outage a read takes 34 ms at best, of a limit of 50. Any that took a second round trip to share its row was too slow, and after a heal every cart that both sides had edited did.

## How keys that differ share a ballot

| What differs | What is done |
|---|---|
| The entry's vote, or whether its copy is in memory | They go in different ballots |
| A replica's vote | It casts the least. If the ballot then has no quorum, each key gets its own |
| A token, an edit's cause, a change of keepers | It is checked at the end, and a key that fails begins again alone |
| A row of over 16 KiB | The replica leaves it out, and it is asked for alone. An owner weighs its own rows first |
| An object's page, or receipts that are sought | It is alone from the start |
| Level 12 | Each key is alone, and the question is translated as it leaves |

A cart needs no merge if all copies are alike. Nor does it if the voter's covers the entry's, and the entry has that by the time the answer comes, which is the usual case for a hot cart.

Ballots leave as a turn ends. With more than four under way they gather for 0.1 ms more for each, up to 1 ms.

## Measurements

Three one-core nodes with regional links, on a very busy machine, where equal runs differed by up to a quarter. These are builds without LTO. No build isolates the ballot: the first also has slots for keys, boxed requests and a cheaper hand-off
to the node, and the second has shipments and a changed loop as well. An earlier trial of the ballot by itself took 42% off a saturated read.

| µs of all nodes' CPU | Before | With ballots | And pushed rows |
|---|--:|--:|--:|
| `CART.GET`, 75,000 a second | 26.3 | 13.9, 14.5, 15.2 | 15.0, 17.1 |
| `CART.GET`, saturated | 19.1, 21.8 | not run | 7.6, 8.3 |
| Five to two, 24,000 a second | 97.5 | 63.8, 70.1, 72.6 | 71.5, 74.6, 81.8 |

The last column is dearer than the middle one, and its reads were 5 ms faster at the median. No row is pushed in those runs, so we put that down to the loop's shorter turns, but did not check.
A saturated read is still six times its roofline. In the mix, ballots and their answers took 11% of all CPU, of which half was decoding rows and comparing them.

Six nodes at 3,000 operations a second each, through a cut of 7 s. One run each of those two builds:

| In the heal's first second | Ballots | And pushed rows |
|---|--:|--:|
| Reads that shared a row | 792 | 257 |
| Reads of over 50 ms | 1,822 | 431 |
| Worst read p99 of that second | 103 ms | 102 ms |

An independent run of a later build counted 975 and about 1,400. That difference was not explained. Through a cut of 20 s, the second build kept read p99 at 43 ms at 4,000 a node, and missed with 109 ms at 8,000, where a node was over 90% busy.
On lopsided links, also through a cut, no answer was wrong.

## Options for the second round

| | |
|---|---|
| Delete it, since [burials](bugs/request-seen-in-part.md) keep half of a request from spreading | It also keeps an edit from showing before a request that it built on. Not built |
| Mark the context as degraded instead | No round trip, but later strict reads could be refused for it. Not built |
| Take a healed link for silent a little longer | Measured with and without pushed rows, it changed nothing, and it is not shown to be safe |
| Turn to another voter after 15 ms, and not 30 | An earlier trial was within the noise. Not built |
| **Push the entry's row ahead of the question** | Above. It is the merge that read repair makes, so it can cost only time |
| **Share nothing with a voter that lacks only one half** | The entry's own node takes the rest. Not measured by itself |
| **Share nothing for a read that gives no context** | No edit can follow it. Not measured |

## Wrong guesses

- That the rule for slow convoys could go by owners. One slow peer then held 3,000 reads of other keys back for 0.3 s, and filled the node. It goes by key, as it did.
- That a ballot which waits for credit could count as one. The door then never closed.
- That the code would shrink. It has 1,200 more lines, since the rules for one row all remain.

Faster answers showed an older race. After a blip, 248 of 2,000 strict reads had their votes 0.15 s before the panel's pongs, and were refused. A strict read now gives the panel 0.4 s from when it has its votes.

`the_messages_that_one_turn_sends_to_a_peer_share_packets` needs a message for each read, so it now uses local reads, which share no ballot.
`reads_do_not_go_to_three_disks_when_all_are_slow` passed by mistake, since it counted questions. It now counts keys, and fails as before.

## What is left

- **Hot carts still share in a steady outage.** At 11,667 a node that was 560 reads a second, and each stalls its connection. A question probably overtakes the entry's own large deltas, which go by stream. That was not proved.
- A row with receipts, or of over eight datagrams, is not pushed.
- One cold row at a voter delays its whole ballot.
- Under `--reads local` each read leaves alone, since a lease counts only during the event that brings it.
- A hot row crosses whole in each answer.
- The least vote of a replica that is half caught up has a story, but no planted bug.

## A crowd must hold back

Read convoys gathered for longer the more of them were under way, and ballots at first did not. The storm of 120 nodes whose hot cart's owners limp then ran away. These are its packets against a steady load, in the worst of its windows, under the test's seed:

| A node that shares no partition with the owners | Packets | |
|---|--:|---|
| As any other | 8.04 | It runs away. Two other seeds reached 2.09 and 1.83 before they were stopped |
| Repeats no frames to them | 1.84 | Four requests go unanswered |
| **With 4 ballots under way, gathers for 300 ms**, as convoys began to at 4 | 1.70 | |
| With 3 | 1.65 | Bytes stay at 1.34 times |
| With 2 | 1.51 | Bytes stay at 1.26 times |
| With 4, and repeats no frames | 1.62 | The outage of 600 nodes then has a read p99 of 51 ms, [which may be chance](waits-of-a-read.md#turning-to-another-voter) |

The price is that in a cluster of over 25, a node that has four ballots out to owners of which it is none sends the next only when fewer are, or after 300 ms. So a busy client that does not know the ring waits for up to a further round trip. That was not measured.
