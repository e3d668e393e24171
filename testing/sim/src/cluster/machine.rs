//! One machine: a clock, a disk, and perhaps a running node.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_protocol::{Node, Time, Voucher};
use cartwheel_ring::{Member, NodeId};

use super::cold_reads::Device;
use super::disk::VirtualDisk;
use super::inbox::Inbox;
use super::transport::{Outbox, Route};
use super::{Cpu, DiskSpeed, Event};

/// A machine's place in its cluster, for good.
pub type Host = usize;

pub struct Machine {
    /// The member's name, unless an earlier machine has had that.
    pub label: String,
    pub member: Member,
    pub dc: usize,
    pub clock: Clock,
    pub disk: VirtualDisk,
    pub device: Device,
    /// It lies beside the cluster file, so it outlasts the disk.
    pub has_founding_note: bool,
    /// So does this.
    pub noted_w: Option<cartwheel_protocol::NotedW>,
    /// Its join waits for nobody.
    pub is_hasty: bool,
    /// It outlasts the process and the disk, but not a power cut.
    pub voucher: Option<Voucher>,
    pub disk_speed: DiskSpeed,
    pub disk_slow_since: Time,
    /// When the latest fsync ends, or ended, unless the disk hangs.
    pub fsync_ends: Time,
    /// While set, no fsync ends.
    pub is_hung: bool,
    pub cpu: Cpu,
    /// The longest that it has been busy at a stretch with this processor.
    pub longest_event: Duration,
    /// By the other end's host.
    pub routes: Vec<Route>,
    pub outbox: Outbox,
    /// While set, no batch can be synced.
    pub is_full: bool,
    /// Rises whenever the node lets go of the disk, which voids what was pending on it.
    pub mount: u32,
    /// If rows are being let go: how many owners they were handed to. The ring may change before the sync.
    pub handed_to: HandedTo,
    /// Once it has left: the disk that it left with.
    pub last_disk: Option<VirtualDisk>,
    /// It was removed or replaced while it could still run, and its successors have yet to catch up.
    pub is_being_fenced: bool,
    pub process: Option<Process>,
    pub standing: Standing,
    /// Once it has left: those who knew so when it did, or were down and might have.
    pub witnesses: Vec<String>,
    /// The entries in the history for what is wrong with it now.
    pub down: Option<usize>,
    pub without_name: Option<usize>,
    pub disk_failing: Option<usize>,
    pub starving: Option<usize>,
}

#[derive(Default)]
pub struct HandedTo {
    pub next_batch: Option<usize>,
    pub this_batch: Option<usize>,
}

/// What the operator means a machine to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Member,
    /// Has gone before and was started afresh, so it may yet hear the old order to go.
    Rejoined,
    Leaving,
    /// Stopped, and stays so.
    Removed,
    /// Removed, and yet started again. It may take writes until it hears, so it must hand them over.
    Returned,
    /// Another machine has its name, or is meant to. It must find out, and hand over what it holds.
    Replaced,
    /// Said that it could exit, and its disk was thrown away.
    Left,
}

impl Standing {
    pub fn is_staying(self) -> bool {
        matches!(self, Self::Member | Self::Rejoined)
    }
}

pub struct Process {
    pub node: Node,
    pub seeds: Vec<Host>,
    /// The tick that is on the agenda, if any. Others that turn up are stale.
    pub tick_at: Option<Time>,
    pub pause: Option<Pause>,
    pub inbox: Inbox,
    /// For each other machine, when the latest message that has come from it was sent.
    pub heard: BTreeMap<Host, Time>,
    /// Who first called under each name that it had no record of. A real link answers there until there is one.
    pub callers: BTreeMap<NodeId, Host>,
    pub names_taken: u64,
    /// The entry in the history, while it is finding out whether another process holds its name.
    pub contest: Option<usize>,
}

impl Process {
    pub fn new(node: Node, seeds: Vec<Host>) -> Self {
        Self {
            node,
            seeds,
            tick_at: None,
            pause: None,
            inbox: Inbox::default(),
            heard: BTreeMap::new(),
            callers: BTreeMap::new(),
            names_taken: 0,
            contest: None,
        }
    }
}

pub struct Pause {
    pub waiting: Vec<Event>,
    pub fault: usize,
}

/// No two machines agree on the time, or on how fast it passes.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    pub ahead: Duration,
    /// What reverts have taken off it.
    pub behind: Duration,
    /// Its microseconds in a true millisecond.
    pub rate: u64,
}

impl Clock {
    pub fn read(self, now: Time) -> Time {
        let unreverted = Time::from_micros(now.as_micros() * self.rate / 1000) + self.ahead;
        Time::from_micros(unreverted.as_micros() - self.behind.as_micros() as u64)
    }

    /// When it will first show `reading`.
    pub fn reaches(self, reading: Time) -> Time {
        let micros = (reading + self.behind)
            .as_micros()
            .saturating_sub(self.ahead.as_micros() as u64);
        Time::from_micros((micros * 1000).div_ceil(self.rate))
    }
}
