//! The commands of one connection that are under way, in the order of their replies.
//!
//! Nearly every command is one small request that the node takes at once. It costs a place in a queue: only the
//! head is ever polled, and its reply goes straight into the output. The rest, which must wait their turn, wait
//! for memory, or read before they write, are futures that run beside the queue. So is one that another waits for.
//! Commands that wait for the same key are one future, a job.
//!
//! When the node has no room for a command, the next are left unread until it has room for many. Commands
//! that wait in the socket cost nothing, where as futures they would take the time of an overloaded node.

use std::collections::{BTreeSet, VecDeque};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use cartwheel_commands::{Command, Protocol, Reply, Step, View};
use cartwheel_protocol::{self as node, Request};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Pending, Room, Stopped, meter};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};

use super::ask::{Ask, Shape};
use super::cluster::MAP_GUESS_BYTES;
use super::commands::Work;
use super::errors::Errors;
use super::execution::{Environment, Execution};
use super::freshness::{Burst, Freshness};
use super::key_order::{Access, Awaited, Gathered, Gathering, KeyOrder, Turn};
use super::keys::{Counting, KEYS_AT_ONCE};
use super::output::Output;
use super::piecewise::Piecewise;
use super::scripts::MAX_RESULT_BYTES;
use super::strings::read_strings;
use super::waiters::Sequence;
use super::{adds, jobs};
use crate::limits::{
    MemoryPermit, Pool, ReplyMemory, SMALL_ROW_BYTES, memory_to_read, with_room_to_grow,
};
use crate::own_writes::Demands;
use crate::store::{Failure, Store};
use crate::timing::outcome_of_reply;

/// What a command takes while it is under way, apart from its words and the row that it reads.
const COMMAND_BYTES: usize = 2048;
const READ_BYTES: usize = memory_to_read(SMALL_ROW_BYTES);
/// The most that starting a command adds to [`Pipeline::bytes`], apart from its words.
pub const MAX_START_BYTES: usize = COMMAND_BYTES + READ_BYTES;
/// An idle connection keeps room for this many commands.
const KEPT_PLACES: usize = 32;
/// How often it asks the clock whether its turn is over.
const REPLIES_BETWEEN_LOOKS: usize = 8;
const BYTES_BETWEEN_LOOKS: usize = 8 << 10;

/// What the connection knows of a command, apart from its words.
pub struct Envelope {
    /// The memory that its words take, unless they have a permit of their own.
    pub bytes: usize,
    pub permit: Option<MemoryPermit>,
}

/// One connection's commands, from their start to their reply.
pub struct Pipeline<'a> {
    environment: &'a Environment<'a>,
    key_order: KeyOrder,
    places: VecDeque<Queued>,
    next_sequence: Sequence,
    burst: Burst,
    running: FuturesUnordered<Running<'a>>,
    /// The jobs that an `HINCRBY` has opened in this round, with nothing to wait for. Most stay that one command.
    unsent: Vec<(Turn, Gathering, Room<'a>)>,
    /// A reply that is partly in the output. No other can be written until it is whole.
    begun: Option<Box<Begun>>,
    /// The first byte of the next reply, if that has been sent ahead of the rest.
    sent_ahead: Option<u8>,
    /// That reply has come out otherwise, so no more can be sent.
    pub has_misspoken: bool,
    /// The node had no room for a command, and the connection has not had its turn since.
    is_held_back: bool,
    next_rooms: Option<BoxFuture<'a, Vec<Room<'a>>>>,
    rooms: Vec<Room<'a>>,
    /// What the next command to be queued counts as.
    pub timed: Option<meter::Command>,
    /// And what has been reserved for its large row.
    reply_permit: Option<MemoryPermit>,
    /// Since the futures were last polled, a read has been started that had no memory.
    has_started_short: bool,
    /// The commands whose replies have just been made, to be timed together.
    ended: Vec<(meter::Command, meter::Outcome)>,
    /// The memory set aside for all of them, apart from their permits.
    pub bytes: usize,
}

