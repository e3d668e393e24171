//! The failure detector: which members reply, and how soon. Gossip, the panel, background work and operators go by it.
//! Reads and writes do not: they go by the channel, which judges only the peers that owe it something.
//!
//! It learns from the pings and packets that flow anyway. Only a peer that is in trouble is pinged more, so a node is watched
//! closely by the few that work with it and seldom by the rest.
//! Everything is first-hand: a node never takes another's word that a member is down, so one overloaded or
//! half-connected node cannot talk the cluster out of a healthy one.
//!
//! A peer is [`Health::Healthy`], [`Health::Slow`] or [`Health::Down`]. Calling it down only makes work go
//! elsewhere first, which costs nothing if it is wrong, so that can be said within tens of milliseconds. Two things take
//! longer. After seconds it is **unreachable**, and operators are told. Later still it is **given up on**, and background
//! work no longer takes it to be only slow.

mod datacenter;
mod peer;
mod round_trips;
mod slow_pongs;

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::NodeId;

use self::datacenter::Datacenter;
use self::peer::{Peer, Silence};
pub(crate) use self::slow_pongs::{SlowPongs, Slowdown};
use crate::timing::health::{LONGEST_PING_PAUSE, LONGEST_ROUND_TRIP};
use crate::{Map, Time};

/// How a peer is doing, best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// It replies, but it is working through a queue.
    Slow,
    /// It has left requests unanswered for longer than its link explains, or its whole data center has.
    Down,
}

/// What one node knows of the health of the others.
pub(crate) struct FailureDetector {
    me: NodeId,
    /// Only those that this node has asked something.
    peers: Map<NodeId, Peer>,
    /// All of those that owe a reply or lag, so that a beat takes no time for the others.
    watched: BTreeSet<NodeId>,
    datacenters: Vec<Datacenter>,
    /// Of the last ping that any peer answered. All of that time may have passed in this node's own queue, and
    /// the other peers' replies would then be waiting there too.
    last_round_trip: Duration,
    /// Those that the last beat found down again.
    relapsed: Vec<NodeId>,
}

/// What is observed.
impl FailureDetector {
    pub fn new(me: NodeId, datacenters: usize) -> Self {
        Self {
            me,
            peers: Map::default(),
            watched: BTreeSet::new(),
            datacenters: vec![Datacenter::new(); datacenters],
            last_round_trip: Duration::ZERO,
            relapsed: Vec::new(),
        }
    }

    /// There are so many data centers now, and no fewer than before.
    pub fn make_room(&mut self, datacenters: usize) {
        self.datacenters.resize(datacenters, Datacenter::new());
    }

    pub fn asked(&mut self, node: NodeId, dc: usize, now: Time) {
        self.datacenters[dc].asked(node, now);
        self.peer(node, dc).asked(now);
        self.watched.insert(node);
    }

    /// A message has come from `node`, which is in the data center `dc`. Only a reply shows that a link works both ways.
    pub fn received(&mut self, node: NodeId, dc: usize, is_reply: bool, now: Time) {
        if node == self.me {
            return;
        }
        if self.datacenters[dc].heard(Some(node)) {
            self.peers
                .values_mut()
                .filter(|peer| peer.dc == dc)
                .for_each(|peer| peer.rejoined(now));
        }
        match self.peers.get_mut(&node) {
            Some(peer) if is_reply => peer.replied(now),
            Some(peer) => peer.heard(now),
            None => {}
        }
    }

    pub fn timed(&mut self, node: NodeId, took: Duration, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|_| node != self.me) {
            let datacenter = &mut self.datacenters[peer.dc];
            datacenter.timed(took);
            peer.timed(took, datacenter.distance(), now);
            self.watched.extend(peer.is_lagging.then_some(node));
        }
    }

    pub fn ping_answered(&mut self, node: NodeId, took: Duration, now: Time) {
        self.timed(node, took, now);
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.last_round_trip = took.min(LONGEST_ROUND_TRIP);
            self.last_round_trip = peer.last_round_trip;
        }
    }

    /// Every silence starts again, so that nobody is given up on without being asked.
    pub fn reset_after_pause(&mut self, now: Time) {
        for peer in self.peers.values_mut() {
            peer.silence = peer.silence.map(|_| Silence::since(now));
        }
        self.datacenters
            .iter_mut()
            .for_each(|datacenter| _ = datacenter.heard(None));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.peers.remove(&node);
        self.watched.remove(&node);
    }

    /// Returns how many peers have become unreachable since the last beat.
    pub fn beat(&mut self, now: Time) -> u64 {
        self.datacenters
            .iter_mut()
            .for_each(|datacenter| datacenter.beat(now));
        let mut newly_unreachable = 0;
        self.relapsed.clear();
        self.watched.retain(|node| {
            let peer = self.peers.get_mut(node).expect("it has been asked");
            peer.beat(now);
            (self.relapsed).extend(peer.take_relapse(now).then_some(*node));
            if is_unreachable(peer, &self.datacenters, now)
                && let Some(silence) = &mut peer.silence
                && !std::mem::replace(&mut silence.is_reported, true)
            {
                newly_unreachable += 1;
                self.datacenters[peer.dc].found_a_member_unreachable();
            }
            peer.silence.is_some() || peer.is_lagging
        });
        newly_unreachable
    }

    pub fn take_relapsed(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.relapsed)
    }

    fn watched(&self) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.watched.iter().map(|node| (node, &self.peers[node]))
    }

    fn peer(&mut self, node: NodeId, dc: usize) -> &mut Peer {
        self.peers
            .entry(node)
            .or_insert_with(|| Peer::new(dc, self.datacenters[dc].estimate))
    }
}

