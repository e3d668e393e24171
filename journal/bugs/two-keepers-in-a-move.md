---
topic: Wrong answers
summary: "the former keeper hands its turns over."
---

# Two checkouts both got the cart as its owner changed

*2027-01-09. Status: fixed, from level 12.*

Found by independent testing by models, of the core, of the Redis port, and of a record of clients' requests.

## How it showed

With no fault, 19 of 19,454 carts were checked out twice over eight joins and eight leaves. Two pops got one element, and two `INCR`s one number.

## Cause

Each entry chose the keeper by its own ring, and rings differ while the news spreads. The old keeper let every edit through once it was no owner. The new one gave turns at once, from a copy that lacked those.

## Fix

`serve/keepers.rs` has the rules. A home turns back a write that wrongly takes it for the keeper. An entry uses a new keeper only after each former one has said that it has stopped and its writes are saved.
An edit whose read began before that reads again. A write that is with the former keeper stays there.

## Options

Only the first was built.

- **Each entry asks the former keeper.** It compares times on its own clock alone.
- **The new keeper asks, once.** It must then know whether an edit's read began before the answer, which takes a bound on the time in transit.
- **The new keeper fetches each key's copy.** That needs all of the copy's receipts too.

## Cost

For 30 s after a keeper changes, each node's first Redis write or `take` in that partition takes a local round trip more, and an edit a second read. While two nodes' rings differ, a write waits for up to 0.7 s
and its read for up to 0.4 s. It then goes out of turn, and is counted. So is every write in those 30 s whose former keeper is silent.

## Wrong guesses

That the first three rules were enough. The stories passed, and real processes still gave 14 of 4,586 answers twice. An entry that had heard of the new ring no longer waited 0.4 s for the old keeper, and sent the delta on,
with no claim, after 50 ms.

## What is left

Founders of a large cluster hand nothing over. A command on several keys can fail if a keeper changes between its holds and its writes.

## Tests

`testing/sim/tests/traps/turns/handover.rs`, with the planted bug `a-former-keeper-gives-turns`. No story is known to need the former keeper's wait for its unsaved writes.
