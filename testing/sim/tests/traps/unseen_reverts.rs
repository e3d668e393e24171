//! A machine is put back to a memory snapshot and does not notice. No dot may be issued twice all the same.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Host, Item, Meaning, Revert, Shape, SlowLink, add, cart, millis, remove, seconds,
};

use crate::{cart_bound_for, neighbours};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// By then a member that has just stopped answering is silent, and what waited for it has gone on.
const SILENCE: Duration = millis(1800);

pub fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

/// The cart has a pen, whose dot its first owner issued. Calling it again gives the snapshot to go back to. The ledger
/// is off, so that a story runs on to what a shopper would see.
pub fn at_snapshot(key: &Key, nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let owner = cluster.owners(key)[0];
    cluster.save(owner, key, on_every_owner("pen"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(owner)));
    cluster
}

fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

/// What the cart holds once all its owners agree.
pub fn in_the_end(cluster: &mut Cluster, key: &Key) -> String {
    cluster.heal();
    cluster.run_for(seconds(5));
    cluster.settle();
    let read = Read {
        r: 3,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(cluster.owners(key)[1], key, read);
    assert_ne!(cluster.says(read), "refused");
    cluster.says(read)
}

/// The mug was saved before the revert. `tv` is the answer to the write after it.
fn assert_nothing_is_lost(cluster: &mut Cluster, key: &Key, tv: &str) {
    let cart = in_the_end(cluster, key);
    assert!(
        cart.contains("1 mug") && (!tv.starts_with("saved") || cart.contains("1 tv")),
        "a saved write is lost: the tv was {tv}, and the cart has {cart}"
    );
}

/// A merge would keep both writes even so, but only because they differ.
fn assert_no_dot_was_used_twice(cluster: &Cluster) {
    assert_eq!(cluster.counters().get("dot_collisions"), 0);
}

/// Runs `ask` at A, and takes B's first reply with that meaning off the network.
fn late_reply(cluster: &mut Cluster, meaning: Meaning, ask: impl Fn(&mut Cluster)) -> Item {
    cluster.hold(move |item| item.from == B && item.to == A && item.means(meaning));
    ask(cluster);
    assert!(cluster.run_until(seconds(1), |cluster| !cluster.held().is_empty()));
    let late = cluster.take_held().remove(0);
    cluster.release();
    late
}

/// B's reply to a read in the lost past echoes the number that the write's first message now has.
#[test]
fn a_late_echo_from_the_lost_past_ends_no_saved_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    let late = late_reply(&mut cluster, Meaning::AnswersRead, |cluster| {
        let read = Read {
            r: 2,
            ..Read::default()
        };
        cluster.submit(A, &cart("other"), Request::Read(read));
    });
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.run_for(seconds(3));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    cluster.isolate(&[A]);
    let write = cluster.begin(A, &key, add("tv", 1));
    cluster.run_for(millis(1));
    cluster.deliver(late);
    cluster.run_for(millis(100));
    cluster.mend_all();
    cluster.wait(write);
    let tv = cluster.says(write);
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

/// If the tv's write had the id that the mug's had, the node would take B's word for the one as its word for the other.
#[test]
fn a_late_acknowledgement_from_the_lost_past_confirms_no_other_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    let late = late_reply(&mut cluster, Meaning::ConfirmsDisk, |cluster| {
        cluster.save(A, &key, add("mug", 1));
    });
    cluster.run_for(seconds(3));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    let write = cluster.begin(A, &key, add("tv", 1));
    cluster.run_for(millis(1));
    cluster.deliver(late);
    cluster.wait(write);
    let tv = cluster.says(write);
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

/// Both witnesses are healthy, and no message is late.
#[test]
fn a_write_to_one_node_after_an_unseen_revert_ends_no_write_that_is_on_every_owner() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.run_for(seconds(60));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    let tv = answer_to(
        &mut cluster,
        A,
        &key,
        Write {
            w: 1,
            ..add("tv", 1)
        },
    );
    assert_nothing_is_lost(&mut cluster, &key, &tv);
    assert_no_dot_was_used_twice(&cluster);
}

