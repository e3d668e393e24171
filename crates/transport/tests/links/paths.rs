//! Paths that are narrow or long, or have a firewall.

use std::time::Duration;

use cartwheel_transport::Traffic;
use tokio::time::{Instant, sleep};

use crate::network::{LONG_ENOUGH, Node, Received, pair};

/// Sends the messages together, again and again, until all of one attempt have arrived. The receiver keeps talking.
async fn insist(a: &mut Node, b: &mut Node, traffic: Traffic, sizes: &[usize]) {
    let deadline = Instant::now() + LONG_ENOUGH;
    for attempt in 0_u32.. {
        assert!(
            Instant::now() < deadline,
            "messages of {sizes:?} bytes never arrive"
        );
        for size in sizes {
            let mut message = attempt.to_le_bytes().to_vec();
            message.resize(*size, 1);
            a.send(b.id, traffic, &message);
        }
        b.send(a.id, Traffic::Request, b"anything?");
        for _ in 0..3 {
            a.turn().await;
            b.turn().await;
        }
        let count = |last: &Received| {
            b.received
                .iter()
                .filter(|it| it.bytes[..4] == last.bytes[..4])
                .count()
        };
        if b.received.last().map(count) == Some(sizes.len()) {
            return b.received.clear();
        }
    }
}

#[tokio::test]
async fn no_size_is_lost_for_ever_on_a_narrow_path() {
    for (largest_datagram, size) in [(1372, 1340), (1252, 1250), (972, 1000), (548, 600)] {
        for narrows_later in [false, true] {
            let (mut a, mut b) = pair().await;
            if narrows_later {
                insist(&mut a, &mut b, Traffic::Request, &[size]).await;
            }
            for node in [&a, &b] {
                node.way().largest_datagram = Some(largest_datagram);
            }
            for _ in 0..3 {
                insist(&mut a, &mut b, Traffic::Request, &[size]).await;
            }
            assert!(a.control().narrowings() > 0 && a.resets.is_empty());
        }
    }
}

/// Half a link would look healthy to the failure detector, and lose every message of some sizes.
#[tokio::test]
async fn a_path_too_narrow_for_a_handshake_carries_nothing_and_the_sender_is_told() {
    let (mut a, mut b) = pair().await;
    b.way().largest_datagram = Some(547);
    a.send(b.id, Traffic::Gossip, b"tiny");
    a.send(b.id, Traffic::Ordered, b"tiny");
    b.send(a.id, Traffic::Gossip, b"tiny");
    b.run_with(&mut a, |a| !a.resets.is_empty()).await;
    assert!(a.received.is_empty() && b.received.is_empty());
}

#[tokio::test]
async fn small_messages_are_not_packed_or_padded_beyond_what_a_path_carries() {
    for (largest_datagram, sizes) in [(548, &[100; 30][..]), (1399, &[1100; 4])] {
        let (mut a, mut b) = pair().await;
        b.way().largest_datagram = Some(largest_datagram);
        insist(&mut a, &mut b, Traffic::Request, sizes).await;
        let by_stream = [&a, &b].map(|node| node.way().connections.concat().len());
        assert!(
            by_stream.iter().sum::<usize>() < 100,
            "they should still go by datagram"
        );
    }
}

#[tokio::test]
async fn a_healthy_path_carries_no_probe() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    let before = [a.packets_sent(), b.packets_sent()];
    for size in (100..1350).step_by(25) {
        a.send(b.id, Traffic::Request, &vec![1; size]);
        a.run_with(&mut b, |b| !b.received.is_empty()).await;
        b.send(a.id, Traffic::Request, &vec![1; 1400 - size]);
        b.run_with(&mut a, |a| !a.received.is_empty()).await;
        (a.received, b.received) = Default::default();
    }
    assert_eq!(
        [a.packets_sent(), b.packets_sent()],
        before.map(|packets| packets + 50)
    );
}

