//! Who replies, and how soon.
//!
//! Everything here is first-hand. A node never takes another's word that a member is down, so one
//! overloaded or half-connected node cannot talk the cluster out of a healthy one.
//!
//! Silence has three degrees. A **suspect** has left requests unanswered for longer than its link
//! explains, and is asked last; that costs nothing if it is wrong, so it can be said within tens of
//! milliseconds. One that has also ignored seconds of probes is **unreachable**, and operators are told.
//! Only one that is **given up on** can cause a refusal, so that takes longest, and any sign of life puts it off.
//!
//! One that replies, but long after it was asked, is **lagging**: it is working through a queue, and
//! reads go elsewhere until it has answered something promptly.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::time::millis;
use crate::timing::detector::{
    EARLY_PROBE_INTERVAL, GIVE_UP_SILENCE, GIVE_UP_UNANSWERED, LONG_SILENCE, LONGEST_ROUND_TRIP,
    PROMPTNESS_LIFE, SHORT_SILENCE, STREAM_PROBE_INTERVAL, SUSPECT_PROBE_INTERVAL,
    UNREACHABLE_PROBE_INTERVAL, UNREACHABLE_SILENCE,
};
use crate::{Map, Time};

/// This many unanswered requests are evidence enough after a short silence; fewer need a long one.
const MANY_ASKS: u32 = 16;

/// A reply is late after its usual time and at least this much more.
const LEAST_MARGIN: Duration = millis(6);
/// A reply that took this much longer than the link explains has been in a queue.
const LAG: Duration = millis(25);
const STEADY_SPREAD_MICROS: u32 = 2000;
const LONGEST_SAMPLE: Duration = millis(1000);

/// What a reply has to wait for.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Wait {
    Network,
    NetworkAndDisk,
}

/// A smoothed round trip and its spread, as TCP keeps them, in microseconds.
#[derive(Debug, Clone, Copy)]
struct Estimate {
    mean: u32,
    spread: u32,
}

impl Estimate {
    const UNKNOWN: Self = Self { mean: 0, spread: 12_000 };

    fn add(&mut self, sample: u32) {
        if self.mean == 0 {
            *self = Self { mean: sample.max(1), spread: sample / 2 };
        } else {
            self.spread = (self.spread * 15 + self.mean.abs_diff(sample)) / 16;
            self.mean = ((self.mean * 15 + sample) / 16).max(1);
        }
    }

    fn patience(self) -> Duration {
        Duration::from_micros(self.mean.into())
            + Duration::from_micros(4 * u64::from(self.spread)).max(LEAST_MARGIN)
    }
}

#[derive(Clone, Copy)]
struct Link {
    /// Indexed by [`Wait`].
    estimates: [Estimate; 2],
    /// About the shortest recent round trip: what the link itself costs.
    distance: Option<u32>,
}

impl Link {
    /// A link that has really become longer must be able to say so. Round trips that are all alike are
    /// believed at once, because those that wait in queues never are.
    fn allow_for_growth(&mut self) {
        let Estimate { mean, spread } = self.estimates[Wait::Network as usize];
        let steady = if spread <= STEADY_SPREAD_MICROS { mean.saturating_sub(4 * spread) } else { 0 };
        self.distance = self.distance.map(|distance| distance.saturating_add(20).max(steady));
    }
}

struct Peer {
    dc: usize,
    estimates: [Estimate; 2],
    /// When the oldest request that it has not replied to, nor to any since, was sent.
    silent_since: Option<Time>,
    unanswered: u32,
    last_replied: Time,
    /// When its own last request or ping came.
    last_heard: Time,
    /// When it was first heard from after a silence. Its replies may be a slow round trip behind that.
    reappeared: Option<Time>,
    /// Of the last ping that it answered, however long that took.
    last_round_trip: Duration,
    probed: Time,
    probed_by_stream: Time,
    is_counted_unreachable: bool,
    is_lagging: bool,
    /// Since when it has been silent or lagging at every beat.
    troubled_since: Option<Time>,
    /// Until then it is not expected to vote.
    catching_up_until: Time,
}

pub(crate) struct FailureDetector {
    /// Only those that this node has asked something.
    peers: Map<NodeId, Peer>,
    /// One for each data center: the first guess for a peer there.
    links: Vec<Link>,
    /// Of the last ping that any peer answered. All of that time may have passed in this node's own queue, and
    /// the other peers' replies would then be waiting there too.
    last_round_trip: Duration,
}

impl FailureDetector {
    pub fn new(datacenters: usize) -> Self {
        let link = Link { estimates: [Estimate::UNKNOWN; 2], distance: None };
        Self { peers: Map::default(), links: vec![link; datacenters], last_round_trip: Duration::ZERO }
    }

