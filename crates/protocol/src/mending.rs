//! Rows that are sent to a copy which is behind, at once and with no reply. Repair makes up for any that are lost.

use std::time::Duration;

use cartwheel_causal::{Dot, Dots, Span};
use cartwheel_ring::Key;

use crate::local::{Local, ReplyTo};
use crate::message::ReplicaRequest;
use crate::store::StoreUnavailable;
use crate::time::millis;
use crate::{Map, Time, Traffic};

/// A copy that is full of gaps asks the owners for the whole row, at most this often.
const BACKFILL_INTERVAL: Duration = millis(200);
const MAX_BACKFILLS: usize = 256;
/// An owner that lacks more receipts than this is left to pull them.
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
                && (!local
                    .partitions
                    .of(local.partition_of(&parcel.key))
                    .is_owner
                    || local.turn().has_receipts_for(parcel, &row)?)
            {
                local.turn().keep(parcel, &row)?;
            }
        }
        ReplicaRequest::Backfill(key, held) => {
            let row = local.store.row(key)?;
            let is_owner = local.owners_of(key).contains(&from.node);
            if let Some(lacked) = receipts_to_send(row.receipts(), held, is_owner) {
                let unwanted = row.receipts().without(&lacked);
                let (parcel, _) = local.store.parcel(key, Dot::FIRST, &unwanted)?;
                local.answer(from, ReplicaRequest::Mend(parcel));
            }
        }
    }
    Ok(())
}

/// Those of its `own` that a node sends with a backfill. `None` if the row is not to go.
fn receipts_to_send(own: &Dots, held: &Dots, is_for_owner: bool) -> Option<Dots> {
    let lacked = own.without(held);
    if lacked.count() <= MAX_RECEIPTS {
        return Some(lacked);
    }
    // A hot cart has millions, and a stand-in needs only to close its gaps.
    let to_the_tip = |it: Span| Span {
        end: held.end_of(it.lane),
        ..it
    };
    let gaps = lacked.and(&held.spans().map(to_the_tip).collect());
    (!is_for_owner).then(|| gaps.latest(MAX_RECEIPTS))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dots(start: u64, end: u64) -> Dots {
        let lane = cartwheel_causal::Lane(1);
        Dots::from_iter([Span { lane, start, end }])
    }

    #[test]
    fn a_backfill_never_brings_the_whole_past_of_a_hot_cart() {
        let (own, held) = (dots(0, 9000), dots(8000, 8001).or(&dots(8005, 8006)));
        assert_eq!(receipts_to_send(&own, &held, false), Some(dots(8001, 8005)));
        assert_eq!(receipts_to_send(&own, &held, true), None);
        assert_eq!(
            receipts_to_send(&own, &dots(0, 8000), true),
            Some(dots(8000, 9000))
        );
    }
}
