//! The time that a node is told.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use cartwheel_protocol::{Node, Time, Timestamp};
use nix::time::ClockId;

/// A smaller step of the wall clock is an ordinary correction.
const LEAST_STEP: Duration = Duration::from_secs(1);

/// Microseconds that have passed by the wall clock, and that the machine did not count.
static UNCOUNTED: AtomicU64 = AtomicU64::new(0);

/// Unlike `Instant`, this keeps counting while the machine is suspended: an acknowledgement from
/// before the lid was closed must look as old as it is. For the same reason, read it after taking an
/// event and not before, or a pause in between would make the event look early.
pub fn now() -> Time {
    Time::from_micros(UNCOUNTED.load(Relaxed))
        + Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"))
}

/// The wall clock, which chooses among concurrent values, and dates credentials and their revocation.
pub fn timestamp() -> Timestamp {
    Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// Watches for the wall clock to jump ahead of [`now`].
///
/// A virtual machine that is resumed or reverted may count no time at all, and learn of it only when its wall
/// clock is set. The jump is added to [`now`], where it looks like any pause. So a wrong wall clock can cost a
/// node a check with its peers, and decides nothing.
pub(crate) struct WallWatch {
    last: Reading,
}

/// Both clocks at one moment.
#[derive(Clone, Copy)]
struct Reading {
    wall: Duration,
    machine: Time,
}

impl Reading {
    fn now() -> Self {
        Self {
            wall: UNIX_EPOCH.elapsed().unwrap_or_default(),
            machine: now(),
        }
    }

    fn step_since(self, last: Self) -> Option<Duration> {
        let step = self
            .wall
            .saturating_sub(last.wall)
            .saturating_sub(self.machine - last.machine);
        (step >= LEAST_STEP).then_some(step)
    }
}

impl WallWatch {
    pub fn new() -> Self {
        Self {
            last: Reading::now(),
        }
    }

    /// Reads both clocks, and tells the node. Adds any jump since the last call to [`now`], and returns it.
    pub fn follow(&mut self, node: &mut Node) -> Option<Duration> {
        let reading = Reading::now();
        // Told of a jump only once that is counted, the node would see just a pause, and go on taking its wall clock for checked.
        node.set_wall_clock(reading.machine, reading.wall);
        let step = reading.step_since(std::mem::replace(&mut self.last, reading))?;
        UNCOUNTED.fetch_add(step.as_micros() as u64, Relaxed);
        self.last.machine += step;
        node.set_wall_clock(self.last.machine, self.last.wall);
        Some(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jump_ahead_that_the_machine_did_not_count_is_a_step() {
        let at = |wall, machine| Reading {
            wall: Duration::from_secs(wall),
            machine: Time::default() + Duration::from_secs(machine),
        };
        let steps =
            [at(1060, 60), at(500, 0), at(1060, 0)].map(|reading| reading.step_since(at(1000, 0)));
        assert_eq!(steps, [None, None, Some(Duration::from_secs(60))]);
    }
}
