---
topic: Saved data is lost, or a node is stuck
---

# A memory snapshot can lose a saved write

*2027-01-05. Status: fixed, unless the node's witness is put back too. Writes that differ are then kept, but for [a put among many siblings](pile-of-many-lanes-loses-a-put.md) and [a decrement whose units have moved](moved-units-come-back.md).*

## How it showed

A machine is put back to a memory snapshot, and sees no pause: its clocks went back too, or the snapshot is under 2 s old. It numbered a new write like
one that was saved since, and the saved one was lost on every owner. That happened at `w=1`, when a message from before the revert arrived late, when the
node numbered another coordinator's write, after a rolling restart, and behind a one-way cut.

## Cause

The node issued dots first, and found out afterwards, if a peer that had heard from it since the snapshot happened to take part. Its request ids repeated
too, so a late reply from the lost past passed for an answer. Nothing can part two writes with one dot afterwards: two adds of one mug are the same bytes.

## Fix

**A decision about a dot takes effect only after a witness has confirmed that the node's history has not forked** (`protocol/src/chains/`).

- The driver stirs entropy into the node before each event: the processor's generator and cycle counter, or else the kernel's generator and the clock. Ids,
  actors and nonces come from it, so they differ between two runs from one snapshot.
- A node has a *chain* at a witness, the nearest member on another machine. All the decisions that are waiting share one *step*, which has the next number
  and a fresh nonce. The witness confirms one nonce for each number. It draws the chain's id itself and keeps it in memory, so after a restart it confirms nothing.
- Four decisions wait for a step: to give another coordinator dots, to use dots, to give them back, and to declare dead those that were given back.
- Each chain has its own actors, and a node keeps up to three chains. It turns to another when a witness is late, and back when that answers again.
  An issuer or a hot key changes only if the witness stays silent or slow while another is prompt, so an overload adds no actors.
- A write that can wait for no witness gets an actor that is drawn for it alone. So does a `w=1` write with nobody in reach.

A node also finds out in three more ways. A witness's "no" proves a revert. Each message has a fresh tag, so a peer remembers that a number has come
twice with different tags, even if it cannot say so for a while. And a peer that has restarted says whether it has since heard another life of the node.

If the witness is put back as well, to before the steps that the node has forgotten, it confirms them again. A node's witness shares its machine when no other answers, and the only member of a cluster is its own.
Dots are then issued twice, and a last defence makes that harmless where it can. **A store that is given two different writes under one dot keeps both** (`causal/src/collisions.rs`). Each gets
dots that are hashed from its old ones and its label, so all replicas agree on them. A handoff offers a hash of what a row's live dots stand for, and an owner that has another asks for the row.

