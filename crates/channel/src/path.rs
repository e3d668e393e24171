//! Whether a peer answers by each way, how soon, and when to ask again. This outlives sessions.

use std::sync::LazyLock;
use std::time::Duration;

use cartwheel_wire::Time;

use crate::channel::Reverted;
use crate::packet::{Answer, Echo, Way};
use crate::sparse::{Blank, Sparse};
use crate::timing::{
    ACKNOWLEDGEMENT, BACKGROUND_PROBE, FIRST_ROUND_TRIP, JITTER, KNOCK, KNOCK_IN_SILENCE, LATE,
    PROBE, PROBE_IN_SILENCE, RELAPSE_WITHIN, SILENT,
};

/// However slow its last answer was, a peer's patience has room for so many.
const PROBES_BEFORE_SILENCE: u32 = 6;

/// How a peer is doing, best first. One that has been asked nothing is prompt.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    #[default]
    Prompt,
    /// It makes less progress than its link explains. This is a guess, and may only decide where work goes.
    Late,
    /// It has answered none of many probes. Only this excuses it from being told or asked.
    Silent,
}

/// One way to a peer, and back.
#[derive(Clone, Default)]
struct Path {
    last_stamp: Time,
    /// The stamp of the last packet that wanted an answer, and whether that could wait.
    asked: Time,
    could_wait: bool,
    /// The stamp of the first [call](crate::Channel::call) or welcome that is unanswered.
    called: Option<Time>,
    /// An echo of this stamp ends the wait. Further probes do not move it, or on a long link they would never end.
    awaited: Time,
    echoed: Time,
    answered_at: Time,
    /// How long the last answer took, queues included.
    lag: Duration,
    /// Since when an answer has been awaited, and none has come.
    waiting_since: Option<Time>,
    /// How much of the present backlog the peer was silent for.
    silence: Duration,
}

impl Blank for Path {
    fn blank(_: usize) -> &'static Self {
        static BLANK: LazyLock<Path> = LazyLock::new(Path::default);
        &BLANK
    }
}

#[derive(Clone, Default)]
pub(crate) struct Paths {
    paths: Sparse<Path>,
    /// The latest first.
    round_trips: Option<[Duration; 4]>,
    /// A round trip that has not been measured, and the last time at which a wait for the peer may begin and have room for it.
    presumed: Option<(Duration, Time)>,
    /// When the peer last fell silent, and when it last ceased to be.
    pub fell_silent: Time,
    returned: Time,
    /// Its answers are slow, and this node's datagrams are being lost in a queue.
    is_crowded_out: bool,
}

impl Paths {
    /// The stamp for a packet that is leaving.
    pub fn stamp(&mut self, way: Way, answer: Answer, now: Time) -> Time {
        let path = &mut self.paths[way as usize];
        path.last_stamp = now.max(path.last_stamp + Duration::from_micros(1));
        if answer != Answer::Never {
            (path.asked, path.could_wait) = (path.last_stamp, answer == Answer::Soon);
            if path.waiting_since.is_none() {
                (path.waiting_since, path.awaited) = (Some(now), path.asked);
            }
        }
        path.last_stamp
    }

    /// A silence says nothing of how much a stream has queued. It has more likely broken, and only a probe shows what it lost.
    pub fn end_silence(&mut self, now: Time) {
        self.returned = now;
        for way in Way::ALL {
            if self.is_waiting(way) {
                self.paths[way as usize].silence += now - self.fell_silent;
            }
        }
    }

    /// Whether it fell silent soon after it had last come back.
    pub fn has_relapsed(&self) -> bool {
        self.returned > Time::default() && self.fell_silent - self.returned < RELAPSE_WITHIN
    }

    /// The last datagram was a call, so its loss is not held against the peer.
    pub fn excuse_last(&mut self) {
        self.paths[Way::Datagram as usize].waiting_since = None;
    }

    /// The last packet is likely to be answered, though that is not waited for.
    pub fn time_last(&mut self, way: Way) {
        let path = &mut self.paths[way as usize];
        path.called.get_or_insert(path.last_stamp);
    }

