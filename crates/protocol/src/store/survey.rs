//! What lies in a stretch of a partition, told as briefly as will do.

use std::ops::ControlFlow;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, KeyHash, Layout, Partition};
use serde::{Deserialize, Serialize};

use super::tree::FANOUT;
use super::{Digest, HashRange, Lens, Print, Store, StoreUnavailable, layout};

/// A branch with no more rows than this is listed; one more level would cost as much.
const MAX_LISTED: u64 = 12;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Description {
    /// With the number of rows in them all.
    Children([Print; FANOUT], u64),
    Rows(Vec<Entry>),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Entry {
    #[serde(with = "postcard::fixint::le")]
    pub position: u32,
    pub print: Print,
    /// See [`Row::weight`].
    pub weight: u64,
}

/// A row that a scan has come to.
pub(crate) struct Scanned<'a> {
    /// Nameless if nothing is live.
    pub key: Key,
    pub position: u32,
    pub encoded: &'a [u8],
    hash: &'a KeyHash,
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
        let (range, mut is_sound) = (HashRange::between(from, u32::MAX).on_disk(partition), true);
        self.staging
            .scan_with_unsynced(&range.start, &range.end, &mut |entry, row| {
                self.rows_scanned += 1;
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

    /// The digest and the number of the rows in each of some consecutive stretches.
    pub fn sums(
        &mut self,
        partition: Partition,
        stretches: &[HashRange],
    ) -> Result<Vec<(Digest, u64)>, StoreUnavailable> {
        if let Some(sums) = stretches
            .iter()
            .map(|stretch| self.trees.sum(partition, *stretch))
            .collect()
        {
            return Ok(sums);
        }
        let mut sums = vec![(Digest::EMPTY, 0); stretches.len()];
        let whole = HashRange::between(stretches[0].first(), stretches[stretches.len() - 1].last());
        self.scan(partition, whole, |row| {
            let at = stretches.partition_point(|stretch| stretch.last() < row.position);
            if stretches
                .get(at)
                .is_some_and(|stretch| stretch.contains(row.position))
            {
                sums[at] = (sums[at].0 ^ row.digest(), sums[at].1 + 1);
            }
            ControlFlow::Continue(())
        })?;
        Ok(sums)
    }

    /// The first `most` rows in a stretch.
    pub fn entries(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        lens: Lens,
        most: usize,
    ) -> Result<Vec<Entry>, StoreUnavailable> {
        let mut entries = Vec::new();
        self.scan(partition, stretch, |row| {
            let weight = Row::decode(row.encoded).map_or(0, |row| row.weight());
            entries.push(Entry {
                position: row.position,
                print: lens.print(row.digest()),
                weight,
            });
            if entries.len() < most {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        Ok(entries)
    }

    pub fn describe(
        &mut self,
        partition: Partition,
        branch: HashRange,
        lens: Lens,
    ) -> Result<Description, StoreUnavailable> {
        if let Some(children) = branch.children() {
            let sums = self.sums(partition, &children)?;
            let rows = sums.iter().map(|(_, rows)| rows).sum();
            if rows > MAX_LISTED {
                return Ok(Description::Children(
                    std::array::from_fn(|child| lens.print(sums[child].0)),
                    rows,
                ));
            }
        }
        self.entries(partition, branch, lens, usize::MAX)
            .map(Description::Rows)
    }

    /// The digests of the first `most` rows in a stretch.
    pub fn digests(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        most: usize,
    ) -> Result<Vec<Digest>, StoreUnavailable> {
        let mut digests = Vec::new();
        self.scan(partition, stretch, |row| {
            digests.push(row.digest());
            if digests.len() < most {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        Ok(digests)
    }
}
