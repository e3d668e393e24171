//! Faults that make a process someone other than it thinks: reverts, replacements, returns and restores.

use cartwheel_checker::FaultKind;
use cartwheel_protocol::{Destination, Node, Output, Settings, Time, has_stored_name};
use cartwheel_ring::Key;

use super::disk::VirtualDisk;
use super::inbox::Inbox;
use super::machine::Process;
use super::{Cluster, Host, Snapshot, Standing};
use crate::seconds;

/// What becomes of a machine's clock when it is put back to a snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Revert {
    /// It is right again at once, so the node sees a pause.
    ClockRunsOn,
    /// It goes back with the rest, so the node sees nothing.
    ClockGoesBack,
}

impl Cluster {
    /// Whether a node's memory and disk could be saved now. A hypervisor waits for a write in flight, too.
    pub fn can_snapshot_machine(&self, host: Host) -> bool {
        let machine = &self.machines[host];
        self.is_awake(host)
            && !machine.disk.is_writing()
            && machine.device.is_idle(self.now)
            && machine.process.as_ref().is_some_and(|process| process.inbox.is_empty())
            && machine.disk_failing.is_none()
            && self.node(host).is_some_and(|node| node.status().disk_works)
    }

    /// Puts a machine back, memory and disk, to what it is in `past`. A node cannot be copied, but a run can be
    /// repeated: `past` is this very cluster, run again from its seed up to the moment of the snapshot.
    pub fn revert(&mut self, host: Host, mut past: Cluster, revert: Revert) {
        assert!(past.can_snapshot_machine(host));
        self.stop(host);
        self.mend_disk(host);
        let then = past.machines[host].clock.read(past.now);
        let disk = past.machines[host].disk.clone();
        let how = match revert {
            Revert::ClockRunsOn => "machine reverted",
            Revert::ClockGoesBack => "machine reverted, clock and all",
        };
        self.swap_disk(host, disk, past.stamp, how);
        past.under_way_at(host).into_iter().for_each(|id| self.expect_second_answer(id));

        let down = self.machines[host].down.take();
        self.end_fault(down);
        let machine = &mut self.machines[host];
        let process = past.machines[host].process.take().expect("it was running");
        machine.process = Some(Process { tick_at: None, inbox: Inbox::default(), ..process });
        if revert == Revert::ClockGoesBack {
            machine.clock.behind += machine.clock.read(self.now) - then;
            machine.unaware_until = self.now + seconds(1);
            // It refuses the requests that it has begun when it finds out.
            let fault = self.begin_fault(FaultKind::Paused(self.name(host).into()));
            self.history.faults[fault].end = self.stamp() + seconds(1).as_nanos() as u64;
        }
        self.drive(host, |_, _| ());
    }

    /// Starts a new machine under `host`'s name, and does nothing about the old one. What only its disk holds
    /// counts as lost for now, though it must hand that over if it ever runs again.
    pub fn replace(&mut self, host: Host) -> Host {
        self.give_up_disk(host, "replacement");
        self.machines[host].standing = Standing::Replaced;
        self.begin_fault(FaultKind::Down(self.name(host).into()));
        self.begin_fault(FaultKind::Replaced(self.name(host).into()));
        let successor = self.add_machine_as(self.dc(host), Some(host));
        self.start(successor);
        successor
    }

    /// Tells `via` to remove a node that may well be running. Says whether it took the order.
    pub fn remove_alive(&mut self, host: Host, via: Host) -> bool {
        let is_taken = self.order(host, Standing::Returned, via);
        if is_taken {
            self.give_up_disk(host, "removal of a running node");
        }
        is_taken
    }

    fn give_up_disk(&mut self, host: Host, how: &'static str) {
        let fault = self.begin_fault(FaultKind::DiskLost { node: self.name(host).into(), since: 0 });
        self.end_fault(Some(fault));
        self.faults.count(how);
        trace!(self, "{}: {}", self.name(host), how.to_uppercase());
        self.ledger.disk_given_up(host);
        self.machines[host].is_being_fenced = true;
    }

    /// What a disk that was given up takes before its successors have caught up is given up with it.
    pub(super) fn give_up_more_of_disk(&mut self, host: Host) {
        let id = self.machines[host].member.id();
        let address = &self.machines[host].member.peer_addr;
        let is_done = |node: &Node| {
            let listed = node.members().get(id);
            node.status().settled && listed.is_some_and(|it| it.phase.is_gone() || it.peer_addr != *address)
        };
        let mut members = self.hosts().filter(|other| self.standing(*other).is_staying());
        if members.all(|member| self.node(member).is_some_and(is_done)) {
            self.machines[host].is_being_fenced = false;
        } else {
            self.give_up_disk(host, "write to a disk that was given up");
        }
    }

