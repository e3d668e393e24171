//! What the front doors ask of a node beside clients' requests.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::Node;
use crate::Time;
use crate::membership::ping;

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
}
