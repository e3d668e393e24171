//! Whether a link loses so many datagrams that each is worth sending twice.
//!
//! A read needs two datagrams to arrive, so at half a percent of loss the slowest read in a hundred is
//! one that had to ask again, a round trip later. A second copy saves that, for a packet and no work.
//! A node goes by what it fails to receive from a data center, and supposes the way there is no better.

use std::time::Duration;

use tokio::time::Instant;

/// Loss is judged over this many datagrams, and the limits below are counts out of them.
const SAMPLE: u32 = 1000;
const DOUBLE_FROM: u32 = 5;
const DOUBLE_UNTIL: u32 = 2;
/// This much is more likely a link that is full, perhaps of our copies. It is left alone for a while.
const CONGESTED_FROM: u32 = 40;
const REST: Duration = Duration::from_secs(60);

/// First copies only.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Count {
    pub sent: u32,
    pub arrived: u32,
}

#[derive(Default, Clone)]
pub(crate) struct Loss {
    count: Count,
    resting_until: Option<Instant>,
    doubles: bool,
}

impl Loss {
    pub fn doubles(&self) -> bool {
        self.doubles
    }

    pub fn add(&mut self, now: Instant, more: Count) {
        self.count = Count {
            sent: self.count.sent + more.sent,
            arrived: self.count.arrived.saturating_add(more.arrived),
        };
        if self.count.sent < SAMPLE {
            return;
        }
        let Count { sent, arrived } = std::mem::take(&mut self.count);
        let lost = sent.saturating_sub(arrived) * SAMPLE / sent;
        if lost >= CONGESTED_FROM {
            self.resting_until = Some(now + REST);
        }
        let is_lossy = if self.doubles {
            lost > DOUBLE_UNTIL
        } else {
            lost >= DOUBLE_FROM
        };
        self.doubles = is_lossy && self.resting_until.is_none_or(|until| now >= until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lossy_link_that_is_not_full_gets_second_copies() {
        let (start, mut loss) = (Instant::now(), Loss::default());
        let seconds_and_losses = [
            (0, 1),
            (1, 4),
            (2, 10),
            (3, 4),
            (4, 1),
            (5, 10),
            (6, 90),
            (7, 10),
            (66, 10),
        ];
        let doubles = seconds_and_losses.map(|(second, lost)| {
            loss.add(
                start + Duration::from_secs(second),
                Count {
                    sent: SAMPLE,
                    arrived: SAMPLE - lost,
                },
            );
            loss.doubles()
        });
        assert_eq!(
            doubles,
            [false, false, true, true, false, true, false, false, true]
        );
    }
}
