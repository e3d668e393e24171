//! What a read of every copy would show, worked out from the disks of a cluster that is not running.
//!
//! All that a disk has about a key lies under the partition and hash of its row. So this needs neither the ring nor the cluster's keys.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cartwheel_causal::{Dot, Row, Timestamp};
use cartwheel_disk::{Disk, DiskError};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_ring::{Key, Members, Space};

use super::layout::{self, StoredRow};
use super::{old_deadlines, old_records};
use crate::expiry::conversion;
use crate::idempotency::{self, Receipt};
use crate::membership::decode_record;

/// A tag and a generation.
const GENERATION_BYTES: usize = 5;

/// Its methods take the key of a row's entry, and the value of that on each disk which has one, with the disk's place.
pub struct StoppedCluster<'a> {
    disks: Vec<Stopped<'a>>,
    /// The idempotency records of formats 4 and 5 in one partition, by key or by the hash that stands for it.
    old_records: BTreeMap<Vec<u8>, Vec<Receipt>>,
    partition_of_old_records: Vec<u8>,
}

struct Stopped<'a> {
    disk: &'a dyn Disk,
    /// Its entry [`layout::STAMPED`].
    stamped: Option<Bytes>,
    /// All that comes before a partition in the entries of receipts, and in those of old records.
    receipts: Vec<Vec<u8>>,
    old_records: Vec<Vec<u8>>,
}

/// What a key shows.
pub enum Shown {
    Cart(Row),
    Object(Vec<Bytes>),
}

fn damaged(what: &str) -> DiskError {
    DiskError::Damaged(format!("{what} is missing or cannot be decoded"))
}

fn parts_of(value: &[u8]) -> Result<StoredRow<'_>, DiskError> {
    StoredRow::of(value).ok_or_else(|| damaged("a key"))
}

fn row_in(value: &[u8]) -> Result<Row, DiskError> {
    Row::decode(parts_of(value)?.encoded).map_err(|_| damaged("a row"))
}

impl<'a> StoppedCluster<'a> {
    /// The first byte of a row's entry, in every format.
    pub const ROWS: u8 = layout::ROWS;

    pub fn new(disks: &[&'a dyn Disk]) -> Result<Self, DiskError> {
        let survey = |&disk: &&'a dyn Disk| {
            let mut old_records = disk.prefixes_under(layout::OLD_RECORDS, GENERATION_BYTES)?;
            old_records.extend(disk.prefixes_under(layout::OLD_UNDELIVERED, 1)?);
            Ok(Stopped {
                disk,
                stamped: disk.get(layout::STAMPED)?,
                receipts: disk.prefixes_under(layout::RECEIPTS, GENERATION_BYTES)?,
                old_records,
            })
        };
        Ok(Self {
            disks: disks.iter().map(survey).collect::<Result<_, DiskError>>()?,
            old_records: BTreeMap::new(),
            partition_of_old_records: Vec::new(),
        })
    }

    /// Whether a disk's node may have been part of a cluster.
    pub fn may_be_founded(disk: &dyn Disk) -> Result<bool, DiskError> {
        Ok(disk.is_salvaged() || disk.has_unread_files() || disk.get(layout::FOUNDED)?.is_some())
    }

    /// The names of those that any of the disks knows of.
    pub fn members(&self) -> Result<Vec<String>, DiskError> {
        let mut members = Members::default();
        for Stopped { disk, .. } in &self.disks {
            for (_, record) in disk.entries_under(&[layout::MEMBERS])? {
                members.merge(
                    decode_record(&record)
                        .ok_or_else(|| damaged("a member"))?
                        .into(),
                );
            }
        }
        Ok(members.present().map(|(_, it)| it.name.clone()).collect())
    }

    /// `None` if nothing is live in any copy.
    pub fn key_of(copies: &[(usize, Bytes)]) -> Result<Option<Key>, DiskError> {
        for (_, value) in copies {
            if let key @ [_, ..] = parts_of(value)?.key {
                return Key::from_bytes(key)
                    .map(Some)
                    .ok_or_else(|| damaged("a key"));
            }
        }
        Ok(None)
    }

    /// Lines that have expired by `now` are left out.
    pub fn show(
        &mut self,
        key: &Key,
        entry: &[u8],
        copies: &[(usize, Bytes)],
        now: Timestamp,
    ) -> Result<Shown, DiskError> {
        let (row, mut values) = self.merge(key, entry, copies)?;
        if key.space() == Space::Object {
            let mut versions = Vec::new();
            for dot in row.without_duplicates().live_dots(Dot::FIRST) {
                versions.extend(
                    values
                        .remove(&dot)
                        .ok_or_else(|| damaged("a version's value"))?,
                );
            }
            return Ok(Shown::Object(versions));
        }
        Ok(Shown::Cart(Timeline::at(&row, now).shown()))
    }

