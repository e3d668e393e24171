---
topic: Hangs, crashes and refusals
summary: "they now take their context from a restarted owner's disk."
---

# `HDEL` and `DEL` were refused for a whole outage

*2027-01-05. Status: fixed.*

## How it showed

In a data center that was cut off, `HDEL` and `DEL` failed until the heal once the key's owner there had restarted. Its disk had the cart, and adds were saved.

## Cause

A removal needs a read, and an owner that has not caught up answers none, since its disk may be old.

## Fix

An old disk is harmless as a context: whatever it shows was there before the removal. So a removal whose read is refused reads again, and takes any copy. It goes ahead if one came from an owner whose disk has
voted for that partition before, which replicas now say in their answers. The writes that a fallback or an empty disk happens to have are not enough, since "OK" would then lose a checkout.

No reply shows that disk's quantities. A positive `HINCRBY` in the same transaction is answered with nil. It had been answered from such a disk whenever its transaction had an `HSET`. A negative one still fails.

## Tests

- `hdel_is_saved_in_an_outage_after_the_local_owner_has_restarted`
- `a_disk_that_has_not_caught_up_says_what_to_remove_and_shows_no_quantity`

## Cost

- Such a removal takes 0.8 s, and a replica's answer to a read has one more byte.
- Its count is of what that disk had. It spares what the disk has missed, as it spares any write whose every copy is out of reach.
