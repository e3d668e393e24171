//! The offers that a home has made, until it hears how their writes have ended.
//!
//! Dots that are numbered and never stored would be a gap in the row for good, so they are declared dead, or superseded in their line. Either end may have been
//! put back to a snapshot, so that takes three things:
//!
//! 1. A witness has acknowledged them. Otherwise a lost past may have given them to another write.
//! 2. Their write is saved under other dots. A lost past may have saved it under these.
//! 3. It has no idempotency key. The lost past's copy would be its twin, and twins die together. Such dots are
//!    [left over](super::leftovers) instead.

use cartwheel_causal::{Field, Row, Span};
use cartwheel_channel::Fate;
use cartwheel_ring::{Key, NodeId, tighten};
use smallvec::SmallVec;

use super::witnesses::Step;
use crate::idempotency::Receipt;
use crate::serve::{Outcome, Peers, Tag};
use crate::timing::serve::OFFER_LIFE;
use crate::{Map, Time};

/// Beyond this the oldest are forgotten, and their dots stay gaps.
const MAX_OPEN: usize = 1 << 16;
/// Unused dots wait for no more steps than this, and further ones stay a gap. A witness that is late is sent no other.
const MAX_AWAITED_STEPS: usize = 16;

/// A key with more than so many is hot.
const HOT: usize = 32;
/// Hundreds of entries must know that before its owners stall. With so many at a time, it will be hot before any write is late.
const HOT_IN_A_LARGE_CLUSTER: usize = 4;

/// An entry's request.
pub(super) type Asker = (NodeId, Tag);
/// Each with its line, if it was to be units or a value in a cart.
pub(super) type Spans = SmallVec<[(Span, Option<Field>); 1]>;

/// One numbering of a request.
pub(super) struct Numbered {
    /// Of all its new dots.
    pub first: Option<Span>,
    /// The new dots of its writes that have no idempotency key.
    pub unkeyed: Spans,
    /// The receipts of the others.
    pub keyed: Vec<Receipt>,
    /// The most that it can add to its cart.
    pub growth: usize,
}

/// What no write has taken of one key's offers.
#[derive(Default)]
pub(super) struct Unused {
    pub unkeyed: Spans,
    pub keyed: Vec<Receipt>,
}

struct Open {
    key: Key,
    made: Time,
    /// Each with the step that followed, if it needed one. Only the last can have been offered.
    numberings: SmallVec<[(Numbered, Option<Step>); 1]>,
}

/// What the open offers of one cart may add to it.
#[derive(Default)]
struct Promised {
    total: usize,
    by_asker: SmallVec<[(Asker, usize); 1]>,
}

#[derive(Default)]
pub(super) struct Offers {
    open: Map<Asker, Open>,
    promised: Map<Key, Promised>,
    /// The dots that are to be declared dead, by the step that they wait for.
    unused: Vec<(Option<Step>, Map<Key, Unused>)>,
}

impl Offers {
    pub fn add(
        &mut self,
        asker: Asker,
        key: &Key,
        numbered: Numbered,
        step: Option<Step>,
        now: Time,
    ) {
        let open = self.open.entry(asker).or_insert_with(|| Open {
            key: key.clone(),
            made: now,
            numberings: SmallVec::new(),
        });
        if !open.numberings.is_empty() {
            withdraw(&mut self.promised, &open.key, asker);
        }
        if numbered.growth > 0 {
            let promised = self.promised.entry(key.clone()).or_default();
            promised.total += numbered.growth;
            promised.by_asker.push((asker, numbered.growth));
        }
        open.numberings.push((numbered, step));
    }

    /// Says how many had to be forgotten.
    pub fn make_room(&mut self) -> u64 {
        const AT_ONCE: usize = MAX_OPEN / 64;
        if self.open.len() < MAX_OPEN {
            return 0;
        }
        let mut by_age = Vec::from_iter(self.open.iter().map(|(asker, it)| (it.made, *asker)));
        let (oldest, ..) = by_age.select_nth_unstable(AT_ONCE);
        oldest.iter().for_each(|(_, asker)| _ = self.remove(*asker));
        AT_ONCE as u64
    }

