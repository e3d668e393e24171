//! One Redis connection: many commands at once, replies in order.
//!
//! It is a single task that goes round: read what has come, start the commands in it, gather the replies
//! that are ready, and write them in one call. When it holds too much it stops reading, and TCP slows
//! the client down.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::{Buf, BytesMut};
use futures_util::FutureExt;
use tokio::io::ReadBuf;

use super::execution::Environment;
use super::farewell::{Farewell, Stage};
use super::frame::{Frame, NoFrame, Oversize};
use super::output::Output;
use super::pauses::PauseWatch;
use super::pipeline::{Envelope, MAX_START_BYTES, Pipeline};
use super::redirects::{Arrival, Redirects};
use super::request_memory::RequestMemory;
use super::session::Session;
use crate::limits::{ALLOWANCE_BYTES, Client, MemoryPermit, Rejection, WaitingOn};
use crate::listener::{Shared, Stop, Stream};
use crate::presence::{LookAhead, Rest};

const READ_BYTES: usize = 16 << 10;
/// An idle connection keeps a buffer of up to this size.
const KEPT_INPUT_BYTES: usize = 2 << 10;
const MAX_DEPTH: usize = 1024;
/// A pipeline draws on the budget so much at a time, and gives back what is left at the end of the round.
const DRAW_BYTES: usize = 256 << 10;

pub async fn serve_connection(
    stream: &mut dyn Stream,
    pauses: PauseWatch<'_>,
    redirects: Option<Redirects<'_>>,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) {
    let environment = Environment::new(&shared.store, client);
    let mut connection = Connection {
        stream,
        pauses,
        was_paused: false,
        look_ahead: LookAhead::new(client),
        environment: &environment,
        session: Session::new(shared, client, redirects),
        permit: MemoryPermit::empty(client),
        input: BytesMut::new(),
        needed: 1,
        oversize: None,
        has_ended: false,
        has_more_to_read: false,
        request_memory: RequestMemory::new(client),
        pipeline: Pipeline::new(&environment),
        output: Output::new(),
        farewell: None,
    };
    let mut stopping = pin!(stop.comes().fuse());
    let rounds = poll_fn(|cx| {
        if stopping.poll_unpin(cx).is_ready() {
            connection.farewell = Some(Box::new(Farewell::begin()));
        }
        connection.take_turn(cx)
    });
    _ = rounds.await;
    if environment.writes_several_keys() {
        client.presence.end();
        client.timer.set(WaitingOn::Node);
        // Nobody will read the replies, and those commands may need their memory.
        let rest = { connection }.pipeline.into_rest_of(&environment.end());
        rest.await;
    }
}

struct Connection<'a> {
    stream: &'a mut dyn Stream,
    pauses: PauseWatch<'a>,
    /// Since the connection's commands last went on.
    was_paused: bool,
    look_ahead: LookAhead<'a>,
    environment: &'a Environment<'a>,
    session: Session<'a>,
    /// For the pipeline and the output, beyond the allowance.
    permit: MemoryPermit,

    input: BytesMut,
    /// The least that `input` must hold for there to be a whole command in it.
    needed: usize,
    /// Present while such a command is being read.
    oversize: Option<Oversize>,
    /// The client will send no more, but may be waiting for its replies.
    has_ended: bool,
    /// The last round has started all the commands that it read, and may have left more in the socket.
    has_more_to_read: bool,
    request_memory: RequestMemory<'a>,

    pipeline: Pipeline<'a>,
    output: Output,
    /// Present once the node is stopping.
    farewell: Option<Box<Farewell>>,
}

