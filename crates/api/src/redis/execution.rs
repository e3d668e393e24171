//! What a command that takes several steps may ask of its connection.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use cartwheel_causal::{Change, Context};
use cartwheel_protocol::{self as node, Edit, Found, Read, Refusal, Saved, Source, Write};
use cartwheel_ring::Key;
use cartwheel_runtime::Stopped;

use super::freshness::Freshness;
use super::key_order::Turn;
use super::waiters::{Sequence, Waiters};
use crate::limits::{Client, MemoryPermit, ReplyMemory, read_within_budget};
use crate::own_writes::{Demands, OwnWrites};
use crate::store::{self, Failure, Store};

/// What the commands of one connection share.
pub struct Environment<'a> {
    pub store: &'a Store,
    pub client: &'a Arc<Client>,
    pub own_writes: OwnWrites<'a>,
    front: Mutex<Front>,
    is_out_of_time: AtomicBool,
}

/// The command that may wait for the pool of replies, and those that want to.
#[derive(Default)]
struct Front {
    first: Option<Sequence>,
    waiters: Waiters,
}

impl<'a> Environment<'a> {
    pub fn new(store: &'a Store, client: &'a Arc<Client>) -> Self {
        Self {
            store,
            client,
            own_writes: OwnWrites::new(&client.limits),
            front: Mutex::default(),
            is_out_of_time: AtomicBool::new(false),
        }
    }

    /// Call when a stopping node has time only for the commands whose turn has come.
    pub fn give_no_more_turns(&self) {
        self.is_out_of_time.store(true, Relaxed);
    }

    /// Whether a command found no spare memory for its reply, and waits to be first.
    pub fn is_short_of_memory(&self) -> bool {
        !self.front.lock().unwrap().waiters.is_empty()
    }

    /// Call when a request's turn has come. An add is not refused for text that this connection may have removed.
    pub fn prepare(&self, request: &mut node::Request) {
        if let node::Request::Write(write) = request
            && write.needs_numbers
            && let Edit::Cart(adds) = &write.edit
        {
            write.needs_numbers = !self.own_writes.may_have_removed_text(&write.key, adds);
        }
    }

