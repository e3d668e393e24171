//! Streams: reliable, ordered queues of messages, one for each class of traffic, that share a TCP connection.
//!
//! ```text
//! connection = preamble record*      the dialler sends the preamble, and then both ends send records
//! preamble   = session:u64 connection:u8 tag salt
//! record     = length:u32 sealed(bytes frame_length:u32) tag salt
//! ```
//!
//! A frame is a parcel of one class's messages. The classes take turns. A small frame is one record, and has a
//! `frame_length` of zero. A large frame is cut into records, so that other classes' small frames can pass it. Only
//! one large frame is under way on a connection, so a reader never waits for memory while it holds some.
//!
//! An empty record is no frame. Each end begins with one, which shows the other that the connection works, and sends
//! one whenever it has been quiet for a while, for as long as it has a use for the connection. That ends when neither has.
//!
//! Some paths drop large packets and tell nobody, and TCP then sends the same packet until it times out. On the
//! connections that follow, that end sends only [small packets](NARROW_SEGMENT_BYTES).

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nix::libc::{MSG_EOR, MSG_NOSIGNAL};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::tcp::WriteHalf;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::control::{Control, Gauge, Share};
use crate::giant::{FrameMemory, unless_giant};
use crate::keys::{Channel, ConnectionId, SEAL_BYTES, SessionKeys};
use crate::packet::SessionId;
use crate::parcel::{CLASSES, Traffic};

pub(crate) const LENGTH_BYTES: usize = 4;
/// What a record adds to its bytes.
pub(crate) const RECORD_OVERHEAD_BYTES: usize = 2 * LENGTH_BYTES + SEAL_BYTES;
/// A frame takes no further message once it is this large.
pub(crate) const FULL_FRAME_BYTES: usize = 32 << 10;
const LARGEST_SMALL_FRAME_BYTES: usize = 128 << 10;
const PIECE_BYTES: usize = 32 << 10;
/// A large frame whose connection yields no byte for this long gives its memory back. One that is only slow does not.
const LONGEST_STALL: Duration = Duration::from_secs(60);
/// The kernel takes no more than this ahead of what it can send, so that the classes' turns mean something.
const UNSENT_BYTES: u32 = 64 << 10;
/// With the headers of IPv6 and TCP, this fits the 576 bytes that a path must carry for a handshake.
const NARROW_SEGMENT_BYTES: usize = 500;

/// What the tasks of the connections tell the node's loop.
pub(crate) enum Arrival {
    Connection {
        socket: TcpStream,
        from: SocketAddr,
        preamble: Preamble,
    },
    /// The frame is empty for a record that is only part of one.
    Record {
        session: SessionId,
        id: ConnectionId,
        frame: Frame,
    },
    Closed {
        session: SessionId,
        id: ConnectionId,
        error: io::Error,
        was_connected: bool,
    },
}

/// A parcel that came by stream.
#[derive(Default)]
pub(crate) struct Frame {
    pub parcel: Vec<u8>,
    _memory: Option<OwnedSemaphorePermit>,
}

/// Proves that a connection belongs to a session. Its tag is that of the channel's record 0, which is empty.
pub(crate) struct Preamble(pub [u8; 9 + SEAL_BYTES]);

impl Preamble {
    fn encode(session: SessionId, id: ConnectionId, keys: &SessionKeys) -> Vec<u8> {
        let mut out = [&session.0[..], &[id.code()]].concat();
        keys.seal(Channel::Connection(id), 0, &mut out, 9);
        out
    }

    pub fn session(&self) -> SessionId {
        SessionId(
            *self
                .0
                .first_chunk()
                .expect("a preamble begins with its session"),
        )
    }

    /// The connection's id, if the preamble is genuine.
    pub fn verify(&self, keys: &SessionKeys) -> Option<ConnectionId> {
        let id = ConnectionId::from_code(self.0[8])?;
        keys.open(Channel::Connection(id), 0, &mut self.0[9..].to_vec())
            .map(|_| id)
    }
}

