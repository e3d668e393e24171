//! Nodes, and the relays whose addresses they advertise.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use cartwheel_transport::{
    AdmissionKey, Card, Control, Event, NodeKey, Peers, Settings, Sockets, To, Traffic, WireVersion,
};
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{Instant, sleep};

pub const OLD: [u8; 32] = [1; 32];
pub const NEW: [u8; 32] = [2; 32];
pub const OPERATOR: AdmissionKey = AdmissionKey([3; 32]);
pub const LONG_ENOUGH: Duration = Duration::from_secs(60);
/// One class that travels by datagram, and one for each TCP connection.
pub const EVERY_WAY: [Traffic; 3] = [Traffic::Gossip, Traffic::Ordered, Traffic::Background];

/// The relay socket of each node, by the address that the node is bound to. A relay forwards a node's packets from
/// that socket, so that they seem to come from the address that the node advertises.
static RELAYS: LazyLock<Mutex<HashMap<SocketAddr, Arc<UdpSocket>>>> = LazyLock::new(Mutex::default);

/// The way to one node.
#[derive(Default)]
pub struct Way {
    pub largest_datagram: Option<usize>,
    /// Before a connection carries anything, and for each datagram.
    pub delay: Duration,
    /// Datagrams are lost, and connections stall.
    pub is_cut: bool,
    /// A connection's end is not passed on, as when a machine loses power.
    pub hides_closing: bool,
    /// A connection that has been idle for so long carries nothing more, as behind a firewall.
    pub forgets_after: Option<Duration>,
    /// New connections lead nowhere, as when the port is open only for UDP.
    pub drops_connections: bool,
    /// On new connections, in both directions, larger TCP packets vanish and nobody is told.
    pub largest_segment: Option<u32>,
    /// All that has been sent to the node, by datagram and on each connection.
    pub datagrams: Vec<Vec<u8>>,
    pub connections: Vec<Vec<u8>>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Received {
    pub from: u64,
    pub traffic: Traffic,
    pub bytes: Vec<u8>,
}

pub struct Node {
    pub id: u64,
    /// Its relay's.
    pub addr: SocketAddr,
    pub bound: SocketAddr,
    way: Arc<Mutex<Way>>,
    pub peers: Peers,
    pub received: Vec<Received>,
    pub resets: Vec<u64>,
    /// For each reset, how many messages had been received by then.
    pub received_at_resets: Vec<usize>,
}

pub fn card(id: u64, addr: SocketAddr) -> Card {
    Card {
        name: format!("east-{id}"),
        dc: "east".into(),
        addr,
    }
}

pub fn key(id: u64) -> NodeKey {
    OPERATOR.admit(&format!("east-{id}"), "east", 0)
}

pub fn start_peers(sockets: Sockets, card: Card, secret: [u8; 32], key: NodeKey) -> Peers {
    let settings = Settings {
        cluster_id: "shop".into(),
        wire: WireVersion::only(1),
        secrets: vec![secret],
        admission: OPERATOR.public(),
        datacenters: vec!["east".into()],
        card,
        key,
        id_of: |name| name["east-".len()..].parse().unwrap(),
    };
    Peers::start(sockets, settings).unwrap()
}

pub async fn pair() -> (Node, Node) {
    let (mut a, mut b) = (Node::start(1).await, Node::start(2).await);
    a.meet(b.id, b.addr);
    b.meet(a.id, a.addr);
    (a, b)
}

impl Node {
    pub async fn start(id: u64) -> Self {
        Self::start_with(id, OLD, key(id)).await
    }

    pub async fn start_with(id: u64, secret: [u8; 32], key: NodeKey) -> Self {
        let sockets = Sockets::bind(([127, 0, 0, 40 + id as u8], 0).into()).unwrap();
        let (bound, way) = (sockets.addr(), Arc::default());
        let addr = relay(bound, &way).await;
        let peers = start_peers(sockets, card(id, addr), secret, key);
        Self {
            id,
            addr,
            bound,
            way,
            peers,
            received: Vec::new(),
            resets: Vec::new(),
            received_at_resets: Vec::new(),
        }
    }

    /// A new process at the same address, which has the id `id`.
    pub async fn restart_as(self, id: u64) -> Self {
        let Self {
            addr,
            bound,
            way,
            peers,
            ..
        } = self;
        drop(peers);
        let sockets = loop {
            sleep(Duration::from_millis(1)).await;
            if let Ok(sockets) = Sockets::bind(bound) {
                break sockets;
            }
        };
        let peers = start_peers(sockets, card(id, addr), OLD, key(id));
        Self {
            id,
            addr,
            bound,
            way,
            peers,
            received: Vec::new(),
            resets: Vec::new(),
            received_at_resets: Vec::new(),
        }
    }

    pub fn way(&self) -> MutexGuard<'_, Way> {
        self.way.lock().unwrap()
    }

    pub fn control(&self) -> &Control {
        self.peers.control()
    }

    pub fn packets_sent(&self) -> u64 {
        self.control().sent().map(|sent| sent.packets).sum()
    }

    pub fn meet(&mut self, id: u64, addr: SocketAddr) {
        self.peers.introduce(id, card(id, addr));
    }

