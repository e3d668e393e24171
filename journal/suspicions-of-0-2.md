---
topic: Testing
---

# What came of the suspicions against 0.2.0

*2027-01-09. Status: current.*

Independent testing by models left nine suspicions with no script.

| Suspicion | Outcome |
|---|---|
| Histories in one data center with no order of one Redis, and equal answers to adds | Those records were not kept. [Adds in a move](bugs/adds-in-a-move-get-other-sums.md) had such answers, from several causes |
| Stale reads of 1 MB values under cuts | Not tried again |
| Saving for later and back, and then a login on both sides, doubles a line | Not shown on `5e4ee177`: 0 of 16 carts, with the moves on either side, before or in the cut, and with or without an idempotency key |
| `SET XX KEEPTTL` beside `RENAME` loses the deadline | [Shown and fixed](bugs/commands-on-several-keys-race.md) |
| The feed gives `delete` for a cart that never existed | Not shown on `5e4ee177` with `EXPIRE` and `PERSIST`. The HTTP routes were not tried |
| Reads fail beside values of over 8 KiB | [Shown and fixed](bugs/read-fails-beside-a-large-write.md) |
| `restore` takes a damaged `backup-id`, and extra nodes join the old cluster | Both shown: [the first](bugs/restore-makes-a-stray-cluster.md), [the second](bugs/machine-passes-over-a-restore.md) |
| `/v1/admin/replicas` of a large object takes 1.1 GiB | Not tried again |
| The systemd unit hides `/dev/vmclock0`, and Kubernetes keeps the voucher in an `emptyDir` | [The unit is changed](bugs/unit-hides-vmclock.md). The other is as it was, and neither has been run |