/// What all of a node's connections share.
#[derive(Clone)]
pub(crate) struct Surroundings {
    /// The address that connections are dialled from.
    pub ip: IpAddr,
    pub control: Control,
    pub arrivals: mpsc::Sender<Arrival>,
    pub memory: FrameMemory,
}

/// The node's end of one TCP connection, which a task runs. Dropping it closes the connection at once.
pub(crate) struct Connection {
    pub id: ConnectionId,
    outbox: Arc<Outbox>,
    task: AbortHandle,
    /// Until the peer has dialled a connection that is its to dial.
    pub awaited: Option<oneshot::Sender<TcpStream>>,
}

struct Outbox {
    queues: Mutex<Queues>,
    is_filled: Notify,
    /// Whether a record has come from the peer. To have connected shows less, since a proxy may accept for it.
    has_heard: AtomicBool,
    terms: Terms,
    activity: Mutex<Activity>,
}

#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// For its dial.
    pub patience: Duration,
    /// Whether to send only small packets.
    pub is_narrow: bool,
    pub lifetime: Lifetime,
}

/// How long a connection stays open while it carries nothing.
#[derive(Clone, Copy)]
pub(crate) struct Lifetime {
    /// An end has a use for it until this long after its last frame, in either direction.
    in_use_for: Duration,
    /// Meanwhile it sends an empty record this often, so that neither the peer nor a firewall forgets the connection.
    longest_quiet: Duration,
    /// It then closes the connection, once the peer has sent nothing for this long.
    close_after: Duration,
}

impl Lifetime {
    pub const KEPT: Self = Self::in_seconds(u64::MAX, 20, 25);
    /// For the few peers that share data, whose link may be thin.
    pub const LONG: Self = Self::in_seconds(60, 20, 25);
    /// Any member may send a long message once. That is to cost no keepalive.
    pub const BRIEF: Self = Self::in_seconds(4, 5, 8);

    const fn in_seconds(in_use_for: u64, longest_quiet: u64, close_after: u64) -> Self {
        Self {
            in_use_for: Duration::from_secs(in_use_for),
            longest_quiet: Duration::from_secs(longest_quiet),
            close_after: Duration::from_secs(close_after),
        }
    }
}

struct Activity {
    last_frame: Instant,
    last_heard: Instant,
    /// Part of a record has come. On a thin link the rest may take long.
    is_reading: bool,
}

impl Activity {
    fn note_record(&mut self, is_empty: bool) {
        (self.last_heard, self.is_reading) = (Instant::now(), false);
        if !is_empty {
            self.last_frame = self.last_heard;
        }
    }
}

#[derive(Default)]
pub(crate) struct Queues {
    by_class: [Queue; CLASSES.len()],
    /// The class whose turn is next.
    turn: usize,
    /// The class whose first frame is large and under way, and how much of it has gone.
    large: Option<(usize, usize)>,
    /// How long sent bytes may go unacknowledged.
    patience: Duration,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Queued>,
    bytes: usize,
}

struct Queued {
    parcel: Vec<u8>,
    _share: Share,
}

impl Connection {
    /// Dials `peer`, or with `None` waits for the peer's connection to be passed through [`Self::awaited`].
    pub fn start(
        surroundings: &Surroundings,
        records: Records,
        peer: Option<SocketAddr>,
        terms: Terms,
    ) -> Self {
        let (id, patience) = (records.id, terms.patience);
        let outbox = Arc::new(Outbox::new(terms));
        let (awaited, accepted) = oneshot::channel();
        let (surroundings, its_outbox) = (surroundings.clone(), outbox.clone());
        let task = tokio::spawn(async move {
            let connect = async {
                match peer {
                    Some(peer) => dial(surroundings.ip, peer, &records).await,
                    None => accepted.await.map_err(io::Error::other),
                }
            };
            let socket = timeout(patience, connect)
                .await
                .unwrap_or_else(|late| Err(late.into()));
            let (was_connected, session) = (socket.is_ok(), records.session);
            let Err(error) =
                async { serve(socket?, records, &its_outbox, &surroundings).await }.await;
            _ = surroundings
                .arrivals
                .send(Arrival::Closed {
                    session,
                    id,
                    error,
                    was_connected,
                })
                .await;
        });
        Self {
            id,
            outbox,
            task: task.abort_handle(),
            awaited: peer.is_none().then_some(awaited),
        }
    }