/// What is concluded. `dc` is always the data center of `node`.
impl FailureDetector {
    pub fn health(&self, node: NodeId, dc: impl FnOnce() -> usize, now: Time) -> Health {
        match self.peers.get(&node) {
            Some(peer) if peer.is_down(now) || self.datacenters[peer.dc].is_down() => Health::Down,
            Some(peer) if peer.is_lagging => Health::Slow,
            None if self.datacenters.iter().any(Datacenter::is_down)
                && self.datacenters[dc()].is_down() =>
            {
                Health::Down
            }
            _ => Health::Healthy,
        }
    }

    /// Whether a whole data center is down. Its members are then asked only what a request is waiting for.
    pub fn is_cut_off(&self, dc: usize) -> bool {
        self.datacenters[dc].is_down()
    }

    /// Whether a data center of so many members has fallen silent. It may not have been called cut off yet.
    pub fn is_silent(&self, dc: usize, members: usize, now: Time) -> bool {
        self.datacenters[dc].is_silent(members, now)
    }

    /// Whether nothing has come from a data center for seconds, however few of its members were asked.
    pub fn has_long_been_silent(&self, dc: usize, now: Time) -> bool {
        self.datacenters[dc].has_long_been_silent(now)
    }

    /// Whether only one of its members has been heard for seconds, though several were asked.
    pub fn has_long_had_one_voice(&self, dc: usize, now: Time) -> bool {
        self.datacenters[dc].has_long_had_one_voice(now)
    }

    /// Whether it has fallen silent, and too few of its members have been asked to call it cut off.
    pub fn lacks_witnesses(&self, dc: usize, members: usize, now: Time) -> bool {
        self.datacenters[dc].lacks_witnesses(members, now)
    }

    pub fn is_reachable(&self, node: NodeId, dc: usize, now: Time) -> bool {
        !self.datacenters[dc].is_down()
            && self
                .peers
                .get(&node)
                .is_none_or(|peer| !is_unreachable(peer, &self.datacenters, now))
    }

    /// Whether its data center was down, and nothing shows that this member is back. Work goes to it all the same.
    pub fn has_yet_to_return(&self, node: NodeId, dc: usize) -> bool {
        node != self.me && self.datacenters[dc].awaits(node)
    }

    /// Whether it has not been given up on. That takes having asked the peer itself.
    pub fn may_yet_answer(&self, node: NodeId, now: Time) -> bool {
        self.peers.get(&node).is_none_or(|peer| {
            !is_unreachable(peer, &self.datacenters, now)
                || !peer.has_outlasted(peer.last_round_trip.max(self.last_round_trip), now)
        })
    }

    /// How long it has left a request unanswered without replying to anything else either.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.peers
            .get(&node)
            .map_or(Duration::ZERO, |peer| peer.silent_for(now))
    }

    /// How long its last reply took, unless that was before `since`.
    pub fn reply_time(&self, node: NodeId, since: Time) -> Option<Duration> {
        self.peers.get(&node)?.reply_time(since)
    }

    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.peers
            .get(&node)
            .is_some_and(|peer| peer.silence.is_some())
    }

    /// The unreachable peers in the data centers that are not down as a whole.
    pub fn unreachable(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_named = move |peer: &Peer| {
            !self.datacenters[peer.dc].is_down() && is_unreachable(peer, &self.datacenters, now)
        };
        self.watched()
            .filter(move |(_, peer)| is_named(peer))
            .map(|(id, _)| *id)
    }

    pub fn round_trip(&self, node: NodeId) -> Option<Duration> {
        Some(self.peers.get(&node)?.estimate.mean()).filter(|mean| !mean.is_zero())
    }

    /// The round trip to a data center when nothing is queued.
    pub fn distance(&self, dc: usize) -> Duration {
        self.datacenters[dc].distance()
    }

    /// The same, for the farthest data center that has replied.
    pub fn longest_distance(&self) -> Duration {
        self.datacenters
            .iter()
            .filter_map(Datacenter::min_round_trip)
            .max()
            .unwrap_or_default()
    }
}

