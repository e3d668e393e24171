//! What a command that takes several steps may ask of its connection: its turn, memory, and the node's answers.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::Poll;

use cartwheel_protocol::{self as node, Edit, Found, Read, Request};
use cartwheel_ring::Key;
use cartwheel_runtime::Stopped;

use super::key_order::Turn;
use super::pipeline::Finished;
use super::waiters::{Sequence, Waiters};
use crate::limits::{Client, MemoryPermit, ReplyMemory, read_within_budget, with_room_to_grow};
use crate::own_writes::{Demands, OwnWrites};
use crate::store::{self, Failure, Store};

/// What the commands of one connection share.
pub struct Environment<'a> {
    pub store: &'a Store,
    pub client: &'a Arc<Client>,
    pub own_writes: OwnWrites<'a>,
    /// The commands of jobs that have been answered, until the pipeline takes them.
    pub finished: Mutex<Vec<Finished>>,
    front: Mutex<Front>,
    is_out_of_time: AtomicBool,
    /// The commands that are between two of their keys' writes.
    writing_several_keys: Mutex<BTreeSet<Sequence>>,
}

/// While this lives, a connection that ends [waits for its command](super::connection).
pub struct WritingSeveralKeys<'a>(Execution<'a>);

impl Drop for WritingSeveralKeys<'_> {
    fn drop(&mut self) {
        let Execution {
            environment,
            sequence,
        } = self.0;
        (environment.writing_several_keys.lock().unwrap()).remove(&sequence);
        environment.client.between_keys.fetch_sub(1, Relaxed);
    }
}

/// The command that may wait for the pool of replies, and those that want to.
#[derive(Default)]
struct Front {
    first: Option<Sequence>,
    /// The connection has ended, so no reply waits behind another.
    is_over: bool,
    waiters: Waiters,
}

impl<'a> Environment<'a> {
    pub fn new(store: &'a Store, client: &'a Arc<Client>) -> Self {
        Self {
            store,
            client,
            own_writes: OwnWrites::new(&client.limits),
            finished: Mutex::default(),
            front: Mutex::default(),
            is_out_of_time: AtomicBool::new(false),
            writing_several_keys: Mutex::default(),
        }
    }

    pub fn writes_several_keys(&self) -> bool {
        self.client.between_keys.load(Relaxed) > 0
    }

    /// Call when the connection ends. Gives the commands that must go on all the same.
    pub fn end(&self) -> BTreeSet<Sequence> {
        self.front.lock().unwrap().is_over = true;
        self.writing_several_keys.lock().unwrap().clone()
    }

    /// Call when a stopping node has time only for the commands that have begun to write. Says whether that is news.
    pub fn run_out_of_time(&self) -> bool {
        !self.is_out_of_time.swap(true, Relaxed)
    }

    /// Does a command's work, unless the node runs out of time before its first write, whatever it then waits for.
    /// One that has only asked for its key's turn must hand that on, and so goes on until it is [confirmed](crate::presence::confirm).
    pub fn in_time<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Result<T, Failure>> {
        let mut has_written = false;
        poll_fn(move |cx| {
            if !has_written && self.is_out_of_time.load(Relaxed) {
                return Poll::Ready(Err(Failure::TurnedAway));
            }
            // A connection's commands are polled one at a time.
            let before = self.client.writes_begun.load(Relaxed);
            let progress = work.as_mut().poll(cx);
            has_written |= self.client.writes_begun.load(Relaxed) > before;
            progress.map(Ok)
        })
    }

    /// Whether a command found no spare memory for its reply, and waits to be first.
    pub fn is_short_of_memory(&self) -> bool {
        !self.front.lock().unwrap().waiters.is_empty()
    }

    /// Call when a request's turn has come. An add is not refused for text that this connection may have removed.
    pub fn prepare(&self, request: &mut Request) {
        if let Request::Write(write) = request
            && write.needs_numbers
            && let Edit::Cart(adds) = &write.edit
        {
            write.needs_numbers = !self.own_writes.may_have_removed_text(&write.key, adds);
        }
    }

    pub fn announce_first(&self, command: Sequence) {
        let mut front = self.front.lock().unwrap();
        front.waiters.forget_before(command);
        front.waiters.wake(command);
        // The replies before it have freed their memory.
        if front.first.replace(command) != Some(command) {
            front.waiters.nudge();
        }
    }
}

/// One command under way.
#[derive(Clone, Copy)]
pub struct Execution<'a> {
    pub environment: &'a Environment<'a>,
    pub sequence: Sequence,
}

/// A cart that was read, and the memory that was reserved for it if it is large.
pub struct Snapshot {
    pub found: Found,
    pub permit: Option<MemoryPermit>,
}

impl From<Found> for Snapshot {
    fn from(found: Found) -> Self {
        Self {
            found,
            permit: None,
        }
    }
}

