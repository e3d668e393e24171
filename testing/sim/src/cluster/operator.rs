//! Joins, leaves and removals, as an operator would make them.
//!
//! Credentials are not simulated, so a removed node that runs on is treated as if the operator had readmitted it at once.
//! To the protocol, a revoked node is only one that is cut off and then stopped, and other faults cover that.

use std::time::Duration;

use cartwheel_checker::{self as history, FaultKind};
use cartwheel_ring::{Member, Phase};

use super::disk::VirtualDisk;

use super::machine::{Clock, Machine};
use super::{Cluster, DATACENTERS, DiskSpeed, Host, Standing};
use crate::{any_duration, millis, seconds};

impl Cluster {
    pub(super) fn add_machine(&mut self, dc: usize) -> Host {
        self.add_machine_as(dc, None)
    }

    /// A new machine, with a new name or with the one that `namesake` has.
    pub(super) fn add_machine_as(&mut self, dc: usize, namesake: Option<Host>) -> Host {
        let host = self.machines.len();
        let number = 1 + self
            .machines
            .iter()
            .filter(|machine| machine.dc == dc)
            .count();
        let label = format!("{}{number}", DATACENTERS[dc]);
        let name = namesake.map_or(&label, |namesake| &self.machines[namesake].member.name);
        let mut member = Member::new(name, DATACENTERS[dc]);
        // Addresses of the usual length, so that gossip weighs what it would.
        // Nodes that share a machine have its IP address, and ports of their own.
        let sharing = self
            .shape
            .uplink
            .map_or(self.shape.nodes_per_machine, |uplink| {
                uplink.nodes_per_machine
            });
        let (ip, offset) = (1 + (number - 1) / sharing, (number - 1) % sharing);
        member.machine = format!("10.{dc}.{}.{}", ip / 250, ip % 250);
        member.rack = self
            .shape
            .machines_per_rack
            .map(|machines| format!("rack-{}", (ip - 1) / machines));
        let address = |port| format!("{}:{}", member.machine, port + offset);
        (member.peer_addr, member.http_addr, member.redis_addr) =
            (address(7000), address(8080), Some(address(6379)));

        self.hosts.insert(member.id(), host);
        self.addresses.insert(member.peer_addr.clone(), host);
        self.history.setup.nodes.push(label.clone());
        // A storm is on a newcomer's links too.
        if let Some((_, fault)) = self.network.storm
            && let FaultKind::Cut { from, to } = &mut self.history.faults[fault].kind
        {
            from.push(label.clone());
            to.push(label.clone());
        }
        let down = Some(self.begin_fault(FaultKind::Down(label.clone())));
        self.begin_fault(FaultKind::Joining(label.clone()));
        let ahead = any_duration(&mut self.rng, millis(1), seconds(1 << 24));
        self.machines.push(Machine {
            label,
            member,
            dc,
            clock: Clock {
                ahead,
                behind: Duration::ZERO,
                rate: self.rng.u64(990..=1010),
            },
            disk: VirtualDisk::default(),
            device: Default::default(),
            // Copied from a member, with the cluster file.
            has_founding_note: self
                .machines
                .iter()
                .any(|machine| machine.has_founding_note),
            noted_w: self.machines.iter().filter_map(|it| it.noted_w).max(),
            is_hasty: false,
            voucher: None,
            disk_speed: DiskSpeed::default(),
            disk_slow_since: self.now,
            fsync_ends: self.now,
            is_hung: false,
            cpu: self.shape.cpu,
            longest_event: Duration::ZERO,
            routes: Vec::new(),
            outbox: Default::default(),
            is_full: false,
            mount: 0,
            handed_to: Default::default(),
            last_disk: None,
            is_being_fenced: false,
            process: None,
            standing: Standing::Member,
            witnesses: Vec::new(),
            down,
            without_name: None,
            disk_failing: None,
            starving: None,
        });
        self.uplinks.add_host(self.machine_of(host));
        host
    }

    pub(crate) fn standing(&self, host: Host) -> Standing {
        self.machines[host].standing
    }

    /// The node takes its partitions at once, whoever is away. A real one does so if they go just after it has heard them.
    pub fn join(&mut self, dc: usize) -> Host {
        self.start_joiner(dc, true)
    }

