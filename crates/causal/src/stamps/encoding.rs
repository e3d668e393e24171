//! Stamps as bytes.
//!
//! ```text
//! stamps = entry*                          they count off the live dots, in the order of their labels
//! entry  = [4 name:8] head [dots] [made [born]]   each time is a step: from the last `made`, and from this one
//! head   = runs << 4 | has-dots << 3 | is-amended << 2 | form
//! ```
//!
//! An entry reaches to the end of so many runs, and so many dots into the next. So a busy line takes a few, however many runs it has.

use smallvec::SmallVec;

use super::{Flat, Stamps};
use crate::encoding::{put, take};
use crate::labels::Kind;
use crate::scratch::with_table;
use crate::spans;
use crate::{Malformed, Row, Span};

/// No place in a list of runs or of entries.
const NOWHERE: u32 = u32::MAX;

const IS_AMENDED: u64 = Flat::IS_AMENDED;
const HAS_DOTS: u64 = 8;
const UNSTAMPED: u64 = 0;
const SAME_BIRTH: u64 = 1;
const UNKNOWN_BIRTH: u64 = 2;
const OTHER_BIRTH: u64 = 3;
/// No head is this.
const BEFORE_A_NAME: u8 = (IS_AMENDED | UNSTAMPED) as u8;
/// Stands for the lack of a stamp. None has such flags.
const NONE: Flat = Flat {
    made: 0,
    born: 0,
    name: 0,
    flags: u64::MAX,
};

/// As it has been decoded.
struct Entry {
    stamp: Flat,
    /// The place of the run that it ends inside, if any, and the counter at which it does.
    ends_in: u32,
    end: u64,
}

impl Row {
    /// Runs `work` with the places of the live runs in the order of their labels, and a table that has [`NOWHERE`] for each run.
    #[inline(always)]
    fn by_label<R>(&self, work: impl FnOnce(&[u32], &mut [u32]) -> R) -> R {
        with_table(
            2 * self.runs.len() + self.labels.len() + 1,
            NOWHERE,
            |table| {
                let (order, rest) = table.split_at_mut(self.runs.len());
                let (table, starts) = rest.split_at_mut(self.runs.len());
                let live = self.sort_by_label(order, starts);
                work(&order[..live], table)
            },
        )
    }

    /// Says how many runs are live. `starts` has room for each label, and then for the dead runs.
    fn sort_by_label(&self, places: &mut [u32], starts: &mut [u32]) -> usize {
        let dead = starts.len() - 1;
        starts.fill(0);
        for run in &self.runs {
            starts[dead.min(run.state as usize)] += 1;
        }
        // The runs that are not live go behind the others, and are cut off.
        let (mut live, mut ended) = (0, self.runs.len() as u32);
        let kinds = self.labels.kinds().chain([Kind::Superseded]);
        for (start, kind) in starts.iter_mut().zip(kinds) {
            let is_live = kind != Kind::Superseded;
            let count = std::mem::take(start);
            ended -= if is_live { 0 } else { count };
            *start = if is_live { live } else { ended };
            live += if is_live { count } else { 0 };
        }
        for (place, run) in (0..).zip(&self.runs) {
            let next = &mut starts[dead.min(run.state as usize)];
            places[*next as usize] = place;
            *next += 1;
        }
        live as usize
    }

    pub(crate) fn encode_stamps(&self, out: &mut Vec<u8>) {
        self.by_label(|order, firsts| self.put_entries(order, firsts, out));
    }

    fn put_entries(&self, order: &[u32], firsts: &mut [u32], out: &mut Vec<u8>) {
        // For each run, the first stamp that is not wholly before it.
        let (stamps, mut next) = (&self.stamps.0[..], 0);
        for (first, run) in firsts.iter_mut().zip(&self.runs) {
            while (stamps.get(next)).is_some_and(|it| it.0.bound() <= run.span.first()) {
                next += 1;
            }
            *first = next as u32;
        }
        // The entry that has yet to be written. No span has 0 dots.
        let (mut last, mut runs, mut dots, mut open) = (&Flat::default(), 0, 0, &NONE);
        for &place in order {
            let Span {
                lane,
                mut start,
                end,
            } = self.runs[place as usize].span;
            let mut next = firsts[place as usize] as usize;
            while start < end {
                let (until, stamp) = match stamps.get(next).filter(|it| it.0.lane == lane) {
                    Some((span, stamp)) if span.start <= start => {
                        next += 1;
                        (span.end, stamp)
                    }
                    Some((span, _)) => (span.start, &NONE),
                    None => (end, &NONE),
                };
                if stamp != open && runs | dots > 0 {
                    put_entry(out, &mut last, std::mem::take(&mut runs), dots, open);
                }
                open = stamp;
                dots = if until < end { until - start } else { 0 };
                runs += u64::from(dots == 0);
                start = until;
            }
        }
        if *open != NONE {
            put_entry(out, &mut last, runs, dots, open);
        }
    }

    /// Gives this row, which has no stamps yet, those that [`Self::encode_stamps`] gave. No other form of them is accepted.
    pub(crate) fn decode_stamps(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        self.stamps = self.by_label(|order, firsts| self.take_entries(order, firsts, bytes))?;
        Ok(())
    }

