//! Dropping the commands of clients that left while the node was paused.
//!
//! `DEL` means: read the cart, and remove what the read found. If a paused node wakes and runs a `DEL` whose client
//! gave up long ago, it removes whatever the shopper has added since. So after each pause, every connection looks
//! once whether its client has closed or half closed it. If so, the connection ends, and with it every command
//! that was waiting: in the socket, in the connection's buffer, or between its read and its write.
//!
//! That is the only rule. As on Redis, a command that got no answer may otherwise run late.

use std::os::fd::{BorrowedFd, RawFd};
use std::task::Context;

use cartwheel_runtime::{Handle, PauseEpoch};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Has one connection look at its socket after each pause.
pub struct PauseWatch<'a> {
    handle: &'a Handle,
    socket: RawFd,
    /// The connection has looked since every pause up to this one.
    seen: PauseEpoch,
    /// Wakes an idle connection to look. If it looked only at its next command, it would blame an old pause for
    /// a half close that came long after.
    next_pause: BoxFuture<'a, ()>,
}

impl<'a> PauseWatch<'a> {
    /// `arrived` is from before the client connected. `socket` must stay open for as long as the watch is used.
    pub fn new(handle: &'a Handle, socket: RawFd, arrived: PauseEpoch) -> Self {
        Self {
            handle,
            socket,
            seen: arrived,
            next_pause: handle.pause_after(arrived).fuse().boxed(),
        }
    }

    /// Whether the node has been paused since the last call, and the client has closed or half closed the connection.
    pub fn finds_client_gone(&mut self, cx: &mut Context) -> bool {
        // The epoch moves on at once, even if this task wakes before the node has announced the pause.
        let epoch = self.handle.pause_epoch();
        let was_paused = epoch != self.seen;
        if was_paused {
            *self = Self::new(self.handle, self.socket, epoch);
        }
        _ = self.next_pause.poll_unpin(cx);
        // SAFETY: the connection's task owns both the socket and this watch.
        #[allow(unsafe_code)]
        let socket = unsafe { BorrowedFd::borrow_raw(self.socket) };
        was_paused && shows(socket, PollFlags::RDHUP)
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

/// Whether a socket has this event, or an error. It asks the kernel, since what the runtime last heard is out of
/// date after a pause.
fn shows(socket: BorrowedFd, event: PollFlags) -> bool {
    let look = || {
        poll(
            &mut [PollFd::new(&socket, event)],
            Some(&Timespec::default()),
        )
    };
    rustix::io::retry_on_intr(look) != Ok(0)
}
