//! The tickets of a line, as they are stored and sent.
//!
//! A busy line has dozens of views, each much like the one before. So in an encoded row all of a line's tickets are under one
//! label, which lists the views by their differences, and then shares the label's dots out among them.
//!
//! ```text
//! packed = view-count view* (view-step units)*       the runs are in the order of their dots
//! view   = rank-step units-step* count (lane start units)*
//! lane   = its place among the row's lanes, and those named so far; or the next place, and the lane itself
//! ```
//!
//! A view has a `units-step` for each span of the view before, which may leave nothing of that, and then its other spans. Most
//! numbers are below four, so they are written in bits, in a variant of Elias's delta code.

use crate::aliases::{unzigzag, zigzag};
use crate::labels::{Kind, Label, Labels};
use crate::row::{DEAD, Run, State};
use crate::view::View;
use crate::{Lane, Malformed, Row, Span};

/// No row is decoded whose views would take more memory than this. Labels are found by offsets of 32 bits.
const MAX_UNPACKED_BYTES: usize = 1 << 28;

impl Row {
    /// The labels and runs to encode for a row that has tickets.
    pub(crate) fn packed(&self) -> Self {
        // For each label, its place among the packed ones and among its line's views.
        let mut places = Vec::<(usize, u64)>::with_capacity(self.labels.len());
        let mut packed = Vec::<(Label, BitWriter, u64)>::new();
        let (labels, lanes) = (Vec::from_iter(self.labels.iter()), self.lanes());
        let are_packed_together = |a: &Label, b: &Label| {
            (a.kind, b.kind) == (Kind::Tickets, Kind::Tickets) && a.field == b.field
        };
        for labels in labels.chunk_by(are_packed_together) {
            places.extend((0..labels.len()).map(|view| (packed.len(), view as u64)));
            let mut bits = BitWriter::default();
            if labels[0].kind == Kind::Tickets {
                put_views(&mut bits, labels, &lanes);
            }
            packed.push((labels[0], bits, 0));
        }
        let mut runs = self.runs.clone();
        for run in runs.iter_mut().filter(|run| run.state != DEAD) {
            let (place, view) = places[run.state as usize];
            let (label, bits, last_view) = &mut packed[place];
            if label.kind == Kind::Tickets {
                bits.put(zigzag(std::mem::replace(last_view, view), view));
                bits.put(run.span.units() - 1);
            }
            run.state = place as State;
        }
        let labels = packed.iter().map(|(label, bits, _)| match label.kind {
            Kind::Tickets => Label::of_kind(label.field, Kind::Tickets, &bits.bytes),
            _ => *label,
        });
        Self::joining(Labels::of_sorted(labels), runs)
    }

    /// The row that this one is the [packed](Self::packed) form of.
    pub(crate) fn unpacked(self) -> Result<Self, Malformed> {
        struct Unpacking<'a> {
            first_state: usize,
            views: Vec<Vec<u8>>,
            bits: BitReader<'a>,
            last_view: u64,
        }
        let (lanes, mut room) = (self.lanes(), MAX_UNPACKED_BYTES);
        let (mut parts, mut next_state) = (Vec::with_capacity(self.labels.len()), 0);
        for label in self.labels.iter() {
            let mut bits = BitReader::of(label.value());
            let views = match label.kind {
                Kind::Tickets => take_views(&mut bits, &lanes, &mut room)?,
                _ => Vec::new(),
            };
            let first_state = next_state;
            next_state += views.len().max(1);
            parts.push(Unpacking {
                first_state,
                views,
                bits,
                last_view: 0,
            });
        }

        let mut runs = Vec::with_capacity(self.runs.len() + next_state);
        for &Run { mut span, state } in &self.runs {
            let Some(part) = parts.get_mut(state as usize) else {
                runs.push(Run { span, state });
                continue;
            };
            while span.start < span.end {
                let mut end = span.end;
                if !part.views.is_empty() {
                    part.last_view = unzigzag(part.last_view, part.bits.take()?);
                    end = (span.start + 1).saturating_add(part.bits.take()?);
                    if end > span.end || part.last_view >= part.views.len() as u64 {
                        return Err(Malformed);
                    }
                }
                runs.push(Run {
                    span: Span { end, ..span },
                    state: part.first_state as State + part.last_view as State,
                });
                span.start = end;
            }
        }

        let mut labels = Vec::with_capacity(next_state);
        for (label, Unpacking { views, .. }) in self.labels.iter().zip(&parts) {
            labels.extend(views.is_empty().then_some(label));
            labels.extend((views.iter()).map(|it| Label::of_kind(label.field, Kind::Tickets, it)));
        }
        if !labels.is_sorted_by(|a, b| a < b) {
            return Err(Malformed);
        }
        let row = Self::tidy(Labels::of_sorted(labels.into_iter()), runs);
        // Only one form is accepted, since replicas compare their bytes.
        let again = row.packed();
        if again.labels != self.labels || again.runs != self.runs {
            return Err(Malformed);
        }
        Ok(Self {
            labels: row.labels,
            runs: row.runs,
            ..self
        })
    }

    fn lanes(&self) -> Vec<Lane> {
        let mut lanes = Vec::from_iter(self.runs.iter().map(|run| run.span.lane));
        lanes.dedup();
        lanes
    }
}

