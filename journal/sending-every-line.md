---
topic: Clients and operators
summary: "`max` and `plain` counted on a line of the shopper's that might have gone. They now decide only what yields to it."
---

# A merge sends every line

*2027-01-09. Status: current, from level 13. Below that, [the old rules](bugs/move-leaves-a-line-in-neither-cart.md) still run, since release 0.3.0 cannot read a standby.*

**Decision.** `max` and `plain` never leave a line unsent. `max` sends every unit with a ticket that can take only one of the shopper's own, and `plain` sends a *standby*, which shows only while she has no value.
So the result is right whether or not her line turns out to have been removed.

## The problem

Both terms left out what a read showed the shopper to have. If that had been removed out of sight, the line was in neither cart. The fixes had the merge ask every owner, leave the line with the guest in doubt, and read again near her deadline.
A removal that only fallbacks had still lost the line. And with one owner down, the next login brought back what she had bought: [24 carts of 24](bugs/login-leaves-lines-with-the-guest.md).
Tickets had been tried and undone, because corrections took units back and left their tickets. [Corrections have gone](taking-nothing-back.md).

## Options

### Two copies of one ticket

A ticket's dot is derived from its unit's, so two sides of a split can give it two views. If they merge two guests in opposite orders, each guest's ticket can see the other's unit, and together they take both.
`merges_on_three_sides_leave_at_least_the_largest_guest` tries such histories.

| The copy that is kept | Result |
|---|---|
| The wider view, as for lowerings | Loses a unit within 500 histories |
| The narrower | The same |
| What both views share | Right in a model of 50,000 histories. But the merge of two rows would have to make a new label, on the path that every write takes, and twins would need a rule of their own |
| **That of the merge which had read fewer merges**, and then the narrower | No loss in 100,000. It is only a rank, so the merge of rows is unchanged |

A merge ranks below every merge whose tickets it has read, and the highest copy is kept. So a ticket takes only from merges that rank above it, and there is no cycle. The same rule keeps a retry from absorbing what the shopper has added since the first attempt.
A unit that is sent with no ticket ends its ticket's dot. Without that, a unit is lost within 50 histories.

A view names only the units that no ticket takes yet. With all of them, the views of a line would grow with the square of its logins.

### Values

| Option | Verdict |
|---|---|
| Date the copy before the shopper's value | Of numbers the largest shows, and a read would list the copy as a conflict. Two copies of one dot with two dates also pass for a dot that was issued twice |
| The old copied number, which yields to any set | Added units come on top of it, so a counter of 3 and a copy of 5 make 8 |
| **A standby, which names the dots that it waits for** | Chosen. It also serves for the details of a line that loses, and for a quantity below 1 |

## Cost

The shopper's row in bytes, for five lines with names of 16 bytes that both carts have. It was 105 before the merge.

| | Level 12 | Level 13 | Once cleared, 12 | Once cleared, 13 |
|---|---|---|---|---|
| A sum | 124 | 135 | 23 | 34 |
| `max`, where the guest has less | 105 | 220 | 12 | 34 |

A removal with a context from before the merge now leaves the guest's line, as it always did after a sum. In return a merge no longer waits for the farthest owner, which took 1.75 s as a cut began, and a strict one works with an owner down.

## Wrong guesses

- That a standby's turn could follow its length in the label. Labels are compared as bytes, so the copy with more rivals won, and a retry hid a value that had been shown.
- That a retry could work its tickets out afresh. After the shopper had lowered the line, the retry found nothing of her own, ended the tickets and raised the quantity.
- That one ticket for each unit is always right. Tickets also take the units that pay what a line owes, so such a line gets only as many as it shows.
- That a line which is always sent can never be lost. A move stopped halfway, and its line was moved back as `plain`, where it waited behind the original. The first move's retry took its own copy for delivered, and ended both.
  No search found that. It came from reading a seed that had doubled a line. Such a line [is now kept](lines-that-go-round.md), and `no_line_is_lost_whichever_is_finished_first` tries each pair of terms in 16 orders.

## What remains

Where the shopper's quantity is below zero, `max` adds units that pay her debt. Those stay if the debt is removed out of sight, and a retry after she has lowered the line can pay again. Both leave too much, and lose nothing.
