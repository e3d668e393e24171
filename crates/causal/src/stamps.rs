//! When each live dot of a cart was made, and when the cart that it joined was born. Expiry goes by nothing else.
//!
//! A stamp belongs to its dots. It travels and merges with them, and ends when they do. It is in no context or token.

mod encoding;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::labels::{Kind, Label, Labels};
use crate::row::{Run, Stage, State};
use crate::spans::{self, Cursor, Edits};
use crate::{Dot, Row, Span, Timestamp};

/// A line keeps so many stamps of one birth: its first, its last, and one for all between.
const MOST_OF_ONE_BIRTH: usize = 3;
/// And so many in all. Only a line that expires again and again, while nothing can be destroyed, has several births.
const MOST_IN_A_LINE: usize = 16;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Its write had begun by then.
    pub made: Timestamp,
    /// `None` if its writer could not tell whether there was a cart to join.
    pub born: Option<Timestamp>,
    /// It corrects the stamp that its write was first stored with.
    pub is_amended: bool,
    /// What all attempts at its write have in common, if that has an idempotency key. Only rows carry it.
    #[serde(skip)]
    pub name: Option<NonZeroU64>,
}

impl Stamp {
    /// The first birth that no clock reaches. It is two million years from now.
    pub const BEYOND_CLOCKS: u64 = 1 << 56;

    /// Whether its node had no clock to trust. Its birth then says nothing of which cart it joined.
    pub fn is_lone(self) -> bool {
        self.born >= Some(Timestamp(Self::BEYOND_CLOCKS))
    }

    /// Least for the write that gives its line an id. The writes of one merge have one time, and of those the ones with names come
    /// first, since their twins have other dots.
    fn seniority(&self) -> impl Ord + use<> {
        (self.made, Reverse(self.name))
    }

    /// As their writes were made.
    fn order(&self) -> impl Ord + use<> {
        (self.made, Reverse(self.born), self.name, self.is_amended)
    }

    /// Later times can only keep a line for longer.
    pub(crate) fn merge(self, other: Self) -> Self {
        let (is_amended, born) = (self.is_amended, self.born).max((other.is_amended, other.born));
        Self {
            made: self.made.max(other.made),
            born,
            is_amended,
            name: self.name.filter(|_| self.name == other.name),
        }
    }
}

/// A stamp as rows keep it: in plain words, which are copied and compared with no branch.
#[derive(Clone, Copy, Default, Eq)]
pub(crate) struct Flat {
    made: u64,
    /// This and the name are 0 if there is none.
    born: u64,
    name: u64,
    flags: u64,
}

impl Flat {
    const HAS_BIRTH: u64 = 1;
    const IS_AMENDED: u64 = 4;
}

impl PartialEq for Flat {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        (self.made ^ other.made)
            | (self.born ^ other.born)
            | (self.name ^ other.name)
            | (self.flags ^ other.flags)
            == 0
    }
}

impl std::hash::Hash for Flat {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        Stamp::from(self).hash(hasher);
    }
}

impl std::fmt::Debug for Flat {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Stamp::from(self).fmt(f)
    }
}

impl From<Stamp> for Flat {
    #[inline]
    fn from(stamp: Stamp) -> Self {
        Self {
            made: stamp.made.0,
            born: stamp.born.unwrap_or_default().0,
            name: stamp.name.map_or(0, NonZeroU64::get),
            flags: stamp.born.map_or(0, |_| Self::HAS_BIRTH)
                | if stamp.is_amended {
                    Self::IS_AMENDED
                } else {
                    0
                },
        }
    }
}

impl From<&Flat> for Stamp {
    #[inline]
    fn from(flat: &Flat) -> Self {
        Self {
            made: Timestamp(flat.made),
            born: (flat.flags & Flat::HAS_BIRTH != 0).then_some(Timestamp(flat.born)),
            is_amended: flat.flags & Flat::IS_AMENDED != 0,
            name: NonZeroU64::new(flat.name),
        }
    }
}

/// Disjoint spans of live dots, in order. Two that touch have different stamps.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Stamps(Vec<Stamped>);

type Stamped = (Span, Flat);

impl spans::Entry for Stamped {
    type Value = Flat;

