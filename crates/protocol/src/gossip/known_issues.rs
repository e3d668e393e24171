//! The open bugs of `docs/known-issues.md` in gossip. Each test asks for the right answer, and is expected to fail.

use super::tests::{east_1, join_after_churn};
use super::*;

#[test]
#[should_panic = "the joiner was ignored"]
fn a_node_can_join_after_nine_years_of_churn() {
    join_after_churn(9 * 365);
}

/// The name was removed at 2,000 by another node's clock, and readmitted. This node has missed both, and no clock tells it which
/// order came first. That is so if the other's was fast, or if this node has restarted since.
#[test]
#[should_panic = "the second removal was lost"]
fn a_second_removal_holds_although_its_node_missed_the_first_and_has_a_slow_clock() {
    let (mut gossip, mut local) = east_1();
    let mut record = Member::new("east-2", "east");
    gossip.learn_at_once(&mut local, vec![Arc::new(record.clone())]);
    gossip
        .move_member(&mut local, "east-2", Some(1000))
        .unwrap();

    record.incarnation.generation += 1;
    record.revoked_until = Some(2000);
    gossip.learn_at_once(&mut local, vec![Arc::new(record.clone())]);
    let listed = local.view.members().get(record.id()).unwrap();
    assert!(
        listed.revoked_until > record.revoked_until,
        "the second removal was lost"
    );
}
