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

use super::overflow::{CHUNK_BYTES, Fetch, Filed, NoRoom};
use super::{Client, MemoryPermit};

/// What is read ahead leaves its connection this much for the commands that it runs.
const HEADROOM_BYTES: usize = 1 << 20;

enum Chunk {
    Held(Bytes),
    Filed(Filed),
    Fetching(Fetch),
    /// The file has not given it back.
    Lost,
}

pub struct ReadAhead {
    /// For the chunks that are held, and the tail.
    permit: MemoryPermit,
    chunks: VecDeque<Chunk>,
    /// What follows them, up to a chunk.
    tail: Vec<u8>,
}

impl ReadAhead {
    pub const CHUNK_BYTES: usize = CHUNK_BYTES;

    pub fn new(client: &Arc<Client>) -> Self {
        Self {
            permit: MemoryPermit::empty(client),
            chunks: VecDeque::new(),
            tail: Vec::new(),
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

    /// Gives how many bytes may be pushed next. Without memory, that may take the file.
    pub fn make_room(&mut self, has_memory: bool) -> Result<usize, NoRoom> {
        if self.tail.len() == CHUNK_BYTES && has_memory {
            self.hold_the_tail();
        } else if self.tail.len() == CHUNK_BYTES {
            let overflow = &self.permit.client.limits.budget.overflow;
            overflow.has_room()?;
            let filed = overflow.put(std::mem::take(&mut self.tail).into());
            self.chunks.push_back(Chunk::Filed(filed));
            self.resize(self.permit.bytes - CHUNK_BYTES);
        }
        Ok(CHUNK_BYTES - self.tail.len())
    }

    fn hold_the_tail(&mut self) {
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
        // The second is then there by the connection's next turn.
        for chunk in self.chunks.iter_mut().take(2) {
            if let Chunk::Filed(filed) = chunk {
                *chunk = Chunk::Fetching(filed.fetch());
            }
        }
        loop {
            match &mut self.chunks[0] {
                Chunk::Filed(_) => unreachable!("it is being fetched"),
                Chunk::Fetching(fetch) => {
                    let bytes = ready!(fetch.poll_unpin(cx)).ok().and_then(Result::ok);
                    self.chunks[0] = bytes.map_or(Chunk::Lost, Chunk::Held);
                    self.resize(self.permit.bytes + CHUNK_BYTES);
                }
                Chunk::Lost => return Poll::Ready(Err(io::ErrorKind::InvalidData.into())),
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
        let (mut rest, mut received) = (&sent[..], Vec::<u8>::new());
        for step in 1.. {
            if !rest.is_empty() {
                let length = ahead
                    .make_room(step % 7 == 0)
                    .ok()
                    .unwrap()
                    .min(5000)
                    .min(rest.len());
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
