//! Flow control for the deltas that are too large for a datagram.
//!
//! They travel on streams, which lose nothing unless they break, and which may be slow. To send one again
//! because it is late would put a second copy behind the first. So each stream has a window of so many
//! unacknowledged bytes, and further deltas wait here, in order, where they share the client's bytes and can
//! still be called off. A slow link or disk thus slows its writers down, and fills no queue in the transport.
//!
//! A loss is never guessed from a timer. While anything is overdue, a small probe is sent down the same stream.
//! When that is answered, whatever went before it has been answered too, or is lost and may be sent again.
//! A medium delta whose stream has stalled may meanwhile be hedged once, on another: see `fanout`.

use std::collections::VecDeque;

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::message::{Id, ReplicaRequest, Size, Stamp};
use crate::timing::write::{REORDERING, STREAM_PROBES};
use crate::{Map, Time};

/// The large window fills a gigabit link with a round trip of 60 ms. The medium one is kept short, because the
/// writes in it are to be answered in time.
const MEDIUM_WINDOW_BYTES: usize = 2 << 20;
const LARGE_WINDOW_BYTES: usize = 8 << 20;

/// One stream: deltas of one size to one node. Large ones have their own, so that they delay no others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub to: NodeId,
    pub size: Size,
}

/// The windows of the streams that have something under way.
#[derive(Default)]
pub(super) struct SendWindows {
    windows: Map<Stream, Window>,
}

#[derive(Default)]
struct Window {
    /// In the order of sending.
    in_flight: VecDeque<InFlight>,
    bytes_in_flight: usize,
    /// In the order of asking. A write that has ended leaves its id here, and nothing in `waiting`.
    queue: VecDeque<Id>,
    waiting: Map<Id, Waiting>,
    /// When a delta was last acknowledged.
    progressed: Time,
    probed: Time,
    unanswered_probes: u32,
    /// The stamp of a probe that has been answered, and when that was.
    passed: Option<(Time, Time)>,
}

struct InFlight {
    write: Id,
    bytes: usize,
    sent: Time,
}

struct Waiting {
    request: ReplicaRequest,
    bytes: usize,
}

impl SendWindows {
    /// Sends a write's delta as soon as there is room. The stream must not [hold](Self::holds) it already.
    pub fn send(
        &mut self,
        local: &mut Local,
        stream: Stream,
        write: Id,
        request: ReplicaRequest,
        bytes: usize,
    ) {
        debug_assert!(
            !self.holds(stream, write),
            "a delta was sent into a stream that still holds it"
        );
        let window = self.windows.entry(stream).or_default();
        window.queue.push_back(write);
        window.waiting.insert(write, Waiting { request, bytes });
        window.fill(local, stream);
        local.counters.stores_held_back += u64::from(!window.waiting.is_empty());
    }

    /// Whether the delta is waiting, or has been sent and is not known to be lost.
    pub fn holds(&self, stream: Stream, write: Id) -> bool {
        self.windows.get(&stream).is_some_and(|window| {
            window.waiting.contains_key(&write)
                || window.in_flight.iter().any(|delta| delta.write == write)
        })
    }

    pub fn is_waiting(&self, stream: Stream, write: Id) -> bool {
        self.windows
            .get(&stream)
            .is_some_and(|window| window.waiting.contains_key(&write))
    }

    /// When the stream last delivered a delta, if it has been busy ever since.
    pub fn progressed(&self, stream: Stream) -> Time {
        self.windows
            .get(&stream)
            .map_or_else(Time::default, |window| window.progressed)
    }

    pub fn acknowledged(&mut self, local: &mut Local, stream: Stream, write: Id) {
        let Some(window) = self.windows.get_mut(&stream) else {
            return;
        };
        let position = window
            .in_flight
            .iter()
            .position(|delta| delta.write == write);
        if let Some(delta) = position.and_then(|position| window.in_flight.remove(position)) {
            window.bytes_in_flight -= delta.bytes;
            window.progressed = local.now;
            window.fill(local, stream);
        }
    }

    pub fn probe_answered(&mut self, now: Time, from: NodeId, stamp: Stamp) {
        if let Some(window) = self.windows.get_mut(&Stream {
            to: from,
            size: stamp.size,
        }) {
            window.unanswered_probes = 0;
            window.passed.get_or_insert((stamp.sent, now));
        }
    }

    /// The write has ended, and a delta that has not left yet never will.
    pub fn call_off(&mut self, stream: Stream, write: Id) {
        if let Some(window) = self.windows.get_mut(&stream) {
            window.waiting.remove(&write);
            if window.queue.len() > 2 * window.waiting.len() {
                window
                    .queue
                    .retain(|write| window.waiting.contains_key(write));
            }
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.windows.retain(|stream, window| {
            window.write_off_losses(local.now);
            window.fill(local, *stream);
            window.probe(local, *stream);
            let is_abandoned = window.waiting.is_empty() && !local.may_yet_answer(stream.to);
            !window.in_flight.is_empty() && !is_abandoned
        });
    }
}

impl Window {
    /// A delta larger than the whole window goes when the window is not full, like any other.
    fn fill(&mut self, local: &mut Local, stream: Stream) {
        let capacity = if stream.size == Size::Large {
            LARGE_WINDOW_BYTES
        } else {
            MEDIUM_WINDOW_BYTES
        };
        while self.bytes_in_flight < capacity
            && let Some(write) = self.queue.pop_front()
        {
            if let Some(Waiting { request, bytes }) = self.waiting.remove(&write) {
                self.in_flight.push_back(InFlight {
                    write,
                    bytes,
                    sent: local.now,
                });
                self.bytes_in_flight += bytes;
                local.ask(stream.to, stream.size.traffic(), request);
            }
        }
    }

    fn probe(&mut self, local: &mut Local, stream: Stream) {
        let Some(oldest) = self.in_flight.front() else {
            return;
        };
        let pause = STREAM_PROBES.pause(self.unanswered_probes);
        if local.now - oldest.sent.max(self.probed) >= pause {
            self.probed = local.now;
            self.unanswered_probes += 1;
            let stamp = Stamp {
                sent: local.now,
                size: stream.size,
            };
            local.ask(
                stream.to,
                stream.size.traffic(),
                ReplicaRequest::Probe {
                    stamp,
                    extra_batch: true,
                },
            );
        }
    }

    /// Replies are datagrams, so those that left just before the probe's are given time to arrive.
    fn write_off_losses(&mut self, now: Time) {
        if let Some((probe_sent, _)) = self
            .passed
            .take_if(|(_, answered)| now - *answered >= REORDERING)
        {
            while let Some(lost) = self.in_flight.pop_front_if(|delta| delta.sent < probe_sent) {
                self.bytes_in_flight -= lost.bytes;
            }
        }
    }
}
