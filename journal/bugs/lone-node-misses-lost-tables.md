---
topic: Wrong answers
summary: "a salvage knows which tables there should be, and a new owner does not catch up from holes."
---

# A lone node still hid its holes

*2027-01-06. Status: replaced by [a rule for every N](../holes.md). This fixed it for N = 1, with one case [left](#what-is-left), and [lesser ones](#the-attack-on-this-fix). Found by a separate check of [the last fix](lone-node-hides-its-holes.md).*

## How it showed

Strict reads showed saved carts as empty on a node with no other owner. In the first three cases its backup passed for complete too.

- Several tables were missing, and the operator put back the one that the node named: 200 of 300 carts.
- A table was missing together with the manifest or `CURRENT`: 200 of 300.
- The engine's whole folder was missing, and `identity` was not: all 300.
- While the node rightly refused reads, a second one joined and took over partitions: 112 of the 200 lost carts.

## Cause

A salvage learned of a missing table only from RocksDB's complaint, which names one table or none. A missing folder passed for a new disk. And a node with holes answered a new owner's sync like any other.

## Fix

The engine keeps an inventory of its tables, which it writes after each flush, before the log lets go of those commits. A salvage believes the manifest if that opens and reaches as far as the tables do.
Otherwise every table in the inventory that is not there is a flaw. If the inventory cannot be read either, that is a flaw itself. A node that has lost only its manifest still serves.

A new data directory gets its engine before its identity. So one that has an identity and no engine has lost it, and is salvaged.

A node with holes answers no sync for catching up, so the new owner does not vote until the files are back or are given up.

## Tests

`every_missing_table_is_waited_for_whatever_else_is_gone`, `a_missing_folder_is_not_taken_for_a_new_disk` and, on real processes, `a_new_sole_owner_does_not_vote_with_what_a_node_with_holes_gave_it`.
`no_table_is_missed_when_compactions_are_all_that_removed_any` guards against false alarms.

## Cost

- Each flush writes and syncs one more small file. Old disks are readable, and get an inventory when they are opened.
- The inventory lags behind a compaction until the next flush, step of the scrub or clean stop. A lone node that crashes then and also loses its manifest refuses reads until an operator acts, though it has lost nothing.
  So does one that loses the manifest before this build has ever opened its disk.
- With N = 1, any node that must catch up with a node that has holes waits until they are gone.

## What is left

With N of 2 or more, a node that was the last owner stops refusing when a second owner joins, since it goes by the number of owners that there are now. `a_second_owner_does_not_hide_the_holes_of_the_first` shows it.
Refusing syncs does not help there, because by then it no longer knows that it has holes.

It would have to remember that it was alone at the salvage. That was not built: a salvage can lose the member list, so a node of a large cluster could wrongly believe it, and would
then keep the other owners from catching up until an operator acts.

## The attack on this fix

A separate check tried 175 kill points, 330 random damages, and 44 faults with N = 3, and got no wrong answer on a supported path. There were four finds, all on a lone node. Two are fixed:

- **A kill while an original was being deleted** left half of it, which passed for one that lacks tables, so reads were refused. It is now renamed to `db-*.deleted` first, and the next start clears that away.
  That costs one rename and one sync. The test is `an_original_loses_its_name_before_any_of_its_files`.
- **A sound copy of a table cleared nothing** if the damage had spared every data block, since only more data counted as a gain. A table that has become whole now counts too.
  The test is `a_sound_copy_clears_a_table_that_had_lost_only_its_end`.

Two are [open](../../docs/known-issues.md#a-lone-node-can-refuse-reads-with-nothing-lost), and no fix was built for either:

- **After a downgrade, a stale inventory hides a lost table**: 39 of 220 carts read as empty. That is new with this fix, which stopped going by RocksDB's complaint. But a manifest that was cut short can name tables that were compacted
  away, so believing the complaint again would raise false alarms on supported paths. The better fix is to store the last commit in the inventory, and to distrust one that is behind.
- **An earlier build that was killed in its first start** leaves an identity and no engine, and reads are refused. A node that has lost its engine can look just the same, and refusing is the safe mistake.