    pub fn has_worked(&self) -> bool {
        self.outbox.has_heard.load(Relaxed)
    }

    /// If not, nothing is lost with it.
    pub fn is_in_use(&self) -> bool {
        self.outbox.is_in_use()
    }

    pub fn queues(&self) -> MutexGuard<'_, Queues> {
        self.outbox.queues()
    }

    pub fn push(&self, traffic: Traffic, parcel: Vec<u8>, patience: Duration, control: &Control) {
        let mut queues = self.queues();
        queues.patience = patience;
        queues.push(traffic, parcel, control);
        self.outbox.activity().last_frame = Instant::now();
        self.outbox.is_filled.notify_one();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
        *self.queues() = Queues::default();
    }
}

impl Outbox {
    fn new(terms: Terms) -> Self {
        let (now, patience) = (Instant::now(), terms.patience);
        Self {
            queues: Mutex::new(Queues {
                patience,
                ..Queues::default()
            }),
            is_filled: Notify::new(),
            has_heard: AtomicBool::new(false),
            terms,
            activity: Mutex::new(Activity {
                last_frame: now,
                last_heard: now,
                is_reading: false,
            }),
        }
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues
            .lock()
            .expect("nothing panics while it holds the queues")
    }

    fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity
            .lock()
            .expect("nothing panics while it holds that")
    }

    fn is_in_use(&self) -> bool {
        let has_frames = self.queues().by_class.iter().any(|it| it.bytes > 0);
        let activity = self.activity();
        has_frames
            || activity.is_reading
            || activity.last_frame.elapsed() < self.terms.lifetime.in_use_for
    }

    /// Waits for something to write. Says whether that is an empty record, and fails if neither end has a use for the connection.
    async fn rest(&self) -> io::Result<bool> {
        let mut until = Instant::now() + self.terms.lifetime.longest_quiet;
        while timeout_at(until, self.is_filled.notified()).await.is_err() {
            if self.is_in_use() {
                return Ok(true);
            }
            until = self.activity().last_heard + self.terms.lifetime.close_after;
            if until <= Instant::now() {
                return Err(io::Error::other("it is unused"));
            }
        }
        Ok(false)
    }
}

impl Queues {
    pub fn push(&mut self, traffic: Traffic, parcel: Vec<u8>, control: &Control) {
        let queue = &mut self.by_class[traffic as usize];
        queue.bytes += parcel.capacity();
        let _share = control.share_of_queues(parcel.capacity());
        queue.frames.push_back(Queued { parcel, _share });
    }

    /// Not counting giants.
    pub fn bytes(&self) -> usize {
        let frames = self.by_class.iter().flat_map(|queue| &queue.frames);
        frames.map(|it| unless_giant(it.parcel.capacity())).sum()
    }

    /// The bytes of a class that wait behind its first frame, which may be of any size.
    pub fn backlog(&self, traffic: Traffic) -> usize {
        let queue = &self.by_class[traffic as usize];
        queue.bytes
            - queue
                .frames
                .front()
                .map_or(0, |first| first.parcel.capacity())
    }

