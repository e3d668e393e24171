---
topic: Speed and scale
summary: "a write that meets a row of over 64 KiB is turned back, and waits at its entry for room in bytes."
---

# Large rows get room by their bytes

*2027-01-10. Status: current.*

**Decision.** A write, its look and the sweep's read all go as if their row were ordinary. The first node to find it over 64 KiB turns them back with its size.
They wait at their entry, which has 16 MiB of such rows in hand for writes and as much for the sweep. Owners guard their own memory too.

## The problem

Clients' reads reserved memory by the row's size. Nothing else did, although an add of ten bytes has three owners decode, encode, hash and store a megabyte.
[700 adds](bugs/adds-to-many-large-carts.md) or [500 expiries](bugs/feed-made-expiries-take-gigabytes.md) took gigabytes and stalled other carts for seconds.

## Options

| Where the work waits | Outcome |
|---|---|
| At each replica, once the row's size is known | Not enough alone, by reasoning. The seconds of work are then lateness, so writes turn degraded and adds lose their quantities |
| At the home, before it gives dots | Not built. It is where the cost is, but the entry takes a slow home for a late one and goes elsewhere |
| At the entry, with the dots in hand | Not built. It saves a round trip, but open offers are gaps, and stamps and renewals would age |
| In the front doors' pools | Not built. It is fair among tokens, but each door needs it, and it misses looks and the sweep |
| **At the entry, before any dots** | One place for every door, which the simulator runs. The wait is no part of the write's age |

The oldest and the newest in line take turns, so that one write does not wait for another client's flood. A key counts once, however many writes it has under way.

Many entries can still aim at one owner. So a replica keeps the last quarter of its write buffer for small *rows*, where it went by the delta, and with 64 MiB of cold reads in hand it makes them one at a time.

## What it costs

A write to a large cart asks its home twice, or reads twice if it looks. The entry remembers the size for the next sixteen. Turning back at the home needs level 14, so until `upgrade finish` only looks and sweeps wait.
The line is shared by all tokens. A removal that needs neither dots nor a look does not wait in it. An ordinary write pays one more lookup of its slot, which was not timed.

## Wrong guesses

- **That asking twice is too cheap to matter.** It took an add to a large cart past its bound of bytes sent, and a story failed. Hence the remembered sizes.
- **That the wait need never count.** Writes that could not be saved then [waited out each other's refusals](bugs/large-writes-waited-out-refusals.md).
