//! What a change to one copy means to the feed's reader.
//!
//! Lists are read in no order with each other, so the end of a cart carries the dots that its copy had seen. Those tell whether
//! another cart of that key has come and gone since.

use bytes::Bytes;
use cartwheel_causal::{KeyType, Row, Timestamp};
use cartwheel_expiry::records::{DEADLINE, DESTROYED, FIELDS, PAST};
use cartwheel_expiry::timeline::Timeline;
use serde::{Deserialize, Serialize};

use crate::expiry::{shown_expiries, unexpired};

/// What became of a cart in one copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Written,
    /// Stands for [`Self::Ended`] below [`Level::V12`](crate::Level::V12), which the last three need.
    Emptied,
    /// With the encoded row that has its last lines, and every other dot that the copy had seen.
    Expired(Bytes),
    /// It was emptied. With the encoded dots that the copy had seen.
    Ended(Bytes),
    /// It has ended, but this copy missed too much to say how, or lacks its name. Only another owner's list has it.
    Unlisted,
    /// A member that has left listed it at that time. It is filed apart under this number, so that it is erased no later.
    Inherited(Timestamp, u64),
}

/// What a copy has learnt about an expiry after listing it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Remark {
    /// These dots belong to no later cart. Once they are dead, the row cannot tell that.
    NoLaterCart(Row),
    /// Another cart has ended since the one with these lines.
    Outdated(Row),
}

impl Fate {
    /// `came_named` says that the change itself had the key's name, as every write has.
    pub(super) fn of(old: &Row, new: &Row, came_named: bool) -> (Option<Self>, Option<Remark>) {
        if shown(new).key_type().is_some() {
            return (Some(Self::Written), None);
        }
        let (was, news) = (shown(old), news(new, old));
        let (showed, has_news) = (was.key_type().is_some(), !news.is_empty());
        let ended = || Some(Self::Ended(new.seen().encode().into()));
        let expired = |last: &Row| Some(Self::expired(last, new));
        let fate = if let Some(last) = last_expired(new) {
            let lines = lines_of(&last);
            let is_emptied =
                (showed && !meet(&lines_of(&was), &lines)) || may_be_emptied(old, new, &last);
            match (is_emptied, meet(&lines, old)) {
                (true, true) => return (ended(), Some(Remark::Outdated(lines))),
                (true, false) => return (Some(Self::Unlisted), None),
                (false, _) if showed || has_news => expired(&last),
                (false, _) => None,
            }
        } else {
            let destroyed = dots_in(new, &[DESTROYED]).without(&dots_in(old, &[DESTROYED]));
            let deadlines = |row| Row::killing(dots_in(row, &[DEADLINE]).live_spans());
            let is_unsure = !destroyed.without(old).is_empty()
                || (!destroyed.is_empty() && has_news && !came_named);
            // A write that knows of an expiry spares its deadline.
            let was_emptied_in_time =
                || meet(&deadlines(old), &new.ended()) && last_expired(old).is_some();
            if is_unsure {
                return (Some(Self::Unlisted), None);
            } else if showed && meet(&destroyed, &deadlines(&was)) {
                expired(&was)
            } else if showed || (destroyed.is_empty() && (has_news || was_emptied_in_time())) {
                return (ended(), None);
            } else {
                None
            }
        };
        let dots = unseen(new, old);
        let is_remarkable = !showed && !dots.is_empty() && shown_expiries(old).is_some();
        (fate, is_remarkable.then_some(Remark::NoLaterCart(dots)))
    }

    fn expired(last: &Row, seen: &Row) -> Self {
        Self::Expired(last.merge(&seen.seen().without(last)).encode().into())
    }

    /// `None` if nothing is left to tell.
    pub(super) fn amended_by(self, remark: &Remark) -> Option<Self> {
        match (self.last_lines(), remark) {
            (Some(last), Remark::NoLaterCart(dots)) => Some(Self::expired(&last, dots)),
            (Some(last), Remark::Outdated(lines)) if meet(&lines_of(&last), lines) => None,
            _ => Some(self),
        }
    }

    /// What the cart held, if this is an expiry.
    pub fn last_lines(&self) -> Option<Row> {
        match self {
            Self::Expired(row) => Row::decode(row).ok(),
            _ => None,
        }
    }

    /// Whether this is why a read has found the cart empty, and no earlier end.
    pub fn explains(&self, found: &Row) -> bool {
        match self {
            Self::Written | Self::Unlisted | Self::Inherited(..) => false,
            Self::Emptied => true,
            Self::Expired(last) => Row::decode(last).is_ok_and(|it| news(found, &it).is_empty()),
            Self::Ended(seen) => Row::decode(seen).is_ok_and(|seen| {
                let later_expiries = dots_in(found, &[DESTROYED, PAST]).without(&seen);
                later_expiries.is_empty() || news(found, &seen).is_empty()
            }),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Written | Self::Emptied | Self::Unlisted | Self::Inherited(..) => 0,
            Self::Expired(bytes) | Self::Ended(bytes) => bytes.len(),
        }
    }
}

fn shown(row: &Row) -> std::borrow::Cow<'_, Row> {
    match shown_expiries(row) {
        Some(_) => std::borrow::Cow::Owned(unexpired(row)),
        None => row.hiding_moves(),
    }
}

/// The cart as it was just before the last deadline that has passed, if the row still has lines of it.
fn last_expired(row: &Row) -> Option<Row> {
    row.key_type()?;
    let end = Timeline::at(row, Timestamp(0)).last_end()?;
    Some(Timeline::as_of(row, end).shown()).filter(|it| it.key_type().is_some())
}

/// Whether a change brings a checkout or a merge, beside the lines that expired `last`. Only a hash's emptying leaves a trace.
fn may_be_emptied(old: &Row, new: &Row, last: &Row) -> bool {
    let moved = |row: &Row| row.hiding_moves().hidden_by_moves().unwrap_or_default();
    // The sweep leaves the same trace when it destroys an earlier cart.
    let is_sweep = !(dots_in(new, &[DESTROYED]).without(&dots_in(old, &[DESTROYED]))).is_empty();
    let trace = match last.key_type() {
        _ if is_sweep => unseen(&new.dead(), old),
        Some(KeyType::Hash) => new.shadows().without(&old.shadows()),
        _ => unseen(&new.dead(), &old.dead()).without(&dots_in(old, &FIELDS)),
    };
    !trace.is_empty() || !moved(new).without(&moved(old)).is_empty()
}

/// The dots of writes that a row has beyond those `seen`, as dead.
fn unseen(row: &Row, seen: &Row) -> Row {
    Row::killing(row.spans().filter(|it| it.lane.shadowed().is_none())).without(seen)
}

/// Those of them that are lines, or may have been.
fn news(row: &Row, seen: &Row) -> Row {
    (unseen(row, seen).without(&dots_in(row, &FIELDS))).without(&row.bookkeeping())
}

/// The dots of the live lines, as dead.
fn lines_of(row: &Row) -> Row {
    let moves = dots_in(row, &[cartwheel_causal::MOVES_FIELD]);
    news(row, &row.ended()).without(&moves)
}

/// What is live or superseded in some fields.
fn dots_in(row: &Row, fields: &[&[u8]]) -> Row {
    let part = row.only_fields(fields.iter().copied());
    part.without(&part.dead())
}

fn meet(a: &Row, b: &Row) -> bool {
    a.spans().any(|span| b.has_seen_any(span))
}
