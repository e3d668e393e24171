//! Copies of the receipts that edits bring across a cut.
//!
//! Those are a few of the far side's many, so each would be an island among the row's [receipts](cartwheel_causal::Row::receipts)
//! until the heal. They cannot be left out, since the edit's ends must go nowhere without them. But a receipt's dot only serves to
//! hand it on. So the home saves a **copy** in its place, with the same request and dots under the next of its own receipts' dots.
//! A copy pairs twins as its original does, and is no twin of that.

use cartwheel_causal::{Dots, Row};
use cartwheel_ring::Space;

use super::issuer::Issuer;
use crate::idempotency::{Receipt, Receipts};
use crate::serve::{Delta, SharedDelta, Standing, Turn};

/// A row may have so many islands. A copy costs a write a witness's step, and the heal one more receipt.
const FEW_ISLANDS: usize = 16;

/// The receipts of a delta that are to be replaced: those of other writes, which this node's copy lacks.
fn strays<'a>(turn: &mut Turn, delta: &'a SharedDelta) -> Vec<&'a Receipt> {
    let (key, values) = (&delta.parcel.key, delta.parcel.receipts.values());
    let is_silent = |it: &_| turn.peers.link(*it) == Standing::Silent;
    let (row, none) = (delta.row(), Vec::new());
    let Some(row) = row.filter(|_| key.space() == Space::Cart && !values.is_empty()) else {
        return none;
    };
    let live = Dots::from_iter(row.live_spans());
    let mut carried = values.iter().filter(|it| !it.is_among(&live)).peekable();
    if carried.peek().is_none()
        || !(turn.view.ring().owners(turn.partition_of(key)).iter()).any(is_silent)
    {
        return none;
    }
    match turn.store.row(key) {
        Ok(copy) if copy.receipts().gaps().count() > FEW_ISLANDS => {
            (carried.filter(|it| !copy.receipts().contains(it.dot))).collect()
        }
        _ => none,
    }
}

pub(super) fn has_strays(turn: &mut Turn, delta: &SharedDelta) -> bool {
    !strays(turn, delta).is_empty()
}

/// The delta with copies for its strays, if it has any. It must not leave before the issuer's witness has acknowledged a later step.
pub(super) fn with_copies(
    turn: &mut Turn,
    issuer: &mut Issuer,
    delta: &SharedDelta,
) -> Option<SharedDelta> {
    let (key, strays) = (&delta.parcel.key, strays(turn, delta));
    if strays.is_empty() {
        return None;
    }
    let (partition, copy) = (turn.partition_of(key), turn.store.row(key).ok()?);
    let is_kept = |it: &&Receipt| !strays.contains(it);
    let kept = delta.parcel.receipts.values().iter().filter(is_kept);
    let (mut values, mut new) = (Vec::from_iter(kept.cloned()), Vec::new());
    for &stray in &strays {
        // A stray may have come before, or be the far side's copy of one of this side's.
        let known = turn.store.attempts(partition, stray.request.id);
        let is_alike = |it: &Receipt| {
            (it.request, &it.allocation) == (stray.request, &stray.allocation)
                && copy.receipts().contains(it.dot)
        };
        match known.into_iter().flatten().find(is_alike) {
            Some(alike) => values.push(alike),
            None => new.push(stray),
        }
    }
    turn.counters.receipts_copied += new.len() as u64;
    let dots = issuer.issue_copies(partition, key, &copy, new.len() as u64, turn.entropy);
    let dots = dots.into_iter().flat_map(|it| it.dots());
    values.extend((new.into_iter().zip(dots)).map(|(it, dot)| Receipt { dot, ..it.clone() }));

    let mut copied = Delta::clone(delta);
    copied.parcel.receipts = Receipts::new(values, Dots::default());
    let row = Row::clone(delta.row()?).with_receipts(copied.parcel.receipts.dots());
    copied.parcel.row = row.encode().into();
    Some(SharedDelta::new(copied, row))
}
