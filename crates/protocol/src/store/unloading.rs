//! Making a table of [crates](super::crates), away from the node's thread, while the node goes on storing writes among their rows.
//!
//! 1. The disk is given a note that the leaves of some branches may be wrong.
//! 2. A chore [fills](Disk::fill) the disk with the rows that it lacks, and their deadlines. It then **surveys** those branches: it reads
//!    them back, and works out their leaves. A crate's row that it does not find there is **left over**, for an ordinary merge.
//! 3. The node takes those leaves, corrects them for the rows that it has changed since 1, and deletes the note.
//!
//! After a crash in between, the survey is made as the disk is opened.
//!
//! Until 3, a write that has found its row missing may replace a shipped one. So nothing may count on a row that a scan finds meanwhile.
//!
//! The rows are in no [log of changes](super::changes), so that no peer reads them all again. Earlier cursors in the partition are
//! therefore no good, and their peers compare trees instead.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_disk::{Disk, DiskError, Fill};
use cartwheel_ring::{KeyHash, Layout, Partition};

use super::chores::Pending;
use super::crates::{Crate, rows_of};
use super::layout::{self, StoredRow, position_in};
use super::leaves::{Branches, whole_branches};
use super::{Commit, Digest, HashRange, Parcel, RowId, Store, StoreUnavailable};
use crate::expiry::falls_due;

/// A table is made of this much, or of half as much as the cache may hold. Making it takes three times that.
const TABLE_BYTES: usize = 32 << 20;
const LEAST_TABLE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Unloading {
    table_bytes: usize,
    job: Option<Job>,
    unloaded: Option<Unloaded>,
    /// For each partition that has had rows unloaded, the place in the log at which that last ended.
    unlogged_until: BTreeMap<Partition, u64>,
}

struct Job {
    partition: Partition,
    branches: HashRange,
    /// The digest of each row in those that has changed since the note was made.
    changed: BTreeMap<KeyHash, Digest>,
    stage: Stage,
}

enum Stage {
    /// The note is in this batch.
    Noting(u64, Vec<Crate>),
    /// The chore writes nothing once the second is dropped.
    Filling(Pending<Outcome>, Arc<()>),
}

struct Outcome {
    survey: Survey,
    first_due: Option<Timestamp>,
    has_receipts: bool,
    placed: usize,
    left_over: Vec<Parcel>,
}

struct Survey {
    /// In order.
    rows: Vec<(KeyHash, Digest)>,
    leaves: Branches,
}

/// What has come of some crates.
pub(crate) struct Unloaded {
    pub partition: Partition,
    /// How many of their rows the disk now has.
    pub placed: usize,
    /// Without their receipts, all of which have aged out.
    pub left_over: Vec<Parcel>,
}

impl Unloading {
    pub fn new(cache_bytes: usize) -> Self {
        Self {
            table_bytes: (cache_bytes / 2).clamp(LEAST_TABLE_BYTES, TABLE_BYTES),
            ..Self::default()
        }
    }

    pub fn close(&mut self) {
        (self.job, self.unloaded, self.unlogged_until) = Default::default();
    }

    /// Whether the partition's leaves may be wrong. No leaf is divided then, and no row let go.
    pub fn is_in(&self, partition: Partition) -> bool {
        self.job
            .as_ref()
            .is_some_and(|it| it.partition == partition)
    }

    /// Takes note of a row's change, and says whether its leaf may not have counted it yet.
    #[inline]
    pub fn note(&mut self, row: RowId, digest: Digest) -> bool {
        let job = self.job.as_mut().filter(|it| it.partition == row.partition);
        (job.filter(|it| it.branches.contains(position_in(&row.hash))))
            .is_some_and(|it| it.changed.insert(row.hash, digest).is_none())
    }
}

impl Store {
    /// How many bytes of rows to [unload](Self::unload) at once.
    pub fn table_bytes(&self) -> usize {
        self.unloading.table_bytes
    }

    pub fn can_unload(&self) -> bool {
        self.unloading.job.is_none() && self.unloading.unloaded.is_none() && self.has_room()
    }

