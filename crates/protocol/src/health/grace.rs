//! When an overload ends, some node is the first to be prompt again. That does not show that the others are at fault.

use crate::Time;
use crate::timing::hot_keys::RECOVERY;
use crate::timing::write::ANSWER_WITHIN;

/// The last chance of a node that a hot key is about to pass over.
#[derive(Default)]
pub(crate) struct Grace {
    ends: Option<Time>,
}

impl Grace {
    /// To be asked while another node is prompt. A wait that `began` lately gets no grace, since it can still end in time.
    pub fn is_over(&mut self, began: Time, now: Time) -> bool {
        now - began < ANSWER_WITHIN || now >= *self.ends.get_or_insert(now + RECOVERY)
    }
}