    /// Appends the next record to `out`, if there is anything to send.
    pub fn write_record(&mut self, records: &mut Records, out: &mut Vec<u8>) -> bool {
        for class in (self.turn..CLASSES.len()).chain(0..self.turn) {
            let queue = &mut self.by_class[class];
            let Some(Queued { parcel, .. }) = queue.frames.front() else {
                continue;
            };
            if parcel.len() <= LARGEST_SMALL_FRAME_BYTES {
                records.seal(parcel, 0, out);
            } else {
                let (large_class, sent) = self.large.get_or_insert((class, 0));
                if *large_class != class {
                    continue;
                }
                let end = parcel.len().min(*sent + PIECE_BYTES);
                records.seal(
                    &parcel[std::mem::replace(sent, end)..end],
                    parcel.len(),
                    out,
                );
                self.large.take_if(|_| end == parcel.len());
            }
            if self
                .large
                .is_none_or(|(large_class, _)| large_class != class)
            {
                queue.bytes -= parcel.capacity();
                queue.frames.pop_front();
            }
            self.turn = (class + 1) % CLASSES.len();
            return true;
        }
        false
    }
}

/// Seals or opens the records of one direction of a connection, in order.
#[derive(Clone)]
pub(crate) struct Records {
    session: SessionId,
    keys: Arc<SessionKeys>,
    id: ConnectionId,
    /// Of the last record.
    number: u64,
}

impl Records {
    pub fn new(session: SessionId, keys: Arc<SessionKeys>, id: ConnectionId) -> Self {
        Self {
            session,
            keys,
            id,
            number: 0,
        }
    }

    fn seal(&mut self, bytes: &[u8], frame_length: usize, out: &mut Vec<u8>) {
        self.number += 1;
        out.reserve(RECORD_OVERHEAD_BYTES + bytes.len());
        out.extend(((bytes.len() + LENGTH_BYTES + SEAL_BYTES) as u32).to_le_bytes());
        let from = out.len();
        out.extend_from_slice(bytes);
        out.extend((frame_length as u32).to_le_bytes());
        self.keys
            .seal(Channel::Connection(self.id), self.number, out, from);
    }

    /// Returns the record's bytes and its `frame_length`.
    async fn read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        longest_stall: Option<Duration>,
    ) -> io::Result<(Vec<u8>, usize)> {
        let mut length = [0; LENGTH_BYTES];
        fill(socket, &mut length, longest_stall).await?;
        let length = u32::from_le_bytes(length) as usize;
        if length > LARGEST_SMALL_FRAME_BYTES + RECORD_OVERHEAD_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut record = vec![0; length];
        fill(socket, &mut record, longest_stall).await?;
        self.number += 1;
        let plain = self
            .keys
            .open(Channel::Connection(self.id), self.number, &mut record);
        let (bytes, frame_length) = plain
            .and_then(<[u8]>::split_last_chunk)
            .ok_or(ErrorKind::InvalidData)?;
        let (length, frame_length) = (bytes.len(), u32::from_le_bytes(*frame_length) as usize);
        record.truncate(length);
        Ok((record, frame_length))
    }
}

