//! Noticing a client that keeps the node waiting.
//!
//! The timer counts looks and not time, so a request costs no clock and no timer, and a pause of the node is
//! not held against the client.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::task::Waker;
use std::time::Duration;

use futures_util::task::AtomicWaker;

use super::Rejection;

pub const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A client that holds memory which others want must move bytes at a pace that would free it in so many looks.
const LOOKS_TO_FINISH: u64 = 20;
/// It is cut off when it has been slower than that so many times in a row.
const SLOW_LOOKS_TOLERATED: u32 = 4;

/// Whose move it is on a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitingOn {
    /// The client must begin, finish a request, or read a reply.
    Client,
    /// Likewise, for an HTTP request that a handler already has.
    RequestBody,
    Node,
    Nobody,
}

/// How long one connection has been waiting on its client.
#[derive(Debug, Default)]
pub struct IdleTimer {
    waiting_on: AtomicU8,
    looks: AtomicU32,
    slow_looks: AtomicU32,
    bytes_moved_at_last_look: AtomicU64,
    next_look: AtomicWaker,
}

/// What a look finds of a connection.
#[derive(Debug, Clone, Copy)]
pub struct Look {
    /// Read and written, since the connection was accepted.
    pub bytes_moved: u64,
    /// What it holds of memory that is short, if its credential holds most of that.
    pub wanted_bytes: usize,
}

pub fn looks_in(timeout: Duration) -> u32 {
    timeout.div_duration_f64(LOOK_INTERVAL) as u32
}

impl IdleTimer {
    pub fn is(&self, waiting_on: WaitingOn) -> bool {
        self.waiting_on.load(Relaxed) == waiting_on as u8
    }

    pub fn set(&self, waiting_on: WaitingOn) {
        if !self.is(waiting_on) {
            self.waiting_on.store(waiting_on as u8, Relaxed);
            self.slow_looks.store(0, Relaxed);
            self.restart();
        }
    }

    /// The client has made progress. That puts off the timeout, but excuses no holding of memory.
    pub fn restart(&self) {
        self.looks.store(0, Relaxed);
    }

    pub fn wake_at_next_look(&self, waker: &Waker) {
        self.next_look.register(waker);
    }

    /// Takes a look, and gives the reason to close the connection if there is one.
    pub fn advance(&self, look: Look, timeout: Duration) -> Option<Rejection> {
        self.next_look.wake();
        let moved = look.bytes_moved
            - self
                .bytes_moved_at_last_look
                .swap(look.bytes_moved, Relaxed);
        if !self.is(WaitingOn::Client) && !self.is(WaitingOn::RequestBody) {
            return None;
        }
        let is_slow = moved * LOOKS_TO_FINISH < look.wanted_bytes as u64;
        let slow_looks = if is_slow {
            self.slow_looks.load(Relaxed) + 1
        } else {
            0
        };
        self.slow_looks.store(slow_looks, Relaxed);
        if slow_looks > SLOW_LOOKS_TOLERATED {
            return Some(Rejection::HoldingMemory);
        }
        (self.looks.fetch_add(1, Relaxed) > looks_in(timeout)).then_some(Rejection::SlowClient)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_is_slow_with_wanted_memory_is_cut_off_early() {
        const MIB: usize = 1 << 20;
        for (waiting_on, wanted_bytes, bytes_a_look, expected) in [
            (WaitingOn::Nobody, MIB, 0, None),
            (WaitingOn::Node, MIB, 0, None),
            (WaitingOn::Client, 0, 0, Some((62, Rejection::SlowClient))),
            (WaitingOn::Client, 0, 1, None),
            (
                WaitingOn::Client,
                MIB,
                0,
                Some((5, Rejection::HoldingMemory)),
            ),
            (
                WaitingOn::RequestBody,
                MIB,
                50_000,
                Some((5, Rejection::HoldingMemory)),
            ),
            (WaitingOn::Client, MIB, 60_000, None),
        ] {
            let timer = IdleTimer::default();
            timer.set(waiting_on);
            let end = (1..100).find_map(|number| {
                if bytes_a_look > 0 {
                    timer.restart();
                }
                let look = Look {
                    bytes_moved: number * bytes_a_look,
                    wanted_bytes,
                };
                Some((number, timer.advance(look, Duration::from_secs(30))?))
            });
            assert_eq!(
                end, expected,
                "{waiting_on:?} {wanted_bytes} {bytes_a_look}"
            );
        }
    }
}
