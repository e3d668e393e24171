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
        let mut in_use = smallvec::SmallVec::<[bool; 64]>::from_elem(false, labels.len());
        let mut runs: Vec<Run> = Vec::with_capacity(bytes.len() / 2);
        while !bytes.is_empty() {
            let before = bytes;
            let (head, last) = (
                take(&mut bytes)?,
                runs.last().map_or(NOWHERE, |run| run.span),
            );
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
                None => Some(take_run(&mut bytes, head, last)?)
                    .filter(|run| {
                        as_shadow(&runs, *run).is_none() && as_traces(&runs, *run).is_none()
                    })
                    .filter(|run| !(runs.is_empty() && is_epitaph(*run)))
                    .ok_or(Malformed)?,
            };
            if run.state != DEAD {
                *in_use.get_mut(run.state as usize).ok_or(Malformed)? = true;
            }
            if runs.last().is_some_and(|last| {
                last.state == run.state && last.span.bound() == run.span.first()
            }) {
                return Err(Malformed);
            }
            runs.push(run);
        }
        let receipts = match bytes.is_empty() {
            true => None,
            false => Some(take_receipts(&mut bytes, labels.len(), &runs)?.into()),
        };
        let row = Self {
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
        let row = match row.labels.has(Kind::Tickets) {
            true => {
                let receipts = row.receipts().clone();
                row.unpacked()?.with_receipts(receipts)
            }
            false => row,
        };
        match stamps {
            Some(stamps) => row.with_encoded_stamps(stamps),
            None => Ok(row),
        }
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

#[inline]
pub(crate) fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub(crate) fn take(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    match **bytes {
        [byte @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Ok(byte.into())
        }
        _ => take_long(bytes),
    }
}

fn take_long(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(Malformed)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            let is_padded = byte == 0 && shift > 0;
            let overflows = shift == 63 && byte > 1;
            return if is_padded || overflows {
                Err(Malformed)
            } else {
                Ok(number)
            };
        }
    }
    Err(Malformed)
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
