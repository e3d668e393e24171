//! Closing a connection when the node stops, but not in the middle of a pipeline.
//!
//! If a connection closes before a pipeline's last reply, some stock clients send the whole pipeline again, and its adds
//! count twice. Nothing on the wire says where a pipeline ends. But such a client sends a pipeline without a break, and
//! begins no other until it has every reply. So a stopping node goes on serving, and keeps back the last byte of its
//! replies until the client has fallen silent. It then sends that byte and closes.
//!
//! That cannot go on for ever. A client that is never silent, although the node keeps up with it, is sending commands one
//! by one, and will repeat only those that had no answer. If the node is still behind, the rest is skipped, and once its
//! end has come each of those commands gets an error. So, last of all, does each that has yet to begin its write.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// No pipeline has a gap this long, even if TCP has to send a part of it again.
const SILENCE: Duration = Duration::from_millis(250);
const SERVING: Duration = Duration::from_secs(2);
/// After this long, a connection reads no more, and begins no more writes.
pub const LONGEST_FAREWELL: Duration = Duration::from_secs(4);
/// More could not be answered before the node exits.
const MOST_SKIPPED: usize = 1_000_000;
const LOOK_EVERY: Duration = Duration::from_millis(25);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Serving,
    /// Commands are counted, and not run.
    Skipping,
    /// Those that were skipped are being answered.
    Refusing,
    Over,
}

pub struct Farewell {
    pub stage: Stage,
    /// How many commands were skipped, and have yet to be answered.
    pub skipped: usize,
    began: Instant,
    /// When the connection last had something to read, and when it last had nothing.
    last_busy: Instant,
    last_caught_up: Instant,
    next_look: Pin<Box<Sleep>>,
}

impl Farewell {
    pub fn begin() -> Self {
        let now = Instant::now();
        Self {
            stage: Stage::Serving,
            skipped: 0,
            began: now,
            last_busy: now,
            last_caught_up: now,
            next_look: Box::pin(sleep(LOOK_EVERY)),
        }
    }

    pub fn is_out_of_time(&self) -> bool {
        self.began.elapsed() >= LONGEST_FAREWELL
    }

    /// Call at the end of each round, with whether it took any commands, and whether it left none.
    pub fn review(&mut self, cx: &mut Context, has_taken: bool, is_caught_up: bool) {
        let now = Instant::now();
        if is_caught_up {
            self.last_caught_up = now;
        }
        if has_taken || !is_caught_up {
            self.last_busy = now;
        }
        let (is_silent, elapsed) = (now - self.last_busy >= SILENCE, now - self.began);
        let is_behind = now - self.last_caught_up >= SILENCE;
        let next = match self.stage {
            Stage::Serving if elapsed >= SERVING && is_behind => Stage::Skipping,
            Stage::Serving if is_silent || (elapsed >= SERVING && is_caught_up) => Stage::Over,
            Stage::Skipping if is_silent => Stage::Refusing,
            Stage::Skipping if elapsed >= LONGEST_FAREWELL || self.skipped > MOST_SKIPPED => {
                Stage::Over
            }
            Stage::Refusing if self.skipped == 0 => Stage::Over,
            stage => stage,
        };
        if std::mem::replace(&mut self.stage, next) != next
            || self.next_look.as_mut().poll(cx).is_ready()
        {
            self.next_look.as_mut().reset(now + LOOK_EVERY);
            cx.waker().wake_by_ref();
        }
    }
}