- **Neither write keeps the old dots.** A context, a deadline or a record of an expiry that names them may mean either, and so now takes neither. The dots are superseded in a reserved field, so a third write that has them moves too.
- **The alias of a retry's twins moves with them**, so they count once wherever each has moved.
- **Deadlines move like any other write**, and the later counts. So a renewal or a `PERSIST` holds.
- **Tickets and accounts move too.** An account that names dots which have moved in its field is replaced by one that names the new ones.
- **The label of an object's version has a keyed hash of its value**, of 32 bits. The store moves each value with its dot, and a read that finds two values for a dot takes the one that the merged label means.
  A version with no hash collides with none. [A pile](#a-put-among-many-siblings) keeps the hashes of its newest versions.

## Why no fix is complete

Three promises conflict: no saved write is lost or counted twice, an add is saved whenever W nodes are reachable, and a row does not grow with the number of writes.

Let W nodes be cut off together, or take a cluster of one. They save *k* adds of one mug, drawing fresh randomness *r*(1) to *r*(*k*) for them, and their row *S* then reaches another node. Now put them all back, clocks
included, to just before some add *p*, and cut them off again. They must save another add of a mug. Their state and their input are as before, so the row *T* that they make differs from the first run's only by its fresh *r*′(*p*).

The merge of *S* and *T* must show *k* + 1 mugs. But the first run's own row after add *p* may also turn up late, and its merge with *S* must show *k*. So for every *p*, given the draws before it, *S* must tell *r*(*p*) from a
fresh draw. If it does so with any fixed advantage, it holds a fixed amount of information about *r*(*p*), given the earlier ones. The draws are independent, so these amounts add up, and *S* has Ω(*k*) bits. It does not help to
delete the mugs first: the merge must then show one mug or none. Nor may *S* ever forget, since a snapshot can be of any age.

So the choice is a row that grows with every write for good, or a bound on what may be put back. More witnesses only raise the number of machines that it takes. The proof needs the two writes to be the same bytes, or one of them
to be dead, and the reverted nodes to be cut off. It does not show that a peer in reach could not have helped, nor cover [a put among many siblings](#a-put-among-many-siblings). A hypervisor's sign of a revert would escape it, but not every one gives such a sign.

It holds for decrements as it does for adds. It also holds for a write that has been replaced: let *S* be the row after *k* deadlines, each given in the place of a later one, and let *T* give deadline *p* again.
A late copy of the first run's must not count, and *T*'s must.

## Why an older removal takes neither

A removal must be saved on any W nodes, and a row does not grow with what has been removed from it. Those conflict with taking just the item that was seen.

Let a node be run twice from a snapshot before its write *p*, adding a mug in one run and a tv in the other. Let *R* be a row that has kept both. One of the runs, cut off from *R*, goes on: it reads the cart, removes what it saw,
and so on for *k* writes in all, each a mug or a tv by the toss of a coin. Its row *S* is an empty cart. The merge of *S* and *R* must show the item that this run did not add at *p*, and *R* cannot know which run went on.
So *S* tells the toss for *p*. That holds for every *p*, so *S* has Ω(*k*) bits.

A bounded row must therefore sometimes take the wrong item or leave the right one, and it leaves it. The proof does not show that a replica which already has *R* could not do better. Every removal would have to carry the names of what it ends for that, and
a deadline those of what it covers. That is not built.

## Tests

- `chains/model.rs` tries all 2.1 million states of a node and its witness, with three writes, two reverts and a restart. It fails if nonces repeat.
- `unseen_reverts.rs` has the eight stories that showed the bug, and one for each of the other decisions. Each has a planted bug.
- Seeds from 500,000,000,000 revert machines at any moment, in mid-request and beside every other fault.
- `a_node_that_is_reverted_together_with_its_witness_ends_no_saved_write` and `a_node_that_is_reverted_to_when_it_was_the_only_member_ends_no_saved_write` were expected to fail, and now pass. Each has a planted bug.
- The same two stories with a second mug in place of another item, `…_counts_an_add_that_is_like_a_saved_one`, are expected to fail. So are the others that [the known defects](../../docs/known-issues.md#machines-that-are-put-back-to-memory-snapshots-together-can-lose-a-write) name.
- `traps/collisions.rs` has seven stories, of puts, lowerings, deadlines and an older removal. Each failed while only one write moved. Four have planted bugs.
- `causal/tests/collisions.rs` has three properties. Three runs from one snapshot keep their adds and lowerings in any order of meeting. Copies of any runs come to the same bytes. And no writes with dots of their own
  collide, twins and grafts among them.

## Cost

- A write that makes dots waits for a round trip to the witness, or up to two if a step is under way. Where another node issues them, that happens at both
  nodes. It is under a millisecond within a data center. **With one machine in each data center it crosses a link**: 12 to 20 ms more on regional links, at `w=1` too.
- Each merge in a store compares the labels of the dots that both rows have. An offer has four more bytes for each row, and a row is handed over needlessly if the owner has ended only some of its live dots.
- A put hashes its value, and an object's row has about ten more bytes for each version that keeps its hash.
- While one write kept the old dots, an older removal or deadline did take it if it meant that one. Now it never does, and a cart whose deadline covered nothing else is kept.
- Two messages for each step, and two bytes in every message.
- When a witness falls silent, the writes under way lose 25 to 150 ms, and leave a gap in their rows. When it restarts, its askers take new actors, as they
  would at their own restart.
- With no witness in reach, or none that answers within 830 ms, each write to a key that is not hot adds an actor to its row for good. The first such write waits about 400 ms.
- Where the witness is in another data center, dots that a coordinator asked for and did not use stay a gap, unless the key is hot.

## Attempts that failed

- Three earlier fixes ([incarnations](../incarnations.md), [silent peers](../silent-peers.md), [the own copy last](../own-copy-last.md)) only narrowed when a dot is issued twice.
- One chain that moves to another witness after any confirmed step was not built. Two runs from a snapshot taken during that step would both have it confirmed, and could
  then choose different witnesses.
- Storing another node's dots while the step is under way was not built either. If the step then fails, the write can neither be answered nor be made again.
- A replica could refuse a first store of dots that it already has, so that the coordinator numbers the write again. That was not built. The reverted nodes can be a quorum by themselves, and have stored the write and answered by then.
  And repair may bring a replica a write before its store does, so the write would count twice.
- A new actor for each write of a cluster of one, with the old ones folded while it is still alone, was not built either. A folded row is *S* of the proof.
- A hash for every version of an object made each blind put dearer than the last, since a put writes the whole row. In `hot-object` with 10,000 of them a put went from 135 to 618 µs, where it stays near 110. So a row with over 128 versions drops most of its hashes.
- Deciding by kind which write keeps the dots was not built. Units, tickets and deadlines are all named by other records, so it would leave two of a kind, and an older removal would still take the wrong item.
- Turning to whichever chain was prompt nearly doubled a hot cart's actors at the end of an overload, when new requests overtook the replies to old ones.

## Independent attack

- The four decisions, the bounds of the tables and the handling of hostile steps and times were read, and no fault was found.
- A node that is put back to when it was the only member is its own witness again, and a write that it then confirms is lost. [The proof](#why-no-fix-is-complete) covers that too.
- A node that is cut off alone adds ten bytes to a cart with each write. `a_cart_does_not_grow_with_the_writes_of_a_node_that_has_no_witness` is expected to fail.
- `a_strict_read_does_not_count_attempts_that_race_twice` had been moved to one new timing. It now tries every lead from 0 to 16 ms.

## A second independent attack

This one was on the last defence. No false collision was found: retries reuse an allocation only for the same changes, grafts keep their field and kind, and only expiry's own records change their field.
Every simulation that audits dots now fails if a node has counted a collision. The proof is sound, but it was claimed for all that is left, and that is more.

- **A handoff lost a write if the node had restarted since its revert, or if only fallbacks had it.** Whole rows were handed over on the word of a flag in the reverted process's memory. The hash in the offer replaces that flag.
  `a_node_that_is_reverted_and_then_restarted_hands_over_a_write_whose_dots_the_owner_has` and `fallbacks_hand_over_a_write_whose_dots_the_owners_have_for_another` failed before.
- **Two puts of an object with one dot were the same row**, so nothing compared their values.
- **A lowering or a deadline that lost its dots was lost.** Of two renewals the earlier could win, and the cart then expired early.
- **A context from before the collision named the old dots.** A removal with it left the item that it saw, and took the other.

[The fix](#fix) now covers those three.

## A third independent attack

This one was on moving both writes, and looked first for harm where nothing is reverted. It found none.

- Six real nodes of the build before wrote objects of 1 to 300 versions, with retries, and carts with decrements and deadlines. They were restarted on this build, and took more through a cut, a wipe and a join.
  Every value was there once, on every page, no collision was counted, and repair came to rest.
- 150 simulations took an object back and forth over 128 versions among cuts, restarts and cold reads, and all settled.
  `copies_of_an_object_come_to_agree_although_only_some_have_dropped_their_hashes` keeps the case that only background repair mends.
- In 200 simulations of puts around a revert, a put was lost only where the object came to over 128 versions. `two_puts_with_one_dot_are_both_kept_when_their_values_are_cold` is one of the others.
- By reading: a hash is made once and then only copied, so a restore or a new secret cannot make two of one put, and it goes with its version's label when that is deleted.
- The ledger's check that no dot is issued twice has lost nothing. All versions had one label before, so it could not fail for an object.
- **A twin counted twice if it moved on a copy that lacked its alias.** A copy that had the alias moved it to the new dots of the first twin instead. Now every twin that the copy knows of moves to its own, and the alias moves too.
  `a_twin_that_moves_before_its_alias_is_known_counts_once` failed before. Moving only the twin that had collided lost a lowering, which `a_lowering_follows_twins_whichever_of_them_has_collided` shows. If only some of a write's dots move, the new alias stays in the row for good.
- **That does not cure every order.** An alias that arrives by itself after the move ends both old dots and is dropped. A copy that has only the other twin then moves it, and nothing joins the two.
  The row would have to keep such aliases for good, or to know which write each was about. `a_twin_that_comes_after_its_alias_has_been_dropped_counts_once` was expected to fail, until [the store kept that order from arising](../reverts-that-can-be-mended.md#a-twin).
- **A fix for that was built and dropped.** An alias that arrived by itself moved along with every write that had moved from its dots. That test passed, but two separate adds then counted as one, and a lost add is worse than
  one that counts twice. `an_alias_that_comes_after_a_move_joins_no_writes_that_are_not_twins` shows it. The two tests give a copy the same four rows: a mug and a tv with one dot, an alias of that and another dot, and a mug with the other.
  If the mugs are the twins there is one mug, and if the tvs are there are two. So no rule of merging can pass both, and keeping the alias would not help either. Aliases, and the idempotency records that they are made from,
  would have to name their write. That is a change of both formats, and is not built.

## A put among many siblings

An object with over 128 versions dropped all of its hashes, so any put whose dot was issued twice was lost there. A revert issues the newest dots again, so such a row now keeps the hashes of 64 versions: the newest of each lane,
shared evenly. `two_puts_with_one_dot_are_both_kept_among_many_siblings` was expected to fail, and now passes. A version that has moved is alone in its lane, and leaves the rest of its share to the others, which
`puts_that_collide_one_after_another_in_a_pile_are_all_kept` needs.

Such a row has about 600 more bytes, and a put to it costs each replica 17 µs in merging where it cost 2, whatever the size of the pile. Contexts and tokens are as they were. The test that a pile of 1,000 is one run is replaced by
`a_pile_of_versions_has_as_many_runs_however_large_it_is`, which demands 65 runs for 129, 1,000 and 10,000 versions, and the same context as before.

A put is still lost if its lane's share of later puts has pushed its hash out before the two meet: `two_puts_with_one_dot_are_both_kept_among_many_later_siblings` is expected to fail. Keeping every hash [failed](#attempts-that-failed).
The values themselves are still on the disks, so no proof says that this must be so. Repair would have to compare them.

## An attack on the last three fixes

A separate check attacked the hashes in a pile, [the sparing of a lowering under its old dots](removal-undoes-a-decrement.md#independent-attack) and [the meeting of two tokens](merged-tokens-lose-a-removal.md#independent-attack),
and found no regression. Real processes took 24,803 puts, with up to 1,071 siblings, under faults. And 150,000 random histories in which issuers share dots all converged.

It found three other bugs, each of which needs a revert together with the witness: [a decrement is undone](moved-units-come-back.md), [a pile with many issuers loses a put](pile-of-many-lanes-loses-a-put.md), and
[a removal raised a quantity](removal-mistakes-another-write-for-its-units.md). Only the last is fixed.

## A stalled witness cost actors

On a busy machine `a_session_that_is_refreshed_again_and_again_stays_small` failed once. The likely cause is that a write went to another chain as soon as its witness was 25 ms late, which
adds an actor to the row. A write now stays with the usual chain for up to 130 ms, less the time that its links take. `a_witness_that_stalls_for_a_moment_costs_a_cart_no_actor` shows that.
A longer stall still costs a row up to two more actors for each issuer.
