//! Answering entries that want dots. The requests of a turn are numbered together, and share one step with the witness.

use std::collections::VecDeque;

use cartwheel_channel::{Fate, Position};
use cartwheel_disk::Urgency;
use cartwheel_ring::{NodeId, Partition};

use super::grants::{Granted, Known};
use super::issuer::Issuer;
use super::offers::{Asker, Offers, Open};
use super::witnesses::{Choice, Witnesses};
use crate::Map;
use crate::serve::route::Route;
use crate::serve::{Number, Offer, Outcome, Reply, Standing, Tag, Turn, Wake};
use crate::store::Hold;
use crate::timing::serve::PROBE_PAUSE;

/// Further entries are told to go elsewhere.
const MAX_WAITING: usize = 1 << 15;

#[derive(Default)]
pub(in crate::serve) struct Numbering {
    asks: Map<Asker, Ask>,
    /// Those that are to be numbered as the turn ends, that wait for the device, and that wait for there to be a witness.
    ready: Vec<Asker>,
    cold: Vec<Asker>,
    unwitnessed: Vec<Asker>,
    /// Those that have been numbered, by the step that followed.
    steps: VecDeque<(Position, Vec<(Asker, Offer)>)>,
    witnesses: Witnesses,
    offers: Offers,
    wake: Wake,
}

struct Ask {
    number: Number,
    hold: Hold,
}

impl Numbering {
    pub fn ask(&mut self, turn: &mut Turn, entry: NodeId, tag: Tag, number: Number) {
        let is_sound = (number.writes.iter().flat_map(|it| &it.needs)).all(|need| need.dots > 0);
        if !is_sound || (entry != turn.me && (self.asks.len() >= MAX_WAITING || !turn.has_disk())) {
            turn.counters.requests_turned_down += 1;
            return turn.peers.reply(entry, tag, Reply::Unable);
        }
        let hold = Hold::new(Urgency::Client);
        if self
            .asks
            .insert((entry, tag), Ask { number, hold })
            .is_none()
        {
            self.ready.push((entry, tag));
        }
    }

    pub fn number(&mut self, turn: &mut Turn) {
        if self.ready.is_empty() {
            return;
        }
        let witness = match self.witnesses.choose(turn) {
            Choice::Witness(witness) => Some(witness),
            Choice::Nobody => None,
            Choice::Wait => {
                self.look_ahead(turn, self.ready[0]);
                return self.unwitnessed.append(&mut self.ready);
            }
        };
        let mut offers = Vec::new();
        for asker in std::mem::take(&mut self.ready) {
            let Some(Ask { number, hold }) = self.asks.get_mut(&asker) else {
                continue;
            };
            let (known, witness) = match turn.attempt(hold, |turn| Known::of(turn, number)) {
                Ok(known) => (known, witness),
                // An entry asks itself as the last resort, so it must answer even if it cannot read its disk.
                Err(_)
                    if asker.0 == turn.me
                        && (!turn.store.is_open() || turn.store.is_slow(turn.now)) =>
                {
                    (Known::nothing(number), None)
                }
                Err(_) => {
                    self.cold.push(asker);
                    continue;
                }
            };
            let promised = self.offers.growth(&number.key, &known.row, asker, turn.now);
            let mut single_use = Issuer::default();
            let issuer = witness.map_or(&mut single_use, |it| self.witnesses.issuer(turn, it));
            let Granted {
                offer,
                dots,
                growth,
            } = known.grant(turn, issuer, number, promised);
            turn.counters.single_use_actors += u64::from(witness.is_none() && !dots.is_empty());
            let needs_step = !dots.is_empty() && witness.is_some_and(|it| it != turn.me);

            let earlier = self.offers.remove(asker);
            let earlier_dots = Vec::from_iter(
                earlier
                    .into_iter()
                    .flat_map(|it| it.earlier_dots.into_iter().chain(it.dots)),
            );
            if !(dots.is_empty() && earlier_dots.is_empty()) {
                let open = Open {
                    key: number.key.clone(),
                    made: turn.now,
                    dots,
                    earlier_dots,
                    growth,
                };
                turn.counters.offers_forgotten += u64::from(self.offers.add(asker, open));
            }
            match needs_step {
                true => offers.push((asker, offer)),
                false => self.offer(turn, asker, offer),
            }
        }
        if let Some(witness) = witness.filter(|_| !offers.is_empty()) {
            turn.counters.witness_steps += 1;
            self.steps
                .push_back((turn.peers.channel.step(witness), offers));
        }
    }

