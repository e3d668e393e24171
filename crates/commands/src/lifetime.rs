//! Deadlines as clients give them and are shown them.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_expiry::{Clocks, Deadline};
use serde::{Deserialize, Serialize};

/// A deadline that a client has asked for, in milliseconds.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum When {
    In(i64),
    /// Since 1970.
    At(i64),
}

impl When {
    /// The year 1973 in milliseconds, and 5138 in seconds. So a time before it was probably meant as seconds.
    pub const EARLIEST_MEANT: u64 = 100_000_000_000;
}

/// The time of one request.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// From the read that it made. `None` if that reached no clock but this node's.
    pub clocks: Option<Clocks>,
    pub own: Timestamp,
}

impl Now {
    /// Milliseconds since 1970. It is only ever shown, or compared with what was shown.
    pub fn millis(self) -> i64 {
        millis_of(self.clocks.map_or(self.own, |clocks| clocks.latest))
    }

    /// `None` if that time has certainly come, so that the key is to be deleted at once.
    pub fn deadline(self, when: When) -> Option<Deadline> {
        match when {
            When::In(millis @ 1..) => Some(Deadline::after(
                Duration::from_millis(millis.unsigned_abs()),
                self.clocks,
            )),
            When::At(millis @ 1..) => {
                let time = Timestamp(millis.unsigned_abs());
                self.clocks
                    .is_none_or(|clocks| clocks.earliest < time)
                    .then_some(Deadline::At(time))
            }
            _ => None,
        }
    }

    pub fn time_of(self, when: When) -> i64 {
        match when {
            When::In(millis) => self.millis().saturating_add(millis),
            When::At(millis) => millis,
        }
    }

    /// When a cart with this deadline expires, in milliseconds since 1970.
    pub fn expiry_of(self, deadline: Option<Deadline>) -> Option<i64> {
        match deadline? {
            Deadline::At(time) => Some(millis_of(time)),
            Deadline::After(lifetime) => {
                Some(self.time_of(When::In(lifetime.as_millis().try_into().ok()?)))
            }
            Deadline::Never => None,
        }
    }
}

fn millis_of(time: Timestamp) -> i64 {
    time.0.try_into().unwrap_or(i64::MAX)
}

/// How a command gives or shows a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// Milliseconds in one unit.
    pub unit: i64,
    /// Since 1970, and not from now.
    pub is_absolute: bool,
}

/// `NX`, `XX`, `GT` and `LT`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    pub has_none: bool,
    pub has_one: bool,
    pub is_later: bool,
    pub is_earlier: bool,
}

impl Conditions {
    /// Whether the command would move a deadline that is sooner.
    pub fn may_lengthen(self) -> bool {
        !self.has_none && !self.is_earlier
    }

    /// `old` is `None` for a key that never expires.
    pub fn allow(self, old: Option<i64>, new: i64) -> bool {
        match old {
            None => !self.has_one && !self.is_later,
            Some(old) => {
                !self.has_none && (!self.is_later || new > old) && (!self.is_earlier || new < old)
            }
        }
    }
}
