---
topic: Wrong answers
summary: "a relay for marks helped, and holders that tell every member ended it."
---

# A read misses a holder that reaches no owner

*2027-01-06. Status: fixed. [Holders](../finding-held-writes.md) have since mended what was left.*

## How it showed

A separate check of retries found it with the recorder (`run 60 420147 all,hot`), which cuts random pairs of nodes, and then cut it down to this. Two of nine nodes, which do not own a cart, reach each other.
One of them also reaches a third, which reaches everybody else. An add is saved on the two, degraded. Strict reads through the third then answer without it and are not degraded, for as long as the cut lasts.
Twenty seconds were tried, and four reads of four missed it. It showed after the heal. With one link from a holder to an owner, all four were right. Earlier builds do the same.

## Cause

A read asks only the holders that an owner's mark names. A mark went straight to the owners, from the coordinator or [from a node that had stored the write](answered-before-its-mark.md). No other node carried it.

## Fix

A holder whose mark no owner has confirmed looks for a **bridge** (`marks/bridge.rs`), once each owner is down or has let a second pass. Every 200 ms it asks one member that is not down to relay one such mark, with the message
that a write's coordinator already uses. It tries the members in order, and pays for each try from the retry budget. One that gets a mark through is given the next at once. At most eight are awaited.

## Tests

- `a_strict_read_soon_finds_a_holder_that_reaches_no_owner`, which failed before the fix
- `many_marks_soon_get_through_from_a_holder_that_reaches_no_owner`

## Cost

No message or file has changed. In a data center's cut, an owner on the holder's side confirms its marks, so nothing more is sent. If that owner is down or slow too, each holder makes up to five tries a second.
A member that is tried answers, and sends the mark to the owners that are not down for it. Each mark that gets through costs up to nine messages, and those by which the owners pass it on.

## What is left

The write is answered before a bridge is found, so a read can still miss it until then. If only one of 600 members will do, a round of tries takes two minutes. For the write to wait, every holder would have to ask every member
within its 2 s, in every cut that leaves it no owner. That was not tried. And no mark arrives if it would need two members in between, or if the only bridge is down for the holder, as when that takes its whole data center for cut off. No test shows those two.

- `a_strict_read_at_once_finds_a_holder_that_reaches_no_owner`, which is expected to fail

## Independent attack

A second check and the check of the promises both found a wider case, which earlier builds have too. If the holders reach one owner and that reaches no other, the mark counts as confirmed, and nobody looks for a bridge.
Strict reads missed 58 of 58 such adds for as long as the cut lasted. **No fix has been tried.** That owner could look for a bridge itself, but then every owner in a data center that is cut off would, which needs the storms' verdict.

- `a_read_finds_a_holder_whose_only_owner_reaches_no_other`, which is expected to fail

The check also had three reads that missed a write 0.1 s after it was answered, when its coordinator reached one owner. They were not traced. A mark that is lost once on its way from that owner has the same effect.

- `a_read_at_once_finds_a_write_whose_coordinator_reaches_one_owner`, which is expected to fail

In twelve rounds of the same random cuts of pairs, 151 reads of about 11,400 missed a write with the bridge, and 123 without. So it has not been shown to help there.
