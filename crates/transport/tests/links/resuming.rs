//! Links that outlive a silence, and connections that are made only when needed.

use std::net::UdpSocket;
use std::time::Duration;

use cartwheel_transport::{Link, Traffic};
use tokio::time::{Instant, sleep};

use crate::network::{LONG_ENOUGH, Node, pair};

fn handshakes(a: &Node, b: &Node) -> [u64; 2] {
    [a, b].map(|node| node.control().handshakes())
}

/// Cuts both ways, until the first node has noticed, or with `both_talk` each has.
async fn cut(a: &mut Node, b: &mut Node, both_talk: bool) {
    (a.way().is_cut, b.way().is_cut) = (true, true);
    let deadline = Instant::now() + LONG_ENOUGH;
    while a.control().links_up() > 0 || (both_talk && b.control().links_up() > 0) {
        assert!(Instant::now() < deadline, "the link is never given up");
        a.send(b.id, Traffic::Request, b"anyone?");
        if both_talk {
            b.send(a.id, Traffic::Request, b"anyone?");
        }
        a.turn().await;
        b.turn().await;
    }
    b.run_with(a, |a| a.control().queued_bytes() == 0).await;
    a.run_with(b, |b| b.control().queued_bytes() == 0).await;
}

fn heal(a: &Node, b: &Node) {
    (a.way().is_cut, b.way().is_cut) = (false, false);
}

/// Sends in every way, again after each reset, as the protocols do.
async fn insist(a: &mut Node, b: &mut Node) {
    let deadline = Instant::now() + LONG_ENOUGH;
    for traffic in crate::network::EVERY_WAY {
        let mut resets = None;
        while !b.received.drain(..).any(|it| it.traffic == traffic) {
            assert!(Instant::now() < deadline, "{traffic:?} never arrives");
            let count = a.resets.len() + b.resets.len();
            if resets.replace(count) != Some(count) {
                a.send(b.id, traffic, b"hello");
            }
            a.turn().await;
            b.turn().await;
        }
    }
}

#[tokio::test]
async fn a_heal_needs_no_handshake_and_a_cut_costs_only_small_packets() {
    for both_talk in [true, false] {
        let (mut a, mut b) = pair().await;
        a.reaches(&mut b).await;
        let before = handshakes(&a, &b);
        b.way().datagrams.clear();
        cut(&mut a, &mut b, both_talk).await;
        assert!(b.way().datagrams.iter().all(|it| it.len() < 100));
        heal(&a, &b);
        insist(&mut a, &mut b).await;
        insist(&mut b, &mut a).await;
        assert_eq!(handshakes(&a, &b), before);
        assert!(a.control().resumptions() > 0);
    }
}

#[tokio::test]
async fn a_peer_that_restarted_in_a_cut_is_reached_at_the_first_try() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    cut(&mut a, &mut b, false).await;
    let mut b = b.restart_as(2).await;
    heal(&a, &b);
    a.reaches(&mut b).await;
    assert_eq!(a.control().resumptions(), 0);
}

#[tokio::test]
async fn a_suspended_link_ends_with_a_rekey_a_revocation_or_its_secret() {
    let ends: [fn(&mut Node); 3] = [
        |node| node.peers.rekey(),
        |node| node.peers.revoke("east-2", 0, &[]),
        |node| node.control().set_secrets(&[crate::network::NEW]),
    ];
    for end in ends {
        let (mut a, mut b) = pair().await;
        a.reaches(&mut b).await;
        cut(&mut a, &mut b, false).await;
        end(&mut a);
        heal(&a, &b);
        b.send(a.id, Traffic::Request, b"under the old keys");
        let stale = |node: &Node| node.control().dropped(cartwheel_transport::Dropped::Stale);
        let before = stale(&a);
        b.run_with(&mut a, |a| stale(a) > before).await;
        assert!(a.received.is_empty() && a.control().resumptions() == 0);
    }
}

/// More often than a session has numbers for its connections. A number that was used twice would repeat nonces.
#[tokio::test]
async fn a_link_that_keeps_failing_never_names_two_connections_alike() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    for _ in 0..40 {
        let link = Link {
            to: "east".into(),
            cut: true,
            ..Link::default()
        };
        a.control().set_links(vec![link]).unwrap();
        a.turn().await;
        a.send(b.id, Traffic::Ordered, b"lost");
        b.run_with(&mut a, |a| a.control().links_up() == 0).await;
        a.control().set_links(Vec::new()).unwrap();
        insist(&mut a, &mut b).await;
    }
    let recorded = b.way().connections.clone();
    let mut names = Vec::from_iter(recorded.iter().filter_map(|it| it.get(..9)));
    let count = names.len();
    names.sort_unstable();
    names.dedup();
    assert!(names.len() == count && count >= 40);
    assert!((2..20).contains(&a.control().handshakes()));
}

#[tokio::test]
async fn a_node_with_many_peers_dials_only_for_a_stream_and_from_either_end() {
    let (mut a, mut b) = pair().await;
    let others = [(); 20].map(|()| UdpSocket::bind("127.0.0.39:0").unwrap());
    for (id, socket) in (10..).zip(&others) {
        a.meet(id, socket.local_addr().unwrap());
        a.send(id, Traffic::Gossip, b"ping");
    }
    a.send(b.id, Traffic::Request, b"your largest, please");
    a.run_with(&mut b, |b| b.received.len() == 1).await;
    sleep(Duration::from_millis(100)).await;
    let dialled = |a: &Node, b: &Node| [b, a].map(|node| node.way().connections.len());
    assert_eq!(dialled(&a, &b), [0, 0]);

    b.send(a.id, Traffic::Bulk, &vec![7; 1 << 20]);
    b.run_with(&mut a, |a| a.received.len() == 1).await;
    a.send(b.id, Traffic::Bulk, &vec![7; 1 << 20]);
    a.run_with(&mut b, |b| b.received.len() == 2).await;
    assert_eq!(dialled(&a, &b), [0, 1]);
    assert!(a.resets.is_empty() && b.resets.is_empty());
}
