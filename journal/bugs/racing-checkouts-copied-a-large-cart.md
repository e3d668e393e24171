---
topic: Hangs, crashes and refusals
---

# Forty checkouts of a large cart took gigabytes

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. Forty checkouts of one cart of 0.96 MB, each with its own key, took an owner past 2 GB in 20 to 30 s. Under a limit of 4 GiB all three aborted.

## Cause

A bid spells out its lines. A large cart outlasts its hold on the key, so every rival bid too. The row reached 40 MB, and each request read it back every 20 ms.

## Fix

Where a bid and the cart's records have over 64 KiB, a checkout does not bid for lines that another has reserved. It waits for that one's answer, and then has nothing to spell out. Each new record starts the wait again, so if the other has died, those who wait bid one at a time. Patience and the pause between reads grow with the row.

Bids that list only dots were the other option. A rival that finishes a dead checkout needs its lines as they were read, so that would have changed the agreement itself.

## Tests

`checkouts_of_a_large_cart_wait_for_the_first_and_do_not_each_copy_it` leaves 3 MB of records without the wait. In the first case all forty are now answered in 15 s, within 352 MiB. One after another they took 9 s.

## Cost

Behind a checkout that has died, one of a large cart waits twice, each time for 0.75 s and a second for each MB of the row. Small carts are as before.
