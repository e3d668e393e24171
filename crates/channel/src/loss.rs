//! How often a peer's datagrams are lost, and what follows from that.
//!
//! In an ordered track one loss stalls everything for a round trip, so even one in a thousand decides the slowest
//! request in a hundred. Repeating each frame hides that. But a link that loses many is more likely full, and repeats
//! would fill it further.

use cartwheel_wire::Time;

use crate::timing::{LOSS_MEMORY, REST};

/// A link is no longer lossy after this many frames without a loss.
const CLEAN_AFTER: u64 = 20_000;
/// With so many frames on their way, a loss would stall others, however long ago the last one was.
const BUSY_FROM: u64 = 4;
/// It is taken to be full if losses are fewer than this many frames apart.
const FULL_BELOW: u64 = 25;

#[derive(Clone)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Loss {
    frames_since: u64,
    /// A moving average of the frames between two losses.
    spacing: u64,
    rests_until: Time,
    repeats_until: Time,
}

impl Default for Loss {
    fn default() -> Self {
        Self {
            frames_since: CLEAN_AFTER,
            spacing: 8 * FULL_BELOW,
            rests_until: Time::default(),
            repeats_until: Time::default(),
        }
    }
}

impl Loss {
    pub fn arrived(&mut self, frames: u64) {
        self.frames_since += frames;
    }

    pub fn lost(&mut self, now: Time) {
        let latest = std::mem::take(&mut self.frames_since).min(8 * FULL_BELOW);
        self.spacing = (7 * self.spacing + latest) / 8;
        self.repeats_until = now + LOSS_MEMORY;
        if self.is_full() {
            self.rests_until = now + REST;
        }
    }

    pub fn is_full(&self) -> bool {
        self.spacing.max(self.frames_since / 4) < FULL_BELOW
    }

    pub fn was_lately_full(&self, now: Time) -> bool {
        now < self.rests_until
    }

    pub fn wants_repeats(&self, now: Time, frames_out: u64) -> bool {
        let would_stall = now < self.repeats_until || frames_out >= BUSY_FROM;
        self.frames_since < CLEAN_AFTER && would_stall && !self.was_lately_full(now)
    }
}
