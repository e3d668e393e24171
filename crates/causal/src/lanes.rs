//! Which dots to issue next, so that rows stay small.
//!
//! On one counter, adds to twenty items would interleave, and a hot cart would gain a run with every
//! write. With a counter for each item, every item ever removed would leave a run behind. So an actor
//! has *lanes*. Quiet lines share lane 0. A line that keeps coming back gets a lane to itself, where
//! its adds extend one run, and the lane is free for another line once its last dot is dead.
//!
//! An actor therefore costs a row a few runs for each line that is busy at one time, whatever the
//! number of writes or of items. The choice depends on the row alone, so nothing else is remembered.

use crate::row::{DEAD, Run};
use crate::{Actor, Row, Span};

/// A line with this many runs from one actor is busy.
const BUSY_RUNS: usize = 2;

impl Row {
    /// The dots for `units` more of `item`. This row must show the last dot that `actor` has issued in
    /// each lane of this key. `None` if the actor has no room left.
    pub fn next_span(&self, actor: Actor, item: &[u8], units: u32) -> Option<Span> {
        let (runs, state) = (self.runs_of(actor), self.items.state_of(item));
        let after = |last: Span| Span { lane: last.lane, start: last.end, end: last.end + u64::from(units) };
        let first_of = |number| Span { lane: actor.lane(number), start: 0, end: units.into() };
        let tips = || runs.chunk_by(|a, b| a.span.lane == b.span.lane).filter_map(<[Run]>::last);
        let extend = |wanted: &dyn Fn(&Run) -> bool| {
            tips().filter(|tip| wanted(tip)).map(|tip| after(tip.span)).find(|span| span.is_valid())
        };

        let own = || extend(&|tip| Some(tip.state) == state);
        let shared = || match tips().next() {
            Some(tip) if tip.span.lane.number() == 0 => Some(after(tip.span)).filter(|span| span.is_valid()),
            _ => Some(first_of(0)),
        };
        let freed = || extend(&|tip| tip.state == DEAD && tip.span.lane.number() > 0);
        let unused = || {
            let number = runs.last().map_or(1, |run| run.span.lane.number() + 1);
            (number < Actor::LANES).then(|| first_of(number))
        };

        if runs.iter().filter(|run| Some(run.state) == state).count() >= BUSY_RUNS {
            own().or_else(freed).or_else(unused).or_else(shared)
        } else {
            own().or_else(shared).or_else(freed).or_else(unused)
        }
    }

    /// The part of this row of issued dots that lies past the last dot `shown` has in each lane: what
    /// an issuer has to remember, because its own copy would not tell it.
    #[must_use]
    pub fn past_tips_of(&self, shown: &Self) -> Self {
        self.rewrite(|run| {
            let end = shown.runs.partition_point(|other| other.span.lane <= run.span.lane);
            let tip = shown.runs[..end].last().filter(|tip| tip.span.lane == run.span.lane);
            tip.is_none_or(|tip| tip.span.end < run.span.end).then_some(run)
        })
    }

    /// The lowest `units` live dots of `item`, or as many as there are.
    #[must_use]
    pub fn lowest(&self, item: &[u8], mut units: u64) -> Self {
        let state = self.items.state_of(item);
        self.rewrite(|run| {
            let taken = if Some(run.state) == state { units.min(run.span.units()) } else { 0 };
            units -= taken;
            (taken > 0).then_some(Run { span: Span { end: run.span.start + taken, ..run.span }, ..run })
        })
    }
}
