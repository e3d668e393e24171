//! Everything that can be done to a cluster. Each fault is written in the history, since the checker
//! must know what it may excuse. Doing one twice, or undoing one that is over, does nothing.

use std::time::Duration;

use cartwheel_checker::{self as history, Fault, FaultKind, Write};
use cartwheel_protocol::{Node, Settings};
use cartwheel_ring::Key;

use super::disk::{Entries, VirtualDisk};
use super::machine::{Pause, Process};
use super::network::Cut;
use super::{Cluster, DiskSpeed, Event, Host, Standing, Weather, add};
use crate::seconds;

const SEEDS: usize = 5;

/// A copy of one disk.
#[derive(Clone)]
pub struct Snapshot {
    host: Host,
    pub(crate) entries: Entries,
    pub(crate) is_salvaged: bool,
    taken: history::Time,
}

impl Cluster {
    pub fn start(&mut self, host: Host) {
        self.start_as(host, false);
    }

    /// From now on, the first seed of a running node leads to `seed`.
    pub fn point_seed_at(&mut self, host: Host, seed: Host) {
        self.machines[host]
            .process
            .as_mut()
            .expect("it is running")
            .seeds[0] = seed;
    }

    /// From now on, every seed of a running node leads to itself.
    pub fn make_its_own_seed(&mut self, host: Host) {
        let process = self.machines[host].process.as_mut();
        process.expect("it is running").seeds.fill(host);
    }

    pub(super) fn start_as(&mut self, host: Host, is_executor: bool) {
        if self.node(host).is_some() {
            return;
        }
        trace!(self, "{} STARTS", self.name(host));
        if self.standing(host) == Standing::Removed {
            self.machines[host].standing = Standing::Returned;
        }
        let down = self.machines[host].down.take();
        self.end_fault(down);
        let seeds: Vec<Host> = self
            .hosts()
            .filter(|seed| self.standing(*seed).is_staying())
            .take(SEEDS)
            .collect();
        let settings = Settings {
            is_executor,
            ..self.settings(host, seeds.len())
        };
        let (seed, now) = (self.rng.u64(..), self.machines[host].clock.read(self.now));
        let node = self.open_disk(host, |disk| Node::new(settings, disk, seed, now));
        let machine = &mut self.machines[host];
        self.hosts.entry(node.id()).or_insert(host);
        machine.process = Some(Process::new(node, seeds));
        self.drive(host, |_, _| ());
    }

    /// A power cut. What the node has already sent still arrives.
    pub fn crash(&mut self, host: Host) {
        self.kill(host);
        self.machines[host].voucher = None;
    }

    /// Only the process dies. It is as hard on the disk as a power cut.
    pub fn kill(&mut self, host: Host) {
        if self.node(host).is_some() {
            trace!(self, "{} CRASHES", self.name(host));
            self.faults.count("crash");
            self.stop(host);
        }
    }

    pub fn restart(&mut self, host: Host) {
        self.crash(host);
        self.start(host);
    }

    pub(super) fn stop(&mut self, host: Host) {
        self.abandon_batch(host);
        let Some(process) = self.machines[host].process.take() else {
            return;
        };
        add(&mut self.past_counters, &process.node.counters());
        self.end_fault(process.pause.map(|pause| pause.fault));
        self.end_fault(process.contest);
        self.end_unawareness(host);
        self.forget_informant(host);
        self.machines[host].down = Some(self.begin_fault(FaultKind::Down(self.name(host).into())));
        self.hang_up(host);
        self.break_streams(host);
    }

    /// SIGSTOP. Messages, requests and the end of a sync all wait for it.
    pub fn pause(&mut self, host: Host) {
        if !self.is_awake(host) {
            return;
        }
        trace!(self, "{} PAUSES", self.name(host));
        self.faults.count("pause");
        let fault = self.begin_fault(FaultKind::Paused(self.name(host).into()));
        if let Some(process) = &mut self.machines[host].process {
            process.pause = Some(Pause {
                waiting: Vec::new(),
                fault,
            });
        }
    }

