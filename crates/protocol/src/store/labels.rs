//! The labels of a large cart's detached dots, which lie beside its row: one entry for each run, in the order
//! of the dots, and an index by field.
//!
//! A write to such a cart thus costs its row and its own bytes, and a read of one field costs that field.
//! Labels are outside the Merkle tree, since the dots in the row determine them.
//!
//! **A stored row lacks no label that is not stored**, by the same batch or an earlier one. A label that the row does
//! not call for means nothing, so labels can arrive a load at a time and the row change at once when they all have.
//! For the same reason they can be deleted at leisure: see `sweep.rs`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Field, Kind, LabelSet, LabelledRun, Row, Span};
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize};

use super::{Store, StoreUnavailable, layout, read_all};

/// Finding and decoding an entry takes as long as copying this many bytes, and a seek as this many.
pub(super) const ENTRY_COST: usize = 128;
const SEEK_COST: usize = 2 << 10;
/// A scan reads through a gap of this many unwanted dots, and seeks past a wider one.
const NARROW_GAP: u64 = 16;
/// A scan for this many dots is likely to read many entries.
const LONG_SCAN_DOTS: u64 = 256;
/// A load that has made this many seeks ends at the first that is cold. Otherwise it would make them all again for each.
const SEEKS_WORTH_SENDING: usize = 8;
/// No load is larger than this and one label, whatever a peer asks for.
const MAX_LOAD_BYTES: usize = 16 << 20;

/// Asks a replica for more of the labels that its row lacks. The replica keeps no state between requests.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LabelsWanted {
    pub key: Key,
    /// Those of every field, if absent.
    pub fields: Option<Vec<Field>>,
    /// Which labels the asker has no need of.
    pub have: LabelSet,
    /// About how many bytes to send.
    pub room: usize,
}

/// Some of the labels that were wanted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LabelsLoad {
    pub labels: LabelSet,
    /// The replica's stripped row, if these are the last labels wanted for it. So the asker ends with one moment's
    /// row and all its labels, however the row has changed since the first request.
    pub row: Option<Row>,
}

impl LabelsLoad {
    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        let row = self.row.iter().map(|row| row.label_bytes() + 2 * row.run_count()).sum::<usize>();
        row + self.labels.label_bytes() + 2 * self.labels.run_count()
    }
}

/// Which entry a label is in, and all that it says but its field and any value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Indexed {
    pub span: Span,
    pub kind: Kind,
}

/// The index entries of some fields, read before anything is changed.
pub(super) type Indexes = BTreeMap<Field, Vec<Indexed>>;

/// A load that is being filled.
struct Load {
    runs: Vec<Row>,
    /// The bytes left. The last label may overfill it.
    room: usize,
    seeks: usize,
}

impl Store {
    pub fn load_labels(&mut self, wanted: &LabelsWanted) -> Result<LabelsLoad, StoreUnavailable> {
        let LabelsWanted { key, fields, have, room } = wanted;
        let row = self.row(key)?;
        let missing = row.missing_labels().without(have);
        let mut load = Load::with_room((*room).clamp(1, MAX_LOAD_BYTES));
        let is_complete = match fields {
            Some(fields) => self.load_by_field(key, fields, &missing, &mut load)?,
            None => {
                self.load_by_dot(key, Kind::Units, &missing.live, &mut load)?
                    && self.load_by_dot(key, Kind::Superseded, &missing.superseded, &mut load)?
            }
        };
        let labels = LabelSet::of(load.runs).within(&missing);
        Ok(LabelsLoad { labels, row: is_complete.then(|| Row::clone(&row)) })
    }

    /// [`Row::only_fields`] of a stored row, with all the labels of those fields.
    pub fn only_fields(&mut self, key: &Key, row: &Row, fields: &[Field]) -> Result<Row, StoreUnavailable> {
        let attached = row.only_fields(fields.iter().map(|field| &field[..]));
        if !row.lacks_labels() {
            return Ok(attached);
        }
        let (missing, mut load) = (row.missing_labels(), Load::with_room(usize::MAX));
        self.load_by_field(key, fields, &missing, &mut load)?;
        let LabelSet { live, superseded } = LabelSet::of(load.runs).within(&missing);
        Ok(attached.merge(&live.merge(&superseded)))
    }

    /// A stored row that says which dots are those of some fields, and so how busy they are. No value is read.
    pub fn with_field_names<'a>(
        &mut self,
        key: &Key,
        row: &Row,
        fields: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Row, StoreUnavailable> {
        let indexes = self.indexes(key, fields)?;
        let runs =
            indexes.iter().flat_map(|(field, index)| index.iter().map(|entry| entry.without_value(field)));
        Ok(row.with_labels(&LabelSet::of(runs)))
    }

