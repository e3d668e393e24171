//! The sending end of one track: it gathers items into frames, and keeps those until the peer has taken them.
//!
//! ```text
//! 1 ..= taken | ..= received    | ..= taken + sent.len() | unsent
//! forgotten   | in peer's queue | on their way, or lost  | no tag yet, and the last can still grow
//! ```

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use cartwheel_wire::Time;

use crate::channel::Reverted;
use crate::credit::{Credit, Taken};
use crate::inbound::MAX_FRAMES_OUT;
use crate::loss::Loss;
use crate::packet::{self, Acknowledgement, FRAME_ROOM, Frame, Nonce, Track, Way, weight};
use crate::sparse::Blank;
use crate::timing::{ACKNOWLEDGEMENT, FIRST_ROUND_TRIP, JITTER, KNOCK, QUEUE, REPEAT, SILENT};

/// No further frame leaves while those that are out weigh this much. A stream holds four times as much.
const MAX_WEIGHT_OUT: usize = 8 << 20;
/// A track is flowing while less than the first of these is out. That rises to the second, as the peer shows that it takes so much in time.
const FLOWING_WEIGHT: [usize; 2] = [256 << 10, 2 << 20];
/// A frame that has been lost so often is sent again only once it is the first that is missing.
const RESENDS_OUT_OF_TURN: u32 = 3;
const DATAGRAM_TRIES: u32 = 4;

#[derive(Clone)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Outbound {
    track: Track,
    taken: u64,
    /// Of the frame numbered `taken`.
    taken_tag: Nonce,
    received: u64,
    /// How many frames the peer has had, in order or not.
    arrived: u64,
    sent: VecDeque<Sent>,
    unsent: VecDeque<Unsent>,
    sent_weight: usize,
    unsent_weight: usize,
    /// The numbers to send again.
    lost: Vec<u64>,
    /// Up to this number, frames have been repeated or need not be.
    repeated: u64,
    rescued: u8,
    last_lost: u64,
    /// When the peer last took a frame.
    progress_at: Time,
    /// A full link loses most of a burst, so requests leave evenly.
    paced_until: Time,
    /// The shortest that it has been told of.
    round_trip: Option<Duration>,
    /// What was out when the last frame to be taken left, unless that was late.
    carried: usize,
    credit: Credit,
    loss: Loss,
}

#[derive(Clone, Default)]
#[cfg_attr(test, derive(Hash))]
struct Unsent {
    items: Vec<u8>,
    after: u64,
    is_step: bool,
    /// The bytes that credit was spent on.
    requested: usize,
}

#[derive(Clone)]
#[cfg_attr(test, derive(Hash))]
struct Sent {
    frame: Frame,
    requested: usize,
    /// [`Credit::share`] when it was last sent.
    share: usize,
    /// The weight that was out as it first left.
    among: usize,
    first_sent: Time,
    /// Of the last packet that carried it.
    stamp: Time,
    way: Way,
    resends: u32,
}

/// Why a frame is due.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reason {
    New,
    Lost,
    Repeat,
    /// It goes with a probe, which saves a round trip if it was the last to be sent, and was lost.
    Probe,
}

/// An acknowledgement, and what its packet adds to it.
pub(crate) struct Report<'a> {
    pub acknowledgement: &'a Acknowledgement,
    pub way: Way,
    /// The peer had had the packet with this stamp.
    pub echoed: Time,
    pub round_trip: Duration,
}

impl Blank for Outbound {
    fn blank(track: usize) -> &'static Self {
        static BLANKS: LazyLock<[Outbound; Track::ALL.len()]> =
            LazyLock::new(|| Track::ALL.map(Outbound::new));
        &BLANKS[track]
    }
}

