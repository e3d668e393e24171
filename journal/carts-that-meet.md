---
topic: Carts and causality
summary: "a new line joins the one with the deadline, and a dropped deadline lends no time."
---

# Where two carts meet in a key, a new line joins the one with the deadline

*2027-01-09. Status: current.*

**Decision.** A new line takes the latest birth that the running deadline is for, and only otherwise the latest of all. A deadline lists every birth that it saw. One that is blank, an orphan or void lends the others no time over a cart that they did not see.
The twin deadlines of a retried write form one spell. The rules are in `crates/expiry/src/spell.rs` and `stamping.rs`. No form changes, and a stored cart can only expire later than it did.

## The problem

[Stamps](stamps.md) let a key hold lines of several births, after a split or after first adds that raced. Three known issues came of that.

- An add joined the *youngest* cart, although the key showed the older one's deadline. It then outlived the deadline that its writer was shown, and so did every add after it.
- A deadline is for all carts that were born before it, seen or not. Its spell lasted as long as its longest member. So a short deadline reached an unseen cart, and a long one that a checkout should have dropped lent it the time. That [lost adds](bugs/add-expires-after-a-checkout-beyond-a-cut.md).
- A key that held a string and lines showed a deadline only if that was for the youngest of them.

## Options

Histories of `crates/expiry/src/model.rs` that fail. The model runs the real rules on five rows, and each seed always gives the same history.

| Rules | One cut: an add is lost | Overlapping adds: a line is late |
|---|---|---|
| 0.3.0 | 29 of 200,000, of which 2 are real | 39 of 10,000 |
| Join the deadline's cart; orphan and void deadlines lend no time | 1 of 200,000 | 0 of 20,000 |
| **Nor do blank ones** | 0 of 1,000,000 | 0 of 100,000 |

The first two rules were not measured apart. The model's other five searches found nothing before, in 10,000 histories each, or after, in 100,000.

**A deadline that takes every later birth while a line that it saw is live** was [built earlier](bugs/left-in-the-doors.md#a-cart-that-both-sides-began), and lost adds.
So a line that neither saw a deadline nor was seen by it may still outlast it. Its writer was shown no deadline, and the next one takes it.

**Twin deadlines in two spells** is what the rows give by themselves, if the retry comes after the first has passed. But twins end together. Destroying the first would end the second, and a renewal of the second would bring back what the first had hidden.
As one spell they are a deadline and its late renewal, which every reader already handles.

## What it costs

A deadline lists its cart's birth, which is about six bytes. A replica that holds two births works out a timeline to check an add's stamp.

## Wrong guesses

- That 29 histories lost an add. In 27 the small side later cleared the cart, which ends the lines that it takes to have expired. One Redis would have deleted them too, and the model had not counted that as a removal.
- That a blank deadline could safely lend its time, as a separate model in Python had it. In seed 142955 one that was given to the cart *before* a checkout kept the next cart's spell open, and a later add went with that.
- That only the home had to learn the new rule. A home that had only the younger cart stamped an add with that, and its replica, comparing with the youngest, had no doubt.
