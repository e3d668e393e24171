//! One thread's connections to every node.
//!
//! Two costs pull against each other. Each write to a socket costs both ends a system call, so requests for a
//! node travel in batches. But replies keep their order, so one slow request holds up all behind it. A batch
//! therefore takes a connection that is idle, where there is one, and reads never queue behind writes. In the shop
//! workload they do, because a shop has one pool for both.
//!
//! A node whose connection breaks, or that stays silent too long, is down: its requests are handed back to
//! be sent elsewhere, and it gets no more until it answers a greeting.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use slab::Slab;

use crate::connection::{Broken, Connection, Flight};
use crate::lane::lock;
use crate::options::{Driver, Load, Workload};
use crate::request::Answer;
use crate::ring::Ring;
use crate::tls::Tls;
use crate::wire::Wire;
use crate::wire::http::Http;
use crate::wire::redis::Redis;
use crate::wire::shop::Shop;

const GREETING_INTERVAL: Duration = Duration::from_millis(500);
const PATROL_INTERVAL: Duration = Duration::from_millis(50);
/// From all threads together, when each has one request at a time. As a cut begins, nothing is answered for nearly two seconds. With
/// a connection for every request of that time, a node would turn the last away, and be taken for dead.
const CONNECTIONS_TO_A_NODE: f64 = 3072.0;
/// So many more go to whichever threads need them. One sends all of the hottest cart's requests, and most of those to one node.
const SPARE_CONNECTIONS_TO_A_NODE: usize = 1024;
/// They are given back when so long unused.
const SPARES_KEPT: Duration = Duration::from_secs(1);
const FEWEST_CONNECTIONS: usize = 8;
const READS: usize = 0;
const WRITES: usize = 1;

/// Counts the spare connections that the threads of one load have to each node. Each is a clone of its node's entry.
#[derive(Clone, Debug, Default)]
pub struct Spares(Arc<Mutex<BTreeMap<usize, Arc<()>>>>);

impl Spares {
    fn take(&self, node: usize, most: usize) -> Option<Arc<()>> {
        let mut nodes = lock(&self.0);
        let entry = nodes.entry(node).or_default();
        (Arc::strong_count(entry) <= most).then(|| entry.clone())
    }
}

/// The connections to one node for either reads or writes.
#[derive(Default)]
struct Bundle {
    all: Vec<usize>,
    idle: Vec<usize>,
    /// One for each connection beyond the thread's own.
    spares: Vec<Arc<()>>,
    /// The connection that takes this turn's batch.
    batch: Option<usize>,
    /// Which busy connection takes the next batch when none is idle.
    rotation: usize,
    /// Requests for which no connection is free, when they are not pipelined.
    waiting: VecDeque<Flight>,
}

struct Peer {
    bundles: [Bundle; 2],
    up: bool,
    in_flight: usize,
    /// When it last answered, was first asked after being idle, or was greeted while down.
    silent_since: Instant,
}

struct Member {
    connection: Connection,
    node: usize,
    bundle: usize,
    last_used: Instant,
}

pub struct Pool {
    pub ring: Arc<Ring>,
    /// Requests of nodes that went down.
    pub stranded: Vec<Flight>,
    pub garbled: Vec<String>,
    driver: Driver,
    is_shop: bool,
    wire: Box<dyn Wire>,
    tls: Option<Tls>,
    bundle_limit: usize,
    spares: Spares,
    most_spares: usize,
    timeout: Duration,
    peers: Vec<Peer>,
    members: Slab<Member>,
    unflushed: Vec<usize>,
    poll: Poll,
    events: Option<Events>,
    chunk: Vec<u8>,
    answer: Answer,
    now: Instant,
    next_patrol: Instant,
}

impl Pool {
    /// For a thread that sends this `share` of the load.
    pub fn new(load: &Load, ring: Arc<Ring>, share: f64) -> io::Result<Self> {
        let is_shop = load.workload == Workload::Shop;
        let redis = Redis {
            token: load.token.clone(),
        };
        let mut pool = Self {
            ring: Arc::default(),
            stranded: Vec::new(),
            garbled: Vec::new(),
            driver: load.driver,
            is_shop,
            wire: match load.driver {
                Driver::Http => Box::new(Http::new(load.token.as_deref())),
                _ if is_shop => Box::new(Shop(redis)),
                Driver::Pipelined | Driver::Unpipelined => Box::new(redis),
            },
            tls: load.tls.clone(),
            bundle_limit: load.connections.unwrap_or(match load.driver {
                Driver::Pipelined => 1,
                Driver::Unpipelined | Driver::Http => {
                    let all = CONNECTIONS_TO_A_NODE / if is_shop { 1.0 } else { 2.0 };
                    ((all * share) as usize).max(FEWEST_CONNECTIONS)
                }
            }),
            spares: load.spares.clone(),
            most_spares: match (load.connections, load.driver) {
                (Some(_), _) | (_, Driver::Pipelined) => 0,
                _ => SPARE_CONNECTIONS_TO_A_NODE / load.shard.count as usize,
            },
            timeout: Duration::from_millis(load.timeout_ms),
            peers: Vec::new(),
            members: Slab::new(),
            unflushed: Vec::new(),
            poll: Poll::new()?,
            events: None,
            chunk: vec![0; 64 << 10],
            answer: Answer::default(),
            now: Instant::now(),
            next_patrol: Instant::now(),
        };
        pool.follow(ring);
        Ok(pool)
    }

