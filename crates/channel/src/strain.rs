//! Whether this node talks across a link that stays full.
//!
//! Peers beyond a cut fall silent together, and come back together. Those beyond a full link show **symptoms** all the time: they come
//! back only to fall silent again, or answer by stream alone, and slowly. Probes at the usual pace keep such a link full, and so does
//! the rest of a node's upkeep. So a node that keeps seeing symptoms in several peers is **strained**, and slows all of that together.

use std::time::Duration;

use cartwheel_ring::NodeId;
use cartwheel_wire::Time;

use crate::timing::{STRAIN_BEGINS, STRAIN_MEMORY, SYMPTOMS_PAUSE, SYMPTOMS_WEIGHT};

/// Fewer may have trouble of their own.
const SEVERAL: usize = 4;
/// A strained node probes seldom, and so sees fewer symptoms on a link that is as thin as before.
const ONCE_STRAINED: usize = 2;

#[derive(Clone, Copy, Default)]
pub(crate) struct Strain {
    drains: Time,
    last_raised: Time,
    /// Those that have shown a symptom since.
    peers: [Option<NodeId>; SEVERAL],
}

impl Strain {
    pub fn note_symptom(&mut self, peer: NodeId, now: Time) {
        if let Some(place) = (self.peers.iter_mut()).find(|it| it.is_none_or(|it| it == peer)) {
            *place = Some(peer);
        }
        let needed = match self.is_high(now) {
            true => ONCE_STRAINED,
            false => SEVERAL,
        };
        if !self.peers[..needed].contains(&None) && now - self.last_raised >= SYMPTOMS_PAUSE {
            let level = (self.level(now) + SYMPTOMS_WEIGHT).min(STRAIN_BEGINS + STRAIN_MEMORY);
            *self = Self {
                drains: now + level,
                last_raised: now,
                peers: Default::default(),
            };
        }
    }

    pub fn is_high(&self, now: Time) -> bool {
        self.level(now) > STRAIN_BEGINS
    }

    fn level(&self, now: Time) -> Duration {
        self.drains - now
    }
}
