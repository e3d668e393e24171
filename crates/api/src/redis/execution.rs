//! What a command that takes several steps may ask of its connection.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use cartwheel_protocol::{self as node, Found, Read, Saved, Write};
use cartwheel_runtime::Stopped;

use super::waiters::{Sequence, Waiters};
use crate::limits::{Client, MemoryPermit, ReplyMemory, read_within_budget};
use crate::store::{self, Failure, Store};

/// What the commands of one connection share.
pub struct Environment<'a> {
    pub store: &'a Store,
    pub client: &'a Arc<Client>,
    front: Mutex<Front>,
}

/// The command that may wait for the pool of replies, and those that want to.
#[derive(Default)]
struct Front {
    first: Option<Sequence>,
    waiters: Waiters,
}

impl<'a> Environment<'a> {
    pub fn new(store: &'a Store, client: &'a Arc<Client>) -> Self {
        Self { store, client, front: Mutex::default() }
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
    /// `known_bytes` is the size that an earlier attempt met.
    pub async fn fetch(
        &self,
        read: Read,
        known_bytes: Option<usize>,
    ) -> (Result<node::Reply, Stopped>, Option<MemoryPermit>) {
        read_within_budget(&self.environment.store.handle, self, read, known_bytes).await
    }

    pub async fn read(&self, read: Read) -> Result<Snapshot, Failure> {
        self.read_expecting(read, None).await
    }

    /// Reserves for a row of so many bytes, whatever its size.
    pub async fn read_expecting(&self, read: Read, bytes: Option<usize>) -> Result<Snapshot, Failure> {
        let (outcome, permit) = self.fetch(read, bytes).await;
        Ok(Snapshot { found: store::found(outcome)?, permit })
    }

    pub async fn write(&self, write: Write) -> Result<Saved, Failure> {
        self.environment.store.write(self.environment.client, write).await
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
