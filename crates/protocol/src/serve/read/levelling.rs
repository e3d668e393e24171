//! Bringing the copies of a busy cart **level** in their [receipts](crate::idempotency), after a cut.
//!
//! No copy takes another's row until it has that one's receipts, and no read merges them until they are compared. Each read could
//! [see to that](super::sharing) itself, but a busy cart has hundreds at once, and thousands of receipts. So a node moves them once
//! for each key, several pages at a time, while its readers wait. They then begin again, so nothing here decides what they are shown.
//!
//! A node first fetches what it lacks itself. The others mostly have readers too, and have done the same by its next ballot.

use cartwheel_causal::Dots;
use cartwheel_ring::{Key, NodeId};

use crate::Time;
use crate::idempotency::RECEIPT_BYTES;
use crate::message::Id;
use crate::serve::{Peers, Reply, Request, Standing, Tag, ToReplica, Turn, Waiter, Wake};
use crate::store::Parcel;
use crate::timing::read::LEVELLING_PATIENCE;
use crate::timing::serve::ASK_AGAIN_AFTER;

/// A read moves fewer itself, which spares it a second ballot.
pub(super) const MANY: u64 = 512;
/// Clients wait for a millisecond or two while either end works through so many.
const PAGE: u64 = 2048;
/// That is 400 KB.
const MOST_PAGES: usize = 8;

/// The receipts that one replica is to get from another.
pub(crate) struct Leg {
    from: NodeId,
    to: NodeId,
    /// Those that are in no page yet.
    rest: Dots,
}

/// One page, on its way here from its source, or from here to its receiver.
struct Transit {
    leg: usize,
    round: u16,
    node: NodeId,
    /// With its size or its reply's, until the node has credit.
    unsent: Option<(ToReplica, usize)>,
}

pub(crate) struct Levelling {
    key: Key,
    waiter: Waiter,
    legs: Vec<Leg>,
    pages: Vec<Transit>,
    rounds: u16,
    last_reply: Time,
    has_failed: bool,
}

impl Leg {
    /// What is to be moved among some copies, each with its node, whether that votes, and its receipts. Mostly nothing.
    pub(super) fn between(me: NodeId, copies: &[(NodeId, bool, &Dots)]) -> Vec<Self> {
        let mut legs = Vec::new();
        for (to, _, held) in copies.iter().filter(|(_, votes, _)| *votes) {
            let mut held = Dots::clone(held);
            let (own, others) = (
                |it: &&(NodeId, _, _)| it.0 == me,
                |it: &&(NodeId, _, _)| it.0 != me,
            );
            for (from, _, theirs) in copies
                .iter()
                .filter(own)
                .chain(copies.iter().filter(others))
            {
                let rest = theirs.without(&held);
                if rest.count() > MANY {
                    held = held.or(&rest);
                    legs.push(Self {
                        from: *from,
                        to: *to,
                        rest,
                    });
                }
            }
        }
        if legs.iter().any(|it| it.to == me) {
            legs.retain(|it| it.to == me);
        }
        legs
    }

    /// Pages that are given go from the top, to meet those that their receiver may be fetching.
    fn next_page(&mut self, me: NodeId) -> Dots {
        let page = match self.to == me {
            true => self.rest.lowest(PAGE),
            false => (self.rest).without(&self.rest.lowest(self.rest.count().saturating_sub(PAGE))),
        };
        self.rest = self.rest.without(&page);
        page
    }
}

impl Levelling {
    pub fn new(turn: &mut Turn, id: Id, key: Key, mut legs: Vec<Leg>) -> Self {
        // The ballot may have left before the last one ended.
        for leg in legs.iter_mut().filter(|it| it.to == turn.me) {
            leg.rest = (leg.rest).without(&turn.store.receipt_dots(&key).unwrap_or_default());
        }
        Self {
            key,
            waiter: Waiter {
                since: turn.now,
                id,
                is_at_home: false,
                count: 1,
            },
            legs,
            pages: Vec::new(),
            rounds: 0,
            last_reply: turn.now,
            has_failed: false,
        }
    }

    /// Once it has ended, says whether it got through.
    pub fn advance(&mut self, turn: &mut Turn, wake: &mut Wake) -> Option<bool> {
        for (place, leg) in self.legs.iter_mut().enumerate() {
            while self.pages.len() < MOST_PAGES && !leg.rest.is_empty() {
                let page = leg.next_page(turn.me);
                let bytes = page.count() as usize * RECEIPT_BYTES;
                self.rounds = self.rounds.wrapping_add(1);
                self.pages.push(Transit {
                    leg: place,
                    round: self.rounds,
                    node: leg.from,
                    unsent: Some((ToReplica::Receipts(self.key.clone(), page), bytes)),
                });
            }
        }
        let is_silent = |it: &Transit| turn.peers.link(it.node) == Standing::Silent;
        self.has_failed |=
            turn.now - self.last_reply >= LEVELLING_PATIENCE || self.pages.iter().any(is_silent);
        if self.has_failed || self.pages.is_empty() {
            self.stop_waiting(turn.peers);
            return Some(!self.has_failed);
        }
        for Transit {
            round,
            node,
            unsent,
            ..
        } in &mut self.pages
        {
            let tag = Tag {
                id: self.waiter.id,
                round: *round,
            };
            if let Some((_, bytes)) = *unsent {
                let request = || Request::Replica(unsent.take().expect("it was just seen").0);
                turn.peers.request(*node, tag, self.waiter, bytes, request);
            }
        }
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, round: u16, reply: Reply) {
        let is_awaited = |it: &Transit| (it.round, it.node) == (round, from) && it.unsent.is_none();
        let Some(place) = self.pages.iter().position(is_awaited) else {
            return;
        };
        let page = self.pages.swap_remove(place);
        let leg = &mut self.legs[page.leg];
        self.last_reply = turn.now;
        match reply {
            Reply::Receipts(receipts) if !receipts.is_empty() => {
                turn.counters.receipts_levelled += receipts.values().len() as u64;
                let parcel = Parcel::of_receipts(self.key.clone(), receipts);
                let (bytes, wants_aliases) = (parcel.bytes(), false);
                self.rounds = self.rounds.wrapping_add(1);
                self.pages.push(Transit {
                    round: self.rounds,
                    node: leg.to,
                    unsent: Some((
                        ToReplica::Share {
                            parcel,
                            wants_aliases,
                        },
                        bytes,
                    )),
                    ..page
                });
            }
            Reply::Shared(shared) => leg.rest = leg.rest.without(&shared.receipts),
            _ => self.has_failed = true,
        }
    }

    fn stop_waiting(&self, peers: &mut Peers) {
        for node in self.legs.iter().flat_map(|it| [it.from, it.to]) {
            peers.stop_waiting(node, self.waiter);
        }
    }
}
