//! A node is put back to a memory snapshot together with its witness, and gives a write the dots of one that it has
//! forgotten. Both are kept.

use std::time::Duration;

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Host, Revert, Shape, add, cart, expire, lower, millis, object, put, remove, seconds,
};

use crate::unseen_reverts::{at_snapshot, in_the_end, on_every_owner};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// B is A's witness. C still has what was saved, but restarts, and so forgets what it heard from A.
pub fn revert_with_the_witness(cluster: &mut Cluster, snapshot: impl Fn() -> Cluster) {
    cluster.run_for(seconds(1));
    cluster.crash(C);
    cluster.run_for(seconds(1));
    // A message that was still on its way from one to the other would give the revert away.
    [A, B].into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(millis(50));
    for host in [A, B] {
        cluster.revert(host, snapshot(), Revert::ClockGoesBack);
    }
    cluster.start(C);
}

/// C can catch up from B. It gives neither any rows, and does not show A the cursor that would have it take new actors.
pub fn keep_the_lost_past_from_a(cluster: &mut Cluster) {
    cluster.hold_if_any(|it| {
        it.from == C && (it.answers_pull() || (it.to == A && it.is_background()))
    });
}

/// The cart has a pen, and then this happens.
pub fn snapshot_after(story: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = at_snapshot(&cart("k"), 1);
    story(&mut cluster);
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| {
        [A, B].iter().all(|it| cluster.can_snapshot_machine(*it))
    }));
    cluster
}

fn with_a_first_version(key: &Key) -> Cluster {
    let mut cluster = at_snapshot(&cart("k"), 1);
    cluster.save(A, key, put(None, "first"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

/// Only the hashes of the values tell the two rows apart.
#[test]
fn a_node_that_is_reverted_together_with_its_witness_ends_no_saved_put() {
    let key = object("k");
    let mut cluster = with_a_first_version(&key);
    cluster.save(A, &key, put(None, "second"));
    revert_with_the_witness(&mut cluster, || with_a_first_version(&key));
    cluster.save(A, &key, put(None, "third"));
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(
        versions, "1 first, 1 second, 1 third",
        "a saved put is lost"
    );
}

/// An object has 128 versions at the snapshot. It gets this many more before the revert, and one after.
fn versions_after_a_revert_in_a_pile(forgotten: usize) -> usize {
    let key = object("k");
    let snapshot = || {
        snapshot_after(|cluster| {
            for number in 0..128 {
                cluster.save(A, &key, put(None, &format!("v{number}")));
            }
        })
    };
    let mut cluster = snapshot();
    for number in 0..forgotten {
        cluster.save(A, &key, put(None, &format!("forgotten {number}")));
    }
    revert_with_the_witness(&mut cluster, snapshot);
    cluster.save(A, &key, put(None, "last"));
    in_the_end(&mut cluster, &key).split(", ").count()
}

#[test]
fn two_puts_with_one_dot_are_both_kept_among_many_siblings() {
    for forgotten in [1, 64, 65] {
        let versions = versions_after_a_revert_in_a_pile(forgotten);
        assert_eq!(versions, 129 + forgotten, "a saved put is lost");
    }
}

/// C is cut off from the new puts, so by the time that the two histories meet, neither has hashes of its first ones.
#[test]
fn replicas_come_to_hold_both_of_two_puts_that_have_one_dot_and_no_hash() {
    let key = object("k");
    let put_many = |cluster: &mut Cluster, name: &str, count| {
        for number in 0..count {
            cluster.save(A, &key, put(None, &format!("{name} {number}")));
        }
    };
    let snapshot = || snapshot_after(|cluster| put_many(cluster, "old", 128));
    let mut cluster = snapshot();
    put_many(&mut cluster, "forgotten", 100);
    revert_with_the_witness(&mut cluster, snapshot);
    cluster.isolate(&[C]);
    put_many(&mut cluster, "new", 80);
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions.split(", ").count(), 308, "a saved put is lost");
    assert!(versions.split(", ").all(|it| it.starts_with("1 ")));
    cluster.run_for(seconds(60));
    for host in cluster.hosts() {
        let own_copy = cartwheel_checker::Read {
            r: 1,
            ..Default::default()
        };
        let read = cluster.read_with(host, &key, own_copy);
        assert_eq!(cluster.says(read), versions);
    }
}

/// The ticket has the dot that the tv gets.
#[test]
fn a_node_that_is_reverted_together_with_its_witness_ends_no_saved_lowering() {
    let key = cart("k");
    let snapshot = || {
        let mut cluster = at_snapshot(&key, 1);
        cluster.save(B, &key, add("mug", 3));
        cluster.run_for(seconds(1));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = snapshot();
    let read = cluster.read(A, &key);
    cluster.save(A, &key, lower(read, "mug", 1));
    revert_with_the_witness(&mut cluster, snapshot);
    cluster.save(A, &key, add("tv", 1));
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "2 mug, 1 pen, 1 tv", "a saved lowering is lost");
}

/// A read finds both puts before any store has, and mends an owner with one of them.
#[test]
fn a_read_that_finds_two_puts_with_one_dot_loses_neither() {
    for (before, after) in [("second", "third"), ("third", "second")] {
        let key = object("k");
        let mut cluster = with_a_first_version(&key);
        cluster.save(A, &key, put(None, before));
        revert_with_the_witness(&mut cluster, || with_a_first_version(&key));
        keep_the_lost_past_from_a(&mut cluster);
        cluster.run_for(seconds(2));
        cluster.isolate(&[C]);
        cluster.save(A, &key, put(None, after));
        cluster.run_for(seconds(5));
        cluster.hold(|item| item.answers_pull() || item.perhaps().carries_write());
        cluster.mend_all();
        cluster.run_for(seconds(1));
        cluster.read_with(
            A,
            &key,
            Read {
                r: 3,
                ..Read::default()
            },
        );
        cluster.run_for(seconds(1));
        cluster.release();
        in_the_end(&mut cluster, &key);
        for owner in [A, B, C] {
            assert_eq!(cluster.shows(owner, &key), "1 first, 1 second, 1 third");
        }
    }
}

/// The lowering saw the mugs under the dots that the tvs get.
#[test]
fn a_lowering_follows_its_units_to_their_new_dots() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, add("mug", 3));
    let read = cluster.read(B, &key);
    cluster.save(B, &key, lower(read, "mug", 1));
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    cluster.save(A, &key, add("tv", 3));
    assert_eq!(in_the_end(&mut cluster, &key), "2 mug, 1 pen, 3 tv");
}

