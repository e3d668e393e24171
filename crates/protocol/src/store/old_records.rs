//! Turning the idempotency records of disk formats 4 and 5 into receipts.
//!
//! They have no dots, so each holder gives them some under a fresh actor. Equal records are no twins. A node may have a hundred
//! million, so only the first are turned as the disk is opened, beginning with those that other owners may lack. The rest follow at
//! each beat, and are meanwhile found where they lie.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Actor, Allocation, Dots, Row};
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, Partition};
use serde::Deserialize;

use super::{Digest, Hold, Store, StoreUnavailable, layout, read_all};
use crate::Time;
use crate::idempotency::{IdempotencyId, KeyedRequest, Receipt, Receipts};

/// So many entries are a millisecond or two of work.
const PAGE: usize = 256;
const PAGES_AT_OPENING: usize = if cfg!(test) { 2 } else { 256 };

pub(super) struct OldRecords {
    actor: Actor,
    /// The entries before this have been deleted, in the order of [`Self::TAGS`].
    next: Bytes,
    hold: Hold,
}

impl OldRecords {
    const TAGS: [u8; 2] = [layout::OLD_UNDELIVERED, layout::OLD_RECORDS];
}

#[derive(Deserialize)]
struct OldRecord {
    key: Key,
    id: [u8; 16],
    fingerprint: Digest,
    allocation: Allocation,
}

pub(super) fn decode(stored: &[u8]) -> impl Iterator<Item = (Key, Receipt)> + use<> {
    let records: Vec<OldRecord> = postcard::from_bytes(stored).unwrap_or_default();
    records.into_iter().map(|it| {
        let receipt = Receipt {
            dot: Receipt::UNNUMBERED,
            request: KeyedRequest::of_hashes(it.id, it.fingerprint.0),
            allocation: it.allocation,
        };
        (it.key, receipt)
    })
}

impl Store {
    /// No other opening of any disk may be given the same `actor`.
    pub(super) fn open_old_records(&mut self, actor: Actor) -> Result<(), StoreUnavailable> {
        for tag in layout::OLD_DELIVERY_NOTES {
            if self.staging.has_any(tag)? {
                (self.staging).drop_range(vec![tag].into(), vec![tag + 1].into());
            }
        }
        self.old_records = Some(OldRecords {
            actor,
            next: vec![OldRecords::TAGS[0]].into(),
            hold: Hold::new(Urgency::Background),
        });
        (0..PAGES_AT_OPENING).try_for_each(|_| self.turn_page())
    }

    pub fn turn_old_records(&mut self, now: Time) {
        if self.has_room_for_bulk()
            && self
                .old_records
                .as_ref()
                .is_some_and(|it| !it.hold.is_waiting())
        {
            self.begin_run();
            let has_failed = self.turn_page().is_err();
            if let Some(mut old) = self.old_records.take() {
                self.end_run(&mut old.hold, has_failed, now);
                self.old_records = Some(old);
            }
        }
    }

    fn turn_page(&mut self) -> Result<(), StoreUnavailable> {
        let Some(OldRecords { actor, next, .. }) = &self.old_records else {
            return Ok(());
        };
        let (actor, tag) = (*actor, next[0]);
        let (mut entries, mut by_key) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let later_tag = OldRecords::TAGS
            .into_iter()
            .skip_while(|it| *it != tag)
            .nth(1);
        let mut rest = later_tag.map(|it| Bytes::from(vec![it]));
        self.staging.scan(next, &[tag + 1], &mut |entry, stored| {
            let entry = Bytes::copy_from_slice(entry);
            if entries.len() == PAGE {
                rest = Some(entry);
                return ControlFlow::Break(());
            }
            entries.push(entry);
            decode(stored).for_each(|(key, it)| by_key.entry(key).or_default().push(it));
            ControlFlow::Continue(())
        })?;
        read_all((by_key.into_iter()).map(|(key, records)| self.number(&key, records, actor)))?;
        entries
            .into_iter()
            .for_each(|it| self.staging.set(it, None));
        self.old_records =
            (self.old_records.take().zip(rest)).map(|(old, next)| OldRecords { next, ..old });
        Ok(())
    }

    /// Doing it again changes nothing. The row has their aliases already.
    fn number(
        &mut self,
        key: &Key,
        mut records: Vec<Receipt>,
        actor: Actor,
    ) -> Result<(), StoreUnavailable> {
        let partition = self.layout.partition_of(key);
        records.sort();
        records.dedup();
        let known = read_all(
            records
                .iter()
                .map(|it| self.numbered_attempts(partition, it.request.id)),
        );
        let (key, before) = (&self.with_name(key)?, self.encoded_row(key)?);
        // Only a row that has been here all along shows the actor's last dot.
        if before.is_empty() || !self.cursors.has_kept_all(partition, 0) {
            return Ok(());
        }
        let mut known = known?.into_iter();
        records.retain(|record| {
            let is_same =
                |it: Receipt| it.request == record.request && it.allocation == record.allocation;
            !known.next().into_iter().flatten().any(is_same)
        });
        if records.is_empty() {
            return Ok(());
        }
        let row = self.decode(key, &before)?;
        let dots = row.next_receipts(actor, records.len() as u64);
        (records.iter_mut().zip(dots.dots())).for_each(|(record, dot)| record.dot = dot);
        let receipts = Receipts::new(records, Dots::default());
        self.file_receipts(crate::Level::V13, key, &receipts)?;
        let row = Row::clone(&row).with_receipts(row.receipts().or(&receipts.dots()));
        let (id, digest) = self.replace(key, row)?;
        self.changes.note(id, digest, self.staging.filling_batch());
        Ok(())
    }

    /// The records under one idempotency key that have yet to be turned.
    pub(super) fn old_attempts(
        &mut self,
        partition: Partition,
        id: IdempotencyId,
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        let mut attempts = Vec::new();
        for generation in self.age.kept().filter(|_| self.old_records.is_some()) {
            let range = layout::old_records(generation, partition, id);
            self.staging
                .scan(&range.start, &range.end, &mut |_, stored| {
                    attempts.extend(decode(stored).map(|(_, it)| it));
                    ControlFlow::Continue(())
                })?;
        }
        Ok(attempts)
    }
}
