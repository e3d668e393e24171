//! The transport as the node's loop sees it: send, flush, receive.

mod handshakes;
mod receive;
mod resuming;
mod revocation;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;
use std::{io, mem};

use foldhash::HashMap;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use self::handshakes::Handshakes;
pub use self::revocation::Notice;
use crate::allowance::Allowance;
use crate::control::{Control, Dropped, Gauge};
use crate::credential::{AdmissionPublicKey, Card, NodeKey, Removal};
use crate::dial::{Dial, is_small};
use crate::giant::{FrameMemory, MAX_QUEUED_GIANT_BYTES, is_giant};
use crate::handshake::Identity;
use crate::keys::ClusterKey;
use crate::link::{Failure, Link};
use crate::outlet::{Outlet, Route};
use crate::packet::SessionId;
use crate::parcel::{self, MAX_MESSAGE_BYTES, Traffic};
use crate::shaping::{self, Shape};
use crate::socket::{DatagramSocket, Inbox, Sockets};
use crate::stream::{Arrival, FULL_FRAME_BYTES, Surroundings};
use crate::version::WireVersion;
use crate::{accept, dial};

/// When more than this waits for all peers together, not counting giants, the peer with the most loses it.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const MAX_WAITING_ARRIVALS: usize = 256;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A dial that no message has prompted for this long is forgotten, and so is what a seed's address stood for.
const FORGET_AFTER: Duration = Duration::from_secs(60);
const CHECK_ALIAS_AFTER: Duration = Duration::from_secs(1);
/// Anyone can send a datagram of an unknown session, so the answers to those are rationed.
const UNKNOWN_INTERVAL: Duration = Duration::from_millis(1);
const UNKNOWN_BURST: u32 = 1024;

/// Who this node is, and whom it lets in.
pub struct Settings {
    /// Nodes that differ in this do not shake hands.
    pub cluster_id: String,
    pub wire: WireVersion,
    /// As for [`Control::set_secrets`].
    pub secrets: Vec<[u8; 32]>,
    pub admission: AdmissionPublicKey,
    pub datacenters: Vec<String>,
    pub card: Card,
    pub key: NodeKey,
    /// Gives the id of the node that has a name.
    pub id_of: fn(&str) -> u64,
}

/// Where a message is to go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum To {
    Member(u64),
    /// Whichever node of the cluster listens there.
    Seed(SocketAddr),
}

/// What the links have to tell the node.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    Message {
        from: u64,
        traffic: Traffic,
        bytes: &'a [u8],
    },
    /// Anything that was sent to this peer or by it before now may be lost. No message that a stream has taken
    /// is lost, or arrives out of order, without this being reported at its sender.
    Reset(u64),
}

/// A node's links to all its peers.
///
/// A link belongs to the address that the peer advertises, and so to a process. Two processes can have one name
/// while one replaces the other. An address has a link or a dial, and both only while that link is suspended.
pub struct Peers {
    identity: Identity,
    id_of: fn(&str) -> u64,
    members: HashMap<u64, Card>,
    /// The member that was last said to be at each address.
    addresses: HashMap<SocketAddr, u64>,
    links: HashMap<SocketAddr, Box<Link>>,
    /// The address of the link that has each session.
    sessions: HashMap<SessionId, SocketAddr>,
    dials: HashMap<SocketAddr, Dial>,
    /// When dials are to send their hellos.
    hellos_due: BTreeSet<(Instant, SocketAddr)>,
    /// Addresses that were answered by a node which advertises another, as a seed's may be.
    aliases: HashMap<SocketAddr, Alias>,
    handshakes: Handshakes,
    /// By name, as given to [`Self::revoke`].
    removals: HashMap<String, Removal>,
    /// By the name in the refusing peer's credential.
    notices: HashMap<String, Notice>,
    /// The links that have something to send at the next flush.
    loaded: Vec<SocketAddr>,
    /// What [`Self::poll_receive`] has yet to report: resets, and a parcel of this node's messages to itself.
    resets: VecDeque<u64>,
    loopback: Vec<u8>,
    unknowns: Allowance,
    outlet: Outlet,
    /// Absent only while it is being read.
    inbox: Option<Inbox>,
    arrivals: mpsc::Receiver<Arrival>,
    cluster_keys: watch::Receiver<Vec<ClusterKey>>,
    shaping: watch::Receiver<Vec<shaping::Link>>,
    started: Instant,
    next_sweep: Instant,
}

