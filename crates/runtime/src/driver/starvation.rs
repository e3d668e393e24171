//! How much of its time the node's thread waits for a processor, as the kernel counts it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cartwheel_protocol::Time;

const WINDOW: Duration = Duration::from_millis(100);

pub(super) struct Starvation {
    statistics: File,
    window_began: Time,
    waited_before: Duration,
}

impl Starvation {
    /// Of the calling thread. `None` if the kernel does not count that.
    pub fn watch(now: Time) -> Option<Self> {
        let statistics = File::open("/proc/thread-self/schedstat").ok()?;
        Some(Self {
            waited_before: waited(&statistics)?,
            window_began: now,
            statistics,
        })
    }

    /// If a window has ended, gives its length and how much of it the thread waited.
    pub fn review(&mut self, now: Time) -> Option<(Duration, Duration)> {
        let window = Some(now - self.window_began).filter(|it| *it >= WINDOW)?;
        let in_all = waited(&self.statistics)?;
        self.window_began = now;
        let before = std::mem::replace(&mut self.waited_before, in_all);
        Some((window, in_all.saturating_sub(before)))
    }
}

/// The file has the nanoseconds that the thread has run, those that it has waited, and how often it has run.
fn waited(statistics: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?;
    Some(Duration::from_nanos(nanos.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_window_has_only_the_wait_that_came_in_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut starvation = Starvation {
            statistics: file.reopen().unwrap(),
            window_began: Time::default(),
            waited_before: Duration::ZERO,
        };
        let ms = Duration::from_millis;
        let mut review = |at, text| {
            std::fs::write(file.path(), text).unwrap();
            starvation.review(Time::default() + ms(at))
        };
        assert_eq!(review(50, "1 40000000 2\n"), None);
        assert_eq!(review(120, "2 90000000 3\n"), Some((ms(120), ms(90))));
        assert_eq!(review(220, "3 95000000 4\n"), Some((ms(100), ms(5))));
    }
}
