---
topic: Wrong answers
summary: "after a degraded read it now says `-UNCONFIRMED`."
---

# An `EXPIRE` that answers 0 can still give a deadline

*2027-01-05. Status: fixed.*

## How it showed

In `features-under-faults 310115`, a cart had a second to live. A node that was cut off got `PEXPIRE 5000` for it, and answered 0 just after the heal. A read then showed the cart
as expired, and an `HSET` was saved to what seemed a new cart with no deadline. The renewal then surfaced and brought the old line back. Five seconds later both lines expired.

## Cause

The reply comes from the command's read, which was degraded and showed no cart. The write is made all the same, [so that no renewal is lost](renewals-were-lost.md)
(`assigning`, in `crates/expiry/src/writing.rs`). So 0 means "I do not know", where Redis's means "nothing was set".

## Fix

After a degraded read the command saves the renewal, as before, and answers `-UNCONFIRMED` (`api/src/redis/draft.rs`). In a transaction that error takes the place of the 0, unless a later command creates the key, which drops the renewal.

A read that is not degraded can still miss a cart whose every copy is on fallbacks out of reach, which no store can know of. That `EXPIRE` answers 0, and renews the cart.

## Tests

`an_expire_that_cannot_see_its_cart_renews_it_and_does_not_answer_zero`. The harness's shoppers record this answer as saved, so the checker holds the store to the deadline.

## Cost

On the small side of a cut, every `EXPIRE` of a missing key gets an error, as after an `HDEL` of the last line. A client that then repeats a whole pipeline repeats its adds.

## Where stale answers are accepted

*2027-01-08.* [The shop workload](../shop-workload.md) met that error 233 times in a cut of 12 s, although a cut must refuse no write. After `CART.STALE ON` the answer is now 0, and the renewal is still saved.
It covers no line, so it neither gives a deadline nor shortens one. The 0 is therefore only stale, like that of `EXISTS` or the nil of `GETEX` on such a connection.

Two other options would have covered every connection:

- **Answer 0 and save nothing.** That loses the renewal of a cart that is out of sight.
- **Answer 0 if the read shows that the cart was emptied.** It may have been filled again beyond the cut, so a client that has not accepted stale answers would get one.

## Independent attack

The replies of transactions that expire, delete and refill a key were checked on paper. The only 0 that still gives a deadline is the one above, after a read that is not degraded.
