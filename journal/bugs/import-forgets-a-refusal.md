---
topic: Saved data is lost, or a node is stuck
summary: "a refusal that came just before 'Ready to switch' was wiped."
---

# An import forgot the carts that it could not copy

*2027-01-05. Status: fixed.*

## How it showed

While `import --follow` was looking for keys that Redis lacks, a cart in Redis outgrew Cartwheel's limit. The import exited with 0, and that cart differed.

## Cause

Refusals were counted in two places. Those of changed keys were reset at "Ready to switch", as if the last verification had covered them, but the search for extra keys comes after it.

## Fix

The one function that copies keys keeps the set of those that were refused. A key leaves it only by being copied, or when a new pass over all keys begins. The import fails unless it is empty.

## Tests

`an_import_remembers_a_change_that_it_could_not_copy`.

## Cost

Memory for the names of refused keys. The import stops at a million.

## Independent attack

The first case was run again, and no longer shows. Reading the fix found nothing more.
