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
use crate::row::{Run, Stage};
use crate::{Dot, Malformed, Row, Span, Timestamp};

/// A line keeps so many stamps of one birth: its first, its last, and one for all between.
const MOST_OF_ONE_BIRTH: usize = 3;
/// And so many in all. Only a line that expires again and again, while nothing can be destroyed, has several births.
const MOST_IN_A_LINE: usize = 16;

/// So many are sooner looked up in a row than walked beside it.
const FEW_RUNS: usize = 4;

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

    /// Later times can only keep a line for longer.
    fn merge(self, other: Self) -> Self {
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

/// Looks up spans that come in order.
struct Cursor<'a>(&'a [(Span, Stamp)]);

impl Cursor<'_> {
    /// Takes off the front of `rest` the dots that have the stamp of its first.
    #[inline(always)]
    fn split_off(&mut self, rest: &mut Span) -> Option<(Span, Option<Stamp>)> {
        if rest.start == rest.end {
            return None;
        }
        while self
            .0
            .first()
            .is_some_and(|it| it.0.bound() <= rest.first())
        {
            self.0 = &self.0[1..];
        }
        let (end, stamp) = match self.0.first().filter(|it| it.0.lane == rest.lane) {
            Some((next, stamp)) if next.start <= rest.start => (next.end, Some(*stamp)),
            Some((next, _)) => (next.start, None),
            None => (rest.end, None),
        };
        let end = end.min(rest.end);
        let part = Span { end, ..*rest };
        rest.start = end;
        Some((part, stamp))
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

    #[inline(always)]
    fn push(&mut self, span: Span, stamp: Option<Stamp>) {
        match (self.0.last_mut(), stamp) {
            (Some(last), Some(stamp)) if last.1 == stamp && last.0.bound() == span.first() => {
                last.0.end = span.end
            }
            (_, stamp) => self.0.extend(stamp.map(|stamp| (span, stamp))),
        }
    }

    /// Gives these dots a stamp, whatever they had.
    fn set(&mut self, mut span: Span, stamp: Stamp) {
        let from = self.0.partition_point(|it| it.0.bound() < span.first());
        let touched = self.0[from..]
            .iter()
            .take_while(|it| it.0.first() <= span.bound());
        let touched = from..from + touched.count();
        let old = &self.0[touched.clone()];
        let before = old.first().filter(|it| it.0.start < span.start);
        let mut before = before.map(|it| {
            (
                Span {
                    end: span.start,
                    ..it.0
                },
                it.1,
            )
        });
        let after = old.last().filter(|it| span.end < it.0.end);
        let mut after = after.map(|it| {
            (
                Span {
                    start: span.end,
                    ..it.0
                },
                it.1,
            )
        });
        if let Some((joined, _)) = before.take_if(|it| it.1 == stamp) {
            span.start = joined.start;
        }
        if let Some((joined, _)) = after.take_if(|it| it.1 == stamp) {
            span.end = joined.end;
        }
        let new = SmallVec::<[_; 3]>::from_iter(
            [before, Some((span, stamp)), after].into_iter().flatten(),
        );
        self.0.splice(touched, new);
    }

    /// Visits each part of `spans`, which come in order, over which neither has a change of stamp.
    fn overlay(
        &self,
        other: &Self,
        spans: impl Iterator<Item = Span>,
        mut visit: impl FnMut(Span, Option<Stamp>, Option<Stamp>),
    ) {
        let (mut mine, mut theirs) = (Cursor(&self.0), Cursor(&other.0));
        for mut rest in spans {
            while let Some((mut part, a)) = mine.split_off(&mut rest) {
                while let Some((span, b)) = theirs.split_off(&mut part) {
                    visit(span, a, b);
                }
            }
        }
    }

    /// Those of both, for the dots that are live in `merged`.
    pub fn merge(&self, other: &Self, merged: &Row) -> Self {
        let mut all = Self(Vec::with_capacity(self.0.len() + other.0.len()));
        if !self.is_empty() || !other.is_empty() {
            self.overlay(other, merged.live_spans(), |span, a, b| {
                all.push(span, either(a, b))
            });
        }
        all
    }
}

