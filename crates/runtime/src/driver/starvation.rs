//! How much of its time the node's thread runs, and how much it waits for a processor, as the kernel counts it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cartwheel_protocol::Time;

const WINDOW: Duration = Duration::from_millis(100);

pub(super) struct Starvation {
    statistics: File,
    window_began: Time,
    before: [Duration; 2],
}

impl Starvation {
    /// Of the calling thread. `None` if the kernel does not count that.
    pub fn watch(now: Time) -> Option<Self> {
        let statistics = File::open("/proc/thread-self/schedstat").ok()?;
        Some(Self {
            before: times(&statistics)?,
            window_began: now,
            statistics,
        })
    }

    /// If a window has ended, gives its length and how much of it the thread ran and waited.
    pub fn review(&mut self, now: Time) -> Option<(Duration, [Duration; 2])> {
        let window = Some(now - self.window_began).filter(|it| *it >= WINDOW)?;
        let in_all = times(&self.statistics)?;
        self.window_began = now;
        let before = std::mem::replace(&mut self.before, in_all);
        Some((
            window,
            [0, 1].map(|it| in_all[it].saturating_sub(before[it])),
        ))
    }
}

/// The file has the nanoseconds that the thread has run, those that it has waited, and how often it has run.
fn times(statistics: &File) -> Option<[Duration; 2]> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut figures = str::from_utf8(&text[..length]).ok()?.split(' ');
    let mut next = || Some(Duration::from_nanos(figures.next()?.parse().ok()?));
    Some([next()?, next()?])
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
            before: [Duration::ZERO; 2],
        };
        let ms = Duration::from_millis;
        let mut review = |at, text| {
            std::fs::write(file.path(), text).unwrap();
            starvation.review(Time::default() + ms(at))
        };
        assert_eq!(review(50, "1 40000000 2\n"), None);
        assert_eq!(
            review(120, "2000000 90000000 3\n"),
            Some((ms(120), [ms(2), ms(90)]))
        );
        assert_eq!(
            review(220, "3000000 95000000 4\n"),
            Some((ms(100), [ms(1), ms(5)]))
        );
    }
}
