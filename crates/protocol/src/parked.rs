//! Requests that are waiting for the device. To their senders they have only been delayed.

use cartwheel_disk::Urgency;

use crate::local::ReplyTo;
use crate::message::Body;
use crate::store::Hold;

/// For each urgency. A request that finds no room is dropped, and its sender asks again or asks another.
const MAX_REQUESTS: usize = 4096;
const MAX_BYTES: usize = 32 << 20;

/// A request, with the reads that its handler has missed so far.
pub(crate) struct Waiting {
    pub from: ReplyTo,
    pub body: Body,
    pub hold: Hold,
}

/// The requests of one urgency, oldest first.
#[derive(Default)]
struct Line {
    requests: Vec<Place>,
    bytes: usize,
}

/// A request, with its size on the wire.
struct Place {
    request: Waiting,
    bytes: usize,
}

/// All the requests that are waiting.
#[derive(Default)]
pub(crate) struct Parked {
    /// Indexed by [`Urgency`].
    lines: [Line; 2],
}

impl Parked {
    pub fn has_room(&self, urgency: Urgency) -> bool {
        let line = &self.lines[urgency as usize];
        line.requests.len() < MAX_REQUESTS && line.bytes < MAX_BYTES
    }

    pub fn park(&mut self, request: Waiting) {
        let bytes = postcard::experimental::serialized_size(&request.body).unwrap_or_default();
        let line = &mut self.lines[request.hold.urgency() as usize];
        line.bytes += bytes;
        line.requests.push(Place { request, bytes });
    }

    /// Those that can be handled again.
    pub fn take_ready(&mut self) -> Vec<Waiting> {
        let mut ready = Vec::new();
        for line in &mut self.lines {
            for Place { request, bytes } in line
                .requests
                .extract_if(.., |place| place.request.hold.is_ready())
            {
                line.bytes -= bytes;
                ready.push(request);
            }
        }
        ready
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.requests.len()).sum()
    }
}
