//! A link that is being made: the hello that this node repeats, and the messages that wait for its answer.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::control::{Control, Dropped, Share};
use crate::giant::unless_giant;
use crate::handshake::Initiation;
use crate::link::MAX_BACKLOG_BYTES;
use crate::liveness::patience;
use crate::packet::MAX_PACKET_BYTES;
use crate::parcel::{MAX_PREFIX_BYTES, Traffic};
use crate::session::OVERHEAD_BYTES;

/// The pause after the first hello. It doubles with each, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// So many hellos are sent for one message. After them a hello is sent only for a new message, so a dead peer
/// costs no more packets than the node meant to send it.
const UNPROMPTED_HELLOS: u32 = 4;
/// Of the messages that would be datagrams, the newest wait, up to this many bytes and for this long.
const MAX_SMALL_BYTES: usize = 256 << 10;
const LONGEST_SMALL_WAIT: Duration = Duration::from_secs(1);
/// What a waiting message takes beyond its bytes.
const BOOKKEEPING_BYTES: usize = 96;

pub(crate) struct Dial {
    pub initiation: Option<Initiation>,
    pub hellos: u32,
    pub next_hello: Instant,
    /// The last link to this address never had a working connection.
    pub doubts_tcp: bool,
    /// As [`Link::narrow_until`](crate::link::Link::narrow_until).
    pub narrow_until: Option<Instant>,
    /// Of the last link to this address.
    round_trip: Duration,
    /// The messages that would be datagrams, and those for streams.
    small: Queue,
    large: Queue,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Waiting>,
    bytes: usize,
}

pub(crate) struct Waiting {
    /// The id of the node that it is meant for, or `None` for whichever is at the address.
    pub receiver: Option<u64>,
    pub traffic: Traffic,
    pub message: Vec<u8>,
    since: Instant,
    share: Share,
}

pub(crate) fn is_small(traffic: Traffic, message: &[u8]) -> bool {
    !traffic.needs_stream() && OVERHEAD_BYTES + MAX_PREFIX_BYTES + message.len() <= MAX_PACKET_BYTES
}

impl Queue {
    fn pop_if(&mut self, is_unwanted: impl FnOnce(&Waiting, usize) -> bool) -> Option<Waiting> {
        let first = self
            .messages
            .pop_front_if(|first| is_unwanted(first, self.bytes))?;
        self.bytes -= first.share.amount();
        Some(first)
    }
}

impl Dial {
    pub fn new(next_hello: Instant, round_trip: Duration) -> Self {
        Self {
            initiation: None,
            hellos: 0,
            next_hello,
            doubts_tcp: false,
            narrow_until: None,
            round_trip,
            small: Queue::default(),
            large: Queue::default(),
        }
    }

    pub fn push(
        &mut self,
        receiver: Option<u64>,
        traffic: Traffic,
        message: &[u8],
        control: &Control,
    ) {
        let queue = if is_small(traffic, message) {
            &mut self.small
        } else {
            &mut self.large
        };
        let share = control.share_of_queues(BOOKKEEPING_BYTES + message.len());
        queue.bytes += share.amount();
        let (message, since) = (message.to_vec(), Instant::now());
        queue.messages.push_back(Waiting {
            receiver,
            traffic,
            message,
            since,
            share,
        });
    }

    /// Whether a message waits for whichever node is at the address.
    pub fn has_message_for_anyone(&self) -> bool {
        let mut waiting = self.small.messages.iter().chain(&self.large.messages);
        waiting.any(|it| it.receiver.is_none())
    }

    pub fn queued_bytes(&self) -> usize {
        self.small.bytes + self.large.bytes
    }

    pub fn queued_bytes_without_giants(&self) -> usize {
        let large = self.large.messages.iter();
        self.small.bytes
            + large
                .map(|it| unless_giant(it.share.amount()))
                .sum::<usize>()
    }

    /// Drops the oldest messages while they are too old or too many, or with `all` every one. `lost` is given the
    /// receiver of each that was for a stream.
    pub fn shed(&mut self, now: Instant, all: bool, control: &Control, mut lost: impl FnMut(u64)) {
        let is_over = |longest_wait: Duration, most_bytes: usize| {
            move |first: &Waiting, bytes: usize| {
                all || now - first.since > longest_wait || bytes - first.share.amount() > most_bytes
            }
        };
        while self
            .small
            .pop_if(is_over(LONGEST_SMALL_WAIT, MAX_SMALL_BYTES))
            .is_some()
        {
            control.count_dropped(Dropped::Unreachable);
        }
        // A message of any size may follow a backlog that is not yet full.
        let newest_bytes = self
            .large
            .messages
            .back()
            .map_or(0, |last| last.share.amount());
        let is_over = is_over(patience(self.round_trip), MAX_BACKLOG_BYTES + newest_bytes);
        while let Some(waiting) = self.large.pop_if(is_over) {
            control.count_dropped(Dropped::Unreachable);
            waiting.receiver.into_iter().for_each(&mut lost);
        }
    }

    /// Whether a message waits, and hellos have long gone unanswered.
    pub fn is_stuck(&self) -> bool {
        self.hellos > UNPROMPTED_HELLOS && self.queued_bytes() > 0
    }

    /// Notes that a hello is sent. Returns whether another is to follow even if no further message comes.
    pub fn note_hello(&mut self, now: Instant) -> bool {
        self.next_hello =
            now + (FIRST_PAUSE * (1 << self.hellos.min(UNPROMPTED_HELLOS))).min(LONGEST_PAUSE);
        self.hellos = self.hellos.saturating_add(1);
        self.hellos < UNPROMPTED_HELLOS
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Waiting> {
        self.small.messages.into_iter().chain(self.large.messages)
    }
}
