---
topic: Reads and writes
summary: "why reads took them in an outage, and how a crowd backs off from a hot cart."
---

# A read seldom takes a second round trip

*2027-01-10. Status: current. It replaces the rules for pushed rows and for crowds in [ballots](ballots.md).*

**Decision.** Deltas keep their order with questions, so a voter has all that its reader had. A read that lacks a cause goes on with the answers that it has. A crowd backs off by the key.
Sharing stays, for what these do not cover.

## The problem

In an outage a read takes 34 ms at best, of a limit of 50, and a connection's replies wait for each other. Hot carts shared a row 560 times a second in a steady cut. The simulated outage of 600 nodes kept its limit by 1 ms.

We logged each ballot of over 40 ms and each further round, with whom it asked. The host took 30% of the machine away, for up to 70 ms at a time. So **the real nodes' figures are single runs at a quarter to a half of the target's rate**, and only the counts mean much.

## What each change gained

| Cause | Change | By itself |
|---|---|---|
| A read that found an edit and not its cause began again, to ask the same owners. In the simulated outage, whose shoppers carry contexts across the cut, a third of all reads did | Its key goes on with the answers that it has | Read p99 in the steady cut fell from 50 ms to 28 with 60 simulated nodes, and from about 45 to 24 with 600 |
| A hot cart's edit is too long for a datagram. It went by stream, where a loss stalls it, and questions overtook it | Requests to a replica go as up to 24 datagrams, and so do replies, which had 8 | Not isolated: the run without it was saturated. With it, no read shared across a link in a steady cut, at 3,000 or 5,000 a node |
| No row was pushed while a node felt congested, which is for 2 s after a large cluster's heal | A push is cheaper than the sharing that it spares, so it goes anyway | The heal of 600 nodes: 46 ms, and then 39. Other changes came with it |
| A row was pushed once for all owners, and never with receipts | Once for each owner that returns, with up to 128 receipts | Nothing with 60 nodes, where the last cause hid it. A story shows the receipts |
| An entry that was behind merged, shared with itself, and then mended itself | It takes the voter's copy as its ballot ends | Not measured. Those steps were 6% of a returning node |
| The quick track took pieces only while under 256 KB were out. A hot cart's answers pass that, by reckoning | The bound doubles, up to 2 MB, as the peer takes so much in time | On the channel's simulated network, 11 MB a second now always has room |
| A read mended the owners that it had just shared with, and sent late owners whole rows | It does neither, the second only in a crowd | In the hot cart's storm, 24 mends a second from 215, and 880 shares from 1,190. The storm still ran away |

With all of these, the outage of 600 nodes has 43 ms as the cut begins, 24 in it and 35 at the heal. On lopsided links, through a cut, no answer was wrong.

## One back-off for each key

The storm of 120 nodes whose hot cart's owners limp was close to running away, and after a few unrelated commits it did. We did not find which. Each entry had too few ballots under way for the crowd's rule to hold any back.

Now one of a crowd sends no second ballot for a key while the first is stalled, holds its readers for up to a second, and rests between slow ones. Other keys no longer wait, so a client that does not know the ring pays nothing for it.

| Three seeds each | Packets against a steady load, at worst | Unanswered | The hot row |
|---|---|---|---|
| Before | 2.86 to 6.30, when it was stopped | 631 to 1,948 | 5 to 7 KB |
| **By the key**, with a first form of the next section's changes | 1.08 to 1.14, and 1.02 during the limp | 0 | 1.6 KB |

Reads of that cart still take 1.7 s during the limp, and writes now take about 1 s where they took 3 to 5.

## A rejoin with no time to spare

In the story `a_busy_cluster_keeps_up_when_a_data_center_rejoins`, a heal's extra work makes peers late, and lateness makes more work. This is the median read from 2 to 10 s after the heal, in ms, under one seed.

| | |
|---|--:|
| As it was | 806 |
| No repeats to a peer that is behind | 838 |
| And no mends for a minute after a heal, while there are holders | 841 |
| And a backer that is heard from is waited for, in place of its holders | 549, and 23 on a later build |
| And likewise a voter | 23, and 672 on that build |
| **The first three, with that wait bounded by 0.4 s** | 828 |

**It is on an edge, and the story still fails.** What was kept takes the median of the first 1.5 s from about 400 ms to about 200, until writes turn short and the stall returns.
Sending a mute peer 1 KB in place of 8 halved the first quarter second, since less is replayed. It was left out, since a busy link has more than either under way by then.
Judging a late voter by whether its acknowledgements had passed the question changed nothing, and was dropped.

## Pings that outlasted their cause

A minute after the heal, the 600 nodes still sent 1.22 to 1.25 times their steady bytes, against a limit of 1.25. A read that lacks a cause has its node ping every member in turn, [for the horizon](expected-causes.md), and that went on long after the causes had come.
A node of a large cluster now stops 30 s after a member last came back. If a cause is lost for good, the next read that lacks it starts the pings again, so one more read may be degraded. The bytes then end at 1.04 times.

## A receipt on two of six owners

The new timing drew an old bug, in seeds 4000000000306 and 4000000000463. A read left a receipt out of its context once two data centers had it, which is a majority only of three owners. With six, its edit crossed a cut to a quorum that had only the retry's twin, and the removed line showed until the heal.
With over three owners a context now has the receipts, as a degraded one does, until every owner has them. That can cost a keyed cart's read a fetch. The story is `a_removal_takes_the_twin_of_an_add_whose_receipt_is_on_two_of_six_owners`.

## Not built

- **No sharing, and a mark in the context.** A shopper who failed over from a dead data center would have the hot cart's reads refused for the whole outage.
- **The context carries the part of the row that too few have**, as it carries receipts. That keeps the promise with no round. But an edit's delta would have other writes' live dots, and a large part would still be shared.
- **Only what the asker lacks.** The voter does not have the asker's row. An earlier answer is a round trip old, which is some 60 writes of the hottest cart, and checking the result costs about what decoding does. The whole comparison was 4.5% of a hot node.
- **Reads through the near owner**, which would batch a whole crowd. It seems the right cure for clients that do not know the ring.

## Wrong guesses

- That the 600 nodes' 45 ms was sharing. No read shared there in the steady cut.
- That pushes failed in a large cluster because each went to one owner alone.

## What is left

- A ballot that is under way at a heal asks the returning owner too, behind that link's replay. That is some 40 ms of reads at 55 to 110 ms.
- With idempotency keys, a row that differs always takes the merge, and one with over 128 new receipts still shares after a heal. Every keyed run of ours was saturated.
- A returning node pushes rows that it never changed, since after 56,000 changes it cannot tell.
- With 60 nodes, four seeds have 48, 50, 52 and 63 ms. So `reads_keep_their_p99_through_a_data_centers_outage` now asks that of five.
- Reads under a lease keep their shortcut, since a lease counts only during the event that brings its read.
