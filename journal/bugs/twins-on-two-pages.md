---
topic: Wrong answers
summary: "a cursor carries the dots that its pages showed."
---

# A retried put showed on two pages

*2027-01-05. Status: fixed.*

## How it showed

Random search, about once in 5,000 seeds, read an object in pages and was shown one put twice, by reads that were not degraded.

## Cause

The first page showed the first attempt. The retry then took dots of its own, which sorted into a later page. That page knew the two for twins, but not whether the earlier one
was shown or had arrived since. The cursor [named only the twins that were known](../twins.md#twins-on-different-pages).

## Fix

The cursor also carries the dots that earlier pages showed, and a page leaves out every twin of those (`causal/src/pages.rs`). With the dead dots between them, they are mostly one span for each issuer.
A replica may fill its page with such twins, so a read that finds nothing else goes on to the next page before it answers.

A cursor holds 128 spans. An object whose live versions have more issuers or gaps than that can still show a late twin twice. It never hides a version that was not shown.

## Tests

`a_put_that_is_retried_between_two_pages_is_shown_once` and `a_page_is_not_empty_because_it_began_with_the_retry_of_a_put_that_was_shown`. The planted bug `a-cursor-forgets-earlier-pages` undoes the fix.
The history checker no longer excuses a key that has been read in pages.

## Cost

A cursor is 64 characters longer for each span. Older cursors are still accepted.
