//! A node is put back to a memory snapshot, and so is the witness that would have told it. It then gives a write the
//! dots of one that it has forgotten.

use cartwheel_sim::{Revert, add, cart, object, remove, seconds, set};

use super::{A, C, add_alone, answer_to, at_snapshot, in_the_end, on_every_owner, only_member};
use crate::cart_bound_for;
use crate::collisions::{
    after_a_removal_with_a_read_from_before_a_revert, renewed_around_a_revert,
    revert_with_the_witness,
};
use crate::stranded_edits::{Revival, reverted_around_a_deleted_put};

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

/// The forgotten write that has its dot has been replaced, by one with an earlier deadline.
#[test]
#[should_panic = "a saved renewal is lost"]
fn a_renewal_holds_although_its_dot_has_been_replaced_in_the_name_of_another() {
    let short = Some(seconds(100));
    let cart = renewed_around_a_revert(&[short, short], Some(seconds(1000)));
    assert_eq!(cart, "1 pen", "a saved renewal is lost");
}

/// The mug has new dots by then, and the removal ends only those that the read saw.
#[test]
#[should_panic = "a removal leaves the item that it saw"]
fn a_removal_whose_read_is_from_before_a_revert_takes_the_item_that_it_saw() {
    let cart = after_a_removal_with_a_read_from_before_a_revert();
    assert_eq!(cart, "1 pen, 1 tv", "a removal leaves the item that it saw");
}

/// C has pulled nothing since the snapshot, and has restarted. So no node has any sign of the revert.
#[test]
#[should_panic = "a saved set is lost"]
fn a_set_keeps_its_line_although_no_node_can_learn_of_its_revert() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.hold(|item| item.is_background());
    cluster.save(A, &key, on_every_owner("mug"));
    let read = cluster.read(A, &key);
    cluster.save(A, &key, remove(read, "mug"));
    revert_with_the_witness(&mut cluster, || at_snapshot(&key, 1));
    cluster.take_held();
    cluster.release();
    cluster.isolate(&[C]);
    let read = cluster.read(A, &key);
    cluster.save(A, &key, set(read, "pen", 5));
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "5 pen", "a saved set is lost");
}

/// The snapshot has the version, and the delete has reached only a disk that never had it.
#[test]
#[should_panic = "a deleted version is back"]
fn a_version_that_is_deleted_through_an_old_disk_stays_so_after_a_revert() {
    let key = object("doc");
    let mut cluster = reverted_around_a_deleted_put(&key, Revival::AfterThePut);
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions, "nothing", "a deleted version is back");
}
