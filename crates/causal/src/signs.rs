//! Dead dots that tell a deadline what it may have missed. Like [shadows](crate::emptied), they have their dots' counters in lanes
//! that no actor has, and run from the start of the lane. So any number of them cost one run of each kind for each lane.

use crate::moves::among;
use crate::{Actor, Lane, Row, Span};

/// Shadows have the lanes before this one. From here on, each of an actor's lanes has a pair.
const FIRST_LANE: u16 = crate::emptied::SHARED_LANE + 1;
/// The lanes from this one on share a pair.
const LAST_PAIR: u16 = (Actor::LANES - FIRST_LANE) / 2 - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sign {
    /// A write that most owners may have missed has ended or moved this dot, or made it a deadline.
    Flag,
    /// This dot was a deadline, and was dropped.
    Drop,
}

impl Sign {
    pub(crate) fn in_lane(lane: Lane) -> Option<Self> {
        let number = lane.shadowed()?.number().checked_sub(FIRST_LANE)?;
        (!lane.holds_traces()).then(|| [Self::Flag, Self::Drop][usize::from(number % 2)])
    }

    fn exactly_on(self, dots: &Row) -> impl Iterator<Item = Span> {
        let real = dots.spans().filter(|it| it.lane.shadowed().is_none());
        real.map(move |span @ Span { lane, .. }| {
            let number = FIRST_LANE + 2 * lane.number().min(LAST_PAIR) + self as u16;
            let lane = lane.actor().lane(number).shadow();
            Span { lane, ..span }
        })
    }

    /// This sign on these dots, and on the earlier ones of their lanes.
    pub fn on(self, dots: &Row) -> Row {
        let spans = self.exactly_on(dots).map(|it| Span { start: 0, ..it });
        Row::of_dead(&spans.collect())
    }

    pub fn all_in(self, row: &Row) -> Row {
        Row::of_dead(&self.spans_in(row).collect())
    }

    pub fn spans_in(self, row: &Row) -> impl Iterator<Item = Span> {
        let first = (row.runs).partition_point(|it| it.span.lane.shadowed().is_none());
        let spans = row.runs[first..].iter().map(|it| it.span);
        spans.filter(move |it| Self::in_lane(it.lane) == Some(self))
    }

    /// Those that a row has, but for the parts that only cover a gap in its dots. A sign comes with the dot that it is for.
    pub fn in_force(self, row: &Row) -> Row {
        let last = |it: Span| Span {
            start: it.end - 1,
            ..it
        };
        let seen = self.exactly_on(row).chain(self.spans_in(row).map(last));
        among(&self.all_in(row), &Row::of_dead(&seen.collect()))
    }

    /// The parts of `signs` that are on dots that were `seen`, of the runs that are on none that are `barred`.
    pub fn only_on(self, signs: &Row, seen: &Row, barred: &Row) -> Row {
        if signs.is_empty() {
            return Row::default();
        }
        let [seen, barred] = [seen, barred].map(|it| Row::of_dead(&self.exactly_on(it).collect()));
        among(
            &Row::killing(signs.spans().filter(|it| !barred.has_seen_any(*it))),
            &seen,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dots(number: u16, start: u64, end: u64) -> Row {
        let lane = Lane(1 << 40).actor().lane(number);
        Row::killing([Span { lane, start, end }])
    }

    #[test]
    fn a_sign_is_no_shadow_and_no_sign_of_the_other_kind() {
        for lane in 0..Actor::LANES {
            let [flag, drop] = [Sign::Flag, Sign::Drop].map(|it| it.on(&dots(lane, 3, 4)));
            let both = Row::decode(&dots(lane, 0, 4).merge(&flag).merge(&drop).encode()).unwrap();
            assert_eq!(Sign::Flag.all_in(&both), flag);
            assert_eq!(Sign::Drop.all_in(&both), drop);
            assert!(!flag.is_empty() && both.shadows().is_empty());
        }
    }

    #[test]
    fn a_sign_is_left_out_on_unseen_dots_and_its_whole_run_for_a_barred_one() {
        let (flag, none) = (Sign::Flag.on(&dots(0, 3, 4)), Row::default());
        let left = |seen: Row, barred: &Row| Sign::Flag.only_on(&flag, &seen, barred);
        assert_eq!(left(dots(0, 0, 5), &dots(0, 4, 5)), flag);
        assert_eq!(
            left(dots(0, 1, 5), &none),
            flag.without(&Sign::Flag.on(&dots(0, 0, 1)))
        );
        assert_eq!(left(dots(0, 0, 5), &dots(0, 1, 2)), none);
    }
}
