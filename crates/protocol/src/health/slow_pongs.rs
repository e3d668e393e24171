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
