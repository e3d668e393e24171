---
topic: Hangs, crashes and refusals
summary: "the compiler overflowed its stack."
---

# One script aborted a node

*2027-01-09. Status: fixed. Found by independent testing by a model, of storage and guards.*

## How it showed

An `EVAL` of 31 KB, `((a or a …) or a …) …`, ended the process. A client that failed over stopped three nodes of three.

## Cause

Luau's parser limits each chain of operators, but not the depth of the whole tree. Its compiler recurses over that, and the thread had 2 MiB of stack.

## Fix

Scripts are compiled and run on threads with 2,048 bytes of stack for each byte that a source may have. `SCRIPT LOAD` takes a script's slot too: a first version made the node's thread wait for the compiler.

## Cost

A thread for each run, about 0.4 ms in a development build on a busy machine. `SCRIPT EXISTS` can say 1 for a script whose `SCRIPT LOAD` is about to fail.

## Tests

`the_deepest_script_that_fits_leaves_the_node_serving`, which fails without the fix, and `a_script_can_be_run_in_the_pipeline_that_loads_it`.
