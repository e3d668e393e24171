//! The usual read under a [lease](crate::leases), which is answered from the node's own copy as soon as it arrives.
//!
//! This is only a shortcut. A read that it passes over goes the ordinary way, and may still be answered under a lease there.

use cartwheel_causal::Row;
use cartwheel_ring::Space;

use crate::local::Local;
use crate::membership::Backing;
use crate::serve::of_cart;
use crate::serve::quorum::{self, Tally};
use crate::{Evidence, Found, Read, expiry};

/// The answer, if the read is of a cart that is in memory and has no deadline, and the node's leases make up its quorum.
pub(super) fn answer(local: &mut Local, read: &Read) -> Option<Found> {
    let partition = local.partition_of(&read.key);
    let tally = Tally {
        r: read.r.unwrap_or(local.settings.r)
            + usize::from(local.view.datacenters().terms().extra.votes),
        owners: local.view.replicas(),
        is_strict: read.strict,
        trusts_clocks: read.trusts_clocks,
        needs_evidence: read.evidence != Evidence::None,
        leased_votes: local.turn().leased_votes(partition),
        ..Tally::default()
    };
    if !quorum::is_leased(&tally)
        || read.key.space() != Space::Cart
        || local.store.has_unsynced_expiry(&read.key)
        || !local.peers.knows_holders(partition)
        || !local.peers.holders.of(partition).is_empty()
        || local.late_check.is_some()
        || local.backing(&[], local.now) != Backing::Enough
    {
        return None;
    }
    let row = local
        .store
        .encoded_row(&read.key)
        .ok()
        .filter(|row| row.len() <= read.max_bytes)?;
    let decoded = local.store.decode(&read.key, &row).ok()?;
    let has_tokens = |row: &Row| read.after.is_empty() || row.covers(&read.after);
    // Otherwise its context needs some receipts.
    let is_plain = decoded.receipts().is_empty() || local.turn().is_everywhere(&read.key, &row);
    let spent = (decoded.run_count() > Row::FEW_RUNS
        && local.turn().is_everywhere(&read.key, &row))
    .then(|| decoded.spent().into());

    let is_plain = is_plain && decoded.lacks_a_cause().is_none();
    (is_plain && has_tokens(&decoded) && !expiry::is_involved(&decoded)).then(|| Found {
        spent,
        ..of_cart(row, decoded, false)
    })
}