struct Alias {
    advertised: SocketAddr,
    learnt: Instant,
}

impl Peers {
    /// Must be called within a tokio runtime, which then runs the TCP connections.
    pub fn start(sockets: Sockets, settings: Settings) -> io::Result<Self> {
        let Settings {
            cluster_id,
            wire,
            secrets,
            admission,
            datacenters,
            card,
            key,
            id_of,
        } = settings;
        let identity = Identity::new(card, key, admission, wire)
            .ok_or(io::Error::other("the node's name is too long"))?;
        let control = Control::new(&cluster_id, &secrets, &datacenters);
        let (cluster_keys, shaping) = (control.watch_cluster_keys(), control.watch_links());
        let (arriving, arrivals) = mpsc::channel(MAX_WAITING_ARRIVALS);
        let (ip, memory) = (sockets.addr().ip(), FrameMemory::new());
        tokio::spawn(accept::run(
            TcpListener::from_std(sockets.tcp)?,
            sockets.answerer,
            arriving.clone(),
        ));
        let surroundings = Surroundings {
            ip,
            control,
            arrivals: arriving,
            memory,
        };
        let started = Instant::now();
        Ok(Self {
            identity,
            id_of,
            members: HashMap::default(),
            addresses: HashMap::default(),
            links: HashMap::default(),
            sessions: HashMap::default(),
            dials: HashMap::default(),
            hellos_due: BTreeSet::new(),
            aliases: HashMap::default(),
            handshakes: Handshakes::new(),
            removals: HashMap::default(),
            notices: HashMap::default(),
            loaded: Vec::new(),
            resets: VecDeque::new(),
            loopback: Vec::new(),
            unknowns: Allowance::new(UNKNOWN_INTERVAL, UNKNOWN_BURST),
            outlet: Outlet::new(DatagramSocket::new(sockets.udp)?, surroundings),
            inbox: Some(Inbox::new()),
            arrivals,
            cluster_keys,
            shaping,
            started,
            next_sweep: started + SWEEP_INTERVAL,
        })
    }

    pub fn control(&self) -> &Control {
        self.outlet.control()
    }

    /// Says where a member is.
    pub fn introduce(&mut self, id: u64, card: Card) {
        let addr = card.addr;
        if let Some(old) = self.members.insert(id, card).filter(|old| old.addr != addr) {
            self.addresses.remove(&old.addr);
            // What was sent to the old address has no order with what is sent to the new one.
            self.report_reset(id);
        }
        self.addresses.insert(addr, id);
    }

    /// Adds a message to what will leave for its peer. Nothing is sure to leave before [`Self::flush`].
    pub fn send(&mut self, to: To, traffic: Traffic, message: &[u8]) {
        let (addr, receiver) = match to {
            To::Member(id) => (self.members.get(&id).map(|card| card.addr), Some(id)),
            To::Seed(addr) => (Some(addr), None),
        };
        match addr {
            _ if message.len() > MAX_MESSAGE_BYTES => {
                tracing::error!(bytes = message.len(), "a message is too large to be sent");
                self.lose(receiver, traffic, message, Dropped::TooLarge)
            }
            // It may share its frame with the messages before it.
            _ if is_giant(message.len() + 4 * FULL_FRAME_BYTES)
                && self.control().gauge(Gauge::QueuedGiantBytes) >= MAX_QUEUED_GIANT_BYTES =>
            {
                self.control().count_dropped(Dropped::QueueFull)
            }
            Some(addr) => self.send_to(addr, receiver, traffic, message),
            None => self.lose(receiver, traffic, message, Dropped::Unreachable),
        }
        while self.control().gauge(Gauge::QueuedBytes) > MAX_QUEUED_BYTES
            && self.drop_longest_queue()
        {}
    }

