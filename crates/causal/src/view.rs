//! A ticket's **view**: the units and assignments that it may take from (`lowering.rs`). It is the value of the ticket's label.
//!
//! ```text
//! view = rank:8 dot-count:8 (lane-step start units)*
//! ```
//!
//! A merge keeps the greater of two labels for one dot, which here is the later or else the wider view. This form is only ever
//! in memory: `packing.rs` has the one that is stored.

use crate::dots::Dots;
use crate::encoding::{put, take};
use crate::labels::{Kind, Label};
use crate::{Lane, Row, Span};

/// The ranks from this one on are those of tickets that `max` has given.
const FIRST_RANK_OF_MERGES: u64 = 1 << 63;

/// Whether a rank is that of a [merge's view](View::of_a_merge). No lowering changes such a view.
pub(crate) fn is_of_a_merge(rank: u64) -> bool {
    rank >= FIRST_RANK_OF_MERGES
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, serde::Serialize)]
pub(crate) struct View {
    /// The age of the latest lowering that has this view: one more than the highest rank that it read.
    pub rank: u64,
    pub seen: Dots,
}

impl View {
    /// The view of a merge that has read tickets of these `ranks` in the line.
    ///
    /// Two sides of a split may merge two guests in opposite orders, so that each guest's tickets see the other's units. They would
    /// then take them all. So a merge ranks below each merge that it has read, and the copy of a ticket that is kept can take only
    /// from merges that rank above it. Of two that have read as much, the narrower view is kept.
    pub fn of_a_merge(seen: Dots, ranks: impl Iterator<Item = u64>) -> Self {
        let after = |rank: u64| (!rank >> 32) + 1;
        let turn = ranks.filter(|it| is_of_a_merge(*it)).map(after).max();
        let lateness = turn.unwrap_or(0) << 32 | seen.count().min(u32::MAX.into());
        let rank = (!lateness).max(FIRST_RANK_OF_MERGES);
        Self { rank, seen }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(16 + 12 * self.seen.spans().len());
        out.extend(self.rank.to_be_bytes());
        out.extend(self.seen.count().to_be_bytes());
        let mut lane = 0;
        for span in self.seen.spans() {
            let step = span.lane.0 - std::mem::replace(&mut lane, span.lane.0);
            for number in [step, span.start, span.units()] {
                put(&mut out, number);
            }
        }
        out
    }

    /// The view in a label of [`Kind::Tickets`].
    pub fn of(label: Label) -> Self {
        Self::decode(label.value()).expect("only `encode` makes the label of a ticket")
    }

    /// Whether the view in such a label is a merge's. It decodes only the rank.
    pub fn is_of_a_merge(label: Label) -> bool {
        (label.value().first_chunk()).is_some_and(|it| is_of_a_merge(u64::from_be_bytes(*it)))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let rank = u64::from_be_bytes(*bytes.first_chunk()?);
        let (mut bytes, mut lane) = (bytes.get(16..)?, Lane(0));
        let next_span = || {
            lane.0 += take(&mut bytes).ok()?;
            let start = take(&mut bytes).ok()?;
            let end = start + take(&mut bytes).ok()?;
            Some(Span { lane, start, end })
        };
        let seen = std::iter::from_fn(next_span).collect();
        Some(Self { rank, seen })
    }

    /// A row in which these dots are tickets with this view.
    pub fn given_to(&self, field: &[u8], tickets: &Dots) -> Row {
        let view = self.encode();
        let live = |span| Row::live_as(field, Kind::Tickets, &view, span);
        Row::merge_all(&mut Vec::from_iter(tickets.spans().map(live)))
    }
}
