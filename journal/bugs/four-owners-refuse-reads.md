---
topic: Hangs, crashes and refusals
---

# With four owners, a read that heard more was refused

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** In four data centers, `can-stop` allowed two nodes to stop, and 26 strict reads of carts in use were refused in 20 s. Two joins did the same with every node up.

**Cause.** A read that may have found both halves of a request on too few copies shares the row. It wanted that on W voters, or on as many as it had copies.
With N = 4, R is 2 and W is 3. A read of two voters was content with those two. But the copy of a fallback or a newcomer made it want a third voter, and there was none.

**Fix.** It wants no more voters than it has votes, unless that is fewer than two. When a read shares is unchanged, and so is everything at W = 2.

**Cost.** Such a read leaves the row on two of four owners, as any read of two copies always has.

**What failed.** Three stories passed without the fix, since a read asks no fallback whose backer has voted.

**Test.** `two_of_four_owners_read_a_cart_that_a_fallback_holds_too`
