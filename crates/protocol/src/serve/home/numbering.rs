//! Answering entries that want dots.
//!
//! One step is under way at a time. The requests that come meanwhile are numbered together, each key's in one walk over its row,
//! and share the next. So a witness that stalls leaves few dots unused, and a busy home does less for each write.
//!
//! A delta that is to get a trace waits for a step likewise, before it takes its turn. Its trace is then from that witness's series.
//! If it has had to wait for its turn, it takes [another](super::turns) then. So does a delta that is to get [copies](super::copying) of receipts.

use std::time::Duration;

use cartwheel_causal::{Row, Trace};
use cartwheel_channel::Fate;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId, Partition};

use super::copying;
use super::grants::{self, Applicant, Known};
use super::issuer::Issuer;
use super::leftovers::Leftovers;
use super::offers::{Asker, Offers, Unused};
use super::referrals::Referrals;
use super::witnesses::{Choice, Step, Witnesses};
use super::write::takes_a_trace;
use crate::serve::route::Route;
use crate::serve::{Number, Offer, Outcome, Reply, Save, SharedDelta, Tag, Turn, Wake};
use crate::store::{Hold, ORDINARY_ROW_BYTES, StoreUnavailable};
use crate::timing::serve::PROBE_PAUSE;
use crate::{Map, Time};

/// Further entries are told to go elsewhere.
const MAX_WAITING: usize = 1 << 15;

#[derive(Default)]
pub(in crate::serve) struct Numbering {
    asks: Map<Asker, Ask>,
    /// The deltas that wait for a step, and those that have just had one.
    removals: Map<Asker, Removal>,
    /// What some of those are to be, if their present step is acknowledged.
    copied: Map<Asker, SharedDelta>,
    witnessed: Vec<(Asker, Removal)>,
    /// Whose series the traces are from. With none, each has an actor of its own.
    last_witness: Option<NodeId>,
    /// Those that are to be numbered next, and those that wait for the device, or for news from their entries.
    ready: Vec<Asker>,
    cold: Vec<Asker>,
    /// Those that have been numbered, with the step that followed. A removal has no offer.
    stepping: Option<(Step, Vec<Stepping>)>,
    /// Since when they have been waiting for a witness, or for its acknowledgement.
    waiting_since: Option<Time>,
    /// No witness was to be had, and nothing has changed since.
    is_blocked: bool,
    /// The keys of the offers that have been closed in this turn.
    closed: Vec<Key>,
    /// Those of the deltas that this node is about to merge.
    shipped: Vec<Key>,
    /// When the node last woke from a pause, and how long that was.
    woke: Option<(Time, Duration)>,
    witnesses: Witnesses,
    offers: Offers,
    leftovers: Leftovers,
    referrals: Referrals,
    wake: Wake,
}

struct Ask {
    number: Number,
    hold: Hold,
}

type Stepping = (Asker, Option<Offer>);

pub(in crate::serve) struct Removal {
    pub save: Box<Save>,
    pub bound: Bound,
    pub came: Time,
}

/// Where a delta goes once it has had its step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::serve) enum Bound {
    Home,
    /// Its entry takes this node for the key's keeper.
    Keeper,
    /// Its turn has come.
    Replicas,
}

impl Numbering {
    /// Gives the delta back if it need not wait for a step. This node's own writes have only just had one for their dots.
    pub fn witness(
        &mut self,
        turn: &mut Turn,
        asker @ (entry, _): Asker,
        removal: Removal,
    ) -> Option<Removal> {
        let has_waited = removal.bound == Bound::Replicas;
        let needs_no_step = (entry == turn.me && !has_waited && self.offers.has_new_dots(asker))
            || !takes_a_trace(turn, &removal.save);
        if needs_no_step && (has_waited || !self.is_to_copy(turn, &removal)) {
            return Some(removal);
        }
        if entry != turn.me && self.waiting() >= MAX_WAITING {
            self.turn_down(turn, asker);
            return None;
        }
        self.is_blocked &= removal.save.w.under(turn.view.datacenters()) > 1;
        if self.removals.insert(asker, removal).is_none() {
            self.ready.push(asker);
        }
        None
    }

