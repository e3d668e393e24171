//! What goes to one peer at the end of a turn, and when it must next be looked at.

use std::time::Duration;

use cartwheel_wire::Time;

use super::{Peer, Stranger};
use crate::meters::Counters;
use crate::outbound::{Outbound, Reason};
use crate::packet::{
    Answer, Body, Echo, FRAME_HEADER_BYTES, Nonce, PACKET_ROOM, Packet, Track, Way,
};
use crate::path::Verdict;
use crate::queue::Backlog;
use crate::ration::{Pace, Ration};
use crate::timing::{KNOCK, LATE, PROBE, PROBE_IN_A_CROWD};

/// A probe by stream may need a dial, which takes about so many packets.
const PROBES_LIKE_A_KNOCK: u32 = 4;

/// What all peers share during one flush.
pub(crate) struct Flush<'a> {
    pub now: Time,
    pub fresh: &'a mut dyn FnMut() -> u64,
    pub emit: &'a mut dyn FnMut(Packet),
    pub counters: &'a mut Counters,
    pub ration: &'a mut Ration,
    pub pace: Pace,
    pub backlog: Backlog,
}

impl Peer {
    pub fn flush(&mut self, flush: &mut Flush) {
        let has_come = |deadline: Option<Time>| deadline.is_some_and(|at| at <= flush.now);
        self.is_mute = has_come(self.paths.deadlines().map(|(late, _)| late));
        let was_silent = self.verdict == Verdict::Silent;
        self.verdict = if has_come(self.silent_at(flush.pace)) {
            Verdict::Silent
        } else if has_come(self.late_at()) {
            Verdict::Late
        } else {
            Verdict::Prompt
        };
        match (was_silent, self.verdict == Verdict::Silent) {
            (false, true) => self.paths.fell_silent = flush.now,
            (true, false) => self.paths.end_silence(flush.now),
            _ => {}
        }
        if self.can_send_frames() {
            for track in Track::ALL.into_iter().take(self.tracks.used().count()) {
                self.send_frames(track, flush);
            }
        }
        if std::mem::take(&mut self.is_hailed) && self.verdict == Verdict::Silent {
            self.probe(Way::Datagram, flush);
        }
        for way in self.ways() {
            if let Some(stranger) = self.strangers[way as usize].take() {
                self.answer_stranger(way, stranger, flush);
            }
            let has_come = |deadline: Option<Time>| deadline.is_some_and(|at| at <= flush.now);
            if has_come(self.next_probe(way, flush.pace)) {
                self.probe(way, flush);
            } else if has_come(self.answer_by(way)) {
                self.send_data(way, Answer::Never, &[], flush);
            }
        }
        if std::mem::take(&mut self.is_called) && !self.paths.is_waiting(Way::Datagram) {
            self.probe(Way::Datagram, flush);
            self.paths.excuse_last();
            self.paths.time_last(Way::Datagram);
        }
    }

    /// When a flush will next do anything, if nothing happens meanwhile.
    pub fn deadline(&self, pace: Pace) -> Option<Time> {
        let verdict = match self.verdict {
            Verdict::Prompt => self.late_at(),
            Verdict::Late => self.silent_at(pace),
            Verdict::Silent => None,
        };
        let quick = self.track(Track::Quick);
        let review = pace.under_strain.map(|(_, review)| review);
        let frames = [quick.next_repeat(), quick.next_new()];
        let by_way = |way| [self.next_probe(way, pace), self.answer_by(way)];
        (self.ways().flat_map(by_way))
            .chain(frames.into_iter().filter(|_| self.can_send_frames()))
            .chain([verdict, review.filter(|_| self.is_deaf())])
            .flatten()
            .min()
    }

    /// A silent peer gets only probes, so nothing piles up in the network or in its socket.
    fn can_send_frames(&self) -> bool {
        self.session.is_some() && self.verdict != Verdict::Silent
    }

    /// Those by which anything may be due.
    fn ways(&self) -> impl Iterator<Item = Way> + use<> {
        let sent_by = Way::ALL.partition_point(|it| self.tracks.is_used(it.track() as usize));
        Way::ALL
            .into_iter()
            .take(sent_by.max(self.ways_heard.into()))
    }

    fn track(&self, track: Track) -> &Outbound {
        &self.tracks[track as usize]
    }

