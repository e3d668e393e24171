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

A removal that cannot see the other unit within 0.7 s removes the details, and so does one that comes first. If the unit that it sees has been removed out of its sight, by a client that never saw the details, those stay and
show on the line's next unit.
