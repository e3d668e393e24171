//! Restarts, cuts, snapshots and full queues.

use std::time::Duration;

use cartwheel_transport::{Dropped, Traffic};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::network::{LONG_ENOUGH, NEW, Node, OLD, pair};

#[tokio::test]
async fn a_restarted_peer_is_reached_at_the_first_try() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    let mut b = b.restart_as(2).await;
    b.run_with(&mut a, |a| a.resets == [2]).await;
    a.reaches(&mut b).await;
}

/// No connection is closed, so the first message is lost. That alone must bring the link back.
#[tokio::test]
async fn a_peer_that_lost_power_is_reached_at_the_second_try() {
    for new_id in [2, 3] {
        let (mut a, mut b) = pair().await;
        a.reaches(&mut b).await;
        b.way().hides_closing = true;
        let mut b = b.restart_as(new_id).await;
        a.meet(b.id, b.addr);
        a.send(b.id, Traffic::Request, b"lost");
        a.run_with(&mut b, |b| b.control().links_up() == 1).await;
        assert_eq!(a.resets, [2]);
        a.reaches(&mut b).await;
    }
}

/// Ten missing of a thousand would be loss enough for second copies.
#[tokio::test]
async fn datagrams_that_were_lost_in_an_outage_do_not_make_a_link_send_everything_twice() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    b.way().is_cut = true;
    for _ in 0..10 {
        a.send(b.id, Traffic::Request, b"lost");
        a.turn().await;
    }
    let began = Instant::now();
    b.run_with(&mut a, |_| began.elapsed() > Duration::from_millis(2100))
        .await;
    b.way().is_cut = false;
    for count in 1..=1100 {
        a.send(b.id, Traffic::Request, b"question");
        a.run_with(&mut b, |b| b.received.len() == count).await;
        b.send(a.id, Traffic::Request, b"answer");
    }
    b.run_with(&mut a, |a| a.received.len() == 1100).await;
    assert_eq!(
        (a.control().dropped(Dropped::Repeated), &a.resets[..]),
        (0, &[][..])
    );
}

#[tokio::test]
async fn datagrams_that_a_node_drops_after_a_pause_do_not_make_it_send_everything_twice() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    while b.control().dropped(Dropped::Stale) < 10 {
        a.send(b.id, Traffic::Request, b"lost");
        a.turn().await;
        b.peers.discard_datagrams();
    }
    while a.received.len() < 1100 {
        a.send(b.id, Traffic::Request, b"question");
        a.run_with(&mut b, |b| !b.received.is_empty()).await;
        b.received.clear();
        b.send(a.id, Traffic::Request, b"answer");
    }
    assert_eq!(a.control().dropped(Dropped::Repeated), 0);
}

#[tokio::test]
async fn a_peer_that_is_cut_off_costs_two_packets_a_second_and_is_reached_at_the_first_try_afterwards()
 {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    b.way().is_cut = true;
    let deadline = Instant::now() + LONG_ENOUGH;
    while a.resets.is_empty() {
        assert!(Instant::now() < deadline, "the link is never given up");
        a.send(b.id, Traffic::Request, b"anyone?");
        a.turn().await;
    }
    let (began, packets) = (Instant::now(), a.packets_sent());
    while began.elapsed() < Duration::from_secs(4) {
        a.send(b.id, Traffic::Request, b"anyone?");
        a.turn().await;
    }
    assert!(a.packets_sent() - packets <= 4 + 2 * began.elapsed().as_secs());

    // With no further message, it costs nothing.
    b.run_with(&mut a, |a| a.control().queued_bytes() == 0)
        .await;
    let (began, packets) = (Instant::now(), a.packets_sent());
    b.run_with(&mut a, |_| began.elapsed() > Duration::from_secs(1))
        .await;
    assert_eq!(a.packets_sent(), packets);

    b.way().is_cut = false;
    a.reaches(&mut b).await;
    b.reaches(&mut a).await;
}

