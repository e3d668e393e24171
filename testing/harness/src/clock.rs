//! One clock for operations and faults, and waiting on it.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use cartwheel_checker::Time;

/// Nanoseconds since 1970, so that faults can be noted by other programs. It never steps.
pub fn now() -> Time {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (ORIGIN.0 + ORIGIN.1.elapsed()).as_nanos() as Time
}

/// Tries until it succeeds. Past the limit, its last error says what was still wrong.
pub fn wait_for<T>(what: &str, limit: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > limit => {
                return Err(error.context(format!("waited {limit:?} for {what}")));
            }
            Err(_) => {
                let pause = start.elapsed() / 10;
                std::thread::sleep(pause.clamp(Duration::from_millis(10), Duration::from_millis(500)));
            }
        }
    }
}
