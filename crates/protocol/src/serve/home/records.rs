//! What a home makes of the replicas' reports on a delta's idempotency records.

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::Time;
use crate::idempotency::{self, Holders, RecordReport, Twins};
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::timing::retries::LONGEST_SAFE_ATTEMPT;

/// The reports so far.
#[derive(Default)]
pub(super) struct RecordTally {
    /// Every node that has the records on disk.
    reporters: SmallVec<[NodeId; 3]>,
    holders: Holders,
    twins: Vec<Twins>,
}

impl RecordTally {
    /// `is_owner`: whether the replica confirmed as an owner, by the coordinator's own ring. `took`: since the write began.
    pub fn add(&mut self, from: NodeId, is_owner: bool, took: Duration, report: RecordReport) {
        if !self.reporters.contains(&from) {
            self.reporters.push(from);
            self.holders.owners += usize::from(is_owner);
            // An earlier reporter may since have lost its disk, caught up from this one, and found nothing to remember.
            let is_prompt = took <= ACKNOWLEDGEMENT_LIFE;
            self.holders.with_long_memory +=
                usize::from(is_owner && is_prompt && report.has_long_memory);
            self.twins.extend(report.twins);
        }
    }

    pub fn twins(&self) -> &[Twins] {
        &self.twins
    }

    /// Those of all the writes, including any that were reported after the clients had their answers.
    pub fn aliases(&self) -> Row {
        (self.twins.iter()).fold(Row::default(), |all, twins| all.merge(&twins.aliases))
    }

    /// The nodes that are waiting to hear whether they must deliver the records.
    pub fn reporters(&self) -> &[NodeId] {
        &self.reporters
    }

    /// Whether they need not. `asked` is when the first client did.
    ///
    /// Records with twins are delivered all the same, unless every owner has them: their aliases may be on one disk alone.
    /// So are those on fewer than `w` owners, or the write's dots would outlive more disks than its records do.
    pub fn are_safe(&self, replicas: usize, w: usize, asked: Time, now: Time) -> bool {
        let is_prompt = now - asked <= LONGEST_SAFE_ATTEMPT;
        let is_durable = self.holders.owners >= w;
        is_prompt
            && is_durable
            && (self.twins.is_empty() || self.holders.owners >= replicas)
            && idempotency::is_safe(self.holders, replicas)
    }
}