/// A command that is a future, or a job.
struct Running<'a> {
    /// `None` for a job.
    command: Option<Sequence>,
    /// A job gives nothing at its end, since it answers its commands through the environment.
    work: BoxFuture<'a, Option<Finished>>,
}

impl Future for Running<'_> {
    type Output = Option<Finished>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        self.work.poll_unpin(cx)
    }
}

/// A reply cannot be begun ahead of its command.
pub struct NoByte;

struct Queued {
    sequence: Sequence,
    place: Place,
    protocol: Protocol,
    /// The memory set aside for it.
    bytes: usize,
    /// Only a large command has any.
    permits: Option<Box<Permits>>,
    timed: Option<meter::Command>,
}

#[derive(Default)]
struct Permits {
    request: Option<MemoryPermit>,
    reply: Option<MemoryPermit>,
}

pub enum Place {
    Answered(Reply),
    Asked {
        pending: Pending,
        key: Key,
        demands: Demands,
        shape: Shape,
        turn: Option<Turn>,
    },
    /// The node has answered, and the reply is made when its place comes up.
    Fetched(Box<Fetched>),
    Running,
}

pub struct Fetched {
    pub outcome: Result<node::Reply, Stopped>,
    pub shape: Shape,
}

pub struct Finished {
    pub sequence: Sequence,
    pub place: Place,
    pub permit: Option<MemoryPermit>,
}

/// A long reply that is partly in the output, and its command, whose memory is still in use.
struct Begun {
    rest: Piecewise,
    queued: Queued,
}

impl<'a> Pipeline<'a> {
    pub fn new(environment: &'a Environment<'a>) -> Self {
        Self {
            environment,
            key_order: KeyOrder::default(),
            places: VecDeque::new(),
            next_sequence: 0,
            burst: Burst::default(),
            running: FuturesUnordered::new(),
            unsent: Vec::new(),
            begun: None,
            sent_ahead: None,
            has_misspoken: false,
            is_held_back: false,
            next_rooms: None,
            rooms: Vec::new(),
            timed: None,
            reply_permit: None,
            has_started_short: false,
            ended: Vec::new(),
            bytes: 0,
        }
    }

    pub fn depth(&self) -> usize {
        self.places.len() + usize::from(self.is_mid_reply())
    }

    pub fn has_futures(&self) -> bool {
        !self.running.is_empty()
    }

    /// Whether a command waits for memory, which later ones must then not take.
    pub fn is_short_of_memory(&self) -> bool {
        self.has_futures() && (self.has_started_short || self.environment.is_short_of_memory())
    }

    /// Whether more of a long reply can be made as soon as the output has room.
    pub fn is_mid_reply(&self) -> bool {
        self.begun.is_some()
    }

    /// Whether the next reply has begun before its command has ended. If that fails, the connection ends with all that are under way.
    pub fn has_sent_ahead(&self) -> bool {
        self.sent_ahead.is_some()
    }

    /// If the next reply's command waits to hear from the client, writes its first byte for the client to acknowledge.
    /// Fails if it has no byte left to send.
    pub fn send_ahead(&mut self, output: &mut Output) -> Result<(), NoByte> {
        let head = self.places.front().filter(|_| !self.is_mid_reply());
        let presence = &self.environment.client.presence;
        let Some(byte) = head.and_then(|it| presence.first_byte_of(it.sequence)) else {
            return Ok(());
        };
        if self.has_sent_ahead() {
            return Err(NoByte);
        }
        self.sent_ahead = Some(byte);
        output.buffer.bytes.push(byte);
        Ok(())
    }

    /// Ready if the next command may start.
    pub fn poll_room(&mut self, cx: &mut Context) -> Poll<()> {
        if self.is_held_back {
            let Environment { store, client, .. } = self.environment;
            let next = self
                .next_rooms
                .get_or_insert_with(|| Box::pin(client.rooms_for_pipeline(&store.handle)));
            self.rooms = ready!(next.poll_unpin(cx));
            (self.is_held_back, self.next_rooms) = (false, None);
        }
        Poll::Ready(())
    }

