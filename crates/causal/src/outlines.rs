//! The dots of many rows with no labels, which is all that [`Row::covers`] looks at.
//!
//! ```text
//! outlines = lane-count lane-step* outline*
//! outline  = (run-count << 1 | has-notes) [notes] run*
//! run      = head [gap] units
//! head     = step << 3 | stage << 1 | has-gap          step: how far down the list its lane is from the last run's
//! ```
//!
//! Most of a small row is the name of its lane, and the rows of one partition share a few lanes. So those
//! are listed once, and a cart with one line takes three bytes.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{put, take, take_notes};
use crate::row::{Run, Stage};
use crate::{Lane, Malformed, Row, Span};

const HAS_GAP: u64 = 1;
/// Otherwise each byte of a hostile message could ask for a row's worth of memory.
const MAX_OUTLINES: usize = 1024;

/// Rows that come out of an encoding [nameless](Row::nameless).
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outlines(pub Vec<Row>);

impl Outlines {
    pub fn encode(&self) -> Vec<u8> {
        let mut lanes: Vec<_> = self
            .0
            .iter()
            .flat_map(|row| &row.runs)
            .map(|run| run.span.lane.0)
            .collect();
        lanes.sort_unstable();
        lanes.dedup();
        let mut out = Vec::new();
        put(&mut out, lanes.len() as u64);
        for (last, lane) in [0].iter().chain(&lanes).zip(&lanes) {
            put(&mut out, lane - last);
        }
        for row in &self.0 {
            put(
                &mut out,
                (row.runs.len() as u64) << 1 | u64::from(row.has_notes()),
            );
            row.encode_notes(&mut out);
            let (mut place, mut end) = (0, 0);
            for &Run { span, state } in &row.runs {
                let step = lanes[place..].partition_point(|lane| *lane < span.lane.0);
                let gap = if step == 0 {
                    span.start - end
                } else {
                    span.start
                };
                let flags = (row.stage(state) as u64) << 1 | if gap > 0 { HAS_GAP } else { 0 };
                put(&mut out, (step as u64) << 3 | flags);
                if gap > 0 {
                    put(&mut out, gap);
                }
                put(&mut out, span.units());
                (place, end) = (place + step, span.end);
            }
        }
        out
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let mut lanes = Vec::<Lane>::new();
        for _ in 0..take(&mut bytes)? {
            let lane = Lane(after(&mut bytes, lanes.last().map_or(0, |last| last.0))?);
            if lanes.last() == Some(&lane) {
                return Err(Malformed);
            }
            lanes.push(lane);
        }
        let mut rows = Vec::new();
        while !bytes.is_empty() && rows.len() < MAX_OUTLINES {
            rows.push(take_outline(&mut bytes, &lanes)?);
        }
        if bytes.is_empty() {
            Ok(Self(rows))
        } else {
            Err(Malformed)
        }
    }
}

fn take_outline(bytes: &mut &[u8], mut lanes: &[Lane]) -> Result<Row, Malformed> {
    let (mut runs, mut end) = (Vec::new(), 0);
    let counts = take(bytes)?;
    let (aliases, burials) = take_notes(counts & 1 == 1, bytes)?;
    for _ in 0..counts >> 1 {
        let head = take(bytes)?;
        let step = usize::try_from(head >> 3).map_err(|_| Malformed)?;
        lanes = lanes.get(step..).ok_or(Malformed)?;
        let start = if step == 0 { end } else { 0 };
        let start = if head & HAS_GAP == 0 {
            start
        } else {
            after(bytes, start)?
        };
        end = after(bytes, start)?;
        let span = Span {
            lane: *lanes.first().ok_or(Malformed)?,
            start,
            end,
        };
        if !span.is_valid() {
            return Err(Malformed);
        }
        let stage = [Stage::Live, Stage::Superseded, Stage::Dead]
            .into_iter()
            .find(|stage| *stage as u64 == head >> 1 & 3);
        runs.push((span, stage.ok_or(Malformed)?));
    }
    let row = Row {
        aliases,
        burials,
        ..Row::of_stages(runs.into_iter())
    };
    if row.has_outdated_notes() {
        Err(Malformed)
    } else {
        Ok(row)
    }
}

fn after(bytes: &mut &[u8], from: u64) -> Result<u64, Malformed> {
    from.checked_add(take(bytes)?).ok_or(Malformed)
}

impl Serialize for Outlines {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for Outlines {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
