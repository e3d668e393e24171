//! The threads that make the reads which the node may not wait for.
//!
//! Most such reads are answered by the kernel's page cache in a few microseconds, less than it takes to wake a
//! thread. So reads are handed over a turn's worth at a time, and a thread wakes another only when it leaves
//! work behind. On one core that other thread then runs only if the first really has to wait.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use cartwheel_disk::{FinishedRead, Read, Urgency};
use cartwheel_storage::Storage;
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;

use crate::disk::Joined;

/// How many reads of each urgency the device may be given at once.
const THREADS: [(Urgency, usize); 2] = [(Urgency::Client, 16), (Urgency::Background, 4)];

/// One pool of threads for each urgency. The node bounds the reads that it has here.
pub(crate) struct Readers {
    /// Indexed by [`Urgency`].
    pools: [Arc<Pool>; 2],
    finished: mpsc::UnboundedReceiver<FinishedRead>,
    /// They hold the storage, which must be closed before the process exits.
    threads: Vec<Joined>,
}

#[derive(Default)]
struct Pool {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    reads: VecDeque<Read>,
    /// A thread has been woken, and has yet to look at the queue.
    is_thread_coming: bool,
    is_closed: bool,
}

impl Readers {
    pub fn start(storage: &Storage) -> io::Result<Self> {
        let (sender, finished) = mpsc::unbounded_channel();
        let mut readers = Self {
            pools: Default::default(),
            finished,
            threads: Vec::new(),
        };
        for (urgency, threads) in THREADS {
            for _ in 0..threads {
                let pool = readers.pools[urgency as usize].clone();
                let storage = storage.clone();
                let sender = sender.clone();
                readers.threads.push(Joined::spawn("disk-reader", move || {
                    while let Some(read) = pool.next() {
                        _ = sender.send(storage.read(&read));
                    }
                })?);
            }
        }
        Ok(readers)
    }

    pub fn submit(&self, reads: impl Iterator<Item = Read>) {
        let mut is_used = [false; 2];
        for read in reads {
            is_used[read.urgency as usize] = true;
            self.pools[read.urgency as usize]
                .queue
                .lock()
                .reads
                .push_back(read);
        }
        for (pool, _) in self
            .pools
            .iter()
            .zip(is_used)
            .filter(|(_, is_used)| *is_used)
        {
            pool.call_for_help(&mut pool.queue.lock());
        }
    }

    /// Adds every read that has finished, if any has.
    pub fn poll_finished(&mut self, cx: &mut Context, into: &mut Vec<FinishedRead>) -> Poll<()> {
        self.finished.poll_recv_many(cx, into, usize::MAX).map(drop)
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        for pool in &self.pools {
            pool.queue.lock().is_closed = true;
            pool.has_work.notify_all();
        }
    }
}

impl Pool {
    /// Waits for a read. `None` means stop.
    fn next(&self) -> Option<Read> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if let Some(read) = queue.reads.pop_front() {
                self.call_for_help(&mut queue);
                return Some(read);
            }
            self.has_work.wait(&mut queue);
            queue.is_thread_coming = false;
        }
        None
    }

    fn call_for_help(&self, queue: &mut Queue) {
        if !queue.reads.is_empty() && !queue.is_thread_coming {
            queue.is_thread_coming = self.has_work.notify_one();
        }
    }
}
