//! The [unsettled](crate::idempotency) records, by key, so that they can travel with their rows.
//!
//! This is an index in memory of a part of the log in `undelivered.rs`. An entry leaves it when it is struck off, or has been
//! delivered to a majority of the owners. So an owner that is away makes the log grow, and not this.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition};
use serde::{Deserialize, Serialize};

use super::{Sequence, Store};
use crate::idempotency::IdempotencyRecord;
use crate::timing::retries::STRANDED_PATIENCE;
use crate::{Map, Time};

/// With this many records listed, an entry that becomes overdue is taken off the list. Those that are not overdue have
/// bounds of their own.
const MAX_LISTED: usize = 1 << 17;
/// The most records that travel with a row. A row that has more waits for them to be delivered.
pub(crate) const MAX_CARRIED: usize = 8192;

/// Records that go with a row.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecordList {
    pub records: Vec<IdempotencyRecord>,
    /// There may be others.
    pub is_partial: bool,
}

impl RecordList {
    pub fn is_none(&self) -> bool {
        self.records.is_empty() && !self.is_partial
    }
}

#[derive(Default)]
pub(super) struct UnsettledIndex {
    /// By nameless key.
    by_key: Map<Key, BTreeMap<Sequence, Vec<IdempotencyRecord>>>,
    keys: BTreeMap<(Partition, Sequence), Key>,
    records: usize,
    /// For each partition, the place after the last unsettled entry for which there was no room.
    unlisted: BTreeMap<Partition, Sequence>,
    /// The partitions in which nothing more will be settled until an owner is back.
    stuck: BTreeSet<Partition>,
    stranded: BTreeMap<Partition, Stranded>,
}

/// The entries of a partition that could not be settled, because most of its owners were down.
#[derive(Default)]
struct Stranded {
    /// When they last were, and where the overdue entries ended then.
    until: Time,
    end: Sequence,
    /// When each peer first handed over rows that had to wait for them.
    first_given: BTreeMap<NodeId, Time>,
}

impl UnsettledIndex {
    /// The records of an entry are all of one key.
    pub fn add(&mut self, partition: Partition, entry: Sequence, records: &[IdempotencyRecord]) {
        if let Some(IdempotencyRecord { key, .. }) = records.first() {
            self.records += records.len();
            self.keys.insert((partition, entry), key.clone());
            let entries = self.by_key.entry(key.clone()).or_default();
            entries.insert(entry, records.to_vec());
        }
    }

    pub fn get(&self, partition: Partition, entry: Sequence) -> Option<&[IdempotencyRecord]> {
        let entries = self.by_key.get(self.keys.get(&(partition, entry))?)?;
        entries.get(&entry).map(|records| &records[..])
    }

    /// Says whether the entry was listed.
    pub fn remove(&mut self, partition: Partition, entry: Sequence) -> bool {
        let Some(key) = self.keys.remove(&(partition, entry)) else {
            return false;
        };
        if let Some(entries) = self.by_key.get_mut(&key) {
            self.records -= entries.remove(&entry).map_or(0, |records| records.len());
            if entries.is_empty() {
                self.by_key.remove(&key);
            }
        }
        true
    }

    pub fn is_full(&self) -> bool {
        self.records > MAX_LISTED
    }

    pub fn has_room_to_spare(&self) -> bool {
        self.records < MAX_LISTED / 2
    }

    pub fn note_overdue(&mut self, partition: Partition, entry: Sequence) {
        if self.is_full() && self.remove(partition, entry) {
            self.note_unlisted(partition, Sequence(entry.0 + 1));
        }
    }

    pub fn note_unlisted(&mut self, partition: Partition, before: Sequence) {
        self.unlisted.insert(partition, before);
    }
}

impl Store {
    /// At `most` so many of a key's unsettled records, leaving out those whose dots `known` has seen.
    pub fn unsettled(&self, key: &Key, known: &Row, most: usize) -> RecordList {
        let index = &self.undelivered.unsettled;
        if index.records == 0 && index.unlisted.is_empty() {
            return RecordList::default();
        }
        let entries = index.by_key.get(&self.nameless(key));
        let all = entries.into_iter().flat_map(BTreeMap::values).flatten();
        let mut wanted = all.filter(|record| !record.is_wholly_seen_by(known));
        let records = wanted.by_ref().take(most).cloned().collect();
        RecordList {
            records,
            is_partial: wanted.next().is_some()
                || index.unlisted.contains_key(&self.layout.partition_of(key)),
        }
    }

    pub fn has_unsettled(&self, key: &Key) -> bool {
        !self.unsettled(key, &Row::default(), 0).is_none()
    }

    /// A majority of the owners has all of a partition's entries before `end`, and this node's rows have their aliases.
    pub fn mark_settled(&mut self, partition: Partition, end: Sequence, is_stuck: bool) {
        let index = &mut self.undelivered.unsettled;
        match is_stuck {
            true => index.stuck.insert(partition),
            false => index.stuck.remove(&partition),
        };
        let settled = (partition, Sequence::default())..(partition, end);
        while let Some((&(_, entry), _)) = index.keys.range(settled.clone()).next() {
            (self.undelivered.recent).add(index.get(partition, entry).unwrap_or_default());
            index.remove(partition, entry);
        }
        if index
            .stranded
            .get(&partition)
            .is_some_and(|it| it.end <= end)
        {
            index.stranded.remove(&partition);
        }
        if index.unlisted.get(&partition).is_some_and(|it| *it <= end) {
            index.unlisted.remove(&partition);
        }
    }

    /// A partition's entries before `end` cannot be settled just now, since most of its owners are down.
    pub fn mark_stranded(&mut self, partition: Partition, end: Sequence, now: Time) {
        let stranded = &mut self.undelivered.unsettled.stranded;
        let stranded = stranded.entry(partition).or_default();
        (stranded.until, stranded.end) = (now, end);
    }

    /// When `peer` first handed over rows that would have to wait for a partition's stranded records.
    pub fn first_given(&mut self, partition: Partition, peer: NodeId, now: Time) -> Time {
        let stranded = self.undelivered.unsettled.stranded.get_mut(&partition);
        stranded.map_or(now, |it| *it.first_given.entry(peer).or_insert(now))
    }

    /// Those of a key's unsettled records that were stranded until a short while ago, or still are.
    pub fn stranded(&self, key: &Key, now: Time) -> impl Iterator<Item = &IdempotencyRecord> {
        let index = &self.undelivered.unsettled;
        let is_recent = |it: &&Stranded| now - it.until < STRANDED_PATIENCE;
        let entries = (!index.stranded.is_empty())
            .then(|| index.stranded.get(&self.layout.partition_of(key)))
            .and_then(|stranded| {
                let end = stranded.filter(is_recent)?.end;
                Some(index.by_key.get(&self.nameless(key))?.range(..end))
            });
        entries.into_iter().flatten().flat_map(|(_, it)| it)
    }

    pub fn can_settle(
        &self,
        partition: Partition,
        owners: &[NodeId],
        is_reachable: &dyn Fn(NodeId) -> bool,
    ) -> bool {
        owners.iter().filter(|it| is_reachable(**it)).count() > owners.len() / 2
            && !self.undelivered.unsettled.stuck.contains(&partition)
    }

    /// How many records are listed, and how many partitions have some that are not.
    pub fn unsettled_counts(&self) -> (usize, usize) {
        let index = &self.undelivered.unsettled;
        (index.records, index.unlisted.len())
    }
}
