//! How many bytes of requests one track may have on their way to a peer, or in its queue.
//!
//! The peer says how long frames wait in its queue. If `n` bytes were out when a frame left, the peer takes
//! `n` bytes in a round trip and that wait. The window is what it then takes in a round trip and [`QUEUE`]. This needs no
//! estimate of what a request costs, or of how many others are sending.
//!
//! Each window also gets a little extra, which is a larger part of a small one. All senders see the same wait, so that
//! brings those who want more than their share to equal windows.

use std::time::Duration;

use crate::packet::{PACKET_ROOM, Track};
use crate::timing::QUEUE;

/// A full link takes a window no lower than this.
const LEAST_ON_A_FULL_LINK: usize = 2 * PACKET_ROOM;
/// A window begins at this part of the widest.
const FIRST_SHARE: usize = 8;
/// A peer that has stopped answering altogether gets only this part.
const MUTE_SHARE: usize = 32;

#[derive(Clone)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Credit {
    window: usize,
    widest: usize,
    in_use: usize,
    round_trip: Duration,
}

/// What the sender knows when the peer has taken some requests.
pub(crate) struct Taken {
    pub bytes: usize,
    /// [`Credit::share`] when the last of them was sent.
    pub share: usize,
    pub waited: Duration,
    pub round_trip: Duration,
    pub is_link_full: bool,
}

impl Credit {
    pub fn new(track: Track) -> Self {
        let widest = match track {
            Track::Quick => 256 << 10,
            Track::Medium | Track::Bulk | Track::Background | Track::Giant | Track::Sync => 4 << 20,
        };
        Self {
            window: widest / FIRST_SHARE,
            widest,
            in_use: 0,
            round_trip: Duration::ZERO,
        }
    }

    /// The part of the window that is being used, with room for a burst.
    pub fn share(&self) -> usize {
        self.window.min(self.in_use * 3 / 2)
    }

    pub fn left(&self) -> usize {
        self.window.saturating_sub(self.in_use)
    }

    /// The same for a peer that is late. All that it is sent may reach it at once when a cut heals, and ahead of what is then of use.
    pub fn left_if_late(&self, is_mute: bool) -> usize {
        let share = if is_mute { MUTE_SHARE } else { FIRST_SHARE };
        (self.window.min(self.widest / share)).saturating_sub(self.in_use)
    }

    /// How long these requests take at a window in each round trip.
    pub fn time_for(&self, bytes: usize) -> Duration {
        self.round_trip * bytes.min(self.window) as u32 / self.window as u32
    }

    pub fn spend(&mut self, bytes: usize) {
        self.in_use += bytes;
    }

    pub fn taken(&mut self, taken: Taken) {
        self.in_use -= taken.bytes;
        self.round_trip = taken.round_trip;
        let micros = |wait: Duration| (taken.round_trip + wait).as_micros().max(1);
        let suited = taken.share as u128 * micros(QUEUE) / micros(taken.waited);
        let extra = (8 * taken.share.isqrt()).min(12 + taken.share / 16);
        let suited = suited.min(2 * taken.share as u128) as usize + extra;
        let window = if taken.waited > QUEUE {
            suited
        } else if taken.is_link_full {
            self.window + PACKET_ROOM * taken.bytes.min(self.window) / self.window
        } else if taken.waited > QUEUE / 4 {
            self.window.max(suited)
        } else {
            self.window + taken.bytes
        };
        self.window = window.clamp(1, self.widest);
    }

    /// A frame that left with this [share](Self::share) has been lost on a full link.
    pub fn overran(&mut self, share: usize) {
        self.window = self.window.min(LEAST_ON_A_FULL_LINK.max(share * 2 / 3));
    }
}
