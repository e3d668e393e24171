//! Finding a close that waits behind a full socket.
//!
//! TCP delivers a close after the data before it, so `presence` cannot see one while the node leaves that data unread. A
//! reply would draw a reset from a closed socket, but a stalled connection sends none. So after a stall, a connection that
//! has unread commands does nothing more until it has read ahead into memory, and one of these has happened:
//!
//! - The close has come.
//! - The flow has dried up, so nothing is left to hold a close back.
//! - More has come than the client's kernel can have held, so the client was still writing.
//! - There is no memory for more. Writes that would take something away then fail, until a reply has had time to draw a reset.
//!
//! A connection that wakes to a socket which is already full cannot tell for how long it was. It looks in the same way, but
//! briefly, and refuses nothing: nearly always, that is just a long pipeline. So does one that has stalled for a moment.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use crate::limits::{Client, MemoryPermit};
use crate::listener::Stream;
use crate::presence::Doubt;

/// A close may go unseen for this long.
const STALL: Duration = Duration::from_millis(500);
const BRIEF_STALL: Duration = Duration::from_millis(50);
/// With less than this unread, the socket cannot be full.
const LEAST_BACKLOG_BYTES: usize = 1 << 10;
/// A connection that wakes to this much may have been kept from reading for a moment.
const BURST_BYTES: usize = 32 << 10;
/// By default, Linux lets a socket hold up to 4 MiB that it has yet to send.
const CLIENTS_KERNEL_BYTES: usize = 9 << 19;
const CHUNK_BYTES: usize = 16 << 10;
/// The flow has dried up when a round brings less than a chunk. It is longer than a client's round trip.
const ROUND: Duration = Duration::from_millis(100);
const BRIEF_ROUND: Duration = Duration::from_millis(5);
/// What still flows after so many is held up by the network and not by this node, or comes from a client that is there.
const MOST_ROUNDS: u32 = 5;
/// What is read ahead leaves the connection this much for the commands that it runs.
const HEADROOM_BYTES: usize = 1 << 20;

/// Watches one connection for stalls, and holds what was read ahead.
pub struct LookAhead<'a> {
    client: &'a Arc<Client>,
    /// When a close would last have shown, and whether one would have ever since.
    last_in_touch: Instant,
    is_in_touch: bool,
    due: Option<Cause>,
    look: Option<Look>,
    /// After a look has failed: when the first reply was sent since.
    doubt: Option<Option<Instant>>,
    chunks: VecDeque<Bytes>,
    permit: MemoryPermit,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Burst,
    Stall,
}

struct Look {
    round: Pin<Box<Sleep>>,
    rounds: u32,
    brought_in_round: usize,
    /// How much more would show that the client is there.
    enough: usize,
}

impl<'a> LookAhead<'a> {
    pub fn new(client: &'a Arc<Client>) -> Self {
        client.presence.set_doubt(Doubt::None);
        Self {
            client,
            last_in_touch: Instant::now(),
            is_in_touch: true,
            due: None,
            look: None,
            doubt: None,
            chunks: VecDeque::new(),
            permit: MemoryPermit::empty(client),
        }
    }

    /// Call at the start of each round, with how many bytes it has just read.
    pub fn notice_stall(&mut self, was_paused: bool, read_bytes: usize) {
        let (now, presence) = (Instant::now(), &self.client.presence);
        let has_woken = std::mem::take(&mut self.is_in_touch);
        if has_woken {
            self.last_in_touch = now;
        }
        let may_have_waited = (has_woken && read_bytes >= LEAST_BACKLOG_BYTES)
            || now - self.last_in_touch >= BRIEF_STALL;
        if self.due.is_none()
            && may_have_waited
            && self.permit.bytes() < 2 * CLIENTS_KERNEL_BYTES
            && presence.has_backlog(BURST_BYTES)
        {
            self.due = Some(Cause::Burst);
        }
        if was_paused || (self.look.is_none() && now - self.last_in_touch >= STALL) {
            if self.due.is_some() || presence.has_backlog(LEAST_BACKLOG_BYTES) {
                (self.due, self.look) = (Some(Cause::Stall), None);
            }
            self.last_in_touch = now;
        }
        if self
            .doubt
            .flatten()
            .is_some_and(|reply| now - reply >= 2 * ROUND)
        {
            self.doubt = None;
            self.client.presence.set_doubt(Doubt::None);
        }
    }