#[tokio::test]
async fn a_link_is_made_over_a_path_that_takes_seconds() {
    let (mut a, mut b) = pair().await;
    b.way().delay = Duration::from_millis(3300);
    insist(&mut a, &mut b, Traffic::Background, &[10]).await;
    insist(&mut a, &mut b, Traffic::Request, &[10]).await;
}

/// A write must be answered within 2 s, and its coordinator refuses it after 1.8 s. The request is repeated as a
/// coordinator repeats one to another data center, and no other traffic helps to find the path. Tries are counted in
/// place of time, because the machine may be busy.
#[tokio::test]
async fn a_request_over_a_narrow_path_is_answered_within_two_seconds() {
    /// After each try, in milliseconds. They add up to less than 1.8 s.
    const PAUSES: [u64; 8] = [40, 80, 160, 300, 300, 300, 300, 300];
    for (largest_datagram, size) in [(1372, 1340), (1252, 1250), (1224, 1200), (548, 600)] {
        for is_narrow in [[true, false], [false, true], [true, true]] {
            let (mut a, mut b) = pair().await;
            for (node, is_narrow) in [&b, &a].into_iter().zip(is_narrow) {
                node.way().largest_datagram = is_narrow.then_some(largest_datagram);
                node.way().delay = Duration::from_millis(10);
            }
            a.reaches(&mut b).await;
            let (message, mut tries) = (vec![1; size], 0);
            while a.received.is_empty() {
                assert!(
                    tries < PAUSES.len(),
                    "no answer where {largest_datagram} bytes pass: {is_narrow:?}"
                );
                a.send(b.id, Traffic::Request, &message);
                let next_try = Instant::now() + Duration::from_millis(PAUSES[tries]);
                while a.received.is_empty() && Instant::now() < next_try {
                    a.turn().await;
                    b.turn().await;
                    for request in std::mem::take(&mut b.received) {
                        b.send(a.id, Traffic::Request, &request.bytes);
                    }
                }
                tries += 1;
            }
            assert_eq!(a.received[0].bytes, message);
            assert_eq!(
                [&a, &b].map(|node| node.control().narrowings() > 0),
                is_narrow
            );
        }
    }
}

