//! A read through an owner that is catching up, whose voters each have writes that the other has yet to get.
//!
//! Every read of a hot cart finds that, and [sharing](super::sharing) those would take a second round trip. But they are on their way. So
//! this node keeps them, in case their home dies, and marks the context: an edit with it has rows await all that it saw. A read whose
//! context this node itself builds on is for an edit or wants evidence, and so is never plain. See `journal/reads-without-a-vote.md`.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::Key;

use crate::expiry;
use crate::serve::Turn;
use crate::store::{Page, Parcel};

/// The merge of the pages and of the copy that this node had as it asked, once its store has that. `None` if it takes more than a merge.
pub(super) fn merge(
    turn: &mut Turn,
    name: &Key,
    pages: &[&Page],
    own: Option<&Row>,
) -> Option<(Bytes, Arc<Row>)> {
    (turn.has_disk() && turn.store.has_room()).then_some(())?;
    let (first, rest) = pages.split_first()?;
    let mut row = Row::decode(&first.row).ok()?;
    for page in rest {
        merge_in(&mut row, &Row::decode(&page.row).ok()?)?;
    }
    if let Some(own) = own.filter(|it| !row.has_merged(it)) {
        merge_in(&mut row, own)?;
    }
    (row.receipts().is_empty() && !expiry::is_involved(&row)).then_some(())?;
    let encoded = Bytes::from(row.encode());
    if !turn.store.slot(name).ok()?.row().has_merged(&row) {
        (turn.keep(&Parcel::bare(name.clone(), encoded.clone()), &row)).ok()?;
    }
    Some((encoded, row.into()))
}

/// An edit that this would strand must be set aside first.
pub(super) fn merge_in(row: &mut Row, other: &Row) -> Option<()> {
    (!strands(row, other)).then(|| row.merge_in(other))
}

/// Whether their merge would strand an edit of either.
pub(super) fn strands(one: &Row, other: &Row) -> bool {
    one.may_strand(other)
        && !(one.stranded_by(other).is_empty() && other.stranded_by(one).is_empty())
}
