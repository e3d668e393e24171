//! What the front doors ask of a node beside clients' requests.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Key, NodeId, Phase};

use super::Node;
use crate::membership::ping;
use crate::{Fate, FeedLog, Ports, Time};

/// So many members of a data center are enough to find all of it silent.
const HAILED_IN_EACH: usize = 6;
/// About so many partitions stand for all.
const SAMPLED: usize = 256;

impl Node {
    /// Whether at least half of the keys have R owners in reach. With fewer, its clients are better off in another data center.
    ///
    /// It hails a few members of each, so that a node with no clients finds a cut, and its end, by the next calls.
    pub fn can_read_most_keys(&mut self, now: Time) -> bool {
        let mut by_dc = BTreeMap::<_, Vec<_>>::new();
        for &member in self
            .local
            .view
            .present()
            .iter()
            .filter(|it| **it != self.id())
        {
            by_dc
                .entry(self.local.view.dc_of(member))
                .or_default()
                .push(member);
        }
        for members in by_dc.values_mut() {
            let first = self.id().0 as usize % members.len();
            members.rotate_left(first);
            let spread = members
                .iter()
                .step_by((members.len() / HAILED_IN_EACH).max(1));
            spread
                .take(HAILED_IN_EACH)
                .for_each(|it| self.hail(now, *it));
        }
        let local = &self.local;
        let answers = |owner: &&NodeId| match **owner == local.me {
            true => local.store.is_open(),
            false => local.is_reachable(**owner) && !local.peers.lacks_disk(**owner),
        };
        let step = self.layout().all_partitions().count().div_ceil(SAMPLED);
        let (mut readable, mut sampled) = (0, 0);
        for partition in self.layout().all_partitions().step_by(step) {
            let in_reach = self.ring().owners(partition).iter().filter(answers).count();
            readable += usize::from(in_reach >= local.settings.r);
            sampled += 1;
        }
        self.is_founded() && 2 * readable >= sampled && !local.has_lost_most(&[])
    }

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

    /// Has this node's neighbours told whether it lets clients in.
    pub fn set_ports(&mut self, now: Time, ports: Ports) {
        self.begin(now);
        self.gossip.closed_ports.set_own(&mut self.local, ports);
        self.finish();
    }

    /// Whether a node that could answer clients had better let them in now. Ask every few milliseconds, until it says yes.
    pub fn may_open_ports(&mut self, now: Time) -> bool {
        self.begin(now);
        let may_open = (self.gossip.closed_ports).may_open(&mut self.local);
        self.finish();
        may_open
    }

    /// Whether a member of this data center has said that it is starting or stopping.
    pub fn has_closed_ports(&self, member: NodeId) -> bool {
        self.gossip.closed_ports.includes(&self.local, member)
    }

    /// The R and W that it uses, which are higher than its file's while the members' files differ.
    pub fn quorums(&self) -> (usize, usize) {
        (self.local.settings.r, self.local.settings.w)
    }

    pub fn feed(&self) -> &FeedLog {
        &self.local.store.feed
    }

    /// Tells the feed's log whether this node is still moving in, and the settings. Call it now and then.
    pub fn review_feed(&mut self) -> &FeedLog {
        let all = self.layout().all_partitions();
        let mut states = all.map(|it| self.local.partitions.of(it));
        self.local.store.feed.has_moved_in = states.all(|it| !it.is_owner || it.has_moved_in());
        self.local.store.feed.level = Some(self.local.settings.level);
        self.local.store.feed.retention = self.local.settings.erase_within / 8;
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

    /// Adds a leaver's changes to the feed's log. They are on disk once its extent ends after the place that this returns.
    pub fn inherit_feed(&mut self, changes: Vec<(Timestamp, Key, Fate)>) -> Option<u64> {
        let is_staying = self.local.phase() == Phase::Active;
        is_staying.then(|| self.local.store.inherit_feed(changes))?
    }

    /// The places in the feed's log that this node must pass on before it can leave. `None` unless it is leaving.
    pub fn feed_to_bequeath(&self) -> Option<std::ops::Range<u64>> {
        let (feed, extent) = (self.feed(), self.feed().extent()?);
        let is_due = self.local.phase() == Phase::Leaving && feed.awaits_an_heir();
        Some(feed.bequeathed_until.max(extent.start)..extent.end)
            .filter(|it| is_due && !it.is_empty())
    }

    /// Another member has the changes before this place in the feed's log.
    pub fn bequeathed_feed_until(&mut self, place: u64) {
        self.local.store.feed.bequeathed_until = place;
    }

    pub fn end_feed(&mut self) {
        if self.feed().is_recording() {
            self.local.store.end_feed();
        }
    }
}