/// The cart is to live for a minute. It is renewed before a revert and after it. This is what it has five minutes later.
pub fn renewed_around_a_revert(before: &[Option<Duration>], after: Option<Duration>) -> String {
    let key = cart("k");
    let renew = |cluster: &mut Cluster, lifetime| {
        let read = cluster.read_time(A, &key);
        cluster.save(A, &key, expire(read, lifetime));
    };
    let snapshot = || snapshot_after(|cluster| renew(cluster, Some(seconds(60))));
    let mut cluster = snapshot();
    before.iter().for_each(|it| renew(&mut cluster, *it));
    revert_with_the_witness(&mut cluster, snapshot);
    renew(&mut cluster, after);
    cluster.run_for(seconds(300));
    in_the_end(&mut cluster, &key)
}

#[test]
fn the_later_of_two_deadlines_with_one_dot_holds() {
    let short = Some(seconds(100));
    for long in [Some(seconds(1000)), None] {
        for (before, after) in [(short, long), (long, short)] {
            let cart = renewed_around_a_revert(&[before], after);
            assert_eq!(cart, "1 pen", "{before:?} and then {after:?}");
        }
    }
    assert_eq!(renewed_around_a_revert(&[short], short), "nothing");
}

/// The forgotten deadline names the mug's dot, which the tv gets once that deadline has passed.
#[test]
fn an_expiry_does_not_take_a_later_add_that_has_the_dot_of_an_expired_one() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    let read = cluster.read_time(C, &key);
    cluster.save(
        C,
        &key,
        Write {
            w: 3,
            ..expire(read, Some(seconds(1)))
        },
    );
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    cluster.isolate(&[C]);
    cluster.run_for(seconds(10));
    cluster.save(A, &key, add("tv", 1));
    let cart = in_the_end(&mut cluster, &key);
    assert!(cart.contains("1 tv"), "a saved write is lost: {cart}");
}

/// The read saw a mug, under the dot that a tv gets.
pub fn after_a_removal_with_a_read_from_before_a_revert() -> String {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    let read = cluster.read(A, &key);
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    cluster.save(A, &key, add("tv", 1));
    assert_eq!(in_the_end(&mut cluster, &key), "1 mug, 1 pen, 1 tv");
    cluster.save(C, &key, remove(read, "mug"));
    in_the_end(&mut cluster, &key)
}

#[test]
fn a_removal_whose_read_is_from_before_a_revert_takes_no_other_item() {
    let cart = after_a_removal_with_a_read_from_before_a_revert();
    assert!(
        cart.ends_with("1 pen, 1 tv"),
        "a removal takes the wrong item: {cart}"
    );
}

