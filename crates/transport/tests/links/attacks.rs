//! Strangers, eavesdroppers and thieves.

use cartwheel_transport::{AdmissionKey, Dropped, To, Traffic};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::network::{EVERY_WAY, LONG_ENOUGH, NEW, Node, OLD, key, pair};

const HELLO: u8 = 0x30;

#[tokio::test]
async fn a_node_is_refused_without_the_secret_or_without_a_credential_for_its_name() {
    let self_made = AdmissionKey::generate().admit("east-3", "east", 0);
    for (secret, key) in [(NEW, key(3)), (OLD, self_made), (OLD, key(4))] {
        let (mut member, mut outsider) =
            (Node::start(1).await, Node::start_with(3, secret, key).await);
        EVERY_WAY.into_iter().for_each(|traffic| {
            outsider
                .peers
                .send(To::Seed(member.addr), traffic, b"let me in")
        });
        outsider
            .run_with(&mut member, |member| {
                member.control().dropped(Dropped::Stranger) > 0
            })
            .await;
        assert_eq!(
            member.control().handshakes() == 0,
            secret == NEW,
            "the secret is checked before any key"
        );

        // Nor does it help to stand at a member's address.
        member.meet(3, outsider.addr);
        EVERY_WAY
            .into_iter()
            .for_each(|traffic| member.send(3, traffic, b"a cart"));
        outsider
            .run_with(&mut member, |member| member.resets == [3])
            .await;
        assert!(member.received.is_empty() && outsider.received.is_empty());
    }
}

#[tokio::test]
async fn a_message_for_another_node_is_not_given_to_the_one_at_its_address() {
    let (mut a, mut b) = pair().await;
    a.meet(9, b.addr);
    for _ in 0..2 {
        EVERY_WAY
            .into_iter()
            .for_each(|traffic| a.send(9, traffic, b"not for you"));
        a.reaches(&mut b).await;
    }
    assert_eq!(a.resets, [9, 9]);
}

#[tokio::test]
async fn a_recording_shows_nothing_and_is_never_taken_again() {
    let (mut a, mut b) = pair().await;
    for traffic in [Traffic::Request, Traffic::Admin, Traffic::Background] {
        a.send(b.id, traffic, b"CANARY");
    }
    a.run_with(&mut b, |b| b.received.len() == 3).await;
    b.received.clear();
    let datagrams = b.way().datagrams.clone();
    let connections = b.way().connections.clone();
    let tape = [datagrams.concat(), connections.concat()].concat();
    assert!(
        !tape
            .windows(6)
            .any(|bytes| bytes == b"CANARY" || bytes == b"east-1")
    );

    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for step in [
        "as it is",
        "with a secret added",
        "after a rekey",
        "after a restart",
    ] {
        match step {
            "with a secret added" => b.control().set_secrets(&[OLD, NEW]),
            "after a rekey" => b.peers.rekey(),
            "after a restart" => b = b.restart_as(2).await,
            _ => {}
        }
        // Twice, so that the datagrams also meet the session that the replayed hello is offered.
        for _ in 0..2 {
            for datagram in &datagrams {
                udp.send_to(datagram, b.bound).await.unwrap();
                b.turn().await;
            }
        }
        for connection in &connections {
            let mut socket = TcpStream::connect(b.bound).await.unwrap();
            socket.write_all(connection).await.unwrap();
            let is_closed = |_: &Node| match socket.try_read(&mut [0]) {
                Err(error) => error.kind() != std::io::ErrorKind::WouldBlock,
                Ok(bytes) => bytes == 0,
            };
            a.run_with(&mut b, is_closed).await;
        }
        assert_eq!(b.received, [], "{step}");
        assert!(
            step.starts_with("after") || b.resets.is_empty(),
            "a replay ended the link {step}"
        );
    }
}

/// Any third node can be made to say that a session is unknown.
#[tokio::test]
async fn an_eavesdropper_cannot_have_a_link_reset() {
    let ((mut a, mut b), mut third) = (pair().await, Node::start(3).await);
    a.reaches(&mut b).await;
    let datagram = b.way().datagrams.last().unwrap().clone();
    let (udp, mut unknown) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 100]);
    udp.send_to(&datagram, third.bound).await.unwrap();
    a.run_with(&mut third, |third| third.packets_sent() == 1)
        .await;
    let length = udp.recv(&mut unknown).await.unwrap();
    assert!(
        length < datagram.len(),
        "an answer to a stranger must not amplify"
    );
    udp.send_to(&unknown[..length], a.bound).await.unwrap();
    b.run_with(&mut a, |a| a.control().dropped(Dropped::Stranger) == 1)
        .await;
    assert_eq!(a.resets, []);
}

