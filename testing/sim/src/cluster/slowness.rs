//! Links, disks and processors that work, but slowly. Unlike the other faults these need not be healed for
//! the cluster to settle, and they are no excuse for refusing a write.

use std::time::Duration;

use cartwheel_checker::FaultKind;
use cartwheel_protocol::Time;

use super::links::Impairment;
use super::{Cluster, Host};
use crate::{millis, seconds};

/// After a pause of this length, a node checks that it is still who it was.
const LONG_PAUSE: Duration = seconds(2);

/// What is wrong with the way from some hosts to others. The default is nothing.
#[derive(Debug, Clone, Copy, Default)]
pub struct SlowLink {
    /// Added to every message.
    pub delay: Duration,
    /// How long the delay takes to get there from zero.
    pub creep: Duration,
    pub bottleneck: Option<Bottleneck>,
    /// What each stream can carry, as when TCP keeps a small window. Datagrams are not affected, so a low
    /// rate makes ordinary rows behave like huge ones at no cost to the simulator.
    pub stream_bytes_per_second: Option<u64>,
    /// The path has a small MTU, so larger messages go by stream.
    pub largest_datagram: Option<usize>,
}

/// One queue for all the traffic on a [`SlowLink`].
#[derive(Debug, Clone, Copy)]
pub struct Bottleneck {
    pub bytes_per_second: u64,
    /// A datagram that would wait longer than this is dropped.
    pub queue: Duration,
}

/// How long a disk takes to make a batch durable.
#[derive(Debug, Clone, Copy)]
pub struct DiskSpeed {
    /// The longest that an fsync takes. The shortest is an eighth of that, unless it is steady.
    pub fsync: Duration,
    pub is_steady: bool,
    /// How long the fsyncs take to get there from a healthy disk's.
    pub creep: Duration,
    pub bytes_per_second: u64,
}

impl Default for DiskSpeed {
    /// A healthy disk.
    fn default() -> Self {
        Self {
            fsync: millis(4),
            is_steady: false,
            creep: Duration::ZERO,
            bytes_per_second: 500_000_000,
        }
    }
}

/// How long a node is busy with each event. The default is no time at all.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cpu {
    pub per_event: Duration,
    /// For each KiB of the messages that it receives and sends.
    pub per_kib: Duration,
}

impl Cluster {
    /// Slows what `from` sends to `to`, one way, until [`Cluster::mend_link`] is given the result.
    pub fn slow_link(&mut self, from: &[Host], to: &[Host], link: SlowLink) -> usize {
        let names = |hosts: &[Host]| {
            hosts
                .iter()
                .map(|host| self.name(*host).to_owned())
                .collect::<Vec<_>>()
        };
        trace!(self, "SLOW {:?} -> {:?}: {link:?}", names(from), names(to));
        // A small MTU excuses nothing, so the history has it slow no link.
        let is_slow = !link.delay.is_zero()
            || link.bottleneck.is_some()
            || link.stream_bytes_per_second.is_some();
        let kind = FaultKind::SlowLink {
            from: names(from),
            to: names(if is_slow { to } else { &[] }),
        };
        let fault = self.begin_slowness(kind);
        self.links
            .impair(Impairment::new(from, to, link, self.now, fault));
        fault
    }

    /// Slows all that crosses between `side` and the others, both ways.
    pub fn slow_links_of(&mut self, side: &[Host], link: SlowLink) -> [usize; 2] {
        let others: Vec<Host> = self.hosts().filter(|host| !side.contains(host)).collect();
        [
            self.slow_link(side, &others, link),
            self.slow_link(&others, side, link),
        ]
    }

    pub fn mend_link(&mut self, fault: usize) {
        if self.links.mend(fault, self.now) {
            trace!(self, "NO LONGER SLOW {:?}", self.history.faults[fault].kind);
            self.end_fault(Some(fault));
        }
    }

    /// Each fsync takes up to this long, until [`Cluster::mend_disk`].
    pub fn slow_disk(&mut self, host: Host, fsync: Duration) {
        self.limp_disk(
            host,
            DiskSpeed {
                fsync,
                ..DiskSpeed::default()
            },
        );
    }

    /// Until [`Cluster::mend_disk`].
    pub fn limp_disk(&mut self, host: Host, speed: DiskSpeed) {
        let fault = self.begin_disk_trouble(host, "disk slow");
        trace!(self, "{}: {speed:?}", self.name(host));
        self.history.faults[fault].kind = FaultKind::SlowDisk(self.name(host).into());
        self.slow_faults.push(fault);
        let machine = &mut self.machines[host];
        machine.disk_speed = speed;
        machine.disk_slow_since = self.now;
    }

    /// No fsync ends until [`Cluster::mend_disk`], and none fails. The node goes on answering pings.
    pub fn hang_disk(&mut self, host: Host) {
        self.begin_disk_trouble(host, "disk hangs");
        self.machines[host].is_hung = true;
    }

