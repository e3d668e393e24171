---
topic: Hangs, crashes and refusals
summary: "a partition with a full owner never came to rest, so a move that had seen an outage waited for an hour."
---

# Moves waited an hour for a full disk

*2027-01-10. Status: fixed.*

Independent testing by a model, of heals and moves, found it in [the lull](../moves-at-a-heal.md#the-lull), before that was released.

## How it showed

A node joined or left during a cut, and an owner's disk was full. With every node up again, the move had not begun after 70 s. It began within 3 s once there was room. So joins that were to relieve full disks did not.

## Cause

A full owner lags, and its partitions have holders, for as long as it is full. They counted as restless until the lull's patience ran out.

## Fix

The waiting member does not count partitions that have a full owner, as those that are short of owners were already not counted. `they_do_not_wait_for_a_full_disk_to_catch_up` shows it.
