//! Finding a close that waits behind a full socket.
//!
//! TCP delivers a close after the data before it, so `presence` cannot see one while the node leaves that data unread. A
//! reply would draw a reset from a closed socket, but a stalled connection sends none. So after a stall, a Redis connection that
//! has unread commands does nothing more until it has read ahead, and has a [`Finding`]. Unless that is the close,
//! writes that would take something away then wait for the client to [acknowledge a byte](suspicion).
//!
//! Reading ahead alone finds a half close. So a look at a flow that may be a backlog lasts for many seconds, and goes on into a file if there is no memory. After half a second it holds up only those writes.
//!
//! A connection that wakes to a socket which is already full cannot tell for how long it was. It looks in the same way, but
//! briefly: nearly always, that is just a long pipeline. So does one that has stalled for a moment. If the flow pauses in the middle
//! of a command, more is on its way, and removals wait for that.
//! A brief look may find a close, but never shows that there is none, so the stall is counted on through it.
//!
//! An HTTP connection counts no stalls. It looks whenever a write waits for that.

mod framing;
mod suspicion;

use std::io;
use std::mem::take;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use self::framing::Framing;
use self::suspicion::Suspicion;
use super::{Doubt, Threshold};
use crate::limits::{Client, NoRoom, ReadAhead};
use crate::listener::Stream;

/// A close may go unseen for this long.
const STALL: Duration = Duration::from_millis(500);
const BRIEF_STALL: Duration = Duration::from_millis(50);
/// With less than this unread, the socket cannot be full.
const LEAST_BACKLOG_BYTES: usize = 1 << 10;
/// A connection that wakes to this much may have been kept from reading for a moment.
const BURST_BYTES: usize = 32 << 10;
/// By default, Linux lets a socket hold up to 4 MiB that it has yet to send.
const CLIENTS_KERNEL_BYTES: usize = 9 << 19;
const CHUNK_BYTES: usize = ReadAhead::CHUNK_BYTES;
/// A look can end with a round that brings less than a chunk. That is longer than a client's round trip.
const ROUND: Duration = Duration::from_millis(100);
const BRIEF_ROUND: Duration = Duration::from_millis(5);
/// What still flows after so many is held up by the network and not by this node, or comes from a client that is there.
const MOST_ROUNDS: u32 = 5;
/// In so many, a link of 4 Mbit/s brings all that a client's kernel can hold. An open client's slow flow might never end.
const ROUNDS_BEFORE_GIVING_UP: u32 = 100;
/// A file that has taken nothing for so long is on a disk that hangs.
const PATIENCE_WITH_THE_FILE: Duration = Duration::from_secs(5);
/// A flow that pauses between commands so many times in a row has no backlog.
const CLEAN_LULLS: u32 = 4;
/// In the middle of a command, the flow has dried up only after so many. A lost packet has been sent again by then.
const SILENT_ROUNDS: u32 = 4;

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
    /// The last look was for a stranger, who gets no memory.
    looks_again: bool,
    suspicion: Option<Suspicion>,
    ahead: ReadAhead,
    /// As at the end of that, between looks.
    framing: Option<Framing>,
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
    Closed,
    /// The flow has dried up. So does a backlog whose link has fallen silent.
    Silent,
    /// The flow keeps pausing at the end of a command. A backlog on a slow link pauses wherever a packet ends.
    Chats,
    /// More has come than the client's kernel can have held, so it was still writing, unless a proxy has held the rest.
    Floods,
    /// A brief look, or a stranger's, has no memory or time for more. Another follows if it is needed.
    Nothing,
    /// The file takes no more either, the flow is too slow to wait for, or the node is stopping. The writes that wait are refused.
    GaveUp,
}