    /// Call once the commands that have come are started. Until then an `HINCRBY` waits for others on its key.
    pub fn send_jobs(&mut self) {
        for (turn, gathering, room) in std::mem::take(&mut self.unsent) {
            let gathered = gathering.take();
            if let [command] = gathered.job.commands()
                && let Some((field, quantity)) = command.adds().next()
            {
                let execution = Execution {
                    environment: self.environment,
                    sequence: gathered.sequences[0],
                };
                let ask = Ask::increment(&gathered.key, field, quantity);
                self.rooms.push(room);
                let place = self.ask(execution, ask, Some(turn), command.protocol);
                self.take_finished(Finished {
                    sequence: execution.sequence,
                    place,
                    permit: None,
                });
            } else {
                self.run_job(turn, || gathered);
            }
        }
        for group in std::mem::take(&mut self.key_order.awaited) {
            self.hasten(&group);
        }
    }

    /// Gives up any room that it has or waits for, which others could otherwise not use.
    pub fn leave_line(&mut self) {
        (self.is_held_back, self.next_rooms) = (false, None);
        self.rooms = Vec::new();
    }

    /// Takes a reply that needs no work. `permit` is that of a large command, whose reply may be large too.
    pub fn answer(&mut self, reply: Reply, permit: Option<MemoryPermit>) {
        let bytes = if permit.is_some() {
            0
        } else {
            reply.bytes.len()
        };
        let protocol = reply.protocol;
        self.queue(Place::Answered(reply), protocol, bytes, permit);
    }

    pub fn start(&mut self, work: Work, protocol: Protocol, envelope: Envelope) {
        let execution = Execution {
            environment: self.environment,
            sequence: self.next_sequence,
        };
        let environment = self.environment;
        if work.may_write() {
            self.burst.note_write(self.next_sequence);
        }
        let reads = match &work {
            Work::Own(ask) => !matches!(ask.request, Request::Write(_)),
            Work::Keyed(_, command) => command.is_transaction || !command.only_adds(),
            _ => true,
        };
        let mut reply = Reply::new(protocol);
        self.key_order.command = self.next_sequence;
        let place = match work {
            Work::Own(ask) => self.ask(execution, ask, None, protocol),
            Work::Show(key, view, freshness) if self.gathers_reads_of(&key) => {
                let command = Command {
                    takes_stale: freshness == Freshness::Waived,
                    protocol,
                    ..Command::of(Step::Show(view))
                };
                self.join_job(key, command)
            }
            Work::Show(key, view, freshness) => {
                let turn = self.key_order.take(&key, Access::Read);
                self.ask(
                    execution,
                    Ask::show(key, view, freshness),
                    Some(turn),
                    protocol,
                )
            }
            Work::Keyed(key, command) if command.may_write() || self.gathers_reads_of(&key) => self
                .join_job(
                    key,
                    Command {
                        protocol,
                        ..command
                    },
                ),
            Work::Keyed(key, command) => {
                let turn = self.key_order.take(&key, Access::Read);
                let read = Gathered::of(
                    key,
                    Command {
                        protocol,
                        ..command
                    },
                    execution.sequence,
                );
                self.run_job(turn, || read);
                Place::Running
            }
            Work::Count { counting, keys } => {
                let sum = self.count(execution, counting, keys);
                self.run(execution, async move {
                    let sum = environment.in_time(pin!(sum)).await.flatten();
                    let outcome = sum.map(|sum| _ = reply.integer(sum));
                    (answered(outcome, reply), None)
                })
            }
            Work::Strings(keys, freshness) => {
                let turns: Vec<_> = keys
                    .iter()
                    .map(|key| self.key_order.take(key, Access::Read))
                    .collect();
                self.run(execution, async move {
                    let outcome = {
                        let work = pin!(async {
                            for turn in &turns {
                                turn.come().await;
                            }
                            read_strings(execution, keys, freshness, &mut reply).await
                        });
                        environment.in_time(work).await.flatten()
                    };
                    answered_with(outcome.map(Some), reply)
                })
            }
            Work::Spanning(spanning, freshness) => {
                let keys = spanning.keys().into_iter();
                let turns = Vec::from_iter(keys.map(|it| self.key_order.take(it, Access::Alone)));
                self.run(execution, async move {
                    // A turn that was given up early would let later commands overtake earlier ones.
                    for turn in &turns {
                        turn.come().await;
                    }
                    let mut permit = MemoryPermit::empty(execution.environment.client);
                    let outcome = {
                        let work =
                            pin!(spanning.run(execution, freshness, &mut reply, &mut permit));
                        environment.in_time(work).await.flatten()
                    };
                    permit.resize(reply.bytes.len().saturating_sub(READ_BYTES));
                    (
                        answered(outcome, reply),
                        (permit.bytes() > 0).then_some(permit),
                    )
                })
            }
            Work::KeylessScript(script) => self.run(execution, async move {
                let Store {
                    scripts, checker, ..
                } = execution.environment.store;
                let outcome = {
                    let work = pin!(async {
                        let permit = execution.reserve(MAX_RESULT_BYTES).await;
                        let credential = environment.client.credential();
                        let run = scripts.run_keyless(checker, credential, script, &mut reply);
                        run.await.map(|()| Some(permit))
                    });
                    environment.in_time(work).await.flatten()
                };
                answered_with(outcome, reply)
            }),
            Work::Errand(errand) => {
                let turn = (errand.keeps_order())
                    .then(|| self.key_order.take(errand.key(), Access::Alone));
                self.run(execution, async move {
                    let outcome = {
                        let work = pin!(async {
                            if let Some(turn) = &turn {
                                turn.come().await;
                            }
                            errand.run(execution, &mut reply).await
                        });
                        environment.in_time(work).await.flatten()
                    };
                    answered_with(outcome, reply)
                })
            }
            Work::Survey(survey, scope) => self.run(execution, async move {
                let outcome = {
                    let work = pin!(survey.run(&scope, execution, &mut reply));
                    environment.in_time(work).await.flatten()
                };
                answered_with(outcome, reply)
            }),
            Work::Cluster(question) => self.run(execution, async move {
                let permit = execution.reserve(MAP_GUESS_BYTES).await;
                let outcome = question.run(execution.environment.store, &mut reply).await;
                (answered(outcome, reply), Some(permit))
            }),
        };
        self.queue(
            place,
            protocol,
            envelope.bytes + if reads { READ_BYTES } else { 0 },
            envelope.permit,
        );
    }

