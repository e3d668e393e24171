//! One key's copy, read straight from a disk with no node running on it.

use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Dot, Malformed, Row, Span};
use cartwheel_disk::{Disk, DiskError, Visitor};
use cartwheel_ring::{Key, Layout, Space};

use super::layout;

#[derive(Debug, Clone, Default)]
pub struct StoredCopy {
    /// Empty if the key is unknown. It has not seen any version whose value the disk has lost.
    pub row: Row,
    /// An object's live versions, in order. Twins are one version.
    pub values: Vec<Bytes>,
}

impl StoredCopy {
    pub fn read(disk: &dyn Disk, cluster: &Layout, key: &Key) -> Result<Self, DiskError> {
        let value = disk
            .get(&layout::row(cluster, key))?
            .unwrap_or_else(|| layout::stored_row(None, &[]));
        let stored = layout::StoredRow::of(&value).ok_or(Malformed);
        let row = stored
            .and_then(|stored| Row::decode(stored.encoded))
            .map_err(|error| DiskError::Damaged(error.to_string()))?;
        if key.space() == Space::Cart {
            return Ok(Self {
                row,
                values: Vec::new(),
            });
        }
        let row = with_values(&row, cluster, key, |from, until, visit| {
            disk.scan(from, until, visit)
        })?;
        let value = |dot| disk.get(&layout::value(cluster, key, dot)).transpose();
        Ok(Self {
            values: row
                .without_duplicates()
                .live_dots(Dot::FIRST)
                .filter_map(value)
                .collect::<Result<_, _>>()?,
            row,
        })
    }
}

/// An object's row, less the versions whose values are not on the disk. It goes by the values that are
/// there and not by the row's dots, of which a damaged row may claim trillions.
pub(super) fn with_values<E>(
    row: &Row,
    cluster: &Layout,
    key: &Key,
    scan: impl FnOnce(&[u8], &[u8], &mut Visitor<'_>) -> Result<(), E>,
) -> Result<Row, E> {
    let values = layout::values_of(cluster, key);
    let mut present = Row::default();
    scan(&values.start, &values.end, &mut |entry, _| {
        if let Some(Dot { lane, counter }) = entry.last_chunk().map(|dot| Dot::from_bytes(*dot))
            && counter < Span::LIMIT
        {
            present = present.merge(&Row::live(
                b"",
                Span {
                    lane,
                    start: counter,
                    end: counter + 1,
                },
            ));
        }
        ControlFlow::Continue(())
    })?;
    let with_nothing_live = row.page(Dot::FIRST, Some(Dot::FIRST));
    let missing = Row::killing(row.live_spans()).without(&present);
    let kept = row.without(&missing).merge(&with_nothing_live);
    Ok(kept.with_receipts(row.receipts().clone()))
}