    /// No write waits for a witness just for that, if the last is in trouble.
    fn is_to_copy(&self, turn: &mut Turn, removal: &Removal) -> bool {
        !self.is_blocked && copying::has_strays(turn, &removal.save.delta)
    }

    /// The deltas that may now take their turns.
    pub fn take_witnessed(&mut self) -> Vec<(Asker, Removal)> {
        std::mem::take(&mut self.witnessed)
    }

    pub fn ask(&mut self, turn: &mut Turn, entry: NodeId, tag: Tag, number: Number) {
        let is_sound = (number.writes.iter().flat_map(|it| &it.needs)).all(|need| need.dots > 0);
        if !is_sound || (entry != turn.me && (self.asks.len() >= MAX_WAITING || !turn.takes_rows()))
        {
            return self.turn_down(turn, (entry, tag));
        }
        self.is_blocked &= number.w > 1;
        self.asks.entry((entry, tag)).or_insert_with(|| {
            // Only an entry that has been put back asks twice, and its lost past may have taken the first offer.
            self.offers
                .close(turn.peers, (entry, tag), Outcome::Unknown);
            self.ready.push((entry, tag));
            let hold = Hold::new(Urgency::Client);
            Ask { number, hold }
        });
    }

    /// The dots of a removal's trace. Two removals with one trace would pass for one.
    pub fn issue_trace(&mut self, turn: &mut Turn, key: &Key, copy: Option<&Row>) -> Trace {
        let (mut single_use, none) = (Issuer::default(), Row::default());
        let series = self.last_witness.map(|it| self.witnesses.series(turn, it));
        let issuer = match series {
            Some(series) if copy.is_none() => &mut series.blind_issuer,
            Some(series) => &mut series.issuer,
            None => &mut single_use,
        };
        turn.counters.actors_retired += issuer.make_room();
        let trace = issuer.issue_trace(
            turn.partition_of(key),
            key,
            copy.unwrap_or(&none),
            turn.entropy,
        );
        grants::list_new_actor(turn, issuer);
        trace
    }

    /// A write that took a trace has ended.
    pub fn note_traced(&mut self, key: Key) {
        self.closed.push(key);
    }

    /// Its row is about to show these dots, and is at hand.
    pub fn note_shipped(&mut self, key: Key) {
        self.shipped.push(key);
    }

    /// The entry needs nothing more for this request.
    pub fn close(&mut self, turn: &mut Turn, entry: NodeId, tag: Tag, outcome: Outcome) {
        self.asks.remove(&(entry, tag));
        self.removals.remove(&(entry, tag));
        self.copied.remove(&(entry, tag));
        match outcome {
            Outcome::Withdrawn => self.offers.withdraw((entry, tag)),
            _ => (self.closed).extend(self.offers.close(turn.peers, (entry, tag), outcome)),
        }
    }

    /// Makes the offers that a witness has seen, or numbers them again if it has been left for another.
    pub fn advance(&mut self, turn: &mut Turn, is_reviewing: bool) {
        let is_reviewing = self.wake.is_due(turn.now, is_reviewing);
        if is_reviewing {
            self.is_blocked = false;
            self.resume(turn);
        }
        let Some((step, offers)) = &self.stepping else {
            return;
        };
        let (step, first) = (*step, offers[0].0);
        let fate = step.fate(turn.peers);
        if fate == Fate::Waiting && !(is_reviewing && self.must_leave(turn, step, first)) {
            return;
        }
        self.waiting_since = None;
        if fate == Fate::Acknowledged {
            self.last_witness = Some(step.witness());
        }
        for (asker, offer) in self.stepping.take().into_iter().flat_map(|(_, it)| it) {
            match fate {
                Fate::Acknowledged => self.offer(turn, asker, offer),
                _ if offer.is_none() => self.ready.push(asker),
                Fate::Waiting | Fate::Void => {
                    turn.counters.writes_numbered_again += 1;
                    self.offers.withdraw(asker);
                    self.ready.push(asker);
                }
            }
        }
    }

