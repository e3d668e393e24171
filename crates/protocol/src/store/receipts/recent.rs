//! The receipts that some owner may lack, in memory and by their rows.
//!
//! Those are the ones that reads, pushes and pulls ask for. On the disk each is an entry of its own, and a scan for them would
//! go through the write buffers and every young table. A healthy node has a few seconds' worth. In an outage they pile up, and
//! the rows that have been left alone for longest go first. See `journal/receipts-at-a-heal.md`.

use bytes::Bytes;
use cartwheel_causal::{Dot, Dots};
use cartwheel_ring::Partition;
use smallvec::SmallVec;

use crate::Map;
use crate::idempotency::{LATEST, MAX_IN_CONTEXT, Receipt, Receipts};
use crate::partition_map::PartitionMap;
use crate::store::{Digest, RowId};

/// A row keeps at least so many, and at most a half more. In unit tests the disk must be scanned too.
const KEPT_OF_A_ROW: usize = if cfg!(test) { 20 } else { 256 };
const _: () = assert!(KEPT_OF_A_ROW > MAX_IN_CONTEXT);
/// A row with so many is **busy**.
pub(crate) const BUSY_ROW: usize = if cfg!(test) { 2 } else { 24 };
const MOST_BUSY_ROWS: usize = 8192;
/// They keep each sweep and each rehash short.
const SHARDS: usize = 32;
/// What reads have left stays for half a minute after the last.
const READ_SWEEPS: u32 = 10 * SHARDS as u32;
const LEAST_SHARD_BYTES: usize = 64 << 10;

/// A receipt, and the batch that takes it to the disk.
pub(crate) type Filed = (Receipt, u64);

#[derive(Default)]
struct OfRow {
    /// The oldest first.
    filed: SmallVec<[Filed; 1]>,
    /// Any others were filed in this batch or before.
    others_through: u64,
    /// The [`RecentReceipts::sweeps`] as it was last used.
    used: u32,
    /// As its shard has counted them.
    bytes: u32,
    read: Option<Box<Read>>,
}

/// What reads have left.
#[derive(Default)]
struct Read {
    /// From the disk, in order.
    values: Vec<Receipt>,
    /// From other nodes' disks, for a reader that has no copy.
    heard: Receipts,
    context: Option<(ContextOf, Bytes)>,
}

/// A row's digest, and the last batch that every owner has.
pub(super) type ContextOf = (Digest, Option<u64>);

#[derive(Default)]
struct Shard {
    rows: Map<RowId, OfRow>,
    bytes: usize,
}

pub(in crate::store) struct RecentReceipts {
    shards: [Shard; SHARDS],
    shard_bytes: usize,
    sweeps: u32,
    /// The last batch with a receipt whose row has been dropped from here.
    dropped_through: PartitionMap<u64>,
    /// The last such batch that every owner was known to have. That knowledge lapses with each change of the members and each lost
    /// session, and an outage would not renew it. But no owner votes without what it then had.
    settled_through: PartitionMap<u64>,
    /// The last batch with receipts of each key, until that is on disk.
    unsynced: Map<RowId, u64>,
    synced: Option<u64>,
}

impl OfRow {
    fn last_batch(&self) -> u64 {
        (self.others_through).max(self.filed.last().map_or(0, |it| it.1))
    }

    fn after(&self, batch: Option<u64>) -> &[Filed] {
        &self.filed[self.filed.partition_point(|it| Some(it.1) <= batch)..]
    }

    fn latest_first(&self) -> impl Iterator<Item = &Receipt> {
        let read = self.read.iter().flat_map(|it| it.values.iter().rev());
        self.filed.iter().rev().map(|it| &it.0).chain(read)
    }

    fn drop_oldest(&mut self, count: usize) {
        let last = self.filed.drain(..count).map(|it| it.1).max();
        self.others_through = self.others_through.max(last.unwrap_or(0));
    }

    fn weigh(&self) -> usize {
        let of_read = |it: &Read| {
            let context = it.context.as_ref().map_or(0, |it| it.1.len());
            let values = it.values.iter().chain(it.heard.values());
            size_of::<Read>() + context + values.map(weight).sum::<usize>()
        };
        let filed = self.filed.iter().map(|it| weight(&it.0)).sum::<usize>();
        2 * size_of::<(RowId, Self)>() + filed + self.read.as_deref().map_or(0, of_read)
    }
}

/// With its share of a list's spare room.
fn weight(receipt: &Receipt) -> usize {
    let spans = &receipt.allocation.spans;
    size_of::<Filed>() * 3 / 2 + usize::from(spans.spilled()) * size_of_val(&spans[..])
}

impl Shard {
    fn reweigh(&mut self, row: RowId, bytes: impl FnOnce(&OfRow) -> usize) {
        if let Some(it) = self.rows.get_mut(&row) {
            let bytes = bytes(it);
            self.bytes = self.bytes - it.bytes as usize + bytes;
            it.bytes = bytes as u32;
        }
    }
}

