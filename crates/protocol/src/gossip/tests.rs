use cartwheel_ring::{ClusterHasher, Layout};

use super::*;
use crate::{Notary, Settings};

/// A statement is its own signature.
#[derive(Debug)]
struct Echo;

impl Notary for Echo {
    fn verifies(&self, statement: &[u8], signature: &[u8]) -> bool {
        statement == signature
    }

    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        Some(statement.to_vec())
    }
}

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
    local.settings.authority.notary = Some(Arc::new(Echo));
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
fn is_outvoted(phase: Phase, voters: &[&str], is_signed: bool) -> bool {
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
    if is_signed {
        gossip.move_member(&mut local, "east-9", Some(1)).unwrap();
    } else {
        local.accept([Arc::new(Member {
            revoked_until: Some(1),
            ..Member::never_joined("east-9", "east")
        })]);
    }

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
        let gives_way = is_outvoted(phase, &["east-2", "east-3"], false);
        assert_eq!(gives_way, phase == Phase::Removed, "{phase:?}");
    }
}

#[test]
fn a_signed_order_is_never_outvoted() {
    assert!(!is_outvoted(Phase::Removed, &["east-2", "east-3"], true));
}

/// One credential admits any number of names with a suffix.
#[test]
fn a_thief_outvotes_nobody_under_many_names() {
    let names = ["east-2", "east-2~1", "east-2~2", "east-2~3"];
    assert!(
        !is_outvoted(Phase::Removed, &names, false),
        "one thief was many"
    );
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

/// East-2 has been removed once, and has joined again. Each record comes from east-2 itself, whose word needs no hearing.
#[test]
fn a_genuine_order_does_only_what_it_says() {
    use Phase::{Active, Leaving, Left, Removed};
    for (story, (name, generation, removal), (phase, revoked_until), is_taken) in [
        ("a leave", ("east-2", 1, None), (Leaving, 5), true),
        ("a removal", ("east-2", 1, Some(9)), (Removed, 9), true),
        (
            "another's removal",
            ("east-3", 1, Some(9)),
            (Removed, 9),
            false,
        ),
        (
            "the last removal",
            ("east-2", 0, Some(5)),
            (Removed, 5),
            false,
        ),
        ("an earlier leave", ("east-2", 0, None), (Left, 5), false),
        (
            "a leave as a removal",
            ("east-2", 1, None),
            (Removed, 5),
            false,
        ),
        (
            "a higher number",
            ("east-2", 0, Some(5)),
            (Active, 9),
            false,
        ),
    ] {
        let (mut gossip, mut local) = east_1();
        (local.view.founded, gossip.inquest) = (true, None);
        let mut record = Member::new("east-2", "east");
        (record.incarnation.generation, record.revoked_until) = (1, Some(5));
        local.accept([Arc::new(record.clone())]);
        let before = local.view.digest();

        let order = cartwheel_ring::Order {
            generation,
            removal,
        };
        let signed = local.settings.authority.sign(name, order).map(Arc::new);
        (record.orders.dismissal, record.orders.revocation) = (signed.clone(), signed);
        (record.phase, record.revoked_until) = (phase, Some(revoked_until));
        gossip.hear(&mut local, record.id(), [Arc::new(record)]);
        assert_eq!(local.view.digest() != before, is_taken, "{story}");
    }
}

/// Without its order, the removal would spread no further.
#[test]
fn a_later_record_neither_drops_nor_spoils_an_order() {
    for is_spoilt in [false, true] {
        let (mut gossip, mut local) = east_1();
        (local.view.founded, gossip.inquest) = (true, None);
        gossip.move_member(&mut local, "east-2", Some(5)).unwrap();
        let id = NodeId::of("east-2");
        let mut later = Member::clone(local.view.members().get(id).unwrap());
        let genuine = std::mem::take(&mut later.orders);
        if is_spoilt {
            let mut spoilt = genuine.dismissal.clone().unwrap();
            Arc::make_mut(&mut spoilt).order.removal = Some(6);
            later.orders.dismissal = Some(spoilt);
        }
        later.incarnation.revision += 1;
        gossip.hear(&mut local, id, [Arc::new(later)]);
        let listed = local.view.members().get(id).unwrap();
        assert_eq!((listed.incarnation.revision, &listed.orders), (1, &genuine));
    }
}
