//! The open bugs of `docs/known-defects.md` in gossip. Each test asks for the right answer, and is expected to fail.

use cartwheel_ring::{ClusterHasher, Layout};

use super::*;
use crate::Settings;

/// A cluster of one.
fn east_1() -> (Gossip, Local) {
    let layout = Layout {
        datacenters: vec!["east".into()],
        replicas_per_dc: 1,
        partitions: 1,
        hasher: ClusterHasher::new([7; 16]),
    };
    let me = Member::new("east-1", "east");
    let mut local = Local::new(Settings::new(me.clone(), layout), 0, Time::default());
    let mut gossip = Gossip::new(&local);
    gossip.learn(&mut local, [Arc::new(me)]);
    (gossip, local)
}

/// Fifteen nodes join under new names in each hour, and fifteen leave. That is 65,700 names in half a year.
#[test]
#[should_panic = "the joiner was ignored"]
fn a_node_can_join_after_half_a_year_of_churn() {
    let (mut gossip, mut local) = east_1();
    let leavers = (0..15 * 24 * 365 / 2).map(|number| Member {
        phase: Phase::Left,
        ..Member::new(&format!("gone-{number}"), "east")
    });
    gossip.learn(&mut local, leavers.map(Arc::new));
    assert_eq!(local.view.present().len(), 1);

    let ignored = local.counters.members_ignored;
    gossip.learn(&mut local, [Arc::new(Member::new("east-2", "east"))]);
    assert_eq!(
        local.counters.members_ignored, ignored,
        "the joiner was ignored"
    );
}

/// The sender is refused because this process takes it for a superseded one, or for a rival. It may be the only one that
/// ever brings the news.
#[test]
#[should_panic = "the news of the successor was dropped"]
fn a_process_learns_of_its_successor_from_a_sender_that_it_refuses() {
    let (mut gossip, mut local) = east_1();
    let mut successor = Member::clone(&local.own_record());
    successor.incarnation.term += 5;
    successor.peer_addr = "elsewhere".into();
    let term = successor.incarnation.term;
    let news = GossipMessage::Records {
        records: vec![Arc::new(successor)],
        wanted: 0,
    };
    gossip.correct(&mut local, NodeId::of("east-2"), &Body::Gossip(news));
    assert!(
        local.own_record().incarnation.term >= term,
        "the news of the successor was dropped"
    );
}

/// The name was removed at 2,000 by another node's clock, and readmitted. This node has missed both.
#[test]
#[should_panic = "the second removal was lost"]
fn a_second_removal_holds_although_its_node_missed_the_first_and_has_a_slow_clock() {
    let (mut gossip, mut local) = east_1();
    let mut record = Member::new("east-2", "east");
    gossip.learn_at_once(&mut local, vec![Arc::new(record.clone())]);
    let order = Dismissal::Remove {
        revoked_until: 1000,
    };
    gossip.move_member(&mut local, "east-2", order).unwrap();

    record.incarnation.generation += 1;
    record.revoked_until = Some(2000);
    gossip.learn_at_once(&mut local, vec![Arc::new(record.clone())]);
    let listed = local.view.members().get(record.id()).unwrap();
    assert!(
        listed.revoked_until > record.revoked_until,
        "the second removal was lost"
    );
}