impl RecentReceipts {
    pub fn new(bytes: usize) -> Self {
        Self {
            shards: Default::default(),
            shard_bytes: LEAST_SHARD_BYTES.max(bytes / SHARDS),
            sweeps: 0,
            dropped_through: PartitionMap::default(),
            settled_through: PartitionMap::default(),
            unsynced: Map::default(),
            synced: None,
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.shard_bytes * SHARDS);
    }

    pub fn bytes(&self) -> usize {
        self.shards.iter().map(|it| it.bytes).sum()
    }

    fn of(&self, row: RowId) -> Option<&OfRow> {
        self.shards[shard_of(row)].rows.get(&row)
    }

    fn use_row(&mut self, row: RowId) -> &mut OfRow {
        let shard = shard_of(row);
        if self.shards[shard].bytes > self.shard_bytes {
            self.make_room(shard);
        }
        let new = || OfRow {
            others_through: self.dropped_through.get(row.partition).map_or(0, |it| *it),
            ..OfRow::default()
        };
        let of_row = self.shards[shard].rows.entry(row).or_insert_with(new);
        of_row.used = self.sweeps;
        of_row
    }

    /// Drops the quarter of its rows that were used longest ago.
    fn make_room(&mut self, shard: usize) {
        let rows = self.shards[shard].rows.iter();
        let mut uses = Vec::from_iter(rows.map(|(row, it)| (it.used, *row)));
        let place = uses.len() / 4;
        let last = *uses.select_nth_unstable(place).1;
        self.drop_rows(shard, |row, it| (it.used, row) <= last);
    }

    /// Those that a crash would erase stay, since nothing else knows which they are.
    fn drop_rows(&mut self, shard: usize, mut is_to_go: impl FnMut(RowId, &mut OfRow) -> bool) {
        let Shard { rows, bytes } = &mut self.shards[shard];
        rows.retain(|row, it| {
            *bytes -= it.bytes as usize;
            let goes = is_to_go(*row, it) && it.after(self.synced).is_empty();
            if goes {
                let through = self.dropped_through.get_or_insert_with(row.partition, || 0);
                *through = it.last_batch().max(*through);
            } else {
                *bytes += it.bytes as usize;
            }
            !goes
        });
        cartwheel_ring::tighten(rows);
    }

    /// Goes through one shard, and drops the rows whose receipts every owner has.
    pub fn sweep(&mut self, everywhere_through: impl Fn(Partition) -> Option<u64>) {
        self.sweeps = self.sweeps.wrapping_add(1);
        let (now, mut settled) = (self.sweeps, std::mem::take(&mut self.settled_through));
        self.drop_rows(now as usize % SHARDS, |row, it| {
            let is_settled = it.after(everywhere_through(row.partition)).is_empty();
            if let Some(&(_, batch)) = it.filed.last().filter(|_| is_settled) {
                let through = settled.get_or_insert_with(row.partition, || batch);
                *through = batch.max(*through);
            }
            is_settled && (it.read.is_none() || now.wrapping_sub(it.used) >= READ_SWEEPS)
        });
        self.settled_through = settled;
    }

    pub fn note_filed(&mut self, row: RowId, receipts: &[&Receipt], batch: u64) {
        self.unsynced.insert(row, batch);
        let (earlier, latest) = receipts.split_at(receipts.len().saturating_sub(KEPT_OF_A_ROW));
        let of_row = self.use_row(row);
        let is_trimmed = of_row.filed.len() + latest.len() > KEPT_OF_A_ROW * 3 / 2;
        if is_trimmed {
            of_row.drop_oldest(of_row.filed.len() + latest.len() - KEPT_OF_A_ROW);
        }
        if !earlier.is_empty() {
            of_row.others_through = batch;
        }
        (of_row.filed).extend(latest.iter().map(|it| (Receipt::clone(it), batch)));
        self.shards[shard_of(row)].reweigh(row, |it| match is_trimmed || it.bytes == 0 {
            true => it.weigh(),
            false => it.bytes as usize + latest.iter().copied().map(weight).sum::<usize>(),
        });
    }

    /// Keeps no more than a read asks for, so that a pull's pages push nothing out.
    pub fn note_read(&mut self, row: RowId, receipts: &[Receipt]) {
        if (1..=4 * MAX_IN_CONTEXT).contains(&receipts.len()) {
            let values = &mut self.use_row(row).read.get_or_insert_default().values;
            if values.len() > KEPT_OF_A_ROW / 2 {
                values.clear();
            }
            values.extend_from_slice(receipts);
            values.sort_by_key(|it| it.dot);
            values.dedup_by_key(|it| it.dot);
            self.shards[shard_of(row)].reweigh(row, OfRow::weigh);
        }
    }

    pub fn note_heard(&mut self, row: RowId, receipts: &Receipts) {
        if receipts.values().len() as u64 <= LATEST + MAX_IN_CONTEXT as u64 {
            self.use_row(row).read.get_or_insert_default().heard = receipts.clone();
            self.shards[shard_of(row)].reweigh(row, OfRow::weigh);
        }
    }

