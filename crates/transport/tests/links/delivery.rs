//! What arrives, and by which way, while nothing fails.

use std::time::Duration;

use cartwheel_transport::{Dropped, Link, Sockets, To, Traffic};
use tokio::net::{TcpListener, UdpSocket};
use tokio::time::{Instant, timeout};

use crate::network::{EVERY_WAY, LONG_ENOUGH, Node, OLD, Received, card, key, pair, start_peers};

/// Two nodes that advertise their own ports, so that the kernel hands over trains as they were sent.
async fn pair_without_relays() -> (Node, Node) {
    let (mut a, mut b) = pair().await;
    for node in [&mut a, &mut b] {
        let sockets = Sockets::bind((node.bound.ip(), 0).into()).unwrap();
        node.addr = sockets.addr();
        node.peers = start_peers(sockets, card(node.id, node.addr), OLD, key(node.id));
    }
    a.meet(b.id, b.addr);
    (a, b)
}

#[tokio::test]
async fn messages_of_every_size_and_class_arrive_whole() {
    let (mut a, mut b) = pair_without_relays().await;
    for traffic in [
        Traffic::Gossip,
        Traffic::Request,
        Traffic::Background,
        Traffic::Bulk,
    ] {
        let giant = (traffic == Traffic::Request).then_some(64 << 20);
        let sizes = (0..40)
            .chain(1310..1370)
            .chain([70_000, 5 << 20])
            .chain(giant);
        let sent: Vec<_> = sizes
            .map(|size| Received {
                from: a.id,
                traffic,
                bytes: vec![size as u8; size],
            })
            .collect();
        sent.iter()
            .for_each(|message| a.send(b.id, traffic, &message.bytes));
        a.run_with(&mut b, |b| b.received.len() == sent.len()).await;
        if !traffic.needs_stream() {
            b.received.sort_by_key(|message| message.bytes.len());
        }
        assert!(std::mem::take(&mut b.received) == sent);
    }
    assert_eq!(a.resets, []);
}

/// It is larger than the memory for all other messages together, at either end.
#[tokio::test]
async fn a_giant_arrives_and_costs_no_other_message_and_only_one_waits_at_a_time() {
    let giant = vec![7; 257 << 20];
    let delayed = Link {
        to: "east".into(),
        delay_ms: 5.0,
        ..Link::default()
    };
    // First it waits for the link to be made, and then in link shaping.
    let (mut a, mut b) = pair_without_relays().await;
    for links in [vec![], vec![delayed]] {
        a.control().set_links(links).unwrap();
        a.peers.flush();
        let refused = a.control().dropped(Dropped::QueueFull);
        a.send(b.id, Traffic::Background, &giant);
        a.send(b.id, Traffic::Bulk, &giant);
        assert_eq!(a.control().dropped(Dropped::QueueFull), refused + 1);
        a.send(b.id, Traffic::Background, b"after");
        a.send(b.id, Traffic::Bulk, &giant[..1 << 20]);
        a.run_with(&mut b, |b| b.received.len() == 3).await;
        let mut received = std::mem::take(&mut b.received);
        received.retain(|message| message.traffic == Traffic::Background);
        assert!(received[0].bytes == giant && received[1].bytes == b"after");
    }
    assert_eq!(a.resets, []);
}

#[tokio::test]
async fn small_messages_of_all_classes_share_a_packet_and_each_class_is_counted() {
    let (mut a, mut b) = pair().await;
    a.send(b.id, Traffic::Gossip, b"");
    a.run_with(&mut b, |b| b.received.len() == 1).await;
    let packets = a.packets_sent();
    let control = a.control().clone();
    let sent = |traffic| {
        let mut all = control.sent().filter(|it| it.dc == "east");
        let sent = all.find(|it| it.traffic == traffic).unwrap();
        (sent.packets, sent.bytes)
    };
    let gossip = sent(Traffic::Gossip);
    (0..9).for_each(|_| a.send(b.id, Traffic::Request, &[7; 100]));
    a.send(b.id, Traffic::Gossip, &[7; 100]);
    a.run_with(&mut b, |b| b.received.len() == 11).await;
    assert_eq!(sent(Traffic::Request), (1, 28 + 42 + 9 * 102));
    assert_eq!(sent(Traffic::Gossip), (gossip.0, gossip.1 + 102));
    assert_eq!(a.packets_sent(), packets + 1);
}

