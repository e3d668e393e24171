//! The idempotency records that this node must see to their owners.
//!
//! They form a log on disk, in order for each partition, where an entry lasts no longer than its records do. Nearly every entry is
//! struck off a moment after it is made, when its coordinator says that the records are safe. One that is
//! not becomes **overdue**, and is delivered in the background. After a restart all that is left is overdue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use super::idempotency::{RecordPage, encode};
use super::recent::RecentRecords;
use super::unsettled::UnsettledIndex;
use super::{Store, StoreUnavailable, layout};
use crate::idempotency::IdempotencyRecord;
use crate::message::Id;
use crate::timing::retries::CONFIRMATION_WAIT;
use crate::{Map, Time};

/// Beyond this many, the oldest entries are overdue as soon as they are on disk.
const MAX_AWAITING: usize = 1 << 16;
/// A chunk ends with the entry that takes it to this many records.
pub(crate) const CHUNK_RECORDS: usize = 256;

/// An entry's place in the log.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Sequence(pub(super) u64);

/// The write that brought an entry's records.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub coordinator: NodeId,
    pub write: Id,
}

/// In what role a node has kept records of a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holding {
    AsFallback = 1,
    /// Others count on it to have them, so it hands them all on if it gives the partition up.
    AsOwner = 2,
}

/// This byte follows the records in an entry that only this node's **successors** need: the owners in its data center,
/// of a partition that it has given up. The other owners keep their own copies, so a record stays on as many as it was.
const FOR_SUCCESSORS: u8 = 1;

/// An entry that is not overdue yet.
struct Awaiting {
    origin: Option<Origin>,
    since: Time,
    /// The batch that takes it to the disk. No scan shows it sooner.
    batch: u64,
    sequence: Sequence,
}

/// What is known of the log without reading it.
#[derive(Default)]
pub(super) struct Undelivered {
    pub next: Sequence,
    /// By partition. It ends with the last one that has had records.
    holdings: Vec<Option<Holding>>,
    /// Oldest first, with those that have been struck off still among them.
    queue: VecDeque<Awaiting>,
    awaiting: Map<Sequence, Partition>,
    origins: Map<Origin, Sequence>,
    /// For each partition, the place after its last overdue entry.
    overdue: BTreeMap<Partition, Sequence>,
    /// Where those begin, unless they are from before the start.
    overdue_from: Map<Partition, Sequence>,
    /// For each partition that has entries for successors, the place after the last.
    bequests: BTreeMap<Partition, Sequence>,
    pub unsettled: UnsettledIndex,
    pub recent: RecentRecords,
}

impl Undelivered {
    pub fn has_held_records(&self, partition: Partition) -> bool {
        self.holding(partition).is_some()
    }

    fn holding(&self, partition: Partition) -> Option<Holding> {
        *self.holdings.get(partition.index())?
    }

    /// Takes note of an entry that is on the disk. They come in order. One that makes no sense is found when it is delivered.
    fn restore_entry(&mut self, entry: &[u8], stored: &[u8]) -> ControlFlow<()> {
        let Some((partition, sequence)) = layout::parts_of_undelivered(entry) else {
            return ControlFlow::Continue(());
        };
        if self.unsettled.is_full() {
            // The rest is not read, so it may hold anything.
            for (&partition, _) in self.overdue.range(partition..) {
                self.unsettled.note_unlisted(partition, self.next);
                self.bequests.insert(partition, self.next);
            }
            return ControlFlow::Break(());
        }
        match postcard::take_from_bytes::<Vec<_>>(stored) {
            _ if !self.overdue.contains_key(&partition) || sequence >= self.next => {}
            Ok((_, [FOR_SUCCESSORS])) => _ = self.bequests.insert(partition, self.next),
            Ok((records, _)) => self.unsettled.add(partition, sequence, &records),
            Err(_) => {}
        }
        ControlFlow::Continue(())
    }

    fn hold(&mut self, partition: Partition, holding: Holding) {
        self.holdings
            .resize(self.holdings.len().max(partition.index() + 1), None);
        self.holdings[partition.index()] = Some(holding);
    }
}

/// Consecutive entries of one partition.
pub(crate) struct Chunk {
    pub entries: Vec<Sequence>,
    pub records: Vec<IdempotencyRecord>,
    /// How many records the entries have, including those that the owner does not need.
    pub scanned: usize,
    /// Where the next chunk begins.
    pub end: Sequence,
}

impl Store {
    pub(super) fn restore_undelivered(&mut self) -> Result<(), StoreUnavailable> {
        let stored = self.staging.get(layout::NEXT_SEQUENCE)?;
        let next = Sequence(
            stored
                .and_then(|bytes| bytes.first_chunk().copied())
                .map_or(0, u64::from_be_bytes),
        );
        let mut log = Undelivered {
            next,
            ..Undelivered::default()
        };
        let partitions = self.layout.partitions;
        self.staging.scan_all(layout::HOLDINGS, |entry, value| {
            let partition = u16::from_be_bytes(*entry.last_chunk()?);
            let holding = [Holding::AsFallback, Holding::AsOwner]
                .into_iter()
                .find(|role| value == [*role as u8])?;
            (partition < partitions).then(|| {
                log.hold(Partition(partition), holding);
                log.overdue.insert(Partition(partition), next);
            })
        })?;
        self.staging.scan(
            &[layout::UNDELIVERED],
            &[layout::UNDELIVERED + 1],
            &mut |entry, stored| log.restore_entry(entry, stored),
        )?;
        self.undelivered = log;
        self.restore_dormant()
    }

