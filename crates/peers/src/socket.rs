//! The peer port, and datagrams through it by the batch.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};

use nix::sys::socket::{
    Backlog, MsgFlags, MultiHeaders, SockaddrStorage, listen, recvmmsg, sendmmsg, setsockopt, sockopt,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::datagram::MAX_DATAGRAM_BYTES;

const BATCH: usize = 64;
/// Room for what arrives while the node is busy. Beyond it, the kernel drops.
const BUFFER_BYTES: usize = 8 << 20;

/// A port, bound for streams and for datagrams.
pub struct Sockets {
    pub(crate) tcp: TcpListener,
    pub(crate) udp: UdpSocket,
    addr: SocketAddr,
}

impl Sockets {
    /// Port 0 takes any that is free for both.
    pub fn bind(addr: SocketAddr) -> io::Result<Self> {
        let retries = if addr.port() == 0 { 16 } else { 0 };
        (0..retries).find_map(|_| Self::bind_once(addr).ok()).map_or_else(|| Self::bind_once(addr), Ok)
    }

    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    fn bind_once(addr: SocketAddr) -> io::Result<Self> {
        let tcp = TcpListener::bind(addr)?;
        let addr = tcp.local_addr()?;
        let udp = UdpSocket::bind(addr)?;
        listen(&tcp, Backlog::MAXCONN)?;
        tcp.set_nonblocking(true)?;
        udp.set_nonblocking(true)?;
        // The kernel grants up to `net.core.rmem_max` and `wmem_max`.
        setsockopt(&udp, sockopt::RcvBuf, &BUFFER_BYTES)?;
        setsockopt(&udp, sockopt::SndBuf, &BUFFER_BYTES)?;
        Ok(Self { tcp, udp, addr })
    }
}

pub(crate) struct DatagramSocket {
    /// Watched for reading alone: every send would otherwise wake us, to say that there is room again.
    udp: AsyncFd<UdpSocket>,
    inbox: Box<[[u8; MAX_DATAGRAM_BYTES]; BATCH]>,
    inbox_headers: MultiHeaders<SockaddrStorage>,
    outbox: Vec<u8>,
    outbox_spans: Vec<Range<usize>>,
    outbox_addrs: Vec<Option<SockaddrStorage>>,
    outbox_headers: MultiHeaders<SockaddrStorage>,
}

impl DatagramSocket {
    pub fn new(udp: UdpSocket) -> io::Result<Self> {
        // SAFETY: a `UdpSocket` owns its descriptor, and we never swap it for another.
        #[allow(unsafe_code)]
        let udp = unsafe { AsyncFd::register_with_interest(udp, Interest::READABLE)? };
        Ok(Self {
            udp,
            inbox: Box::new([[0; _]; _]),
            inbox_headers: MultiHeaders::preallocate(BATCH, None),
            outbox: Vec::new(),
            outbox_spans: Vec::new(),
            outbox_addrs: Vec::new(),
            outbox_headers: MultiHeaders::preallocate(BATCH, None),
        })
    }

    /// Takes one batch of what has arrived.
    pub fn poll_receive(
        &mut self,
        cx: &mut Context,
        mut each: impl FnMut(SocketAddr, &mut [u8]),
    ) -> Poll<()> {
        let Ok(mut readiness) = ready!(self.udp.poll_read_ready(cx)) else {
            return Poll::Pending;
        };
        let mut slices = self.inbox.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let (mut arrived, mut count) = ([(0, None); BATCH], 0);
        let (fd, flags) = (self.udp.as_raw_fd(), MsgFlags::empty());
        for datagram in recvmmsg(fd, &mut self.inbox_headers, &mut slices, flags, None).into_iter().flatten()
        {
            arrived[count] = (datagram.bytes, datagram.address.as_ref().and_then(to_std));
            count += 1;
        }
        if count < BATCH {
            readiness.clear_ready();
        }
        for (buffer, (length, from)) in self.inbox.iter_mut().zip(&arrived[..count]) {
            if let Some(from) = from {
                each(*from, &mut buffer[..*length]);
            }
        }
        Poll::Ready(())
    }

    /// Queues the datagram that `write` appends, and gives its length.
    pub fn queue(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.outbox.len();
        write(&mut self.outbox);
        self.outbox_spans.push(start..self.outbox.len());
        self.outbox_addrs.push(Some(to.into()));
        self.outbox.len() - start
    }

    /// Sends what is queued, and reports each datagram that the kernel would not take.
    pub fn flush(&mut self, mut refused: impl FnMut(ErrorKind)) {
        let slices: Vec<_> =
            self.outbox_spans.drain(..).map(|span| [IoSlice::new(&self.outbox[span])]).collect();
        let mut done = 0;
        while done < slices.len() {
            let (fd, addrs) = (self.udp.as_raw_fd(), &self.outbox_addrs[done..]);
            match sendmmsg(fd, &mut self.outbox_headers, &slices[done..], addrs, [], MsgFlags::empty()) {
                Ok(sent) => done += sent.count().max(1),
                // A firewall or a missing route refuses one datagram. Those behind it may still go.
                Err(error) => {
                    refused(io::Error::from(error).kind());
                    done += 1;
                }
            }
        }
        self.outbox.clear();
        self.outbox_addrs.clear();
    }
}

fn to_std(addr: &SockaddrStorage) -> Option<SocketAddr> {
    addr.as_sockaddr_in().map(|&v4| v4.into()).or_else(|| addr.as_sockaddr_in6().map(|&v6| v6.into()))
}
