//! Dropping the commands of clients that left while the node was paused.
//!
//! A command that reads before it writes always looks for its client: see `presence`. An add does not, so that a
//! client that half closes can make one. But a paused node holds commands for minutes, and their clients send them
//! elsewhere. So after each pause every connection looks once, and ends if its client has closed or half closed it.

use std::os::fd::BorrowedFd;
use std::task::Context;

use cartwheel_runtime::{Handle, PauseEpoch};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustix::event::PollFlags;

use crate::presence::shows;

/// Has one connection look at its socket after each pause.
pub struct PauseWatch<'a> {
    handle: &'a Handle,
    /// The connection has looked since every pause up to this one.
    seen: PauseEpoch,
    /// Wakes an idle connection to look. If it looked only at its next command, it would blame an old pause for
    /// a half close that came long after.
    next_pause: BoxFuture<'a, ()>,
    /// That has the task's waker, which never changes.
    is_watching: bool,
}

impl<'a> PauseWatch<'a> {
    /// `arrived` is from before the client connected.
    pub fn new(handle: &'a Handle, arrived: PauseEpoch) -> Self {
        Self {
            handle,
            seen: arrived,
            next_pause: handle.pause_after(arrived).fuse().boxed(),
            is_watching: false,
        }
    }

    /// Whether the node has been paused since the last call.
    pub fn was_paused(&mut self, cx: &mut Context) -> bool {
        // The epoch moves on at once, even if this task wakes before the node has announced the pause.
        let epoch = self.handle.pause_epoch();
        let was_paused = epoch != self.seen;
        if was_paused {
            *self = Self::new(self.handle, epoch);
        }
        if !std::mem::replace(&mut self.is_watching, true) {
            _ = self.next_pause.poll_unpin(cx);
        }
        was_paused
    }
}

/// Tells which of a listener's connections lay through a pause before they were accepted.
pub struct Backlog<'a> {
    handle: &'a Handle,
    listener: BorrowedFd<'a>,
    capacity: usize,
    seen: PauseEpoch,
    /// At most so many of the waiting connections came before the end of the last pause.
    from_before: usize,
}

impl<'a> Backlog<'a> {
    pub fn new(handle: &'a Handle, listener: BorrowedFd<'a>, capacity: usize) -> Self {
        Self {
            handle,
            listener,
            capacity,
            seen: handle.pause_epoch(),
            from_before: 0,
        }
    }

    /// Waits for the next pause to end, and takes note of it.
    pub async fn follow_pause(&mut self) {
        self.handle.pause_after(self.seen).await;
        self.notice_pause();
        self.notice_if_empty();
    }

    /// Call after each accept. Gives an epoch from before that connection came.
    pub fn take_one(&mut self) -> PauseEpoch {
        self.notice_pause();
        if self.from_before == 0 {
            return self.seen;
        }
        self.from_before -= 1;
        self.notice_if_empty();
        PauseEpoch::default()
    }

    fn notice_pause(&mut self) {
        let epoch = self.handle.pause_epoch();
        if std::mem::replace(&mut self.seen, epoch) != epoch {
            // Linux keeps one more than it is asked to.
            self.from_before = self.capacity + 1;
        }
    }

    fn notice_if_empty(&mut self) {
        if !shows(self.listener, PollFlags::IN) {
            self.from_before = 0;
        }
    }
}
