//! Lines that outlive their cart, or go with an earlier one.

use cartwheel_checker::{Change, Write};
use cartwheel_sim::{add, cart, millis, remove, seconds};

use super::cluster_of;
use crate::expiry::mug_for;
use crate::neighbours;

#[test]
#[should_panic = "the pen has outlived its cart"]
fn an_add_that_only_one_owner_has_in_time_expires_with_its_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(millis(100));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    cluster.save(c, &key, add("pen", 1));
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
#[should_panic = "the pen is back"]
fn a_clear_with_a_context_from_before_the_deadline_brings_no_line_back() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    mug_for(seconds(1), &mut cluster, 0, &key);
    let read = cluster.read(0, &key);
    cluster.save(0, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(0, &key), "nothing");
    let changes = vec![Change::Clear];
    cluster.save(
        0,
        &key,
        Write {
            changes,
            ..remove(read, "")
        },
    );
    assert_eq!(cluster.shows(0, &key), "nothing", "the pen is back");
}

/// Nothing fails, and the cart is never empty. The mug was the only line when the first context was read.
#[test]
#[should_panic = "the cart has lost its deadline"]
fn removing_the_only_line_of_an_old_context_leaves_the_deadline_over_later_lines() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let a = cluster.owners(&key)[0];
    cluster.run_for(seconds(2));
    mug_for(seconds(20), &mut cluster, a, &key);
    cluster.run_for(seconds(2));
    let old = cluster.read(a, &key);
    cluster.save(a, &key, add("pen", 1));
    cluster.save(a, &key, add("hat", 1));
    let new = cluster.read(a, &key);
    cluster.save(a, &key, remove(new, "hat"));
    cluster.save(a, &key, remove(old, "mug"));
    cluster.run_for(seconds(30));
    let shown = cluster.shows(a, &key);
    assert_eq!(shown, "nothing", "the cart has lost its deadline");
}
