//! Learning whether a client is still there, when reading ahead has not shown that.
//!
//! A backlog on a link that has fallen silent looks just like a client with no more to say. But a closed socket answers any data with a
//! reset, so one that acknowledges a byte was open when that came. Until then, writes that would take something away wait.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::time::{Sleep, sleep};

use super::ROUND;
use crate::presence::{Doubt, Outflow, Presence};

/// Nothing wakes a task when its bytes are acknowledged, so it looks this often while a write waits for that.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// A write that has waited so long for that is refused.
const PATIENCE: Duration = Duration::from_secs(5);

/// Lasts from a stall until the client has shown that it is there, or has closed.
#[derive(Default)]
pub struct Suspicion {
    has_sent: bool,
    /// While such writes are refused: when the first reply was sent since that began.
    refusal: Option<Option<Instant>>,
    /// Since when one has waited for an acknowledgement, and the next look for that.
    wait: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Suspicion {
    pub fn doubt(&self) -> Doubt {
        match self.refusal {
            Some(_) => Doubt::Raised,
            None => Doubt::Unheard,
        }
    }

    /// Refuses those writes, until a reply has had time to draw a reset.
    pub fn refuse(&mut self) {
        (self.refusal, self.wait) = (Some(None), None);
    }

    /// Whether the client has yet to be sent anything that it could acknowledge.
    pub fn needs_a_byte(&self) -> bool {
        !self.has_sent
    }

    pub fn note_reply(&mut self) {
        self.has_sent = true;
        if let Some(first_reply @ None) = &mut self.refusal {
            *first_reply = Some(Instant::now());
        }
    }

    /// Says whether it is over.
    pub fn review(&mut self, now: Instant, presence: &Presence) -> bool {
        if (self.wait.as_ref()).is_some_and(|(since, _)| now - *since >= PATIENCE) {
            self.refuse();
        }
        (self.refusal).take_if(|it| it.is_some_and(|reply| now - reply >= 2 * ROUND));
        let is_heard = || match presence.outflow() {
            Outflow::Acknowledged => self.has_sent,
            Outflow::InFlight => false,
            // Such a client may read nothing until it has sent more. Its close would be a reset.
            Outflow::Unread => true,
        };
        self.refusal.is_none() && (is_heard() || presence.has_hung_up())
    }

    /// Call in each round that leaves a write waiting.
    pub fn wake_for_next_review(&mut self, cx: &mut Context) {
        if self.has_sent {
            let since = self.wait.take().map_or_else(Instant::now, |it| it.0);
            let (_, next) = self.wait.insert((since, Box::pin(sleep(LOOK_EVERY))));
            if next.poll_unpin(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
    }
}