    /// The crates cover the stretch, in order. It goes on until [`Self::take_unloaded`] gives something, or the disk is closed.
    pub fn unload(&mut self, partition: Partition, stretch: HashRange, crates: Vec<Crate>) {
        let branches = whole_branches(stretch);
        let note =
            postcard::to_stdvec(&(partition, branches)).expect("it can be written to memory");
        (self.staging).set(Bytes::from_static(&[layout::UNLOADING]), Some(note.into()));
        self.note_stamped();
        self.unloading.job = Some(Job {
            partition,
            branches,
            changed: BTreeMap::new(),
            stage: Stage::Noting(self.filling_batch(), crates),
        });
    }

    pub fn is_unloading(&self, partition: Partition) -> bool {
        self.unloading.is_in(partition)
    }

    /// A row that a lookup has found may be counted on. So it is written again, over any earlier read that has missed it.
    pub(super) fn keep_found(&mut self, id: RowId, stored: Option<&[u8]>) {
        if self.unloading.is_in(id.partition) && stored.is_some() {
            self.staging.set_copy(&layout::row_entry(id), stored);
        }
    }

    pub fn take_unloaded(&mut self) -> Option<Unloaded> {
        self.unloading.unloaded.take()
    }

    /// Whether rows of the partition have come since that commit, and are in no later one.
    pub fn is_unlogged_after(&self, partition: Partition, commit: Commit) -> bool {
        (self.unloading.unlogged_until.get(&partition)).is_some_and(|it| commit.place < *it)
    }

    /// Call when a batch has been synced, or a chore has ended.
    pub(super) fn go_on_unloading(&mut self) {
        let Some(job) = &mut self.unloading.job else {
            return;
        };
        let (partition, branches) = (job.partition, job.branches);
        match &mut job.stage {
            Stage::Noting(batch, crates) if self.staging.is_durable(*batch) => {
                let (cluster, crates) = (self.layout.clone(), std::mem::take(crates));
                let permit = Arc::new(());
                let permitted = Arc::downgrade(&permit);
                let pending = self.chores.add(true, move |disk| {
                    let is_wanted = || permitted.strong_count() > 0;
                    unload(disk, &cluster, (partition, branches), &crates, &is_wanted)
                });
                job.stage = Stage::Filling(pending, permit);
            }
            Stage::Noting(..) => {}
            Stage::Filling(pending, _permit) => {
                if let Some(outcome) = pending.take() {
                    let changed = std::mem::take(&mut job.changed);
                    self.unloading.job = None;
                    self.take_survey(partition, outcome.survey, changed);
                    outcome.first_due.inspect(|it| self.keep_due(*it));
                    self.has_receipts |= outcome.has_receipts;
                    self.unloading.unloaded = Some(Unloaded {
                        partition,
                        placed: outcome.placed,
                        left_over: outcome.left_over,
                    });
                }
            }
        }
    }

    fn take_survey(
        &mut self,
        partition: Partition,
        Survey { rows, leaves }: Survey,
        changed: BTreeMap<KeyHash, Digest>,
    ) {
        let range = leaves.stretch.on_disk(partition);
        self.trees.replace_branches(partition, leaves);
        let surveyed = |hash| Some(rows[rows.binary_search_by_key(&hash, |it| it.0).ok()?].1);
        for (&hash, &digest) in &changed {
            let (position, found) = (position_in(&hash), surveyed(hash));
            let change = found.unwrap_or_default() ^ digest;
            (self.trees).update(partition, position, change, found.is_none().into());
        }
        self.keys.epoch += 1;
        self.staging.cold.forget(&range.start, &range.end);
        // With one row in the log, peers are told of the partition, and the log's head is a good cursor.
        if let Some((hash, digest)) = changed.into_iter().next().or(rows.first().copied()) {
            let batch = self.filling_batch();
            let place = (self.changes).note_unlogged(RowId { partition, hash }, digest, batch);
            self.unloading.unlogged_until.insert(partition, place);
            let place = Bytes::copy_from_slice(&place.to_be_bytes());
            self.staging.set(layout::unlogged(partition), Some(place));
        }
        (self.staging).set(Bytes::from_static(&[layout::UNLOADING]), None);
    }