    pub fn announce_first(&self, command: Sequence) {
        let mut front = self.front.lock().unwrap();
        front.first = Some(command);
        front.waiters.wake(command);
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

impl Execution<'_> {
    /// After an error, the command must do nothing with that key.
    pub async fn wait_for(&self, turn: &Turn) -> Result<(), Failure> {
        turn.come().await;
        match self.environment.is_out_of_time.load(Relaxed) {
            true => Err(Failure::TurnedAway),
            false => Ok(()),
        }
    }

    /// `known_bytes` is the size that an earlier attempt met.
    pub async fn fetch(
        &self,
        read: Read,
        known_bytes: Option<usize>,
    ) -> (Result<node::Reply, Stopped>, Option<MemoryPermit>) {
        let Environment {
            store, own_writes, ..
        } = self.environment;
        let (key, demands) = (read.key.clone(), Demands::of(&read));
        let (mut outcome, permit) =
            read_within_budget(&store.handle, self, read, known_bytes).await;
        own_writes.take_in(&key, demands, &mut outcome);
        (outcome, permit)
    }

    pub async fn read(&self, read: Read) -> Result<Snapshot, Failure> {
        self.read_expecting(read, None).await
    }

    /// Reserves for a row of so many bytes, whatever its size.
    pub async fn read_expecting(
        &self,
        read: Read,
        bytes: Option<usize>,
    ) -> Result<Snapshot, Failure> {
        let (outcome, permit) = self.fetch(read, bytes).await;
        Ok(Snapshot {
            found: store::found(outcome)?,
            permit,
        })
    }

    /// Makes the read that a write is built on, which must have the connection's earlier writes.
    pub async fn read_before_writing(
        &self,
        mut read: Read,
        bytes: Option<usize>,
    ) -> Result<Snapshot, Failure> {
        let (own_writes, key) = (&self.environment.own_writes, read.key.clone());
        let mut snapshot = self.read_expecting(read.clone(), bytes).await?;
        if own_writes.needs_better_than(&key, &snapshot.found) {
            // A request must not wait for memory while it holds some.
            drop(snapshot);
            Freshness::Required.apply(&mut read);
            read.or_any_copy = false;
            snapshot = match self.read_expecting(read, bytes).await {
                Err(Failure::Refused(_)) => return Err(own_writes.give_up()),
                outcome => outcome?,
            };
        }
        own_writes.ensure_seen_in(&key, &snapshot.found.decoded)?;
        Ok(snapshot)
    }

    /// The same for a removal, which makes do with an owner's disk that has not caught up, and looks at one rather than
    /// leave what it may hold. With less it fails, since its client would take a checkout for done.
    pub async fn read_before_removing(
        &self,
        read: Read,
        bytes: Option<usize>,
    ) -> Result<Snapshot, Failure> {
        match self.read_before_writing(read.clone(), bytes).await {
            Err(Failure::Refused(Refusal::Unavailable)) => {}
            Ok(snapshot) if snapshot.found.passed_over_an_owner && !read.or_any_copy => {}
            outcome => return outcome,
        }
        let read = Read {
            or_any_copy: true,
            ..read
        };
        let snapshot = self.read_before_writing(read, bytes).await?;
        match snapshot.found.source {
            Source::FitCopy | Source::OldDisk => Ok(snapshot),
            Source::Fragments => Err(Refusal::Unavailable.into()),
        }
    }

    pub async fn write(&self, write: Write) -> Result<Saved, Failure> {
        let Environment {
            store,
            client,
            own_writes,
            ..
        } = self.environment;
        let key = write.key.clone();
        let mut saved = store.write(client, write).await?;
        own_writes.remember(&key, &mut saved);
        Ok(saved)
    }

    /// Writes changes with the context of the row that they were worked out against.
    ///
    /// It writes a removal even if the read shows nothing to remove: the read may have seen an earlier removal that
    /// was never saved, and the client is about to be told that it is. A key that was never written is spared,
    /// unless the write says when it was emptied.
    pub async fn write_over(
        &self,
        key: Key,
        found: &Found,
        changes: Vec<Change>,
    ) -> Result<(), Failure> {
        let read = &*found.decoded;
        let makes_a_row = changes.iter().any(|change| {
            matches!(
                change,
                Change::Set { .. } | Change::Add { .. } | Change::Lower { .. } | Change::Graft(_)
            )
        });
        if makes_a_row || !(changes.is_empty() || read.is_empty()) {
            self.environment.client.ensure_may_write(read, &changes)?;
            self.write(Write {
                context: Some(found.undated_context()),
                // Of concurrent values the latest is shown, and no one clock is to say which that is.
                timestamp: found.moment.clocks.map(|it| it.latest).unwrap_or_default(),
                ..Write::of(key, Edit::Cart(changes))
            })
            .await?;
        }
        Ok(())
    }

    /// Reads a cart whose deadline seems to have passed, so that an add is not answered with units that have expired.
    /// An add that has expired with them is answered as it would have been just before.
    pub async fn learn_what_is_left(&self, key: Key, add: &mut Saved) {
        if let Ok(Snapshot { found, .. }) = Box::pin(self.read(Read::of(key))).await
            && add.token.live_beyond(&found.decoded).is_empty()
            && let Some(known) = &add.known
        {
            add.known = Some(Arc::new(known.merge(&found.decoded.ended())));
        }
    }

    /// Removes the units that an add has just saved, and nothing else.
    pub async fn take_back(&self, key: Key, add: &Saved) -> Result<(), Failure> {
        let write = Write {
            context: Some(Context::of(&add.token)),
            ..Write::of(key, Edit::Cart(vec![Change::Clear]))
        };
        self.write(write).await.map(drop)
    }
}

impl ReplyMemory for Execution<'_> {
    fn client(&self) -> &Arc<Client> {
        self.environment.client
    }

    async fn wait_until_first(&self) {
        poll_fn(|cx| {
            let mut front = self.environment.front.lock().unwrap();
            if front.first == Some(self.sequence) {
                return Poll::Ready(());
            }
            front.waiters.add(self.sequence, cx.waker());
            Poll::Pending
        })
        .await
    }
}