/// The id of the session is in each packet's header, and every session has keys of its own.
#[tokio::test]
async fn after_a_rekey_nothing_is_sealed_or_opened_with_the_old_keys() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    let session_of = |packet: &[u8]| packet[3..11].to_vec();
    let old_session = session_of(&std::mem::take(&mut b.way().datagrams)[0]);
    let old_connections = b.way().connections.clone();

    a.send(b.id, Traffic::Request, b"gathered before");
    a.send(b.id, Traffic::Ordered, b"gathered before");
    a.peers.rekey();
    a.run_with(&mut b, |b| !b.received.is_empty()).await;
    assert_eq!(
        b.received.pop().map(|message| message.traffic),
        Some(Traffic::Request)
    );
    a.reaches(&mut b).await;
    assert_eq!([&a.resets[..], &b.resets[..]], [[b.id], [a.id]]);
    assert!(
        b.way()
            .datagrams
            .iter()
            .all(|packet| session_of(packet) != old_session)
    );
    assert_eq!(b.way().connections[..2], old_connections);

    b.send(a.id, Traffic::Request, b"sealed before");
    b.peers.flush();
    a.peers.rekey();
    b.run_with(&mut a, |a| a.control().dropped(Dropped::Stale) > 0)
        .await;
    assert_eq!(a.received, []);
}

#[tokio::test]
async fn the_secret_rotates_and_only_retiring_it_resets_a_link() {
    let (mut a, mut b) = pair().await;
    let mut left_behind = Node::start(3).await;
    left_behind.meet(b.id, b.addr);
    left_behind.reaches(&mut b).await;
    for secrets in [&[OLD, NEW][..], &[NEW, OLD]] {
        for _ in 0..2 {
            a.control().set_secrets(secrets);
            a.reaches(&mut b).await;
            b.reaches(&mut a).await;
            (a, b) = (b, a);
        }
    }
    assert!(a.resets.is_empty() && b.resets.is_empty());
    for _ in 0..2 {
        a.control().set_secrets(&[NEW]);
        a.run_with(&mut b, |b| !b.resets.is_empty()).await;
        a.reaches(&mut b).await;
        b.reaches(&mut a).await;
        (a, b) = (b, a);
    }
    b.run_with(&mut left_behind, |node| node.control().links_up() == 0)
        .await;
    left_behind.send(b.id, Traffic::Gossip, b"let me in");
    left_behind
        .run_with(&mut b, |b| b.control().dropped(Dropped::Stranger) > 0)
        .await;
    assert_eq!(b.received, []);
}

#[tokio::test]
async fn a_peer_that_never_answers_pins_bounded_memory_and_the_sender_is_told() {
    let (mut a, mut b) = pair().await;
    b.way().is_cut = true;
    (0..100).for_each(|_| a.send(b.id, Traffic::Request, &[0; 1 << 20]));
    (0..10_000).for_each(|_| a.send(b.id, Traffic::Request, &[0; 1000]));
    assert!(a.control().queued_bytes() < 35 << 20);
    b.run_with(&mut a, |a| a.control().queued_bytes() == 0)
        .await;
    assert!(a.resets.contains(&b.id));
}

#[tokio::test]
async fn all_peers_together_pin_bounded_memory() {
    let (mut a, mut b) = pair().await;
    for id in 10..30 {
        a.meet(id, ([127, 0, 0, 39], id as u16).into());
        (0..30).for_each(|_| a.send(id, Traffic::Bulk, &[0; 1 << 20]));
        assert!(a.control().queued_bytes() <= 256 << 20);
    }
    a.reaches(&mut b).await;
    assert!(
        !a.resets.contains(&b.id),
        "the peer with the least waiting must not pay"
    );
}

#[tokio::test]
async fn a_stalled_stream_holds_up_no_datagram_and_pins_bounded_memory_until_it_is_given_up() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    // The connection stalls in the relay, which still records the datagrams that reach it.
    b.way().is_cut = true;
    (0..25).for_each(|_| a.send(b.id, Traffic::Request, &[0; 1 << 20]));
    a.turn().await;
    assert_eq!(a.resets, []);
    let datagrams = b.way().datagrams.len();
    a.send(b.id, Traffic::Request, b"quick");
    a.run_with(&mut b, |b| b.way().datagrams.len() > datagrams)
        .await;

    let requests_bytes = a.control().queued_bytes();
    (0..100).for_each(|_| a.send(b.id, Traffic::Bulk, &[0; 1 << 20]));
    assert!(a.control().queued_bytes() - requests_bytes < 35 << 20);
    b.run_with(&mut a, |a| a.resets == [2]).await;
    assert!(a.control().queued_bytes() < 2 << 20);
}