    /// Reads of a large row stay apart, since each needs memory of its own.
    fn gathers_reads_of(&self, key: &Key) -> bool {
        let size_hints = &self.environment.client.limits.size_hints;
        self.key_order.is_being_written(key) && size_hints.expects_small(key)
    }

    fn join_job(&mut self, key: Key, command: Command) -> Place {
        let is_one_add = !command.is_transaction && command.only_adds();
        let Some((turn, gathering)) = self.key_order.gather(key, command) else {
            return Place::Running;
        };
        if is_one_add
            && turn.has_come()
            && let Some(room) = self.take_room()
        {
            self.unsent.push((turn, gathering, room));
        } else {
            self.run_job(turn, || gathering.take());
        }
        Place::Running
    }

    /// `begin` gives the job, once its turn has come.
    fn run_job(&mut self, turn: Turn, begin: impl FnOnce() -> Box<Gathered> + Send + 'a) {
        let environment = self.environment;
        self.running.push(Running {
            command: None,
            work: Box::pin(async move {
                turn.come().await;
                jobs::run(environment, *begin()).await;
                None
            }),
        });
    }

    /// If the node has none, later commands are held back.
    fn take_room(&mut self) -> Option<Room<'a>> {
        let room = (self.rooms.pop()).or_else(|| self.environment.store.handle.room());
        self.is_held_back |= room.is_none();
        room
    }

    /// Makes futures of a group's commands. In the queue they would keep their turns until every earlier reply was written.
    fn hasten(&mut self, group: &Awaited) {
        let before = |sequence| self.places.partition_point(|it| it.sequence < sequence);
        for at in before(*group.commands.start())..before(group.commands.end() + 1) {
            let Queued {
                place, sequence, ..
            } = &mut self.places[at];
            if matches!(place, Place::Asked { turn: Some(turn), .. } if group.has(turn))
                && let Place::Asked {
                    pending,
                    key,
                    demands,
                    shape,
                    turn,
                } = std::mem::replace(place, Place::Running)
            {
                let (environment, sequence) = (self.environment, *sequence);
                let execution = Execution {
                    environment,
                    sequence,
                };
                self.run(execution, async move {
                    let mut outcome = pending.await;
                    environment.own_writes.take_in(&key, demands, &mut outcome);
                    follow_up(execution, Fetched { outcome, shape }, turn).await
                });
            }
        }
    }

    /// Drops every command but these, and gives what is left to do of them. Their replies are dropped as they come.
    pub fn into_rest_of(self, commands: &BTreeSet<Sequence>) -> impl Future + use<'a> {
        let is_wanted = |it: &Running| it.command.is_some_and(|it| commands.contains(&it));
        let rest = FuturesUnordered::from_iter(self.running.into_iter().filter(is_wanted));
        rest.count()
    }

    /// Has every future polled again.
    pub fn wake_all(&mut self) {
        self.running = std::mem::take(&mut self.running).into_iter().collect();
    }

    fn poll_futures(&mut self, cx: &mut Context) {
        while self.has_futures()
            && let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(cx)
        {
            finished.into_iter().for_each(|it| self.take_finished(it));
        }
    }

    /// Writes out the replies that are next and ready, and says whether there were any. `has_more` says that the client
    /// has sent commands which have yet to start.
    pub fn gather(&mut self, cx: &mut Context, output: &mut Output, has_more: bool) -> bool {
        self.poll_futures(cx);
        if std::mem::take(&mut self.has_started_short) {
            cx.waker().wake_by_ref();
        }
        let of_jobs = std::mem::take(&mut *self.environment.finished.lock().unwrap());
        of_jobs.into_iter().for_each(|it| self.take_finished(it));
        let (depth, length) = (self.depth(), output.len());
        let scheduler = &self.environment.client.limits.scheduler;
        let mut next_look = length + BYTES_BETWEEN_LOOKS;
        while self.continue_piecewise(output).is_ready()
            && self.poll_head(cx, output, has_more).is_ready()
        {
            // A short reply to a read may still have had to walk a large row, so those are counted too.
            let is_time_to_look = output.len() >= next_look
                || self.places.len().is_multiple_of(REPLIES_BETWEEN_LOOKS);
            if is_time_to_look {
                next_look = output.len() + BYTES_BETWEEN_LOOKS;
            }
            if is_time_to_look && !self.places.is_empty() && scheduler.is_turn_over() {
                cx.waker().wake_by_ref();
                break;
            }
        }
        let Environment { store, client, .. } = self.environment;
        client.end_all(&store.handle, self.ended.drain(..));
        if self.places.is_empty() {
            self.places.shrink_to(KEPT_PLACES);
            self.ended.shrink_to(KEPT_PLACES);
            if !has_more {
                self.burst = Burst::default();
            }
        }
        self.depth() < depth || output.len() > length
    }

    /// Lets the head wait for the pool of replies, unless too many replies are waiting for the client. The
    /// client may read none of them until it has sent its last command.
    pub fn announce_first(&self, output: &Output) {
        let has_room = self.environment.client.has_room_for_replies(output.len());
        if let Some(head) = self
            .places
            .front()
            .filter(|_| !self.is_mid_reply() && has_room)
        {
            self.environment.announce_first(head.sequence);
        }
    }

    fn take_finished(
        &mut self,
        Finished {
            sequence,
            place,
            permit,
        }: Finished,
    ) {
        let at = self
            .places
            .binary_search_by_key(&sequence, |queued| queued.sequence);
        let queued = &mut self.places[at.expect("a command keeps its place while it runs")];
        queued.place = place;
        if permit.is_some() {
            queued.permits.get_or_insert_default().reply = permit;
        }
    }

    /// Ready if it has written the reply of the first command.
    fn poll_head(&mut self, cx: &mut Context, output: &mut Output, has_more: bool) -> Poll<()> {
        let Environment {
            store,
            client,
            own_writes,
            ..
        } = self.environment;
        let Some(Queued {
            place,
            protocol,
            permits,
            ..
        }) = self.places.front_mut()
        else {
            return Poll::Pending;
        };
        let start = output.len();
        let reply = &mut output.buffer;
        reply.protocol = *protocol;
        let start_in_buffer = reply.bytes.len();
        let rest = match place {
            Place::Running => return Poll::Pending,
            Place::Asked {
                pending,
                key,
                demands,
                shape,
                ..
            } => {
                let mut outcome = ready!(pending.poll_unpin(cx));
                if let (Ok(node::Reply::Found(found)), Some(_)) = (&outcome, permits) {
                    client.limits.size_hints.set(key, found.bytes());
                }
                own_writes.take_in(key, std::mem::take(demands), &mut outcome);
                if matches!(outcome, Ok(node::Reply::TooLarge { .. })) {
                    self.take_outcome(0, outcome);
                    self.repeat_large_reads(cx);
                    return Poll::Pending;
                }
                if shape.is_unfinished(&outcome) {
                    self.take_outcome(0, outcome);
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                render((shape, Some(key)), outcome, store, reply)
            }
            Place::Fetched(fetched) => render(
                (&mut fetched.shape, None),
                std::mem::replace(&mut fetched.outcome, Err(Stopped)),
                store,
                reply,
            ),
            Place::Answered(answer) => {
                // A transaction's reply may be so long that copying it would hold up the node.
                if reply.bytes.is_empty() && answer.bytes.len() > reply.bytes.capacity() {
                    std::mem::swap(&mut reply.bytes, &mut answer.bytes);
                }
                reply.bytes.append(&mut answer.bytes);
                None
            }
        };
        let mut queued = self.places.pop_front().expect("it was just polled");
        if let Some(command) = queued.timed.take() {
            let outcome = outcome_of_reply(&output.buffer.bytes[start_in_buffer..]);
            self.ended.push((command, outcome));
        }
        if has_more || !self.burst.may_be_resent(queued.sequence) {
            output.buffer.forbid_resending(start_in_buffer);
        }
        if let Some(byte) = self.sent_ahead.take() {
            self.has_misspoken = output.buffer.bytes.remove(start_in_buffer) != byte;
        }
        match rest {
            Some(rest) => {
                self.begun = Some(Box::new(Begun {
                    rest: *rest,
                    queued,
                }))
            }
            None => self.release(&mut queued, output.len() - start, output),
        }
        Poll::Ready(())
    }

    /// Ready once no reply is partly made.
    fn continue_piecewise(&mut self, output: &mut Output) -> Poll<()> {
        let Some(begun) = &mut self.begun else {
            return Poll::Ready(());
        };
        let client = self.environment.client;
        let mut progress = begun.rest.advance(&mut output.buffer);
        // The client may be unable to read until it has sent commands for which those behind this one leave no room.
        while progress.is_pending()
            && !self.places.is_empty()
            && client.has_room_for_replies(output.len())
            && let Some(permit) =
                MemoryPermit::try_reserve(client, Pool::Replies, begun.rest.max_extra_bytes())
        {
            let start = output.len();
            progress = begun.rest.write_extra(&mut output.buffer);
            output.cover_last(output.len() - start, permit);
        }
        ready!(progress);
        // The row's permit is kept until the last piece has gone too.
        if let Some(mut begun) = self.begun.take() {
            self.release(&mut begun.queued, output.uncovered_bytes(), output);
        }
        Poll::Ready(())
    }

    /// A command's reply is in the output, and takes so many bytes there.
    fn release(&mut self, queued: &mut Queued, reply_bytes: usize, output: &mut Output) {
        self.bytes -= queued.bytes;
        if let Some(permit) = queued
            .permits
            .take()
            .and_then(|permits| permits.reply.or(permits.request))
        {
            output.cover_last(reply_bytes, permit);
        }
    }

    /// Where one read was too large, those behind it often are too. Found one at a time, at the head, each
    /// would cost the connection a round trip.
    fn repeat_large_reads(&mut self, cx: &mut Context) {
        for at in 0..self.places.len() {
            if let Place::Asked {
                pending,
                key,
                demands,
                ..
            } = &mut self.places[at].place
                && let Poll::Ready(mut outcome) = pending.poll_unpin(cx)
            {
                let own_writes = &self.environment.own_writes;
                own_writes.take_in(key, std::mem::take(demands), &mut outcome);
                self.take_outcome(at, outcome);
            }
        }
        cx.waker().wake_by_ref();
    }

    /// Moves on a command that the node has answered, without writing its reply.
    fn take_outcome(&mut self, at: usize, outcome: Result<node::Reply, Stopped>) {
        let queued = &mut self.places[at];
        let execution = Execution {
            environment: self.environment,
            sequence: queued.sequence,
        };
        let Place::Asked { shape, turn, .. } = std::mem::replace(&mut queued.place, Place::Running)
        else {
            unreachable!("only such a command has an outcome");
        };
        let needs_more =
            matches!(outcome, Ok(node::Reply::TooLarge { .. })) || shape.is_unfinished(&outcome);
        // It must not wait for memory while it holds some.
        if let Some(permits) = queued.permits.as_mut().filter(|_| needs_more) {
            permits.reply = None;
        }
        let fetched = Fetched { outcome, shape };
        self.places[at].place = match needs_more {
            true => self.run(execution, follow_up(execution, fetched, turn)),
            false => Place::Fetched(Box::new(fetched)),
        };
    }

    fn queue(
        &mut self,
        place: Place,
        protocol: Protocol,
        bytes: usize,
        permit: Option<MemoryPermit>,
    ) {
        let (request, reply) = (permit, self.reply_permit.take());
        let permits =
            (request.is_some() || reply.is_some()).then(|| Box::new(Permits { request, reply }));
        let bytes = COMMAND_BYTES + bytes;
        self.places.push_back(Queued {
            sequence: self.next_sequence,
            place,
            protocol,
            bytes,
            permits,
            timed: self.timed.take(),
        });
        self.next_sequence += 1;
        self.bytes += bytes;
    }

    fn ask(
        &mut self,
        execution: Execution<'a>,
        Ask { mut request, shape }: Ask,
        turn: Option<Turn>,
        protocol: Protocol,
    ) -> Place {
        let client = self.environment.client;
        let key = request.key().expect("a listing is a survey").clone();
        let (mut has_memory, mut demands, mut permit) = (true, Demands::default(), None);
        let is_due = turn.as_ref().is_none_or(Turn::has_come);
        if let Request::Read(read) = &mut request {
            demands = self.environment.own_writes.demands_of_read(read);
            read.max_bytes = SMALL_ROW_BYTES;
            has_memory = key.space() == Space::Cart;
            if let Some(bytes) = client.limits.size_hints.get(&key).filter(|_| has_memory) {
                read.max_bytes = with_room_to_grow(bytes);
                let reserve =
                    || MemoryPermit::try_in_pipeline(client, memory_to_read(read.max_bytes));
                permit = is_due.then(reserve).flatten();
                has_memory = permit.is_some();
                // The next command is to wait until this one has said that it is short.
                self.has_started_short |= is_due && !has_memory;
            }
        } else if let Request::Write(write) = &request {
            demands = self.environment.own_writes.demands_of(write);
        }
        if has_memory
            && !client.presence.has_dropped_a_write()
            && is_due
            && let Some(room) = self.take_room()
        {
            self.environment.prepare(&mut request);
            self.reply_permit = permit;
            return Place::Asked {
                pending: room.submit(request),
                key,
                demands,
                shape,
                turn,
            };
        }
        self.run(execution, async move {
            if let Some(turn) = &turn
                && let failure @ Err(_) = execution.wait_for(turn).await
            {
                return (answered(failure, Reply::new(protocol)), None);
            }
            let (outcome, permit) = match request {
                Request::Read(read) => match execution.fetch_in_time(*read, None).await {
                    Ok(fetched) => fetched,
                    Err(failure) => return answered_with(Err(failure), Reply::new(protocol)),
                },
                request => match client.ensure_nothing_dropped() {
                    Ok(()) => (execution.save(&key, request).await, None),
                    failure => return (answered(failure, Reply::new(protocol)), None),
                },
            };
            (
                conclude(execution, Fetched { outcome, shape }).await,
                permit,
            )
        })
    }

    /// It goes on after a failure: a turn given up early would let later commands overtake earlier ones.
    fn count(
        &mut self,
        execution: Execution<'a>,
        counting: Counting,
        keys: Vec<Key>,
    ) -> impl Future<Output = Result<i64, Failure>> + use<'a> {
        let in_line = |key: Key| (self.key_order.take(&key, counting.access()), key);
        let keys: Vec<_> = keys.into_iter().map(in_line).collect();
        let wanted = KEYS_AT_ONCE.min(keys.len());
        let permit = MemoryPermit::try_spare(self.environment.client, wanted * READ_BYTES);
        let at_once = if permit.is_some() { wanted } else { 1 };
        let counts = stream::iter(keys).map(move |(turn, key)| counting.run(key, execution, turn));
        counts
            .buffer_unordered(at_once)
            .collect::<Vec<_>>()
            .map(move |counts| {
                drop(permit);
                counting.total(counts)
            })
    }

    fn run(
        &mut self,
        Execution { sequence, .. }: Execution,
        work: impl Future<Output = (Place, Option<MemoryPermit>)> + Send + 'a,
    ) -> Place {
        let finish = move |(place, permit)| {
            Some(Finished {
                sequence,
                place,
                permit,
            })
        };
        self.running.push(Running {
            command: Some(sequence),
            work: Box::pin(work.map(finish)),
        });
        Place::Running
    }
}

