//! When a line was last removed.
//!
//! A write and a merge that are each on a majority meet, and the later write is [spared](super::Moves::sparing). Any other saves its **date**.
//! A correction follows it only if that is before the merge. A date is a dead run as long as the time, so the latest wins.
//!
//! Lines share a few lanes, which bounds a cart's dates. One that is too late can only leave a shopper a line.
//!
//! A write cannot know that a cut has just begun. So even one that seems sure to meet any merge has a date, in one lane for the
//! whole cart. So has such an emptying, if it removes [details](crate::details).

use crate::{Context, Dot, Lane, Plan, Row, Span, Timestamp, is_item, item_detailed_by};

const LANES: u8 = 16;
const ANY_LINE: Lane = Lane(LANES as u64 + 1);

fn lane_of(field: &[u8]) -> Lane {
    let hash = blake3::hash(item_detailed_by(field).unwrap_or(field));
    Lane(u64::from(1 + hash.as_bytes()[0] % LANES))
}

impl Lane {
    /// Where expiry says which deadline last took a key's lines.
    pub const EPITAPH: Self = Self(ANY_LINE.0 + 1);

    /// Whether its dots stand for a time: an object's delete has the first lane, and dates have the next. Nobody issues those.
    pub fn holds_a_time(self) -> bool {
        self <= Self::LAST_FOR_DETAILS
    }
}

impl Plan {
    /// The dates of this write. An emptying needs only those of details, since it has its shadows. A new quantity needs none, since the next merge brings it.
    pub fn dates(&self, context: &Context, now: Timestamp) -> Row {
        let of_details = self.dates_of_details(context, now);
        if self.empties(context) {
            return of_details;
        }
        let is_line = |field: &[u8]| is_item(item_detailed_by(field).unwrap_or(field));
        let removed = self
            .removed_fields()
            .filter(|it| is_line(it) && context.has_field(it));
        Row::killing(removed.map(|field| date(lane_of(field), now))).merge(&of_details)
    }

    /// Whether all that the write ends is dead in `cart`, as for a retry. A new date would make that removal look later than it was.
    pub fn repeats_a_removal(&self, context: &Context, cart: &Row) -> bool {
        cart.dead()
            .covers(&Row::killing(self.ending(context).spans()))
    }

    /// The date for the whole cart, if this write needs one.
    pub(crate) fn common_date(&self, context: &Context) -> Option<Row> {
        let now = self.began.filter(|_| self.date.is_none())?;
        let is_needed = match self.empties(context) {
            true => self.may_remove_details(context),
            false => !self.dates(context, now).is_empty(),
        };
        is_needed.then(|| Row::killing([date(ANY_LINE, now)]))
    }
}

pub(crate) fn date(lane: Lane, now: Timestamp) -> Span {
    Span {
        lane,
        start: 0,
        end: now.0.clamp(1, Span::LIMIT),
    }
}

impl Row {
    /// Tells of a field whether it may have been removed since `time`, by a write that knew that it might miss a merge.
    pub(crate) fn edited_since(&self, time: Timestamp) -> impl Fn(&[u8]) -> bool {
        move |field| self.has_date_since(lane_of(field), time)
    }

    /// Whether any other write has removed a line since `time`.
    pub(crate) fn lost_a_line_since(&self, time: Timestamp) -> bool {
        self.has_date_since(ANY_LINE, time)
    }

    pub(crate) fn has_any_date_since(&self, time: Timestamp) -> bool {
        let mut times = self.spans().take_while(|it| it.lane.holds_a_time());
        times.any(|it| it.lane != Lane::EPITAPH && it.end >= time.0)
    }

    /// A write repeats ends as a burial together with their dates.
    pub(crate) fn has_date_since(&self, lane: Lane, time: Timestamp) -> bool {
        let counter = time.0.saturating_sub(1);
        let dot = Dot { lane, counter };
        self.is_dead(dot) || self.buries_any(dot.span())
    }
}
