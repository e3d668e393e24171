---
topic: Saved data is lost, or a node is stuck
summary: "it now waits until no member can hold a write that reads would miss."
---

# An export left out saved carts, and said that all matched

*2027-01-05. Status: fixed.*

## How it showed

Carts were saved in the east while it was cut off. An export through the west lacked them, exited with 0, and said that all of its keys matched the cluster.

## Cause

It trusted strict reads and listings, which ask only owners. A degraded write may be only on fallbacks, in reach or not.

## Fix

If no member holds hints or is moving out, and none that could be a fallback is away, an export goes ahead. Otherwise it asks for a round of settling: `protocol/src/background/settling.rs`. Each node syncs
once from every other owner of its partitions, hands its other rows once to each of their owners, and says whom it still waits for. A saved write is on W members. So if fewer than W are away, and the
others wait only for those, every owner that is here has every saved write. Fewer than R must be away too, so that they make no quorum if they come back. With more away, or after 20 s with no progress,
the export fails and names the members.

## Tests

`a_transfer_fails_while_saved_writes_may_be_out_of_reach`, `a_transfer_goes_on_without_one_member_and_misses_no_saved_write`, and the stories in `traps/settling.rs`, each with a planted bug.

## Cost

Two dead members stop every export until one is back or removed. `--allow-unsettled` gives the old behaviour, and the report then says that writes may be missing.
A round costs about as much as one of repair, at the same pace. There is a new order between nodes, and a token that may only read can ask for it. A member that does not know the order counts as away.

With one member away, what it alone has is missed: a write at `w=1`, or one whose other disk was lost before repair had copied it.

## Attempts that failed

The first fix waited until it had seen every member with no hints. Hints for a dead member never drain, so one dead member stopped every export, and among 600 one is always dead.

## Independent attack

That refusal was the finding, and the round replaced it. Merely to allow one absent member is not enough: without the syncs between owners, the test's export had 174 of 300 carts.

Twelve nodes were then tried under writes, with one dead, just after a cut in which 3,001 carts had been saved. Two exports at once each had all 8,001 carts. With a second node dead, an export failed and named both.

A second attack, on the round itself, found by reading no way for it to end too soon. But a read token could [keep it from ending](one-token-stalls-others.md), which has since been fixed.

## Lines that move

*2027-01-08.* A line that moved from a cart ahead of the listing to one behind it was in neither. The export still said that all keys matched, since it checked only those that it had.

| Option | Verdict |
|---|---|
| Repeat until two passes agree | Never ends on a live cluster |
| Take whatever the second pass shows | It has the same gap as the first |
| Unite the two passes line by line | Makes carts that nobody ever had, such as one with the lines from before a checkout and after it |
| **Take a key anew only if it is new or has gained something** | Chosen, and the only one built. Each record is still one strict read |

It is no snapshot. A line can be in both carts, or in neither if it moves twice, or if the cart that it leaves has also gained. Only a backup is a consistent cut.

## A cart that gains and loses, and a write that only a new owner has

*2027-01-09. Both were found by a model's review of the earlier fixes.*

A key that the second pass takes for a gain may have lost a line too. That now calls for the third pass, as a lower quantity did: `an_export_has_a_line_that_leaves_a_cart_which_gains_another`.
More passes would not help a line that moves twice, since a pass can see no change at all while it does: the manual said so, until [the third pass became unconditional](export-lacks-a-line-that-moves-twice.md).

An export [waited for no member that was moving in](moves-stop-scans.md). But that member votes in the partitions that it has got, and a write at `w=1` is full on it alone.
A round now also says whom a node has yet to sync from in such partitions, and an export waits for that. Where the newcomer has no vote it is a holder, so reads find its write. The cost is one more sync for each other owner.
The tests are `an_export_waits_for_a_new_owners_rows_though_not_for_its_move`, `a_new_owner_that_votes_is_unheard_until_its_write_has_been_fetched` and `a_new_owner_that_is_moving_in_need_not_be_heard_since_reads_find_its_write`. No real cluster has shown the miss.

Waiting for the newcomers' own syncs too was built, and undone. They queue behind the move, and an export then failed after 20 s. So two new owners that both vote could still make a read's quorum without a write at `w=1` that only the third had.

## Two new owners

*2027-01-09.* If its wait has passed over R newcomers or more, an export now hears every owner. Its listings wait for each owner that is answering, and leave no key out for being deleted on another. Its reads ask for N votes, and for fewer if that is refused.

| Option | Verdict |
|---|---|
| Have newcomers sync first where they vote | A partition can finish moving in during the export, from a walk that began before the write. No wait at the start covers that |
| Always hear every owner | Each read would wait for the farthest data center, and with one member dead each of its keys would be refused once |
| **Hear every owner only then** | Chosen, and the only one built. If a member dies during such an export, its keys are slow |

An export or import also skipped its round if no member held hints. With every owner up, a quorum could then miss a write at `w=1` too. It now skips the round only if members are away, so that reads hear all the rest, or so that no round could end. That costs half a second and one round.

The expected failure had demanded the wait. `an_export_has_the_writes_that_only_the_old_owner_beside_two_new_ones_has` demands the writes instead, on real processes. Without the fix its export lacked 18 of 40, and with it none.
Its first version passed without the fix. A node that finds its peers silent becomes a holder, whom every read asks, so the old owner must crash before it notices.
