//! When a line was last removed by a write that may not have met a merge.
//!
//! A write and a merge that are each on a majority meet, and the later write is [spared](super::Moves::sparing). Any other saves its **date**.
//! A correction follows it only if that is before the merge. A date is a dead run as long as the time, so the latest wins.
//!
//! Lines share a few lanes, which bounds a cart's dates. One that is too late can only leave a shopper a line.

use crate::{Context, Dot, Lane, Plan, Row, Span, Timestamp, is_item, item_detailed_by};

const LANES: u8 = 16;

fn lane_of(field: &[u8]) -> Lane {
    let hash = blake3::hash(item_detailed_by(field).unwrap_or(field));
    Lane(u64::from(1 + hash.as_bytes()[0] % LANES))
}

impl Lane {
    /// Whether its dots stand for a time: an object's delete has the first lane, and dates have the next. Nobody issues those.
    pub fn holds_a_time(self) -> bool {
        self.0 <= LANES.into()
    }
}

impl Plan {
    /// The dates of this write. An emptying needs none, since it has its shadows. Nor does a new quantity, which the next merge brings.
    pub fn dates(&self, context: &Context, now: Timestamp) -> Row {
        if self.empties(context) {
            return Row::default();
        }
        let is_line = |field: &[u8]| is_item(item_detailed_by(field).unwrap_or(field));
        let removed = self
            .removed_fields()
            .filter(|it| is_line(it) && context.has_field(it));
        Row::killing(removed.map(|field| Span {
            lane: lane_of(field),
            start: 0,
            end: now.0.clamp(1, Span::LIMIT),
        }))
    }
}

impl Row {
    /// Tells of a field whether it may have been removed since `time`. A write repeats ends as a burial together with their dates.
    pub(super) fn edited_since(&self, time: Timestamp) -> impl Fn(&[u8]) -> bool {
        let buried = self.burials.dots();
        move |field| {
            let (lane, counter) = (lane_of(field), time.0.saturating_sub(1));
            let dot = Dot { lane, counter };
            self.is_dead(dot) || buried.contains(dot)
        }
    }
}
