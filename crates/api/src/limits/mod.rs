//! What keeps clients from using up a node: a budget of memory, a watch on each connection, and a count
//! of every time that a bound was met.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;

/// What a connection may hold without drawing on the budget, so that ordinary requests never wait
/// for it. The limit on connections bounds these.
const ALLOWANCE_BYTES: usize = 64 << 10;

/// What is set aside for a page of an object's versions, until its size is known.
pub const PAGE_GUESS_BYTES: usize = 1 << 20;

/// How often a connection that found the budget spent tries again.
pub const BUDGET_RETRY: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Copy)]
pub enum Rejection {
    TooManyConnections,
    TlsHandshake,
    SlowClient,
    TooLarge,
    BadFrame,
    BuffersFull,
    Unauthenticated,
    Forbidden,
    ForeignOrigin,
}

const REJECTIONS: [&str; 9] = [
    "too_many_connections",
    "tls_handshake",
    "slow_client",
    "too_large",
    "bad_frame",
    "buffers_full",
    "unauthenticated",
    "forbidden",
    "foreign_origin",
];

#[derive(Debug, Default)]
pub struct Meters {
    pub(crate) http_connections: AtomicUsize,
    pub(crate) redis_connections: AtomicUsize,
    buffered_bytes: AtomicUsize,
    rejected: [AtomicU64; REJECTIONS.len()],
}

#[derive(Debug, Clone)]
pub struct Reading {
    pub http_connections: usize,
    pub redis_connections: usize,
    /// Drawn from the budget just now.
    pub buffered_bytes: usize,
    /// How often a client was turned away, or held back, for each reason.
    pub rejected: Vec<(&'static str, u64)>,
}

impl Meters {
    pub fn read(&self) -> Reading {
        Reading {
            http_connections: self.http_connections.load(Relaxed),
            redis_connections: self.redis_connections.load(Relaxed),
            buffered_bytes: self.buffered_bytes.load(Relaxed),
            rejected: REJECTIONS.into_iter().zip(self.rejected.iter().map(|n| n.load(Relaxed))).collect(),
        }
    }

    pub(crate) fn count(&self, rejection: Rejection) {
        self.rejected[rejection as usize].fetch_add(1, Relaxed);
    }
}

/// One connection's part of the budget. It is given back when dropped.
pub struct MemoryPermit {
    meters: Arc<Meters>,
    budget: usize,
    drawn: usize,
}

impl MemoryPermit {
    pub fn new(meters: Arc<Meters>, budget: usize) -> Self {
        Self { meters, budget, drawn: 0 }
    }

    /// Makes room for the connection to hold `bytes` in all, unless the budget is spent.
    pub fn try_hold(&mut self, bytes: usize) -> bool {
        let more = Self::draw_for(bytes).saturating_sub(self.drawn);
        let fits = more == 0 || self.meters.buffered_bytes.load(Relaxed) + more <= self.budget;
        match fits {
            true => self.hold(bytes),
            false => self.meters.count(Rejection::BuffersFull),
        }
        fits
    }

    /// Ask for all the room at once: those that each held some and waited for more could wait for ever.
    pub async fn wait_to_hold(&mut self, bytes: usize) {
        while !self.try_hold(bytes) {
            tokio::time::sleep(BUDGET_RETRY).await;
        }
    }

    /// Bytes that count against the budget for as long as they live.
    pub fn cover(mut self, bytes: Vec<u8>) -> Bytes {
        struct Covered {
            bytes: Vec<u8>,
            _share: MemoryPermit,
        }
        impl AsRef<[u8]> for Covered {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        self.hold(bytes.len());
        if self.drawn == 0 { bytes.into() } else { Bytes::from_owner(Covered { bytes, _share: self }) }
    }

    /// Records what the connection holds, whether or not there was room.
    pub fn hold(&mut self, bytes: usize) {
        let draw = Self::draw_for(bytes);
        if draw != self.drawn {
            self.meters.buffered_bytes.fetch_add(draw.wrapping_sub(self.drawn), Relaxed);
            self.drawn = draw;
        }
    }

    fn draw_for(bytes: usize) -> usize {
        bytes.saturating_sub(ALLOWANCE_BYTES).next_multiple_of(ALLOWANCE_BYTES)
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.hold(0);
    }
}

/// Whose move it is on a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitingOn {
    /// It must begin, finish a request, or read a reply.
    Client,
    Node,
    Nobody,
}

/// Notices a client that keeps the node waiting. It counts looks, so requests cost no clock and no timer.
#[derive(Debug, Default)]
pub struct IdleTimer {
    whose: AtomicU8,
    looks: AtomicU8,
}

impl IdleTimer {
    const LOOKS_IN_A_TIMEOUT: u8 = 4;

    pub fn is(&self, whose: WaitingOn) -> bool {
        self.whose.load(Relaxed) == whose as u8
    }

    pub fn set(&self, whose: WaitingOn) {
        if !self.is(whose) {
            self.whose.store(whose as u8, Relaxed);
            self.restart();
        }
    }

    pub fn restart(&self) {
        self.looks.store(0, Relaxed);
    }

    /// Returns once it has been the client's move for `timeout`.
    pub async fn expiry(&self, timeout: Duration) {
        loop {
            tokio::time::sleep(timeout / u32::from(Self::LOOKS_IN_A_TIMEOUT)).await;
            if self.is(WaitingOn::Client) && self.looks.fetch_add(1, Relaxed) >= Self::LOOKS_IN_A_TIMEOUT {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spent_budget_holds_back_only_those_who_want_more() {
        let meters = Arc::new(Meters::default());
        let share = || MemoryPermit::new(meters.clone(), 1 << 20);
        let (mut greedy, mut other) = (share(), share());
        assert!(greedy.try_hold((1 << 20) + ALLOWANCE_BYTES));
        assert!(other.try_hold(ALLOWANCE_BYTES));
        assert!(!other.try_hold(ALLOWANCE_BYTES + 1));
        assert!(meters.read().rejected.contains(&("buffers_full", 1)));
        drop(greedy);
        assert!(other.try_hold(1 << 20));
        drop(other);
        assert_eq!(meters.read().buffered_bytes, 0);
    }
}
