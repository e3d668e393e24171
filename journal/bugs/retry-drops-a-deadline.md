---
topic: Wrong answers
summary: "saving it again made it look late."
---

# A retry with `expires_in` took the deadline from its cart

*2027-01-09. Status: fixed, and never released. Found by [the search of features](../searching-every-feature.md), with no fault.*

## How it showed

A shopper added a mug with `expires_in` and an idempotency key, added a pen, removed the mug, and retried the first request. The cart then had no deadline, in 454 tries of 454.

## Cause

A retry that gives no new deadline saves the cart's present one again, in case that is unconfirmed. The review of that write found a deadline whose lines had all ended. It flagged it as given to an emptied cart, which frees later lines.

## Fix

The deadline is saved again only while a line that it was given to is left.

## Cost

Once those lines are gone, the retry's answer does not confirm that deadline. If its own write stopped at one disk, it waits for repair.

## Tests

`a_retry_with_expires_in_whose_line_is_gone_leaves_the_cart_its_deadline`.
