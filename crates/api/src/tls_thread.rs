//! The thread on which TLS handshakes are made.
//!
//! A handshake costs up to a few milliseconds of public-key work, and anyone who can reach a port can ask for one. So
//! the node's thread does none of it. Once the handshake is over, the connection comes back and is served like any other.

use std::io;
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::limits::Metered;

/// A node may be confined to one core. At this priority, handshakes get a quarter of a core that the node also wants.
const NICENESS: i32 = 5;

/// The thread ends when this is dropped.
pub struct TlsThread {
    runtime: Handle,
    _running: oneshot::Sender<()>,
}

impl TlsThread {
    pub fn start() -> io::Result<Self> {
        // It needs no reactor of its own, because the sockets stay registered with the node's.
        let runtime = Builder::new_current_thread().build()?;
        let (handle, (_running, ended)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("tls".into()).spawn(move || {
            // On Linux this affects only the calling thread.
            _ = rustix::process::nice(NICENESS);
            _ = runtime.block_on(ended);
        })?;
        Ok(Self {
            runtime: handle,
            _running,
        })
    }

    /// Dropping the future ends the handshake, and closes the socket.
    pub async fn shake_hands(
        &self,
        tls: TlsAcceptor,
        mut socket: Metered,
    ) -> io::Result<TlsStream<Metered>> {
        socket.tls_records = Some(Default::default());
        self.run(async move { tls.accept(socket).await }).await?
    }

    /// Returns once the thread has got through the work that is waiting now. A listener that did not wait for this
    /// would accept a flood faster than it is answered, and so push honest newcomers out of the strangers' places.
    pub async fn caught_up(&self) {
        _ = self.run(async {}).await;
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> io::Result<T> {
        // Unlike a plain handle, a set aborts its task when it is dropped.
        let mut task = JoinSet::new();
        task.spawn_on(work, &self.runtime);
        Ok(task.join_next().await.expect("the set has a task")?)
    }
}
