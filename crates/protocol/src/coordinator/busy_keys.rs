//! The keys that an entry has seen to take very many writes. Their rows cannot afford unused dots, so their writes are
//! slower to leave a home. Those of a key that a home has lately called **hot** stay with its owners while any of them works.

use cartwheel_ring::Key;

use crate::serve::{Grant, Offer};
use crate::timing::serve::{HEAT_MEMORY, SLOWNESS_MEMORY};
use crate::{Map, Time};

/// A key is busy if one lane has had so many dots. A large quantity may pass for that, which costs only time in a fault.
const BUSY_DOTS: u64 = 32;
/// With this many, all are forgotten. One that is still busy is back with its next offer.
const MAX_KEYS: usize = 4096;

/// Each with the time until which it is hot.
#[derive(Default)]
pub(super) struct BusyKeys(Map<Key, Time>);

impl BusyKeys {
    pub fn note(&mut self, key: &Key, offer: &Offer, is_large: bool, now: Time) {
        let is_far_along = |grant: &Grant| matches!(grant, Grant::Dots(dots, _) if dots.spans.iter().any(|it| it.start >= BUSY_DOTS));
        if offer.is_hot || (offer.grants.iter().any(is_far_along) && !self.contains(key)) {
            if self.0.len() >= MAX_KEYS {
                self.0.clear();
            }
            // Each of hundreds of entries gets few offers, and none while the owners stall.
            let memory = if is_large {
                HEAT_MEMORY
            } else {
                SLOWNESS_MEMORY
            };
            self.0
                .insert(key.clone(), now + memory * offer.is_hot.into());
        }
    }

    /// No offer says so while its writes are stalled.
    pub fn keep_hot(&mut self, key: &Key, now: Time) {
        if let Some(until) = self.0.get_mut(key) {
            *until = now + HEAT_MEMORY;
        }
    }

    pub fn is_hot(&self, key: &Key, now: Time) -> bool {
        self.0.get(key).is_some_and(|until| now < *until)
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }
}
