//! The receipts that a merge carries from the guest's cart to the shopper's.
//!
//! Two sides of a split may each merge another twin of one write. The guest's cart pairs those after the heal, but by then they have
//! left it. So a graft comes with receipts for the dots that it brings, and the shopper's cart pairs them as it does its own.
//!
//! A merge may move some fields of a write and not others, so each field gets a receipt. All of one is worked out from the guest's
//! receipt, so any number of merges carry the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use cartwheel_causal::{Allocation, Carts, Dot, Row, Span, Timestamp, derived_actor};
use cartwheel_ring::Key;

use super::{IdempotencyId, KeyedRequest, Receipt, lifetime};
use crate::Attempts;

const PURPOSE: &str = "cartwheel carried receipt";
/// A merge reads no more of the guest's receipts than this, which are the latest of each issuer.
pub(crate) const MOST_CARRIED: u64 = 2048;
/// A carried receipt outlasts the guest's, whose idempotency key may then be used again. So it is filed under the period in which its
/// write was made, and under the next too if a twin may have been made in that.
const PERIOD_MS: u64 = 3_600_000;
const TWINS_WITHIN_MS: u64 = 600_000;
const _: () = assert!(
    ((PERIOD_MS + TWINS_WITHIN_MS) as u128) < crate::timing::retries::RECORD_LIFE.as_millis()
);

/// The receipts that go with a graft.
#[derive(Debug, Clone, Default)]
pub struct Carried(Option<Arc<Vec<Receipt>>>);

impl Carried {
    /// For what is `sent` to a `cart`, given the `attempts` that a read of the guest's cart has found [with its receipts](crate::Read::with_receipts).
    pub fn of(attempts: &Attempts, carts: Carts, cart: &Key, sent: &Row) -> Self {
        let Some((receipts, _)) = attempts.0.as_deref() else {
            return Self::default();
        };
        let stamps = Vec::from_iter(carts.guest.live_stamps());
        let oldest = carts.guest.oldest_writes();
        // A busy line gives a write a later one's stamp. The receipt has its own time, though by one clock alone, and none
        // if an earlier release made it for an add.
        let made = |receipt: &Receipt, dots: Span| {
            let first = stamps.partition_point(|it| it.1.bound() <= dots.first());
            let &(field, _, stamp) = stamps.get(first)?;
            let (earliest, latest) = (oldest.get(field)?.0, stamp?.made);
            let own = Some(lifetime::unmarked(receipt.allocation.timestamp)).filter(|it| it.0 > 0);
            Some([
                latest,
                own.map_or(latest, |it| it.max(earliest).min(latest)),
            ])
        };
        // A store files the receipts of a partition's carts together.
        let route = [blake3::hash(carts.source).as_bytes(), cart.as_bytes()].concat();
        let mut carried = Vec::new();
        for receipt in receipts {
            for (place, dots) in (0..).zip(&receipt.allocation.spans) {
                let images = carts.images_in(sent, *dots);
                let periods = periods(made(receipt, *dots).unwrap_or_default());
                let periods = periods.into_iter().filter(|_| !images.is_empty());
                carried.extend(periods.map(|it| image(receipt, &route, [place, it], &images)));
            }
        }
        Self((!carried.is_empty()).then(|| carried.into()))
    }

    pub(crate) fn receipts(&self) -> &[Receipt] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

fn periods(times: [Timestamp; 2]) -> BTreeSet<u64> {
    let with_twins = times.map(|Timestamp(it)| [it, it.saturating_add(TWINS_WITHIN_MS)]);
    with_twins
        .as_flattened()
        .iter()
        .map(|it| it / PERIOD_MS)
        .collect()
}

/// The receipt for the `images` of one field's dots. `which` has the place of that field in the write, and the period.
fn image(receipt: &Receipt, route: &[u8], which: [u64; 2], images: &[Span]) -> Receipt {
    let salt = [which.map(u64::to_le_bytes).as_flattened(), route].concat();
    let id = blake3::derive_key(PURPOSE, &[&receipt.request.id.0[..], &salt].concat());
    let id = IdempotencyId(*id.first_chunk().expect("a hash is longer"));
    let lane = derived_actor(PURPOSE, &salt, receipt.dot.lane.0, None).lane(0);
    Receipt {
        dot: Dot {
            lane,
            ..receipt.dot
        },
        request: KeyedRequest {
            id,
            ..receipt.request
        },
        allocation: Allocation {
            spans: images.into(),
            timestamp: lifetime::unmarked(receipt.allocation.timestamp),
        },
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Lane, Stamp};

    use super::*;
    use crate::idempotency::aliases_among;

    /// What a merge sends of one attempt at an add, and carries with that.
    fn merged(issuer: u64, made: u64) -> (Row, Carried) {
        let (lane, made) = (Lane(issuer << 20), Timestamp(made));
        let dot = Dot { lane, counter: 0 };
        let stamp = Stamp {
            made,
            ..Stamp::default()
        };
        let guest = Row::live(b"mug", dot.span()).stamping(|_, _, _| Some(stamp));
        let receipt = Receipt {
            dot,
            request: KeyedRequest::of_hashes([7; 16], 1),
            allocation: Allocation {
                spans: [dot.span()].into(),
                ..Allocation::default()
            },
        };
        let attempts = Attempts(Some(Arc::new((vec![receipt], guest.clone().into()))));
        let carts = Carts {
            source: b"guest",
            guest: &guest,
            shopper: &Row::default(),
        };
        let cart = Key::new(cartwheel_ring::Space::Cart, b"ada").unwrap();
        let sent = guest.graft(b"guest");
        let carried = Carried::of(&attempts, carts, &cart, &sent);
        (sent, carried)
    }

    #[test]
    fn attempts_pair_at_any_time_of_day_but_not_with_a_later_use_of_their_key() {
        let forgotten = crate::timing::retries::RECORD_LIFE.as_millis() as u64;
        for first in (0..PERIOD_MS).step_by(50_000) {
            for (later, mugs) in [(0, 1), (120_000, 1), (forgotten, 2)] {
                let [(one, ones), (other, others)] = [merged(1, first), merged(2, first + later)];
                let aliases = aliases_among(ones.receipts().iter().chain(others.receipts()));
                assert_eq!(one.merge(&other).merge(&aliases).quantity(b"mug"), mugs);
            }
        }
    }
}