struct Look {
    began: Instant,
    round: Pin<Box<Sleep>>,
    /// Those that have ended, and in which the node kept up.
    rounds: u32,
    brought_in_round: usize,
    /// The socket may have been full in this round, so that the node itself held up the flow.
    was_behind: bool,
    /// How much more would show that the client is there.
    enough: usize,
    /// Only a look at Redis's commands follows it.
    framing: Option<Framing>,
    has_flowed_since_lull: bool,
    clean_lulls: u32,
    silent_rounds: u32,
    /// The most of those after which more has come.
    longest_silence: u32,
    /// Since when it has waited for the file, and its next try.
    file_wait: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Look {
    fn new(round: Duration, unread_bytes: usize) -> Self {
        Self {
            began: Instant::now(),
            round: Box::pin(sleep(round)),
            rounds: 0,
            brought_in_round: 0,
            was_behind: false,
            enough: unread_bytes + CLIENTS_KERNEL_BYTES,
            framing: None,
            has_flowed_since_lull: false,
            clean_lulls: 0,
            silent_rounds: 0,
            longest_silence: 0,
            file_wait: None,
        }
    }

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

    /// Gives what it has found, if that is all. `is_clean` says that the flow has paused between two commands.
    fn end_round(&mut self, cause: Cause, is_clean: bool) -> Option<Finding> {
        self.rounds += u32::from(!self.was_behind);
        if self.brought_in_round > 0 {
            self.longest_silence = self.longest_silence.max(take(&mut self.silent_rounds));
        } else {
            self.silent_rounds += 1;
        }
        let is_silent = match cause {
            // One packet of many ends with a command by chance.
            Cause::Burst => is_clean && self.silent_rounds > 2 * self.longest_silence,
            Cause::Stall if is_clean => self.silent_rounds > 0,
            Cause::Stall => self.silent_rounds >= SILENT_ROUNDS,
        };
        let is_long = self.rounds >= MOST_ROUNDS;
        let is_slight = take(&mut self.brought_in_round) < CHUNK_BYTES;
        self.was_behind = false;
        match () {
            () if self.clean_lulls == CLEAN_LULLS && (is_slight || is_long) => Some(Finding::Chats),
            () if is_silent => Some(Finding::Silent),
            () if cause == Cause::Stall => {
                (self.rounds >= ROUNDS_BEFORE_GIVING_UP).then_some(Finding::GaveUp)
            }
            () => (is_long && self.began.elapsed() >= STALL).then_some(Finding::Nothing),
        }
    }

    /// Says whether to try again when the task is woken.
    fn waits_for_the_file(&mut self, cx: &mut Context) -> bool {
        let since = self.file_wait.take().map_or_else(Instant::now, |it| it.0);
        let (_, next) = self.file_wait.insert((since, Box::pin(sleep(BRIEF_ROUND))));
        if next.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        since.elapsed() < PATIENCE_WITH_THE_FILE
    }

    fn note_lull(&mut self, is_clean: bool) {
        if self.clean_lulls < CLEAN_LULLS {
            let is_new = take(&mut self.has_flowed_since_lull) && !self.was_behind;
            self.clean_lulls = (self.clean_lulls + u32::from(is_new)) * u32::from(is_clean);
        }
    }
}

impl<'a> LookAhead<'a> {
    pub fn new(client: &'a Arc<Client>) -> Self {
        let now = Instant::now();
        Self {
            client,
            now,
            last_in_touch: now,
            last_brief_look: None,
            rest: Rest::InTouch,
            due: None,
            look: None,
            looks_again: false,
            suspicion: None,
            ahead: ReadAhead::new(client),
            framing: None,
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
            && self.ahead.bytes_in_memory() < 2 * CLIENTS_KERNEL_BYTES
            && presence.has_backlog(BURST_BYTES)
        {
            self.due = Some(Cause::Burst);
        }
        let looks_again = self.looks_again && !self.client.is_stranger();
        self.looks_again &= !looks_again;
        if was_paused
            || looks_again
            || (self.due != Some(Cause::Stall) && now - self.last_in_touch >= STALL)
        {
            // A brief look may have emptied the socket, and ended before the rest came.
            if self.due.is_some()
                || self.last_brief_look.is_some()
                || presence.has_backlog(LEAST_BACKLOG_BYTES)
            {
                self.due = Some(Cause::Stall);
                self.drop_look();
            } else {
                self.note_touch();
            }
        }
        // What a stranger was sent says nothing of a half close.
        if looks_again && self.due.is_some() {
            self.suspicion = None;
        }
        self.review();
        self.tell_doubt();
    }

    /// For a connection that counts no stalls. Call while a write waits, and once this is ready send any byte that is needed.
    pub fn poll_hear(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        self.now = now;
        if self.suspicion.is_none() {
            let unread_bytes = self.client.presence.unread_bytes();
            (self.look).get_or_insert_with(|| Look::new(ROUND, unread_bytes));
            let finding = ready!(self.read_ahead(cx, stream, &[], Cause::Stall))?;
            (self.look, self.suspicion) = (None, Some(Suspicion::after(finding)));
        }
        self.review();
        Poll::Ready(Ok(()))
    }

    /// Call when such a connection answers. What it has heard says nothing of its next request.
    pub fn end_request(&mut self) {
        (self.look, self.suspicion) = (None, None);
        self.client.presence.forget_what_was_vouched_for();
    }

    /// Lets the writes that wait go on, if their client has been heard. A stall that has only just been noticed began after their reads.
    fn review(&mut self) {
        let presence = &self.client.presence;
        let Some(suspicion) = &mut self.suspicion else {
            if !self.is_looking_for_writes() {
                presence.let_writes_go_on();
            }
            return;
        };
        if self.look.is_some() && self.due == Some(Cause::Stall) {
            return;
        }
        if suspicion.finding == Finding::GaveUp {
            presence.refuse_writes();
        }
        if suspicion.is_over(self.now, presence) {
            self.suspicion = None;
            presence.let_writes_go_on();
        } else if suspicion.has_lost_patience(self.now) {
            presence.refuse_writes();
        }
    }

    /// Whether the writes that take something away must wait for a look, whatever the other commands do.
    fn is_looking_for_writes(&self) -> bool {
        self.due == Some(Cause::Stall) || self.look.is_some()
    }

    fn tell_doubt(&self) {
        self.client.presence.set_doubt(match self.rest {
            _ if self.suspicion.is_some() || self.is_looking_for_writes() => Doubt::Unheard,
            Rest::InTouch => Doubt::None,
            _ => Doubt::Soon([
                Threshold {
                    from: self.last_brief_look.unwrap_or(self.last_in_touch) + BRIEF_STALL,
                    bytes: BURST_BYTES,
                },
                Threshold {
                    from: self.last_in_touch + STALL,
                    bytes: self.last_brief_look.map_or(LEAST_BACKLOG_BYTES, |_| 0),
                },
            ]),
        });
    }

    /// Whether writes that wait to hear from the client do so in vain, until it is sent something.
    pub fn needs_a_byte(&self) -> bool {
        self.suspicion.as_ref().is_some_and(Suspicion::needs_a_byte)
    }

    /// Call if there is nothing left to send. They then fail, unless the client is still sending.
    pub fn do_without_a_byte(&mut self) {
        match self.suspicion.as_ref().map(|it| it.finding) {
            Some(Finding::Chats | Finding::Floods) => self.client.presence.let_writes_go_on(),
            _ => self.give_up(),
        }
    }

    /// The writes that wait fail.
    pub fn give_up(&mut self) {
        self.client.presence.refuse_writes();
    }

    /// Call at the end of each round that leaves such a write waiting.
    pub fn keep_waiting(&mut self, cx: &mut Context) {
        match &mut self.suspicion {
            _ if self.look.is_some() => {}
            Some(suspicion) if self.due != Some(Cause::Stall) => suspicion.wake_for_next_review(cx),
            _ => cx.waker().wake_by_ref(),
        }
    }

    /// Call at the end of each round.
    pub fn end_round(&mut self, rest: Rest, has_replied: bool) {
        self.rest = rest;
        if has_replied {
            self.note_touch();
            self.note_reply();
        }
        if rest == Rest::InTouch {
            self.client.presence.forget_what_was_vouched_for();
        }
        self.tell_doubt();
    }

    pub fn note_reply(&mut self) {
        self.suspicion.iter_mut().for_each(Suspicion::note_reply);
    }

    fn note_touch(&mut self) {
        (self.last_in_touch, self.last_brief_look) = (self.now, None);
    }

    /// Whether the connection's commands must wait for a look.
    pub fn is_due(&self) -> bool {
        self.due.is_some() && (self.look.as_ref()).is_none_or(|it| it.rounds < MOST_ROUNDS)
    }

    /// Ready if the connection's commands may go on. `input` is what it has read and not yet parsed.
    pub fn poll_look(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        input: &[u8],
    ) -> Poll<io::Result<()>> {
        if let Some(cause) = self.due {
            let progress = self.read_ahead(cx, stream, input, cause)?;
            self.tell_doubt();
            match progress {
                Poll::Ready(finding) => self.end_look(cause, finding),
                Poll::Pending if self.is_due() => return Poll::Pending,
                Poll::Pending => {}
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Call when a stopping node has no time for a look.
    pub fn cut_short(&mut self) {
        if let Some(cause) = self.due.filter(|_| !self.is_due()) {
            self.end_look(cause, Finding::GaveUp);
        }
    }

    fn drop_look(&mut self) {
        if let Some(look) = self.look.take() {
            self.framing = look.framing;
        }
    }

    fn end_look(&mut self, cause: Cause, finding: Finding) {
        self.due = None;
        self.drop_look();
        if cause == Cause::Burst {
            self.last_brief_look = Some(self.now);
        } else {
            self.note_touch();
            self.looks_again = self.client.is_stranger();
            self.suspicion.take_if(|_| finding == Finding::GaveUp);
            let suspicion = self.suspicion.get_or_insert(Suspicion::after(finding));
            suspicion.finding = finding;
        }
        self.review();
        self.tell_doubt();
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
            let mut look = Look::new(round, presence.unread_bytes());
            look.framing = self.framing.take().filter(|_| !self.ahead.is_empty());
            if look.framing.is_none() {
                look.framing = Some(Framing::default());
                look.follow(input);
            }
            look
        });
        look.was_behind |= cause == Cause::Stall && presence.unread_bytes() >= BURST_BYTES;
        let mut chunk = vec![0; CHUNK_BYTES];
        while !presence.has_hung_up() {
            if look.enough == 0 {
                return Poll::Ready(Ok(Finding::Floods));
            }
            let is_needed =
                cause == Cause::Stall && self.ahead.bytes_in_memory() < 2 * CLIENTS_KERNEL_BYTES;
            let is_known = !self.client.is_stranger();
            let has_memory = is_known && self.ahead.has_memory(is_needed);
            let may_read = has_memory || (is_known && cause == Cause::Stall);
            if may_read {
                let room = match self.ahead.make_room(has_memory) {
                    Ok(room) => room,
                    Err(NoRoom::Yet) if look.waits_for_the_file(cx) => return Poll::Pending,
                    Err(_) => return Poll::Ready(Ok(Finding::GaveUp)),
                };
                look.file_wait = None;
                let mut chunk = ReadBuf::new(&mut chunk[..room]);
                if Pin::new(&mut *stream).poll_read(cx, &mut chunk)?.is_ready() {
                    if chunk.filled().is_empty() {
                        break;
                    }
                    self.ahead.push(chunk.filled());
                    look.note_read(chunk.filled());
                    continue;
                }
            }
            if presence.has_backlog(LEAST_BACKLOG_BYTES) {
                // If it may read, the connection's turn has ended, and it will be woken for another.
                return if may_read {
                    Poll::Pending
                } else {
                    Poll::Ready(Ok(Finding::Nothing))
                };
            }
            let is_clean = (look.framing.as_ref())
                .is_some_and(|it| it.is_between_commands() && !presence.is_mid_record());
            look.note_lull(is_clean);
            ready!(look.round.as_mut().poll(cx));
            if let Some(finding) = look.end_round(cause, is_clean) {
                return Poll::Ready(Ok(finding));
            }
            look.round.set(sleep(round));
        }
        Poll::Ready(Ok(Finding::Closed))
    }

    pub fn is_empty(&self) -> bool {
        self.ahead.is_empty()
    }

    /// Reads what was read ahead, and after that the stream.
    pub fn poll_read(
        &mut self,
        cx: &mut Context,
        stream: &mut dyn Stream,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.ahead.is_empty() {
            return self.ahead.poll_read(cx, into);
        }
        let before = into.filled().len();
        ready!(Pin::new(stream).poll_read(cx, into))?;
        if let Some(look) = &mut self.look {
            look.note_read(&into.filled()[before..]);
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests;
