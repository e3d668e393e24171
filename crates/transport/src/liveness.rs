//! Whether a link still works, judged from the traffic that it carries anyway.
//!
//! Every datagram acknowledges the latest that has come the other way. When datagrams go unacknowledged, the sender
//! **knocks**: it sends a small datagram that the peer's transport answers at once. When nothing at all is heard
//! through several knocks, the link is suspended. Nothing here has a timer, so an idle link costs nothing.

use std::time::Duration;

use tokio::time::Instant;

/// How long a peer may leave knocks or a stream's bytes unanswered, beyond so many of its round trips.
/// Left to itself, TCP would back off for minutes, and a healed link would wait for it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
const ROUND_TRIPS_OF_PATIENCE: u32 = 4;
pub(crate) const LONGEST_PATIENCE: Duration = Duration::from_secs(120);
const KNOCKS_TO_GIVE_UP: u32 = 4;
/// An acknowledgement is overdue after two round trips, or after this if that is longer.
const SOONEST_OVERDUE: Duration = Duration::from_millis(50);
/// The pause between knocks doubles so many times.
const MAX_DOUBLINGS: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Liveness {
    /// Measured by the handshake. It can only fall afterwards, because an acknowledgement waits until the peer has
    /// something to say. A path that grows much longer fails until the link is reset, and so is measured again.
    round_trip: Duration,
    /// The datagram whose acknowledgement is being timed.
    timed: Option<u32>,
    timed_at: Instant,
    acknowledged: u32,
    /// When the datagrams that have been sent since the last news of one are next overdue.
    due: Option<Instant>,
    times_overdue: u32,
    silence: Option<Silence>,
}

/// Nothing has been heard since the first of these knocks.
#[derive(Clone, Copy)]
struct Silence {
    since: Instant,
    knocks: u32,
}

/// What to do about a link on which messages have just been sent.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    CarryOn,
    Knock,
    GiveUp,
}

pub(crate) fn patience(round_trip: Duration) -> Duration {
    (PATIENCE + ROUND_TRIPS_OF_PATIENCE * round_trip.min(LONGEST_PATIENCE)).min(LONGEST_PATIENCE)
}

impl Liveness {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        let (timed, due, silence) = (None, None, None);
        Self {
            round_trip,
            timed,
            timed_at: now,
            acknowledged: 0,
            due,
            times_overdue: 0,
            silence,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Messages have been sent, the last of them in the datagram `serial`.
    pub fn sent(&mut self, now: Instant, serial: u32) -> Verdict {
        if self.timed.is_none() && now >= self.timed_at + SAMPLE_INTERVAL {
            (self.timed, self.timed_at) = (Some(serial), now);
        }
        let wait = |doublings: u32| {
            (SOONEST_OVERDUE * (1 << doublings.min(MAX_DOUBLINGS))).max(2 * self.round_trip)
        };
        if now < *self.due.get_or_insert(now + wait(0)) {
            return Verdict::CarryOn;
        }
        self.due = Some(now + wait(self.times_overdue));
        self.times_overdue = self.times_overdue.saturating_add(1);
        // Once is ordinary: a reply is not acknowledged until the peer next has something to say.
        if self.times_overdue == 1 {
            return Verdict::CarryOn;
        }
        let silence = self.silence.get_or_insert(Silence {
            since: now,
            knocks: 0,
        });
        silence.knocks += 1;
        match silence.knocks > KNOCKS_TO_GIVE_UP && now >= silence.since + patience(self.round_trip)
        {
            true => Verdict::GiveUp,
            false => Verdict::Knock,
        }
    }

    /// Something has come from the peer, by datagram or by stream. Says whether a knock had gone unanswered.
    pub fn heard(&mut self) -> bool {
        self.silence.take().is_some_and(|it| it.knocks > 1)
    }

    /// What was sent before now is no longer waited for.
    pub fn begin_again(&mut self) {
        (self.timed, self.due, self.times_overdue) = (None, None, 0);
    }

    /// The peer has seen the last of the first `count` datagrams.
    pub fn acknowledged(&mut self, now: Instant, count: u32) {
        if count > self.acknowledged {
            (self.acknowledged, self.due, self.times_overdue) = (count, None, 0);
        }
        if self.timed.take_if(|serial| *serial < count).is_some() {
            // It falls slowly, so that a queue which drains for a moment does not cost the link its patience.
            self.round_trip = (now - self.timed_at).clamp(self.round_trip * 3 / 4, self.round_trip);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Sends a datagram every 10 ms into silence. Returns how long the link lasted, and how many knocks it took.
    fn cut(liveness: &mut Liveness, start: Instant) -> (Duration, usize) {
        let verdicts = (0..).map(|tick| liveness.sent(start + 10 * tick * MS, u32::MAX));
        let verdicts: Vec<_> = verdicts
            .take_while(|verdict| *verdict != Verdict::GiveUp)
            .collect();
        (
            10 * verdicts.len() as u32 * MS,
            verdicts.iter().filter(|it| **it == Verdict::Knock).count(),
        )
    }

    #[test]
    fn a_link_made_over_a_slow_path_loses_its_patience_when_the_path_mends() {
        let start = Instant::now();
        let [mut slow, mut mended] = [(); 2].map(|()| Liveness::new(start, 5000 * MS));
        assert!(cut(&mut slow, start).0 > 23_000 * MS);

        for second in 1..60 {
            let now = start + second * 1000 * MS;
            assert_eq!(mended.sent(now, second), Verdict::CarryOn);
            mended.acknowledged(now + 20 * MS, second + 1);
        }
        let (lasted, knocks) = cut(&mut mended, start + 60_000 * MS);
        assert!(
            (PATIENCE..PATIENCE + 700 * MS).contains(&lasted) && knocks <= 12,
            "{lasted:?}, {knocks}"
        );
    }
}
