//! The **traces** of the writes that end lines. Two removals of one line kill the same dots, so only these tell that there were two.
//!
//! A write's home gives it the next three dots of a lane that no actor has. The first is dead from the start. The others may hold
//! expiry's record of the write, as its home saw it and as its replicas amend that. Together they cost a row one run for each home.
//!
//! A row that has a trace must have its write too. So contexts leave traces out, and an entry takes them out of a delta that repeats any.

use crate::row::DEAD;
use crate::{Actor, Dot, Lane, Row, Span};

const DOTS: u64 = 3;

impl Actor {
    pub(crate) fn lane_of_traces(self) -> Lane {
        self.lane(Self::LANES - 1).shadow()
    }
}

impl Lane {
    #[inline]
    pub fn holds_traces(self) -> bool {
        self.shadowed().is_some() && self.number() == Actor::LANES - 1
    }
}

/// Known by its first dot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trace(Dot);

impl Trace {
    /// One that no home issues, since no actor is drawn as zero.
    pub fn reserved() -> Self {
        Self::of(Actor::from_random(0).lane_of_traces(), 0)
    }

    fn of(lane: Lane, counter: u64) -> Self {
        let counter = counter - counter % DOTS;
        Self(Dot { lane, counter })
    }

    /// The one that a record's dot belongs to.
    pub fn holding(dots: Span) -> Option<Self> {
        let is_one = dots.lane.holds_traces() && dots.start + DOTS <= Span::LIMIT;
        is_one.then(|| Self::of(dots.lane, dots.start))
    }

    fn part(self, first: u64, count: u64) -> Span {
        let (lane, start) = (self.0.lane, self.0.counter + first);
        let end = start + count;
        Span { lane, start, end }
    }

    pub fn actor(self) -> Actor {
        self.0.lane.shadowed().unwrap_or(self.0.lane).actor()
    }

    /// How many its home has issued before it.
    pub fn place_in_its_lane(self) -> u64 {
        self.0.counter / DOTS
    }

    pub fn dots(self) -> Span {
        self.part(0, DOTS)
    }

    pub fn for_record(self) -> Span {
        self.part(1, 1)
    }

    pub fn for_amendment(self) -> Span {
        self.part(2, 1)
    }

    /// The dots that its write kills. One closes the gap behind the last trace, unless the home's `copy` has an amendment there.
    pub fn ending(self, copy: &Row, has_a_record: bool) -> Span {
        let mut own = self.part(0, 2 - u64::from(has_a_record));
        if let Some(counter) = own.start.checked_sub(1)
            && copy.is_dead_or_unseen(Dot { counter, ..self.0 })
        {
            own.start = counter;
        }
        own
    }
}

impl Row {
    /// All the dots of the traces that it has, as dead.
    pub fn traces_of_removals(&self) -> Self {
        let whole = self.spans_of_traces().map(|it| Span {
            start: it.start.next_multiple_of(DOTS),
            end: it.end.next_multiple_of(DOTS),
            ..it
        });
        Self::of_dead(&whole.filter(|it| it.is_valid()).collect())
    }

    /// How many traces it has. If they are one home's, and none is missing, this also gives that home's next.
    pub fn count_traces(&self) -> (u64, Option<Trace>) {
        let (mut count, mut next, mut is_alone) = (0, None, true);
        for Span { lane, start, end } in self.spans_of_traces() {
            let [first, bound] = [start, end].map(|it| it.div_ceil(DOTS));
            if first < bound {
                is_alone &= first == count && next.is_none_or(|it: Trace| it.0.lane == lane);
                (count, next) = (count + bound - first, Some(Trace::of(lane, bound * DOTS)));
            }
        }
        (count, next.filter(|_| is_alone))
    }

    pub fn has_traces_of_removals(&self) -> bool {
        self.spans_of_traces().next().is_some()
    }

    /// The dead dots that a write may repeat.
    #[must_use]
    pub fn dead_but_for_traces(&self) -> Self {
        self.rewrite(|run| (run.state == DEAD && !run.span.lane.holds_traces()).then_some(run))
    }

    /// This delta without the traces that it repeats, if it does. The ends of their records alone are no traces.
    pub fn without_traces(&self) -> Option<Self> {
        let has_one = |it: Span| it.lane.holds_traces() && it.start.next_multiple_of(DOTS) < it.end;
        self.spans_of_traces().any(has_one).then(|| {
            let mut row = self.clone();
            row.runs.retain(|run| !has_one(run.span));
            row
        })
    }

    fn is_dead_or_unseen(&self, dot: Dot) -> bool {
        self.is_dead(dot) || !self.has_seen_any(dot.span())
    }

    fn spans_of_traces(&self) -> impl Iterator<Item = Span> {
        let first = (self.runs).partition_point(|it| it.span.lane.shadowed().is_none());
        let spans = self.runs[first..].iter().map(|it| it.span);
        spans.filter(|it| it.lane.holds_traces())
    }

    /// This row must show the last trace that `actor` has issued for its key.
    pub fn next_trace(&self, actor: Actor) -> Trace {
        let lane = actor.lane_of_traces();
        let last = self.spans_of_traces().filter(|it| it.lane == lane).last();
        Trace::of(lane, last.map_or(0, |it| it.end.next_multiple_of(DOTS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Context, DESTROYED_FIELD};

    fn actor() -> Actor {
        Actor::from_random(u64::MAX / 3)
    }

    fn after_removals(count: usize) -> Row {
        let (lane, start, end) = (actor().lane(0), 0, 5);
        (0..count).fold(Row::killing([Span { lane, start, end }]), |row, _| {
            row.merge(&Row::killing([row.next_trace(actor()).ending(&row, false)]))
        })
    }

    #[test]
    fn a_homes_traces_are_one_run_of_two_bytes() {
        let bytes = |count| after_removals(count).encode().len();
        assert_eq!([bytes(1), bytes(40)], [bytes(0) + 2; 2]);
    }

    #[test]
    fn rows_with_traces_decode_as_they_were() {
        let stranger = Row::default().next_trace(Actor::from_random(u64::MAX));
        let traces = [
            after_removals(3),
            after_removals(3).traces_of_removals(),
            after_removals(2).merge(&Row::killing([stranger.for_record()])),
        ];
        let (lane, start, end) = (actor().lane(0), 5, 6);
        let mark = Row::killing([Span { lane, start, end }]).superseded_in(DESTROYED_FIELD);
        for row in traces.into_iter().flat_map(|it| [it.merge(&mark), it]) {
            assert_eq!(Row::decode(&row.encode()).unwrap(), row);
        }
    }

    #[test]
    fn the_end_of_a_record_is_no_trace() {
        let trace = Row::default().next_trace(actor());
        let ends = Row::killing([trace.for_record(), trace.for_amendment()]);
        assert!(ends.traces_of_removals().is_empty());
    }

    #[test]
    fn a_delta_is_rid_of_traces_and_still_ends_records() {
        let record = Row::killing([Row::default()
            .next_trace(Actor::from_random(1 << 60))
            .for_record()]);
        let [plain, repeating] = [0, 2].map(|it| after_removals(it).merge(&record));
        assert_eq!(plain.without_traces(), None);
        assert_eq!(repeating.without_traces(), Some(plain));
    }

    #[test]
    fn a_context_has_no_trace() {
        let context = Context::of(&after_removals(2));
        assert_eq!(context, Context::of(&after_removals(0)));
    }
}
