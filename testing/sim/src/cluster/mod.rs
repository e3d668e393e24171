//! A cluster of machines, with their network and their clients.

/// Prints a line of the story, if it is being told.
macro_rules! trace {
    ($cluster:expr, $($line:tt)*) => {
        if $cluster.shape.trace {
            println!("{:>11.6} {}", $cluster.now.as_micros() as f64 / 1e6, format_args!($($line)*));
        }
    };
}

mod agenda;
mod announcing;
mod availability;
mod clients;
mod cold_reads;
mod datacenters;
mod disk;
mod driver;
mod exceptions;
mod expectations;
mod expiry;
mod faults;
mod fingerprint;
mod full_carts;
mod holes;
mod identity;
mod inbox;
mod item;
mod known_issues;
mod lease_waits;
mod links;
mod machine;
mod network;
mod notary;
mod operator;
mod reach;
mod script;
mod slowness;
mod transport;
mod under_load;
mod untimely_reverts;
mod uplinks;
mod verdict;
mod volumes;

use std::rc::Rc;
use std::time::Duration;

use cartwheel_checker as history;
use cartwheel_protocol::{
    Counters, Level, MessagesSent, Node, Pacing, Reads, Request, Settings, Ticket, Time, Traffic,
};
use cartwheel_ring::{Awaits, ClusterHasher, Key, Layout, NodeId};
use fastrand::Rng;
use foldhash::HashMap;

pub(crate) use agenda::Agenda;
use clients::Clients;
pub use faults::Snapshot;
pub use identity::Revert;
pub use item::Item;
pub use known_issues::{KnownIssue, KnownIssues};
use links::Links;
pub use machine::Host;
use machine::Machine;
pub(crate) use machine::Standing;
use network::Network;
pub use network::{Packet, Weather};
pub use script::Count;
use script::Script;
pub use slowness::{Bottleneck, Cpu, DiskSpeed, SlowLink};
use transport::Arrival;
use uplinks::Uplinks;
pub use uplinks::{Uplink, WireCounts};

use crate::ledger::Ledger;
use crate::{CounterSums, Tally, millis, seconds};

/// A cluster is founded with at most three.
const DATACENTERS: [&str; 5] = ["a", "b", "c", "d", "e"];
/// How long the runtime waits between attempts to open a failed disk.
const REOPEN_DELAY: Duration = seconds(1);

/// A cluster as it is founded.
#[derive(Debug, Clone)]
pub struct Shape {
    /// At most three.
    pub datacenters: usize,
    pub nodes_per_dc: usize,
    /// How many nodes each data center has beyond `nodes_per_dc`. Data centers of unequal size have nodes with no mirror.
    pub extra_nodes: [usize; 3],
    /// How many nodes say that they share a machine, and how many of those machines share a rack. They still fail one by
    /// one. An `uplink` overrules the first.
    pub nodes_per_machine: usize,
    pub machines_per_rack: Option<usize>,
    pub replicas_per_dc: usize,
    pub partitions: u16,
    pub r: usize,
    pub w: usize,
    pub reads: Reads,
    /// Between data centers a and b, a and c, b and c.
    pub round_trips: [Duration; 3],
    pub cache_bytes: usize,
    pub least_log_bytes: u64,
    pub max_cart_bytes: usize,
    /// The one that is in force.
    pub level: Level,
    /// How many of a hundred reads that miss the cache have to go to the device.
    pub percent_cold: u8,
    pub repair_interval: Duration,
    pub pacing: Pacing,
    /// Of a healthy machine.
    pub cpu: Cpu,
    /// A node's timers fire only at multiples of this. A busy node asks for a tick every 2 ms, and in a large cluster
    /// those ticks are most of the simulator's work.
    pub timer_resolution: Duration,
    /// If set, nodes share machines, and their messages share packets.
    pub uplink: Option<Uplink>,
    /// Whether a node can send to a caller of which it has no record, as a real link can. It is off because some stories rely on that
    /// silence. Turn it on where gossip is slow to tell of a join. See `journal/bugs/reads-miss-a-joiner.md`.
    pub answers_unlisted: bool,
    /// Whether the ledger is shown every change to a disk, which takes time in proportion to the number of keys.
    pub watches_disks: bool,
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
            extra_nodes: [0; 3],
            nodes_per_machine: 1,
            machines_per_rack: None,
            replicas_per_dc: 1,
            partitions: 8,
            r: 2,
            w: 2,
            reads: Reads::Quorum,
            round_trips: [12, 20, 28].map(millis),
            cache_bytes: 1 << 20,
            least_log_bytes: Settings::LEAST_LOG_BYTES,
            max_cart_bytes: cartwheel_protocol::DEFAULT_MAX_CART_BYTES,
            level: Level::NEWEST,
            percent_cold: 0,
            repair_interval: seconds(10),
            pacing: Pacing::default(),
            cpu: Cpu::default(),
            timer_resolution: Duration::from_micros(1),
            uplink: None,
            answers_unlisted: false,
            watches_disks: true,
            audit: true,
            trace: std::env::var_os("CARTWHEEL_TRACE").is_some(),
        }
    }
}