    pub fn follow(&mut self, ring: Arc<Ring>) {
        let peer = || Peer {
            bundles: Default::default(),
            up: true,
            in_flight: 0,
            silent_since: self.now,
        };
        self.peers.resize_with(ring.nodes.len(), peer);
        self.ring = ring;
    }

    pub fn is_up(&self, node: usize) -> bool {
        self.peers[node].up
    }

    /// Queues a request. The next `poll` sends it.
    pub fn send(&mut self, node: usize, flight: Flight) {
        let joins_reads = self.is_shop || flight.operation.request.is_read();
        let kind = if joins_reads { READS } else { WRITES };
        let peer = &mut self.peers[node];
        if peer.in_flight == 0 {
            peer.silent_since = Instant::now();
        }
        peer.in_flight += 1;
        match peer.bundles[kind]
            .batch
            .or_else(|| self.begin_batch(node, kind))
        {
            Some(key) => self.members[key].connection.queue(flight, &*self.wire),
            None => self.peers[node].bundles[kind].waiting.push_back(flight),
        }
        if self.peers[node].bundles[kind].all.is_empty() {
            self.give_up(node);
        }
    }

    fn begin_batch(&mut self, node: usize, kind: usize) -> Option<usize> {
        let bundle = &mut self.peers[node].bundles[kind];
        let mut key = bundle.idle.pop().or_else(|| self.open(node, kind));
        if self.driver == Driver::Pipelined {
            let bundle = &mut self.peers[node].bundles[kind];
            bundle.rotation += usize::from(key.is_none());
            key = key.or_else(|| Some(bundle.all[bundle.rotation.checked_rem(bundle.all.len())?]));
            bundle.batch = key;
        }
        self.unflushed.extend(key);
        key
    }

    /// `None` if the thread may have no more.
    fn open(&mut self, node: usize, bundle: usize) -> Option<usize> {
        let spare = match self.peers[node].bundles[bundle].all.len() < self.bundle_limit {
            true => None,
            false if self.most_spares == 0 => return None,
            false => Some(self.spares.take(node, self.most_spares)?),
        };
        let addresses = &self.ring.nodes[node];
        let address = if self.driver == Driver::Http {
            addresses.http
        } else {
            addresses.redis
        };
        let key = self.members.vacant_key();
        let advertised =
            &self.ring.nodes[node].advertised[usize::from(self.driver != Driver::Http)];
        let session = self
            .tls
            .as_ref()
            .map(|tls| tls.begin(advertised))
            .transpose()
            .ok()?;
        let connection = Connection::open(
            address,
            session,
            &*self.wire,
            self.poll.registry(),
            Token(key),
        )
        .ok()?;
        self.peers[node].bundles[bundle].all.push(key);
        self.peers[node].bundles[bundle].spares.extend(spare);
        Some(self.members.insert(Member {
            connection,
            node,
            bundle,
            last_used: self.now,
        }))
    }

