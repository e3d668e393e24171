---
topic: Security
summary: "no token gets every slot, and time is checked between instructions."
---

# One token's scripts kept all others waiting

*2027-01-09. Status: fixed. Found by a model's reading of the code.*

## How it showed

A script of 6,000 additions of a string of 4 MB ran for 8.8 s, where the limit is 250 ms. Four of them held every slot of a node.

## Cause

The slots were one semaphore. And Luau is interrupted only where code loops, calls or returns.

## Fix

A credential gets three of the four slots. Scripts that were overtaken have four more, since their keys are held only briefly.

The interpreter runs in its single-step mode, with no hook. Every 25 ms a thread sets one, which looks at the clock at the next instruction and removes itself. That takes `unsafe`, since `mlua` does not offer the mode. Functions that make a number of each argument refuse over 16 MiB of them, if there are more than eight. A limit on the length of strings would not do: values may have 1 MiB.

## Cost

A thread while scripts run, and about a fifth more time in those functions. In a development build on a busy machine, best of 15 runs, 100,000 `math.max` went from 13 to 16 ms, and a plain loop of a million from 42 to 9 ms.

A first version kept the hook set, and looked at every eighth instruction. Scripts ran several times slower, and independent testing found some that had taken 23 ms and now ran out of time.

## Tests

`a_script_with_no_loop_or_call_is_stopped_in_time`, which fails without the fix, and `one_credential_cannot_take_every_slot`.
