---
topic: Wrong answers
summary: "a holder names who else got its writes."
---

# Reads pass over holders whose disks have failed

*2027-01-10. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** A data center took 60 degraded adds in a cut. Every disk that held them then failed its writes, and the cut healed. 52 strict reads answered with an empty cart, also 26 s later, and `can-stop` said yes. All 60 came back once the disks worked.
That was so in 4 runs of 4, and in 3 of 4 where another program kept filling the volume. With one holder's disk working, or with disks that were only full, every read was right. 0.2.0 does the same.

## Cause

A failed disk begins a new run, and a node takes its holdings for a new run from the disk. With no disk it announced that it held nothing. And a read passes over a holder with no disk, as it does one that is silent.

## Fix

A node keeps its holdings while it has no disk, and when it opens that again. A home tells the nodes of a short write who else gets it, and on how many it must be saved: their *company*. A holder that loses its disk announces that too.
A reader calls those fellows once. One that is silent, has no disk, or has another may hide a copy. If so many do that they and the holder could have a write's every copy, the read is degraded, unless a backer has answered.

| Rule for a degraded read | Why not |
|---|---|
| Any holder in reach has no disk | One failed disk would stop strict and Redis reads until it is mended |
| W known holders have no disk or are silent | It misses a write with `w=1`, and one whose second holder died before the heal, of which no reader has heard |
| One has no disk, and any other member is silent | Of 600 members one always is. This is kept for a holder that cannot name its fellows: one that has restarted, has over sixteen, or is below level 13 |
| The holder names the other holders that it has heard of | In a large cluster it may not follow them, and it cannot know W |

Those were judged on paper.

## Wrong guesses

- That readers knew of the holder and passed it over. They had been told that it held nothing.
- That a failed disk stays failed. The simulator's opens again every half second, with a salvage, after which a node took itself for a holder of every partition with rows, in unknown company.
  One failing disk and any dead node then stopped strict reads. A process now remembers what it held, and a reader what the fellows have said.

## Cost

A home sends each node of its short writes one small item in two seconds. Of 500 fresh seeds, six had a late write, where four had before. Three are the same.

The further items made `nodes_ping_less_across_a_link_that_stays_full` fail, with 924 pings against a limit of 900. Without them it failed under three of twelve other seeds, and with them under six.
A strained node probes so seldom that it saw too few symptoms to stay strained. Two peers' symptoms now keep it so, where it takes four to begin. That gives 329 to 719 pings under those seeds.

## What is left

A process that cannot read its disk as it starts knows nothing of what it held, and counts as down. So does one that is stopped, which is how an operator chooses to read without those writes.

## Tests

`a_read_knows_of_a_write_whose_every_disk_has_failed` uses real nodes, and was expected to fail. The stories from `a_read_is_degraded_while_every_disk_of_a_write_has_failed` on, in `holders.rs`, have four planted bugs.
