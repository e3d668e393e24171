//! An account: which tickets may take which of a line's units (`lowering.rs`).
//!
//! ```text
//! account = lane-count lane-step* entry*
//! entry   = dots dots                        the tickets, and what they saw
//! dots    = count (lane-index start end)*
//! ```
//!
//! An entry mostly has the same lanes as the one before, and counters close to its. So a counter is a zigzag step from
//! the last span in that lane: from its end, but from its start for the start of what was seen.

use serde::Serialize;

use crate::aliases::{unzigzag, zigzag};
use crate::dots::Dots;
use crate::encoding::{Malformed, put, take};
use crate::{Lane, Span};

/// Some tickets, and the units and assignments that they may take from.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Entry {
    pub tickets: Dots,
    pub seen: Dots,
}

pub(crate) fn encode(entries: &[Entry]) -> Vec<u8> {
    let spans = (entries.iter()).flat_map(|it| it.tickets.spans().chain(it.seen.spans()));
    let mut lanes = Vec::from_iter(spans.map(|span| span.lane.0));
    lanes.sort_unstable();
    lanes.dedup();
    let mut out = Vec::new();
    put(&mut out, lanes.len() as u64);
    for (last, lane) in [0].iter().chain(&lanes).zip(&lanes) {
        put(&mut out, lane - last);
    }
    let mut last = vec![(0, 0); lanes.len()];
    for entry in entries {
        for (dots, is_seen) in [(&entry.tickets, false), (&entry.seen, true)] {
            put(&mut out, dots.spans().len() as u64);
            for span in dots.spans() {
                let index = lanes.partition_point(|lane| *lane < span.lane.0);
                let (start, end) = std::mem::replace(&mut last[index], (span.start, span.end));
                put(&mut out, index as u64);
                put(
                    &mut out,
                    zigzag(if is_seen { start } else { end }, span.start),
                );
                put(&mut out, zigzag(end, span.end));
            }
        }
    }
    out
}

pub(crate) fn decode(mut bytes: &[u8]) -> Result<Vec<Entry>, Malformed> {
    let mut last = Vec::<Span>::new();
    for _ in 0..take(&mut bytes)? {
        let before = last.last().map_or(0, |span| span.lane.0);
        let lane = Lane(before.checked_add(take(&mut bytes)?).ok_or(Malformed)?);
        let (start, end) = (0, 0);
        last.push(Span { lane, start, end });
    }
    let mut take_dots = |bytes: &mut &[u8], is_seen: bool| {
        let take_span = |bytes: &mut &[u8], last: &mut [Span]| {
            let index = usize::try_from(take(bytes)?).or(Err(Malformed))?;
            let span = last.get_mut(index).ok_or(Malformed)?;
            span.start = unzigzag(if is_seen { span.start } else { span.end }, take(bytes)?);
            span.end = unzigzag(span.end, take(bytes)?);
            Some(*span).filter(|it| it.is_valid()).ok_or(Malformed)
        };
        (0..take(bytes)?)
            .map(|_| take_span(bytes, &mut last))
            .collect()
    };
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let tickets: Result<Dots, Malformed> = take_dots(&mut bytes, false);
        entries.push(Entry {
            tickets: tickets?,
            seen: take_dots(&mut bytes, true)?,
        });
    }
    Ok(entries)
}
