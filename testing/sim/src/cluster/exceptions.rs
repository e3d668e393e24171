//! The three conditions under which the contract lets a read that is not degraded be stale.
//!
//! Only the simulator can see whether one of them held. It excuses an operation only then, and still holds it to the
//! promises of a degraded one.
//!
//! - *Nodes wrongly declared dead.* A quorum of a key's owners were replaced or removed, and run on together unaware. A read
//!   is excused only if most of the cluster is as unaware.
//! - *Memory snapshots.* An owner was reverted while every peer that could have told it so was out of reach. The
//!   excuse ends with the first message from such a peer, whether or not the node understands it.
//! - *A clock that did not run.* An owner was reverted together with its clock, it is its data center's only machine, and the read could use a lease. The excuse
//!   ends in the same way, or when any lease in the snapshot has run out.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cartwheel_checker::{self as history, Fault, FaultKind, OperationId};
use cartwheel_protocol::Time;
use cartwheel_ring::Key;

use super::availability::Condition;
use super::{Cluster, Host, Revert, Standing};

/// How long a node that wakes waits for its peers, on the slowest clock.
const WAKE_CHECK: history::Time = 310 * (history::SECOND / 1000);

/// And how long its reads wait for the other owners of its partitions.
const READS_PATIENCE: history::Time = 9300 * (history::SECOND / 1000);

/// The time from a machine's revert until its node found out, was told or stopped.
pub(super) struct Unawareness {
    host: Host,
    /// The running members that had heard from the node since the snapshot, and that it would wait for.
    witnesses: Vec<Host>,
    /// Those of them that own a partition together with it, and that were in its reach at the snapshot.
    fellows: Vec<Host>,
    /// All the processes that had heard from the node since the snapshot, and that still run.
    informants: Vec<Host>,
    reverted_at: Time,
    revert: Revert,
    /// The node's count of reverts in the snapshot.
    reverts_known: u64,
    start: history::Time,
    end: history::Time,
}

impl Cluster {
    pub(super) fn note_heard(&mut self, host: Host, from: Host, sent: Time) {
        let process = self.machines[host].process.as_mut().expect("it is running");
        let latest = process.heard.entry(from).or_default();
        *latest = sent.max(*latest);
        let is_told = |it: &Unawareness| it.informants.contains(&from) && sent > it.reverted_at;
        if self
            .unawarenesses
            .iter()
            .any(|it| it.is_open_at(host) && is_told(it))
        {
            self.end_unawareness(host);
        }
    }

    /// What a process has heard is lost with it.
    pub(super) fn forget_informant(&mut self, host: Host) {
        self.unawarenesses
            .iter_mut()
            .for_each(|it| it.informants.retain(|informant| *informant != host));
    }

    /// `host` has just been put back to a snapshot that was taken at `snapshot`.
    pub(super) fn begin_unawareness(&mut self, host: Host, snapshot: Time, revert: Revert) {
        let node = self.node(host).expect("it is running");
        let has_heard = |peer: &Host| {
            let process = self.machines[*peer].process.as_ref();
            process.is_some_and(|it| it.heard.get(&host).is_some_and(|sent| *sent > snapshot))
        };
        let informants: Vec<Host> = self.hosts().filter(has_heard).collect();
        let is_witness = |peer: &Host| {
            let machine = &self.machines[*peer];
            let listed = node.members().get(machine.member.id());
            listed.is_some_and(|it| it.peer_addr == machine.member.peer_addr && !it.phase.is_gone())
        };
        let witnesses: Vec<Host> = informants.iter().copied().filter(is_witness).collect();
        let is_fellow = |peer: &Host| {
            let id = self.machines[*peer].member.id();
            let mut owners = self
                .layout
                .all_partitions()
                .map(|it| node.ring().owners(it));
            node.is_reachable(id) && owners.any(|it| it.contains(&id) && it.contains(&node.id()))
        };
        let fellows = witnesses.iter().copied().filter(is_fellow).collect();
        let reverts_known = node.counters().reverts;
        let start = self.stamp();
        self.unawarenesses.push(Unawareness {
            host,
            witnesses,
            fellows,
            informants,
            reverted_at: self.now,
            revert,
            reverts_known,
            start,
            end: history::Time::MAX,
        });
    }

    pub(super) fn note_reverts_found(&mut self, host: Host, reverts: u64) {
        if self
            .unawarenesses
            .iter()
            .any(|it| it.is_open_at(host) && it.reverts_known < reverts)
        {
            self.end_unawareness(host);
        }
    }

