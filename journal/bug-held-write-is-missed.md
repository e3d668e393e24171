# Reads can miss a write that a node held while it took its name

*2027-01-05. Status: open.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, the new east-2 answered several held writes at once, 3.7 s after it started. Two of them, `16.83` on `h2561-0` and `11.101` on `h2562-3`,
were then missed by 34 reads on its own side that were not degraded, some through that very node. A `DEL` 7.5 s after the answer left the first for good. Neither write was lost.

## Cause

Not traced.

## Fix

None has been tried.

## Tests

None yet.

## Cost

None yet.