    fn late_at(&self) -> Option<Time> {
        let stalled = (self.track(Track::Quick)).stalled_since(self.paths.round_trip());
        let unanswered = self.paths.deadlines().map(|(late, _)| late);
        stalled
            .map(|it| it + LATE)
            .into_iter()
            .chain(unanswered)
            .min()
    }

    /// However few probes the ration allows, a peer is asked four times first.
    fn silent_at(&self, pace: Pace) -> Option<Time> {
        let grace = match self.verdict == Verdict::Silent || self.is_pressing() {
            true => Duration::ZERO,
            false => 3 * pace.always.saturating_sub(PROBE_IN_A_CROWD),
        };
        self.paths.deadlines().map(|(_, silent)| silent + grace)
    }

    /// Few of a crowd owe a reply, and those must not wait behind the others.
    fn is_pressing(&self) -> bool {
        self.is_watched && self.session.is_some()
    }

    fn answer_by(&self, way: Way) -> Option<Time> {
        self.session.as_ref()?.answer_by(way)
    }

    fn next_probe(&self, way: Way, pace: Pace) -> Option<Time> {
        let (paths, track) = (&self.paths, self.track(way.track()));
        // No client waits for background work, and probes at the usual pace would fill a thin link.
        let are_idle = |tracks: &[Track]| tracks.iter().all(|it| self.track(*it).is_idle());
        let is_urgent = self.is_watched
            || !are_idle(&[Track::Quick, Track::Bulk])
            || are_idle(&[Track::Background, Track::Giant, Track::Sync]);
        let (rationed, knock_delay) = match self.is_pressing() {
            true => (PROBE_IN_A_CROWD.min(pace.always / 4), Duration::ZERO),
            false => (pace.always, 2 * pace.always.saturating_sub(PROBE)),
        };
        // In a crowd only the first probes are quick, which mend a loss.
        let waited = (paths.waiting_since().filter(|_| self.is_in_crowd))
            .map_or(Duration::ZERO, |since| paths.last_asked(way) - since);
        let rationed = rationed.max(PROBE_IN_A_CROWD.min(4 * waited));
        let knock_delay = knock_delay.max(2 * KNOCK * u32::from(self.is_in_crowd));
        let again = || {
            let (least, longest) = match self.is_wanted && is_urgent {
                true => (Duration::ZERO, PROBE),
                false => pace.in_silence,
            };
            let least = pace.under_strain.map_or(least, |(shared, _)| shared);
            let is_bypassed = way == Way::Datagram && paths.quick_way() != way;
            let is_silent = self.verdict == Verdict::Silent || is_bypassed;
            let least = rationed.max(match is_silent {
                true => least * cost(way),
                false => 2 * PROBE * u32::from(self.is_in_bulk && !self.is_watched),
            });
            (paths.next_probe(way, is_silent.then_some(longest))).max(paths.last_asked(way) + least)
        };
        let is_quick = way == paths.quick_way();
        let is_awaited = paths.is_waiting(way) && (is_quick || way == Way::Datagram);
        if is_awaited || track.first_missing().is_some_and(|(_, by)| by == way) {
            Some(again())
        } else if is_quick {
            let is_busy = self.is_watched || !self.tracks.used().all(Outbound::is_idle);
            match self.session {
                Some(_) => (is_busy && is_urgent).then(|| paths.next_check(way) + rationed),
                None => is_busy.then(Time::default),
            }
        } else if way == Way::Stream {
            paths
                .knock_at(Way::Datagram)
                .map(|knock| (knock + knock_delay).max(again()))
        } else if way == Way::Spare {
            let knock = track.first_missing().and(paths.knock_at(Way::Medium));
            knock.map(|knock| knock.max(again()))
        } else {
            let is_busy = self.session.is_some() && !track.is_idle();
            is_busy.then(|| paths.next_check(way).max(again()))
        }
    }

