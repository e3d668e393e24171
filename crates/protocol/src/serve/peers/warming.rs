//! Letting the links of a healed cut **warm up** before requests count on them.
//!
//! A busy link comes back with its credit spent on what the cut lost, and its other end finds out a round trip later. A read that
//! turned to it at once would wait several round trips. So peers are taken for silent a little longer, while the channel replays
//! those losses, and then all come back together. That is no different from a heal that is noticed later, and fits into the two
//! seconds that a heal may take to be known. A large or strained cluster has no such time to spare.
//!
//! While [receipts](crate::serve::Levelling) are being moved ahead of their readers, it goes on a little longer.
//!
//! A read that began in the warm-up ends as it began. If it turned to those peers too, it would take up to three round trips.

use std::time::Duration;

use cartwheel_channel::Verdict;
use cartwheel_ring::NodeId;

use super::{Peers, Standing};
use crate::Time;
use crate::time::millis;
use crate::timing::serve::REJOIN;

/// Enough for a handshake, a probe each way and the replay, over the longest link that gets it.
const WARM_UP: Duration = millis(250);
/// Finding a heal may take the first of its two seconds.
const LONGEST_WARM_UP: Duration = millis(750);
const LONGEST_LINK: Duration = millis(50);
/// With less than this unacknowledged, few requests would wait.
const BUSY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Warming {
    began: Time,
    until: Option<Time>,
    /// Those that have answered, and have yet to be judged.
    back: Vec<NodeId>,
}

impl Peers {
    /// A silent peer has answered. Says whether it is to stay silent for now.
    pub(super) fn must_warm_up(&mut self, node: NodeId) -> bool {
        if self.round_trip(node) > LONGEST_LINK || self.is_large() || self.is_strained() {
            return false;
        }
        let is_busy = self.channel.gauges().outbound_bytes >= BUSY_BYTES;
        let is_first = (self.warming.until).is_none_or(|until| self.now - until >= REJOIN);
        // One peer that has been slow or paused has lost nothing.
        if is_busy && is_first && self.silent.len() > 1 {
            (self.warming.began, self.warming.until) = (self.now, Some(self.now + WARM_UP));
            self.silent.iter().for_each(|it| self.channel.hail(*it));
        }
        let must = self.warming.until > Some(self.now);
        if must && !self.warming.back.contains(&node) {
            self.warming.back.push(node);
            // Or its replies to what the cut lost would show it stuck, and writes would stay short.
            let now = self.now;
            self.record(node).debts.excuse(now);
        }
        must
    }

    /// When the warm-up began, if one is under way, and the peers that have come back in it.
    pub fn warming_up(&self) -> Option<(Time, &[NodeId])> {
        (self.warming.until > Some(self.now)).then(|| (self.warming.began, &self.warming.back[..]))
    }

    /// Has any warm-up that is under way last for another round trip.
    pub fn prolong_warm_up(&mut self) {
        if let Some((began, _)) = self.warming_up() {
            let until = (self.now + LONGEST_LINK).min(began + LONGEST_WARM_UP);
            self.warming.until = self.warming.until.max(Some(until));
        }
    }

    /// Whether it was silent at that time only to warm up, or came back within a moment.
    pub fn was_warming_up(&self, node: NodeId, at: Time) -> bool {
        self.warming.until.is_some_and(|until| {
            let is_within = |ended: Time| at < ended && until <= ended && ended < until + WARM_UP;
            at >= self.warming.began && self.silence_ended(node).is_some_and(is_within)
        })
    }

    pub(super) fn end_warm_up(&mut self) {
        if self.warming.until <= Some(self.now) {
            while let Some(node) = self.warming.back.pop() {
                match self.channel.verdict(node) {
                    Verdict::Prompt => self.judge(node, Standing::Prompt),
                    Verdict::Late => self.judge(node, Standing::Late),
                    Verdict::Silent => {}
                }
            }
        }
    }
}
