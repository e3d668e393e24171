//! A cluster of machines, and the loop that drives their nodes as the server's runtime would.

/// Prints a line of the story, if it is being told.
macro_rules! trace {
    ($cluster:expr, $($line:tt)*) => {
        if $cluster.shape.trace {
            println!("{:>11.6} {}", $cluster.now.as_micros() as f64 / 1e6, format_args!($($line)*));
        }
    };
}

mod agenda;
mod clients;
mod disk;
mod faults;
mod machine;
mod network;
mod operator;
mod verdict;

use std::time::Duration;

use cartwheel_history as history;
use cartwheel_protocol::{
    Counters, Destination, Message, Node, Output, Request, Settings, Ticket, Time, Traffic,
};
use cartwheel_ring::{Key, Layout, NodeId};
use fastrand::Rng;
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use agenda::Agenda;
use clients::Clients;
pub use faults::Snapshot;
pub use machine::Host;
use machine::Machine;
pub(crate) use machine::Standing;
use network::Network;
pub use network::{Packet, Weather};

use crate::ledger::Ledger;
use crate::{Tally, any_duration, millis, seconds};

const DATACENTERS: [&str; 3] = ["a", "b", "c"];
/// How long the runtime waits between attempts to open a failed disk.
const REOPEN_DELAY: Duration = seconds(1);

/// A cluster as it is founded.
#[derive(Debug, Clone)]
pub struct Shape {
    /// At most three.
    pub datacenters: usize,
    pub nodes_per_dc: usize,
    pub replicas_per_dc: usize,
    pub partitions: u16,
    pub r: usize,
    pub w: usize,
    /// Between data centers a and b, a and c, b and c.
    pub round_trips: [Duration; 3],
    pub cache_bytes: usize,
    pub repair_interval: Duration,
    /// Whether the ledger holds the nodes to its invariants, which takes time, and honest messages.
    pub audit: bool,
    /// Whether to print every event.
    pub trace: bool,
}

impl Default for Shape {
    /// Nine nodes on regional links.
    fn default() -> Self {
        Self {
            datacenters: 3,
            nodes_per_dc: 3,
            replicas_per_dc: 1,
            partitions: 8,
            r: 2,
            w: 2,
            round_trips: [12, 20, 28].map(millis),
            cache_bytes: 1 << 20,
            repair_interval: seconds(10),
            audit: true,
            trace: std::env::var_os("CARTWHEEL_TRACE").is_some(),
        }
    }
}

enum Event {
    Packet(Packet),
    Request(Ticket, Box<Request>),
    Tick,
    Synced { mount: u32 },
    Reopen { mount: u32 },
}

pub struct Cluster {
    shape: Shape,
    layout: Layout,
    now: Time,
    rng: Rng,
    agenda: Agenda<(Host, Event)>,
    machines: Vec<Machine>,
    hosts: HashMap<NodeId, Host>,
    network: Network,
    clients: Clients,
    ledger: Ledger,
    history: history::History,
    /// The last time written in the history, where no two may be equal.
    stamp: history::Time,
    faults: Tally,
    /// The counters of the nodes that have stopped.
    past_counters: Tally,
    gossip_bytes: u64,
    fingerprint: u64,
}

impl Cluster {
    /// Starts the founders, which have yet to meet.
    pub fn new(shape: Shape, seed: u64) -> Self {
        let mut cluster = Self::unstarted(shape, seed);
        cluster.hosts().for_each(|host| cluster.start(host));
        cluster
    }

    /// A cluster that is ready for use.
    pub fn settled(shape: Shape, seed: u64) -> Self {
        let mut cluster = Self::new(shape, seed);
        cluster.settle();
        cluster
    }

