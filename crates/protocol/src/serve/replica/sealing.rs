//! An owner's part in [sealing](cartwheel_causal::Row::sealed) the finished actors of a busy cart.

use cartwheel_causal::Row;
use cartwheel_ring::{Key, Space};

use crate::serve::Turn;
use crate::{Level, Map};

/// A shorter row has a short context anyway.
const LEAST_RUNS: usize = 4 * Row::FEW_RUNS;
/// With more seals than this waiting, all are forgotten. A busy cart's next write counts again.
const MOST_SEALS: usize = 1 << 16;

/// For each long row, the seals that it may get once every owner has this node's copy as of a batch.
#[derive(Default)]
pub(super) struct Sealing {
    waiting: Map<Key, (u64, Row)>,
    seals: usize,
}

impl Sealing {
    /// Call when an owner has merged a write. Seals the actors of which no dot has ended while the other owners caught up.
    pub fn follow(&mut self, turn: &mut Turn, key: &Key, row: &Row) {
        if row.run_count() <= LEAST_RUNS
            || key.space() != Space::Cart
            || turn.settings.level < Level::V14
        {
            return;
        }
        if let Some((batch, seals)) = self.waiting.get(key) {
            if turn.partitions.everywhere.through(turn.partition_of(key)) < Some(*batch) {
                return;
            }
            self.seals -= 1 + seals.run_count();
            let due = row.seals_due(seals);
            if !due.is_empty() && turn.keep_bare(key, &due).is_ok() {
                turn.counters.actors_sealed += due.run_count() as u64;
            }
        }
        if self.seals > MOST_SEALS {
            *self = Self::default();
        }
        let seals = row.seals_to_be();
        self.seals += 1 + seals.run_count();
        (self.waiting).insert(key.clone(), (turn.store.latest_batch(), seals));
    }
}
