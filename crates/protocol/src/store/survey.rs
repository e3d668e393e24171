//! What lies in a stretch of a partition, by its leaves or by its rows.

use std::ops::ControlFlow;

use cartwheel_ring::{Key, KeyHash, Layout, Partition};

use super::{Digest, HashRange, MAX_HALVINGS, Store, StoreUnavailable, layout};

/// A row that a scan has come to.
pub(crate) struct Scanned<'a> {
    /// Nameless if nothing is live.
    pub key: Key,
    pub position: u32,
    pub encoded: &'a [u8],
    pub hash: &'a KeyHash,
    layout: &'a Layout,
}

impl<'a> Scanned<'a> {
    /// `None` if the entry's key makes no sense.
    fn new(layout: &'a Layout, entry: &'a [u8], value: &'a [u8]) -> Option<Self> {
        let stored = layout::StoredRow::of(value)?;
        Some(Self {
            key: stored.key_in(layout, entry)?,
            position: layout::position_of_row(entry)?,
            encoded: stored.encoded,
            hash: entry.last_chunk()?,
            layout,
        })
    }

    pub fn digest(&self) -> Digest {
        Digest::of_row_at(self.layout, self.hash, self.encoded)
    }
}

impl Store {
    /// Visits the rows in a stretch, in order, except those that have yet to reach the disk at all.
    pub fn scan(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        visit: impl FnMut(Scanned) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        self.scan_from(&stretch.on_disk(partition).start, partition, stretch, visit)
    }

    pub(super) fn scan_from(
        &mut self,
        from: &[u8],
        partition: Partition,
        stretch: HashRange,
        mut visit: impl FnMut(Scanned) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        let until = stretch.on_disk(partition).end;
        let mut is_sound = true;
        if *from < *until {
            self.staging.scan(from, &until, &mut |entry, row| {
                self.rows_scanned += 1;
                let scanned = Scanned::new(&self.layout, entry, row);
                is_sound = scanned.is_some();
                scanned.map_or(ControlFlow::Break(()), &mut visit)
            })?;
        }
        if is_sound {
            Ok(())
        } else {
            Err(self.staging.damaged("a stored key cannot be decoded"))
        }
    }

    /// Visits a partition's rows from a position on, in order, as a read of each would find them.
    pub fn scan_with_unsynced(
        &mut self,
        partition: Partition,
        from: u32,
        mut visit: impl FnMut(Scanned) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        let mut count = 0;
        let scanned = self.scan_latest(partition, HashRange::between(from, u32::MAX), |row| {
            count += 1;
            visit(row)
        });
        self.rows_scanned += count;
        scanned
    }

    pub(super) fn scan_latest(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        mut visit: impl FnMut(Scanned) -> ControlFlow<()>,
    ) -> Result<(), StoreUnavailable> {
        let (range, mut is_sound) = (stretch.on_disk(partition), true);
        self.staging
            .scan_with_unsynced(&range.start, &range.end, &mut |entry, row| {
                let scanned = Scanned::new(&self.layout, entry, row);
                is_sound = scanned.is_some();
                scanned.map_or(ControlFlow::Break(()), &mut visit)
            })?;
        if is_sound {
            Ok(())
        } else {
            Err(self.staging.damaged("a stored key cannot be decoded"))
        }
    }

    /// The digest and number of the rows in a stretch, if the leaves can tell.
    pub fn sum(&self, partition: Partition, stretch: HashRange) -> Option<(Digest, u64)> {
        self.trees.sum(partition, stretch)
    }

    /// How often a stretch can be halved without cutting through a leaf.
    pub fn halvings(&self, partition: Partition, stretch: HashRange) -> u8 {
        let most = MAX_HALVINGS.min(stretch.width().trailing_zeros() as u8);
        let can_tell = |times: &u8| {
            stretch
                .parts(*times)
                .all(|it| self.sum(partition, it).is_some())
        };
        (1..=most).rev().find(can_tell).unwrap_or(0)
    }

    /// Adds those of a stretch's rows to a list, until that has `most`. Gives the part of the stretch that they cover.
    pub fn add_digests(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        most: usize,
        digests: &mut Vec<Digest>,
    ) -> Result<HashRange, StoreUnavailable> {
        let (mut covered, mut last) = (stretch, stretch.first());
        if self
            .sum(partition, stretch)
            .is_none_or(|(_, rows)| rows > 0)
        {
            self.scan(partition, stretch, |row| {
                if digests.len() >= most && row.position > last {
                    covered = HashRange::between(stretch.first(), row.position - 1);
                    return ControlFlow::Break(());
                }
                last = row.position;
                digests.push(row.digest());
                ControlFlow::Continue(())
            })?;
        }
        Ok(covered)
    }
}