/// The coordinator has not heard from the issuer since the snapshot. The other owners have, but the delta comes to them
/// from the coordinator, so they take it. No message is late, and the quorums are the usual ones.
#[test]
fn dots_that_a_reverted_issuer_gives_another_coordinator_end_no_saved_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let issuer = cluster.owners(&key)[0];
    let [coordinator, _] = neighbours(&cluster, issuer);
    // In a large cluster most pairs of nodes do not speak for a minute at a time.
    cluster.cut(&[issuer], &[coordinator]);
    cluster.save(issuer, &key, on_every_owner("mug"));
    cluster.run_for(seconds(1));
    cluster.mend_all();
    cluster.revert(issuer, at_snapshot(&key, 3), Revert::ClockGoesBack);
    let tv = answer_to(&mut cluster, coordinator, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

/// The same with two adds of one item, which no replica could tell apart afterwards.
#[test]
fn dots_that_a_reverted_issuer_gives_another_coordinator_hide_no_equal_add() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let issuer = cluster.owners(&key)[0];
    let [coordinator, _] = neighbours(&cluster, issuer);
    cluster.cut(&[issuer], &[coordinator]);
    cluster.save(issuer, &key, on_every_owner("mug"));
    cluster.run_for(seconds(1));
    cluster.mend_all();
    cluster.revert(issuer, at_snapshot(&key, 3), Revert::ClockGoesBack);
    cluster.save(coordinator, &key, add("mug", 1));
    assert_eq!(in_the_end(&mut cluster, &key), "2 mug, 1 pen");
}

/// A snapshot is taken before an upgrade, the nodes are restarted one by one, and one machine is then put back. Both
/// peers have heard from its later life, and have not restarted since. They cannot tell its old life from a new one.
fn revert_after_a_rolling_restart(key: &Key) -> Cluster {
    let mut cluster = at_snapshot(key, 1);
    cluster.save(A, key, on_every_owner("mug"));
    for host in cluster.hosts() {
        cluster.restart(host);
        cluster.settle();
    }
    cluster.run_for(seconds(60));
    cluster.revert(A, at_snapshot(key, 1), Revert::ClockGoesBack);
    // Time enough to hear from both.
    cluster.run_for(millis(700));
    cluster
}

