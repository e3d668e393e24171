---
topic: Clients and operators
---

# A checkout with a context takes whole lines, or their older units

*2027-01-10. Status: current.*

**Decision.** `take` with a context takes each line whose every live write the context saw, if the cart has had all that it saw of that line. Of a line that has only gained since, it takes the units that were seen. Any other line stays whole. The rule is in `causal/src/takings/selection.rs`.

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

## It sold what the page had not shown

A context covers a write that was replaced just as it covers the new one. So a side of a split that had only the five mugs sold them to a shopper whose page showed two. One that lacked a decrement did the same.
A line now stays if the copy lacks any dot that the context has in it. That may be only an add, but a context does not know.

`causal/tests/selection.rs` then tried every subset of up to five random writes as the page, against every subset as the copy. It and a reading found more, most of which need no split:

| The page showed | Then | The checkout got |
|---|---|---|
| 2 mugs at 899 | An add came with other details | 2 at 999 |
| Her own mug, with a guest's 4 waiting behind it | An older context removed hers | 4 |
| 3 mugs less a debt of 1, or the later of two texts | The same | 3, or the earlier text |
| A line whose `set` another checkout had taken | The copy lacks that `set` | What it had replaced |
| A `max` merge | The copy has another attempt at it, under the same dots | One more |

| Option | Verdict |
|---|---|
| Leave a line if any dot of it has ended | A second tab could not buy the rest of a line, and tidying up old sets would make a checkout skip it |
| Put the dots that mask others in the context | Built, and dropped. Each counterexample needed one more kind of dot, and the last row has the same dots on both sides |
| **Put in what each such line showed** | Chosen: `causal/src/takings/caveats.rs`. It takes 8 bytes for a line that is no plain sum, and nothing for the rest |

A context from before `upgrade finish` has no caveats, since the last release could not read it. The context that a write returns keeps them, raised by what it added. At first any edit dropped its line's, and an independent reading broke that.
The search of features no longer ends a history at such a checkout. Its model allows a line with a caveat to stay once a part of it has gone.
