//! How many early second tries a node may make.
//!
//! A late reply usually means a lost packet or a node that has just died, and asking again at once is
//! what keeps the slowest requests fast. But when every reply is late the cause is load, and asking again
//! adds to it. So early hedges are paid for out of a share of the requests, saved up for the bad moments.

use std::time::Duration;

use crate::time::millis;

/// Each request earns one, and a hedge costs this many.
const REQUESTS_PER_HEDGE: u32 = 16;
/// Enough for all the requests that a busy node sends to a dead one before it suspects it.
const MAX_SAVED: u32 = 2000 * REQUESTS_PER_HEDGE;
/// A reply this late is asked for again whatever the budget.
const ALWAYS_AFTER: Duration = millis(200);
/// How long a hedge that could not be afforded waits before it tries again.
pub(super) const POSTPONEMENT: Duration = millis(25);

pub(crate) struct HedgeBudget {
    saved: u32,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self { saved: MAX_SAVED }
    }
}

impl HedgeBudget {
    pub(super) fn earn(&mut self) {
        self.saved = MAX_SAVED.min(self.saved + 1);
    }

    pub(super) fn spend(&mut self, waited: Duration) -> bool {
        waited >= ALWAYS_AFTER
            || self.saved.checked_sub(REQUESTS_PER_HEDGE).map(|left| self.saved = left).is_some()
    }
}
