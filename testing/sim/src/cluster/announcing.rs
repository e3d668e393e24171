//! Where the bound on a write's time collides with a right answer.
//!
//! A short write is saved only when its nodes have told every member, or found it silent. Finding that takes nearly all of
//! the two seconds. So they count afresh from each moment in them at which a further member goes out of reach of such a node.
//!
//! A member that is only slow is in reach, so it must be told. A write that has waited for one may also take that wait, up to
//! [`ROUND_TRIPS`] of their true round trips.

use std::collections::BTreeMap;

use cartwheel_checker::{Fault, FaultKind, SECOND, Time};
use cartwheel_ring::Key;
use foldhash::HashMap;

use super::{Cluster, Host};

/// A handshake, an earlier announcement that is under way, this one, and one for a lost packet.
const ROUND_TRIPS: u64 = 4;

#[derive(Default)]
pub(super) struct Announcers {
    /// For each key, when each node last sent or was sent a short write of it.
    by_key: HashMap<Key, BTreeMap<Host, Time>>,
    /// By node and member, oldest first.
    waits: BTreeMap<[Host; 2], Vec<Wait>>,
    /// By sender and receiver: when the last packet that has been handled was sent, and how long it took.
    trips: HashMap<[Host; 2], (Time, Time)>,
}

/// A node was seen to wait for a member, at each tick of a stretch of time.
struct Wait {
    until: Time,
    longest_round_trip: Time,
}

impl Cluster {
    pub(super) fn note_announcers(&mut self, key: &Key, hosts: [Host; 2]) {
        let now = self.stamp();
        let announcers = self.announcers.by_key.entry(key.clone()).or_default();
        announcers.extend(hosts.map(|host| (host, now)));
    }

    /// The nodes that have had to announce a write of this key since then.
    pub(super) fn announcers(&self, key: &Key, since: Time) -> Vec<Host> {
        let all = self.announcers.by_key.get(key).into_iter().flatten();
        all.filter(|(_, at)| **at >= since)
            .map(|(host, _)| *host)
            .collect()
    }

    /// From when a write's `bound` counts.
    pub(super) fn last_loss_of_reach(&self, announcers: &[Host], began: Time, bound: Time) -> Time {
        let faults = &self.history.faults;
        let is_further = |fault: &Fault| {
            let earlier = || {
                faults
                    .iter()
                    .filter(|it| it.start < fault.start && it.end >= fault.start)
            };
            let mut pairs = announcers
                .iter()
                .flat_map(|it| self.hosts().map(|member| [*it, member]));
            pairs.any(|pair| self.parts(fault, pair) && !earlier().any(|it| self.parts(it, pair)))
        };
        faults.iter().fold(began, |since, fault| {
            match (since..=since + bound).contains(&fault.start) && is_further(fault) {
                true => fault.start,
                false => since,
            }
        })
    }

    pub(super) fn note_trip(&mut self, from: Host, to: Host, sent: cartwheel_protocol::Time) {
        if !self.shape.audit {
            return;
        }
        let trip = (sent.as_micros() * 1000, (self.now - sent).as_nanos() as u64);
        self.announcers.trips.insert([from, to], trip);
    }

    pub(super) fn note_awaited_members(&mut self, host: Host) {
        let members = self.node(host).filter(|_| !self.slow_faults.is_empty());
        let now = self.now.as_micros() * 1000;
        for id in Vec::from_iter(members.into_iter().flat_map(|it| it.awaited_members())) {
            for member in self
                .hosts()
                .filter(|it| self.machines[*it].member.id() == id)
            {
                let one_way = |[from, to]: [Host; 2]| {
                    let last = self
                        .announcers
                        .trips
                        .get(&[from, to])
                        .map_or(0, |(_, took)| *took);
                    last.max(self.links.delay(from, to, self.now).as_nanos() as u64)
                };
                let round_trip = one_way([host, member]) + one_way([member, host]);
                let waits = self.announcers.waits.entry([host, member]).or_default();
                let so_far = waits.pop_if(|it| now - it.until < SECOND / 4);
                waits.push(Wait {
                    until: now,
                    longest_round_trip: round_trip
                        .max(so_far.map_or(0, |it| it.longest_round_trip)),
                });
            }
        }
    }

    /// How much of the time since a write `began` is the fault of slow members that its nodes had to tell.
    pub(super) fn wait_for_slow_members(&self, announcers: &[Host], began: Time) -> Time {
        let mut longest = 0;
        for (&pair @ [node, member], waits) in &self.announcers.waits {
            // A link that has carried nothing since it was slow must still be taken to be.
            let since = [pair, [member, node]]
                .iter()
                .filter_map(|it| self.announcers.trips.get(it))
                .fold(began, |since, (sent, _)| since.min(*sent));
            for wait in waits
                .iter()
                .filter(|it| it.until > began && announcers.contains(&node))
            {
                let mut faults = self.history.faults.iter();
                if faults
                    .any(|it| it.start <= wait.until && it.end >= since && self.slows(it, pair))
                {
                    longest = longest
                        .max((wait.until - began).min(ROUND_TRIPS * wait.longest_round_trip));
                }
            }
        }
        longest
    }

    fn slows(&self, fault: &Fault, pair @ [_, member]: [Host; 2]) -> bool {
        match &fault.kind {
            FaultKind::Slow(name) => name == self.name(member),
            FaultKind::SlowLink { from, to } => self.lies_between(from, to, pair),
            _ => false,
        }
    }

    fn lies_between(&self, from: &[String], to: &[String], [one, other]: [Host; 2]) -> bool {
        let has = |side: &[String], host| side.iter().any(|it| it == self.name(host));
        (has(from, one) && has(to, other)) || (has(from, other) && has(to, one))
    }

    /// Whether a fault keeps a member from acknowledging what a node tells it.
    fn parts(&self, fault: &Fault, [node, member]: [Host; 2]) -> bool {
        match &fault.kind {
            _ if node == member => false,
            FaultKind::Down(name) | FaultKind::Paused(name) => name == self.name(member),
            FaultKind::Cut { from, to } => self.lies_between(from, to, [node, member]),
            _ => false,
        }
    }
}
