//! The [idempotency records](crate::idempotency) that are safe although one owner, their **absentee**, lacks them.
//!
//! They are not delivered, or every rejoin would replay a whole outage's. But they are on a bare majority, which an owner
//! that comes back on an old or empty disk would break. So they lie **dormant** on each node that has them. When any node but
//! their absentee catches up on the partition, its owners wake them: they go back into the log in `undelivered.rs`, and to every owner.
//!
//! So do the records that a voter was first given by a delivery or a read, since the node that is delivering them may be lost before it has finished.
//!
//! If the whole majority is ousted, no owner is left to do that. So a node that is no member, or has seen most of a partition's owners
//! ousted, wakes them before it hands off any row. They are then unsettled again, and travel with their dots.
//!
//! They are filed by generation, and expire with the records themselves.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_ring::{NodeId, Partition};

use super::idempotency::encode;
use super::{Sequence, Store, StoreUnavailable, layout};
use crate::Time;
use crate::idempotency::IdempotencyRecord;

/// How many entries are woken in one step.
const WOKEN_AT_ONCE: usize = 256;

/// Dormant entries that lie together on the disk, in the order that they had in the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shelf {
    pub partition: Partition,
    pub absentee: NodeId,
    pub generation: u32,
}

/// For each shelf that may have entries, a place that none of them is before.
pub(super) type Shelves = BTreeMap<Shelf, Sequence>;

impl Store {
    /// Reads one entry of each shelf.
    pub(super) fn restore_dormant(&mut self) -> Result<(), StoreUnavailable> {
        self.dormant.clear();
        let mut from = Bytes::from_static(&[layout::DORMANT]);
        loop {
            let mut first = None;
            self.staging
                .scan(&from, &[layout::DORMANT + 1], &mut |entry, _| {
                    first = layout::parts_of_dormant(entry);
                    match first {
                        Some(_) => ControlFlow::Break(()),
                        None => ControlFlow::Continue(()),
                    }
                })?;
            let Some((shelf, sequence)) = first else {
                return Ok(());
            };
            self.dormant.insert(shelf, sequence);
            from = [&layout::dormant(shelf, Sequence(u64::MAX))[..], &[0]]
                .concat()
                .into();
        }
    }

    /// For a record that was never in this node's log.
    pub fn keep_dormant(
        &mut self,
        partition: Partition,
        absentee: NodeId,
        record: &IdempotencyRecord,
    ) {
        let sequence = self.take_sequence();
        self.put_dormant(
            partition,
            absentee,
            sequence,
            encode(std::slice::from_ref(record)),
        );
    }

    pub(super) fn put_dormant(
        &mut self,
        partition: Partition,
        absentee: NodeId,
        sequence: Sequence,
        records: Bytes,
    ) {
        let shelf = Shelf {
            partition,
            absentee,
            generation: self.age.generation(),
        };
        let first = self.dormant.entry(shelf).or_insert(sequence);
        *first = sequence.min(*first);
        self.staging
            .set(layout::dormant(shelf, sequence), Some(records));
    }

    pub(super) fn drop_dormant_before(&mut self, generation: u32) {
        self.dormant
            .retain(|shelf, _| shelf.generation >= generation);
        self.staging
            .drop_range(layout::dormant_from(0), layout::dormant_from(generation));
    }

    /// A shelf with entries from before `until`, whose records `owner` may have had, or may be taking the place of one that had.
    pub fn shelf_for(&self, partition: Partition, owner: NodeId, until: Sequence) -> Option<Shelf> {
        self.shelves_of(partition)
            .find(|(shelf, first)| shelf.absentee != owner && **first < until)
            .map(|(shelf, _)| *shelf)
    }

    /// The newest shelf of some absentee, unless the list of unsettled records has no room to spare.
    pub fn shelf_to_unsettle(&self, partition: Partition) -> Option<Shelf> {
        let shelves = self.shelves_of(partition).map(|(shelf, _)| *shelf);
        (shelves.last()).filter(|_| self.undelivered.unsettled.has_room_to_spare())
    }

    fn shelves_of(&self, partition: Partition) -> impl Iterator<Item = (&Shelf, &Sequence)> {
        let start = Shelf {
            partition,
            absentee: NodeId(0),
            generation: 0,
        };
        let shelves = self.dormant.range(start..);
        shelves.take_while(move |(shelf, _)| shelf.partition == partition)
    }

    /// Puts the first entries of a shelf back into the log, and says how many.
    pub fn wake(
        &mut self,
        shelf: Shelf,
        as_unsettled: bool,
        now: Time,
    ) -> Result<usize, StoreUnavailable> {
        let first = self.dormant.get(&shelf).copied().unwrap_or_default();
        let [from, until] = [first, Sequence(u64::MAX)].map(|it| layout::dormant(shelf, it));
        let (mut entries, mut next) = (Vec::new(), None);
        self.staging
            .scan_with_unsynced(&from, &until, &mut |entry, records| {
                if entries.len() == WOKEN_AT_ONCE {
                    next = Some(layout::parts_of_dormant(entry).map_or(first, |it| it.1));
                    return ControlFlow::Break(());
                }
                entries.push([entry, records].map(Bytes::copy_from_slice));
                ControlFlow::Continue(())
            })?;
        match next {
            Some(next) => self.dormant.insert(shelf, next),
            None => self.dormant.remove(&shelf),
        };
        let count = entries.len();
        for [entry, records] in entries {
            self.staging.set(entry, None);
            if as_unsettled {
                let (decoded, log) = (self.decode_records(&records)?, &mut self.undelivered);
                log.unsettled.add(shelf.partition, log.next, &decoded);
            }
            self.append_entry(shelf.partition, records, None, now);
        }
        Ok(count)
    }
}