    pub fn asked(&mut self, node: NodeId, dc: usize, now: Time) {
        let peer = self.peers.entry(node).or_insert_with(|| Peer {
            dc,
            estimates: self.links[dc].estimates,
            silent_since: None,
            unanswered: 0,
            last_replied: Time::default(),
            last_heard: Time::default(),
            reappeared: None,
            last_round_trip: Duration::ZERO,
            probed: Time::default(),
            probed_by_stream: Time::default(),
            is_counted_unreachable: false,
            is_lagging: false,
            troubled_since: None,
            catching_up_until: Time::default(),
        });
        peer.silent_since.get_or_insert(now);
        peer.unanswered = peer.unanswered.saturating_add(1);
    }

    pub fn replied(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_lagging |= peer.silent_since.is_some_and(|since| now - since > LONG_SILENCE);
            (peer.silent_since, peer.unanswered, peer.is_counted_unreachable) = (None, 0, false);
            peer.last_replied = now;
            peer.reappeared = None;
        }
    }

    /// A message that is no reply shows that the peer is alive, though not that it can be reached.
    pub fn heard_from(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            // Once only, or a peer that is heard seldom over a link that is cut one way would be waited for without end.
            if peer.silent_since.is_some_and(|since| now - since.max(peer.last_heard) > UNREACHABLE_SILENCE) {
                peer.reappeared.get_or_insert(now);
            }
            peer.last_heard = now;
        }
    }

    pub fn ping_answered(&mut self, node: NodeId, took: Duration) {
        self.timed(node, Wait::Network, took);
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.last_round_trip = took.min(LONGEST_ROUND_TRIP);
            self.last_round_trip = peer.last_round_trip;
        }
    }

    pub fn timed(&mut self, node: NodeId, wait: Wait, took: Duration) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let (link, sample) = (&mut self.links[peer.dc], took.min(LONGEST_SAMPLE).as_micros() as u32);
        let estimate = &mut peer.estimates[wait as usize];
        if let Wait::Network = wait {
            let distance = *link.distance.insert(link.distance.map_or(sample, |known| known.min(sample)));
            let prompt = distance.saturating_add(LAG.as_micros() as u32);
            peer.is_lagging = sample > prompt;
            // Its queue has gone, and the times that it caused would put off every hedge.
            if !peer.is_lagging && estimate.mean > 2 * prompt {
                *estimate = Estimate::UNKNOWN;
            }
        }
        estimate.add(sample);
        link.estimates[wait as usize].add(sample);
    }

    pub fn is_lagging(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_lagging)
    }

    /// The peers whose replies have lately taken little more than a healthy link would explain.
    pub fn prompt_peers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_prompt = move |peer: &Peer| {
            let usual = Duration::from_micros(peer.estimates[Wait::Network as usize].mean.into());
            let is_current = now - peer.last_replied < PROMPTNESS_LIFE && peer.is_reachable(now);
            is_current && !peer.is_lagging && usual <= self.distance(peer.dc) + LAG
        };
        self.peers.iter().filter(move |(_, peer)| is_prompt(peer)).map(|(id, _)| *id)
    }

    pub fn found_catching_up(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.catching_up_until = now + millis(200);
        }
    }

    pub fn is_catching_up(&self, node: NodeId, now: Time) -> bool {
        self.peers.get(&node).is_some_and(|peer| now < peer.catching_up_until)
    }

    /// Every silence starts again, so that nobody is given up on without being asked.
    pub fn forgive(&mut self, now: Time) {
        for peer in self.peers.values_mut() {
            (peer.silent_since, peer.unanswered) = (peer.silent_since.and(Some(now)), 0);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.peers.remove(&node);
    }

    /// How long to wait for a reply before trying something else as well.
    pub fn patience(&self, node: NodeId, wait: Wait) -> Duration {
        self.peers.get(&node).map_or(Estimate::UNKNOWN, |peer| peer.estimates[wait as usize]).patience()
    }

    pub fn distance(&self, dc: usize) -> Duration {
        self.links[dc].distance.map_or(LONGEST_SAMPLE, |micros| Duration::from_micros(micros.into()))
    }

    pub fn longest_distance(&self) -> Duration {
        Duration::from_micros(self.links.iter().filter_map(|link| link.distance).max().unwrap_or(0).into())
    }

    pub fn round_trip(&self, node: NodeId) -> Option<Duration> {
        let mean = self.peers.get(&node)?.estimates[Wait::Network as usize].mean;
        (mean > 0).then(|| Duration::from_micros(mean.into()))
    }

    pub fn is_suspect(&self, node: NodeId, now: Time) -> bool {
        let Some(peer) = self.peers.get(&node) else { return false };
        let Some(since) = peer.silent_since else { return false };
        let allowed = if peer.unanswered >= MANY_ASKS { SHORT_SILENCE } else { LONG_SILENCE };
        let silence = now - since;
        silence > allowed && silence > allowed + peer.estimates[Wait::Network as usize].patience()
    }

    pub fn is_reachable(&self, node: NodeId, now: Time) -> bool {
        self.peers.get(&node).is_none_or(|peer| peer.is_reachable(now))
    }

    /// Whether it has not been given up on.
    pub fn may_yet_answer(&self, node: NodeId, now: Time) -> bool {
        self.peers.get(&node).is_none_or(|peer| {
            let Some(since) = peer.silent_since.filter(|_| !peer.is_reachable(now)) else { return true };
            let explained = 2 * peer.last_round_trip.max(self.last_round_trip);
            now - since.max(peer.last_heard) < GIVE_UP_SILENCE + explained
                && now - peer.reappeared.unwrap_or(since) < GIVE_UP_UNANSWERED + explained
        })
    }

    /// How long it has left a request unanswered without replying to anything else either.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.peers.get(&node).and_then(|peer| peer.silent_since).map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether a peer that has only just fallen silent is due an early probe, which is then taken as sent.
    pub fn take_probe(&mut self, node: NodeId, now: Time) -> bool {
        let is_due = |peer: &&mut Peer| {
            peer.silent_since.is_some_and(|since| now - since < LONG_SILENCE)
                && now - peer.probed >= EARLY_PROBE_INTERVAL
        };
        self.peers.get_mut(&node).filter(is_due).map(|peer| peer.probed = now).is_some()
    }

    /// Whether a peer that is on its way to being given up on is due a probe by stream, which is then taken as sent.
    pub fn take_stream_probe(&mut self, node: NodeId, now: Time) -> bool {
        if self.silence(node, now) < STREAM_PROBE_INTERVAL || !self.may_yet_answer(node, now) {
            return false;
        }
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        let is_due = now - peer.probed_by_stream >= STREAM_PROBE_INTERVAL;
        if is_due {
            peer.probed_by_stream = now;
        }
        is_due
    }

    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.silent_since.is_some())
    }

    pub fn unreachable(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, peer)| !peer.is_reachable(now)).map(|(id, _)| *id)
    }

    /// The silent or lagging peers that are due a probe, at most `limit`, and how many became unreachable.
    pub fn beat(&mut self, now: Time, limit: usize) -> (Vec<NodeId>, u64) {
        self.links.iter_mut().for_each(Link::allow_for_growth);
        let (mut due, mut newly_unreachable) = (Vec::new(), 0);
        for (id, peer) in &mut self.peers {
            let is_silent = peer.silent_since.is_some_and(|since| now - since > SHORT_SILENCE);
            let is_reachable = peer.is_reachable(now);
            if !is_reachable && !std::mem::replace(&mut peer.is_counted_unreachable, true) {
                newly_unreachable += 1;
            }
            peer.troubled_since = (is_silent || peer.is_lagging).then(|| peer.troubled_since.unwrap_or(now));
            if peer.probe_interval(now).is_some_and(|interval| now - peer.probed >= interval) {
                due.push((!is_silent, peer.probed, *id));
            }
        }
        due.sort_unstable();
        due.truncate(limit);
        for (.., id) in &due {
            self.peers.entry(*id).and_modify(|peer| peer.probed = now);
        }
        (due.into_iter().map(|(.., id)| id).collect(), newly_unreachable)
    }
}

