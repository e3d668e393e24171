//! The dots of twins: attempts at one write that could not hear of each other, and so took different dots.
//!
//! Killing one twin would not do. A shopper who saw only that one may be removing it at the same moment,
//! and the other would then bring her item back. So both stay, and the row notes that they are
//! **aliases**. A lowering ends part of an add, so an alias pairs dot with dot: the first dot of one twin is the
//! first of the other, and so on. Each such pair counts once, and when either of its dots ends both do.
//!
//! An alias may name dots that the row has not seen. The whole alias is kept until all of its dots have ended, so
//! replicas store the same bytes whatever order they saw the lowerings in. After that it is dropped.
//!
//! ```text
//! aliases = count alias*                                  in order
//! alias   = (units << 1) count (lane start)*              at least two, in order
//!         | (units << 1 | 1) step*                        in the lanes of the alias before
//! ```
//!
//! A step is the distance from the end of the previous alias's span to the start of this one's, zigzag coded.
//! A line's twins are mostly in the same two lanes, so each takes three or four bytes.

use std::borrow::Borrow;

use smallvec::SmallVec;

use crate::dots::Dots;
use crate::encoding::{Malformed, put, take};
use crate::labels::Labels;
use crate::rare::MostlyEmpty;
use crate::row::{DEAD, Run, Stage, State};
use crate::{Lane, Row, Span};

/// Two or more spans of one length that stand for the same thing, in order.
type Alias = SmallVec<[Span; 2]>;

/// A row's aliases, in order. No two have a span in common.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Aliases(Vec<Alias>);

impl MostlyEmpty for Aliases {
    fn empty() -> &'static Self {
        static EMPTY: Aliases = Aliases(Vec::new());
        &EMPTY
    }
}

impl Aliases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Span]> {
        self.0.iter().map(|alias| &alias[..])
    }

    /// How many spans are another's duplicate. It rises with every merge that adds to them.
    pub fn duplicates(&self) -> usize {
        self.0.iter().map(|alias| alias.len() - 1).sum()
    }

    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        if other.is_empty() || self == other {
            return self.clone();
        }
        Self::joining(self.0.iter().chain(&other.0))
    }

    /// Makes one alias of any that have a span in common.
    fn joining(parts: impl Iterator<Item = impl Borrow<Alias>>) -> Self {
        let mut members = Vec::<(Span, usize)>::new();
        let mut groups = Groups::default();
        for alias in parts {
            let part = groups.add();
            members.extend(alias.borrow().iter().map(|span| (*span, part)));
        }
        // A stable sort is quick on what is mostly in order already.
        members.sort_by_key(|(span, _)| *span);
        members.dedup_by(|(span, part), (kept_span, kept_part)| {
            let is_repeat = span == kept_span;
            if is_repeat {
                groups.unite(*part, *kept_part);
            }
            is_repeat
        });

        let mut aliases = vec![Alias::new(); groups.leaders.len()];
        for (span, part) in members {
            aliases[groups.leader_of(part)].push(span);
        }
        aliases.retain(|alias| alias.len() > 1);
        aliases.sort_unstable();
        Self(aliases)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put(out, self.0.len() as u64);
        let mut last: &[Span] = &[];
        for alias in &self.0 {
            let has_same_lanes = alias
                .iter()
                .map(|span| span.lane)
                .eq(last.iter().map(|span| span.lane));
            put(out, alias[0].units() << 1 | u64::from(has_same_lanes));
            if has_same_lanes {
                alias
                    .iter()
                    .zip(last)
                    .for_each(|(span, last)| put(out, zigzag(last.end, span.start)));
            } else {
                put(out, alias.len() as u64);
                for span in alias {
                    put(out, span.lane.0);
                    put(out, span.start);
                }
            }
            last = alias;
        }
    }

    /// Takes at least one alias from the front of `bytes`.
    pub fn decode(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let mut aliases = Self::default();
        for _ in 0..take(bytes)? {
            let head = take(bytes)?;
            let span = |lane, start: u64| Span {
                lane,
                start,
                end: start.saturating_add(head >> 1),
            };
            let last = aliases.0.last().map_or(&[][..], |last| last);
            let mut alias = Alias::new();
            if head & 1 == 1 {
                for last in last {
                    alias.push(span(last.lane, unzigzag(last.end, take(bytes)?)));
                }
            } else {
                for _ in 0..take(bytes)? {
                    alias.push(span(Lane(take(bytes)?), take(bytes)?));
                }
                if alias
                    .iter()
                    .map(|span| span.lane)
                    .eq(last.iter().map(|span| span.lane))
                {
                    return Err(Malformed);
                }
            }
            aliases.0.push(alias);
        }
        let is_sound = !aliases.is_empty()
            && aliases.0.iter().flatten().all(|span| span.is_valid())
            && aliases == Self::joining(aliases.0.iter());
        if is_sound {
            Ok(aliases)
        } else {
            Err(Malformed)
        }
    }
}

