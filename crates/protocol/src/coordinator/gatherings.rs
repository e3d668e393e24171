//! The readers who have found a large cart, and are waiting for its labels.
//!
//! A read of a few fields fetches only those, and starts at once. Reads of a whole cart take turns, one gather
//! at a time for each cart, and all who are waiting share the next. So however many clients read one cart, it has
//! one load in flight to this node.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_causal::{Field, Row};
use cartwheel_ring::{Key, NodeId};

use super::gather::{Gather, Gathered, HeldCopy};
use super::readers::{Question, ReadConvoys, Reader};
use crate::local::Local;
use crate::message::Id;
use crate::store::LoadSize;
use crate::{Found, Part};

/// Readers share a gather of fields until it names this many.
const MAX_SHARED_FIELDS: usize = 256;

/// A reader whose quorum has been met.
pub(super) struct Waiter {
    pub reader: Reader,
    pub question: Question,
    /// With the stripped row.
    pub found: Found,
}

/// Some waiters, and the copies that their answer must cover.
#[derive(Default)]
struct Party {
    waiters: Vec<Waiter>,
    copies: BTreeMap<NodeId, Arc<Row>>,
}

/// A party whose gather has begun.
struct Gathering {
    gather: Gather,
    waiters: Vec<Waiter>,
    /// All the memory that its waiters have set aside.
    max_bytes: usize,
    /// If it is of a whole cart.
    turn_of: Option<Key>,
}

/// All of a coordinator's.
#[derive(Default)]
pub(super) struct Gatherings {
    under_way: Vec<Gathering>,
    /// For each cart that is being gathered whole, those who came too late for that.
    next_turns: BTreeMap<Key, Party>,
}

impl Gatherings {
    pub fn join(&mut self, local: &mut Local, key: &Key, copies: &[HeldCopy], waiters: Vec<Waiter>) {
        let mut fields = Vec::new();
        let mut party = Party::default();
        for waiter in waiters {
            let Part::Fields(wanted) = &waiter.reader.part else {
                self.next_turns.entry(key.clone()).or_default().add(waiter, copies);
                continue;
            };
            if !fields.is_empty() && fields.len() + wanted.len() > MAX_SHARED_FIELDS {
                self.start(local, key, Some(std::mem::take(&mut fields)), std::mem::take(&mut party));
            }
            fields.extend_from_slice(wanted);
            party.add(waiter, copies);
        }
        if !party.waiters.is_empty() {
            self.start(local, key, Some(fields), party);
        }
        self.start_turn_if_free(local, key);
    }

    fn start_turn_if_free(&mut self, local: &mut Local, key: &Key) {
        let is_busy = self.under_way.iter().any(|gathering| gathering.turn_of.as_ref() == Some(key));
        if !is_busy && let Some(party) = self.next_turns.remove(key) {
            self.start(local, key, None, party);
        }
    }

    fn start(
        &mut self,
        local: &mut Local,
        key: &Key,
        fields: Option<Vec<Field>>,
        Party { waiters, copies }: Party,
    ) {
        local.counters.gathers += 1;
        let turn_of = fields.is_none().then(|| key.clone());
        let max_bytes = waiters.iter().map(|waiter| waiter.reader.max_bytes).max().unwrap_or_default();
        let copies = copies.into_iter().map(|(holder, row)| HeldCopy { holder, row }).collect();
        let gather = Gather::new(local, key.clone(), fields, copies);
        self.under_way.push(Gathering { gather, waiters, max_bytes, turn_of });
    }

    pub fn awaiting(&mut self, id: Id) -> Option<&mut Gather> {
        self.under_way.iter_mut().map(|gathering| &mut gathering.gather).find(|gather| gather.awaits(id))
    }

    pub fn advance(&mut self, local: &mut Local, convoys: &mut ReadConvoys) {
        let mut place = 0;
        while let Some(Gathering { gather, waiters, max_bytes, .. }) = self.under_way.get_mut(place) {
            match gather.advance(local, *max_bytes) {
                Gathered::NotYet => {
                    place += 1;
                    continue;
                }
                Gathered::All(pieces) => {
                    let (pieces, small) = (Arc::new(pieces), LoadSize::usual(&local.settings));
                    for Waiter { reader, question, found } in waiters.drain(..) {
                        reader.answer(local, &question, found.with_pieces(&pieces, small, local.real_now));
                    }
                }
                Gathered::TooLarge { bytes } => {
                    waiters
                        .drain(..)
                        .for_each(|waiter| waiter.reader.turn_back(local, &waiter.question, bytes));
                }
                Gathered::HolderLost => {
                    waiters.drain(..).for_each(|waiter| {
                        waiter.reader.start_again(local, convoys, waiter.question, waiter.found)
                    });
                }
            }
            if let Some(key) = self.under_way.swap_remove(place).turn_of {
                self.start_turn_if_free(local, &key);
            }
        }
    }

    /// Readers who are only waiting their turn cost the node nothing, and are not counted.
    pub fn len(&self) -> usize {
        self.under_way.len()
    }
}

impl Party {
    fn add(&mut self, waiter: Waiter, copies: &[HeldCopy]) {
        self.waiters.push(waiter);
        for HeldCopy { holder, row } in copies {
            let held = self.copies.entry(*holder).or_insert_with(|| row.clone());
            if !Arc::ptr_eq(held, row) && !held.covers(row) {
                *held = Arc::new(held.merge(row));
            }
        }
    }
}
