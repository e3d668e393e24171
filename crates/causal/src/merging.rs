//! The one merge. It works in place, and visits only the dots that the other row has, so a delta costs little however long the row is.

use smallvec::SmallVec;

use crate::labels::{Kind, Label};
use crate::row::{DEAD, Run, Stage, State};
use crate::spans::{self, Cursor, Edits};
use crate::stamps::StampEdits;
use crate::{Row, Span};

/// What [`Row::absorb`] has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Absorbed {
    pub changed: bool,
    /// It has moved a write that had another's dots.
    pub had_collision: bool,
}

/// What a merge has changed.
#[derive(Default)]
struct Reach {
    /// The dots whose state or stamp the other row has changed.
    dots: SmallVec<[Span; 4]>,
    /// Whether the aliases or burials have changed, or have ended any dots.
    has_notes: bool,
}

impl Row {
    /// A row with the further state of every dot in either row. The order of merges, and repeating one, make no difference.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self }.clone();
        }
        let (long, short) = match self.runs.len() < other.runs.len() {
            true => (other, self),
            false => (self, other),
        };
        let mut merged = long.with_room(short.runs.len().min(4));
        merged.merge_in(short);
        merged
    }

    /// Makes this row its [merge](Self::merge) with `other`.
    pub fn merge_in(&mut self, other: &Self) {
        if self.is_empty() {
            return self.clone_from(other);
        } else if other.is_empty() {
            return;
        }
        self.merge_all_but_receipts(other);
        self.merge_receipts(other);
    }

    fn merge_receipts(&mut self, other: &Self) {
        if other.receipts.is_some() {
            self.receipts = Some(self.receipts().or(other.receipts()).into());
        }
    }

    /// Whether a merge with `other` would leave this row as it is. Unlike [`Self::covers`], it tells two writes with one dot apart.
    pub fn has_merged(&self, other: &Self) -> bool {
        if self.has_notes() || other.has_notes() {
            return self.merge(other) == *self;
        }
        let (mut own, mut stamps) = (
            Cursor(&self.runs),
            StampEdits::new(&self.stamps, &other.stamps),
        );
        for &Run { mut span, state } in &other.runs {
            let theirs = other.labels.get(state);
            while let Some((dots, mine)) = own.split_off(&mut span) {
                let Some(mine) = mine.map(|it| self.labels.get(*it)) else {
                    return false;
                };
                let Some(mine) = mine else { continue };
                let progress = |it: Label| it.kind == Kind::Superseded;
                if theirs.is_none_or(|it| it != mine && (progress(mine), mine) < (progress(it), it))
                {
                    return false;
                }
                if !progress(mine) {
                    stamps.merge(dots);
                }
            }
        }
        stamps.finish().is_empty() && self.receipts().includes(other.receipts())
    }

    /// Merges all of `rows`, and leaves them empty. It merges by halves, because merging one at a time could move the
    /// first row's runs once for every other row.
    pub fn merge_all(rows: &mut [Self]) -> Self {
        match rows {
            [] => Self::default(),
            [only] => std::mem::take(only),
            _ => {
                let (left, right) = rows.split_at_mut(rows.len() / 2);
                let (mut long, mut short) = (Self::merge_all(left), Self::merge_all(right));
                if (long.has_notes(), long.runs.len()) < (short.has_notes(), short.runs.len()) {
                    std::mem::swap(&mut long, &mut short);
                }
                long.merge_in(&short);
                long
            }
        }
    }

    /// The merge of a batch of deltas. It takes all their dots first, since each would otherwise meet the burials of all before it.
    pub fn merge_batch<'a>(rows: impl Iterator<Item = &'a Self> + Clone) -> Self {
        const AT_ONCE: usize = 8;
        if rows.clone().nth(2).is_none() || rows.clone().any(|it| !it.aliases.is_empty()) {
            let mut merged = Self::default();
            rows.for_each(|it| merged.merge_in(it));
            return merged;
        }
        let mut parts = Vec::<Self>::new();
        for (place, row) in rows.clone().enumerate() {
            parts.resize_with(place / AT_ONCE + 1, Self::default);
            let part = &mut parts[place / AT_ONCE];
            if !row.runs.is_empty() {
                part.merge_dots(row);
            }
            part.merge_receipts(row);
        }
        Self::merge_all(&mut parts).with_burials_of(rows)
    }

    /// What a replica does with a delta: it [merges, keeping both](Self::merge_keeping_both) of two writes with the same dots, and
    /// [tidies](Self::tidied) the result. This row must be tidy already. Its receipts are left as they are.
    pub fn absorb(&mut self, incoming: &Self) -> Absorbed {
        let displaced = self.displaced_by_merge(incoming);
        let was_thinned = self.stamps.are_enough_to_thin();
        let reach = self.merge_all_but_receipts(incoming);
        let had_collision = self.keep(&displaced);
        let changed = had_collision || reach.has_notes || !reach.dots.is_empty();
        if changed {
            self.end_leftovers();
            match was_thinned && !had_collision && !reach.has_notes {
                true => self.thin_stamps_beside(&reach.dots),
                false => self.thin_stamps(|_| true),
            }
        }
        Absorbed {
            changed,
            had_collision,
        }
    }

    /// This row as a replica stores it: with [thinned](Self::thinning_stamps) stamps, and nothing left of the lines that have gone.
    #[must_use]
    pub fn tidied(mut self) -> Self {
        self.end_leftovers();
        self.thinning_stamps()
    }

    fn end_leftovers(&mut self) {
        // The end of one reprieve can be that of another.
        for _ in 0..2 {
            if let Some(row) = self.ending_reprieves() {
                *self = row;
            }
        }
        if self.labels.has_any(Kind::takes) {
            *self = std::mem::take(self).burying_idle_lowerings();
        }
        if self.labels.has(Kind::Superseded) {
            *self = std::mem::take(self).burying_traces();
        }
    }

    fn merge_all_but_receipts(&mut self, other: &Self) -> Reach {
        let mut reach = self.merge_dots(other);
        if self.aliases.is_empty()
            && other.aliases.is_empty()
            && self.has_dead_all_buried_by(other)
            && self.burials.are_all_ahead_of(other)
        {
            return reach;
        }
        let (aliases, burials) = (self.aliases.take(), self.burials.take());
        let weight = self.weight();
        self.aliases = aliases.merge(&other.aliases).into();
        if !self.aliases.is_empty() {
            *self = std::mem::take(self).bury_aliases();
        }
        *self = std::mem::take(self).with_burials(burials.merge(&other.burials));
        reach.has_notes = *self.aliases != aliases
            || *self.burials != burials
            || self.weight() != weight.saturating_add(aliases.duplicates() as u64);
        reach
    }

    /// Merges the runs, with their labels and stamps.
    fn merge_dots(&mut self, other: &Self) -> Reach {
        let (states, new_labels) = self.labels.include(&other.labels);
        match new_labels[..] {
            [] => {}
            [only] => (self.runs.iter_mut())
                .for_each(|it| it.state = it.state.saturating_add((only <= it.state).into())),
            ref all => {
                for run in self.runs.iter_mut().filter(|it| it.state != DEAD) {
                    run.state += all.partition_point(|it| *it <= run.state) as State;
                }
            }
        }
        // Only a dot that was issued twice can be live in one field and superseded in an earlier one.
        let is_live = |state| self.stage(state) == Stage::Live;
        let progress = |state| (!is_live(state), state);
        let (mut own, mut runs) = (Cursor(&self.runs), Edits::<Run>::new());
        let mut stamps = StampEdits::new(&self.stamps, &other.stamps);
        let mut may_have_spare_labels = false;
        for &Run { mut span, state } in &other.runs {
            let theirs = states.get(state as usize).copied().unwrap_or(DEAD);
            while let Some((dots, mine)) = own.split_off(&mut span) {
                let further = match mine {
                    Some(&mine) if mine == theirs => mine,
                    Some(&mine) if progress(mine) > progress(theirs) => {
                        may_have_spare_labels |= !new_labels.is_empty();
                        mine
                    }
                    _ => {
                        runs.push((dots, Some(theirs)));
                        may_have_spare_labels |= mine.is_some();
                        if !is_live(theirs) && mine.is_some_and(|it| is_live(*it)) {
                            stamps.end(dots);
                        }
                        theirs
                    }
                };
                if is_live(further) {
                    stamps.merge(dots);
                }
            }
        }
        let stamps = stamps.finish();
        let mut reach = Reach::default();
        reach.dots.extend(runs.iter().map(|it| it.0));
        reach.dots.extend(stamps.iter().map(|it| it.0));
        spans::edit(&mut self.runs, &runs);
        self.stamps.edit(&stamps);
        if may_have_spare_labels && let Some(labels) = self.labels.used_by(&mut self.runs) {
            self.labels = labels;
        }
        reach
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Assignment, Context, Dot, Lane, Stamp, Timestamp};

    /// Few dots, fields and times, so that they often meet.
    fn write(has_notes: bool) -> impl Strategy<Value = Row> {
        write_in(has_notes, |field, _| field)
    }

    /// `field_of` chooses the field of some dots, given a random one.
    fn write_in(has_notes: bool, field_of: fn(u8, Span) -> u8) -> impl Strategy<Value = Row> {
        let span = || {
            (1..4u64, 0..24u64, 1..4u64).prop_map(|(lane, start, units)| Span {
                lane: Lane(lane << 40),
                start,
                end: start + units,
            })
        };
        let stamp = (
            0..6u64,
            prop::option::of(0..3u64),
            prop::bool::weighted(0.1),
        );
        let stamp = stamp.prop_map(|(made, born, is_amended)| Stamp {
            made: Timestamp(made),
            born: born.map(Timestamp),
            is_amended,
            name: None,
        });
        let kinds = 0..if has_notes { 14 } else { 10 };
        (
            kinds,
            b'a'..b'e',
            span(),
            span(),
            prop::option::weighted(0.9, stamp),
        )
            .prop_map(move |(kind, field, span, other, stamp)| {
                let field = if kind < 9 {
                    field_of(field, span)
                } else {
                    field
                };
                let (field, timestamp, value) = (&[field], Timestamp(other.start % 3), b"5");
                let row = match kind {
                    0..6 => Row::live(field, span),
                    6 | 7 => Row::assigning(field, Assignment { timestamp, value }, span),
                    8 => Row::superseding(field, span),
                    9 => Row::killing([span]),
                    10 => Context::of(&Row::killing([span])).burying([&field[..]].into_iter()),
                    11 => (Context::of(&Row::killing([span])).burying([&field[..]].into_iter()))
                        .expecting(),
                    12 => Context::of(&Row::killing([span]).merge(&Row::live(field, other)))
                        .expecting(Timestamp(1)),
                    _ => Row::aliasing(&[
                        &[span],
                        &[Span {
                            lane: Lane(9 << 40),
                            ..span
                        }],
                    ]),
                };
                row.stamping(|_, _, _| stamp)
            })
    }

    fn row(most_writes: usize, has_notes: bool) -> impl Strategy<Value = Row> {
        vec(write(has_notes), 1..most_writes).prop_map(|mut it| Row::merge_all(&mut it))
    }

    /// For each dot, how far it has come, and its stamp.
    type Model<'a> = BTreeMap<Dot, ((Stage, Option<Label<'a>>), Option<Stamp>)>;

    fn model(row: &Row) -> Model<'_> {
        let mut dots = Model::new();
        for &Run { span, state } in &row.runs {
            dots.extend(
                span.dots()
                    .map(|it| (it, ((row.stage(state), row.labels.get(state)), None))),
            );
        }
        for (_, span, stamp) in row.live_stamps() {
            span.dots()
                .for_each(|it| dots.get_mut(&it).unwrap().1 = stamp);
        }
        dots
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn a_merge_takes_the_further_state_of_each_dot(one in row(40, false), other in prop_oneof![row(3, false), row(40, false)]) {
            let mut expected = model(&one);
            for (dot, (state, stamp)) in model(&other) {
                let known = expected.entry(dot).or_insert((state, stamp));
                known.0 = known.0.max(state);
                known.1 = known.1.into_iter().chain(stamp).reduce(Stamp::merge).filter(|_| known.0.0 == Stage::Live);
            }
            let mut merged = one.clone();
            merged.merge_in(&other);
            prop_assert_eq!(model(&merged), expected);
            prop_assert_eq!(&merged, &other.merge(&one));
            prop_assert_eq!((one.has_merged(&other), merged.has_merged(&other)), (merged == one, true));
            prop_assert_eq!(Row::decode(&merged.encode()), Ok(merged));
        }

        #[test]
        fn a_batch_merges_as_its_rows_would_one_by_one(
            // Burials end a dot that was issued twice, or not, by the order of the merges.
            mut writes in vec(write_in(true, |_, it| b'a' + (it.lane.0 >> 40) as u8), 1..60),
            has_twins: bool,
        ) {
            writes.retain(|it| has_twins || it.aliases.is_empty());
            let rows = Vec::from_iter(writes.chunks_mut(2).map(Row::merge_all));
            let expected = rows.iter().fold(Row::default(), |all, it| all.merge(it));
            prop_assert_eq!(Row::merge_batch(rows.iter()), expected);
        }

        #[test]
        fn to_absorb_a_delta_is_to_merge_it_and_tidy_the_whole_row(deltas in vec(prop_oneof![9 => row(3, true), 1 => row(20, true)], 1..40)) {
            let mut stored = Row::default();
            for delta in deltas {
                let (merged, had_collision) = stored.merge_keeping_both(&delta);
                let (changed, expected) = (merged != stored, merged.tidied());
                prop_assert_eq!(stored.absorb(&delta), Absorbed { changed, had_collision });
                prop_assert_eq!(&stored, &expected);
                stored = expected;
            }
        }
    }
}
