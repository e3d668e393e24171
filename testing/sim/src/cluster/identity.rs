//! Faults that make a process someone other than it thinks: reverts, replacements, returns and restores.

use cartwheel_checker::FaultKind;
use cartwheel_protocol::{Counters, Departure, Destination, Node, Output, Settings, Time};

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
            && machine
                .process
                .as_ref()
                .is_some_and(|process| process.inbox.is_empty())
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
        self.expect_second_answers(host, &past);

        let address = past.machines[host].member.peer_addr.clone();
        if address != self.machines[host].member.peer_addr {
            self.set_address(host, address);
            self.machines[host].member.machine = past.machines[host].member.machine.clone();
        }
        let down = self.machines[host].down.take();
        self.end_fault(down);
        let machine = &mut self.machines[host];
        machine.voucher = past.machines[host].voucher;
        let process = past.machines[host].process.take().expect("it was running");
        machine.process = Some(Process {
            tick_at: None,
            inbox: Inbox::default(),
            contest: None,
            ..process
        });
        if revert == Revert::ClockGoesBack {
            machine.clock.behind += machine.clock.read(self.now) - then;
        }
        if revert == Revert::ClockGoesBack && self.untimely_reverts.is_empty() {
            // It refuses the requests that it has begun when it finds out.
            let fault = self.begin_fault(FaultKind::Paused(self.name(host).into()));
            self.history.faults[fault].end = self.stamp() + seconds(1).as_nanos() as u64;
        }
        self.begin_unawareness(host, past.now, revert);
        self.drive(host, |_, _| ());
    }

    /// Shows a node its hypervisor's generation counter.
    pub fn set_generation(&mut self, host: Host, generation: u64) {
        self.drive(host, |node, _| node.set_generation(generation));
    }

    /// Starts a new machine under `host`'s name, and does nothing about the old one. What only its disk holds
    /// counts as lost for now, though it must hand that over if it ever runs again.
    pub fn replace(&mut self, host: Host) -> Host {
        self.declare_dead(host, "replacement");
        let successor = self.add_machine_as(self.dc(host), Some(host));
        self.start(successor);
        successor
    }

    /// Gives a machine that is stopped new addresses, as Kubernetes does with every pod.
    pub fn move_machine(&mut self, host: Host) {
        assert!(self.node(host).is_none());
        self.faults.count("move to a new address");
        let address = format!(
            "{}/{}",
            self.name(host),
            self.faults.get("move to a new address")
        );
        self.machines[host].member.machine = address.clone();
        self.set_address(host, address);
    }

    fn set_address(&mut self, host: Host, address: String) {
        self.addresses.insert(address.clone(), host);
        self.addresses.remove(&std::mem::replace(
            &mut self.machines[host].member.peer_addr,
            address,
        ));
        self.begin_fault(FaultKind::Joining(self.name(host).into()));
    }

    fn declare_dead(&mut self, host: Host, how: &'static str) {
        self.give_up_disk(host, how);
        if self.standing(host) != Standing::Left {
            self.machines[host].standing = Standing::Replaced;
        }
        self.machines[host].without_name =
            Some(self.begin_fault(FaultKind::Down(self.name(host).into())));
        self.begin_fault(FaultKind::Replaced(self.name(host).into()));
    }

    /// The processes decide which of them holds a name. What the operator means for the name follows it to that machine.
    fn pass_name_to(&mut self, winner: Host) {
        let id = self.machines[winner].member.id();
        let loser = self
            .hosts
            .insert(id, winner)
            .expect("some machine had the name");
        if loser == winner {
            return;
        }
        self.machines[winner].standing = match self.standing(loser) {
            Standing::Removed => Standing::Returned,
            Standing::Left => Standing::Leaving,
            standing => standing,
        };
        if !self.standing(winner).is_staying() {
            self.begin_fault(FaultKind::Leaving(self.name(winner).into()));
        }
        self.machines[winner].is_being_fenced &= !self.standing(winner).is_staying();
        let without_name = self.machines[winner].without_name.take();
        self.end_fault(without_name);
        self.begin_fault(FaultKind::Joining(self.name(winner).into()));
        self.declare_dead(loser, "name lost in a contest");
    }

    /// Takes note of what the node's last event has changed in who it is.
    pub(super) fn follow_identity(&mut self, host: Host) {
        let process = self.machines[host].process.as_mut().expect("it is running");
        let Counters {
            names_taken,
            reverts,
            ..
        } = process.node.counters();
        let has_taken_name = std::mem::replace(&mut process.names_taken, names_taken) < names_taken;
        let is_in_doubt =
            process.node.rival().is_some() || process.node.departure() == Some(Departure::Replaced);
        let contest = match (is_in_doubt, process.contest.take()) {
            // A process serves nobody until it holds its name.
            (true, None) => Some(self.begin_fault(FaultKind::Paused(self.name(host).into()))),
            (true, contest) => contest,
            (false, contest) => {
                self.end_fault(contest);
                None
            }
        };
        self.machines[host]
            .process
            .as_mut()
            .expect("it is running")
            .contest = contest;
        if has_taken_name {
            trace!(self, "{} TAKES ITS NAME", self.name(host));
            self.pass_name_to(host);
        }
        self.note_reverts_found(host, reverts);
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
        let fault = self.begin_fault(FaultKind::DiskLost {
            node: self.name(host).into(),
            since: 0,
            until: None,
        });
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
            node.status().settled
                && listed.is_some_and(|it| it.phase.is_gone() || it.peer_addr != *address)
        };
        let mut members = self
            .hosts()
            .filter(|other| self.standing(*other).is_staying());
        if members.all(|member| self.node(member).is_some_and(is_done)) {
            self.machines[host].is_being_fenced = false;
        } else {
            self.give_up_disk(host, "write to a disk that was given up");
        }
    }

    /// Whether no other machine has this one's name.
    pub(crate) fn has_its_name(&self, host: Host) -> bool {
        self.hosts[&self.machines[host].member.id()] == host
    }

    /// As the server does when a node finds that it has been replaced.
    pub(super) fn hand_over_as_replaced(&mut self, host: Host) {
        trace!(self, "{} FINDS THAT IT IS REPLACED", self.name(host));
        let id = self.machines[host].member.id();
        let listed = self
            .node(host)
            .and_then(|node| node.members().get(id))
            .expect("a node lists its name");
        let holder = self
            .addresses
            .get(&listed.peer_addr)
            .copied()
            .filter(|holder| *holder != host);
        if self.has_its_name(host) && !listed.phase.is_gone() && self.shape.audit {
            let label = self.name(host);
            self.pass_name_to(
                holder.unwrap_or_else(|| panic!("{label} gave up a name that nobody had taken")),
            );
        }
        self.stop(host);
        self.start_as(host, true);
    }

    /// As the server does when a node finds that its name has joined again since its disk was copied.
    pub(super) fn start_as_member_again(&mut self, host: Host) {
        trace!(self, "{} FINDS THAT IT HAS JOINED AGAIN", self.name(host));
        assert!(
            self.standing(host) != Standing::Left,
            "{} is a member again",
            self.name(host)
        );
        self.stop(host);
        self.start(host);
    }

    /// Starts a node that has exited on the disk that it left with, as a supervisor would.
    pub fn start_leaver_again(&mut self, host: Host) {
        assert_eq!(self.standing(host), Standing::Left);
        let Some(disk) = self.machines[host].last_disk.take() else {
            return;
        };
        self.faults.count("leaver started again");
        // Reads may have been failing when the node left, and have been mended since.
        disk.set_unreadable(self.machines[host].disk.is_unreadable());
        self.machines[host].disk = disk;
        self.start(host);
        let is_out = self
            .node(host)
            .is_none_or(|node| node.departure().is_some() || node.rival().is_some());
        assert!(
            is_out || self.machines[host].disk_failing.is_some(),
            "{} is a member again",
            self.name(host)
        );
    }

    /// Runs a copy of a disk for a while as a node of a new cluster, and panics if it calls any member of this one.
    pub fn restore_elsewhere(
        &mut self,
        host: Host,
        Snapshot {
            entries,
            is_salvaged,
            ..
        }: Snapshot,
    ) {
        self.faults.count("copy restored as a new cluster");
        let mut settings = Settings {
            cluster_id: "restored".into(),
            ..self.settings(host, 1)
        };
        settings.me.peer_addr = "elsewhere".into();
        let disk = Box::new(VirtualDisk::holding(entries, is_salvaged));
        let mut node = Node::new(settings, disk, self.rng.u64(..), Time::default());
        while node.next_tick() < Time::default() + seconds(12) {
            node.tick(node.next_tick());
            while let Some(output) = node.poll_output() {
                let address = match &output {
                    Output::Send {
                        to: Destination::Member(id),
                        ..
                    } => &node.members().get(*id).expect("it is listed").peer_addr,
                    Output::Send {
                        to: Destination::Process(record),
                        ..
                    } => &record.peer_addr,
                    _ => continue,
                };
                assert!(
                    !self.addresses.contains_key(address),
                    "a restored copy called {address}"
                );
            }
        }
    }
}
