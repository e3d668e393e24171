//! What a coordinator does when a read finds a cart that has, or has had, a deadline.

use std::sync::Arc;

use cartwheel_causal::{Allocation, Change, Context, Plan, Row, Timestamp};

use super::deadline::{EXPIRED, covered, has_expired};
use super::{Clocks, DEADLINE, Deadline, Evidence, Witnesses};

/// Clocks that are further apart than this many milliseconds differ by more than a reply's journey.
const DISAGREEMENT: u64 = 1000;

/// All that a read has found out.
pub(crate) struct Findings<'a> {
    /// The merge of the copies.
    pub row: &'a Row,
    /// The copies, if they differ.
    pub copies: &'a [Row],
    pub owners: usize,
    pub is_degraded: bool,
    /// Enough owners have voted that the read has seen every saved write.
    pub is_majority: bool,
    /// Some owner that has not voted may answer later reads alone, under a lease.
    pub missed_a_holder: bool,
    pub evidence: Evidence,
    pub witnesses: &'a Witnesses,
    pub own_clock: Timestamp,
    /// The time that two clocks were known to have reached before the read began.
    pub agreed_before: Timestamp,
    /// No client is waiting for the answer.
    pub is_sweep: bool,
}

/// What the coordinator is to do.
pub(crate) enum Verdict {
    Show,
    /// From a majority of the owners, with their clocks and notes.
    ReadAgain,
    SaveFirst(Ending),
}

/// A write that must be saved before a read is answered.
pub(crate) struct Ending {
    pub context: Context,
    pub changes: Vec<Change>,
    /// What the read then shows.
    pub row: Arc<Row>,
    /// Whether it is an expiry, and then whether any line outlives that.
    pub survivors: Option<bool>,
}

pub(crate) fn judge(findings: &Findings) -> Verdict {
    let Findings { row, own_clock, .. } = *findings;
    let (deadline, clocks) = (
        Deadline::of(row),
        findings.witnesses.clocks(findings.owners),
    );
    // A degraded read may have missed the write that moved the deadline.
    let has_notes = findings.evidence == Evidence::ClocksAndNotes;
    if findings.is_degraded || (has_notes && clocks.is_none()) {
        return Verdict::Show;
    }
    let now = clocks.map_or(own_clock, |clocks| clocks.earliest);
    match deadline {
        Some(Deadline::At(time)) if time < now => {
            // A fast clock may have replied before the deadline, and so before the last write that could move it. Only
            // a read that began after the deadline is sure to have seen that write.
            if !findings.is_majority || time >= findings.agreed_before {
                return Verdict::ReadAgain;
            }
            let ending = expire(findings, time);
            if ending.survivors == Some(true) && !has_notes {
                return Verdict::ReadAgain;
            }
            Verdict::SaveFirst(ending)
        }
        // One owner's copy may have an expiry that is not saved.
        _ if !findings.is_majority
            && (has_expired(row) || (deadline.is_some() && is_emptied(row))) =>
        {
            Verdict::ReadAgain
        }
        _ if !findings.is_majority => Verdict::Show,
        Some(_) if is_emptied(row) => Verdict::SaveFirst(Ending::of(
            row,
            Context::of(row),
            vec![Change::Remove {
                field: DEADLINE.into(),
            }],
        )),
        Some(Deadline::After(_)) if let Some(clocks) = clocks.filter(|_| findings.is_sweep) => {
            Verdict::SaveFirst(start_counting(row, clocks))
        }
        _ if has_unsaved_expiry(findings) => {
            Verdict::SaveFirst(Ending::of(row, Context::of(&row.dead()), Vec::new()))
        }
        _ => Verdict::Show,
    }
}

/// Whether a read that has its quorum should hear one more owner: to outvote a wrong clock, or to settle whether a
/// line came in time.
pub(crate) fn wants_another_witness(
    row: &Row,
    evidence: Evidence,
    witnesses: &Witnesses,
    owners: usize,
) -> bool {
    let Some(clocks) = witnesses.clocks(owners) else {
        return true;
    };
    if clocks.latest.0 - clocks.earliest.0 > DISAGREEMENT {
        return true;
    }
    match Deadline::of(row) {
        Some(Deadline::At(time))
            if evidence == Evidence::ClocksAndNotes && time < clocks.earliest =>
        {
            has_lines(&row.merge(&came_in_time(row, time, witnesses, owners)))
        }
        _ => false,
    }
}

impl Ending {
    fn of(row: &Row, context: Context, changes: Vec<Change>) -> Self {
        let delta = Plan::of(changes.clone()).delta(Some(&context), &Allocation::default());
        Self {
            context,
            changes,
            row: Arc::new(row.merge(&delta)),
            survivors: None,
        }
    }
}

/// Ends the deadline, and every dot that is known to have come before it.
fn expire(findings: &Findings, deadline: Timestamp) -> Ending {
    let row = findings.row;
    let mut dead =
        came_in_time(row, deadline, findings.witnesses, findings.owners).merge(&row.dead());
    let has_survivors = has_lines(&row.merge(&dead));
    if !has_survivors {
        // What was superseded still has the name of its field.
        dead = dead.merge(&row.ended());
    }
    let deadlines: Vec<_> = row
        .only_fields([DEADLINE].into_iter())
        .live_spans()
        .collect();
    let context = Context::of(&dead.without(&Row::killing(deadlines.iter().copied())));
    let mark = Change::Lower {
        field: EXPIRED.into(),
        quantity: 0,
        seen: deadlines,
    };
    Ending {
        survivors: Some(has_survivors),
        ..Ending::of(row, context, vec![mark])
    }
}

/// As dead dots.
fn came_in_time(row: &Row, deadline: Timestamp, witnesses: &Witnesses, owners: usize) -> Row {
    covered(row).merge(&witnesses.noted_by(deadline, owners))
}

fn has_lines(row: &Row) -> bool {
    row.lines().any(|line| line.field != DEADLINE)
}

/// Whether only the deadline is left, by removals that did not see it. Lines that its writer saw may instead be on
/// their way.
fn is_emptied(row: &Row) -> bool {
    !has_lines(row) && covered(row).without(row).is_empty()
}

/// Whether an expiry may be on too few owners for the next read to see it.
fn has_unsaved_expiry(
    Findings {
        row,
        copies,
        missed_a_holder,
        ..
    }: &Findings,
) -> bool {
    has_expired(row) && (*missed_a_holder || copies.iter().any(|copy| !copy.covers(&row.dead())))
}

/// Replaces a [`Deadline::After`], and any that are concurrent with it, by the latest time that they come to.
fn start_counting(row: &Row, clocks: Clocks) -> Ending {
    let as_time = |deadline| match deadline {
        Deadline::After(lifetime) => Deadline::after(lifetime, Some(clocks)),
        other => other,
    };
    let deadline = Deadline::all_in(row)
        .map(as_time)
        .max()
        .unwrap_or(Deadline::Never);
    Ending {
        context: Context::of(row),
        changes: vec![deadline.assigning()],
        row: Arc::new(row.clone()),
        survivors: None,
    }
}
