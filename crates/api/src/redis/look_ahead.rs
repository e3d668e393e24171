//! Finding a close that waits behind a full socket.
//!
//! TCP delivers a close after the data before it, so `presence` cannot see one while the node leaves that data unread. A
//! reply would draw a reset from a closed socket, but a stalled connection sends none. So after a stall, a connection that
//! has unread commands does nothing more until it has read ahead into memory, and one of these has happened:
//!
//! - The close has come.
//! - More has come than the client's kernel can have held, so the client was still writing.
//! - The flow has dried up, or keeps pausing at the end of a command. A backlog on a slow link pauses wherever a packet ends. This is
//!   no proof, so writes that would take something away then wait for the client to [acknowledge a byte](suspicion).
//! - There is no memory or time for more. Such writes then fail, until a reply has had time to draw a reset, and after that wait likewise.
//!
//! A connection that wakes to a socket which is already full cannot tell for how long it was. It looks in the same way, but
//! briefly, and refuses nothing: nearly always, that is just a long pipeline. So does one that has stalled for a moment.
//! A brief look may find a close, but never shows that there is none, so the stall is counted on through it.

mod framing;
mod suspicion;

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use self::framing::Framing;
use self::suspicion::Suspicion;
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
/// A look can end with a round that brings less than a chunk. That is longer than a client's round trip.
const ROUND: Duration = Duration::from_millis(100);
const BRIEF_ROUND: Duration = Duration::from_millis(5);
/// What still flows after so many is held up by the network and not by this node, or comes from a client that is there.
const MOST_ROUNDS: u32 = 5;
/// A flow that pauses between commands so many times in a row has no backlog.
const CLEAN_LULLS: u32 = 4;
/// In the middle of a command, the flow has dried up only after so many. A lost packet has been sent again by then.
const SILENT_ROUNDS: u32 = 4;
/// What is read ahead leaves the connection this much for the commands that it runs.
const HEADROOM_BYTES: usize = 1 << 20;

/// Watches one connection for stalls, and holds what was read ahead.
pub struct LookAhead<'a> {
    client: &'a Arc<Client>,
    /// When the connection's round began.
    now: Instant,
    /// When a close would last have shown.
    last_in_touch: Instant,
    /// If there has been one since then.
    last_brief_look: Option<Instant>,
    rest: Rest,
    due: Option<Cause>,
    look: Option<Look>,
    suspicion: Option<Suspicion>,
    chunks: VecDeque<Bytes>,
    permit: MemoryPermit,
}

/// How a connection waits for its next round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    /// The wait is no stall. Either it waits for input, with no command that could write, or the client has replies that it
    /// has not read, so that a close is a reset.
    InTouch,
    /// It waits for input while commands are under way. They get on though it is woken late, to a socket that has filled.
    Reading,
    NotReading,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Burst,
    Stall,
}

/// What a look has shown of a client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// It has closed, or is surely there.
    Certain,
    SeemsThere,
    Nothing,
}

struct Look {
    round: Pin<Box<Sleep>>,
    /// Those that have ended, and in which the node kept up.
    rounds: u32,
    brought_in_round: usize,
    /// The socket may have been full in this round, so that the node itself held up the flow.
    was_behind: bool,
    /// How much more would show that the client is there.
    enough: usize,
    /// Only a thorough look follows it.
    framing: Option<Framing>,
    has_flowed_since_lull: bool,
    clean_lulls: u32,
    silent_rounds: u32,
}

impl Look {
    fn follow(&mut self, bytes: &[u8]) {
        if let Some(framing) = &mut self.framing {
            framing.follow(bytes);
        }
    }

    fn note_read(&mut self, bytes: &[u8]) {
        self.follow(bytes);
        self.has_flowed_since_lull = true;
        self.brought_in_round += bytes.len();
        self.enough = self.enough.saturating_sub(bytes.len());
    }

    fn note_lull(&mut self, is_clean: bool) {
        if self.clean_lulls < CLEAN_LULLS {
            let is_new = std::mem::take(&mut self.has_flowed_since_lull) && !self.was_behind;
            self.clean_lulls = (self.clean_lulls + u32::from(is_new)) * u32::from(is_clean);
        }
    }
}

impl<'a> LookAhead<'a> {
    pub fn new(client: &'a Arc<Client>) -> Self {
        client.presence.set_doubt(Doubt::None);
        let now = Instant::now();
        Self {
            client,
            now,
            last_in_touch: now,
            last_brief_look: None,
            rest: Rest::InTouch,
            due: None,
            look: None,
            suspicion: None,
            chunks: VecDeque::new(),
            permit: MemoryPermit::empty(client),
        }
    }

    /// Call at the start of each round, with how many bytes it has just read.
    pub fn notice_stall(&mut self, now: Instant, was_paused: bool, read_bytes: usize) {
        let presence = &self.client.presence;
        let rest = std::mem::replace(&mut self.rest, Rest::NotReading);
        self.now = now;
        if rest == Rest::InTouch {
            self.note_touch();
        }
        let may_have_waited = (rest != Rest::NotReading && read_bytes >= LEAST_BACKLOG_BYTES)
            || now - self.last_brief_look.unwrap_or(self.last_in_touch) >= BRIEF_STALL;
        if self.due.is_none()
            && may_have_waited
            && self.permit.bytes() < 2 * CLIENTS_KERNEL_BYTES
            && presence.has_backlog(BURST_BYTES)
        {
            self.due = Some(Cause::Burst);
        }
        if was_paused || (self.due != Some(Cause::Stall) && now - self.last_in_touch >= STALL) {
            // A brief look may have emptied the socket, and ended before the rest came.
            if self.due.is_some()
                || self.last_brief_look.is_some()
                || presence.has_backlog(LEAST_BACKLOG_BYTES)
            {
                (self.due, self.look) = (Some(Cause::Stall), None);
            } else {
                self.note_touch();
            }
        }
        if let Some(suspicion) = &mut self.suspicion {
            if suspicion.review(now, presence) {
                self.suspicion = None;
            }
            self.tell_doubt();
        }
    }

