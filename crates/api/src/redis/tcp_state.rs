//! What the kernel knows of a connection's other end. It goes on learning while the process is paused.

use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use cartwheel_protocol::Time;
use cartwheel_runtime::clock;
use socket2::SockRef;

/// Linux's numbers for two of TCP's states.
const ESTABLISHED: u8 = 1;
const CLOSE_WAIT: u8 = 8;

/// How far the client has closed the connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Link {
    Open,
    /// It will send no more. Whether it still reads shows only when it is sent something.
    HalfClosed,
    Reset,
}

/// A connection at one moment.
#[derive(Debug, Clone, Copy)]
pub struct TcpState {
    /// All of this was so at this time or later.
    pub at: Time,
    pub link: Link,
    pub last_data_at: Time,
    /// When any segment last came.
    pub last_heard_at: Time,
    pub bytes_received: u64,
    /// Each byte counts once, when it first leaves.
    pub bytes_sent: u64,
    pub bytes_acknowledged: u64,
    pub is_in_flight: bool,
    pub has_unsent: bool,
    pub least_round_trip: Duration,
}

impl TcpState {
    /// If the kernel will not say, the connection looks reset.
    pub fn of(socket: RawFd) -> Self {
        let at = clock::now();
        let info = tcp_info(socket);
        let ago = |millis: u32| {
            Time::default() + (at - Time::default()).saturating_sub(Duration::from_millis(millis.into()))
        };
        Self {
            at,
            link: match info.tcpi_state {
                ESTABLISHED => Link::Open,
                CLOSE_WAIT => Link::HalfClosed,
                _ => Link::Reset,
            },
            last_data_at: ago(info.tcpi_last_data_recv),
            last_heard_at: ago(info.tcpi_last_data_recv.min(info.tcpi_last_ack_recv)),
            // The kernel counts a FIN as a byte.
            bytes_received: info.tcpi_bytes_received.saturating_sub((info.tcpi_state == CLOSE_WAIT).into()),
            bytes_sent: info
                .tcpi_bytes_sent
                .saturating_sub(info.tcpi_bytes_retrans)
                .max(info.tcpi_bytes_acked),
            bytes_acknowledged: info.tcpi_bytes_acked,
            is_in_flight: info.tcpi_unacked > 0,
            has_unsent: info.tcpi_notsent_bytes > 0,
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        }
    }

    /// Whether the client has acknowledged everything that was written to it.
    pub fn is_quiet(&self) -> bool {
        !self.is_in_flight && !self.has_unsent
    }

    /// Whether the client's buffer is full of replies that it has yet to read.
    pub fn is_window_closed(&self) -> bool {
        !self.is_in_flight && self.has_unsent
    }
}

/// Has the kernel acknowledge now what it has received. It would otherwise wait for a reply to go with.
#[allow(unsafe_code)]
pub fn acknowledge_at_once(socket: RawFd) {
    // SAFETY: a connection's task keeps its socket open for as long as it uses the number.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    let _ = SockRef::from(&socket).set_tcp_quickack(true);
}

/// No library that we use wraps this option. Fields that an older kernel lacks stay zero.
#[allow(unsafe_code)]
fn tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is all integers, so zeros are a valid one, and the kernel writes at most `length`
    // bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length);
        info
    }
}