impl<'a> Execution<'a> {
    pub fn write_several_keys(self) -> WritingSeveralKeys<'a> {
        (self.environment.writing_several_keys.lock().unwrap()).insert(self.sequence);
        self.environment.client.between_keys.fetch_add(1, Relaxed);
        WritingSeveralKeys(self)
    }

    /// After an error, the command must do nothing with that key.
    pub async fn wait_for(&self, turn: &Turn) -> Result<(), Failure> {
        turn.come().await;
        self.environment.in_time(pin!(async {})).await
    }

    /// `known_bytes` is the size that an earlier attempt met.
    pub async fn fetch(
        &self,
        mut read: Read,
        known_bytes: Option<usize>,
    ) -> (Result<node::Reply, Stopped>, Option<MemoryPermit>) {
        let Environment {
            store, own_writes, ..
        } = self.environment;
        // This ends, since only so many commands can begin before this one is answered.
        loop {
            let (key, demands) = (read.key.clone(), own_writes.demands_of_read(&read));
            let (mut outcome, permit) =
                read_within_budget(&store.handle, self, read, known_bytes).await;
            own_writes.take_in(&key, demands, &mut outcome);
            match outcome {
                Ok(node::Reply::TooLarge { read: again, .. }) => read = *again,
                outcome => return (outcome, permit),
            }
        }
    }

    /// The same for a command that only reads.
    pub async fn fetch_in_time(
        &self,
        read: Read,
        known_bytes: Option<usize>,
    ) -> Result<(Result<node::Reply, Stopped>, Option<MemoryPermit>), Failure> {
        let fetching = pin!(self.fetch(read, known_bytes));
        self.environment.in_time(fetching).await
    }

    /// Reserves for a row of so many bytes, whatever its size.
    pub async fn read(&self, read: Read, bytes: Option<usize>) -> Result<Snapshot, Failure> {
        let (outcome, permit) = self.fetch(read, bytes).await;
        Ok(Snapshot {
            found: store::found(outcome)?,
            permit,
        })
    }

    /// For a caller that has reserved for a row of so many bytes. If that is too few, this fails, and says there how many it needs.
    pub async fn read_within(&self, read: Read, room: &AtomicUsize) -> Result<Snapshot, Failure> {
        let Environment {
            store,
            client,
            own_writes,
            ..
        } = self.environment;
        let read = Read {
            max_bytes: room.load(Relaxed),
            ..read
        };
        let (key, demands) = (read.key.clone(), own_writes.demands_of_read(&read));
        let mut outcome = client.call(&store.handle, Request::Read(read.into())).await;
        own_writes.take_in(&key, demands, &mut outcome);
        if let Ok(node::Reply::TooLarge { bytes, .. }) = outcome {
            room.fetch_max(with_room_to_grow(bytes), Relaxed);
            return Err(Failure::ReadsTooMuch);
        }
        store::found(outcome).map(Snapshot::from)
    }

    /// Makes a write, and remembers it.
    pub async fn save(&self, key: &Key, mut request: Request) -> Result<node::Reply, Stopped> {
        let Environment {
            store,
            client,
            own_writes,
            ..
        } = self.environment;
        self.environment.prepare(&mut request);
        let demands = match &request {
            Request::Write(write) => own_writes.demands_of(write),
            _ => Demands::default(),
        };
        let mut outcome = client.call(&store.handle, request).await;
        own_writes.take_in(key, demands, &mut outcome);
        outcome
    }
}

impl ReplyMemory for Execution<'_> {
    fn client(&self) -> &Arc<Client> {
        self.environment.client
    }

    fn place(&self) -> u64 {
        self.sequence
    }

    fn is_out_of_time(&self) -> bool {
        self.environment.is_out_of_time.load(Relaxed)
    }

    /// Those that find none try again in order, as earlier replies go. If each waited to be first, each would take a round trip of its own.
    async fn spare(&self, bytes: usize) -> Option<MemoryPermit> {
        let mut has_waited = false;
        poll_fn(|cx| {
            let mut front = self.environment.front.lock().unwrap();
            let may_try = !(has_waited && front.waiters.has_any_before(self.sequence));
            let permit = may_try.then(|| MemoryPermit::try_in_pipeline(self.client(), bytes));
            let permit = permit.flatten();
            if permit.is_none() && front.first != Some(self.sequence) && !front.is_over {
                front.waiters.add(self.sequence, cx.waker());
                has_waited = true;
                return Poll::Pending;
            }
            if has_waited {
                front.waiters.wake(self.sequence);
                front.waiters.nudge();
            }
            Poll::Ready(permit)
        })
        .await
    }

    async fn wait_until_first(&self) {
        poll_fn(|cx| {
            let mut front = self.environment.front.lock().unwrap();
            if front.first == Some(self.sequence) || front.is_over {
                return Poll::Ready(());
            }
            front.waiters.add(self.sequence, cx.waker());
            Poll::Pending
        })
        .await
    }
}
