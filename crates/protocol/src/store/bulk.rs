//! The entries that a partition's carts make, for filling a disk with no node running on it.

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_disk::Edit;
use cartwheel_ring::{Key, Layout, Partition};

use super::leaves::MerkleTrees;
use super::{Digest, layout};

/// Each list is in the disk's order.
pub struct StoredCarts {
    pub rows: Vec<(Bytes, Bytes)>,
    /// Right only if the partition holds no other row.
    pub leaves: Vec<(Bytes, Bytes)>,
}

impl StoredCarts {
    /// The carts must be distinct, live, with no deadline, and of this partition.
    pub fn new(
        cluster: &Layout,
        partition: Partition,
        carts: impl Iterator<Item = (Key, Row)>,
    ) -> Self {
        let (mut digests, mut rows) = (Vec::new(), Vec::new());
        for (key, row) in carts {
            let row = row.encode();
            digests.push((
                cluster.position_of(&key),
                Digest::of_row(cluster, &key, &row),
            ));
            rows.push((
                layout::row(cluster, &key),
                layout::stored_row(Some(&key), &row),
            ));
        }
        rows.sort_unstable();
        digests.sort_unstable();
        let mut trees = MerkleTrees::new(partition.0 + 1);
        trees.regrow(partition, &digests);
        trees.touch(partition);
        let leaves = trees.take_changed_leaves();
        let leaves = leaves.filter_map(|edit| match edit {
            Edit::Put { key, value } => Some((key, value)),
            Edit::Delete { .. } | Edit::DeleteRange { .. } => None,
        });
        Self {
            rows,
            leaves: leaves.collect(),
        }
    }
}