/// Writes a reply. Of one that may be far larger than its row, it writes some and returns the rest.
#[inline]
fn render(
    (shape, key): (&mut Shape, Option<&Key>),
    outcome: Result<node::Reply, Stopped>,
    store: &Store,
    reply: &mut Reply,
) -> Option<Box<Piecewise>> {
    if let Shape::View(View::Some(fields)) = shape
        && let Ok(node::Reply::Found(found)) = outcome
    {
        return Piecewise::begin(*found, std::mem::take(fields), reply).map(Box::new);
    }
    if let Err(failure) = shape.fill(key, outcome, store, reply) {
        reply.failure(&failure);
    }
    None
}

/// Does whatever is left of a command that the node has answered, and then gives up its turn.
async fn follow_up(
    execution: Execution<'_>,
    Fetched { outcome, shape }: Fetched,
    _turn: Option<Turn>,
) -> (Place, Option<MemoryPermit>) {
    let (outcome, permit) = match outcome {
        Ok(node::Reply::TooLarge { read, bytes }) => {
            match execution.fetch_in_time(*read, Some(bytes)).await {
                Ok(fetched) => fetched,
                Err(failure) => return answered_with(Err(failure), Reply::new(Protocol::Resp2)),
            }
        }
        outcome => (outcome, None),
    };
    (
        conclude(execution, Fetched { outcome, shape }).await,
        permit,
    )
}

/// Passes on the node's answer. That of an add leaves out what has expired.
async fn conclude(execution: Execution<'_>, mut fetched: Fetched) -> Place {
    if let Some(key) = fetched.shape.expiry_in(&fetched.outcome).cloned()
        && let Ok(node::Reply::Saved(add)) = &mut fetched.outcome
    {
        adds::learn_what_is_left(execution, key, add).await;
    }
    Place::Fetched(Box::new(fetched))
}

/// For a command that may keep some memory for its reply.
fn answered_with(
    outcome: Result<Option<MemoryPermit>, Failure>,
    reply: Reply,
) -> (Place, Option<MemoryPermit>) {
    match outcome {
        Ok(permit) => (Place::Answered(reply), permit),
        Err(failure) => (answered(Err(failure), reply), None),
    }
}

fn answered(outcome: Result<(), Failure>, mut reply: Reply) -> Place {
    if let Err(failure) = outcome {
        reply.failure(&failure);
    }
    Place::Answered(reply)
}
