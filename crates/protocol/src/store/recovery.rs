//! Opening a disk, and making sense of a salvaged one.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Actor, Dot, Row, Span};
use cartwheel_disk::{Disk, DiskError};
use cartwheel_ring::{Key, Layout, Member, Members, Partition, Space};

use super::copy::with_values;
use super::layout::StoredRow;
use super::leaves::are_in_one_branch;
use super::{Digest, OldDisk, Store, StoreUnavailable, layout};
use crate::identity::StoredName;
use crate::membership::decode_record;
use crate::message::Id;
use crate::pairs::Note;
use crate::readiness::{CopyNote, Heritage, Ownership};

const AUDIT_BATCHES: u16 = 1024;
/// Once an audit has changed so much, further receipts that have no value are taken to have aged out.
const MAX_AUDIT_BYTES: usize = 48 << 20;

/// What a disk says about the node's place in the cluster.
#[derive(Default)]
pub(crate) struct Stored {
    pub name: Option<Box<StoredName>>,
    pub members: Vec<Arc<Member>>,
    pub members_digest: u64,
    pub founded: bool,
    /// Every member was known to have reached level 13.
    pub is_traced: bool,
    pub ownerships: Vec<(Partition, Ownership)>,
    pub copy_notes: Vec<(Partition, CopyNote)>,
    pub covers: Option<Note>,
    pub heritage: Heritage,
    pub rows_salvaged: u64,
}

/// The work of opening a disk. It reads every leaf, and after damage every row, so it is done away from the node.
#[derive(Clone)]
pub struct Recovery {
    layout: Layout,
    cache_bytes: usize,
    needs_audit: bool,
    /// Numbers the idempotency records of an older format.
    actor: Actor,
}

/// A disk that is ready for its node. If it failed meanwhile, the node says so when it is given this.
pub struct Recovered {
    store: Box<Store>,
    stored: Stored,
}

impl Recovery {
    /// This waits for the device.
    pub fn run(self, disk: Box<dyn Disk>) -> Recovered {
        let mut store = Box::new(Store::new(self.layout, self.cache_bytes));
        let is_salvaged = self.needs_audit || disk.is_salvaged();
        let stored = store
            .open(disk, is_salvaged, self.actor)
            .unwrap_or_default();
        store.staging.may_wait = false;
        Recovered { store, stored }
    }

    /// For a disk that the node is not to run on, and that may have holes. This waits for the device too.
    pub fn of_old_disk(self, disk: Box<dyn Disk>) -> Result<OldDisk, DiskError> {
        let mut store = Box::new(Store::new(self.layout, 0));
        _ = store.open(disk, true, self.actor);
        match store.take_failure() {
            Some(error) => Err(error),
            None => Ok(OldDisk::new(store)),
        }
    }
}

impl Stored {
    /// The disk is a copy of another cluster's, whose members must not be called. Those of the new cluster will
    /// say where they are.
    pub fn forget_addresses(&mut self) {
        let forget = |record: &Member| Member {
            peer_addr: String::new(),
            http_addr: String::new(),
            redis_addr: None,
            ..record.clone()
        };
        let members: Members = self.members.iter().map(|record| forget(record)).collect();
        self.members = members.all().map(|(_, record)| record.clone()).collect();
        self.members_digest = members.digest();
        if let Some(name) = &mut self.name {
            name.record = forget(&name.record);
        }
    }
}

impl Store {
    /// `run` is the life of the disk that the node has now, or had last. Before the first it must be as random, since an actor
    /// is made of it.
    pub fn recovery(&self, cache_bytes: usize, run: Id) -> Recovery {
        let earlier = self.recoveries.replace(self.recoveries.get() + 1);
        Recovery {
            layout: self.layout.clone(),
            cache_bytes,
            needs_audit: self.needs_audit,
            actor: Actor::from_random(run.0.wrapping_add(earlier << 32)),
        }
    }

    /// Becomes the recovered store, and keeps only its counts.
    pub fn adopt(&mut self, Recovered { store, stored }: Recovered) -> Stored {
        let old = std::mem::replace(self, *store);
        self.rows_scanned += old.rows_scanned;
        self.cold_reads = old.cold_reads;
        self.recoveries = old.recoveries;
        self.keys.hits += old.keys.hits;
        self.keys.misses += old.keys.misses;
        stored
    }

