---
topic: Saved data is lost, or a node is stuck
---

# `RENAME` and watched transactions raced with other commands

*2027-01-09. Status: fixed while commands take turns. What was left is now [finished](../finishing-transactions.md).*

## How it showed

Independent testing by a model, of the Redis protocol, found five cases. None needs a fault.

| Race | Outcome |
|---|---|
| Two `RENAME`s of one key, and an add after the first's answer | The add was in neither key, 21 times of 100 |
| `RENAME`, and a removal or checkout of the old key | Both succeeded, and the new key had what was removed |
| `RENAME`, and `SET XX KEEPTTL` of the old key | The old key stayed, with no deadline |
| A transaction on two watched keys, and a plain write | Only one key was written, 95 times of 200 |
| Two transactions that each watch the key which the other writes | Both succeeded |

## Cause

Each key took its turn by itself. `RENAME` copied one read of the old key and never looked again. A watched key was compared at its own turn, after others were written, and one that was not written had no turn.

## Fix

Both now read all their keys together, and then hold each at its home, in the order of their names (`api/src/redis/holds.rs`). They work from the copies that the homes send, write, and let go.
A hold is an edit that needs no dots and claims to have read no copy (`protocol/src/coordinator/hold.rs`). A home answers that as it does any edit that is overtaken, so no message has changed.

A hold lasts 0.45 s. A command that has used a third of that on getting its other keys lets go and tries again. After four tries in a line of over 0.7 s, `EXEC` answers nil and `RENAME` fails with nothing written.

A transaction holds the keys that it only writes, too. Otherwise two that each write what the other watches would wait for each other's hold to lapse, and both succeed.

## Wrong guess

That `Key` sorts alike on every node. It sorts by a hash that does not. Six clients through three nodes then waited for each other's holds to lapse: 4 transactions succeeded in 10 s, and one took 4.1 s.
Sorted by name, 124 did, and the longest took 0.08 s. The old order of writes had the same mistake.

## What the first fix broke or missed

Independent testing by a model, of this fix, found three cases.

- **A key that was only watched lost its guard when its hold lapsed**, in a pause or behind slow scripts. Holds that are half used, or have been through a pause, are now taken again before the first write, and any change gives nil.
  If one may have lapsed by the last write, those keys are read again, and a change gives `-UNCONFIRMED`. Of 40 pauses, 39 gave nil and one that. Test: `a_transaction_whose_holds_lapse_does_not_succeed_beside_its_rival`.
- **A client that closed left a move half made**, since the removal now went last and was dropped. The connection is now looked at once, after the reads and before the first write. Test: `a_move_applies_whole_or_not_at_all_whenever_its_client_closes`.
- **With the home down, even one node's transactions were not ordered**, since its gates had been deleted. They are back, for commands that find no home. Those read twice, and wait up to 3 s. Test: `one_node_orders_watched_transactions_while_their_home_is_down`.

## Tests

`a_second_rename_wipes_no_add_that_follows_the_first`, `a_rename_undoes_no_removal`, `a_watched_transaction_applies_whole_or_answers_nil_beside_a_plain_write`,
`of_two_transactions_that_each_write_what_the_other_watches_one_succeeds` and `transactions_through_different_nodes_do_not_wait_for_each_other`.

## Cost

- A round trip within the data center for each key. The second read of each written key is saved.
- Other writes to those keys wait until the command is done, or for 0.45 s if its node dies.
- With 60 clients renaming one cart among three keys without a break, 60 of 1,921 renames were refused. With six, none was.
- The keys of one such command must fit in 32 MiB together.

## What is left

A fault can make a hold lapse between the writes. If another write then changes a key, the command answers `-UNCONFIRMED`. Commands in two data centers take no turns, as before.
`a_rename_whose_node_is_paused_between_its_writes_undoes_no_removal` is expected to fail. A home cannot tell a paused node from a dead one, so a hold that never lapsed would stop a key's writes for good, and a longer one only needs a longer pause.
A record of the rest of the command, which others would finish, was not built: every read of those keys would have to wait for it.

## A client that closes between two keys

A transaction that watches nothing reads each key again for its write, and dropped a removal if the client had gone by then. Once another key has been written, it now makes that write from its rehearsal's read, which ended while the client was there. So it takes nothing that was added since.
`a_move_that_watches_nothing_is_finished_if_its_client_closes_between_its_keys` fails without that. It keeps up to 8 KiB for each key. A larger key, or commands that need their turn, are still dropped.

Independent testing of that fix by a model found two more ways, which were as old:

| Way | Now |
|---|---|
| A reset ended the connection's task, and its commands with it. That could also split a `RENAME`, or a transaction that watches | A broken connection waits up to 20 s for a command that has begun to write several keys. It starts no other, and a pause of the node ends the wait, so that nothing runs late |
| After a close during the rehearsal the add was made, as for any client that half closes, and no read was early enough for the removal | If any key's write would be dropped, the whole is refused before the first. At first this overlooked an add with an `EXPIRE` |
| A later command was dropped while a transaction that only adds made its second read, as testing of those fixes found | A key that only gains is finished from its rehearsal's read, however late that was |

`a_move_is_not_split_by_a_reset`, `a_transaction_that_only_adds_is_not_split_by_a_dropped_command_behind_it` and `a_transaction_whose_client_closes_before_its_first_write_is_made_only_if_it_only_adds` fail without these.
`a_move_that_reads_its_line_and_watches_nothing_is_not_split_by_a_close` is expected to fail. To finish that from an old read would apply a condition out of its turn.