    /// Call once the leaves and the log are restored. A salvaged disk's begin again.
    pub(super) fn restore_unloading(&mut self, is_salvaged: bool) -> Result<(), StoreUnavailable> {
        let tag = layout::UNLOADING;
        if is_salvaged {
            (self.staging).drop_range(vec![tag].into(), vec![tag + 1].into());
            return Ok(());
        }
        let (mut unfinished, partitions) = (None, self.layout.partitions);
        self.staging.scan_all(tag, |entry, value| {
            if entry == [tag] {
                let note: (Partition, HashRange) = postcard::from_bytes(value).ok()?;
                return (note.0.0 < partitions).then(|| unfinished = Some(note));
            }
            let partition = Partition(u16::from_be_bytes(*entry.last_chunk()?));
            let place = u64::from_be_bytes(value.try_into().ok()?);
            self.unloading.unlogged_until.insert(partition, place);
            Some(())
        })?;
        if let Some((partition, branches)) = unfinished {
            let (branches, mut rows) = (whole_branches(branches), Vec::new());
            self.scan(partition, branches, |row| {
                rows.push((*row.hash, row.digest()));
                ControlFlow::Continue(())
            })?;
            self.take_survey(partition, Survey::of(branches, rows), BTreeMap::new());
        }
        Ok(())
    }
}

impl Survey {
    fn of(branches: HashRange, rows: Vec<(KeyHash, Digest)>) -> Self {
        let placed = Vec::from_iter(rows.iter().map(|(hash, it)| (position_in(hash), *it)));
        let leaves = Branches::of(branches, &placed);
        Self { rows, leaves }
    }
}

/// A row that makes no sense is left out. The walk that follows asks for it, and its source then finds the damage.
fn unload(
    disk: &dyn Disk,
    cluster: &Layout,
    (partition, branches): (Partition, HashRange),
    crates: &[Crate],
    is_wanted: &dyn Fn() -> bool,
) -> Result<Outcome, DiskError> {
    let unpacked = Vec::from_iter(crates.iter().map(Crate::unpack));
    let (mut rows, mut notes) = (Vec::<([u8; 15], &[u8])>::new(), Vec::new());
    let (mut first_due, mut has_receipts) = (None, false);
    for (key, value) in unpacked
        .iter()
        .flat_map(|it| rows_of(cluster, partition, it))
    {
        let hash = cluster.hash_of(&key);
        let entry = layout::row_entry(RowId { partition, hash });
        let Some(row) = StoredRow::of(value).and_then(|it| Row::decode(it.encoded).ok()) else {
            continue;
        };
        if branches.contains(position_in(&hash))
            && rows.last().is_none_or(|(last, _)| *last < entry)
            && !row.is_empty()
            && row.has_contents() == key.has_name()
        {
            for due in falls_due(&row) {
                notes.push(layout::deadline(cluster, due, &key));
                first_due = first_due.into_iter().chain([due]).min();
            }
            has_receipts |= !row.receipts().is_empty();
            rows.push((entry, value));
        }
    }
    notes.sort_unstable();
    let entries = Vec::from_iter(rows.iter().map(|(entry, value)| (&entry[..], *value)));
    disk.fill(&Fill {
        entries: &entries,
        notes: &Vec::from_iter(notes.iter().map(|it| &it[..])),
        is_wanted,
    })?;

    let (range, mut digests) = (branches.on_disk(partition), Vec::with_capacity(rows.len()));
    let (mut unseen, mut missing, mut is_sound) = (entries.iter().peekable(), Vec::new(), true);
    disk.scan_in_bulk(&range.start, &range.end, &mut |entry, value| {
        while let Some(row) = unseen.next_if(|(it, _)| *it <= entry) {
            missing.extend((*row != (entry, value)).then_some(row));
        }
        let row = entry.last_chunk().zip(StoredRow::of(value));
        is_sound &= row.is_some();
        digests.extend(row.map(|(hash, it)| (*hash, Digest::of_row_at(cluster, hash, it.encoded))));
        ControlFlow::Continue(())
    })?;
    if !is_sound {
        return Err(DiskError::Damaged("a stored key cannot be decoded".into()));
    }
    missing.extend(unseen);
    let parcel = |(entry, value): &&(&[u8], &[u8])| {
        let stored = StoredRow::of(value)?;
        let row = Bytes::copy_from_slice(stored.encoded);
        Some(Parcel::bare(stored.key_in(cluster, entry)?, row))
    };
    Ok(Outcome {
        survey: Survey::of(branches, digests),
        first_due,
        has_receipts,
        placed: entries.len() - missing.len(),
        left_over: missing.iter().filter_map(parcel).collect(),
    })
}