#[test]
fn a_machine_that_is_put_back_to_before_a_rolling_restart_ends_no_saved_write() {
    let key = cart("k");
    let mut cluster = revert_after_a_rolling_restart(&key);
    let tv = answer_to(&mut cluster, A, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

#[test]
fn a_machine_that_is_put_back_to_before_a_rolling_restart_finds_out() {
    let mut cluster = revert_after_a_rolling_restart(&cart("k"));
    cluster.run_for(seconds(60));
    let reverts = cluster.node(A).unwrap().counters().reverts;
    assert!(reverts > 0, "the revert went unnoticed");
}

/// As [`at_snapshot`], but A has lately heard nothing from B, whose link to it is cut one way.
fn at_snapshot_deaf_to_b(key: &Key) -> Cluster {
    let mut cluster = at_snapshot(key, 1);
    cluster.cut(&[B], &[A]);
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

/// A and C save a mug, C stops, and A is reverted. B heard from A in the past that is lost, and sees A's numbers come
/// again. But A then uses them up before B can say so, and its echo of B has not gone back.
fn revert_behind_a_one_way_cut(key: &Key, revert: Revert) -> Cluster {
    let mut cluster = at_snapshot_deaf_to_b(key);
    cluster.hold(|item| item.to == B && item.may_bring_write());
    assert_eq!(answer_to(&mut cluster, A, key, add("mug", 1)), "saved");
    cluster.run_for(seconds(3));
    cluster.crash(C);
    // Nothing that C sent is still on its way at the revert.
    cluster.run_for(millis(100));
    cluster.take_held();
    cluster.release();
    cluster.revert(A, at_snapshot_deaf_to_b(key), revert);
    cluster.run_for(seconds(8));
    cluster.mend_all();
    cluster.run_for(seconds(5));
    cluster
}

#[test]
fn a_witness_that_is_heard_again_after_a_one_way_cut_ends_the_stale_reads() {
    let key = cart("k");
    let mut cluster = revert_behind_a_one_way_cut(&key, Revert::ClockRunsOn);
    assert_ne!(cluster.shows(B, &key), "1 pen", "the read is stale");
}

#[test]
fn a_witness_that_is_heard_again_after_a_one_way_cut_stores_no_dot_twice() {
    let key = cart("k");
    let mut cluster = revert_behind_a_one_way_cut(&key, Revert::ClockGoesBack);
    let tv = answer_to(&mut cluster, A, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

#[test]
fn a_witness_that_has_restarted_confirms_no_step_of_its_old_chains() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.run_for(seconds(1));
    cluster.crash(A);
    // A message that was still on its way to A would give the revert away.
    [B, C].into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(millis(50));
    [B, C].into_iter().for_each(|host| cluster.start(host));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    assert!(answer_to(&mut cluster, A, &key, add("tv", 1)).starts_with("saved"));
    assert_nothing_is_lost(&mut cluster, &key, "saved");
    assert_no_dot_was_used_twice(&cluster);
}

#[test]
fn a_reverted_node_with_nobody_in_reach_saves_a_write_and_ends_none() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.isolate(&[A]);
    cluster.run_for(seconds(1));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    let began = cluster.now();
    let tv = Write {
        w: 1,
        ..add("tv", 1)
    };
    assert!(answer_to(&mut cluster, A, &key, tv).starts_with("saved"));
    assert!(cluster.now() - began < millis(500));
    assert_nothing_is_lost(&mut cluster, &key, "saved");
}

/// The write has been offered dots, and the offer is on its way. In the lost past the entry took it, and the home never heard
/// of that. After the revert the offer does not come, so the entry asks another home, and then dies.
#[test]
fn a_coordinator_that_is_reverted_in_mid_write_gives_back_no_dots_that_it_had_used() {
    for number in 0..8 {
        let key = cart(&(number / 2).to_string());
        let (mut cluster, entry) = revert_in_mid_write(&key, number % 2, &add("mug", 1));
        let has_other_dots = |it: &Cluster| it.held().iter().any(|it| it.saves_at_home());
        assert!(cluster.run_until(millis(400), has_other_dots));
        cluster.crash(entry);
        cluster.take_held();
        cluster.release();
        cluster.save(cluster.owners(&key)[0], &key, add("mug", 1));
        assert_eq!(in_the_end(&mut cluster, &key), "2 mug, 1 pen");
    }
}

/// The same, but the write is saved again, on nodes that know nothing of the first time. The two are twins, and die together.
#[test]
fn a_keyed_write_that_is_saved_in_both_histories_of_its_entry_counts_once() {
    let key = cart("k");
    let write = Write {
        w: 1,
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    let at_snapshot = || offered_dots(&key, 1, &write);
    let (mut cluster, first, entry) = at_snapshot();
    let [home, b, c] = cluster.owners(&key).try_into().unwrap();
    let offer = cluster.take_held().remove(0);
    cluster.isolate(&[entry, c]);
    cluster.deliver(offer);
    cluster.wait(first);
    assert_eq!(cluster.says(first), "saved");
    cluster.crash(entry);

    cluster.mend_all();
    cluster.isolate(&[c]);
    let others = Vec::from_iter(cluster.hosts().filter(|it| ![entry, home, b].contains(it)));
    cluster.cut(&others, &[entry]);

    // A message that was still on its way would give the revert away.
    cluster.run_for(millis(50));
    cluster.release();
    cluster.revert(entry, at_snapshot().0, Revert::ClockGoesBack);
    let declines = cluster.count(move |item| item.to == home && item.returns_dots());
    cluster.run_for(seconds(3));
    assert_eq!(
        declines.get(),
        2,
        "one as it left, and one when it was saved"
    );
    assert_eq!(in_the_end(&mut cluster, &key), "1 mug, 1 pen");
}

/// One of the home's neighbours has begun the write, and the offer is held.
fn offered_dots(key: &Key, neighbour: usize, write: &Write) -> (Cluster, OperationId, Host) {
    let mut cluster = at_snapshot(key, 3);
    let entry = neighbours(&cluster, cluster.owners(key)[0])[neighbour];
    cluster.hold(|item| item.grants_dots());
    let write = cluster.begin(entry, key, write.clone());
    assert!(cluster.run_until(millis(5), |cluster| !cluster.held().is_empty()));
    (cluster, write, entry)
}

fn revert_in_mid_write(key: &Key, neighbour: usize, write: &Write) -> (Cluster, Host) {
    let (mut cluster, first, entry) = offered_dots(key, neighbour, write);
    let [home, b, c] = cluster.owners(key).try_into().unwrap();
    let offer = cluster.take_held().remove(0);
    let others = Vec::from_iter(cluster.hosts().filter(|it| ![entry, b, c].contains(it)));
    cluster.cut(&[entry], &others);
    cluster.deliver(offer);
    cluster.hold(move |item| item.to == home && item.may_bring_write());
    cluster.wait(first);
    assert_eq!(cluster.says(first), "saved");
    cluster.crash(entry);
    cluster.run_for(millis(50));
    cluster.mend_all();
    [b, c].into_iter().for_each(|host| cluster.restart(host));

    cluster.hold(move |item| {
        (item.to == home && item.perhaps().may_bring_rows()) || item.saves_at_home()
    });
    cluster.run_for(millis(50));
    let (snapshot, ..) = offered_dots(key, neighbour, write);
    cluster.revert(entry, snapshot, Revert::ClockGoesBack);
    (cluster, entry)
}

#[test]
fn a_reverted_issuer_declares_no_dots_dead_that_it_had_given_to_a_write() {
    assert_eq!(after_numbering_twice("tv"), "1 mug, 1 pen, 1 tv");
    // A merge can tell the first two apart even so.
    assert_eq!(after_numbering_twice("mug"), "2 mug, 1 pen");
}

/// The `item` is first given the mug's dot, under a witness that does not answer. It is saved under another.
fn after_numbering_twice(item: &str) -> String {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = at_snapshot(&key, 1);
        cluster.isolate(&[C]);
        cluster.run_for(millis(50));
        assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.save(A, &key, add("mug", 1));
    cluster.crash(A);
    cluster.mend_all();
    cluster.isolate(&[B]);
    cluster.run_for(millis(100));
    cluster.revert(A, at_snapshot(), Revert::ClockGoesBack);
    cluster.save(A, &key, add(item, 1));
    cluster.run_for(millis(100));
    assert_eq!(cluster.counters().get("writes_numbered_again"), 1);
    in_the_end(&mut cluster, &key)
}

#[test]
fn a_witness_that_falls_silent_again_and_again_costs_one_actor_and_little_time() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    for _ in 0..5 {
        cluster.isolate(&[B]);
        for _ in 0..3 {
            let began = cluster.now();
            assert_eq!(answer_to(&mut cluster, A, &key, add("pen", 1)), "saved");
            assert!(cluster.now() - began < millis(150));
        }
        cluster.mend_all();
        cluster.run_for(seconds(3));
        cluster.save(A, &key, add("pen", 1));
    }
    assert_eq!(in_the_end(&mut cluster, &key), "21 pen");
    assert_eq!(cluster.stored(A, &key).actor_count(), 2);
}

#[test]
fn the_writes_that_wait_share_one_step() {
    let mut cluster = at_snapshot(&cart("k"), 1);
    let before = cluster.counters().get("witness_steps");
    for number in 0..100 {
        cluster.begin(A, &cart(&number.to_string()), add("mug", 1));
    }
    cluster.run_for(millis(100));
    assert_eq!(cluster.counters().get("writes"), 101);
    assert_eq!(cluster.counters().get("witness_steps") - before, 2);
}

/// Saves a mug, and then puts back the cart's first owner and every other machine of its data center, among them its
/// witness. `meanwhile` comes just before that.
pub fn revert_a_data_center(
    key: &Key,
    revert: Revert,
    meanwhile: impl Fn(&mut Cluster),
) -> Cluster {
    let mut cluster = at_snapshot(key, 3);
    let owner = cluster.owners(key)[0];
    cluster.save(owner, key, on_every_owner("mug"));
    cluster.run_for(seconds(3));
    meanwhile(&mut cluster);
    for host in neighbours(&cluster, owner).into_iter().chain([owner]) {
        cluster.revert(host, at_snapshot(key, 3), revert);
    }
    cluster
}

/// The home's own copy has the write by then, so the others meet it later, as a collision.
#[test]
fn owners_refuse_the_dots_of_a_node_that_is_reverted_together_with_its_witness() {
    let key = cart("k");
    let mut cluster = revert_a_data_center(&key, Revert::ClockGoesBack, |_| {});
    let owners = cluster.owners(&key);
    let tv = answer_to(&mut cluster, owners[0], &key, add("tv", 1));
    assert_eq!(tv, "refused");
    cluster.run_for(millis(10));
    assert_no_dot_was_used_twice(&cluster);
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

#[test]
fn a_node_that_is_reverted_together_with_its_witness_takes_new_actors_if_it_sees_a_pause() {
    let key = cart("k");
    let mut cluster = revert_a_data_center(&key, Revert::ClockRunsOn, |cluster| {
        let owner = cluster.owners(&key)[0];
        let [second, third] = neighbours(cluster, owner);
        cluster.isolate(&[owner, second, third]);
        cluster.run_for(millis(100));
    });
    let owner = cluster.owners(&key)[0];
    let tv = answer_to(&mut cluster, owner, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
    assert_no_dot_was_used_twice(&cluster);
}

/// B is A's witness. It cannot tell its pause from a revert, so it must not vouch for any step in a session from before.
#[test]
fn a_witness_that_has_seen_a_long_pause_confirms_no_step_of_its_old_chains() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.run_for(seconds(5));
    // A message that was still on its way would give the revert away.
    [A, B].into_iter().for_each(|host| cluster.crash(host));
    cluster.isolate(&[C]);
    cluster.run_for(millis(50));
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    cluster.revert(B, at_snapshot(&key, 1), Revert::ClockRunsOn);
    cluster.run_for(seconds(1));
    assert!(answer_to(&mut cluster, A, &key, add("mug", 1)).starts_with("saved"));
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "2 mug, 1 pen", "a saved write is lost");
}

/// B is A's witness. C still has the mug, but has restarted, and so has forgotten what it heard from A. A merge would keep the
/// item whose name is later.
#[test]
fn a_node_that_is_reverted_together_with_its_witness_ends_no_saved_write() {
    for (item, all) in [("tv", "1 mug, 1 pen, 1 tv"), ("hat", "1 hat, 1 mug, 1 pen")] {
        let key = cart("k");
        let mut cluster = at_snapshot(&key, 1);
        cluster.save(A, &key, on_every_owner("mug"));
        cluster.run_for(seconds(1));
        cluster.crash(C);
        cluster.run_for(seconds(1));
        for host in [A, B] {
            cluster.revert(host, at_snapshot(&key, 1), Revert::ClockGoesBack);
        }
        cluster.start(C);
        answer_to(&mut cluster, A, &key, add(item, 1));
        assert_eq!(in_the_end(&mut cluster, &key), all, "a saved write is lost");
        assert!(cluster.counters().get("dot_collisions") > 0);
    }
}

/// It asks for no quantity. That would be a read, which waits for any member that may be a holder.
fn add_two_items() -> Write {
    Write {
        changes: vec![Change::Add("mug".into(), 1), Change::Add("pen".into(), 1)],
        ..add("", 1)
    }
}

/// `A` has just woken.
fn assert_saves_promptly(cluster: &mut Cluster, with_quantity_within: Duration) {
    let began = cluster.now();
    let with_quantity = cluster.begin(A, &cart("another"), add("mug", 1));
    cluster.save(A, &cart("other"), add_two_items());
    assert!(cluster.now() - began < millis(700));
    cluster.wait(with_quantity);
    assert!(cluster.says(with_quantity).starts_with("saved"));
    let took = cluster.now() - began;
    assert!(took < with_quantity_within, "the add took {took:?}");
}

fn add_alone(item: &str) -> Write {
    Write {
        w: 1,
        ..add(item, 1)
    }
}

/// As [`at_snapshot`], in a cluster of one.
fn only_member(key: &Key) -> Cluster {
    let shape = Shape {
        datacenters: 1,
        nodes_per_dc: 1,
        r: 1,
        w: 1,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.save(A, key, add_alone("pen"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

/// A was its own witness when the snapshot was taken. The cart has since moved to a member that A no longer knows of.
#[test]
fn a_node_that_is_reverted_to_when_it_was_the_only_member_ends_no_saved_write() {
    let key = cart_bound_for(&only_member(&cart("k")), &["a2"]);
    let mut cluster = only_member(&key);
    cluster.save(A, &key, add_alone("mug"));
    let joiner = cluster.join(0);
    cluster.settle();
    cluster.revert(A, only_member(&key), Revert::ClockGoesBack);
    cluster.isolate(&[A]);
    cluster.save(A, &key, add_alone("tv"));
    cluster.mend_all();
    cluster.run_for(seconds(60));
    cluster.settle();
    let cart = cluster.shows(joiner, &key);
    assert_eq!(cart, "1 mug, 1 pen, 1 tv", "a saved write is lost");
}

/// A restarts before it hands the cart over, so it no longer knows that it was its own witness.
#[test]
fn a_node_that_is_reverted_and_then_restarted_hands_over_a_write_whose_dots_the_owner_has() {
    let key = cart_bound_for(&only_member(&cart("k")), &["a2"]);
    let mut cluster = only_member(&key);
    cluster.save(A, &key, add_alone("mug"));
    let joiner = cluster.join(0);
    cluster.settle();
    cluster.revert(A, only_member(&key), Revert::ClockGoesBack);
    cluster.isolate(&[A]);
    cluster.save(A, &key, add_alone("tv"));
    cluster.restart(A);
    cluster.mend_all();
    cluster.run_for(seconds(60));
    cluster.settle();
    let cart = cluster.shows(joiner, &key);
    assert_eq!(cart, "1 mug, 1 pen, 1 tv", "a saved write is lost");
}

/// The first owner issues the tv's dots, and then loses its disk. Only its neighbours have the tv, as fallbacks.
#[test]
fn fallbacks_hand_over_a_write_whose_dots_the_owners_have_for_another() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let owner = cluster.owners(&key)[0];
    let [d, e] = neighbours(&cluster, owner);
    cluster.save(owner, &key, on_every_owner("mug"));
    cluster.run_for(seconds(1));
    cluster.isolate(&[owner, d, e]);
    // A message that was still on its way would give the revert away.
    [owner, d, e].into_iter().for_each(|it| cluster.crash(it));
    cluster.run_for(millis(50));
    for host in [owner, d, e] {
        cluster.revert(host, at_snapshot(&key, 3), Revert::ClockGoesBack);
    }

    cluster.save(owner, &key, add("tv", 1));
    cluster.run_for(seconds(1));
    for fallback in [d, e] {
        cluster.restart(fallback);
    }
    cluster.crash(owner);
    cluster.wipe(owner);
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "1 mug, 1 pen, 1 tv", "a saved write is lost");
}

fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = Read {
        r,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(host, key, read);
    cluster.says(read)
}

/// C is cut off while A and B save a removal. Then A is put back, with a clock that is right.
fn revert_with_one_witness(key: &Key, before: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = at_snapshot(key, 1);
    cluster.isolate(&[C]);
    let seen = cluster.read(B, key);
    assert_eq!(
        answer_to(&mut cluster, B, key, remove(seen, "pen")),
        "saved"
    );
    cluster.run_for(seconds(3));
    before(&mut cluster);
    cluster.mend_all();
    cluster.revert(A, at_snapshot(key, 1), Revert::ClockRunsOn);
    cluster
}

#[test]
fn a_reverted_node_waits_for_a_witness_that_is_only_slow() {
    // The roll call waits out the first of these too, but takes the others for silence.
    [400, 1000, 1500]
        .map(millis)
        .into_iter()
        .for_each(revert_with_a_slow_witness);
}

fn revert_with_a_slow_witness(delay: Duration) {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        let link = SlowLink {
            delay,
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[B], link);
    });
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// C is cut off while A and B save a removal. Then A is put back, with a clock that is right.
#[test]
fn a_reverted_node_waits_for_a_witness_that_takes_seconds() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.isolate(&[C]);
    let seen = cluster.read(B, &key);
    let answer = answer_to(&mut cluster, B, &key, remove(seen, "pen"));
    assert_eq!(answer, "saved");
    cluster.run_for(seconds(3));
    let link = SlowLink {
        delay: seconds(4),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[B], link);
    cluster.run_for(seconds(1));
    cluster.mend_all();
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockRunsOn);
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The stranger alone has heard from the first owner since the snapshot, and has crashed. The second owner has the removal.
#[test]
fn a_reverted_node_catches_up_if_only_a_member_that_is_down_could_tell_it() {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = at_snapshot(&key, 3);
        let (owners, stranger) = (cluster.owners(&key), cluster.strangers(&key)[0]);
        let others = Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| ![owners[0], stranger].contains(it)),
        );
        cluster.cut(&owners[..1], &others);
        cluster.run_for(millis(100));
        assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(owners[0])));
        (cluster, owners, stranger)
    };
    let (mut cluster, owners, stranger) = at_snapshot();
    let [first, second, third] = owners.try_into().unwrap();
    cluster.hold(move |it| {
        let is_from_the_write = it.from == stranger && it.to != third;
        let may_mend =
            it.may_bring_write() && [first, third].contains(&it.to) && !is_from_the_write;
        may_mend || (it.from == second && it.answers_read() && it.to == first)
    });
    let seen = cluster.read(stranger, &key);
    // With no disk to count on, the first owner hands the write back, and the stranger is its home.
    cluster.hang_disk(stranger);
    let answer = answer_to(&mut cluster, stranger, &key, remove(seen, "pen"));
    assert_eq!(answer, "saved");
    cluster.crash(stranger);
    cluster.run_for(seconds(3));
    cluster.revert(first, at_snapshot().0, Revert::ClockRunsOn);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.counters().get("reverts"), 0, "somebody knew");
    let strictly = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    let read = cluster.submit(first, &key, Request::Read(strictly));
    cluster.run_for(seconds(1));
    cluster.release();
    cluster.wait(read);
    let shown = cluster.says(read);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The snapshot is too young for the pause to count as long.
