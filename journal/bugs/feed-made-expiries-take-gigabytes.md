---
topic: Hangs, crashes and refusals
---

# With the feed on, large carts that expired together took gigabytes

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. As 500 carts of 1 MB were swept, a node went from 0.5 GB to between 2.8 and 4.4 GB, and a small cart's add waited 2.6 to 7.4 s. With no reader of the feed it took 0.6 GB.

## Cause

The sweep counted carts, 512 at a time. Each expiry is listed with its whole cart, and that list did not count towards the store's unsynced bytes. An entry had 64 changes of any size, so a reader decoded 64 MB for each cart.

## Fix

The sweep's reads [wait for room](../room-for-large-rows.md). The feed's unsynced changes count as the rows do. An entry ends at 64 KiB, which needs no new format.

## Tests

`expired_carts_take_room_until_they_are_synced_and_have_an_entry_each` and `a_sweep_gets_room_for_each_large_cart_and_destroys_them_all`. The first case now peaks at 1,059 MiB, and the small add waits 1.4 s on a crowded machine.

## Cost

The sweep begins the read of a large cart twice. The first ends at its own copy.