    /// Says whether it found all the labels of these fields that are among `missing`.
    fn load_by_field(
        &mut self,
        key: &Key,
        fields: &[Field],
        missing: &LabelSet,
        load: &mut Load,
    ) -> Result<bool, StoreUnavailable> {
        let indexes = self.indexes(key, fields.iter().map(|field| &field[..]))?;
        let entries =
            indexes.iter().flat_map(|(field, index)| index.iter().map(move |entry| (field, *entry)));
        let mut entries = entries.filter(|(_, entry)| missing.touches(entry.kind, entry.span));
        let mut outcome = Ok(());
        while load.room > 0
            && let Some((field, entry)) = entries.next()
        {
            match entry.kind {
                Kind::Units | Kind::Superseded => load.add(entry.without_value(field)),
                // The others are tried even so, to wait for all the cold ones together.
                Kind::Assignment => match self.label_in(key, entry) {
                    Ok(label) => load.add(label),
                    Err(error) => {
                        load.room = load.room.saturating_sub(8 * SEEK_COST);
                        outcome = Err(error);
                    }
                },
            }
        }
        outcome.map(|()| entries.next().is_none())
    }

    fn label_in(&mut self, key: &Key, entry: Indexed) -> Result<Row, StoreUnavailable> {
        let stored = self.staging.get(&entry.on_disk(key))?;
        let label = stored.and_then(|stored| decode_label(&stored)).map(|(_, label)| label);
        label.ok_or_else(|| self.staging.damaged("a detached dot has no label"))
    }

