---
topic: Testing
summary: "each trigger of the known issues against its argument, and two that the arguments did not cover."
---

# What no store can do: the proofs

*2027-01-09. Status: current. The arguments are a model's, on paper. The tests show only that Cartwheel behaves as they predict.*

**Decision.** A known issue moves to [the page of what no store can do](../docs/impossible.md) only with an argument for each of its triggers. Two triggers had none. One is fixed, and one stays a known issue.

## The problem

The known issues mixed bugs with things that nothing could cure, so the list could never be empty, and each round tried the same cases again.
But the label has been wrong [before](bugs/many-attempts-shown-from-memory.md), and it stops people from looking. So each entry's triggers were read one by one against its argument.

## What the proofs assume

1. **Writes.** Any W nodes that reach each other save a good write within 2 s.
2. **Reads.** With one data center of three silent, or any nodes that leave R owners and most of the cluster, a read is answered and is not degraded.
3. **Space.** A line, a context and a node's memory are bounded, however many writes there have been.
4. **Knowledge.** A node acts only on its memory, its disk, its files, its clock and the messages that it gets.

Most proofs give two runs in which a node gets the same inputs, and which ask for different answers. Where a proof needs more than these four, it says so.
A proof shows that some bound or window must exist. It does not show that ours is the best, and each says where ours is a choice.

## Reads

### Every copy is out of reach

Two nodes are cut off. In one run they save a write, which 1 demands. In the other they get none. The rest get the same inputs in both, and by 2 answer the second run's read in full. So they do in the first.

*Or was 2 s before.* The cut heals, and the two save the write before any packet has crossed. To them the cut goes on, so they cannot wait. A read on the other side, before their first packet arrives, is as above.
That gives a window of one crossing. Ours is longer by the time until a link is tried again, which is a choice between that window and traffic to dead nodes.

The readers may know from earlier that the silent nodes hold *some* degraded write. By 3 they cannot know for which keys, and to doubt all of them breaks 2 for a data center that is cut off twice.

### A link that is full

