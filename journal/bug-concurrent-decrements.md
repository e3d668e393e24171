# Concurrent decrements count as one

*2027-01-05. Status: fixed, but for the two cases under "What is left".*

## How it showed

Three clients that each take one of ten mugs at the same moment leave eight or nine. It needs no fault, and is the same after an `HSET`. In a cut, the
two decrements need not overlap in time.

## Cause

Each lowering ended the same lowest unit of those that it saw (`causal/src/lowering.rs`). Lowering an assigned value was a `set`, and concurrent sets do
not add up.

## Fix

A lowering no longer chooses its units. It takes a **ticket**, which is a dot, for each unit that it takes off, and writes an **account** of the units and
assignments that it saw. A reader gives as many tickets as it can a live unit that they saw, and is shown the rest. That is a maximum matching, found on spans.
Removing a unit from a matching never leaves more units free, so no removal raises a quantity.

- An assigned number stands for that many units of its dot. Concurrent assignments never add up, so a ticket takes from each one that it saw.
- A line whose units are all taken shows 0, and goes when a checkout removes them. Tickets and accounts alone are no line, and keep no key's name.
- What a lowering knowingly takes below zero is **owed**: dots that each count as minus one. They add up, and a removal ends those that it saw.
- A replica may have a ticket and lack its units. A context then leaves the ticket out, since a removal that ended it and not them would raise the quantity.
- A merge of a guest's cart brings only the units that no ticket takes.

An account is a list of entries, each with some tickets and what they saw. A lowering supersedes the accounts that it read and repeats them in its own, so
only concurrent lowerings have one each. Three rules keep the list short:

1. Tickets that use up all that they saw are superseded, together with those units. No other ticket could have gained from them.
2. An older entry joins the new one if the new tickets can take every unit that the older did not see. That changes no answer, whatever is removed later.
3. Beyond eight entries, the oldest are joined anyway.

Units, tickets, accounts and what is owed each get a lane of their own, so each is one or two runs for each issuer.

A lowering is still a `set` where the line does not show a sum: beside a concurrent value that is no number, and past the largest number.

## Tests

- `concurrent_lowerings_of_added_units_each_take_one` and `concurrent_lowerings_of_an_assigned_value_each_take_one` were expected to fail, and now pass.
  `negative_hincrbys_from_many_clients_at_once_each_take_one` does the same to a real node.
- `crates/causal/tests/lowering_model.rs` holds rows to a model in which each ticket remembers all that it saw. It tries every history of five writes with every
  choice of what each saw, and random ones of up to fifteen. 400,000 of those agreed. In 600,000 more, writes saw others without their past, and no removal raised a
  quantity. That search found one that did at first: a removal ended a ticket whose account had been folded into one that it had not seen.
- The history checker now adds up due lowerings, follows what they leave of an assigned number, and catches a toy store in which they count as one.
  It allows two new things, neither of which can be told from a concurrent history. A removal whose read lacked an add may leave a lowering to take from that add.
  And a lowering that is retried with an idempotency key, which no client's API can send, may take twice.
- Ten planted bugs each have a story that catches them.

## Cost

- A lowering asks an issuer for dots, as an add does. That is one more round trip if its coordinator is no owner.
- A line that three issuers raise and lower a million times peaks at 540 bytes, where it had 59. Its context stays under 200. Each concurrent lowering adds an
  account of 30 to 200 bytes until the next one folds them. Accounts do not count toward the size of a cart.
- Reading such a line decodes its accounts and matches them. With a thousand different accounts that is quadratic at worst.
- A lowering that loses to a checkout leaves its account, with the item's name, until the next write that removes the item or clears the cart, or an expiry.
- Rows have three new kinds of label, which older builds cannot read, and a request for dots says what they are for.

## What is left

Concurrent lowerings that overdraw a line without knowing it stop at zero, where Redis goes below. That follows from the rules that a lowering hides no add and that
no removal raises a quantity. Let three take one each of two mugs, while seven are added. Redis's answer is 6, and a checkout of the first two must leave 7.
`concurrent_lowerings_that_overdraw_a_line_take_it_below_zero` is expected to fail, and the recorder's story `lowerings` reports such cases.

Rule 3 forgets something. After it, a ticket may take a unit that only a later lowering saw. Nothing shows until a removal or another lowering, whose read is
older than eight rises of the line, takes the old units away. `a_checkout_from_before_many_lowerings_leaves_all_that_was_added_since` is expected to fail.

No line of bounded size can be exact here. Let one side of a cut raise and lower a line many times, while the other takes off all that it read at some
earlier moment. What must be left depends on the lowest that the line has been since that moment. Any moment may be the one, and a line that drifts upward has
as many different answers as it has units.

## Attempts that failed

These two were worked out by hand, and not built.

- **One entry, which every lowering widens to all that it saw.** Add 10, lower by 9, add 5, lower by 1, and then check out with a read of the first 10. That leaves
  nothing, where 4 of the 5 must stay. It is now a planted bug, and it is what rule 3 does to the oldest entries only.
- **End the lowest units as before, and move a ticket on only when two have taken the same.** A removal that buries one of the two accounts lets the other ticket
  fall back on a dead unit, and the quantity rises.