    fn tell_doubt(&self) {
        let doubt = self
            .suspicion
            .as_ref()
            .map_or(Doubt::None, Suspicion::doubt);
        self.client.presence.set_doubt(doubt);
    }

    /// Whether writes that wait to hear from the client do so in vain, until it is sent something.
    pub fn needs_a_byte(&self) -> bool {
        self.suspicion.as_ref().is_some_and(Suspicion::needs_a_byte)
    }

    /// Call if there is nothing to send. They then fail.
    pub fn give_up_waiting(&mut self) {
        self.suspicion.iter_mut().for_each(Suspicion::refuse);
        self.tell_doubt();
    }

    /// Call at the end of each round that leaves such a write waiting.
    pub fn keep_waiting(&mut self, cx: &mut Context) {
        match &mut self.suspicion {
            Some(suspicion) if suspicion.doubt() == Doubt::Unheard => {
                suspicion.wake_for_next_review(cx)
            }
            _ => cx.waker().wake_by_ref(),
        }
    }

    /// Call at the end of each round.
    pub fn end_round(&mut self, rest: Rest, has_replied: bool) {
        self.rest = rest;
        if has_replied {
            self.note_touch();
            self.suspicion.iter_mut().for_each(Suspicion::note_reply);
        }
    }

    fn note_touch(&mut self) {
        (self.last_in_touch, self.last_brief_look) = (self.now, None);
    }

    pub fn is_due(&self) -> bool {
        self.due.is_some()
    }

    /// Ready if the connection's commands may go on. `input` is what it has read and not yet parsed.
    pub fn poll_look(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        input: &[u8],
    ) -> Poll<io::Result<()>> {
        if let Some(cause) = self.due {
            let finding = ready!(self.read_ahead(cx, stream, input, cause))?;
            match cause {
                Cause::Burst => self.last_brief_look = Some(self.now),
                Cause::Stall => self.note_touch(),
            }
            if cause == Cause::Stall && finding != Finding::Certain {
                let suspicion = self.suspicion.get_or_insert_default();
                if finding == Finding::Nothing {
                    suspicion.refuse();
                }
                self.tell_doubt();
            }
            (self.due, self.look) = (None, None);
        }
        Poll::Ready(Ok(()))
    }

    fn read_ahead(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        input: &[u8],
        cause: Cause,
    ) -> Poll<io::Result<Finding>> {
        let round = match cause {
            Cause::Burst => BRIEF_ROUND,
            Cause::Stall => ROUND,
        };
        let presence = &self.client.presence;
        let look = self.look.get_or_insert_with(|| {
            let mut look = Look {
                round: Box::pin(sleep(round)),
                rounds: 0,
                brought_in_round: 0,
                was_behind: false,
                enough: presence.unread_bytes() + CLIENTS_KERNEL_BYTES,
                framing: (cause == Cause::Stall).then(Framing::default),
                has_flowed_since_lull: false,
                clean_lulls: 0,
                silent_rounds: 0,
            };
            look.follow(input);
            self.chunks.iter().for_each(|it| look.follow(it));
            look
        });
        look.was_behind |= cause == Cause::Stall && presence.unread_bytes() >= BURST_BYTES;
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
                    look.note_read(chunk);
                    continue;
                }
            }
            if presence.has_backlog(LEAST_BACKLOG_BYTES) {
                // With room, the connection's turn has ended, and it will be woken for another.
                return if has_room {
                    Poll::Pending
                } else {
                    Poll::Ready(Ok(Finding::Nothing))
                };
            }
            let is_clean = (look.framing.as_ref())
                .is_some_and(|it| it.is_between_commands() && !presence.is_mid_record());
            look.note_lull(is_clean);
            ready!(look.round.as_mut().poll(cx));
            look.rounds += u32::from(!look.was_behind);
            let is_silent = look.brought_in_round == 0;
            look.silent_rounds = (look.silent_rounds + 1) * u32::from(is_silent);
            let has_no_backlog = look.clean_lulls == CLEAN_LULLS
                || (is_clean && is_silent)
                || look.silent_rounds == SILENT_ROUNDS;
            let may_end =
                look.brought_in_round < CHUNK_BYTES && (has_no_backlog || cause == Cause::Burst);
            if may_end || (look.rounds >= MOST_ROUNDS && !is_silent) {
                return Poll::Ready(Ok(match has_no_backlog {
                    true => Finding::SeemsThere,
                    false => Finding::Nothing,
                }));
            }
            (look.brought_in_round, look.was_behind) = (0, false);
            look.round.set(sleep(round));
        }
        Poll::Ready(Ok(Finding::Certain))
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
            let before = into.filled().len();
            ready!(Pin::new(stream).poll_read(cx, into))?;
            if let Some(look) = &mut self.look {
                look.note_read(&into.filled()[before..]);
            }
            return Poll::Ready(Ok(()));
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

#[cfg(test)]
mod tests;
