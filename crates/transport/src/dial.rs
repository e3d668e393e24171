//! Streams that this node writes to.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use cartwheel_mtu::must_shed;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::control::{Control, Dropped};
use crate::handshake::{self, Session};
use crate::keys::Root;

/// How long a peer may leave a handshake or sent bytes unanswered, beyond so many of its path's round trips.
/// Left to itself, TCP would back off for minutes, and a healed link would wait for it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
const ROUND_TRIPS_OF_PATIENCE: u32 = 4;
pub(crate) const LONGEST_PATIENCE: Duration = Duration::from_secs(120);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A stream with this much waiting drops further frames.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// So do all streams, with this much waiting among them.
const MAX_QUEUED_BYTES_IN_ALL: usize = 256 << 20;

pub(crate) struct Dial {
    pub from: IpAddr,
    pub to: SocketAddr,
    pub root: Root,
    pub me: u64,
    pub receiver: u64,
    pub control: Control,
}

/// The queue of a task that dials when there is something to send. Dropping it closes the stream,
/// after what is queued.
pub(crate) struct Outgoing {
    frames: mpsc::UnboundedSender<Queued>,
    queued_bytes: Arc<AtomicUsize>,
    has_timed_out: Arc<AtomicBool>,
    /// All that has ever been queued, and how much of it came before the last message to be [admitted](Self::admits).
    pushed_bytes: u64,
    last_admitted: u64,
    /// Since when such messages have been waiting without a break.
    backlogged_since: Instant,
    control: Control,
}

/// A frame that counts against the bounds for as long as it exists.
struct Queued {
    frame: Vec<u8>,
    bytes: usize,
    /// For the stream, from this frame on.
    patience: Duration,
    totals: [Arc<AtomicUsize>; 2],
}

impl Drop for Queued {
    fn drop(&mut self) {
        for total in &self.totals {
            total.fetch_sub(self.bytes, Relaxed);
        }
    }
}

impl Outgoing {
    pub fn start(dial: Dial) -> Self {
        let (frames, queue) = mpsc::unbounded_channel();
        let control = dial.control.clone();
        let has_timed_out = Arc::<AtomicBool>::default();
        tokio::spawn(dial.run(queue, has_timed_out.clone()));
        Self {
            frames,
            queued_bytes: Arc::default(),
            has_timed_out,
            pushed_bytes: 0,
            last_admitted: 0,
            backlogged_since: Instant::now(),
            control,
        }
    }

    /// Whether to take a message of a class that is meant for datagrams. One always gets in when the last has left.
    pub fn admits(&mut self) -> bool {
        let queued = self.queued_bytes.load(Relaxed) as u64;
        if queued == 0 || self.pushed_bytes - queued > self.last_admitted {
            self.backlogged_since = Instant::now();
        }
        let admits = !must_shed(self.backlogged_since.elapsed());
        if admits {
            self.last_admitted = self.pushed_bytes;
        }
        admits
    }

    /// Whether the stream has timed out since this was last called.
    pub fn take_timeout(&self) -> bool {
        self.has_timed_out.swap(false, Relaxed)
    }

    pub fn push(&mut self, frame: Vec<u8>, round_trip: Duration) -> Result<(), Dropped> {
        let totals = [self.queued_bytes.clone(), self.control.queued_total()];
        if totals[0].load(Relaxed) > MAX_QUEUED_BYTES || totals[1].load(Relaxed) > MAX_QUEUED_BYTES_IN_ALL {
            return Err(Dropped::QueueFull);
        }
        let bytes = frame.capacity();
        self.pushed_bytes += bytes as u64;
        for total in &totals {
            total.fetch_add(bytes, Relaxed);
        }
        let patience = (PATIENCE + ROUND_TRIPS_OF_PATIENCE * round_trip).min(LONGEST_PATIENCE);
        self.frames.send(Queued { frame, bytes, patience, totals }).map_err(|_| Dropped::Unreachable)
    }
}

