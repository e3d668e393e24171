---
topic: Security
summary: "the name must be removed as well."
---

# A leave revokes no credential

*2027-01-09. Status: open. Found by a model's reading of the manual.*

## How it showed

A machine that has left, alone or with its data center, can join again with the credential on its disk. So can whoever gets that disk.

## Cause

Only a removal's order has a number to revoke by. A leaver needs its links until it has handed everything over, and the operator's key is no longer at hand by then.

## Fix

None yet, and none was tried. The order to leave could carry a number that takes effect with `Left`. That changes a signed form, and a leaver that is refused before it hears that it has left would exit as if removed. A name would also have to be admitted again before it rejoins.

## Cost

None.

## Tests

`a_leave_revokes_the_leavers_credential` is expected to fail.