    pub(super) fn mark_holding(&mut self, partition: Partition, is_owner: bool) {
        let holding = if is_owner {
            Holding::AsOwner
        } else {
            Holding::AsFallback
        };
        if self.undelivered.holding(partition) < Some(holding) {
            self.set_holding(partition, holding);
        }
    }

    fn set_holding(&mut self, partition: Partition, holding: Holding) {
        self.undelivered.hold(partition, holding);
        self.staging
            .set(layout::holding(partition), Some(vec![holding as u8].into()));
    }

    /// Makes an entry, for records of one key that have been [put](Store::put_record), unless the same write has one. Those
    /// that came with a row have no origin.
    pub fn log_undelivered(
        &mut self,
        partition: Partition,
        records: &[IdempotencyRecord],
        origin: Option<Origin>,
        now: Time,
    ) {
        let log = &mut self.undelivered;
        if origin.is_none_or(|origin| !log.origins.contains_key(&origin)) {
            log.unsettled.add(partition, log.next, records);
            self.append_entry(partition, encode(records), origin, now);
        }
    }

    pub(super) fn take_sequence(&mut self) -> Sequence {
        let next = Sequence(self.undelivered.next.0 + 1);
        self.staging.set(
            Bytes::from_static(layout::NEXT_SEQUENCE),
            Some(next.0.to_be_bytes().to_vec().into()),
        );
        std::mem::replace(&mut self.undelivered.next, next)
    }

    pub(super) fn append_entry(
        &mut self,
        partition: Partition,
        entry: Bytes,
        origin: Option<Origin>,
        now: Time,
    ) {
        let sequence = self.take_sequence();
        let log = &mut self.undelivered;
        self.staging
            .set(layout::undelivered(partition, sequence), Some(entry));
        let batch = self.staging.awaited_batch().unwrap_or_default();
        log.queue.push_back(Awaiting {
            origin,
            since: now,
            batch,
            sequence,
        });
        log.awaiting.insert(sequence, partition);
        log.origins.extend(origin.map(|origin| (origin, sequence)));
    }

    /// The coordinator of a write has said whether its records are safe. If not, there is no more to wait for.
    ///
    /// Safe records are kept [dormant](super::dormant) if they have an `absentee`. Says how many it has so kept.
    pub fn take_verdict(
        &mut self,
        origin: Origin,
        are_safe: bool,
        absentee: Option<NodeId>,
    ) -> usize {
        let mut kept = 0;
        let log = &mut self.undelivered;
        if let Some(sequence) = log.origins.remove(&origin)
            && are_safe
            && let Some(partition) = log.awaiting.remove(&sequence)
        {
            if let Some(absentee) = absentee
                && let Some(records) = log.unsettled.get(partition, sequence)
            {
                let encoded = encode(records);
                kept = records.len();
                log.recent.add(records);
                self.put_dormant(partition, absentee, sequence, encoded);
            }
            self.drop_undelivered(partition, sequence);
        }
        kept
    }

    /// The place after the log's last entry.
    pub fn end_of_log(&self) -> Sequence {
        self.undelivered.next
    }

    /// The partitions with entries that are not overdue yet, and lie before the place that `end` gives for them.
    pub fn awaiting_before(&self, end: impl Fn(Partition) -> Sequence) -> BTreeSet<Partition> {
        let awaiting = self.undelivered.awaiting.iter();
        let early = awaiting.filter(|(sequence, partition)| **sequence < end(**partition));
        early.map(|(_, partition)| *partition).collect()
    }

    pub fn drop_undelivered(&mut self, partition: Partition, sequence: Sequence) {
        self.undelivered.unsettled.remove(partition, sequence);
        self.staging
            .set(layout::undelivered(partition, sequence), None);
    }

    /// Gives up on word from the coordinators that have been silent for too long.
    pub fn mark_overdue(&mut self, now: Time) {
        let log = &mut self.undelivered;
        log.recent.forget_old(now);
        while let Some(oldest) = log.queue.front() {
            let has_waited =
                now - oldest.since >= CONFIRMATION_WAIT || log.queue.len() > MAX_AWAITING;
            let may_be_confirmed = oldest
                .origin
                .is_some_and(|origin| log.origins.contains_key(&origin))
                && !has_waited;
            if log.awaiting.contains_key(&oldest.sequence)
                && (may_be_confirmed || !self.staging.is_durable(oldest.batch))
            {
                return;
            }
            if let Some(partition) = log.awaiting.remove(&oldest.sequence) {
                let end = Sequence(oldest.sequence.0 + 1);
                if log.overdue.insert(partition, end).is_none() {
                    log.overdue_from.insert(partition, oldest.sequence);
                }
                log.unsettled.note_overdue(partition, oldest.sequence);
            }
            oldest
                .origin
                .inspect(|origin| _ = log.origins.remove(origin));
            log.queue.pop_front();
        }
    }