#[tokio::test]
async fn datagrams_that_leave_together_arrive_whatever_their_padding() {
    let (mut a, mut b) = pair_without_relays().await;
    let message = |n: usize| Received {
        from: a.id,
        traffic: Traffic::Request,
        bytes: vec![n as u8 % 3; 200 + n * 7 % 150],
    };
    let sent: Vec<_> = (0..200).map(message).collect();
    sent.iter()
        .for_each(|message| a.send(b.id, message.traffic, &message.bytes));
    a.run_with(&mut b, |b| b.received.len() == sent.len()).await;
    assert!(b.received == sent);
}

#[tokio::test]
async fn a_reply_of_any_size_returns_on_the_link_that_its_request_came_by() {
    let (mut a, mut b) = pair().await;
    a.send(b.id, Traffic::Request, b"your largest, please");
    a.run_with(&mut b, |b| b.received.len() == 1).await;
    for (traffic, size) in [
        (Traffic::Request, 10),
        (Traffic::Ordered, 10_000),
        (Traffic::Bulk, 3 << 20),
    ] {
        b.send(a.id, traffic, &vec![7; size]);
    }
    b.run_with(&mut a, |a| a.received.len() == 3).await;
    assert_eq!(b.way().connections.len(), 1);

    a.send(b.id, Traffic::Background, b"your rows, please");
    a.run_with(&mut b, |b| b.received.len() == 2).await;
    b.send(a.id, Traffic::Background, &vec![7; 1 << 20]);
    b.run_with(&mut a, |a| a.received.len() == 4).await;
    assert_eq!(
        [a.way().connections.len(), b.way().connections.len()],
        [0, 2],
        "only a has dialled"
    );
    assert_eq!([a.control().handshakes(), b.control().handshakes()], [1, 1]);
}

#[tokio::test]
async fn nodes_that_call_each_other_at_once_make_one_link_and_lose_nothing() {
    for delay_ms in [0, 0, 5, 5, 150] {
        let (mut a, mut b) = pair().await;
        for node in [&a, &b] {
            node.way().delay = Duration::from_millis(delay_ms);
        }
        for traffic in EVERY_WAY {
            a.send(b.id, traffic, b"hello");
            b.send(a.id, traffic, b"hello");
        }
        a.peers.flush();
        b.peers.flush();
        a.run_with(&mut b, |b| b.received.len() == EVERY_WAY.len())
            .await;
        b.run_with(&mut a, |a| a.received.len() == EVERY_WAY.len())
            .await;
        assert!(a.resets.is_empty() && b.resets.is_empty());
        assert_eq!([a.control().links_up(), b.control().links_up()], [1, 1]);
    }
}

#[tokio::test]
async fn a_seed_can_answer_a_node_it_has_never_heard_of_and_a_namesake_cannot_draw_its_messages() {
    let (mut seed, mut joiner, mut namesake) = (
        Node::start(1).await,
        Node::start(2).await,
        Node::start(2).await,
    );
    for caller in [&mut joiner, &mut namesake] {
        caller
            .peers
            .send(To::Seed(seed.addr), Traffic::Gossip, b"may I join");
        caller
            .run_with(&mut seed, |seed| seed.received.len() == 1)
            .await;
        assert_eq!(seed.received.pop().map(|message| message.from), Some(2));
    }
    seed.reaches(&mut joiner).await;
    // Only the member list says that a name has moved.
    seed.meet(2, namesake.addr);
    seed.reaches(&mut namesake).await;
    assert_eq!(
        seed.resets,
        [2],
        "what was sent to the old address may be lost"
    );
}

