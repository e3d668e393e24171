//! The quantity that an add is answered with, when the replicas that saved it may not know the whole line.
//!
//! That is so if some holder is neither among them nor backed by one. It is also so if an owner that is only slow
//! has yet to confirm, and the add is degraded or none of the others was fit to report. And it is so if the add is degraded,
//! and an owner that is catching up has more of the line than was reported, or if R owners are in reach and none has reported.
//! The add is saved, and its answer waits
//! for a read. If that would make it late the quantity is left unknown, because a client that times out sends the add again.
//!
//! The read also finds the writes that have had their turns since. If it finds any news, the add's home sifts those out.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Field, Row};
use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use super::ballots::Ballots;
use super::expiring::own_ticket;
use super::relayed::RelayedReads;
use crate::local::Local;
use crate::message::Id;
use crate::report::reported_part;
use crate::serve::{Item, Peers, Reading, Request, Standing, Tag, Unanswered};
use crate::timing::serve::TURNS_PATIENCE;
use crate::timing::write::{
    ANSWER_WITHIN, CLIENTS_PATIENCE, LATE_RECOUNT, LATE_RECOUNT_UNTIL_AGE, RECOUNT_UNTIL_AGE,
};
use crate::{Map, Read, Reply, Saved, Ticket, Time, tally};

/// The adds of one convoy.
pub(super) struct Recount {
    pub key: Key,
    pub fields: SmallVec<[Field; 1]>,
    /// Each with what the replicas knew at its turn. The last comes first.
    pub adds: Vec<(Ticket, Saved)>,
    /// What they added, and what replicas have reported.
    pub known: Arc<Row>,
    /// A degraded read must account for these dots, which owners that are catching up have shown.
    pub objections: Row,
    /// See [`deadline`].
    pub until: Time,
    /// Their home, and its name for their turn, if it remembers that.
    pub turn: Option<(NodeId, Id)>,
    /// How many of them have kept a turn so far.
    pub in_turn: u64,
    /// Keeps their home from handing its turns over.
    pub _unanswered: Option<Unanswered>,
}

/// What a [`Recount`] needs of an add's first round, if it has gone round again.
#[derive(Clone)]
pub(super) struct Doubt {
    pub turn: Option<(NodeId, Id)>,
    pub objections: Row,
    pub unanswered: Option<Unanswered>,
}

/// For adds that have just been saved, and whose first client has waited `since` then. If they are late already, it would gain
/// little to leave their quantities unknown. And nothing at all, once an impatient client has sent them again.
pub(super) fn deadline(since: Time, now: Time, owners_round_trip: Duration) -> Time {
    match now - since {
        age if age > CLIENTS_PATIENCE => now + LATE_RECOUNT + owners_round_trip,
        age if age > ANSWER_WITHIN => (now + LATE_RECOUNT).min(since + LATE_RECOUNT_UNTIL_AGE),
        _ => since + RECOUNT_UNTIL_AGE,
    }
}

/// That to the nearest `r` of these owners, if so many are in reach.
pub(super) fn round_trip(peers: &Peers, owners: &[NodeId], r: usize) -> Duration {
    let in_reach = (owners.iter()).filter(|it| peers.link(**it) != Standing::Silent);
    let mut trips = Vec::from_iter(in_reach.map(|it| peers.round_trip(*it)));
    trips.sort_unstable();
    trips.get(r - 1).copied().unwrap_or_default()
}

/// Call as an edit is sent to its home, which must not sift out the removals that it only repeats. One that is moving in must also
/// know the lines that the edit may end.
pub(super) fn tell_of_read(local: &mut Local, reading: &Reading) {
    let key = &reading.read.key;
    let partition = local.partition_of(key);
    for owner in local.turn().turn_givers(partition) {
        let [mut news, live] = reading.found_beyond(owner);
        if live.run_count() > 0
            && let both = news.merge(&live)
            && Peers::is_small(key.as_bytes().len() + both.encode().len())
        {
            news = both;
        }
        if !news.is_empty() && local.peers.link(owner) != Standing::Silent {
            local
                .peers
                .send(owner, Item::Found(key.clone(), news.into()));
        }
    }
}

#[derive(Default)]
pub(super) struct Recounts {
    /// Those that are to begin during the present event.
    pub arriving: Vec<Recount>,
    /// By the tickets of their reads.
    reading: Map<Ticket, Recount>,
    /// Each with what its read has found.
    sifting: Map<Id, (Recount, Row)>,
    adds: usize,
}