#[test]
fn a_node_that_is_put_back_by_a_second_waits_for_a_fellow_owner_that_is_slow_or_has_restarted() {
    let hindrances: [fn(&mut Cluster); 3] = [
        |cluster| {
            let link = SlowLink {
                delay: millis(900),
                ..SlowLink::default()
            };
            cluster.slow_links_of(&[B], link);
        },
        |cluster| cluster.restart(B),
        // Slower than any but a fellow is waited for.
        |cluster| {
            let link = SlowLink {
                delay: millis(3000),
                ..SlowLink::default()
            };
            cluster.slow_links_of(&[B], link);
        },
    ];
    for hinder in hindrances {
        let key = cart("k");
        let mut cluster = at_snapshot(&key, 1);
        cluster.isolate(&[C]);
        let seen = cluster.read(B, &key);
        assert_eq!(
            answer_to(&mut cluster, B, &key, remove(seen, "pen")),
            "saved"
        );
        cluster.crash(A);
        cluster.run_for(seconds(1));
        hinder(&mut cluster);
        cluster.mend_all();
        cluster.revert(A, at_snapshot(&key, 1), Revert::ClockRunsOn);
        let shown = read_strictly(&mut cluster, A, &key, 2);
        assert_ne!(shown, "1 pen", "a strict read showed a removed item");
    }
}

