//! What an operator can see of the transport, and change in it, from any thread.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use tokio::sync::watch;

use crate::credential::{Card, Credential};
use crate::giant::is_giant;
use crate::keys::ClusterKey;
use crate::parcel::{CLASSES, Traffic};
use crate::shaping::{Link, WrongLink};

/// The data center of a seed that has not answered yet.
const UNKNOWN_DC: &str = "unknown";

/// The transport's counters and settings. Clones share them.
#[derive(Clone)]
pub struct Control(Arc<Shared>);

struct Shared {
    cluster_id: String,
    cluster_keys: watch::Sender<Vec<ClusterKey>>,
    links: watch::Sender<Vec<Link>>,
    /// By destination: each data center, and then [`UNKNOWN_DC`].
    sent: Vec<(String, [Tally; CLASSES.len()])>,
    dropped: [AtomicU64; Dropped::ALL.len()],
    gauges: [AtomicUsize; 4],
    handshakes: AtomicU64,
    resumptions: AtomicU64,
    resets: AtomicU64,
    narrowings: AtomicU64,
    silences: AtomicU64,
    failed_connections: AtomicU64,
    stalled_connections: AtomicU64,
    refusals: AtomicU64,
    revoked_handshakes: AtomicU64,
    /// When the latest credential that has made a link was issued, by its name.
    latest_credentials: Mutex<HashMap<String, u64>>,
}

#[derive(Clone, Copy)]
pub(crate) enum Gauge {
    Links,
    Connections,
    QueuedBytes,
    QueuedGiantBytes,
}

/// An amount that counts towards a gauge for as long as this exists.
pub(crate) struct Share {
    control: Control,
    gauge: Gauge,
    amount: usize,
}

impl Share {
    pub fn amount(&self) -> usize {
        self.amount
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.control.0.gauges[self.gauge as usize].fetch_sub(self.amount, Relaxed);
    }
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

/// Why a message or a packet went no further.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dropped {
    /// It did not come from a node that is admitted to this cluster.
    Stranger,
    /// It is a second copy, and the first has arrived.
    Repeated,
    /// It has arrived before, or is too old to tell.
    Replayed,
    TooLarge,
    QueueFull,
    Unreachable,
    /// Link shaping lost it, or had cut its link.
    Shaped,
    /// It had waited through a pause of this node, or belongs to a link that has been reset.
    Stale,
    /// It came from a node whose credential has been revoked.
    Revoked,
}

impl Dropped {
    pub const ALL: [Self; 9] = [
        Self::Stranger,
        Self::Repeated,
        Self::Replayed,
        Self::TooLarge,
        Self::QueueFull,
        Self::Unreachable,
        Self::Shaped,
        Self::Stale,
        Self::Revoked,
    ];

    pub fn name(self) -> &'static str {
        [
            "stranger",
            "repeated",
            "replayed",
            "too_large",
            "queue_full",
            "unreachable",
            "shaped",
            "stale",
            "revoked",
        ][self as usize]
    }
}

impl Control {
    pub(crate) fn new(cluster_id: &str, secrets: &[[u8; 32]], datacenters: &[String]) -> Self {
        let destinations = datacenters.iter().map(String::as_str).chain([UNKNOWN_DC]);
        let control = Self(Arc::new(Shared {
            cluster_id: cluster_id.to_owned(),
            cluster_keys: watch::Sender::default(),
            links: watch::Sender::default(),
            sent: destinations
                .map(|dc| (dc.to_owned(), Default::default()))
                .collect(),
            dropped: Default::default(),
            gauges: Default::default(),
            handshakes: Default::default(),
            resumptions: Default::default(),
            resets: Default::default(),
            narrowings: Default::default(),
            silences: Default::default(),
            failed_connections: Default::default(),
            stalled_connections: Default::default(),
            refusals: Default::default(),
            revoked_handshakes: Default::default(),
            latest_credentials: Default::default(),
        }));
        control.set_secrets(secrets);
        control
    }