impl Recounts {
    pub fn waiting_writers(&self) -> usize {
        self.adds
    }

    pub fn begin_reads(
        &mut self,
        local: &mut Local,
        relayed: &mut RelayedReads,
        ballots: &mut Ballots,
    ) {
        for recount in std::mem::take(&mut self.arriving) {
            self.adds += recount.adds.len();
            let is_silent = |owner: &NodeId| local.peers.link(*owner) == Standing::Silent;
            if local.owners_of(&recount.key).iter().all(is_silent) {
                self.answer(local, recount, None);
                continue;
            }
            local.counters.recounts += 1;
            let (ticket, read) = (own_ticket(local), Read::of(recount.key.clone()));
            self.reading.insert(ticket, recount);
            relayed.join(local, ballots, ticket, read);
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reading.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<Reply>) {
        let Some(recount) = self.reading.remove(&ticket) else {
            return;
        };
        let found = match reply {
            // A read in which no owner has voted may have heard only previous owners, and an add cannot say `degraded`.
            Some(Reply::Found(found))
                if !found.degraded
                    || (!found.voters.is_empty()
                        && (recount.known.merge(&found.decoded)).covers(&recount.objections)) =>
            {
                reported_part(&found.decoded, &recount.fields)
            }
            _ => return self.answer(local, recount, None),
        };
        match recount.turn {
            _ if recount.known.merge(&found) == *recount.known => {
                self.answer(local, recount, Some(&Row::default()))
            }
            Some((home, add)) => {
                let (id, key, copy) = (local.new_id(), recount.key.clone(), found.clone().into());
                let sift = Request::Sift { key, add, copy };
                local.peers.follow_up(home, Tag { id, round: 0 }, sift);
                self.sifting.insert(id, (recount, found));
            }
            None => self.answer_unsifted(local, recount, &found),
        }
    }

    pub fn take_sifted(&mut self, local: &mut Local, id: Id, sifted: Option<&Row>) {
        match self.sifting.remove(&id) {
            Some((recount, _)) if sifted.is_some() => self.answer(local, recount, sifted),
            Some((recount, found)) => self.answer_unsifted(local, recount, &found),
            None => {}
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let now = local.now;
        let is_late = |it: &Recount| it.until <= now;
        for (_, recount) in Vec::from_iter(self.reading.extract_if(|_, it| is_late(it))) {
            local.counters.recounts_given_up += 1;
            self.answer(local, recount, None);
        }
        let is_lost = |(home, _)| local.peers.has_been_late_for(home, TURNS_PATIENCE);
        let stuck =
            (self.sifting).extract_if(|_, (it, _)| is_late(it) || it.turn.is_some_and(is_lost));
        for (_, (recount, found)) in Vec::from_iter(stuck) {
            self.answer_unsifted(local, recount, &found);
        }
    }

    fn answer_unsifted(&mut self, local: &mut Local, recount: Recount, found: &Row) {
        local.counters.turns_lost += recount.in_turn;
        // Whatever has removed an add came after it.
        let is_removed = |(_, add): &(Ticket, Saved)| {
            let units = tally::units(&add.delta, &recount.fields);
            let earlier = add.known.as_ref().map(|it| it.ended()).unwrap_or_default();
            let units = units.without(&earlier);
            units.without(&found.ended()) != units
        };
        let is_too_new = recount.adds.iter().any(is_removed);
        self.answer(local, recount, (!is_too_new).then_some(found));
    }

    /// With no `news`, the quantities are unknown.
    fn answer(&mut self, local: &mut Local, recount: Recount, news: Option<&Row>) {
        self.adds -= recount.adds.len();
        // With no report, the news has none of them once it is sifted.
        let mut unreported = Row::default();
        for (ticket, add) in recount.adds.into_iter().rev() {
            unreported = tally::after(&unreported, &add.delta, &recount.fields);
            let at_its_turn = add.known.as_deref().unwrap_or(&unreported);
            let known = news.map(|news| Arc::new(at_its_turn.merge(news)));
            local.reply(ticket, Reply::Saved(Box::new(Saved { known, ..add })));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn an_add_that_is_saved_before_its_client_resends_is_answered_before_that_too() {
        let since = Time::default();
        for saved in (0..3000).map(|age| since + millis(age)) {
            let answered = deadline(since, saved, millis(500)).max(saved) - since;
            assert!(answered < CLIENTS_PATIENCE, "{answered:?}");
        }
    }
}
