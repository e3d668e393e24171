//! A write whose attempts lie on both sides of a cut, and of its cart's deadline.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, lower, remove, seconds};

use crate::renewals::{clear, heal, mug_and_a_cut, renew};
use crate::sharing::{add_once, keyed};

/// Three pens are added on the small side in time, and again on the large side too late. Gives an owner on the large side.
fn retried_after_the_deadline(key: &Key) -> (Cluster, Host) {
    let (mut cluster, large, small) = mug_and_a_cut(key);
    cluster.save(small, key, keyed(1, add("pen", 3)));
    cluster.run_for(seconds(11));
    assert_eq!(cluster.shows(large, key), "nothing");
    cluster.save(large, key, keyed(1, add("pen", 3)));
    assert_eq!(cluster.shows(large, key), "3 pen");
    (cluster, large)
}

/// Heals the cut, and stops before a sweep can have destroyed the mug.
fn let_the_attempts_meet(cluster: &mut Cluster, host: Host, key: &Key) {
    cluster.heal();
    for _ in 0..300 {
        if cluster.stored(host, key).aliases().next().is_some() {
            return assert_eq!(cluster.stored(host, key).quantity(b"mug"), 1);
        }
        cluster.run_for(seconds(1) / 10);
    }
    panic!("the attempts have not met");
}

#[test]
fn a_retry_that_began_a_new_cart_does_not_expire_with_its_first_attempt() {
    let key = cart("k");
    let (mut cluster, large) = retried_after_the_deadline(&key);
    let_the_attempts_meet(&mut cluster, large, &key);
    assert_eq!(cluster.shows(large, &key), "3 pen");
    heal(&mut cluster);
    assert_eq!(cluster.stored(large, &key).quantity(b"mug"), 0);
    assert_eq!(cluster.shows(large, &key), "3 pen");
    cluster.finish();
}

#[test]
fn both_attempts_follow_whatever_is_done_to_the_new_cart() {
    let key = cart("k");
    for stage in ["apart", "met", "swept"] {
        for edit in ["remove", "clear", "lower", "expire"] {
            let (mut cluster, large) = retried_after_the_deadline(&key);
            match stage {
                "met" => let_the_attempts_meet(&mut cluster, large, &key),
                "swept" => heal(&mut cluster),
                _ => {}
            }
            let read = cluster.read(large, &key);
            match edit {
                "remove" => _ = cluster.save(large, &key, remove(read, "pen")),
                "clear" => _ = cluster.save(large, &key, clear(read)),
                "lower" => _ = cluster.save(large, &key, lower(read, "pen", 1)),
                _ => renew(&mut cluster, large, &key, 1),
            }
            cluster.run_for(seconds(2));
            let left = if edit == "lower" { "2 pen" } else { "nothing" };
            assert_eq!(cluster.shows(large, &key), left, "{edit}, {stage}");
            heal(&mut cluster);
            assert_eq!(cluster.shows(large, &key), left, "{edit}, {stage}");
            cluster.finish();
        }
    }
}

#[test]
fn attempts_that_were_both_in_time_expire_with_their_cart() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    for side in [small, large] {
        cluster.save(side, &key, add_once("pen"));
    }
    cluster.run_for(seconds(11));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_retry_beyond_a_cut_brings_back_no_line_that_was_shown_as_expired() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    cluster.save(large, &key, add_once("pen"));
    cluster.run_for(seconds(11));
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.save(small, &key, add_once("pen"));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.finish();
}

mod known_issues {
    use super::*;

    /// The attempt on the small side stands for one that was held up on its way. Its row is that of a retry.
    #[test]
    #[should_panic = "the pen has outlived its cart"]
    fn an_add_that_was_answered_in_time_expires_though_another_attempt_comes_late() {
        let key = cart("k");
        let (mut cluster, large, small) = mug_and_a_cut(&key);
        cluster.save(large, &key, add_once("pen"));
        cluster.run_for(seconds(11));
        cluster.save(small, &key, add_once("pen"));
        heal(&mut cluster);
        let shown = cluster.shows(large, &key);
        assert_eq!(shown, "nothing", "the pen has outlived its cart");
    }
}
