//! When each live dot of a cart was made, and when the cart that it joined was born. Expiry goes by nothing else.
//!
//! A stamp belongs to its dots. It travels and merges with them, and ends when they do. It is in no context or token.
//!
//! ```text
//! stamps = entry*                          they count off the live dots, in the order of their labels
//! entry  = [4 name:8] head [dots] [made [born]]   each time is a step: from the last `made`, and from this one
//! head   = runs << 4 | has-dots << 3 | is-amended << 2 | form
//! ```
//!
//! An entry reaches to the end of so many runs, and so many dots into the next. So a busy line takes a few, however many runs it has.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::encoding::{put, take};
use crate::row::{Run, Stage, State};
use crate::spans::{self, Cursor, Edits};
use crate::{Dot, Malformed, Row, Span, Timestamp};

/// A line keeps so many stamps of one birth: its first, its last, and one for all between.
const MOST_OF_ONE_BIRTH: usize = 3;
/// And so many in all. Only a line that expires again and again, while nothing can be destroyed, has several births.
const MOST_IN_A_LINE: usize = 16;

/// In a row's list of runs or of stamps.
type Places = SmallVec<[u32; 32]>;
const NOWHERE: u32 = u32::MAX;

const IS_AMENDED: u64 = 4;
const HAS_DOTS: u64 = 8;
const UNSTAMPED: u64 = 0;
const SAME_BIRTH: u64 = 1;
const UNKNOWN_BIRTH: u64 = 2;
const OTHER_BIRTH: u64 = 3;
/// No head is this.
const BEFORE_A_NAME: u8 = (IS_AMENDED | UNSTAMPED) as u8;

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

/// Disjoint spans of live dots, in order. Two that touch have different stamps.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Stamps(Vec<(Span, Stamp)>);

type Stamped = (Span, Stamp);

impl spans::Entry for Stamped {
    type Value = Stamp;

    #[inline(always)]
    fn of(span: Span, stamp: Stamp) -> Self {
        (span, stamp)
    }

    #[inline(always)]
    fn span(&self) -> Span {
        self.0
    }

