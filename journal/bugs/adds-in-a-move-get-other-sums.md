---
topic: Wrong answers
summary: "seven causes, of which the first was a handover that did not wait for answers."
---

# Adds were told other sums as their key's owners changed

*2027-01-09. Status: fixed. Found by [the search of features](../searching-every-feature.md) in CI, at a load of over 100. A search in the simulator then found the other causes.*

## How it showed

As a key's owner began to leave, an `HINCRBY` of 2 on a new line answered 7. Two later commands had been told 5 and 7. `cartwheel_turns_lost_total` stayed still.

The stories of turns changed one owner at a time, so a fit replica always reported and no add had to read its line. The new search changes all three, keeps the moves from ending, and pauses nodes for moments.
In its first 300 seeds, 39 had a wrong answer that the metric missed, 51 more had one that it counted, and 98 had a nil.

## Causes and fixes

| Cause | Now |
|---|---|
| A keeper handed over once its writes were saved. An add that had yet to read its line then found the successor's writes, which its own keeper could not sift out | The keeper first asks each entry that has lately sent it an add whether all are answered. If it passes over a late one, it sifts no more once the others are done, and that entry counts a lost turn |
| A degraded edit goes round again for its dates. Coming after an add, it was taken for a later write, and sifted out | Nothing is sifted out that the home had at the add's turn. An entry says so if a delta's first round was with another keeper |
| With no owner fit to report, a later removal was undone, but nobody had the removed units any more. Five adds were each told 1 | A home that cannot report keeps the add's lines for 2 s. An edit's entry tells it the lines that it lacks. The sift puts both back |
| An add with no report that went round again was recounted from its second turn | From its first, like one with a report |
| A turn that was lost in a write's first round was counted only if the second lost one too | It is counted at once |
| An edit's dates counted as endings, so the sift gave up | They do not |
| When the other owners changed, a keeper sent them its writes by age and not by turn. If it was not fit to report, an add then missed the write before it. A second search, on slow machines, found that in one seed of 2,000 | Such a keeper adds its unfinished writes to the replicas' reports |

With the first fix alone, 41 of 480 seeds had a wrong answer that the metric missed, and with the second 29. With all, none of 4,000 has a wrong answer, and 7 have a nil, which the metric counts.

At first a keeper stopped sifting as soon as it passed over an entry. Independent testing by a model then got more doubled numbers than before, whenever an entry had left within 30 s.
`an_entry_that_has_gone_costs_the_others_no_turns_in_a_handover` shows that.

## Not built

**The successor sifts too.** It would have to remember every write since it took over, and the entry may not have heard of it.

**A keeper that is moving in makes every add an edit.** That needs no sift, but an add would take two rounds for as long as the move lasts.

## Cost

A handover takes one more local round trip if there has been an add in the last 30 s, and waits for any read of a line that is under way. An edit whose home lacked lines sends them, if they fit in a packet.
All of it needs level 12.

## A leaver's last add

On real nodes, 4 of 45,517 adds through 14 joins and 14 leaves shared a number with another. Each came through the leaver as its leave ended. Independent testing by a model found it.

**The cause.** A node that heard that a member had left dropped its channel's session with it (`Peers::forget`). But the leaver still serves its clients for a moment. The simulator shows two ways to a later sum, and real nodes show both delays:

| The keeper hears while the leaver's add | Then | Answered after |
|---|---|---|
| is being saved | The leaver sends the save again, after another add has had its turn | About 0.12 s |
| reads its line | The `Sift` never reaches the keeper, and is not sent again. At its deadline the add is answered with all that it read | 1.9 s |

The first guess was that a keeper sifts nothing for a node that is no member. That is wrong: an add that begins after the keeper has heard is sifted, and gets the right sum.
Sending the `Sift` again would mend only the second row.

**The fix.** A keeper keeps its session with a leaver until 2 s after that node last asked it for a turn (`serve/peers/parting.rs`). All else is forgotten at once, and the leaver's later states are ignored. Other nodes, and any node that hears of a removal, still hang up at once.
The cost is a session that may be probed for 2 s after its peer has exited.

**What is left.** If the key's keeper changes in that same moment, the handover passes over the leaver, as it does any entry that is gone. Only the leaver counts that lost turn, and its `/metrics` closes within 0.3 s.

On real nodes under load, the leaver lost 8 to 17 turns in each of 8 leaves before the fix, and none in 8 after it. Neither run doubled a number.
`an_add_that_is_under_way_as_its_nodes_leave_ends_is_told_its_own_sum` had a wrong sum at 9 of its 24 moments, and now has none, and no lost turn. Hanging up at once is a planted bug.

## Tests

`an_add_is_not_told_of_one_that_has_its_turn_with_the_next_keeper` is the first cause. `commands_take_turns_while_all_the_owners_of_their_key_change` is the search. The first four causes are planted bugs.
