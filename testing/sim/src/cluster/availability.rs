//! P2, judged from what the simulator knows and no node can: which nodes were really in reach of a write.
//!
//! - A write of ordinary size is **saved within two seconds** if W nodes were *healthy* throughout them.
//! - No write is **ever refused** if W nodes were *reachable* throughout it, however slow.
//!
//! A node is reachable if it is running with a disk that works, and nothing is cut between it and the
//! coordinator. It is healthy if, besides, neither it nor the link is slow. Everyday weather and a small MTU
//! are healthy. No time is allowed for getting over an earlier fault, and the coordinator's disk need not work.
//! The two allowances are for news that cannot have arrived. A node counts only if the coordinator listed its address when
//! the write came. And one that was really out of reach, and is back behind a slow link, counts after a round trip.
//!
//! A short write may have to wait longer, for a right answer: see [`announcing`](super::announcing). So may one that meets
//! [a lease](super::lease_waits) late.

use std::time::Duration;

use cartwheel_checker::{self as history, Fault, FaultKind, OperationId};
use cartwheel_protocol::{Edit, Reply, Request, Time};
use cartwheel_ring::{Key, Phase};

use super::{Cluster, Host, KnownIssue, Standing};
use crate::seconds;

const DEADLINE: Duration = seconds(2);
const LARGEST_ORDINARY_VALUE: usize = 64 << 10;

/// A write that its coordinator has yet to answer.
pub(super) struct Obligation {
    id: OperationId,
    coordinator: Host,
    key: Key,
    w: usize,
    is_ordinary: bool,
    began: Time,
    /// The members that were staying, and that the coordinator listed as such.
    listed: Vec<Host>,
    /// How many reverts the coordinator had found by then.
    reverts_found: u64,
}

/// Which nodes count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Healthy,
    Reachable,
}

impl Cluster {
    /// What a running coordinator owes for a request that it is given now.
    pub(super) fn obligation(
        &self,
        id: OperationId,
        coordinator: Host,
        request: &Request,
    ) -> Option<Obligation> {
        let Request::Write(write) = request else {
            return None;
        };
        let members = self
            .node(coordinator)
            .filter(|_| self.shape.audit)?
            .members();
        let is_listed = |host: &Host| {
            let address = &self.machines[*host].member.peer_addr;
            let record = members.get(self.machines[*host].member.id());
            self.standing(*host) == Standing::Member
                && record.is_some_and(|record| {
                    record.phase == Phase::Active && record.peer_addr == *address
                })
        };
        Some(Obligation {
            id,
            coordinator,
            key: write.key.clone(),
            w: write.w.unwrap_or(self.shape.w),
            is_ordinary: !matches!(&write.edit, Edit::Put(value) if value.len() > LARGEST_ORDINARY_VALUE),
            began: self.now,
            reverts_found: self.node(coordinator)?.counters().reverts,
            listed: self.hosts().filter(is_listed).collect(),
        })
    }

    /// Panics if the write was late or refused without cause. There is no reply if the coordinator has stopped.
    pub(super) fn judge(&mut self, write: &Obligation, reply: Option<&Reply>) {
        let (id, w) = (write.id, write.w);
        let began = self.operation(id).start;
        if let Some(Reply::Refused(refusal)) = reply
            && !refusal.is_client_error()
        {
            let mut reachable = self.in_reach(
                write.coordinator,
                &write.listed,
                began,
                self.stamp,
                Condition::Reachable,
            );
            let lately = began.saturating_sub(history::SLOWEST_NEWS);
            let known = self.in_reach(
                write.coordinator,
                &write.listed,
                lately,
                self.stamp,
                Condition::Reachable,
            );
            reachable.retain(|host| {
                known.contains(host) || !self.is_behind_slow_link(write, *host, began)
            });
            if reachable.len() >= w
                && self.blames_revert_for_refusal(id, write.coordinator, write.reverts_found)
            {
                return;
            }
            assert!(
                reachable.len() < w,
                "write #{id}, w={w}, was refused though {:?} were reachable",
                self.names(&reachable)
            );
        }
        let took = self.now - write.began;
        if took > DEADLINE && write.is_ordinary {
            self.judge_lateness(write, took);
        }
        if took > DEADLINE && matches!(reply, Some(Reply::Saved(_))) {
            self.faults
                .count("write saved after over 2 s, for want of healthy nodes");
        }
    }

