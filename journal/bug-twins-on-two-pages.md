# A retried put shows on two pages

*2027-01-05. Status: open.*

## How it showed

Random search, about once in 5,000 seeds, read an object in pages and was shown one put twice, by reads that were not degraded.

## Cause

The first page showed the first attempt. The retry then took dots of its own, which sorted into a later page. That page knows the two for twins, but not whether the earlier one
was shown or arrived since. The cursor [names only the twins that were known](twins.md#twins-on-different-pages).

## Fix

None yet, and none has been tried. Hiding the later twin loses a saved version when the earlier one was not shown. A cure has the cursor carry the dots that its pages had seen, which changes
its format and needs a bound.

## Tests

`a_put_that_is_retried_between_two_pages_is_shown_once` is expected to fail. On a key that has been read in pages, the history checker allows a second copy until the attempts have met.

## Cost

None.
