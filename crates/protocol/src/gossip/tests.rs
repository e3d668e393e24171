use cartwheel_ring::{ClusterHasher, Layout};

use super::*;
use crate::Settings;

/// A cluster of one.
pub(super) fn east_1() -> (Gossip, Local) {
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

/// Fifteen nodes join under new names in each hour, and fifteen are removed.
pub(super) fn join_after_churn(days: u64) {
    let (mut gossip, mut local) = east_1();
    let removed = (0..15 * 24 * days).map(|number| Member {
        revoked_until: Some(number),
        ..Member::never_joined(&format!("gone-{number}"), "east")
    });
    gossip.learn(&mut local, removed.map(Arc::new));

    let returner = Member::new("gone-0", "east");
    let joiner = Member::new("east-2", "east");
    gossip.learn(&mut local, [&returner, &joiner].map(|it| it.clone().into()));
    let first = local.view.members().get(returner.id()).unwrap();
    assert_eq!(
        (first.phase, first.revoked_until),
        (Phase::Removed, Some(0))
    );
    assert!(local.view.is_present(joiner.id()), "the joiner was ignored");
}

#[test]
fn three_years_of_churn_keep_no_joiner_out_and_let_no_removed_member_in() {
    join_after_churn(3 * 365);
}

/// The sender is refused because this process takes it for a superseded one, or for a rival. It may be the only one that
/// ever brings the news.
#[test]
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

/// Whether east-1 takes back its removal of east-9 once `voters` have shown it a list without that. There are two other members.
fn is_outvoted(phase: Phase, voters: &[&str]) -> bool {
    let (mut gossip, mut local) = east_1();
    let me = Member {
        phase,
        ..Member::clone(&local.own_record())
    };
    local.accept([Arc::new(me)]);
    local.name.mark_known();
    (local.view.founded, gossip.inquest) = (true, None);
    for name in ["east-2", "east-3", "east-9"].iter().chain(voters) {
        let record = Arc::new(Member::new(name, "east"));
        gossip.hear(&mut local, record.id(), [record]);
        local.now += std::time::Duration::from_secs(1);
        gossip.learn(&mut local, []);
    }
    let (theirs, digest) = (local.view.members().clone(), local.view.digest());
    let order = Dismissal::Remove { revoked_until: 1 };
    gossip.move_member(&mut local, "east-9", order).unwrap();

    for name in voters {
        gossip.votes.note(&local, NodeId::of(name), digest);
    }
    let records = Vec::from_iter(theirs.all().map(|(_, record)| record.clone()));
    let from = NodeId::of(voters[0]);
    (gossip.votes.list_to_go_back_to(&local, from, &records, !0)).is_some()
}

#[test]
fn only_a_process_that_has_been_removed_is_outvoted() {
    for phase in [Phase::Active, Phase::Leaving, Phase::Left, Phase::Removed] {
        let gives_way = is_outvoted(phase, &["east-2", "east-3"]);
        assert_eq!(gives_way, phase == Phase::Removed, "{phase:?}");
    }
}

/// One credential admits any number of names with a suffix.
#[test]
fn a_thief_outvotes_nobody_under_many_names() {
    let names = ["east-2", "east-2~1", "east-2~2", "east-2~3"];
    assert!(!is_outvoted(Phase::Removed, &names), "one thief was many");
}

/// The node would vouch for it to the others, and it would own partitions long after the thief had been shut out.
#[test]
fn a_thief_joins_under_no_name_with_a_suffix() {
    for phase in [Phase::Active, Phase::Leaving, Phase::Removed] {
        let (mut gossip, mut local) = east_1();
        (local.view.founded, gossip.inquest) = (true, None);
        local.now += std::time::Duration::from_secs(1);
        let record = Member {
            phase,
            ..Member::new("east-2~0badcafe", "east")
        };
        let id = record.id();
        gossip.hear(&mut local, id, [Arc::new(record)]);
        let is_listed = local.view.members().get(id).is_some();
        assert_eq!(is_listed, phase == Phase::Removed, "{phase:?}");
    }
}
