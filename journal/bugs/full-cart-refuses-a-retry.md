---
topic: Hangs, crashes and refusals
summary: "it cannot be told from a new write."
---

# A full cart refuses a retry whose first attempt is out of reach

*2027-01-06. Status: open, and cannot be fixed while carts have a limit.*

## How it showed

The recorder found it, in `undead` with seed 340101. Four retries were refused as too large, after an attempt had been saved through a node that was removed or replaced while it ran.
[An earlier run](../results/promise-checks.md) of that seed had six, of which three came within half a second of the heal. The records of those runs are gone, so the story below was told from their description.

## Cause

The first attempt is on the ousted node and on a member that is cut off with it. The cart fills up on the other side. There the retry's read is not degraded, and every owner says that it has no record of the write. So it is refused.
Two fallbacks that are cut off do the same, with nobody ousted. In six such simulated heals, retries were accepted again after at most 0.2 s.

## Why it is not fixed

The large side sees exactly what it would if the nodes that are cut off had died, and the retry were a first attempt. To accept the one, it must accept the other, for as long as a client may retry.
A node that has been removed may run on unheard for any time, so after the first removal no keyed write could ever be refused. And without removals, two dead machines of 600 would do the same.
To accept such writes up to [the ceiling](../../docs/concepts.md#large-carts) would only make that the limit, and the retry would be refused there.

No write is lost, and the refusal says only that *this attempt* wrote nothing.

## Test

`a_full_cart_does_not_refuse_the_retry_of_a_write_whose_every_copy_is_out_of_reach` is expected to fail. It also checks that the first attempt appears after the heal.
