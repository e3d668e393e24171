//! How long a backlog has left, going by how fast it has been falling.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::api::{Work, WorkKind};

const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Forecast {
    /// Since it began to fall. The overview is gathered at most twice a second, which bounds their number.
    readings: VecDeque<(Instant, u64)>,
    peak: u64,
}

impl Forecast {
    pub fn update(&mut self, now: Instant, kind: WorkKind, left: u64) -> Work {
        self.readings
            .retain(|(at, then)| now - *at <= MEMORY && *then > 0);
        self.peak = if self.readings.is_empty() {
            left
        } else {
            self.peak.max(left)
        };
        if left == 0
            || self
                .readings
                .front()
                .is_some_and(|(_, first)| left >= *first)
        {
            self.readings.clear();
        }
        self.readings.push_back((now, left));
        let (since, first) = self.readings[0];
        let seconds_left = (first > left).then(|| {
            ((now - since).as_secs_f64() * left as f64 / (first - left) as f64).ceil() as u64
        });
        Work {
            kind,
            left,
            peak: self.peak,
            seconds_left,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_counts_from_when_the_backlog_began_to_fall() {
        let (mut forecast, start) = (Forecast::default(), Instant::now());
        let mut at = |second, left| {
            let work = forecast.update(start + Duration::from_secs(second), WorkKind::Hints, left);
            (work.peak, work.seconds_left)
        };
        assert_eq!(at(0, 500), (500, None));
        assert_eq!(at(2, 1000), (1000, None));
        assert_eq!(at(9, 1000), (1000, None));
        assert_eq!(at(10, 900), (1000, Some(9)));
        assert_eq!(at(14, 500), (1000, Some(5)));
        assert_eq!(at(20, 0), (1000, None));
        assert_eq!(at(22, 40), (40, None));
        assert_eq!(
            at(99, 30),
            (30, None),
            "nobody was looking, so the old readings say nothing"
        );
    }
}