    #[inline(always)]
    fn value(&self) -> &Stamp {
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
                    let merged = own.map_or(*theirs, |it| it.merge(*theirs));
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

    /// A copy that seldom has to grow when `other` is merged into it.
    pub fn with_room_for(&self, other: &Self) -> Self {
        Self(spans::with_room(&self.0, other.0.len().min(4)))
    }

    pub fn edit(&mut self, edits: &Edits<Stamped>) {
        spans::edit(&mut self.0, edits);
    }

    #[inline(always)]
    fn push(&mut self, span: Span, stamp: Option<Stamp>) {
        if let Some(stamp) = stamp {
            spans::push(&mut self.0, span, stamp);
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
                    return Some((label.field, span, stamp.copied()));
                }
                run = runs.next();
            }
        })
    }

    /// The time, the first dot and the name of each line's oldest write. The time is 0 if it is not known. The writes of one merge
    /// have one time, and of those the ones with names come first, since their twins have other dots.
    pub fn oldest_writes(&self) -> BTreeMap<&[u8], (Timestamp, Dot, Option<NonZeroU64>)> {
        let mut oldest = BTreeMap::new();
        for (field, span, stamp) in self.live_stamps() {
            let Stamp { made, name, .. } = stamp.unwrap_or_default();
            let write = (made, span.first(), name);
            let known = oldest.entry(field).or_insert(write);
            let order = |(made, dot, name): &(_, _, Option<_>)| (*made, Reverse(*name), *dot);
            *known = std::cmp::min_by_key(write, *known, order);
        }
        oldest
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
            moved.push(Span { lane, ..span }, stamp.copied());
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

    /// The places of the live runs, in the order of their labels.
    fn live_by_label(&self) -> Places {
        let mut starts = Places::from_elem(0, self.labels.len());
        let starts = &mut starts[..];
        for run in &self.runs {
            if let Some(count) = starts.get_mut(run.state as usize) {
                *count += 1;
            }
        }
        let mut total = 0;
        for (state, start) in (0..).zip(&mut *starts) {
            match self.stage(state) {
                Stage::Live => total += std::mem::replace(start, total),
                _ => *start = NOWHERE,
            }
        }
        let mut places = Places::from_elem(0, total as usize);
        let sorted = &mut places[..];
        for (place, run) in (0..).zip(&self.runs) {
            if let Some(next) = starts
                .get_mut(run.state as usize)
                .filter(|it| **it != NOWHERE)
            {
                sorted[*next as usize] = place;
                *next += 1;
            }
        }
        places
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
        let (mut cursor, mut pieces) = (Cursor(&self.stamps.0), SmallVec::<[_; 16]>::new());
        for &Run { mut span, state } in self.runs.iter().filter(|it| is_wanted(it.state)) {
            while let Some((dots, stamp)) = cursor.split_off(&mut span) {
                if let Some(stamp) = stamp {
                    pieces.push((state, dots, stamp));
                }
            }
        }
        pieces.sort_by_key(|it| it.0);
        let mut edits = Edits::<Stamped>::new();
        for line in pieces
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|it| it.len() > MOST_OF_ONE_BIRTH)
        {
            let mut kinds = SmallVec::<[_; 8]>::new();
            for (_, _, stamp) in line {
                if kinds
                    .last()
                    .is_none_or(|it: &(&Stamp, Stamp)| it.0 != *stamp)
                {
                    kinds.push((*stamp, **stamp));
                }
            }
            kinds.sort_unstable_by_key(|it| it.0.order());
            kinds.dedup();
            thin(&mut kinds);
            kinds.retain(|(old, new)| *old != new);
            kinds.sort_unstable_by_key(|it| it.0.order());
            for (_, dots, stamp) in line.iter().filter(|_| !kinds.is_empty()) {
                if let Ok(place) = kinds.binary_search_by_key(&stamp.order(), |it| it.0.order()) {
                    edits.push((*dots, Some(kinds[place].1)));
                }
            }
        }
        drop(pieces);
        edits.sort_unstable_by_key(|it| it.0.first());
        self.stamps.edit(&edits);
    }

    pub(crate) fn encode_stamps(&self, out: &mut Vec<u8>) {
        // For each run, the first stamp that is not wholly before it.
        let (stamps, mut next) = (&self.stamps.0[..], 0);
        let mut firsts = Places::from_elem(0, self.runs.len());
        let firsts = &mut firsts[..];
        for (first, run) in firsts.iter_mut().zip(&self.runs) {
            while stamps
                .get(next)
                .is_some_and(|it| it.0.bound() <= run.span.first())
            {
                next += 1;
            }
            *first = next as u32;
        }
        let mut last = Stamp::default();
        // The entry that has yet to be written.
        let (mut runs, mut dots, mut open) = (0, None, None);
        for &place in &self.live_by_label() {
            let mut rest = self.runs[place as usize].span;
            let mut cursor = Cursor(&stamps[firsts[place as usize] as usize..]);
            while let Some((part, stamp)) = cursor.split_off(&mut rest) {
                let stamp = stamp.copied();
                if stamp != open && (runs > 0 || dots.is_some()) {
                    put_entry(out, &mut last, std::mem::take(&mut runs), dots, open);
                }
                open = stamp;
                dots = (rest.start < rest.end).then(|| part.units());
                runs += u64::from(dots.is_none());
            }
        }
        if open.is_some() {
            put_entry(out, &mut last, runs, dots, open);
        }
    }

    /// This row, which has no stamps yet, with those that [`Self::encode_stamps`] gave. No other form of them is accepted.
    pub(crate) fn with_encoded_stamps(mut self, mut bytes: &[u8]) -> Result<Self, Malformed> {
        let order = self.live_by_label();
        // For each live run, the entry that has its first dot.
        let mut firsts = Places::from_elem(NOWHERE, self.runs.len());
        let firsts = &mut firsts[..];
        let mut entries = SmallVec::<[Entry; 24]>::with_capacity(bytes.len() / 3);
        let (mut rest, mut last, mut previous) = (&order[..], Stamp::default(), None);
        // So many dots of the next run have had their entries.
        let mut taken = 0;
        while !bytes.is_empty() {
            let (runs, dots, stamp) = take_entry(&mut bytes, &mut last)?;
            if (runs == 0 && dots.is_none()) || previous.replace(stamp) == Some(stamp) {
                return Err(Malformed);
            }
            let number = entries.len() as u32;
            let mut reach =
                |place: u32| firsts[place as usize] = number.min(firsts[place as usize]);
            let whole = rest.split_off(..runs.try_into().or(Err(Malformed))?);
            for place in whole.ok_or(Malformed)? {
                reach(*place);
                taken = 0;
            }
            let mut ends_in = NOWHERE;
            if let Some(dots) = dots {
                ends_in = *rest.first().ok_or(Malformed)?;
                if !(1..self.runs[ends_in as usize].span.units() - taken).contains(&dots) {
                    return Err(Malformed);
                }
                reach(ends_in);
                taken += dots;
            }
            entries.push(Entry {
                stamp,
                ends_in,
                taken,
            });
        }
        previous.flatten().ok_or(Malformed)?;

        let entries = &entries[..];
        let mut stamps = Stamps(Vec::with_capacity(
            order.len() + entries.iter().filter(|it| it.ends_in != NOWHERE).count(),
        ));
        for ((place, run), first) in (0..).zip(&self.runs).zip(firsts) {
            let mut span = run.span;
            for entry in entries.get(*first as usize..).unwrap_or_default() {
                if entry.ends_in != place {
                    stamps.push(span, entry.stamp);
                    break;
                }
                let end = run.span.start + entry.taken;
                stamps.push(Span { end, ..span }, entry.stamp);
                span.start = end;
            }
        }
        self.stamps = stamps;
        Ok(self)
    }
}

