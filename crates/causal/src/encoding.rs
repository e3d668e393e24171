//! A row as bytes: the same on disk, between nodes, and inside contexts and tokens.
//!
//! ```text
//! row   = (label-count << 1 | has-more) label* [more] [epitaph] (run | shadow | traces)* receipt*   the empty row is no bytes at all
//! more  = notes | 0 0 (stamp-bytes << 1 | has-notes) stamps [notes]
//! notes = aliases | 0 burials (aliases | 0)
//! run   = head [lane-step] [gap] units
//! head  = state << 2 | has-lane-step << 1 | has-gap                     state: 0 is dead, else 1 + label
//! shadow = ((1 + label-count + place) << 2 | has-gap) [gap]
//! traces = ((1 + label-count + place) << 2 | 2) units                  from 0, of the actor whose lane 0 ends at that place
//! epitaph = ((1 + label-count + (units >> 40)) << 2) units:5            a dead run from the start of `Lane::EPITAPH`
//! ```
//!
//! Numbers are LEB128. A run starts where the last one in its lane ended unless it has a gap, so the
//! usual run takes two bytes. Decoding accepts only the one form that [`Row::encode`] produces.
//! A shadow (`emptied.rs`) gives the place of the last run in the lane that it shadows, and how far short of that it ends.
//! In a row with traces (`removals.rs`), a sole label that is an expiry's mark is the one byte 0.
//! The tickets of each line are packed under one label (`packing.rs`). `receipts.rs` has the form of a receipt, and `stamps.rs` that of the stamps.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::aliases::Aliases;
use crate::burials::Burials;
use crate::labels::{Kind, Labels};
use crate::rare::Rare;
use crate::receipts::{self, take_receipts};
use crate::row::{DEAD, Run, State};
use crate::{Lane, Row, Span};

const HAS_GAP: u64 = 1;
const HAS_LANE_STEP: u64 = 2;
/// Those of an epitaph.
const LOW_BYTES: usize = 5;
/// The label that is all that an expired key has, and the byte that may stand for it. No first label begins so.
const EXPIRED: &[u8] = b"\x0e\xffe";
const SHORT_EXPIRED: u8 = 0;
/// No notes begin so.
const BEFORE_STAMPS: [u8; 2] = [0, 0];
const NOWHERE: Span = Span {
    lane: Lane(0),
    start: 0,
    end: 0,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("these bytes are not a row")]
pub struct Malformed;

