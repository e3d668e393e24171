//! Making no write for a client that has gone.
//!
//! `DEL` means: read the cart, and remove what the read found. If that read is held up until the client has given
//! up, it finds whatever the shopper has added since. So a request that builds a write on its own read looks at
//! the connection between the two. If the connection is still open, the read ended before the client gave up. The
//! write then removes only what was there in time, however late it is stored.
//!
//! A deadline is the exception, since it takes what is added after it lands. So the node looks again as that gets its dots.
//!
//! A connection that is half closed looks the same as one that is closed, and is treated the same. So a write that
//! only adds is let through, as one that needs no read is: it can take nothing from the cart.
//!
//! A close cannot be seen while it waits behind a full socket or TLS session. Where one may do so, such a write waits or fails: see [`Doubt`].

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use cartwheel_causal::{Change, Row, makes_a_key};
use cartwheel_protocol::StillWanted;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};

use crate::fields;
use crate::limits::{Client, Rejection};
use crate::store::Failure;
use crate::tls_stream::{Sight, TlsWatch};

/// With this much unread, an HTTP connection's socket may be full.
const FULL_SOCKET_BYTES: usize = 16 << 10;

/// Whether a close may be waiting behind what is unread.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Doubt {
    /// Nothing reads ahead on this connection. HTTP clients send nothing behind a write before they have its answer.
    #[default]
    IfBacklogged,
    None,
    /// The connection has stalled, and its client has acknowledged nothing since. A write that has not [waited for that](crate::limits::ReplyMemory::hear_client) fails.
    Unheard,
    /// The connection has stalled, and could not read far enough ahead.
    Raised,
}

/// What has become of the bytes that the node has written to a socket.
pub enum Outflow {
    Acknowledged,
    InFlight,
    /// The client's kernel has room for no more, until the client reads.
    Unread,
}

/// Whether one connection's client is still there.
#[derive(Default)]
pub struct Presence {
    /// Present for as long as the socket is open.
    socket: Mutex<Option<RawFd>>,
    tls: OnceLock<TlsWatch>,
    has_dropped_a_write: AtomicBool,
    doubt: Mutex<Doubt>,
}

impl Presence {
    /// The caller must call [`Self::detach`] before it closes the socket.
    pub fn attach(&self, socket: &impl AsRawFd) {
        *self.socket.lock().unwrap() = Some(socket.as_raw_fd());
    }

    /// Call after the handshake. From then on the client can close without the kernel knowing.
    pub fn attach_tls(&self, tls: TlsWatch) {
        _ = self.tls.set(tls);
    }

    pub fn detach(&self) {
        *self.socket.lock().unwrap() = None;
    }

    /// Whether the client has closed or half closed the connection, even if what it sent before is still unread.
    pub fn has_hung_up(&self) -> bool {
        self.ask(|socket| shows(socket, PollFlags::RDHUP))
            .unwrap_or(true)
            || self.tls_shows(Sight::Closed)
    }

    /// Whether so many bytes are unread, or enough to hide a close from the TLS session.
    pub fn has_backlog(&self, bytes: usize) -> bool {
        match self.unread_bytes() {
            0 => false,
            unread if unread >= bytes => true,
            _ => self.tls_shows(Sight::Blocked) && self.unread_bytes() > 0,
        }
    }

    /// Whether only a part of a TLS record has been read.
    pub fn is_mid_record(&self) -> bool {
        self.tls.get().is_some_and(TlsWatch::is_mid_record)
    }

    fn tls_shows(&self, sight: Sight) -> bool {
        self.tls.get().is_some_and(|tls| tls.look() == sight)
    }

    /// What the kernel holds that the node has yet to read.
    pub fn unread_bytes(&self) -> usize {
        let unread = self.ask(|socket| rustix::io::ioctl_fionread(socket).ok());
        unread.flatten().unwrap_or(0) as usize
    }

    pub fn outflow(&self) -> Outflow {
        let bytes = |count: fn(BorrowedFd) -> c_int| self.ask(count).unwrap_or(0);
        match bytes(count_bytes::<UNACKNOWLEDGED>) {
            0 => Outflow::Acknowledged,
            all if all == bytes(count_bytes::<UNSENT>) => Outflow::Unread,
            _ => Outflow::InFlight,
        }
    }

    /// `None` if the socket is closed.
    fn ask<T>(&self, question: impl FnOnce(BorrowedFd) -> T) -> Option<T> {
        let socket = self.socket.lock().unwrap();
        // SAFETY: the socket is detached before it is closed, and that needs the lock.
        #[allow(unsafe_code)]
        socket.map(|socket| question(unsafe { BorrowedFd::borrow_raw(socket) }))
    }

