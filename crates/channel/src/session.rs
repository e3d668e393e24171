//! An open session: what has come in it, and the acknowledgements that are owed.

use cartwheel_wire::Time;

use crate::channel::Reverted;
use crate::inbound::Inbound;
use crate::packet::{Answer, Data, Echo, Frame, Nonce, Track, Way};
use crate::queue::Backlog;
use crate::sparse::{Blank, Sparse};
use crate::timing::ACKNOWLEDGEMENT;

#[derive(Clone)]
pub(crate) struct Session {
    pub mine: Nonce,
    pub theirs: Nonce,
    /// As [`Data::doubt`].
    pub doubt: u32,
    /// The peer's as it was last heard, and how often that has changed.
    their_doubt: u32,
    pub doubts_heard: u64,
    tracks: Sparse<Inbound>,
    /// By way.
    heard: Sparse<Heard>,
    /// By track: how the last frame came.
    came_by: [Way; Track::ALL.len()],
}

#[derive(Clone, Copy, Default)]
struct Heard {
    /// The latest stamp, and when it came.
    latest: Option<(Time, Time)>,
    answer_by: Option<Time>,
}

impl Blank for Heard {
    fn blank(_: usize) -> &'static Self {
        &Self {
            latest: None,
            answer_by: None,
        }
    }
}

impl Session {
    pub fn new(mine: Nonce, theirs: Nonce) -> Self {
        Self {
            mine,
            theirs,
            doubt: 0,
            their_doubt: 0,
            doubts_heard: 0,
            tracks: Default::default(),
            heard: Default::default(),
            came_by: [
                Way::Datagram,
                Way::Medium,
                Way::Bulk,
                Way::Background,
                Way::Giant,
                Way::Sync,
            ],
        }
    }

    pub fn early_weight(&self) -> usize {
        self.tracks.used().map(Inbound::early_weight).sum()
    }

    /// Takes note of a packet, but not of its frames.
    pub fn hear(&mut self, now: Time, way: Way, stamp: Time, data: &Data) -> Result<(), Reverted> {
        if data.acknowledged > self.tracks[way.track() as usize].received() {
            return Err(Reverted);
        }
        self.doubts_heard += u64::from(self.their_doubt != data.doubt);
        self.their_doubt = data.doubt;
        self.note(now, way, stamp, data.answer);
        Ok(())
    }

    pub fn note(&mut self, now: Time, way: Way, stamp: Time, answer: Answer) {
        let heard = &mut self.heard[way as usize];
        if heard.latest.is_none_or(|(latest, _)| latest < stamp) {
            heard.latest = Some((stamp, now));
        }
        self.owe(way, answer, now);
    }

    pub fn lacks(&self, track: Track, frame: &Frame) -> bool {
        self.tracks[track as usize].lacks(frame.number)
    }

    /// For a frame that it does not lack. Only the quick track has repeats.
    pub fn note_duplicate(&mut self, track: Track, frame: &Frame) {
        if track == Track::Quick {
            self.tracks[track as usize].note_duplicate(frame);
        }
    }

    /// Whether the frame would wait for no other.
    pub fn is_next(&self, track: Track, frame: &Frame) -> bool {
        frame.number == self.tracks[track as usize].received() + 1
            && frame.after <= self.tracks[Track::Quick as usize].received()
    }

    /// Keeps a frame that it [lacks](Self::lacks), and yields those that are now in order.
    pub fn keep(&mut self, now: Time, way: Way, frame: Frame, mut ready: impl FnMut(Track, Frame)) {
        self.came_by[way.track() as usize] = way;
        self.tracks[way.track() as usize].keep(frame);
        for track in Track::ALL.into_iter().take(self.tracks.used().count()) {
            let quick_received = self.tracks[Track::Quick as usize].received();
            while let Some(frame) = self.tracks[track as usize].pop(quick_received) {
                ready(track, frame);
            }
        }
        if self.tracks[way.track() as usize].has_gap() {
            self.owe(way, Answer::AtOnce, now);
        }
    }

    /// The node has taken a frame from its queue.
    pub fn took(&mut self, now: Time, track: Track, is_step: bool) {
        self.tracks[track as usize].took();
        let answer = match is_step {
            true => Answer::AtOnce,
            false => Answer::Soon,
        };
        self.owe(self.came_by[track as usize], answer, now);
    }

    fn owe(&mut self, way: Way, answer: Answer, now: Time) {
        let by = match answer {
            Answer::Never => return,
            Answer::Soon => now + ACKNOWLEDGEMENT,
            Answer::AtOnce => now,
        };
        let owed = &mut self.heard[way as usize].answer_by;
        *owed = Some(owed.map_or(by, |earlier| earlier.min(by)));
    }

    pub fn answer_by(&self, way: Way) -> Option<Time> {
        self.heard[way as usize].answer_by
    }

    /// A packet's body with no frames. It pays what is owed by that way.
    pub fn data(
        &mut self,
        now: Time,
        way: Way,
        answer: Answer,
        acknowledged: u64,
        queue: Backlog,
    ) -> Data {
        let heard = &mut self.heard[way as usize];
        heard.answer_by = None;
        Data {
            from: self.mine,
            to: self.theirs,
            answer,
            echo: heard.latest.map(|(stamp, came)| Echo {
                stamp,
                held: (now - came).into(),
            }),
            acknowledgement: self.tracks[way.track() as usize].acknowledgement(queue),
            acknowledged,
            doubt: self.doubt,
            frames: Vec::new(),
        }
    }
}