    /// Whether the key is hot, with so many further writes.
    pub fn is_hot(&self, key: &Key, further: usize, peers: &Peers) -> bool {
        further + self.promised.get(key).map_or(0, |it| it.by_asker.len())
            > if peers.is_large() {
                HOT_IN_A_LARGE_CLUSTER
            } else {
                HOT
            }
    }

    /// Whether its last numbering had new dots, and so a witness.
    pub fn has_new_dots(&self, asker: Asker) -> bool {
        let last = self.open.get(&asker).and_then(|it| it.numberings.last());
        last.is_some_and(|(it, _)| it.first.is_some())
    }

    /// The offer will not be taken, so it adds nothing to its cart.
    pub fn withdraw(&mut self, asker: Asker) {
        if let Some(offer) = self.open.get(&asker) {
            withdraw(&mut self.promised, &offer.key, asker);
        }
    }

    fn remove(&mut self, asker: Asker) -> Option<Open> {
        let offer = self.open.remove(&asker)?;
        withdraw(&mut self.promised, &offer.key, asker);
        tighten(&mut self.open);
        tighten(&mut self.promised);
        Some(offer)
    }

    /// Gives the key, if there was such an offer.
    pub fn close(&mut self, peers: &Peers, asker: Asker, outcome: Outcome) -> Option<Key> {
        let Open {
            key,
            mut numberings,
            ..
        } = self.remove(asker)?;
        match outcome {
            Outcome::SavedWithOtherDots => {}
            Outcome::SavedWithOffer => _ = numberings.pop(),
            // Its client may have sent it again elsewhere.
            Outcome::Unknown | Outcome::Withdrawn => {
                (numberings.iter_mut()).for_each(|(it, _)| it.unkeyed.clear())
            }
        }
        for (numbered, step) in numberings
            .into_iter()
            .filter(|(it, _)| !(it.unkeyed.is_empty() && it.keyed.is_empty()))
        {
            let step = step.filter(|it| it.fate(peers) != Fate::Acknowledged);
            if self.unused.iter().all(|(it, _)| *it != step)
                && (step.is_none() || self.unused.len() < MAX_AWAITED_STEPS)
            {
                self.unused.push((step, Map::default()));
            }
            if let Some((_, dots)) = self.unused.iter_mut().find(|(it, _)| *it == step) {
                let unused = dots.entry(key.clone()).or_default();
                unused.unkeyed.extend(numbered.unkeyed);
                unused.keyed.extend(numbered.keyed);
            }
        }
        Some(key)
    }

    /// The dots that no write will ever have, and that may now be declared dead.
    pub fn take_unused(&mut self, peers: &Peers) -> Vec<(Key, Unused)> {
        let mut dead = Vec::new();
        self.unused.retain_mut(|(step, dots)| {
            let fate = step.map_or(Fate::Acknowledged, |it| it.fate(peers));
            if fate == Fate::Acknowledged {
                dead.extend(dots.drain());
            }
            fate == Fate::Waiting
        });
        dead
    }

    /// No less than [`Self::growth`], and it takes no time.
    pub fn growth_at_most(&self, key: &Key) -> usize {
        self.promised.get(key).map_or(0, |it| it.total)
    }

    /// What the open offers may add to `row`, which is this node's copy.
    pub fn growth(&self, key: &Key, row: &Row, now: Time) -> usize {
        let is_to_come = |offer: &Open| {
            let first = offer.numberings.last().and_then(|(it, _)| it.first);
            now - offer.made < OFFER_LIFE && first.is_some_and(|dots| !row.has_seen(dots))
        };
        let promises = self
            .promised
            .get(key)
            .into_iter()
            .flat_map(|it| &it.by_asker);
        promises
            .filter(|(asker, _)| is_to_come(&self.open[asker]))
            .map(|(_, growth)| growth)
            .sum()
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }
}

fn withdraw(all: &mut Map<Key, Promised>, key: &Key, asker: Asker) {
    if let Some(promised) = all.get_mut(key)
        && let Some(place) = promised.by_asker.iter().position(|(it, _)| *it == asker)
    {
        promised.total -= promised.by_asker.remove(place).1;
        if promised.by_asker.is_empty() {
            all.remove(key);
        }
    }
}
