//! A disk of which only a part is in memory, and the device that the rest is read from.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError, FinishedRead, Read, TryError, Visitor};
use cartwheel_protocol::Time;
use fastrand::Rng;

use super::disk::VirtualDisk;
use super::{Cluster, Event, Host};
use crate::{any_duration, millis};

/// The longest that a read takes on a healthy device, which makes any number at once.
const HEALTHY_READ: Duration = millis(2);
/// A filter in memory vouches for all absent keys but one in this many.
const FILTER_MISSES: u8 = 16;

/// How a machine's device makes reads.
#[derive(Default)]
pub struct Device {
    memory: Arc<Memory>,
    /// If it is slow: the time that each read takes, one after another.
    per_read: Option<Duration>,
    busy_until: Time,
    /// If it hangs: the reads that end when it no longer does.
    stuck: Option<Vec<Event>>,
    last_read_ends: Time,
    /// If a story holds them: the chores that make tables, each with its mount.
    fills: Option<Vec<Event>>,
}

impl Device {
    pub fn is_idle(&self, now: Time) -> bool {
        self.stuck.is_none() && self.last_read_ends < now
    }
}

/// What the simulator shares with the disk that a node holds.
#[derive(Default)]
struct Memory {
    percent_cold: AtomicU8,
    is_node_running: AtomicBool,
}

/// A read may see the disk as it is at any time before it ends. The first and the last are the hardest.
pub enum PendingRead {
    Made(FinishedRead),
    ToMake(Read),
}

/// The disk as a node sees it. Nothing stays in memory: an entry that was there a moment ago may be cold now.
struct PartlyCold {
    disk: VirtualDisk,
    memory: Arc<Memory>,
    rng: RefCell<Rng>,
}

impl PartlyCold {
    fn is_cold(&self) -> bool {
        self.rng.borrow_mut().u8(..100) < self.memory.percent_cold.load(Relaxed)
    }

    fn for_waiting(&self) -> &VirtualDisk {
        assert!(
            !self.memory.is_node_running.load(Relaxed),
            "a running node waited for its device"
        );
        &self.disk
    }
}

impl Disk for PartlyCold {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        let value = self.disk.get(key)?;
        let is_filtered = value.is_none() && self.rng.borrow_mut().u8(..FILTER_MISSES) > 0;
        if !is_filtered && self.is_cold() {
            Err(TryError::WouldWait)
        } else {
            Ok(value)
        }
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        if !self.is_cold() {
            return Ok(self.disk.scan(from, until, visit)?);
        }
        let mut in_memory = 0..self.rng.borrow_mut().u8(..3);
        let mut has_ended = false;
        self.disk.scan(from, until, &mut |key, value| {
            in_memory.next().map_or(ControlFlow::Break(()), |_| {
                let flow = visit(key, value);
                has_ended = flow.is_break();
                flow
            })
        })?;
        if has_ended {
            Ok(())
        } else {
            Err(TryError::WouldWait)
        }
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.for_waiting().get(key)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.for_waiting().scan(from, until, visit)
    }

    fn is_salvaged(&self) -> bool {
        self.disk.is_salvaged()
    }

    fn is_full(&self) -> bool {
        self.disk.is_full()
    }

    fn has_unread_files(&self) -> bool {
        self.disk.has_unread_files()
    }
}

impl Cluster {
    /// Nothing is in memory but the node's own cache, and each read takes this long after the one before.
    /// Until [`Cluster::mend_disk`].
    pub fn slow_reads(&mut self, host: Host, per_read: Duration) {
        let fault = self.begin_disk_trouble(host, "disk reads slow");
        self.slow_faults.push(fault);
        let device = &mut self.machines[host].device;
        device.per_read = Some(per_read);
        device.memory.percent_cold.store(100, Relaxed);
    }

