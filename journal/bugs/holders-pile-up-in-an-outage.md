---
topic: Hangs, crashes and refusals
summary: "a holding now ends at W voters, and a restart or a late backer makes no read ask old holders."
---

# Holders piled up for a whole outage, and reads asked them all

*2027-01-10. Status: fixed.*

A run on 600 nodes stopped serving. Black-box testing of outages on one machine then found three ways in which past trouble made reads dear.

## How it showed

| With a data center away | Before | After |
|---|--:|--:|
| Holders asked for a read, after a stall and a restart | 1.6 | 0.00 |
| The same beside a late owner, 30 s after a stall of 2 s | 0.44 | 0.00 |
| Throughput of 36 nodes after failing links and a restart, against before | 46 to 52% | 86%, in one run on three cores |

## Cause

Only all the owners could end a holding. A restart made one episode of all that a node held, which could never have a backer. A backer that had restarted was never replaced. And a read beside a late backer asked every holder, though it had to wait for that backer anyway.

## Fix

[Fences](../holdings-that-end.md), which also has the costs. A restart makes an episode for each set of owners. A holder drops a backer whose run has ended. A read with no voter to spare waits for a late backer, and only probes its holders. All but the fences work at level 13 too.

## Tests

`testing/sim/tests/traps/overload/past_trouble.rs`, above all `a_holding_ends_in_an_outage_and_its_hints_stay` and `a_restart_in_an_outage_leaves_no_holder`. `ended-holdings.toml` plants a bug in each rule.
