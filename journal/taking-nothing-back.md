---
topic: Clients and operators
summary: "corrections guessed which came first, and a wrong guess lost a line. A merge now takes the tokens of the writes that it is to follow."
---

# A merge takes nothing back

*2027-01-09. Status: current. It replaces [corrections](correcting-merges.md), which release 0.3.0 (`4bbe52b0`) was the last to have.*

**Decision.** A write to the guest's cart that a merge did not see counts as later, and nothing ends a dot in the shopper's cart for it. A merge takes the tokens of the writes that it is to follow, and leaves behind what they ended.
This withdraws a promise: a removal that the merge missed used to be followed after the heal.

## The problem

[No store can tell](edits-after-a-merge.md#what-no-store-can-tell) a removal that a merge missed from one that came after it. Corrections guessed: by whether the cart was emptied, by whether a replica had the move, and last by wall clocks.
Each wrong guess took a saved line from a shopper, and each fix was one more rule. There were shadows, sparing, dates in 17 lanes, stubs, new units for what two corrections had taken, prolonged moves and a wait of 3 s.
With all of them, a removal through a node whose clock was a minute behind still took the line. An extra line is a nuisance that the shopper can see and remove. A lost one breaks the first promise.

## Options

| Option | Verdict |
|---|---|
| Corrections (`4bbe52b0`) | Usually right, and a wrong guess loses a line |
| Keep only a retry's correction, which sees both the claim and the edit | The first attempt may have been answered, with its last write out of the retry's sight. The edit is then a shop's tidying |
| No corrections, but leave each move open until the horizon, as before | The smallest change. But a node of 0.3.0 in the same cluster would correct it, and nothing else needs it |
| **End the guest's dots at once, and take tokens** | Chosen. Only the client knows that its edit came first, and a token is how it says so |

## What each design gets wrong

Nine real nodes on one busy machine, with a data center cut off six times in each of two runs of 60 s. A random search of clients ran its stories `login`, `later`, `terms` and `shop`, from the same two seeds for each build. The second build also carries receipts in its grafts, and has [exclusive checkouts](exclusive-checkouts.md).

| | Corrections (`4bbe52b0`) | None |
|---|--:|--:|
| Requests | 112,303 | 116,838 |
| Lost lines | 0 | 0 |
| A retried add that counted twice or came back, as findings | 13, of which 3 lasted | 1, in one answer |
| A guest's `plain` line that showed once the shopper's was removed with an older context | 0 | 1 |

Those stories never remove a line just before a login, and have right clocks. So they show neither what corrections lose nor what they save. Two stories that aim at that do:

| | Corrections | None |
|---|--:|--:|
| Lost: the shop removes a line after the login, beyond a cut, on a clock that is a minute behind | 10 of 10 | 0 of 10 |
| Extra: the guest removes a line before the login, beyond a cut, and the merge gets no token | None, by that release's tests | 10 of 10 |
| The same, with the token | It takes no tokens | 0 of 10 |

We do not know how often either happens in a real shop. The second is surely the commoner, and we accept it because the first breaks a promise that no client can work around.

## How it works

The merge's last write is now an ordinary clear, whose context has only the moved lines. So expiry needs no rule of its own for it. It also leaves the graft's dots dead in the guest's row, which is what closing a move did. That tells a node of 0.3.0 to take nothing back for any other move of those dots.

A token has its write's ended dots. The merge reads with the tokens, so it is degraded if it lacks one of those writes. Even then it leaves those dots behind. A lowering ends no dot, so only a read can follow that.

Moves that 0.3.0 has left open still hide their lines, and the first sweep closes them. Until then replicas spare the shopper's units as before, in case an old node's sweep comes first.

## Wrong guesses

- That a stopped merge and its retry leave the shopper at least what the guest has left. The model refuted it with a line that was lowered to -6, grafted, and then set to 3: the debt stays too, just as if the first merge had been answered.

## Tests

Each test of a correction became a pair: the line stays, and with the token the old answer holds (`without_and_with_tokens` in `causal/tests/split_merges.rs`, `without_and_with_the_token` in the simulator's `merges.rs`).
Where the edit follows a stopped attempt, no token can help, and the pair is of an attempt that stops before its graft and one that stops after it.

Eight planted bugs went with their rules: a merge that is never corrected, one corrected too soon, a move closed before the horizon, a clear, an expiry or an emptying that counts as a missed removal, a home that alone looks for a move, and a removal with no date.