impl Row {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode_into(&mut out);
        out
    }

    /// Appends what [`Self::encode`] gives.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        if self.is_empty() {
            return;
        }
        crate::Census::count(|it| it.encodes += 1);
        let packed = self.labels.has(Kind::Tickets).then(|| self.packed());
        let Self { labels, runs, .. } = packed.as_ref().unwrap_or(self);
        let has_stamps = !self.stamps.is_empty();
        let room = labels.encoded().len() + self.stamps.room();
        out.reserve(room + 4 * runs.len() + 64);
        put(
            out,
            (labels.len() as u64) << 1 | u64::from(self.has_notes() || has_stamps),
        );
        match self.has_the_short_label() {
            true => out.push(SHORT_EXPIRED),
            false => out.extend_from_slice(labels.encoded()),
        }
        if has_stamps {
            out.extend(BEFORE_STAMPS);
            let start = out.len();
            self.encode_stamps(out);
            let length = out.len() - start;
            put(out, (length as u64) << 1 | u64::from(self.has_notes()));
            out[start..].rotate_left(length);
        }
        self.encode_notes(out);
        let mut last = NOWHERE;
        let epitaph = runs.first().filter(|it| is_epitaph(**it));
        if let Some(Run { span, .. }) = epitaph {
            put(
                out,
                (1 + labels.len() as u64 + (span.end >> (8 * LOW_BYTES))) << 2,
            );
            out.extend(&span.end.to_le_bytes()[..LOW_BYTES]);
            last = *span;
        }
        for &run @ Run { span, state } in &runs[usize::from(epitaph.is_some())..] {
            if let Some((place, gap)) = as_shadow(runs, run) {
                let flags = if gap > 0 { HAS_GAP } else { 0 };
                put(out, ((1 + labels.len() + place) as u64) << 2 | flags);
                if gap > 0 {
                    put(out, gap);
                }
                last = span;
                continue;
            }
            if let Some(place) = as_traces(runs, run) {
                put(
                    out,
                    ((1 + labels.len() + place) as u64) << 2 | HAS_LANE_STEP,
                );
                put(out, span.end);
                last = span;
                continue;
            }
            let lane_step = span.lane.0 - last.lane.0;
            let gap = if lane_step == 0 {
                span.start - last.end
            } else {
                span.start
            };
            let flags =
                if lane_step > 0 { HAS_LANE_STEP } else { 0 } | if gap > 0 { HAS_GAP } else { 0 };
            put(out, u64::from(state.wrapping_add(1)) << 2 | flags);
            if lane_step > 0 {
                put(out, lane_step);
            }
            if gap > 0 {
                put(out, gap);
            }
            put(out, span.units());
            last = span;
        }
        self.encode_receipts(labels.len(), runs, out);
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        crate::Census::count(|it| it.decodes += 1);
        let head = take(&mut bytes)?;
        let is_short = head >> 1 == 1 && bytes.first() == Some(&SHORT_EXPIRED);
        let labels = match is_short {
            true => Labels::decode(1, &mut { EXPIRED }).inspect(|_| bytes = &bytes[1..])?,
            false => Labels::decode(head >> 1, &mut bytes)?,
        };
        let (mut has_notes, mut stamps) = (head & 1 == 1, None);
        if has_notes && let Some(rest) = bytes.strip_prefix(&BEFORE_STAMPS) {
            bytes = rest;
            let head = take(&mut bytes)?;
            let length = usize::try_from(head >> 1).or(Err(Malformed))?;
            stamps = Some(bytes.split_off(..length).ok_or(Malformed)?);
            has_notes = head & 1 == 1;
        }
        let (aliases, burials) = take_notes(has_notes, &mut bytes)?;
        let mut in_use = smallvec::SmallVec::<[bool; 256]>::from_elem(false, labels.len());
        let mut runs: Vec<Run> = Vec::with_capacity(bytes.len() / 2);
        let (in_use, mut last, mut last_state) = (&mut in_use[..], NOWHERE, None);
        while !bytes.is_empty() {
            let (before, head) = (bytes, take(&mut bytes)?);
            if receipts::form_in(head, labels.len()).is_some() {
                bytes = before;
                break;
            }
            let run = match (head >> 2).checked_sub(1 + labels.len() as u64) {
                Some(high) if runs.is_empty() && head & 3 == 0 => take_epitaph(&mut bytes, high)?,
                Some(place) if head & 3 == HAS_LANE_STEP => {
                    take_traces(&mut bytes, place as usize, &runs)?
                }
                Some(place) => take_shadow(&mut bytes, head, place as usize, &runs)?,
                None => {
                    let run = take_run(&mut bytes, head, last)?;
                    let has_a_short_form = (run.span.start, run.state) == (0, DEAD)
                        && (as_shadow(&runs, run).is_some()
                            || as_traces(&runs, run).is_some()
                            || (runs.is_empty() && is_epitaph(run)));
                    if has_a_short_form {
                        return Err(Malformed);
                    }
                    run
                }
            };
            if run.state != DEAD {
                *in_use.get_mut(run.state as usize).ok_or(Malformed)? = true;
            }
            if last.bound() == run.span.first() && last_state == Some(run.state) {
                return Err(Malformed);
            }
            (last, last_state) = (run.span, Some(run.state));
            runs.push(run);
        }
        let receipts = match bytes.is_empty() {
            true => None,
            false => Some(take_receipts(&mut bytes, labels.len(), &runs)?.into()),
        };
        let mut row = Self {
            labels,
            runs,
            stamps: Default::default(),
            aliases,
            burials,
            receipts,
        };
        if !bytes.is_empty()
            || row.is_empty()
            || in_use.contains(&false)
            || row.has_outdated_notes()
            || row.has_the_short_label() != is_short
        {
            return Err(Malformed);
        }
        if row.labels.has(Kind::Tickets) {
            let receipts = row.receipts().clone();
            row = row.unpacked()?.with_receipts(receipts);
        }
        if let Some(stamps) = stamps {
            row.decode_stamps(stamps)?;
        }
        Ok(row)
    }

    /// No row of an earlier level has traces. The bytes that this saves keep an expired key with those within 40.
    fn has_the_short_label(&self) -> bool {
        self.labels.encoded() == EXPIRED && self.has_traces_of_removals()
    }

    pub(crate) fn has_notes(&self) -> bool {
        !self.aliases.is_empty() || !self.burials.is_empty()
    }

    pub(crate) fn encode_notes(&self, out: &mut Vec<u8>) {
        if !self.burials.is_empty() {
            out.push(0);
            self.burials.encode(out);
        }
        if self.has_notes() {
            self.aliases.encode(out);
        }
    }

    /// Whether it has an alias or a burial that a merge would have acted on.
    pub(crate) fn has_outdated_notes(&self) -> bool {
        self.has_notes()
            && (self.has_unburied_aliases()
                || self.has_burials_of_seen_dots()
                || self.expects_ended_dots())
    }
}

