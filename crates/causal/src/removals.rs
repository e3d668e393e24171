//! The **traces** of removals. Two removals of one line kill the same dots, so only these tell that there were two.
//!
//! A removal's home gives it the next two dots of a lane that no actor has. The first is dead from the start, and travels with the
//! removal. The second may hold a record of expiry's, whose end may travel alone. Together they cost a row one run for each home.

use crate::{Actor, Lane, Row, Span};

const DOTS: u64 = 2;

impl Actor {
    pub(crate) fn lane_of_traces(self) -> Lane {
        self.lane(Self::LANES - 1).shadow()
    }
}

impl Lane {
    pub fn holds_traces(self) -> bool {
        self.shadowed().is_some() && self.number() == Actor::LANES - 1
    }
}

impl Row {
    /// The traces that it has seen, as dead.
    pub fn traces_of_removals(&self) -> Self {
        Self::killing(self.spans_of_traces())
    }

    pub fn has_traces_of_removals(&self) -> bool {
        self.spans_of_traces().next().is_some()
    }

    fn spans_of_traces(&self) -> impl Iterator<Item = Span> {
        let first = (self.runs).partition_point(|it| it.span.lane.shadowed().is_none());
        let spans = self.runs[first..].iter().map(|it| it.span);
        spans.filter(|it| it.lane.holds_traces())
    }

    /// This row must show the last trace that `actor` has issued for its key.
    pub fn next_trace(&self, actor: Actor) -> Span {
        let lane = actor.lane_of_traces();
        let own = self.spans_of_traces().filter(|it| it.lane == lane);
        let start = own.last().map_or(0, |it| it.end.next_multiple_of(DOTS));
        let end = start + DOTS;
        Span { lane, start, end }
    }
}
