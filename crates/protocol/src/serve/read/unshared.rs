//! A read through an owner that is catching up, whose voters each have writes that the other has yet to get.
//!
//! Every read of a hot cart finds that, and [sharing](super::sharing) those would take a second round trip. But they are on their way. So
//! this node keeps them, in case their home dies, and marks the context: an edit with it has rows await all that it saw. A read whose
//! context this node itself builds on is for an edit or wants evidence, and so is never plain.
//!
//! Twins that no copy knows of are among the receipts that some copy lacks, and this node has those once it has kept them.
//! See `journal/reads-without-a-vote.md`.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::Key;

use super::receipts::FEW;
use crate::serve::Turn;
use crate::store::{Page, Parcel};
use crate::{expiry, idempotency};

/// The merge of the pages and of the copy that this node had as it asked, once its store has that, and the receipts for its context.
/// `None` if it takes more than a merge. A voter with no page has that copy.
pub(super) fn merge(
    turn: &mut Turn,
    name: &Key,
    pages: &[&Page],
    own: Option<&Row>,
) -> Option<(Bytes, Arc<Row>, Bytes)> {
    (turn.has_disk() && turn.store.has_room()).then_some(())?;
    let (first, rest) = pages.split_first()?;
    let mut row = Row::decode(&first.row).ok()?;
    let mut on_all = row.receipts().clone();
    for page in rest {
        let other = Row::decode(&page.row).ok()?;
        on_all = on_all.and(other.receipts());
        merge_in(&mut row, &other)?;
    }
    if let Some(own) = own {
        // A copy that has only a part of theirs brings no twins, and need be compared with nothing.
        if rest.is_empty() || !row.receipts().includes(own.receipts()) {
            on_all = on_all.and(own.receipts());
        }
        if !(row.has_merged(own) && row.receipts().includes(own.receipts())) {
            merge_in(&mut row, own)?;
        }
    }
    let lone = row.receipts().without(&on_all);
    (lone.count() <= FEW && !expiry::is_involved(&row)).then_some(())?;
    let mut parcel = Parcel::bare(name.clone(), row.encode().into());
    (pages.iter()).for_each(|it| parcel.receipts.add(it.receipts.clone()));
    let stored = turn.store.row(name).ok()?;
    let has_it = stored.has_merged(&row) && stored.receipts().includes(row.receipts());
    drop(stored);
    if !has_it {
        turn.has_receipts_for(&parcel, &row).ok()?.then_some(())?;
        turn.keep(&parcel, &row).ok()?;
    }
    if row.receipts().is_empty() {
        return Some((parcel.row, row.into(), Bytes::new()));
    }
    let mut exposed = (turn.store.receipts(name, row.receipts(), &lone, usize::MAX)).ok()?;
    exposed.add(parcel.receipts);
    let has_twins = !idempotency::aliases_among(exposed.values()).is_empty();
    (!has_twins && !exposed.overflow_a_context(&row, &lone)).then_some(())?;
    let records = idempotency::for_context(exposed.values().iter(), &row, true);
    Some((parcel.row, row.into(), records))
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
