---
topic: Hangs, crashes and refusals
summary: "four causes behind the late seeds."
---

# Writes waited for what they could do without

*2027-01-09. Status: fixed in part.*

## How it showed

Random simulation found a write of over 2 s in 25 of some 4,000 runs, and of 10 to 32 s in five. A stock client resends after 3 s, and an add then counts twice.
We traced 19 of the seeds, by printing where each old write was, which copies it had, and whom its holders awaited.

## Causes, and their fixes

| Seeds | Cause | Fix |
|---|---|---|
| 2000000000397, 3000000000087, 4500000000051, 816 | A holder had one announcement under way to each member. A write that needed the next paid two round trips, here of up to 8 s each | Up to eight are under way, unless the member is silent, or near in a large cluster |
| 4000000000189, 4000000000162 | The write was saved, but the reply that said so was too large for a datagram, and waited on a stalled stream. Only a read's answer went in pieces | Every reply of up to 8 datagrams does |
| 426, 874 | An owner had stored a value, and was sent it again as the write turned short. Its first confirmation kept it prompt, so nobody took its place while its stream stalled | Only a confirmation of the last round counts |
| 3000000000228 | An add that was saved after 2.3 s waited 0.8 s more for its quantity, and so passed the client's 3 s | That wait ends at 2.9 s |

The list of late seeds let each be late by any amount. Each now has its own time as a bound, and `scripts/late-seeds` lists none of over 35 s.

## Tests

- `a_short_write_does_not_wait_for_the_announcement_of_an_earlier_one`: 2.4 s without the fix
- `a_reply_that_is_too_large_for_a_datagram_waits_for_no_stream`: 17.8 s
- `a_short_write_does_not_wait_for_an_owner_that_has_confirmed_only_its_first_copy`: 13.7 s
- `an_add_that_is_saved_before_its_client_resends_is_answered_before_that_too`

## Cost

A holder may send a member a few more copies of its state. An add that is saved between 2.1 and 3 s is likelier to be answered nil.

## What is left

The search then had 18 late seeds, of which six took 7 to 32 s. We traced those six, and each waited for announcements across slow links. One is 3000000000087, whose round trips of 8 s the first fix did not shorten.

- **A degraded write waits for every member in reach**, for a few of its round trips. On a link that is full, that can be many seconds (4000000000118).
- **It waits again for a member that was silent and comes back**, so cuts that come and go add up (1440). We did not excuse such a member for good. It may only be slow, and its reads would then miss the write.
- **A node of a large cluster probes nobody ahead while its link seems full.** The wait for silence then begins only as the write turns short, and ends at 2.8 s (400000000153, 400000000110).
- **An add that is saved just after 2 s** still waits up to 0.8 s for its quantity (1037, 1089, 4000000000048, 4000000000064).

## After flags went with a write's first round

That change moved the schedules of some seeds. Seed 4500000000144, which took 36 s, is now in time, so it has rejoined its range and lost its own expected failure. Its cause was not fixed.
Seed 4500000000089 is newly late, at 7.9 s, and seed 400000000157 takes 11 ms more.

Three seeds beyond the listed ranges fail for other reasons, as they did before that change. By their histories, 4500000000600 is a delete that saw nothing and dropped no deadline, and 4500000000601 is a retried put that shows again. Both are known issues.
In 4500000000305 a line outlives its deadline, which was not traced.

## At level 13

The list has 25 seeds, where it had 23, and few are the same. To tell chance from a regression, both builds ran the 6,000 fresh seeds from 79000000.

| | Runs with a late write | Runs in which a read misses a degraded write in its reach |
|---|--:|--:|
| `4bbe52b0` | 22 | 3 |
| `d4711b82` | 27 | 1 |

Five more of about 25 is within chance, so that neither shows nor rules out a small regression. Seed 1927 went from 7.6 to 19.9 s, and was not traced.

The one miss is seed 79003944. A full link was dropping a holder's datagrams to the reader, but not all of them, so that was [a bug](reads-pass-over-far-holders.md). We did not trace the earlier build's three.

## With long requests as datagrams

At `b7a0591c` the list has 29 seeds, where it had 24, and no fresh seeds have been run to tell chance from a regression. Seed 3000000000087 went from 43 to 18 s, and is back in the search.

**Seed 742 went from 29 to 50 s**, which is past the 35 s that the list allows, so it is now an expected failure of its own. That test's ceiling was 45 s for the other seed, and is 51 s for this one. A link of 24 kB/s stays full in it.
It took 29 s at `ebf01bde`, and 44 s or more at `8353db89`. Between them, a replica's long requests came to go as datagrams and more rows came to be pushed ahead of reads. Either could waste a thin link, but we have not traced it.

## The thin link, traced

Neither was the cause. A story with that link, 15 nodes and 150 writes sends two to five rows ahead, and its slowest write took from 16 to 56 s over twelve seeds. So 29 and 50 s were two draws.

The link was offered about four times what it carries, nearly all in pings and probes. We took that for the cause, and were wrong. Some datagrams still got through, and each of those sent the next frames by datagram again, to be lost at the cost of several slow round trips.

| Twelve seeds each | Median of the slowest write, s | Range |
|---|--:|--:|
| Before | 34 | 16 to 56 |
| A small cluster rations its probes, as a large one does | 36 | 17 to 51 |
| No alarm or search while three peers are far | 41 | 26 to 50 |
| One ping a second to a late peer | 41 | 28 to 50 |
| All three, with strain | 42 | 32 to 47 |
| A peer keeps to its stream once that has overtaken its datagrams | 26 | 20 to 59 |
| Every slow peer does, once three have shown that | 23 | 17 to 37 |
| **Every slow peer does, once any has shown that** | **17** | **15 to 31** |
| Every slow peer always does | 20 | 17 to 24 |

The last would put long and healthy links on TCP. The chosen rule lasts 30 s, ends with a quick answer or a stalled stream, and is only for a cluster of up to 25, whose streams are ready.
Seed 742 now passes, and is back in the search. Of fresh seeds, 3 in 608 had a late write, against 2 in 478 before. The further one, 81000524, takes 24 s behind links of 4 s, with this rule or without, and was not traced.

## At level 14

CI lists 28 of its 4,000 or so seeds, against 27 at level 13, and 4 of the 500 that begin in an unfinished upgrade. Of 1,300 fresh seeds with outages 37 were late, against 28 before holdings could end.

Seed 3000000000330 had writes of 37.6 s on one build, which is more than may be listed. All links of one data center had round trips of 8 s, and a write with `w=3` waited for four and a half of them.
It passes since a later change, but only because that gave it another run. Which of those rounds could be spared was not traced.