    pub fn heard(&mut self, row: RowId) -> Option<&Receipts> {
        Some(&self.read(row)?.heard)
    }

    fn read(&mut self, row: RowId) -> Option<&Read> {
        let of_row = self.shards[shard_of(row)].rows.get_mut(&row)?;
        of_row.used = self.sweeps;
        of_row.read.as_deref()
    }

    pub fn note_context(&mut self, row: RowId, of: ContextOf, context: Bytes) {
        self.use_row(row).read.get_or_insert_default().context = Some((of, context));
        self.shards[shard_of(row)].reweigh(row, OfRow::weigh);
    }

    pub fn context(&mut self, row: RowId, of: ContextOf) -> Option<Bytes> {
        let (made_of, context) = self.read(row)?.context.as_ref()?;
        (*made_of == of).then(|| context.clone())
    }

    pub fn has_any(&self, row: RowId) -> bool {
        self.of(row).is_some_and(|it| !it.filed.is_empty())
    }

    /// The busiest last.
    pub fn busy_rows(&self) -> Vec<RowId> {
        let rows = self.shards.iter().flat_map(|it| &it.rows);
        let counts = rows.map(|(row, it)| (it.filed.len(), *row));
        let mut busy = Vec::from_iter(counts.filter(|it| it.0 >= BUSY_ROW));
        busy.sort_unstable();
        let busiest = &busy[busy.len().saturating_sub(MOST_BUSY_ROWS)..];
        busiest.iter().map(|it| it.1).collect()
    }

    /// Those of the `wanted` that it has, in order.
    pub fn among(&self, row: RowId, wanted: &Dots) -> Vec<Receipt> {
        let Some(of_row) = self.of(row) else {
            return Vec::new();
        };
        let (mut found, count) = (SmallVec::<[&Receipt; 16]>::new(), wanted.count());
        let tidy = |found: &mut SmallVec<[&Receipt; 16]>| {
            found.sort_by_key(|it| it.dot);
            found.dedup_by_key(|it| it.dot);
            found.len() as u64 == count
        };
        let has_all = (of_row.latest_first().filter(|it| wanted.contains(it.dot))).any(|it| {
            found.push(it);
            found.len() as u64 == count && tidy(&mut found)
        });
        _ = has_all || tidy(&mut found);
        found.into_iter().cloned().collect()
    }

    /// Up to `count` of those that lead up to a dot with no gap, and are `held`, in order. None unless the row is busy.
    pub fn just_before(
        &self,
        row: RowId,
        mut next: Dot,
        count: usize,
        held: &Dots,
    ) -> SmallVec<[&Receipt; 16]> {
        let filed = self.of(row).map_or(&[][..], |it| &it.filed);
        let latest = filed
            .iter()
            .rev()
            .take(if filed.len() < BUSY_ROW { 0 } else { 8 * count });
        let leads_up = |it: &&Receipt| {
            let leads_up = it.dot.span().bound() == next && held.contains(it.dot);
            next = if leads_up { it.dot } else { next };
            leads_up
        };
        let mut run = SmallVec::from_iter(latest.map(|it| &it.0).filter(leads_up).take(count));
        run.reverse();
        run
    }

    /// Whether the disk is known to have this very receipt.
    pub fn has(&self, row: RowId, receipt: &Receipt) -> bool {
        let has_its_dot = |it: &&Receipt| it.dot == receipt.dot;
        (self.of(row)).and_then(|it| it.latest_first().find(has_its_dot)) == Some(receipt)
    }

    /// All that some owner may lack, the oldest first, unless any have been dropped. Every owner has the batch `everywhere`.
    pub fn unsettled(&self, row: RowId, everywhere: Option<u64>) -> Option<&[Filed]> {
        let batch = everywhere.max(self.settled_through.get(row.partition).copied())?;
        let (others_through, filed) = match self.of(row) {
            Some(it) => (Some(&it.others_through), it.after(Some(batch))),
            None => (self.dropped_through.get(row.partition), &[][..]),
        };
        (others_through <= Some(&batch)).then_some(filed)
    }

    /// Those that a crash would erase, or more of them than a context can name.
    pub fn unsynced(&self, row: impl FnOnce() -> RowId) -> &[Filed] {
        let row = (!self.unsynced.is_empty()).then(row);
        let of_row = (row.filter(|it| self.unsynced.contains_key(it))).and_then(|it| self.of(it));
        of_row.map_or(&[], |it| it.after(self.synced))
    }

    pub fn batch_synced(&mut self, batch: u64) {
        self.synced = Some(batch);
        self.unsynced.retain(|_, it| *it > batch);
        cartwheel_ring::tighten(&mut self.unsynced);
    }

    /// Call when any have been dropped from the disk.
    pub fn forget(&mut self) {
        let synced = self.synced;
        for shard in 0..SHARDS {
            self.drop_rows(shard, |_, it| {
                it.drop_oldest(it.filed.len() - it.after(synced).len());
                it.read = None;
                true
            });
        }
    }
}

fn shard_of(row: RowId) -> usize {
    usize::from(row.hash[5]) % SHARDS
}