/// Whom to ping.
impl FailureDetector {
    /// The troubled peers that are due a ping although no request may be waiting for them, those that have waited longest
    /// first. The more there are, the likelier it is that they share one full link, so the pause grows with their number.
    pub fn due_pings(&self, now: Time) -> impl Iterator<Item = NodeId> + use<> {
        let troubled = || {
            self.watched()
                .filter(|(_, peer)| peer.is_troubled() && !self.is_cut_off(peer.dc))
        };
        let longest_pause = LONGEST_PING_PAUSE * troubled().count() as u32;
        let due = troubled().filter(|(_, peer)| peer.is_due_a_ping(longest_pause, now));
        let mut due: Vec<_> = due.map(|(id, peer)| (peer.pinged, *id)).collect();
        due.sort_unstable();
        due.into_iter().map(|(_, id)| id)
    }

    /// Whether a peer is due a ping, which then counts as sent.
    pub fn take_ping(&mut self, node: NodeId, now: Time) -> bool {
        match self.peers.get_mut(&node) {
            Some(peer) if !peer.is_due_a_ping(LONGEST_PING_PAUSE, now) => false,
            Some(peer) => {
                peer.pinged = now;
                true
            }
            None => true,
        }
    }
}

/// Where the whole data center is silent, two ignored requests are evidence enough. Otherwise it takes three.
fn is_unreachable(peer: &Peer, datacenters: &[Datacenter], now: Time) -> bool {
    peer.is_unreachable(if datacenters[peer.dc].is_down() { 2 } else { 3 }, now)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn a_longer_link_is_believed_and_a_queue_is_not() {
        for (round_trips, distance, health) in [
            ([40, 42], 30..42, Health::Healthy),
            ([40, 90], 0..2, Health::Slow),
        ] {
            let (mut detector, node, now) = (
                FailureDetector::new(NodeId(0), 1),
                NodeId::of("west-1"),
                Time::default(),
            );
            detector.asked(node, 0, now);
            detector.timed(node, millis(1), now);
            for round_trip in round_trips.into_iter().cycle().take(400) {
                detector.timed(node, millis(round_trip), now);
            }
            detector.beat(now);
            detector.timed(node, millis(40), now);
            assert!(distance.contains(&detector.distance(0).as_millis()));
            assert_eq!(detector.health(node, || 0, now), health);
        }
    }

    #[test]
    fn members_that_all_lagged_at_once_are_not_all_pinged_again() {
        let (mut detector, start) = (FailureDetector::new(NodeId(0), 1), Time::default());
        for number in 1..600 {
            detector.asked(NodeId(number), 0, start);
            detector.received(NodeId(number), 0, true, start);
            detector.timed(NodeId(number), millis(number.min(2) * 100 - 99), start);
        }
        detector.beat(start);
        assert_eq!(detector.health(NodeId(9), || 0, start), Health::Slow);
        let later = start + millis(6000);
        detector.beat(later);
        assert_eq!(detector.health(NodeId(9), || 0, later), Health::Healthy);
        assert_eq!(detector.due_pings(later + millis(600_000)).count(), 0);
    }

    #[test]
    fn a_silent_data_center_is_one_fact_and_its_first_message_ends_it() {
        let (mut detector, start) = (FailureDetector::new(NodeId(0), 2), Time::default());
        let members: Vec<_> = (0..200)
            .map(|number| NodeId::of(&format!("west-{number}")))
            .collect();
        let count_down = |detector: &FailureDetector, now| {
            members
                .iter()
                .filter(|node| detector.health(**node, || 1, now) == Health::Down)
                .count()
        };
        members[..5]
            .iter()
            .for_each(|node| detector.asked(*node, 1, start));
        let later = start + millis(3000);
        detector.beat(later);
        assert_eq!(count_down(&detector, later), 5);

        detector.asked(members[5], 1, later);
        detector.beat(later);
        assert_eq!(count_down(&detector, later), 200);
        assert!(
            detector.may_yet_answer(members[199], later + millis(60_000)),
            "it was never asked"
        );

        detector.received(members[100], 1, false, later);
        assert_eq!(count_down(&detector, later), 0);
    }

    #[test]
    fn a_data_centers_members_are_unheard_until_several_in_a_row_are_back() {
        let (mut detector, mut now) = (FailureDetector::new(NodeId(0), 2), Time::default());
        let mut ignore = |detector: &mut FailureDetector, members: &[u64]| {
            for _ in 0..3 {
                (members.iter()).for_each(|it| detector.asked(NodeId(*it), 1, now));
            }
            now += millis(3000);
            detector.beat(now);
            now
        };
        let unheard_after = |detector: &mut FailureDetector, now, voices: &[u64]| {
            (voices.iter()).for_each(|it| detector.received(NodeId(*it), 1, false, now));
            let awaited = (1..=200).filter(|it| detector.has_yet_to_return(NodeId(*it), 1));
            awaited.count()
        };
        let now = ignore(&mut detector, &[1, 2, 3, 4, 5, 6]);
        assert_eq!(unheard_after(&mut detector, now, &[100; 9]), 199);
        assert_eq!(unheard_after(&mut detector, now, &[1, 2, 3]), 196);
        let now = ignore(&mut detector, &[50]);
        assert_eq!(unheard_after(&mut detector, now, &[4, 5, 6, 7, 8]), 191);
        assert_eq!(unheard_after(&mut detector, now, &[9]), 0);
    }
}
