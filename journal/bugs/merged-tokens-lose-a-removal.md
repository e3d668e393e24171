---
topic: Wrong answers
summary: "the merge dropped a burial, for want of the dot's field."
---

# A strict read missed a removal, when two tokens had been merged

*2027-01-05. Status: fixed.*

## How it showed

It was found by reading the [fix that fills a mark's gaps](collapse-at-300-nodes.md), and then told as a story. A mug is added in a cut, so its key is [marked](reads-miss-degraded-writes.md).
One owner alone takes a removal of the mug, shows it to a client, and dies. That client removes the mug again, and two fallbacks save that. With both of them in reach, a strict read shows the mug.

## Cause

The second removal's context has the mug's dot as dead, so the write is only a [burial](request-seen-in-part.md): "this dot is dead if it is a mug". A row that has the dot knows its field, and so has no more use for the burial.
A token has dots and no fields. Merged with one that had the dot, the burial was dropped as if the dot were another item's. A read that lacked the removal then covered the token.

Tokens were merged in three places: a key's marks, the `after` tokens of one read, and what a Redis connection keeps of its large writes to a key. A busy cart's mark, which takes in all of the cart's dots, was the most exposed.

## Fix

All three use `Row::and_token`. Where a merge would drop a burial, that asks for the dot to be dead.

## Tests

- `a_strict_read_finds_a_degraded_removal_of_an_item_that_its_context_took_for_gone`
- `a_read_after_two_tokens_needs_both_writes`
- `a_read_that_lacks_a_removal_is_not_trusted_when_only_dots_are_kept`
- `one_token_for_two_asks_for_no_less_and_is_met_by_every_write`

## Cost

The dot may have been another item's after all. Then the token also asks for the write that had ended it, which the context had seen. If that write is out of reach, a read asks a mark's holders for nothing.
A read with both tokens, or on that connection, is then degraded or refused, and stays so if the write was lost.

## Independent attack

The fix takes a context's dead dots to be dead on some copy. An expired line does no harm, since a context has it as superseded: a strict read with its token and a later removal's was answered at once.

But a context also has a dot that was [issued twice](revert-loses-a-write.md) as dead, and copies keep that as superseded. So after such a revert, the token of one of the two writes, joined with that of a
later removal or `set`, asked for what no copy has. A read with both stayed degraded or refused.

A copy that has such a dot as issued twice now covers a token that has it as dead (`Row::covers`). Its writes have moved to other dots, so its death would change no line, and a removal of one of them still asks for the new dots.
`two_tokens_are_met_although_the_dot_of_one_was_issued_twice` and `two_tokens_still_ask_for_the_removal_of_an_item_whose_dot_was_issued_twice` failed before. It costs nothing where no dot was issued twice.
