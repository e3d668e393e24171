//! How long a peer has lately taken to get a write onto its disk.
//!
//! A node with a hung disk answers pings, so being heard from does not show that it can write. This keeps writes away
//! from fallbacks that are as slow as the owners, so that overload, which makes everyone slow, calls in nobody.

use std::time::Duration;

use crate::Time;
use crate::timing::health::{ONE_FSYNC, WRITE_DELAY_MEMORY};
use crate::timing::write::STORING;

/// The latest news of a node's writing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteDelay {
    Took(Duration),
    /// A request has been unanswered for this long.
    AtLeast(Duration),
    /// It has no working disk, or has left.
    Unable,
}

impl WriteDelay {
    pub fn duration(self) -> Duration {
        match self {
            Self::Took(duration) | Self::AtLeast(duration) => duration,
            Self::Unable => Duration::MAX,
        }
    }

    pub fn is_prompt(self) -> bool {
        self.duration() < STORING.short_deadline
    }
}

/// What this node knows of one peer's disk.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct DiskHealth {
    delay: Option<WriteDelay>,
    learnt: Time,
    /// When the request that the peer last answered was sent.
    answered_to: Time,
}

impl DiskHealth {
    /// Nothing, if the peer has not been asked to write lately.
    pub fn delay(&self) -> Option<WriteDelay> {
        self.delay
    }

    pub fn answered_to(&self) -> Time {
        self.answered_to
    }

    /// The peer has confirmed a write or a probe that was sent at `sent`.
    pub fn confirmed(&mut self, sent: Time, now: Time) {
        // One fsync releases a write's acknowledgement and those of its resends, which only seem to have been quick.
        if matches!(self.delay, Some(WriteDelay::Took(took)) if took > now - sent)
            && now - self.learnt < ONE_FSYNC
        {
            self.answered_to = self.answered_to.max(sent);
            return;
        }
        *self = Self {
            delay: Some(WriteDelay::Took(now - sent)),
            learnt: now,
            answered_to: sent,
        };
    }

    /// The peer has said that it cannot write, in answer to a request that was sent at `sent`.
    pub fn found_unable(&mut self, sent: Time, now: Time) {
        if self.answered_to <= sent {
            *self = Self {
                delay: Some(WriteDelay::Unable),
                learnt: now,
                answered_to: sent,
            };
        }
    }

    /// Over a slow link, older news than that may be of a disk that has been mended since.
    pub fn is_unable_since(&self, since: Time) -> bool {
        self.delay == Some(WriteDelay::Unable) && self.answered_to >= since
    }

    /// A request sent at `sent` is still unanswered. That is no news if the peer has answered a later one, since
    /// this one was then lost, or if it is known to take longer.
    pub fn found_overdue(&mut self, sent: Time, now: Time) {
        if self.answered_to <= sent {
            self.learnt = now;
            // A slow disk's next fsync is as often as not a little slower than its last. To forget its time for that
            // would have every waiting write sent again at once, just before their answers come.
            let is_news = |delay: WriteDelay| match delay {
                WriteDelay::Took(took) if !delay.is_prompt() => took + took / 4 < now - sent,
                _ => delay.duration() < now - sent,
            };
            if self.delay.is_none_or(is_news) {
                self.delay = Some(WriteDelay::AtLeast(now - sent));
            }
        }
    }

    /// If nothing is known of the disk, takes it for slow until it shows otherwise. One write is enough to find out.
    pub fn presume_slow(&mut self, now: Time) {
        if self.delay.is_none() {
            self.delay = Some(WriteDelay::AtLeast(STORING.short_deadline));
            self.learnt = now;
        }
    }

    pub(super) fn forget_if_old(&mut self, now: Time) {
        if now - self.learnt >= WRITE_DELAY_MEMORY {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn an_unanswered_request_counts_against_a_node_only_if_it_was_not_lost() {
        let at = |ms| Time::default() + millis(ms);
        let mut disk = DiskHealth::default();
        disk.confirmed(at(100), at(110));
        disk.found_overdue(at(50), at(500));
        assert_eq!(disk.delay(), Some(WriteDelay::Took(millis(10))));
        disk.found_overdue(at(200), at(900));
        disk.found_overdue(at(700), at(901));
        assert_eq!(disk.delay(), Some(WriteDelay::AtLeast(millis(700))));
        disk.forget_if_old(at(901) + WRITE_DELAY_MEMORY);
        assert_eq!(disk.delay(), None);
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic = "a resend would wait for seconds"]
        fn a_late_reply_does_not_make_a_node_slow_that_has_promptly_answered_a_later_request() {
            let at = |ms| Time::default() + millis(ms);
            let mut disk = DiskHealth::default();
            disk.confirmed(at(4000), at(4005));
            disk.confirmed(at(100), at(4050));
            let is_prompt = disk.delay().is_some_and(WriteDelay::is_prompt);
            assert!(is_prompt, "a resend would wait for seconds");
        }
    }

    #[test]
    fn a_slow_disk_that_is_a_little_slower_than_before_keeps_its_time() {
        let at = |ms| Time::default() + millis(ms);
        let mut disk = DiskHealth::default();
        disk.confirmed(at(0), at(1000));
        disk.found_overdue(at(1000), at(2100));
        assert_eq!(disk.delay(), Some(WriteDelay::Took(millis(1000))));
        disk.found_overdue(at(1000), at(2300));
        assert_eq!(disk.delay(), Some(WriteDelay::AtLeast(millis(1300))));
    }
}
