//! The commands of one connection that are under way, in the order of their replies.
//!
//! Nearly every command is one request that the node takes at once. It costs a place in a queue: only the
//! head is ever polled, and its reply goes straight into the output. The rest, which must wait their turn
//! or read before they write, are futures that run beside the queue.
//!
//! When the node has no room for a command, the next are left unread until it has room for many. Commands
//! that wait in the socket cost nothing, where as futures they would take the time of an overloaded node.
//!
//! In order, one reply that is late for a lost packet makes all those behind it late too. So a client may
//! ask for its replies as they come, each with the number of its command.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use cartwheel_protocol::Request;
use cartwheel_ring::Space;
use cartwheel_runtime::{Pending, Room};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesOrdered};
use futures_util::{FutureExt, StreamExt};

use super::ask::{Ask, Shape};
use super::cluster::MAP_GUESS_BYTES;
use super::commands::Work;
use super::hashes::HashCommand;
use super::key_order::{Access, KeyOrder, Turn};
use super::reply::{Protocol, Reply};
use crate::limits::PAGE_GUESS_BYTES;
use crate::store::{Failure, Store};

/// What a command takes while it is under way, apart from its words and its reply.
const COMMAND_BYTES: usize = 2048;
/// An idle connection keeps room for this many commands.
const KEPT_PLACES: usize = 64;
/// How many of the keys of one `DEL` or `EXISTS` are worked on at once.
const KEYS_AT_ONCE: usize = 16;
/// How many commands a connection gets to start when its turn comes at a backlogged node.
const ROOMS_IN_A_TURN: usize = 64;

pub struct Pipeline<'a> {
    store: &'a Store,
    turns: KeyOrder,
    places: VecDeque<Queued>,
    /// The next command's number, once the client has asked for its replies in any order.
    next_number: Option<u64>,
    running: FuturesOrdered<BoxFuture<'a, Reply>>,
    /// The replies of those that have run, until their places reach the head.
    finished: VecDeque<Reply>,
    /// The node had no room for a command, and the connection has not had its turn since.
    is_held_back: bool,
    next_rooms: Option<BoxFuture<'a, Vec<Room<'a>>>>,
    rooms: Vec<Room<'a>>,
    /// The memory set aside for all of them.
    pub bytes: usize,
    /// The size of recent replies: the best guess at the next.
    reply_bytes: usize,
}

struct Queued {
    place: Place,
    /// The memory set aside for it.
    bytes: usize,
    number: Option<u64>,
}

enum Place {
    Answered(Reply),
    Asked { pending: Pending, shape: Shape, protocol: Protocol, _turn: Option<Turn> },
    Running,
}

impl<'a> Pipeline<'a> {
    pub fn new(store: &'a Store) -> Self {
        let (turns, places, running, finished) = Default::default();
        Self {
            store,
            turns,
            places,
            next_number: None,
            running,
            finished,
            is_held_back: false,
            next_rooms: None,
            rooms: Vec::new(),
            bytes: 0,
            reply_bytes: 0,
        }
    }

    pub fn depth(&self) -> usize {
        self.places.len()
    }

    pub fn number_from_now_on(&mut self) {
        self.next_number.get_or_insert(0);
    }

    /// Ready if the next command may start.
    pub fn poll_room(&mut self, cx: &mut Context) -> Poll<()> {
        if self.is_held_back {
            let store = self.store;
            let next = self.next_rooms.get_or_insert_with(|| Box::pin(store.handle.rooms(ROOMS_IN_A_TURN)));
            self.rooms = ready!(next.poll_unpin(cx));
            (self.is_held_back, self.next_rooms) = (false, None);
        }
        Poll::Ready(())
    }

    /// Gives up any room that it has or waits for, which others could otherwise not use.
    pub fn leave_line(&mut self) {
        (self.is_held_back, self.next_rooms) = (false, None);
        self.rooms = Vec::new();
    }

    /// Takes a reply that needs no work.
    pub fn answer(&mut self, reply: Reply) {
        let bytes = reply.bytes.len();
        self.queue(Place::Answered(reply), bytes);
    }