A link that delivers nothing gives its nodes the inputs of a cut, so the last proof applies. It needs 2 s of that, since the write may wait so long. We give up after 1.6 s, to leave time for saving it. [The longer argument](slow-or-cut.md#what-no-store-can-do) covers links that are only slow.

### Local reads

This assumes that a local read asks no other data center, which is what it is for. Take the machines that it does ask. In one run no time passes. In the other they are all suspended with their clocks, while the other data centers wait out any lease, as 1 demands, and save a removal.
Those machines have the same inputs in both. We ask two. To ask more only makes the suspension that defeats it larger, and asking all 200 of a data center is no local read.

## Writes

### An old decrement

A line rises *n* times on one side of a cut. Each rise adds two units and has a decrement, which comes before or after the next add: 2ⁿ histories. Take two that first differ at rise *i*. The other side read the line just after add *i*, and removes what it read.
If decrement *i* came before the next add, it saw only units that the removal takes, and so takes nothing. Otherwise it takes one. The removal is the same write in both, so the rows must differ. Some row then has *n* bits, against 3.

This assumes that a decrement takes only units that it saw, and that concurrent ones add up. That the bound is 32 is [a choice](views.md#without-the-bound): with 4,096, one read takes 16 ms.

### A stale count

An owner is down while a line is removed elsewhere, or while nothing happens. It returns, and reaches only a node that owns nothing. Its inputs are the same in both runs, and by 1 it saves an `HDEL`. One run asks for 0 and the other for 1.
This assumes that the answer is a number, as stock clients demand. An error would say that the write was not saved.

## Retries

### A retry brings back a removed item

A read shows *n* adds with idempotency keys, and every disk that has them is lost. Its client removes the line with that read's context. Then an add with some key arrives. If the key was among the *n*, it must do nothing, and otherwise it must count.
Only the context knows which, so it must tell every set of *n* keys from every other, against 3. If the disks are only beyond a split, the other side must answer as if they were lost.
That a context names sixteen is a choice, which keeps it short enough for a header.

The entry also had the trigger "W disks are lost", which this does not cover, as an independent check by a model found. One add is enough there: a context leaves out a receipt that is on two disks, and could name it.
That is no impossibility, but the limit of the first promise. A key is stored with its write, and lasts as long as that does. A retry is promised to count once through whatever is slow, down or cut off, and not through the loss of W disks.
Below that it holds. A read that is not degraded finds each key that it shows on two disks, or puts it in its context, or first stores it on the owners. So one lost disk never frees a retry, even if the attempt was on no other: `a_retry_does_not_bring_back_a_removed_item_when_the_disk_with_the_first_record_is_lost`.
To go further, every read of a cart with a recent keyed add would fetch those keys and carry them, and the proof above would still apply to the seventeenth.

### A retried checkout puts sold lines back

One attempt at a `take` gets a pen that only its side has. A second, beyond the split, gets nothing. In one run the first answer reached the shop, and the second is a proxy's repeat. In the other it was lost, and the shop has only the second.
Every node has the same inputs in both. One run asks that the pen is gone, and the other that it is in the cart, or else it is in no cart and no order. We keep the pen, under the id that the first answer gave it.

### Two checkouts get one line under two ids

This assumes that a checkout gives one id for each line, which a shop can make unique in its table of orders.

*An older add that one side lacks.* One side has adds *a* and *b*, and sells them as one line. The other has only *a* in one run, and only *b* in another. The first side's inputs are the same, so its id must equal that of *a* alone, and that of *b* alone.
But a side that sells *a*, and later *b*, must give those different ids, or the shop drops a real sale.

*An older add that has since been removed.* A line gets *n* keyed adds, and a removal's context can leave any of them as its oldest. A side that has only a resent copy of that one derives the id from its request. So the line must keep something of all *n* requests, against 3.
That only a line's first add has a name is a choice. Naming every add takes a keyed write to 55 bytes more than a plain one, for each replica, where a test allows 48. It would help only lines of up to three adds, since further stamps are joined. A search found this case once in 52,000 requests through cuts.

*Attempts on two sides of an even hour.* Each side sees one attempt at a keyed add to a cart that it knows nothing of, so its id depends only on the request and the time. Attempts up to two minutes apart must get the same id. By steps of two minutes, so must any two.
But a key may be used again once it is forgotten, for a new sale. So some two attempts within two minutes get different ids. We make that one boundary in two hours.

## Machines and members

### A memory snapshot

*The clock went back too.* The machine has the inputs that it had the first time, until a peer that remembers speaks. A write may be on it and one peer alone, and by 2 a read does not wait for that peer, which may be dead. A read at `r=1` waits for nobody.

*The clock ran on, for a short time or a long one.* Then it has the inputs of a pause, with that peer dead or slow, and 2 again forbids waiting. In both tests of this, nobody else has heard that peer.
Where somebody has, a store can do better, and after a pause of over 2 s [we do](reverts-with-the-witness.md#slow-witnesses). After a shorter one we wait only for the peers that were in reach, since busy machines have many such pauses. That is a choice.

*A write is repeated or refused.* A plain add lies unread in a socket at the snapshot. In one run it is then saved, and the machine is put back. In the other the machine only pauses. The add has no name, so its second making looks like another add.
Any store either makes it in both runs, and counts it twice in the first, or in neither. The tests' writes had been read before the snapshot, or came after it. A store that named and remembered every write could get those two right, at 95 bytes each for three hours. An idempotency key buys just that.

### A stranded edit

Reverted nodes save a set under the dot of a removed write. [It is mended](stranded-edits.md) if some node learns of the revert, and a copy with the replaced value meets one with the set.

*No copy has the replaced value any more.* Let the first run make *k* sets of one line and remove it, and the reverted run make set *p* again. A late copy of the first run's set must not count, and this one must. [That takes Ω(*k*) bits](bugs/revert-loses-a-write.md#why-no-fix-is-complete).

*The revert itself can be unknowable.* Let a node commit *k* times, and a peer hear of it all. In one history the node boots from a copy of its disk as of commit *p*. In the other it is reverted to just before *p*, makes that commit with fresh randomness, and crashes.
The peer tells them apart only by knowing the randomness of *p*, for every *p*, unless the two commits differ in a way that its rows still show.

*The rest is our choice.* That proof is about the revert, and not about the edit: a copy with the replaced value does show a difference. A store whose every removal ended all that its target had replaced could mend the edit with no sign of a revert.
Our checkouts, expiry and short contexts do not, so we wait for a sign, and these cases give none or come too late:

- No peer has pulled from the lost past, and either the peers that heard it or the reverted nodes have restarted. A store could note on disk what each message told it. `a_set_keeps_its_line_although_no_node_can_learn_of_its_revert` is this case.
- The reverted nodes restart before their logs pass the peer's cursor. And each such cart then changes again before the heal, or is not among their last 1,500 changes, or first meets a copy other than that peer's.
- The removal of the forgotten write reaches every copy of the edit as a bare delta, before any of them has met the replaced value.
- The node that numbered the edit never comes back to give its proof, or was at level 12 and has restarted.
- The copies meet over ten minutes before the sign or two hours after it, or a node has set 16,384 edits aside.
- A put replaced several versions, and the one that it names has gone too. Or a set has a later or concurrent one beside it that the other copy has not seen, and that may be what replaced the value.

### A removed edit that looks stranded

The hypervisor gives no sign. Two nodes that are cut off save *k* edits of one line, each in the place of the last, and draw fresh randomness *r*(1) to *r*(*k*). Each edit is read, and then removed through other nodes, of which the two hear nothing. Those may keep any older value of the line.
Now put the two back, clocks included, to just after edit *p*. Or put them back to just before it, and let the shop send it again, for which they draw *r*′(*p*). The line must end empty in the first history, and have the new edit in the second.

The two nodes' states differ only in that draw. All other nodes have had the same inputs, so they have the same proof of a revert and the same old value. They must therefore tell *r*(*p*) from a fresh draw, for every *p*, [which takes Ω(*k*) bits](bugs/revert-loses-a-write.md#why-no-fix-is-complete).
So a store that never brings the removed edit back loses the new one. Where a copy still has the replaced value, we keep the line.

The two stories that begin with `reverted_around_a_deleted_put` are these histories, and one checks that every disk has the same row in both.

*The rest is our choice.* A store could keep the hashes of its last few removed edits. And if a node that was not put back heard from the two between the edit and the snapshot, the second history needs a further revert, which nobody noticed.
A store could call that unlikely, and revive no such edit. Ours [cannot date an edit against a peer's cursor](stranded-edits.md#a-removed-edit-can-come-back).

### A disk from when its node was alone

With that disk, no other seed and no message, the node has the inputs that it had as a cluster of one, which answers reads. Its note of W is no help: it has that too in a cluster of one that was restored from a backup.

### The old quorums

With no note, and an old or empty disk, a node that reaches no wiser member has the inputs that it would have in a cluster that never grew. There, 1 has it save at the old W.
With the note and every seed on an old disk, it has the inputs of a cluster that was restored from before it grew.

## Refuted: reads beside the note of W

The entry on old quorums ended "On the old disk it can answer stale reads even so", that is, with the note. But a node that has the note, and has not heard all its seeds, does *not* see what a cluster that never grew sees. It already used the noted W for writes.

Two of three founders were put on old disks and cut off. A strict read through them showed a removed pen. Reads are now degraded while the note is ahead of the member list.
The cost is that a cluster which is restored from before its growth has no strict or Redis reads until every seed has answered.
`two_nodes_on_disks_from_before_w_rose_give_no_stale_strict_read` fails without it, and has a planted bug.

## Not proved: holders whose disks have failed

The entry on copies out of reach also listed [a holder that is in reach with a failed disk](bugs/reads-pass-over-failed-holders.md). That node is not silent, and knows which partitions it held, so the runs can be told apart.
A store could call their reads degraded. One failed disk would then stop those strict and Redis reads until it is mended, or until its node is stopped, which would make them miss the write again. That is a trade-off and no proof. The bug has since been fixed without that cost, by having the holder name the nodes with the other copies.

## Right as they are

These need no proof. Each entry asked for something that the manual never promised, and its test now demands what the manual says.

| Entry | The manual says | Test |
|---|---|---|
| Commands that are not awaited swap places | Commands keep their order only on one connection, as on Redis | `commands_that_are_not_awaited_keep_their_order_only_on_one_connection` |
| A delete that sees nothing drops no deadline | A delete that finds nothing changes nothing | `a_delete_that_finds_nothing_leaves_a_deadline_that_it_could_not_see` |
| A degraded read leaves out an owner | It leaves out one that falls silent before its copy is checked for retries | `a_read_that_gives_up_its_second_round_finds_the_twins_of_the_records_that_it_has`, which already demanded exactly that of the same story |
| An add to text never shows | It stays beside the text, where only HTTP lists it | `an_add_whose_owner_has_missed_text_or_a_type_is_kept_beside_it`, `an_add_with_an_idempotency_key_is_kept_once_beside_text_that_its_home_has_missed` |
| The feed ends with an earlier cart's expiry | Of two ends that did not see each other, either may come last | `an_expiry_can_be_told_after_a_checkout_beyond_a_split_that_never_heard_of_it` |
| A pause splits a rename | After `-UNCONFIRMED`, read the keys | `a_rename_that_a_pause_lets_another_write_into_is_finished_and_says_unconfirmed` |

## Wrong guess

That a verdict on an entry covers the entry. Entries had gathered triggers over several rounds, and each argument was written for the first.
