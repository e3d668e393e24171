---
topic: Membership, catching up and repair
summary: "carts come out of a backup, or out of formats 1 and 2, with no cluster."
---

# An export merges stopped disks in one pass

*2027-01-08. Status: current.*

**Decision.** `cartwheel export --from-backup` opens every node's directory read-only, walks their rows in step, and merges each key's copies. Formats 4 to 6 go through the node's own merge. Formats 1 and 2 have a small reader that shares nothing with it.

## The problem

To put one cart back, an operator had to restore a whole cluster. The directories of `71258fb` and `0442714` were refused, with the advice to use an API that those builds had no listing for.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Restore into a scratch cluster, and export that | It needs a copy of all the data, the cluster's keys and 600 processes, and does nothing for formats 1 and 2 |
| Export each directory by itself | Wrong. One copy may lack a write or a removal, and a hint is only a part of a cart |
| **Merge the disks in step** | A row has the same entry on every disk, so this needs no ring, no key and no sorting |

Rows of format 2 look like today's, and `Row::decode` would have taken most. But today's rows give some lanes a meaning, and go on changing. What those formats show is only "live somewhere, and ended nowhere", which two sets of ranges can say.

## Merging the rows is not enough

| Left out | What the export would show |
|---|---|
| Receipts and old idempotency records | A retry twice, if its attempts had not met |
| The corrections of merges | A line that the guest had removed. A cluster takes it back later, but an import never would. So a first pass collects them |
| The conversion of old deadlines | Wrong lines in a cart of format 4 or 5 that was written to after its deadline was given |
| A member's directory | Anything. So that is refused, unless the operator accepts it |

The test exports every archive of every format, whose copies differ, and compares each key with what the build that wrote it showed once it had settled. The archives of formats 1 and 2 were written by builds of those two commits.

We guessed that those archives covered the table above, and took each step out to see. The test still passed without old records and without old deadlines. So there is one more archive of format 4, with twins that have not met and a deadline that passes after the stop.

## Measured

Once, with a development build on two cores of a busy machine: nine nodes had 37,012 keys of the shop workload. The export of their backup took 1.6 s, and of one key 1.0 s. The export from the running cluster took 18.9 s with its second reading. The lines from the cluster, the backup and the stopped directories were the same.

## Not done

One key costs a pass over everything, since a row's place depends on the cluster's hash key, and any guest's cart may correct it. A damaged directory is refused, and not salvaged. No release wrote format 3, so nothing reads it.