/// Small messages keep the link up by UDP, while a firewall forgets its idle connection. Five minutes is usual for that.
#[tokio::test]
async fn a_large_message_gets_through_a_firewall_that_forgets_idle_connections() {
    const FORGETS_AFTER: Duration = Duration::from_secs(30);
    let (mut a, mut b) = pair().await;
    for node in [&a, &b] {
        node.way().forgets_after = Some(FORGETS_AFTER);
    }
    let is_large = |node: &Node| node.received.iter().any(|it| it.bytes.len() == 4096);
    a.send(b.id, Traffic::Request, &[1; 4096]);
    a.run_with(&mut b, is_large).await;
    b.received.clear();
    let connections = a.way().connections.len() + b.way().connections.len();

    let began = Instant::now();
    while began.elapsed() < FORGETS_AFTER + Duration::from_secs(1) {
        a.send(b.id, Traffic::Gossip, b"ping");
        b.send(a.id, Traffic::Gossip, b"ping");
        a.turn().await;
        b.turn().await;
        sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(
        a.way().connections.len() + b.way().connections.len(),
        connections
    );
    a.send(b.id, Traffic::Request, &[1; 4096]);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(2) {
        a.turn().await;
        b.turn().await;
    }
    assert!(is_large(&b), "the large message is stuck");
}

/// The node would otherwise take the peer for reachable, and wait without end for it to confirm a large write.
#[tokio::test]
async fn a_peer_without_tcp_falls_silent_until_a_connection_can_be_made() {
    let (mut a, mut b) = pair().await;
    for node in [&a, &b] {
        node.way().drops_connections = true;
    }
    // Each fresh link is a chance for datagrams to get through, so the silence must last for a whole link's life.
    let (deadline, mut resets_when_heard) = (Instant::now() + LONG_ENOUGH, 0);
    while a.resets.len().min(b.resets.len()) < resets_when_heard + 3 {
        assert!(Instant::now() < deadline, "the peer is still heard");
        a.send(b.id, Traffic::Gossip, b"ping");
        b.send(a.id, Traffic::Gossip, b"ping");
        a.turn().await;
        b.turn().await;
        if a.received.drain(..).count() + b.received.drain(..).count() > 0 {
            resets_when_heard = a.resets.len().min(b.resets.len());
        }
        sleep(Duration::from_millis(50)).await;
    }

    for node in [&a, &b] {
        node.way().drops_connections = false;
    }
    let deadline = Instant::now() + LONG_ENOUGH;
    while b.received.is_empty() {
        assert!(Instant::now() < deadline, "the peer is never heard again");
        a.send(b.id, Traffic::Gossip, b"ping");
        a.turn().await;
        b.turn().await;
    }
    // Small messages are datagrams again.
    let is_carrier = |datagram: &Vec<u8>| (300..400).contains(&datagram.len());
    b.way().datagrams.clear();
    while !b.way().datagrams.iter().any(is_carrier) {
        assert!(Instant::now() < deadline, "all still goes by stream");
        a.send(b.id, Traffic::Gossip, &[7; 300]);
        a.turn().await;
        b.turn().await;
    }
}

/// The end that has dialled sends first, and then the other. Each sends again after a reset, as the protocols do.
#[tokio::test]
async fn large_messages_cross_a_path_that_drops_large_tcp_packets() {
    let (mut a, mut b) = pair().await;
    for node in [&a, &b] {
        node.way().largest_segment = Some(556);
    }
    a.reaches(&mut b).await;
    for _ in 0..2 {
        for bytes in [4 << 10, 300 << 10] {
            let (message, deadline) = (vec![7; bytes], Instant::now() + LONG_ENOUGH);
            let mut resets_when_sent = None;
            while !b.received.drain(..).any(|it| it.bytes == message) {
                assert!(Instant::now() < deadline, "the message never arrives");
                if resets_when_sent.replace(a.resets.len()) != Some(a.resets.len()) {
                    a.send(b.id, Traffic::Request, &message);
                }
                a.send(b.id, Traffic::Gossip, b"ping");
                b.send(a.id, Traffic::Gossip, b"ping");
                a.turn().await;
                b.turn().await;
                sleep(Duration::from_millis(10)).await;
            }
        }
        std::mem::swap(&mut a, &mut b);
    }
}

mod known_issues {
    use super::*;

    /// The link must first time out, which takes three seconds.
    #[tokio::test]
    #[should_panic = "the link was reset"]
    async fn the_first_large_message_crosses_a_path_that_drops_large_tcp_packets() {
        assert!(arrives_without_a_reset(None).await);
        assert!(
            arrives_without_a_reset(Some(556)).await,
            "the link was reset"
        );
    }

    async fn arrives_without_a_reset(largest_segment: Option<u32>) -> bool {
        let (mut a, mut b) = pair().await;
        for node in [&a, &b] {
            node.way().largest_segment = largest_segment;
        }
        a.reaches(&mut b).await;
        let (message, deadline, resets) = (
            vec![7; 4 << 10],
            Instant::now() + LONG_ENOUGH,
            a.resets.len(),
        );
        a.send(b.id, Traffic::Request, &message);
        while a.resets.len() == resets {
            assert!(Instant::now() < deadline, "the message never arrives");
            a.send(b.id, Traffic::Gossip, b"ping");
            b.send(a.id, Traffic::Gossip, b"ping");
            a.turn().await;
            b.turn().await;
            if b.received.drain(..).any(|it| it.bytes == message) {
                return true;
            }
            sleep(Duration::from_millis(10)).await;
        }
        false
    }
}
