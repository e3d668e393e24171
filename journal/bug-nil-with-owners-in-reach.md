# `HINCRBY` answers nil with healthy owners in reach

*2027-01-05. Status: open.*

## How it showed

Seven adds in the recorder's `leases` (seed 320110) were answered with nil in the first 1.5 s of a cut, while two of their owners were in reach.
One in `crashes` (seed 320111) came just after an owner's pause, with another owner dead. All were saved, and each took 0.53 to 1.35 s. The machine was overloaded.

## Cause

Not traced. The times fit `coordinator/recount.rs`: an add that may not know its whole line waits 500 ms for a read, and then answers nil. Plain reads of those carts took 1 to 2.6 s just then.
[The page on Redis commands](../docs/redis-commands.md) does not give this reason for a nil.

## Fix

None has been tried.

## Tests

None yet.

## Cost

None yet.

## Attempts that failed

The simulator gave the right quantity with an owner cut off, with one dead and one paused, with two behind slow links, and with the holders of a mark cut off.