    pub fn resume(&mut self, host: Host) {
        let Some(pause) = self.machines[host]
            .process
            .as_mut()
            .and_then(|process| process.pause.take())
        else {
            return;
        };
        trace!(self, "{} RESUMES", self.name(host));
        self.end_fault(Some(pause.fault));
        for event in pause.waiting {
            // The process may exit over one of these, and its clients' connections are not passed to the next.
            if !matches!(event, Event::Request(ticket, _) if !self.is_connected(ticket)) {
                self.handle(host, event);
            }
        }
    }

    /// Ends a pause that began at `since`, in which the machine's clock stood still too, as when a hypervisor suspends it.
    pub fn resume_with_stopped_clock(&mut self, host: Host, since: cartwheel_protocol::Time) {
        let clock = &mut self.machines[host].clock;
        clock.behind += clock.read(self.now) - clock.read(since);
        self.resume(host);
    }

    /// Only forwards, since this is the monotonic clock. [`Cluster::set_wall_clock`] sets the other.
    pub fn jump_clock(&mut self, host: Host, by: Duration) {
        trace!(self, "{}'s CLOCK JUMPS {by:?}", self.name(host));
        self.faults.count("clock jump");
        self.machines[host].clock.ahead += by;
    }

    /// Drops what `from` sends to `to`, one way, until [`Cluster::mend`] is given the result.
    pub fn cut(&mut self, from: &[Host], to: &[Host]) -> usize {
        let names = |hosts: &[Host]| {
            hosts
                .iter()
                .map(|host| self.name(*host).to_owned())
                .collect()
        };
        let kind = FaultKind::Cut {
            from: names(from),
            to: names(to),
        };
        trace!(self, "CUT {kind:?}");
        let fault = self.begin_fault(kind);
        self.network.cuts.push(Cut::new(from, to, fault));
        fault
    }

    /// Cuts `side` off from all the others, both ways.
    pub fn isolate(&mut self, side: &[Host]) -> [usize; 2] {
        let others: Vec<Host> = self.hosts().filter(|host| !side.contains(host)).collect();
        [self.cut(side, &others), self.cut(&others, side)]
    }

    /// Begins a write that reaches no disk but its coordinator's, and leaves the coordinator cut off.
    pub fn store_only_on_coordinator(&mut self, host: Host, key: &Key, write: Write) {
        let before = self.stored(host, key);

        self.hold(move |item| {
            item.from == host && (item.carries_write() || item.perhaps().is_background())
        });
        self.begin(host, key, write);
        assert!(self.run_until(seconds(1), |cluster| cluster.stored(host, key) != before));
        self.isolate(&[host]);
        // The other copies are held as they arrive.
        self.run_for(crate::millis(100));
        self.take_held();
        self.release();
    }

    pub fn mend(&mut self, cut: usize) {
        if let Some(index) = self
            .network
            .cuts
            .iter()
            .position(|other| other.fault == cut)
        {
            trace!(self, "MENDED {:?}", self.history.faults[cut].kind);
            self.network.cuts.remove(index);
            self.end_fault(Some(cut));
        }
    }

    pub fn mend_all(&mut self) {
        while let Some(cut) = self.network.cuts.last() {
            self.mend(cut.fault);
        }
    }

    /// Everyday weather, which excuses nothing.
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Weather so bad that any node may count as unreachable; or the end of it.
    pub fn set_storm(&mut self, storm: Option<Weather>) {
        trace!(self, "STORM {storm:?}");
        let over = self.network.storm.take();
        self.end_fault(over.map(|(_, fault)| fault));
        self.network.storm = storm.map(|storm| (storm, self.begin_trouble_everywhere()));
    }

    /// Every sync fails, and may or may not have written its batch.
    pub fn fill_disk(&mut self, host: Host) {
        self.begin_disk_trouble(host, "disk full");
        self.machines[host].is_full = true;
    }

    /// The disk says that it is full, and goes on working.
    pub fn run_short_of_room(&mut self, host: Host) {
        self.begin_disk_trouble(host, "disk short of room");
        self.machines[host].disk.set_short_of_room(true);
    }

    pub fn fail_reads(&mut self, host: Host) {
        self.begin_disk_trouble(host, "disk unreadable");
        self.machines[host].disk.set_unreadable(true);
    }