    /// Hosts are numbered across the data centers: a1, b1, c1, a2 and so on.
    pub fn unstarted(shape: Shape, seed: u64) -> Self {
        let datacenters = DATACENTERS[..shape.datacenters].iter().map(ToString::to_string).collect();
        let layout =
            Layout { datacenters, replicas_per_dc: shape.replicas_per_dc, partitions: shape.partitions };
        let setup = history::Setup { n: layout.replicas() as u8, w: shape.w as u8, ..Default::default() };
        let mut cluster = Self {
            ledger: Ledger::new(layout.clone(), shape.w, shape.audit),
            shape,
            layout,
            now: Time::default(),
            rng: Rng::with_seed(seed),
            agenda: Agenda::default(),
            machines: Vec::new(),
            hosts: HashMap::default(),
            network: Network::default(),
            clients: Clients::default(),
            history: history::History { setup, ..Default::default() },
            stamp: 0,
            faults: Tally::default(),
            past_counters: Tally::default(),
            gossip_bytes: 0,
            fingerprint: 0,
        };
        for host in 0..cluster.shape.datacenters * cluster.shape.nodes_per_dc {
            cluster.add_machine(host % cluster.shape.datacenters);
        }
        cluster
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn hosts(&self) -> std::ops::Range<Host> {
        0..self.machines.len()
    }

    pub fn name(&self, host: Host) -> &str {
        &self.machines[host].member.name
    }

    pub fn dc(&self, host: Host) -> usize {
        self.machines[host].dc
    }

    pub fn node(&self, host: Host) -> Option<&Node> {
        self.machines[host].process.as_ref().map(|process| &process.node)
    }

    /// Running, and not paused.
    pub fn is_awake(&self, host: Host) -> bool {
        self.machines[host].process.as_ref().is_some_and(|process| process.pause.is_none())
    }

    /// A key's homes, as a running node believes them to be.
    pub fn homes_at(&self, host: Host, key: &Key) -> Vec<Host> {
        let ring = self.node(host).expect("it is running").ring();
        ring.homes(self.layout.partition_of(key)).iter().map(|id| self.hosts[id]).collect()
    }

    /// How often each fault struck.
    pub fn faults(&self) -> &Tally {
        &self.faults
    }

    /// The sum of the [`Counters`] of every node that has run.
    pub fn counters(&self) -> Tally {
        let mut tally = self.past_counters.clone();
        self.hosts().filter_map(|host| self.node(host)).for_each(|node| add(&mut tally, &node.counters()));
        tally
    }

    pub fn gossip_bytes(&self) -> u64 {
        self.gossip_bytes
    }

    /// A hash of every message and when it was sent: equal for two runs only if they were the same run.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.step(until) {}
    }

