//! What the front doors ask of a node beside clients' requests.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::NodeId;

use super::Node;
use crate::membership::ping;
use crate::{FeedLog, Time};

impl Node {
    /// Pings a member, unless it owes an answer already.
    pub fn hail(&mut self, now: Time, member: NodeId) {
        self.begin(now);
        if !self.local.detector.is_awaited(member) {
            ping(&mut self.local, member);
        }
        self.finish();
    }

    /// For how long a member has owed one.
    pub fn silence_of(&self, member: NodeId) -> Duration {
        self.local.detector.silence(member, self.local.now)
    }

    pub fn feed(&self) -> &FeedLog {
        &self.local.store.feed
    }

    /// Tells the feed's log whether this node is still moving in. Call it now and then.
    pub fn review_feed(&mut self) -> &FeedLog {
        let all = self.layout().all_partitions();
        let mut states = all.map(|it| self.local.partitions.of(it));
        self.local.store.feed.has_moved_in = states.all(|it| !it.is_owner || it.has_moved_in());
        self.feed()
    }

    /// Begins or ends keeping changes in memory, in case the feed turns out to have a reader.
    pub fn hold_feed(&mut self, holds: bool) {
        self.local.store.feed.hold(holds);
    }

    /// Has the feed's log kept on disk, from this place on.
    pub fn keep_feed_from(&mut self, place: u64, wanted_until: Timestamp) {
        self.local.store.keep_feed_from(place, wanted_until);
    }

    pub fn end_feed(&mut self) {
        if self.feed().is_recording() {
            self.local.store.end_feed();
        }
    }
}
