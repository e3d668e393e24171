//! What an owner sends a ragged stand-in that cannot be sent its row.
//!
//! A row goes only with its [receipts](crate::idempotency), and a busy cart has millions that a stand-in lacks. But that needs none
//! of the cart's past. Its gaps and burials are from the writes of other homes, and from what its owners have
//! [settled](crate::serve::Turn::settle_burials). So the owner keeps those as its **arrears** between one request and the next. The stand-in
//! then has whole writes with their receipts, as if each home had sent them there.

use std::time::Duration;

use cartwheel_causal::{Dots, Row};
use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use crate::idempotency::Receipts;
use crate::serve::SharedDelta;
use crate::store::Parcel;
use crate::{Map, Time};

/// Those that are not asked for in this time are dropped. Their stand-in keeps a gap in each lane.
const LIFE: Duration = Duration::from_secs(10);
/// So are those that would pass either of these, for one cart or in all.
const MOST_BYTES: usize = 1 << 20;
const MOST_BYTES_IN_ALL: usize = 8 << 20;
/// What a cart, and each of its deltas, counts for beside its bytes.
const OVERHEAD: usize = 512;

#[derive(Default)]
pub(crate) struct Arrears {
    by_key: Map<Key, SmallVec<[Owed; 1]>>,
    bytes: usize,
    swept: Time,
}

struct Owed {
    stand_in: NodeId,
    since: Time,
    deltas: Vec<SharedDelta>,
    settled: Row,
    bytes: usize,
}

impl Arrears {
    /// All that has been noted since the stand-in last asked, if anything has. It has the receipts that are `held`.
    pub fn take(&mut self, now: Time, key: &Key, stand_in: NodeId, held: &Dots) -> Option<Parcel> {
        let fresh = Owed {
            stand_in,
            since: now,
            deltas: Vec::new(),
            settled: Row::default(),
            bytes: OVERHEAD,
        };
        let mut all = self.by_key.get_mut(key).into_iter().flatten();
        let Some(known) = all.find(|it| it.stand_in == stand_in) else {
            if self.bytes < MOST_BYTES_IN_ALL {
                self.bytes += OVERHEAD;
                self.by_key.entry(key.clone()).or_default().push(fresh);
            }
            return None;
        };
        let owed = std::mem::replace(known, fresh);
        self.bytes -= owed.bytes - OVERHEAD;
        owed.into_parcel(key, held)
    }

    /// This owner has merged another home's write. Says how many stand-ins' arrears had no room for it.
    pub fn note_write(&mut self, delta: &SharedDelta) -> u64 {
        if self.by_key.is_empty() {
            return 0;
        }
        let Some(all) = self.by_key.get_mut(&delta.parcel.key) else {
            return 0;
        };
        let (bytes, count) = (OVERHEAD + delta.parcel.bytes(), all.len());
        all.retain(|it| {
            it.deltas.push(delta.clone());
            (it.bytes, self.bytes) = (it.bytes + bytes, self.bytes + bytes);
            let fits = it.bytes <= MOST_BYTES && self.bytes <= MOST_BYTES_IN_ALL;
            self.bytes -= if fits { 0 } else { it.bytes };
            fits
        });
        (count - all.len()) as u64
    }

    /// This owner has taken these dots for dead.
    pub fn note_settled(&mut self, key: &Key, dead: &Row) {
        (self.by_key.get_mut(key).into_iter().flatten()).for_each(|it| it.settled.merge_in(dead));
    }

    pub fn tick(&mut self, now: Time) {
        if now - self.swept < LIFE / 10 {
            return;
        }
        self.swept = now;
        self.by_key.retain(|_, all| {
            all.retain(|it| now - it.since < LIFE);
            !all.is_empty()
        });
        self.bytes = self.by_key.values().flatten().map(|it| it.bytes).sum();
    }
}

impl Owed {
    fn into_parcel(self, key: &Key, held: &Dots) -> Option<Parcel> {
        let rows = self.deltas.iter().filter_map(|it| it.row().cloned());
        let row = Row::merge_all(&mut Vec::from_iter(rows.chain([self.settled])));
        let receipts = (self.deltas.iter()).flat_map(|it| it.parcel.receipts.values());
        let receipts = receipts.filter(|it| !held.contains(it.dot)).cloned();
        (!row.is_empty()).then(|| Parcel {
            receipts: Receipts::new(receipts.collect(), Dots::default()),
            ..Parcel::bare(key.clone(), row.encode().into())
        })
    }
}