pub(crate) fn take_notes(
    has_notes: bool,
    bytes: &mut &[u8],
) -> Result<(Rare<Aliases>, Rare<Burials>), Malformed> {
    let take_zero =
        |bytes: &mut &[u8]| bytes.first() == Some(&0) && bytes.split_off_first().is_some();
    let (mut aliases, mut burials) = Default::default();
    if has_notes && take_zero(bytes) {
        burials = Burials::decode(bytes)?.into();
    }
    if has_notes && !take_zero(bytes) {
        aliases = Aliases::decode(bytes)?.into();
    }
    Ok((aliases, burials))
}

/// Whether a first run has the short form, which keeps what an expired key leaves within 40 bytes.
fn is_epitaph(Run { span, state }: Run) -> bool {
    (span.lane, span.start, state) == (Lane::EPITAPH, 0, DEAD) && span.is_valid()
}

fn take_epitaph(bytes: &mut &[u8], high: u64) -> Result<Run, Malformed> {
    let mut end = [0; 8];
    end[..LOW_BYTES].copy_from_slice(bytes.split_off(..LOW_BYTES).ok_or(Malformed)?);
    end[LOW_BYTES] = high.try_into().or(Err(Malformed))?;
    let (lane, start, end) = (Lane::EPITAPH, 0, u64::from_le_bytes(end));
    let (span, state) = (Span { lane, start, end }, DEAD);
    Some(Run { span, state })
        .filter(|it| is_epitaph(*it))
        .ok_or(Malformed)
}

/// The place and the gap of a run that is encoded as a shadow.
#[inline(always)]
fn as_shadow(runs: &[Run], Run { span, state }: Run) -> Option<(usize, u64)> {
    let lane = (span.lane.shadowed()).filter(|_| span.start == 0 && state == DEAD)?;
    let place = runs
        .partition_point(|it| it.span.lane <= lane)
        .checked_sub(1)?;
    let last = Some(runs[place].span).filter(|it| it.lane == lane)?;
    Some((place, last.end.checked_sub(span.end)?))
}

/// The place of a run that is encoded as traces.
#[inline(always)]
fn as_traces(runs: &[Run], Run { span, state }: Run) -> Option<usize> {
    let is_plain = span.lane.holds_traces() && span.start == 0 && state == DEAD;
    let lane = span.lane.shadowed().filter(|_| is_plain)?.actor().lane(0);
    let place = runs.partition_point(|it| it.span.lane <= lane);
    place
        .checked_sub(1)
        .filter(|it| runs[*it].span.lane == lane)
}

fn take_traces(bytes: &mut &[u8], place: usize, runs: &[Run]) -> Result<Run, Malformed> {
    let lane = runs.get(place).ok_or(Malformed)?.span.lane;
    let (lane, start, end) = (lane.actor().lane_of_traces(), 0, advance(bytes, 0)?);
    let (span, state) = (Span { lane, start, end }, DEAD);
    let is_sound = span.is_valid()
        && runs.last().is_some_and(|last| last.span.lane < lane)
        && as_traces(runs, Run { span, state }) == Some(place);
    is_sound.then_some(Run { span, state }).ok_or(Malformed)
}

fn take_shadow(bytes: &mut &[u8], head: u64, place: usize, runs: &[Run]) -> Result<Run, Malformed> {
    let Span { lane, end, .. } = runs.get(place).ok_or(Malformed)?.span;
    let gap = match head & (HAS_GAP | HAS_LANE_STEP) {
        0 => 0,
        HAS_GAP => advance(bytes, 0)?,
        _ => return Err(Malformed),
    };
    let span = Span {
        lane: lane.shadow(),
        start: 0,
        end: end.saturating_sub(gap),
    };
    let run = Run { span, state: DEAD };
    let is_sound = span.is_valid()
        && runs.last().is_some_and(|last| last.span.lane < span.lane)
        && as_shadow(runs, run) == Some((place, gap));
    is_sound.then_some(run).ok_or(Malformed)
}

#[inline(always)]
fn take_run(bytes: &mut &[u8], head: u64, last: Span) -> Result<Run, Malformed> {
    let state = State::try_from(head >> 2)
        .map_err(|_| Malformed)?
        .wrapping_sub(1);
    let (mut lane, mut start) = (last.lane, last.end);
    if head & HAS_LANE_STEP != 0 {
        (lane, start) = (Lane(advance(bytes, lane.0)?), 0);
    }
    if head & HAS_GAP != 0 {
        start = advance(bytes, start)?;
    }
    let span = Span {
        lane,
        start,
        end: advance(bytes, start)?,
    };
    if span.is_valid() {
        Ok(Run { span, state })
    } else {
        Err(Malformed)
    }
}

