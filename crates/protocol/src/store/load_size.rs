//! How many bytes of labels to ask for at once.

use cartwheel_causal::{LabelSet, Row};

use super::labels::ENTRY_COST;
use crate::Settings;

/// A load has room for this many of the largest rows.
const ROWS_PER_LOAD: usize = 4;

/// Loads are small, unless the cart's writers are outrunning them. A transfer ends only when one load holds all that is
/// left, so the loads then grow with what has been written since it began.
#[derive(Default)]
pub(crate) struct LoadSize {
    /// The cost of the labels so far that were newer than the transfer.
    chased: usize,
}

impl LoadSize {
    pub fn usual(settings: &Settings) -> usize {
        ROWS_PER_LOAD * settings.row_bytes
    }

    pub fn bytes(&self, usual: usize) -> usize {
        usual.max(self.chased / 2)
    }

    /// `began_with` is the row that the transfer was begun for.
    pub fn received(&mut self, labels: &LabelSet, began_with: &Row) {
        self.chased += Self::cost_of(&labels.without(&began_with.missing_labels()));
    }

    /// The bytes of a load, or of one that would take as long to read and store.
    pub fn cost_of(labels: &LabelSet) -> usize {
        labels.label_bytes().max(ENTRY_COST * labels.run_count())
    }
}
