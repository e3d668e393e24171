//! How many probes a node may send, to all of its peers together.
//!
//! A full link makes every peer late at once. If each were then probed as if it were the only one, the probes and their
//! answers would keep the link full. So a node that has probed more than its ration pauses longer between the probes of each peer.

use std::time::Duration;

use cartwheel_ring::NodeId;
use cartwheel_wire::Time;

use crate::channel::HANDFUL;
use crate::strain::Strain;
use crate::timing::{
    CONGESTION_MEMORY, CROWDING_MEMORY, PROBE, PROBE_BEYOND_A_CUT, PROBE_COST, PROBE_IN_A_CROWD,
    PROBE_IN_SILENCE, PROBE_SPACING, PROBE_UNDER_STRAIN, REST,
};

/// So many probes at once make no debt.
const BURST: u32 = 64;
/// A node is congested if it loses more than one frame in so many, beyond a burst. A probe then counts several times.
const FRAMES_PER_LOSS: u64 = 50;
const LOSSES_IN_A_BURST: u64 = 3;
const COST_IF_CONGESTED: u32 = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct Ration {
    spent_until: Time,
    /// Each frame that is lost adds to it, and each new one takes one off.
    loss: u64,
    /// When that last overflowed.
    congested: Option<Time>,
    /// When a slow stream last overtook datagrams.
    overtaken: Option<Time>,
    peers: usize,
    silent_peers: usize,
    deaf_peers: usize,
    /// All of its peers have been silent, and many still are.
    was_alone: bool,
    strain: Strain,
}

/// The pauses between the probes of one peer, just now.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The shortest.
    pub always: Duration,
    /// The shortest and the longest if it is silent, and neither it nor this node has had anything new to say.
    pub in_silence: (Duration, Duration),
    /// While the node is strained: the shortest if it is silent, whatever there is to say, and when to look at that again.
    pub under_strain: Option<(Duration, Time)>,
}

impl Ration {
    pub fn spend(&mut self, probes: u32, now: Time) {
        let probes = match self.is_congested(now) {
            true => probes * COST_IF_CONGESTED,
            false => probes,
        };
        let longest = match self.peers > HANDFUL {
            true if self.is_congested(now) => {
                PROBE_IN_A_CROWD.max(PROBE_SPACING * self.peers as u32)
            }
            true => PROBE_IN_A_CROWD,
            false => PROBE,
        };
        let most = now + PROBE_COST * BURST + longest;
        self.spent_until = most.min(self.spent_until.max(now) + PROBE_COST * probes);
    }

    /// So many frames have been sent for the first time, and so many again because a peer has shown that they were lost.
    pub fn count_frames(&mut self, new: u64, lost: u64, now: Time) {
        let loss = (self.loss + lost * FRAMES_PER_LOSS).saturating_sub(new);
        self.loss = loss.min(LOSSES_IN_A_BURST * FRAMES_PER_LOSS);
        if loss > self.loss && self.peers > HANDFUL {
            self.congested = Some(now);
        }
    }

    /// The node's own link may be full although no one peer has lost enough to show it.
    pub fn is_congested(&self, now: Time) -> bool {
        self.congested
            .is_some_and(|at| now - at < CONGESTION_MEMORY)
    }

    pub fn note_overtaking(&mut self, now: Time) {
        self.overtaken = Some(now);
    }

    /// Only a handful of peers have their streams ready. More would all be dialled, by a node that may be only overloaded.
    pub fn prefers_streams(&self, now: Time) -> bool {
        self.peers <= HANDFUL && self.overtaken.is_some_and(|at| now - at < CROWDING_MEMORY)
    }

    pub fn note_symptom(&mut self, peer: NodeId, now: Time) {
        self.strain.note_symptom(peer, now);
    }

    /// A handful of peers get their work done at the usual pace, and find each other's faults sooner.
    pub fn is_strained(&self, now: Time) -> bool {
        self.peers > HANDFUL && self.strain.is_high(now)
    }

    /// Losses on a full link are no reason to send everything twice.
    pub fn allows_repeats(&self, now: Time) -> bool {
        self.congested.is_none_or(|at| now - at >= REST)
    }

    pub fn count_peers(&mut self, all: usize, silent: usize, deaf: usize) {
        (self.peers, self.silent_peers, self.deaf_peers) = (all, silent, deaf);
        self.was_alone = silent > HANDFUL && (self.was_alone || silent == all);
    }

    /// Each peer has its own, by its `lot`, so that those which were asked together are not probed together for ever.
    pub fn pace(&self, lot: u8, now: Time) -> Pace {
        let staggered = |pause: Duration| {
            Duration::from_micros(pause.as_micros() as u64 * (768 - u64::from(lot)) / 768)
        };
        let in_silence = match (self.silent_peers > HANDFUL, !self.was_alone) {
            (false, _) => (Duration::ZERO, PROBE_IN_SILENCE),
            (true, true) => (staggered(PROBE_BEYOND_A_CUT), PROBE_IN_SILENCE),
            // One node that comes back by itself fills no link.
            (true, false) => (PROBE_IN_SILENCE, PROBE_IN_SILENCE),
        };
        let is_strained = self.is_strained(now);
        let shared = staggered(PROBE_UNDER_STRAIN * self.deaf_peers.max(1) as u32);
        Pace {
            always: staggered(self.spent_until - (now + PROBE_COST * BURST)),
            in_silence,
            under_strain: is_strained.then_some((shared, now + PROBE_IN_SILENCE)),
        }
    }
}
