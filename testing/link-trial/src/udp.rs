//! The batched UDP socket that both candidates use, so that the kernel costs them the same for a packet.

use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg, setsockopt, sockopt};

const BATCH: usize = 32;

pub struct Udp {
    socket: UdpSocket,
    inbox: Vec<[u8; 1500]>,
    receiving: MultiHeaders<SockaddrStorage>,
    sending: MultiHeaders<SockaddrStorage>,
    outbox: Vec<(SocketAddr, Vec<u8>)>,
    /// Sent and received.
    pub packets: u64,
}

impl Udp {
    pub fn bind(addr: SocketAddr) -> Self {
        let socket = UdpSocket::bind(addr).unwrap();
        socket.set_nonblocking(true).unwrap();
        setsockopt(&socket, sockopt::RcvBuf, &(4 << 20)).unwrap();
        setsockopt(&socket, sockopt::SndBuf, &(4 << 20)).unwrap();
        let [receiving, sending] = [(); 2].map(|()| MultiHeaders::preallocate(BATCH, None));
        Self { socket, inbox: vec![[0; 1500]; BATCH], receiving, sending, outbox: Vec::new(), packets: 0 }
    }

    pub fn queue(&mut self, to: SocketAddr, packet: &[u8]) {
        self.outbox.push((to, packet.to_vec()));
    }

    pub fn flush(&mut self) {
        for batch in self.outbox.chunks(BATCH) {
            let slices: Vec<_> = batch.iter().map(|(_, packet)| [IoSlice::new(packet)]).collect();
            let addrs: Vec<_> = batch.iter().map(|(to, _)| Some(SockaddrStorage::from(*to))).collect();
            _ = sendmmsg(self.socket.as_raw_fd(), &mut self.sending, &slices, &addrs, [], MsgFlags::empty());
            self.packets += batch.len() as u64;
        }
        self.outbox.clear();
    }

    pub fn receive(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let mut all = Vec::new();
        loop {
            let mut slices: Vec<_> = self.inbox.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
            let before = all.len();
            let fd = self.socket.as_raw_fd();
            for packet in
                recvmmsg(fd, &mut self.receiving, &mut slices, MsgFlags::empty(), None).into_iter().flatten()
            {
                let from = SocketAddr::from(*packet.address.unwrap().as_sockaddr_in().unwrap());
                all.push((from, packet.iovs().next().unwrap_or_default().to_vec()));
            }
            if all.len() - before < BATCH {
                self.packets += all.len() as u64;
                return all;
            }
        }
    }
}
