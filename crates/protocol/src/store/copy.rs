//! One key's copy, read straight from a disk with no node running on it.

use bytes::Bytes;
use cartwheel_causal::{Dot, Row, Span};
use cartwheel_disk::{Disk, DiskError};
use cartwheel_ring::{Key, Layout, Space};

use super::layout;

#[derive(Debug, Clone, Default)]
pub struct StoredCopy {
    /// Empty if the key is unknown. It has not seen any version whose value the disk has lost.
    pub row: Row,
    /// An object's live versions, in order.
    pub values: Vec<Bytes>,
}

impl StoredCopy {
    pub fn read(disk: &dyn Disk, cluster: &Layout, key: &Key) -> Result<Self, DiskError> {
        let partition = cluster.partition_of(key);
        let encoded = disk.get(&layout::row(partition, key))?.unwrap_or_default();
        let row = Row::decode(&encoded).map_err(|error| DiskError::Damaged(error.to_string()))?;
        let mut copy = Self { row: row.clone(), values: Vec::new() };
        for dot in row.live_dots(Dot::FIRST).take_while(|_| key.space() == Space::Object) {
            let span = Span { lane: dot.lane, start: dot.counter, end: dot.counter + 1 };
            match disk.get(&layout::value(partition, key, dot))? {
                Some(value) => copy.values.push(value),
                None => copy.row = copy.row.without(&Row::live(b"", span)),
            }
        }
        Ok(copy)
    }
}
