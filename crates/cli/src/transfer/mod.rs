//! `cartwheel import` and `cartwheel export`: the way in and the way out.
//!
//! Both are built on one step: read a key from the cluster, and compare it with a [`record::Record`]. An import writes
//! the record only if the two differ. So running it again resumes it, and a pass that writes nothing has verified it.

mod answer;
mod clock;
mod cluster;
mod export;
mod from_disks;
mod from_file;
mod from_redis;
mod import;
mod record;
mod record_file;
mod redis_connection;
mod redis_keys;
mod redis_memory;
mod redis_source;
mod replacement;
mod revision;

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};

pub use self::export::Export;
pub use self::import::Import;

/// How often progress is printed when standard error is not a terminal.
const LINE_EVERY: Duration = Duration::from_secs(5);
const BAR_STEPS: u64 = 1000;

/// The progress of one pass over the keys: a bar on a terminal, and otherwise a line now and then.
struct Gauge {
    bar: ProgressBar,
    last_line: Instant,
}

impl Gauge {
    fn new(activity: &'static str) -> Result<Self> {
        let look =
            ProgressStyle::with_template("{prefix} {bar:30.green/dim} {percent:>3}%  {wide_msg}")?;
        let bar = ProgressBar::new(BAR_STEPS)
            .with_style(look.progress_chars("━━─"))
            .with_prefix(activity);
        if bar.is_hidden() {
            eprintln!("{activity}");
        }
        Ok(Self {
            bar,
            last_line: Instant::now(),
        })
    }

    /// `fraction` is from 0 to 1.
    fn show(&mut self, fraction: f64, message: String) {
        if self.bar.is_hidden() && self.last_line.elapsed() >= LINE_EVERY {
            eprintln!(
                "{} {:.0}%: {message}",
                self.bar.prefix(),
                fraction.min(1.0) * 100.0
            );
            self.last_line = Instant::now();
        }
        self.bar.set_position((fraction * BAR_STEPS as f64) as u64);
        self.bar.set_message(message);
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Does some work for each item, on up to so many threads. The outcomes are in the order of the items.
fn in_parallel<T: Sync, U: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let mut outcomes: Vec<Option<Result<U>>> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(items.iter().zip(&mut outcomes));
    let take_next = || queue.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..threads.min(items.len()) {
            scope.spawn(|| {
                while let Some((item, outcome)) = take_next() {
                    if outcome.insert(work(item)).is_err() {
                        while take_next().is_some() {}
                    }
                }
            });
        }
    });
    // Items are left undone only after an error, which comes before them.
    outcomes.into_iter().flatten().collect()
}