    pub fn mend_disk(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        let Some(fault) = machine.disk_failing.take() else {
            return;
        };
        if std::mem::take(&mut machine.is_hung)
            && machine.disk.is_writing()
            && machine.fsync_ends <= self.now
        {
            self.agenda.schedule(
                self.now,
                (
                    host,
                    Event::Synced {
                        mount: machine.mount,
                    },
                ),
            );
        }
        // A slow fsync may have just begun, and a disk that was let go has yet to be opened.
        let lingers = (machine.fsync_ends - self.now).max(super::REOPEN_DELAY);
        machine.disk_speed = DiskSpeed::default();
        machine.is_full = false;
        machine.disk.set_unreadable(false);
        machine.disk.set_short_of_room(false);
        let lingers = lingers.max(self.mend_reads(host));
        trace!(self, "{}'s DISK IS WELL", self.name(host));
        self.history.faults[fault].end = self.stamp() + lingers.as_nanos() as u64;
    }

    pub fn snapshot(&mut self, host: Host) -> Snapshot {
        let disk = &self.machines[host].disk;
        let (entries, is_salvaged) = (disk.synced(), disk.look(|disk| disk.is_salvaged()));
        Snapshot {
            host,
            entries,
            is_salvaged,
            taken: self.stamp(),
        }
    }

    /// Crashes the node and gives it an empty disk.
    pub fn wipe(&mut self, host: Host) {
        self.kill(host);
        self.swap_disk(host, VirtualDisk::default(), 0, "disk wiped");
    }

    /// A wipe that leaves nothing but the cluster file.
    pub fn replace_machine(&mut self, host: Host) {
        self.wipe(host);
        self.machines[host].has_founding_note = false;
    }

    /// Crashes the node and gives it its old disk.
    pub fn roll_back(
        &mut self,
        Snapshot {
            host,
            entries,
            is_salvaged,
            taken,
        }: Snapshot,
    ) {
        self.kill(host);
        self.swap_disk(
            host,
            VirtualDisk::holding(entries, is_salvaged),
            taken,
            "disk rolled back",
        );
    }

    /// The scrub finds damage under a running node. In what is salvaged each entry is, by `chance`,
    /// missing or as old as the snapshot.
    pub fn damage(&mut self, older: &Snapshot, chance: f64) {
        let host = older.host;
        self.resume(host);
        if self.node(host).is_some() {
            // The node may refuse writes at once.
            let failing = self.begin_fault(FaultKind::DiskFailing(self.name(host).into()));
            self.unmount(host);
            self.drive(host, Node::disk_failed);
            self.end_fault(Some(failing));
        }
        let salvaged = self.machines[host]
            .disk
            .salvage(&older.entries, chance, &mut self.rng);
        self.swap_disk(host, salvaged, 0, "disk damaged and salvaged");
    }

    pub(super) fn swap_disk(
        &mut self,
        host: Host,
        disk: VirtualDisk,
        since: history::Time,
        how: &'static str,
    ) {
        trace!(self, "{}: {}", self.name(host), how.to_uppercase());
        self.faults.count(how);
        let fault = self.begin_fault(FaultKind::DiskLost {
            node: self.name(host).into(),
            since,
            until: None,
        });
        self.history.faults[fault].end = self.stamp() + super::REOPEN_DELAY.as_nanos() as u64;
        self.ledger.disk_lost(host, &disk);
        self.machines[host].disk = disk;
    }

    pub(crate) fn count_fault(&mut self, what: &'static str) {
        self.faults.count(what);
    }

    pub(super) fn begin_disk_trouble(&mut self, host: Host, what: &'static str) -> usize {
        self.mend_disk(host);
        trace!(self, "{}: {}", self.name(host), what.to_uppercase());
        self.faults.count(what);
        let fault = self.begin_fault(FaultKind::DiskFailing(self.name(host).into()));
        self.machines[host].disk_failing = Some(fault);
        fault
    }

    pub(super) fn begin_trouble_everywhere(&mut self) -> usize {
        let all = self.history.setup.nodes.clone();
        self.begin_fault(FaultKind::Cut {
            from: all.clone(),
            to: all,
        })
    }

    pub(super) fn begin_fault(&mut self, kind: FaultKind) -> usize {
        let start = self.stamp();
        self.history.faults.push(Fault {
            start,
            end: history::Time::MAX,
            kind,
        });
        self.history.faults.len() - 1
    }

    pub(super) fn end_fault(&mut self, fault: Option<usize>) {
        if let Some(fault) = fault {
            self.history.faults[fault].end = self.stamp();
        }
    }
}