    pub fn set_doubt(&self, doubt: Doubt) {
        *self.doubt.lock().unwrap() = doubt;
    }

    pub fn is_unheard(&self) -> bool {
        *self.doubt.lock().unwrap() == Doubt::Unheard
    }

    fn is_in_doubt(&self) -> bool {
        match *self.doubt.lock().unwrap() {
            Doubt::IfBacklogged => self.has_backlog(FULL_SOCKET_BYTES),
            Doubt::None => false,
            Doubt::Unheard | Doubt::Raised => true,
        }
    }

    /// Whether a write would be let through, whatever it took away.
    pub fn is_certain(&self) -> bool {
        !self.has_hung_up() && !self.is_in_doubt()
    }

    pub fn has_dropped_a_write(&self) -> bool {
        self.has_dropped_a_write.load(Relaxed)
    }
}

/// What a write that is built on a read may take from its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stake {
    OnlyAdds,
    /// It does more, but the read has found nothing.
    EmptyKey,
    Lines,
}

impl Stake {
    pub fn of(read: &Row, changes: &[Change]) -> Self {
        let only_adds = |change: &Change| match change {
            Change::Add { .. } | Change::Stamp(_) => true,
            Change::Remove { field } => **field == *cartwheel_causal::EVERY_MEMBER,
            Change::Set { field, .. } => {
                makes_a_key(field) && **field != *fields::STRING && !read.has_line(field)
            }
            _ => false,
        };
        match changes.iter().all(only_adds) {
            true => Self::OnlyAdds,
            false => Self::of_an_edit(read),
        }
    }

    fn of_an_edit(read: &Row) -> Self {
        read.lines().next().map_or(Self::EmptyKey, |_| Self::Lines)
    }
}

impl Client {
    /// Call after a read, and before the write that is built on it.
    pub fn ensure_present(&self, read: &Row) -> Result<(), Failure> {
        self.ensure_may_risk(Stake::of_an_edit(read))
    }

    pub fn ensure_may_risk(&self, stake: Stake) -> Result<(), Failure> {
        if stake > Stake::OnlyAdds && self.presence.has_hung_up() {
            self.presence.has_dropped_a_write.store(true, Relaxed);
        }
        self.ensure_nothing_dropped()?;
        // A doubt is no reason to refuse a write that finds nothing to take away.
        if stake == Stake::Lines && self.presence.is_in_doubt() {
            self.limits.count(Rejection::Backlogged);
            return Err(Failure::Backlogged);
        }
        Ok(())
    }

    /// Like [`Self::ensure_present`], but lets through changes that only add to what was read.
    pub fn ensure_may_write(&self, read: &Row, changes: &[Change]) -> Result<(), Failure> {
        self.ensure_may_risk(Stake::of(read, changes))
    }

    /// Whether these changes would be refused, unless the client is first [heard](crate::limits::ReplyMemory::hear_client).
    pub fn must_hear_before(&self, read: &Row, changes: &[Change]) -> bool {
        self.presence.is_unheard() && Stake::of(read, changes) == Stake::Lines
    }

    /// For a write that may give a deadline. If the node drops that, its commands are to be worked out as for any closed connection.
    pub fn while_open(self: &Arc<Self>) -> StillWanted {
        let client = self.clone();
        StillWanted(Arc::new(move |_| !client.presence.has_hung_up()))
    }

    /// Call before a pipeline's write that needs no read. It must not be made without the writes before it.
    pub fn ensure_nothing_dropped(&self) -> Result<(), Failure> {
        if self.presence.has_dropped_a_write() {
            self.limits.count(Rejection::Abandoned);
            return Err(Failure::Abandoned);
        }
        Ok(())
    }
}

/// Linux's `SIOCOUTQ` and `SIOCOUTQNSD`. The first counts the unsent bytes too.
const UNACKNOWLEDGED: Opcode = libc::TIOCOUTQ as Opcode;
const UNSENT: Opcode = 0x894B;

/// 0 if the kernel does not say.
fn count_bytes<const WHICH: Opcode>(socket: BorrowedFd) -> c_int {
    // SAFETY: both requests write one int, and change nothing.
    #[allow(unsafe_code)]
    unsafe { ioctl(socket, Getter::<WHICH, c_int>::new()) }.unwrap_or(0)
}

/// Whether a socket has this event, or an error. It asks the kernel, since what the runtime last heard may be out
/// of date.
pub fn shows(socket: BorrowedFd, event: PollFlags) -> bool {
    let look = || {
        poll(
            &mut [PollFd::new(&socket, event)],
            Some(&Timespec::default()),
        )
    };
    rustix::io::retry_on_intr(look) != Ok(0)
}