#[tokio::test]
async fn a_burst_of_large_replies_is_cut_short_and_resets_nothing() {
    for traffic in [Traffic::Request, Traffic::Bulk] {
        let (mut a, mut b) = pair().await;
        a.reaches(&mut b).await;
        a.send(b.id, Traffic::Ordered, b"before");
        (0..100).for_each(|_| a.send(b.id, traffic, &[0; 1 << 20]));
        a.send(b.id, Traffic::Ordered, b"after");
        assert!(a.control().queued_bytes() < 35 << 20);
        let dropped = a.control().dropped(Dropped::QueueFull) as usize;
        a.run_with(&mut b, |b| b.received.len() == 102 - dropped)
            .await;
        assert!((60..70).contains(&dropped), "{traffic:?}: {dropped}");
        assert!(a.resets.is_empty() && b.resets.is_empty());
    }
}

/// Both ends send numbered messages on three streams while the link is rekeyed, cut, narrowed and delayed.
#[tokio::test]
async fn a_stream_delivers_in_order_and_skips_a_message_only_if_both_ends_are_told() {
    const CLASSES: [Traffic; 3] = [Traffic::Ordered, Traffic::Bulk, Traffic::Background];
    let ((a, b), mut random) = (pair().await, SmallRng::seed_from_u64(1));
    let mut nodes = [a, b];
    // For each node, how many resets it had been told of when it sent each number.
    let mut resets_at_sending = [Vec::new(), Vec::new()];
    for number in 0..1500_u32 {
        for (node, resets_at_sending) in nodes.iter_mut().zip(&mut resets_at_sending) {
            match random.random_range(0..400) {
                _ if number >= 1200 => node.way().is_cut = false,
                0..3 => node.peers.rekey(),
                3 => node.way().is_cut = true,
                4..12 => node.way().is_cut = false,
                12..16 => node.way().delay = Duration::from_millis(random.random_range(0..20)),
                _ => {}
            }
            resets_at_sending.push(node.resets.len());
            for traffic in CLASSES {
                let mut message = number.to_le_bytes().to_vec();
                message.resize(
                    if random.random_ratio(1, 50) {
                        200_000
                    } else {
                        100
                    },
                    0,
                );
                node.send(3 - node.id, traffic, &message);
            }
            node.turn().await;
        }
    }
    let [mut a, mut b] = nodes;
    let numbers = |node: &Node, traffic| -> Vec<u32> {
        let of_class = node
            .received
            .iter()
            .filter(|message| message.traffic == traffic);
        of_class
            .map(|message| u32::from_le_bytes(*message.bytes.first_chunk().unwrap()))
            .collect()
    };
    for resets_at_sending in resets_at_sending {
        a.run_with(&mut b, |b| {
            CLASSES
                .iter()
                .all(|traffic| numbers(b, *traffic).last() == Some(&1499))
        })
        .await;
        assert!(a.resets.len() >= 3, "the faults did nothing");
        for traffic in CLASSES {
            let arrived = numbers(&b, traffic);
            assert!(arrived.is_sorted_by(|earlier, later| earlier < later));
            let places = b
                .received
                .iter()
                .enumerate()
                .filter(|(_, message)| message.traffic == traffic);
            let places: Vec<_> = places.map(|(place, _)| place).collect();
            for gap in (1..arrived.len()).filter(|gap| arrived[*gap] > arrived[gap - 1] + 1) {
                let is_between = |at: &usize| (places[gap - 1] + 1..=places[gap]).contains(at);
                assert!(
                    b.received_at_resets.iter().any(is_between),
                    "the receiver was not told of a gap"
                );
                let last_lost = arrived[gap] as usize - 1;
                assert!(
                    a.resets.len() > resets_at_sending[last_lost],
                    "the sender was not told of a gap"
                );
            }
        }
        (a, b) = (b, a);
    }
}
