---
topic: The network
summary: "the home checks and holds, and the commands still run at the entry."
---

# Edits take turns by a claim on their read

*2027-01-08. Status: current, but keys are [no longer crowded](keeping-turns.md).*

**Decision.** A Redis edit is still read and worked out at its entry. Its request for dots carries the hashes of the copies that it read. The key's owner in that data center lets one edit through at a time.
If its copy is none of those, it sends that copy and keeps the key held, and the entry works the edit out again with no new read. `serve/home/turns.rs` has the rule.

## The problem

Two commands for one key, 2 ms apart on one healthy node, gave what no order gives on Redis in 19 or 20 tries of 20. `SET XX` brought back an ordered cart, and two checkouts both got it.
Each read the cart, and then wrote.

## Options

Only the last was built. The others were reasoned about.

**Run the commands at the home.** This was the plan, and we moved them into a pure crate for it. But the door does much between a job's read and its write: it merges the connection's own writes, reserves memory for
replies, checks that the client is there, and yields during long matches. All of that would need a second form inside the protocol. And the plan's model numbers an edit before it runs. Real dots depend on what
the edit comes to, and must then wait for the witness, so the key would be held for that round trip anyway.

**Check only as the delta arrives**, with no holds. An edit that meets no other then costs nothing, and a paused entry delays nobody. But each loser has already taken dots. If it then writes nothing, as `SET NX` does,
they stay a gap. And a `DEL` of a cart with a stream of adds never wins.

**Check as dots are asked for, and hold until the delta comes.** A loser has taken no dots, and its second try cannot lose.

## What it costs

- An edit that meets no other: one hash of each differing copy, and no message.
- One that does: a local round trip more, and the home's row. It makes no second round to another data center, however long the line.
- The key is held for a round trip to the entry and one to the witness, or two and one after a loss. So a key takes about 1,000 edits a second on idle nodes, and far fewer on busy ones or with a witness in another data center. That is an estimate.
- A hold covers the whole key, not only the edit's fields. Every write of a shop renews the deadline, so fields would part few of them.

A job of `HINCRBY` and `EXPIRE` is an edit until deadlines need no read. So a shop's hottest carts become *crowded*: after one wait of 0.7 s, their edits are merged without turns until they have become few.
That is a departure from the promise, and `turns_lost` counts it. If it proves too common, let a home pass the turn among its own jobs without waiting for the witness.

## Evidence

`testing/sim/tests/traps/turns.rs` runs the real commands through every node of a data center, also while that is cut off, and searches for an order in which one Redis gives the same replies. It has 600 histories of twelve jobs.
The four scripts on real processes went from 19 or 20 wrong of 20 to none.

## Wrong guesses

That adds needed nothing. Adds that shared a delta were all told the last sum, so each is now told the sum without the later ones. And on a cut-off side, two stand-ins could confirm an add before
the home's own disk did. The entry then doubted the sum and read the line again, which showed later writes. The home's report now counts from when it has merged.
