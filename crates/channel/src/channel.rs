//! The channel as a node sees it. Nothing here takes time in proportion to the number of peers, unless it says so.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cartwheel_ring::{Map, NodeId};
use cartwheel_wire::Time;

use crate::credit::Credit;
use crate::meters::{Counters, Gauges};
use crate::packet::{Packet, Track, Way, weight};
use crate::path::Verdict;
use crate::peer::{Flush, Peer};
use crate::queue::{Backlog, Delivery, Queue};
use crate::ration::Ration;
use crate::timing::{KNOCK, SILENT};

/// So many peers can be asked something ten times a second, by every node at once, without filling a link.
pub const HANDFUL: usize = 25;
/// When more than this waits for all peers together, the session with the most is ended.
const MAX_OUTBOUND_WEIGHT: usize = 256 << 20;
/// When this much has come and not been taken, further frames are dropped. They are sent again once there is room.
const MAX_INBOUND_WEIGHT: usize = 128 << 20;
/// Twice the most names that a cluster can list. Further peers are not heard.
const MAX_PEERS: usize = 1 << 17;

/// One node's sessions with all of its peers.
///
/// Its clock should stand still while the process does, so that a pause is not held against the peers.
#[derive(Clone, Default)]
pub struct Channel {
    peers: Map<NodeId, Box<Peer>>,
    last_serial: u64,
    /// The items of each part, with the version that first had it.
    state: Vec<(Vec<Vec<u8>>, u64)>,
    state_version: u64,
    queue: Queue,
    events: VecDeque<(NodeId, Event)>,
    to_flush: Vec<NodeId>,
    timers: BTreeSet<(Time, NodeId)>,
    ration: Ration,
    counters: Counters,
    gauges: Gauges,
}

/// Names a session within this process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionId(u64);

/// Names a time in which a peer remembers every step that it has acknowledged: a session, or a part of one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Memory(SessionId, u64);

/// Where an item or a step lies among all that has been sent to a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Position {
    peer: NodeId,
    session: u64,
    track: Track,
    frame: u64,
}

impl Position {
    pub fn peer(self) -> NodeId {
        self.peer
    }

    pub fn session(self) -> SessionId {
        SessionId(self.session)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Waiting,
    /// The peer has taken it and all before it in its track, from this history of the sender and no other.
    Acknowledged,
    /// Its session has ended. The peer may have had it, and may have forgotten.
    Void,
}

/// A change in a peer's standing. There is none for anything that the caller has done itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// More has been acknowledged, so there may be credit again.
    Acknowledged,
    /// Everything that was sent is [void](Fate::Void), and nothing more will be delivered from that session.
    Ended,
    Judged(Verdict),
}

/// A peer has proof that this process was put back to a memory snapshot. The caller must [`Channel::reset`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reverted;

/// Sending. Nothing leaves before the flush.
impl Channel {
    /// Sets the items that begin every session. Each peer also gets them before anything that is sent from now on. So a
    /// peer reads every item of the quick track under the state in which it was sent.
    ///
    /// They come in parts. A peer is not sent a part again, in one session, while every state since has had it.
    pub fn set_state(&mut self, parts: Vec<Vec<Vec<u8>>>) {
        if self.state.iter().map(|(items, _)| items).ne(&parts) {
            self.state_version += 1;
            let earlier = std::mem::take(&mut self.state);
            for part in parts {
                let same = earlier.iter().find(|(items, _)| *items == part);
                let since = same.map_or(self.state_version, |(_, since)| *since);
                self.state.push((part, since));
            }
        }
    }

    /// Whether the peer has been sent the present state in this session.
    pub fn has_sent_state(&self, peer: NodeId) -> bool {
        (self.peers.get(&peer)).is_some_and(|it| it.state_sent == self.state_version)
    }

    /// Sends an item that needs no credit: a reply, or anything else whose number is bounded by other means.
    pub fn send(&mut self, to: NodeId, track: Track, item: &[u8]) -> Position {
        self.push(to, track, Some((item, false)))
    }

