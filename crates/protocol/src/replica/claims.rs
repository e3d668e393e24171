//! A replica's part in applying a retried write once: it records which dots each attempt means to
//! use, and tells each attempt about the others. `coordinator/claim.rs` has the argument.

use std::sync::Arc;

use cartwheel_causal::Row;
use cartwheel_ring::{ClusterHasher, Domain, Key};
use serde::{Deserialize, Serialize};

use crate::local::{Local, ReplyTo};
use crate::message::{Id, ReplicaResponse};
use crate::store::{Digest, StoreUnavailable};

/// Attempts recorded under one idempotency key. Later ones are still told about these.
const MAX_CLAIMS: usize = 64;

/// An idempotency key together with the key that it was used on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReceiptId(pub [u8; 16]);

impl ReceiptId {
    pub fn new(hasher: &ClusterHasher, key: &Key, idempotency_key: &[u8]) -> Self {
        Self(hasher.hash128(Domain::IdempotencyKey, [key.as_bytes(), idempotency_key]))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub attempt: Id,
    /// An attempt's claim replaces those of its earlier rounds.
    pub round: u8,
    /// A hash of what the client asked for.
    pub request: Digest,
    pub dots: Row,
}

pub(super) fn record(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    key: &Key,
    receipt: ReceiptId,
    claim: Claim,
) -> Result<(), StoreUnavailable> {
    if !local.can_write() {
        return Err(StoreUnavailable);
    }
    let mut claims = local.store.claims(receipt)?;
    let rivals: Vec<_> = claims.iter().filter(|other| other.attempt != claim.attempt).cloned().collect();
    let row = if rivals.is_empty() { Arc::default() } else { local.store.row(key)? };
    let applied = rivals.iter().find(|rival| row.covers(&rival.dots)).map(|rival| rival.dots.clone());
    let answer = ReplicaResponse::Claimed { id, round: claim.round, rivals, applied };

    // A different request under the same key is refused, and must not spoil the first one's retries.
    if claims.first().is_none_or(|first| first.request == claim.request) {
        match claims.iter().position(|other| other.attempt == claim.attempt) {
            Some(own) if claims[own].round < claim.round => claims[own] = claim,
            None if claims.len() < MAX_CLAIMS => claims.push(claim),
            _ => {}
        }
        local.store.put_claims(receipt, &claims);
    }
    local.reply_when_durable(from, answer);
    Ok(())
}

/// The dots of an earlier attempt at this same request. Starting from them saves a retry a round.
pub(super) fn earlier_dots(
    local: &mut Local,
    receipt: Option<(ReceiptId, Digest)>,
) -> Result<Option<Row>, StoreUnavailable> {
    let Some((receipt, request)) = receipt.filter(|_| local.store.is_open()) else { return Ok(None) };
    let claims = local.store.claims(receipt)?;
    Ok(claims.into_iter().rfind(|claim| claim.request == request).map(|claim| claim.dots))
}
