# One token's scripts kept all others waiting

*2027-01-09. Status: fixed. Found by a model's reading of the code.*

## How it showed

A script of 6,000 additions of a string of 4 MB ran for 8.8 s, where the limit is 250 ms. Four of them held every slot of a node.

## Cause

The slots were one semaphore. And Luau is interrupted only where code loops, calls or returns.

## Fix

A credential gets three of the four slots. Scripts that were overtaken have four more, since their keys are held only briefly.

The interpreter runs in its single-step mode, and looks at the clock at every eighth instruction. That takes `unsafe`, since `mlua` does not offer the mode. Functions that make a number of each argument refuse over 16 MiB of them. A limit on the length of strings would not do: values may have 1 MiB.

## Cost

Scripts do less in their time. In a development build on a busy machine, the best of 15 runs of a loop of arithmetic went from 25 to 42 ms, and one of `string.format` from 15 to 63 ms.

## Tests

`a_script_with_no_loop_or_call_is_stopped_in_time`, which fails without the fix, and `one_credential_cannot_take_every_slot`.
