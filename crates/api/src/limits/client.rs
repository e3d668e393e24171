//! One connection, as the limits see it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::fair_queue::Source;
use super::idle::{IdleTimer, Look};
use super::{Limits, Pool, TooManyConnections};
use crate::auth::Proof;

/// What a connection's task shares with its permits and with the table of connections. Requests take no lock.
pub struct Client {
    pub limits: Arc<Limits>,
    pub timer: IdleTimer,
    pub(super) id: u64,
    /// It has yet to show a token that works.
    pub(super) is_stranger: AtomicBool,
    /// What it has drawn from each pool.
    pub(super) held: [AtomicUsize; Pool::ALL.len()],
    /// When it first waited for each, as the number of its ticket.
    pub(super) first_tickets: [OnceLock<u64>; Pool::ALL.len()],
    address: IpAddr,
    source: AtomicU64,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
}

impl Client {
    pub(super) fn new(limits: Arc<Limits>, id: u64, address: IpAddr, is_stranger: bool) -> Self {
        Self {
            limits,
            timer: IdleTimer::default(),
            id,
            is_stranger: is_stranger.into(),
            held: Default::default(),
            first_tickets: Default::default(),
            address,
            source: source_of(address, None).into(),
            bytes_read: 0.into(),
            bytes_written: 0.into(),
        }
    }

    pub fn is_stranger(&self) -> bool {
        self.is_stranger.load(Relaxed)
    }

    /// Whether this is a stranger that has used half of its time.
    pub fn is_stranger_near_deadline(&self) -> bool {
        self.is_stranger() && self.limits.is_near_deadline(self.id)
    }

    /// The client has shown a token that works, so its connection no longer counts as a stranger's.
    pub fn authenticate(&self, proof: Option<Proof>) -> Result<(), TooManyConnections> {
        if !self.is_stranger() {
            return Ok(());
        }
        self.source.store(source_of(self.address, proof), Relaxed);
        self.limits.authenticate(self.id, proof)
    }

    pub(super) fn source(&self) -> Source {
        Source(self.source.load(Relaxed))
    }

    /// From the socket, so with TLS before decryption.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read.load(Relaxed)
    }

    pub fn bytes_written(&self) -> u64 {
        self.bytes_written.load(Relaxed)
    }

    pub(super) fn held(&self, pool: Pool) -> usize {
        self.held[pool as usize].load(Relaxed)
    }

    pub(super) fn look(&self, shortages: &[Pool]) -> Look {
        Look {
            bytes_moved: self.bytes_read() + self.bytes_written(),
            wanted_bytes: shortages.iter().map(|pool| self.held(*pool)).sum(),
        }
    }
}

fn source_of(address: IpAddr, proof: Option<Proof>) -> u64 {
    let mut hasher = DefaultHasher::new();
    (address, proof).hash(&mut hasher);
    hasher.finish()
}

/// A connection's place in the table, which is given up when dropped.
pub struct Slot {
    pub client: Arc<Client>,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.client.limits.forget(self.client.id);
    }
}

/// A socket that counts its bytes. It lies beneath TLS, so a stranger's handshake counts too.
pub struct Metered {
    pub socket: TcpStream,
    pub client: Arc<Client>,
}

impl Metered {
    fn count_written(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        written.map_ok(|length| {
            self.client.bytes_written.fetch_add(length as u64, Relaxed);
            length
        })
    }
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, into))?;
        let length = into.filled().len() - before;
        self.client.bytes_read.fetch_add(length as u64, Relaxed);
        if self.client.is_stranger() {
            self.client.limits.charge_stranger(self.client.id, length);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(cx, bytes);
        self.count_written(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, parts);
        self.count_written(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
