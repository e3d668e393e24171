//! How big the holiday workload's carts are, and how they stay so.
//!
//! If every add opened a line, the mix of writes would drive every cart towards the same twelve lines and
//! wipe out the tail. So each cart has a fixed number of slots: an add fills an empty one, or else raises a
//! quantity. The biggest are wish lists, which nobody checks out.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::WriteKind;

const LARGEST_CART: u8 = 20;
const LARGEST_WISH_LIST: f64 = 200.0;
const WISH_LIST_SHARE: f64 = 0.015;
/// Set so that carts and wish lists together hold five lines on average.
const CART_SCALE: f64 = 6.7;

/// Sizes are dealt evenly down the ranks and ignore the seed. Drawn at random, one seed would give the
/// hottest cart 200 lines, and runs could not be compared.
pub fn slots(rank: u64) -> u8 {
    let quantile = (0.6 + rank as f64 * (5f64.sqrt() - 1.0) / 2.0).fract();
    if quantile < 1.0 - WISH_LIST_SHARE {
        let exponential = -(1.0 - quantile / (1.0 - WISH_LIST_SHARE)).ln();
        ((1.0 + CART_SCALE * exponential) as u8).min(LARGEST_CART)
    } else {
        let pareto = ((1.0 - quantile) / WISH_LIST_SHARE).powf(-1.0 / 1.5);
        (f64::from(LARGEST_CART + 1) * pareto).min(LARGEST_WISH_LIST) as u8
    }
}

pub fn is_wish_list(slots: u8) -> bool {
    slots > LARGEST_CART
}

/// The lines a cart starts with: those it would hold after a long run, so that there is no drift.
pub fn starting_lines(rank: u64) -> u8 {
    let (slots, mut lines, mut rng) = (slots(rank), 0, SmallRng::seed_from_u64(rank));
    if is_wish_list(slots) {
        return slots;
    }
    loop {
        lines = match WriteKind::of_percentile(rng.random_range(0..100)) {
            WriteKind::Add => slots.min(lines + 1),
            WriteKind::Set => lines.max(1),
            WriteKind::Remove => lines.saturating_sub(1),
            WriteKind::Clear => return lines,
        };
    }
}
