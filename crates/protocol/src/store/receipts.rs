//! The values of the [receipts](crate::idempotency) of the last few hours.
//!
//! Each is filed twice: by its id, so that a twin finds it, and by its dot, so that a peer can be given those that it lacks.
//! A node has no clock that outlasts a crash, so both are filed by generation instead of by time: a new generation begins after
//! each spell of running, lookups try the last two, and older ones are dropped whole. So are those of a row that was let go.

mod bales;
mod filter;
mod recent;
#[cfg(test)]
mod tests;

use std::cell::LazyCell;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Dot, Dots, Row, Span};
use cartwheel_ring::{Key, Partition};
use smallvec::SmallVec;

pub(super) use self::bales::Bales;
use self::bales::{Baling, LEAST_IN_BALE};
use self::filter::Filter;
pub(crate) use self::recent::BUSY_ROW;
use self::recent::Filed;
pub(super) use self::recent::RecentReceipts;
use super::{Digest, Keyed, RowId, Store, StoreUnavailable, layout};
use crate::idempotency::{self, IdempotencyId, LATEST, MAX_IN_CONTEXT, Receipt, Receipts};
use crate::timing::retries::{AGEING_STEP, RECORD_LIFE, SLOW_AGEING_STEP};
use crate::{Level, Time};

/// Attempts remembered under one idempotency key. A later one is still made an alias of these.
const MAX_ATTEMPTS: usize = 64;
/// Consecutive receipts that come together share an entry, up to this many.
const MAX_IN_ENTRY: usize = 32;
/// Those that come apart do, up to this many. Each has the entry written again.
const JOINED: usize = 16;
/// The filters' blocks are fetched from main memory so many ids ahead.
const FETCHED_AHEAD: usize = 8;
/// Reading past so many receipts costs about as much as beginning another scan.
const WORTH_A_SEEK: u64 = 64;
const STEPS_PER_GENERATION: u32 = RECORD_LIFE.as_secs().div_ceil(AGEING_STEP.as_secs()) as u32 + 1;
const UNDECODABLE: &str = "a stored receipt cannot be decoded";

/// How long this disk has been in use, which tells the generation.
#[derive(Default)]
pub(super) struct DiskAge {
    /// Stored at every step, so that a node that restarts often still lets old receipts go.
    steps: u32,
    /// `None` until the first beat after the disk is opened.
    step_began: Option<Time>,
    /// How often the end of this step has been put off.
    put_off: u32,
}

impl DiskAge {
    pub fn generation(&self) -> u32 {
        self.steps / STEPS_PER_GENERATION
    }

    /// The generations that are kept, the current one first.
    pub fn kept(&self) -> impl DoubleEndedIterator<Item = u32> + use<> {
        (self.generation().saturating_sub(1)..=self.generation()).rev()
    }
}

/// Of the generations that are kept, the current one first. One that had entries when the disk was opened has none.
pub(super) struct Filters {
    kept: [Option<Filter>; 2],
    bytes_each: usize,
}

impl Filters {
    pub fn new(bytes_each: usize) -> Self {
        let kept = [None, None];
        Self { kept, bytes_each }
    }

    pub fn clear(&mut self) {
        self.kept = [None, None];
    }
}

impl Store {
    pub(super) fn restore_receipts(&mut self) -> Result<(), StoreUnavailable> {
        if let Some(stored) = self.staging.get(layout::AGE)? {
            self.age.steps = postcard::from_bytes(&stored)
                .map_err(|_| self.staging.damaged("the disk's age cannot be decoded"))?;
        }
        self.has_receipts = self.staging.has_any(layout::RECEIPTS)?;
        for (place, generation) in self.age.kept().enumerate() {
            let [from, until] =
                [generation, generation + 1].map(|it| layout::generation(layout::ATTEMPTS, it));
            self.filters.kept[place] = (!self.staging.has_any_in(&from, &until)?)
                .then(|| Filter::new(self.filters.bytes_each));
        }
        self.restore_bales()
    }

