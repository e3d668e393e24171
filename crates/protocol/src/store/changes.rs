//! The log of changed keys.
//!
//! Each batch that changes rows also appends to the log, so the two cannot part and the log needs no sync of its own. An entry
//! is a **commit**. Its place says how many bytes came before it, and its name is random. A disk that is put back to an older
//! copy uses the same places again, but never the same names. The upper half of a name is the same for all of a **life** of the log,
//! from one opening of its disk to the next. So a life that has two commits at one place has been reverted to a memory snapshot.
//!
//! What every peer has pulled is dropped, so a healthy node's log is short, and seldom reaches a table. Otherwise it is cut to a bound.
//!
//! ```text
//! a commit = name:8 (partition:2 hash:12 digest:8)*
//! ```

#[cfg(test)]
mod tests;

use std::ops::ControlFlow;

use bytes::BufMut;
use cartwheel_disk::Edit;
use cartwheel_ring::{KeyHash, Partition};
use serde::{Deserialize, Serialize};

use super::{Digest, Store, StoreUnavailable, layout};
use crate::partition_set::PartitionSet;
use crate::{Map, Settings};

/// A larger batch makes several commits, so that a page of the log can be small.
const CHANGES_PER_COMMIT: usize = 64;
const CHANGE_BYTES: usize = 22;
/// A commit's key and name.
const HEADER_BYTES: usize = 17;
/// The log keeps about one change for each row on the disk, within limits. A longer one would be no cheaper than the trees.
const BYTES_PER_ROW: u64 = 32;
const MOST_BYTES: u64 = 4 << 30;
/// It is trimmed whenever it has grown by one part in so many of the lower limit.
const TRIMS: u64 = 4;
/// A few seconds of a busy node's changes.
const RECENT_DIGESTS: usize = 28_000;
const MOST_FOUND: usize = 1024;
/// So much of the end of a life is listed in a [`Fork`], which is some 1,500 changes.
const FORK_BYTES: u64 = 32 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub place: u64,
    #[serde(with = "postcard::fixint::le")]
    pub(super) name: u64,
}

impl Commit {
    fn life(self) -> u32 {
        (self.name >> 32) as u32
    }
}

/// What a cursor that the log does not have shows of the log's past.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Fork {
    /// The cursor's life has gone on without it. That is the present one, or an earlier.
    Reverted,
    RevertedEarlier,
    /// That life ends before the cursor here, with these changes. The disk is an old copy, or was reverted and then restarted.
    Short(Vec<(RowId, Digest)>),
}

/// A key, as the disk knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RowId {
    pub partition: Partition,
    pub hash: KeyHash,
}

#[derive(Default)]
pub(super) struct ChangeLog {
    /// The log lies in `start..end`, with the batch in flight.
    start: u64,
    end: u64,
    trimmed_at: u64,
    least_bytes: Option<u64>,
    /// The present life, once it has a commit, and where it begins.
    life: Option<u32>,
    opened_at: u64,
    /// The last commit to be left with only its name.
    emptied: Option<u64>,
    /// The last commit that is synced, and the last that has been made.
    head: Option<Commit>,
    last: Option<Commit>,
    /// The names of commits that cursors have had, by their places. A cursor that stands still comes with every pull.
    found: Map<u64, u64>,
    filling: Vec<(RowId, Digest)>,
    in_flight: Vec<(RowId, Digest)>,
    in_flight_from: u64,
    changed: PartitionSet,
    noted: u64,
    /// The digests that rows have lately had, in two generations, each with its batch.
    recent: [Map<Digest, u64>; 2],
    /// The batches in which each of those began, unless nothing came before it.
    recent_since: [Option<u64>; 2],
}

impl ChangeLog {
    pub fn note(&mut self, row: RowId, digest: Digest, batch: u64) {
        self.filling.push((row, digest));
        self.noted += 1;
        if self.recent[0].len() == RECENT_DIGESTS {
            self.recent.swap(0, 1);
            self.recent[0].clear();
            self.recent_since = [Some(batch), self.recent_since[0]];
        }
        self.recent[0].insert(digest, batch);
    }

    /// Further rows of this one's partition have come, which no commit is to list. Gives the place of the next commit.
    pub fn note_unlogged(&mut self, row: RowId, digest: Digest, batch: u64) -> u64 {
        self.note(row, digest, batch);
        self.recent_since = [Some(batch); 2];
        self.end
    }

