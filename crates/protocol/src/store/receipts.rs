//! The claims made under recent idempotency keys.
//!
//! They live on disk, so they cost no memory and outlast a crash. A node has no clock that outlasts one,
//! so they are filed by generation instead of by time: a new generation begins after each spell of
//! running, lookups try the last two, and older ones are dropped whole.

use std::time::Duration;

use bytes::Bytes;

use super::{Store, StoreUnavailable, layout};
use crate::Time;
use crate::replica::{Claim, ReceiptId};

/// A receipt is kept for at least this long: the promised two minutes, and slack.
const GENERATION: Duration = Duration::from_secs(180);

#[derive(Default)]
pub(super) struct Generations {
    current: u32,
    /// `None` until the first beat after the disk is opened.
    began: Option<Time>,
    /// How many more generations must begin before none on disk has receipts in it.
    to_expire: u8,
}

impl Store {
    pub(super) fn restore_generations(&mut self) -> Result<(), StoreUnavailable> {
        let stored = self.staging.get(layout::GENERATION)?;
        let current = stored.and_then(|bytes| bytes.first_chunk().copied()).map_or(0, u32::from_be_bytes);
        self.generations = Generations { current, began: None, to_expire: 2 };
        Ok(())
    }

    pub fn claims(&mut self, id: ReceiptId) -> Result<Vec<Claim>, StoreUnavailable> {
        let current = self.generations.current;
        for generation in (current.saturating_sub(1)..=current).rev() {
            if let Some(stored) = self.staging.get(&layout::receipt(generation, id))? {
                let claims = postcard::from_bytes(&stored);
                return claims.map_err(|_| self.staging.damaged("a stored receipt cannot be decoded"));
            }
        }
        Ok(Vec::new())
    }

    pub fn put_claims(&mut self, id: ReceiptId, claims: &[Claim]) {
        let encoded = postcard::to_stdvec(claims).expect("claims can be written to memory");
        self.staging.set(layout::receipt(self.generations.current, id), Some(encoded.into()));
        self.generations.to_expire = 2;
    }

    pub fn expire_receipts(&mut self, now: Time) {
        let generations = &mut self.generations;
        if generations.to_expire == 0 || now - *generations.began.get_or_insert(now) < GENERATION {
            return;
        }
        self.staging.drop_range(layout::receipts_from(0), layout::receipts_from(generations.current));
        *generations = Generations {
            current: generations.current + 1,
            began: Some(now),
            to_expire: generations.to_expire - 1,
        };
        let current = Bytes::copy_from_slice(&generations.current.to_be_bytes());
        self.staging.set(Bytes::from_static(layout::GENERATION), Some(current));
    }
}
