//! One clock for operations and faults.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use cartwheel_checker::Time;

/// Nanoseconds since 1970, so that faults can be noted by other programs. It never steps.
pub fn now() -> Time {
    static ORIGIN: LazyLock<(Duration, Instant)> = LazyLock::new(|| {
        (
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            Instant::now(),
        )
    });
    (ORIGIN.0 + ORIGIN.1.elapsed()).as_nanos() as Time
}
