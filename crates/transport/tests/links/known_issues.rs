//! The open bugs of `docs/known-defects.md` in the link. Each test asks for the right answer, and is expected to fail.

use std::time::Duration;

use cartwheel_transport::{Dropped, Traffic};
use tokio::time::{Instant, sleep};

use crate::network::{LONG_ENOUGH, Node, pair};

/// Someone who can watch one hello, and has no key, shows it to another member. The welcome that results is genuine, and
/// the caller concludes that the address it called stands for that other node. That lasts for a minute.
#[tokio::test]
#[should_panic = "one packet cut the peer off"]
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

/// The caller is slow, so it repeats its hello with the welcome unread. The other end has meanwhile forgotten its offer,
/// as it does after a pause, and makes a second one with the same id and other keys.
#[tokio::test]
#[should_panic = "were taken for a stranger's"]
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
