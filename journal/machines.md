---
topic: Clients and operators
summary: "one command runs a node on each core, and a test runs a cluster from the package."
---

# One command for a machine, and one script for a release

*2027-01-04. Status: current.*

**Decision.** `cartwheel machine` runs one node process for each core from one file of settings, and one systemd unit runs that. One script
packs a stripped binary as a Debian package and as an image's contents, and a test runs a cluster from the installed package.

## The problem

A node does its work on one thread. The runbook said to run one node on a machine, which wasted 15 cores of 16. Running more meant writing a name,
a folder and three ports for each by hand. The release binary was 499 MB with its symbols, and the Dockerfile would have shipped it whole.

## Options for a machine

Only the last was built.

| Option | Why, or why not |
|---|---|
| Several nodes as threads of one process | A panic aborts the process, so one node's bug would stop them all. Metrics of CPU and memory would no longer be a node's own. |
| A systemd template, with one instance for each node | It needs no code. But systemd cannot add to a port number, and it does nothing for containers or a trial by hand. |
| **A small supervisor of ordinary `cartwheel node` processes** | Each node is exactly what the tests run. The supervisor passes on logs and signals, and restarts a node that fails. |

A machine may come back with fewer cores than it had. It then still runs every node whose folder exists, since that folder may hold
one of only two copies of a write. If the supervisor is killed, its nodes see their input close and stop, so a new one finds the ports free.

## The release

Stripped, the release binary is 25 MB, and the package 10 MB. The symbols, 488 MB, are kept in a file beside them.

The test packs the binary that the other tests use, because a release build would compile RocksDB a second time. So the test covers the packing,
the installation, the unit's command and the packaged settings, but not the release profile. The package never restarts the service, since an upgrade
of every machine at once would be an outage.
