//! The reader of disk formats 1 and 2, on which no node runs any more. It shares no code with today's rows, which may go on changing.
//!
//! ```text
//! 'd' length:2 key stage:1 dot:16         in format 2: a row of one run, with the label of some detached dots
//! 'i' generation:4 partition:2 id:16      in format 2: idempotency records. So is 'u' partition:2 sequence:8
//! 'm' node:8                              a member record
//! 'r' partition:2 position:4 key          a row
//! 'v' partition:2 length:2 key dot:16     the value of one object version
//!
//! row of format 1 = count (length item)* run*
//! row of format 2 = (count << 1 | has-aliases) label* [count alias*] run*
//! label = (field-head << 2 | kind) [field] [length timestamp value]     field-head: 0 for the field before, else 1 + length
//! alias = (units << 1) count (lane start)* | (units << 1 | 1) step*
//! run   = (state << 2 | has-lane-step << 1 | has-gap) [lane-step] [gap] units     state: 0 is dead, else 1 + label
//! ```
//!
//! A dot counts if it is live in some copy, and has ended in none. Twins count once, and end together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cartwheel_disk::Disk;
use cartwheel_ring::{Key, Space};
use rangemap::{RangeMap, RangeSet};
use serde::Deserialize;

use super::object_with;
use super::rows::Copies;
use crate::transfer::record::{Blob, Contents};

/// A dot is its lane, and then its counter.
type Span = Range<u128>;
/// In format 2, a row has no real labels for the dots from this one on.
const FIRST_DETACHED: u128 = 1 << 127;
/// The phase of a member that has left. That of a removed one is the next.
const LEFT: u32 = 2;

/// The disks of one cluster.
pub struct FirstFormats<'a> {
    format: u8,
    disks: &'a [&'a dyn Disk],
    /// All that comes before a partition in the entries of idempotency records, on each disk.
    record_prefixes: Vec<(&'a dyn Disk, Vec<u8>)>,
    /// The twins that those show in one partition, by key.
    twins: BTreeMap<Vec<u8>, Vec<Vec<Span>>>,
    partition_of_twins: Vec<u8>,
}

/// What some live dots stand for: units of a field, or an assignment to it with its timestamp.
#[derive(Clone, PartialEq, Eq)]
struct Label {
    field: Bytes,
    assignment: Option<(u64, Bytes)>,
}

/// Some copies of a row, together.
#[derive(Default)]
struct Row {
    live: RangeMap<u128, Label>,
    ended: RangeSet<u128>,
    twins: Vec<Vec<Span>>,
}

#[derive(Deserialize)]
struct IdempotencyRecord {
    key: Vec<u8>,
    request: [u8; 24],
    spans: Vec<[u64; 3]>,
    _timestamp: u64,
}

impl<'a> FirstFormats<'a> {
    pub const ALL: &'static [u8] = &[1, 2];