/// Moving a version reads its value, which may have to come from the device.
#[test]
fn two_puts_with_one_dot_are_both_kept_when_their_values_are_cold() {
    let key = object("k");
    let snapshot = || {
        let shape = Shape {
            nodes_per_dc: 1,
            percent_cold: 100,
            audit: false,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        cluster.save(A, &key, put(None, "first"));
        cluster.run_for(seconds(1));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = snapshot();
    for value in ["a", "b", "c"] {
        cluster.save(A, &key, put(None, value));
    }
    revert_with_the_witness(&mut cluster, snapshot);
    for value in ["x", "y", "z"] {
        cluster.save(A, &key, put(None, value));
    }
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions, "1 a, 1 b, 1 c, 1 first, 1 x, 1 y, 1 z");
    assert!(cluster.counters().get("dot_collisions") > 0);
}

/// Two owners drop their hashes, and are then left with the very versions that the third has with hashes. No read helps.
#[test]
fn copies_of_an_object_come_to_agree_although_only_some_have_dropped_their_hashes() {
    let key = object("k");
    let shape = Shape {
        nodes_per_dc: 1,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let fill = |cluster: &mut Cluster, numbers: std::ops::Range<u32>| {
        numbers.for_each(|it| _ = cluster.save(A, &key, put(None, &format!("v{it}"))));
    };
    fill(&mut cluster, 0..2);
    let read = cluster.read(A, &key);
    fill(&mut cluster, 2..128);
    cluster.settle();
    cluster.isolate(&[C]);
    cluster.save(A, &key, put(None, "one too many"));
    cluster.save(A, &key, put(Some(read), "in place of two"));
    cluster.run_for(seconds(1));
    assert!(cluster.stored(A, &key).encode().len() < cluster.stored(C, &key).encode().len());
    cluster.finish();
}

#[test]
fn a_cart_expires_although_all_its_lines_have_new_dots() {
    let key = cart("k");
    let snapshot = || {
        snapshot_after(|cluster| {
            let read = cluster.read(A, &key);
            cluster.save(A, &key, remove(read, "pen"));
        })
    };
    let mut cluster = snapshot();
    cluster.save(A, &key, on_every_owner("mug"));
    let read = cluster.read_time(A, &key);
    cluster.save(A, &key, expire(read, Some(seconds(100))));
    revert_with_the_witness(&mut cluster, snapshot);
    cluster.isolate(&[C]);
    cluster.save(A, &key, add("tv", 1));
    cluster.run_for(seconds(300));
    let cart = in_the_end(&mut cluster, &key);
    assert!(
        !cart.contains("mug"),
        "a line outlives its deadline: {cart}"
    );
}

/// The first attempt has the dot of a forgotten tv. The second is made once those two have moved, on a node that has missed that.
#[test]
fn a_twin_that_comes_after_the_other_has_moved_counts_once() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("tv"));
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    let click = || Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    keep_the_lost_past_from_a(&mut cluster);
    cluster.run_for(seconds(2));
    cluster.isolate(&[C]);
    cluster.run_for(seconds(3));
    cluster.save(A, &key, click());
    cluster.release();
    cluster.hold(|item| item.to == C && item.may_bring_rows());
    cluster.mend_all();
    assert!(
        cluster.run_until(seconds(20), |it| it.stored(B, &key).has_line(b"tv")
            && it.stored(A, &key).has_line(b"tv"))
    );
    cluster.save(C, &key, click());
    assert_eq!(cluster.stored(A, &key).quantity(b"mug"), 1);
    cluster.release();
    assert_eq!(in_the_end(&mut cluster, &key), "1 mug, 1 pen, 1 tv");
    assert!(cluster.counters().get("twins_aliased") > 0);
}

/// The read saw a version under the dot that the put is offered, so the put would replace itself.
#[test]
fn a_put_whose_context_has_the_dot_that_it_is_offered_takes_another() {
    let key = object("k");
    let mut cluster = with_a_first_version(&key);
    cluster.save(A, &key, put(None, "second"));
    let read = cluster.read(A, &key);
    revert_with_the_witness(&mut cluster, || with_a_first_version(&key));
    cluster.save(A, &key, put(Some(read), "third"));
    assert_eq!(in_the_end(&mut cluster, &key), "1 third");
}

/// C has the forgotten put, misses the one with its dot, and takes all the later ones before any repair.
#[test]
fn replicas_come_to_hold_both_of_two_puts_with_one_dot_although_their_later_puts_are_the_same() {
    let key = object("k");
    let put_many = |cluster: &mut Cluster, name: &str, count| {
        for number in 0..count {
            cluster.save(A, &key, put(None, &format!("{name} {number}")));
        }
    };
    let snapshot = || snapshot_after(|cluster| put_many(cluster, "old", 128));
    let mut cluster = snapshot();
    put_many(&mut cluster, "forgotten", 1);
    revert_with_the_witness(&mut cluster, snapshot);
    cluster.hold(|item| item.is_background());
    cluster.crash(C);
    put_many(&mut cluster, "missed", 1);
    cluster.run_for(seconds(5));
    cluster.start(C);
    cluster.run_for(seconds(5));
    put_many(&mut cluster, "new", 70);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.counters().get("dot_collisions"), 0);
    cluster.release();
    cluster.run_for(seconds(60));
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions.split(", ").count(), 200, "a saved put is lost");
}