    /// Also gives an object's values. A dot has several if it was issued twice, and the rows cannot tell.
    fn merge(
        &mut self,
        key: &Key,
        entry: &[u8],
        copies: &[(usize, Bytes)],
    ) -> Result<(Row, Values), DiskError> {
        let place = &entry[1..];
        let mut receipts = self.old_records_of(key, place)?;
        let (mut row, mut values) = (Row::default(), Values::new());
        for (disk, stored) in copies {
            let disk = &self.disks[*disk];
            let copy = disk.with_stamps(place, row_in(stored)?)?;
            if !copy.receipts().is_empty() {
                receipts.append(&mut disk.receipts_at(place)?);
            }
            if key.space() == Space::Object {
                let mut theirs = disk.values_at(place)?;
                follow(&mut values, row.versions_moved_by(&copy));
                follow(&mut theirs, copy.versions_moved_by(&row));
                (theirs.into_iter())
                    .for_each(|(dot, it)| values.entry(dot).or_default().extend(it));
            }
            row = row.merge_keeping_both(&copy).0;
        }
        receipts.sort();
        receipts.dedup();
        Ok((
            row.merge(&idempotency::aliases_among(&receipts)).tidied(),
            values,
        ))
    }

    fn old_records_of(&mut self, key: &Key, place: &[u8]) -> Result<Vec<Receipt>, DiskError> {
        let (partition, hash) = place.split_at_checked(2).ok_or_else(|| damaged("a key"))?;
        if self.partition_of_old_records != partition {
            self.partition_of_old_records = partition.into();
            self.old_records.clear();
            for Stopped {
                disk, old_records, ..
            } in &self.disks
            {
                for prefix in old_records {
                    let entries = disk.entries_under(&[prefix, partition].concat())?;
                    for (key, record) in entries.iter().flat_map(|it| old_records::decode(&it.1)) {
                        let name = key.key_hash().map_or(key.as_bytes(), |hash| hash);
                        self.old_records
                            .entry(name.into())
                            .or_default()
                            .push(record);
                    }
                }
            }
        }
        let found = [key.as_bytes(), hash].map(|name| self.old_records.get(name));
        Ok(found.into_iter().flatten().flatten().cloned().collect())
    }
}

type Values = BTreeMap<Dot, BTreeSet<Bytes>>;

/// Gives each version that a collision moves its value at the new dot.
fn follow(values: &mut Values, moves: Vec<(Dot, Dot)>) {
    for (from, to) in moves {
        if let Some(value) = values.get(&from).cloned() {
            values.insert(to, value);
        }
    }
}

impl Stopped<'_> {
    fn with_stamps(&self, place: &[u8], copy: Row) -> Result<Row, DiskError> {
        if self.stamped.as_deref() == Some(old_deadlines::DONE) {
            return Ok(copy);
        }
        let mut outcome = Ok(());
        let delta = conversion(&copy, &mut |due| {
            let entry = [&[layout::DEADLINES][..], &due.0.to_be_bytes(), place].concat();
            let note = self.disk.get(&entry).unwrap_or_else(|error| {
                outcome = Err(error);
                None
            });
            old_deadlines::noted(&copy, due, note.as_deref(), self.stamped.as_deref())
        });
        outcome.map(|()| copy.merge(&delta))
    }

    fn receipts_at(&self, place: &[u8]) -> Result<Vec<Receipt>, DiskError> {
        let mut receipts = Vec::new();
        for prefix in &self.receipts {
            for (_, run) in self.disk.entries_under(&[prefix, place].concat())? {
                receipts.extend(idempotency::unpack(&run).ok_or_else(|| damaged("a receipt"))?);
            }
        }
        Ok(receipts)
    }

    fn values_at(&self, place: &[u8]) -> Result<Values, DiskError> {
        let entries = self
            .disk
            .entries_under(&[&[layout::VALUES], place].concat())?;
        let by_dot = |(entry, value): (Bytes, Bytes)| {
            Some((Dot::from_bytes(*entry.last_chunk()?), [value].into()))
        };
        Ok(entries.into_iter().filter_map(by_dot).collect())
    }
}
