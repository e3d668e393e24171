//! Transports talking over loopback.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use cartwheel_transport::{Card, Dropped, Link, MAX_MESSAGE_BYTES, Peers, Settings, Sockets, To, Traffic};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{Instant, sleep, timeout};

const OLD: [u8; 32] = [1; 32];
const NEW: [u8; 32] = [2; 32];
const LONG_ENOUGH: Duration = Duration::from_secs(30);
/// One class that travels by datagram, and one that travels by stream.
const BOTH_WAYS: [Traffic; 2] = [Traffic::Gossip, Traffic::Background];

struct Node {
    id: u64,
    addr: SocketAddr,
    peers: Peers,
    received: Vec<(u64, Traffic, Vec<u8>)>,
}

impl Node {
    fn start(id: u64, secret: [u8; 32]) -> Self {
        Self::start_at(id, secret, ([127, 0, 0, 40 + id as u8], 0).into())
    }

    fn start_at(id: u64, secret: [u8; 32], addr: SocketAddr) -> Self {
        let sockets = Sockets::bind(addr).unwrap();
        let addr = sockets.addr();
        let settings = Settings {
            cluster_id: "shop".into(),
            secrets: vec![secret],
            datacenters: vec!["east".into()],
            me: id,
            card: Card { name: format!("east-{id}"), dc: "east".into(), addr },
        };
        Self { id, addr, peers: Peers::start(sockets, settings).unwrap(), received: Vec::new() }
    }

    fn meet(&mut self, id: u64, addr: SocketAddr) {
        self.peers.introduce(id, Card { name: &format!("east-{id}"), dc: "east", addr });
    }

    /// Runs both nodes until `done` holds for the second.
    async fn run_with(&mut self, other: &mut Self, done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + LONG_ENOUGH;
        while !done(other) {
            assert!(Instant::now() < deadline, "it never happened");
            self.turn().await;
            other.turn().await;
        }
    }

    async fn turn(&mut self) {
        self.peers.flush();
        sleep(Duration::from_millis(1)).await;
        let mut keep = |from, traffic, message: &[u8]| self.received.push((from, traffic, message.to_vec()));
        _ = poll_fn(|cx| Poll::Ready(self.peers.poll_receive(cx, &mut keep))).await;
    }

    /// Sends once in each way, and expects exactly that to arrive.
    async fn reaches(&mut self, other: &mut Self) {
        for traffic in BOTH_WAYS {
            self.peers.send(To::Member(other.id), traffic, b"hello");
            self.run_with(other, |other| !other.received.is_empty()).await;
            assert_eq!(std::mem::take(&mut other.received), [(self.id, traffic, b"hello".to_vec())]);
        }
    }

    async fn is_refused_by(&mut self, other: &mut Self, to: To) {
        for traffic in BOTH_WAYS {
            let refused = other.peers.control().dropped(Dropped::Stranger);
            self.peers.send(to, traffic, b"let me in");
            self.run_with(other, |other| other.peers.control().dropped(Dropped::Stranger) > refused).await;
        }
        assert_eq!(other.received, []);
    }
}

fn pair() -> (Node, Node) {
    let (mut a, mut b) = (Node::start(1, OLD), Node::start(2, OLD));
    a.meet(b.id, b.addr);
    b.meet(a.id, a.addr);
    (a, b)
}

