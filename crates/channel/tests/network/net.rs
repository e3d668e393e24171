//! The network, and nodes that do nothing but send and take numbered items.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_channel::{Channel, Event, Fate, Packet, Position, Track, Way};
use cartwheel_ring::NodeId;
use cartwheel_wire::Time;
use cartwheel_wire::time::millis;

pub const TURN: Duration = millis(1);
pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);

/// What every link is like.
#[derive(Clone, Copy, Default)]
pub struct Links {
    pub one_way: Duration,
    pub jitter: Duration,
    /// The chance that a datagram is lost.
    pub loss: f64,
    /// The chance that any packet is lost, that it comes twice, and that it comes seconds late.
    pub chaos: f64,
    pub drops_datagrams: bool,
    pub drops_streams: bool,
    /// Bytes a second, and how long a queue a datagram can join.
    pub thin: Option<(u64, Duration)>,
}

impl Links {
    pub fn of(round_trip_millis: u64) -> Self {
        Self {
            one_way: millis(round_trip_millis) / 2,
            jitter: millis(round_trip_millis.min(1)),
            ..Self::default()
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Got {
    pub at: Time,
    pub from: NodeId,
    pub track: Track,
    pub number: u64,
}

#[derive(Default)]
pub struct Node {
    pub channel: Channel,
    pub got: Vec<Got>,
    pub events: Vec<(Time, NodeId, Event)>,
    pub reverts_found: usize,
    /// How many items it can take in a turn, if that is limited, and how many it has taken ahead of that.
    pub capacity: Option<i64>,
    overdrawn: i64,
    /// Nothing reaches it.
    pub is_deaf: bool,
    /// How far its clock is behind the network's.
    pub lag: Duration,
    pub packets_sent: usize,
    pub bytes_sent: usize,
}

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub links: Links,
    pub rng: fastrand::Rng,
    /// The chance that a packet has a byte changed.
    pub damage: f64,
    pub largest_datagram: usize,
    flying: BTreeMap<(Time, u64), (NodeId, NodeId, Vec<u8>)>,
    launched: u64,
    link_free_at: BTreeMap<(NodeId, NodeId), Time>,
    stream_ends: BTreeMap<(NodeId, NodeId, usize), Time>,
}

pub fn item(number: u64, bytes: usize) -> Vec<u8> {
    let mut item = number.to_le_bytes().to_vec();
    item.resize(bytes.max(8), 0);
    item
}

impl std::ops::Index<NodeId> for Net {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize]
    }
}

impl std::ops::IndexMut<NodeId> for Net {
    fn index_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.0 as usize]
    }
}

impl Net {
    pub fn new(nodes: usize, links: Links, seed: u64) -> Self {
        Self {
            now: Time::default(),
            nodes: (0..nodes).map(|_| Node::default()).collect(),
            links,
            rng: fastrand::Rng::with_seed(seed),
            damage: 0.0,
            largest_datagram: 0,
            flying: BTreeMap::new(),
            launched: 0,
            link_free_at: BTreeMap::new(),
            stream_ends: BTreeMap::new(),
        }
    }