#[tokio::test]
async fn a_seed_under_another_address_shares_the_members_link_and_a_node_may_be_its_own_seed() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    for seed in [b.bound, a.bound, a.addr] {
        a.peers
            .send(To::Seed(seed), Traffic::Gossip, b"who is there");
    }
    a.run_with(&mut b, |b| b.received.len() == 1).await;
    b.run_with(&mut a, |a| a.received.len() == 2).await;
    assert!(a.resets.is_empty() && b.resets.is_empty());
    assert_eq!([a.control().links_up(), b.control().links_up()], [1, 1]);
}

#[tokio::test]
async fn packets_and_connections_come_from_the_ip_that_the_node_listens_on() {
    let (mut a, mut b) = pair().await;
    // The test stands at the address that b advertises, and passes on the hello.
    let front = TcpListener::bind((b.bound.ip(), 0)).await.unwrap();
    let addr = front.local_addr().unwrap();
    let (udp, sockets) = (
        UdpSocket::bind(addr).await.unwrap(),
        Sockets::bind((addr.ip(), 0).into()).unwrap(),
    );
    let behind = sockets.addr();
    b.peers = start_peers(sockets, card(b.id, addr), OLD, key(b.id));
    a.meet(b.id, addr);
    a.send(b.id, Traffic::Request, b"hello");
    a.peers.flush();
    let mut hello = [0; 2000];
    let (length, datagram_from) = timeout(LONG_ENOUGH, udp.recv_from(&mut hello))
        .await
        .unwrap()
        .unwrap();
    udp.send_to(&hello[..length], behind).await.unwrap();
    b.run_with(&mut a, |a| a.control().links_up() == 1).await;
    let (_connection, connection_from) = front.accept().await.unwrap();
    assert_eq!(
        [datagram_from.ip(), connection_from.ip()],
        [a.bound.ip(); 2]
    );
}

#[tokio::test]
async fn a_cut_link_carries_nothing_and_a_slow_one_is_never_early() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    let link = Link {
        to: "east".into(),
        ..Link::default()
    };
    assert!(
        a.control()
            .set_links(vec![Link {
                loss: 2.0,
                ..link.clone()
            }])
            .is_err()
    );
    a.control()
        .set_links(vec![Link {
            cut: true,
            ..link.clone()
        }])
        .unwrap();
    let packets = a.packets_sent();
    for to in [To::Member(b.id), To::Seed(b.addr)] {
        EVERY_WAY
            .into_iter()
            .for_each(|traffic| a.peers.send(to, traffic, b"lost"));
    }
    b.run_with(&mut a, |a| a.control().dropped(Dropped::Shaped) >= 2)
        .await;
    a.send(b.id, Traffic::Gossip, b"lost");
    b.run_with(&mut a, |a| a.control().queued_bytes() == 0)
        .await;
    assert_eq!(
        (a.packets_sent(), &a.resets[..], &b.received[..]),
        (packets, &[b.id][..], &[][..])
    );

    a.control()
        .set_links(vec![Link {
            delay_ms: 30.0,
            ..link
        }])
        .unwrap();
    let start = Instant::now();
    a.reaches(&mut b).await;
    assert!(
        start.elapsed() >= Duration::from_millis(4 * 30),
        "a hello and three messages"
    );
}

#[tokio::test]
async fn lifting_a_delay_does_not_reorder_a_stream() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    for (links, message) in [
        (
            vec![Link {
                to: "east".into(),
                delay_ms: 200.0,
                ..Link::default()
            }],
            1,
        ),
        (vec![], 2),
    ] {
        a.control().set_links(links).unwrap();
        a.send(b.id, Traffic::Ordered, &[message]);
        a.turn().await;
    }
    a.run_with(&mut b, |b| b.received.len() == 2).await;
    assert!(b.received.iter().map(|message| message.bytes[0]).eq([1, 2]));
}
