//! Polls for something that must happen in the end.

use std::time::{Duration, Instant};

use anyhow::Result;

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