#[tokio::test]
async fn a_train_of_tiny_forgeries_costs_no_more_than_one() {
    let (mut a, mut b) = pair().await;
    a.reaches(&mut b).await;
    let session = b.way().datagrams[0][3..11].to_vec();
    let (udp, handshakes) = (
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        b.control().handshakes(),
    );
    let dropped = |node: &Node| {
        Dropped::ALL
            .map(|reason| node.control().dropped(reason))
            .iter()
            .sum::<u64>()
    };
    for (kind, session) in
        (HELLO..HELLO + 5).flat_map(|kind| [(kind, &session[..]), (kind, &[7; 8])])
    {
        let (forgery, before) = ([&[kind, 42, 0], session, &[9; 31]].concat(), dropped(&b));
        udp.send_to(&forgery.repeat(1559), b.bound).await.unwrap();
        a.run_with(&mut b, |b| dropped(b) > before).await;
        assert_eq!(dropped(&b), before + 1);
    }
    assert!(
        b.control().dropped(Dropped::Stale) > 0,
        "no forgery was even taken for a packet"
    );
    assert_eq!(b.control().handshakes(), handshakes);
}

#[tokio::test]
async fn a_flood_of_recorded_hellos_takes_a_few_handshakes_a_turn_and_keeps_no_member_waiting() {
    let (mut a, mut b) = pair().await;
    let hellos = record_hellos_to(&b).await;
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for hello in hellos.iter().chain(&hellos) {
        udp.send_to(hello, b.bound).await.unwrap();
    }
    a.send(b.id, Traffic::Request, b"hello");
    let mut handshakes = 0;
    while b.received.is_empty() {
        a.turn().await;
        b.turn().await;
        assert!(
            b.control().handshakes() - std::mem::replace(&mut handshakes, b.control().handshakes())
                <= 8
        );
    }
    assert!(
        handshakes < 200,
        "the member waited behind {handshakes} replays"
    );
    a.run_with(&mut b, |b| {
        b.peers.next_flush() > tokio::time::Instant::now() + std::time::Duration::from_millis(100)
    })
    .await;
    assert!(
        b.control().handshakes() <= hellos.len() as u64 + 1,
        "a hello costs its work once"
    );
}

/// A known issue. Only the hellos from members' addresses go ahead.
#[tokio::test]
#[should_panic = "the joiner waited behind"]
async fn a_flood_of_recorded_hellos_keeps_no_joiner_waiting() {
    let (mut joiner, mut b) = (Node::start(1).await, Node::start(2).await);
    joiner.meet(b.id, b.addr);
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for hello in record_hellos_to(&b).await {
        udp.send_to(&hello, b.bound).await.unwrap();
    }
    joiner.send(b.id, Traffic::Request, b"hello");
    b.run_with(&mut joiner, |it| it.control().handshakes() > 0)
        .await;
    let handshakes = b.control().handshakes();
    assert!(
        handshakes < 50,
        "the joiner waited behind {handshakes} replays"
    );
}

/// Three hundred different hellos of another node, none of which has arrived.
async fn record_hellos_to(b: &Node) -> Vec<Vec<u8>> {
    let mut recorded = Node::start(3).await;
    recorded.meet(b.id, b.addr);
    b.way().is_cut = true;
    while b.way().datagrams.len() < 300 {
        recorded.send(b.id, Traffic::Gossip, b"");
        recorded.peers.rekey();
        recorded.turn().await;
    }
    recorded.way().is_cut = true;
    b.way().is_cut = false;
    b.way().datagrams.clone()
}

#[tokio::test]
async fn garbage_and_silent_strangers_keep_no_peer_out() {
    let (mut a, mut b) = pair().await;
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut silent = Vec::new();
    for size in 0..600 {
        let mut garbage: Vec<u8> = (0..size * 4).map(|_| rand::random()).collect();
        garbage
            .iter_mut()
            .take(size % 2)
            .for_each(|kind| *kind = HELLO);
        udp.send_to(&garbage, b.bound).await.unwrap();
        TcpStream::connect(b.bound)
            .await
            .unwrap()
            .write_all(&garbage)
            .await
            .unwrap();
        silent.push(TcpStream::connect(b.bound).await.unwrap());
        b.turn().await;
    }
    assert!(b.received.is_empty() && b.control().dropped(Dropped::Stranger) >= 1100);
    assert_eq!(b.control().handshakes(), 0);
    a.reaches(&mut b).await;
    assert!(
        timeout(LONG_ENOUGH, silent[599].read_u8())
            .await
            .unwrap()
            .is_err()
    );
}