enum Event {
    Arrival(Arrival),
    Request(Ticket, Box<Request>),
    /// Work that a story had held.
    Work(Box<cartwheel_protocol::Work>),
    Tick,
    Synced {
        mount: u32,
    },
    Read {
        mount: u32,
        read: cold_reads::PendingRead,
    },
    Reopen {
        mount: u32,
    },
    /// The node has finished with one event, and others are waiting.
    Free,
    /// A stream on a slow link is ready for more.
    WindowSent {
        to: Host,
        traffic: Traffic,
    },
}

pub struct Cluster {
    shape: Shape,
    layout: Rc<Layout>,
    notary: std::sync::Arc<notary::Stamp>,
    now: Time,
    rng: Rng,
    /// What nodes are stirred with. No revert puts it back.
    entropy: Rng,
    agenda: Agenda<(Host, Event)>,
    machines: Vec<Machine>,
    /// The machine that was last given each name, and the one at each address.
    hosts: HashMap<NodeId, Host>,
    addresses: HashMap<String, Host>,
    network: Network,
    script: Script,
    links: Links,
    uplinks: Uplinks,
    /// The entries in the history for what was only slow.
    slow_faults: Vec<usize>,
    wrong_clock: Option<expiry::WrongClock>,
    clients: Clients,
    cart_writes: full_carts::CartWrites,
    ledger: Ledger,
    history: history::History,
    /// The last time written in the history, where no two may be equal.
    stamp: history::Time,
    faults: Tally,
    /// The counters of the nodes that have stopped.
    past_counters: Tally,
    unawarenesses: Vec<exceptions::Unawareness>,
    degraded_writes: reach::DegradedWrites,
    announcers: announcing::Announcers,
    lease_waits: lease_waits::LeaseWaits,
    known_issues: KnownIssues,
    /// If there is a list, a late write is put on it and the run goes on, so that all else is checked too.
    pub(crate) late_writes: Option<Vec<(Duration, String)>>,
    untimely_reverts: untimely_reverts::UntimelyReverts,
    have_datacenters_changed: bool,
    gossip_bytes: u64,
    messages_sent: MessagesSent,
    work_taken: MessagesSent,
    fingerprint: fingerprint::Fingerprint,
}

