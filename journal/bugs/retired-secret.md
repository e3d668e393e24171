---
topic: Hangs, crashes and refusals
summary: "each run of a node begins with the secrets that were read last."
---

# A replaced node started again with a retired secret

*2027-01-05. Status: fixed.*

## How it showed

The cluster's secret was rotated with `SIGHUP`. Later a data center was cut off, saved writes there, and had its nodes replaced. After the heal the old
processes found that out, but never handed their writes over and never exited.

## Cause

A replaced process runs its node a second time, to hand over its rows. So does one that finds it was readmitted. The second run was given the cluster file as it had been
when the process started, since `SIGHUP` had changed only the first run's transport. No peer answered a handshake under that secret.

## Fix

The process keeps one copy of the file, which every reading replaces and every run begins with. It also reads the file before a second run, since a signal
between two runs would be lost. If the file cannot be read then, the last good copy is used.

## Tests

`a_replaced_node_hands_over_under_a_secret_that_came_after_its_start`.

## Cost

None.
