//! The idempotency records of the last few hours.
//!
//! They live on disk, so they cost no memory and outlast a crash. A node has no clock that outlasts one,
//! so they are filed by generation instead of by time: a new generation begins after each spell of
//! running, lookups try the last two, and older ones are dropped whole.

use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_ring::Partition;

use super::{Sequence, Store, StoreUnavailable, layout};
use crate::Time;
use crate::idempotency::{IdempotencyId, IdempotencyRecord};
use crate::timing::retries::{AGEING_STEP, RECORD_LIFE};

/// Attempts remembered under one idempotency key. A later one is still made an alias of these.
const MAX_ATTEMPTS: usize = 64;
const STEPS_PER_GENERATION: u32 = RECORD_LIFE.as_secs().div_ceil(AGEING_STEP.as_secs()) as u32 + 1;

/// How long this disk has been in use, which tells the generation.
#[derive(Default)]
pub(super) struct DiskAge {
    /// Stored at every step, so that a node that restarts often still lets old records go.
    steps: u32,
    /// Where the log of undelivered records stood when the oldest generation that is kept began, and the current.
    log_marks: [Sequence; 2],
    /// `None` until the first beat after the disk is opened.
    step_began: Option<Time>,
}

impl DiskAge {
    pub fn generation(&self) -> u32 {
        self.steps / STEPS_PER_GENERATION
    }

    /// The generations that are kept, the current one first.
    fn kept(&self) -> impl DoubleEndedIterator<Item = u32> + use<> {
        (self.generation().saturating_sub(1)..=self.generation()).rev()
    }
}

/// Some of a partition's records, and the entry at which the rest begin.
pub(crate) struct RecordPage {
    pub records: Vec<IdempotencyRecord>,
    pub next: Option<Bytes>,
}

impl Store {
    pub(super) fn restore_age(&mut self) -> Result<(), StoreUnavailable> {
        let stored = self.staging.get(layout::AGE)?;
        let (steps, log_marks) = match stored {
            Some(stored) => postcard::from_bytes(&stored)
                .map_err(|_| self.staging.damaged("the disk's age cannot be decoded"))?,
            None => Default::default(),
        };
        self.age = DiskAge {
            steps,
            log_marks,
            step_began: None,
        };
        Ok(())
    }

    /// The attempts that have been recorded under one idempotency key, the first first.
    pub fn records(
        &mut self,
        partition: Partition,
        id: IdempotencyId,
    ) -> Result<Vec<IdempotencyRecord>, StoreUnavailable> {
        if self.undelivered.has_held_records(partition) {
            for generation in self.age.kept() {
                if let Some(stored) = self
                    .staging
                    .get(&layout::record(generation, partition, id))?
                {
                    return self.decode_records(&stored);
                }
            }
        }
        Ok(Vec::new())
    }

    /// Adds a record to those [known](Self::records) under its idempotency key, unless it is among them.
    pub fn put_record(
        &mut self,
        partition: Partition,
        record: &IdempotencyRecord,
        mut known: Vec<IdempotencyRecord>,
        is_owner: bool,
    ) {
        if known.len() < MAX_ATTEMPTS && !known.contains(record) {
            known.push(record.clone());
            self.staging.set(
                layout::record(self.age.generation(), partition, record.request.id),
                Some(encode(&known)),
            );
        }
        self.mark_holding(partition, is_owner);
    }

    /// At least `count` of a partition's records from the entry `from` on, if there are so many.
    pub fn record_page(
        &mut self,
        partition: Partition,
        from: &[u8],
        count: usize,
    ) -> Result<RecordPage, StoreUnavailable> {
        let mut entries = Vec::new();
        let mut next = None;
        for generation in self.age.kept().rev() {
            let range = layout::records_of(generation, partition);
            if next.is_none() && *from < *range.end {
                self.staging
                    .scan(from.max(&range.start), &range.end, &mut |entry, stored| {
                        if entries.len() == count {
                            next = Some(Bytes::copy_from_slice(entry));
                            return ControlFlow::Break(());
                        }
                        entries.push(stored.to_vec());
                        ControlFlow::Continue(())
                    })?;
            }
        }
        let mut records = Vec::new();
        for stored in entries {
            records.append(&mut self.decode_records(&stored)?);
        }
        Ok(RecordPage { records, next })
    }

    pub(super) fn decode_records(
        &mut self,
        stored: &[u8],
    ) -> Result<Vec<IdempotencyRecord>, StoreUnavailable> {
        postcard::from_bytes(stored).map_err(|_| {
            self.staging
                .damaged("a stored idempotency record cannot be decoded")
        })
    }

    pub fn expire_records(&mut self, now: Time) {
        if now - *self.age.step_began.get_or_insert(now) < AGEING_STEP {
            return;
        }
        self.age.steps = self.age.steps.saturating_add(1);
        self.age.step_began = Some(now);
        if self.age.steps.is_multiple_of(STEPS_PER_GENERATION) {
            self.staging.drop_range(
                layout::records_from(0),
                layout::records_from(self.age.generation() - 1),
            );
            self.drop_dormant_before(self.age.generation() - 1);
            self.age.log_marks = [self.age.log_marks[1], self.undelivered.next];
        }
        let stored = postcard::to_stdvec(&(self.age.steps, self.age.log_marks))
            .expect("numbers can be written to memory");
        self.staging
            .set(Bytes::from_static(layout::AGE), Some(stored.into()));
    }

    /// The undelivered entries before this are older than any record that is kept, so no owner needs them now.
    pub fn expired_before(&self) -> Sequence {
        self.age.log_marks[0]
    }
}

pub(super) fn encode(records: &[IdempotencyRecord]) -> Bytes {
    let room = Vec::with_capacity(records.iter().map(|record| record.bytes() + 16).sum());
    postcard::to_extend(records, room)
        .expect("records can be written to memory")
        .into()
}
