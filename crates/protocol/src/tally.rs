//! The quantity at each add's turn, for adds that are saved together.
//!
//! One report covers them all. Only their home knows which of their units are new: it has those of a retry already, and those of an add that
//! goes round again. So it takes the new ones out of the report. They are then put back in order, for each write of a batch
//! and each add of a convoy. Putting a unit back twice changes nothing.

use cartwheel_causal::{Field, Row};

/// The dots of the units that `delta` adds to these fields.
pub(crate) fn units(delta: &Row, fields: &[Field]) -> Row {
    Row::killing(part(delta, fields).live_spans())
}

/// The report before the turn of these [`units`]. One that has been removed through another home stays so.
pub(crate) fn before(report: &Row, units: &Row) -> Row {
    report.before(&units.without(&report.ended()))
}

/// The report after one more turn.
pub(crate) fn after(report: &Row, delta: &Row, fields: &[Field]) -> Row {
    report.merge(&part(delta, fields))
}

/// A convoy may have hundreds of `fields`, which are in order, and each of its deltas has few.
fn part(delta: &Row, fields: &[Field]) -> Row {
    let is_reported = |field: &&[u8]| fields.binary_search_by(|it| it[..].cmp(field)).is_ok();
    debug_assert!(fields.is_sorted());
    delta.only_fields(delta.all_fields().filter(is_reported))
}
