//! What the checker found, and how much it was able to look at.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Key, OperationId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub anomalies: Vec<Anomaly>,
    pub coverage: Coverage,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.anomalies.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Anomaly {
    pub kind: AnomalyKind,
    pub key: Key,
    /// The operation that showed it, or none if the final copies did.
    pub operation: Option<OperationId>,
    pub detail: String,
}

/// That a promise was broken is certain. Between the first three the name is a best guess, since
/// all that a client sees is that something is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnomalyKind {
    /// P1: a saved write is missing at the end.
    LostWrite,
    /// P3: a saved write went missing just as a write that had not seen it removed something.
    ReplacedUnseen,
    /// P3: a read that was not degraded lacked a write that it had to reflect.
    StaleRead,
    /// P4: something removed, or an ancestor of it, was shown again.
    Revived,
    /// An item went, or a deadline was set, before its time.
    ExpiredEarly,
    /// An item went with a deadline that had passed before it was added.
    ExpiredLateWrite,
    /// A read that was not degraded showed an item past its deadline, though every clock was right.
    OutlivedDeadline,
    /// More was shown than was ever added.
    CountedTwice,
    /// A quantity between two that were possible, as when half of a set has applied.
    Miscounted,
    /// Something was shown that no write could have put there.
    NeverWritten,
    /// A field shows neither the sum nor the latest value that its listing calls for.
    WrongValueShown,
    /// A page of an object has no version, though more follow.
    EmptyPage,
    /// P2: a write was refused although W nodes were reachable, or a sound request was rejected.
    WronglyRefused,
    /// A strict read gave a degraded answer.
    StrictButDegraded,
    /// P5: owners differ at the end.
    Diverged,
    /// The history contradicts itself, so the recorder is at fault.
    BadRecord,
}

/// A run in which everything timed out would pass. These counts show whether a pass means much.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub keys: u64,
    pub saved_writes: u64,
    /// Refused or unanswered.
    pub unconfirmed_writes: u64,
    /// Saved writes that P1 stopped covering, because too many disks were lost.
    pub excused_writes: u64,
    /// Writes sent more than once that had to count once, and those that were allowed to stay doubled.
    pub retries_held_to_once: u64,
    pub retries_excused: u64,
    pub fresh_reads: u64,
    pub degraded_reads: u64,
    pub failed_reads: u64,
    /// Quantities compared with their bounds, and those for which only one answer was right.
    pub quantities: u64,
    pub exact_quantities: u64,
    pub final_copies: u64,
    /// Items that a read lacked, and that only an expiry can have taken.
    #[serde(default)]
    pub expired_items: u64,
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            kind, key, detail, ..
        } = self;
        match self.operation {
            Some(id) => write!(f, "{kind:?} on {key}, operation {id}: {detail}"),
            None => write!(f, "{kind:?} on {key}, at the end: {detail}"),
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const LISTED: usize = 20;
        for anomaly in self.anomalies.iter().take(LISTED) {
            writeln!(f, "{anomaly}")?;
        }
        if self.anomalies.len() > LISTED {
            for alike in self.anomalies.chunk_by(|a, b| a.kind == b.kind) {
                writeln!(f, "in all, {:?}: {}", alike[0].kind, alike.len())?;
            }
        }
        let c = &self.coverage;
        writeln!(f, "anomalies: {}", self.anomalies.len())?;
        writeln!(
            f,
            "writes: {} saved, {} unconfirmed, {} excused by lost disks",
            c.saved_writes, c.unconfirmed_writes, c.excused_writes
        )?;
        writeln!(
            f,
            "retried writes: {} held to counting once, {} allowed to stay doubled",
            c.retries_held_to_once, c.retries_excused
        )?;
        writeln!(
            f,
            "reads: {} fresh, {} degraded, {} failed",
            c.fresh_reads, c.degraded_reads, c.failed_reads
        )?;
        write!(
            f,
            "quantities checked: {}, of which {} exactly; final copies: {}, of {} keys",
            c.quantities, c.exact_quantities, c.final_copies, c.keys
        )
    }
}
