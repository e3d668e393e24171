//! What an operator can see of the transport, and change in it, from any thread.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use tokio::sync::watch;

use crate::keys::Root;
use crate::parcel::{CLASSES, Traffic};
use crate::shaping::{Link, WrongLink};

/// The data center of a seed that has not answered yet.
const UNKNOWN_DC: &str = "unknown";

#[derive(Clone)]
pub struct Control(Arc<Shared>);

struct Shared {
    cluster_id: String,
    roots: watch::Sender<Vec<Root>>,
    links: watch::Sender<Vec<Link>>,
    /// By destination: each data center, and then [`UNKNOWN_DC`].
    sent: Vec<(String, [Tally; CLASSES.len()])>,
    dropped: [AtomicU64; Dropped::ALL.len()],
    streams: AtomicUsize,
    narrowings: AtomicU64,
    queued_bytes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Tally {
    bytes: AtomicU64,
    packets: AtomicU64,
}

/// What has been sent of one class to one data center. Bytes include the IP, UDP and TCP headers.
#[derive(Debug, Clone, Copy)]
pub struct Sent<'a> {
    pub traffic: Traffic,
    pub dc: &'a str,
    pub bytes: u64,
    pub packets: u64,
}

/// Why a message or a parcel went no further.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dropped {
    /// It was not sealed by this cluster for this node.
    Stranger,
    Repeated,
    TooLarge,
    QueueFull,
    Unreachable,
    /// Link shaping lost it, or had cut its link.
    Shaped,
    /// It had waited through a pause of this node.
    Stale,
}

impl Dropped {
    pub const ALL: [Self; 7] = [
        Self::Stranger,
        Self::Repeated,
        Self::TooLarge,
        Self::QueueFull,
        Self::Unreachable,
        Self::Shaped,
        Self::Stale,
    ];

    pub fn name(self) -> &'static str {
        ["stranger", "repeated", "too_large", "queue_full", "unreachable", "shaped", "stale"][self as usize]
    }
}

impl Control {
    pub(crate) fn new(cluster_id: &str, secrets: &[[u8; 32]], datacenters: &[String]) -> Self {
        let destinations = datacenters.iter().map(String::as_str).chain([UNKNOWN_DC]);
        let control = Self(Arc::new(Shared {
            cluster_id: cluster_id.to_owned(),
            roots: watch::Sender::default(),
            links: watch::Sender::default(),
            sent: destinations.map(|dc| (dc.to_owned(), Default::default())).collect(),
            dropped: Default::default(),
            streams: AtomicUsize::default(),
            narrowings: AtomicU64::default(),
            queued_bytes: Arc::default(),
        }));
        control.set_secrets(secrets);
        control
    }

    /// The first secret seals what this node sends. Any of them opens what it receives.
    pub fn set_secrets(&self, secrets: &[[u8; 32]]) {
        assert!(!secrets.is_empty(), "a cluster has a secret");
        let roots: Vec<_> = secrets.iter().map(|secret| Root::new(&self.0.cluster_id, secret)).collect();
        self.0.roots.send_if_modified(|old| std::mem::replace(old, roots) != *old);
    }

    /// Replaces the shaping of what this node sends.
    pub fn set_links(&self, links: Vec<Link>) -> Result<(), WrongLink> {
        links.iter().try_for_each(Link::check)?;
        self.0.links.send_replace(links);
        Ok(())
    }

    pub fn links(&self) -> Vec<Link> {
        self.0.links.borrow().clone()
    }

    pub fn sent(&self) -> impl Iterator<Item = Sent<'_>> {
        self.0.sent.iter().flat_map(|(dc, tallies)| {
            CLASSES.into_iter().zip(tallies).map(|(traffic, Tally { bytes, packets })| Sent {
                traffic,
                dc,
                bytes: bytes.load(Relaxed),
                packets: packets.load(Relaxed),
            })
        })
    }

    pub fn dropped(&self, reason: Dropped) -> u64 {
        self.0.dropped[reason as usize].load(Relaxed)
    }

    /// Open streams, in both directions.
    pub fn streams(&self) -> usize {
        self.0.streams.load(Relaxed)
    }

    /// How often a path has been found to carry only smaller datagrams than it did.
    pub fn narrowings(&self) -> u64 {
        self.0.narrowings.load(Relaxed)
    }

    /// Bytes that wait to be written to streams.
    pub fn queued_bytes(&self) -> usize {
        self.0.queued_bytes.load(Relaxed)
    }

    pub(crate) fn roots(&self) -> watch::Receiver<Vec<Root>> {
        self.0.roots.subscribe()
    }

    pub(crate) fn watch_links(&self) -> watch::Receiver<Vec<Link>> {
        self.0.links.subscribe()
    }

    pub(crate) fn queued_total(&self) -> Arc<AtomicUsize> {
        self.0.queued_bytes.clone()
    }

    /// The index that [`Self::count_sent`] takes for a data center.
    pub(crate) fn destination(&self, dc: &str) -> usize {
        self.0.sent.iter().position(|(name, _)| name == dc).unwrap_or(self.0.sent.len() - 1)
    }

    pub(crate) fn count_sent(&self, destination: usize, traffic: Traffic, bytes: usize, packets: usize) {
        let tally = &self.0.sent[destination].1[traffic as usize];
        tally.bytes.fetch_add(bytes as u64, Relaxed);
        tally.packets.fetch_add(packets as u64, Relaxed);
    }

    pub(crate) fn count_dropped(&self, reason: Dropped) {
        self.0.dropped[reason as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn count_narrowing(&self, peer: SocketAddr, limit: usize) {
        let times = self.0.narrowings.fetch_add(1, Relaxed) + 1;
        if times.is_power_of_two() {
            tracing::warn!(%peer, limit, times, "a path drops datagrams, so messages over its limit will go by TCP");
        }
    }

    /// Counts a stream as open for as long as the result lives.
    pub(crate) fn count_stream(&self) -> impl Drop + use<> {
        struct Open(Control);
        impl Drop for Open {
            fn drop(&mut self) {
                self.0.0.streams.fetch_sub(1, Relaxed);
            }
        }
        self.0.streams.fetch_add(1, Relaxed);
        Open(self.clone())
    }

    /// Logs ever more rarely, so that a stranger cannot fill the log.
    pub(crate) fn refuse(&self, from: SocketAddr, reason: &dyn Display) {
        self.count_dropped(Dropped::Stranger);
        let times = self.dropped(Dropped::Stranger);
        if times.is_power_of_two() {
            tracing::warn!(%from, times, "refused a stranger on the peer port: {reason}");
        }
    }
}
