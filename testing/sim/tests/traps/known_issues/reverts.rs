//! A node is put back to a memory snapshot, and so is the witness that would have told it. It then makes a write
//! that is the same bytes as one that it has forgotten.

use cartwheel_sim::{Revert, add, cart, seconds};

use super::{A, B, C, add_alone, answer_to, at_snapshot, in_the_end, on_every_owner, only_member};
use crate::cart_bound_for;

/// B is A's witness. C still has the mug, but has restarted, and so has forgotten what it heard from A.
#[test]
#[should_panic = "a saved write is lost"]
fn a_node_that_is_reverted_together_with_its_witness_counts_an_add_that_is_like_a_saved_one() {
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
