---
topic: Clients and operators
summary: "it reads back and cedes what a rival has, with no lock and no clock. Why merges do not commit with a record first."
---

# A checkout's record is its claim

*2027-01-09. Status: current for merges and rivals. Retries, seals and how a checkout cedes were replaced when [attempts came to agree](agreed-checkouts.md).*

**Decision.** Merges keep their claims, and still graft before they end the guest's lines. A checkout saves its record on a majority, reads the cart back, and cedes any line that a merge or another checkout has.
A claim that may go ahead names its cart and terms, so that a checkout or the sweep can finish a merge that has stopped. The rules are in `protocol/src/errands/checkout.rs`.

## The problem

With no fault, [a checkout got lines that a merge was moving](bugs/checkout-gets-moving-lines.md) if either was slow, or the merge awaited its retry. Two checkouts in two data centers both got a line too.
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
- That a retry with no rival may answer as the line's only owner. Independent testing by a model stalled an attempt just as it ceded. Its rival gave way too, the retry sold the line, and the late write then returned it for a second clean sale (1 schedule of 600).
  A retry now saves a record of its own. The line still returns, but the next checkout says `degraded`. We did not let the late attempt adopt its twin's lines: what a request hides only ever shrinks, and that is why no answer can lack a line that is gone.
- That stories in which each request ends before the next begins would test the ceding. They passed, and three planted bugs went unnoticed: the rival's write had always reached the checkout's home, which turned the checkout back. The stories now also run with a home that is behind.

## Finishing a stopped merge

At first only a checkout did that. In 2,000 random runs of households, one ended with a unit twice: an attempt had stopped on the small side of a cut, and its retry on the large side had found nothing to move. An unsettled claim would also have kept the shopper's key for good.
So claims fall due after a minute, and the node that sweeps the cart runs the same errand as a client of itself (`coordinator/finishing.rs`). A second state machine for it would have repeated the merge's rules.
A minute is less than the five for which a checkout's record lasts, so a copy that the shopper has bought by then counts as delivered. If she has removed hers instead, the guest's stays, as after any retry.

On real nodes a merge the other way then showed a half-moved unit twice in one cart, for two seconds. It now first finishes the stopped one. Through a third cart that can still happen until the sweep comes.

## A guest that never rests

A merge claimed anew whenever its lines had changed, and gave its turn up to do so. After five reads it left later writes behind, and [miscounted](bugs/edits-during-a-merge.md#what-is-left) if they were a decrement beside an add.
A claim that is saved in its turn now keeps the turn, so the guest's other writes in that data center wait for four more rounds at most. `EXPIRE NX` in another data center is right as it is: that add is concurrent with the merge, and counts as later.

## A renewal beside a login

A merge whose node died left a racing renewal unreviewed, and that [took the next add](bugs/requests-race-with-a-merge.md#a-node-that-dies-as-it-empties-the-cart). We expected to need someone to repeat the review.
Instead a merge that empties the cart leaves a flag, as a degraded removal does. A deadline that has not heard of a flag takes only the lines that it saw.

We first flagged the moved lines. But a flag runs from the start of its lane, and a graft's dots need not. No later deadline could then list the flag, and each was lost with the lines that it had seen (`the_next_cart_after_a_login_keeps_its_deadline`).
The flag is now on a dot that only counts logins. The next cart's first `EXPIRE` pays a read for it.

## Cost

Counted, and not timed. A checkout that gets a line makes one more read from a majority, which is one round trip between data centers. With `w=1` it also saves its record again. One that cedes makes one more write.

## Tests

`testing/sim/tests/traps/checkout_races.rs` runs the real errands, request by request, in 660 interleavings of a checkout with a merge and 192 of two checkouts, each with and without a home that is behind.
