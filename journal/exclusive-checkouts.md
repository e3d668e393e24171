# A checkout's record is its claim

*2027-01-09. Status: current.*

**Decision.** Merges keep their claims, and still graft before they end the guest's lines. A checkout saves its record on a majority, reads the cart back, and cedes any line that a merge or another checkout has.
A claim that may go ahead names its cart and terms, so that a checkout can finish a merge that has stopped. The rules are in `protocol/src/errands/checkout.rs`.

## The problem

With no fault, [a checkout got lines that a merge was moving](bug-checkout-gets-moving-lines.md) if either was slow, or the merge awaited its retry. Two checkouts in two data centers both got a line too.
We wanted two things: no line ever shows in neither cart, and of the requests that answer without `degraded` only one gets it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| **A record first.** A merge or checkout locks the key at a majority, and commits with one write that hides the lines. The graft is delivered afterwards | It would delete the claims, and a merge would take five rounds and not seven. But in a model a line was in neither cart in 3,765 of 10,000 histories, until every read delivered open records. So reads would write, also degraded and leased ones, and listings, the feed and exports would each need a rule. Locks need new messages and lapse by a clock, and during the upgrade merges would exclude nobody |
| **Every checkout runs both phases of a merge's claim** | It needs no new idea. But a checkout goes from two rounds to six, three of them with an fsync, and each leaves the dead dots of a random actor in the cart for good |
| **Locks for checkouts, and claims for merges** | A checkout whose lock had lapsed could only say `degraded`, and its retry could not know that it had |
| **The record is the claim** | Chosen. One more read, no new message and no clock. It works because a record now hides its lines, so giving one up takes nothing but a smaller record |

The price of grafting first is that a stopped merge leaves its lines in both carts for a while. In the model of the two designs that revived a unit in 87 of 5,000 histories and lost none.

## Why it is right

Each side saves on a majority and then reads from a majority, so at least one sees the other. A merge that sees a record passes over its lines. A checkout that sees a claim cannot know whether the merge has read in time, so it waits to see, and cedes if the line was moved or is still claimed.

Between two checkouts, whoever sees the other cedes. So that not both do, the one whose request sorts first waits 0.75 s for the other. If that is slower still, both cede and the line stays in the cart. The clock can only cost a sale its line, and never sell one twice.

Three cases say `degraded` and cede nothing. A retry that has a rival cannot know whether its first attempt was answered. A line that was put back may have been in an answer. And a removal beside the checkout may have ended a merge's claim together with the line.

## Wrong guesses

- That to cede is to save a second record, since only what all of a request's records have is the request's. A hedged attempt could then cede a line that its twin had already sold, and the rival would answer as its only owner. A checkout now replaces its own record, and a rival counts any record that has the line.
- That any record which has a line is a rival. One whose line was put back would have kept it from being sold for five minutes. A record that the checkout had read before it wrote now only makes it degraded.
- That a merge could simply claim by item, and so never claim anew. A stopped one would then hold up every later merge of that key, and whoever finished it would take the next guest's lines.

## A guest that never rests

A merge claimed anew whenever its lines had changed, and gave its turn up to do so. After five reads it left later writes behind, and [miscounted](bug-edits-during-a-merge.md#what-is-left) if they were a decrement beside an add.
A claim that is saved in its turn now keeps the turn, so the guest's other writes in that data center wait for four more rounds at most. `EXPIRE NX` in another data center is right as it is: that add is concurrent with the merge, and counts as later.

## A renewal beside a login

A merge whose node died left a racing renewal unreviewed, and that [took the next add](bug-requests-race-with-a-merge.md#a-node-that-dies-as-it-empties-the-cart). We expected to need someone to repeat the review.
It took one line: a merge that empties the cart flags the lines that it moves, as a degraded removal does. A deadline that has not heard of a flag takes only the lines that it saw.

## Cost

Counted, and not timed. A checkout that gets a line makes one more read from a majority, which is one round trip between data centers. With `w=1` it also saves its record again. One that cedes makes one more write.

## Tests

`testing/sim/tests/traps/checkout_races.rs` runs the real errands, request by request, in 660 interleavings of a checkout with a merge and 192 of two checkouts.