/// The disk lists no other member, and those that have joined since are out of reach. They are among its seeds.
#[test]
fn a_disk_from_when_its_node_was_the_only_member_does_not_vote_alone() {
    let key = cart("k");
    let shape = Shape {
        datacenters: 1,
        nodes_per_dc: 1,
        r: 1,
        w: 1,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    cluster.run_for(seconds(1));
    let old_disk = cluster.snapshot(A);
    let joiners = [0, 0].map(|dc| cluster.join(dc));
    cluster.settle();
    let seen = cluster.read(joiners[0], &key);
    cluster.save(
        joiners[0],
        &key,
        Write {
            w: 1,
            ..remove(seen, "pen")
        },
    );
    cluster.settle();
    cluster.isolate(&[A]);
    cluster.roll_back(old_disk);
    cluster.start(A);
    cluster.run_for(seconds(10));
    let shown = read_strictly(&mut cluster, A, &key, 1);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// B is running and answers at once. It has the removal on its disk, and has forgotten what it had heard from A.
#[test]
fn a_reverted_node_is_found_out_by_a_witness_that_has_restarted() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        cluster.crash(A);
        cluster.restart(B);
        cluster.run_for(millis(100));
    });
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// Its vote is as stale for another coordinator, which has heard nothing of the lost past.
#[test]
fn a_reverted_node_that_waits_for_a_slow_witness_gives_no_vote_and_saves_writes() {
    add_beside_a_slow_witness(seconds(2));
}