    /// As [`Cluster::slow_reads`], but none ends. Writing is not affected.
    pub fn hang_reads(&mut self, host: Host) {
        self.begin_disk_trouble(host, "disk reads hang");
        let device = &mut self.machines[host].device;
        device.stuck = Some(Vec::new());
        device.memory.percent_cold.store(100, Relaxed);
    }

    /// From now on, no table that the node is to make is begun. Until [`Cluster::end_fills`].
    pub fn hold_fills(&mut self, host: Host) {
        self.machines[host].device.fills = Some(Vec::new());
    }

    pub fn is_filling(&self, host: Host) -> bool {
        (self.machines[host].device.fills.as_ref()).is_some_and(|it| !it.is_empty())
    }

    /// The tables that are held reach the disk, and the node is not told yet.
    pub fn make_fills(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        for event in machine.device.fills.iter_mut().flatten() {
            if let Event::Read { read, .. } = event
                && let PendingRead::ToMake(chore) = read
            {
                *read = PendingRead::Made(chore.perform(&machine.disk));
            }
        }
    }

    pub fn end_fills(&mut self, host: Host) {
        for event in self.machines[host]
            .device
            .fills
            .take()
            .into_iter()
            .flatten()
        {
            self.agenda.schedule(self.now, (host, event));
        }
    }

    /// Returns how long the reads that are under way will still take.
    pub(super) fn mend_reads(&mut self, host: Host) -> Duration {
        let device = &mut self.machines[host].device;
        device.per_read = None;
        device
            .memory
            .percent_cold
            .store(self.shape.percent_cold, Relaxed);
        for event in device.stuck.take().into_iter().flatten() {
            self.agenda.schedule(self.now, (host, event));
        }
        std::mem::take(&mut device.busy_until) - self.now
    }

    /// `open` may wait for the disk that it is given. Whoever has that disk afterwards may not.
    pub(super) fn open_disk<T>(&mut self, host: Host, open: impl FnOnce(Box<dyn Disk>) -> T) -> T {
        let machine = &self.machines[host];
        let memory = machine.device.memory.clone();
        memory
            .percent_cold
            .fetch_max(self.shape.percent_cold, Relaxed);
        memory.is_node_running.store(false, Relaxed);
        let rng = Rng::with_seed(self.now.as_micros() ^ host as u64).into();
        let opened = open(Box::new(PartlyCold {
            disk: machine.disk.clone(),
            memory: memory.clone(),
            rng,
        }));
        memory.is_node_running.store(true, Relaxed);
        opened
    }

    pub(super) fn begin_read(&mut self, host: Host, read: Read) {
        let machine = &mut self.machines[host];
        if let Some(fills) = &mut machine.device.fills
            && read.chore.as_ref().is_some_and(|it| it.is_long)
        {
            let (mount, read) = (machine.mount, PendingRead::ToMake(read));
            return fills.push(Event::Read { mount, read });
        }
        let read = match self.rng.bool() {
            true => PendingRead::Made(read.perform(&machine.disk)),
            false => PendingRead::ToMake(read),
        };
        let event = Event::Read {
            mount: machine.mount,
            read,
        };
        let device = &mut machine.device;
        if let Some(stuck) = &mut device.stuck {
            return stuck.push(event);
        }
        let ends = match device.per_read {
            Some(per_read) => {
                device.busy_until = device.busy_until.max(self.now) + per_read;
                device.busy_until
            }
            None => self.now + any_duration(&mut self.rng, HEALTHY_READ / 64, HEALTHY_READ),
        };
        device.last_read_ends = device.last_read_ends.max(ends);
        self.agenda.schedule(ends, (host, event));
    }

    pub(super) fn finish_read(&mut self, host: Host, read: PendingRead) {
        let finished = match read {
            PendingRead::Made(finished) => finished,
            PendingRead::ToMake(read) => read.perform(&self.machines[host].disk),
        };
        self.drive(host, |node, now| node.reads_finished(now, [finished]));
    }
}
