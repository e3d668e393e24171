//! How many members a read cannot have heard from. A degraded write may lie on any W of them.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::Time;
use crate::local::Local;
use crate::time::millis;

/// Counting takes a step for each member, so reads share a count for this long, unless some peer's standing changes.
const COUNT_LIFE: Duration = millis(100);

#[derive(Default)]
pub(super) struct Unheard(Option<(usize, Time)>);

impl Unheard {
    pub fn count(&mut self, local: &Local) -> usize {
        self.0.take_if(|(_, at)| local.now - *at >= COUNT_LIFE);
        let count = || {
            let (mut unheard, Local { detector, view, .. }) = (local.absentees(), local);
            let is_awaited = |it: &&NodeId| detector.has_yet_to_return(**it, view.dc_of(**it));
            unheard.extend(view.present().iter().filter(is_awaited));
            (unheard.len(), local.now)
        };
        self.0.get_or_insert_with(count).0
    }
}