    /// `firsts` is to have, for each live run, the entry that has its first dot.
    fn take_entries(
        &self,
        order: &[u32],
        firsts: &mut [u32],
        mut bytes: &[u8],
    ) -> Result<Stamps, Malformed> {
        let mut entries = SmallVec::<[Entry; 2]>::with_capacity(bytes.len().saturating_sub(10) / 2);
        let (mut rest, mut last, mut previous) = (order, Flat::default(), None);
        // So many dots of the next run have had their entries.
        let (mut taken, mut cuts) = (0, 0);
        while !bytes.is_empty() {
            let (runs, dots, stamp) = take_entry(&mut bytes, &mut last)?;
            if runs | dots == 0 || previous.replace(stamp) == Some(stamp) {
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
            let (mut ends_in, mut end) = (NOWHERE, 0);
            if dots > 0 {
                ends_in = *rest.first().ok_or(Malformed)?;
                let span = self.runs[ends_in as usize].span;
                if dots >= span.units() - taken {
                    return Err(Malformed);
                }
                reach(ends_in);
                (taken, cuts) = (taken + dots, cuts + 1);
                end = span.start + taken;
            }
            entries.push(Entry {
                stamp,
                ends_in,
                end,
            });
        }
        previous.filter(|it| *it != NONE).ok_or(Malformed)?;

        // There is room for the stamp of a write.
        let (entries, mut stamps) = (&entries[..], Vec::with_capacity(order.len() + cuts + 1));
        for ((place, run), first) in (0..).zip(&self.runs).zip(firsts) {
            let mut span = run.span;
            for entry in entries.get(*first as usize..).unwrap_or_default() {
                let is_last = entry.ends_in != place;
                let end = if is_last { span.end } else { entry.end };
                if entry.stamp.flags != NONE.flags {
                    spans::push(&mut stamps, Span { end, ..span }, entry.stamp);
                }
                if is_last {
                    break;
                }
                span.start = end;
            }
        }
        Ok(Stamps(stamps))
    }
}

#[inline(always)]
fn form_of(stamp: &Flat, last: &Flat) -> u64 {
    let birth = |it: &Flat| (it.flags & Flat::HAS_BIRTH, it.born);
    match birth(stamp) {
        own if own == birth(last) => SAME_BIRTH,
        (0, _) => UNKNOWN_BIRTH,
        _ => OTHER_BIRTH,
    }
}

#[inline(always)]
fn put_entry<'a>(out: &mut Vec<u8>, last: &mut &'a Flat, runs: u64, dots: u64, stamp: &'a Flat) {
    if stamp.name != 0 {
        out.push(BEFORE_A_NAME);
        out.extend_from_slice(&stamp.name.to_le_bytes());
    }
    let form = match stamp.flags == NONE.flags {
        true => UNSTAMPED,
        false => stamp.flags & IS_AMENDED | form_of(stamp, last),
    };
    put(out, runs << 4 | if dots > 0 { HAS_DOTS } else { 0 } | form);
    if dots > 0 {
        put(out, dots);
    }
    if form != UNSTAMPED {
        put_step(out, last.made, stamp.made);
        if form & 3 == OTHER_BIRTH {
            put_step(out, stamp.made, stamp.born);
        }
        *last = stamp;
    }
}

/// Its runs, its further dots, and its stamp.
#[inline(always)]
fn take_entry(bytes: &mut &[u8], last: &mut Flat) -> Result<(u64, u64, Flat), Malformed> {
    let not_zero = |number: u64| Some(number).filter(|it| *it != 0).ok_or(Malformed);
    let mut name = 0;
    if let [BEFORE_A_NAME, rest @ ..] = bytes {
        let (bits, rest) = rest.split_first_chunk().ok_or(Malformed)?;
        (name, *bytes) = (not_zero(u64::from_le_bytes(*bits))?, rest);
    }
    let head = take(bytes)?;
    let (runs, amended, form) = (head >> 4, head & IS_AMENDED, head & 3);
    let dots = match head & HAS_DOTS {
        0 => 0,
        _ => not_zero(take(bytes)?)?,
    };
    if form | amended | name == UNSTAMPED {
        return Ok((runs, dots, NONE));
    }
    let made = take_step(bytes, last.made)?;
    let (has_birth, born) = match form {
        SAME_BIRTH => (last.flags & Flat::HAS_BIRTH, last.born),
        OTHER_BIRTH => (Flat::HAS_BIRTH, take_step(bytes, made)?),
        _ => (0, 0),
    };
    let flags = has_birth | amended;
    let stamp = Flat {
        made,
        born,
        name,
        flags,
    };
    let is_sound = form_of(&stamp, &std::mem::replace(last, stamp)) == form;
    is_sound.then_some((runs, dots, stamp)).ok_or(Malformed)
}

/// Steps wrap around, so that any two times have exactly one.
#[inline(always)]
fn put_step(out: &mut Vec<u8>, from: u64, to: u64) {
    let step = to.wrapping_sub(from).cast_signed();
    put(out, (step << 1 ^ step >> 63).cast_unsigned());
}

#[inline(always)]
fn take_step(bytes: &mut &[u8], from: u64) -> Result<u64, Malformed> {
    let step = take(bytes)?;
    Ok(from.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg()))
}
