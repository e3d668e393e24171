//! The peer port, and datagrams through it by the batch.
//!
//! Most of a datagram's cost is its trip through the kernel. Several for one peer make that trip as a
//! train (Linux calls it segmentation offload), and are separate packets only on the wire. All but the
//! last of a train must be of the full length.

use std::array;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use nix::errno::Errno;
use nix::sys::socket::{
    Backlog, ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, getsockopt, listen, recvmmsg,
    sendmmsg, sendmsg, setsockopt, sockopt,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::keys::SEAL_BYTES;
use crate::packet::MAX_PACKET_BYTES;

const BATCH: usize = 32;
/// The most that the kernel couples: 46 datagrams.
const MAX_TRAIN_BYTES: usize = 65_535;
/// Room for what arrives while the node is busy. Beyond it, the kernel drops.
const BUFFER_BYTES: usize = 4 << 20;

/// A port, bound for streams and for datagrams.
pub struct Sockets {
    pub(crate) tcp: TcpListener,
    pub(crate) udp: UdpSocket,
    pub(crate) answerer: Option<Answerer>,
    addr: SocketAddr,
}

/// What a connection begins with. That is a member's preamble, or else may be a question from a node that can make no link.
pub type Opening = [u8; 9 + SEAL_BYTES];
/// Gives the answer to an [`Opening`] that it knows for a question. Anybody can have it called.
pub type Answerer = Arc<dyn Fn(&Opening) -> Option<Vec<u8>> + Send + Sync>;

impl Sockets {
    /// Port 0 takes any that is free for both.
    pub fn bind(addr: SocketAddr) -> io::Result<Self> {
        let retries = if addr.port() == 0 { 16 } else { 0 };
        (0..retries)
            .find_map(|_| Self::bind_once(addr).ok())
            .map_or_else(|| Self::bind_once(addr), Ok)
    }

    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    pub fn answering(self, answerer: Option<Answerer>) -> Self {
        Self { answerer, ..self }
    }

    fn bind_once(addr: SocketAddr) -> io::Result<Self> {
        let tcp = TcpListener::bind(addr)?;
        let addr = tcp.local_addr()?;
        let udp = UdpSocket::bind(addr)?;
        listen(&tcp, Backlog::MAXCONN)?;
        tcp.set_nonblocking(true)?;
        udp.set_nonblocking(true)?;
        setsockopt(&udp, sockopt::RcvBuf, &BUFFER_BYTES)?;
        setsockopt(&udp, sockopt::SndBuf, &BUFFER_BYTES)?;
        if smaller_buffer(&udp)? < BUFFER_BYTES {
            tracing::warn!(
                "the kernel allows little room for peers' datagrams, so bursts will be sent twice: \
                 run `sysctl net.core.rmem_max={BUFFER_BYTES} net.core.wmem_max={BUFFER_BYTES}`"
            );
        }
        Ok(Self {
            tcp,
            udp,
            answerer: None,
            addr,
        })
    }
}

/// Linux reports twice what it has granted.
fn smaller_buffer(udp: &UdpSocket) -> io::Result<usize> {
    Ok(getsockopt(udp, sockopt::RcvBuf)?.min(getsockopt(udp, sockopt::SndBuf)?) / 2)
}

/// `Label` is whatever the caller wants to know of a datagram once it is sent.
pub(crate) struct DatagramSocket<Label> {
    /// Watched for reading alone: every send would otherwise wake us, to say that there is room again.
    udp: AsyncFd<UdpSocket>,
    outbox: Vec<u8>,
    queued: Vec<Queued<Label>>,
    outbox_headers: MultiHeaders<SockaddrStorage>,
    sends_trains: bool,
}

/// One batch of what has arrived.
pub(crate) struct Inbox {
    /// Room for a batch of trains. Most of it is never touched, and so takes no memory.
    buffers: Vec<u8>,
    headers: MultiHeaders<SockaddrStorage>,
    /// The sender and the length of the train in each buffer.
    arrived: Vec<(Option<SocketAddr>, usize)>,
}

impl Inbox {
    pub fn new() -> Self {
        let headers = MultiHeaders::preallocate(BATCH, None);
        Self {
            buffers: vec![0; BATCH * MAX_TRAIN_BYTES],
            headers,
            arrived: Vec::new(),
        }
    }

    /// Takes each train, with its sender.
    pub fn trains(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        let trains = self
            .arrived
            .drain(..)
            .zip(self.buffers.chunks_mut(MAX_TRAIN_BYTES));
        trains.filter_map(|((from, length), buffer)| Some((from?, &mut buffer[..length])))
    }
}

struct Queued<Label> {
    to: SocketAddr,
    span: Range<usize>,
    label: Label,
}

impl<Label: Copy> DatagramSocket<Label> {
    pub fn new(udp: UdpSocket) -> io::Result<Self> {
        let sends_trains =
            setsockopt(&udp, sockopt::UdpGsoSegment, &(MAX_PACKET_BYTES as i32)).is_ok();
        // Without this the kernel uncouples trains for us, which is only slower.
        _ = setsockopt(&udp, sockopt::UdpGroSegment, &true);
        // SAFETY: a `UdpSocket` owns its descriptor, and we never swap it for another.
        #[allow(unsafe_code)]
        let udp = unsafe { AsyncFd::register_with_interest(udp, Interest::READABLE)? };
        Ok(Self {
            udp,
            outbox: Vec::new(),
            queued: Vec::new(),
            outbox_headers: MultiHeaders::preallocate(BATCH, None),
            sends_trains,
        })
    }

    pub fn sends_trains(&self) -> bool {
        self.sends_trains
    }

    /// Takes one batch of the datagrams and trains that have arrived.
    pub fn poll_receive(&mut self, cx: &mut Context, inbox: &mut Inbox) -> Poll<()> {
        let Ok(mut readiness) = ready!(self.udp.poll_read_ready(cx)) else {
            return Poll::Pending;
        };
        let mut buffers = inbox.buffers.chunks_mut(MAX_TRAIN_BYTES);
        let mut slices: [_; BATCH] =
            array::from_fn(|_| [IoSliceMut::new(buffers.next().unwrap_or_default())]);
        let (fd, flags) = (self.udp.as_raw_fd(), MsgFlags::empty());
        for train in recvmmsg(fd, &mut inbox.headers, &mut slices, flags, None)
            .into_iter()
            .flatten()
        {
            inbox
                .arrived
                .push((train.address.as_ref().and_then(to_std), train.bytes));
        }
        if inbox.arrived.len() < BATCH {
            readiness.clear_ready();
        }
        Poll::Ready(())
    }

    /// Empties the kernel's queue, without copying from it, unless it is refilled as fast.
    pub fn discard(&mut self, mut each: impl FnMut()) {
        const MOST: usize = 1 << 16;
        (0..MOST)
            .take_while(|_| self.udp.get_ref().recv(&mut []).is_ok())
            .for_each(|_| each());
    }

    /// Queues the datagram that `write` appends.
    pub fn queue(&mut self, to: SocketAddr, label: Label, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.outbox.len();
        write(&mut self.outbox);
        self.queued.push(Queued {
            to,
            span: start..self.outbox.len(),
            label,
        });
    }

    /// Sends what is queued, and reports each datagram's length on the wire, or why it was not sent.
    pub fn flush(&mut self, mut report: impl FnMut(Label, Result<usize, Errno>)) {
        if self.queued.is_empty() {
            return;
        }
        // A short one would end its train.
        self.queued
            .sort_by_key(|queued| (queued.to, queued.span.len() < MAX_PACKET_BYTES));
        if self.send_trains(&mut report) == Offload::Lacking
            && setsockopt(self.udp.get_ref(), sockopt::UdpGsoSegment, &0).is_ok()
        {
            tracing::info!("the network cannot segment datagrams, so they will be sent one by one");
            self.sends_trains = false;
        }
        self.outbox.clear();
        self.queued.clear();
    }

    /// Sends one datagram with no offload.
    fn send_alone(&self, Queued { to, span, .. }: &Queued<Label>) -> Result<usize, Errno> {
        sendmsg(
            self.udp.as_raw_fd(),
            &[IoSlice::new(&self.outbox[span.clone()])],
            &[ControlMessage::UdpGsoSegments(&0)],
            MsgFlags::empty(),
            Some(&SockaddrStorage::from(*to)),
        )
    }

    /// A train that is refused goes one datagram at a time.
    fn send_trains(&mut self, report: &mut impl FnMut(Label, Result<usize, Errno>)) -> Offload {
        let can_couple = |front: &Queued<_>, back: &Queued<_>| {
            self.sends_trains && front.to == back.to && front.span.len() == MAX_PACKET_BYTES
        };
        let runs = self.queued.chunk_by(can_couple);
        let trains: Vec<_> = runs
            .flat_map(|run| run.chunks(MAX_TRAIN_BYTES / MAX_PACKET_BYTES))
            .collect();
        let addrs: Vec<_> = trains
            .iter()
            .map(|train| Some(train[0].to.into()))
            .collect();
        let slices = self
            .queued
            .iter()
            .map(|queued| IoSlice::new(&self.outbox[queued.span.clone()]));
        let slices: Vec<_> = slices.collect();
        let mut rest = &slices[..];
        let slices: Vec<_> = trains
            .iter()
            .filter_map(|train| rest.split_off(..train.len()))
            .collect();

        let (fd, mut done, mut offload) = (self.udp.as_raw_fd(), 0, Offload::Possible);
        while done < trains.len() {
            let (headers, flags) = (&mut self.outbox_headers, MsgFlags::empty());
            let sent = sendmmsg(fd, headers, &slices[done..], &addrs[done..], [], flags)
                .map(Iterator::count);
            // A firewall or a missing route refuses one train. Those behind it may still go.
            let count = sent.unwrap_or(0).max(1);
            for queued in trains[done..done + count].iter().copied().flatten() {
                let outcome = match sent {
                    // A driver with no offload says so. It may refuse even small datagrams.
                    Err(Errno::EIO) if self.sends_trains => self
                        .send_alone(queued)
                        .inspect(|_| offload = Offload::Lacking),
                    // A route with a small MTU says one of these, which tells nothing of other routes.
                    Err(Errno::EMSGSIZE | Errno::EINVAL) if self.sends_trains => {
                        self.send_alone(queued)
                    }
                    sent => sent.map(|_| queued.span.len()),
                };
                report(queued.label, outcome);
            }
            done += count;
        }
        offload
    }
}

/// What a flush has shown of the network's driver.
#[derive(PartialEq)]
enum Offload {
    Possible,
    Lacking,
}

fn to_std(addr: &SockaddrStorage) -> Option<SocketAddr> {
    addr.as_sockaddr_in()
        .map(|&v4| v4.into())
        .or_else(|| addr.as_sockaddr_in6().map(|&v6| v6.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues three full datagrams for each address, and gives how many were sent.
    fn send(socket: &mut DatagramSocket<()>, addresses: &[SocketAddr]) -> usize {
        for to in addresses.iter().flat_map(|to| [*to; 3]) {
            socket.queue(to, (), |out| out.extend([7; MAX_PACKET_BYTES]));
        }
        let mut sent = 0;
        socket.flush(|(), outcome| sent += usize::from(outcome.is_ok()));
        sent
    }

    #[test]
    fn the_room_that_was_granted_is_that_of_the_smaller_buffer() {
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        setsockopt(&udp, sockopt::RcvBuf, &40_000).unwrap();
        setsockopt(&udp, sockopt::SndBuf, &30_000).unwrap();
        assert_eq!(smaller_buffer(&udp).unwrap(), 30_000);
    }

    #[tokio::test]
    async fn a_kernel_that_refuses_trains_loses_no_datagram_and_a_bad_address_ends_no_offload() {
        let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let (mut socket, receiver) = (DatagramSocket::new(bind()).unwrap(), bind());
        let (good, bad) = (
            receiver.local_addr().unwrap(),
            "127.0.0.1:0".parse().unwrap(),
        );
        let has_offload = socket.sends_trains;
        assert_eq!(send(&mut socket, &[bad, good]), 3);
        assert_eq!(socket.sends_trains, has_offload);

        // Too many segments are refused with EINVAL, as older kernels refuse segments that are too large.
        _ = setsockopt(socket.udp.get_ref(), sockopt::UdpGsoSegment, &4);
        assert_eq!(send(&mut socket, &[good]), 3);
        assert_eq!(
            socket.sends_trains, has_offload,
            "other routes may take trains"
        );
        for _ in 0..6 {
            assert_eq!(receiver.recv(&mut [0; 2000]).unwrap(), MAX_PACKET_BYTES);
        }
    }
}
