# An `EXPIRE` that answers 0 can still give a deadline

*2027-01-05. Status: open.*

## How it showed

In `features-under-faults 310115`, a cart had a second to live. A node that was cut off got `PEXPIRE 5000` for it, and answered 0 just after the heal. A read then showed the cart
as expired, and an `HSET` was saved to what seemed a new cart with no deadline. The renewal then surfaced and brought the old line back. Five seconds later both lines expired.

## Cause

The reply comes from the command's read, which was degraded and showed no cart. The write is made all the same, [so that no renewal is lost](bug-renewals-were-lost.md)
(`assigning`, in `crates/protocol/src/expiry/writing.rs`). So 0 means "I do not know", where Redis's means "nothing was set".

## Fix

None has been tried. After a degraded read the command could save the renewal and answer `-UNCONFIRMED`. A read that is not degraded can still miss a cart whose every copy is on fallbacks
out of reach, which no store can know of.

## Tests

`an_expire_that_answers_zero_gives_no_deadline`, which is expected to fail.