fn add_beside_a_slow_witness(limit: Duration) {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        let link = SlowLink {
            delay: millis(900),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[B], link);
        // A message that was still on its way would give the revert away.
        cluster.run_for(millis(50));
    });
    assert_saves_promptly(&mut cluster, limit);
    let shown = read_strictly(&mut cluster, C, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// It cannot be told from a slow witness sooner than any round trip is given up on, which is after 8.8 s.
#[test]
fn a_member_that_dies_during_a_long_pause_delays_the_sleepers_reads_and_fails_none() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.pause(A);
    cluster.crash(B);
    cluster.run_for(seconds(5));
    cluster.resume(A);
    let began = cluster.now();
    assert_eq!(read_strictly(&mut cluster, A, &key, 2), "1 pen");
    assert!(cluster.now() - began < seconds(9));
}

#[test]
fn a_member_that_dies_during_a_long_pause_delays_no_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.pause(A);
    cluster.crash(B);
    cluster.run_for(seconds(5));
    cluster.resume(A);
    assert_saves_promptly(&mut cluster, seconds(2));
}

/// The other two owners answer while the sleeper waits, and then while it catches up. Only its own first reads wait, until the member
/// is silent, since that may have become a holder.
#[test]
fn a_member_that_shares_no_partition_and_dies_during_a_long_pause_delays_only_the_sleepers_first_reads()
 {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let owners = cluster.owners(&key);
    cluster.pause(owners[0]);
    cluster.crash(neighbours(&cluster, owners[0])[0]);
    cluster.run_for(seconds(5));
    cluster.resume(owners[0]);
    let strictly = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    let own = cluster.submit(owners[0], &key, Request::Read(strictly));
    let woke = cluster.now();
    for &host in &owners[1..] {
        assert_eq!(read_strictly(&mut cluster, host, &key, 2), "1 pen");
    }
    assert!(cluster.now() - woke < millis(700));
    cluster.wait(own);
    assert_eq!(cluster.says(own), "1 pen");
    assert!(cluster.now() - woke < SILENCE);
    for &host in owners.iter().cycle().take(60) {
        let began = cluster.now();
        assert_eq!(read_strictly(&mut cluster, host, &key, 2), "1 pen");
        assert!(cluster.now() - began < millis(700));
        cluster.run_for(millis(100));
    }
}

