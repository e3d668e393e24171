//! Reading the rows of overgrown [leaves](super::leaves), a few hundred at a time, in order to divide them.
//!
//! A disk of format 5 has only whole branches, and is brought up to date in the same way.

#[cfg(test)]
mod tests;

use std::ops::ControlFlow;

use cartwheel_ring::Partition;

use super::leaves::MAX_LEAF_ROWS;
use super::{HashRange, Store, StoreUnavailable};

/// One step ends after about so many.
const ROWS_PER_STEP: usize = 512;
/// The rows of so many leaves are waited for together.
const LEAVES_PER_STEP: usize = 6;
const READ_AHEAD_BYTES: usize = 192 << 10;

impl Store {
    pub fn overgrown_leaves(&self) -> usize {
        self.trees.overgrown_leaves()
    }

    /// Divides a few, and adds the rows that it has read to `read`.
    pub fn grow_trees(&mut self, read: &mut usize) -> Result<(), StoreUnavailable> {
        self.read_ahead(READ_AHEAD_BYTES);
        let mut outcome = Ok(());
        let overgrown = (self.trees.overgrown()).filter(|(it, _)| !self.unloading.is_in(*it));
        for (partition, leaf) in Vec::from_iter(overgrown.take(LEAVES_PER_STEP)) {
            if *read < ROWS_PER_STEP {
                outcome = outcome.and(self.divide_leaf(partition, leaf, read));
            }
        }
        outcome
    }

    fn divide_leaf(
        &mut self,
        partition: Partition,
        leaf: HashRange,
        read: &mut usize,
    ) -> Result<(), StoreUnavailable> {
        // A rest that was not overgrown would never be looked at again, and might not be what halving makes.
        let (_, all) = self.trees.sum(partition, leaf).unwrap_or_default();
        let most = match all as usize > ROWS_PER_STEP + MAX_LEAF_ROWS {
            true => ROWS_PER_STEP,
            false => all as usize + 1,
        };
        let (mut rows, mut known) = (Vec::new(), leaf);
        let scanned = self.scan_latest(partition, leaf, |row| {
            if rows.len() >= most && rows.last().is_some_and(|(last, _)| *last < row.position) {
                known = HashRange::between(leaf.first(), row.position - 1);
                return ControlFlow::Break(());
            }
            rows.push((row.position, row.digest()));
            ControlFlow::Continue(())
        });
        *read += rows.len();
        scanned?;
        (self.trees.divide(partition, known, &rows)).map_err(|_| {
            self.staging
                .damaged("a Merkle leaf does not match its rows")
        })?;
        self.mark_progress();
        self.force_batch();
        Ok(())
    }
}