impl Dial {
    async fn run(self, mut queue: mpsc::UnboundedReceiver<Queued>, has_timed_out: Arc<AtomicBool>) {
        while let Some(first) = queue.recv().await {
            if let Err(error) = self.deliver(first, &mut queue).await {
                tracing::debug!(peer = %self.to, %error, "a stream failed");
                has_timed_out.fetch_or(error.kind() == ErrorKind::TimedOut, Relaxed);
                self.control.count_dropped(Dropped::Unreachable);
                while queue.try_recv().is_ok() {
                    self.control.count_dropped(Dropped::Unreachable);
                }
                sleep(REDIAL_AFTER).await;
            }
        }
    }

    /// Writes frames until the queue or the stream is closed.
    async fn deliver(&self, first: Queued, queue: &mut mpsc::UnboundedReceiver<Queued>) -> io::Result<()> {
        let (mut stream, mut session) = timeout(first.patience, self.connect(first.patience)).await??;
        let _counted = self.control.count_stream();
        let mut patience = first.patience;
        let mut next = Some(first);
        while let Some(mut queued) = next {
            // A stream outlives the slowness that it was dialled in, and must not wait out a later cut.
            if queued.patience != patience {
                patience = queued.patience;
                set_patience(&stream, patience)?;
            }
            session.seal(&mut queued.frame);
            stream.write_all(&queued.frame).await?;
            drop(queued);
            next = tokio::select! {
                biased;
                // The peer never writes, so this is the end of its stream: dial again for the next frame.
                ended = stream.read_u8() => match ended {
                    Err(error) if error.kind() == ErrorKind::TimedOut => return Err(error),
                    _ => None,
                },
                queued = queue.recv() => queued,
            };
        }
        Ok(())
    }

    async fn connect(&self, patience: Duration) -> io::Result<(TcpStream, Session)> {
        let socket = if self.to.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if !self.from.is_unspecified() {
            // Otherwise binding would reserve a port for this one stream, and a machine has few.
            setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
            socket.bind(SocketAddr::new(self.from, 0))?;
        }
        set_patience(&socket, patience)?;
        let mut stream = socket.connect(self.to).await?;
        // On loopback, dialling a dead node's port can be given that very port, and would then hold it.
        if stream.local_addr()? == self.to {
            stream.set_zero_linger()?;
            return Err(ErrorKind::ConnectionRefused.into());
        }
        stream.set_nodelay(true)?;
        let session = handshake::dial(&mut stream, &self.root, self.me, self.receiver).await?;
        Ok((stream, session))
    }
}

/// Has the kernel fail the stream once sent bytes have gone unacknowledged for this long.
fn set_patience(socket: &impl AsFd, patience: Duration) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::TcpUserTimeout, &(patience.as_millis() as u32))?)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_stream_dialled_over_a_slow_path_loses_its_patience_when_the_path_mends() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let to = listener.local_addr().unwrap();
        let (root, control) = (Root::new("shop", &[1; 32]), Control::new("shop", &[[1; 32]], &[]));
        let mut outgoing = Outgoing::start(Dial { from: to.ip(), to, root, me: 1, receiver: 2, control });
        outgoing.push(vec![0; 100], LONGEST_PATIENCE).unwrap();
        let (mut far_end, _) = listener.accept().await.unwrap();
        handshake::answer(&mut far_end, &[root], 2).await.unwrap();

        // The far end reads no more, so this frame stalls as it would in a cut.
        outgoing.push(vec![0; MAX_QUEUED_BYTES], Duration::ZERO).unwrap();
        let gives_up = async {
            while !outgoing.take_timeout() {
                sleep(REDIAL_AFTER).await;
            }
        };
        timeout(LONGEST_PATIENCE / 4, gives_up)
            .await
            .expect("it keeps the patience that it was dialled with");
    }
}
