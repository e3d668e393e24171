//! Transports talking over paths that are narrow or long.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use cartwheel_transport::{Card, Peers, Settings, Sockets, To, Traffic};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{Instant, sleep};

const LONG_ENOUGH: Duration = Duration::from_secs(60);

/// The way to one node.
#[derive(Clone, Copy)]
struct Way {
    largest_datagram: usize,
    /// Before a stream carries anything, and for each datagram.
    delay: Duration,
}

const HEALTHY: Way = Way { largest_datagram: 1472, delay: Duration::ZERO };

struct Node {
    id: u64,
    /// Its relay's.
    addr: SocketAddr,
    peers: Peers,
    received: Vec<Vec<u8>>,
}

impl Node {
    async fn start(id: u64, way: Way) -> Self {
        let sockets = Sockets::bind(([127, 0, 0, 60 + id as u8], 0).into()).unwrap();
        let addr = relay(sockets.addr(), way).await;
        let settings = Settings {
            cluster_id: "shop".into(),
            secrets: vec![[1; 32]],
            datacenters: vec!["east".into()],
            me: id,
            card: Card { name: format!("east-{id}"), dc: "east".into(), addr },
        };
        Self { id, addr, peers: Peers::start(sockets, settings).unwrap(), received: Vec::new() }
    }

    async fn turn(&mut self) {
        self.peers.flush();
        sleep(Duration::from_millis(2)).await;
        let mut keep = |_, _, message: &[u8]| self.received.push(message.to_vec());
        while poll_fn(|cx| Poll::Ready(self.peers.poll_receive(cx, &mut keep))).await.is_ready() {}
    }

    fn packets_sent(&self) -> u64 {
        self.peers.control().sent().map(|sent| sent.packets).sum()
    }
}

async fn relay(to: SocketAddr, way: Way) -> SocketAddr {
    let (tcp, udp) = loop {
        let tcp = TcpListener::bind((to.ip(), 0)).await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, std::sync::Arc::new(udp));
        }
    };
    let addr = tcp.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = tcp.accept().await {
            tokio::spawn(async move {
                sleep(way.delay).await;
                copy_bidirectional(&mut near, &mut TcpStream::connect(to).await?).await
            });
        }
    });
    tokio::spawn(async move {
        let mut buffer = [0; 2000];
        while let Ok(length) = udp.recv(&mut buffer).await {
            if length <= way.largest_datagram {
                let udp = udp.clone();
                tokio::spawn(async move {
                    sleep(way.delay).await;
                    udp.send_to(&buffer[..length], to).await
                });
            }
        }
    });
    addr
}

async fn pair(there: Way, back: Way) -> (Node, Node) {
    let (mut a, mut b) = (Node::start(1, back).await, Node::start(2, there).await);
    a.peers.introduce(b.id, Card { name: "east-2", dc: "east", addr: b.addr });
    b.peers.introduce(a.id, Card { name: "east-1", dc: "east", addr: a.addr });
    (a, b)
}

/// Sends the messages together, again and again, until all of one attempt have arrived. The receiver keeps talking.
async fn insist(a: &mut Node, b: &mut Node, traffic: Traffic, sizes: &[usize]) {
    let deadline = Instant::now() + LONG_ENOUGH;
    for attempt in 0_u32.. {
        assert!(Instant::now() < deadline, "messages of {sizes:?} bytes never arrive");
        for size in sizes {
            let mut message = attempt.to_le_bytes().to_vec();
            message.resize(*size, 1);
            a.peers.send(To::Member(b.id), traffic, &message);
        }
        b.peers.send(To::Member(a.id), Traffic::Request, b"anything?");
        for _ in 0..3 {
            a.turn().await;
            b.turn().await;
        }
        let count = |last: &Vec<u8>| b.received.iter().filter(|message| message[..4] == last[..4]).count();
        if b.received.last().map(count) == Some(sizes.len()) {
            return b.received.clear();
        }
    }
}

#[tokio::test]
async fn no_size_is_lost_for_ever_on_a_narrow_path() {
    for (largest_datagram, size) in [(1372, 1340), (1252, 1250), (972, 1000), (548, 600), (200, 200), (0, 10)]
    {
        let narrow = Way { largest_datagram, ..HEALTHY };
        let (mut a, mut b) = pair(narrow, narrow).await;
        insist(&mut a, &mut b, Traffic::Request, &[size]).await;
        assert!(a.peers.control().narrowings() > 0);
    }
}

#[tokio::test]
async fn small_messages_are_not_packed_or_padded_beyond_what_a_path_carries() {
    for (largest_datagram, sizes) in [(548, &[100; 30][..]), (1399, &[1100; 4])] {
        let (mut a, mut b) = pair(Way { largest_datagram, ..HEALTHY }, HEALTHY).await;
        insist(&mut a, &mut b, Traffic::Request, sizes).await;
        assert_eq!(a.peers.control().streams(), 0, "they should still go by datagram");
    }
}

#[tokio::test]
async fn a_healthy_path_carries_no_probe() {
    let (mut a, mut b) = pair(HEALTHY, HEALTHY).await;
    for size in (100..1350).step_by(25) {
        a.peers.send(To::Member(b.id), Traffic::Request, &vec![1; size]);
        while b.received.pop().is_none() {
            a.turn().await;
            b.turn().await;
        }
        b.peers.send(To::Member(a.id), Traffic::Request, &vec![1; 1400 - size]);
        while a.received.pop().is_none() {
            b.turn().await;
            a.turn().await;
        }
    }
    assert_eq!([a.packets_sent(), b.packets_sent()], [50, 50]);
}

#[tokio::test]
async fn a_stream_is_dialled_over_a_path_that_takes_seconds() {
    let (mut a, mut b) = pair(Way { delay: Duration::from_millis(3300), ..HEALTHY }, HEALTHY).await;
    insist(&mut a, &mut b, Traffic::Background, &[10]).await;
}
