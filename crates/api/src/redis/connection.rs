//! One Redis connection: many commands at once, replies in order.
//!
//! It is a single task that goes round: read what has come, start the commands in it, gather the replies
//! that are ready, and write them in one call. When it holds too much it stops reading, and TCP slows
//! the client down.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, BytesMut};
use futures_util::FutureExt;
use tokio::io::AsyncReadExt;
use tokio::task::coop::unconstrained;
use tokio::time::{Sleep, sleep};

use super::frame::{Frame, NoFrame};
use super::pipeline::Pipeline;
use super::reply::{Protocol, Reply};
use super::session::Session;
use crate::check::MAX_REQUEST_BYTES;
use crate::limits::{BUDGET_RETRY, IdleTimer, MemoryPermit, WaitingOn};
use crate::listener::{Shared, Stream};

const READ_BYTES: usize = 16 << 10;
const KEPT_OUTPUT_BYTES: usize = 48 << 10;
const MAX_DEPTH: usize = 1024;
/// Generous, since some clients send a whole pipeline before they read any of its replies.
const MAX_HELD_BYTES: usize = 16 << 20;

pub async fn serve_connection(
    stream: &mut dyn Stream,
    shared: &Shared,
    watch: &IdleTimer,
    stopping: impl Future<Output = ()>,
) {
    let mut connection = Connection {
        stream,
        watch,
        session: Session::new(shared),
        share: shared.memory_permit(),
        input: BytesMut::new(),
        needed: 1,
        has_large_room: false,
        has_filled: false,
        has_ended: false,
        pipeline: Pipeline::new(&shared.store),
        output: Reply::new(Protocol::Resp2),
        retry: None,
    };
    let mut stopping = pin!(stopping.fuse());
    let rounds = poll_fn(|cx| {
        connection.session.is_over |= stopping.poll_unpin(cx).is_ready();
        connection.go_round(cx)
    });
    // A round is bounded, and yields at its end. Tokio's own budget would cut it after 128 replies.
    let _ = unconstrained(rounds).await;
}

struct Connection<'a> {
    stream: &'a mut dyn Stream,
    watch: &'a IdleTimer,
    session: Session<'a>,
    share: MemoryPermit,

    input: BytesMut,
    /// The least that `input` must hold for there to be a whole command in it.
    needed: usize,
    /// Room has been drawn for the largest command that there can be.
    has_large_room: bool,
    /// The last read took all that it had room for, so there is likely more.
    has_filled: bool,
    /// The client will send no more, but may be waiting for its replies.
    has_ended: bool,

    pipeline: Pipeline<'a>,
    output: Reply,
    /// Set while waiting for room in the budget.
    retry: Option<Pin<Box<Sleep>>>,
}

impl Connection<'_> {
    fn go_round(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let is_waiting = self.read(cx)?.is_pending();
        let has_started = self.start_commands(cx);
        let has_gathered = self.pipeline.gather(cx, &mut self.output);
        let (has_written, is_flushed) = self.write(cx)?;

        let is_quiet = self.pipeline.depth() == 0 && is_flushed;
        let lacks_input = self.input.len() < self.needed;
        if is_quiet && (self.session.is_over || (self.has_ended && lacks_input)) {
            return Poll::Ready(Ok(()));
        }
        if is_quiet && self.input.is_empty() && (is_waiting || !self.has_filled) {
            self.session.is_in_multi = false;
        }
        self.share.hold(self.held());

        let is_stranger = self.session.role().is_none();
        let is_mid_command = lacks_input && !self.input.is_empty() && self.retry.is_none();
        self.watch.set(if is_stranger || is_mid_command || !is_flushed {
            WaitingOn::Client
        } else {
            WaitingOn::Nobody
        });
        if (has_started || has_written) && !is_stranger {
            self.watch.restart();
        }

        // Nothing else would wake this task to read on, or to start the commands that there is now room for.
        if (self.wants_input() && !is_waiting) || (!lacks_input && (has_gathered || has_written)) {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn held(&self) -> usize {
        self.pipeline.bytes
            + self.output.bytes.len()
            + if self.has_large_room { MAX_REQUEST_BYTES } else { self.input.len() }
    }

    fn wants_input(&self) -> bool {
        !self.has_ended && !self.session.is_over && self.input.len() < self.needed
    }

    fn read(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.retry = None;
        if !self.wants_input() {
            return Poll::Ready(Ok(()));
        }
        if self.needed > READ_BYTES && !self.has_large_room {
            // All the room at once: connections that each held some and waited for more could wait for ever.
            if !self.share.try_hold(self.held() + MAX_REQUEST_BYTES) {
                return self.retry.insert(Box::pin(sleep(BUDGET_RETRY))).poll_unpin(cx).map(Ok);
            }
            self.has_large_room = true;
        }
        let room = READ_BYTES.max(self.needed - self.input.len());
        self.input.reserve(room);
        let length = ready!(pin!(self.stream.read_buf(&mut (&mut self.input).limit(room))).poll(cx))?;
        (self.has_filled, self.has_ended) = (length == room, length == 0);
        Poll::Ready(Ok(()))
    }

    fn start_commands(&mut self, cx: &mut Context) -> bool {
        let mut has_started = false;
        while self.input.len() >= self.needed && !self.session.is_over && self.has_room() {
            if self.pipeline.poll_room(cx).is_pending() {
                return has_started;
            }
            let length = match Frame::parse(&self.input, self.session.limits()) {
                Ok(Frame { ref words, length }) => {
                    if let [name, args @ ..] = &words[..] {
                        self.session.start(name, args, length, &mut self.pipeline);
                    }
                    length
                }
                Err(NoFrame::Incomplete(needed)) => {
                    self.needed = needed;
                    break;
                }
                Err(why) => {
                    self.pipeline.answer(self.session.give_up(why));
                    break;
                }
            };
            self.input.advance(length);
            (self.needed, self.has_large_room, has_started) = (1, false, true);
            if length > READ_BYTES {
                self.input = BytesMut::from(&self.input[..]);
            }
        }
        self.pipeline.leave_line();
        has_started
    }

    /// There is always room for one command, so a spent budget slows a connection and never stops it.
    fn has_room(&mut self) -> bool {
        let held = self.held();
        let is_idle = self.pipeline.depth() == 0 && self.output.bytes.is_empty();
        let may_draw = self.session.role().is_some();
        is_idle
            || (may_draw
                && self.pipeline.depth() < MAX_DEPTH
                && held < MAX_HELD_BYTES
                && self.share.try_hold(held))
    }

    /// Says whether anything was written, and whether everything has been.
    fn write(&mut self, cx: &mut Context) -> io::Result<(bool, bool)> {
        let (output, mut written) = (&mut self.output.bytes, 0);
        while written < output.len() {
            match Pin::new(&mut *self.stream).poll_write(cx, &output[written..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(length) => written += length,
                Poll::Pending => break,
            }
        }
        output.drain(..written);
        if !output.is_empty() {
            return Ok((written > 0, false));
        }
        output.shrink_to(KEPT_OUTPUT_BYTES);
        Ok((written > 0, Pin::new(&mut *self.stream).poll_flush(cx)?.is_ready()))
    }
}