    fn judge_lateness(&mut self, write: &Obligation, took: Duration) {
        let (id, w, bound) = (write.id, write.w, DEADLINE.as_nanos() as u64);
        let began = self.operation(id).start;
        let mut announcers = self.announcers(&write.key, began);
        // What a node sends to itself is not seen.
        announcers.extend((w == 1 && announcers.is_empty()).then_some(write.coordinator));
        let due = self.last_loss_of_reach(&announcers, began, bound) + bound;
        let due = due + self.wait_for_slow_members(&announcers, began);
        let for_leases =
            self.wait_for_leases(&write.key, write.began + Duration::from_nanos(due - began));
        let due = due + for_leases.as_nanos() as u64;
        let healthy = self.in_reach(
            write.coordinator,
            &write.listed,
            began,
            due,
            Condition::Healthy,
        );
        if healthy.len() < w || took <= Duration::from_nanos(due - began) {
            // A search counts the writes that need the further time, so that they cannot grow common unseen.
            let at_first = self.in_reach(
                write.coordinator,
                &write.listed,
                began,
                began + bound,
                Condition::Healthy,
            );
            if self.late_writes.is_some() && at_first.len() >= w {
                self.note_known_issue(
                    KnownIssue::WriteWaitsForMembersOrLeases,
                    format!("write #{id} took {took:?}"),
                );
            }
            return;
        }
        let healthy = self.names(&healthy);
        let case = format!("write #{id}, w={w}, took {took:?} though {healthy:?} were healthy");
        match &mut self.late_writes {
            Some(cases) => cases.push((took, case)),
            None => panic!("{case}"),
        }
    }

    pub(super) fn names(&self, hosts: &[Host]) -> Vec<&str> {
        hosts.iter().map(|host| self.name(*host)).collect()
    }

    fn is_behind_slow_link(&self, write: &Obligation, host: Host, since: history::Time) -> bool {
        let ends = [write.coordinator, host].map(|end| self.name(end).to_owned());
        let lies_between = |fault: &Fault| match &fault.kind {
            FaultKind::SlowLink { from, to } => {
                (from.contains(&ends[0]) && to.contains(&ends[1]))
                    || (from.contains(&ends[1]) && to.contains(&ends[0]))
            }
            _ => false,
        };
        self.history
            .faults
            .iter()
            .any(|fault| fault.end >= since && lies_between(fault))
    }

    /// Those of `hosts` that were in that condition, seen from `origin`, all the time from `start` to `end`.
    pub(super) fn in_reach(
        &self,
        origin: Host,
        hosts: &[Host],
        start: history::Time,
        end: history::Time,
        condition: Condition,
    ) -> Vec<Host> {
        let coordinator = self.name(origin).to_owned();
        let counts = |(index, fault): &(usize, &Fault)| {
            fault.start <= end
                && fault.end >= start
                && (condition == Condition::Healthy || !self.is_slowness(*index))
        };
        let mut hosts = hosts.to_vec();
        for (_, fault) in self.history.faults.iter().enumerate().filter(counts) {
            match &fault.kind {
                FaultKind::Down(node) | FaultKind::Paused(node) | FaultKind::Slow(node)
                    if *node == coordinator =>
                {
                    hosts.clear()
                }
                FaultKind::Down(node)
                | FaultKind::Paused(node)
                | FaultKind::Slow(node)
                | FaultKind::SlowDisk(node)
                | FaultKind::DiskFailing(node)
                | FaultKind::DiskLost { node, .. }
                | FaultKind::Leaving(node) => hosts.retain(|host| self.name(*host) != node),
                FaultKind::Cut { from, to } | FaultKind::SlowLink { from, to } => {
                    for (_, far) in [(from, to), (to, from)]
                        .into_iter()
                        .filter(|(near, _)| near.contains(&coordinator))
                    {
                        hosts.retain(|host| {
                            *host == origin || !far.iter().any(|node| node == self.name(*host))
                        });
                    }
                }
                FaultKind::Joining(_)
                | FaultKind::Replaced(_)
                | FaultKind::WrongClock(_)
                | FaultKind::RevertedUnwitnessed(_) => {}
            }
        }
        hosts
    }
}