/// Any other witness would mean another actor in the row, for good.
#[test]
fn a_witness_that_stalls_for_a_moment_costs_a_cart_no_actor() {
    let shape = Shape {
        nodes_per_dc: 1,
        round_trips: [millis(1); 3],
        ..Shape::default()
    };
    let (key, mut cluster, [a, b, c]) = (cart("k"), Cluster::settled(shape, 0), [0, 1, 2]);
    cluster.save(a, &key, add("mug", 1));
    for stalled in [b, c, b, c] {
        cluster.pause(stalled);
        let write = cluster.begin(a, &key, add("mug", 1));
        cluster.run_for(millis(100));
        cluster.resume(stalled);
        cluster.wait(write);
        for _ in 0..10 {
            cluster.run_for(millis(300));
            cluster.save(a, &key, add("mug", 1));
        }
    }
    assert_eq!(cluster.stored(a, &key).actor_count(), 1);
    cluster.finish();
}

/// Some messages are seconds late, as on slow streams, so they come from earlier lives. A node that hears one casts doubt on its
/// peer. If the peer answered with a new life, its own last messages would be the next from an earlier one.
#[test]
fn late_messages_set_off_no_endless_round_of_catching_up() {
    let mut cluster = at_snapshot(&cart("k"), 4);
    let count = Cell::new(0);
    cluster.hold(move |_| count.replace(count.get() + 1) % 3 == 0);
    let mut late = VecDeque::from(vec![Vec::new(); 600]);
    let mut run_for_seconds = |cluster: &mut Cluster, how_many: u32| {
        for _ in 0..how_many * 200 {
            cluster.run_for(millis(5));
            late.push_back(cluster.take_held());
            for item in late.pop_front().unwrap() {
                cluster.deliver(item);
            }
        }
    };
    for host in cluster.hosts().chain(cluster.hosts()) {
        run_for_seconds(&mut cluster, 1);
        cluster.restart(host);
        cluster.restart((host + 5) % 12);
    }
    run_for_seconds(&mut cluster, 60);
    let doubts = cluster.counters().get("reverts");
    assert!(doubts > 0);
    run_for_seconds(&mut cluster, 10);
    assert_eq!(cluster.counters().get("reverts"), doubts);
}