impl Peer {
    /// None if it is well. The longer its trouble lasts, and the longer its pongs take, the less it is pinged:
    /// or the pings themselves would keep a thin link full, or a starved node busy, for ever.
    fn probe_interval(&self, now: Time) -> Option<Duration> {
        let shortest =
            if self.is_reachable(now) { SUSPECT_PROBE_INTERVAL } else { UNREACHABLE_PROBE_INTERVAL };
        let longest = UNREACHABLE_PROBE_INTERVAL.max(self.last_round_trip / 2);
        Some(((now - self.troubled_since?) / 16).clamp(shortest, longest))
    }

    fn is_reachable(&self, now: Time) -> bool {
        // A busy prober may not have got round to it, and one lost ping is not a death.
        self.silent_since.is_none_or(|since| now - since < UNREACHABLE_SILENCE || self.unanswered < 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_link_is_believed_and_a_queue_is_not() {
        for (round_trips, distance, is_lagging) in [([40, 42], 30..42, false), ([40, 90], 0..2, true)] {
            let (mut liveness, node, now) = (FailureDetector::new(1), NodeId::of("west-1"), Time::default());
            liveness.asked(node, 0, now);
            liveness.timed(node, Wait::Network, millis(1));
            for round_trip in round_trips.into_iter().cycle().take(400) {
                liveness.timed(node, Wait::Network, millis(round_trip));
            }
            liveness.beat(now, 0);
            liveness.timed(node, Wait::Network, millis(40));
            assert!(distance.contains(&liveness.distance(0).as_millis()));
            assert_eq!(liveness.is_lagging(node), is_lagging);
        }
    }
}
