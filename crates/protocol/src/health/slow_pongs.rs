//! Noticing that links have turned so slow that they pass for cuts.
//!
//! The channel times a link only when it uses it, and believes the shortest of several round trips. A holder would so pass over
//! members that are in its reach, and a read over holders, until each link had been crossed several times. Gossip's pongs tell
//! after one round trip. One from a single peer says only that its link is long. Those of two say that any may be.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_channel::SILENT;
use cartwheel_ring::NodeId;

use crate::Time;
use crate::timing::health::{LONGEST_PRESUMED_ROUND_TRIP, PONGS_OF_A_PAUSE};

/// The peers whose last pong took so long that the channel would have called it silence. There is at most one entry for each member.
#[derive(Default)]
pub(crate) struct SlowPongs(BTreeMap<NodeId, Pong>);

struct Pong {
    asked: Time,
    came: Time,
    is_reported: bool,
}

/// Links are to be taken for this long, unless they have answered something that was sent `since`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slowdown {
    pub round_trip: Duration,
    pub since: Time,
    /// `None` for every member's.
    pub only: Option<NodeId>,
}

impl SlowPongs {
    pub fn note(&mut self, from: NodeId, asked: Time, now: Time, passes_for_silence: bool) {
        if passes_for_silence {
            self.0.entry(from).or_insert(Pong {
                asked,
                came: now,
                is_reported: false,
            });
        } else if now - asked < SILENT {
            self.0.remove(&from);
        }
    }

    /// Call at each beat. A peer that was only paused answers all its pings together, and the last promptly. So a pong counts only
    /// after a moment, and if its peer is still `far`.
    pub fn take(&mut self, now: Time, is_far: impl Fn(NodeId, Time) -> bool) -> Option<Slowdown> {
        (self.0).retain(|node, it| now - it.came < it.came - it.asked && is_far(*node, it.came));
        let is_settled = |it: &Pong| now - it.came >= PONGS_OF_A_PAUSE;
        let has_company = self.0.values().filter(|it| is_settled(it)).nth(1).is_some();
        let mut news = (self.0.iter_mut()).filter(|(_, it)| is_settled(it) && !it.is_reported);
        let (node, pong) = news.next()?;
        pong.is_reported = true;
        Some(Slowdown {
            round_trip: (pong.came - pong.asked).min(LONGEST_PRESUMED_ROUND_TRIP),
            since: pong.asked,
            only: (!has_company).then_some(*node),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    fn at(time: u64) -> Time {
        Time::default() + millis(time)
    }

    #[test]
    fn one_slow_pong_speaks_for_its_link_and_a_second_for_all() {
        let mut pongs = SlowPongs::default();
        let mut hear = |node, asked| {
            pongs.note(NodeId(node), at(asked), at(asked + 4000), true);
            let slowdown = pongs.take(at(asked + 4100), |_, _| true).unwrap();
            (slowdown.round_trip, slowdown.only)
        };
        assert_eq!(hear(1, 0), (millis(4000), Some(NodeId(1))));
        assert_eq!(hear(2, 300), (millis(4000), None));
        assert_eq!(hear(3, 60_000), (millis(4000), Some(NodeId(3))));
    }

    #[test]
    fn a_peer_that_was_paused_is_not_taken_for_far() {
        let mut pongs = SlowPongs::default();
        pongs.note(NodeId(1), at(0), at(4000), true);
        assert_eq!(pongs.take(at(4000), |_, _| true), None);
        pongs.note(NodeId(1), at(3700), at(4001), false);
        assert_eq!(pongs.take(at(4200), |_, _| true), None);
    }
}
