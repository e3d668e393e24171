//! When each of a node's rows last changed, or later.
//!
//! A Redis `DEL` deletes what a read finds. If the command has waited, the read may find writes that were made
//! after its client gave up. A row that has not changed since the command was sent cannot hold any.
//!
//! Keys share the slots of a fixed table, so an answer may be too late but is never too early. Nodes tell each
//! other ages and not times, since their clocks have nothing in common.

use std::time::Duration;

use cartwheel_ring::Key;
use serde::{Deserialize, Serialize};

use crate::Time;

const SLOTS: usize = 1 << 15;
const MICROS_IN_A_CENTISECOND: u64 = 10_000;

/// The latest change to any of the keys in each slot.
pub(crate) struct ChangeTimes {
    /// Whatever the disk held was there by then.
    started: Time,
    /// Microseconds on the driver's clock, or 0. Untouched zeros take no memory.
    slots: Vec<u64>,
}

/// The least time for which a row has not changed, in hundredths of a second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Age(u16);

impl ChangeTimes {
    pub fn new(started: Time) -> Self {
        Self { started, slots: vec![0; SLOTS] }
    }

    pub fn record(&mut self, key: &Key, now: Time) {
        self.slots[slot_of(key)] = now.as_micros();
    }

    pub fn of(&self, key: &Key) -> Time {
        Time::from_micros(self.slots[slot_of(key)]).max(self.started)
    }
}

/// Keyed, so that no client can aim at the slot of another's cart.
fn slot_of(key: &Key) -> usize {
    key.table_hash() as usize % SLOTS
}

impl Age {
    pub fn of(unchanged_for: Duration) -> Self {
        let micros = u64::try_from(unchanged_for.as_micros()).unwrap_or(u64::MAX);
        Self(u16::try_from(micros / MICROS_IN_A_CENTISECOND).unwrap_or(u16::MAX))
    }

    /// The latest that the row can have changed, if its age is heard of at `now`.
    pub fn before(self, now: Time) -> Time {
        Time::from_micros(now.as_micros().saturating_sub(u64::from(self.0) * MICROS_IN_A_CENTISECOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn an_age_never_makes_a_change_look_earlier_than_it_was() {
        let changed = Time::default() + millis(5);
        for (waited, error) in [(0, 0), (9, 9), (1234, 4), (655_350, 0), (1_000_000, 344_650)] {
            let now = changed + millis(waited);
            assert_eq!(Age::of(now - changed).before(now), changed + millis(error));
        }
    }
}
