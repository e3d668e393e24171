//! Accepts TCP connections, and passes on those that say which session they belong to.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, yield_now};
use tokio::time::{sleep, timeout};

use crate::liveness::PATIENCE;
use crate::socket::Answerer;
use crate::stream::{Arrival, Preamble};

/// Beyond this many connections that have yet to speak the oldest is cut off, so silent strangers cannot keep a
/// peer out.
const MAX_SILENT_CONNECTIONS: u64 = 512;

/// Half of the process's descriptors may go to clients and an eighth to tables. Strangers must not take the rest.
fn most_silent_connections() -> usize {
    let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
    (descriptors / 16).clamp(1, MAX_SILENT_CONNECTIONS) as usize
}

/// Runs until the receiver of `arrivals` is dropped.
pub(crate) async fn run(
    listener: TcpListener,
    answerer: Option<Answerer>,
    arrivals: mpsc::Sender<Arrival>,
) {
    let most_silent = most_silent_connections();
    let mut silent = VecDeque::<AbortHandle>::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = arrivals.closed() => return,
        };
        match accepted {
            Ok((socket, from)) => {
                silent.retain(|task| !task.is_finished());
                silent.push_back(
                    tokio::spawn(read_preamble(
                        socket,
                        from,
                        answerer.clone(),
                        arrivals.clone(),
                    ))
                    .abort_handle(),
                );
                let excess = silent.len().saturating_sub(most_silent);
                silent.drain(..excess).for_each(|oldest| oldest.abort());
                // A task reads its preamble, or closes its socket, only when it gets to run.
                if silent.len() >= most_silent / 2 {
                    yield_now().await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer's connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A member's preamble comes on the heels of its connection, however long the path is.
async fn read_preamble(
    mut socket: TcpStream,
    from: SocketAddr,
    answerer: Option<Answerer>,
    arrivals: mpsc::Sender<Arrival>,
) {
    let mut preamble = Preamble([0; _]);
    if let Ok(Ok(_)) = timeout(PATIENCE, socket.read_exact(&mut preamble.0)).await {
        if let Some(answer) = answerer.and_then(|answer| answer(&preamble.0)) {
            _ = timeout(PATIENCE, socket.write_all(&answer)).await;
            return;
        }
        _ = arrivals
            .send(Arrival::Connection {
                socket,
                from,
                preamble,
            })
            .await;
    }
}
