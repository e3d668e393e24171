//! Merging rows and idempotency records into this node's copies, whoever has brought them.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition};

use super::Turn;
use crate::Map;
use crate::expiry::{Evidence, Witness};
use crate::idempotency::{IdempotencyId, IdempotencyRecord, Twins};
use crate::readiness::Readiness;
use crate::store::{Merged, Parcel, StoreUnavailable, read_all};

impl Turn<'_> {
    /// This node's evidence for a read.
    #[inline]
    pub fn witness(
        &mut self,
        key: &Key,
        evidence: Evidence,
    ) -> Result<Option<Box<Witness>>, StoreUnavailable> {
        let notes = match evidence {
            Evidence::None => return Ok(None),
            _ if self.store.is_open() => self.store.notes(key)?,
            _ => Vec::new(),
        };
        let (clock, run) = (self.own_clock(), self.run);
        Ok(Some(Box::new(Witness { clock, run, notes })))
    }

    /// Merges a parcel into this node's copy. A node keeps whatever it is sent, owner or not, and
    /// hands on later what is not its own.
    pub fn keep(&mut self, parcel: &Parcel, row: &Row) -> Result<Merged, StoreUnavailable> {
        if !parcel.records.is_empty() || !parcel.recent.is_empty() {
            self.keep_carried(parcel, row)?;
        }
        let merged = self
            .store
            .merge(parcel, row, || self.wall_clock.at(self.real_now))?;
        self.counters.dot_collisions += u64::from(merged.had_collision);
        self.counters.merges_closed_early += u64::from(merged.closed_moves_early);
        self.partitions.note_rows(self.partition_of(&parcel.key));
        Ok(merged)
    }

    /// Keeps the records whose dots a parcel brings, and takes on seeing the unsettled ones to the owners. They share a batch with the
    /// dots, and the sender has them on disk meanwhile.
    fn keep_carried(&mut self, parcel: &Parcel, row: &Row) -> Result<(), StoreUnavailable> {
        let own = self.store.row(&parcel.key)?;
        let is_new =
            |record: &&IdempotencyRecord| record.is_seen_by(row) && !record.is_wholly_seen_by(&own);
        // First, since a step that finds a record cold is run again, and must not have logged any.
        let recent = Vec::from_iter(parcel.recent.iter().filter(is_new).cloned());
        if !recent.is_empty() && self.are_records_of(&parcel.key, &recent) {
            self.keep_records(self.partition_of(&parcel.key), &recent)?;
            self.store.note_recent(&recent);
        }
        let records = Vec::from_iter(parcel.records.iter().filter(is_new).cloned());
        if !records.is_empty() && self.are_records_of(&parcel.key, &records) {
            let partition = self.partition_of(&parcel.key);
            self.keep_records(partition, &records)?;
            self.store
                .log_undelivered(partition, &records, None, self.now);
            self.counters.records_carried += records.len() as u64;
        }
        Ok(())
    }

    pub fn are_records_of(&self, key: &Key, records: &[IdempotencyRecord]) -> bool {
        (records.iter()).all(|record| record.key == self.store.nameless(key))
    }

    /// Merges a row that needs no values: a cart's, or one in which nothing is live.
    pub fn keep_bare(&mut self, key: &Key, row: &Row) -> Result<Merged, StoreUnavailable> {
        self.keep(&Parcel::bare(key.clone(), row.encode().into()), row)
    }

    /// As [`Self::keep_records`], for those that a delivery or a read brings. Only the node that has them in its log is sure to see
    /// them to the other owners, and it may lose its disk first. So a voter keeps those that are new to it dormant too.
    /// `holder` is that node, if it is known.
    pub fn keep_passed_on(
        &mut self,
        holder: Option<NodeId>,
        partition: Partition,
        records: &[IdempotencyRecord],
    ) -> Result<Vec<Twins>, StoreUnavailable> {
        if records.is_empty() || self.partitions.of(partition).readiness < Readiness::Quorum {
            return self.keep_records(partition, records);
        }
        read_all((records.iter()).map(|it| self.store.records(partition, it.request.id)))?;
        let mut new = Vec::new();
        for record in records {
            let known = self.store.records(partition, record.request.id)?;
            new.extend((!known.contains(record)).then_some(record));
        }
        let twins = self.keep_records(partition, records)?;
        let owners = self.view.ring().owners(partition);
        // Which owner lacks them is known only if there is just one other.
        let others = owners
            .iter()
            .filter(|it| **it != self.me && Some(**it) != holder);
        let absentee = match Vec::from_iter(others)[..] {
            [other] if holder.is_some() => *other,
            _ => self.me,
        };
        self.counters.records_dormant += new.len() as u64;
        for record in new {
            self.store.keep_dormant(partition, absentee, record);
        }
        Ok(twins)
    }

    /// Keeps some of a partition's idempotency records, makes aliases of any twins, and says which those are.
    /// Doing it again changes nothing.
    pub fn keep_records(
        &mut self,
        partition: Partition,
        records: &[IdempotencyRecord],
    ) -> Result<Vec<Twins>, StoreUnavailable> {
        if records.len() > 1 {
            // So that any that are cold are waited for together.
            read_all(
                records
                    .iter()
                    .map(|record| self.store.records(partition, record.request.id)),
            )?;
        }
        // Twins may come together, and then each must meet the others before any is stored.
        let mut attempts = Map::<IdempotencyId, Vec<IdempotencyRecord>>::default();
        let mut aliases_by_key = BTreeMap::<&Key, Vec<Row>>::new();
        let mut known_before_each = Vec::with_capacity(records.len());
        let mut twins = Vec::new();
        for record in records {
            let known = match attempts.entry(record.request.id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    unknown.insert(self.store.records(partition, record.request.id)?)
                }
            };
            let aliases = record.aliases_with(known);
            if !aliases.is_empty() {
                aliases_by_key
                    .entry(&record.key)
                    .or_default()
                    .push(aliases.clone());
                twins.push(Twins {
                    request: record.request,
                    aliases,
                });
            }
            known_before_each.push(known.clone());
            if !known.contains(record) {
                known.push(record.clone());
            }
        }
        read_all(aliases_by_key.keys().map(|key| self.store.row(key)))?;
        // One merge for each key: one for each record would cost a hot cart the square of its twins.
        for (key, mut aliases) in aliases_by_key {
            let merged = self.keep_bare(key, &Row::merge_all(&mut aliases))?;
            self.counters.twins_aliased += u64::from(merged.changed);
        }
        for (record, known) in records.iter().zip(known_before_each) {
            self.store.put_record(
                partition,
                record,
                known,
                self.partitions.of(partition).is_owner,
            );
        }
        Ok(twins)
    }
}
