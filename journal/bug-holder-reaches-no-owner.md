# A read misses a holder that reaches no owner

*2027-01-06. Status: open.*

## How it showed

An independent tester of retries found it with the recorder (`run 60 420147 all,hot`), which cuts random pairs of nodes, and then cut it down to this. Two of nine nodes, which do not own a cart, reach each other.
One of them also reaches a third, which reaches everybody else. An add is saved on the two, degraded. Strict reads through the third then answer without it and are not degraded, for as long as the cut lasts.
Twenty seconds were tried, and four reads of four missed it. It showed after the heal. With one link from a holder to an owner, all four were right. Earlier builds do the same.

## Cause

A read asks only the holders that an owner's mark names. A mark went straight to the owners, from the coordinator or [from a node that had stored the write](bug-answered-before-its-mark.md). No other node carried it.

## Tests

Both are expected to fail.

- `a_strict_read_at_once_finds_a_holder_that_reaches_no_owner`
- `a_strict_read_soon_finds_a_holder_that_reaches_no_owner`
