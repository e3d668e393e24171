//! The time that a node is told.

use std::time::Duration;

use cartwheel_protocol::Time;
use nix::time::ClockId;

/// Unlike `Instant`, this keeps counting while the machine is suspended: an acknowledgement from
/// before the lid was closed must look as old as it is. For the same reason, read it after taking an
/// event and not before, or a pause in between would make the event look early.
pub fn now() -> Time {
    Time::default() + Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"))
}
