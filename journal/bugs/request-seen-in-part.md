---
topic: Wrong answers
summary: "an edit repeats removals only in the lines that it replaces."
---

# A request was seen in part

*2027-01-05. Status: fixed. The last case went with [the cap on burials](#the-cap-is-gone).*

## How it showed

"Remove the mug, add a pen" had so far reached one replica. Another client read that replica and edited the cart, which spread the removal ahead of
the add. If that disk was then lost, the request stayed half done. [A degraded read showed half of a request](degraded-read-shows-half.md) for the same reason.

## Cause

An edit repeated every dead dot in its context, and none of the adds. It has to repeat those in the lines that it replaces: otherwise a removal that is never saved would bring back the older
versions of what the edit removed. But a dead dot has no field, so the edit could not tell them from the rest.

## Fix

The replica can tell, since it knows the field of any dot that it has live. So an edit now sends its context's dead dots as a **burial**: "these are dead if they are in the fields that I
replace" (`causal/src/burials.rs`). A row that has seen such a dot decides at once. One that has not, such as a fallback's, keeps the burial until the dot comes, and passes it on like any other part of a row. Contexts
carry burials too, so the rule holds through any chain of edits. An add or a lowering replaces nothing and buries nothing. A clear replaces everything, and repeats every dead dot as before.

An earlier fix helped only quorum reads, and is still in place:

- A read of a cart writes its merged row back to the owners before it answers, if too few of them have shown both halves of what may be a request (`coordinator/read/sharing.rs`).
- An updated context takes only those of its issuer's dead dots that are dead on every replica that has confirmed the write.

**What is left.** A stored row keeps at most 256 spans and fields in burials. Beyond that it takes their dots for dead, as every row used to. That takes a copy which lacks hundreds of a cart's runs of dead dots, such as a
fallback for a very busy cart. Dropping the burials instead would bring removed items back, and keeping them all would let a fallback's row grow with every edit.

Burials also let [an edit show before the request that it built on](edit-shows-before-its-cause.md), and [can outlast a cart's erasure](burial-outlasts-erasure.md).

## Tests

- `an_edit_after_a_degraded_read_does_not_spread_half_of_a_request` and `a_fallback_does_not_spread_half_of_a_request`
- `a_removal_ends_the_older_versions_of_its_line_where_they_turn_up_later` shows why burials are needed at all.
- `a_copy_lacks_just_what_its_own_writes_have_replaced` compares random histories with a plain model, for any subset of their writes. It was written after the code.
- `a_request_with_two_changes_is_not_seen_in_part` and `an_updated_context_does_not_spread_half_of_a_request_that_only_its_issuer_has`, which either fix now passes alone
- `a_copy_that_is_very_far_behind_spreads_no_removal_of_another_line` is expected to fail.

## Cost

- Rows, tokens and contexts have an optional new part. Old ones stay readable.
- An edit no longer brings a lagging replica the removals of other lines, so that waits for repair, as the adds always did.
- An edit's delta has four more bytes for each field that it replaces. Until the dots come, a lagging copy keeps those bytes, which are a hash of the field's name, even if the cart is deleted.
- The write-back costs a read that races both a removal and an add a second round trip.

## Attempts that failed

Both were on paper.

- **Repeat no dead dots.** A removed item's older version would come back, if the write that had replaced it was never saved.
- **Let the replica decide, and keep nothing.** A fallback has seen none of the dots. If it ends them it spreads the half, and if it forgets them the older versions come back.

## Independent attack

A burial ends only dots that the edit used to end anyway, so it can lose nothing new. The search was for what now stays, and for what grows.

- **A retry's twin outlived a removal.** A copy that had only the twin of a buried dot went on showing it, although it knew them for twins. It now decides by the twin (`a_removal_ends_the_twin_of_an_older_version_of_its_line`).
- **A mark's token grew without bound**, by four bytes for each item that a degraded write replaced, and neither the table nor a message counted them. Now they count, as they do in a connection's memory of its own writes
  (`the_burials_in_a_token_are_bounded_and_count_towards_its_size`).
- The limit of 256 counts fields too. So edits of 256 lines reach it on a copy that lacks a single dead dot.
- Three planted bugs now need burials switched off as well, since either rule passes their stories alone. With only that, the code is as it was when those stories passed, so each still tests its own rule.

## The cap is gone

*2027-01-08.* Beyond 256 burials a stored row took their dots for dead, and that guess was the case that was left. We had taken the cap for a bound on the row. It was hardly one: a buried run and
a dead run both take three bytes, so it saved only the four bytes of each edited field in each group of dots.

A row now keeps every burial. One with over 24 asks the owners for their rows, as one with many gaps does, and `backfills` counts both. Only a fallback that reaches no owner goes on growing. No format has changed.