    fn must_leave(&mut self, turn: &mut Turn, step: Step, first: Asker) -> bool {
        match self.choose_witness(turn, first) {
            Choice::Witness(witness) => witness != step.witness(),
            Choice::Wait => false,
            Choice::Nobody => {
                self.number_alone(turn);
                false
            }
        }
    }

    /// Numbers those that need no other node without a witness, even if they are waiting for one's step.
    fn number_alone(&mut self, turn: &mut Turn) {
        // Only such a write is worth an actor of its own. Any other needs a second node to answer, which can be its witness too.
        let can_be_saved = |it: Asker| {
            let removal = || {
                Some(
                    self.removals
                        .get(&it)?
                        .save
                        .w
                        .under(turn.view.datacenters()),
                )
            };
            let w = self.asks.get(&it).map(|it| it.number.w).or_else(removal);
            it.0 == turn.me && w.is_some_and(|w| w <= 1)
        };
        let mut askers = Vec::from_iter(self.ready.extract_if(.., |it| can_be_saved(*it)));
        let mut stepping = self.stepping.take();
        if let Some((_, offers)) = &mut stepping {
            for (asker, offer) in offers.extract_if(.., |(it, _)| can_be_saved(*it)) {
                offer.inspect(|_| self.offers.withdraw(asker));
                askers.push(asker);
            }
        }
        self.number(turn, askers, None);
        self.stepping = stepping.filter(|(_, offers)| !offers.is_empty());
    }

    pub fn end_turn(&mut self, turn: &mut Turn) {
        self.tidy(turn);
        if self.stepping.is_some() || self.is_blocked {
            return;
        }
        (self.ready).retain(|it| self.asks.contains_key(it) || self.removals.contains_key(it));
        let Some(&first) = self.ready.first() else {
            return self.waiting_since = None;
        };
        match self.choose_witness(turn, first) {
            Choice::Witness(witness) => {
                let askers = std::mem::take(&mut self.ready);
                self.number(turn, askers, Some(witness));
                self.waiting_since = self.stepping.is_some().then_some(turn.now);
            }
            Choice::Wait => self.is_blocked = true,

            Choice::Nobody => {
                self.number_alone(turn);
                self.is_blocked = true;
            }
        }
    }

    /// `asker` is one of those that wait.
    fn choose_witness(&mut self, turn: &mut Turn, asker: Asker) -> Choice {
        let since = *self.waiting_since.get_or_insert(turn.now);
        let choice = (self.witnesses).choose(turn, since, self.stepping.is_some());
        let pause = ((turn.now - since) / 8).clamp(PROBE_PAUSE / 10, PROBE_PAUSE);
        self.wake.by(turn.now + pause);
        // If this is a cut, the write should not have to find that out about its owners afterwards.
        let removal = || Some(&self.removals.get(&asker)?.save.delta.parcel.key);
        if choice == Choice::Wait
            && let Some(key) = (self.asks.get(&asker).map(|it| &it.number.key)).or_else(removal)
        {
            Route::of(turn, turn.partition_of(key)).look_ahead(turn, turn.settings.w);
        }
        choice
    }

