//! How much carts will grow by the writes that this node has given dots, and that have yet to come.
//!
//! Without this, each of many writes that are made at once would be judged against the same empty cart.

use std::time::Duration;

use cartwheel_causal::{Row, Span};
use cartwheel_ring::Key;

use crate::issuer::Requester;
use crate::time::millis;
use crate::{Map, Time};

/// Less is not noted, so ordinary writes cost nothing here. A key's window of grants keeps their sum small.
const LEAST_BYTES: usize = 1 << 10;
/// A write that has not come by then is taken to be lost.
const LIFE: Duration = millis(10_000);
/// Further promises are not noted.
const MAX_PROMISES: usize = 1 << 14;

/// The growth that one request for dots was granted.
pub(super) struct Promise {
    pub requester: Requester,
    /// The first of the grant's spans.
    pub dots: Span,
    pub bytes: usize,
    pub made: Time,
}

#[derive(Default)]
pub(super) struct Promises {
    by_key: Map<Key, Map<Requester, Promise>>,
    keys: Map<Requester, Key>,
}

impl Promises {
    /// `row` is this node's copy.
    pub fn bytes(&self, key: &Key, row: &Row) -> usize {
        let promises = self.by_key.get(key).into_iter().flat_map(Map::values);
        promises
            .filter(|it| !row.has_seen(it.dots))
            .map(|it| it.bytes)
            .sum()
    }

    /// Says whether there was room for it, if it matters.
    pub fn add(&mut self, key: &Key, promise: Promise) -> bool {
        if promise.bytes < LEAST_BYTES {
            return true;
        }
        let has_room = self.keys.len() < MAX_PROMISES;
        if has_room {
            self.cancel(promise.requester);
            self.keys.insert(promise.requester, key.clone());
            let promises = self.by_key.entry(key.clone()).or_default();
            promises.insert(promise.requester, promise);
        }
        has_room
    }

    pub fn stored(&mut self, key: &Key, delta: &Row) {
        if let Some(promises) = self.by_key.get_mut(key) {
            for (requester, _) in promises.extract_if(|_, it| delta.has_seen(it.dots)) {
                self.keys.remove(&requester);
            }
        }
    }

    pub fn cancel(&mut self, requester: Requester) {
        if let Some(key) = self.keys.remove(&requester)
            && let Some(promises) = self.by_key.get_mut(&key)
        {
            promises.remove(&requester);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.by_key.retain(|_, promises| {
            for (requester, _) in promises.extract_if(|_, it| now - it.made >= LIFE) {
                self.keys.remove(&requester);
            }
            !promises.is_empty()
        });
    }
}