    /// Sends an item that makes work for the peer. Call it only while there is [credit](Self::credit). The item may be
    /// larger than that, or a large one would never leave.
    pub fn request(&mut self, to: NodeId, track: Track, item: &[u8]) -> Position {
        debug_assert!(self.credit(to, track) > 0, "a request had no credit");
        self.push(to, track, Some((item, true)))
    }

    /// Sends nothing but the state, and asks for the acknowledgement at once. If this process is put back to a snapshot, at
    /// most one of its two histories gets that for a later step, in any session that was [open](Self::session) in the snapshot.
    pub fn step(&mut self, to: NodeId) -> Position {
        self.push(to, Track::Quick, None)
    }

    /// A step that goes to all peers at once. Beyond a handful their answers queue up, so it is neither repeated nor soon asked after.
    pub fn step_in_bulk(&mut self, to: NodeId) -> Position {
        let peer = self.peers.get(&to);
        let is_all =
            peer.is_none_or(|it| it.is_in_bulk || it.tracks[Track::Quick as usize].is_idle());
        let position = self.step(to);
        let is_in_bulk = is_all && self.peers.len() > HANDFUL;
        self.change(to, |peer, _| peer.is_in_bulk = is_in_bulk);
        position
    }

    /// How many more bytes of requests the peer can take.
    pub fn credit(&self, to: NodeId, track: Track) -> usize {
        match self.peers.get(&to) {
            Some(peer) if track == Track::Quick && peer.verdict != Verdict::Prompt => {
                peer.tracks[track as usize].credit_if_late(peer.is_mute)
            }
            Some(peer) => peer.tracks[track as usize].credit(),
            None => Credit::new(track).left(),
        }
    }

    /// Whether the quick track to a peer is flowing, so that a few datagrams more would delay nothing.
    pub fn has_quick_room(&self, to: NodeId) -> bool {
        self.peers.get(&to).is_some_and(|it| {
            it.verdict == Verdict::Prompt && it.tracks[Track::Quick as usize].is_flowing()
        })
    }

    pub fn fate(&self, position: Position) -> Fate {
        let peer = self.peers.get(&position.peer);
        match peer.filter(|peer| peer.serial == position.session) {
            None => Fate::Void,
            Some(peer) if peer.tracks[position.track as usize].taken() < position.frame => {
                Fate::Waiting
            }
            Some(_) => Fate::Acknowledged,
        }
    }

    fn push(&mut self, to: NodeId, track: Track, item: Option<(&[u8], bool)>) -> Position {
        let (state, version) = (std::mem::take(&mut self.state), self.state_version);
        let position = self.change(to, |peer, _| {
            let quick = &mut peer.tracks[Track::Quick as usize];
            let sent = std::mem::replace(&mut peer.state_sent, version);
            if sent != version {
                let news = state.iter().filter(|(_, since)| *since > sent);
                (news.flat_map(|(items, _)| items)).for_each(|it| quick.push(it, 0, false));
            }
            let after = if track == Track::Quick {
                0
            } else {
                quick.end()
            };
            let outbound = &mut peer.tracks[track as usize];
            match item {
                Some((item, is_request)) => outbound.push(item, after, is_request),
                None => outbound.push_step(),
            }
            (peer.is_wanted, peer.is_in_bulk) = (true, false);
            Position {
                peer: to,
                session: peer.serial,
                track,
                frame: outbound.end(),
            }
        });
        self.state = state;
        position
    }
}

/// Peers.
impl Channel {
    /// As of the last flush.
    pub fn verdict(&self, peer: NodeId) -> Verdict {
        (self.peers.get(&peer)).map_or(Verdict::Prompt, |peer| peer.verdict)
    }

    /// Whether the peer answers by stream, and no datagram.
    pub fn answers_only_by_stream(&self, peer: NodeId) -> bool {
        (self.peers.get(&peer)).is_some_and(|it| it.is_deaf() && it.verdict != Verdict::Silent)
    }