    fn open(
        &mut self,
        disk: Box<dyn Disk>,
        is_salvaged: bool,
        actor: Actor,
    ) -> Result<Stored, StoreUnavailable> {
        self.staging.open(disk);
        let is_salvaged = is_salvaged || self.staging.get(layout::AUDITING)?.is_some();
        self.restore_receipts()?;
        self.restore_changes(is_salvaged)?;
        self.restore_cursors(is_salvaged)?;
        self.restore_feed(is_salvaged)?;
        self.restore_stranded()?;

        let mut members = Members::default();
        self.staging.scan_all(layout::MEMBERS, |_, record| {
            members.merge(decode_record(record)?.into());
            Some(())
        })?;
        let mut stored = Stored {
            name: self
                .staging
                .get(layout::NAME)?
                .and_then(|name| postcard::from_bytes(&name).ok()),
            members: members.all().map(|(_, record)| record.clone()).collect(),
            members_digest: members.digest(),
            copy_notes: self.restore_copy_notes(is_salvaged)?,
            ..Stored::default()
        };
        if is_salvaged {
            self.restore_unloading(true)?;
            // The list may have holes and so may any partition, so neither is vouched for.
            stored.rows_salvaged = self.audit()?;
            self.put_covers(None);
            self.restore_deadlines()?;
            self.open_old_records(actor)?;
            return Ok(stored);
        }

        let held = self.staging.get(layout::HELD_PARTITIONS)?;
        self.held_partitions = held.and_then(|it| super::held::decode(&it, self.layout.partitions));
        let covers = self.staging.get(layout::COVERS)?;
        stored.covers = (covers.and_then(|it| postcard::from_bytes::<Note>(&it).ok()))
            .filter(|it| it.is_within(self.layout.partitions));
        let heritage = self.staging.get(layout::HERITAGE)?;
        stored.heritage =
            (heritage.and_then(|it| postcard::from_bytes(&it).ok())).unwrap_or_default();
        let founded = self.staging.get(layout::FOUNDED)?;
        (stored.founded, stored.is_traced) = (founded.is_some(), founded.as_deref() == Some(&[2]));
        let partitions = self.layout.partitions;
        self.staging.scan_all(layout::TENURES, |entry, value| {
            let partition = u16::from_be_bytes(*entry.last_chunk()?);
            let ownership = [Ownership::Owned, Ownership::Releasing]
                .into_iter()
                .find(|ownership| value == [*ownership as u8])?;
            (partition < partitions)
                .then(|| stored.ownerships.push((Partition(partition), ownership)))
        })?;
        // Format 4 has no notes. A copy that had moved in was whole, unless files of a salvage are still kept.
        if stored.copy_notes.is_empty() && !self.has_unread_files() {
            for &(partition, ownership) in &stored.ownerships {
                if ownership == Ownership::Owned {
                    self.put_copy_note(partition, Some(CopyNote::Whole));
                    stored.copy_notes.push((partition, CopyNote::Whole));
                }
            }
        }
        self.staging.scan_all(layout::LEAVES, |entry, value| {
            self.trees.restore(entry, value)
        })?;
        self.restore_unloading(false)?;
        self.restore_deadlines()?;
        self.open_old_records(actor)?;
        Ok(stored)
    }

    /// No copy is whole after a salvage that could not read everything.
    fn restore_copy_notes(
        &mut self,
        is_salvaged: bool,
    ) -> Result<Vec<(Partition, CopyNote)>, StoreUnavailable> {
        let (mut notes, partitions) = (Vec::new(), self.layout.partitions);
        self.staging.scan_all(layout::COPY_NOTES, |entry, value| {
            let partition = u16::from_be_bytes(*entry.last_chunk()?);
            let note = postcard::from_bytes(value).ok()?;
            (partition < partitions).then(|| notes.push((Partition(partition), note)))
        })?;
        if is_salvaged && self.has_unread_files() {
            for (partition, _) in notes.extract_if(.., |(_, note)| *note == CopyNote::Whole) {
                self.put_copy_note(partition, None);
            }
        }
        Ok(notes)
    }

    pub(crate) fn put_covers(&mut self, note: Option<&Note>) {
        let encode = |note| postcard::to_stdvec(note).expect("a note can be written to memory");
        (self.staging).set(
            Bytes::from_static(layout::COVERS),
            note.map(encode).map(Bytes::from),
        );
    }

    pub(crate) fn put_heritage(&mut self, heritage: &Heritage) {
        let encode = || postcard::to_stdvec(heritage).expect("lists can be written to memory");
        let value = (!heritage.lists.is_empty()).then(encode).map(Bytes::from);
        self.staging
            .set(Bytes::from_static(layout::HERITAGE), value);
    }

    pub fn put_copy_note(&mut self, partition: Partition, note: Option<CopyNote>) {
        let encode =
            |note| postcard::to_extend(&note, Vec::new()).expect("a note can be written to memory");
        (self.staging).set(
            layout::copy_note(partition),
            note.map(encode).map(Bytes::from),
        );
    }

