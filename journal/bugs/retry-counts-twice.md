---
topic: Wrong answers
summary: "dots no longer travel ahead of their records, and an owner catches up on records. Two narrow cases with lost disks are left."
---

# A retry counted twice, or brought a removed item back

*2027-01-05. Status: fixed in part.*

## How it showed

A write was retried with its idempotency key, and reached replicas that had the first attempt's dots and not its record. Reads, `strict` ones too, then
counted it twice, or showed it again after its removal. With no fault that lasted for a moment, if the attempts raced. On new owners it lasted until the
records arrived. If the only disk with the record was lost, it lasted for good.

## Cause

Dots travelled ahead of their idempotency records: in reads, read repair, catching up and moves. New owners voted without the records.

## Fix

A record is **unsettled** on a node until that node knows it to be on a majority of voting owners, and has merged the aliases that they found.

- A node lists its unsettled records by key, in memory (`store/unsettled.rs`). Whatever carries a row carries them. The receiver logs those whose dots are new to it, in the same batch as the dots.
- A read looks for records whose dots fewer than a majority of the owners has shown. It gives them to the owners, and merges the aliases that come back (`coordinator/read/sharing.rs`).
  If no majority confirms, the read is degraded. A page brings at most 16 records, and a replica that has more is read again for just those that matter.
- A degraded read gives its records to the replicas that have answered it, and [waits for their aliases](degraded-read-compares-few-records.md).
- A row waits for its records if it has over 8,192, or if the list has overflowed at 131,072. Reads that need those records are degraded.
- A new owner does not vote until its predecessor has delivered all its records. That is so even if only one owner changes, since owners can change one after another.

"Unsettled" ends at a majority, and not when the record leaves the log. Otherwise an owner that is down would fill the list, and degrade the reads of healthy carts.

**After a lost disk.** A record that was safe on two owners of three was on one, once the other had been wiped or rolled back and had caught up on rows alone. A retry on the other two then met no twin.
Now an owner keeps such a record **dormant**, filed under the owner that lacks it (`store/dormant.rs`). So does a voter that first gets a record by delivery. When any other node catches up on the partition, the
dormant records are delivered to every owner, and the log is sent to that node again. It does not vote until it has them. Nothing has to tell an old disk from a restart, and the owner that was away is sent nothing more at its rejoin.

**After two lost disks.** A record that was on every owner is dormant on none, so two wipes left it on one. Now an owner that has yet to move into a partition says so when it syncs. If its name has had
another disk, or it has no predecessor among the members, or one that has had another disk, each other owner **refills** it: it sends every record of the partition, page by page from its table. The owner does not vote until it has them.
A refill goes on through changes of ring, and begins again if the owner restarts. An ordinary join needs none, since the predecessor hands its records on.

**After a degraded read.** Such a read cannot take a record to a majority, so a removal that built on it ended dots on nodes that never got their record. The retry's copy then stayed, for good if that disk was lost.
Now the context of a degraded read carries the unsettled records of what it shows, and an edit that ends their dots takes them to its replicas.

**What is left.** Both cases need a lost disk.

- An old or salvaged disk is not refilled. After two such losses a record is on one owner. The retry's record still goes to every owner,
  and reads count both until it has. An old disk looks like any other, so a cure would fetch hours of records at every start.
- A replica shows a read only sixteen records, and a context holds a kilobyte of them. A removal of a further attempt can still end dots on nodes that never get their record, and the history checker still allows for that.

No store with bounded contexts can cure the second. Let a node that is cut off take k keyed adds, show them to a read, and lose its disk. The context is then all that is left of them. After the shopper has cleared
the cart with it, an add must vanish if its key was among the k, and must stay if it was not. So the context must tell every set of k keys from every other, and grows with k. Whatever its bound, the node would have to
refuse the next add or the read, or the cluster the removal. But a write must be saved on any W nodes, and a degraded read must show what they hold. A larger bound would only move the line.

## Tests

`traps/sharing.rs` has the stories, of which these failed before:

- `a_retry_does_not_bring_back_a_removed_item_when_the_disk_with_the_first_record_is_lost`
- `a_strict_read_does_not_count_a_retry_twice_on_new_owners`
- `a_strict_read_does_not_count_attempts_that_race_twice`

`traps/lost_records.rs` has those of lost disks, such as `a_strict_read_does_not_count_a_retry_twice_after_a_wipe` and `a_strict_read_does_not_count_a_retry_twice_after_two_wipes`.
The history checker now excuses a second copy only after two losses. Its histories do not tell a wipe from a salvage.

`idempotency/read_model.rs` finds no wrong read in 3.6 million states, and finds one if any of five rules is dropped. It was written after the code. The history checker now allows no second copy in a
read that is not degraded. What is left has two tests that are expected to fail, which [the known defects](../receipts.md#what-remains) name.

On real nodes, none of 22,528 strict reads counted a retry twice while three mirrors joined.

## Cost

A read that races a keyed write takes a second round trip, and a third on a cart with over 16 such writes in flight. A new owner votes later, by the time that its predecessor's records take:
up to half an hour for a busy node, by arithmetic. A partition with two or three new owners has only degraded reads meanwhile. A node reads its log of undelivered records when it starts.

While an owner is away, the others write each keyed write's record twice, and keep both copies as long. If one of them restarts within those hours, it votes only once those records have been delivered.
A wiped or replaced node, and the heirs of a removed one, are sent the last three to six hours of their partitions' records by both other owners, at the pace of background work. They give only degraded answers
until then, which by the same arithmetic can be an hour on a busy node. `cartwheel_records_refilled_total` counts those records.
The context of a degraded read is about 60 characters longer for each record, up to 1,400.

## Attempts that failed

- **Counting any owner toward the majority.** In seed 268 a record was settled by a new owner that had yet to get its predecessor's, and so met no twin. Only voters count now.
- **Refilling only while the log was idle.** A hot cart's log never is, so the wiped owner never voted. A refill now has a chunk of its own under way.
- **Replying to the second round after an fsync.** With slow disks everywhere, read p99 went from 25 to 857 ms. An owner now replies from memory, as it does to the first round.

## Independent attack

- **A very hot cart.** At 5,000 keyed adds a second, its records passed 8,192 for a second or two while a wiped owner came back, and the owner then caught up
  (`an_owner_catches_up_on_a_very_hot_cart_with_keyed_writes`). A load of rows that includes such a cart waits as a whole meanwhile.
- **Moves that sent twice what changed owner** were not caused by the later votes, but [by marks](marks-in-every-sync.md).
- **A record that a read had shared was not kept dormant**, and its delivery then found it known. One wipe left it on one owner, and a strict read counted the retry twice
  (`a_record_that_a_read_has_shared_outlives_the_disk_that_it_came_from`). A voter now keeps those dormant too. It cannot tell which owner lacks them, so any owner that catches up wakes them,
  even one that is back from an outage.
- **Contexts and cursors from clients**, by reading the code. Records are under the context's signature. A cursor is not signed, but a forged one only leaves versions out of its own page and of that page's context.
- **A predecessor that was wiped during the move** was still counted on, and after two of those a strict read counted a retry twice (`a_strict_read_does_not_count_a_retry_twice_after_two_predecessors_are_wiped`).
  Its successor is now refilled. The member list does not say when a disk was lost, so that costs a refill for every move from a name that has ever lost one.
- **Refills under steady keyed load**, on nine simulated nodes, all ended: after one, two and three wipes at once, restarts of an owner that was sending, and a removal, alone, beside joins, or with another owner down.
  A removal alone degraded no read. With another owner down, reads were degraded until that was back. Large clusters were not tried.
