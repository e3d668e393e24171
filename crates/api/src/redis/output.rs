//! The replies that a client has yet to take.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use cartwheel_commands::{Protocol, Reply};

use crate::limits::MemoryPermit;
use crate::listener::Stream;

/// An idle connection keeps a buffer of this size.
const KEPT_BYTES: usize = 2 << 10;
/// One that has more replies to make keeps this much. Growing it again in each round took a hundredth of a busy node.
const KEPT_WHILE_BUSY: usize = 16 << 10;
/// Or a buffer of up to this size, while it sends a good part of that in each round. That counts against its budget.
const KEPT_WHILE_FULL: usize = 2 << 20;
/// A reply of up to this size needs no permit of its own.
const SMALL_REPLY_BYTES: usize = 16 << 10;

/// A buffer of replies, with the permits of the large ones.
pub struct Output {
    /// Replies are written straight into this.
    pub buffer: Reply,
    /// How much of the buffer has been sent. It is removed once it is half, so no byte is moved often.
    sent: usize,
    /// The size of a large buffer that is kept.
    kept: usize,
    covers: VecDeque<Cover>,
    /// The buffer's last byte is kept back, and does not count as waiting.
    pub keeps_last_byte: bool,
}

/// A permit that is kept until the buffer is free of everything before `end`.
struct Cover {
    permit: MemoryPermit,
    end: usize,
}

/// What came of an attempt to send.
pub struct Sent {
    pub any: bool,
    pub all: bool,
}

impl Output {
    pub fn new() -> Self {
        Self {
            buffer: Reply::new(Protocol::Resp2),
            sent: 0,
            kept: 0,
            covers: VecDeque::new(),
            keeps_last_byte: false,
        }
    }

    pub fn len(&self) -> usize {
        self.buffer.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.sendable() == 0
    }

    fn sendable(&self) -> usize {
        self.len().saturating_sub(self.keeps_last_byte.into())
    }

    /// The bytes that have no permit of their own.
    pub fn uncovered_bytes(&self) -> usize {
        self.len()
            .saturating_sub(self.covers.iter().map(|cover| cover.permit.bytes()).sum())
    }

    /// What is free of a large buffer that it keeps.
    pub fn kept_bytes(&self) -> usize {
        self.kept.saturating_sub(self.len())
    }

    /// The last reply has so many bytes, and its permit stays with it if that is many.
    pub fn cover_last(&mut self, bytes: usize, mut permit: MemoryPermit) {
        if bytes > SMALL_REPLY_BYTES {
            permit.resize(bytes);
            self.covers.push_back(Cover {
                permit,
                end: self.len(),
            });
        }
    }

    pub fn send(&mut self, stream: &mut dyn Stream, cx: &mut Context) -> io::Result<Sent> {
        let (before, end) = (self.sent, self.sendable());
        while self.sent < end {
            match Pin::new(&mut *stream).poll_write(cx, &self.buffer.bytes[self.sent..end])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(length) => self.sent += length,
                Poll::Pending => break,
            }
        }
        let any = self.sent > before;
        if any && self.sent >= self.len() / 2 {
            self.remove_sent();
        }
        Ok(Sent {
            any,
            all: self.is_empty() && Pin::new(stream).poll_flush(cx)?.is_ready(),
        })
    }

    /// For a connection that has no command under way.
    pub fn shrink(&mut self) {
        self.buffer.bytes.shrink_to(KEPT_BYTES);
        self.kept = 0;
    }

    fn remove_sent(&mut self) {
        let sent = std::mem::take(&mut self.sent);
        self.buffer.bytes.drain(..sent);
        let capacity = self.buffer.bytes.capacity();
        let is_in_use = (KEPT_WHILE_BUSY + 1..=KEPT_WHILE_FULL.min(16 * sent)).contains(&capacity);
        self.kept = if is_in_use { capacity } else { 0 };
        (self.buffer.bytes).shrink_to(KEPT_WHILE_BUSY.max(self.kept).max(self.len()));
        self.covers.retain_mut(|Cover { permit, end }| {
            *end = end.saturating_sub(sent);
            permit.resize(permit.bytes().min(*end));
            *end > 0
        });
    }
}
