//! A node whose credential is revoked. It ignores the notice here, as a thief's would.

use cartwheel_transport::{Dropped, Revocation, Sockets, To, Traffic};

use crate::network::{EVERY_WAY, Node, OLD, OPERATOR, card, key, pair, start_peers};

/// The other tests' credentials were issued at 0.
const REMOVAL: u64 = 1000;
const PROOF: &[u8] = &[7; 70];
const NOTICE: Option<Revocation> = Some(Revocation {
    issued: 0,
    until: REMOVAL,
});

/// Both keep sending in every way, until `member` has refused `revoked` three more times.
async fn expect_nothing_to_pass(member: &mut Node, revoked: &mut Node) {
    let refusals = member.control().dropped(Dropped::Revoked);
    for round in 1..=3 {
        for traffic in EVERY_WAY {
            member.send(revoked.id, traffic, b"a cart");
            revoked.send(member.id, traffic, b"an order");
        }
        revoked
            .run_with(member, |member| {
                member.control().dropped(Dropped::Revoked) >= refusals + round
            })
            .await;
    }
    assert!(member.received.is_empty() && revoked.received.is_empty());
    assert_eq!(member.control().links_up(), 0);
}

#[tokio::test]
async fn revoking_a_credential_ends_its_link_and_no_new_one_is_made() {
    let (mut member, mut revoked) = pair().await;
    revoked.reaches(&mut member).await;
    member.peers.revoke("east-2", REMOVAL, PROOF);
    assert_eq!(member.control().links_up(), 0);
    expect_nothing_to_pass(&mut member, &mut revoked).await;
}

#[tokio::test]
async fn a_link_is_made_again_once_the_revocation_is_forgotten() {
    let (mut member, mut revoked) = pair().await;
    member.peers.revoke("east-2", REMOVAL, PROOF);
    expect_nothing_to_pass(&mut member, &mut revoked).await;
    member.peers.forget_revocation("east-2");
    // What was sent meanwhile may come first.
    member.send(revoked.id, Traffic::Gossip, b"hello");
    member
        .run_with(&mut revoked, |it| !it.received.is_empty())
        .await;
}

#[tokio::test]
async fn a_revoked_node_is_told_why_whichever_end_calls() {
    for does_member_call in [true, false] {
        let (mut member, mut revoked) = pair().await;
        member.peers.revoke("east-2", REMOVAL, PROOF);
        match does_member_call {
            true => member
                .peers
                .send(To::Seed(revoked.addr), Traffic::Gossip, b"a ping"),
            false => revoked.send(member.id, Traffic::Gossip, b"a ping"),
        }
        member
            .run_with(&mut revoked, |revoked| revoked.peers.revocation().is_some())
            .await;
        assert_eq!(revoked.peers.revocation(), NOTICE);
        assert!(revoked.peers.notices().all(|it| it.proof == PROOF));
        assert!(member.received.is_empty() && revoked.received.is_empty());
    }
}

#[tokio::test]
async fn only_a_credential_that_was_issued_after_the_revocation_readmits_the_name() {
    let mut member = Node::start(1).await;
    member.peers.revoke("east-2", REMOVAL, PROOF);
    member.peers.revoke("east-2", 0, PROOF);
    for issued in [REMOVAL, REMOVAL + 1] {
        let mut node = Node::start_with(2, OLD, OPERATOR.admit("east-2", "east", issued)).await;
        node.meet(member.id, member.addr);
        member.meet(node.id, node.addr);
        match issued {
            REMOVAL => expect_nothing_to_pass(&mut member, &mut node).await,
            _ => node.reaches(&mut member).await,
        }
    }
    assert_eq!(
        member.control().latest_credential_of("east-2"),
        Some(REMOVAL + 1)
    );
}

/// A credential also covers the names under which a replaced process hands over its rows.
#[tokio::test]
async fn a_revoked_credential_is_refused_under_a_suffixed_name() {
    let (mut member, mut revoked) = pair().await;
    member.peers.revoke("east-2", REMOVAL, PROOF);
    let sockets = Sockets::bind(([127, 0, 0, 42], 0).into()).unwrap();
    let mut suffixed = card(2, sockets.addr());
    suffixed.name += "~0badcafe";
    revoked.peers = start_peers(sockets, suffixed, OLD, key(2));
    revoked
        .peers
        .send(To::Seed(member.addr), Traffic::Gossip, b"a ping");
    member
        .run_with(&mut revoked, |revoked| revoked.peers.revocation().is_some())
        .await;
    assert_eq!(member.received, []);
}

#[tokio::test]
async fn a_revoked_node_cannot_tell_a_member_that_it_is_revoked() {
    let (mut member, mut revoked) = pair().await;
    member.peers.revoke("east-2", REMOVAL, PROOF);
    revoked.peers.revoke("east-1", REMOVAL, PROOF);
    revoked.send(member.id, Traffic::Gossip, b"a ping");
    revoked
        .run_with(&mut member, |member| {
            member.control().dropped(Dropped::Stale) > 0
        })
        .await;
    assert!(
        revoked.control().dropped(Dropped::Revoked) > 0,
        "it did send its notice"
    );
    member.send(revoked.id, Traffic::Gossip, b"a ping");
    revoked
        .run_with(&mut member, |member| member.control().queued_bytes() == 0)
        .await;
    assert_eq!(member.peers.revocation(), None);
}