    pub(super) fn end_unawareness(&mut self, host: Host) {
        let now = self.stamp;
        self.unawarenesses
            .iter_mut()
            .filter(|it| it.is_open_at(host))
            .for_each(|it| it.end = now);
    }

    /// From the first revert of `host` at or after `since`, until its node found out, was told or stopped.
    pub(super) fn time_unaware(
        &self,
        host: Host,
        since: history::Time,
    ) -> Option<RangeInclusive<history::Time>> {
        let mut all = self.unawarenesses.iter();
        all.find(|it| it.host == host && it.start >= since)
            .map(|it| since..=it.end)
    }

    /// Whether an operation that `coordinator` is answering now met one of the conditions.
    pub(super) fn is_excused(&self, id: OperationId, coordinator: Host, key: &Key) -> bool {
        let operation = self.operation(id);
        match &operation.request {
            history::Request::Write(write) => {
                self.is_in_ousted_quorum(coordinator, key, write.w.into())
            }
            history::Request::Read(read) => {
                let owners = self.listed_owners(coordinator, key);
                let mut unaware = self.unwitnessed().filter(|it| it.end >= operation.start);
                (self.is_in_ousted_quorum(coordinator, key, read.r.into())
                    && self.may_reach_most_unawares(coordinator))
                    || unaware.any(|it| owners.contains(&it.host))
            }
        }
    }

    /// For the checker, which must know that a node may have caught up from one of these.
    pub(super) fn unwitnessed_reverts(&self) -> impl Iterator<Item = Fault> {
        self.unwitnessed().map(|it| Fault {
            start: it.start,
            end: it.end,
            kind: FaultKind::RevertedUnwitnessed(self.name(it.host).into()),
        })
    }

    fn unwitnessed(&self) -> impl Iterator<Item = &Unawareness> {
        self.unawarenesses
            .iter()
            .filter(|it| it.revert == Revert::ClockRunsOn)
            .filter(|it| {
                let has_none = |peers: &[Host], patience, condition| {
                    self.in_reach(it.host, peers, it.start, it.start + patience, condition)
                        .is_empty()
                };
                has_none(&it.witnesses, WAKE_CHECK, Condition::Healthy)
                    && has_none(&it.fellows, READS_PATIENCE, Condition::Reachable)
            })
    }

    /// Whether `coordinator` and a `quorum` of the owners in its list, and at least two, have all been replaced or
    /// removed, and none has heard. They get the same messages as members would whose peers had died.
    fn is_in_ousted_quorum(&self, coordinator: Host, key: &Key, quorum: usize) -> bool {
        let is_ousted_unawares = |host: Host| {
            matches!(self.standing(host), Standing::Replaced | Standing::Returned)
                && self
                    .node(host)
                    .is_some_and(|node| node.departure().is_none() && node.rival().is_none())
        };
        let ousted_owners = || {
            self.listed_owners(coordinator, key)
                .into_iter()
                .filter(|it| is_ousted_unawares(*it))
        };
        is_ousted_unawares(coordinator) && ousted_owners().count() >= quorum.max(2)
    }

    /// Whether most of the members in `coordinator`'s list, with each data center weighed alike, still take it for a member.
    fn may_reach_most_unawares(&self, coordinator: Host) -> bool {
        let node = self.node(coordinator).expect("it is running");
        let mut shares = BTreeMap::<&str, (f64, f64)>::new();
        for (_, member) in node.members().present() {
            let host = self.addresses.get(&member.peer_addr);
            let is_unaware = host.and_then(|host| self.node(*host)).is_some_and(|peer| {
                let listed = peer.members().get(node.id());
                listed == node.members().get(node.id())
            });
            let (unaware, all) = shares.entry(&member.dc).or_default();
            (*unaware, *all) = (*unaware + f64::from(is_unaware), *all + 1.0);
        }
        let unaware: f64 = shares.values().map(|(unaware, all)| unaware / all).sum();
        2.0 * unaware > shares.len() as f64
    }

    /// The machines at the addresses that `coordinator` has for a key's owners.
    pub(super) fn listed_owners(&self, coordinator: Host, key: &Key) -> Vec<Host> {
        let Some(node) = self.node(coordinator) else {
            return Vec::new();
        };
        let owners = node.ring().owners(self.layout.partition_of(key));
        owners
            .iter()
            .filter_map(|id| self.addresses.get(&node.members().get(*id)?.peer_addr))
            .copied()
            .collect()
    }
}

impl Unawareness {
    fn is_open_at(&self, host: Host) -> bool {
        self.host == host && self.end == history::Time::MAX
    }
}
