//! What a node knows of one peer, and what that comes to.

use std::time::Duration;

use cartwheel_channel::RELAPSE_WITHIN;

use super::round_trips::Estimate;
use crate::Time;
use crate::timing::health::{
    GIVE_UP_SILENCE, GIVE_UP_UNANSWERED, LAG, LAG_MEMORY, LONG_SILENCE, SHORT_SILENCE,
    SHORTEST_PING_PAUSE, UNREACHABLE_SILENCE,
};

/// This many unanswered requests are evidence enough after a short silence; fewer need a long one.
const MANY_ASKS: u32 = 16;

pub(super) struct Peer {
    pub dc: usize,
    pub estimate: Estimate,
    pub silence: Option<Silence>,
    /// When a round trip to it was last timed.
    pub last_timed: Time,
    last_took: Option<Duration>,
    /// When its own last request or ping came, or its data center came back.
    last_heard: Time,
    /// Of the last ping that it answered, however long that took.
    pub last_round_trip: Duration,
    /// Its last reply took longer than the link explains, so it had waited in a queue.
    pub is_lagging: bool,
    /// When it last replied.
    last_reply: Time,
    /// Since when it has been silent or lagging at every beat.
    troubled_since: Option<Time>,
    pub pinged: Time,
    /// When it was last found down at a beat.
    last_down: Option<Time>,
}

/// Requests that a peer has not replied to, nor to any since.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    /// When the first of them was sent.
    pub since: Time,
    pub unanswered: u32,
    /// When the peer was first heard from again. Its replies may be a slow round trip behind that.
    reappeared: Option<Time>,
    pub is_reported: bool,
}

impl Silence {
    pub fn since(now: Time) -> Self {
        Self {
            since: now,
            unanswered: 0,
            reappeared: None,
            is_reported: false,
        }
    }
}

impl Peer {
    pub fn new(dc: usize, estimate: Estimate) -> Self {
        Self {
            dc,
            estimate,
            silence: None,
            last_timed: Time::default(),
            last_heard: Time::default(),
            last_round_trip: Duration::ZERO,
            last_took: None,
            is_lagging: false,
            last_reply: Time::default(),
            troubled_since: None,
            pinged: Time::default(),
            last_down: None,
        }
    }

    pub fn asked(&mut self, now: Time) {
        let silence = self.silence.get_or_insert(Silence::since(now));
        silence.unanswered = silence.unanswered.saturating_add(1);
    }

    pub fn replied(&mut self, now: Time) {
        self.is_lagging |= self.silent_for(now) > LONG_SILENCE;
        (self.silence, self.last_reply) = (None, now);
    }

    /// A message that is no reply shows that the peer is alive, though not that it can be reached.
    pub fn heard(&mut self, now: Time) {
        // Once only, or a peer that is heard seldom over a link that is cut one way would be waited for without end.
        if let Some(silence) = &mut self.silence
            && now - silence.since.max(self.last_heard) > UNREACHABLE_SILENCE
        {
            silence.reappeared.get_or_insert(now);
        }
        self.last_heard = now;
    }

    /// Its data center was cut off, and is heard from again. A peer that had ignored many requests stays down until it
    /// replies, because the link to it has to be made again, and requests should not wait for that.
    pub fn rejoined(&mut self, now: Time) {
        self.silence
            .take_if(|silence| silence.unanswered < MANY_ASKS);
        self.heard(now);
    }

    /// `distance` is the shortest round trip to the peer's data center.
    pub fn timed(&mut self, took: Duration, distance: Duration, now: Time) {
        (self.last_timed, self.last_took) = (now, Some(took));
        self.is_lagging = took > distance + LAG;
        // Its queue has gone, and the times that it caused say nothing of the link.
        if !self.is_lagging && self.estimate.mean() > 2 * (distance + LAG) {
            self.estimate = Estimate::UNKNOWN;
        }
        self.estimate.add(took);
    }

    pub fn reply_time(&self, since: Time) -> Option<Duration> {
        self.last_took.filter(|_| self.last_timed >= since)
    }

    pub fn silent_for(&self, now: Time) -> Duration {
        self.silence
            .map_or(Duration::ZERO, |silence| now - silence.since)
    }

    /// Whether it has left requests unanswered for longer than its link explains.
    pub fn is_down(&self, now: Time) -> bool {
        let Some(Silence {
            since, unanswered, ..
        }) = self.silence
        else {
            return false;
        };
        let allowed = if unanswered >= MANY_ASKS {
            SHORT_SILENCE
        } else {
            LONG_SILENCE
        };
        now - since > allowed && now - since > allowed + self.estimate.timeout()
    }

    /// Whether it has ignored several requests for seconds. One lost ping is not a death.
    pub fn is_unreachable(&self, least_unanswered: u32, now: Time) -> bool {
        self.silence.is_some_and(|it| {
            now - it.since >= UNREACHABLE_SILENCE && it.unanswered >= least_unanswered
        })
    }

    /// Whether its silence is too long even for a link whose round trip is `round_trip`.
    pub fn has_outlasted(&self, round_trip: Duration, now: Time) -> bool {
        self.silence.is_some_and(
            |Silence {
                 since, reappeared, ..
             }| {
                now - since.max(self.last_heard) >= GIVE_UP_SILENCE + 2 * round_trip
                    || now - reappeared.unwrap_or(since) >= GIVE_UP_UNANSWERED + 2 * round_trip
            },
        )
    }

    pub fn beat(&mut self, now: Time) {
        // An overload makes every member lag, and to ping them all again would take minutes in a large cluster.
        let memory = LAG_MEMORY + 4 * self.last_took.unwrap_or_default();
        self.is_lagging &=
            self.silence.is_some() || now - self.last_reply.max(self.last_timed) < memory;
        let is_troubled = self.is_lagging || self.silent_for(now) > SHORT_SILENCE;
        self.troubled_since = is_troubled.then(|| self.troubled_since.unwrap_or(now));
    }

    /// Call at each beat. Says whether it has just gone down again, soon after it came back.
    pub fn take_relapse(&mut self, now: Time) -> bool {
        let since = now.saturating_sub(self.silent_for(now));
        self.is_down(now)
            && (self.last_down.replace(now))
                .is_some_and(|last| last < since && now - last < RELAPSE_WITHIN)
    }

    pub fn is_troubled(&self) -> bool {
        self.troubled_since.is_some()
    }

    /// The longer its trouble lasts, and the longer its pongs take, the less it is pinged. Otherwise the pings
    /// themselves would keep a thin link full, or a starved node busy, for ever. Any reply that was timed is as good as a pong.
    pub fn is_due_a_ping(&self, longest_pause: Duration, now: Time) -> bool {
        let troubled_for = self
            .troubled_since
            .map_or(Duration::ZERO, |since| now - since);
        let longest = longest_pause.max(self.last_round_trip / 2);
        // Only background work keeps away from one that lags, so there is no hurry to see it recover.
        let shortest = if self.silence.is_none() && self.is_lagging {
            longest
        } else {
            SHORTEST_PING_PAUSE
        };
        now - self.pinged.max(self.last_timed) >= (troubled_for / 6).clamp(shortest, longest)
    }
}
