//! Bringing the copies of a busy cart **level** in their [receipts](crate::idempotency), after a cut.
//!
//! No copy takes another's row until it has that one's receipts, and no read merges them until they are compared. Each read could
//! [see to that](super::sharing) itself, but a busy cart has hundreds at once, and thousands of receipts. So a node moves them once
//! for each key, several pages at a time, while its readers wait. They then begin again, so nothing here decides what they are shown.
//!
//! A node first fetches what it lacks itself. The others mostly have readers too, and have done the same by its next ballot.
//!
//! While healed links [warm up](Peers::warming_up), a node levels its busiest carts **ahead** of their readers. It then has no ballot to go
//! by, and **surveys** each: it shares nothing with the other owner, whose reply says which receipts that has.

use cartwheel_causal::Dots;
use cartwheel_ring::{Key, NodeId, Space};

use crate::Time;
use crate::idempotency::{RECEIPT_BYTES, Receipts};
use crate::message::Id;
use crate::serve::{Peers, Reply, Request, Standing, Tag, ToReplica, Turn, Waiter, Wake};
use crate::store::{BUSY_ROW, Parcel, RowId};
use crate::timing::read::LEVELLING_PATIENCE;
use crate::timing::serve::ASK_AGAIN_AFTER;

/// A read moves fewer itself, which spares it a second ballot.
pub(super) const MANY: u64 = 512;
/// Fewer are not worth a survey. They go with a push or an answer.
const LEAST_AHEAD: u64 = BUSY_ROW as u64;
/// Clients wait for a millisecond or two while either end works through so many.
const PAGE: u64 = 1024;
/// So many receipts are on their way at once, which is 400 KB. While nobody waits for them, other clients would wait behind more.
const WINDOW: u64 = 16 * PAGE;
const WINDOW_AHEAD: u64 = 5 * PAGE;
/// What a message and its row take of that.
const OVERHEAD: u64 = 32;

/// The receipts of a key that one replica is to get from another.
pub(crate) struct Leg {
    key: Key,
    from: NodeId,
    to: NodeId,
    /// Those that are in no page yet.
    rest: Dots,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Surveying,
    Fetching,
    Giving,
}

/// A request that is under way, for one leg.
struct Transit {
    leg: usize,
    stage: Stage,
    receipts: u64,
    round: u16,
    /// Until its node has credit.
    unsent: Option<ToReplica>,
}

pub(crate) struct Levelling {
    waiter: Waiter,
    /// The rows that it has yet to survey, the busiest last, if it is ahead of their readers.
    ahead: Option<Vec<RowId>>,
    /// Owners that a survey has found catching up. They pull all that they lack, and no read waits for that.
    without_votes: Vec<NodeId>,
    legs: Vec<Leg>,
    /// Those that may have more pages, the next one last.
    open: Vec<usize>,
    transits: Vec<Transit>,
    rounds: u16,
    last_reply: Time,
    has_failed: bool,
}