impl Outbound {
    pub fn new(track: Track) -> Self {
        Self {
            track,
            taken: 0,
            taken_tag: Nonce::default(),
            received: 0,
            arrived: 0,
            sent: VecDeque::new(),
            unsent: VecDeque::new(),
            sent_weight: 0,
            unsent_weight: 0,
            lost: Vec::new(),
            repeated: 0,
            rescued: 0,
            last_lost: 0,
            progress_at: Time::default(),
            paced_until: Time::default(),
            round_trip: None,
            carried: 0,
            credit: Credit::new(track),
            loss: Loss::default(),
        }
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    /// The number of the last frame, sent or not.
    pub fn end(&self) -> u64 {
        self.last_sent() + self.unsent.len() as u64
    }

    pub fn is_idle(&self) -> bool {
        self.taken == self.end()
    }

    pub fn weight(&self) -> usize {
        self.sent_weight + self.unsent_weight
    }

    pub fn is_flowing(&self) -> bool {
        let [least, most] = FLOWING_WEIGHT;
        self.weight() < (2 * self.carried).clamp(least, most) && !self.loss.is_full()
    }

    pub fn credit(&self) -> usize {
        self.credit.left()
    }

    pub fn credit_if_late(&self, is_mute: bool) -> usize {
        self.credit.left_if_late(is_mute)
    }

    /// Adds an item to the last frame, or to a new one.
    pub fn push(&mut self, item: &[u8], after: u64, is_request: bool) {
        let requested = if is_request { item.len() + 1 } else { 0 };
        let frame = self.open_frame(item.len() + 2);
        let before = weight(&frame.items);
        // A frame that gets a second item usually fills up.
        frame.items.reserve_exact(match frame.items.len() {
            0 => item.len() + 2,
            used => FRAME_ROOM - used,
        });
        packet::append(&mut frame.items, item);
        frame.after = after;
        frame.requested += requested;
        self.unsent_weight += weight(&frame.items) - before;
        self.credit.spend(requested);
    }

    pub fn push_step(&mut self) {
        self.open_frame(0).is_step = true;
    }

    fn open_frame(&mut self, bytes: usize) -> &mut Unsent {
        if (self.unsent.back()).is_none_or(|last| last.items.len() + bytes > FRAME_ROOM) {
            self.unsent
                .reserve_exact(usize::from(self.unsent.is_empty()));
            self.unsent.push_back(Unsent::default());
            self.unsent_weight += weight(&[]);
        }
        self.unsent.back_mut().expect("there is one")
    }

    /// Lists the frames to send now, and gives the new ones their tags. Each must then be [`Self::dispatch`]ed.
    pub fn take_due(
        &mut self,
        now: Time,
        may_repeat: bool,
        fresh: &mut dyn FnMut() -> u64,
        due: &mut Vec<(u64, Reason)>,
    ) {
        let lost = self.lost.drain(..).filter(|number| *number > self.received);
        due.extend(lost.map(|number| (number, Reason::Lost)));
        while self.next_repeat().is_some_and(|at| at <= now) {
            self.repeated += 1;
            let sent = self.get(self.repeated).expect("it was due");
            if sent.way == Way::Datagram && sent.resends == 0 {
                due.push((self.repeated, Reason::Repeat));
            }
        }
        while self.next_new().is_some_and(|at| at <= now)
            && let Some(unsent) = self.unsent.pop_front()
        {
            if self.loss.was_lately_full(now) {
                self.paced_until = self.paced_until.max(now.saturating_sub(JITTER / 2))
                    + self.credit.time_for(unsent.requested);
            }
            self.seal(unsent, Nonce(fresh()), now);
            due.push((self.last_sent(), Reason::New));
        }
        // Frames also pile up before a peer that is short of time, and repeats would take more of that.
        let usual = self.usual_wait();
        let keeps_up = (self.get(self.received + 1)).is_none_or(|it| now - it.first_sent <= usual);
        let is_wanted =
            keeps_up && (self.loss).wants_repeats(now, self.last_sent() - self.received);
        if self.track != Track::Quick || !may_repeat || !is_wanted {
            self.repeated = self.last_sent();
        }
    }

    /// For the acknowledgement of a peer that keeps up.
    fn usual_wait(&self) -> Duration {
        self.round_trip.unwrap_or(FIRST_ROUND_TRIP) + ACKNOWLEDGEMENT + QUEUE
    }

    fn seal(&mut self, unsent: Unsent, tag: Nonce, now: Time) {
        self.unsent_weight -= weight(&unsent.items);
        self.sent_weight += weight(&unsent.items);

        let frame = Frame {
            number: self.last_sent() + 1,
            tag,
            follows: self.tag_of(self.last_sent()).expect("it is the last"),
            after: unsent.after,
            is_repeat: false,
            is_step: unsent.is_step,
            items: unsent.items.into(),
        };
        // Most peers never have a second frame out.
        self.sent.reserve_exact(usize::from(self.sent.is_empty()));
        self.sent.push_back(Sent {
            frame,
            requested: unsent.requested,
            share: self.credit.share(),
            among: self.sent_weight,
            first_sent: now,
            stamp: now,
            way: Way::Datagram,
            resends: 0,
        });
    }

    pub fn bytes_of(&self, number: u64) -> usize {
        self.get(number).expect("it is due").frame.items.len()
    }

    /// A path may pass probes and drop larger datagrams, so a frame that is lost again and again tries a stream too.
    pub fn needs_stream(&self, number: u64) -> bool {
        let sent = self.get(number).expect("it is due");
        sent.frame.items.len() > FRAME_ROOM
            || (sent.resends >= DATAGRAM_TRIES && sent.way == Way::Datagram)
    }

    pub fn is_step(&self, number: u64) -> bool {
        self.get(number).expect("it is due").frame.is_step
    }

    /// A copy of a frame, for the packet with this way and stamp.
    pub fn dispatch(&mut self, number: u64, reason: Reason, way: Way, stamp: Time) -> Frame {
        let sent = &mut self.sent[(number - self.taken - 1) as usize];
        (sent.way, sent.stamp) = (way, stamp);
        Frame {
            is_repeat: matches!(reason, Reason::Repeat | Reason::Probe),
            ..sent.frame.clone()
        }
    }

    /// When the next new frame may leave.
    pub fn next_new(&self) -> Option<Time> {
        let has_room =
            (self.sent.len() as u64) < MAX_FRAMES_OUT && self.sent_weight < MAX_WEIGHT_OUT;
        (has_room && !self.unsent.is_empty()).then_some(self.paced_until)
    }

    pub fn next_repeat(&self) -> Option<Time> {
        Some(self.get(self.repeated + 1)?.first_sent + REPEAT)
    }

    /// The first frame that is not known to have come, and how it last went.
    pub fn first_missing(&self) -> Option<(u64, Way)> {
        let sent = self.get(self.received + 1)?;
        Some((sent.frame.number, sent.way))
    }

    /// Since when the peer could have taken a frame, and has not.
    pub fn stalled_since(&self, round_trip: Duration) -> Option<Time> {
        let first = self.sent.front()?;
        Some(self.progress_at.max(first.first_sent + round_trip))
    }

    pub fn acknowledge(&mut self, now: Time, report: &Report) -> Result<(), Reverted> {
        let acknowledgement = report.acknowledgement;
        if acknowledgement.received < self.received {
            return Ok(());
        }
        if self.tag_of(acknowledgement.received) != Some(acknowledgement.tag) {
            return Err(Reverted);
        }
        self.round_trip = Some(
            report
                .round_trip
                .min(self.round_trip.unwrap_or(Duration::MAX)),
        );
        self.loss.arrived(acknowledgement.received - self.received);
        self.received = acknowledgement.received;
        self.repeated = self.repeated.max(self.received);
        let taken = self.received.saturating_sub(acknowledgement.queued);
        self.forget_up_to(taken, now, report);
        // A negative difference is from an acknowledgement that was overtaken.
        if acknowledgement.rescued.wrapping_sub(self.rescued) as i8 > 0 {
            self.rescued = acknowledgement.rescued;
            self.loss.lost(now);
        }

        self.find_losses(now, report);
        Ok(())
    }

    fn forget_up_to(&mut self, taken: u64, now: Time, report: &Report) {
        let (mut bytes, mut share) = (0, 0);
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.frame.number <= taken) {
            (self.taken, self.taken_tag) = (sent.frame.number, sent.frame.tag);
            self.sent_weight -= weight(&sent.frame.items);
            self.progress_at = now;
            self.carried = sent.among * usize::from(now - sent.first_sent <= self.usual_wait());
            bytes += sent.requested;
            share = sent.share;
        }
        if bytes > 0 {
            self.credit.taken(Taken {
                bytes,
                share,
                waited: report.acknowledgement.waited.into(),
                round_trip: report.round_trip,
                is_link_full: self.loss.was_lately_full(now),
            });
        }
    }

