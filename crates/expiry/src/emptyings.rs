//! When a cart was emptied. A deadline that was given before such a time, and passes after it, spares the later lines.
//!
//! Each time is a dead dot, in a lane that no actor has. So merging two copies keeps the times of both, and a deleted key
//! needs nothing live to say them. To keep the row small, each emptying fills the gaps between itself and the others
//! that it knows of, and the cart then counts as emptied throughout. That can only spare lines, and only those of a deadline that
//! its writer could not see.

use cartwheel_causal::{Lane, Row, Span, Timestamp};

/// The dot with counter *n* stands for the millisecond *n* + 1.
const LANE: Lane = Lane(0);
/// Earlier versions kept a second time, as the length of a run from here.
const SECOND_TIME: u64 = Span::LIMIT / 2;

#[derive(Debug, Clone, Default)]
pub(super) struct Emptyings {
    /// In order.
    runs: Vec<Span>,
    second_time: Option<Timestamp>,
    /// When each of the cart's deadlines was given, be it past, present or idle.
    given: Vec<Timestamp>,
}

impl Emptyings {
    pub fn of(row: &Row) -> Self {
        let mut runs = Vec::from_iter(row.spans().take_while(|span| span.lane == LANE));
        let second = runs.pop_if(|run| run.start == SECOND_TIME);
        let second_time = second.map(|run| Timestamp(run.units()));
        Self {
            runs,
            second_time,
            given: Vec::new(),
        }
    }

    pub fn beside(self, given: impl Iterator<Item = Timestamp>) -> Self {
        let given = given.collect();
        Self { given, ..self }
    }

    pub fn last(&self) -> Option<Timestamp> {
        let last = self.runs.last().map(|run| Timestamp(run.end));
        last.max(self.second_time)
    }

    /// The first time after `time` at which the cart may have been emptied.
    pub fn first_after(&self, Timestamp(time): Timestamp) -> Option<Timestamp> {
        let run = self.runs.iter().find(|run| run.end > time);
        let first = run.map(|run| Timestamp(run.start.max(time) + 1));
        let second = self.second_time.filter(|second| second.0 > time);
        first.into_iter().chain(second).min()
    }

    /// The row that adds an emptying at `time`, and fills every gap in which no deadline was given. For those deadlines
    /// the filling changes nothing.
    pub fn with(&self, time: Timestamp) -> Row {
        let new = emptied_at(time);
        let runs = Self::of(&Row::killing(self.runs.iter().copied()).merge(&new)).runs;
        let gaps = runs.windows(2).map(|pair| span(pair[0].end, pair[1].start));
        let is_free = |gap: &Span| {
            !self
                .given
                .iter()
                .any(|it| (gap.start..gap.end).contains(&it.0))
        };
        new.merge(&Row::killing(
            gaps.filter(|it| it.is_valid() && is_free(it)),
        ))
    }
}

/// The row that says that the cart was emptied at `time`.
pub(super) fn emptied_at(Timestamp(time): Timestamp) -> Row {
    let end = time.min(SECOND_TIME - 1);
    Row::killing(end.checked_sub(1).map(|start| span(start, end)))
}

fn span(start: u64, end: u64) -> Span {
    let lane = LANE;
    Span { lane, start, end }
}
