//! Polls for something that must happen in the end.

use std::time::{Duration, Instant};

use anyhow::Result;

/// Tries until it succeeds. Past the limit, its last error says what was still wrong.
pub fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > limit => {
                return Err(error.context(format!("waited {limit:?} for {what}")));
            }
            Err(_) => {
                let pause = start.elapsed() / 10;
                std::thread::sleep(
                    pause.clamp(Duration::from_millis(10), Duration::from_millis(500)),
                );
            }
        }
    }
}

/// Waits until `check` has succeeded once for each item. It checks many at a time, so it suits hundreds of nodes.
pub fn wait_for_each<T: Sync>(
    what: &str,
    limit: Duration,
    items: &[T],
    check: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    const THREADS: usize = 32;
    let start = Instant::now();
    let wait_for_group = |group: &[T]| {
        group.iter().try_for_each(|item| {
            wait_for(what, limit.saturating_sub(start.elapsed()), || check(item))
        })
    };
    std::thread::scope(|scope| {
        let groups = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = groups
            .map(|group| scope.spawn(|| wait_for_group(group)))
            .collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a check panicked"))
    })
}