    /// What is kept in memory of receipts and their ids.
    pub fn receipt_bytes(&self) -> usize {
        let filters = self.filters.kept.iter().flatten().map(Filter::bytes);
        self.recent_receipts.bytes() + self.bales.bytes() + filters.sum::<usize>()
    }

    /// To be called at each beat, with the last batch of each partition that every other owner has.
    pub fn sweep_receipts(&mut self, everywhere_through: impl Fn(Partition) -> Option<u64>) {
        self.recent_receipts.sweep(everywhere_through);
    }

    /// The dots of those that a peer need not send with a key's row.
    pub fn receipt_dots(&mut self, key: impl Keyed) -> Result<Dots, StoreUnavailable> {
        Ok(match self.has_receipts {
            true => self.row(key)?.receipts().clone(),
            false => Dots::default(),
        })
    }

    /// The receipts under one idempotency key, the first first.
    pub fn attempts(
        &mut self,
        partition: Partition,
        id: IdempotencyId,
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        let mut attempts = self.numbered_attempts(partition, id)?;
        attempts.append(&mut self.old_attempts(partition, id)?);
        Ok(attempts)
    }

    pub(super) fn numbered_attempts(
        &mut self,
        partition: Partition,
        id: IdempotencyId,
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        if !self.has_receipts {
            return Ok(Vec::new());
        }
        for (generation, filter) in self.age.kept().zip(&self.filters.kept) {
            if filter.as_ref().is_some_and(|it| !it.may_have(id)) {
                continue;
            }
            let stored = match self.bales.get((generation, partition, id)) {
                Some((_, baled)) => Some(Bytes::copy_from_slice(baled)),
                None => (self.staging).get(&layout::attempts(generation, partition, id))?,
            };
            if let Some(stored) = stored {
                return idempotency::unpack_attempts(id, &stored)
                    .ok_or_else(|| self.staging.damaged(UNDECODABLE));
            }
        }
        Ok(Vec::new())
    }

    /// Files the values of some of a key's receipts, and gives the aliases between them and their twins. The caller must merge
    /// those before the receipts' dots. Doing it again changes nothing.
    pub fn file_receipts(
        &mut self,
        level: Level,
        key: &Key,
        receipts: &Receipts,
    ) -> Result<Row, StoreUnavailable> {
        let (key, partition) = (&self.nameless(key), self.layout.partition_of(key));
        let id_of = |it: &Receipt| it.request.id;
        let mut by_id = SmallVec::<[_; 1]>::from_iter(receipts.values());
        by_id.sort_unstable_by_key(|it| (id_of(it).number(), it.dot));
        let groups = || by_id.chunk_by(|a, b| id_of(a) == id_of(b));
        let own = self.row(key);
        // It goes on past what is cold, so that all of that is waited for together.
        let (mut found, mut outcome) = (Vec::new(), Ok(()));
        for (place, group) in groups().enumerate() {
            if let Some(later) = by_id.get(place + FETCHED_AHEAD) {
                (self.filters.kept.iter().flatten()).for_each(|it| it.warm(id_of(later)));
            }
            match self.attempts(partition, id_of(group[0])) {
                Ok(known) if known.is_empty() => {}
                Ok(known) => found.push((place, known)),
                Err(cold) => outcome = Err(cold),
            }
        }
        let own = outcome.and(own)?;

        let is_bulk = by_id.len() >= found.len() + LEAST_IN_BALE
            && level >= Level::V14
            && self.bales.has_room();
        let (mut found, mut baling) = (found.into_iter().peekable(), Baling::default());
        let mut aliases = Vec::new();
        for (place, group) in groups().enumerate() {
            let known = found.next_if(|it| it.0 == place).unwrap_or_default().1;
            if known.len() + group.len() > 1 {
                aliases.push(idempotency::aliases_among(
                    known.iter().chain(group.iter().copied()),
                ));
            }
            let baling = (is_bulk && known.is_empty()).then_some(&mut baling);
            self.file_by_id(partition, (&known, group), baling);
        }
        self.store_bale(partition, baling);
        self.file_by_dot(key, own.receipts(), receipts.values());
        self.has_receipts = true;
        Ok(Row::merge_all(&mut aliases))
    }

