//! The writes that a holder has lately stored, so that it can tell a grantor which of its own it has too.

use crate::store::Digest;
use crate::timing::leases::RECEIPT_MEMORY;
use crate::{Map, Time};

/// In each of the two generations. Beyond this the older is forgotten early, which may cost a lease.
const MAX_RECEIPTS: usize = 1 << 17;

/// The digests of deltas.
#[derive(Default)]
pub(super) struct Receipts {
    generations: [Map<Digest, ()>; 2],
    newest_began: Time,
}

impl Receipts {
    pub fn add(&mut self, delta: Digest, now: Time) {
        if self.generations[0].len() >= MAX_RECEIPTS || now - self.newest_began >= RECEIPT_MEMORY {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.newest_began = now;
        }
        self.generations[0].insert(delta, ());
    }

    pub fn has(&self, delta: &Digest) -> bool {
        self.generations.iter().any(|it| it.contains_key(delta))
    }
}
