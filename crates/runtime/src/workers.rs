//! Threads for work that takes time in proportion to a large cart: putting it together, writing it out for a
//! client, and reading its context back. They give way to the node's thread, which may share their core.

use std::io;
use std::sync::mpsc;
use std::thread;

use tokio::sync::oneshot;

/// Work on more bytes than this has a thread to itself, so that a cart of a megabyte never waits behind one of a
/// hundred.
const LONG_WORK_BYTES: usize = 8 << 20;

type Work = Box<dyn FnOnce() + Send>;

/// The queues need no bound of their own: each piece of work holds a cart or a request, whose memory is bounded.
pub(crate) struct Workers {
    short: mpsc::Sender<Work>,
    long: mpsc::Sender<Work>,
}

impl Workers {
    /// The threads end when this is dropped.
    pub fn start() -> io::Result<Self> {
        Ok(Self { short: start_thread("large-carts")?, long: start_thread("huge-carts")? })
    }

    pub fn spawn(&self, bytes: usize, work: impl FnOnce() + Send + 'static) {
        let queue = if bytes > LONG_WORK_BYTES { &self.long } else { &self.short };
        // Only a panic ends a thread sooner. Whoever waits for this work then finds its channel closed.
        _ = queue.send(Box::new(work));
    }

    pub fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, outcome) = oneshot::channel();
        self.spawn(bytes, move || {
            if !sender.is_closed() {
                _ = sender.send(work());
            }
        });
        outcome
    }
}

fn start_thread(name: &str) -> io::Result<mpsc::Sender<Work>> {
    let (sender, queue) = mpsc::channel::<Work>();
    thread::Builder::new().name(name.into()).spawn(move || {
        cartwheel_storage::give_way();
        queue.into_iter().for_each(|work| work());
    })?;
    Ok(sender)
}
