---
topic: Wrong answers
---

# The feed's last word on a cart was a wrong or an earlier end

*2027-01-09. Status: fixed. [A later design](feed-guessed-how-a-cart-ended.md) has replaced this fix, and cured what it left.*

Found by independent testing by a model: of carts (1, 2), of a record of clients' requests (3), and of the clients (4).

| | How it showed | Cause |
|---|---|---|
| 1 | Once a key had expired, 27 of 27 later checkouts came as `expiry` | The test for a new mark of expiry took any new dead dot for one |
| 2 | A checkout came as the `expiry` of the earlier cart, if that was not yet destroyed: 12 of 12 | Any row that stored hidden lines counted as expired, with all of them |
| 3 | An owner that came back gave its old `expiry` after the checkout: 20 of 20 | The cause came from whichever entry was on the page |
| 4 | A deadline or a `take` for a missing key gave `delete` | Any change to an empty row counted as emptying it |

## The fix

An end is judged by the lines that the change ended: an expiry has only the lines of the last deadline that passed.
Each end carries the dots that its copy had seen. A page gives it only if the read finds no dot beyond those that is a line, or may have been.

A dead dot does not say whether it was a line or a record, such as a second lapse or the deadline of a missing key. So a copy files a remark when it gets such a dot after an expiry, and adds it to the entry when it answers.

## What was rejected

- Telling a later checkout by the shadows that an emptying leaves: only hashes have those, and merges leave none.
- Listing the expiry again at its destruction, as before: a new owner cannot know that a checkout came between.
- Ordering ends by clocks: an owner that catches up lists old ends at new times.

## Cost

A delete's entry now has the row's dots, some tens of bytes. Each expiry in an answer costs two short scans. An old `delete` is told from a new one only at `V12`.

## What is left

A line that is destroyed before it has reached a copy is missing from that copy's expiry. The sweep would have to repair the copies before it destroys them. That was not tried.

## Tests

`crates/protocol/src/store/feed/stories.rs`. Seven of its stories fail with the old rule.