    /// Grows the trees again from the rows that survived, and has each object forget the versions
    /// whose values did not. Values whose versions did not survive are deleted.
    /// Forgetting is safe: an unseen dot is fetched again, never taken for dead.
    /// Returns how many rows had to be changed.
    fn audit(&mut self) -> Result<u64, StoreUnavailable> {
        for tag in [layout::LEAVES, layout::TENURES] {
            self.staging
                .drop_range(vec![tag].into(), vec![tag + 1].into());
        }
        let (mut unreadable, mut objects) = (Vec::new(), Vec::new());
        let (mut partition, mut branch) = (Partition(0), Vec::new());
        self.staging.scan_all(layout::ROWS, |entry, value| {
            let is_readable = |stored: &StoredRow| {
                Row::decode(stored.encoded).is_ok_and(|decoded| !decoded.is_empty())
            };
            let stored = StoredRow::of(value).filter(is_readable);
            let Some((key, row)) = stored
                .and_then(|it| Some((it.key_in(&self.layout, entry)?, it.encoded)))
                .filter(|(key, _)| layout::row(&self.layout, key) == entry)
            else {
                unreadable.push(Bytes::copy_from_slice(entry));
                return Some(());
            };
            let position = self.layout.position_of(&key);
            let before = std::mem::replace(&mut partition, self.layout.partition_of(&key));
            if (branch.last())
                .is_some_and(|(last, _)| before != partition || !are_in_one_branch(*last, position))
            {
                self.trees.regrow(before, &branch);
                branch.clear();
            }
            branch.push((position, Digest::of_row(&self.layout, &key, row)));
            if key.space() == Space::Object {
                objects.push(key);
            }
            Some(())
        })?;

        self.trees.regrow(partition, &branch);

        let mut changed = unreadable.len() as u64;
        for entry in unreadable {
            self.staging.set(entry, None);
        }
        // Values lie in the order of their rows.
        let mut checked = Bytes::from_static(&[layout::VALUES]);
        for key in objects {
            changed += u64::from(self.forget_missing_versions(&key)?);
            let live: Vec<_> = self.row(&key)?.live_spans().collect();
            let values = layout::values_of(&self.layout, &key);
            self.delete_values(&checked, &values.start, &[])?;
            self.delete_values(&values.start, &values.end, &live)?;
            checked = values.end;
        }
        self.delete_values(&checked, &[layout::VALUES + 1], &[])?;
        self.forget_missing_receipts()?;
        self.unstored_trees = self.layout.partitions;
        self.store_more_trees();
        Ok(changed)
    }

    /// Gives the filling batch its share of an audit's leaves. All at once, four million of them would
    /// take gigabytes. Until the last is stored, the disk says that the audit must be done again.
    pub(super) fn store_more_trees(&mut self) {
        if self.unstored_trees == 0 {
            return;
        }
        let left = self
            .unstored_trees
            .saturating_sub(self.layout.partitions.div_ceil(AUDIT_BATCHES));
        (left..self.unstored_trees).for_each(|partition| self.trees.touch(Partition(partition)));
        self.unstored_trees = left;
        self.staging.set(
            Bytes::from_static(layout::AUDITING),
            (left > 0).then(|| Bytes::from_static(&[1])),
        );
    }

    /// Deletes the values in a range, but for those of the `live` dots. A value is otherwise deleted only when its row
    /// sees its version end, so one that its row does not know of would never be erased.
    fn delete_values(
        &mut self,
        from: &[u8],
        until: &[u8],
        live: &[Span],
    ) -> Result<(), StoreUnavailable> {
        let is_live = |dot: Dot| {
            let at = live.partition_point(|span| span.bound() <= dot);
            live.get(at).is_some_and(|span| span.first() <= dot)
        };
        let mut strays = Vec::new();
        if from < until {
            self.staging.scan(from, until, &mut |entry, _| {
                if !(entry.last_chunk()).is_some_and(|dot| is_live(Dot::from_bytes(*dot))) {
                    strays.push(Bytes::copy_from_slice(entry));
                }
                ControlFlow::Continue(())
            })?;
        }
        for entry in strays {
            self.staging.set(entry, None);
        }
        Ok(())
    }

    /// Has each row forget the receipts whose values did not survive, so that they are fetched again.
    fn forget_missing_receipts(&mut self) -> Result<(), StoreUnavailable> {
        for partition in (0..self.layout.partitions).map(Partition) {
            let mut keys = Vec::new();
            self.scan(partition, super::HashRange::ALL, |it| {
                let has_any = Row::decode(it.encoded).is_ok_and(|row| !row.receipts().is_empty());
                keys.extend(has_any.then_some(it.key));
                ControlFlow::Continue(())
            })?;
            for key in keys {
                if self.unsynced_bytes() >= MAX_AUDIT_BYTES {
                    return Ok(());
                }
                let row = self.row(&key)?;
                let sound = self.sound_receipts(&key, row.receipts())?;
                if sound != *row.receipts() {
                    let kept = Row::clone(&row).with_receipts(sound);
                    self.replace(&key, kept)?;
                }
            }
        }
        Ok(())
    }

    fn forget_missing_versions(&mut self, key: &Key) -> Result<bool, StoreUnavailable> {
        let row = self.row(key)?;
        let kept = with_values(&row, &self.layout, key, |from, until, visit| {
            self.staging.scan(from, until, visit)
        })?;
        let is_changed = !kept.covers(&row);
        if is_changed {
            self.replace(key, kept)?;
        }
        Ok(is_changed)
    }
}