    /// With no witness it draws actors that are used only now, and so need none.
    fn number(&mut self, turn: &mut Turn, mut askers: Vec<Asker>, witness: Option<NodeId>) {
        let is_alone = witness.is_none_or(|it| it == turn.me);
        if is_alone && !askers.is_empty() {
            self.last_witness = witness;
        }
        let removals = askers.extract_if(.., |it| self.removals.contains_key(it));
        let (mut at_once, mut stepping): (Vec<_>, Vec<_>) =
            removals.map(|it| (it, None)).partition(|_| is_alone);
        for (asker, _) in at_once.iter().chain(&stepping) {
            self.copy_receipts(turn, *asker, witness);
        }
        let mut step =
            (witness.filter(|_| !stepping.is_empty())).map(|it| Step::take(turn.peers, it));
        let asks = askers.iter().filter_map(|it| self.asks.get(it));
        turn.store.warm(asks.map(|it| &it.number.key));
        let known = Vec::from_iter(
            askers
                .into_iter()
                .filter_map(|it| Some((it, self.look_up(turn, it)?))),
        );
        let mut applicants = Vec::from_iter(known.into_iter().map(|(asker, known)| Applicant {
            asker,
            number: &self.asks[&asker].number,
            known,
        }));
        applicants.sort_by(|a, b| a.group().cmp(&b.group()));

        for group in applicants.chunk_by(|a, b| a.group() == b.group()) {
            let (key, is_blind) = group[0].group();
            let mut single_use = Issuer::default();
            let issuer = match witness.map(|it| self.witnesses.series(turn, it)) {
                Some(series) if is_blind => &mut series.blind_issuer,
                Some(series) => &mut series.issuer,
                None => &mut single_use,
            };
            for (asker, offer, numbered) in grants::grant(turn, issuer, &self.offers, group) {
                let has_dots = numbered.first.is_some();
                turn.counters.single_use_actors += u64::from(has_dots && witness.is_none());
                let step = (witness.filter(|it| has_dots && *it != turn.me))
                    .map(|it| *step.get_or_insert_with(|| Step::take(turn.peers, it)));
                turn.counters.offers_forgotten += self.offers.make_room();
                self.offers.add(asker, key, numbered, step, turn.now);
                match step {
                    Some(_) => stepping.push((asker, Some(offer))),
                    None => at_once.push((asker, Some(offer))),
                }
            }
        }
        turn.counters.witness_steps += u64::from(step.is_some());
        self.stepping = step.map(|it| (it, stepping));
        for (asker, offer) in at_once {
            self.offer(turn, asker, offer);
        }
    }

    fn copy_receipts(&mut self, turn: &mut Turn, asker: Asker, witness: Option<NodeId>) {
        self.copied.remove(&asker);
        let Removal { save, bound, .. } = &self.removals[&asker];
        if let Some(witness) = witness.filter(|_| *bound != Bound::Replicas)
            && copying::has_strays(turn, &save.delta)
        {
            let issuer = &mut self.witnesses.series(turn, witness).issuer;
            turn.counters.actors_retired += issuer.make_room();
            let delta = copying::with_copies(turn, issuer, &save.delta);
            self.copied.extend(delta.map(|it| (asker, it)));
            grants::list_new_actor(turn, issuer);
        }
    }

    /// `None` if the request has to wait, or has been turned down or back.
    fn look_up(&mut self, turn: &mut Turn, asker: Asker) -> Option<Known> {
        let Ask { number, hold } = self.asks.get_mut(&asker)?;
        // An entry may have withdrawn it during a pause, and says so again only when it hears from this node.
        // The backlog of a pause lengthens round trips, and a node that limps must not spend all its waking time on this.
        let round_trips = 4 * turn.peers.round_trip(asker.0);
        let caught_up = self
            .woke
            .map(|(at, paused_for)| at + round_trips.min(paused_for / 16));
        if let Some(at) = caught_up.filter(|at| turn.now < *at) {
            self.wake.by(at);
            self.cold.push(asker);
            return None;
        }
        let look = |turn: &mut Turn| {
            let bytes =
                (number.options.only_if_ordinary).then(|| turn.store.row_bytes(&number.key));
            match bytes {
                Some(Ok(bytes)) if bytes > ORDINARY_ROW_BYTES => Ok(Err(bytes)),
                _ => Known::of(turn, number).map(Ok),
            }
        };
        match turn.attempt(hold, look) {
            Ok(Ok(mut known)) => {
                let Some(other) = self.referrals.consider(turn, number, &mut known) else {
                    return Some(known);
                };
                self.asks.remove(&asker);
                turn.counters.writes_referred += 1;
                turn.peers.reply(asker.0, asker.1, Reply::Referred(other));
                return None;
            }
            Ok(Err(bytes)) => {
                self.asks.remove(&asker);
                turn.peers.reply(asker.0, asker.1, Reply::Large(bytes));
                return None;
            }
            Err(StoreUnavailable) => {}
        }
        if turn.store.is_open() && !turn.store.is_slow(turn.now) {
            self.cold.push(asker);
        } else if asker.0 != turn.me && turn.partitions.of(turn.partition_of(&number.key)).is_owner
        {
            self.turn_down(turn, asker);
        } else {
            // A stand-in, and the entry itself, are asked as the last resort.
            return Some(Known::nothing(number));
        }
        None
    }

