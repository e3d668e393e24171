//! Carts that the sides of a split began or renewed apart, and that meet in one key.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, seconds};

use crate::amendments::lag;
use crate::renewals::{clear, heal, renew};
use crate::{neighbours, nine};

fn cut_off(cluster: &mut Cluster, owner: Host) {
    let [d, e] = neighbours(cluster, owner);
    cluster.isolate(&[owner, d, e]);
}

/// The large side gives a mug two minutes. Then the small side begins the cart too, with a pen. Gives the owners.
fn begun_on_both_sides(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners @ [large, _, small]) = nine(key);
    cut_off(&mut cluster, small);
    cluster.save(large, key, add("mug", 1));
    renew(&mut cluster, large, key, 120);
    cluster.run_for(seconds(5));
    cluster.save(small, key, add("pen", 1));
    (cluster, owners)
}

#[test]
fn an_add_after_a_heal_takes_the_deadline_of_a_cart_that_both_sides_began() {
    let key = cart("k");
    let (mut cluster, [large, ..]) = begun_on_both_sides(&key);
    heal(&mut cluster);
    cluster.save(large, &key, add("cup", 1));
    cluster.run_for(seconds(130));
    assert_eq!(cluster.shows(large, &key), "1 pen");
}

/// The add's home has only the pen, and its replica has both carts.
#[test]
fn so_does_an_add_through_an_owner_that_has_only_the_cart_with_no_deadline() {
    let key = cart("k");
    let (mut cluster, [large, other, small]) = begun_on_both_sides(&key);
    lag(&mut cluster, small);
    cluster.mend_all();
    assert!(cluster.run_until(seconds(60), |it| {
        [large, other].map(|owner| it.stored(owner, &key).has_line(b"pen")) == [true; 2]
    }));
    assert!(!cluster.stored(small, &key).has_line(b"mug"));
    cluster.save(small, &key, add("cup", 1));
    cluster.release();
    cluster.run_for(seconds(130));
    assert_eq!(cluster.shows(large, &key), "1 pen");
}

/// The small side's deadline is a minute. The large side checks out, and its next cart has expired when the small side adds a pen.
fn adds_after_the_next_cart_has_expired(has_small_side_the_mug: bool) {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine(&key);
    if !has_small_side_the_mug {
        cut_off(&mut cluster, small);
    }
    cluster.save(large, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    if has_small_side_the_mug {
        cut_off(&mut cluster, small);
    }
    renew(&mut cluster, small, &key, 60);
    let read = cluster.read(large, &key);
    cluster.save(large, &key, clear(read));
    cluster.save(small, &key, add("cup", 1));
    cluster.run_for(seconds(2));
    cluster.save(large, &key, add("hat", 1));
    renew(&mut cluster, large, &key, 5);
    cluster.run_for(seconds(7));
    cluster.save(small, &key, add("pen", 1));
    heal(&mut cluster);
    cluster.run_for(seconds(70));
    assert_eq!(cluster.shows(large, &key), "1 pen", "a saved add is lost");
}

#[test]
fn a_deadline_that_a_checkout_missed_lends_no_time_to_the_next_carts() {
    adds_after_the_next_cart_has_expired(true);
}

#[test]
fn nor_does_a_deadline_that_saw_no_cart() {
    adds_after_the_next_cart_has_expired(false);
}

mod known_issues {
    use cartwheel_sim::remove;

    use super::*;

    /// Had the mug been removed before the pen came, the cart would have been empty, and every node would be as it is.
    #[test]
    #[should_panic = "the pen has outlived its cart"]
    fn a_cart_that_was_never_empty_keeps_its_deadline_although_each_side_removed_a_line() {
        let key = cart("k");
        let (mut cluster, [large, _, small]) = nine(&key);
        cluster.save(large, &key, add("mug", 1));
        cluster.save(large, &key, add("hat", 1));
        renew(&mut cluster, large, &key, 60);
        cluster.run_for(seconds(2));
        cut_off(&mut cluster, small);
        let read = cluster.read(small, &key);
        cluster.save(small, &key, remove(read, "hat"));
        cluster.save(small, &key, add("pen", 1));
        let read = cluster.read(large, &key);
        cluster.save(large, &key, remove(read, "mug"));
        heal(&mut cluster);
        cluster.run_for(seconds(70));
        let shown = cluster.shows(large, &key);
        assert_eq!(shown, "nothing", "the pen has outlived its cart");
    }
}