/// Fills `buffer` from the socket. That may take any time, but no single read may wait longer than `longest_stall`.
async fn fill(
    socket: &mut (impl AsyncRead + Unpin),
    mut buffer: &mut [u8],
    longest_stall: Option<Duration>,
) -> io::Result<()> {
    while !buffer.is_empty() {
        let read = socket.read_buf(&mut buffer);
        let bytes = match longest_stall {
            Some(limit) => timeout(limit, read).await??,
            None => read.await?,
        };
        if bytes == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// Puts frames together from a connection's records.
pub(crate) struct Reader {
    records: Records,
    memory: FrameMemory,
    /// The large frame that is under way, and its full length.
    large: Option<(Frame, usize)>,
}

impl Reader {
    pub fn new(records: Records, memory: FrameMemory) -> Self {
        Self {
            records,
            memory,
            large: None,
        }
    }

    /// Reads one record. The frame is empty unless that record completes one.
    pub async fn next(&mut self, socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
        let longest_stall = self.large.is_some().then_some(LONGEST_STALL);
        let (bytes, frame_length) = self.records.read(socket, longest_stall).await?;
        if frame_length == 0 {
            return Ok(Frame {
                parcel: bytes,
                _memory: None,
            });
        }
        let (mut frame, length) = match self.large.take() {
            Some(under_way) => under_way,
            None => {
                let (_memory, mut parcel) = (self.memory.reserve(frame_length).await, Vec::new());
                parcel.try_reserve_exact(frame_length).inspect_err(|_| {
                    tracing::error!(
                        bytes = frame_length,
                        "there is no memory for a peer's message"
                    );
                })?;
                (Frame { parcel, _memory }, frame_length)
            }
        };
        frame.parcel.extend(bytes);
        if frame.parcel.len() >= length {
            return Ok(frame);
        }
        self.large = Some((frame, length));
        Ok(Frame::default())
    }
}

async fn dial(from: IpAddr, to: SocketAddr, records: &Records) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    if !from.is_unspecified() {
        // Otherwise binding would reserve a port for this one connection, and a machine has few.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(from, 0))?;
    }
    let mut socket = socket.connect(to).await?;
    // On loopback, dialling a dead node's port can be given that very port, and would then hold it.
    if socket.local_addr()? == to {
        socket.set_zero_linger()?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    socket
        .write_all(&Preamble::encode(
            records.session,
            records.id,
            &records.keys,
        ))
        .await?;
    Ok(socket)
}

/// Reads and writes until either fails.
async fn serve(
    mut socket: TcpStream,
    records: Records,
    outbox: &Outbox,
    surroundings: &Surroundings,
) -> io::Result<std::convert::Infallible> {
    let _counted = surroundings.control.share(Gauge::Connections, 1);
    socket.set_nodelay(true)?;
    let id = records.id;
    if !id.slot.is_background() {
        // Sandboxed kernels may lack it, and a link works without.
        _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
    }
    let (reading, writing) = socket.split();
    let (session, mut reader) = (
        records.session,
        Reader::new(records.clone(), surroundings.memory.clone()),
    );
    let read = async {
        let mut reading = BufReader::with_capacity(4 << 10, reading);
        loop {
            outbox.activity().is_reading = !reading.fill_buf().await?.is_empty();
            let frame = reader.next(&mut reading).await?;
            outbox.has_heard.store(true, Relaxed);
            let is_empty = frame.parcel.is_empty() && reader.large.is_none();
            outbox.activity().note_record(is_empty);
            // An empty record is not passed on, or it would keep an idle link from ending.
            if is_empty {
                continue;
            }
            let arrival = Arrival::Record { session, id, frame };
            surroundings
                .arrivals
                .send(arrival)
                .await
                .map_err(|_| ErrorKind::BrokenPipe)?;
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = write(writing, records, outbox) => ended,
    }
}

async fn write(
    mut socket: WriteHalf<'_>,
    mut records: Records,
    outbox: &Outbox,
) -> io::Result<std::convert::Infallible> {
    let (mut kernels_patience, mut owes_record) = (Duration::ZERO, true);
    loop {
        let mut out = Vec::new();
        if std::mem::take(&mut owes_record) {
            records.seal(&[], 0, &mut out);
        }
        let patience = {
            let mut queues = outbox.queues();
            while out.len() < PIECE_BYTES && queues.write_record(&mut records, &mut out) {}
            queues.patience
        };
        if std::mem::replace(&mut kernels_patience, patience) != patience {
            SockRef::from(socket.as_ref()).set_tcp_user_timeout(Some(patience))?;
        }
        match out.is_empty() {
            true => owes_record = outbox.rest().await?,
            false if outbox.terms.is_narrow => write_narrowly(socket.as_ref(), &out).await?,
            false => socket.write_all(&out).await?,
        }
    }
}

/// `MSG_EOR` keeps the kernel from joining two writes in one packet. A smaller `TCP_MAXSEG` would not do, since only
/// the end that dials can choose that for one connection, and it may not be the one whose packets are lost.
async fn write_narrowly(socket: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let segment = &bytes[..bytes.len().min(NARROW_SEGMENT_BYTES)];
        let send = || SockRef::from(socket).send_with_flags(segment, MSG_EOR | MSG_NOSIGNAL);
        bytes = &bytes[socket.async_io(Interest::WRITABLE, send).await?..];
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;
    use tokio::time::sleep;

    use super::*;
    use crate::fuzz::{control, records};

    /// Sends the frames at 1,000 bytes every 20 seconds, and returns the length of each in the order of arrival.
    async fn arrivals(frames: &[(Traffic, usize)]) -> Vec<usize> {
        let ([mut sealing, opening], mut queues, mut wire) =
            (records(), Queues::default(), Vec::new());
        frames
            .iter()
            .for_each(|(traffic, length)| queues.push(*traffic, vec![0; *length], &control()));
        while queues.write_record(&mut sealing, &mut wire) {}
        assert_eq!(queues.bytes(), 0);
        let (mut near, mut far) = duplex(1024);
        tokio::spawn(async move {
            for part in wire.chunks(1000) {
                sleep(Duration::from_secs(20)).await;
                near.write_all(part).await.unwrap();
            }
        });
        let mut reader = Reader::new(opening, FrameMemory::new());
        let mut lengths = Vec::new();
        while let Ok(frame) = reader.next(&mut far).await {
            lengths.extend(Some(frame.parcel.len()).filter(|length| *length > 0));
        }
        lengths
    }

    /// How many keepalives it sends, of ten at most, and after how many seconds it ends. The peer sends its own for so long.
    async fn idle(lifetime: Lifetime, peers_seconds: u64) -> (usize, u64) {
        let (patience, is_narrow) = (Duration::ZERO, false);
        let outbox = Arc::new(Outbox::new(Terms {
            patience,
            is_narrow,
            lifetime,
        }));
        let (began, heard, mut keepalives) = (Instant::now(), outbox.clone(), 0);
        tokio::spawn(async move {
            for _ in 0..peers_seconds / lifetime.longest_quiet.as_secs() {
                sleep(lifetime.longest_quiet).await;
                heard.activity().note_record(true);
            }
        });
        while keepalives < 10 && outbox.rest().await.is_ok() {
            keepalives += 1;
        }
        (keepalives, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_ends_once_neither_end_has_a_use_for_it() {
        assert_eq!(idle(Lifetime::LONG, 40).await, (2, 65));
        assert_eq!(idle(Lifetime::LONG, 600).await, (2, 625));
        assert_eq!(idle(Lifetime::BRIEF, 0).await, (0, 8));
        assert_eq!(idle(Lifetime::KEPT, 0).await, (10, 200));
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_may_take_any_time_so_long_as_bytes_keep_coming() {
        assert_eq!(arrivals(&[(Traffic::Bulk, 3_000_000)]).await, [3_000_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_frame_times_out_wherever_its_bytes_stop() {
        let first_record = RECORD_OVERHEAD_BYTES + PIECE_BYTES;
        for sent in [first_record, first_record + 2, first_record + 1000] {
            let ([mut sealing, opening], mut queues, mut wire) =
                (records(), Queues::default(), Vec::new());
            queues.push(Traffic::Bulk, vec![0; 200_000], &control());
            while queues.write_record(&mut sealing, &mut wire) {}
            let (mut near, mut far) = duplex(sent);
            near.write_all(&wire[..sent]).await.unwrap();
            let mut reader = Reader::new(opening, FrameMemory::new());
            assert!(reader.next(&mut far).await.unwrap().parcel.is_empty());
            let ended = timeout(
                LONGEST_STALL + Duration::from_secs(1),
                reader.next(&mut far),
            )
            .await;
            assert_eq!(
                ended.unwrap().err().map(|error| error.kind()),
                Some(ErrorKind::TimedOut)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_frames_pass_a_large_one_of_another_class_and_never_of_their_own() {
        let (request, ordered, bulk) = (Traffic::Request, Traffic::Ordered, Traffic::Bulk);
        let frames = [
            (request, 900_000),
            (request, 1),
            (bulk, 200_000),
            (bulk, 2),
            (ordered, 3),
            (ordered, 4),
        ];
        assert_eq!(arrivals(&frames).await, [3, 4, 900_000, 1, 200_000, 2]);
    }
}