    /// The node first finds out who is away, as a real one does.
    pub fn join_with_care(&mut self, dc: usize) -> Host {
        self.start_joiner(dc, false)
    }

    /// As in a cluster's first hour, if its file is copied alone.
    pub fn lose_founding_notes(&mut self) {
        self.machines.iter_mut().for_each(|it| it.noted_w = None);
        self.machines
            .iter_mut()
            .for_each(|it| it.has_founding_note = false);
    }

    fn start_joiner(&mut self, dc: usize, is_hasty: bool) -> Host {
        self.faults.count("join");
        let host = self.add_machine(dc);
        self.machines[host].is_hasty = is_hasty;
        self.start(host);
        host
    }

    /// Starts a machine that has left, under its old name and with an empty disk.
    pub fn rejoin(&mut self, host: Host) {
        assert_eq!(self.standing(host), Standing::Left);
        self.faults.count("join under an old name");
        self.machines[host].standing = Standing::Rejoined;
        self.begin_fault(FaultKind::Joining(self.name(host).into()));
        self.start(host);
    }

    /// What `cartwheel repair` does to each node.
    pub fn order_repair(&mut self, host: Host) {
        self.drive(host, |node, _| node.start_repair());
    }

    /// What a node's front doors tell it as it starts, and when it is told to stop.
    pub fn set_ports(&mut self, host: Host, ports: cartwheel_protocol::Ports) {
        self.drive(host, |node, now| node.set_ports(now, ports));
    }

    pub fn may_open_ports(&mut self, host: Host) -> bool {
        self.drive(host, |node, now| node.may_open_ports(now))
    }

    /// Tells `via` that `host` is to leave. Says whether it took the order.
    pub fn leave(&mut self, host: Host, via: Host) -> bool {
        let is_taken = self.order(host, Standing::Leaving, via);
        self.faults.add("leave", is_taken.into());
        is_taken
    }

    /// Crashes `host` and tells `via` to remove it. What only its disk held counts as lost, even if it
    /// is started again.
    pub fn remove(&mut self, host: Host, via: Host) -> bool {
        self.crash(host);
        let is_taken = self.order(host, Standing::Removed, via);
        if is_taken {
            let disk = self.machines[host].disk.clone();
            self.swap_disk(host, VirtualDisk::default(), 0, "removal");
            self.machines[host].disk = disk;
        }
        is_taken
    }

    /// Gives `via` an order to remove `host` that another node has had already. A real order is numbered by its node's clock.
    pub fn repeat_removal(&mut self, host: Host, via: Host, number: u64) {
        let name = self.machines[host].member.name.clone();
        assert!(self.drive(via, |node, now| node.remove(now, &name, number).is_ok()));
    }

    /// The same, but `via` numbers the order as a server does, and its clock is `lag` slower than usual just then. Gives the number.
    pub fn repeat_removal_by_clock(&mut self, host: Host, via: Host, lag: Duration) -> u64 {
        let name = self.machines[host].member.name.clone();
        let reading = self.wall_clock(via) - lag;
        self.drive(via, |node, now| {
            node.set_wall_clock(now, reading);
            let number = node.date_of_removal(now);
            assert!(node.remove(now, &name, number).is_ok());
            number
        })
    }

    /// Asks a node what an import or export does. Gives the number of peers that it still waits for.
    pub fn peers_awaited(&mut self, host: Host, within: Duration) -> usize {
        let awaited = self.drive(host, |node, now| node.settle(now, within));
        awaited.expect("it has joined, and has a disk").len()
    }

    /// The same, leaving out one peer.
    pub fn peers_awaited_but(&mut self, host: Host, peer: Host, within: Duration) -> usize {
        let peer = self.machines[peer].member.id();
        let awaited = self.drive(host, |node, now| node.settle(now, within));
        let awaited = awaited.expect("it has joined, and has a disk");
        awaited.keys().filter(|it| **it != peer).count()
    }

