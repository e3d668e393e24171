---
topic: Carts and causality
summary: "the receipt covers the deadline, so a retry need not guess whether it was given."
---

# `expires_in` is saved in the same delta as its write

*2027-01-09. Status: current.*

**Decision.** The coordinator reads the cart for at most 0.7 s, and then saves the changes and the deadline as one delta. The write's receipt covers the deadline's dot, and a
retry that finds that receipt saves the stored deadlines again. Until `upgrade finish`, a keyed write still saves its deadline apart.

## The problem

The deadline was a second write, which no receipt covered. A `RENAME` [could come between the two](bugs/rename-splits-expires-in.md). And a retry had to guess from stamps whether its
first attempt had got as far as the deadline. That guess was patched seven times, and was still wrong [for a removal or a line that had gone](bugs/retry-renews-the-next-cart.md), and
[beside a void renewal](bugs/retry-shortens-a-void-renewal.md). Five tests were expected to fail. All five now pass unchanged.

## Options

We built only the choices in bold.

| Question | Option | Verdict |
|---|---|---|
| Who works out the deadline | The home, with no read, as for `HINCRBY` and `EXPIRE` | It cannot shorten one, and a stand-in would renew again for a retry |
| | The HTTP handler, from a read | The write's wait for silent members would begin only after the read, so in a new cut it would miss 2 s. The simulator could not test it |
| | **The coordinator's look** | The handler must still see that its client is there after the read, so the write carries a function that asks |
| One plan or two | One plan, with the look's deadlines put into the client's context | An old context may name a deadline that has since passed, and replacing that would revive its lines |
| | **Two deltas, merged** | The changes mean just what they would alone. The deadline's half must itself drop the old deadline of a cart that is emptied |
| Where the lifetime goes | Into the fingerprint | An attempt from before the upgrade would be no twin of its retry |
| | A second receipt | A write that is sent back for a check of its size would leave a gap for good, each time |
| | A new field of the receipt | That form is in four messages, on disk and in contexts |
| | **The top two bytes of the allocation's timestamp** | No form changes. The mark is the lifetime modulo 65,521, so near lifetimes never share one |
| Finding the receipt | Among those that a read fetches anyway | Those are the ones that some copy lacks. The usual retry follows a crash, when both copies have it and the stand-in does not |
| | **The read names the idempotency key** | One more form of `Ask`, and no further round |
| If only the home has it | Read again | The read may never reach that home |
| | **The home sends its deadlines with the dots** | A home with the receipt and not the deadline gives new dots, and the attempts are twins |
| Turns | Always | Every add to a hot cart would be saved alone |
| | Never | Of two racing first adds, the one without `expires_in` can miss the deadline |
| | **Only if the look shows no line that stays** | |

Three nodes with round trips of 12 to 28 ms, on three cores of a busy machine. These are single runs: medians of 40 writes, and 3,000 adds to one cart from 64 threads of Python, which is the limit there.

| | 0.3.0 | Now |
|---|--:|--:|
| An add to a new cart, plain; keyed | 79; 79 ms | 47; 51 ms |
| To a cart that has a deadline | 64; 66 ms | 50; 49 ms |
| One hot cart, adds a second | 616; 595 | 772; 712 |

## Wrong guesses

- **That an overtaken write may as well keep its turn.** All 64 first adds of the hot cart found it empty, and were saved one by one: the slowest took 591 ms, against 142 ms before.
  A hot cart that is often cleared would have queued without end. A write that no longer needs its turn now lets go of the key.
- **That a retry through a lagging owner tests the search for receipts.** The planted bug was missed, since a read repairs its own node's copy at once. The story now enters through a neighbour.
- **That two stories were checking disks.** The simulator's ledger has only the keys of recorded requests, so one passed on empty rows. The other's failure showed it.

## What it costs

- If the look fails, as behind links of over 0.5 s or in an overload, the deadline replaces none that it has missed. It can then only lengthen the cart's life, and the answer says `degraded`. The second write used to wait.
- A receipt with no mark may be from before the upgrade. So a request that adds `expires_in` to an earlier one's key is not refused: its deadline is saved apart, by the old guess. That code can go with level 12.
- A removal with no idempotency key has no receipt. If its lines are gone it may be a repeat, and so it only lengthens.