    fn send_to(
        &mut self,
        addr: SocketAddr,
        receiver: Option<u64>,
        traffic: Traffic,
        message: &[u8],
    ) {
        let Some(link) = self.links.get_mut(&addr).filter(|it| it.is_up()) else {
            return self.send_without_link(addr, receiver, traffic, message);
        };
        if !mem::replace(&mut link.is_loaded, true) {
            self.loaded.push(addr);
        }
        if receiver.is_some_and(|id| id != link.peer) {
            // Another node has the address, unless it has vanished without a word.
            link.test();
            self.lose(receiver, traffic, message, Dropped::Unreachable);
        } else if let Err(failure) = link.send(traffic, message, &mut self.outlet) {
            self.suspend(Instant::now(), addr, failure);
        }
    }

    fn send_without_link(
        &mut self,
        addr: SocketAddr,
        receiver: Option<u64>,
        traffic: Traffic,
        message: &[u8],
    ) {
        let addr = self.resolve(addr);
        if self.links.get(&addr).is_some_and(|it| it.is_up()) {
            self.send_to(addr, receiver, traffic, message);
        } else if addr != self.identity.card.addr {
            let (now, control) = (Instant::now(), self.outlet.control());
            let dial = self
                .dials
                .entry(addr)
                .or_insert_with(|| Dial::new(now, Duration::ZERO));
            dial.push(receiver, traffic, message, control);
            self.hellos_due.insert((dial.next_hello, addr));
            self.shed(now, addr, false);
        } else if receiver.is_none_or(|id| id == (self.id_of)(&self.identity.card.name)) {
            parcel::append(&mut self.loopback, traffic, message);
        } else {
            self.lose(receiver, traffic, message, Dropped::Unreachable);
        }
    }

    /// The address that `addr` stands for. Anyone can forward a hello for a seed to another node, whose welcome is
    /// genuine. So an alias is used only while the address itself is called again and again.
    fn resolve(&mut self, addr: SocketAddr) -> SocketAddr {
        let Some(alias) = self.aliases.get(&addr) else {
            return addr;
        };
        let now = Instant::now();
        if now >= alias.learnt + CHECK_ALIAS_AFTER {
            let dial = self.dials.entry(addr);
            let dial = dial.or_insert_with(|| Dial::new(now, Duration::ZERO));
            self.hellos_due.insert((dial.next_hello, addr));
        }
        alias.advertised
    }

    fn lose(&mut self, receiver: Option<u64>, traffic: Traffic, message: &[u8], reason: Dropped) {
        self.control().count_dropped(reason);
        if let Some(id) = receiver.filter(|_| !is_small(traffic, message)) {
            self.report_reset(id);
        }
    }

    /// As [`Dial::shed`].
    fn shed(&mut self, now: Instant, addr: SocketAddr, all: bool) {
        let mut receivers = Vec::new();
        if let Some(dial) = self.dials.get_mut(&addr) {
            dial.shed(now, all, self.outlet.control(), |id| receivers.push(id));
        }
        receivers.into_iter().for_each(|id| self.report_reset(id));
    }

    /// Returns false if nothing is queued.
    fn drop_longest_queue(&mut self) -> bool {
        let links = self
            .links
            .iter()
            .map(|(addr, link)| (link.queued_bytes_without_giants(), *addr));
        let dials = self
            .dials
            .iter()
            .map(|(addr, dial)| (dial.queued_bytes_without_giants(), *addr));
        let Some((1.., addr)) = links.chain(dials).max() else {
            return false;
        };
        self.shed(Instant::now(), addr, true);
        self.reset(addr, Failure::OutOfMemory);
        true
    }

