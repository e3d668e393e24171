//! Lines that outlive their cart.

use cartwheel_sim::{add, cart, expire, millis, remove, seconds, set};

use super::cluster_of;
use crate::expiry::mug_for;
use crate::looks::shown_after_a_cut_and_a_lost_disk;
use crate::neighbours;
use crate::renewals::{heal, mug_and_a_cut};

#[test]
#[should_panic = "the pen has outlived its cart"]
fn an_add_on_nodes_that_know_of_no_deadline_expires_with_its_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(millis(100));
    let fallbacks = neighbours(&cluster, c);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("pen", 1));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(30));
    assert_eq!(
        cluster.shows(a, &key),
        "nothing",
        "the pen has outlived its cart"
    );
}

#[test]
#[should_panic = "the pen has outlived its cart"]
fn an_add_expires_with_a_lifetime_that_only_one_clock_saw_begin() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(0, &key, add("mug", 1));
    cluster.isolate(&[0]);
    let read = cluster.read_time(0, &key);
    cluster.mend_all();
    cluster.save(0, &key, expire(read, Some(seconds(20))));
    cluster.save(0, &key, add("pen", 1));
    cluster.run_for(seconds(60));
    let shown = cluster.shows(0, &key);
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}

/// Only the third owner is in reach of the removal, and the deadline was given without it.
#[test]
#[should_panic = "the pen is back"]
fn a_removal_that_cannot_see_an_expiry_brings_no_line_back() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(2))));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.save(c, &key, remove(old, "mug"));
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.shows(a, &key), "nothing", "the pen is back");
}

#[test]
#[should_panic = "the pen has outlived its cart"]
fn an_add_expires_though_one_owner_was_away_and_another_lost_its_disk() {
    let shown = shown_after_a_cut_and_a_lost_disk(|_| add("pen", 1));
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}

/// Both writes have the context of one read, which showed the mug and its deadline.
#[test]
#[should_panic = "the pen has outlived its cart"]
fn removing_the_only_line_of_a_context_on_the_small_side_leaves_the_deadline_over_a_later_line() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    cluster.run_for(seconds(4));
    let read = cluster.read(small, &key);
    cluster.save(small, &key, set(read, "pen", 5));
    cluster.save(small, &key, remove(read, "mug"));
    heal(&mut cluster);
    let shown = cluster.shows(large, &key);
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}
