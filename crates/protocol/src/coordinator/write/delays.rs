//! How long each node has lately taken to get a write onto its disk, as this coordinator sees it.
//!
//! The failure detector knows who answers pings, and a node with a hung disk does. This is what all the writes
//! of a coordinator know together about who can *write*. It keeps them away from fallbacks that are as slow as
//! the owners, so that overload, which makes everyone slow, calls in nobody.

use std::cmp::Reverse;
use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::message::{ReplicaRequest, Size, Stamp};
use crate::timing::write::{DELAY_MEMORY, PROBE_ALL_INTERVAL, RANKING_LIFE, STORING};
use crate::{Map, Time, Traffic};

/// So many proven nodes are enough for any one write to choose from.
const RANKED: usize = 24;

/// The latest news of a node's writing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Delay {
    Took(Duration),
    /// A request has been unanswered for this long.
    AtLeast(Duration),
    /// It has no working disk, or has left.
    Unable,
}

impl Delay {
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

struct Record {
    delay: Delay,
    learnt: Time,
    /// When the request that it last answered was sent.
    answered_to: Time,
}

/// At most one record for each member.
#[derive(Default)]
pub(super) struct Delays {
    records: Map<NodeId, Record>,
    ranking: Vec<(NodeId, Duration)>,
    next_ranking: Time,
    next_probe: Time,
    next_sweep: Time,
}

impl Delays {
    /// Nothing, if the node has not been asked lately.
    pub fn of(&self, node: NodeId) -> Option<Delay> {
        self.records.get(&node).map(|record| record.delay)
    }

    pub fn answered(&mut self, node: NodeId, stamp: Stamp, now: Time) {
        // A large message's delay says more about the message than about the node.
        if stamp.size != Size::Large {
            let delay = Delay::Took(now - stamp.sent);
            self.records.insert(node, Record { delay, learnt: now, answered_to: stamp.sent });
        }
    }

    /// The node has said that it cannot write, in answer to a request that was sent at `sent`, or later.
    pub fn found_unable(&mut self, node: NodeId, sent: Time, now: Time) {
        let answered_to = self.records.get(&node).map_or(sent, |record| record.answered_to);
        if answered_to <= sent {
            self.records.insert(node, Record { delay: Delay::Unable, learnt: now, answered_to: sent });
        }
    }

    /// Over a slow link, older news than that may be of a disk that has been mended since.
    pub fn is_unable_since(&self, node: NodeId, since: Time) -> bool {
        self.records
            .get(&node)
            .is_some_and(|record| record.delay == Delay::Unable && record.answered_to >= since)
    }

    /// A request sent at `sent` is still unanswered. That is no news if the node has answered a later one, since
    /// this one was then lost, or if it is known to take longer.
    pub fn found_overdue(&mut self, node: NodeId, sent: Time, now: Time) {
        let (delay, learnt) = (Delay::AtLeast(now - sent), now);
        let record =
            self.records.entry(node).or_insert(Record { delay, learnt, answered_to: Time::default() });
        if record.answered_to <= sent {
            record.learnt = now;
            if record.delay.duration() < delay.duration() {
                record.delay = delay;
            }
        }
    }

    /// The nodes that have shown that they can write, with their delays. The prompt ones come first, and of those
    /// the most recently tried, since the others may have stopped since.
    pub fn proven(&mut self, local: &Local) -> &[(NodeId, Duration)] {
        if local.now >= self.next_ranking {
            self.next_ranking = local.now + RANKING_LIFE;
            let is_proven = |(node, record): &(&NodeId, &Record)| {
                matches!(record.delay, Delay::Took(_))
                    && local.view.is_present(**node)
                    && local.liveness.is_reachable(**node, local.now)
            };
            let mut proven: Vec<_> = self.records.iter().filter(is_proven).collect();
            proven.sort_unstable_by_key(|(node, Record { delay, answered_to, .. })| {
                (Reverse(delay.is_prompt().then_some(*answered_to)), delay.duration(), **node)
            });
            self.ranking =
                proven.iter().take(RANKED).map(|(node, it)| (**node, it.delay.duration())).collect();
        }
        &self.ranking
    }

    /// Asks every member to show that it can write, unless that was just done. So even the last two healthy nodes
    /// of six hundred find each other in one round trip, and all the writes under way share the search.
    pub fn probe_all(&mut self, local: &mut Local) {
        if local.now >= self.next_probe {
            self.next_probe = local.now + PROBE_ALL_INTERVAL;
            local.counters.call_outs += 1;
            let stamp = Stamp { sent: local.now, size: Size::Small };
            for node in local.view.present().to_vec() {
                local.ask(node, Traffic::Gossip, ReplicaRequest::Probe { stamp, extra_batch: false });
            }
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        if now >= self.next_sweep {
            self.next_sweep = now + DELAY_MEMORY / 16;
            self.records.retain(|_, record| now - record.learnt < DELAY_MEMORY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn an_unanswered_request_counts_against_a_node_only_if_it_was_not_lost() {
        let (node, at) = (NodeId::of("west-1"), |ms| Time::default() + millis(ms));
        let mut delays = Delays::default();
        delays.answered(node, Stamp { sent: at(100), size: Size::Small }, at(110));
        delays.found_overdue(node, at(50), at(500));
        assert_eq!(delays.of(node), Some(Delay::Took(millis(10))));
        delays.found_overdue(node, at(200), at(900));
        delays.found_overdue(node, at(700), at(901));
        assert_eq!(delays.of(node), Some(Delay::AtLeast(millis(700))));
        delays.forget_old(at(901) + DELAY_MEMORY);
        assert_eq!(delays.of(node), None);
    }
}
