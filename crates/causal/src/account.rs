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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::labels::Kind;
    use crate::{Allocation, Assignment, Context, Need, Plan, Row, Timestamp};

    /// Few lanes and counters, so that spans often meet, and the extremes among them.
    fn span() -> impl Strategy<Value = Span> {
        let counter = || prop_oneof![4 => 0..6u64, 1 => Span::LIMIT - 2..Span::LIMIT];
        (prop_oneof![0..3u64, Just(u64::MAX)], counter(), counter()).prop_map(|(lane, a, b)| Span {
            lane: Lane(lane),
            start: a.min(b),
            end: a.max(b) + 1,
        })
    }

    /// Any dots in any role, and accounts that name any dots or are noise.
    fn part() -> impl Strategy<Value = Row> {
        let dots = || vec(span(), 0..3).prop_map(Dots::from_iter);
        let entry = (dots(), dots()).prop_map(|(tickets, seen)| Entry { tickets, seen });
        let account = prop_oneof![
            4 => vec(entry, 0..12).prop_map(|entries| encode(&entries)),
            1 => vec(prop_oneof![0..4u8, any::<u8>()], 0..24),
        ];
        (0..10, span(), span(), account).prop_map(|(role, span, other, account)| {
            let one = |span: Span| Span {
                end: span.start + 1,
                ..span
            };
            let assigning = |value| {
                let timestamp = Timestamp(0);
                Row::assigning(b"mug", Assignment { timestamp, value }, one(span))
            };
            match role {
                0 => Row::live(b"mug", span),
                1 => assigning(b"9223372036854775807"),
                2 => assigning(b"3"),
                3 => Row::live_as(b"mug", Kind::Owed, &[], span),
                4 => Row::superseding(b"mug", one(span)),
                5 if span.lane != other.lane => Row::aliasing(&[&[one(span)], &[one(other)]]),
                5..8 => Row::live_as(b"mug", Kind::Tickets, &[], span),
                _ => Row::live_as(b"mug", Kind::Account, &account, one(span)),
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn no_account_makes_a_reader_panic_or_write_a_bad_row(mut parts in vec(part(), 0..8), by in 1..5u32) {
            let row = Row::merge_all(&mut parts);
            row.lines().for_each(|line| _ = (line.value(), line.values().count()));
            let changes = row.lowering(&Plan::default(), b"mug", by).map(|it| it.change);
            let plan = Plan::of(changes);
            let span = |(need, lane): (Need, u64)| Span { lane: Lane(lane), start: 0, end: need.dots.into() };
            let spans = plan.needs().zip(9..).map(span).collect();
            let delta = plan.delta(Some(&Context::of(&row)), &Allocation { spans, ..Allocation::default() });
            for made in [row.merge(&delta), row.graft(b"guest"), row.burying_idle_lowerings()] {
                prop_assert_eq!(Row::decode(&made.encode()), Ok(made));
            }
        }
    }
}