/// The step from one counter to another, small whichever way it goes.
pub(crate) fn zigzag(from: u64, to: u64) -> u64 {
    if to >= from {
        (to - from) << 1
    } else {
        ((from - to) << 1) - 1
    }
}

pub(crate) fn unzigzag(from: u64, step: u64) -> u64 {
    if step & 1 == 0 {
        from.wrapping_add(step >> 1)
    } else {
        from.wrapping_sub(step.div_ceil(2))
    }
}

/// Numbered things, in groups that can only grow together: a union-find.
#[derive(Default)]
struct Groups {
    /// For each element, its parent: another element of its group, or itself if it is the group's leader.
    leaders: Vec<usize>,
}

impl Groups {
    fn add(&mut self) -> usize {
        self.leaders.push(self.leaders.len());
        self.leaders.len() - 1
    }

    fn leader_of(&mut self, mut member: usize) -> usize {
        while self.leaders[member] != member {
            self.leaders[member] = self.leaders[self.leaders[member]];
            member = self.leaders[member];
        }
        member
    }

    fn unite(&mut self, one: usize, other: usize) {
        let (one, other) = (self.leader_of(one), self.leader_of(other));
        self.leaders[one.max(other)] = one.min(other);
    }
}

impl Row {
    /// A row that knows only that some attempts are twins. Each has one span for each of the write's needs.
    pub fn aliasing(attempts: &[&[Span]]) -> Self {
        let [first, _, ..] = attempts else {
            return Self::default();
        };
        let alias = |(need, model): (usize, &Span)| {
            let spans = attempts.iter().filter_map(|spans| spans.get(need).copied());
            spans
                .filter(|span| span.is_valid() && model.is_valid() && span.units() == model.units())
                .collect::<Alias>()
        };
        Self {
            aliases: Aliases::joining(first.iter().enumerate().map(alias)).into(),
            ..Self::default()
        }
    }

    /// The live spans that do not count, because an earlier twin is live too. Each lies within one run. They are not
    /// in order.
    pub(crate) fn duplicate_spans(&self) -> impl Iterator<Item = Span> {
        let is_live = |span: &Span| {
            self.state_within(*span)
                .is_some_and(|state| self.stage(state) == Stage::Live)
        };
        let slices = self.aliases.iter().flat_map(|alias| self.slices_of(alias));
        slices.flat_map(move |slice| slice.into_iter().filter(is_live).skip(1))
    }

    /// This row as if it had not seen its duplicates.
    #[must_use]
    pub fn without_duplicates(&self) -> Self {
        Self {
            aliases: self.aliases.clone(),
            receipts: self.receipts.clone(),
            ..self.without(&Self::killing(self.duplicate_spans()))
        }
    }

    /// These dots, and all their twins.
    pub(crate) fn with_twins(&self, dots: &Dots) -> Dots {
        let mut all = Vec::from_iter(dots.spans());
        for alias in self.aliases.iter() {
            for span in alias {
                for part in dots.within(*span) {
                    all.extend(alias.iter().map(|twin| Span {
                        lane: twin.lane,
                        start: twin.start + (part.start - span.start),
                        end: twin.start + (part.end - span.start),
                    }));
                }
            }
        }
        all.into_iter().collect()
    }

    /// These dots, with the first of its twins in the place of each that has any.
    pub(crate) fn first_twins(&self, dots: Dots) -> Dots {
        if self.aliases.is_empty() {
            return dots;
        }
        let later = self.aliases.iter().flat_map(|alias| &alias[1..]);
        self.with_twins(&dots).without(&later.copied().collect())
    }

    /// Every span that has an alias, seen or not.
    pub fn aliased_spans(&self) -> impl Iterator<Item = Span> {
        self.aliases.0.iter().flatten().copied()
    }

    /// Each set of spans that count as one.
    pub fn aliases(&self) -> impl Iterator<Item = &[Span]> {
        self.aliases.iter()
    }