    /// `None` for any other format.
    pub fn of(format: u8, disks: &'a [&'a dyn Disk]) -> Result<Option<Self>> {
        let mut record_prefixes = Vec::new();
        for &disk in disks.iter().filter(|_| format == 2) {
            ensure!(
                disk.prefixes_under(b's', 1)?.is_empty(),
                "a node had set carts aside after damage to its disk: run the cluster on its own build until it has settled"
            );
            let prefixes = [disk.prefixes_under(b'i', 5)?, disk.prefixes_under(b'u', 1)?].concat();
            record_prefixes.extend(prefixes.into_iter().map(|prefix| (disk, prefix)));
        }
        Ok(Self::ALL.contains(&format).then_some(Self {
            format,
            disks,
            record_prefixes,
            twins: BTreeMap::new(),
            partition_of_twins: Vec::new(),
        }))
    }

    pub fn members(&self) -> Result<Vec<String>> {
        let mut stages = BTreeMap::<String, (u32, u32)>::new();
        for disk in self.disks {
            for (_, record) in disk.entries_under(b"m")? {
                let rest = &mut &record[..];
                let (name, generation) = take(rest)?;
                if self.format == 2 {
                    let _rest_of_incarnation: (u32, [u8; 4], [u32; 4]) = take(rest)?;
                }
                let stage = stages.entry(name).or_default();
                *stage = (generation, take(rest)?).max(*stage);
            }
        }
        stages.retain(|_, (_, phase)| *phase < LEFT);
        Ok(stages.into_keys().collect())
    }

    pub fn key_of(entry: &[u8]) -> Result<Key> {
        entry
            .get(7..)
            .and_then(Key::from_bytes)
            .context("a key cannot be decoded")
    }

    pub fn show(&mut self, key: &Key, entry: &[u8], copies: &Copies) -> Result<Contents> {
        let partition = &entry[1..3];
        let sized_key = [&(key.as_bytes().len() as u16).to_be_bytes(), key.as_bytes()].concat();
        let mut row = Row {
            twins: self.recorded_twins(partition, key)?,
            ..Row::default()
        };
        let (mut detached, mut values) = (Row::default(), BTreeMap::new());
        for (disk, stored) in copies {
            let disk = self.disks[*disk];
            row.merge(self.format, stored)?;
            if key.space() == Space::Object {
                for (entry, value) in disk.entries_under(&[b"v", partition, &sized_key].concat())? {
                    values.extend(
                        entry
                            .last_chunk()
                            .map(|dot| (u128::from_be_bytes(*dot), value)),
                    );
                }
            } else if self.format == 2 && row.live.overlaps(&(FIRST_DETACHED..u128::MAX)) {
                for (_, label) in disk.entries_under(&[b"d", &sized_key[..], &[0]].concat())? {
                    detached.merge(self.format, &label)?;
                }
            }
        }
        let mut counted = row.into_counted();
        if key.space() == Space::Object {
            let dots = counted.into_iter().flat_map(|(span, _)| span);
            let versions: Option<_> = dots.map(|dot| values.remove(&dot)).collect();
            return Ok(object_with(versions.context("a version has no value")?));
        }
        if self.format == 2 {
            attach_labels(&mut counted, &detached.live)?;
        }
        Ok(cart_with(counted))
    }

    /// Rows travelled without their records, so these may be news to every copy.
    fn recorded_twins(&mut self, partition: &[u8], key: &Key) -> Result<Vec<Vec<Span>>> {
        if self.partition_of_twins != partition {
            self.partition_of_twins = partition.into();
            let mut by_need = BTreeMap::<_, BTreeSet<_>>::new();
            for (disk, prefix) in &self.record_prefixes {
                for (_, records) in disk.entries_under(&[prefix, partition].concat())? {
                    for record in take::<Vec<IdempotencyRecord>>(&mut &records[..])? {
                        for (need, dots) in record.spans.into_iter().enumerate() {
                            by_need
                                .entry((record.key.clone(), record.request, need))
                                .or_default()
                                .insert(dots);
                        }
                    }
                }
            }
            self.twins.clear();
            for ((key, ..), attempts) in by_need.into_iter().filter(|it| it.1.len() > 1) {
                let spans = attempts
                    .into_iter()
                    .map(|[lane, start, end]| span(lane, start, end.saturating_sub(start)));
                self.twins
                    .entry(key)
                    .or_default()
                    .push(spans.collect::<Result<_>>()?);
            }
        }
        Ok(self.twins.remove(key.as_bytes()).unwrap_or_default())
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).context("an entry cannot be decoded")?;
    Ok(value)
}

fn span(lane: u64, start: u64, units: u64) -> Result<Span> {
    let end = start.checked_add(units).filter(|end| *end > start);
    let dot = |counter: u64| u128::from(lane) << 64 | u128::from(counter);
    Ok(dot(start)..dot(end.context("a run has no dots")?))
}

impl Row {
    fn merge(&mut self, format: u8, stored: &Bytes) -> Result<()> {
        let rest = &mut &stored[..];
        let head: u64 = take(rest)?;
        // A state is a place in this list. Those that have ended have no label.
        let (mut states, mut field) = (vec![None], Bytes::new());
        for _ in 0..if format == 1 { head } else { head >> 1 } {
            let head: usize = take(rest)?;
            let (length, kind) = match format {
                1 => (Some(head), 0),
                _ => ((head >> 2).checked_sub(1), head & 3),
            };
            if let Some(length) = length {
                field = stored.slice_ref(rest.split_off(..length).context("a field is cut short")?);
            }
            let assignment = match kind {
                0 => Some(None),
                1 => {
                    let mut value = take(rest)?;
                    Some(Some((take(&mut value)?, stored.slice_ref(value))))
                }
                2 => None,
                _ => bail!("a label is of no known kind"),
            };
            let field = field.clone();
            states.push(assignment.map(|assignment| Label { field, assignment }));
        }
        if format == 2 && head & 1 == 1 {
            self.merge_aliases(rest)?;
        }
        let (mut lane, mut start) = (0u64, 0u64);
        while !rest.is_empty() {
            let head: usize = take(rest)?;
            if head & 2 != 0 {
                (lane, start) = (lane.saturating_add(take(rest)?), 0);
            }
            if head & 1 != 0 {
                start = start.saturating_add(take(rest)?);
            }
            let span = span(lane, start, take(rest)?)?;
            start = span.end as u64;
            match states.get(head >> 2).context("a run has no label")? {
                Some(label) => self.live.insert(span, label.clone()),
                None => self.ended.insert(span),
            }
        }
        Ok(())
    }

