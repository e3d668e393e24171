//! Making sure that a command's client has not given up on it.
//!
//! `DEL` means: read the cart, and remove what the read found. Suppose that the command is held up, its client
//! times out and deletes the cart through another node, and the shopper fills a new one. The late read finds the
//! new cart, and nobody asked for that to be removed.
//!
//! So between its read and its write, a command must show that **the client was still there after the row last
//! changed**. The write may then take any time, since it removes only what the read found. The read says when
//! the row last changed, and `evidence` says when the client was there. If that is not late enough, the node sends
//! it a byte, and waits for the acknowledgement.
//!
//! If no earlier reply is on its way, that byte is the first of the command's own reply. This tells `echo DEL |
//! nc`, which has only finished sending, from a client that has gone, and waits for one that is cut off.
//!
//! Some clients time out and keep the connection, and no byte shows that. So a command that lay through a long
//! pause goes ahead only if the row has not changed since it was sent. That is the one case with an error.

use std::future::poll_fn;
use std::os::fd::RawFd;
use std::sync::Mutex;
use std::task::Poll;

use cartwheel_protocol::{Pause, Time};
use cartwheel_runtime::{Handle, clock};

use super::evidence::{Evidence, LEAST_PATIENCE};
use super::tcp_state::{Link, TcpState, acknowledge_at_once};
use super::waiters::{Sequence, Waiters};
use crate::limits::{Client, Rejection};
use crate::store::Failure;

/// A client that answers so many nudges with more input is sent a byte instead.
const MAX_NUDGES: u32 = 2;
/// With this much unread, the client may have more that it could not send, and a FIN behind that.
const BACKLOG_BYTES: u64 = 16 << 10;

/// A write that is about to replace what a read found.
#[derive(Debug, Clone, Copy)]
pub struct Replacement {
    pub sent_at: Time,
    pub row_changed_at: Time,
}

impl Replacement {
    fn is_overtaken_during(self, pause: Option<Pause>) -> bool {
        pause.is_some_and(|pause| pause.ended > self.sent_at)
            && self.row_changed_at > self.sent_at + LEAST_PATIENCE
    }
}

/// What a connection must do for the commands that wait for proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// Look again shortly: bytes are on their way to the client.
    Acknowledgement,
    /// Send something. This is the first of the commands.
    Probe(Sequence),
    /// The client has gone.
    Close,
}

/// What one connection's commands share.
pub struct Presence<'a> {
    socket: RawFd,
    client: &'a Client,
    handle: &'a Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    evidence: Evidence,
    /// The socket is looked at once in a round, however many commands ask.
    this_round: Option<Observation>,
    has_filled_buffer: bool,
    waiters: Waiters,
    /// The earliest change that any of the waiters has to account for.
    awaited: Option<Time>,
    /// Since the waiters were last woken.
    nudges: u32,
}

#[derive(Clone, Copy)]
struct Observation {
    tcp: TcpState,
    safe_until: Time,
}

impl<'a> Presence<'a> {
    pub fn new(socket: RawFd, client: &'a Client, handle: &'a Handle) -> Self {
        Self { socket, client, handle, state: Mutex::default() }
    }

    /// Returns once the write may go ahead, and never if the client has gone.
    pub async fn confirm(&self, command: Sequence, replacement: Replacement) -> Result<(), Failure> {
        poll_fn(|cx| {
            if replacement.is_overtaken_during(self.handle.last_long_pause(clock::now())) {
                self.client.limits.count(Rejection::SentBeforePause);
                return Poll::Ready(Err(Failure::SentBeforePause));
            }
            let state = &mut *self.state.lock().unwrap();
            let changed_at = replacement.row_changed_at;
            if changed_at <= state.evidence.present_at || changed_at <= self.observe(state).safe_until {
                return Poll::Ready(Ok(()));
            }
            state.waiters.add(command, cx.waker());
            state.awaited = Some(state.awaited.map_or(changed_at, |awaited| awaited.min(changed_at)));
            Poll::Pending
        })
        .await
    }

    /// Call before replies are written, with any time that has passed.
    pub fn note_reply(&self, at: Time) {
        self.state.lock().unwrap().evidence.note_reply(at, self.client.bytes_written());
    }

    /// Call before the commands are polled. `has_filled_buffer` if the last read took all that it had room for.
    pub fn begin_round(&self, has_filled_buffer: bool) {
        let mut state = self.state.lock().unwrap();
        state.this_round = None;
        state.has_filled_buffer = has_filled_buffer;
    }

    /// Call after the commands are polled. It wakes those that can now go ahead.
    pub fn end_round(&self) -> Need {
        let state = &mut *self.state.lock().unwrap();
        let Some(first) = state.waiters.first() else { return Need::Nothing };
        let Observation { tcp, safe_until } = self.observe(state);
        if state.awaited.take_if(|awaited| *awaited <= safe_until).is_some() {
            state.waiters.wake_all();
            state.nudges = 0;
            return Need::Nothing;
        }
        if tcp.link == Link::Open && state.evidence.needs_nudge(&tcp) {
            acknowledge_at_once(self.socket);
            state.evidence.note_nudge(clock::now(), &tcp);
            state.nudges += 1;
        }
        match tcp.link {
            Link::Reset => Need::Close,
            Link::Open if state.nudges <= MAX_NUDGES && !state.evidence.is_settled(&tcp) => {
                Need::Acknowledgement
            }
            _ if tcp.is_quiet() => Need::Probe(first),
            _ => Need::Acknowledgement,
        }
    }

    fn observe(&self, state: &mut State) -> Observation {
        *state.this_round.get_or_insert_with(|| {
            let tcp = TcpState::of(self.socket);
            let unread = tcp.bytes_received.saturating_sub(self.client.bytes_read());
            let is_backlogged = state.has_filled_buffer || unread >= BACKLOG_BYTES;
            Observation { tcp, safe_until: state.evidence.observe(&tcp, is_backlogged) }
        })
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        if self.state.get_mut().is_ok_and(|state| state.waiters.first().is_some()) {
            self.client.limits.count(Rejection::Abandoned);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::from_micros(millis * 1000)
    }

    #[test]
    fn only_a_change_after_a_command_that_met_a_pause_is_an_error() {
        let pause = Some(Pause { began: at(1000), ended: at(5000) });
        for (pause, sent_at, row_changed_at, is_error) in [
            (None, 2000, 4000, false),
            (pause, 2000, 4000, true),
            (pause, 900, 6000, true),
            (pause, 2000, 1500, false),
            (pause, 5001, 9000, false),
        ] {
            let replacement = Replacement { sent_at: at(sent_at), row_changed_at: at(row_changed_at) };
            assert_eq!(replacement.is_overtaken_during(pause), is_error, "{replacement:?}");
        }
    }
}