    /// `length` is the size of the command's words.
    pub fn start(&mut self, work: Work, protocol: Protocol, length: usize) {
        let store = self.store;
        let reply_bytes = match &work {
            Work::Own(Ask { request: Request::Read(read), .. }) if read.key.space() == Space::Object => {
                PAGE_GUESS_BYTES
            }
            Work::Cluster(_) => MAP_GUESS_BYTES,
            Work::Sum(commands) => commands.len() * COMMAND_BYTES / 4,
            _ => self.reply_bytes,
        };
        let mut reply = Reply::new(protocol);
        let place = match work {
            Work::Own(ask) => self.ask(ask, None, protocol),
            Work::Hash(ask) => {
                let access = if matches!(ask.request, Request::Read(_)) { Access::Read } else { Access::Add };
                let turn = self.turns.take(ask.request.key(), access);
                self.ask(ask, Some(turn), protocol)
            }
            Work::Sum(commands) => {
                let counts = self.sum(commands);
                self.run(async move { (counts.await.map(|sum| _ = reply.integer(sum)), reply) })
            }
            Work::Count { command, says_ok } => {
                let turn = self.turns.take(&command.key, command.access());
                self.run(async move {
                    let outcome = command.run(store, turn).await;
                    (
                        outcome.map(|number| {
                            _ = if says_ok { reply.status("OK") } else { reply.integer(number) }
                        }),
                        reply,
                    )
                })
            }
            Work::Cluster(question) => {
                self.run(async move { (question.run(store, &mut reply).await, reply) })
            }
        };
        self.queue(place, 2 * length + reply_bytes);
    }

    /// Writes out the replies that are next and ready, and says whether there were any.
    pub fn gather(&mut self, cx: &mut Context, output: &mut Reply) -> bool {
        while let Poll::Ready(Some(reply)) = self.running.poll_next_unpin(cx) {
            self.finished.push_back(reply);
        }
        let depth = self.depth();
        let mut at = 0;
        while let Some(Queued { number, .. }) = self.places.get(at) {
            let may_be_overtaken = number.is_some();
            match self.poll_place(at, cx, output) {
                Poll::Ready(()) => {}
                Poll::Pending if may_be_overtaken => at += 1,
                Poll::Pending => break,
            }
        }
        if self.places.is_empty() {
            self.places.shrink_to(KEPT_PLACES);
            self.finished.shrink_to(KEPT_PLACES);
        }
        self.depth() < depth
    }

    fn poll_place(&mut self, at: usize, cx: &mut Context, output: &mut Reply) -> Poll<()> {
        let (Queued { place, bytes, number }, before) = (&mut self.places[at], output.bytes.len());
        let numbered =
            |output: &mut Reply| number.iter().for_each(|number| _ = output.array(2).integer(*number));
        match place {
            Place::Answered(reply) => {
                numbered(output);
                output.bytes.append(&mut reply.bytes);
            }
            Place::Asked { pending, shape, protocol, .. } => {
                let answer = ready!(pending.poll_unpin(cx));
                numbered(output);
                output.protocol = *protocol;
                if let Err(failure) = shape.fill(answer, self.store, output) {
                    output.failure(&failure);
                }
            }
            Place::Running => {
                let Some(mut reply) = self.finished.pop_front() else { return Poll::Pending };
                numbered(output);
                output.bytes.append(&mut reply.bytes);
            }
        }
        self.bytes -= *bytes;
        self.reply_bytes = (output.bytes.len() - before).max(self.reply_bytes / 2);
        self.places.remove(at);
        Poll::Ready(())
    }

    fn queue(&mut self, place: Place, bytes: usize) {
        let number = self.next_number;
        self.next_number = number.map(|number| number + 1);
        self.places.push_back(Queued { place, bytes: COMMAND_BYTES + bytes, number });
        self.bytes += COMMAND_BYTES + bytes;
    }

    fn ask(&mut self, Ask { request, shape }: Ask, turn: Option<Turn>, protocol: Protocol) -> Place {
        let store = self.store;
        if turn.as_ref().is_none_or(Turn::has_come) {
            if let Some(room) = self.rooms.pop().or_else(|| store.handle.room()) {
                return Place::Asked { pending: room.submit(request), shape, protocol, _turn: turn };
            }
            self.is_held_back = true;
        }
        self.run(async move {
            if let Some(turn) = &turn {
                turn.come().await;
            }
            let mut reply = Reply::new(protocol);
            (shape.fill(store.handle.call(request).await, store, &mut reply), reply)
        })
    }

    /// It goes on after a failure: a turn given up early would let later commands overtake earlier ones.
    fn sum(&mut self, commands: Vec<HashCommand>) -> impl Future<Output = Result<i64, Failure>> + use<'a> {
        let store = self.store;
        let in_line = |command: HashCommand| (self.turns.take(&command.key, command.access()), command);
        let commands: Vec<_> = commands.into_iter().map(in_line).collect();
        let counts = stream::iter(commands).map(move |(turn, command)| command.run(store, turn));
        counts.buffer_unordered(KEYS_AT_ONCE).collect::<Vec<_>>().map(|counts| counts.into_iter().sum())
    }

    fn run(&mut self, work: impl Future<Output = (Result<(), Failure>, Reply)> + Send + 'a) -> Place {
        self.running.push_back(Box::pin(work.map(|(outcome, mut reply)| {
            if let Err(failure) = outcome {
                reply.failure(&failure);
            }
            reply
        })));
        Place::Running
    }
}
