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

mod bunches;

use std::borrow::Borrow;
use std::cell::RefCell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use smallvec::SmallVec;

use self::bunches::{Bunch, bunches_of, have_same_lanes};
use crate::dots::Dots;
use crate::encoding::{Malformed, put, take};
use crate::labels::Labels;
use crate::rare::MostlyEmpty;
use crate::row::{DEAD, Run, Stage, State};
use crate::{Lane, Row, Span};

/// Two or more spans of one length that stand for the same thing, in order.
type Alias = SmallVec<[Span; 2]>;

/// A row's aliases. Its copies share them, since few merges change any.
#[derive(Clone, Default)]
pub(crate) struct Aliases(Option<Arc<List>>);

struct List {
    /// In order. No two have a span in common.
    aliases: Vec<Alias>,
    bunches: Vec<Bunch>,
    duplicates: usize,
    encoded: Vec<u8>,
}

/// A hot cart's row is decoded again and again, with the same aliases. So the last few lists of these lengths in bytes are kept.
const LISTS_KEPT: usize = 4;
const KEPT_LENGTHS: std::ops::Range<usize> = if cfg!(test) { 0 } else { 128 }..1 << 20;

thread_local! {
    static DECODED: RefCell<Vec<Arc<List>>> = const { RefCell::new(Vec::new()) };
}

impl MostlyEmpty for Aliases {
    fn empty() -> &'static Self {
        static EMPTY: Aliases = Aliases(None);
        &EMPTY
    }
}

impl PartialEq for Aliases {
    fn eq(&self, other: &Self) -> bool {
        let (one, other) = (self.encoded(), other.encoded());
        std::ptr::eq(one, other) || one == other
    }
}

impl Eq for Aliases {}

impl Hash for Aliases {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.all().hash(hasher);
    }
}

impl fmt::Debug for Aliases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Aliases").field(&self.all()).finish()
    }
}

impl Aliases {
    fn of(aliases: Vec<Alias>) -> Self {
        Self((!aliases.is_empty()).then(|| {
            Arc::new(List {
                bunches: bunches_of(&aliases),
                duplicates: aliases.iter().map(|alias| alias.len() - 1).sum(),
                encoded: encode(&aliases),
                aliases,
            })
        }))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn all(&self) -> &[Alias] {
        self.0.as_ref().map_or(&[], |it| &it.aliases)
    }

    fn bunches(&self) -> &[Bunch] {
        self.0.as_ref().map_or(&[], |it| &it.bunches)
    }

    fn encoded(&self) -> &[u8] {
        self.0.as_ref().map_or(&[0], |it| &it.encoded)
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Span]> {
        self.all().iter().map(|alias| &alias[..])
    }

    fn members_of<'a>(&'a self, bunch: &'a Bunch) -> impl Iterator<Item = &'a Alias> {
        bunch.members.iter().map(|it| &self.all()[*it as usize])
    }

    /// Those of the bunches whose hulls matter, in no order.
    fn near(&self, matter: impl Fn(&[Span]) -> bool) -> impl Iterator<Item = &Alias> {
        let bunches = self.bunches().iter().filter(move |it| matter(&it.hulls));
        bunches.flat_map(|it| self.members_of(it))
    }

    /// How many spans are another's duplicate. It rises with every merge that adds to them.
    pub fn duplicates(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.duplicates)
    }

    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        if self.all().len() < other.all().len() {
            return other.merge(self);
        } else if other.is_empty() || self == other {
            return self.clone();
        }
        let mut rest = self.all();
        let new = Vec::from_iter(other.all().iter().filter(|alias| {
            if rest.first() != Some(alias) {
                rest = &rest[rest.partition_point(|it| it < alias)..];
            }
            let is_known = rest.first() == Some(alias);
            rest = &rest[usize::from(is_known)..];
            !is_known
        }));
        if new.is_empty() {
            return self.clone();
        }
        let dots = Dots::from_iter(new.iter().copied().flatten().copied());
        let meet = |spans: &[Span]| spans.iter().any(|it| dots.within(*it).next().is_some());
        let touched = Vec::from_iter(self.near(meet).filter(|it| meet(it)));
        let mut all = self.without(touched.clone());
        all.extend(Self::joining(new.into_iter().chain(touched)));
        all.sort();
        Self::of(all)
    }

    fn without(&self, mut some: Vec<&Alias>) -> Vec<Alias> {
        some.sort_unstable();
        let mut some = some.into_iter().peekable();
        let kept = self.all().iter().filter(|it| some.next_if_eq(it).is_none());
        kept.map(|it| Alias::from_slice(it)).collect()
    }

    /// Makes one alias of any that have a span in common.
    fn joining(parts: impl Iterator<Item = impl Borrow<Alias>>) -> Vec<Alias> {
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
        aliases
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.encoded());
    }

    /// Takes at least one alias from the front of `bytes`.
    pub fn decode(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        DECODED.with_borrow_mut(|kept| {
            if let Some(list) = kept.iter().find(|it| bytes.starts_with(&it.encoded)) {
                *bytes = &bytes[list.encoded.len()..];
                return Ok(Self(Some(list.clone())));
            }
            let aliases = Self::of(Self::parse(bytes)?);
            if KEPT_LENGTHS.contains(&aliases.encoded().len()) {
                kept.truncate(LISTS_KEPT - 1);
                kept.splice(..0, aliases.0.clone());
            }
            Ok(aliases)
        })
    }

    fn parse(bytes: &mut &[u8]) -> Result<Vec<Alias>, Malformed> {
        let mut aliases = Vec::<Alias>::new();
        for _ in 0..take(bytes)? {
            let head = take(bytes)?;
            let span = |lane, start: u64| Span {
                lane,
                start,
                end: start.saturating_add(head >> 1),
            };
            let last = aliases.last().map_or(&[][..], |last| last);
            let mut alias = Alias::new();
            if head & 1 == 1 {
                for last in last {
                    alias.push(span(last.lane, unzigzag(last.end, take(bytes)?)));
                }
            } else {
                for _ in 0..take(bytes)? {
                    alias.push(span(Lane(take(bytes)?), take(bytes)?));
                }
                if have_same_lanes(&alias, last) {
                    return Err(Malformed);
                }
            }
            aliases.push(alias);
        }
        let mut spans = Vec::from_iter(aliases.iter().flatten().copied());
        spans.sort();
        let is_sound = !aliases.is_empty()
            && aliases.is_sorted()
            && aliases.iter().all(|it| it.len() > 1 && it.is_sorted())
            && spans.iter().all(|span| span.is_valid())
            && spans.is_sorted_by(|a, b| a < b);
        is_sound.then_some(aliases).ok_or(Malformed)
    }
}