    /// Runs until `done`, which is asked after every event. Says whether that took less than `patience`.
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let until = self.now + patience;
        while !done(self) {
            if !self.step(until) {
                return false;
            }
        }
        true
    }

    /// Handles the next event if it is due by `until`, and otherwise moves the clock there.
    pub fn step(&mut self, until: Time) -> bool {
        let Some((at, (host, event))) = self.agenda.pop_until(until) else {
            self.now = self.now.max(until);
            return false;
        };
        self.now = at;
        self.handle(host, event);
        true
    }

    fn handle(&mut self, host: Host, event: Event) {
        let machine = &mut self.machines[host];
        let Some(process) = &mut machine.process else { return };
        if let Some(pause) = &mut process.pause {
            return pause.waiting.push(event);
        }
        match event {
            Event::Packet(packet) => self.receive(packet),
            Event::Request(ticket, request) => {
                self.drive(host, |node, now| node.request(now, ticket, *request))
            }
            Event::Tick if process.tick_at.is_some_and(|at| at <= self.now) => {
                process.tick_at = None;
                self.drive(host, Node::tick);
            }
            Event::Synced { mount } if mount == machine.mount => self.finish_batch(host),
            Event::Reopen { mount } if mount == machine.mount => self.reopen_disk(host),
            Event::Tick | Event::Synced { .. } | Event::Reopen { .. } => {}
        }
    }

    /// Gives a running node an event, and carries out what it asks for.
    fn drive<T>(&mut self, host: Host, event: impl FnOnce(&mut Node, Time) -> T) -> T {
        let clock = self.machines[host].clock;
        let now = clock.read(self.now);
        let result = event(self.node_mut(host), now);
        let mut has_left = false;
        while let Some(output) = self.node_mut(host).poll_output() {
            match output {
                Output::Send { to, traffic, message } => self.send(host, to, traffic, &message),
                Output::Reply { ticket, reply } => self.answer(host, ticket, reply),
                Output::DiskFailed(_) => self.unmount(host),
                Output::Left => has_left = true,
            }
        }
        if has_left {
            self.exit(host);
            return result;
        }

        let machine = &mut self.machines[host];
        let process = machine.process.as_mut().expect("it is running");
        if let Some(batch) = process.node.take_batch() {
            machine.disk.begin(batch, self.rng.bool());
            let takes = any_duration(&mut self.rng, machine.sync_time / 8, machine.sync_time);
            self.agenda.schedule(self.now + takes, (host, Event::Synced { mount: machine.mount }));
        }
        let wanted = clock.reaches(process.node.next_tick()).max(self.now);
        if process.tick_at.is_none_or(|at| wanted < at) {
            process.tick_at = Some(wanted);
            self.agenda.schedule(wanted, (host, Event::Tick));
        }
        result
    }

    fn node_mut(&mut self, host: Host) -> &mut Node {
        &mut self.machines[host].process.as_mut().expect("it is running").node
    }

    fn send(&mut self, from: Host, to: Destination, traffic: Traffic, message: &Message) {
        let process = self.machines[from].process.as_ref().expect("it is running");
        let to = match to {
            Destination::Seed(seed) => process.seeds[seed],
            Destination::Member(id) => {
                assert_ne!(id, process.node.id(), "a node addressed itself");
                match process.node.members().get(id).and(self.hosts.get(&id)) {
                    Some(host) => *host,
                    None => return,
                }
            }
        };
        let mut bytes = Vec::with_capacity(128);
        message.encode(&mut bytes);
        self.fingerprint = xxh3_64_with_seed(&bytes, self.fingerprint ^ self.now.as_micros());
        self.gossip_bytes += if traffic == Traffic::Gossip { bytes.len() as u64 } else { 0 };
        let mut packet = Packet { from, to, traffic, kind: message.kind(), bytes };
        if let Some(tamper) = &mut self.network.tamper {
            tamper(&mut packet);
        }

        if self.network.holding.as_ref().is_some_and(|(rule, _)| rule(&packet)) {
            trace!(self, "{} -> {} held: {}", self.name(from), self.name(to), packet.kind);
            return self.network.held.push(packet);
        }
        let [first, second] = match self.network.is_cut(from, to) {
            true => [None, None],
            false => self.network.delays(self.one_way(from, to), &mut self.rng, &mut self.faults),
        };
        if let Some(delay) = second {
            self.agenda.schedule(self.now + delay, (to, Event::Packet(packet.clone())));
        }
        match first {
            Some(delay) => self.agenda.schedule(self.now + delay, (to, Event::Packet(packet))),
            None => trace!(self, "{} -> {} lost: {}", self.name(from), self.name(to), packet.kind),
        }
    }

    fn one_way(&self, from: Host, to: Host) -> Duration {
        match (self.dc(from), self.dc(to)) {
            (a, b) if a == b => Duration::from_micros(150),
            (a, b) => self.shape.round_trips[a + b - 1] / 2,
        }
    }

    fn receive(&mut self, Packet { from, to, traffic, bytes, .. }: Packet) {
        // The transport hangs up on a node that has dialled itself.
        if from == to {
            return;
        }
        let Ok(message) = Message::decode(&bytes) else {
            return assert!(self.network.tamper.is_some(), "a node sent what no node can decode");
        };
        trace!(self, "{} -> {} {:.600}", self.name(from), self.name(to), format!("{message:?}"));
        let from = self.machines[from].member.id();
        self.drive(to, |node, now| node.receive(now, from, traffic, message));
    }

    fn finish_batch(&mut self, host: Host) {
        if self.machines[host].is_full {
            self.faults.count("fsync failed");
            self.unmount(host);
            return self.drive(host, Node::disk_failed);
        }
        self.machines[host].disk.end(true);
        self.observe(host);
        self.drive(host, Node::batch_synced);
    }

    /// The node has let go of its disk, or is about to be told to.
    fn unmount(&mut self, host: Host) {
        trace!(self, "{} loses the use of its disk", self.name(host));
        self.abandon_batch(host);
        let reopen = Event::Reopen { mount: self.machines[host].mount };
        self.agenda.schedule(self.now + REOPEN_DELAY / 2, (host, reopen));
    }

    /// Nobody can tell whether a batch that was never reported synced has reached the disk.
    fn abandon_batch(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        machine.mount += 1;
        if machine.disk.is_writing() {
            let lands = self.rng.bool();
            self.faults.count(if lands { "unsynced batch kept" } else { "unsynced batch lost" });
            machine.disk.end(lands);
            self.observe(host);
        }
    }

    fn reopen_disk(&mut self, host: Host) {
        trace!(self, "{} opens its disk again", self.name(host));
        let disk = Box::new(self.machines[host].disk.clone());
        self.drive(host, |node, now| node.replace_disk(now, disk));
    }

    /// Shows the ledger a disk that has just changed, and has no batch in flight.
    fn observe(&mut self, host: Host) {
        for (key, row) in self.machines[host].disk.look(|disk| self.ledger.changes(host, disk)) {
            trace!(self, "{} has {key:?} on disk as {row:?}", self.name(host));
            let homes = self.node(host).map(|node| node.ring().homes(self.layout.partition_of(&key)).len());
            self.ledger.stored(host, &key, row, homes);
        }
    }

    fn settings(&self, host: Host, seeds: usize) -> Settings {
        let Shape { r, w, cache_bytes, repair_interval, .. } = self.shape;
        let usual = Settings::new(self.machines[host].member.clone(), self.layout.clone());
        Settings { r, w, seeds, cache_bytes, repair_interval, ..usual }
    }

    fn stamp(&mut self) -> history::Time {
        self.stamp = (self.stamp + 1).max(self.now.as_micros() * 1000);
        self.stamp
    }
}

fn add(tally: &mut Tally, counters: &Counters) {
    counters.iter().for_each(|(name, _, times)| tally.add(name, times));
}
