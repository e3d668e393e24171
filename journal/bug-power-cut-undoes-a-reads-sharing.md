# A power cut undid a read's sharing of a record

*2027-01-06. Status: open.*

## How it showed

An independent tester of retries found it with the recorder, in mode `hot,retries` with seed 530001. Every disk but `east-1`'s took 3 s over an fsync.

1. `21.112`, a keyed put to the object `o520-4`, got no answer. Of the three owners, only `east-1` could have stored it.
2. A read of all three owners showed it, and was not degraded.
3. Under a second later every node lost power, and `east-1` came back on an old disk.
4. The put was retried, and saved. So was `10.107`, which replaced all that the read had shown.

The version of `21.112` stayed for good.

## Cause

A read that finds an idempotency record on too few owners gives it to the others. They reply once they have it in memory, since [no read waits for a disk](bug-retry-counts-twice.md#attempts-that-failed).
So the read was not degraded, and only a degraded read's context carried records. The power cut took the copies in memory, and the old disk the last one.
The retry then took new dots, and nothing tied those to the dots that the context named.

## Fix

None yet.

## Tests

`a_retry_does_not_bring_back_an_item_whose_record_a_read_had_shared_before_a_power_cut` is expected to fail.
