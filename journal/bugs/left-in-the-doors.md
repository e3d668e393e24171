---
topic: Wrong answers
---

# Five bugs that were given tests, and no fix

*2027-01-09. Status: partly open. The stale count and the commands on two connections are [no bugs](../proofs.md).*

Each was found by independent testing or review by a model, and each test is expected to fail. The cures below were worked out against the code. Only that for the deadline was built.

## A reused key with another lifetime

*Fixed since, by [saving both as one write](../expires-in-as-one-write.md).*

`an_idempotency_key_that_is_reused_with_another_lifetime_is_refused` gets 200. A key's fingerprint covers the changes and the context, but not `expires_in`.

Attempts are twins only if their fingerprints are equal. With the lifetime in it, a right retry that straddles the upgrade would be refused, or count twice if it met no record. Trying the old fingerprint after a refusal cures only the first.
A tag beside the fingerprint would be sound, but changes how receipts are stored, sent and put in contexts. Today the changes count once, and `expires_at` says what holds.

## A stale count

In `a_removal_counts_no_line_that_only_an_old_disk_still_has`, two `HDEL`s of one line both answer 1. No node in reach has the first, so none can know the true count.
Refusing the second would [refuse a write with W nodes in reach](../../docs/redis.md), and nil is no answer that `HDEL` or `DEL` has in Redis. `hdel_is_saved_in_an_outage_after_the_local_owner_has_restarted` forbids both.

## A cart that both sides began

The other side begins the cart after the deadline was given. Its lines have a later birth, and so had all that joined them, until [those took the deadline's](../carts-that-meet.md).
A cart that is begun after a checkout has a later birth too, and that is what spares it. We built a deadline that takes every later birth while a line that it saw is live. Nine of expiry's tests then failed, most for a lost add, as `an_add_whose_nodes_know_of_a_checkout_takes_no_earlier_deadline` did. A line that stays is the lesser harm.

## A full cart of decrements

`the_export_of_a_cart_that_decrements_have_filled_can_be_imported` is refused, and the key stays as it was. A decrement takes no room, but HTTP can write a number below 1 only as a value.
Storing such values as decrements would make two concurrent sets add up. Counting no digits would change every cart's limit. A new change for HTTP would do, but an old node would refuse it after the import had cleared the cart.

## Commands on two connections

In `commands_that_are_not_awaited_keep_their_order_across_two_nodes`, the first command is still unread in a paused node's socket when the second reaches another node. Nothing in the second says that there is a first.
The new node could wait until the old one has read all its sockets. That would stop a moved key's commands while that node is down, and miss a command that is still on its way.
