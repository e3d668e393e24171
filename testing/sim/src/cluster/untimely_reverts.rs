//! The known issues of a machine that is reverted at any moment: unseen, in mid-request, and beside other faults.
//!
//! The contract excuses such a node only if it has no witness, which `exceptions` judges. Whatever else goes wrong is a bug.
//! Three bugs are known, and each is recognised here by its own signs. All other promises are checked as in any run.

use std::ops::RangeInclusive;

use cartwheel_checker::{
    self as history, Fault, FaultKind, History, Operation, OperationId, Outcome, Verdict, check,
};
use cartwheel_ring::Key;

use super::verdict::degrade;
use super::{Cluster, Host, KnownIssue};

#[derive(Default)]
pub(super) struct UntimelyReverts {
    reverts: Vec<UntimelyRevert>,
    /// The reads whose coordinator, or one of whose key's owners, had been reverted and did not know yet.
    misled_reads: Vec<OperationId>,
    refused_writes: Vec<OperationId>,
}

impl UntimelyReverts {
    pub fn is_empty(&self) -> bool {
        self.reverts.is_empty()
    }

    pub fn has_misled(&self, read: OperationId) -> bool {
        self.misled_reads.contains(&read)
    }
}

struct UntimelyRevert {
    host: Host,
    at: history::Time,
    /// The requests that were under way in the snapshot.
    replayed: Vec<usize>,
}

impl Cluster {
    /// `host` is about to be put back to what it is in `past`. After any other revert, these issues fail the run.
    pub fn expect_untimely_revert(&mut self, host: Host, past: &Self) {
        self.untimely_reverts.reverts.push(UntimelyRevert {
            host,
            at: self.stamp,
            replayed: past.under_way_at(host),
        });
    }

    pub(super) fn note_if_misled(&mut self, read: OperationId, reader: Host, key: &Key) {
        let takes_part = |host| host == reader || self.listed_owners(reader, key).contains(&host);
        let start = self.operation(read).start;
        if self
            .times_unaware()
            .any(|(host, time)| *time.end() >= start && takes_part(host))
        {
            self.untimely_reverts.misled_reads.push(read);
        }
    }

    /// Whether a write that was wrongly refused was under way as its coordinator found that it had been reverted.
    pub(super) fn blames_revert_for_refusal(
        &mut self,
        id: OperationId,
        coordinator: Host,
        reverts_found: u64,
    ) -> bool {
        let is_to_blame = self.times_unaware().any(|(host, _)| host == coordinator)
            && self
                .node(coordinator)
                .is_some_and(|node| node.counters().reverts > reverts_found);
        if is_to_blame {
            self.untimely_reverts.refused_writes.push(id);
            self.note_known_issue(
                KnownIssue::RefusedAsRevertIsNoticed,
                format!("write #{id} had W nodes in reach"),
            );
        }
        is_to_blame
    }

    /// The history checker's verdict, less what goes away when the history is told of a known issue.
    pub(super) fn check_blaming_reverts(&mut self) -> Verdict {
        let mut verdict = check(&self.history_to_check());
        if verdict.passed() {
            return verdict;
        }
        let mut history = self.history_to_check().into_owned();
        for (issue, tell) in [
            (
                KnownIssue::WriteInSnapshotIsMadeAgain,
                Self::add_replays as fn(&Self, &mut History),
            ),
            (KnownIssue::StaleUntilRevertIsNoticed, Self::add_unawareness),
            (KnownIssue::RefusedAsRevertIsNoticed, Self::drop_refusals),
        ] {
            tell(self, &mut history);
            let before = std::mem::replace(&mut verdict, check(&history));
            let is_gone = |old: &&history::Anomaly| {
                !(verdict.anomalies.iter())
                    .any(|it| (&it.key, it.operation) == (&old.key, old.operation))
            };
            if let Some(explained) = before.anomalies.iter().find(is_gone) {
                self.note_known_issue(issue, explained.to_string());
            }
        }
        verdict
    }

    /// As if each write in a snapshot had been sent again at the revert, and not answered.
    fn add_replays(&self, history: &mut History) {
        for revert in &self.untimely_reverts.reverts {
            for first in revert
                .replayed
                .iter()
                .map(|id| &self.history.operations[*id])
            {
                history.operations.push(Operation {
                    id: history.operations.len() as OperationId,
                    start: revert.at,
                    end: revert.at + 1,
                    outcome: Outcome::Unanswered,
                    reported: None,
                    ..first.clone()
                });
            }
        }
    }

    /// As if the clients of the refused writes had gone.
    fn drop_refusals(&self, history: &mut History) {
        for write in &self.untimely_reverts.refused_writes {
            history.operations[*write as usize].outcome = Outcome::Unanswered;
        }
    }

    /// As if no node had had a witness until it found out.
    fn add_unawareness(&self, history: &mut History) {
        for read in &self.untimely_reverts.misled_reads {
            degrade(&mut history.operations[*read as usize]);
        }
        history
            .faults
            .extend(self.times_unaware().map(|(host, time)| Fault {
                start: *time.start(),
                end: *time.end(),
                kind: FaultKind::RevertedUnwitnessed(self.name(host).into()),
            }));
    }

    fn times_unaware(&self) -> impl Iterator<Item = (Host, RangeInclusive<history::Time>)> {
        let reverts = self.untimely_reverts.reverts.iter();
        reverts.filter_map(|it| Some((it.host, self.time_unaware(it.host, it.at)?)))
    }
}