    pub(super) fn order(&mut self, host: Host, standing: Standing, via: Host) -> bool {
        let name = self.machines[host].member.name.clone();
        let had_its_name = self.has_its_name(host);
        let is_taken = self.is_awake(via)
            && self.drive(via, |node, now| match standing {
                Standing::Removed | Standing::Returned => node.remove(now, &name, 0).is_ok(),
                _ => node.leave(now, &name).is_ok(),
            });
        // An order is for a name, and `via` may have won that very name in the event that brought it the order.
        let host = if had_its_name {
            self.hosts[&self.machines[host].member.id()]
        } else {
            host
        };
        if is_taken && self.standing(host) != Standing::Left {
            trace!(
                self,
                "{} is told that {name} is {standing:?}",
                self.name(via)
            );
            let is_running = self.node(host).is_some();
            self.machines[host].standing = if standing == Standing::Removed && is_running {
                Standing::Returned
            } else {
                standing
            };
            self.begin_fault(FaultKind::Leaving(self.name(host).into()));
        }
        is_taken
    }

    /// An order dies with the only node that had heard it, so the operator looks, and gives it again.
    pub(super) fn repeat_orders(&mut self) {
        let Some(via) = self
            .hosts()
            .find(|via| self.standing(*via) == Standing::Member && self.is_awake(*via))
        else {
            return;
        };
        for host in self.hosts() {
            if !self.has_its_name(host) {
                continue;
            }
            let record = self
                .node(via)
                .and_then(|node| node.members().get(self.machines[host].member.id()));
            let has_lost_witness = self.history.faults.iter().any(|fault| {
                matches!(&fault.kind, FaultKind::DiskLost { node, .. } if self.machines[host].witnesses.contains(node))
            });
            match (self.standing(host), record.map(|record| record.phase)) {
                (Standing::Leaving, Some(Phase::Active)) => {
                    self.order(host, Standing::Leaving, via)
                }
                (
                    gone @ (Standing::Removed | Standing::Returned),
                    Some(Phase::Active | Phase::Leaving),
                ) => self.order(host, gone, via),
                // All who knew that it had left have lost their disks, so it looks like any dead member.
                (Standing::Left, Some(Phase::Active | Phase::Leaving)) if has_lost_witness => {
                    self.order(host, Standing::Removed, via)
                }
                _ => continue,
            };
        }
    }

    /// Orders that crossed can leave fewer than W members. Their leavers wait, so the operator starts another node.
    pub(super) fn make_room_for_leavers(&mut self) {
        let staying = self.hosts().filter(|it| self.standing(*it).is_staying());
        let is_short = staying.count() < self.shape.w;
        let leaver = self
            .hosts()
            .find(|it| self.standing(*it) == Standing::Leaving);
        if let Some(leaver) = leaver.filter(|_| is_short) {
            self.join(self.dc(leaver));
        }
    }

    /// The node says that it has handed everything over, and the operator takes its word.
    pub(super) fn exit(&mut self, host: Host) {
        trace!(self, "{} HAS LEFT", self.name(host));
        assert!(
            self.standing(host) != Standing::Member || !self.shape.audit,
            "{} left unasked",
            self.name(host)
        );
        let id = self.machines[host].member.id();
        let knows = |node: &cartwheel_protocol::Node| {
            node.members()
                .get(id)
                .is_some_and(|record| record.phase.is_gone())
        };
        let witnesses = self
            .hosts()
            .filter(|other| *other != host && self.node(*other).is_none_or(knows));
        self.machines[host].witnesses =
            witnesses.map(|other| self.name(other).to_owned()).collect();
        self.stop(host);
        self.machines[host].standing = Standing::Left;
        self.machines[host].is_being_fenced = false;
        self.machines[host].last_disk = Some(std::mem::take(&mut self.machines[host].disk));
        self.observe(host);
    }

    /// A new node counts as reachable once every running node has heard of it.
    pub(crate) fn note_joins(&mut self) {
        for index in 0..self.history.faults.len() {
            let fault = &self.history.faults[index];
            let (FaultKind::Joining(name), history::Time::MAX) = (&fault.kind, fault.end) else {
                continue;
            };
            let joiner = self
                .hosts()
                .find(|host| self.name(*host) == name)
                .expect("it was added");
            let Some(own) = self.node(joiner).map(|node| node.members().digest()) else {
                continue;
            };
            let agrees = |host| {
                self.node(host)
                    .is_some_and(|node| node.members().digest() == own)
            };
            if self
                .hosts()
                .filter(|host| self.standing(*host).is_staying())
                .all(agrees)
            {
                self.end_fault(Some(index));
            }
        }
    }
}
