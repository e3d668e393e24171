---
topic: Membership, catching up and repair
summary: "how a reader learns of every holder after restarts, old disks and slow links, and the one case that is left."
---

# Finding held writes

*2027-01-08. Status: current.*

**Decision.** A holder tells every member, and a read asks every holder that it knows of. This entry has the holes that a review of the
first version against the model found, and what closed each. The checkers no longer excuse a missed write for a cut or slow link elsewhere.

## The problem

Marks reached a reader only through the key's owners, so the simulator excused every missed degraded write whose nodes had a bad link to
an owner. With marks gone, those excuses were deleted. Of 1,500 seeds, 5 then missed a write, all just after a link had turned very slow.
The other holes were found by reading, or by stories. Random search reached none of them.

| Hole | Cure |
|---|---|
| A member that was silent at the roll call was not asked again if its session ended | Each peer's record says that it owes an answer |
| A node on an old disk never asked the members that it heard of later. They had told its last run | Every newly listed member is asked. Reads do not wait for that, or each join would stall them |
| A reader compared clocks to tell whether a holder had just let go, which fails if it is suspended with its clock | A state has a version, and a vote says in which the holder last let go |
| `HINCRBY` heeded the holders known as it ended, and one could let go after the owners had reported | It heeds those known as it began too |
| Two joiners that knew only each other had told "every member" | Nothing is announced until the node has the cluster's list, or has waited 1.6 s for it |
| A disk with no note of its holdings held only hints, though an owner's copy counts toward W too | It holds every partition in which it has rows |
| A listing let an owner that had lost its disk replace the answer that it had voted with, and kept the votes of replaced owners | It does as a read does. Neither has a story, since the simulator's listings cannot be interrupted |

## Old disks

Nodes on old disks vote together under an old ring, so their writes are full, and nobody holds them. Four stories missed those writes.

- **Every voter that loses a partition holds it.** That is simplest, but each join or leave would add a question to every read of the
  partitions that move, and a node is often made to leave because it is slow. Not built.
- **Hold on hearing late of a voter.** The answer to the roll says whether the member's disk has ever voted. A fresh joiner's has not. If it has, or
  the member is silent, the node holds what it has yet to hand over. Chosen. On real nodes, 0 of 60 reads missed such a write.

## Slow links

The channel knows a link's round trip only from its last use, and most pairs of nodes seldom talk. So a holder took a member beyond a link that
had been slow for 20 s for silent. Two changes mend that.

- A gossip pong that the channel would have called silence has every member probed.
- Every answered probe times the link. Only the first did, and the estimate is the least of four, so it took four silences to learn.

With 2.5 s added one way, real nodes now miss 0 of 30 writes after 20 s, and still all 30 at the moment of the change. With 1.5 s they miss none.

**What is left.** Until something has crossed it, a link with a delay of 4 s is a cut, and a write must be saved in a cut. So the contract's 2 s cannot hold for
every delay. It takes a round trip to notice, one to measure and one for the news. The simulator counts a miss as a known issue only
within those three, and only if the round trip is over 1.6 s. If such a link is mended sooner, the news has a heal's 2 s. Gossip pings three members a second, so a large cluster notices a few slow members later than that.
A poll also takes on the holders that it hears of while it waits. That was meant for a reader whose own links are slow, and does not help it, since it then finds them silent. It helps a read across a heal.

A round trip for each data center was considered. One slow node would then have lengthened every wait for silence there.

## A read across a heal

This was an open bug with no known cause. A replaced process has a removed record of its own, which a node accepts at once, while its successor's
record waits for a hearing. In between, the node agreed with the panel on who was ousted, and still counted the old process's vote. That record now counts only once the
name has moved on.

## Wrong guesses

- An add with no owner in reach made a read because its holders were no voters. That took 0.4 s or more, and could tell it nothing. The delay also hid the two joiners' hole.
- The sum at an add's turn was the last sum without the later dots. That dropped the aliases too, so an earlier retry counted twice in the answer. Seed 40614 found it.
- Probes on a stream came every 0.4 to 1 s however narrow it was, and a read took 917 s. They now wait for half of the stream's backlog.
- A write's copies wait in the channel until their owners are found silent, and arrive with the heal. A story that is to hide a write must let that silence pass first.

## Changes to tests

Held to the new design's figures:

- `only_the_first_read_waits_for_dead_owners_to_fall_silent`: each read had 1 s. The first now has 1.8 s, and the rest 50 ms.
- `a_spare_copy_for_a_dead_owner_makes_no_holder` waits 2 s for the hint, and not 1.
- `a_read_asks_each_of_dozens_of_holders_once` wants the whole cart from 40 questions. It wanted a degraded answer from 16.
- `a_strict_read_waits_for_owners_behind_a_link_that_is_narrow_and_full`: those owners are silent, so a plain read may be degraded. A strict one must have the write.
- `a_strict_read_at_once_finds_a_degraded_write_whose_coordinator_reaches_no_owner`: a neighbour now saves that in full. A second case cuts it off too.
- `a_removal_ends_the_older_versions_of_its_line_where_they_turn_up_later` lets a wiped node call its roll before the last write, which took 2.15 s. That is now a known issue.

Deleted, since they tested only marks:

- `marks_are_sent_to_an_owner_that_catches_up_and_not_back_to_the_voters`.
- `an_owner_that_is_back_is_asked_until_it_has_passed_on_its_marks`. In its place a write must wait for a slow member to be told.
- `a_busy_carts_holders_are_asked_only_until_its_owners_have_the_degraded_writes`. In its place a read in a rejoin must ask one node.
- One case of `how_a_read_is_answered`, in which owners were slow to name a holder. Two others gave Redis's reads 1.8 s for an owner that was down, which is now the wait for silence.

Others:

- `no_read_that_is_under_way_at_a_heal_keeps_the_votes_of_replaced_owners` sought a failure among 200 seeds, which takes minutes when there is none. Its ordinary twin now has ten seeds, and had one.
- The simulator lost `MissedBesideCut` and `MissedBehindSlowLink`, and gained the narrower `MissedUntilLinkIsMeasured`.
- The history checker's known issues are now anomalies. It judges reach only for a coordinator that the history lists.
- 32 planted bugs went with marks, hedges and resent pages, or have successors in `holders.toml`. `tokens-are-merged-like-rows` has none, and only the tests of `causal` now cover that rule.
- `a-recount-needs-no-vote` and `a-previous-owner-reports-a-quantity` were deleted although their rules stay. Their story passes with either planted, and no other was found that needs them.