    /// Makes the offers that a witness has seen, and numbers again those whose witness is late, if another is not.
    pub fn advance(&mut self, turn: &mut Turn, is_reviewing: bool) {
        let is_reviewing = self.wake.is_due(turn.now, is_reviewing);
        let mut place = 0;
        while let Some((step, offers)) = self.steps.get(place) {
            let (step, first) = (*step, offers[0].0);
            let fate = turn.peers.channel.fate(step);
            let is_late = turn.peers.link(step.peer()) != Standing::Prompt;
            if fate == Fate::Waiting
                && !(is_reviewing && is_late && self.has_other_witness(turn, first))
            {
                place += 1;
                continue;
            }
            for (asker, offer) in self
                .steps
                .remove(place)
                .into_iter()
                .flat_map(|(_, offers)| offers)
            {
                match fate {
                    Fate::Acknowledged => self.offer(turn, asker, offer),
                    Fate::Waiting | Fate::Void => {
                        turn.counters.writes_numbered_again += 1;
                        self.ready.push(asker);
                    }
                }
            }
        }
        if is_reviewing {
            self.ready.append(&mut self.unwitnessed);
            self.ready.retain(|it| self.asks.contains_key(it));
            self.resume(turn);
        }
    }

    fn has_other_witness(&mut self, turn: &mut Turn, asker: Asker) -> bool {
        let must_wait = self.witnesses.choose(turn) == Choice::Wait;
        if must_wait {
            self.look_ahead(turn, asker);
        }
        !must_wait
    }

    /// If this is a cut, the write should not have to find that out about its owners afterwards.
    fn look_ahead(&mut self, turn: &mut Turn, asker: Asker) {
        self.wake.by(turn.now + PROBE_PAUSE);
        if let Some(ask) = self.asks.get(&asker) {
            Route::of(turn, turn.partition_of(&ask.number.key)).look_ahead(turn, turn.settings.w);
        }
    }

    fn offer(&mut self, turn: &mut Turn, asker @ (entry, tag): Asker, offer: Offer) {
        if self.asks.remove(&asker).is_some() {
            turn.counters.allocations += u64::from(entry != turn.me);
            turn.peers.reply(entry, tag, Reply::Offer(offer));
        }
    }

    pub fn resume(&mut self, turn: &Turn) {
        let is_slow = turn.store.is_slow(turn.now);
        let may_go_on = |asker: &mut Asker| {
            (is_slow && asker.0 == turn.me)
                || self.asks.get(asker).is_none_or(|it| it.hold.is_ready())
        };
        self.ready.extend(self.cold.extract_if(.., may_go_on));
    }

    /// The write that a request was for has ended.
    pub fn close(&mut self, turn: &mut Turn, entry: NodeId, tag: Tag, outcome: Outcome) {
        self.asks.remove(&(entry, tag));
        let Some(offer) = self.offers.remove((entry, tag)) else {
            return;
        };
        // Failing at either leaves a gap, or an entry in a table, and nothing worse.
        if let Some(unused) = offer.unused(outcome).filter(|_| turn.has_disk()) {
            turn.counters.allocations_voided +=
                u64::from(turn.keep_bare(&offer.key, &unused).is_ok());
        }
        let is_owner = turn.partitions.of(turn.partition_of(&offer.key)).is_owner;
        for series in self
            .witnesses
            .series
            .iter_mut()
            .filter(|it| is_owner && it.issuer.has_outstanding(&offer.key))
        {
            if let Ok(row) = turn.store.row(&offer.key) {
                series.issuer.forget_shown(&offer.key, &row);
            }
        }
    }

    /// Returns how many actors that cost.
    pub fn note_release(&mut self, partition: Partition) -> u64 {
        let series = self.witnesses.series.iter_mut();
        series
            .map(|it| u64::from(it.issuer.note_release(partition)))
            .sum()
    }

    pub fn waiting(&self) -> usize {
        self.asks.len()
    }

    pub fn open_offers(&self) -> usize {
        self.offers.len()
    }

    pub fn outstanding_keys(&self) -> usize {
        self.witnesses
            .series
            .iter()
            .map(|it| it.issuer.outstanding_keys())
            .sum()
    }
}