    pub fn send(&mut self, id: u64, traffic: Traffic, bytes: &[u8]) {
        self.peers.send(To::Member(id), traffic, bytes);
    }

    pub async fn turn(&mut self) {
        self.peers.flush();
        sleep(Duration::from_millis(1)).await;
        let mut keep = |event: Event| match event {
            Event::Message {
                from,
                traffic,
                bytes,
            } => self.received.push(Received {
                from,
                traffic,
                bytes: bytes.to_vec(),
            }),
            Event::Reset(peer) => {
                self.resets.push(peer);
                self.received_at_resets.push(self.received.len());
            }
        };
        while poll_fn(|cx| Poll::Ready(self.peers.poll_receive(cx, &mut keep)))
            .await
            .is_ready()
        {}
    }

    /// Runs both nodes until `done` holds for the second.
    pub async fn run_with(&mut self, other: &mut Self, done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + LONG_ENOUGH;
        while !done(other) {
            assert!(Instant::now() < deadline, "it never happened");
            self.turn().await;
            other.turn().await;
        }
    }

    /// Sends once in each way, and expects exactly that to arrive.
    pub async fn reaches(&mut self, other: &mut Self) {
        for traffic in EVERY_WAY {
            self.send(other.id, traffic, b"hello");
            self.run_with(other, |other| !other.received.is_empty())
                .await;
            let expected = Received {
                from: self.id,
                traffic,
                bytes: b"hello".to_vec(),
            };
            assert_eq!(std::mem::take(&mut other.received), [expected]);
        }
    }
}

async fn relay(to: SocketAddr, way: &Arc<Mutex<Way>>) -> SocketAddr {
    let sockets = loop {
        let tcp = TcpListener::bind((to.ip(), 0)).await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, Arc::new(udp));
        }
    };
    let addr = sockets.0.local_addr().unwrap();
    SockRef::from(&*sockets.1)
        .set_recv_buffer_size(4 << 20)
        .unwrap();
    RELAYS.lock().unwrap().insert(to, sockets.1.clone());
    tokio::spawn(relay_connections(sockets.0, to, way.clone()));
    tokio::spawn(relay_datagrams(sockets.1, to, way.clone()));
    addr
}

async fn relay_datagrams(udp: Arc<UdpSocket>, to: SocketAddr, way: Arc<Mutex<Way>>) {
    let mut buffer = [0; 2000];
    while let Ok((length, from)) = udp.recv_from(&mut buffer).await {
        let mut way = way.lock().unwrap();
        way.datagrams.push(buffer[..length].to_vec());
        if way.is_cut || way.largest_datagram.is_some_and(|largest| length > largest) {
            continue;
        }
        let (out, delay) = (
            RELAYS.lock().unwrap().get(&from).unwrap_or(&udp).clone(),
            way.delay,
        );
        tokio::spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            out.send_to(&buffer[..length], to).await
        });
    }
}

async fn relay_connections(tcp: TcpListener, to: SocketAddr, way: Arc<Mutex<Way>>) {
    while let Ok((mut near, _)) = tcp.accept().await {
        let (index, delay) = {
            let mut way = way.lock().unwrap();
            way.connections.push(Vec::new());
            (way.connections.len() - 1, way.delay)
        };
        let way = way.clone();
        tokio::spawn(async move {
            if way.lock().unwrap().drops_connections {
                std::future::pending().await
            }
            sleep(delay).await;
            let Ok(mut far) = TcpStream::connect(to).await else {
                return;
            };
            if let Some(largest) = way.lock().unwrap().largest_segment {
                drop_packets_over(&near, largest);
                drop_packets_over(&far, largest);
            }
            let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
            tokio::select! {
                () = pump(from_near, to_far, &way, Some(index)) => {}
                () = pump(from_far, to_near, &way, None) => {}
            }
            if way.lock().unwrap().hides_closing {
                std::future::pending().await
            }
        });
    }
}

/// The kernel drops them before TCP sees them, so the sender has no acknowledgement.
fn drop_packets_over(socket: &TcpStream, bytes: u32) {
    let (load_length, jump_if_greater, keep_bytes) = (0x80, 0x25, 0x06);
    let program = [
        SockFilter::new(load_length, 0, 0, 0),
        SockFilter::new(jump_if_greater, 0, 1, bytes),
        SockFilter::new(keep_bytes, 0, 0, 0),
        SockFilter::new(keep_bytes, 0, 0, u32::MAX),
    ];
    SockRef::from(socket).attach_filter(&program).unwrap();
}

async fn pump(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    way: &Mutex<Way>,
    recording: Option<usize>,
) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let idle_since = Instant::now();
        let read = from.read(&mut buffer).await;
        let forgets_after = way.lock().unwrap().forgets_after;
        if forgets_after.is_some_and(|limit| idle_since.elapsed() > limit) {
            std::future::pending().await
        }
        while way.lock().unwrap().is_cut {
            sleep(Duration::from_millis(1)).await;
        }
        let Ok(length @ 1..) = read else { return };
        if let Some(index) = recording {
            way.lock().unwrap().connections[index].extend(&buffer[..length]);
        }
        if to.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}