    /// Adds the commits of a batch to its edits. A log begins with one, even if that is empty.
    pub fn commit(&mut self, fresh: impl FnOnce() -> u64, edits: &mut Vec<Edit>) {
        if self.filling.is_empty() && self.last.is_some() {
            return;
        }
        std::mem::swap(&mut self.filling, &mut self.in_flight);
        // The sort is stable, so this keeps the last digest of each row.
        self.in_flight.reverse();
        self.in_flight.sort_by_key(|(row, _)| *row);
        self.in_flight.dedup_by_key(|(row, _)| *row);
        let (drawn, nothing) = (fresh(), self.in_flight.is_empty().then_some(&[][..]));
        let life = *self.life.get_or_insert((drawn >> 32) as u32);
        let name = u64::from(life) << 32 | u64::from(drawn as u32);
        self.in_flight_from = self.end;
        for changes in self.in_flight.chunks(CHANGES_PER_COMMIT).chain(nothing) {
            let bytes = HEADER_BYTES + CHANGE_BYTES * changes.len();
            let mut value = Vec::with_capacity(bytes);
            value.put_u64_le(name);
            for (row, digest) in changes {
                value.put_u16_le(row.partition.0);
                value.put_slice(&row.hash);
                value.put_u64_le(digest.0);
            }
            let (place, value) = (self.end, value.into());
            let key = layout::commit(place);
            edits.push(Edit::Put { key, value });
            self.last = Some(Commit { place, name });
            self.end += bytes as u64;
        }
    }

    /// The place of the commit that lists a row of the batch in flight.
    pub fn place_in_flight(&self, row: RowId) -> u64 {
        let earlier = self.in_flight.partition_point(|it| it.0 < row) / CHANGES_PER_COMMIT;
        self.in_flight_from + (earlier * (HEADER_BYTES + CHANGE_BYTES * CHANGES_PER_COMMIT)) as u64
    }

    pub fn last_name(&self) -> u64 {
        self.last.map_or(0, |commit| commit.name)
    }

    pub fn synced(&mut self) {
        self.head = self.last;
        (self.changed).extend(self.in_flight.drain(..).map(|(row, _)| row.partition));
    }
}

/// The changes of one commit.
pub(crate) struct Changes<'a>(&'a [[u8; CHANGE_BYTES]]);

impl Iterator for Changes<'_> {
    type Item = (RowId, Digest);

    fn next(&mut self) -> Option<Self::Item> {
        let (partition, rest) = self.0.split_off_first()?.split_first_chunk()?;
        let row = RowId {
            partition: Partition(u16::from_le_bytes(*partition)),
            hash: *rest.first_chunk()?,
        };
        Some((row, Digest(u64::from_le_bytes(*rest.last_chunk()?))))
    }
}

fn decode<'a>(entry: &[u8], value: &'a [u8]) -> Option<(Commit, Changes<'a>)> {
    let place = u64::from_be_bytes(*entry.last_chunk()?);
    let (name, changes) = value.split_first_chunk()?;
    let (name, (changes, rest)) = (u64::from_le_bytes(*name), changes.as_chunks());
    (rest.is_empty() && place < 1 << 62).then_some((Commit { place, name }, Changes(changes)))
}

impl Store {
    /// A salvaged log may have holes, so it begins again.
    pub(super) fn restore_changes(&mut self, is_salvaged: bool) -> Result<(), StoreUnavailable> {
        if is_salvaged {
            let tag = layout::COMMITS;
            (self.staging).drop_range(vec![tag].into(), vec![tag + 1].into());
            return Ok(());
        }
        // A disk scans only forwards, so the last commit is found by halving.
        let (mut from, mut beyond) = (0, u64::MAX);
        while self.changes.end < beyond {
            let mut found = None;
            self.scan_commits(from, |commit, Changes(changes)| {
                found = Some((commit, HEADER_BYTES + CHANGE_BYTES * changes.len()));
                ControlFlow::Break(())
            })?;
            let log = &mut self.changes;
            match found.filter(|(commit, _)| commit.place >= from) {
                Some((commit, bytes)) => {
                    if log.head.replace(commit).is_none() {
                        log.start = commit.place;
                    }
                    log.end = commit.place + bytes as u64;
                }
                None => beyond = from,
            }
            from = log.end.midpoint(beyond);
        }
        (self.changes.last, self.changes.opened_at) = (self.changes.head, self.changes.end);
        Ok(())
    }

    /// As [`Settings::least_log_bytes`].
    pub fn keep_log_of(&mut self, bytes: u64) {
        self.changes.least_bytes = Some(bytes);
    }

    pub(super) fn trim_changes(&mut self) {
        let log = &mut self.changes;
        let least = log.least_bytes.unwrap_or(Settings::LEAST_LOG_BYTES);
        if log.end - log.trimmed_at < least / TRIMS {
            return;
        }
        log.trimmed_at = log.end;
        let rows = self.layout.all_partitions().map(|it| self.trees.rows(it));
        let kept = (BYTES_PER_ROW * rows.sum::<u64>()).clamp(least, MOST_BYTES);
        if log.end - log.start > kept {
            let from = std::mem::replace(&mut log.start, log.end - kept);
            (self.staging).drop_range(layout::commit(from), layout::commit(log.start));
        }
    }

