---
topic: Saved data is lost, or a node is stuck
summary: "a time that looks like seconds is refused."
---

# A deadline in seconds deleted the cart

*2027-01-10. Status: fixed. Found by a model, in a trial of the manual as a shop.*

## How it showed

`PUT …/deadline` with tomorrow as `expires_at` in seconds answered 200, and the cart was gone.

## Cause

That is January 1970 in milliseconds, and a time that has passed deletes. Only `import` refused it.

## Fix

HTTP refuses any time before 1974 but 0 and 1, which programs use to say "at once". `PEXPIREAT` and `PXAT` refuse only a number that would still be to come as seconds. That is the one case in which Redis deletes a key that its user meant to keep, and every other answer stays as in Redis.

## Test

`a_deadline_in_seconds_is_refused_wherever_milliseconds_are_due`.