    /// Ends the twins of every dot that has ended, in the same way, and drops the aliases whose dots have all ended.
    pub(crate) fn bury_aliases(mut self) -> Self {
        let mut aliases = self.aliases.take();
        let touched = aliases.iter().filter(|alias| self.end_of(alias).is_some());
        let slices = touched.flat_map(|alias| self.slices_of(alias));
        let mut endings = Vec::from_iter(slices.flat_map(|slice| self.endings_of(slice)));
        while !endings.is_empty() {
            self.merge_in(&Self::merge_all(&mut endings));
            // One pass is enough, unless some aliased spans overlap, as only dots that were issued twice can.
            // Following those dot by dot could take a pass for each dot, so such an alias ends whole.
            let tangled = aliases
                .iter()
                .filter(|alias| self.has_half_ended_pair(alias));
            endings = tangled
                .map(|alias| Self::killing(alias.iter().copied()))
                .collect();
        }
        aliases.0.retain(|alias| !self.has_wholly_ended(alias));
        self.aliases = aliases.into();
        self
    }

    pub(crate) fn has_unburied_aliases(&self) -> bool {
        let mut touched = self
            .aliases
            .iter()
            .filter(|alias| self.end_of(alias).is_some());
        touched.any(|alias| self.has_half_ended_pair(alias) || self.has_wholly_ended(alias))
    }

    /// Whether `other` has no alias that would change this row.
    pub(crate) fn covers_aliases_of(&self, other: &Self) -> bool {
        other.aliases.is_empty()
            || self.merge(&Self {
                aliases: other.aliases.clone(),
                ..Self::default()
            }) == *self
    }

    /// Cuts an alias into shorter ones, in each of which every span is wholly unseen or within one run.
    fn slices_of(&self, alias: &[Span]) -> impl Iterator<Item = Alias> {
        let mut rest = Alias::from_slice(alias);
        std::iter::from_fn(move || {
            let dots_in_first_state = |span: &Span| match self.runs_within(*span).next() {
                None => span.units(),
                Some(run) if run.span.start > span.start => run.span.start - span.start,
                Some(run) => run.span.end.min(span.end) - span.start,
            };
            let length = match rest.first()?.units() {
                0 => return None,
                1 => 1,
                _ => rest.iter().map(dots_in_first_state).min()?,
            };
            let slice = rest
                .iter()
                .map(|span| Span {
                    end: span.start + length,
                    ..*span
                })
                .collect();
            rest.iter_mut().for_each(|span| span.start += length);
            Some(slice)
        })
    }

    /// If any span of a [slice](Self::slices_of) has ended, rows that end each of the others in the same way.
    fn endings_of(&self, slice: Alias) -> impl Iterator<Item = Self> {
        let end = self.end_of(&slice);
        slice.into_iter().filter_map(move |span| {
            let end = end.filter(|_| self.end_of(&[span]).is_none())?;
            Some(match self.labels.get(end) {
                Some(superseded) => Self::of_run(Labels::one(superseded), Run { span, state: 0 }),
                None => Self::of_run(Labels::default(), Run { span, state: DEAD }),
            })
        })
    }

    /// Whether a dot of an alias has ended, and one of its twins has not.
    fn has_half_ended_pair(&self, alias: &[Span]) -> bool {
        self.slices_of(alias)
            .any(|slice| self.endings_of(slice).next().is_some())
    }

    /// Whether each dot of an alias has ended, or has a twin that has.
    fn has_wholly_ended(&self, alias: &[Span]) -> bool {
        self.slices_of(alias)
            .all(|slice| self.end_of(&slice).is_some())
    }

    /// The furthest state of any of these dots that have ended.
    fn end_of(&self, spans: &[Span]) -> Option<State> {
        let states = spans
            .iter()
            .flat_map(|span| self.runs_within(*span))
            .map(|run| run.state);
        states
            .filter(|state| self.stage(*state) > Stage::Live)
            .max()
    }

    /// The state of the first dot in `span` that this row has seen.
    pub(crate) fn state_within(&self, span: Span) -> Option<State> {
        self.runs_within(span).next().map(|run| run.state)
    }

    pub(crate) fn runs_within(&self, span: Span) -> impl Iterator<Item = &Run> {
        let first = self
            .runs
            .partition_point(|run| run.span.bound() <= span.first());
        self.runs[first..]
            .iter()
            .take_while(move |run| run.span.first() < span.bound())
    }
}
