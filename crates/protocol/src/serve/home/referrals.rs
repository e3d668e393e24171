//! Keeping a cart from gathering twins while its clients send adds through several data centers at once.
//!
//! Each pair of twins costs a row an alias for as long as its line stays. Attempts become twins only if different homes number them,
//! or one does before it has stored the first. So once a cart has many aliases and still gains some, its other homes **refer** adds
//! with idempotency keys to one owner for their dots, and that remembers its offers until it has their receipts. The delta is
//! still saved by the near home.
//!
//! That costs such an add a round trip between data centers, and nothing rests on it: homes that choose different owners, as in
//! a cut, only make twins again.

use std::time::Duration;

use cartwheel_ring::{Key, NodeId};

use super::grants::Known;
use crate::idempotency::{IdempotencyId, Receipt};
use crate::serve::{Duty, Grant, Number, Offer, Standing, Turn, Wanted};
use crate::{Map, Time};

/// A cart may have so many. Each is about ten bytes.
const FEW_ALIASES: usize = 32;
/// Referrals hide whether clients still resend. So they end after this long for each alias, and begin again with the next twin.
const SPELL_PER_ALIAS: Duration = Duration::from_secs(1);
const LONGEST_SPELL: Duration = Duration::from_secs(600);
/// With this many, all are forgotten.
const MOST_KEYS: usize = 1024;
/// An offer is remembered for at least so long, or until so many more have been made.
const OFFER_MEMORY: Duration = Duration::from_secs(1);
const MOST_OFFERS: usize = 1 << 13;

#[derive(Default)]
pub(super) struct Referrals {
    /// The carts that have had many aliases: how many each had last, and until when its adds are referred.
    carts: Map<Key, (usize, Time)>,
    /// Those carts' latest offers, and the ones before.
    offered: [Map<IdempotencyId, Receipt>; 2],
    offered_since: Time,
}

impl Referrals {
    /// The owner that is to number these writes, if that is another node. Otherwise the offers to their earlier attempts become `known`.
    pub fn consider(&mut self, turn: &Turn, number: &Number, known: &mut Known) -> Option<NodeId> {
        let (key, count) = (&number.key, known.row()?.aliases().count());
        let until = self.spell(turn.now, key, count)?;
        let adds = |it: &Wanted| it.needs.iter().any(|need| need.value_bytes == 0);
        if turn.now < until
            && number.options.may_be_referred
            && (number.writes.iter()).any(|it| it.request.is_some() && adds(it))
            && let Some(other) = first_prompt_owner(turn, key).filter(|it| *it != turn.me)
        {
            return Some(other);
        }
        self.forget(turn.now);
        known.add_attempts(&number.writes, |write| {
            let id = write.request?.id;
            self.offered.iter().find_map(|it| it.get(&id)).cloned()
        });
        None
    }

    /// When the referrals of a cart with so many aliases end. `None` if it has few, and they are over.
    fn spell(&mut self, now: Time, key: &Key, count: usize) -> Option<Time> {
        let spell_for = |count: usize| now + LONGEST_SPELL.min(SPELL_PER_ALIAS * count as u32);
        let Some((last, until)) = self.carts.get_mut(key) else {
            if count <= FEW_ALIASES {
                return None;
            } else if self.carts.len() >= MOST_KEYS {
                self.carts.clear();
            }
            // Its twins may be old.
            let until = spell_for(FEW_ALIASES);
            self.carts.insert(key.clone(), (count, until));
            return Some(until);
        };
        if count > std::mem::replace(last, count).max(FEW_ALIASES) {
            *until = spell_for(count);
        }
        let until = Some(*until).filter(|it| count > FEW_ALIASES || now < *it);
        if until.is_none() {
            self.carts.remove(key);
        }
        until
    }

    /// The offer's witness has acknowledged it.
    pub fn note_offer(&mut self, now: Time, number: &Number, offer: &Offer) {
        if self.carts.is_empty() || !self.carts.contains_key(&number.key) {
            return;
        }
        self.forget(now);
        for (write, grant) in number.writes.iter().zip(&offer.grants) {
            if let (Some(request), &Grant::Dots(ref dots, Some(dot))) = (write.request, grant) {
                let receipt = Receipt {
                    dot,
                    request,
                    allocation: dots.clone(),
                };
                self.offered[0].insert(request.id, receipt);
            }
        }
    }

    fn forget(&mut self, now: Time) {
        let age = now - self.offered_since;
        if age >= OFFER_MEMORY || self.offered[0].len() >= MOST_OFFERS {
            let latest = Some(std::mem::take(&mut self.offered[0]));
            self.offered[1] = (latest.filter(|_| age < 2 * OFFER_MEMORY)).unwrap_or_default();
            self.offered_since = now;
        }
    }
}

/// Only an owner refers, since an entry turns to any other node for want of one.
fn first_prompt_owner(turn: &Turn, key: &Key) -> Option<NodeId> {
    let owners = turn.view.ring().owners(turn.partition_of(key));
    let is_prompt = |it: &NodeId| {
        *it == turn.me || turn.peers.standing(*it, Duty::Numbering) == Standing::Prompt
    };
    (owners.iter().copied().find(is_prompt)).filter(|_| owners.contains(&turn.me))
}