fn either(a: Option<Stamp>, b: Option<Stamp>) -> Option<Stamp> {
    a.into_iter().chain(b).reduce(Stamp::merge)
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
                    return Some((label.field, span, stamp));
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
        self.stamps = whole.stamps.merge(&Stamps::default(), &self);
        self
    }

    /// The stamps for `merged`, which is the merge of this row and `other` in all else.
    pub(crate) fn merged_stamps(&self, other: &Self, merged: &Self) -> Stamps {
        // The usual delta is an add, which leaves every old stamp as it is.
        let is_new = |run: &Run| other.stage(run.state) == Stage::Live && !self.has_seen(run.span);
        if other.runs.len() > FEW_RUNS
            || self.has_notes()
            || other.has_notes()
            || !other.runs.iter().all(is_new)
        {
            return self.stamps.merge(&other.stamps, merged);
        }
        let mut all = Stamps(Vec::with_capacity(
            self.stamps.0.len() + other.stamps.0.len(),
        ));
        all.0.extend_from_slice(&self.stamps.0);
        (other.stamps.0.iter()).for_each(|(span, stamp)| all.set(*span, *stamp));
        all
    }

    /// The stamps of the dots `from`, for the dots with the same counters in another lane.
    pub(crate) fn stamps_moved(&self, mut from: Span, Span { lane, .. }: Span) -> Stamps {
        let (mut cursor, mut moved) = (Cursor(&self.stamps.0), Stamps::default());
        while let Some((span, stamp)) = cursor.split_off(&mut from) {
            moved.push(Span { lane, ..span }, stamp);
        }
        moved
    }

    /// Whether `other` has no stamp that would change one of this row's live dots.
    pub(crate) fn covers_stamps_of(&self, other: &Self) -> bool {
        let mut covered = true;
        if !other.stamps.is_empty() {
            (self.stamps).overlay(&other.stamps, self.live_spans(), |_, mine, theirs| {
                covered &= either(mine, theirs) == mine
            });
        }
        covered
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

    /// Visits the stamped dots in their order, cut wherever a run or a stamp ends, each with the place of its stamp.
    fn for_each_piece(&self, mut visit: impl FnMut(Run, usize)) {
        let (stamps, mut next) = (&self.stamps.0, 0);
        for &Run { span, state } in &self.runs {
            while let Some((dots, _)) = stamps.get(next).filter(|it| it.0.first() < span.bound()) {
                if dots.lane == span.lane && span.start < dots.end {
                    let (start, end) = (span.start.max(dots.start), span.end.min(dots.end));
                    visit(
                        Run {
                            span: Span { start, end, ..span },
                            state,
                        },
                        next,
                    );
                    if end < dots.end {
                        break;
                    }
                }
                next += 1;
            }
        }
    }

    /// The pieces of those lines that may have stamps to spare, or an unknown birth to fill in.
    fn crowded_pieces(&self) -> Vec<(Run, Stamp)> {
        #[derive(Clone, Copy, Default)]
        struct Tally {
            /// The places of its first few different stamps.
            different: [u32; MOST_OF_ONE_BIRTH],
            count: u8,
            is_crowded: bool,
        }
        let mut tallies = SmallVec::<[_; 32]>::from_elem(Tally::default(), self.labels.len());
        let (tallies, stamps, mut is_any) = (&mut tallies[..], &self.stamps.0, false);
        self.for_each_piece(|run, place| {
            let (Some(tally), stamp) = (tallies.get_mut(run.state as usize), &stamps[place].1)
            else {
                return;
            };
            let count = usize::from(tally.count);
            if tally.different[..count]
                .iter()
                .all(|it| stamps[*it as usize].1 != *stamp)
            {
                match tally
                    .different
                    .get_mut(count)
                    .filter(|_| stamp.born.is_some())
                {
                    Some(free) => (*free, tally.count) = (place as u32, tally.count + 1),
                    None => (tally.is_crowded, is_any) = (true, true),
                }
            }
        });
        let mut pieces = Vec::new();
        if is_any {
            self.for_each_piece(|run, place| {
                if tallies
                    .get(run.state as usize)
                    .is_some_and(|it| it.is_crowded)
                {
                    pieces.push((run, stamps[place].1));
                }
            });
        }
        pieces
    }

    /// This row as a replica stores it, so that a busy line does not grow with each add. The units between its first and its
    /// last count as made with the latest of them. The order in which they came makes no difference.
    #[must_use]
    pub fn thinning_stamps(mut self) -> Self {
        if self.stamps.0.len() <= MOST_OF_ONE_BIRTH {
            return self;
        }
        let mut pieces = self.crowded_pieces();
        let mut stamps = Vec::from_iter(pieces.iter_mut().map(|(run, it)| (run.state, it)));
        stamps.sort_by_key(|(state, _)| *state);
        let lines = stamps.chunk_by_mut(|a, b| a.0 == b.0);
        for line in lines.filter(|it| it.len() > MOST_OF_ONE_BIRTH) {
            // A reader would take an unknown birth from the earlier units too.
            line.sort_unstable_by_key(|(_, it)| (it.made, Reverse(it.born), it.name));
            line.iter_mut().fold(None, |latest, (_, it)| {
                it.born = it.born.or(latest);
                latest.max(it.born)
            });
            line.sort_by_key(|(_, it)| (it.born, it.is_amended));
            for of_one_birth in
                line.chunk_by_mut(|(_, a), (_, b)| (a.born, a.is_amended) == (b.born, b.is_amended))
            {
                join_the_middle(of_one_birth, MOST_OF_ONE_BIRTH);
            }
            join_the_middle(line, MOST_IN_A_LINE);
        }
        // From the last, so that joining many moves few.
        (pieces.into_iter().rev()).for_each(|(run, stamp)| self.stamps.set(run.span, stamp));
        self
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

/// Leaves at `most` so many different stamps among some that are in order, by giving the oldest but the first their merge.
fn join_the_middle<T>(stamps: &mut [(T, &mut Stamp)], most: usize) {
    let is_new = |place: &usize| stamps[*place].1 != stamps[place - 1].1;
    let mut changes = (1..stamps.len()).filter(is_new);
    if let Some((from, until)) = changes.next().zip(changes.nth_back(most - 3)) {
        let middle = &mut stamps[from..until];
        let merged = middle.iter().fold(*middle[0].1, |all, it| all.merge(*it.1));
        middle.iter_mut().for_each(|it| *it.1 = merged);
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
