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
use crate::dial::{LONGEST_PATIENCE, PATIENCE};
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
/// A frame of which not a byte comes for this long gives its memory back. One that is only slow does not.
const LONGEST_STALL: Duration = Duration::from_secs(60);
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
        // A member's hello comes on the heels of its connection, however long the path is.
        if timeout(PATIENCE, stream.peek(&mut [0])).await.is_err() {
            return;
        }
        match timeout(LONGEST_PATIENCE, handshake::answer(&mut stream, &roots, self.me)).await {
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
    let mut filled = 0;
    while filled < length {
        match timeout(LONGEST_STALL, stream.read(&mut parcel[filled..])).await?? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            bytes => filled += bytes,
        }
    }
    session.open(&mut parcel)?;
    Ok(Arrival { sender, parcel, _memory })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_frame_may_take_any_time_so_long_as_bytes_keep_coming() {
        let ((mut near, mut far), roots) = (duplex(1024), [Root::new("shop", &[1; 32])]);
        let (mut dialled, (mut answered, ..)) = tokio::try_join!(
            handshake::dial(&mut near, &roots[0], 1, 2),
            handshake::answer(&mut far, &roots, 2)
        )
        .unwrap();
        let mut frame = vec![0; 100_000];
        dialled.seal(&mut frame);
        tokio::spawn(async move {
            for part in frame.chunks(1000) {
                sleep(Duration::from_secs(20)).await;
                near.write_all(part).await.unwrap();
            }
        });
        let memory = Arc::new(Semaphore::new(LARGE_FRAMES_BYTES));
        assert!(read_frame(&mut far, &mut answered, 1, &memory).await.is_ok());
    }
}
