---
topic: Wrong answers
summary: "a merge took no turn."
---

# An add beside a login expired, and a checkout beside one sold a line twice

*2027-01-09. Status: fixed. What this entry leaves open was [closed later](../exclusive-checkouts.md).*

## How it showed

Independent testing by a model, of clients, raced pairs of requests with no fault. The search of merges found the last row.

| Beside a merge | Outcome |
|---|---|
| An add to the guest's cart | It expired with the emptied cart's deadline, 100 times of 120. Either order keeps it |
| A checkout of the guest's cart | The line was sold and also moved, 59 to 74 times of 120 |
| With `max`, the shopper's `HDEL` | She had 2 of the guest's 4 units. Either order leaves 0 or 4 |
| A second merge that names the line as `plain` | It counted twice, in 17 runs of 1,200 |

## Cause

A merge took no turn, so an edit could come between its last read and its writes. And it chooses its lines at its first read, so a later add kept the guest's row from ever being empty.

## Fix

- A merge holds both carts at their homes, from its last read until its write to each (`protocol/src/errands/holds.rs`). An edit that came before makes it claim anew. A later one is worked out again.
- A merge that moves all that its first read showed has emptied the cart as of that read. The review of its clearing drops the deadline, unless a line is left from when that was given. This needs no turn, so it holds across data centers.
  An add that gives its own deadline keeps it.
- The copy of a `plain` field supersedes the units that a sum would bring.

## Options

These were weighed on paper.

- **Hold the guest from the first read.** A hold lasts 0.45 s and ends with its first write, whereas a merge makes seven rounds and writes two claims. It would do nothing across data centers.
- **Hold only the guest.** Two opposite merges would each wait for the other's hold to lapse, and `max` would still race.
- **Drop only the deadline that the first read saw.** A renewal during the merge would then take an add that followed it.
- **Have a checkout pass over claimed lines.** A merge that is never retried would make them unsellable, and a checkout that read before the claim would still get them.

## Cost

Two round trips within the data center. Other writes to the two carts wait for about one round between data centers, or for 0.45 s if the merge's node dies. A merge waits up to 0.7 s a try for a home that has just died, and goes on without turns after four tries.

## A node that dies as it empties the cart

The review is a second round. If the merge's node died before it, an add that had raced with the merge stayed under the deadline. Reading the code found that.
The clearing now ends the deadlines of its last read itself (`after_a_login`, and the test `an_add_beside_a_login_does_not_expire_although_the_merges_node_fails`).
A renewal after that read is still left to the review, since no earlier write can name it (`an_add_beside_a_login_whose_node_fails_does_not_expire_with_a_renewal`, expected to fail).

## What is left

A checkout in another data center, or after a merge has stopped halfway, has [its own entry](checkout-gets-moving-lines.md). Degraded merges on different terms can leave a line in both carts, in 1 run of 500.

## Tests

`testing/sim/tests/traps/merge_races.rs` puts each rival before each step of the real merge.
