//! The time that a node is told.

use std::time::{Duration, SystemTime};

use cartwheel_protocol::{Time, Timestamp};
use nix::time::ClockId;

/// Unlike `Instant`, this keeps counting while the machine is suspended: an acknowledgement from
/// before the lid was closed must look as old as it is. For the same reason, read it after taking an
/// event and not before, or a pause in between would make the event look early.
pub fn now() -> Time {
    Time::default() + Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"))
}

/// The wall clock, which only ever chooses among concurrent values.
pub fn timestamp() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
