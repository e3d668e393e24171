//! The open bugs that the simulator can tell from any other broken promise.
//!
//! The contract excuses none of them, so each fails a story. Random search counts them by name instead, and goes on to
//! look for other bugs. When one is fixed, delete it here, and the search fails on it too.

use std::collections::BTreeMap;
use std::fmt;

use super::Cluster;

/// Each is an entry of `docs/known-issues.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KnownIssue {
    MissedUntilLinkIsMeasured,
    StaleUntilRevertIsNoticed,
    RefusedAsRevertIsNoticed,
    WriteInSnapshotIsMadeAgain,
    WriteWaitsForMembersOrLeases,
}

/// The first case of each that a run has met.
pub type KnownIssues = BTreeMap<KnownIssue, String>;

impl fmt::Display for KnownIssue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::MissedUntilLinkIsMeasured => "a read misses a degraded write beyond a link that has just become too slow to tell from a cut",
            Self::StaleUntilRevertIsNoticed => {
                "a read is stale until a reverted node hears from its witness"
            }
            Self::RefusedAsRevertIsNoticed => {
                "a reverted node refuses the writes that it has begun"
            }
            Self::WriteInSnapshotIsMadeAgain => {
                "a write that is under way in a snapshot is made again"
            }
            Self::WriteWaitsForMembersOrLeases => "a write takes over 2 s while a further member fails or is slow, or a lease runs out",
        })
    }
}

impl Cluster {
    pub(crate) fn note_known_issue(&mut self, issue: KnownIssue, case: String) {
        trace!(self, "KNOWN ISSUE: {issue}: {case}");
        self.known_issues.entry(issue).or_insert(case);
    }
}