    #[inline(always)]
    fn of(span: Span, stamp: Flat) -> Self {
        (span, stamp)
    }

    #[inline(always)]
    fn span(&self) -> Span {
        self.0
    }

    #[inline(always)]
    fn value(&self) -> &Flat {
        &self.1
    }
}

/// What a merge changes in a row's stamps. It is told of dots in their order.
pub(crate) struct StampEdits<'a> {
    own: Cursor<'a, Stamped>,
    theirs: Cursor<'a, Stamped>,
    edits: Edits<Stamped>,
}

impl<'a> StampEdits<'a> {
    pub fn new(own: &'a Stamps, theirs: &'a Stamps) -> Self {
        Self {
            own: Cursor(&own.0),
            theirs: Cursor(&theirs.0),
            edits: SmallVec::new(),
        }
    }

    /// These dots are no longer live.
    pub fn end(&mut self, dots: Span) {
        match self.edits.last_mut() {
            Some((last, None)) if last.bound() == dots.first() => last.end = dots.end,
            _ => self.edits.push((dots, None)),
        }
    }

    /// These are live after the merge.
    #[inline]
    pub fn merge(&mut self, mut dots: Span) {
        while let Some((mut part, theirs)) = self.theirs.split_off(&mut dots) {
            while let Some(theirs) = theirs
                && let Some((span, own)) = self.own.split_off(&mut part)
            {
                if own != Some(theirs) {
                    let merged =
                        own.map_or(*theirs, |it| Stamp::from(it).merge(theirs.into()).into());
                    self.edits
                        .extend((own != Some(&merged)).then_some((span, Some(merged))));
                }
            }
        }
    }

    pub fn finish(self) -> Edits<Stamped> {
        self.edits
    }
}

impl Stamps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// About how many bytes they take when encoded.
    pub fn room(&self) -> usize {
        self.0.first().map_or(0, |_| 12 + 4 * self.0.len())
    }

    pub fn are_enough_to_thin(&self) -> bool {
        self.0.len() > MOST_OF_ONE_BIRTH
    }

    /// A copy with room for so many more, unless it has none.
    pub fn with_room(&self, more: usize) -> Self {
        Self(spans::with_room(
            &self.0,
            if self.is_empty() { 0 } else { more },
        ))
    }

    #[inline]
    pub fn warm(&self) {
        crate::prefetch(&self.0[..]);
    }

    pub fn edit(&mut self, edits: &Edits<Stamped>) {
        spans::edit(&mut self.0, edits);
    }

    #[inline(always)]
    fn push(&mut self, span: Span, stamp: Option<Stamp>) {
        if let Some(stamp) = stamp {
            spans::push(&mut self.0, span, stamp.into());
        }
    }
}

impl Row {
    /// The live units and values in the order of their dots, each with its field. Rows of disk formats 4 and 5 have no stamps.
    pub fn live_stamps(&self) -> impl Iterator<Item = (&[u8], Span, Option<Stamp>)> {
        let mut runs = self.live_runs().filter(|it| it.0.kind.is_contents());
        let (mut cursor, mut run) = (Cursor(&self.stamps.0), runs.next());
        std::iter::from_fn(move || {
            loop {
                let (label, rest) = run.as_mut()?;
                if let Some((span, stamp)) = cursor.split_off(rest) {
                    return Some((label.field, span, stamp.map(Stamp::from)));
                }
                run = runs.next();
            }
        })
    }

    /// The first dot of each stamp, with that stamp. It is far quicker than [`Self::live_stamps`].
    pub fn stamped_dots(&self) -> impl DoubleEndedIterator<Item = (Dot, Stamp)> {
        (self.stamps.0.iter()).map(|(span, stamp)| (span.first(), stamp.into()))
    }

    /// The field of a dot that is a live unit or value.
    pub fn field_of(&self, dot: Dot) -> Option<&[u8]> {
        let label = self.labels.get(self.state_within(dot.span())?)?;
        label.kind.is_contents().then_some(label.field)
    }