    /// Gives a machine a slower processor, until [`Cluster::mend_cpu`].
    pub fn starve(&mut self, host: Host, cpu: Cpu) {
        self.mend_cpu(host);
        trace!(self, "{} IS STARVED: {cpu:?}", self.name(host));
        self.faults.count("processor slow");
        let fault = self.begin_slowness(FaultKind::Slow(self.name(host).into()));
        let machine = &mut self.machines[host];
        machine.cpu = cpu;
        machine.starving = Some(fault);
    }

    /// Tells a node that its clients leave it only this share of its time.
    pub fn set_idle_share(&mut self, host: Host, share: f64) {
        self.drive(host, |node, _| node.set_idle_share(share));
    }

    /// Tells a node what its kernel would: that it has `waited` for a processor in the `window` that has just ended.
    pub fn note_starvation(&mut self, host: Host, window: Duration, waited: Duration) {
        if self.is_awake(host) {
            let now = self.machines[host].clock.read(self.now);
            let process = self.machines[host].process.as_mut().expect("it is awake");
            process
                .node
                .note_starvation(now, window, Duration::ZERO, waited);
        }
    }

    /// The same for a node with a processor to itself. If it is busy now, it is taken to have been so throughout.
    pub fn note_load(&mut self, host: Host, window: Duration) {
        if self.is_awake(host) {
            let now = self.machines[host].clock.read(self.now);
            let process = self.machines[host].process.as_mut().expect("it is awake");
            let ran = window * u32::from(process.inbox.busy_until > self.now);
            (process.node).note_starvation(now, window, ran, Duration::ZERO);
        }
    }

    /// The same for one whose clients have taken all its time.
    pub fn note_saturation(&mut self, host: Host, window: Duration) {
        if self.is_awake(host) {
            let now = self.machines[host].clock.read(self.now);
            let process = self.machines[host].process.as_mut().expect("it is awake");
            (process.node).note_starvation(now, window, window, Duration::ZERO);
        }
    }

    pub fn mend_cpu(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        let Some(fault) = machine.starving.take() else {
            return;
        };
        machine.cpu = self.shape.cpu;
        machine.longest_event = Duration::ZERO;
        // The event in hand takes as long as it was going to.
        let busy = machine.process.as_ref().map_or(Duration::ZERO, |process| {
            process.inbox.busy_until - self.now
        });
        trace!(self, "{} IS NO LONGER STARVED", self.name(host));
        self.history.faults[fault].end = self.stamp() + busy.as_nanos() as u64;
    }

    /// A node that takes seconds over one event is not slow but paused, again and again. It cannot tell that from
    /// being put back to a snapshot, so it rightly distrusts what it knew, and that is a fault to be healed.
    pub(super) fn mend_cpus_that_pause(&mut self) {
        for host in self.hosts() {
            if self.machines[host].longest_event >= LONG_PAUSE {
                self.mend_cpu(host);
            }
        }
    }

    pub(super) fn mend_slowness(&mut self) {
        for fault in self.slow_faults.clone() {
            self.mend_link(fault);
        }
        for host in self.hosts() {
            self.mend_disk(host);
            self.mend_cpu(host);
        }
    }

    /// Whether an entry in the history is for something that was only slow.
    pub(super) fn is_slowness(&self, fault: usize) -> bool {
        self.slow_faults.contains(&fault)
    }

    pub(super) fn is_anything_slow(&self) -> bool {
        self.slow_faults
            .iter()
            .any(|fault| self.history.faults[*fault].end == cartwheel_checker::Time::MAX)
    }

    /// How long a machine's disk would take over a batch now.
    pub(super) fn fsync_time(&mut self, host: Host, bytes: usize) -> Duration {
        let machine = &self.machines[host];
        let speed = machine.disk_speed;
        let longest = crept(speed.fsync, speed.creep, machine.disk_slow_since, self.now);
        let longest = longest.max(speed.fsync.min(DiskSpeed::default().fsync));
        let shortest = if speed.is_steady {
            longest * 7 / 8
        } else {
            longest / 8
        };
        crate::any_duration(&mut self.rng, shortest, longest)
            + time_for(bytes, speed.bytes_per_second)
    }

    fn begin_slowness(&mut self, kind: FaultKind) -> usize {
        let fault = self.begin_fault(kind);
        self.slow_faults.push(fault);
        fault
    }
}

/// How far a delay has got, if it grows evenly from zero at `since` to `most` after `creep`.
pub(super) fn crept(most: Duration, creep: Duration, since: Time, now: Time) -> Duration {
    match now - since {
        elapsed if elapsed < creep => most.mul_f64(elapsed.div_duration_f64(creep)),
        _ => most,
    }
}

pub(super) fn time_for(bytes: usize, bytes_per_second: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / bytes_per_second)
}
