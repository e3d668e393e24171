//! Rows that are sent to a copy which is behind, at once and with no reply. Repair makes up for any that are lost.

use std::time::Duration;

use cartwheel_causal::{Dot, Weight};
use cartwheel_ring::Key;

use crate::local::{Local, ReplyTo};
use crate::message::ReplicaRequest;
use crate::store::StoreUnavailable;
use crate::time::millis;
use crate::{Map, Time, Traffic};

/// A copy that is full of gaps asks the owners for the whole row, at most this often.
const BACKFILL_INTERVAL: Duration = millis(200);
const MAX_BACKFILLS: usize = 256;
/// A copy that lacks more receipts than this is sent nothing. A row without them would count retries twice.
const MAX_RECEIPTS: u64 = 2048;

#[derive(Default)]
pub(crate) struct Backfills(Map<Key, Time>);

impl Backfills {
    pub fn beat(&mut self, now: Time) {
        self.0.retain(|_, asked| now - *asked < BACKFILL_INTERVAL);
    }

    pub fn ask(&mut self, local: &mut Local, key: Key) {
        if self.0.len() < MAX_BACKFILLS && !self.0.contains_key(&key) {
            self.0.insert(key.clone(), local.now);
            let Ok(own) = local.store.row(&key) else {
                return;
            };
            // Each owner is an issuer, and the only one sure to have no gaps in its own lanes.
            for &owner in local.owners_of(&key).iter() {
                if owner != local.me && !local.is_down(owner) {
                    local.counters.backfills += 1;
                    local.send(
                        owner,
                        Traffic::Request,
                        ReplicaRequest::Backfill(key.clone(), own.receipts().clone()),
                    );
                }
            }
        }
    }
}

/// It may be run again for the same request, as `store/cold.rs` explains.
pub(crate) fn receive(
    local: &mut Local,
    from: ReplyTo,
    request: &ReplicaRequest,
) -> Result<(), StoreUnavailable> {
    match request {
        ReplicaRequest::Mend(parcel) => {
            if let Some(row) = parcel.open().filter(|_| local.can_write())
                && local.turn().has_receipts_for(parcel, &row)?
            {
                let (key, merged) = (&parcel.key, local.turn().keep(parcel, &row)?.row);
                let (partition, owners) = (local.partition_of(key), local.owners_of(key));
                let turn = &mut local.turn();
                if from.node != turn.me
                    && owners.contains(&from.node)
                    && turn.reaches_most_owners(partition)
                {
                    turn.settle_burials(key, &merged, Weight::AnyDisks);
                }
            }
        }
        ReplicaRequest::Backfill(key, held) => {
            let row = local.store.row(key)?;
            if row.receipts().without(held).count() <= MAX_RECEIPTS {
                let (parcel, _) = local.store.parcel(key, Dot::FIRST, held)?;
                local.answer(from, ReplicaRequest::Mend(parcel));
            }
        }
    }
    Ok(())
}
