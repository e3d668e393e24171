//! Deadlines as clients give them and are shown them, whichever door they came in by.

use std::time::Duration;

use cartwheel_protocol::{Clocks, Deadline, Timestamp};
use cartwheel_runtime::clock;

/// A deadline that a client has asked for, in milliseconds.
#[derive(Debug, Clone, Copy)]
pub enum When {
    In(i64),
    /// Since 1970.
    At(i64),
}

/// The time of one request, from the read that it made. `None` if that read reached no clock but this node's.
#[derive(Debug, Clone, Copy)]
pub struct Now(pub Option<Clocks>);

impl Now {
    /// Milliseconds since 1970. It is only ever shown, or compared with what was shown.
    pub fn millis(self) -> i64 {
        millis_of(self.0.map_or_else(clock::timestamp, |clocks| clocks.latest))
    }

    /// `None` if that time has certainly come, so that the key is to be deleted at once.
    pub fn deadline(self, when: When) -> Option<Deadline> {
        match when {
            When::In(millis @ 1..) => Some(Deadline::after(
                Duration::from_millis(millis.unsigned_abs()),
                self.0,
            )),
            When::At(millis @ 1..) => {
                let time = Timestamp(millis.unsigned_abs());
                self.0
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