impl Connection<'_> {
    /// A round reads only so many bytes. With one round in a turn, edits with long contexts would get far less of a busy node than
    /// the reads of other connections. The longer they then waited, the longer their cart and its contexts would grow.
    fn take_turn(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let scheduler = &self.environment.client.limits.scheduler;
        loop {
            let outcome = self.go_round(cx);
            let goes_on = std::mem::take(&mut self.has_more_to_read) && outcome.is_pending();
            if !goes_on || scheduler.is_turn_over() {
                return outcome;
            }
        }
    }

    fn go_round(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.environment.client.presence.has_ended() {
            return Poll::Ready(Ok(()));
        }
        self.session.is_over |= self.stage() == Stage::Over;
        if self
            .farewell
            .as_deref()
            .is_some_and(Farewell::is_out_of_time)
        {
            if self.environment.run_out_of_time() {
                self.pipeline.wake_all();
            }
            self.look_ahead.cut_short();
        }
        self.request_memory.take_turn(cx);
        let had_bytes = self.input.len();
        let read = self.read(cx);
        let has_read = self.input.len() > had_bytes;
        // After the read, so that whatever was sent during a pause is covered by the look that follows it.
        let has_just_woken = self.pauses.was_paused(cx);
        self.was_paused |= has_just_woken;
        self.look_ahead
            .notice_stall(Instant::now(), has_just_woken, self.input.len() - had_bytes);
        // Only a command that is a future builds a write on a read. After a pause, adds are dropped too.
        let look =
            match self.pipeline.has_futures() || (self.was_paused && self.needed <= READ_BYTES) {
                true => self.look_ahead.poll_look(cx, self.stream, &self.input),
                false => Poll::Ready(Ok(())),
            };
        if self.was_paused && self.environment.client.presence.has_hung_up() {
            self.environment
                .client
                .limits
                .count(Rejection::ClosedDuringPause);
            return Poll::Ready(Ok(()));
        }
        let is_waiting = read?.is_pending() && self.look_ahead.is_empty();
        if look.is_pending() {
            self.environment.client.step_out_of_line();
        }
        ready!(look)?;
        self.was_paused = false;
        let has_started = match self.stage() {
            Stage::Serving | Stage::Over => self.start_commands(cx, had_bytes == 0),
            Stage::Skipping => self.skip_commands(),
            Stage::Refusing => self.refuse_skipped(cx),
        };
        self.pipeline.send_jobs();
        if self.look_ahead.is_due() && self.pipeline.has_futures() {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        // After a short read this finds nothing, without a system call, and saves the round that would find that out.
        let reads_again = !is_waiting && self.input.is_empty() && self.wants_input();
        let is_waiting = is_waiting || (reads_again && self.read(cx)?.is_pending());
        let has_gathered = self
            .pipeline
            .gather(cx, &mut self.output, !self.input.is_empty());
        let is_ending = self.session.is_over || self.has_ended;
        // While a command is under way, the client lacks its reply anyway.
        self.output.keeps_last_byte =
            self.farewell.is_some() && !is_ending && self.pipeline.depth() == 0;
        self.draw_an_acknowledgement()?;
        let sent = self.output.send(self.stream, cx)?;
        if self.pipeline.has_futures() {
            self.pipeline.announce_first(&self.output);
        }

        let rest = match () {
            () if !sent.all => Rest::InTouch,
            () if !is_waiting => Rest::NotReading,
            () if self.pipeline.has_futures() => Rest::Reading,
            () => Rest::InTouch,
        };
        self.look_ahead.end_round(rest, sent.any);
        if self.environment.client.presence.is_awaited() {
            self.look_ahead.keep_waiting(cx);
        }

        if let Some(farewell) = &mut self.farewell {
            farewell.review(cx, has_started, is_waiting && self.input.is_empty());
        }

        let is_quiet = self.pipeline.depth() == 0 && sent.all;
        if is_quiet {
            self.output.shrink();
        }
        let lacks_input = self.input.len() < self.needed;
        if is_quiet && (self.session.is_over || (self.has_ended && lacks_input)) {
            return Poll::Ready(Ok(()));
        }
        self.permit
            .resize(self.held().saturating_sub(ALLOWANCE_BYTES));
        self.count_buffers();

        let has_begun_a_request =
            !self.input.is_empty() || self.request_memory.is_held() || self.oversize.is_some();
        let is_mid_request = is_waiting && has_begun_a_request && !self.request_memory.is_waiting();
        let is_clients_move = is_mid_request || !sent.all;
        let timer = &self.environment.client.timer;
        timer.set(match () {
            () if is_clients_move => WaitingOn::Client,
            () if is_quiet => WaitingOn::Nobody,
            () => WaitingOn::Node,
        });
        if has_started || sent.any {
            timer.restart();
        }
        // The client may not read until it has sent more, and nothing says when others have freed memory for that.
        if !sent.all {
            timer.wake_at_next_look(cx.waker());
        }

        self.has_more_to_read = has_read && !is_waiting && self.wants_input();
        // Nothing else would wake this task to read on, or to do what there is now room for.
        if (!is_waiting && (self.wants_input() || reads_again))
            || (!lacks_input && (has_gathered || sent.any))
            || (self.pipeline.is_mid_reply() && sent.any)
        {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Gives the client something to acknowledge, if a write waits for that. Fails if a reply that was so begun cannot be finished.
    fn draw_an_acknowledgement(&mut self) -> io::Result<()> {
        if self.pipeline.has_misspoken {
            (self.environment.client.limits).count(Rejection::Backlogged);
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        if self.look_ahead.needs_a_byte()
            && self.output.is_empty()
            && self.pipeline.send_ahead(&mut self.output).is_err()
        {
            self.look_ahead.do_without_a_byte();
        }
        Ok(())
    }

    /// Tells the limits what the connection holds beside its permits. A large input buffer is freed once it is empty.
    fn count_buffers(&mut self) {
        if self.input.is_empty() && self.input.try_reclaim(KEPT_INPUT_BYTES + 1) {
            self.input = BytesMut::new();
        }
        let request = (self.input.len() + self.session.queued_bytes()).min(2 * READ_BYTES);
        self.environment
            .client
            .count_buffers(request + self.held().min(ALLOWANCE_BYTES));
    }

    fn held(&self) -> usize {
        self.pipeline.bytes + self.output.uncovered_bytes() + self.output.kept_bytes()
    }

    fn wants_input(&self) -> bool {
        !self.has_ended && !self.session.is_over && self.input.len() < self.needed
    }

    fn read(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if !self.wants_input() {
            return Poll::Ready(Ok(()));
        }
        if self.needed > READ_BYTES {
            ready!(
                self.request_memory
                    .poll_reserve(cx, self.session.queued_bytes() + self.needed + READ_BYTES)
            );
        }
        // The buffer grows beyond one read only for a command that has a permit.
        let room = if self.needed > READ_BYTES {
            READ_BYTES
        } else {
            READ_BYTES - self.input.len()
        };
        // Reading onto the stack lets a connection that sends little keep a small buffer.
        let mut chunk = [const { MaybeUninit::uninit() }; READ_BYTES];
        let mut chunk = ReadBuf::uninit(&mut chunk[..room]);
        ready!(self.look_ahead.poll_read(cx, self.stream, &mut chunk))?;
        self.has_ended = chunk.filled().is_empty();
        self.input
            .reserve(self.needed.saturating_sub(self.input.len()));
        self.input.extend_from_slice(chunk.filled());
        Poll::Ready(Ok(()))
    }

    /// `is_fresh` says that all of the input has come in this round.
    fn start_commands(&mut self, cx: &mut Context, is_fresh: bool) -> bool {
        let mut has_started = false;
        while self.input.len() >= self.needed && !self.session.is_over && self.has_room() {
            if self.pipeline.poll_room(cx).is_pending() {
                return has_started;
            }
            if let Some(outcome) = self.discard_oversize() {
                match outcome {
                    Ok(()) => self.pipeline.answer(self.session.refuse_oversize(), None),
                    Err(NoFrame::Incomplete(_)) => break,
                    Err(why) => self.pipeline.answer(self.session.give_up(why), None),
                }
                self.request_memory.finish(0);
                has_started = true;
                continue;
            }
            let frame = match Frame::parse(&self.input, self.session.limits()) {
                Ok(frame) => frame,
                Err(NoFrame::TooLarge) if self.session.role().is_some() => {
                    self.oversize = Some(Oversize::default());
                    continue;
                }
                Err(NoFrame::Incomplete(needed)) => {
                    self.needed = needed;
                    break;
                }
                Err(why) => {
                    self.pipeline.answer(self.session.give_up(why), None);
                    break;
                }
            };
            let (length, bytes) = (frame.length, frame.memory());
            if self
                .request_memory
                .poll_reserve(cx, self.session.queued_bytes() + bytes)
                .is_pending()
            {
                break;
            }
            if let [name, args @ ..] = &frame.words[..] {
                let envelope = Envelope {
                    bytes,
                    permit: None,
                };
                let arrival = match is_fresh && !has_started {
                    true if length == self.input.len() => Arrival::Alone,
                    true => Arrival::First,
                    false => Arrival::Later,
                };
                self.session.start(
                    name,
                    args,
                    arrival,
                    envelope,
                    &mut self.request_memory,
                    &mut self.pipeline,
                );
            }
            drop(frame);
            self.input.advance(length);
            (self.needed, has_started) = (1, true);
            if length > READ_BYTES {
                self.input = BytesMut::from(&self.input[..]);
            }
        }
        self.pipeline.leave_line();
        has_started
    }

    /// `None` unless such a command is being read.
    fn discard_oversize(&mut self) -> Option<Result<(), NoFrame>> {
        let outcome = self.oversize.as_mut()?.discard(&mut self.input);
        self.input = BytesMut::from(&self.input[..]);
        match outcome {
            Err(NoFrame::Incomplete(needed)) => self.needed = needed,
            _ => (self.needed, self.oversize) = (1, None),
        }
        Some(outcome)
    }

    fn stage(&self) -> Stage {
        self.farewell.as_ref().map_or(Stage::Serving, |it| it.stage)
    }

    /// This needs no room, so it finds the end of a pipeline however slow the commands under way are.
    fn skip_commands(&mut self) -> bool {
        let mut skipped = 0;
        self.pipeline.leave_line();
        while self.input.len() >= self.needed && !self.session.is_over {
            let is_oversize = self.oversize.is_some();
            let command = match self.discard_oversize() {
                Some(outcome) => outcome.map(|()| (0, 1)),
                None => Frame::parse(&self.input, self.session.limits())
                    .map(|frame| (frame.length, frame.words.len())),
            };
            match command {
                Ok((length, words)) => {
                    skipped += words.min(1);
                    self.input.advance(length);
                    self.needed = 1;
                }
                Err(NoFrame::Incomplete(needed)) => self.needed = needed,
                Err(NoFrame::TooLarge) if !is_oversize => self.oversize = Some(Oversize::default()),
                Err(_) => self.session.is_over = true,
            }
        }
        self.farewell.as_mut().expect("it has that stage").skipped += skipped;
        skipped > 0
    }

    fn refuse_skipped(&mut self, cx: &mut Context) -> bool {
        let mut has_refused = false;
        while self.has_room()
            && let Some(farewell) = self.farewell.as_mut().filter(|it| it.skipped > 0)
        {
            farewell.skipped -= 1;
            self.pipeline.answer(self.session.turn_away(), None);
            has_refused = true;
        }
        if has_refused {
            cx.waker().wake_by_ref();
        }
        has_refused
    }

    /// There is always room for one command, so a spent budget slows a connection and never stops it.
    /// Later commands must not take the memory that an earlier one waits for.
    fn has_room(&mut self) -> bool {
        let depth = self.pipeline.depth();
        if depth == 0 && self.output.is_empty() {
            return true;
        } else if self.pipeline.has_sent_ahead() {
            return false;
        }
        let wanted = (self.held() + MAX_START_BYTES).saturating_sub(ALLOWANCE_BYTES);
        depth < MAX_DEPTH
            && !self.environment.client.is_stranger()
            && !self.pipeline.is_short_of_memory()
            && (wanted <= self.permit.bytes() || self.permit.try_grow(wanted + DRAW_BYTES))
    }
}