    /// Whether every member knows the process at `host`, so that one started after it is surely the later.
    pub(crate) fn is_known_to_all(&self, host: Host) -> bool {
        let id = self.machines[host].member.id();
        let record = |at: Host| self.node(at).and_then(|node| node.members().get(id));
        let mut members = self.hosts().filter(|other| self.standing(*other).is_staying());
        record(host).is_some_and(|own| own.incarnation.term > 0)
            && members.all(|at| record(at) == record(host))
    }

    /// Whether `coordinator` and `r` owners in its list, and at least two, have all been replaced or removed, and
    /// none has heard. They get the same messages as members would whose peers had died.
    pub(super) fn is_in_ousted_quorum(&self, coordinator: Host, key: &Key, r: usize) -> bool {
        let is_ousted_unawares = |host: Host| {
            matches!(self.standing(host), Standing::Replaced | Standing::Returned)
                && self.node(host).is_some_and(|node| node.departure().is_none())
        };
        let Some(node) = self.node(coordinator).filter(|_| is_ousted_unawares(coordinator)) else {
            return false;
        };
        let owners = node.ring().owners(self.layout.partition_of(key));
        let listed = owners.iter().filter_map(|id| self.addresses.get(&node.members().get(*id)?.peer_addr));
        listed.filter(|host| is_ousted_unawares(**host)).count() >= r.max(2)
    }

    /// Whether the disk says whose it is. To start a node on one that does not is to replace the name's holder.
    pub(crate) fn has_name_on_disk(&self, host: Host) -> bool {
        let durable = VirtualDisk::holding(self.machines[host].disk.synced(), false);
        has_stored_name(&durable).expect("a copy is readable")
    }

    /// Whether no later machine has been given this one's name.
    pub(crate) fn has_its_name(&self, host: Host) -> bool {
        self.hosts[&self.machines[host].member.id()] == host
    }

    /// As the server does when a node finds that it has been replaced.
    pub(super) fn hand_over_as_replaced(&mut self, host: Host) {
        trace!(self, "{} FINDS THAT IT IS REPLACED", self.name(host));
        // A replaced node may obey an order to leave before it hears of its successor.
        let is_out = matches!(self.standing(host), Standing::Replaced | Standing::Left);
        assert!(
            is_out && !self.has_its_name(host) || !self.shape.audit,
            "{} gave up a name that nobody had taken",
            self.name(host)
        );
        self.stop(host);
        self.start(host);
    }

    /// As the server does when a node finds that its name has joined again since its disk was copied.
    pub(super) fn start_as_member_again(&mut self, host: Host) {
        trace!(self, "{} FINDS THAT IT HAS JOINED AGAIN", self.name(host));
        assert!(self.standing(host) != Standing::Left, "{} is a member again", self.name(host));
        self.stop(host);
        self.start(host);
    }

    /// Starts a node that has exited on the disk that it left with, as a supervisor would.
    pub fn start_leaver_again(&mut self, host: Host) {
        assert_eq!(self.standing(host), Standing::Left);
        let Some(disk) = self.machines[host].last_disk.take() else { return };
        self.faults.count("leaver started again");
        // Reads may have been failing when the node left, and have been mended since.
        disk.set_unreadable(self.machines[host].disk.is_unreadable());
        self.machines[host].disk = disk;
        self.start(host);
        let is_out = self.node(host).is_none_or(|node| node.departure().is_some());
        assert!(
            is_out || self.machines[host].disk_failing.is_some(),
            "{} is a member again",
            self.name(host)
        );
    }

    /// Runs a copy of a disk for a while as a node of a new cluster, and panics if it calls any member of this one.
    pub fn restore_elsewhere(&mut self, host: Host, Snapshot { entries, is_salvaged, .. }: Snapshot) {
        self.faults.count("copy restored as a new cluster");
        let mut settings = Settings { cluster_id: "restored".into(), ..self.settings(host, 1) };
        settings.me.peer_addr = "elsewhere".into();
        let disk = Box::new(VirtualDisk::holding(entries, is_salvaged));
        let mut node = Node::new(settings, disk, self.rng.u64(..), Time::default());
        while node.next_tick() < Time::default() + seconds(12) {
            node.tick(node.next_tick());
            while let Some(output) = node.poll_output() {
                let address = match &output {
                    Output::Send { to: Destination::Member(id), .. } => {
                        &node.members().get(*id).expect("it is listed").peer_addr
                    }
                    Output::Send { to: Destination::Process(record), .. } => &record.peer_addr,
                    _ => continue,
                };
                assert!(!self.addresses.contains_key(address), "a restored copy called {address}");
            }
        }
    }
}