    fn offer(&mut self, turn: &mut Turn, asker @ (entry, tag): Asker, offer: Option<Offer>) {
        let Some(offer) = offer else {
            let mut removal = self.removals.remove_entry(&asker);
            if let Some(((_, removal), delta)) = removal.as_mut().zip(self.copied.remove(&asker)) {
                removal.save.delta = delta;
            }
            return self.witnessed.extend(removal);
        };
        if let Some(Ask { number, .. }) = self.asks.remove(&asker) {
            self.referrals.note_offer(turn.now, &number, &offer);
            cartwheel_ring::tighten(&mut self.asks);
            turn.counters.allocations += u64::from(entry != turn.me);
            turn.peers.reply(entry, tag, Reply::Offer(offer));
        }
    }

    fn turn_down(&mut self, turn: &mut Turn, asker @ (entry, tag): Asker) {
        self.asks.remove(&asker);
        turn.counters.requests_turned_down += 1;
        turn.peers.reply(entry, tag, Reply::Unable);
    }

    /// Buries unused dots, and lets the issuers forget those that rows now show. Failing at either leaves a gap, or an entry
    /// in a table, and nothing worse.
    fn tidy(&mut self, turn: &mut Turn) {
        for (key, Unused { unkeyed, keyed }) in self.offers.take_unused(turn.peers) {
            let is_buried = !unkeyed.is_empty()
                && turn.takes_rows()
                && turn.keep_bare(&key, &Row::voiding(unkeyed)).is_ok();
            turn.counters.allocations_voided += u64::from(is_buried);
            if !keyed.is_empty() {
                turn.counters.offers_forgotten += self.leftovers.add(turn.now, key.clone(), keyed);
            }
            self.closed.push(key);
        }
        self.closed.dedup();
        for key in self.closed.drain(..) {
            self.leftovers.review(turn, &key);
            if turn.partitions.of(turn.partition_of(&key)).is_owner {
                let issuers = self.witnesses.series.iter_mut().map(|it| &mut it.issuer);
                for issuer in issuers.filter(|it| it.has_outstanding(&key)) {
                    if let Ok(row) = turn.store.row(&key) {
                        issuer.forget_shown(&key, &row);
                    }
                }
            }
        }
        std::mem::swap(&mut self.closed, &mut self.shipped);
    }

    pub fn resume(&mut self, turn: &Turn) {
        let is_slow = turn.store.is_slow(turn.now);
        let may_go_on = |asker: &mut Asker| {
            is_slow || self.asks.get(asker).is_none_or(|it| !it.hold.is_waiting())
        };
        self.ready.extend(self.cold.extract_if(.., may_go_on));
    }

    pub fn note_pause(&mut self, now: Time, paused_for: Duration) {
        self.woke = Some((now, paused_for));
    }

    /// Gives up every actor, since a lost past may have used its next dots.
    pub fn forget_actors(&mut self) {
        self.witnesses.series.clear();
    }

    /// Returns how many actors that cost.
    pub fn note_release(&mut self, partition: Partition) -> u64 {
        let issuers = self.witnesses.series.iter_mut().map(|it| &mut it.issuer);
        issuers
            .map(|it| u64::from(it.note_release(partition)))
            .sum()
    }

    pub fn is_working_on(&self, asker: Asker) -> bool {
        self.asks.contains_key(&asker) || self.removals.contains_key(&asker)
    }

    pub fn waiting(&self) -> usize {
        self.asks.len() + self.removals.len()
    }

    pub fn open_offers(&self) -> usize {
        self.offers.len()
    }

    pub fn outstanding_keys(&self) -> usize {
        let series = self.witnesses.series.iter();
        series
            .map(|it| it.issuer.outstanding_keys() + it.blind_issuer.outstanding_keys())
            .sum()
    }
}