    /// Adds some receipts with one id to those that are `known` under it.
    fn file_by_id(
        &mut self,
        partition: Partition,
        (known, new): (&[Receipt], &[&Receipt]),
        baling: Option<&mut Baling>,
    ) {
        let mut all = SmallVec::<[_; 2]>::new();
        all.extend(known.iter().filter(|it| it.dot != Receipt::UNNUMBERED));
        let before = all.len();
        for receipt in new {
            if all.len() < MAX_ATTEMPTS && !all.contains(receipt) {
                all.push(receipt);
            }
        }
        if all.len() == before {
            return;
        }
        let (generation, id) = (self.age.generation(), new[0].request.id);
        self.filters.kept[0].iter_mut().for_each(|it| it.add(id));
        let value = idempotency::pack_attempts(&all);
        if let Some(baling) = baling {
            return baling.add(id, &value);
        }
        if before > 0
            && let Some((bale, _)) = self.bales.get((generation, partition, id))
        {
            self.undo_bale(bale);
        }
        (self.staging).set_copy(&layout::attempts(generation, partition, id), Some(&value));
    }

    /// Files those that are not `held`. One that comes by itself to a busy row joins the entry of those before it, which mostly is
    /// in no table yet.
    fn file_by_dot(&mut self, key: &Key, held: &Dots, receipts: &[Receipt]) {
        let (row, generation) = (self.id_of(key), self.age.generation());
        let is_new = |it: &Receipt| !held.contains(it.dot);
        let follows =
            |a: &Receipt, b: &Receipt| a.dot.span().bound() == b.dot && is_new(a) == is_new(b);
        let runs = (receipts.chunk_by(follows)).filter(|run| is_new(&run[0]));
        let mut new = SmallVec::<[_; 1]>::new();
        for run in runs.flat_map(|run| run.chunks(MAX_IN_ENTRY)) {
            let room = MAX_IN_ENTRY - run.len();
            let count = (run[0].dot.counter as usize % JOINED).min(room);
            let earlier = (self.recent_receipts).just_before(row, run[0].dot, count, held);
            let first = earlier.first().copied().unwrap_or(&run[0]).dot;
            let entry = layout::receipts(&self.layout, generation, key, first);
            let value = idempotency::pack(earlier.into_iter().chain(run));
            self.staging.set(entry, Some(value));
            new.extend(run);
        }
        if !new.is_empty() {
            (self.recent_receipts).note_filed(row, &new, self.staging.filling_batch());
        }
    }

    pub fn receipts_in_memory(&self, key: &Key, wanted: &Dots) -> Receipts {
        let values = self.recent_receipts.among(self.id_of(key), wanted);
        Receipts::new(values, Dots::default())
    }

    pub fn has_recent_receipts(&self, key: &Key) -> bool {
        self.has_receipts && self.recent_receipts.has_any(self.id_of(key))
    }

    /// The busiest last.
    pub fn rows_with_many_recent_receipts(&self) -> Vec<RowId> {
        self.recent_receipts.busy_rows()
    }

    /// Whether this very receipt is known, with no search of the disk, to have been filed.
    pub fn has_filed(&self, key: impl Keyed, receipt: &Receipt) -> bool {
        self.recent_receipts.has(self.id_of(key), receipt)
    }

    /// All the receipts of a key that some owner may lack, if they are in memory. Every owner has the batch `everywhere`.
    pub fn unsettled_receipts(&self, key: &Key, everywhere: Option<u64>) -> Option<&[Filed]> {
        self.recent_receipts.unsettled(self.id_of(key), everywhere)
    }

    /// Keeps the latest receipts that a reader has fetched from other nodes, for the next one's context.
    pub fn note_heard_receipts(&mut self, key: &Key, receipts: &Receipts) {
        self.recent_receipts.note_heard(self.id_of(key), receipts);
    }

