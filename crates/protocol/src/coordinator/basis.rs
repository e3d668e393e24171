//! The read that an edit was worked out from, kept in case the edit's home has something newer.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;

use crate::serve::{Reading, Untaken};
use crate::timing::serve::LATE_WORK;

/// Comes with the answer to a read that is [for an edit](crate::Read::is_for_edit).
#[derive(Clone)]
pub struct Basis(pub(super) Arc<Finished>);

pub(super) struct Finished {
    pub reading: Reading,
    /// What it found, before anything was hidden.
    pub stored: Arc<Row>,
    pub was_degraded: bool,
    /// The offers that the edit has had to give up so far.
    pub untaken: Vec<Untaken>,
}

/// Has a write take its turn among those to its key that reach this data center.
///
/// If another has come since the read, nothing is written, and the reply is that of a read which includes it. The key is then
/// held for a moment: send the write that follows from that reply, with the same `job`. One with no changes only ends the turn.
/// After [`Unavailable`](crate::Refusal::Unavailable) nothing is written either: read again.
#[derive(Debug, Clone)]
pub struct InTurn {
    /// Random.
    pub job: u64,
    /// How often the job has had such a reply.
    pub times_overtaken: u8,
    pub basis: Basis,
}

impl InTurn {
    /// A write that says it has been overtaken so often is merged as it is, out of turn. A change of keepers allows a few more.
    pub const MOST_HOLDS: u8 = 3;
    /// How long the last of those holds lasts.
    pub const LONGEST_HOLD: Duration = LATE_WORK.saturating_mul(Self::MOST_HOLDS as u32);
    /// One that must keep its turn is worked out so often at most.
    const MOST_TRIES: u8 = 12;

    /// The `times_overtaken` for a write that would be wrong out of turn. `None` once it should give up.
    pub fn insisting(times_overtaken: u8) -> Option<u8> {
        (times_overtaken < Self::MOST_TRIES).then_some(times_overtaken.min(Self::MOST_HOLDS - 1))
    }
}

impl fmt::Debug for Basis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Basis").finish_non_exhaustive()
    }
}
