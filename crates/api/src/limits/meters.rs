//! How full each bound is, and how often it has been met.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::connections::Group;
use super::{Limits, Pool, Protocol};
use crate::auth::Credentials;

/// Why a client was turned away or held back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    TooManyConnections,
    Displaced,
    StrangerEvicted,
    TlsHandshake,
    SlowClient,
    HoldingMemory,
    TooLarge,
    BadFrame,
    BuffersFull,
    Unauthenticated,
    Forbidden,
    ForeignOrigin,
    ClosedDuringPause,
    Abandoned,
    Backlogged,
    ForgottenWrite,
}

const REJECTIONS: [&str; 16] = [
    "too_many_connections",
    "displaced",
    "stranger_evicted",
    "tls_handshake",
    "slow_client",
    "holding_memory",
    "too_large",
    "bad_frame",
    "buffers_full",
    "unauthenticated",
    "forbidden",
    "foreign_origin",
    "closed_during_pause",
    "abandoned",
    "backlogged",
    "forgotten_write",
];

/// A count for each [`Rejection`].
#[derive(Default)]
pub struct Rejections([AtomicU64; REJECTIONS.len()]);

impl Rejections {
    pub fn count(&self, rejection: Rejection) {
        self.0[rejection as usize].fetch_add(1, Relaxed);
    }
}

/// What connections held in their own buffers, at the last look.
#[derive(Default)]
pub struct Buffers {
    pub clients: AtomicUsize,
    pub strangers: AtomicUsize,
}

/// The listeners' figures, for the metrics and the status.
#[derive(Clone)]
pub struct Meters {
    pub(crate) limits: Arc<Limits>,
    pub(crate) credentials: Credentials,
}

/// The figures at one moment.
#[derive(Debug, Clone)]
pub struct Reading {
    /// Those that have shown a token, or need none.
    pub http_connections: usize,
    pub redis_connections: usize,
    /// The most that there may be to both listeners together.
    pub max_connections: usize,
    pub unauthenticated_connections: usize,
    pub unauthenticated_bytes: usize,
    /// What the other connections hold beside the pools.
    pub connection_buffer_bytes: usize,
    /// The length of the file for what they read ahead with no memory.
    pub overflow_bytes: usize,
    /// What Redis connections remember of their writes.
    pub own_write_bytes: usize,
    pub pools: Vec<PoolReading>,
    /// How often a client was turned away, or held back, for each reason.
    pub rejected: Vec<(&'static str, u64)>,
    /// The concurrent versions that `SET` has replaced, apart from those that `GET` showed.
    pub replaced_versions: u64,
    pub tokens_file_fault: Option<String>,
}

/// One part of the memory budget.
#[derive(Debug, Clone)]
pub struct PoolReading {
    pub name: &'static str,
    pub capacity_bytes: usize,
    pub used_bytes: usize,
    pub waiting: usize,
}

impl Meters {
    pub fn read(&self) -> Reading {
        let rejected = self
            .limits
            .rejections
            .0
            .iter()
            .map(|count| count.load(Relaxed));
        Reading {
            http_connections: self.limits.connections_to(Protocol::Http),
            redis_connections: self.limits.connections_to(Protocol::Redis),
            max_connections: self.limits.connections.capacity.authenticated(),
            unauthenticated_connections: self.limits.connections_in(Group::Strangers),
            unauthenticated_bytes: self.limits.buffers.strangers.load(Relaxed),
            connection_buffer_bytes: self.limits.buffers.clients.load(Relaxed),
            overflow_bytes: self.limits.budget.overflow.bytes(),
            own_write_bytes: self.limits.own_write_bytes.load(Relaxed),
            pools: Pool::ALL.map(|pool| self.limits.budget.read(pool)).into(),
            rejected: REJECTIONS.into_iter().zip(rejected).collect(),
            replaced_versions: self.limits.replaced_versions.load(Relaxed),
            tokens_file_fault: self.credentials.tokens_file_fault(),
        }
    }
}
