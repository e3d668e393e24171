//! The offers that a home has made, until it hears how their writes have ended.
//!
//! Dots that are offered and never stored would be a gap in the row for good. They are declared dead, but only once their
//! write is saved under other dots: a past that was lost may have saved it under these.

use std::collections::BTreeSet;

use cartwheel_causal::{Row, Span};
use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use crate::serve::{Outcome, Tag};
use crate::timing::serve::OFFER_LIFE;
use crate::{Map, Time};

/// Beyond this the oldest is forgotten, and its dots stay a gap.
const MAX_OPEN: usize = 1 << 16;
/// Less growth than this is not counted toward a cart's size, so ordinary writes cost nothing for it.
const LEAST_GROWTH: usize = 1 << 10;

/// An entry's request.
pub(super) type Asker = (NodeId, Tag);

pub(super) struct Open {
    pub key: Key,
    pub made: Time,
    /// The new dots in the offer, and those that it had under a witness that was late.
    pub dots: SmallVec<[Span; 1]>,
    pub earlier_dots: Vec<Span>,
    /// The most that it can add to its cart.
    pub growth: usize,
}

#[derive(Default)]
pub(super) struct Offers {
    open: Map<Asker, Open>,
    by_age: BTreeSet<(Time, Asker)>,
    /// Those whose growth counts.
    large: Map<Key, Vec<Asker>>,
}

impl Offers {
    /// Says whether another had to be forgotten.
    pub fn add(&mut self, asker: Asker, offer: Open) -> bool {
        if offer.growth >= LEAST_GROWTH {
            self.large.entry(offer.key.clone()).or_default().push(asker);
        }
        self.by_age.insert((offer.made, asker));
        self.open.insert(asker, offer);
        let oldest = self.by_age.first().filter(|_| self.open.len() > MAX_OPEN);
        oldest
            .copied()
            .and_then(|(_, asker)| self.remove(asker))
            .is_some()
    }

    pub fn remove(&mut self, asker: Asker) -> Option<Open> {
        let offer = self.open.remove(&asker)?;
        self.by_age.remove(&(offer.made, asker));
        if offer.growth >= LEAST_GROWTH
            && let Some(askers) = self.large.get_mut(&offer.key)
        {
            askers.retain(|it| *it != asker);
            if askers.is_empty() {
                self.large.remove(&offer.key);
            }
        }
        Some(offer)
    }

    /// What the offers to all but `asker` may add to `row`, which is this node's copy.
    pub fn growth(&self, key: &Key, row: &Row, asker: Asker, now: Time) -> usize {
        let others = self
            .large
            .get(key)
            .into_iter()
            .flatten()
            .filter(|it| **it != asker);
        let is_to_come = |it: &&Open| {
            now - it.made < OFFER_LIFE && it.dots.first().is_some_and(|dots| !row.has_seen(*dots))
        };
        others
            .map(|it| &self.open[it])
            .filter(is_to_come)
            .map(|it| it.growth)
            .sum()
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }
}

impl Open {
    /// The dots that no write will ever have, as dead.
    pub fn unused(&self, outcome: Outcome) -> Option<Row> {
        let offered = match outcome {
            Outcome::Unknown => return None,
            Outcome::SavedWithOffer => &[][..],
            Outcome::SavedWithOtherDots => &self.dots,
        };
        let mut unused = self.earlier_dots.iter().chain(offered).copied().peekable();
        unused.peek().is_some().then(|| Row::killing(unused))
    }
}