    fn report_reset(&mut self, id: u64) {
        if !self.resets.contains(&id) {
            self.resets.push_back(id);
            self.control().count_reset();
        }
    }

    /// Ends the link to an address. The next message for it makes a new one.
    fn reset(&mut self, addr: SocketAddr, failure: Failure) {
        let Some(link) = self.links.remove(&addr) else {
            return;
        };
        tracing::debug!(peer = link.agreement.peer.name, %addr, ?failure, "a link was reset");
        self.sessions.remove(&link.agreement.id);
        if link.is_up() {
            self.begin_dial(addr, link.peer, link.round_trip(), &link.parcel);
        }
        let now = Instant::now();
        let dial = self.dials.entry(addr);
        let dial = dial.or_insert_with(|| Dial::new(now, link.round_trip()));
        (dial.hellos, dial.next_hello) = (0, now);
        dial.doubts_tcp = link.leaves_tcp_in_doubt();
        dial.narrow_until = link.narrow_until;
        if dial.queued_bytes() > 0 {
            self.hellos_due.insert((now, addr));
        }
    }

    /// For a link that has just gone down, with the messages that were gathering for its next datagram.
    fn begin_dial(&mut self, addr: SocketAddr, peer: u64, round_trip: Duration, parcel: &[u8]) {
        self.report_reset(peer);
        self.dials
            .insert(addr, Dial::new(Instant::now(), round_trip));
        for (traffic, message) in parcel::messages(parcel) {
            self.send_without_link(addr, Some(peer), traffic, message);
        }
    }

