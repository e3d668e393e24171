//! Keeps the node from waiting for rows that are not in memory.
//!
//! The node reads its disk directly, which is cheapest while the kernel has the data cached. Once those
//! reads turn slow, whatever needs a row that the node does not hold is put aside while another thread
//! reads it. The node's own read then finds it in the engine's cache. Nothing depends on that for being
//! right: the early read's result is thrown away.
//!
//! The scans of background work are read ahead too, on fewer threads, so that clients' rows never wait
//! behind them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError, Visitor};
use cartwheel_protocol::{Message, Node, Request, Scans, Ticket, Time, Traffic};
use cartwheel_ring::{Key, NodeId};
use cartwheel_storage::Storage;
use tokio::sync::{Semaphore, mpsc};

/// A read that takes this long went to the device.
const SLOW_READ: Duration = Duration::from_micros(80);
const WINDOW: Duration = Duration::from_millis(100);
/// Reading ahead costs a switch of threads for every read, so a few slow ones do not call for it.
const SLOW_READS_TOLERATED: u32 = 2;
const SLOW_SHARE_TOLERATED: u32 = 16;
/// With this much put aside, new requests wait their turn, and the node reads for peers by itself.
const MAX_WARMING: usize = 1024;
/// Beyond this many chores put aside, the node scans by itself.
const MAX_SCANS_WAITING: usize = 512;
const SCANNING_THREADS: usize = 2;

pub(crate) enum Event {
    Request(Ticket, Request),
    Message(NodeId, Traffic, Message),
}

/// The storage, counting how many of its reads are slow.
#[derive(Clone)]
pub(crate) struct TimedDisk {
    storage: Storage,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    reads: AtomicU32,
    slow: AtomicU32,
}

impl Disk for TimedDisk {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let start = Instant::now();
        let value = self.storage.get(key);
        self.counts.reads.fetch_add(1, Relaxed);
        if start.elapsed() >= SLOW_READ {
            self.counts.slow.fetch_add(1, Relaxed);
        }
        value
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.storage.scan(from, until, visit)
    }

    fn is_salvaged(&self) -> bool {
        self.storage.is_salvaged()
    }
}

enum Warmed {
    Row(Event),
    Scans(Option<Event>),
}

pub(crate) struct Warmer {
    disk: TimedDisk,
    is_cold: bool,
    window_ends: Time,
    warming: usize,
    scans_waiting: usize,
    scanning: Arc<Semaphore>,
    done: mpsc::UnboundedSender<Warmed>,
    warmed: mpsc::UnboundedReceiver<Warmed>,
}

impl Warmer {
    pub fn new(storage: Storage) -> Self {
        let (disk, (done, warmed)) =
            (TimedDisk { storage, counts: Arc::default() }, mpsc::unbounded_channel());
        Self {
            disk,
            is_cold: false,
            window_ends: Time::default(),
            warming: 0,
            scans_waiting: 0,
            scanning: Arc::new(Semaphore::new(SCANNING_THREADS)),
            done,
            warmed,
        }
    }

    /// The disk to give the node.
    pub fn disk(&self) -> Box<dyn Disk> {
        Box::new(self.disk.clone())
    }

    pub fn review(&mut self, now: Time) {
        if now < self.window_ends {
            return;
        }
        self.window_ends = now + WINDOW;
        let (reads, slow) = (self.disk.counts.reads.swap(0, Relaxed), self.disk.counts.slow.swap(0, Relaxed));
        self.is_cold = slow > SLOW_READS_TOLERATED && slow > reads / SLOW_SHARE_TOLERATED;
    }

    /// What to read ahead before the node hears of this key, if anything. Only owners hold many rows.
    pub fn entry_to_warm(&self, node: &Node, key: Option<&Key>) -> Option<Vec<u8>> {
        let key = key.filter(|_| self.is_cold && !self.is_full())?;
        let is_owner = || node.ring().owners(node.layout().partition_of(key)).contains(&node.id());
        node.cold_entry(key).filter(|_| is_owner())
    }

    pub fn is_full(&self) -> bool {
        self.warming >= MAX_WARMING
    }

    /// Reads `entry` on another thread, and then gives `event` back through [`Self::poll_warmed`].
    pub fn warm(&mut self, entry: Vec<u8>, event: Event) {
        self.warming += 1;
        let (disk, done) = (self.disk.clone(), self.done.clone());
        tokio::task::spawn_blocking(move || {
            // An error sticks, so the node meets it too.
            _ = disk.get(&entry);
            _ = done.send(Warmed::Row(event));
        });
    }

    pub fn wants_scans(&self) -> bool {
        self.is_cold && self.scans_waiting < MAX_SCANS_WAITING
    }

    /// As [`Self::warm`], for scans. There is no event to give back if they are for a reply yet to come.
    pub fn warm_scans(&mut self, Scans { ranges, bytes }: Scans, event: Option<Event>) {
        self.scans_waiting += 1;
        let (storage, done, scanning) = (self.disk.storage.clone(), self.done.clone(), self.scanning.clone());
        tokio::spawn(async move {
            let _turn = scanning.acquire().await;
            _ = tokio::task::spawn_blocking(move || storage.read_ahead(&ranges, bytes)).await;
            _ = done.send(Warmed::Scans(event));
        });
    }

    pub fn poll_warmed(&mut self, cx: &mut Context) -> Poll<Event> {
        loop {
            match ready!(self.warmed.poll_recv(cx)).expect("we hold a sender") {
                Warmed::Row(event) => {
                    self.warming -= 1;
                    return Poll::Ready(event);
                }
                Warmed::Scans(event) => {
                    self.scans_waiting -= 1;
                    if let Some(event) = event {
                        return Poll::Ready(event);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use cartwheel_protocol::Read;
    use cartwheel_ring::Space;

    use super::*;
    use crate::disk::tests::storage_in;

    #[tokio::test]
    async fn it_reads_ahead_only_while_reads_are_slow_and_gives_everything_back() {
        let dir = tempfile::tempdir().unwrap();
        let mut warmer = Warmer::new(storage_in(&dir));
        let windows = [(2, 2, false), (1000, 50, false), (1000, 100, true), (1000, 0, false)];
        for (window, (reads, slow, is_cold)) in (0..).zip(windows) {
            warmer.disk.counts.reads.store(reads, Relaxed);
            warmer.disk.counts.slow.store(slow, Relaxed);
            warmer.review(Time::default() + WINDOW * window);
            assert_eq!(warmer.is_cold, is_cold);
        }

        let read = Request::Read(Read::of(Key::new(Space::Cart, b"ada").unwrap()));
        let tickets = 0..MAX_WARMING as u64;
        tickets.clone().for_each(|n| warmer.warm(b"row".into(), Event::Request(Ticket(n), read.clone())));
        assert!(warmer.is_full());
        let mut returned = Vec::new();
        while warmer.warming > 0 {
            if let Event::Request(ticket, _) = poll_fn(|cx| warmer.poll_warmed(cx)).await {
                returned.push(ticket.0);
            }
        }
        returned.sort_unstable();
        assert!(returned.into_iter().eq(tickets));
    }
}