    fn merge_aliases(&mut self, rest: &mut &[u8]) -> Result<()> {
        // The lane of each span of the alias before, and where that ended.
        let mut places: Vec<(u64, u64)> = Vec::new();
        for _ in 0..take::<u64>(rest)? {
            let head: u64 = take(rest)?;
            if head & 1 == 0 {
                places = take(rest)?;
            }
            let mut twins = Vec::new();
            for (lane, counter) in &mut places {
                let step = if head & 1 == 0 { 0 } else { take(rest)? };
                let span = span(*lane, counter.wrapping_add_signed(step), head >> 1)?;
                *counter = span.end as u64;
                twins.push(span);
            }
            self.twins.push(twins);
        }
        Ok(())
    }

    fn into_counted(mut self) -> RangeMap<u128, Label> {
        let mut twins_of = BTreeMap::<u128, Vec<Span>>::new();
        for twins in &self.twins {
            for span in twins {
                twins_of
                    .entry(span.start)
                    .or_default()
                    .extend(twins.iter().cloned());
            }
        }
        // A twin's twins are twins too.
        while let Some((_, mut unvisited)) = twins_of.pop_first() {
            let mut group = BTreeMap::new();
            while let Some(span) = unvisited.pop() {
                unvisited.extend(twins_of.remove(&span.start).unwrap_or_default());
                group.insert(span.start, span);
            }
            let has_ended = group.values().any(|span| self.ended.overlaps(span));
            group.retain(|_, span| self.live.overlaps(span));
            (group.into_values().skip(usize::from(!has_ended)))
                .for_each(|span| self.live.remove(span));
        }
        self.ended
            .into_iter()
            .for_each(|span| self.live.remove(span));
        self.live
    }
}

fn attach_labels(dots: &mut RangeMap<u128, Label>, labels: &RangeMap<u128, Label>) -> Result<()> {
    let detached = Vec::from_iter(
        dots.overlapping(FIRST_DETACHED..u128::MAX)
            .map(|(span, _)| span.clone()),
    );
    for span in detached {
        ensure!(labels.gaps(&span).next().is_none(), "a line has no name");
        for (labelled, label) in labels.overlapping(&span) {
            dots.insert(
                labelled.start.max(span.start)..labelled.end.min(span.end),
                label.clone(),
            );
        }
    }
    Ok(())
}

/// A field shows the largest number that was assigned to it, plus its units. If any value is no whole number, it shows the latest.
fn cart_with(dots: RangeMap<u128, Label>) -> Contents {
    let mut lines = BTreeMap::<Bytes, (u64, BTreeSet<(u64, Bytes)>)>::new();
    for (span, label) in dots {
        let (units, assignments) = lines.entry(label.field).or_default();
        match label.assignment {
            Some(assignment) => _ = assignments.insert(assignment),
            None => *units = units.saturating_add((span.end - span.start) as u64),
        }
    }
    let mut cart = Contents::default();
    for (field, (units, assignments)) in lines {
        let numbers: Option<Vec<_>> = assignments
            .iter()
            .map(|(_, it)| cartwheel_causal::whole_number(it))
            .collect();
        let value = match (numbers, assignments.last()) {
            (None, Some((_, latest))) => latest.to_vec(),
            (numbers, _) => {
                let largest = numbers.into_iter().flatten().max().unwrap_or(0);
                largest.saturating_add_unsigned(units).to_string().into()
            }
        };
        cart.fields.insert(Blob(field.into()), Blob(value));
    }
    cart
}
