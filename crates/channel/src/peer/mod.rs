//! All that the channel keeps for one peer, and what a packet from it does.
//!
//! ```text
//! Hello   { from: a }        ->                    a is this end's next name
//!                            <-  Welcome { from: b, to: a }
//! Data    { from: a, to: b } ->                    only now does the peer give up an earlier session
//! ```
//!
//! Two ends that call each other at once arrive at the same pair of names. Frames wait for the welcome, since a late
//! copy of a hello can reach any later run of the peer.

mod sending;

use std::time::Duration;

use cartwheel_wire::Time;

pub(crate) use self::sending::Flush;
use crate::channel::Reverted;
use crate::outbound::{Outbound, Report};
use crate::packet::{Answer, Body, Data, Echo, Frame, Nonce, Packet, Way};
use crate::path::{Paths, Verdict};
use crate::session::Session;
use crate::sparse::Sparse;

#[derive(Clone)]
pub(crate) struct Peer {
    /// Names the open session within this process, or the next if there is none.
    pub serial: u64,
    pub session: Option<Session>,
    /// This end's name in the next session, once a hello or a welcome has given it out.
    next_name: Option<Nonce>,
    pub tracks: Sparse<Outbound>,
    pub paths: Paths,
    pub verdict: Verdict,
    /// It is not prompt because it answers nothing, and not for its queue.
    pub is_mute: bool,
    /// The version of the node's state that was last sent in this session.
    pub state_sent: u64,
    pub is_watched: bool,
    pub is_called: bool,
    pub is_hailed: bool,
    /// It has spoken, or been given something new, since it was last probed.
    pub is_wanted: bool,
    /// The last that it was sent is a [step in bulk](crate::Channel::step_in_bulk), and nothing else was out then.
    pub is_in_bulk: bool,
    /// As [`set_crowd`](crate::Channel::set_crowd) has it.
    pub is_in_crowd: bool,
    /// Nothing has come by any way after so many.
    ways_heard: u8,
    /// By way: the last packet that belongs to no session, until it has been answered.
    strangers: [Option<Stranger>; Way::ALL.len()],
    /// Its entry among the channel's timers, which may be earlier than need be.
    pub timer: Option<Time>,
    pub is_listed_for_flush: bool,
}

#[derive(Clone, Copy)]
struct Stranger {
    name: Nonce,
    is_hello: bool,
    stamp: Time,
    came: Time,
}

/// What a packet has done to the session.
#[derive(Default)]
pub(crate) struct Received {
    pub has_ended: bool,
    pub has_begun: bool,
    /// The peer has taken more frames.
    pub has_progressed: bool,
    pub round_trip: Option<Duration>,
    pub frames: Vec<Frame>,
}

impl Peer {
    pub fn new(serial: u64) -> Self {
        Self {
            serial,
            session: None,
            next_name: None,
            tracks: Sparse::default(),
            paths: Paths::default(),
            verdict: Verdict::Prompt,
            is_mute: false,
            state_sent: 0,
            is_watched: false,
            is_called: false,
            is_hailed: false,
            is_wanted: false,
            is_in_bulk: false,
            is_in_crowd: false,
            ways_heard: 0,
            strangers: Default::default(),
            timer: None,
            is_listed_for_flush: false,
        }
    }

    pub fn outbound_weight(&self) -> usize {
        self.tracks.used().map(Outbound::weight).sum()
    }

    /// Whether it answers no datagram.
    pub fn is_deaf(&self) -> bool {
        self.verdict == Verdict::Silent || self.paths.quick_way() != Way::Datagram
    }

    pub fn early_weight(&self) -> usize {
        self.session.as_ref().map_or(0, Session::early_weight)
    }

    /// A session that this end has only welcomed is not begun, since a lost past may have begun it.
    pub fn doubt_memory(&mut self, doubt: u32) {
        self.next_name = None;
        if let Some(session) = &mut self.session {
            session.doubt = doubt;
        }
    }

    /// Drops the session, and everything that was to be sent in it.
    pub fn end_session(&mut self, next_serial: u64) {
        self.serial = next_serial;
        self.session = None;
        self.tracks = Sparse::default();
        self.state_sent = 0;
    }

    pub fn receive(
        &mut self,
        now: Time,
        Packet { way, stamp, body }: Packet,
        next_serial: u64,
    ) -> Result<Received, Reverted> {
        self.is_wanted = true;
        self.ways_heard = self.ways_heard.max(way as u8 + 1);
        let names = self.session.as_ref().map(|it| (it.mine, it.theirs));
        let stranger = |name, is_hello| {
            Some(Stranger {
                name,
                is_hello,
                stamp,
                came: now,
            })
        };
        let mut received = Received::default();
        match body {
            Body::Hello { from } => self.strangers[way as usize] = stranger(from, true),
            Body::Welcome { from, to, echo } if names.is_none() && self.next_name == Some(to) => {
                received.round_trip = self.paths.echoed(way, echo, now)?;
                self.begin_session(to, from)
                    .note(now, way, stamp, Answer::AtOnce);
                received.has_begun = true;
            }
            Body::Unknown { to, echo } if names.is_some_and(|(mine, _)| mine == to) => {
                received.round_trip = self.paths.echoed(way, echo, now)?;
                self.end_session(next_serial);
                received.has_ended = true;
            }
            Body::Welcome { .. } | Body::Unknown { .. } => {}
            Body::Data(data) if names == Some((data.to, data.from)) => {
                received = self.receive_data(now, way, stamp, data)?;
            }
            Body::Data(data) if self.next_name == Some(data.to) => {
                if names.is_some() {
                    self.end_session(next_serial);
                }
                self.begin_session(data.to, data.from);
                received = self.receive_data(now, way, stamp, data)?;
                (received.has_ended, received.has_begun) = (names.is_some(), true);
            }
            Body::Data(data) => self.strangers[way as usize] = stranger(data.from, false),
        }
        Ok(received)
    }

    fn begin_session(&mut self, mine: Nonce, theirs: Nonce) -> &mut Session {
        self.next_name = None;
        self.session.insert(Session::new(mine, theirs))
    }

    fn receive_data(
        &mut self,
        now: Time,
        way: Way,
        stamp: Time,
        data: Data,
    ) -> Result<Received, Reverted> {
        let session = self.session.as_mut().expect("the packet has named it");
        session.hear(now, way, stamp, &data)?;
        let round_trip = match data.echo {
            Some(echo) => self.paths.echoed(way, echo, now)?,
            None => None,
        };
        let report = Report {
            acknowledgement: &data.acknowledgement,
            way,
            echoed: data
                .echo
                .map_or(Time::default(), |Echo { stamp, .. }| stamp),
            round_trip: self.paths.round_trip(),
        };
        let track = &mut self.tracks[way.track() as usize];
        let taken = track.taken();
        track.acknowledge(now, &report)?;
        Ok(Received {
            has_progressed: track.taken() > taken,
            round_trip,
            frames: data.frames,
            ..Received::default()
        })
    }
}