impl Leg {
    /// What is to be moved among some copies, each with its node, whether that votes, and its receipts. Mostly nothing.
    pub(super) fn between(me: NodeId, key: &Key, copies: &[(NodeId, bool, &Dots)]) -> Vec<Self> {
        let mut sources = Vec::from_iter(copies);
        sources.sort_by_key(|(node, ..)| *node != me);
        let mut legs = Vec::new();
        for &(to, _, held) in copies.iter().filter(|(_, votes, _)| *votes) {
            let mut held = held.clone();
            for &&(from, _, theirs) in &sources {
                let (key, rest) = (key.clone(), theirs.without(&held));
                if rest.count() > MANY {
                    held = held.or(&rest);
                    legs.push(Self {
                        key,
                        from,
                        to,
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

    /// From an owner that is warming up. `None` unless this node has a cart there, and owns it.
    fn to_survey(turn: &mut Turn, row: RowId, without_votes: &[NodeId]) -> Option<Self> {
        let (owners, (_, back)) = (
            turn.view.ring().owners(row.partition),
            turn.peers.warming_up()?,
        );
        let back = Vec::from_iter(
            owners
                .iter()
                .filter(|it| back.contains(it) && !without_votes.contains(it)),
        );
        let from = **back.get(usize::from(row.hash[6]).checked_rem(back.len())?)?;
        let key = turn.store.slot(row).ok()?.name()?;
        (owners.contains(&turn.me) && key.space() == Space::Cart).then(|| Self {
            key,
            from,
            to: turn.me,
            rest: Dots::default(),
        })
    }

    /// An owner with few of its own does not take the cart for busy, and so must be given this node's.
    fn take_survey(&mut self, own: &Dots, theirs: &Dots) {
        self.rest = theirs.without(own);
        if self.rest.count() < LEAST_AHEAD {
            (self.from, self.to, self.rest) = (self.to, self.from, own.without(theirs));
        }
        if self.rest.count() < LEAST_AHEAD {
            self.rest = Dots::default();
        }
    }

    /// Pages that are given go from the top, to meet those that their receiver may be fetching.
    fn next_page(&mut self, turn: &mut Turn) -> Dots {
        if self.to == turn.me {
            // A pull may have brought some, or the last levelling.
            let own = turn.store.receipt_dots(&self.key).unwrap_or_default();
            self.rest = self.rest.without(&own);
        }
        let page = match self.to == turn.me {
            true => self.rest.lowest(PAGE),
            false => (self.rest).without(&self.rest.lowest(self.rest.count().saturating_sub(PAGE))),
        };
        self.rest = self.rest.without(&page);
        page
    }

    fn node_in(&self, stage: Stage) -> NodeId {
        match stage {
            Stage::Surveying | Stage::Fetching => self.from,
            Stage::Giving => self.to,
        }
    }

    fn giving(&self, receipts: Receipts) -> ToReplica {
        ToReplica::Share {
            parcel: Parcel::of_receipts(self.key.clone(), receipts),
            wants_aliases: false,
        }
    }
}

impl Levelling {
    pub fn new(now: Time, id: Id, legs: Vec<Leg>) -> Self {
        Self {
            waiter: Waiter {
                since: now,
                id,
                is_at_home: false,
                count: 1,
            },
            ahead: None,
            without_votes: Vec::new(),
            open: (0..legs.len()).rev().collect(),
            legs,
            transits: Vec::new(),
            rounds: 0,
            last_reply: now,
            has_failed: false,
        }
    }

    /// It ends with the warm-up.
    pub fn ahead(now: Time, id: Id, busy_rows: Vec<RowId>) -> Self {
        Self {
            ahead: Some(busy_rows),
            ..Self::new(now, id, Vec::new())
        }
    }

    /// Once it has ended, says whether it got through.
    pub fn advance(&mut self, turn: &mut Turn, wake: &mut Wake) -> Option<bool> {
        self.fill_window(turn);
        let node_of = |it: &Transit| self.legs[it.leg].node_in(it.stage);
        let is_silent = |it: &Transit| turn.peers.link(node_of(it)) == Standing::Silent;
        self.has_failed |= match self.ahead {
            Some(_) => turn.peers.warming_up().is_none(),
            None => {
                turn.now - self.last_reply >= LEVELLING_PATIENCE
                    || self.transits.iter().any(is_silent)
            }
        };
        if self.has_failed || self.transits.is_empty() {
            self.stop_waiting(turn.peers);
            return Some(!self.has_failed);
        }
        for it in self.transits.iter_mut().filter(|it| it.unsent.is_some()) {
            let tag = Tag {
                id: self.waiter.id,
                round: it.round,
            };
            let (node, bytes) = (
                self.legs[it.leg].node_in(it.stage),
                it.receipts as usize * RECEIPT_BYTES,
            );
            let request = || Request::Replica(it.unsent.take().expect("it was just seen"));
            turn.peers.request(node, tag, self.waiter, bytes, request);
        }
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    fn fill_window(&mut self, turn: &mut Turn) {
        let window = if self.ahead.is_some() {
            WINDOW_AHEAD
        } else {
            WINDOW
        };
        let mut taken: u64 = self.transits.iter().map(|it| OVERHEAD + it.receipts).sum();
        while taken < window {
            if let Some(&leg) = self.open.last() {
                let page = self.legs[leg].next_page(turn);
                let receipts = page.count();
                if receipts == 0 {
                    self.open.pop();
                    continue;
                }
                let request = ToReplica::Receipts(self.legs[leg].key.clone(), page);
                self.send(leg, (Stage::Fetching, receipts), request);
                taken += OVERHEAD + receipts;
            } else if let Some(row) = self.ahead.as_mut().and_then(Vec::pop) {
                if let Some(leg) = Leg::to_survey(turn, row, &self.without_votes) {
                    let request = leg.giving(Receipts::default());
                    self.legs.push(leg);
                    self.send(self.legs.len() - 1, (Stage::Surveying, 0), request);
                    taken += OVERHEAD;
                }
            } else {
                break;
            }
        }
    }

    fn send(&mut self, leg: usize, (stage, receipts): (Stage, u64), request: ToReplica) {
        self.rounds = self.rounds.wrapping_add(1);
        let (round, unsent) = (self.rounds, Some(request));
        self.transits.push(Transit {
            leg,
            stage,
            receipts,
            round,
            unsent,
        });
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, round: u16, reply: Reply) {
        let is_awaited = |it: &Transit| {
            it.round == round && it.unsent.is_none() && self.legs[it.leg].node_in(it.stage) == from
        };
        let Some(place) = self.transits.iter().position(is_awaited) else {
            return;
        };
        let transit = self.transits.remove(place);
        let leg = &mut self.legs[transit.leg];
        self.last_reply = turn.now;
        turn.peers.prolong_warm_up();
        match (transit.stage, reply) {
            (Stage::Surveying, Reply::Shared(shared)) if shared.owners.is_none() => {
                self.without_votes.push(from)
            }
            (Stage::Surveying, Reply::Shared(shared)) => {
                if let Ok(own) = turn.store.receipt_dots(&leg.key) {
                    leg.take_survey(&own, &shared.receipts);
                    self.open.push(transit.leg);
                }
            }
            (Stage::Fetching, Reply::Receipts(receipts)) if !receipts.is_empty() => {
                turn.counters.receipts_levelled += receipts.values().len() as u64;
                let request = leg.giving(receipts);
                self.send(transit.leg, (Stage::Giving, transit.receipts), request);
            }
            (Stage::Giving, Reply::Shared(shared)) => leg.rest = leg.rest.without(&shared.receipts),
            _ => self.has_failed = true,
        }
    }

    fn stop_waiting(&self, peers: &mut Peers) {
        for it in &self.transits {
            peers.stop_waiting(self.legs[it.leg].node_in(it.stage), self.waiter);
        }
    }
}