fn put_views(bits: &mut BitWriter, labels: &[Label], lanes: &[Lane]) {
    bits.put(labels.len() as u64 - 1);
    let (mut last, mut named) = (View::default(), Vec::new());
    for view in labels.iter().copied().map(View::of) {
        bits.put(view.rank - last.rank);
        for old in last.seen.spans() {
            let units = view.seen.starting_at(old.first()).map_or(0, Span::units);
            bits.put(zigzag(units, old.units()));
        }
        let others = (view.seen.spans()).filter(|it| last.seen.starting_at(it.first()).is_none());
        bits.put(others.clone().count() as u64);
        for span in others {
            let among_named = || Some(lanes.len() + named.iter().position(|it| *it == span.lane)?);
            match lanes.binary_search(&span.lane).ok().or_else(among_named) {
                Some(place) => bits.put(place as u64),
                None => {
                    bits.put((lanes.len() + named.len()) as u64);
                    bits.put(span.lane.0);
                    named.push(span.lane);
                }
            }
            bits.put(span.start);
            bits.put(span.units());
        }
        last = view;
    }
}

/// At least one view, as labels have them. Their bytes come out of `room`.
fn take_views(
    bits: &mut BitReader,
    lanes: &[Lane],
    room: &mut usize,
) -> Result<Vec<Vec<u8>>, Malformed> {
    let span = |lane, start: u64, units| Span {
        lane,
        start,
        end: start.saturating_add(units),
    };
    let (mut views, mut last, mut named) = (Vec::new(), View::default(), Vec::new());
    for _ in 0..=bits.take()? {
        let rank = last.rank.checked_add(bits.take()?).ok_or(Malformed)?;
        let mut spans = Vec::new();
        for old in last.seen.spans() {
            // The step leads from the new length to the old, which makes growth the shorter code.
            let units = old.units().wrapping_sub(unzigzag(0, bits.take()?));
            spans.extend((units > 0).then(|| span(old.lane, old.start, units)));
        }
        for _ in 0..bits.take()? {
            let place = usize::try_from(bits.take()?).or(Err(Malformed))?;
            if place == lanes.len() + named.len() {
                named.push(Lane(bits.take()?));
            }
            let lane = lanes.get(place).or_else(|| named.get(place - lanes.len()));
            spans.push(span(*lane.ok_or(Malformed)?, bits.take()?, bits.take()?));
        }
        if !spans.iter().all(|span| span.is_valid()) {
            return Err(Malformed);
        }
        let seen = spans.into_iter().collect();
        last = View { rank, seen };
        let view = last.encode();
        *room = room.checked_sub(view.len()).ok_or(Malformed)?;
        views.push(view);
    }
    Ok(views)
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    length: usize,
}

impl BitWriter {
    /// One more than the number's length, behind a zero for each of that one's bits but the first. Then the number, without its
    /// first bit. So 0 takes one bit, 1 takes three, and 2 and 3 take four.
    fn put(&mut self, number: u64) {
        let length = u64::BITS - number.leading_zeros();
        self.put_bits(u64::from(length + 1), 2 * (length + 1).ilog2() + 1);
        self.put_bits(number, length.saturating_sub(1));
    }

    fn put_bits(&mut self, bits: u64, count: u32) {
        (self.bytes).resize((self.length + count as usize).div_ceil(8), 0);
        for place in (0..count).rev() {
            self.bytes[self.length / 8] |= ((bits >> place & 1) as u8) << (self.length % 8);
            self.length += 1;
        }
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    taken: usize,
}

impl<'a> BitReader<'a> {
    fn of(bytes: &'a [u8]) -> Self {
        Self { bytes, taken: 0 }
    }

    fn take(&mut self) -> Result<u64, Malformed> {
        let mut zeros = 0;
        while self.take_bit()? == 0 {
            zeros += 1;
        }
        match self.take_after_a_one(zeros)? - 1 {
            0 => Ok(0),
            length => self.take_after_a_one(length - 1),
        }
    }

    fn take_after_a_one(&mut self, count: u64) -> Result<u64, Malformed> {
        if count >= u64::BITS.into() {
            return Err(Malformed);
        }
        (0..count).try_fold(1, |number, _| Ok(number << 1 | self.take_bit()?))
    }

    fn take_bit(&mut self) -> Result<u64, Malformed> {
        let bit = self.bytes.get(self.taken / 8).ok_or(Malformed)? >> (self.taken % 8) & 1;
        self.taken += 1;
        Ok(bit.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::account::tests::part;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn numbers_are_read_as_they_were_written(numbers in vec((any::<u64>(), 0..=64u32), 0..9)) {
            let numbers = Vec::from_iter(numbers.iter().map(|(it, shift)| it.unbounded_shr(*shift)));
            let mut writer = BitWriter::default();
            numbers.iter().for_each(|it| writer.put(*it));
            let mut reader = BitReader::of(&writer.bytes);
            for number in numbers {
                prop_assert_eq!(reader.take(), Ok(number));
            }
        }

        #[test]
        fn only_the_one_form_of_a_lines_tickets_decodes(mut parts in vec(part(), 1..12), at: prop::sample::Index, bit in 0..8) {
            let row = Row::merge_all(&mut parts);
            let mut bytes = row.encode();
            prop_assert_eq!(Row::decode(&bytes), Ok(row));
            *at.get_mut(&mut bytes) ^= 1u8 << bit;
            if let Ok(row) = Row::decode(&bytes) {
                row.lines().for_each(|line| _ = line.value());
                prop_assert_eq!(row.encode(), bytes);
            }
        }
    }
}
