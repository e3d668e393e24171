//! Closing the gaps of the offers that writes with idempotency keys have not taken.
//!
//! Such dots cannot [simply be ended](super::offers), since a lost past may have saved the write under them, and twins end together.
//! But for that reason they may end once the twin has. So the home remembers their receipt, as a **leftover**, and files it when
//! its row shows that. The alias that follows ends the dots, and is dropped at once. Filed sooner, it would stay as long as the line.

use std::time::Duration;

use cartwheel_causal::{Allocation, Dots, Row};
use cartwheel_ring::Key;

use crate::idempotency::{Receipt, Receipts, lifetime};
use crate::serve::Turn;
use crate::store::Parcel;
use crate::time::millis;
use crate::{Map, Time};

/// With this many, all are forgotten, and their dots stay gaps.
const MOST: usize = 1 << 14;
/// The pause between two looks at one grows with its age.
const LEAST_PAUSE: Duration = millis(200);
/// Its twin is looked for only for so long, which is more than a client has to resend a write.
const TWINS_PATIENCE: Duration = Duration::from_secs(150);

#[derive(Default)]
pub(super) struct Leftovers {
    /// With when the first of each key's is due.
    by_key: Map<Key, (Time, Vec<Leftover>)>,
    count: usize,
}

struct Leftover {
    receipt: Receipt,
    /// The dots under which its write was saved, once this node has that receipt.
    twin: Option<Allocation>,
    since: Time,
    due: Time,
}

impl Leftovers {
    /// Says how many had to be forgotten.
    pub fn add(&mut self, now: Time, key: Key, receipts: Vec<Receipt>) -> u64 {
        let forgotten = match self.count + receipts.len() > MOST {
            true => std::mem::take(self).count,
            false => 0,
        };
        self.count += receipts.len();
        let (due, all) = self.by_key.entry(key).or_default();
        *due = now;
        all.extend(receipts.into_iter().map(|receipt| Leftover {
            receipt,
            twin: None,
            since: now,
            due: now,
        }));
        forgotten as u64
    }

    /// Call when this node has been the home of a write to the key.
    pub fn review(&mut self, turn: &mut Turn, key: &Key) {
        let now = turn.now;
        let Some((due, all)) = (self.by_key.get_mut(key)).filter(|it| it.0 <= now) else {
            return;
        };
        let Some(row) = turn.store.row(key).ok().filter(|_| turn.takes_rows()) else {
            return;
        };
        let (ended, mut over) = (Dots::from_iter(row.ended().spans()), Vec::new());
        drop(row);
        self.count -= all.len();
        all.retain_mut(|it| {
            if it.due > now {
                return true;
            }
            it.due = now + LEAST_PAUSE.max((now - it.since) / 8);
            it.twin = it.twin.take().or_else(|| twin_of(turn, key, &it.receipt));
            let Some(twin) = &it.twin else {
                return now - it.since < TWINS_PATIENCE;
            };
            let has_ended =
                ended.includes(&lifetime::spans_of_changes(twin).iter().copied().collect());
            over.extend(has_ended.then(|| it.receipt.clone()));
            !has_ended
        });
        self.count += all.len();
        match all.iter().map(|it| it.due).min() {
            Some(next) => *due = next,
            None => _ = self.by_key.remove(key),
        }
        if !over.is_empty() {
            let receipts = Receipts::new(over, Dots::default());
            let row = Row::default().with_receipts(receipts.dots());
            let is_kept = (turn.keep(&Parcel::of_receipts(key.clone(), receipts), &row)).is_ok();
            turn.counters.allocations_voided += u64::from(is_kept);
        }
    }
}

fn twin_of(turn: &mut Turn, key: &Key, own: &Receipt) -> Option<Allocation> {
    let attempts = turn.store.attempts(turn.partition_of(key), own.request.id);
    let mut twins = attempts.ok()?.into_iter();
    Some(twins.find(|it| it.request == own.request)?.allocation)
}
