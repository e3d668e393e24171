---
topic: Wrong answers
---

# A line can outlive its cart's deadline

*2027-01-05. Status: fixed, and superseded by [stamps](../stamps.md).*

## How it showed

Only the first of these needed a fault.

1. A pen is added, with no read, on the small side of a cut and before the deadline. After the heal the rest of the cart has expired, and the pen stays.
2. A client reads a cart, and another adds a pen. The cart expires. Before it is destroyed, the first client clears it with its old context, and the pen is back.
3. A client removes the only line of an old context. The lines that were added since lose the deadline.
4. A deadline and its line race with a `DEL`, and outlive it. An add that makes no read then ends that deadline.
5. `SET … KEEPTTL` races with the key's first `EXPIRE`. That left 20 of 20 keys with no deadline.

## Cause

A write that makes no read says nothing true about when it was made, or under which deadline. Each of these left the same row as another history in which the line has to stay.
So no rule about rows could tell them apart, and [one that tried](deadline-from-before-a-delete.md#independent-attack) lost data.

## Fix

The coordinator makes the read that the client did not: a **look** ([`looking.rs`](../../crates/protocol/src/coordinator/looking.rs)). It never changes which lines a write
adds or removes. If it fails, or has not ended after 0.7 s, the write goes on as it did before.

- **A removal with a client's context looks first.** If the cart has expired since, the removal spares and pins that deadline, as one with a fresh context does (2). If a quorum shows a deadline and a line that will be left,
  the cart is not recorded as emptied, and what is left is sighted (3).
- **An add looks first if its issuer has a deadline that a delete has overtaken** (4). It then comes under that deadline, as a Redis write that is shown it does.
- **A write that too few owners have is looked for afterwards** (1). If the cart shows a deadline, a sighting gives the write the time of two clocks. That sighting counts only as the owners' notes do.
  One that also made the deadline count would expire the next cart of one that was emptied out of sight.
- **`KEEPTTL` that sees no deadline names the string that it replaces** (5), and takes any deadline that saw that string. Any other live string cancels this, since it may be a plain `SET`'s.
  The sweep drops the record once the horizon has passed it.

The records go in a write of their own, in the same batch. In the client's write they would change the dots that it needs, and a retry could not use those of its first attempt.

The context alone cannot say whether to look, since the deadline may be younger than it. So pongs say when some node last held a deadline, and a cluster that has had none for ten minutes makes no looks.

Working this out showed a way to lose a line. The time of an emptying merges to the latest, so emptying the *next* cart hid that the last had been emptied before its deadline, out of sight.
That deadline then took a later add. Writers who know of an expiry now keep their time apart: `emptying_the_next_cart_does_not_hide_that_the_last_was_emptied_in_time`.

## Tests

The stories in `testing/sim/tests/traps/looks.rs`, five with planted bugs; `a_change_keeps_a_first_deadline_that_was_given_at_the_same_time` and the two after it; and `only_keepttl_takes_a_deadline_that_its_read_could_not_see`.

The tests of 4 and 5 were rewritten. Each had built a row by hand that is also the row of a history in which the line must stay, so no fix could pass them. They now make the writes that a node makes, and ask for the same.

The history checker no longer lets a removal undo an expiry that was shown before it was sent, unless a fault was near or the removal was slow or degraded. Seeds from 4,500,000,000,000 on make such removals.

## Cost

- While any cart has a deadline, every removal or clear with a client's context takes a read first, on carts with no deadline too. That is one more round trip between data centers.
- In such a cluster each batch of degraded writes is followed by a read, and by a write if the cart has a deadline. At most 512 wait for that, and `cartwheel_looks_given_up_total` counts the rest.
- An add to a cart whose deadline has been overtaken takes two reads first.
- `KEEPTTL` on a string with no deadline leaves a record, which costs a sweep.
- A key that is emptied between its expiry and its sweep keeps about 14 bytes more. Pongs are up to 6 bytes longer. Sightings have a new form, and the old one is still read.

## Attempts that failed

A write under an overtaken deadline was first dated just before the emptying, as Redis's had been. If the deadline had been shortened out of sight and had passed, that took a write from after it (seed 4500000005645).
Both now keep their true time, and say which emptying they knew of: `a_write_under_a_deadline_which_raced_with_a_delete_is_not_taken_by_one_that_had_passed`.

## What is left

Each has a test that is expected to fail.

**A write whose look cannot see the deadline.** No fix covers all of this. A write must be saved on any W nodes, and those may share one machine, or stop as soon as they have answered. Its time is then the word of one clock at most,
which may be wrong. So an add from just before the deadline leaves the same disks as one from after it, which must stay. And a late removal leaves the same as one that emptied the cart in time, whose later lines must stay.
Where two clocks were in reach, dating every degraded write would narrow it. That would give every cart a record and a sweep for each outage, and was not tried.

**An add that loses a disk in an outage, and a removal on the small side of a cut.** See [below](#two-more-ways).

**`KEEPTTL` beside `SET … EX`.** That deadline saw only its own string. Taking any deadline that turns up would also take one that a plain `SET` had dropped.

**A deadline of an earlier version.** No fix is possible. Those versions wrote nothing with a removal or an add but its dots. Take a mug with a deadline, a removal of the mug whose context is older than the deadline, and
an add of a pen. Merging is commutative, so the disks are the same whichever of the last two came first. If the removal did, the cart was emptied, and the pen is promised to stay. So it must stay in both.

## Independent attack

It found that a look could [lose a saved add](late-clear-hides-an-emptying.md), by moving the time of a clear. Reading the rules found no such way with `KEEPTTL`, `SET` and `EXPIRE` in a race, with pins, or with one wrong clock.
5,120 seeds with deadlines and two runs of `features-under-faults` showed no wrong expiry.

The rewritten tests of 4 and 5 ask for all that the old ones did. The two fixes that have only unit tests were each undone, and its test failed.

## Two more ways

*2027-01-06. Found by a separate check of the core, on real processes.* In both, every write had the context of a read that showed the deadline.

### A cut, and then an empty disk: fixed for edits

One data center was cut off, and a line was set on the other side. The deadline passed unread, and one of the two owners came back empty. 24 of 60 carts never expired.
The write was not degraded, so nothing dated it. Only the two owners' notes placed it before the deadline, and a note is not repaired as a row is.

Now a write whose context shows a deadline is also dated if its coordinator knows that an owner is down. The date is in the row, so it is repaired. The same run then left 0 of 60. The test is
`an_edit_that_was_shown_the_deadline_expires_though_one_owner_was_away_and_another_lost_its_disk`, with a planted bug.

**Cost.** While an owner of its cart is down, each such edit is followed by a read and a write, which its client does not wait for. The row is about 40 bytes larger.
The storms have no deadlines, so for these figures every cart was treated as having one. That leaves records which the storms' check of answers rejects, so those runs measure only traffic.
The figures are the packets in the worst window of 5 s, against those before the fault, and a storm's limit is 2.

| What is dated while an owner is down | A machine's power cut, 60 nodes | A data center cut off, 210 nodes |
|---|---|---|
| Only degraded writes, as before | 1.15 | 1.48 |
| Also edits with a context (kept) | 1.21 | 1.56 |
| Every write (not kept) | 1.32 | 1.85 |

The last doubles the bytes for as long as a data center is away, and leaves little room under the limit, only to delete data sooner. So a plain add is still not dated:
`an_add_expires_though_one_owner_was_away_and_another_lost_its_disk` is expected to fail.

### A removal on the small side of a cut: open

A shopper read a mug, and with that one context set a pen and removed the mug. The pen stayed, in 30 of 30 carts. As far as its context knows, the removal empties the cart. Its look sees the pen, but is degraded, and so is not believed.

Believing it cured that, and lost a saved add. A cart has a mug and a pen, and the large side removes the pen. The small side then removes the mug and adds a hat. The cart was truly empty in between, so the hat has no deadline.
But the look still shows the pen, and put the hat under the deadline. No emptying's time protects it, because neither side knew that it had emptied the cart.
Believing the look only for writes that add nothing failed too: a repeat of the removal, after the add, took the hat. The small side cannot tell a pen that is there from one that was removed out of sight, so the data stays.

`a_degraded_look_that_shows_a_removed_line_puts_no_later_add_under_the_deadline` guards against both attempts.
`removing_the_only_line_of_a_context_on_the_small_side_leaves_the_deadline_over_a_later_line` is expected to fail.