    /// No peer needs this commit's changes or any earlier ones. Its name stays, since it is their cursor.
    pub fn trim_through(&mut self, Commit { place, name }: Commit) {
        let log = &mut self.changes;
        if place >= log.start && log.emptied.replace(place) != Some(place) {
            let from = std::mem::replace(&mut log.start, place);
            if from < place {
                (self.staging).drop_range(layout::commit(from), layout::commit(place));
            }
            (self.staging).set(
                layout::commit(place),
                Some(name.to_le_bytes().to_vec().into()),
            );
        }
    }

    /// Whether the row is known to have had this digest, and to have only grown since.
    pub fn has_lately_had(&self, row: RowId, digest: Digest) -> bool {
        let batch = self.changes.recent.iter().find_map(|it| it.get(&digest));
        batch.is_some_and(|batch| self.cursors.has_kept_all(row.partition, *batch))
    }

    /// Whether a row that has this digest is known to have had it ever since that batch.
    pub fn has_had_since(&self, digest: Digest, batch: u64) -> bool {
        let changed_in = self.changes.recent.iter().find_map(|it| it.get(&digest));
        changed_in.copied().or(self.changes.recent_since[1]) <= Some(batch)
    }

    /// Whether every change to the partition is on disk.
    pub fn has_synced(&self, partition: Partition) -> bool {
        let mut unsynced = self.changes.filling.iter().chain(&self.changes.in_flight);
        unsynced.all(|(row, _)| row.partition != partition)
    }

    /// The last commit that is on disk. There is none until a new log's first batch is.
    pub fn head(&self) -> Option<Commit> {
        self.changes.head
    }

    /// Whether the log has this commit, and so every later one.
    pub fn has_commit(&mut self, commit: Commit) -> Result<bool, StoreUnavailable> {
        match self.head() {
            Some(head) if (self.changes.start..head.place).contains(&commit.place) => {
                if self.changes.found.get(&commit.place) == Some(&commit.name) {
                    return Ok(true);
                }
                let value = self.staging.get(&layout::commit(commit.place))?;
                let is_there = value.is_some_and(|it| it.starts_with(&commit.name.to_le_bytes()));
                if is_there {
                    let found = &mut self.changes.found;
                    if found.len() == MOST_FOUND {
                        found.clear();
                    }
                    found.insert(commit.place, commit.name);
                }
                Ok(is_there)
            }
            head => Ok(head == Some(commit)),
        }
    }

    /// For a cursor that the log does not [have](Self::has_commit).
    pub fn fork_at(&mut self, cursor: Commit) -> Result<Option<Fork>, StoreUnavailable> {
        let log = &self.changes;
        if cursor.place < log.start || log.life == Some(cursor.life()) {
            return Ok((cursor.place >= log.start).then_some(Fork::Reverted));
        }
        let (opened_at, end) = (log.opened_at, cursor.place.min(log.opened_at));
        let (from, mut listed, mut is_passed) = (end.saturating_sub(FORK_BYTES), Vec::new(), false);
        self.scan_commits(from.max(log.start), |commit, changes| {
            // A salvaged disk may still have its old log.
            if commit.life() == cursor.life() && commit.place < opened_at {
                is_passed = commit.place >= cursor.place;
                listed.extend(changes);
            }
            match commit.place < end {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        Ok(match is_passed {
            true => Some(Fork::RevertedEarlier),
            false => (!listed.is_empty()).then_some(Fork::Short(listed)),
        })
    }

    /// Visits the commits from a place on. It may end before the head, or go on to one that is not synced.
    pub fn scan_commits(
        &mut self,
        from: u64,
        mut visit: impl FnMut(Commit, Changes) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        let (from, mut is_sound) = (layout::commit(from), true);
        (self.staging).scan(&from, &[layout::COMMITS + 1], &mut |entry, value| {
            let decoded = decode(entry, value);
            is_sound = decoded.is_some();
            decoded.map_or(ControlFlow::Break(()), |(it, changes)| visit(it, changes))
        })?;
        match is_sound {
            true => Ok(()),
            false => Err(self.staging.damaged("a commit cannot be decoded")),
        }
    }

    /// The partitions in which changes have reached the disk since the last call.
    pub fn take_changed(&mut self) -> PartitionSet {
        std::mem::take(&mut self.changes.changed)
    }

    /// In this life of the disk.
    pub fn changes_made(&self) -> u64 {
        self.changes.noted
    }

    pub fn change_log_bytes(&self) -> u64 {
        self.changes.end - self.changes.start
    }
}
