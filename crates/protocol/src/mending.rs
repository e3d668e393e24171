//! Rows that are sent to a copy which is behind, at once and with no reply. Repair makes up for any that are lost.

use std::time::Duration;

use cartwheel_causal::{Dot, Dots, Row, Weight};
use cartwheel_ring::{Key, Space};

use crate::local::{Local, ReplyTo};
use crate::message::ReplicaRequest;
use crate::store::StoreUnavailable;
use crate::time::millis;
use crate::{Map, Time, Traffic};

/// A copy that is full of gaps asks the owners for the whole row, at most this often.
const BACKFILL_INTERVAL: Duration = millis(200);
const MAX_BACKFILLS: usize = 256;
/// A copy with more gaps than writes in flight explain is missing a share of a hot key's writes, as a stand-in's
/// does, and each gap costs it a run. Burials likewise wait for dots that an owner has.
const MAX_GAPS: usize = 24;
/// A gap that a backfill has left is most likely of dots that no write has. It is not counted again for so long.
const GAP_MEMORY: Duration = millis(5000);
/// A copy that lacks more receipts than this is not sent the row, which without them would count retries twice.
const MAX_RECEIPTS: u64 = 2048;

#[derive(Default)]
pub(crate) struct Backfills {
    /// When each key was last looked at.
    seen: Map<Key, Time>,
    /// When it was last asked for, and the gaps that it had then.
    asked: Map<Key, (Time, Dots)>,
}

pub(crate) fn is_ragged(row: &Row) -> bool {
    (row.run_count() > MAX_GAPS && row.gaps() > MAX_GAPS) || row.burial_count() > MAX_GAPS
}

impl Backfills {
    pub fn beat(&mut self, now: Time) {
        self.seen.retain(|_, at| now - *at < BACKFILL_INTERVAL);
        self.asked.retain(|_, (at, _)| now - *at < GAP_MEMORY);
    }

    /// For a copy that [is ragged](is_ragged).
    pub fn ask(&mut self, local: &mut Local, key: Key) {
        if self.seen.len() >= MAX_BACKFILLS || self.seen.contains_key(&key) {
            return;
        }
        self.seen.insert(key.clone(), local.now);
        let Ok(own) = local.store.row(&key) else {
            return;
        };
        let gaps = Dots::from_iter(own.gap_spans());
        if let Some((_, old)) = self.asked.get(&key)
            && gaps.without(old).spans().len() <= MAX_GAPS
            && own.burial_count() <= MAX_GAPS
        {
            return;
        }
        if self.asked.len() < MAX_BACKFILLS || self.asked.contains_key(&key) {
            self.asked.insert(key.clone(), (local.now, gaps));
        }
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
            } else if key.space() == Space::Cart
                && !local.owners_of(key).contains(&from.node)
                && let Some(parcel) = (local.peers.arrears).take(local.now, key, from.node, held)
            {
                local.answer(from, ReplicaRequest::Mend(parcel));
            }
        }
    }
    Ok(())
}