    /// The latest birth among its stamps, if it has only items, and every stamp has one. It is quicker than asking [for each](Self::live_stamps).
    pub fn latest_birth_of_items(&self) -> Option<Timestamp> {
        let (mut flags, mut latest) = (Flat::HAS_BIRTH, None);
        for (_, stamp) in &self.stamps.0 {
            (flags, latest) = (flags & stamp.flags, latest.max(Some(stamp.born)));
        }
        let is_plain = self.last_field().is_none() && !self.labels.has_any(Kind::is_bookkeeping);
        latest.filter(|_| flags != 0 && is_plain).map(Timestamp)
    }

    /// The time, the first dot and the name of each line's oldest write. The time is 0 if it is not known.
    pub fn oldest_writes(&self) -> BTreeMap<&[u8], (Timestamp, Dot, Option<NonZeroU64>)> {
        let mut oldest = BTreeMap::new();
        for (field, span, stamp) in self.live_stamps() {
            let write = (stamp.unwrap_or_default(), span.first());
            let known = oldest.entry(field).or_insert(write);
            *known = std::cmp::min_by_key(write, *known, |it| (it.0.seniority(), it.1));
        }
        let told = |(field, (stamp, dot)): (_, (Stamp, _))| (field, (stamp.made, dot, stamp.name));
        oldest.into_iter().map(told).collect()
    }

    /// This row, with the stamp that `choose` gives for each of its [`live_stamps`](Self::live_stamps).
    #[must_use]
    pub fn stamping(
        self,
        mut choose: impl FnMut(&[u8], Span, Option<Stamp>) -> Option<Stamp>,
    ) -> Self {
        let mut stamps = Stamps::default();
        (self.live_stamps())
            .for_each(|(field, span, old)| stamps.push(span, choose(field, span, old)));
        Self { stamps, ..self }
    }

    /// A row in which these dots, which come in order, are units of one field.
    pub fn live_in(field: &[u8], dots: impl Iterator<Item = (Span, Stamp)>) -> Self {
        let mut row = Self::default();
        for (span, stamp) in dots {
            spans::push(&mut row.runs, span, 0);
            row.stamps.push(span, Some(stamp));
        }
        if !row.runs.is_empty() {
            row.labels = Labels::one(Label::units(field));
        }
        row
    }

    /// This part of a row, with the stamps that it had in the `whole`.
    #[must_use]
    pub fn stamped_as_in(mut self, whole: &Self) -> Self {
        let (none, mut stamps) = (Stamps::default(), Stamps::default());
        let mut edits = StampEdits::new(&none, &whole.stamps);
        self.live_spans().for_each(|it| edits.merge(it));
        stamps.edit(&edits.finish());
        self.stamps = stamps;
        self
    }

    /// The stamps of the dots `from`, for the dots with the same counters in another lane.
    pub(crate) fn stamps_moved(&self, mut from: Span, Span { lane, .. }: Span) -> Stamps {
        let (mut cursor, mut moved) = (Cursor(&self.stamps.0), Stamps::default());
        while let Some((span, stamp)) = cursor.split_off(&mut from) {
            moved.push(Span { lane, ..span }, stamp.map(Stamp::from));
        }
        moved
    }

    /// Whether `other` has no stamp that would change one of this row's live dots.
    pub(crate) fn covers_stamps_of(&self, other: &Self) -> bool {
        let mut edits = StampEdits::new(&self.stamps, &other.stamps);
        let mut runs = Cursor(&self.runs);
        for &(mut span, _) in &other.stamps.0 {
            while let Some((dots, state)) = runs.split_off(&mut span) {
                if state.is_some_and(|it| self.stage(*it) == Stage::Live) {
                    edits.merge(dots);
                }
            }
        }
        edits.edits.is_empty()
    }

    /// This row as a replica stores it, so that a busy line does not grow with each add. The units between its first and its
    /// last count as made with the latest of them. The order in which they came makes no difference.
    #[must_use]
    pub fn thinning_stamps(mut self) -> Self {
        self.thin_stamps(|_| true);
        self
    }

