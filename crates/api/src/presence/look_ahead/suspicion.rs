//! Learning whether a client is still there, when reading ahead has not shown that.
//!
//! A backlog on a link that has fallen silent looks just like a client with no more to say. But a closed socket answers any data with a
//! reset, so one that acknowledges a byte was open when that came. Until then, writes that would take something away wait.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::time::{Sleep, sleep};

use super::{Finding, ROUND};
use crate::presence::{Outflow, Presence};

/// Nothing wakes a task when its bytes are acknowledged, so it looks this often while a write waits for that.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// A client that has acknowledged nothing for so long is as good as gone.
const PATIENCE: Duration = Duration::from_secs(5);
/// A proxy acknowledges a byte for its client, and has passed on that client's reset by then.
const TIME_FOR_A_RESET: Duration = ROUND.saturating_mul(2);

/// Lasts from a stall until the client has shown that it is there, or has closed.
pub struct Suspicion {
    /// That of the latest look.
    pub finding: Finding,
    first_sent: Option<Instant>,
    /// Since when a write has waited for an acknowledgement, and the next look for that.
    wait: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Suspicion {
    pub fn after(finding: Finding) -> Self {
        Self {
            finding,
            first_sent: None,
            wait: None,
        }
    }

    /// Whether the client has yet to be sent anything that it could acknowledge.
    pub fn needs_a_byte(&self) -> bool {
        self.first_sent.is_none() && self.finding != Finding::GaveUp
    }

    pub fn note_reply(&mut self) {
        self.first_sent.get_or_insert_with(Instant::now);
    }

    pub fn is_over(&self, now: Instant, presence: &Presence) -> bool {
        let has_more = matches!(self.finding, Finding::Floods | Finding::Nothing);
        let is_heard = match presence.outflow() {
            _ if self.finding == Finding::GaveUp => {
                (self.first_sent).is_some_and(|it| now - it >= TIME_FOR_A_RESET)
            }
            Outflow::Acknowledged => {
                (self.first_sent).is_some_and(|it| !has_more || now - it >= TIME_FOR_A_RESET)
            }
            Outflow::InFlight => false,
            // Such a client may read nothing until it has sent more. Its close would be a reset.
            Outflow::Unread => true,
        };
        is_heard || presence.has_hung_up()
    }

    /// Says so once for each wait.
    pub fn has_lost_patience(&mut self, now: Instant) -> bool {
        (self.wait.take_if(|(since, _)| now - *since >= PATIENCE)).is_some()
    }

    /// Call in each round that leaves a write waiting.
    pub fn wake_for_next_review(&mut self, cx: &mut Context) {
        if self.finding == Finding::GaveUp {
            cx.waker().wake_by_ref();
        } else if self.first_sent.is_some() {
            let since = self.wait.take().map_or_else(Instant::now, |it| it.0);
            let (_, next) = self.wait.insert((since, Box::pin(sleep(LOOK_EVERY))));
            if next.poll_unpin(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
    }
}