/// Gives how long the first owner's next read of all three copies took. It cannot be answered without that owner's vote.
fn read_after_a_long_pause(cluster: &mut Cluster, key: &Key) -> Duration {
    let owner = cluster.owners(key)[0];
    cluster.pause(owner);
    cluster.run_for(seconds(3));
    cluster.resume(owner);
    let woke = cluster.now();
    assert_eq!(read_strictly(cluster, owner, key, 3), "1 pen");
    cluster.now() - woke
}

/// A large cluster always has such a member.
#[test]
fn a_long_pause_costs_no_vote_while_a_member_that_shares_no_partition_is_down() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let [neighbour, _] = neighbours(&cluster, cluster.owners(&key)[0]);
    cluster.crash(neighbour);
    cluster.run_for(seconds(20));
    assert!(read_after_a_long_pause(&mut cluster, &key) < millis(100));
}

/// And such a one too.
#[test]
fn a_long_pause_costs_only_a_round_trip_while_a_member_that_shares_no_partition_is_slow() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let [neighbour, _] = neighbours(&cluster, cluster.owners(&key)[0]);
    let link = SlowLink {
        delay: millis(300),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[neighbour], link);
    cluster.run_for(seconds(20));
    assert!(read_after_a_long_pause(&mut cluster, &key) < millis(700));
}

/// The neighbour was down at the snapshot, and is down again. In between it may have had a write confirmed.
#[test]
fn a_node_catches_up_after_a_long_pause_if_a_member_that_is_down_has_been_back_meanwhile() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let owner = cluster.owners(&key)[0];
    let [neighbour, _] = neighbours(&cluster, owner);
    cluster.crash(neighbour);
    cluster.run_for(seconds(20));
    cluster.pause(owner);
    let cuts = cluster.isolate(&[owner]);
    cluster.start(neighbour);
    cluster.run_for(seconds(5));
    cluster.crash(neighbour);
    cluster.run_for(seconds(1));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.resume(owner);
    let votes = |it: &Cluster| it.node(owner).unwrap().voting_partitions().count() > 0;
    assert!(cluster.run_until(seconds(1), |it| !votes(it)));
    assert!(cluster.run_until(seconds(10), votes));
}

/// The read comes before anything that the witness sends can have given the revert away.
#[test]
fn a_reverted_node_gives_no_vote_before_a_slow_witness_can_be_heard() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        let link = SlowLink {
            delay: millis(900),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[B], link);
        cluster.run_for(millis(50));
    });
    cluster.save(A, &cart("other"), add_two_items());
    let shown = read_strictly(&mut cluster, C, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the add took"]
    fn a_reverted_node_that_waits_for_a_slow_witness_answers_an_add_within_700_ms() {
        add_beside_a_slow_witness(millis(700));
    }

    #[test]
    #[should_panic = "a dot was used twice"]
    fn a_node_that_is_reverted_together_with_its_witness_stores_no_dot_twice() {
        let key = cart("k");
        let mut cluster = revert_a_data_center(&key, Revert::ClockGoesBack, |_| {});
        let owner = cluster.owners(&key)[0];
        let tv = answer_to(&mut cluster, owner, &key, add("tv", 1));
        assert_nothing_is_lost(&mut cluster, &key, &tv);
        let collisions = cluster.counters().get("dot_collisions");
        assert_eq!(collisions, 0, "a dot was used twice");
    }
}