    /// The partitions that may have overdue entries, each with the place after the last.
    pub fn overdue(&self) -> &BTreeMap<Partition, Sequence> {
        &self.undelivered.overdue
    }

    pub fn may_have_overdue(&self, partition: Partition, within: Range<Sequence>) -> bool {
        let log = &self.undelivered;
        let from = log
            .overdue_from
            .get(&partition)
            .copied()
            .unwrap_or_default();
        (log.overdue.get(&partition))
            .is_some_and(|end| within.start.max(from) < within.end.min(*end))
    }

    /// The partition of each entry that is waiting for word from its coordinator.
    pub fn awaiting(&self) -> impl ExactSizeIterator<Item = Partition> {
        self.undelivered.awaiting.values().copied()
    }

    /// Whether some entry that is not overdue yet is sure to become so.
    pub fn has_unsafe_records(&self) -> bool {
        self.undelivered.awaiting.len() > self.undelivered.origins.len()
    }

    /// Every owner has all of a partition's entries before `end`.
    pub fn mark_delivered(&mut self, partition: Partition, end: Sequence) {
        if self.bequest_end(partition).is_some_and(|it| it <= end) {
            self.undelivered.bequests.remove(&partition);
        }
        if self
            .undelivered
            .overdue
            .get(&partition)
            .is_some_and(|overdue| *overdue <= end)
        {
            self.undelivered.overdue.remove(&partition);
        }
    }

    /// The first entries of a partition in `from..until`, which must all be on disk. An owner that is no
    /// successor of this node gets only the records that are for all owners.
    pub fn undelivered_chunk(
        &mut self,
        partition: Partition,
        from: Sequence,
        until: Sequence,
        is_for_successor: bool,
    ) -> Result<Chunk, StoreUnavailable> {
        let mut chunk = Chunk {
            entries: Vec::new(),
            records: Vec::new(),
            scanned: 0,
            end: until,
        };
        let mut is_sound = true;
        let [first, last] = [from, until].map(|sequence| layout::undelivered(partition, sequence));
        self.staging.scan(&first, &last, &mut |entry, stored| {
            let sequence = Sequence(entry.last_chunk().copied().map_or(0, u64::from_be_bytes));
            if chunk.scanned >= CHUNK_RECORDS {
                chunk.end = sequence;
                return ControlFlow::Break(());
            }
            let decoded = postcard::take_from_bytes::<Vec<_>>(stored);
            is_sound &= decoded.is_ok();
            let (records, rest) = decoded.unwrap_or_default();
            chunk.scanned += records.len();
            if is_for_successor || rest != [FOR_SUCCESSORS] {
                chunk.records.extend(records);
            }
            chunk.entries.push(sequence);
            ControlFlow::Continue(())
        })?;
        if is_sound {
            Ok(chunk)
        } else {
            Err(self
                .staging
                .damaged("an undelivered record cannot be decoded"))
        }
    }

    /// The partitions whose records this node has kept as an owner, and has not handed on since.
    pub fn held_as_owner(&self) -> impl Iterator<Item = Partition> {
        let holdings = self
            .undelivered
            .holdings
            .iter()
            .zip(self.layout.all_partitions());
        holdings
            .filter(|(holding, _)| **holding == Some(Holding::AsOwner))
            .map(|(_, partition)| partition)
    }

    pub fn has_held_records(&self, partition: Partition) -> bool {
        self.undelivered.has_held_records(partition)
    }

    pub fn is_held_as_owner(&self, partition: Partition) -> bool {
        self.undelivered.holding(partition) == Some(Holding::AsOwner)
    }

    /// The place after a partition's last entry for successors, unless they have all been delivered.
    pub fn bequest_end(&self, partition: Partition) -> Option<Sequence> {
        self.undelivered.bequests.get(&partition).copied()
    }

    /// Whether this node could leave, and take no record with it that an owner needs.
    pub fn has_handed_on_all_records(&self) -> bool {
        self.overdue().is_empty()
            && self.awaiting().len() == 0
            && self.held_as_owner().next().is_none()
    }

    /// Logs some of the records of a partition that this node has given up, from the entry `from` on.
    pub fn log_for_successors(
        &mut self,
        partition: Partition,
        from: &[u8],
        now: Time,
    ) -> Result<RecordPage, StoreUnavailable> {
        let page = self.record_page(partition, from, CHUNK_RECORDS)?;
        if !page.records.is_empty() {
            let entry = [&encode(&page.records)[..], &[FOR_SUCCESSORS]].concat();
            self.append_entry(partition, entry.into(), None, now);
            let log = &mut self.undelivered;
            log.bequests.insert(partition, log.next);
        }
        if page.next.is_none() {
            self.set_holding(partition, Holding::AsFallback);
        }
        Ok(page)
    }
}
