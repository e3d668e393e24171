# A checkout with a context takes whole lines, or their older units

*2027-01-10. Status: current.*

**Decision.** `take` with a context takes each line whose every live write the context saw. Of a line that has only gained since, it takes the units that were seen. Any other line stays whole. The rule is in `causal/src/takings/selection.rs`.

## The problem

A shopper confirmed a page, another device added a television, and the checkout took it. `clear` spares what its context had not seen, but does not say which of two checkouts won.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse if the cart has changed | It cannot be exact in a split, and a busy cart could never be bought |
| Take exactly the dots that were seen, as `clear` does | A decrement is a dot too. Leave it, and she buys the 3 that she has since lowered to 2. Take it with one seen unit beside five unseen, and 1 + 5 - 3 becomes 0 sold and 5 left |
| **Split a line only if its two parts add up to it** | Chosen. She is never sold more than she saw, or than the cart has |

A line that is split needs its price in both places. Its details stay in the cart, and the checkout's record has a copy under a dot that the cart never had.

A retry gets its first attempt's lines whatever its body says. A 422 would strand the order of a shop that reads the cart again before it retries.
An empty context gets a 400, although a write takes one for none, since here none means everything.
