//! Exponential backoff.

use std::time::Duration;

/// Pauses that double with each attempt, up to a limit.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Backoff {
    pub first: Duration,
    pub doublings: u32,
}

impl Backoff {
    /// The pause when so many have gone before it.
    pub fn pause(self, earlier: u32) -> Duration {
        self.first * (1 << earlier.min(self.doublings))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn pauses_double_up_to_the_limit() {
        let backoff = Backoff {
            first: millis(100),
            doublings: 2,
        };
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|earlier| backoff.pause(earlier)),
            [100, 200, 400, 400, 400].map(millis)
        );
    }
}
