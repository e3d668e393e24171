---
topic: Wrong answers
summary: "each copy said whether its own step had a sale, and not what had emptied the cart last."
---

# The feed was wrong about checkouts

*2027-01-10. Status: fixed, from level 14. Found by black-box testing of checkouts (1, 2) and of the front doors (3).*

**How it showed.**

1. A cart that was checked out came again as a plain `delete`, after a login that moved nothing: 20 of 20.
2. One that was checked out, filled and cleared in a cut came last as `checked_out`: 20 of 20.
3. So did one with no fault, if all that happened between two pages: 10 of 10.

**Cause.** A copy listed "a checkout" if its own merge had brought a checkout's answer, and a page said so if any of its entries did. Nothing said what had emptied the cart last. The searches threw the flag away.

## The fix

The row has a **sale mark**: one number that only grows, as [the epitaph](feed-guessed-how-a-cart-ended.md) does. Odd means that a checkout took the last lines, and even that a line has outlived that.
The answer of such a checkout names the next odd number, and every dot that its read had. The sweep saves the number as it ends the answer. Any copy that shows a line which the checkout had not seen saves the next even one.
A page takes the flag from the row that it reads. A checkout that leaves only lines which another has reserved counts as a sale too, or two that share a cart would each leave it to the other.

## What else was considered

| Option | Verdict |
|---|---|
| The last entry of the page decides | Mends 3 only. A copy that catches up in one step cannot tell a dead line from a dead record |
| Any line that shows beside the mark has outlived it | A copy that has missed an earlier removal shows one too |
| The same, with the dead dots that the answer's lines already carry | Those lack the lines that a deadline, a merge or an earlier checkout only hides |
| The mark is the time of the sale, and a later stamp outlives it | Six more bytes, and it believes two clocks to within the gap between two requests |
| The remover saves the even number | Its context may be from before the sale, and updated since |
| Copies save the odd number as the answer arrives | Built, and refuted by the model at seed 27. The mark got into a context, and a clear took it to a copy that had missed the answer, and still showed the sold lines |

## Cost

A key that has been checked out keeps three more bytes. One that had one add and one checkout leaves 35. The answer is longer by a run for each lane, for five minutes, and each merge into the row looks at its checkouts' records meanwhile.
Until `upgrade finish` the flag is worked out as before.

## What is left

If a checkout and another emptying did not see each other, either may come last. A line that a stopped checkout had reserved, or that returns from a degraded one, does not outlive a sale for five minutes.

## Tests

`checked_out_tells_how_a_cart_was_last_emptied`, and `testing/sim/tests/traps/checkout_races/sales.rs`. `the_last_word_on_a_key_is_its_true_last_state_and_cause` now judges the flag, with 3,000 more seeds that have partial checkouts and outlast the records. So do the one-shopper stories of `testing/features`.
