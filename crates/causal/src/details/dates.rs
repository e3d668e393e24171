//! When a line's details were removed.
//!
//! The cart's own [date](crate::moves) is that of its latest removal, of whatever line. That will do while copies meet at once. A removal
//! that may stay apart from some copy gives the details a date of their own instead, which those of other lines do not move.
//!
//! A removal takes effect at its home, some time after it began. The home dates the details anew if a unit has come meanwhile.

use std::time::Duration;

use super::DETAILS;
use crate::context::short_name;
use crate::moves::date;
use crate::{Context, Lane, Plan, Row, Timestamp, item_detailed_by};

impl Lane {
    /// Lines share these, which bounds a cart's dates. One that is too late can only leave a unit details.
    const FIRST_FOR_DETAILS: Self = Self(32);
    pub(crate) const LAST_FOR_DETAILS: Self = Self(Self::FIRST_FOR_DETAILS.0 + LANES as u64 - 1);
}

const LANES: u8 = 32;

/// Takes the name that a context has for the field.
fn lane_named(name: &[u8]) -> Lane {
    Lane(Lane::FIRST_FOR_DETAILS.0 + u64::from(blake3::hash(name).as_bytes()[0] % LANES))
}

fn lane_of(details: &[u8]) -> Lane {
    lane_named(&short_name(details))
}

impl Plan {
    /// The dates of the details that this write removes.
    pub(crate) fn dates_of_details(&self, context: &Context, now: Timestamp) -> Row {
        if !self.may_remove_details(context) {
            return Row::default();
        }
        let ended = context.among(&self.ending(context).dead());
        let lanes = match self.clears() {
            true => Vec::from_iter(ended.possible_fields_under(DETAILS).map(lane_named)),
            false => (self.removed_fields())
                .filter(|it| item_detailed_by(it).is_some() && ended.has_field(it))
                .map(|it| lane_of(it))
                .collect(),
        };
        Row::killing(lanes.into_iter().map(|lane| date(lane, now)))
    }
}

impl Row {
    /// Whether details that were `given` at one time may have been removed since another.
    pub(super) fn lost_details_since(
        &self,
        details: &[u8],
        given: Timestamp,
        time: Timestamp,
    ) -> bool {
        let has_own_date_since = |time| self.has_date_since(lane_of(details), time);
        has_own_date_since(time)
            || (!has_own_date_since(given)
                && (self.lost_a_line_since(time) || self.edited_since(time)(details)))
    }

    /// What a home adds to this delta, so that the units in its `copy` count as earlier than the delta's removals. A write that is
    /// older than `age` gets nothing, since it may have been answered before those units were added.
    pub fn dates_at_home(&self, copy: &Self, now: Timestamp, age: Duration) -> Self {
        let since = Timestamp(now.0.saturating_sub(age.as_millis() as u64));
        if !self.has_any_date_since(since) || copy.fields_under(&[DETAILS]).next().is_none() {
            return Self::default();
        }
        let left = copy.merge(&self.ended());
        // An older date of their own would pass for that of this removal.
        let needs_one = |details: &&[u8]| {
            !left.has_line(details)
                && !self.has_line(details)
                && copy.has_line(details)
                && self.lost_details_since(details, since, since)
                && (left.has_line(&details[1..])
                    || left.has_date_since(lane_of(details), Timestamp(0)))
        };
        let lost = copy.fields_under(&[DETAILS]).filter(needs_one);
        Self::killing(lost.map(|it| date(lane_of(it), now)))
    }
}
