---
topic: Wrong answers
summary: "with a lost disk as well, a retry brought a removed item back. Any read's context now carries about sixteen records."
---

# A power cut undid a read's sharing of a record

*2027-01-06. Status: fixed in part.*

## How it showed

A separate check of retries found it with the recorder, in mode `hot,retries` with seed 530001. Every disk but `east-1`'s took 3 s over an fsync.

1. `21.112`, a keyed put to the object `o520-4`, got no answer. Of the three owners, only `east-1` could have stored it.
2. A read of all three owners showed it, and was not degraded.
3. Under a second later every node lost power, and `east-1` came back on an old disk.
4. The put was retried, and saved. So was `10.107`, which replaced all that the read had shown.

The version of `21.112` stayed for good.

## Cause

A read that finds an idempotency record on too few owners gives it to the others. They reply once they have it in memory, since [no read waits for a disk](retry-counts-twice.md#attempts-that-failed).
So the read was not degraded, and only a degraded read's context carried records. The power cut took the copies in memory, and the old disk the last one.
The retry then took new dots, and nothing tied those to the dots that the context named.

## Fix

Every read's context carries the unsettled records of what it shows, as a degraded one's did, and an edit that ends their dots takes them to its replicas. It is not only those that this read had to share:
an earlier read may have put the dots in the other owners' memory.

**What is left.** A context holds a kilobyte of records, which is about sixteen. A further attempt can still come back after the same faults. For a degraded read [no bounded context can cure that](retry-counts-twice.md#fix).
One that is not degraded [now waits for the disks](many-attempts-shown-from-memory.md).

## Tests

- `a_retry_does_not_bring_back_an_item_whose_record_a_read_had_shared_before_a_power_cut` failed before, and catches the planted bug `only-a-degraded-context-carries-records`.
- `a_retry_does_not_bring_back_an_item_that_a_read_showed_among_many_before_a_power_cut` passes since then.

The recorder was run again with the same mode and seed, and found nothing avoidable. A seed does not fix the timing, so that proves little.

## Cost

A read that races keyed writes has a context that is about 60 characters longer for each, up to 1,400. On a hot cart that is most reads. No format changes. The effect on speed was not measured.
