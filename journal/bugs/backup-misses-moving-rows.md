---
topic: Saved data is lost, or a node is stuck
summary: "nodes keep them until the copies are made."
---

# A backup missed rows that were being handed off

*2027-01-05. Status: fixed, and the fix since replaced by [one cut](../backup-cut.md).*

## How it showed

By reading the code. Copies are made moments apart. A row could go from a node that had yet to make its copy to owners that had made theirs, and be in none.
The command noticed, and claimed less. So a busy cluster could seldom have a backup of its degraded writes, and none at all while partitions moved in two data centers.

## Cause

A handoff deleted a row as soon as every owner had it.

## Fix

Before any copy is made, every node is told to keep the rows that it hands off, until its own copy is made. It goes on delivering them. If the backup is
abandoned, that lapses after 30 s. The count of rows let go stays, as the proof.

## Tests

`a_hint_is_delivered_and_not_let_go_while_a_backup_is_made`, in the simulator, with a planted bug. On real processes, a backup that is taken while hints and partitions move must
report that no node let a row go.

## Cost

Hints and moved partitions stay on their old nodes for as long as the copy takes, and are compared with the owners' again.

## Independent attack

By reading: two backups at once, and one that outlasts the 30 s. Each shows in the count of rows let go, so the backup claims less. On real processes, a backup with one node dead and rows moving restores every degraded write too.
