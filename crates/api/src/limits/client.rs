//! One connection, as the limits see it.

use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cartwheel_protocol::Time;
use cartwheel_runtime::{Reservation, clock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::arrivals::Arrivals;
use super::idle::{IdleTimer, looks_in};
use super::queue::Waits;
use super::{Credential, Limits, Pool, TooManyConnections};
use crate::auth::{Proof, Role};
use crate::presence::Presence;
use crate::tls_records::TlsRecords;

/// A stranger may send this much and stay light: enough for a TLS handshake and an ordinary request's head.
const LIGHT_STRANGER_BYTES: usize = 8 << 10;
/// A connection whose socket never makes it wait ends its turn after so many reads and writes.
const CALLS_IN_A_TURN: u32 = 8;

/// A proxy is taken to pass replies on at no less than a byte in this time, which is 2 Mbit/s, and to hold no more than it can in the longest.
const MICROS_FOR_A_BYTE: u64 = 4;
const LONGEST_DELIVERY_MICROS: u64 = 10_000_000;

/// What a connection's task shares with its permits and with the table of connections.
pub struct Client {
    pub limits: Arc<Limits>,
    pub timer: IdleTimer,
    pub presence: Presence,
    pub id: u64,
    pub opened: Time,
    /// When it was last read, when those bytes had come, and when it was last given a reply. In microseconds of [`Time`].
    pub last_read: AtomicU64,
    pub arrived: AtomicU64,
    pub last_reply: AtomicU64,
    pub commands: AtomicU64,
    /// How many writes it has [asked](Self::call) of the node.
    pub writes_begun: AtomicU64,
    /// How many of its commands are between two of their keys' writes. Those go on, however the connection ends.
    pub between_keys: AtomicUsize,
    /// From `CLIENT SETNAME`.
    pub name: Mutex<Vec<u8>>,
    address: OnceLock<SocketAddr>,
    pub(super) looks_as_stranger: AtomicU32,
    /// What it has drawn from each pool.
    pub(super) held: [AtomicUsize; Pool::ALL.len()],
    /// When it first waited for each, as the number of its ticket.
    pub(super) first_tickets: [OnceLock<u64>; Pool::ALL.len()],
    pub(super) waits: Waits<Reservation>,
    credential: AtomicU64,
    buffered: AtomicUsize,
    bytes_moved: AtomicU64,
    /// When all that it has been sent would have passed a slow proxy.
    delivered: AtomicU64,
}

impl Client {
    pub(super) fn new(limits: Arc<Limits>, id: u64) -> Self {
        let opened = clock::now();
        Self {
            opened,
            last_read: opened.as_micros().into(),
            arrived: opened.as_micros().into(),
            last_reply: 0.into(),
            commands: 0.into(),
            writes_begun: 0.into(),
            between_keys: 0.into(),
            name: Mutex::default(),
            address: OnceLock::new(),
            limits,
            timer: IdleTimer::default(),
            presence: Presence::default(),
            id,
            looks_as_stranger: 0.into(),
            held: Default::default(),
            first_tickets: Default::default(),
            waits: Waits::default(),
            credential: Credential::STRANGERS.0.into(),
            buffered: 0.into(),
            bytes_moved: 0.into(),
            delivered: 0.into(),
        }
    }

    pub fn source(&self) -> Option<IpAddr> {
        self.address.get().map(SocketAddr::ip)
    }

    pub fn address(&self) -> String {
        self.address
            .get()
            .map_or_else(String::new, ToString::to_string)
    }

    /// As one printable word.
    pub fn name(&self) -> String {
        self.name
            .lock()
            .unwrap()
            .escape_ascii()
            .to_string()
            .replace(' ', "\\x20")
    }

    pub fn credential(&self) -> Credential {
        Credential(self.credential.load(Relaxed))
    }

    pub(super) fn set_credential(&self, credential: Credential) {
        self.credential.store(credential.0, Relaxed);
        self.looks_as_stranger.store(0, Relaxed);
    }

    /// Whether it has yet to show a token that works.
    pub fn is_stranger(&self) -> bool {
        self.credential() == Credential::STRANGERS
    }

    /// Whether this is a stranger that has used half of its time.
    pub fn is_stranger_near_deadline(&self) -> bool {
        self.is_stranger()
            && 2 * self.looks_as_stranger.load(Relaxed) >= looks_in(self.limits.timeout)
    }

    /// The client has shown a token that has this role, so its connection now uses that token's share.
    pub fn authenticate(&self, proof: Option<Proof>, role: Role) -> Result<(), TooManyConnections> {
        let Some(proof) = proof.filter(|_| self.credential() != Credential::ANYONE) else {
            return Ok(());
        };
        let credential = Credential::of_token(proof, role);
        if credential == self.credential() {
            Ok(())
        } else {
            self.limits.authenticate(self, proof, credential)
        }
    }

    /// Says what the connection holds beside its permits. That counts against the budget, but is never waited for.
    pub fn count_buffers(&self, bytes: usize) {
        self.buffered.store(bytes, Relaxed);
    }

    pub(super) fn buffered(&self) -> usize {
        self.buffered.load(Relaxed)
    }

    pub(super) fn held(&self, pool: Pool) -> usize {
        self.held[pool as usize].load(Relaxed)
    }

    fn note_sent(&self, bytes: usize) {
        let now = clock::now().as_micros();
        let then = self.delivered.load(Relaxed).max(now) + MICROS_FOR_A_BYTE * bytes as u64;
        (self.delivered).store(then.min(now + LONGEST_DELIVERY_MICROS), Relaxed);
    }

    /// For how long a proxy may yet be passing its replies on.
    pub fn time_to_deliver(&self) -> Duration {
        let now = clock::now().as_micros();
        Duration::from_micros(self.delivered.load(Relaxed).saturating_sub(now))
    }

    /// Read and written, so with TLS as encrypted.
    pub(super) fn bytes_moved(&self) -> u64 {
        self.bytes_moved.load(Relaxed)
    }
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

/// A socket that counts its bytes and its calls. It lies beneath TLS, so a stranger's handshake counts too.
pub struct Metered {
    socket: TcpStream,
    client: Arc<Client>,
    read_as_stranger: usize,
    arrivals: Arrivals,
    /// Since it last had to wait.
    calls: u32,
    pub tls_records: Option<TlsRecords>,
}

impl Metered {
    pub fn new(socket: TcpStream, client: Arc<Client>) -> Self {
        client.presence.attach(&socket);
        _ = socket.peer_addr().map(|it| client.address.set(it));
        Self {
            socket,
            client,
            read_as_stranger: 0,
            arrivals: Arrivals::default(),
            calls: 0,
            tls_records: None,
        }
    }

    /// `may_have_more` says that the read has filled its buffer.
    fn note_read(&mut self, bytes: &[u8], may_have_more: bool) {
        let (now, socket) = (clock::now(), &self.socket);
        let unread = may_have_more.then(|| rustix::io::ioctl_fionread(socket).ok());
        let arrived = self
            .arrivals
            .note(now, bytes.len(), unread.flatten().unwrap_or(0));
        self.client.last_read.store(now.as_micros(), Relaxed);
        self.client.arrived.store(arrived.as_micros(), Relaxed);
        if let Some(records) = &mut self.tls_records {
            records.follow(bytes);
        }
        if self.client.is_stranger() {
            self.read_as_stranger += bytes.len();
            if self.read_as_stranger > LIGHT_STRANGER_BYTES {
                self.client.limits.note_heavy_stranger(self.client.id);
            }
        }
    }

    fn send(
        &mut self,
        cx: &mut Context,
        call: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let length = ready!(self.transfer(cx, call))?;
        self.client.note_sent(length);
        Poll::Ready(Ok(length))
    }

    /// Makes a call that gives the number of bytes that it moved.
    fn transfer(
        &mut self,
        cx: &mut Context,
        call: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let calls = std::mem::take(&mut self.calls);
        if calls == CALLS_IN_A_TURN {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let length = ready!(call(Pin::new(&mut self.socket), cx))?;
        self.calls = calls + 1;
        self.client.bytes_moved.fetch_add(length as u64, Relaxed);
        Poll::Ready(Ok(length))
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.client.presence.detach();
    }
}

/// It never waits, and asks the kernel whatever the runtime last heard.
impl io::Read for Metered {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = rustix::io::retry_on_intr(|| rustix::io::read(&self.socket, &mut *into))?;
        self.client.bytes_moved.fetch_add(length as u64, Relaxed);
        self.note_read(&into[..length], length == into.len());
        Ok(length)
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let length = ready!(self.transfer(cx, |socket, cx| {
            socket
                .poll_read(cx, into)
                .map_ok(|()| into.filled().len() - before)
        }))?;
        self.note_read(
            &into.filled()[before..before + length],
            into.remaining() == 0,
        );
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.send(cx, |socket, cx| socket.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.send(cx, |socket, cx| socket.poll_write_vectored(cx, parts))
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
