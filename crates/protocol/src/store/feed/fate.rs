//! What a change to one copy means to the feed's reader.
//!
//! Lists are read in no order with each other, so the row's [`Epitaph`] says which end was the last. An entry adds only what the row has
//! lost: the key's name, and the lines that expired. A copy lists those only if it has them all. So does the read that saves the expiry.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Row, Span, TAKINGS_FIELD, Taking, Timestamp, makes_a_key};
use cartwheel_expiry::Epitaph;
use cartwheel_expiry::records::{DESTROYED, FIELDS, Lapse, Record};
use cartwheel_expiry::timeline::Timeline;
use serde::{Deserialize, Serialize};

use crate::Level;
use crate::expiry::{shown_expiries, unexpired};

/// What became of a cart in one copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Written,
    /// What release 0.2.0 listed for [`Self::Ended`].
    Emptied,
    /// With the encoded row that has its last lines, and its epitaph.
    Expired(Bytes),
    /// It was emptied. With an encoded row that has its epitaph and its sale mark. Below level 14 it has a dot in the checkouts'
    /// field if one of those has just sold a line.
    Ended(Bytes),
    /// It has ended, but this copy missed too much to say how, or lacks its name. Only another owner's list has it.
    Unlisted,
    /// A member that has left listed it at that time. It is filed apart under this number, so that it is erased no later.
    Inherited(Timestamp, u64),
}

/// How a reader is told that a cart has ended.
pub enum End {
    Emptied,
    /// With what it held.
    Expired(Arc<Row>),
}

impl Fate {
    pub(super) fn of(
        old: impl FnOnce() -> Arc<Row>,
        new: &Row,
        level: Option<Level>,
    ) -> Option<Self> {
        if shows_a_line(new) {
            return Some(Self::Written);
        }
        let old = &*old();
        let (before, epitaph) = (Epitaph::of(old), Epitaph::of(new));
        let epitaph = epitaph.max(Epitaph::owed_by(old).unwrap_or_default());
        let (has_news, showed) = (!news(new, old).is_empty(), shows_a_line(old));
        if Epitaph::if_known(old).is_none() && Epitaph::if_known(new).is_none() {
            // With no epitaph to outrank it, a needless entry would replace an old sweep's expiry.
            return has_news.then_some(Self::Unlisted);
        }
        let Some(end) = epitaph.expiry() else {
            let destroyed = dots_in(new, &[DESTROYED]).without(&dots_in(old, &[DESTROYED]));
            if !destroyed.is_empty() && Epitaph::saved_in(new).is_none() {
                return Self::of_an_old_sweep(old, new, &destroyed);
            }
            let is_an_end = showed
                || has_news
                || before.expiry().is_some()
                || new.was_checked_out() != old.was_checked_out();
            let sale = || match new.was_checked_out() {
                None if level < Some(Level::V14) && Taking::has_sold_since(new, old) => {
                    Row::live(TAKINGS_FIELD, Span::named_after(TAKINGS_FIELD))
                }
                _ => new.sale_mark(),
            };
            let ended = || epitaph.saving().merge(&sale());
            return is_an_end.then(|| Self::Ended(ended().encode().into()));
        };
        let is_swept = |row| Epitaph::saved_in(row).and_then(Epitaph::expiry) == Some(end);
        let was_known =
            before.expiry() == Some(end) && (is_swept(old) || lapsed(old, end).is_some());
        let whole = if is_swept(new) {
            (!was_known).then(|| (!has_news).then_some(old))
        } else {
            let dots = lapsed(new, end);
            let has_just = |dots: &Row| {
                let last = Timeline::as_of(new, end).shown();
                let lines = last.live_stamps().filter(|it| makes_a_key(it.0));
                Row::killing(new.live_spans()).covers(dots)
                    && dots.covers(&Row::killing(lines.map(|it| it.1)))
            };
            (!was_known || dots != lapsed(old, end)).then(|| dots.filter(has_just).map(|_| new))
        };
        Some((whole?.and_then(|row| Self::expired(row, epitaph))).unwrap_or(Self::Unlisted))
    }

    /// A sweep of release 0.2.0 did not say whether it had destroyed a line.
    fn of_an_old_sweep(old: &Row, new: &Row, deadlines: &Row) -> Option<Self> {
        if !deadlines.without(old).is_empty() {
            Some(Self::Unlisted)
        } else if !shows_a_line(old) {
            (!news(new, old).is_empty()).then_some(Self::Unlisted)
        } else {
            Some(Self::Expired(unexpired(old).encode().into()))
        }
    }