fn encode(aliases: &[Alias]) -> Vec<u8> {
    let (mut out, mut last) = (Vec::new(), &[][..]);
    put(&mut out, aliases.len() as u64);
    for alias in aliases {
        let has_same_lanes = have_same_lanes(alias, last);
        put(&mut out, alias[0].units() << 1 | u64::from(has_same_lanes));
        if has_same_lanes {
            for (span, last) in alias.iter().zip(last) {
                put(&mut out, zigzag(last.end, span.start));
            }
        } else {
            put(&mut out, alias.len() as u64);
            for span in alias {
                put(&mut out, span.lane.0);
                put(&mut out, span.start);
            }
        }
        last = alias;
    }
    out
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
            aliases: Aliases::of(Aliases::joining(first.iter().enumerate().map(alias))).into(),
            ..Self::default()
        }
    }

    /// The live spans that do not count, because an earlier twin is live too. Each lies within one run. They are not
    /// in order.
    pub(crate) fn duplicate_spans(&self) -> impl Iterator<Item = Span> {
        self.aliases.iter().flat_map(|it| self.duplicates_in(it))
    }

    fn duplicates_in(&self, alias: &[Span]) -> impl Iterator<Item = Span> {
        let is_live = |span: &Span| {
            self.state_within(*span)
                .is_some_and(|state| self.stage(state) == Stage::Live)
        };
        (self.slices_of(alias)).flat_map(move |slice| slice.into_iter().filter(is_live).skip(1))
    }

    /// Tells how many dots of those spans are in some state. It may name a state many times.
    pub(crate) fn count_duplicates(&self, mut tell: impl FnMut(State, u64)) {
        let state_throughout = |hull: &Span| {
            let run = self.runs_within(*hull).next()?;
            let is_whole = run.span.start <= hull.start && hull.end <= run.span.end;
            Some(run.state).filter(|it| is_whole && self.stage(*it) == Stage::Live)
        };
        for bunch in self.aliases.bunches() {
            let states = bunch.hulls.iter().map(state_throughout);
            if let Some(states) = states.collect::<Option<SmallVec<[_; 2]>>>() {
                states[1..].iter().for_each(|it| tell(*it, bunch.units));
                continue;
            }
            for span in (self.aliases.members_of(bunch)).flat_map(|it| self.duplicates_in(it)) {
                (self.state_within(span)).inspect(|it| tell(*it, span.units()));
            }
        }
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
        let may_add_some = |hulls: &[Span]| {
            let parts = hulls.iter().map(|it| (dots.within(*it).next(), *it));
            parts.clone().any(|(part, _)| part.is_some())
                && !parts.clone().all(|(part, hull)| part == Some(hull))
        };
        let mut near = self.aliases.near(may_add_some).peekable();
        if near.peek().is_none() {
            return dots.clone();
        }
        let mut all = Vec::from_iter(dots.spans());
        for alias in near {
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
        self.aliases.all().iter().flatten().copied()
    }

    /// Each set of spans that count as one.
    pub fn aliases(&self) -> impl Iterator<Item = &[Span]> {
        self.aliases.iter()
    }

    /// Ends the twins of every dot that has ended, in the same way, and drops the aliases whose dots have all ended.
    pub(crate) fn bury_aliases(mut self) -> Self {
        let aliases = self.aliases.take();
        let slices = self.touched(&aliases).flat_map(|it| self.slices_of(it));
        let mut endings = Vec::from_iter(slices.flat_map(|slice| self.endings_of(slice)));
        while !endings.is_empty() {
            self.merge_in(&Self::merge_all(&mut endings));
            // One pass is enough, unless some aliased spans overlap, as only dots that were issued twice can.
            // Following those dot by dot could take a pass for each dot, so such an alias ends whole.
            let tangled = (self.touched(&aliases)).filter(|it| self.has_half_ended_pair(it));
            endings = tangled
                .map(|alias| Self::killing(alias.iter().copied()))
                .collect();
        }
        let over = Vec::from_iter((self.touched(&aliases)).filter(|it| self.has_wholly_ended(it)));
        self.aliases = match over.is_empty() {
            true => aliases.clone().into(),
            false => Aliases::of(aliases.without(over)).into(),
        };
        self
    }

    /// The aliases of which any dot has ended.
    fn touched<'a>(&self, aliases: &'a Aliases) -> impl Iterator<Item = &'a Alias> {
        let has_an_end = |spans: &[Span]| self.end_of(spans).is_some();
        aliases.near(has_an_end).filter(move |it| has_an_end(it))
    }

    pub(crate) fn has_unburied_aliases(&self) -> bool {
        let mut touched = self.touched(&self.aliases);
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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn span() -> impl Strategy<Value = Span> {
        (1..4u64, 0..30u64, 1..3u64).prop_map(|(lane, start, units)| Span {
            lane: Lane(lane << 40),
            start,
            end: start + units,
        })
    }

    fn aliases() -> impl Strategy<Value = Aliases> {
        let pair = |(one, other): (Span, Span)| {
            let end = other.start + one.units();
            Alias::from([one, Span { end, ..other }])
        };
        vec((span(), span()).prop_map(pair), 0..25)
            .prop_map(|pairs| Aliases::of(Aliases::joining(pairs.iter())))
    }

    /// Its runs are mostly long, as those of a line that stays.
    fn row() -> impl Strategy<Value = Row> {
        (aliases(), vec(span(), 0..3), vec(span(), 0..3)).prop_map(|(aliases, gaps, dead)| {
            let whole = |lane: u64| Span {
                lane: Lane(lane << 40),
                start: 0,
                end: 40,
            };
            let live = Row::merge_all(&mut [1, 2, 3].map(|it| Row::live(b"mug", whole(it))));
            Row {
                aliases: aliases.into(),
                ..(live.without(&Row::killing(gaps))).merge(&Row::killing(dead))
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn a_merge_joins_all_that_have_a_span_in_common(one in aliases(), other in aliases()) {
            let expected = Aliases::joining(one.all().iter().chain(other.all()));
            let merged = one.merge(&other);
            prop_assert_eq!(merged.all(), &expected[..]);
            prop_assert_eq!(&merged.merge(&one), &merged);
            for _ in 0..2 {
                let bytes = [merged.encoded(), b"rest"].concat();
                let rest = &mut &bytes[..];
                let decoded = Aliases::decode(rest).unwrap_or_default();
                prop_assert_eq!((decoded.all(), *rest), (&expected[..], &b"rest"[..]));
            }
        }

        #[test]
        fn bunches_pass_over_no_alias_that_matters(row in row(), some in vec(span(), 0..4), is_all_but: bool) {
            let mut counted = 0;
            row.count_duplicates(|_, units| counted += units);
            prop_assert_eq!(counted, row.duplicate_spans().map(Span::units).sum::<u64>());

            let mut touched = Vec::from_iter(row.touched(&row.aliases));
            touched.sort();
            let expected = row.aliases.all().iter().filter(|it| row.end_of(it).is_some());
            prop_assert_eq!(touched, Vec::from_iter(expected));

            let mut dots = Dots::from_iter(some);
            if is_all_but {
                dots = Dots::from_iter(row.spans()).without(&dots);
            }
            let mut expected = Vec::from_iter(dots.spans());
            for alias in row.aliases() {
                for step in 0..alias[0].units() {
                    let twins = alias.iter().filter_map(|it| it.dots().nth(step as usize));
                    if twins.clone().any(|it| dots.contains(it)) {
                        expected.extend(twins.map(|it| it.span()));
                    }
                }
            }
            prop_assert_eq!(row.with_twins(&dots), Dots::from_iter(expected));
        }
    }
}
