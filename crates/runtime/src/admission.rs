//! How many of its clients' requests a node takes on.
//!
//! Overload is to wait at the door, in order, where it costs nothing and slows the senders down. Inside, a write that waits
//! for long is made short. Overload shows as a **queue**: the node is behind with its work, or requests wait for the credit of
//! peers that answer. While there is one and requests are slow, the node holds only as many as it finishes in good time.
//!
//! Slowness alone is no sign of it. So requests that wait for a cut, a paused peer or a slow disk keep no others out, until the
//! node has no [room](cartwheel_protocol::Node::room).

use std::time::Duration;

use cartwheel_protocol::Time;

const WINDOW: Duration = Duration::from_millis(100);
/// The mean wait that is put up with, beyond two round trips.
const QUEUEING: Duration = Duration::from_millis(100);
const LOWEST_LIMIT: usize = 64;
/// With so many waiting for credit the door closes at once, before any of them has shown how long it takes.
const MOST_AWAITING_CREDIT: usize = 512;
/// A write makes about ten pieces of work, all nodes together. So nodes that admit one for so many still catch up, and one
/// that its peers keep busy still serves its own clients.
const WORK_FOR_EACH_REQUEST: usize = 16;

/// How a node stands when its time for work is up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub pieces_worked: usize,
    pub is_behind: bool,
    pub awaiting_credit: usize,
    pub under_way: usize,
}

pub(crate) struct Admission {
    limit: usize,
    window: Window,
}

#[derive(Default)]
struct Window {
    began: Time,
    had_queue: bool,
    answered: u32,
    took: Duration,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            limit: usize::MAX,
            window: Window::default(),
        }
    }

    /// How many requests may come in before the node next works.
    pub fn room(&mut self, load: Load) -> usize {
        self.window.had_queue |= load.is_behind || load.awaiting_credit > 0;
        let room = (self.limit.saturating_sub(load.under_way))
            .min(MOST_AWAITING_CREDIT.saturating_sub(load.awaiting_credit));
        match load.is_behind {
            true => room.min(load.pieces_worked.div_ceil(WORK_FOR_EACH_REQUEST)),
            false => room,
        }
    }

    pub fn answered(&mut self, took: Duration) {
        self.window.answered += 1;
        self.window.took += took;
    }

    /// `round_trip` is the longest, when nothing is queued.
    pub fn review(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        let length = now - self.window.began;
        if length < WINDOW {
            return;
        }
        let last = std::mem::take(&mut self.window);
        self.window.began = now;
        let allowed = (2 * round_trip() + QUEUEING) * last.answered;
        if !last.had_queue {
            self.limit = self.limit.saturating_mul(2);
        } else if last.took > allowed {
            // Little's law.
            self.limit = LOWEST_LIMIT.max(allowed.div_duration_f64(length) as usize);
        } else if last.answered > 0 {
            self.limit = self.limit.saturating_add(self.limit / 4);
        }
    }
}