    /// A frame is lost if a packet that cannot have overtaken it has come, and it has not.
    fn find_losses(&mut self, now: Time, report: &Report) {
        // On a full link, second copies leave little faster than frames arrive.
        let arrived = report.acknowledgement.arrived();
        let mut room = 1 + arrived.saturating_sub(self.arrived);
        self.arrived = self.arrived.max(arrived);
        let on_their_way = self.sent.range_mut((self.received - self.taken) as usize..);
        for sent in on_their_way.take_while(|sent| sent.first_sent <= report.echoed) {
            // On a path that takes only small datagrams, the transport puts larger ones on a stream, where they are often overtaken.
            let lead = match sent.way {
                Way::Datagram => JITTER * (1 << sent.resends.min(6)),
                way if way == report.way => Duration::from_micros(1),
                // It went by stream only for want of datagrams, and now the stream may be what fails.
                Way::Stream if sent.frame.items.len() <= FRAME_ROOM => KNOCK,
                Way::Medium | Way::Spare => KNOCK,
                _ => continue,
            };
            // Copies of the others would only pile up in such a stream, if it is slow.
            if sent.resends >= RESENDS_OUT_OF_TURN && sent.frame.number > self.received + 1 {
                continue;
            }
            if room == 0 && self.loss.is_full() {
                break;
            }
            let (number, lead) = (
                sent.frame.number,
                lead.max(JITTER * (1 << (sent.resends / 2).min(12))),
            );
            if sent.stamp + lead <= report.echoed
                && report.acknowledgement.lacks(number)
                && !self.lost.contains(&number)
            {
                self.lost.push(number);
                room = room.saturating_sub(1);

                // A burst of loss counts as one, and an outage as none.
                let is_in_burst = std::mem::replace(&mut self.last_lost, number) + 1 == number;
                if sent.way == Way::Datagram
                    && report.echoed - sent.stamp < SILENT
                    && (!is_in_burst || sent.resends > 0)
                {
                    self.loss.lost(now);
                    if self.loss.is_full() {
                        self.credit.overran(sent.share);
                    }
                }
                sent.resends = sent.resends.saturating_add(1);
                sent.share = self.credit.share();
            }
        }
    }

    fn last_sent(&self) -> u64 {
        self.taken + self.sent.len() as u64
    }

    fn get(&self, number: u64) -> Option<&Sent> {
        let index = number.checked_sub(self.taken + 1)?;
        self.sent.get(index.try_into().ok()?)
    }

    fn tag_of(&self, number: u64) -> Option<Nonce> {
        match number == self.taken {
            true => Some(self.taken_tag),
            false => Some(self.get(number)?.frame.tag),
        }
    }
}