    pub fn heard_receipts(&mut self, key: &Key, wanted: &Dots) -> Receipts {
        let heard = self.recent_receipts.heard(self.id_of(key));
        heard.map(|it| it.only(wanted)).unwrap_or_default()
    }

    /// For a reader who has seen this `row` alone: its latest receipts, but for those up to the batch that is `everywhere`.
    pub fn receipts_for_context(
        &mut self,
        key: &Key,
        (row, digest): (&Row, Digest),
        everywhere: Option<u64>,
    ) -> Result<Bytes, StoreUnavailable> {
        let (id, of) = (self.id_of(key), (digest, everywhere));
        if let Some(context) = self.recent_receipts.context(id, of) {
            return Ok(context);
        }
        let latest = LazyCell::new(|| row.receipts().latest(LATEST));
        let context = match self.unsettled_receipts(key, everywhere) {
            Some([]) => return Ok(Bytes::new()),
            Some(lone) => {
                let lone = lone.iter().map(|it| &it.0);
                idempotency::for_context(lone.filter(|it| latest.contains(it.dot)), row, true)
            }
            None => {
                let latest = self.receipts(key, row.receipts(), &latest, usize::MAX)?;
                idempotency::for_context(latest.values().iter(), row, true)
            }
        };
        self.recent_receipts.note_context(id, of, context.clone());
        Ok(context)
    }

    /// The first of the `wanted` receipts of a key, until `most` have values. Its row has those that are `held`.
    pub fn receipts(
        &mut self,
        key: &Key,
        held: &Dots,
        wanted: &Dots,
        most: usize,
    ) -> Result<Receipts, StoreUnavailable> {
        if wanted.is_empty() {
            return Ok(Receipts::default());
        }
        let key = &self.nameless(key);
        let row = self.id_of(key);
        let mut values = self.recent_receipts.among(row, wanted);
        let mut older = wanted.without(&values.iter().map(|it| it.dot.span()).collect());
        // A read asks each of its sources for all. One that has let go of its row may still have the values.
        if self.cursors.has_kept_all(row.partition, 0) {
            older = older.and(held);
        }
        if !older.is_empty() {
            let stored = self.stored_receipts(key, held, &older, most)?;
            self.recent_receipts.note_read(row, &stored);
            values.extend(stored);
            values.sort();
        }
        let until = values.get(most).map(|it| it.dot);
        values.truncate(most);
        let passed = Dots::from_iter(wanted.spans().filter_map(|it| it.within(Dot::FIRST, until)));
        let found = values.iter().map(|it| it.dot.span()).collect();
        Ok(Receipts::new(values, passed.and(held).without(&found)))
    }

    /// The first of them, in order, and more than `most` if there are so many.
    fn stored_receipts(
        &mut self,
        key: &Key,
        held: &Dots,
        wanted: &Dots,
        most: usize,
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        let unwanted = held.without(wanted);
        let skipped = Vec::from_iter(unwanted.spans().filter(|it| it.units() > WORTH_A_SEEK));
        let skipped_before = |span: &Span| skipped.partition_point(|it| it < span);
        let spans = Vec::from_iter(wanted.spans());
        let (mut values, mut outcome) = (Vec::new(), Ok(()));
        for near in spans.chunk_by(|a, b| skipped_before(a) == skipped_before(b)) {
            let mut from = near[0].first();
            from.counter = from.counter.saturating_sub(MAX_IN_ENTRY as u64 - 1);
            for generation in self.age.kept() {
                let [from, until] = [from, near[near.len() - 1].bound()]
                    .map(|dot| layout::receipts(&self.layout, generation, key, dot));
                // It goes on past what is cold, so that all of that is waited for together.
                let found = self.scan_receipts(&from, &until, wanted, most);
                outcome = outcome.and(found.map(|it| values.extend(it)));
            }
            values.sort();
            values.dedup_by_key(|it| it.dot);
            if values.len() > most {
                break;
            }
        }
        outcome.map(|()| values)
    }

