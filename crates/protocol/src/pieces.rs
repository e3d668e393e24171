//! A large cart as a read has gathered it. Putting it together takes time in proportion to its size, so the node
//! leaves that to its driver, which has other threads.

use std::fmt;
use std::sync::{Arc, Mutex, OnceLock};

use cartwheel_causal::{LabelSet, Row};

/// What a run takes in memory beside its label's bytes. With short fields it is most of a cart.
const RUN_BYTES: usize = 48;

/// A stripped row, and the loads of labels that were fetched for it. All the readers of one gather share it.
pub struct Pieces {
    row: Row,
    loads: Mutex<Vec<LabelSet>>,
    bytes: usize,
    whole: OnceLock<Arc<Row>>,
}

impl Pieces {
    pub(crate) fn new(row: Row, loads: Vec<LabelSet>) -> Self {
        let bytes = row.label_bytes() + loads.iter().map(Self::bytes_of).sum::<usize>();
        Self { row, loads: Mutex::new(loads), bytes, whole: OnceLock::new() }
    }

    pub(crate) fn stripped_row(&self) -> &Row {
        &self.row
    }

    pub(crate) fn bytes_of(load: &LabelSet) -> usize {
        load.label_bytes() + RUN_BYTES * load.run_count()
    }

    /// About the memory that the cart takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The cart, less any fields that the read did not ask for. Only the first call does the work.
    pub fn assemble(&self) -> Arc<Row> {
        let assemble = || {
            let loads = std::mem::take(&mut *self.loads.lock().expect("assembling does not panic"));
            let labels = LabelSet::of(loads.into_iter().flat_map(|load| [load.live, load.superseded]));
            Arc::new(self.row.with_labels(&labels).labelled())
        };
        self.whole.get_or_init(assemble).clone()
    }
}

impl fmt::Debug for Pieces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pieces({:?}, {} bytes)", self.row, self.bytes)
    }
}
