//! Hellos that reach the wrong node, or are answered twice.

use std::time::Duration;

use cartwheel_transport::{Dropped, To, Traffic};
use tokio::time::{Instant, sleep};

use crate::network::{LONG_ENOUGH, Node, pair};

/// Someone who can watch one hello, and has no key, shows it to another member. A welcome from that one would be genuine, and
/// the caller would conclude that the address it called stands for that other node.
#[tokio::test]
async fn a_hello_that_is_shown_to_the_wrong_member_does_not_cut_off_the_right_one() {
    let ((mut a, mut b), mut c) = (pair().await, Node::start(3).await);
    b.way().is_cut = true;
    a.send(b.id, Traffic::Request, b"first");
    a.run_with(&mut b, |b| !b.way().datagrams.is_empty()).await;
    let hello = b.way().datagrams[0].clone();
    let stranger = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    stranger.send_to(&hello, c.addr).unwrap();
    for _ in 0..20 {
        a.turn().await;
        c.turn().await;
    }

    b.way().is_cut = false;
    let began = Instant::now();
    while b.received.is_empty() && began.elapsed() < Duration::from_secs(5) {
        a.send(b.id, Traffic::Request, b"again");
        for node in [&mut a, &mut b, &mut c] {
            node.turn().await;
        }
    }
    assert!(!b.received.is_empty(), "one packet cut the peer off");
}

/// The forwarder is quicker than the path to the right member, and forwards every hello.
#[tokio::test]
async fn hellos_that_always_reach_the_wrong_member_first_do_not_cut_off_the_right_one() {
    let ((mut a, mut b), mut c) = (pair().await, Node::start(3).await);
    b.way().delay = Duration::from_millis(50);
    let stranger = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let deadline = Instant::now() + LONG_ENOUGH;
    while b.received.is_empty() {
        assert!(Instant::now() < deadline, "the peer is cut off");
        a.send(b.id, Traffic::Request, b"again");
        for packet in std::mem::take(&mut b.way().datagrams) {
            stranger.send_to(&packet, c.addr).unwrap();
        }
        for node in [&mut a, &mut c, &mut b] {
            node.turn().await;
        }
    }
}

/// Any node may answer for a seed, so the caller is misled at first.
#[tokio::test]
async fn a_hello_that_is_shown_to_another_node_does_not_hide_a_seed() {
    let (mut a, mut seed) = (Node::start(1).await, Node::start(2).await);
    let mut other = Node::start(3).await;
    let to = To::Seed(seed.addr);
    seed.way().is_cut = true;
    a.peers.send(to, Traffic::Gossip, b"first");
    a.run_with(&mut seed, |it| !it.way().datagrams.is_empty())
        .await;
    let stranger = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let hello = seed.way().datagrams[0].clone();
    stranger.send_to(&hello, other.addr).unwrap();
    other
        .run_with(&mut a, |a| a.control().handshakes() > 0)
        .await;

    seed.way().is_cut = false;
    let deadline = Instant::now() + LONG_ENOUGH / 2;
    while seed.received.is_empty() {
        assert!(Instant::now() < deadline, "the seed is hidden");
        a.peers.send(to, Traffic::Gossip, b"again");
        for node in [&mut a, &mut seed, &mut other] {
            node.turn().await;
        }
    }
}

#[tokio::test]
async fn a_seed_is_reached_under_an_address_at_which_another_member_was_listed() {
    let (mut a, mut seed) = (Node::start(1).await, Node::start(2).await);
    a.meet(3, seed.bound);
    let deadline = Instant::now() + LONG_ENOUGH;
    while seed.received.is_empty() {
        assert!(Instant::now() < deadline, "the seed is never reached");
        a.send(3, Traffic::Gossip, b"ping");
        a.peers.send(To::Seed(seed.bound), Traffic::Gossip, b"ping");
        a.turn().await;
        seed.turn().await;
    }
}

/// The caller is slow, so it repeats its hello with the welcome unread. The other end has meanwhile forgotten its offer,
/// as it does after a pause, and makes a second one with the same id and other keys.
#[tokio::test]
async fn a_member_whose_hello_was_answered_twice_is_not_taken_for_a_stranger() {
    let (mut a, mut b) = pair().await;
    a.send(b.id, Traffic::Request, b"first");
    a.peers.flush();
    for handshakes in 1..=2 {
        let deadline = Instant::now() + LONG_ENOUGH;
        while b.control().handshakes() < handshakes {
            assert!(Instant::now() < deadline, "no hello came");
            b.turn().await;
        }
        if handshakes == 1 {
            b.peers.rekey();
            sleep(Duration::from_millis(150)).await;
            a.peers.flush();
        }
    }
    let began = Instant::now();
    while b.received.is_empty() {
        assert!(began.elapsed() < LONG_ENOUGH, "no link was made");
        a.send(b.id, Traffic::Request, b"again");
        a.turn().await;
        b.turn().await;
    }
    // A connection of the forgotten session is counted too, but only a datagram makes the log blame the cluster file.
    let strangers = b.control().dropped(Dropped::Stranger);
    assert!(
        strangers <= 1,
        "{strangers} packets were taken for a stranger's"
    );
}