    /// More than `most`, if there are so many.
    fn scan_receipts(
        &mut self,
        from: &[u8],
        until: &[u8],
        wanted: &Dots,
        most: usize,
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        let (mut values, mut is_sound) = (Vec::<Receipt>::new(), true);
        self.staging
            .scan_with_unsynced(from, until, &mut |_, stored| {
                let run = idempotency::unpack(stored);
                is_sound = run.is_some();
                // Entries overlap if a row was let go, and has come back.
                let last = values.last().map(|it| it.dot);
                let is_wanted = |it: &Receipt| Some(it.dot) > last && wanted.contains(it.dot);
                values.extend(run.into_iter().flatten().filter(is_wanted));
                match is_sound && values.len() <= most {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                }
            })?;
        (is_sound.then_some(values)).ok_or_else(|| self.staging.damaged(UNDECODABLE))
    }

    /// A context's worth of the receipts of a key that a crash would erase.
    pub fn unsynced_receipts(&self, key: &Key) -> Receipts {
        let unsynced = self.recent_receipts.unsynced(|| self.id_of(key)).iter();
        let values = unsynced.take(MAX_IN_CONTEXT).map(|it| it.0.clone());
        Receipts::new(values.collect(), Dots::default())
    }

    pub fn has_unsynced_receipts(&self, key: &Key) -> bool {
        !self.recent_receipts.unsynced(|| self.id_of(key)).is_empty()
    }

    /// Whether it would erase more than a context's worth.
    pub fn has_many_unsynced_receipts(&self, key: &Key) -> bool {
        self.recent_receipts.unsynced(|| self.id_of(key)).len() > MAX_IN_CONTEXT
    }

    /// Those of a row's receipts that a salvaged disk can still find both ways.
    pub(super) fn sound_receipts(
        &mut self,
        key: &Key,
        held: &Dots,
    ) -> Result<Dots, StoreUnavailable> {
        let (mut sound, mut rest) = (Dots::default(), held.clone());
        while !rest.is_empty() {
            let (page, mut found) = (self.receipts(key, held, &rest, 1 << 16)?, Vec::new());
            for receipt in page.values() {
                let known =
                    self.numbered_attempts(self.layout.partition_of(key), receipt.request.id)?;
                found.extend(known.contains(receipt).then(|| receipt.dot.span()));
            }
            (sound, rest) = (
                sound.spans().chain(found).collect(),
                rest.without(&page.dots()),
            );
        }
        Ok(sound)
    }

    /// `misses_a_member` is asked once for each [`AGEING_STEP`]. A full disk ages slowly too, since it takes no new receipts.
    pub fn age_receipts(&mut self, now: Time, misses_a_member: impl FnOnce() -> bool) {
        let has_run = now - *self.age.step_began.get_or_insert(now);
        if has_run < AGEING_STEP * (1 + self.age.put_off) {
            return;
        }
        if has_run < SLOW_AGEING_STEP && misses_a_member() {
            self.age.put_off += 1;
            return;
        }
        self.age.put_off = 0;
        self.age.steps = self.age.steps.saturating_add(1);
        self.age.step_began = Some(now);
        if self.age.steps.is_multiple_of(STEPS_PER_GENERATION) {
            for tag in [
                layout::ATTEMPTS,
                layout::BALES,
                layout::RECEIPTS,
                layout::OLD_RECORDS,
            ] {
                let [from, until] =
                    [0, self.age.generation() - 1].map(|it| layout::generation(tag, it));
                self.staging.drop_range(from, until);
            }
            self.recent_receipts.forget();
            self.bales.drop_before(self.age.generation() - 1);
            let new = Filter::new(self.filters.bytes_each);
            self.filters.kept = [Some(new), self.filters.kept[0].take()];
        }
        let stored =
            postcard::to_stdvec(&self.age.steps).expect("a number can be written to memory");
        self.staging
            .set(Bytes::from_static(layout::AGE), Some(stored.into()));
    }
}
