//! When a line was last removed. Only level 12 saves that, for release 0.3.0, which would otherwise take the line back from a
//! shopper that a merge had moved it to before. Nothing here reads it.
//!
//! A write that may miss a merge saves its **date**, a dead run as long as the time, in one of a few lanes that lines share.
//! A write cannot know that a cut has just begun. So any other removal has a date too, in one lane for the whole cart.

use crate::{Context, Lane, Plan, Row, Span, Timestamp, is_item, item_detailed_by};

const LANES: u8 = 16;
const ANY_LINE: Lane = Lane(LANES as u64 + 1);
/// Disk format 7 also has dates for the details of lines, up to this lane.
const LAST_FOR_DETAILS: Lane = Lane(63);

fn lane_of(field: &[u8]) -> Lane {
    let hash = blake3::hash(item_detailed_by(field).unwrap_or(field));
    Lane(u64::from(1 + hash.as_bytes()[0] % LANES))
}

impl Lane {
    /// Where expiry says which deadline last took a key's lines.
    pub const EPITAPH: Self = Self(ANY_LINE.0 + 1);

    /// Where expiry counts a cart's removals.
    pub const LAST_PLACE: Self = Self(LAST_FOR_DETAILS.0 + 1);
    pub const SEQUENCE_BEGINS: Self = Self(LAST_FOR_DETAILS.0 + 2);

    /// Where degraded deadlines note their ends, from level 14.
    pub const NOTED_ENDS: Self = Self(LAST_FOR_DETAILS.0 + 3);

    /// Whether its dots stand for a time or a count: an object's delete has the first lane, and dates have the next. Nobody issues those.
    pub fn holds_a_time(self) -> bool {
        self <= Self::NOTED_ENDS
    }
}

impl Plan {
    /// The dates of this write. An emptying needs none, since it has its shadows. A new quantity needs none, since the next merge brings it.
    pub fn dates(&self, context: &Context, now: Timestamp) -> Row {
        if self.empties(context) {
            return Row::default();
        }
        let is_line = |field: &[u8]| is_item(item_detailed_by(field).unwrap_or(field));
        let removed = self
            .removed_fields()
            .filter(|it| is_line(it) && context.has_field(it));
        Row::killing(removed.map(|field| date(lane_of(field), now)))
    }

    /// The date for the whole cart, if this write needs one.
    pub(crate) fn common_date(&self, context: &Context) -> Option<Row> {
        let now = self.began.filter(|_| self.date.is_none())?;
        let is_needed = !self.dates(context, now).is_empty();
        is_needed.then(|| Row::killing([date(ANY_LINE, now)]))
    }
}

fn date(lane: Lane, now: Timestamp) -> Span {
    Span {
        lane,
        start: 0,
        end: now.0.clamp(1, Span::LIMIT),
    }
}