    fn probe(&mut self, way: Way, flush: &mut Flush) {
        flush.counters.probes += 1;
        if self.verdict != Verdict::Silent || self.is_wanted {
            flush.ration.spend(cost(way), flush.now);
        }
        self.is_wanted &= way != Way::Datagram;
        if self.session.is_none() {
            let from = self.next_name(flush);
            return self.emit(way, Answer::AtOnce, Body::Hello { from }, flush);
        }
        let missing = self.track(way.track()).first_missing();
        let worth_carrying = missing.filter(|(_, by)| {
            (*by, way, self.verdict) == (Way::Datagram, Way::Datagram, Verdict::Prompt)
        });
        let frame = worth_carrying.map(|(number, _)| (number, Reason::Probe));
        self.send_data(way, Answer::AtOnce, frame.as_slice(), flush);
    }

    fn next_name(&mut self, flush: &mut Flush) -> Nonce {
        *self.next_name.get_or_insert_with(|| Nonce((flush.fresh)()))
    }

    fn answer_stranger(&mut self, way: Way, stranger: Stranger, flush: &mut Flush) {
        let to = stranger.name;
        let echo = Echo {
            stamp: stranger.stamp,
            held: (flush.now - stranger.came).into(),
        };
        let body = match &self.session {
            _ if !stranger.is_hello => Body::Unknown { to, echo },
            // A caller that has been reverted to before the welcome must meet the same session, to find that out.
            Some(session) if session.theirs == to => {
                let from = session.mine;
                Body::Welcome { from, to, echo }
            }
            _ => {
                let from = self.next_name(flush);
                Body::Welcome { from, to, echo }
            }
        };
        self.emit(way, Answer::Never, body, flush);
        if stranger.is_hello {
            self.paths.time_last(way);
        }
    }

    fn emit(&mut self, way: Way, answer: Answer, body: Body, flush: &mut Flush) {
        let stamp = self.paths.stamp(way, answer, flush.now);
        (flush.emit)(Packet { way, stamp, body });
    }

    fn send_frames(&mut self, track: Track, flush: &mut Flush) {
        let mut due = Vec::new();
        let may_repeat = !self.is_in_bulk && flush.ration.allows_repeats(flush.now);
        self.tracks[track as usize].take_due(flush.now, may_repeat, flush.fresh, &mut due);
        let mut rest = &due[..];
        while let Some((first, _)) = rest.first() {
            let outbound = self.track(track);
            let way = match track {
                Track::Quick if outbound.needs_stream(*first) => Way::Stream,
                Track::Quick => self.paths.quick_way(),
                Track::Medium => self.paths.either(Way::Medium, Way::Spare),
                Track::Bulk => Way::Bulk,
                Track::Background => Way::Background,
                Track::Giant => Way::Giant,
                Track::Sync => Way::Sync,
            };
            let mut bytes = 0;
            let fitting = rest.iter().take_while(|(number, _)| {
                bytes += FRAME_HEADER_BYTES + outbound.bytes_of(*number);
                bytes <= PACKET_ROOM
            });
            let together;
            (together, rest) = rest.split_at(fitting.count().max(1));
            let urgency = |&(number, reason): &(u64, Reason)| match reason {
                Reason::New if !outbound.is_step(number) => Answer::Soon,
                Reason::Repeat => Answer::Soon,
                _ => Answer::AtOnce,
            };
            let answer = together.iter().map(urgency).max().expect("there is one");
            self.send_data(way, answer, together, flush);
        }
    }

    fn send_data(&mut self, way: Way, answer: Answer, frames: &[(u64, Reason)], flush: &mut Flush) {
        let session = self.session.as_mut().expect("only a session has data");
        let track = &mut self.tracks[way.track() as usize];
        let stamp = self.paths.stamp(way, answer, flush.now);
        if frames.iter().any(|(_, reason)| *reason != Reason::Probe) {
            self.paths.await_last(way);
        }
        let mut data = session.data(flush.now, way, answer, track.received(), flush.backlog);
        for &(number, reason) in frames {
            match reason {
                Reason::New => flush.counters.frames_sent += 1,
                Reason::Lost => flush.counters.frames_resent += 1,
                Reason::Repeat => flush.counters.frames_repeated += 1,
                Reason::Probe => {}
            }
            data.frames.push(track.dispatch(number, reason, way, stamp));
        }
        let body = Body::Data(data);
        (flush.emit)(Packet { way, stamp, body });
    }
}

/// Of a probe, in datagrams.
fn cost(way: Way) -> u32 {
    match way {
        Way::Datagram => 1,
        _ => PROBES_LIKE_A_KNOCK,
    }
}