/// Reads a difference, which must not be zero, and adds it to the previous number.
#[inline(always)]
fn advance(bytes: &mut &[u8], from: u64) -> Result<u64, Malformed> {
    from.checked_add(take(bytes)?)
        .filter(|to| *to > from)
        .ok_or(Malformed)
}

/// The bits of eight bytes that say that another byte follows.
const MORE: u64 = 0x8080_8080_8080_8080;

#[inline(always)]
pub(crate) fn put(out: &mut Vec<u8>, number: u64) {
    match number {
        ..0x80 => out.push(number as u8),
        0x80..0x4000 => out.extend_from_slice(&[number as u8 | 0x80, (number >> 7) as u8]),
        _ => put_long(out, number),
    }
}

/// Times and lanes take six bytes and nine, so eight are made at once.
fn put_long(out: &mut Vec<u8>, number: u64) {
    let mut bytes = number & 0xFFF_FFFF | (number >> 28 & 0xFFF_FFFF) << 32;
    bytes = bytes & 0x3FFF_0000_3FFF | (bytes & 0xFFF_C000_0FFF_C000) << 2;
    bytes = bytes & 0x7F_007F_007F_007F | (bytes & 0x3F80_3F80_3F80_3F80) << 1;
    if number >> 56 != 0 {
        out.extend_from_slice(&(bytes | MORE).to_le_bytes());
        return put(out, number >> 56);
    }
    let (before_last, start) = (number.ilog2() as usize / 7, out.len());
    out.extend_from_slice(&(bytes | MORE & !(u64::MAX << (8 * before_last))).to_le_bytes());
    out.truncate(start + before_last + 1);
}

#[inline(always)]
pub(crate) fn take(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let (number, rest) = match **bytes {
        [byte @ ..0x80, ref rest @ ..] => (byte.into(), rest),
        [low, high @ 1..0x80, ref rest @ ..] => {
            (u64::from(low & 0x7F) | u64::from(high) << 7, rest)
        }
        _ => {
            let (number, length) = long_number_in(bytes);
            (number, bytes.get(length..).ok_or(Malformed)?)
        }
    };
    *bytes = rest;
    Ok(number)
}

/// With its length, which is more than that of `bytes` if they begin with no number, or a padded one.
fn long_number_in(bytes: &[u8]) -> (u64, usize) {
    let padded = || (bytes.iter().rev()).fold(0, |word, byte| word << 8 | u64::from(*byte));
    let word = bytes
        .first_chunk()
        .map_or_else(padded, |it| u64::from_le_bytes(*it));
    let ends = !word & MORE;
    let mut number = word & (ends ^ ends.wrapping_sub(1)) & !MORE;
    number = number & 0x7F_007F_007F_007F | (number & 0x7F00_7F00_7F00_7F00) >> 1;
    number = number & 0x3FFF_0000_3FFF | (number & 0x3FFF_0000_3FFF_0000) >> 2;
    number = number & 0xFFF_FFFF | number >> 32 << 28;
    let before_last = ends.trailing_zeros() as usize / 8;
    match bytes.get(before_last..) {
        Some([1..=0xFF, ..]) if ends != 0 => (number, before_last + 1),
        Some([high @ 1..0x80, ..]) => (number | u64::from(*high) << 56, 9),
        Some([high @ 0x80..=0xFF, 1, ..]) => (number | u64::from(*high) << 56, 10),
        _ => (0, usize::MAX),
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn put_bytewise(mut number: u64) -> Vec<u8> {
        let mut out = Vec::new();
        while number >= 0x80 {
            out.push(number as u8 | 0x80);
            number >>= 7;
        }
        [out, vec![number as u8]].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_number_of_any_length_is_leb128(bits: u64, shift in 0..64u32, tail: Vec<u8>) {
            let (number, mut out) = (bits >> shift, Vec::new());
            put(&mut out, number);
            prop_assert_eq!(&out, &put_bytewise(number));
            prop_assert_eq!(take(&mut &out[..out.len() - 1]), Err(Malformed));
            let bytes = &mut &[out, tail.clone()].concat()[..];
            prop_assert_eq!((take(bytes), *bytes), (Ok(number), &tail[..]));
        }

        #[test]
        fn a_number_has_only_one_form(bytes in prop::collection::vec(prop_oneof![4 => 0x80..=0xFFu8, 1 => 0..3u8], 0..12)) {
            let rest = &mut &bytes[..];
            if let Ok(number) = take(rest) {
                prop_assert_eq!([&put_bytewise(number), *rest].concat(), bytes);
            }
        }
    }
}