    /// Thins only the lines that have any of these dots, or one next to them.
    pub(crate) fn thin_stamps_beside(&mut self, dots: &[Span]) {
        let mut states = SmallVec::<[State; 8]>::new();
        for span in dots {
            // The end of a dot can cut a run in two.
            let is_live =
                (self.state_within(*span)).is_some_and(|it| self.stage(it) == Stage::Live);
            let start = span.start.saturating_sub(u64::from(!is_live));
            let runs = self.runs_within(Span { start, ..*span });
            states.extend(
                runs.map(|it| it.state)
                    .filter(|it| self.stage(*it) == Stage::Live),
            );
        }
        states.sort_unstable();
        states.dedup();
        match states[..] {
            [] => {}
            [only] => self.thin_stamps(|it| it == only),
            ref all => self.thin_stamps(|it| all.binary_search(&it).is_ok()),
        }
    }

    pub(crate) fn thin_stamps(&mut self, is_wanted: impl Fn(State) -> bool) {
        if !self.stamps.are_enough_to_thin() {
            return;
        }
        let (mut cursor, mut pieces) = (Cursor(&self.stamps.0), SmallVec::<[_; 48]>::new());
        // What a checkout hides is thinned apart, since the next checkout's id comes from the first of the rest.
        let sold = self.hidden_by_takings();
        let mut sold = Cursor(&sold.runs);
        for &Run { mut span, state } in self.runs.iter().filter(|it| is_wanted(it.state)) {
            while let Some((mut dots, stamp)) = cursor.split_off(&mut span) {
                while let Some(stamp) = stamp
                    && let Some((dots, sale)) = sold.split_off(&mut dots)
                {
                    pieces.push(((state, sale.is_some()), dots, stamp));
                }
            }
        }
        pieces.sort_by_key(|it| it.0);
        let mut edits = Edits::<Stamped>::new();
        for line in pieces
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|it| it.len() > MOST_OF_ONE_BIRTH)
        {
            let mut kinds = SmallVec::<[(&Flat, Stamp); 8]>::new();
            for &(_, _, stamp) in line {
                // Repeats that this misses go once they are sorted.
                if !kinds.iter().rev().take(4).any(|it| it.0 == stamp) {
                    kinds.push((stamp, stamp.into()));
                }
            }
            if kinds.len() <= MOST_OF_ONE_BIRTH && kinds.iter().all(|it| it.1.born.is_some()) {
                continue;
            }
            kinds.sort_unstable_by_key(|it| it.1.order());
            kinds.dedup();
            thin(&mut kinds);
            kinds.retain(|(old, new)| **old != Flat::from(*new));
            let order = |it: &Flat| (it.made, it.born, it.name, it.flags);
            kinds.sort_unstable_by_key(|it| order(it.0));
            for (_, dots, stamp) in line {
                if let Ok(place) = kinds.binary_search_by_key(&order(stamp), |it| order(it.0)) {
                    edits.push((*dots, Some(kinds[place].1.into())));
                }
            }
        }
        drop(pieces);
        edits.sort_unstable_by_key(|it| it.0.first());
        self.stamps.edit(&edits);
    }
}

/// Gives each of a line's different stamps, which are in order, the one that is to take its place.
fn thin(stamps: &mut [(&Flat, Stamp)]) {
    // A reader would take an unknown birth from the earlier units too.
    stamps.iter_mut().fold(None, |latest, (_, it)| {
        it.born = it.born.or(latest);
        latest.max(it.born)
    });
    let birth = |it: &(&Flat, Stamp)| (it.1.born, it.1.is_amended);
    stamps.sort_by_key(|it| (birth(it), it.1.seniority()));
    for of_one_birth in stamps.chunk_by_mut(|a, b| birth(a) == birth(b)) {
        join_the_middle(of_one_birth, MOST_OF_ONE_BIRTH);
    }
    join_the_middle(stamps, MOST_IN_A_LINE);
}

/// Leaves at `most` so many different stamps among some that are in order, by giving the oldest but the first their merge.
fn join_the_middle<T>(stamps: &mut [(T, Stamp)], most: usize) {
    let is_new = |place: &usize| stamps[*place].1 != stamps[place - 1].1;
    let mut changes = (1..stamps.len()).filter(is_new);
    if let Some((from, until)) = changes.next().zip(changes.nth_back(most - 3)) {
        let middle = &mut stamps[from..until];
        let merged = middle.iter().fold(middle[0].1, |all, it| all.merge(it.1));
        middle.iter_mut().for_each(|it| it.1 = merged);
    }
}
