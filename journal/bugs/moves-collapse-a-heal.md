---
topic: Hangs, crashes and refusals
summary: "a saturated node now catches up at the usual pace, and moves that sat out an outage wait for a lull."
---

# Moves that had waited for an outage collapsed its heal

*2027-01-10. Status: fixed in part.*

A run of 54 nodes on nine machines found it. It had a cut of 20 minutes, a join or a leave each minute, and three machines that were short of processors.

## How it showed

At the heal, throughput fell from 300,000 operations a second to about a third, on every node. Ten minutes later it was still 45%, and the cluster settled only once the load had stopped.
Three joiners had all their rows, and voted in almost no partition. Each of their reads asked 14 to 24 holders.

With 30 nodes on one machine, read p99 reached 43 s after the heal, and a minute later moves were still under way and 1,500 holders were asked each second.

## Cause

1. Every waiting move began at the heal, while its partitions had holders and an owner far behind.
2. The three joiners were the first of each data center, so they had the same number and were mirrors. Their partitions had no voter at all. Every write was short, no holding could end, and each read searched a dozen nodes for caretakers. That saturated them.
3. A saturated node of a large cluster slows its clock to 1/128, and catching up went by that clock. A beat took 13 s, and the pacer's floor was 4 KB/s. The ring changed each minute and began the count again. So they stayed saturated.

## Fix

[A work clock, a lull, and remembered caretakers](../moves-at-a-heal.md), which also has the costs. With them [54 nodes answered 68% of their load after the heal](../the-twenty-minute-outage.md), where they had answered 40%.

## Tests

`a_saturated_joiner_moves_in_at_the_usual_pace`, `only_a_partitions_first_read_searches_for_its_caretakers`, and in `waiting_moves.rs` from `moves_that_have_waited_out_an_outage_take_one_voter_at_a_time` on. `moves-at-a-heal.toml` plants a bug in each rule.
