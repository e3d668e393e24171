//! P3 for degraded writes, judged from what the simulator knows and no client can: where the copies are.
//!
//! A read that is not degraded must reflect a degraded write that has a **copy in its reach**. A copy is on one of the W
//! nodes that saved the write. It is in reach if its node and the read's coordinator list each other, both run, and nothing
//! is cut between them. Other links do not matter, and nor does slowness. The one allowance is [`NEWS`].

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_checker::{self as history, FaultKind, NEWS_OF_A_WRITE as NEWS, OperationId};
use cartwheel_protocol::{Saved, Time};
use cartwheel_ring::Key;
use foldhash::HashMap;

use super::availability::Condition;
use super::{Cluster, Host, KnownIssue, Standing};

#[derive(Default)]
pub(super) struct DegradedWrites(HashMap<OperationId, DegradedWrite>);

struct DegradedWrite {
    id: OperationId,
    token: Row,
    w: usize,
    /// The disks that had it when it was answered. Which W of them were counted is not known.
    disks: Vec<Host>,
}

impl Cluster {
    pub(super) fn note_saved(&mut self, id: OperationId, key: &Key, saved: &Saved) {
        let history::Request::Write(write) = &self.operation(id).request else {
            panic!("read #{id} was answered as saved");
        };
        if self.shape.audit && saved.degraded {
            let write = DegradedWrite {
                id,
                token: saved.token.clone(),
                w: write.w.into(),
                disks: self.disks_with(key, &saved.token),
            };
            self.degraded_writes.0.insert(id, write);
        }
    }

    /// A read that `reader` is answering now is not degraded, and lacks a saved write. Panics unless that is out of reach,
    /// or this is a known issue.
    pub(super) fn judge_miss(
        &mut self,
        read: OperationId,
        reader: Host,
        key: &Key,
        missed: OperationId,
    ) {
        let mut case = format!("read #{read} is not degraded, yet lacks write #{missed}");

        if let Some(write) = self.degraded_writes.0.get(&missed) {
            if !self.binds(write, read) || !self.is_in_reach(write, read, reader, key, |_| true) {
                return;
            }
            case += &format!(
                ", which was saved on {:?} and is in {}'s reach",
                self.names(&write.disks),
                self.name(reader)
            );
            let is_unmeasured = |holder, round_trips, id| {
                let since = self.operation(id).start.saturating_sub(NEWS);
                let since = Time::default() + Duration::from_nanos(since);
                (self.links).is_unmeasured([reader, holder], round_trips, since, self.now)
            };
            // Only a write of the first round trip may be missed. Its news may have to open a session.
            let is_measured =
                |it: &Host| !(is_unmeasured(*it, 1, write.id) && is_unmeasured(*it, 3, read));
            if !self.is_in_reach(write, read, reader, key, is_measured) {
                self.clients.excused.push(read);
                return self.note_known_issue(KnownIssue::MissedUntilLinkIsMeasured, case);
            }
        }
        assert!(self.untimely_reverts.has_misled(read), "{case}");
        self.note_known_issue(KnownIssue::StaleUntilRevertIsNoticed, case);
    }

    /// A degraded write counts as one at the cluster's W, if it was saved on as many nodes.
    fn binds(&self, write: &DegradedWrite, read: OperationId) -> bool {
        let meets = |r: u8| usize::from(r) + self.shape.w > self.layout.replicas();
        write.w >= self.shape.w
            && matches!(&self.operation(read).request, history::Request::Read(read) if meets(read.r))
    }

    fn is_in_reach(
        &self,
        write: &DegradedWrite,
        read: OperationId,
        reader: Host,
        key: &Key,
        may_count: impl Fn(&Host) -> bool,
    ) -> bool {
        let holders = self.disks_with(key, &write.token);
        let mut reached = self.reached_by(read, reader, &holders);
        reached.retain(may_count);
        let out_of_reach = write.disks.iter().filter(|it| !reached.contains(it));
        // A node that lets a copy go has handed it to others, which take its place.
        let is_handed_on = || {
            let began = self.operation(write.id).start;
            let mut faults = self.history.faults.iter().filter(|it| it.end >= began);
            !holders.is_empty()
                && reached == holders
                && !faults.any(|it| matches!(it.kind, FaultKind::DiskLost { .. }))
        };
        // With fewer disks than W, a copy had been lost or let go before the answer.
        out_of_reach.count() < write.w.min(write.disks.len()) || is_handed_on()
    }

    /// Those of `hosts` that were in a read's reach throughout, and had been for long enough.
    fn reached_by(&self, read: OperationId, reader: Host, hosts: &[Host]) -> Vec<Host> {
        let since = self.operation(read).start.saturating_sub(NEWS);
        let lists = |host: Host, other: Host| {
            let member = &self.machines[other].member;
            let listed = self
                .node(host)
                .and_then(|node| node.members().get(member.id()));
            matches!(self.standing(other), Standing::Member | Standing::Rejoined)
                && listed.is_some_and(|it| it.peer_addr == member.peer_addr && !it.phase.is_gone())
        };
        let has_just_slowed = |host: Host| {
            let name = self.name(host).to_owned();
            let mut recent = self.history.faults.iter().filter(|it| it.start >= since);
            recent.any(|it| matches!(&it.kind, FaultKind::SlowLink { from, to } if !to.is_empty() && (from.contains(&name) || to.contains(&name))))
        };
        let mut reached = self.in_reach(reader, hosts, since, self.stamp, Condition::Reachable);
        reached
            .retain(|host| lists(reader, *host) && lists(*host, reader) && !has_just_slowed(*host));
        reached
    }

    fn disks_with(&self, key: &Key, token: &Row) -> Vec<Host> {
        self.hosts()
            .filter(|host| self.stored(*host, key).covers(token))
            .collect()
    }
}
