//! A node is put back to a memory snapshot, and so is the witness that would have told it. It then gives a write the
//! dots of one that it has forgotten.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, add, cart, lower, object, put, remove, seconds};

use super::{A, B, C, add_alone, answer_to, at_snapshot, in_the_end, on_every_owner, only_member};
use crate::cart_bound_for;

/// B is A's witness. C still has what was saved, but restarts, and so forgets what it heard from A.
fn revert_with_the_witness(cluster: &mut Cluster, snapshot: impl Fn() -> Cluster) {
    cluster.run_for(seconds(1));
    cluster.crash(C);
    cluster.run_for(seconds(1));
    for host in [A, B] {
        cluster.revert(host, snapshot(), Revert::ClockGoesBack);
    }
    cluster.start(C);
}

#[test]
#[should_panic = "a saved write is lost"]
fn a_node_that_is_reverted_together_with_its_witness_counts_an_add_that_is_like_a_saved_one() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    assert_eq!(answer_to(&mut cluster, A, &key, add("mug", 1)), "saved");
    let cart = in_the_end(&mut cluster, &key);
    assert!(cart.contains("2 mug"), "a saved write is lost: {cart}");
}

/// A was its own witness when the snapshot was taken. The cart has since moved to a member that A no longer knows of.
#[test]
#[should_panic = "a saved write is lost"]
fn a_node_that_is_reverted_to_when_it_was_the_only_member_counts_an_add_that_is_like_a_saved_one() {
    let key = cart_bound_for(&only_member(&cart("k")), &["a2"]);
    let mut cluster = only_member(&key);
    cluster.save(A, &key, add_alone("mug"));
    let joiner = cluster.join(0);
    cluster.settle();
    cluster.revert(A, only_member(&key), Revert::ClockGoesBack);
    cluster.isolate(&[A]);
    cluster.save(A, &key, add_alone("mug"));
    cluster.mend_all();
    cluster.run_for(seconds(60));
    cluster.settle();
    let cart = cluster.shows(joiner, &key);
    assert_eq!(cart, "2 mug, 1 pen", "a saved write is lost");
}

fn with_a_first_version(key: &Key) -> Cluster {
    let mut cluster = at_snapshot(&cart("k"), 1);
    cluster.save(A, key, put(None, "first"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

/// The two rows are the same bytes, so no repair compares the values.
#[test]
#[should_panic = "a saved put is lost"]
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

/// The ticket has the dot that the tv gets.
#[test]
#[should_panic = "a saved lowering is lost"]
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

/// The mug has new dots by then, and those that the read saw are the tv's.
#[test]
#[should_panic = "a removal takes the wrong item"]
fn a_removal_whose_read_is_from_before_a_revert_takes_the_item_that_it_saw() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.save(A, &key, on_every_owner("mug"));
    let read = cluster.read(A, &key);
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    cluster.save(A, &key, add("tv", 1));
    assert_eq!(in_the_end(&mut cluster, &key), "1 mug, 1 pen, 1 tv");
    cluster.save(C, &key, remove(read, "mug"));
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "1 pen, 1 tv", "a removal takes the wrong item");
}