    /// Says whether it found the labels of all of `dots`, which are at the stage of that kind of label.
    fn load_by_dot(
        &mut self,
        key: &Key,
        kind: Kind,
        dots: &Row,
        load: &mut Load,
    ) -> Result<bool, StoreUnavailable> {
        let mut spans = dots.spans();
        let mut wanted = spans.next();
        while let Some(sought) = wanted.filter(|_| load.room > 0) {
            let mut has_stopped = false;
            let scanned = self.scan_labels(key, kind, sought, |Indexed { span: found, .. }, label| {
                if !wanted.is_some_and(|span| found.first() <= span.first() && span.first() < found.bound()) {
                    return ControlFlow::Continue(());
                }
                load.add(label);
                while let Some(span) = wanted.filter(|span| span.first() < found.bound()) {
                    wanted = span.within(found.bound(), None).or_else(|| spans.next());
                }
                let is_near = |span: Span| span.lane == found.lane && span.start - found.end <= NARROW_GAP;
                has_stopped = load.room == 0 || !wanted.is_some_and(is_near);
                if has_stopped { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            if scanned.is_err() && self.is_open() && load.seeks >= SEEKS_WORTH_SENDING {
                return Ok(false);
            }
            scanned?;
            if !has_stopped {
                return Err(self.staging.damaged("a detached dot has no label"));
            }
            load.room = load.room.saturating_sub(SEEK_COST);
            load.seeks += 1;
        }
        Ok(wanted.is_none())
    }

    /// Visits the entries in the lane of `from` that are at the stage of that kind of label, beginning with the first
    /// that ends after its first dot.
    pub(super) fn scan_labels(
        &mut self,
        key: &Key,
        kind: Kind,
        from: Span,
        mut visit: impl FnMut(Indexed, Row) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        let ending_at = |end| Indexed { span: Span { end, ..from }, kind }.on_disk(key);
        let mut is_sound = true;
        let is_long = from.units() >= LONG_SCAN_DOTS;
        self.staging.scan_latest(
            &ending_at(from.start + 1),
            &ending_at(u64::MAX),
            is_long,
            &mut |_, stored| {
                let label = decode_label(stored);
                is_sound = label.is_some();
                label.map_or(ControlFlow::Break(()), |(entry, label)| visit(entry, label))
            },
        )?;
        if is_sound { Ok(()) } else { Err(self.staging.damaged("a stored label cannot be decoded")) }
    }

    pub(super) fn indexes<'a>(
        &mut self,
        key: &Key,
        fields: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Indexes, StoreUnavailable> {
        let indexes = read_all(fields.map(|field| {
            let entry = layout::field_index(key, field);
            let stored = self.staging.get(&entry)?;
            let index = stored.map_or(Some(Vec::new()), |stored| decode_index(&stored));
            Ok((
                field.into(),
                index.ok_or_else(|| self.staging.damaged("a field's index cannot be decoded"))?,
            ))
        }))?;
        Ok(indexes.into_iter().collect())
    }

    /// Stores labels. If `needed` is given, their fields' labels that are not among those are deleted at once, so that
    /// a busy field's index does not wait for the sweep. If it fails it has changed nothing.
    pub(super) fn put_labels(
        &mut self,
        key: &Key,
        labels: &LabelSet,
        needed: Option<&LabelSet>,
    ) -> Result<(), StoreUnavailable> {
        let mut indexes = self.indexes(key, labels.runs().map(LabelledRun::field))?;
        let is_garbage = |old: &mut Indexed| needed.is_some_and(|needed| !needed.touches(old.kind, old.span));
        for old in indexes.values_mut().flat_map(|index| index.extract_if(.., is_garbage)) {
            self.staging.set(old.on_disk(key), None);
        }
        for mut run in labels.runs() {
            let index = indexes.get_mut(run.field()).expect("each field's index was read");
            let mut new = Indexed { span: run.span, kind: run.kind() };
            // A busy line's writes extend one entry, as they would one run of a row.
            for old in index.extract_if(.., |old| new.absorb(*old)) {
                self.staging.set(old.on_disk(key), None);
            }
            index.push(new);
            run.span = new.span;
            self.staging.set(new.on_disk(key), Some(run.to_row().encode().into()));
        }
        self.put_indexes(key, indexes);
        Ok(())
    }

    pub(super) fn put_indexes(&mut self, key: &Key, indexes: Indexes) {
        for (field, index) in indexes {
            let encode =
                || Bytes::from(postcard::to_stdvec(&index).expect("an index can be written to memory"));
            self.staging.set(layout::field_index(key, &field), (!index.is_empty()).then(encode));
        }
    }

    /// Which of a cart's labels a salvage has left. The index is mended for them.
    pub(super) fn audit_labels(&mut self, key: &Key, row: &Row) -> Result<LabelSet, StoreUnavailable> {
        let mut found = Vec::new();
        let [from, until] = layout::labels_of(key);
        self.staging.scan(&from, &until, &mut |_, stored| {
            if let Some((entry, label)) = decode_label(stored) {
                found.extend(label.detached_runs().map(|run| (Field::from(run.field()), entry)));
            }
            ControlFlow::Continue(())
        })?;
        for (field, entry) in &found {
            let mut indexes = self.indexes(key, std::iter::once(&field[..]))?;
            let index = indexes.entry(field.clone()).or_default();
            if !index.contains(entry) {
                index.push(*entry);
                self.put_indexes(key, indexes);
            }
        }
        let found = LabelSet::of(found.iter().map(|(_, entry)| entry.without_value(b"")));
        self.suspect_garbage(key, &found.without(&row.missing_labels()));
        Ok(found)
    }
}

impl Load {
    fn with_room(room: usize) -> Self {
        Self { runs: Vec::new(), room, seeks: 0 }
    }

    fn add(&mut self, label: Row) {
        self.room = self.room.saturating_sub(label.label_bytes().max(ENTRY_COST));
        self.runs.push(label);
    }
}

impl Indexed {
    pub fn on_disk(self, key: &Key) -> Bytes {
        layout::label(key, self.kind == Kind::Superseded, self.span.bound())
    }

    fn without_value(self, field: &[u8]) -> Row {
        LabelledRun::without_value(field, self.kind, self.span).to_row()
    }

    /// Takes in an entry of the same field that says the same, if they touch or overlap. Says whether it did.
    ///
    /// Entries must never overlap, since each is known by its end. Two sets of one value in one millisecond are one run,
    /// which may come whole or in parts. The index has no values, but assignments that share a dot have the same.
    fn absorb(&mut self, other: Self) -> bool {
        let touches = self.span.first() <= other.span.bound() && other.span.first() <= self.span.bound();
        let overlaps = self.span.first() < other.span.bound() && other.span.first() < self.span.bound();
        let joins = self.kind == other.kind && (overlaps || (self.kind != Kind::Assignment && touches));
        if joins {
            self.span.start = self.span.start.min(other.span.start);
            self.span.end = self.span.end.max(other.span.end);
        }
        joins
    }
}

/// An entry is a row of one detached run.
pub(super) fn decode_label(stored: &[u8]) -> Option<(Indexed, Row)> {
    let label = Row::decode(stored).ok().filter(|label| label.run_count() == 1)?;
    let entry = label.detached_runs().next().map(|run| Indexed { span: run.span, kind: run.kind() })?;
    Some((entry, label))
}

fn decode_index(stored: &[u8]) -> Option<Vec<Indexed>> {
    let index: Vec<Indexed> = postcard::from_bytes(stored).ok()?;
    index.iter().all(|entry| entry.span.is_valid()).then_some(index)
}