    /// Since when the peer could have taken more of a track, and has not.
    pub fn stalled_since(&self, peer: NodeId, track: Track) -> Option<Time> {
        let peer = self.peers.get(&peer)?;
        peer.tracks[track as usize].stalled_since(peer.paths.round_trip())
    }

    /// The one that is open, as far as this end knows.
    pub fn session(&self, peer: NodeId) -> Option<SessionId> {
        let peer = self.peers.get(&peer)?;
        peer.session.as_ref().map(|_| SessionId(peer.serial))
    }

    /// The peer's present one. It has changed by the time that any step is acknowledged under the next.
    pub fn memory(&self, peer: NodeId) -> Option<Memory> {
        let peer = self.peers.get(&peer)?;
        Some(Memory(
            SessionId(peer.serial),
            peer.session.as_ref()?.doubts_heard,
        ))
    }

    /// This process may have been put back to a snapshot, and have forgotten steps that it acknowledged. Its sessions go on, but
    /// each peer sees another [`Memory`]. `fresh` is as for a [flush](Self::flush). This takes time for each peer.
    pub fn doubt_memory(&mut self, fresh: u32) {
        (self.peers.values_mut()).for_each(|peer| peer.doubt_memory(fresh));
    }

    /// `None` until the peer has answered.
    pub fn round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.peers.get(&peer)?.paths.measured_round_trip()
    }

    /// How long the peer may leave everything unanswered before it is silent.
    pub fn patience(&self, peer: NodeId) -> Duration {
        (self.peers.get(&peer)).map_or(SILENT, |peer| peer.paths.patience())
    }

    /// Gives a peer the patience for a longer link than has been measured. One that has only just fallen silent is so no longer.
    pub fn presume_round_trip(&mut self, peer: NodeId, round_trip: Duration, now: Time) {
        self.change(peer, |peer, _| peer.paths.presume(round_trip, now));
    }

    /// Sends one probe, unless the peer is being probed anyway. Its answer opens a session and times the round trip. No answer
    /// has no consequence, so this suits a search among many peers, of whom a step would leave each to be probed until it answered.
    pub fn call(&mut self, peer: NodeId) {
        self.change(peer, |peer, _| {
            (peer.is_called, peer.is_wanted) = (true, true)
        });
    }

    /// Probes a silent peer at once, whatever the ration.
    pub fn hail(&mut self, peer: NodeId) {
        self.change(peer, |peer, _| peer.is_hailed = true);
    }

    /// A peer can acknowledge a request, and die before it replies. So watch it for as long as it owes any reply: it is
    /// then probed, and its verdict stays true.
    pub fn watch(&mut self, peer: NodeId, is_watched: bool) {
        if self.peers.get(&peer).is_some_and(|it| it.is_watched) != is_watched {
            self.change(peer, |peer, _| peer.is_watched = is_watched);
        }
    }

    /// Hundreds of nodes like this one may be waiting for the peer. If it stalls, their probes must not fill its link.
    pub fn set_crowd(&mut self, peer: NodeId, is_in_crowd: bool) {
        if self.is_in_crowd(peer) != is_in_crowd {
            self.change(peer, |peer, _| peer.is_in_crowd = is_in_crowd);
        }
    }

    pub fn is_in_crowd(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.is_in_crowd)
    }

    /// How long the peer has answered nothing, although it was asked.
    pub fn unanswered_for(&self, peer: NodeId, now: Time) -> Duration {
        let since = self
            .peers
            .get(&peer)
            .and_then(|it| it.paths.waiting_since());
        since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Drops all that is kept for a peer that has gone for good. Until then a silent peer is probed.
    pub fn forget(&mut self, id: NodeId) {
        if let Some(peer) = self.peers.remove(&id) {
            self.gauges.replace(Gauges::of(&peer), Gauges::default());
            if let Some(at) = peer.timer {
                self.timers.remove(&(at, id));
            }
        }
    }

    /// Forgets every session, as a restart would. Every position is void. Round trips are kept, and silences go on counting.
    pub fn reset(&mut self) {
        let peers = std::mem::take(&mut self.peers);
        *self = Self {
            last_serial: self.last_serial,
            state: std::mem::take(&mut self.state),
            state_version: self.state_version,
            counters: self.counters,
            ..Self::default()
        };
        for (id, earlier) in peers {
            self.change(id, |peer, _| peer.paths = earlier.paths);
        }
    }

    /// Whether this node has many peers, and is losing so many frames to them that its own link may be full.
    pub fn is_congested(&self, now: Time) -> bool {
        self.ration.is_congested(now)
    }

    /// Whether peers have kept coming and going, as behind a link that stays full. All upkeep should then be slower.
    pub fn is_strained(&self, now: Time) -> bool {
        self.ration.is_strained(now)
    }

    /// Something else than the channel has shown that the link to a peer may be full.
    pub fn note_symptom(&mut self, peer: NodeId, now: Time) {
        self.ration.note_symptom(peer, now);
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn gauges(&self) -> Gauges {
        self.gauges
    }

    /// Every change to a peer goes through here, so that it is flushed and the gauges follow. `change` gets a serial that is still unused.
    fn change<T>(&mut self, id: NodeId, change: impl FnOnce(&mut Peer, u64) -> T) -> T {
        self.last_serial += 2;
        let peer = self.peers.entry(id).or_insert_with(|| {
            self.gauges.peers += 1;
            Box::new(Peer::new(self.last_serial - 1))
        });
        if !std::mem::replace(&mut peer.is_listed_for_flush, true) {
            self.to_flush.push(id);
        }
        let before = Gauges::of(peer);
        let result = change(peer, self.last_serial);
        self.gauges.replace(before, Gauges::of(peer));
        result
    }
}

/// A turn: receive, take and poll, and then flush.
impl Channel {
    /// This is cheap, and should be given every packet that is waiting. A busy node then still answers its peers, and
    /// they see its queue. If the packet is the first answer to another, this gives their round trip.
    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        packet: Packet,
    ) -> Result<Option<Duration>, Reverted> {
        if self.peers.len() >= MAX_PEERS && !self.peers.contains_key(&from) {
            return Ok(None);
        }
        let way = packet.way;
        let (is_link_full, mut has_overtaken) = (self.ration.prefers_streams(now), false);
        let received = self.change(from, |peer, serial| {
            let received = peer.receive(now, packet, serial)?;
            has_overtaken = (received.round_trip)
                .is_some_and(|took| peer.paths.follow_queue(way, took, is_link_full));
            Ok(received)
        })?;
        if has_overtaken {
            self.ration.note_overtaking(now);
        }
        self.counters.sessions_begun += u64::from(received.has_begun);
        let events = [
            received.has_ended.then_some((from, Event::Ended)),
            (received.has_progressed).then_some((from, Event::Acknowledged)),
        ];
        self.events.extend(events.into_iter().flatten());

        let peer = self.peers.get_mut(&from).expect("it has just changed");
        if peer.paths.quick_way() != Way::Datagram && received.round_trip > Some(KNOCK) {
            self.ration.note_symptom(from, now);
        }
        for frame in received.frames {
            let session = peer.session.as_mut().expect("frames come in one");
            if !session.lacks(way.track(), &frame) {
                session.note_duplicate(way.track(), &frame);
                continue;
            }
            // Frames that wait for others could fill the room for good, so one that can be taken at once always fits.
            let is_awaited = self.queue.is_empty() && session.is_next(way.track(), &frame);
            if self.gauges.inbound_bytes >= MAX_INBOUND_WEIGHT && !is_awaited {
                self.counters.frames_refused += 1;
                continue;
            }
            self.gauges.inbound_bytes -= session.early_weight();
            session.keep(now, way, frame, |track, frame| {
                self.gauges.inbound_bytes += weight(&frame.items);
                self.queue.push(
                    now,
                    Delivery {
                        from,
                        track,
                        session: peer.serial,

                        frame,
                    },
                );
            });
            self.gauges.inbound_bytes += session.early_weight();
        }
        Ok(received.round_trip)
    }

    pub fn has_deliveries(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The next frame's items. The next flush acknowledges them, so they must have had their effect by then. A busy node
    /// may leave frames for a later turn, and its peers then slow down.
    pub fn take(&mut self, now: Time) -> Option<Delivery> {
        loop {
            let next = self.queue.pop(now)?;
            self.gauges.inbound_bytes -= weight(&next.frame.items);
            if (self.peers.get(&next.from)).is_some_and(|peer| peer.serial == next.session) {
                self.change(next.from, |peer, _| {
                    let session = peer.session.as_mut().expect("the frame came in it");
                    session.took(now, next.track, next.frame.is_step)
                });
                return Some(next);
            }
        }
    }

    /// Poll these before taking frames, so that a session's end is known before anything of the next, and again after a flush.
    pub fn poll_event(&mut self) -> Option<(NodeId, Event)> {
        self.events.pop_front()
    }

    /// Ends a turn. `fresh` must give random numbers that differ between two runs from one memory snapshot.
    pub fn flush(
        &mut self,
        now: Time,
        mut fresh: impl FnMut() -> u64,
        mut emit: impl FnMut(NodeId, Packet),
    ) {
        self.shed();
        let mut to_flush = std::mem::take(&mut self.to_flush);
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            let peer = self.peers.get_mut(&id).expect("a timer goes with its peer");
            peer.timer = None;
            to_flush.extend((!peer.is_listed_for_flush).then_some(id));
        }
        self.ration.count_peers(
            self.gauges.peers,
            self.gauges.silent_peers,
            self.gauges.deaf_peers,
        );
        let backlog = Backlog {
            wait: self.queue.wait(),
            has_room: self.gauges.inbound_bytes < MAX_INBOUND_WEIGHT || self.queue.is_empty(),
        };
        let earlier = self.counters;
        for id in to_flush.drain(..) {
            let Some(peer) = self.peers.get_mut(&id) else {
                continue;
            };
            peer.is_listed_for_flush = false;
            let (before, verdict) = (Gauges::of(peer), peer.verdict);
            let pace = self.ration.pace(id.0 as u8 ^ peer.serial as u8, now);
            peer.flush(&mut Flush {
                now,
                fresh: &mut fresh,
                emit: &mut |packet| emit(id, packet),
                counters: &mut self.counters,
                ration: &mut self.ration,
                pace,
                backlog,
            });
            self.gauges.replace(before, Gauges::of(peer));
            if peer.verdict != verdict {
                self.events.push_back((id, Event::Judged(peer.verdict)));
                if peer.verdict == Verdict::Silent && peer.paths.has_relapsed() {
                    self.ration.note_symptom(id, now);
                }
            }
            // A timer that fires too soon does no harm, and is cheaper than moving it in every turn.
            if let Some(at) = peer.deadline(pace)
                && peer.timer.is_none_or(|timer| at < timer)
            {
                debug_assert!(at > now, "a flush left something that was due");
                if let Some(later) = peer.timer.replace(at) {
                    self.timers.remove(&(later, id));
                }
                self.timers.insert((at, id));
            }
        }
        self.to_flush = to_flush;
        let new = self.counters.frames_sent - earlier.frames_sent;
        let lost = self.counters.frames_resent - earlier.frames_resent;
        self.ration.count_frames(new, lost, now);
    }

    /// When to flush even if nothing happens. It is in the past while anything is unflushed.
    pub fn next_flush(&self) -> Option<Time> {
        match self.to_flush.is_empty() {
            true => self.timers.first().map(|(at, _)| *at),
            false => Some(Time::default()),
        }
    }

    /// Credit keeps queues far below the bound, so this scan is all but never made.
    fn shed(&mut self) {
        while self.gauges.outbound_bytes > MAX_OUTBOUND_WEIGHT {
            let weights = (self.peers.iter()).map(|(id, peer)| (peer.outbound_weight(), *id));
            let (_, id) = weights.max().expect("some peer has those bytes");
            self.change(id, Peer::end_session);
            self.counters.sessions_overflowed += 1;
            self.events.push_back((id, Event::Ended));
        }
    }
}
