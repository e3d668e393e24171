//! Bringing back the large carts that a salvage [set aside](crate::store::Remnant).
//!
//! One comes back whole as soon as its lost labels have been pulled from another replica. If they do not come though every
//! member is in reach, no whole copy has them. The cart then comes back without those dots: a shopper would rather
//! have it less a few lines than not at all.

use std::time::Duration;

use cartwheel_disk::Urgency;
use cartwheel_ring::Key;

use crate::Time;
use crate::local::Local;
use crate::store::{Hold, Remnant, StoreUnavailable};
use crate::timing::large_carts::AWAIT_LOST_LABELS;

/// Looks at one cart at each beat.
pub(super) struct Remnants {
    /// The last that was looked at.
    cursor: Option<Key>,
    /// For how long, in all, nothing has kept lost labels from coming.
    waited: Duration,
    last_beat: Option<Time>,
    hold: Hold,
}

impl Default for Remnants {
    fn default() -> Self {
        Self { cursor: None, waited: Duration::ZERO, last_beat: None, hold: Hold::new(Urgency::Background) }
    }
}

impl Remnants {
    pub fn beat(&mut self, local: &mut Local) {
        let Some(key) = local.store.next_set_aside(self.cursor.as_ref()).cloned() else { return };
        // Behind a slow link some member is often unreachable for a moment, so only one that is given up on counts.
        let is_hindered = !local.view.founded
            || !local.standings.catching_up().is_empty()
            || local.view.present().iter().any(|node| !local.may_yet_answer(*node));
        if let Some(last_beat) = self.last_beat.replace(local.now).filter(|_| !is_hindered) {
            self.waited += local.now - last_beat;
        }
        let gives_up = self.waited >= AWAIT_LOST_LABELS && !local.awaited_rows.contains(&key);
        if local.store.has_room()
            && local.attempt(&mut self.hold, |local| bring_back(local, &key, gives_up)).is_ok()
        {
            self.cursor = Some(key);
        }
    }
}

fn bring_back(local: &mut Local, key: &Key, gives_up: bool) -> Result<(), StoreUnavailable> {
    let Remnant { row, lost } = local.store.remnant(key)?;
    if lost.is_empty() || gives_up {
        local.keep_bare(key, &row.forgetting(&lost))?;
        local.store.drop_remnant(key);
        local.counters.carts_kept_in_part += u64::from(!lost.is_empty());
    }
    Ok(())
}
