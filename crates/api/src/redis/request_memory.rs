//! The memory for the request that a connection is reading: one command, or a transaction.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use crate::check::MAX_REQUEST_BYTES;
use crate::limits::{Client, MemoryPermit, Pool};

/// A request that takes no more than this is counted with its pipeline.
const SMALL_BYTES: usize = 16 << 10;

/// A permit that grows with a large request.
pub struct RequestMemory<'a> {
    client: &'a Arc<Client>,
    permit: Option<MemoryPermit>,
    waiting: Option<BoxFuture<'a, MemoryPermit>>,
}

impl<'a> RequestMemory<'a> {
    pub fn new(client: &'a Arc<Client>) -> Self {
        Self {
            client,
            permit: None,
            waiting: None,
        }
    }

    pub fn is_held(&self) -> bool {
        self.permit.is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// Call in every round. Nobody passes the request whose turn it is, so it must take its turn even if its
    /// connection has since stopped for another reason.
    pub fn take_turn(&mut self, cx: &mut Context) {
        if self.is_waiting() {
            let _ = self.poll_grow(cx, 0);
        }
    }

    /// Ready once the request may take so many bytes.
    #[inline]
    pub fn poll_reserve(&mut self, cx: &mut Context, bytes: usize) -> Poll<()> {
        if bytes <= SMALL_BYTES && !self.is_waiting() {
            Poll::Ready(())
        } else {
            self.poll_grow(cx, bytes)
        }
    }

    /// A request does not say how long it is. It grows while there is spare memory, and then waits for room for
    /// the largest that there can be: requests that each held some and waited for more could wait for ever.
    fn poll_grow(&mut self, cx: &mut Context, bytes: usize) -> Poll<()> {
        let permit = self
            .permit
            .get_or_insert_with(|| MemoryPermit::empty(self.client));
        if self.waiting.is_none()
            && (permit.bytes() >= MAX_REQUEST_BYTES || permit.try_grow_into_spare(bytes))
        {
            permit.resize(permit.bytes().max(bytes));
            return Poll::Ready(());
        }
        let reserve =
            || MemoryPermit::reserve(self.client, Pool::Requests, MAX_REQUEST_BYTES).boxed();
        *permit = ready!(self.waiting.get_or_insert_with(reserve).poll_unpin(cx));
        self.waiting = None;
        Poll::Ready(())
    }

    /// The request is whole, and takes so many bytes. Gives its permit, if it is large.
    pub fn finish(&mut self, bytes: usize) -> Option<MemoryPermit> {
        let mut permit = self.permit.take()?;
        permit.resize(bytes);
        Some(permit)
    }
}