    /// `None` unless the row has lines that the epitaph's deadline takes.
    pub(super) fn expired(row: &Row, epitaph: Epitaph) -> Option<Self> {
        let last = Timeline::as_of(row, epitaph.expiry()?).shown();
        last.key_type()?;
        Some(Self::Expired(last.merge(&epitaph.saving()).encode().into()))
    }

    fn end(&self) -> Option<(Epitaph, End)> {
        let epitaph = |row: &Row| Epitaph::saved_in(row).unwrap_or_default();
        match self {
            Self::Written | Self::Unlisted | Self::Inherited(..) => None,
            Self::Emptied => Some((Epitaph::default(), End::Emptied)),
            Self::Ended(seen) => Some((epitaph(&Row::decode(seen).ok()?), End::Emptied)),
            Self::Expired(last) => {
                let last = Row::decode(last).ok()?;
                Some((epitaph(&last), End::Expired(last.into())))
            }
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Written | Self::Emptied | Self::Unlisted | Self::Inherited(..) => 0,
            Self::Expired(bytes) | Self::Ended(bytes) => bytes.len(),
        }
    }
}

impl End {
    /// What a page with these entries says of a key that its read has found empty, with [this epitaph](crate::Found::epitaph).
    /// `None` if the entry of its last end is on another page.
    pub fn among(fates: &[Fate], found: Option<Epitaph>) -> Option<Self> {
        let mut ends = Vec::from_iter(fates.iter().filter_map(Fate::end));
        // Neither a row nor an entry from before there were epitaphs has one, so then only the entries' order tells.
        let is_old = |(epitaph, end): &(Epitaph, Self)| {
            *epitaph == Epitaph::default() && matches!(end, Self::Expired(_))
        };
        if let Some(found) = found.filter(|it| it.names_a_deadline() || !ends.iter().any(is_old)) {
            // An entry may be of a write that has yet to reach the copies that were read.
            let last = ends
                .iter()
                .map(|it| it.0)
                .filter(|it| it.expiry().is_none());
            let last = last.fold(found, Ord::max);
            if last.expiry().is_none() {
                return ends.first().map(|_| Self::Emptied);
            }
            ends.retain(|(epitaph, end)| {
                matches!(end, Self::Expired(_)) && [None, last.expiry()].contains(&epitaph.expiry())
            });
        }
        let ends = ends.into_iter().map(|it| it.1);
        ends.reduce(|earlier, later| match (&earlier, &later) {
            // A line from beyond a split may have reached only one copy yet.
            (Self::Expired(a), Self::Expired(b))
                if b.live_beyond(a).is_empty() && !a.live_beyond(b).is_empty() =>
            {
                earlier
            }
            _ => later,
        })
    }

    /// Whether a checkout was the last to empty a key with these entries, whose read has `found` this row. One below level 14 has left
    /// no mark, so then only the entries tell.
    pub fn is_a_checkout(fates: &[Fate], found: &Row) -> bool {
        let listed = fates.iter().filter_map(|it| match it {
            Fate::Ended(row) => Row::decode(row).ok(),
            _ => None,
        });
        let all = listed.fold(found.sale_mark(), |all, it| all.merge(&it));
        (all.was_checked_out()).unwrap_or_else(|| all.has_line(TAKINGS_FIELD))
    }
}

fn shows_a_line(row: &Row) -> bool {
    match shown_expiries(row) {
        Some(_) => unexpired(row).key_type().is_some(),
        None => row.hiding_moves().key_type().is_some(),
    }
}

/// The dots that reads have shown as expired by a deadline, if any read has.
fn lapsed(row: &Row, end: Timestamp) -> Option<Row> {
    let lapses = Lapse::all_in(row).filter(|(_, it)| it.time == end);
    lapses.map(|(_, it)| it.hidden).reduce(|a, b| a.merge(&b))
}

/// The dots that a row has beyond those `seen` and that are lines, or may have been, as dead.
fn news(row: &Row, seen: &Row) -> Row {
    let is_issued = |it: &Span| it.lane.shadowed().is_none() && !it.lane.holds_a_time();
    let unseen = Row::killing(row.spans().filter(is_issued)).without(seen);
    (unseen.without(&dots_in(row, &FIELDS))).without(&row.bookkeeping())
}

/// What is live or superseded in some fields.
fn dots_in(row: &Row, fields: &[&[u8]]) -> Row {
    let part = row.only_fields(fields.iter().copied());
    part.without(&part.dead())
}