/// As it has been decoded.
struct Entry {
    stamp: Option<Stamp>,
    /// The place of the run that it ends inside, if any, and after how many of its dots.
    ends_in: u32,
    taken: u64,
}

/// Gives each of a line's different stamps, which are in order, the one that is to take its place.
fn thin(stamps: &mut [(&Stamp, Stamp)]) {
    // A reader would take an unknown birth from the earlier units too.
    stamps.iter_mut().fold(None, |latest, (_, it)| {
        it.born = it.born.or(latest);
        latest.max(it.born)
    });
    let birth = |it: &(&Stamp, Stamp)| (it.1.born, it.1.is_amended);
    stamps.sort_by_key(birth);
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

fn form_of(stamp: Stamp, last: Stamp) -> u64 {
    match stamp.born {
        born if born == last.born => SAME_BIRTH,
        None => UNKNOWN_BIRTH,
        Some(_) => OTHER_BIRTH,
    }
}

#[inline(always)]
fn put_entry(
    out: &mut Vec<u8>,
    last: &mut Stamp,
    runs: u64,
    dots: Option<u64>,
    stamp: Option<Stamp>,
) {
    if let Some(name) = stamp.and_then(|it| it.name) {
        out.push(BEFORE_A_NAME);
        out.extend(name.get().to_le_bytes());
    }
    let form = stamp.map_or(UNSTAMPED, |it| form_of(it, *last));
    let amended = stamp.filter(|it| it.is_amended).map_or(0, |_| IS_AMENDED);
    put(
        out,
        runs << 4 | dots.map_or(0, |_| HAS_DOTS) | amended | form,
    );
    dots.into_iter().for_each(|dots| put(out, dots));
    let Some(stamp) = stamp else { return };
    put_step(out, last.made, stamp.made);
    if let Some(born) = stamp.born.filter(|_| form == OTHER_BIRTH) {
        put_step(out, stamp.made, born);
    }
    *last = stamp;
}

#[inline(always)]
fn take_entry(
    bytes: &mut &[u8],
    last: &mut Stamp,
) -> Result<(u64, Option<u64>, Option<Stamp>), Malformed> {
    let mut name = None;
    if let Some(rest) = bytes.strip_prefix(&[BEFORE_A_NAME]) {
        let (bits, rest) = rest.split_first_chunk().ok_or(Malformed)?;
        name = Some(NonZeroU64::new(u64::from_le_bytes(*bits)).ok_or(Malformed)?);
        *bytes = rest;
    }
    let head = take(bytes)?;
    let (runs, is_amended, form) = (head >> 4, head & IS_AMENDED != 0, head & 3);
    let dots = (head & HAS_DOTS != 0).then(|| take(bytes)).transpose()?;
    if form == UNSTAMPED && !is_amended && name.is_none() {
        return Ok((runs, dots, None));
    }
    let made = take_step(bytes, last.made)?;
    let born = match form {
        SAME_BIRTH => last.born,
        OTHER_BIRTH => Some(take_step(bytes, made)?),
        _ => None,
    };
    let stamp = Stamp {
        made,
        born,
        is_amended,
        name,
    };
    let is_sound = form_of(stamp, std::mem::replace(last, stamp)) == form;
    is_sound
        .then_some((runs, dots, Some(stamp)))
        .ok_or(Malformed)
}

/// Steps wrap around, so that any two times have exactly one.
fn put_step(out: &mut Vec<u8>, from: Timestamp, to: Timestamp) {
    let step = to.0.wrapping_sub(from.0).cast_signed();
    put(out, (step << 1 ^ step >> 63).cast_unsigned());
}

#[inline(always)]
fn take_step(bytes: &mut &[u8], from: Timestamp) -> Result<Timestamp, Malformed> {
    let step = take(bytes)?;
    Ok(Timestamp(
        from.0.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg()),
    ))
}
