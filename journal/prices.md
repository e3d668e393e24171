---
topic: Carts and causality
summary: "sets that came with text show together, and a line that survives a removal keeps its details."
---

# A line keeps its own price

*2027-01-08. Status: current.*

**Decision.** The sets of a request with text or details carry a hash of the request, and in each field yield to the latest such set. A removal with a client's context reads the cart first, and spares the
details of each line that it leaves.

## The problem

Both showed on a healthy cluster, every time. A quantity and its details are two fields, which merged by different rules.

- Two devices set 10 mugs for 5,000 cents and 1 for 500. The cart showed 10 for 500: the largest number, and the latest text.
- A phone adds a mug while a laptop checks out. The mug stays, but the checkout had seen its price, and removed that.

## Options

Only the chosen ones were built. The others were weighed on paper.

| For mixed requests | Verdict |
|---|---|
| Always show the latest number | A slow clock could then hide the larger of two plain sets |
| Match a number to text by its timestamp | It needs no bytes. But old rows would change, and so would a number when its text is replaced |
| One bit on the set | Two requests in one millisecond would still mix, since each field breaks the tie by its own value |
| **A hash of the request's sets** | Chosen. Six bytes on each set of such a request, and none on any other |

| For lost details | Verdict |
|---|---|
| Keep all details until they are replaced | A deleted price would show on the next mug |
| Write the details anew, under a new dot | The phone's context lacks that dot, so its own removal would leave them, to show on the next mug. A retry could also need other dots than its first attempt |
| **Do not end them** | Chosen. It shows the same, and any later removal that saw them still ends them |

## Cost, and what is left

The read is the look that expiry already makes, so a removal takes one round trip more if its context has details. A context knows a long name only by its hash, so a `clear` with any such name looks too.

A removal that cannot see the other unit within 0.7 s removes the details, and so does one that comes first.

## Spared details outlived their line

At first spared details stayed until a later removal ended them. We had guessed that one nearly always would. On a healthy cluster, the deleted price showed on the next mug in 12 of 12 tries of each of these:

- The phone had never seen the price, and removed its own mug after the laptop's checkout.
- Both had seen it, each had added a mug, and they checked out at once. Each spared it for the other's mug. Across a cut that happened in 6 of 6.

| Option | Verdict |
|---|---|
| The last removal ends details that it never saw | Every removal would need a read, and neither of two concurrent ones is the last |
| A record of the sparing, under a derived dot | Each race would leave a run of dead dots in the row for good |
| **A reprieve in the details' own label, which names the units** | Chosen, and the only one built. No dot is added, and stores and readers end the details once those units are dead |

To end them is always safe, since a client has asked for it. Of two concurrent reprieves a merge keeps one, so the details can go while a unit that only the other named stays.
