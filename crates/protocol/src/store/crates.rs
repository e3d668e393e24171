//! Rows packed by the thousand, as they lie on disk, for a node that is moving in.
//!
//! Another thread packs a **crate**, and decodes no row. It leaves out the rows that need other entries to go with them: objects,
//! and those whose receipts have yet to age out. The walk that follows fetches these.
//!
//! ```text
//! a crate = length:4 lz4((length stored-row hash:12?)*)    the hash is there only if the name is not
//! ```

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError};
use cartwheel_ring::{Key, KeyHash, Layout, Partition, Space};
use serde::{Deserialize, Serialize};

use super::chores::Pending;
use super::layout::{self, StoredRow};
use super::{HashRange, LARGE_ROW_BYTES, LOAD_BYTES, Store};

/// Of rows, before they are compressed. Less would spend more on seeking than on reading.
pub(crate) const CRATE_BYTES: usize = 4 * LOAD_BYTES;
/// A crate ends between two positions, with a row of any size that is not large.
const MOST_BYTES: usize = CRATE_BYTES + 4 * LARGE_ROW_BYTES;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Crate {
    pub packed: Bytes,
    /// The last position that it covers.
    pub last: u32,
    /// What its rows take unpacked, with those that are left out.
    pub bytes: usize,
}

impl Store {
    /// Packs the start of a stretch. `None` while some of this disk's receipts are in an old form.
    pub fn pack(
        &mut self,
        partition: Partition,
        stretch: HashRange,
        most_bytes: usize,
    ) -> Option<Pending<Crate>> {
        let generation = self.age.generation();
        let work = move |disk: &dyn Disk| {
            let most_bytes = most_bytes.clamp(1, CRATE_BYTES);
            pack(disk, partition, stretch, most_bytes, generation)
        };
        (self.old_records.is_none()).then(|| self.chores.add(false, work))
    }
}

fn pack(
    disk: &dyn Disk,
    partition: Partition,
    stretch: HashRange,
    most_bytes: usize,
    generation: u32,
) -> Result<Crate, DiskError> {
    let (range, mut last, mut bytes) = (stretch.on_disk(partition), stretch.last(), 0);
    let (mut rows, mut places) = (Vec::with_capacity(most_bytes / 8 * 9), Vec::new());
    let mut before = stretch.first();
    disk.scan_in_bulk(&range.start, &range.end, &mut |entry, value| {
        let Some((position, hash)) = layout::position_of_row(entry).zip(entry.last_chunk()) else {
            return ControlFlow::Continue(());
        };
        if bytes >= most_bytes && before < position {
            last = position - 1;
            return ControlFlow::Break(());
        }
        (before, bytes) = (position, bytes + value.len());
        if let Some(StoredRow { key, .. }) = StoredRow::of(value)
            && value.len() <= LARGE_ROW_BYTES
            && key.first() != Some(&(Space::Object as u8))
        {
            let start = rows.len();
            rows = postcard::to_extend(value, std::mem::take(&mut rows)).expect("it is in memory");
            rows.extend_from_slice(if key.is_empty() { hash } else { &[] });
            places.push((*hash, start..rows.len()));
        }
        ControlFlow::Continue(())
    })?;
    // Only now, since a receipt reaches the disk with its row.
    let covered = HashRange::between(stretch.first(), last);
    let keyed = with_receipts(disk, partition, covered, generation)?;
    if !keyed.is_empty() {
        let kept = places.into_iter().filter(|(hash, _)| !keyed.contains(hash));
        rows = Vec::from_iter(kept.map(|(_, it): (KeyHash, Range<usize>)| &rows[it])).concat();
    }
    Ok(Crate {
        packed: lz4_flex::compress_prepend_size(&rows).into(),
        last,
        bytes,
    })
}

/// The rows that have the value of some receipt. A generation may begin meanwhile.
fn with_receipts(
    disk: &dyn Disk,
    partition: Partition,
    stretch: HashRange,
    generation: u32,
) -> Result<BTreeSet<KeyHash>, DiskError> {
    let mut hashes = BTreeSet::new();
    for generation in generation.saturating_sub(1)..=generation + 1 {
        let range = layout::receipts_in(generation, stretch.on_disk(partition));
        disk.scan_in_bulk(&range.start, &range.end, &mut |entry, _| {
            hashes.extend(layout::hash_of_receipts(entry));
            ControlFlow::Continue(())
        })?;
    }
    Ok(hashes)
}

impl Crate {
    /// Empty if it makes no sense.
    pub(super) fn unpack(&self) -> Bytes {
        let fits = |(bytes, _): (usize, _)| bytes <= MOST_BYTES;
        match lz4_flex::block::uncompressed_size(&self.packed).is_ok_and(fits) {
            true => lz4_flex::decompress_size_prepended(&self.packed)
                .unwrap_or_default()
                .into(),
            false => Bytes::new(),
        }
    }
}

/// The rows of an unpacked crate, each with its key and its entry's value, up to the first that makes no sense.
pub(super) fn rows_of<'a>(
    cluster: &'a Layout,
    partition: Partition,
    mut unpacked: &'a [u8],
) -> impl Iterator<Item = (Key, &'a [u8])> {
    std::iter::from_fn(move || {
        let value: &[u8];
        (value, unpacked) = postcard::take_from_bytes(unpacked).ok()?;
        let key = match StoredRow::of(value)?.key {
            [] => cluster.key_at(partition, unpacked.split_off(..12)?.try_into().ok()?),
            name => Key::from_bytes(name).filter(|it| it.space() == Space::Cart)?,
        };
        (cluster.partition_of(&key) == partition).then_some((key, value))
    })
}
