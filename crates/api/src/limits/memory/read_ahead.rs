//! What a connection has read ahead of its requests, to find a close.
//!
//! Memory for that is never waited for. It comes back only as commands are answered, and their client may be waiting for a reply on
//! the very connection that lacks it. What must be read all the same goes to [a file](super::overflow).

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use tokio::io::ReadBuf;

use super::overflow::{Answer, CHUNK_BYTES, Slot};
use super::{Client, MemoryPermit};

/// What is read ahead leaves its connection this much for the commands that it runs.
const HEADROOM_BYTES: usize = 1 << 20;

enum Chunk {
    Held(Bytes),
    Filed(Slot),
    Fetching(Answer<Bytes>),
}

pub struct ReadAhead {
    /// For the chunks that are held, and the tail.
    permit: MemoryPermit,
    chunks: VecDeque<Chunk>,
    /// What follows them, up to a chunk.
    tail: Vec<u8>,
    /// A copy of the tail that is on its way to the file.
    filing: Option<Answer<Slot>>,
}

impl ReadAhead {
    pub const CHUNK_BYTES: usize = CHUNK_BYTES;

    pub fn new(client: &Arc<Client>) -> Self {
        Self {
            permit: MemoryPermit::empty(client),
            chunks: VecDeque::new(),
            tail: Vec::new(),
            filing: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty() && self.tail.is_empty()
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.permit.bytes
    }

    /// Whether the common pool has some to spare, and leaves half to pipelines. Those fill it in an overload, just when connections
    /// stall. So what `is_needed` may overdraw it, up to a quarter for all connections, and pipelines then get that much less.
    pub fn has_memory(&mut self, is_needed: bool) -> bool {
        let (bytes, capacity) = (self.permit.bytes, self.permit.accounts().capacity);
        let all = &self.permit.client.limits.budget.read_ahead_bytes;
        let has_memory = (is_needed && all.load(Relaxed) < capacity / 4)
            || (self.permit).try_grow_within(bytes + HEADROOM_BYTES, capacity / 2);
        self.permit.resize(bytes);
        has_memory
    }

    /// Gives how many bytes may be pushed next. Without memory, that may take the file, and fails if the file does.
    pub fn poll_room(&mut self, cx: &mut Context, has_memory: bool) -> Poll<io::Result<usize>> {
        if self.tail.len() < CHUNK_BYTES {
            return Poll::Ready(Ok(CHUNK_BYTES - self.tail.len()));
        } else if has_memory {
            self.hold_the_tail();
            return Poll::Ready(Ok(CHUNK_BYTES));
        }
        let overflow = &self.permit.client.limits.budget.overflow;
        let filing = (self.filing).get_or_insert_with(|| overflow.put(self.tail.clone().into()));
        let slot = ready!(poll_answer(filing, cx));
        self.filing = None;
        self.chunks.push_back(Chunk::Filed(slot?));
        self.tail.clear();
        self.resize(self.permit.bytes - CHUNK_BYTES);
        Poll::Ready(Ok(CHUNK_BYTES))
    }

    fn hold_the_tail(&mut self) {
        self.filing = None;
        (self.chunks).push_back(Chunk::Held(std::mem::take(&mut self.tail).into()));
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.tail.reserve_exact(bytes.len());
        self.tail.extend_from_slice(bytes);
        self.resize(self.permit.bytes + bytes.len());
    }

    /// It must not be empty.
    pub fn poll_read(&mut self, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.chunks.is_empty() {
            self.hold_the_tail();
        }
        loop {
            match &mut self.chunks[0] {
                Chunk::Filed(slot) => self.chunks[0] = Chunk::Fetching(slot.fetch()),
                Chunk::Fetching(answer) => {
                    let bytes = ready!(poll_answer(answer, cx))?;
                    self.chunks[0] = Chunk::Held(bytes);
                    self.resize(self.permit.bytes + CHUNK_BYTES);
                }
                Chunk::Held(first) => {
                    let length = first.len().min(into.remaining());
                    into.put_slice(&first[..length]);
                    first.advance(length);
                    if first.is_empty() {
                        self.chunks.pop_front();
                    }
                    if self.chunks.is_empty() {
                        self.chunks = VecDeque::new();
                    }
                    self.resize(self.permit.bytes - length);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }

    fn resize(&mut self, bytes: usize) {
        let all = &self.permit.client.limits.budget.read_ahead_bytes;
        all.fetch_add(bytes.wrapping_sub(self.permit.bytes), Relaxed);
        self.permit.resize(bytes);
    }
}

/// An answer that has come must not be polled again, so one that fails takes its place.
fn poll_answer<T>(answer: &mut Answer<T>, cx: &mut Context) -> Poll<io::Result<T>> {
    let outcome = ready!(answer.poll_unpin(cx));
    *answer = tokio::sync::oneshot::channel().1;
    Poll::Ready(outcome.map_err(io::Error::other)?)
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;
    use crate::limits::{accept, limits};

    #[tokio::test]
    async fn what_goes_through_the_file_comes_back_in_order() {
        let (limits, folder) = (limits(), tempfile::tempdir().unwrap());
        limits.budget.overflow.use_folder(folder.path());
        let slot = accept(&limits, false);
        let mut ahead = ReadAhead::new(&slot.client);
        let sent = Vec::from_iter((0..200_000u32).flat_map(u32::to_le_bytes));
        let (mut rest, mut received) = (&sent[..], Vec::new());
        for step in 1.. {
            if !rest.is_empty() {
                let room = poll_fn(|cx| ahead.poll_room(cx, step % 7 == 0)).await;
                let length = room.unwrap().min(5000).min(rest.len());
                ahead.push(rest.split_off(..length).unwrap());
                assert!(ahead.bytes_in_memory() < sent.len() / 3);
            }
            let mut bytes = [0; 1000];
            let mut bytes = ReadBuf::new(&mut bytes);
            poll_fn(|cx| ahead.poll_read(cx, &mut bytes)).await.unwrap();
            received.extend(bytes.filled());
            if ahead.is_empty() && rest.is_empty() {
                break;
            }
        }
        assert!(received == sent && ahead.bytes_in_memory() == 0);
        while limits.budget.overflow.bytes() > 0 {
            tokio::task::yield_now().await;
        }
    }
}