    /// Sends what is queued, waits up to `timeout` for replies, and hands each to `answered` with its
    /// coordinator's data center and its time of arrival.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut answered: impl FnMut(Flight, &Answer, usize, Instant),
    ) {
        while let Some(key) = self.unflushed.pop() {
            let Some(member) = self.members.get_mut(key) else {
                continue;
            };
            self.peers[member.node].bundles[member.bundle].batch = None;
            if let Err(broken) = member.connection.flush() {
                self.close(key, broken);
            }
        }
        let mut events = self
            .events
            .take()
            .unwrap_or_else(|| Events::with_capacity(1024));
        // Only a signal makes this fail, and then there are no events.
        _ = self.poll.poll(&mut events, Some(timeout));
        for event in &events {
            let key = event.token().0;
            if self.members.contains(key) {
                let served = self.serve(key, &mut answered);
                if let Some(broken) = served
                    .err()
                    .or(event.is_read_closed().then_some(Broken::Closed))
                {
                    self.close(key, broken);
                }
            }
        }
        self.events = Some(events);
        self.now = Instant::now();
        if self.now >= self.next_patrol {
            self.patrol();
        }
    }

    fn serve(
        &mut self,
        key: usize,
        answered: &mut impl FnMut(Flight, &Answer, usize, Instant),
    ) -> Result<(), Broken> {
        let Member {
            connection,
            node,
            bundle,
            last_used,
        } = &mut self.members[key];
        *last_used = self.now;
        let (peer, dc) = (&mut self.peers[*node], self.ring.nodes[*node].dc);
        let (was_busy, mut arrival) = (
            !connection.flights.is_empty() || !connection.is_greeted(),
            None,
        );
        connection.receive(
            &*self.wire,
            (&mut self.chunk, &mut self.answer),
            |flight, answer| {
                peer.in_flight -= 1;
                peer.silent_since = *arrival.get_or_insert_with(Instant::now);
                answered(flight, answer, dc, peer.silent_since);
            },
        )?;
        if was_busy && connection.is_greeted() && connection.flights.is_empty() {
            peer.up = true;
            match peer.bundles[*bundle].waiting.pop_front() {
                Some(flight) => connection.queue(flight, &*self.wire),
                None => peer.bundles[*bundle].idle.push(key),
            }
        }
        connection.flush()
    }

    fn close(&mut self, key: usize, broken: Broken) {
        let Member {
            connection,
            node,
            bundle,
            ..
        } = &self.members[key];
        if let Broken::Garbled(bytes) = broken {
            self.garbled.push(format!(
                "{} sent what is no answer: {bytes}",
                self.ring.nodes[*node].name
            ));
        }
        if !connection.flights.is_empty() {
            return self.give_up(*node);
        }
        // Nodes may close idle connections.
        let bundle = &mut self.peers[*node].bundles[*bundle];
        bundle.all.retain(|&other| other != key);
        bundle.idle.retain(|&other| other != key);
        bundle.spares.pop();
        self.members.remove(key);
    }

    fn give_back_spares(&mut self, node: usize, kind: usize) {
        while let bundle = &self.peers[node].bundles[kind]
            && let Some(&key) = bundle.idle.first().filter(|_| !bundle.spares.is_empty())
            && self.now - self.members[key].last_used >= SPARES_KEPT
        {
            self.close(key, Broken::Closed);
        }
    }

    fn give_up(&mut self, node: usize) {
        let peer = &mut self.peers[node];
        (peer.up, peer.in_flight, peer.silent_since) = (false, 0, self.now);
        for bundle in std::mem::take(&mut peer.bundles) {
            self.stranded.extend(bundle.waiting);
            for key in bundle.all {
                self.stranded
                    .extend(self.members.remove(key).connection.flights);
            }
        }
    }

    /// Gives up nodes that have gone silent, and greets members that are down.
    fn patrol(&mut self) {
        self.next_patrol = self.now + PATROL_INTERVAL;
        for node in 0..self.peers.len() {
            self.give_back_spares(node, READS);
            self.give_back_spares(node, WRITES);
            let peer = &self.peers[node];
            let silence = self.now.saturating_duration_since(peer.silent_since);
            if peer.up && peer.in_flight > 0 && silence > self.timeout {
                self.give_up(node);
            } else if !peer.up && silence > GREETING_INTERVAL {
                self.give_up(node);
                if self.ring.dcs[self.ring.nodes[node].dc]
                    .members
                    .contains(&node)
                {
                    self.open(node, READS);
                }
            }
        }
    }

    /// Forgets the requests that were never answered.
    pub fn abandon(&mut self) {
        for node in 0..self.peers.len() {
            if self.peers[node].in_flight > 0 {
                self.give_up(node);
            }
        }
        self.stranded.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::ring::Node;
    use crate::workload::{Ranks, Shoppers};

    #[test]
    fn a_thread_with_much_for_one_node_borrows_connections_while_there_are_any() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let ring = Arc::new(Ring {
            nodes: vec![Node {
                name: "east-1".into(),
                dc: 0,
                http: address,
                redis: address,
                advertised: Default::default(),
            }],
            dcs: Vec::new(),
        });
        // This shard has 64 spares, and each thread 8 connections of its own.
        let flags = "--seed 1 --driver http --carts 100 --reads-per-write 1e9 --shard 0/16";
        let load = Load::from_flags(flags).unwrap();
        let mut shoppers = Shoppers::new(&load, &Ranks::in_turn(0, 1, 100), true);
        let mut send = |count| {
            let mut pool = Pool::new(&load, ring.clone(), 0.0).unwrap();
            for _ in 0..count {
                let flight = Flight {
                    operation: shoppers.next(),
                    due: 0,
                    failed_over: false,
                    case: None,
                };
                pool.send(0, flight);
            }
            pool
        };
        let waiting = |pool: &Pool| pool.peers[0].bundles[READS].waiting.len();
        let (first, second) = (send(40), send(56));
        assert_eq!([&first, &second].map(waiting), [0, 16]);
        drop(first);
        assert_eq!(waiting(&send(40)), 0);
    }
}
