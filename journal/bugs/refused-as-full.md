---
topic: Hangs, crashes and refusals
summary: "a rival's string and expired lines counted against them."
---

# Writes that fit were refused as a full cart

*2027-01-09. Status: fixed, within a bound.*

Found by independent testing by a model, of suspicions that a review had raised.

| How it showed | Cause | Fix |
|---|---|---|
| 20 of 120 racing `SET`s of 600 KB from three data centers were refused | The check's own read counted a rival's value, which the `SET` had not seen and so did not replace | A string that fits by itself is held only to the ceiling of four times the limit |
| In an outage, a key whose ten large carts had expired refused one mug | Expired lines wait for the outage's end, and over the ceiling they refused any growth | Each further cart may take a sixteenth of what is left of five times the limit |

**Rejected.** Working a refused `SET` out again from a newer read: under a steady race it may never end. Accepting any cart beside expired lines: the row would have no bound.

**Cost.** A string's row can hold four times the limit until the next `SET`. A key with over four times the limit in expired lines still refuses a large cart, and at five times any.

**Tests.** `a_string_that_fits_is_not_refused_for_a_rival_that_it_has_not_seen`, `lines_that_cannot_be_destroyed_do_not_pile_up_without_end`.

## A string lifted the limit

Independent testing by a model, of the tools, found that any write with a `set_string` was then held only to four times the limit. Now the write must set nothing else, and only rival strings may be the excess.
`a_string_that_fits_is_not_refused_for_a_rival_that_it_has_not_seen` has both cases.