    /// This node's hellos use the first secret, and it answers those that use any. A link that was made under a
    /// secret which is no longer listed is reset.
    pub fn set_secrets(&self, secrets: &[[u8; 32]]) {
        assert!(!secrets.is_empty(), "a cluster has a secret");
        let keys = secrets
            .iter()
            .map(|secret| ClusterKey::new(&self.0.cluster_id, secret));
        self.0.cluster_keys.send_replace(keys.collect());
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
            CLASSES
                .into_iter()
                .zip(tallies)
                .map(|(traffic, Tally { bytes, packets })| Sent {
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

    /// How many links are up.
    pub fn links_up(&self) -> usize {
        self.0.gauges[Gauge::Links as usize].load(Relaxed)
    }

    /// How many TCP connections those links have.
    pub fn connections(&self) -> usize {
        self.0.gauges[Gauge::Connections as usize].load(Relaxed)
    }

    /// How many hellos and welcomes this node has done public-key work for.
    pub fn handshakes(&self) -> u64 {
        self.0.handshakes.load(Relaxed)
    }

    /// How often a link that had failed has come back without a handshake.
    pub fn resumptions(&self) -> u64 {
        self.0.resumptions.load(Relaxed)
    }

    /// How often [`crate::Event::Reset`] has been reported.
    pub fn resets(&self) -> u64 {
        self.0.resets.load(Relaxed)
    }

    /// How often a path has been found to carry only smaller datagrams than it did.
    pub fn narrowings(&self) -> u64 {
        self.0.narrowings.load(Relaxed)
    }

    /// Bytes that wait for a handshake, or to be written to a stream.
    pub fn queued_bytes(&self) -> usize {
        self.gauge(Gauge::QueuedBytes) + self.gauge(Gauge::QueuedGiantBytes)
    }

    pub(crate) fn gauge(&self, gauge: Gauge) -> usize {
        self.0.gauges[gauge as usize].load(Relaxed)
    }

    /// When the latest credential of `name` was issued, of those that have made a link with this process.
    pub fn latest_credential_of(&self, name: &str) -> Option<u64> {
        self.0.latest_credentials.lock().unwrap().get(name).copied()
    }

    pub(crate) fn note_credential(&self, Credential { name, issued, .. }: &Credential) {
        let mut latest_credentials = self.0.latest_credentials.lock().unwrap();
        let latest = latest_credentials.entry(name.clone()).or_default();
        *latest = (*issued).max(*latest);
    }

    pub(crate) fn watch_cluster_keys(&self) -> watch::Receiver<Vec<ClusterKey>> {
        self.0.cluster_keys.subscribe()
    }

    pub(crate) fn watch_links(&self) -> watch::Receiver<Vec<Link>> {
        self.0.links.subscribe()
    }

    pub(crate) fn destinations(&self) -> usize {
        self.0.sent.len()
    }

    /// The index that [`Self::count_sent`] takes for a data center.
    pub(crate) fn destination(&self, dc: &str) -> usize {
        self.0
            .sent
            .iter()
            .position(|(name, _)| name == dc)
            .unwrap_or(self.0.sent.len() - 1)
    }

    pub(crate) fn count_sent(
        &self,
        destination: usize,
        traffic: Traffic,
        bytes: usize,
        packets: usize,
    ) {
        let tally = &self.0.sent[destination].1[traffic as usize];
        tally.bytes.fetch_add(bytes as u64, Relaxed);
        tally.packets.fetch_add(packets as u64, Relaxed);
    }

    pub(crate) fn count_dropped(&self, reason: Dropped) {
        self.0.dropped[reason as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn count_handshake(&self) {
        self.0.handshakes.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_resumption(&self) {
        self.0.resumptions.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_reset(&self) {
        self.0.resets.fetch_add(1, Relaxed);
    }

    pub(crate) fn share(&self, gauge: Gauge, amount: usize) -> Share {
        self.0.gauges[gauge as usize].fetch_add(amount, Relaxed);
        Share {
            control: self.clone(),
            gauge,
            amount,
        }
    }

    /// Counts one message or frame that is waiting to be sent.
    pub(crate) fn share_of_queues(&self, bytes: usize) -> Share {
        match is_giant(bytes) {
            true => self.share(Gauge::QueuedGiantBytes, bytes),
            false => self.share(Gauge::QueuedBytes, bytes),
        }
    }

    pub(crate) fn count_narrowing(&self, peer: SocketAddr, limit: usize) {
        if let Some(times) = count_for_log(&self.0.narrowings) {
            tracing::warn!(%peer, limit, times, "a path drops datagrams, so messages over its limit will go by TCP");
        }
    }

    pub(crate) fn warn_of_silence(&self, peer: SocketAddr) {
        if let Some(times) = count_for_log(&self.0.silences) {
            tracing::warn!(
                %peer,
                times,
                "a peer answers no handshake, and is unreachable: it is down, overloaded or cut off, it refuses this node's \
                 cluster file or credential, or the path does not carry UDP packets of 576 bytes"
            );
        }
    }

    pub(crate) fn warn_of_no_connection(&self, peer: SocketAddr, error: &dyn Display) {
        if let Some(times) = count_for_log(&self.0.failed_connections) {
            tracing::warn!(%peer, times, %error, "a peer answered by UDP, but no TCP connection could be made");
        }
    }

    pub(crate) fn warn_of_stalled_connection(&self, peer: SocketAddr) {
        if let Some(times) = count_for_log(&self.0.stalled_connections) {
            tracing::warn!(
                %peer,
                times,
                "a TCP connection timed out while UDP worked, so the path may drop large packets: \
                 this peer is sent small ones for an hour"
            );
        }
    }

    pub(crate) fn refuse_revoked(&self, Card { name, addr, .. }: &Card) {
        self.count_dropped(Dropped::Revoked);
        if let Some(times) = count_for_log(&self.0.revoked_handshakes) {
            tracing::warn!(name, %addr, times, "refused a node whose credential was revoked by its removal");
        }
    }

    pub(crate) fn refuse(&self, from: SocketAddr, reason: &dyn Display) {
        self.count_dropped(Dropped::Stranger);
        if let Some(times) = count_for_log(&self.0.refusals) {
            tracing::warn!(source = %from, times, "refused a stranger on the peer port: {reason}");
        }
    }
}

/// Counts an event, and returns the count if this one is to be logged. That happens ever more rarely, so that
/// neither a stranger nor a fault can fill the log.
fn count_for_log(counter: &AtomicU64) -> Option<u64> {
    Some(counter.fetch_add(1, Relaxed) + 1).filter(|times| times.is_power_of_two())
}