    /// Every other node has a session with [`A`], and all is quiet.
    pub fn open(nodes: usize, links: Links) -> Self {
        let mut net = Self::new(nodes, links, 1);
        for id in net.ids().skip(1) {
            net[id].channel.step(A);
        }
        net.run(millis(500) + 8 * links.one_way);
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u64).map(NodeId)
    }

    pub fn run(&mut self, duration: Duration) {
        self.run_with(duration, |_| {})
    }

    pub fn run_with(&mut self, duration: Duration, mut each_turn: impl FnMut(&mut Self)) {
        let end = self.now + duration;
        while self.now < end {
            each_turn(self);
            self.turn();
        }
    }

    /// How long it takes until the position is no longer waiting.
    pub fn wait_for(&mut self, sender: NodeId, position: Position) -> Duration {
        let start = self.now;
        while self[sender].channel.fate(position) == Fate::Waiting {
            assert!(self.now - start < millis(120_000), "it waits for ever");
            self.turn();
        }
        self.now - start
    }

    /// Ends every node's turn, and begins the next.
    pub fn turn(&mut self) {
        for id in self.ids() {
            self.flush(id);
        }
        self.now += TURN;
        let now = self.now;
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= now) {
            let (from, to, bytes) = first.remove();
            let node = &mut self[to];
            if let Ok(packet) = postcard::from_bytes(&bytes)
                && !node.is_deaf
                && node.channel.receive(node.clock(now), from, packet).is_err()
            {
                node.reverts_found += 1;
                node.channel.reset();
            }
        }
        self.nodes.iter_mut().for_each(|node| node.work(now));
    }

    fn flush(&mut self, from: NodeId) {
        let (now, mut packets) = (self[from].clock(self.now), Vec::new());
        let channel = &mut self.nodes[from.0 as usize].channel;
        if channel.next_flush().is_some_and(|at| at <= now) {
            channel.flush(now, || self.rng.u64(..), |to, it| packets.push((to, it)));
            assert!(channel.next_flush().is_none_or(|at| at > now), "it spins");
        }
        for (to, packet) in packets {
            self.launch(from, to, &packet);
        }
    }

    fn launch(&mut self, from: NodeId, to: NodeId, packet: &Packet) {
        const HEADERS: usize = 100;
        let (mut bytes, links) = (postcard::to_stdvec(packet).unwrap(), self.links);
        let is_datagram = packet.way() == Way::Datagram;
        self[from].packets_sent += 1;
        self[from].bytes_sent += HEADERS + bytes.len();
        if self.rng.f64() < self.damage {
            let place = self.rng.usize(..bytes.len().min(80));
            bytes[place] = self.rng.u8(..);
        }
        let mut at = self.now;
        if let Some((rate, longest_queue)) = links.thin {
            let free_at = self.link_free_at.entry((from, to)).or_default();
            if is_datagram && *free_at - at > longest_queue {
                return;
            }
            at = at.max(*free_at) + millis(1000) * (HEADERS + bytes.len()) as u32 / rate as u32;
            *free_at = at;
        }
        at += links.one_way + links.jitter.mul_f64(self.rng.f64());
        if is_datagram {
            self.largest_datagram = self.largest_datagram.max(bytes.len());
            if links.drops_datagrams || self.rng.f64() < links.loss {
                return;
            }
        } else if links.drops_streams {
            return;
        } else {
            let end = self.stream_ends.entry((from, to, packet.way() as usize));
            let end = end.or_default();
            at = at.max(*end);
            *end = at;
        }
        let mut happens = || self.rng.f64() < links.chaos;
        let (is_lost, is_doubled, is_late) = (happens(), happens(), happens());
        let late = at + millis(self.rng.u64(..5000));
        let arrivals = [
            (!is_lost && !is_late).then_some(at),
            (!is_lost && (is_late || is_doubled)).then_some(late),
        ];
        for at in arrivals.into_iter().flatten() {
            self.launched += 1;
            self.flying
                .insert((at, self.launched), (from, to, bytes.clone()));
        }
    }
}

impl Node {
    pub fn clock(&self, now: Time) -> Time {
        now.saturating_sub(self.lag)
    }

    fn work(&mut self, now: Time) {
        let events = std::iter::from_fn(|| self.channel.poll_event());
        (self.events).extend(events.map(|(peer, event)| (now, peer, event)));
        self.overdrawn = self.overdrawn.max(0) - self.capacity.unwrap_or(i64::MAX);
        while self.overdrawn < 0
            && let Some(delivery) = self.channel.take(self.clock(now))
        {
            for item in delivery.items() {
                self.overdrawn += 1;
                self.got.push(Got {
                    at: now,
                    from: delivery.from,
                    track: delivery.track,
                    number: item.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)),
                });
            }
        }
    }
}

/// Of items whose number is the time at which they were sent.
pub fn p99(got: &[Got]) -> Duration {
    let mut delays = Vec::from_iter(got.iter().map(|it| it.at - Time::from_micros(it.number)));
    delays.sort_unstable();
    delays[delays.len() * 99 / 100]
}