    fn reset_where(&mut self, failure: Failure, is_affected: impl Fn(&Link) -> bool) {
        let affected = self
            .links
            .iter()
            .filter(|(_, link)| is_affected(link))
            .map(|(addr, _)| *addr);
        affected
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|addr| self.reset(addr, failure));
    }

    /// Sends what has gathered, and does a bounded amount of work on handshakes.
    pub fn flush(&mut self) {
        let now = Instant::now();
        self.follow_control();
        if now >= self.next_sweep {
            self.sweep(now);
        }
        self.shake_hands(now);
        while let Some(addr) = self.loaded.pop() {
            let Some(link) = self.links.get_mut(&addr) else {
                continue;
            };
            link.is_loaded = false;
            if let Err(failure) = link.flush(now, &mut self.outlet) {
                self.suspend(now, addr, failure);
            }
        }
        self.send_hellos(now);
        while let Some(frame) = self.outlet.release(now) {
            if let Some(&addr) = self.sessions.get(&frame.session)
                && let Some(link) = self.links.get_mut(&addr)
            {
                link.push_frame(frame, &self.outlet);
            }
        }
        self.outlet.flush();
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now + SWEEP_INTERVAL;
        self.reset_where(Failure::Expired, |link| link.has_expired(now));
        Vec::from_iter(self.dials.keys().copied())
            .into_iter()
            .for_each(|addr| self.shed(now, addr, false));
        self.dials
            .retain(|_, dial| dial.queued_bytes() > 0 || now < dial.next_hello + FORGET_AFTER);
        self.aliases
            .retain(|_, alias| now < alias.learnt + FORGET_AFTER);
        self.handshakes.sweep(now);
    }

    /// When to flush, and to poll, even if nothing has been sent or has arrived.
    pub fn next_flush(&self) -> Instant {
        let has_news = !self.resets.is_empty() || !self.loopback.is_empty();
        let next_hello = self.hellos_due.first().map(|(due, _)| *due);
        let times = [
            has_news.then_some(self.started),
            next_hello,
            self.handshakes.next_due(),
            self.outlet.next_due(),
        ];
        times
            .into_iter()
            .flatten()
            .fold(self.next_sweep, Instant::min)
    }

    /// Forgets every key that a handshake has made, so that none is used again. A process that has been put back to a
    /// memory snapshot has forgotten which packets it has taken since, and would take a recording of them again.
    /// Each link is reset, and is made again by the next message for it.
    pub fn rekey(&mut self) {
        self.reset_where(Failure::Reverted, |_| true);
        self.abandon_handshakes(|_| true);
    }

    /// Changes what this node says in its handshakes, and ends the links of the peers that it no longer works with.
    pub fn set_wire(&mut self, wire: WireVersion) {
        if mem::replace(&mut self.identity.wire, wire) != wire {
            self.reset_where(Failure::Outdated, |link| {
                !wire.works_with(link.agreement.wire)
            });
            self.abandon_handshakes(|_| true);
        }
    }

    /// Whether every peer that has a link could keep it under this version.
    pub fn all_work_with(&self, wire: WireVersion) -> bool {
        (self.links.values()).all(|link| wire.works_with(link.agreement.wire))
    }

    /// Drops the datagrams that are waiting, unopened.
    pub fn discard_datagrams(&mut self) {
        let control = self.control().clone();
        self.outlet.discarded = Some(Instant::now());
        self.outlet
            .socket
            .discard(|| control.count_dropped(Dropped::Stale));
    }

    fn follow_control(&mut self) {
        if self.cluster_keys.has_changed().is_ok_and(|changed| changed) {
            let keys = self.cluster_keys.borrow_and_update().clone();
            self.reset_where(Failure::SecretRetired, |link| {
                !keys.contains(&link.agreement.cluster_key)
            });
            self.abandon_handshakes(|key| !keys.contains(key));
        }
        if self.shaping.has_changed().is_ok_and(|changed| changed) {
            let shaping = self.shaping.borrow_and_update();
            for link in self.links.values_mut() {
                link.route.shape =
                    Shape::find(&shaping, &link.agreement.peer.name, &link.agreement.peer.dc);
            }
        }
    }

    fn route_to(&self, card: &Card) -> Route {
        let shape = Shape::find(&self.shaping.borrow(), &card.name, &card.dc);
        Route {
            addr: card.addr,
            shape,
            destination: self.control().destination(&card.dc),
        }
    }

    /// The route to an address whose node has not said who it is. It is that of the member listed there, if any.
    fn route_to_address(&self, addr: SocketAddr) -> Route {
        match self
            .addresses
            .get(&addr)
            .and_then(|id| self.members.get(id))
        {
            Some(card) => self.route_to(card),
            None => Route {
                addr,
                shape: None,
                destination: self.control().destination(""),
            },
        }
    }

    /// Keeps a peer whose UDP port answers and whose TCP port refuses from being dialled without pause.
    fn delay_next_hello(&mut self, now: Instant, addr: SocketAddr) {
        if let Some(dial) = self.dials.get_mut(&addr) {
            dial.next_hello = now + dial::LONGEST_PAUSE;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use super::*;
    use crate::credential::AdmissionKey;

    fn start(name: &str) -> Peers {
        let (sockets, operator) = (
            Sockets::bind(([127, 0, 0, 1], 0).into()).unwrap(),
            AdmissionKey([2; 32]),
        );
        let settings = Settings {
            cluster_id: "shop".into(),
            wire: WireVersion::only(1),
            secrets: vec![[1; 32]],
            admission: operator.public(),
            datacenters: Vec::new(),
            card: Card {
                name: name.into(),
                dc: "east".into(),
                addr: sockets.addr(),
            },
            key: operator.admit(name, "east", 0),
            id_of: |name| name.len() as u64,
        };
        Peers::start(sockets, settings).unwrap()
    }

    /// Runs both until `done` holds for the count of the messages that have arrived, and for the first node.
    async fn run(nodes: &mut [Peers; 2], done: impl Fn(usize, &Peers) -> bool) {
        let (deadline, mut messages) = (Instant::now() + Duration::from_secs(60), 0);
        while !done(messages, &nodes[0]) {
            assert!(Instant::now() < deadline, "it never happened");
            for node in nodes.iter_mut() {
                node.flush();
                tokio::time::sleep(Duration::from_millis(1)).await;
                let mut count =
                    |event: Event| messages += usize::from(matches!(event, Event::Message { .. }));
                _ = poll_fn(|cx| Poll::Ready(node.poll_receive(cx, &mut count))).await;
            }
        }
    }

    /// The node has not noticed, so it does not call [`Peers::rekey`], and its peer drops its datagrams as replays.
    #[tokio::test]
    async fn one_datagram_shows_a_node_that_it_was_put_back_to_a_snapshot() {
        let mut nodes = [start("a"), start("bb")];
        let addr = nodes[1].identity.card.addr;
        for _ in 0..5 {
            nodes[0].send(To::Seed(addr), Traffic::Request, b"before");
            run(&mut nodes, |messages, _| messages == 1).await;
        }
        nodes[0].links.get_mut(&addr).unwrap().session.rewind();
        nodes[0].send(To::Seed(addr), Traffic::Request, b"lost");
        run(&mut nodes, |_, reverted| reverted.control().resets() == 1).await;
        nodes[0].send(To::Seed(addr), Traffic::Request, b"after");
        run(&mut nodes, |messages, _| messages == 1).await;
    }

    /// An open bug of `docs/known-issues.md`. The test asks for the right answer, and is expected to fail.
    mod known_issues {
        use std::net::UdpSocket;

        use super::*;
        use crate::session::Remarks;

        /// The datagram that `sender` would send next on its only link.
        fn datagram(sender: &mut Peers, message: &[u8]) -> Vec<u8> {
            let (mut parcel, mut datagram) = (Vec::new(), Vec::new());
            crate::parcel::append(&mut parcel, Traffic::Request, message);
            let session = &mut sender.links.values_mut().next().unwrap().session;
            session.seal(Remarks::default(), &parcel, &mut datagram, None);
            datagram
        }

        /// Plays a recorded order to the second node, and then a new datagram. Says whether the order was delivered.
        /// Neither node is flushed, so no acknowledgement can give a revert away.
        async fn is_taken(order: &[u8], [sender, receiver]: &mut [Peers; 2]) -> bool {
            let on_the_path = UdpSocket::bind("127.0.0.1:0").unwrap();
            for packet in [order, &datagram(sender, b"end")] {
                on_the_path
                    .send_to(packet, receiver.identity.card.addr)
                    .unwrap();
            }
            let (mut is_taken, mut has_ended) = (false, false);
            let deadline = Instant::now() + Duration::from_secs(60);
            while !has_ended {
                assert!(Instant::now() < deadline, "the new datagram never came");
                tokio::time::sleep(Duration::from_millis(1)).await;
                let mut note = |event: Event| {
                    if let Event::Message { bytes, .. } = event {
                        is_taken |= bytes == b"order";
                        has_ended |= bytes == b"end";
                    }
                };
                _ = poll_fn(|cx| Poll::Ready(receiver.poll_receive(cx, &mut note))).await;
            }
            is_taken
        }

        #[tokio::test]
        #[should_panic = "a recorded packet was taken again"]
        async fn a_node_that_was_put_back_to_a_snapshot_takes_no_packet_again() {
            let mut nodes = [start("a"), start("bb")];
            let [sender, receiver] = nodes.each_ref().map(|node| node.identity.card.addr);
            nodes[0].send(To::Seed(receiver), Traffic::Request, b"before");
            run(&mut nodes, |messages, _| messages == 1).await;

            let snapshot = nodes[1].links[&sender].session.clone();
            let order = datagram(&mut nodes[0], b"order");
            assert!(is_taken(&order, &mut nodes).await);
            assert!(!is_taken(&order, &mut nodes).await);
            nodes[1].links.get_mut(&sender).unwrap().session = snapshot;
            assert!(
                !is_taken(&order, &mut nodes).await,
                "a recorded packet was taken again"
            );
        }
    }
}