const HASHER: ClusterHasher = ClusterHasher::new([7; 16]);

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
        let seed = seed.wrapping_add(seed_shift());
        let datacenters = DATACENTERS[..shape.datacenters]
            .iter()
            .map(ToString::to_string)
            .collect();
        let layout = Layout {
            datacenters,
            replicas_per_dc: shape.replicas_per_dc,
            partitions: shape.partitions,
            hasher: HASHER,
        };
        // Writes are stamped with the true time, in whole milliseconds.
        let clock_error = Some(history::SECOND / 500);
        let setup = history::Setup {
            n: layout.replicas() as u8,
            w: shape.w as u8,
            clock_error,
            ..Default::default()
        };
        let mut cluster = Self {
            ledger: Ledger::new(layout.clone(), shape.w, shape.audit),
            shape,
            layout: Rc::new(layout),
            notary: Default::default(),
            now: Time::default(),
            rng: Rng::with_seed(seed),
            entropy: Rng::with_seed(!seed),
            agenda: Agenda::default(),
            machines: Vec::new(),
            hosts: HashMap::default(),
            addresses: HashMap::default(),
            network: Network::default(),
            script: Script::default(),
            links: Links::default(),
            uplinks: Uplinks::default(),
            slow_faults: Vec::new(),
            wrong_clock: None,
            clients: Clients::default(),
            cart_writes: Default::default(),
            history: history::History {
                setup,
                ..Default::default()
            },
            stamp: 0,
            faults: Tally::default(),
            past_counters: Tally::default(),
            unawarenesses: Vec::new(),
            degraded_writes: Default::default(),
            announcers: Default::default(),
            lease_waits: Default::default(),
            known_issues: KnownIssues::new(),
            late_writes: None,
            untimely_reverts: Default::default(),
            have_datacenters_changed: false,
            gossip_bytes: 0,
            messages_sent: MessagesSent::default(),
            work_taken: MessagesSent::default(),
            fingerprint: Default::default(),
        };
        for host in 0..cluster.shape.datacenters * cluster.shape.nodes_per_dc {
            cluster.add_machine(host % cluster.shape.datacenters);
        }
        for dc in 0..cluster.shape.datacenters {
            (0..cluster.shape.extra_nodes[dc]).for_each(|_| _ = cluster.add_machine(dc));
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
        &self.machines[host].label
    }

    pub fn dc(&self, host: Host) -> usize {
        self.machines[host].dc
    }

    pub fn node(&self, host: Host) -> Option<&Node> {
        self.machines[host]
            .process
            .as_ref()
            .map(|process| &process.node)
    }

    /// Running, and not paused.
    pub fn is_awake(&self, host: Host) -> bool {
        self.machines[host]
            .process
            .as_ref()
            .is_some_and(|process| process.pause.is_none())
    }

    /// A key's owners, as a running node believes them to be.
    pub fn owners_at(&self, host: Host, key: &Key) -> Vec<Host> {
        let ring = self.node(host).expect("it is running").ring();
        ring.owners(self.layout.partition_of(key))
            .iter()
            .map(|id| self.hosts[id])
            .collect()
    }

    /// How often each fault struck.
    pub fn faults(&self) -> &Tally {
        &self.faults
    }

    /// The sum of the [`Counters`] of every node that has run.
    pub fn counters(&self) -> CounterSums {
        let mut tally = self.past_counters.clone();
        self.hosts()
            .filter_map(|host| self.node(host))
            .for_each(|node| add(&mut tally, &node.counters()));
        CounterSums(tally)
    }

    /// Edits every cluster file. Each node reads its own when it next starts.
    pub fn edit_quorums(&mut self, r: usize, w: usize) {
        (self.shape.r, self.shape.w) = (r, w);
    }

    pub fn gossip_bytes(&self) -> u64 {
        self.gossip_bytes
    }

    /// What all the nodes that have run have sent.
    pub(crate) fn messages_sent(&self) -> &MessagesSent {
        &self.messages_sent
    }

    /// What nodes have taken from their channels, without its size.
    pub(crate) fn work_taken(&self) -> &MessagesSent {
        &self.work_taken
    }

    fn settings(&self, host: Host, seeds: usize) -> Settings {
        let Shape {
            r,
            w,
            reads,
            cache_bytes,
            max_cart_bytes,
            repair_interval,
            pacing,
            ..
        } = self.shape;
        let expects_new_cluster = !self.machines[host].has_founding_note;
        let usual = Settings::new(self.machines[host].member.clone(), self.layout().clone());
        Settings {
            r,
            w,
            reads,
            seeds: (0..seeds).zip(0..).collect(),
            // A run waits for its sweeps, and an hour takes too long to simulate.
            cache_bytes,
            least_log_bytes: self.shape.least_log_bytes,
            level: self.shape.level,
            max_cart_bytes,
            repair_interval,
            pacing,
            expects_new_cluster,
            noted_w: self.machines[host].noted_w,
            awaits: match self.machines[host].is_hasty {
                true => Awaits::NOBODY,
                false => Awaits::at_first(expects_new_cluster),
            },
            voucher: self.machines[host].voucher,
            authority: self.authority(),
            ..usual
        }
    }

    fn stamp(&mut self) -> history::Time {
        self.stamp = (self.stamp + 1).max(self.now.as_micros() * 1000);
        self.stamp
    }
}

/// `scripts/luck` sets this, to find the stories that pass only under their own seed.
/// It is off so that every run of a story is the same. Set it to repeat a failure that script found. See `journal/honest-stories.md`.
fn seed_shift() -> u64 {
    std::env::var("CARTWHEEL_SEED_SHIFT").map_or(0, |shift| {
        let shift: u32 = shift
            .parse()
            .expect("CARTWHEEL_SEED_SHIFT is a small number");
        u64::from(shift) << 32
    })
}

fn add(tally: &mut Tally, counters: &Counters) {
    counters
        .iter()
        .for_each(|(name, _, times)| tally.add(name, times));
}
