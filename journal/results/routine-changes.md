# Joins, leaves and restarts under a shop's load

*2027-01-09.*

Real nodes ran in three data centers on one machine, 30 to 50 ms apart, with 256 partitions and moves paced at 100 to 200 kB/s. Nodes and shoppers shared four cores, on a machine whose load average was about 100.

For ten minutes each data center had one join or leave after another, with up to 8 s between, so most overlapped. Meanwhile one node after another was restarted by the runbook: `can-stop --wait`, SIGTERM, start.
24 shoppers used both doors, for adds, sets, removals, deadlines, merges, checkouts, strict reads and scans. Each compared every answer with its own model of its cart. A refused connection was not counted, and the shopper took another node.

| Build | Nodes | Joins | Leaves | Restarts | Commands | Refused | Wrong | Nil quantities | Slowest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Development, before [the fix for nil](../bugs/previous-owners-give-a-quantity.md) | 9 | 38 | 41 | 66 | 188,936 | 0 | 0 | 41 | 1.04 s |
| Development, after it | 9 | 40 | 41 | 63 | 188,634 | 0 | 0 | 0 | 1.52 s |
| Release, `1c5bbd4f` | 9 | 43 | 43 | 64 | 190,082 | 0 | 0 | 0 | 1.00 s |
| Release, `1c5bbd4f` | 30 | 70 | 71 | 97 | 96,476 | [1](../bugs/routine-changes-refuse-reads.md) | 0 | 0 | 1.74 s |
| Development, after the fix for that | 30 | 60 | 58 | 96 | Not counted | 0 | 0 | 0 | Under 2 s |

The last run was stopped after nine minutes, because the machine was needed.

## With faults

One run of nine nodes, before the fix for that refusal, also killed a node eleven times for 40 s, gave half of the restarted nodes new addresses, and had some shoppers use redis-py's cluster client. Of 181,394 commands:

- Four adds counted twice, each within 2 s of a kill. That client [sends an add again](../../docs/impossible.md).
- Two commands failed while the only node in their client's map restarted.
- One read got an error as a dead owner came back, 3 s after another node had moved. Its cause was not established.
- Five merges took between 2 and 2.3 s.
