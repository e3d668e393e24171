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
//! A close cannot be seen while it waits behind a full socket or TLS session. Where one may do so, such a write waits: see [`confirm`].

mod confirming;
mod look_ahead;

use std::ffi::c_int;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};
use socket2::SockRef;

use self::confirming::Waits;
pub use self::confirming::{Confirmation, Risk, confirm};
pub use self::look_ahead::{LookAhead, Rest};
use crate::tls_stream::{Sight, TlsWatch};

/// With this much unread, an HTTP connection's socket may be full.
const FULL_SOCKET_BYTES: usize = 16 << 10;

/// Whether a close may be waiting behind what is unread.
#[derive(Clone, Copy, Default)]
enum Doubt {
    /// Nothing watches this connection for stalls. Few HTTP clients send anything behind a write before they have its answer.
    #[default]
    WhileBacklogged,
    None,
    /// The connection learns of a stall only when it next runs, and the node may ask before that.
    Soon([Threshold; 2]),
    /// The connection has stalled, and its client has not been heard since.
    Unheard,
}

/// Doubt begins at this time, if so many bytes are unread.
#[derive(Clone, Copy)]
struct Threshold {
    from: Instant,
    bytes: usize,
}

/// What has become of the bytes that the node has written to a socket.
enum Outflow {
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
    has_ended: AtomicBool,
    has_dropped_a_write: AtomicBool,
    doubt: Mutex<Doubt>,
    waits: Mutex<Waits>,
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

    /// Call when the node gives up the connection, but some of its commands go on. For those, the client has then gone.
    pub fn end(&self) {
        self.has_ended.store(true, Relaxed);
        self.ask(|socket| SockRef::from(&socket).shutdown(Shutdown::Both));
        self.refuse_writes();
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    /// Whether the client has closed or half closed the connection, even if what it sent before is still unread.
    pub fn has_hung_up(&self) -> bool {
        self.has_ended()
            || (self.ask(|socket| shows(socket, PollFlags::RDHUP))).unwrap_or(true)
            || self.tls_shows(Sight::Closed)
    }

    /// Whether so many bytes are unread, or enough to hide a close from the TLS session.
    fn has_backlog(&self, bytes: usize) -> bool {
        match self.unread_bytes() {
            0 => false,
            unread if unread >= bytes => true,
            _ => self.tls_shows(Sight::Blocked) && self.unread_bytes() > 0,
        }
    }

    /// Whether only a part of a TLS record has been read.
    fn is_mid_record(&self) -> bool {
        self.tls.get().is_some_and(TlsWatch::is_mid_record)
    }

    fn tls_shows(&self, sight: Sight) -> bool {
        self.tls.get().is_some_and(|tls| tls.look() == sight)
    }

    /// What the kernel holds that the node has yet to read.
    fn unread_bytes(&self) -> usize {
        let unread = self.ask(|socket| rustix::io::ioctl_fionread(socket).ok());
        unread.flatten().unwrap_or(0) as usize
    }

    fn outflow(&self) -> Outflow {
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

    fn set_doubt(&self, doubt: Doubt) {
        *self.doubt.lock().unwrap() = doubt;
    }

    fn is_in_doubt(&self) -> bool {
        let doubt = *self.doubt.lock().unwrap();
        match doubt {
            Doubt::WhileBacklogged => self.has_backlog(FULL_SOCKET_BYTES),
            Doubt::None => false,
            Doubt::Soon(thresholds) => {
                let now = Instant::now();
                let is_passed = |it: &Threshold| {
                    now >= it.from && (it.bytes == 0 || self.has_backlog(it.bytes))
                };
                thresholds.iter().any(is_passed)
            }
            Doubt::Unheard => true,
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
