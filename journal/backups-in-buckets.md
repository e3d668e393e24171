---
topic: Membership, catching up and repair
summary: "chunks named by their hashes, so that each backup sends only what is new."
---

# Backups in a bucket

*2027-01-10. Status: current, but a copy is now [read back](reading-backups-back.md), and sent from its cut.*

**Decision.** With `--backup-url`, a node makes and checks its copy as before, and then moves it to an object store: chunks named by their BLAKE3 hashes, and last a manifest. The code is in `admin/src/bucket.rs`, on the `object_store` crate.

## The problem

A copy stopped at its node's own disk. Each operator had to write the job that took it off the machine, every night's copy was whole, and nothing showed that backups had stopped.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Document `rclone` or `restic` | `cartwheel backup` could not say whether the copies had left, nor `export` choose which to fetch |
| RocksDB's backup engine | It knows nothing of our log and notes |
| Share tables by name | A restored or replaced node uses the same names for other contents |
| **Chunks named by hash** | Tables never change and the log only grows, so fixed offsets do. The hash also checks what is fetched |

Each node has its own chunks. Replicas' files differ anyway, and so a node can delete what none of its manifests names, with no lock between nodes.

A manifest lists the partitions in which its copy has any row, hints included. So `export --key` needs no ring to choose its copies, and misses no degraded write.

## Figures

Nine nodes had 60,000 carts of 500 bytes, and a folder for a bucket. The first backup was 115.9 MB. After one more write, the second added 0.44 MB. One cart's export fetched three copies of the nine.
`operating/buckets.rs` destroys a cluster and restores it from SeaweedFS's S3. Amazon's own S3, TLS to a store and roles were not tried.

## Getting one cart back

At first the export fetched its owners' copies whole and then read them, which here came to over half of the backup. Now the log goes straight to memory, and RocksDB is opened with no tables. A read that needs one fails and names it, and is made again once that is fetched.
Choosing tables by their key ranges was not built: it would have to know every kind of entry that a cart has, and a wrong choice would only show as the same failure.

## Costs, and what is not done

- The lock file gains some 50 packages, among them an HTTP client.
- Each backup reads and hashes all of the node's files, and neither that nor the upload is paced. A table that compaction has rewritten is sent again.
- `export --key` fetches its owners' logs whole, and each table that its reads touch. It has not been tried on a large node.
- A chunk that is there already is trusted, so damage in the bucket passes to later backups. Only `restore` and `export` find it.
- No command lists or deletes backups, and a retired node's chunks stay.
