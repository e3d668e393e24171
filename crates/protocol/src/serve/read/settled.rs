//! A read whose voter has been away, and lacks something that this node has.
//!
//! After a long outage most reads find that, until pulls have caught up. [Sharing](super::sharing) would send the voter nothing
//! if W owners have this node's copy on disk, and would have this node take the rest. So that is done here, with no further state.
//! Those owners have its receipts too, so only the voter's go in the context.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::{Key, Partition};

use super::ballot::Glimpse;
use super::unshared;
use crate::expiry;
use crate::serve::Turn;
use crate::store::{Digest, Page};

/// Whether W owners are known to have on disk the copy of this node's that has this digest.
pub(super) fn is_settled(turn: &Turn, partition: Partition, digest: Digest) -> bool {
    (turn.partitions.everywhere.on_w_through(partition))
        .is_some_and(|batch| turn.store.has_had_since(digest, batch))
}

/// The merge of a voter's page and this node's settled copy, once its store has that, with the copies that expiry must know of.
/// `None` if it takes more than a merge.
pub(super) fn merge(
    turn: &mut Turn,
    name: &Key,
    own: &Glimpse,
    page: &Page,
) -> Option<(Bytes, Arc<Row>, Vec<Row>)> {
    let theirs = Row::decode(&page.row).ok()?;
    if unshared::strands(&own.row, &theirs) {
        return None;
    }
    let (mine, yours) = (own.row.receipts(), theirs.receipts());
    let (encoded, row) = if own.row.has_merged(&theirs) && mine.includes(yours) {
        (own.page.row.clone(), own.row.clone())
    } else {
        own.mend(turn, name, (page, &theirs)).then_some(())?;
        match theirs.has_merged(&own.row) && yours.includes(mine) {
            true => (page.row.clone(), Arc::new(theirs.clone())),
            false => {
                let row = own.row.merge(&theirs);
                let encoded = Bytes::from(row.encode());
                // The store has compared their receipts, and would have the aliases of any twins.
                let may_hide_twins = !(mine.includes(yours) || yours.includes(mine));
                (!may_hide_twins || turn.store.slot(name).ok()?.bytes() == encoded).then_some(())?;
                (encoded, Arc::new(row))
            }
        }
    };
    let copies = match expiry::is_involved(&row) {
        true => vec![Row::clone(&own.row), theirs],
        false => Vec::new(),
    };
    Some((encoded, row, copies))
}