#[tokio::test]
async fn messages_of_every_size_and_class_arrive_whole() {
    let (mut a, mut b) = pair();
    for traffic in [Traffic::Gossip, Traffic::Request, Traffic::Hedge, Traffic::Background] {
        let giant = (traffic == Traffic::Request).then_some(MAX_MESSAGE_BYTES);
        let sizes = (0..40).chain(1310..1370).chain([70_000, 5 << 20]).chain(giant);
        let sent: Vec<_> = sizes.map(|size| (a.id, traffic, vec![size as u8; size])).collect();
        sent.iter().for_each(|(_, _, message)| a.peers.send(To::Member(b.id), traffic, message));
        a.run_with(&mut b, |b| b.received.len() == sent.len()).await;
        b.received.sort_by_key(|(_, _, message)| message.len());
        assert!(std::mem::take(&mut b.received) == sent);
    }
    a.peers.send(To::Member(b.id), Traffic::Request, &vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(a.peers.control().dropped(Dropped::TooLarge), 1);
}

#[tokio::test]
async fn small_messages_share_a_packet() {
    let (mut a, mut b) = pair();
    (0..10).for_each(|_| a.peers.send(To::Member(b.id), Traffic::Request, &[7; 100]));
    a.run_with(&mut b, |b| b.received.len() == 10).await;
    let sent = a.peers.control().sent().filter(|sent| sent.bytes > 0);
    let sent: Vec<_> = sent.map(|sent| (sent.traffic, sent.dc, sent.packets, sent.bytes)).collect();
    assert_eq!(sent, [(Traffic::Request, "east", 1, 28 + 23 + 3 + 10 * 101 + 16)]);
}

#[tokio::test]
async fn datagrams_that_leave_together_arrive_whatever_their_padding() {
    let (mut a, mut b) = pair();
    let sent: Vec<_> =
        (0..200).map(|n| (a.id, Traffic::Request, vec![n as u8 % 3; 200 + n * 7 % 150])).collect();
    sent.iter().for_each(|(_, traffic, message)| a.peers.send(To::Member(b.id), *traffic, message));
    a.run_with(&mut b, |b| b.received.len() == sent.len()).await;
    assert!(b.received == sent);
}

#[tokio::test]
async fn a_seed_can_answer_a_node_it_has_never_heard_of_and_a_namesake_cannot_draw_its_messages() {
    let mut seed = Node::start(1, OLD);
    let [mut joiner, mut namesake] = [(); 2].map(|()| Node::start(2, OLD));
    for caller in [&mut joiner, &mut namesake] {
        caller.peers.send(To::Seed(seed.addr), Traffic::Gossip, b"may I join");
        caller.run_with(&mut seed, |seed| seed.received.len() == 1).await;
        seed.received.clear();
    }
    seed.reaches(&mut joiner).await;
    // Only the member list says that a name has moved.
    seed.meet(2, namesake.addr);
    seed.reaches(&mut namesake).await;
}

#[tokio::test]
async fn a_restarted_peer_is_reached_at_the_first_try() {
    let (mut a, mut b) = pair();
    a.reaches(&mut b).await;
    let addr = b.addr;
    drop(b);
    Node::start(3, OLD).run_with(&mut a, |a| a.peers.control().streams() == 0).await;
    a.reaches(&mut Node::start_at(2, OLD, addr)).await;
}

#[tokio::test]
async fn another_cluster_and_a_message_for_another_node_are_refused() {
    let (mut a, mut b) = pair();
    let seed = To::Seed(b.addr);
    Node::start(3, NEW).is_refused_by(&mut b, seed).await;
    a.meet(9, b.addr);
    a.is_refused_by(&mut b, To::Member(9)).await;
}

#[tokio::test]
async fn the_secret_rotates_without_losing_a_message() {
    let (mut a, mut b) = pair();
    let mut left_behind = Node::start(3, OLD);
    left_behind.meet(b.id, b.addr);
    left_behind.reaches(&mut b).await;
    for secrets in [&[OLD, NEW][..], &[NEW, OLD], &[NEW]] {
        for _ in 0..2 {
            a.peers.control().set_secrets(secrets);
            a.reaches(&mut b).await;
            b.reaches(&mut a).await;
            (a, b) = (b, a);
        }
    }
    b.run_with(&mut left_behind, |node| node.peers.control().streams() == 0).await;
    left_behind.is_refused_by(&mut b, To::Member(2)).await;
}

#[tokio::test]
async fn garbage_and_silent_strangers_keep_no_peer_out() {
    let (mut a, mut b) = pair();
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut silent = Vec::new();
    for size in 0..600 {
        let mut garbage: Vec<u8> = (0..size * 4).map(|_| rand::random()).collect();
        garbage.iter_mut().take(size % 2).for_each(|version| *version = 1);
        udp.send_to(&garbage, b.addr).await.unwrap();
        TcpStream::connect(b.addr).await.unwrap().write_all(&garbage).await.unwrap();
        silent.push(TcpStream::connect(b.addr).await.unwrap());
        b.turn().await;
    }
    assert!(b.received.is_empty() && b.peers.control().dropped(Dropped::Stranger) >= 1100);
    a.reaches(&mut b).await;
    assert!(timeout(LONG_ENOUGH, silent[599].read_u8()).await.unwrap().is_err());
}

#[tokio::test]
async fn a_peer_that_never_answers_holds_up_no_hedge_and_pins_bounded_memory() {
    let mut a = Node::start(1, OLD);
    let stalled = TcpListener::bind("127.0.0.42:0").await.unwrap();
    let udp = UdpSocket::bind(stalled.local_addr().unwrap()).await.unwrap();
    a.meet(2, udp.local_addr().unwrap());
    (0..100).for_each(|_| a.peers.send(To::Member(2), Traffic::Request, &[0; 1 << 20]));
    a.peers.send(To::Member(2), Traffic::Hedge, b"quick");
    a.peers.flush();
    assert!(a.peers.control().queued_bytes() < 34 << 20);

    let (_, datagram_from) = timeout(LONG_ENOUGH, udp.recv_from(&mut [0; 100])).await.unwrap().unwrap();
    let (_stream, stream_from) = stalled.accept().await.unwrap();
    assert_eq!([datagram_from.ip(), stream_from.ip()], [a.addr.ip(); 2]);
    Node::start(3, OLD).run_with(&mut a, |a| a.peers.control().queued_bytes() == 0).await;
}

#[tokio::test]
async fn a_cut_link_carries_nothing_and_a_slow_one_is_never_early() {
    let (mut a, mut b) = pair();
    let link = Link { to: "east".into(), ..Link::default() };
    assert!(a.peers.control().set_links(vec![Link { loss: 2.0, ..link.clone() }]).is_err());
    a.peers.control().set_links(vec![Link { cut: true, ..link.clone() }]).unwrap();
    for to in [To::Member(b.id), To::Seed(b.addr)] {
        BOTH_WAYS.into_iter().for_each(|traffic| a.peers.send(to, traffic, b"lost"));
    }
    b.reaches(&mut a).await;
    assert_eq!(a.peers.control().dropped(Dropped::Shaped), 4);

    a.peers.control().set_links(vec![Link { delay_ms: 30.0, ..link }]).unwrap();
    let start = Instant::now();
    a.reaches(&mut b).await;
    assert!(start.elapsed() >= Duration::from_millis(60));
}