    /// Call at the end of each round. A close shows at once if the socket is empty, or if the client has replies that it
    /// has not read, since it is then a reset.
    pub fn end_round(&mut self, would_show_close: bool, has_replied: bool) {
        self.is_in_touch = would_show_close;
        if has_replied {
            self.last_in_touch = Instant::now();
            if let Some(first_reply @ None) = &mut self.doubt {
                *first_reply = Some(self.last_in_touch);
            }
        }
    }

    pub fn is_due(&self) -> bool {
        self.due.is_some()
    }

    /// Ready if the connection's commands may go on.
    pub fn poll_look(&mut self, cx: &mut Context, stream: &mut dyn Stream) -> Poll<io::Result<()>> {
        if let Some(cause) = self.due {
            let round = match cause {
                Cause::Burst => BRIEF_ROUND,
                Cause::Stall => ROUND,
            };
            if !ready!(self.read_ahead(cx, stream, round))? && cause == Cause::Stall {
                self.doubt = Some(None);
                self.client.presence.set_doubt(Doubt::Raised);
            }
            (self.due, self.look, self.last_in_touch) = (None, None, Instant::now());
        }
        Poll::Ready(Ok(()))
    }

    /// Says whether a close would have shown.
    fn read_ahead(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        round: Duration,
    ) -> Poll<io::Result<bool>> {
        let presence = &self.client.presence;
        let look = self.look.get_or_insert_with(|| Look {
            round: Box::pin(sleep(round)),
            rounds: 1,
            brought_in_round: 0,
            enough: presence.unread_bytes() + CLIENTS_KERNEL_BYTES,
        });
        let mut chunk = vec![0; CHUNK_BYTES];
        while look.enough > 0 && !presence.has_hung_up() {
            let held = self.permit.bytes();
            let has_room = !self.client.is_stranger()
                && self.permit.try_grow_beside_pipelines(held + HEADROOM_BYTES);
            if has_room {
                let mut chunk = ReadBuf::new(&mut chunk);
                let read = Pin::new(&mut *stream).poll_read(cx, &mut chunk);
                let chunk = chunk.filled();
                self.permit.resize(held + chunk.len());
                if read?.is_ready() {
                    if chunk.is_empty() {
                        break;
                    }
                    self.chunks.push_back(Bytes::copy_from_slice(chunk));
                    look.brought_in_round += chunk.len();
                    look.enough = look.enough.saturating_sub(chunk.len());
                    continue;
                }
            }
            if presence.has_backlog(LEAST_BACKLOG_BYTES) {
                // With room, the connection's turn has ended, and it will be woken for another.
                return if has_room {
                    Poll::Pending
                } else {
                    Poll::Ready(Ok(false))
                };
            }
            ready!(look.round.as_mut().poll(cx));
            if look.brought_in_round < CHUNK_BYTES || look.rounds == MOST_ROUNDS {
                break;
            }
            (look.rounds, look.brought_in_round) = (look.rounds + 1, 0);
            look.round.set(sleep(round));
        }
        Poll::Ready(Ok(true))
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Reads what was read ahead, and after that the stream.
    pub fn poll_read(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Some(first) = self.chunks.front_mut() else {
            return Pin::new(stream).poll_read(cx, into);
        };
        let length = first.len().min(into.remaining());
        into.put_slice(&first[..length]);
        first.advance(length);
        self.permit.resize(self.permit.bytes() - length);
        if self.chunks.pop_front_if(|first| first.is_empty()).is_some() && self.is_empty() {
            self.chunks = VecDeque::new();
        }
        Poll::Ready(Ok(()))
    }
}
