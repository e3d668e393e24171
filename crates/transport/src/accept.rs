//! Streams that this node reads from.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::control::Control;
use crate::dial::PATIENCE;
use crate::handshake::{self, Session};
use crate::keys::Root;
use crate::parcel::MAX_MESSAGE_BYTES;
use crate::route::IDLE_AFTER;

/// Beyond this many unfinished handshakes the oldest is cut off, so silent strangers cannot keep a
/// peer out.
const MAX_HANDSHAKES: usize = 512;
const MAX_FRAME_BYTES: usize = MAX_MESSAGE_BYTES + (1 << 20);
/// Large frames being read, or waiting for the node, share this much memory. Further ones wait in TCP.
pub(crate) const LARGE_FRAMES_BYTES: usize = 256 << 20;
const LARGE_FRAME_FROM_BYTES: usize = 64 << 10;
/// A frame that takes longer than this over any mebibyte of itself gives its memory back.
const SLOWEST_MEBIBYTE: Duration = Duration::from_secs(10);
const MAX_WAITING_ARRIVALS: usize = 256;

/// A parcel that came by stream.
pub(crate) struct Arrival {
    pub sender: u64,
    pub parcel: Vec<u8>,
    _memory: Option<OwnedSemaphorePermit>,
}

#[derive(Clone)]
struct Acceptor {
    me: u64,
    control: Control,
    arrivals: mpsc::Sender<Arrival>,
    memory: Arc<Semaphore>,
}

/// Accepts streams until the receiver is dropped.
pub(crate) fn start(listener: TcpListener, me: u64, control: Control) -> mpsc::Receiver<Arrival> {
    let (arrivals, receiver) = mpsc::channel(MAX_WAITING_ARRIVALS);
    let acceptor = Acceptor { me, control, arrivals, memory: Arc::new(Semaphore::new(LARGE_FRAMES_BYTES)) };
    tokio::spawn(acceptor.run(listener));
    receiver
}

impl Acceptor {
    async fn run(self, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                () = self.arrivals.closed() => return,
            };
            match accepted {
                Ok((stream, from)) => {
                    handshakes.retain(|task| !task.is_finished());
                    handshakes.push_back(tokio::spawn(self.clone().greet(stream, from)).abort_handle());
                    let excess = handshakes.len().saturating_sub(MAX_HANDSHAKES);
                    handshakes.drain(..excess).for_each(|oldest| oldest.abort());
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's stream");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn greet(self, mut stream: TcpStream, from: SocketAddr) {
        let roots = self.control.roots().borrow().clone();
        match timeout(PATIENCE, handshake::answer(&mut stream, &roots, self.me)).await {
            Ok(Ok((session, sender, root))) => drop(tokio::spawn(self.serve(stream, session, sender, root))),
            Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => self.control.refuse(from, &error),
            Ok(Err(_)) | Err(_) => {}
        }
    }

    async fn serve(self, stream: TcpStream, mut session: Session, sender: u64, root: Root) {
        let _counted = self.control.count_stream();
        let mut stream = BufReader::with_capacity(8 << 10, stream);
        let mut roots = self.control.roots();
        let read_all = async {
            loop {
                let arrival = read_frame(&mut stream, &mut session, sender, &self.memory).await?;
                self.arrivals.send(arrival).await.map_err(|_| ErrorKind::BrokenPipe)?;
            }
        };
        tokio::select! {
            biased;
            _ = roots.wait_for(|roots| !roots.contains(&root)) => {}
            () = self.arrivals.closed() => {}
            Err::<(), io::Error>(error) = read_all => tracing::trace!(%error, "a peer's stream ended"),
        }
    }
}

pub(crate) async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin),
    session: &mut Session,
    sender: u64,
    memory: &Arc<Semaphore>,
) -> io::Result<Arrival> {
    // The dialler closes an idle stream. One that stays silent for longer has lost its dialler.
    let length = timeout(3 * IDLE_AFTER, stream.read_u32_le()).await?? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(ErrorKind::InvalidData.into());
    }
    let _memory = match length < LARGE_FRAME_FROM_BYTES {
        true => None,
        false => memory.clone().acquire_many_owned(length as u32).await.ok(),
    };
    let mut parcel = vec![0; length];
    for part in parcel.chunks_mut(1 << 20) {
        timeout(SLOWEST_MEBIBYTE, stream.read_exact(part)).await??;
    }
    session.open(&mut parcel)?;
    Ok(Arrival { sender, parcel, _memory })
}