    /// The last packet brings something new, so an answer to an earlier one is not enough.
    pub fn await_last(&mut self, way: Way) {
        let path = &mut self.paths[way as usize];
        path.awaited = path.asked;
    }

    /// Gives the round trip, if the echo is a new one and an answer was awaited.
    pub fn echoed(
        &mut self,
        way: Way,
        echo: Echo,
        now: Time,
    ) -> Result<Option<Duration>, Reverted> {
        let path = &mut self.paths[way as usize];
        if echo.stamp > path.last_stamp {
            return Err(Reverted);
        }
        if echo.stamp <= path.echoed {
            return Ok(None);
        }
        // On a link that has grown long, many probes are under way when the first is answered. Each of them times it.
        let is_for_a_probe = path.echoed < path.asked;
        (path.echoed, path.answered_at) = (echo.stamp, now);
        if echo.stamp >= self.returned.min(path.asked) {
            path.silence = Duration::ZERO;
        }
        let called = path.called.take_if(|called| *called <= echo.stamp);
        // A peer that speaks after a lull echoes whatever came last, which may be from before this wait.
        let is_old = path.waiting_since.is_some_and(|since| echo.stamp < since);
        // A welcome asks nothing, so its echo only times the link.
        let was_asked = path.waiting_since.is_some() || called.is_some_and(|it| it <= path.asked);
        if let Some(since) = path.waiting_since {
            // An echo that was held shows only that the peer was in reach before that.
            let reached = since.max(now.saturating_sub(echo.held.into()));
            path.waiting_since = (echo.stamp < path.awaited).then_some(reached);
        } else if called.is_none() && !is_for_a_probe {
            return Ok(None);
        }
        let took = (now - echo.stamp).saturating_sub(echo.held.into());
        path.lag = took;
        // The two clocks run at different rates, so taking a long time on the peer's from this one's can leave too little.
        if Duration::from(echo.held) > 2 * ACKNOWLEDGEMENT {
            return Ok((was_asked && !is_old).then(|| took.max(self.round_trip())));
        }
        if way == self.quick_way() {
            // The first answer may have waited out a pause, so a long one needs as much proof as a link that has grown.
            let round_trips = self.round_trips.get_or_insert([took.min(PROBE); _]);
            round_trips.rotate_right(1);
            round_trips[0] = took;
            self.presumed.take_if(|_| took <= KNOCK);
        }
        Ok(was_asked.then_some(took))
    }

    /// The shortest of the last few. So one stall does not lengthen it, and a longer link soon does.
    pub fn measured_round_trip(&self) -> Option<Duration> {
        self.round_trips?.into_iter().min()
    }

    pub fn round_trip(&self) -> Duration {
        self.measured_round_trip().unwrap_or(FIRST_ROUND_TRIP)
    }

    /// How the quick track's small frames go: by stream only while that works and datagrams do not. A full link lets some
    /// datagrams through, and each frame that followed one would cost several slow round trips. So there the stream comes first.
    pub fn quick_way(&self) -> Way {
        if !self.is_crowded_out {
            return self.either(Way::Datagram, Way::Stream);
        }
        let [datagram, stream] = [Way::Datagram, Way::Stream].map(|it| &self.paths[it as usize]);
        match stream.waiting_since {
            Some(since) if datagram.echoed >= since + stream.lag + KNOCK => Way::Datagram,
            _ => Way::Stream,
        }
    }

    /// An answer has come by this way. Says whether it shows a full link: it was slow, and has overtaken a datagram's.
    pub fn follow_queue(&mut self, way: Way, took: Duration, is_link_full: bool) -> bool {
        let is_slow = took > KNOCK;
        let shows_it = is_slow && way == Way::Stream && self.either(Way::Datagram, way) == way;
        match way {
            Way::Stream => self.is_crowded_out = is_slow && is_link_full,
            Way::Datagram => self.is_crowded_out &= is_slow,
            _ => {}
        }
        shows_it
    }

