---
topic: Saved data is lost, or a node is stuck
summary: "it now reads the device."
---

# The scrub checked the page cache, and not the disk

*2027-01-09. Status: fixed. Release 0.3.0 has it.*

**Decision.** The scrub reads with `O_DIRECT`. On a file system that refuses that, it drops the file from the page cache first. So does the search for bad sectors.

## The problem

A node with 32 MB of tables scrubbed 128 MB, and `/proc/PID/io` showed that none came from the device. Damage under cached pages would show only after a reboot, perhaps on several owners at once.
The scrub's tests wrote their damage through the same cache, so they passed.

## Options

| Option | Verdict |
|---|---|
| Drop each range with `POSIX_FADV_DONTNEED`, then read it | Not built. It evicts the pages that clients are using, and the kernel keeps a large folio of which only a part is named |
| **`O_DIRECT`** | Of 139 MB read, all came from the device. Clients' pages stay, and the scrub no longer pushes them out with cold ones |

The check of a backup uses the same code, and so now reads what the backup's device holds. The cost is the scrub's rate, 1 MiB/s, in real reads, and three small ones for the footer at each step of 256 KiB.

`the_scrub_reads_the_device_and_not_the_page_cache` counts the bytes.
