//! When a connection's commands were sent.
//!
//! That is when they are read, except after a pause: what is read then may have lain in the socket, or in the
//! listener's backlog, from the pause's beginning. The kernel knows when the last of it came.

use std::os::fd::RawFd;
use std::time::Duration;

use cartwheel_protocol::Time;
use cartwheel_runtime::{Handle, clock};

use super::tcp_state::TcpState;

/// A connection that was waiting for input is read within this time of the node's waking.
const WAKING: Duration = Duration::from_millis(100);

/// Dates one connection's input.
#[derive(Default)]
pub struct Arrivals {
    last_read_at: Time,
    /// The beginning of the latest pause that has been accounted for.
    pause_seen: Option<Time>,
    /// The last attempt to read found nothing, so whatever comes is read at once.
    is_drained: bool,
    paused_input: Option<PausedInput>,
}

/// Input that may have waited through a pause.
#[derive(Clone, Copy)]
struct PausedInput {
    earliest: Time,
    latest: Time,
    /// Where it ends, among all the bytes that the socket has received.
    end: u64,
}

impl Arrivals {
    pub fn new() -> Self {
        Self { is_drained: true, ..Self::default() }
    }

    pub fn last_read_at(&self) -> Time {
        self.last_read_at
    }

    pub fn found_nothing(&mut self) {
        self.is_drained = true;
    }

    /// Takes note of a read, which began at the socket's byte `start`.
    pub fn found_input(&mut self, handle: &Handle, socket: RawFd, start: u64) {
        self.last_read_at = clock::now();
        let was_drained = std::mem::take(&mut self.is_drained);
        // TLS may still hold some of the input when the socket has given up the last of it.
        self.paused_input.take_if(|input| start > input.end || (start == input.end && was_drained));

        let Some(pause) = handle.last_long_pause(self.last_read_at) else { return };
        if self.pause_seen.replace(pause.began) == Some(pause.began) {
            return;
        }
        let tcp = TcpState::of(socket);
        if !was_drained || tcp.last_data_at < pause.ended + WAKING {
            let earlier = self.paused_input.map_or(pause.began, |input| input.earliest);
            let (earliest, latest) = (earlier.min(tcp.last_data_at), tcp.last_data_at);
            self.paused_input = Some(PausedInput { earliest, latest, end: tcp.bytes_received });
        }
    }

    /// When a command of the last read was sent. `is_last` if nothing that has been read follows it, and
    /// `bytes_read` is how much the socket has given up.
    pub fn sent_at(&self, is_last: bool, bytes_read: u64) -> Time {
        match self.paused_input {
            None => self.last_read_at,
            Some(input) if is_last && bytes_read >= input.end => input.latest,
            Some(input) => input.earliest,
        }
    }
}
