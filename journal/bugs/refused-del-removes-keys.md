---
topic: Wrong answers
---

# A `DEL` of several keys said that it wrote nothing, and had removed some

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the Redis protocol, found it. In a data center that was cut off and had a node down, `DEL a b` answered `-CLUSTERDOWN_READ`, and `a` was gone.

## Cause

The first failure of any key was given as that of the command. It could also hide another key's `-UNCONFIRMED`.

## Fix

`Counting::total` in `api/src/redis/keys.rs` answers `-UNCONFIRMED` if one key failed and any was or may have been written. That also covers a node that stops in the middle of a `DEL`.

## Test

`a_del_says_that_it_wrote_nothing_only_if_no_key_was_written`.

## Cost

The answer is `-UNCONFIRMED` even if the keys that were written were all missing.