    /// The `spare` way only while that works and the `usual` one does not.
    pub fn either(&self, usual: Way, spare: Way) -> Way {
        match self.knock_at(usual) {
            Some(knock) if self.paths[spare as usize].echoed >= knock => spare,
            _ => usual,
        }
    }

    /// When a way will have gone unanswered for long enough to try its spare.
    pub fn knock_at(&self, usual: Way) -> Option<Time> {
        Some(self.paths[usual as usize].waiting_since? + KNOCK)
    }

    pub fn is_waiting(&self, way: Way) -> bool {
        self.paths[way as usize].waiting_since.is_some()
    }

    pub fn waiting_since(&self) -> Option<Time> {
        self.paths[self.quick_way() as usize].waiting_since
    }

    /// When the peer becomes late and when silent, if nothing comes.
    pub fn deadlines(&self) -> Option<(Time, Time)> {
        let since = self.waiting_since()?;
        Some((since + self.round_trip() + LATE, since + self.patience()))
    }

    pub fn patience(&self) -> Duration {
        let presumed = self
            .presumed
            .filter(|(_, until)| self.waiting_since().is_some_and(|it| it <= *until));
        (2 * self.round_trip()).max(presumed.map_or(Duration::ZERO, |it| it.0)) + SILENT
    }

    /// This lasts until the peer answers promptly, or for as long as it takes to time the link.
    pub fn presume(&mut self, round_trip: Duration, now: Time) {
        self.presumed = Some((round_trip, now + 2 * round_trip + SILENT));
    }

    pub fn last_asked(&self, way: Way) -> Time {
        self.paths[way as usize].asked
    }

    /// When to ask a peer that has answered everything whether it is still there.
    pub fn next_check(&self, way: Way) -> Time {
        let pause = if way == self.quick_way() { LATE } else { KNOCK };
        self.paths[way as usize].answered_at + pause
    }

    /// When to ask again for an answer that is missing. `in_silence` is the longest pause between datagrams, if the peer is silent or a stream has replaced them.
    pub fn next_probe(&self, way: Way, in_silence: Option<Duration>) -> Time {
        let path = &self.paths[way as usize];
        let waited = (path.waiting_since).map_or(Duration::ZERO, |since| path.asked - since);
        let backlog = match path.waiting_since.is_some_and(|it| it <= path.answered_at) {
            true => path.asked - path.echoed,
            false => waited,
        };
        let backlog = backlog.saturating_sub(path.silence);
        let round_trip = self.round_trip();
        let slowest = self.round_trips.and_then(|it| it.into_iter().max());
        let overdue = slowest.unwrap_or(round_trip).min(round_trip + LATE / 2)
            + JITTER
            + ACKNOWLEDGEMENT * u32::from(path.could_wait);
        // A long link gets several datagrams in a round trip, so that a few losses never make a silence.
        let least = overdue.min((overdue / 4).clamp(PROBE, KNOCK));
        // A slow answer may have waited behind probes and their answers, which at a steady pace would keep that queue full.
        let least = match (path.lag > KNOCK, in_silence) {
            (false, _) => least,
            (true, None) => least.max((path.lag / 2).min(self.patience() / PROBES_BEFORE_SILENCE)),
            (true, Some(_)) => least.max((path.lag / 2).min(PROBE_IN_SILENCE)),
        };
        let pause = match (way, in_silence) {
            (Way::Datagram, None) => waited.min(PROBE).max(least),
            (Way::Datagram, Some(longest)) => (waited / 4).min(longest).max(least),
            (Way::Background | Way::Giant | Way::Sync, None) => {
                // Probes would otherwise keep a thin stream full by themselves.
                let least = (2 * path.lag.max(round_trip)).min(KNOCK_IN_SILENCE);
                waited.clamp(KNOCK, BACKGROUND_PROBE).max(least)
            }
            // A stream drops nothing, so probes at a steady pace would pile up in a narrow one.
            (_, None) => (waited.clamp(KNOCK, PROBE_IN_SILENCE))
                .max(2 * round_trip)
                .max(backlog / 2),
            (_, Some(_)) => waited.clamp(KNOCK, KNOCK_IN_SILENCE),
        };
        path.asked + pause
    }
}
