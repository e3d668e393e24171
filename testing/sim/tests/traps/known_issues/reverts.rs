//! A machine is put back to a memory snapshot and does not notice, so it issues the same dots again.

use cartwheel_checker::{Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Packet, Revert, add, cart, millis, seconds};

use super::{A, B, C, answer_to, at_snapshot, in_the_end, on_every_owner};
use crate::{may_bring_rows, neighbours};

/// The mug was saved before the revert. `tv` is the answer to the write after it.
fn assert_nothing_is_lost(cluster: &mut Cluster, key: &Key, tv: &str) {
    let cart = in_the_end(cluster, key);
    assert!(
        cart.contains("1 mug") && (!tv.starts_with("saved") || cart.contains("1 tv")),
        "a saved write is lost: the tv was {tv}, and the cart has {cart}"
    );
}

/// Runs `ask` at A, and takes B's first reply of that kind off the network.
fn late_reply(cluster: &mut Cluster, kind: &'static str, ask: impl Fn(&mut Cluster)) -> Packet {
    cluster.hold(move |packet| packet.from == B && packet.to == A && packet.kind == kind);
    ask(cluster);
    assert!(cluster.run_until(seconds(1), |cluster| !cluster.held().is_empty()));
    let late = cluster.take_held().remove(0);
    cluster.release();
    late
}

/// B's reply to a read in the lost past echoes the number that the write's first message now has.
#[test]
#[should_panic = "a saved write is lost"]
fn a_late_echo_from_the_lost_past_ends_no_saved_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    let late = late_reply(&mut cluster, "found", |cluster| {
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

/// The reverted node gives the tv's write the id that the mug's had, so it takes B's word for the one as its word for the other.
#[test]
#[should_panic = "a saved write is lost"]
fn a_late_acknowledgement_from_the_lost_past_confirms_no_other_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    let late = late_reply(&mut cluster, "stored", |cluster| {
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
#[should_panic = "a saved write is lost"]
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
}

/// The coordinator has not heard from the issuer since the snapshot. The other owners have, but the delta comes to them
/// from the coordinator, so they take it. No message is late, and the quorums are the usual ones.
#[test]
#[should_panic = "a saved write is lost"]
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

/// A snapshot is taken before an upgrade, the nodes are restarted one by one, and one machine is then put back. Both
/// peers have heard from its later life, and have not restarted since. They take its old life for a new one.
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
#[should_panic = "a saved write is lost"]
fn a_machine_that_is_put_back_to_before_a_rolling_restart_ends_no_saved_write() {
    let key = cart("k");
    let mut cluster = revert_after_a_rolling_restart(&key);
    let tv = answer_to(&mut cluster, A, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}

#[test]
#[should_panic = "the revert went unnoticed"]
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
    cluster.hold(|packet| packet.to == B && may_bring_rows(packet));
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
#[should_panic = "the read is stale"]
fn a_witness_that_is_heard_again_after_a_one_way_cut_ends_the_stale_reads() {
    let key = cart("k");
    let mut cluster = revert_behind_a_one_way_cut(&key, Revert::ClockRunsOn);
    assert_ne!(cluster.shows(B, &key), "1 pen", "the read is stale");
}

#[test]
#[should_panic = "a saved write is lost"]
fn a_witness_that_is_heard_again_after_a_one_way_cut_stores_no_dot_twice() {
    let key = cart("k");
    let mut cluster = revert_behind_a_one_way_cut(&key, Revert::ClockGoesBack);
    let tv = answer_to(&mut cluster, A, &key, add("tv", 1));
    assert_nothing_is_lost(&mut cluster, &key, &tv);
}
