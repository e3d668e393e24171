//! Keeping both of two writes that were given the same dots.
//!
//! No dot is issued twice, unless a node is put back to a memory snapshot together with every node that could tell. A merge
//! would then keep one label for the dot, and lose the other write. Where the labels show that these are two writes, the
//! loser gets dots that are worked out from its own, so every replica that finds the collision gives it the same ones.

use crate::claim::CLAIMS;
use crate::graft::derived_actor;
use crate::labels::{Kind, Label, Labels};
use crate::row::{Run, Stage};
use crate::{Row, STRING_FIELD, Span};

impl Row {
    /// The writes that merging `other` into this row would lose to other writes, under new dots. It is nearly always empty.
    #[must_use]
    pub fn displaced_by_merge(&self, other: &Self) -> Self {
        let mut parts = Vec::new();
        for theirs in &other.runs {
            let Some(their_label) = other.labels.get(theirs.state) else {
                continue;
            };
            let (from, until) = (theirs.span.first(), theirs.span.bound());
            let first = self.runs.partition_point(|it| it.span.bound() <= from);
            let overlaps = (self.runs[first..].iter())
                .map_while(|it| Some((it.state, it.span.within(from, Some(until))?)));
            for (state, span) in overlaps {
                if let Some(label) = self.labels.get(state).filter(|it| *it != their_label) {
                    parts.extend(displaced(
                        label.min(their_label),
                        label.max(their_label),
                        span,
                    ));
                }
            }
        }
        Self::merge_all(&mut parts)
    }

    /// A hash of what this row has live among the dots that are live in `outline`, if it has any. An outline has no labels,
    /// so this goes with it, to show that two rows mean the same writes by their dots.
    pub fn print_within(&self, outline: &Self) -> Option<u32> {
        let live = self.rewrite(|run| (self.stage(run.state) == Stage::Live).then_some(run));
        let common = live.without(&Self::killing(live.live_beyond(outline)));
        let hash = (!common.is_empty()).then(|| blake3::hash(&common.encode()))?;
        hash.as_bytes()
            .first_chunk()
            .map(|it| u32::from_le_bytes(*it))
    }
}

fn displaced(loser: Label, winner: Label, span: Span) -> Option<Row> {
    // Claims and the records of expiry name their dots, and are superseded in other fields.
    let is_a_clients =
        loser.kind.is_contents() && loser.field <= STRING_FIELD && loser.field != CLAIMS;
    // Two attempts at one write have the same timestamp, though they may have worked out different values.
    let time = |label: Label| label.assignment().map(|it| it.timestamp);
    let is_another_write = loser.field != winner.field
        || (winner.kind != Kind::Superseded
            && (loser.kind, time(loser)) != (winner.kind, time(winner)));
    (is_a_clients && is_another_write).then(|| {
        let millis = time(loser).unwrap_or_default().0.to_le_bytes();
        let source = [&[loser.kind as u8][..], &millis, loser.field].concat();
        let actor = derived_actor(
            "cartwheel collision",
            &source,
            span.lane.actor().lane(0).0,
            None,
        );
        let span = Span {
            lane: actor.lane(span.lane.number()),
            ..span
        };
        Row::of_run(Labels::one(loser), Run { span, state: 0 })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Assignment, Lane, Timestamp};

    fn dots(start: u64, end: u64) -> Span {
        let lane = Lane(7 << 48);
        Span { lane, start, end }
    }

    fn set(field: &[u8], millis: u64, value: &[u8]) -> Row {
        let timestamp = Timestamp(millis);
        Row::assigning(field, Assignment { timestamp, value }, dots(0, 1))
    }

    fn keep(own: &Row, other: &Row) -> Row {
        own.merge(other).merge(&own.displaced_by_merge(other))
    }

    #[test]
    fn two_writes_with_the_same_dots_count_once_each_however_they_meet() {
        let (mugs, pens) = (Row::live(b"mug", dots(0, 3)), Row::live(b"pen", dots(1, 5)));
        let both = keep(&mugs, &pens);
        assert_eq!(
            Vec::from_iter(both.items()),
            [(&b"mug"[..], 3), (b"pen", 4)]
        );
        assert_eq!(keep(&pens, &mugs), both);
        for copy in [&mugs, &pens, &both] {
            assert_eq!(
                [keep(&both, copy), keep(copy, &both)],
                [both.clone(), both.clone()]
            );
        }
    }

    #[test]
    fn two_sets_with_one_dot_are_kept_as_concurrent_values() {
        let both = keep(&set(b"mug", 1, b"9"), &set(b"mug", 2, b"4"));
        assert_eq!(both.line(b"mug").unwrap().values().count(), 2);
    }

    #[test]
    fn a_write_that_was_replaced_or_made_again_is_no_collision() {
        let mug = set(b"mug", 1, b"9");
        let later = [
            Row::superseding(b"mug", dots(0, 1)),
            mug.seen(),
            set(b"mug", 1, b"8"),
        ];
        assert!(later.iter().all(|it| mug.displaced_by_merge(it).is_empty()));
        let (deadline, destroyed) = (
            set(b"\xFFa", 1, b"9"),
            Row::superseding(b"\xFFb", dots(0, 1)),
        );
        assert!(deadline.displaced_by_merge(&destroyed).is_empty());
    }
}
