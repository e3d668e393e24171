---
topic: Membership, catching up and repair
summary: "a copy counts only once all of it has been read from the bucket, after the last deletion."
---

# A backup is read back

*2027-01-10. Status: current. It changes the order and the checks of [backups in a bucket](backups-in-buckets.md).*

**Decision.** A node prunes first, then reads every chunk that its copy needs and sends those that it cannot, and last writes its manifest and reads that. No listing is taken for proof.
It sends the copy from its cut, and does not use the backup directory.

## The problem

Testers found fourteen faults in one short function. Three had a backup say that it held every write when no copy could be restored. "Saved" meant that the puts had returned, and a listing decided what to send, what to delete and whether the name was free.

## Options

Only the chosen ones were built.

| How much to read back | Verdict |
|---|---|
| The manifest, and one byte of each chunk | It finds what is missing or archived, but no flipped bit |
| That, and a share of the chunks in turn | A damaged chunk still spoils as many backups as there are shares, and each says that it is whole |
| Ask the store for its checksum | That is what it noted at the put, and a folder has none |
| **All of it** | The only one of which "it can be restored" is true |

| Which chunks are needed | Verdict |
|---|---|
| Spare young chunks | An old chunk may be needed only by a young backup |
| Keep the names on the node's disk | They go with the disk |
| Pass over folders that cannot be read | One may be a real backup |
| **A record in the bucket, and the listing too** | The record has the latest, and the listing those of 0.4.0 and any that were renamed. If the record cannot be read or replaced, a mark named after the hour stops pruning for one to two hours |

At first a record that could not be replaced failed the upload. A tester showed that a store which locks objects without versions then took only one backup.

A node with no record, whose chunks are under an hour old, is in the same doubt. A tester had upgraded between the listing of a backup's chunks and of its manifest.

Staging the copy under `.uploading` in the backup directory would have needed its own clearing at each start, with other nodes in the same folder. The cut is already private, and already cleared.

## The search

`bucket/search.rs` runs histories of backups, deletions and repeated names on two nodes. Its store fails up to half of all requests, loses or garbles new chunks, lists late, fills up, and archives, damages or drops what it has.
Each copy that was said to be saved must be fetched as it was, after every step. At the end a calm backup must succeed and leave nothing else.
It fails within five seeds without the record, the comparison of old chunks, the reading back of new ones, or the claim. It does not miss the hour of doubt, which has a test of its own.

On real processes with MinIO, releases 0.4.0 and this one took turns on one bucket, and then a fifth of all requests failed while listings were 20 s late. Both releases exported all seven backups, and a cluster was restored from the last.

Its first failure was the model's: a put that the store lost also took the sound object that it replaced. A node does send a sound chunk again after one failed read, so it relies on a put being whole or nothing.

## Costs

- Each backup downloads the node's whole copy once, and reads its files twice more. It still sends only what is new. A store that charges for downloads charges for these.
- The cut's hard links stay in the data directory until the upload ends, also if `--backup-dir` is on another volume.
- A store that refuses everything fails a backup after 24 s, and one that hangs after about four minutes.
- A chunk that is archived *after* a backup must still be thawed for a restore. Sending old chunks again in advance would need to know the bucket's rules.
