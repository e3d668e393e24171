# Joins, leaves and restarts under a shop's load

*2027-01-09.*

Real nodes ran in three data centers on one machine, 30 to 50 ms apart, with 256 partitions and moves paced at 100 to 200 kB/s. Nodes and shoppers shared four cores, on a machine whose load average was about 100.

For ten minutes each data center had one join or leave after another, with up to 8 s between, so most overlapped. Meanwhile one node after another was restarted by the runbook: `can-stop --wait`, SIGTERM, start.
24 shoppers used both doors, for adds, sets, removals, deadlines, merges, checkouts, strict reads and scans. Each compared every answer with its own model of its cart. A refused connection was not counted, and the shopper took another node.

| Build | Nodes | Joins | Leaves | Restarts | Commands | Refused | Wrong | Nil quantities | Slowest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Development, before [the fix for nil](../bug-previous-owners-give-a-quantity.md) | 9 | 38 | 41 | 66 | 188,936 | 0 | 0 | 41 | 1.04 s |
