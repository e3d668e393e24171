//! A read's second round, in which it shares with the owners whatever too few of them have. Most reads find no such thing.
//!
//! - **Unsettled records.** If fewer than a majority of the owners has shown a record's dots, they may have a twin that no
//!   replica knows of. So the record goes to the owners, who keep it and send back its aliases. That also puts it on enough
//!   nodes before the reader can remove its dots.
//! - **The row**, if fewer than W replicas have shown some dead dots, and fewer than W some others. They may be the halves of
//!   one request, and the reader's next write will repeat only the dead ones. On a hot cart nearly every read finds that. So a
//!   voter that has shown its row gets only what that lacks, and the other owners get the whole row only if those are late.
//!
//! No read waits for a disk, so an owner replies once it has these in memory. Any write that it confirms later is behind them.
//!
//! A page brings only a few records. A replica that has more is first read again, for those whose dots a majority lacks.
//! A read that cannot finish all this is degraded. A degraded read takes the same two steps among the replicas that
//! have answered it, since one of those may have a twin's record. It cannot count on a majority, so it shares recent records too.

use cartwheel_causal::Row;
use cartwheel_ring::{NodeId, Space};
use smallvec::SmallVec;

use super::{Reading, unwanted};
use crate::idempotency::{self, IdempotencyRecord};
use crate::readiness::Readiness;
use crate::serve::{
    self, Duty, Life, Peers, Request, Shared, Standing, Tag, ToReplica, Turn, Waiter, Wake,
};
use crate::store::{MAX_RECENT_CARRIED, Page, Parcel};
use crate::timing::read::{
    DEGRADE_AFTER, READINESS_PATIENCE, SHARING_PATIENCE, SLOW_REPLY_PATIENCE,
};
use crate::timing::serve::ASK_AGAIN_AFTER;
use crate::{Found, Refusal, Time};

/// One request, to several nodes, of which some number must do as it asks.
#[derive(Clone)]
pub(super) struct Round {
    request: ToReplica,
    /// Of the request or its reply, whichever is larger.
    bytes: usize,
    began: Time,
    awaited: SmallVec<[Awaited; 3]>,
    /// How many more.
    needed: usize,
}

#[derive(Clone)]
struct Awaited {
    node: NodeId,
    /// What it is sent in place of the round's request, and the size of that.
    shorter: Option<(ToReplica, usize)>,
    /// Its life when it was asked.
    asked: Option<Life>,
    /// It has replied that it cannot do it just now, and is left alone until then.
    rests_until: Option<Time>,
}

/// What a read has learnt from its second round.
#[derive(Clone, Default)]
pub(super) struct Sharing {
    round: Option<Box<Round>>,
    /// The replicas that have been read again.
    reread: SmallVec<[NodeId; 1]>,
    aliases: Row,
    is_degraded: bool,
    /// The records that were on too few owners, once the read has done all that it had to.
    shared: Option<Vec<IdempotencyRecord>>,
}

impl Sharing {
    pub fn has_begun(&self) -> bool {
        self.round.is_some()
    }
}

/// One replica's answer to the read.
struct Shown<'a> {
    node: NodeId,
    votes: bool,
    /// It is a fallback's, and no answer by itself.
    is_hint: bool,
    page: &'a Page,
    row: Row,
}

impl Reading {
    /// Goes on with a read that has its quorum. Returns the outcome, once there is one.
    pub(super) fn conclude(
        &mut self,
        turn: &mut Turn,
        wake: &mut Wake,
    ) -> Option<Result<Found, Refusal>> {
        if self.sharing.is_degraded {
            return self.conclude_degraded(turn, wake);
        }
        let round = match self.sharing.round.take() {
            Some(round) if round.needed > 0 => Some(round),
            Some(ref round) if let ToReplica::Share(parcel) = &round.request => {
                self.sharing.shared = Some(parcel.records.clone());
                None
            }
            _ => self.next_round(turn).map(Box::new),
        };
        let Some(mut round) = round else {
            self.sharing.shared.get_or_insert_default();
            return Some(Ok(self.finish(turn, false)));
        };
        if self.must_give_up(turn, &round) {
            turn.counters.reads_not_shared += 1;
            return match self.read.strict {
                true => Some(Err(Refusal::OnlyDegraded)),
                false => self.conclude_degraded(turn, wake),
            };
        }
        round.send_due(turn.peers, self.poll.waiter(), turn.now);
        self.sharing.round = Some(round);
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    /// Goes on with a read that has settled for a degraded answer.
    pub(super) fn conclude_degraded(
        &mut self,
        turn: &mut Turn,
        wake: &mut Wake,
    ) -> Option<Result<Found, Refusal>> {
        self.sharing.is_degraded = true;
        let round = match self.sharing.round.take() {
            Some(round) if self.is_worth_waiting_for(turn, &round) => Some(round),
            Some(round) if matches!(round.request, ToReplica::Share(_)) => None,
            Some(_) => self.round_among_answerers(turn),
            None => (self.reread_answerers(turn)).or_else(|| self.round_among_answerers(turn)),
        };
        let Some(mut round) = round.filter(|it| !it.awaited.is_empty()) else {
            return Some(Ok(self.finish(turn, true)));
        };
        round.send_due(turn.peers, self.poll.waiter(), turn.now);
        self.sharing.round = Some(round);
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    /// For a degraded read. One that takes any copy has a write waiting behind it.
    fn is_worth_waiting_for(&self, turn: &Turn, round: &Round) -> bool {
        let is_hopeful = |it: &Awaited| it.is_prompt(turn.peers);
        let patience = match !self.read.or_any_copy && round.awaited.iter().any(is_hopeful) {
            true => DEGRADE_AFTER,
            false => SHARING_PATIENCE,
        };
        !round.awaited.is_empty() && turn.now - round.began < patience
    }

    /// Asks for the records of the dots that some owner's copy lacks. Fallbacks have few of a cart's dots, so to go by theirs too
    /// would fetch every record of an outage at each read.
    fn reread_answerers(&self, turn: &Turn) -> Option<Box<Round>> {
        let hides_some = |page: &Page| page.unsettled.is_partial || page.recent.is_partial;
        if !self.copies.iter().any(hides_some) || self.copies.len() == 1 || self.read.or_any_copy {
            return None;
        }
        let shown = self.shown();
        let whole = || shown.iter().filter(|it| !it.is_hint);
        let common = seen_by(whole().count(), whole().map(|it| it.row.seen()));
        let round = self.reread_round(turn, &shown, &common, hides_some)?;
        (!round.awaited.is_empty()).then(|| Box::new(round))
    }

    /// Reads again the replicas that may be hiding records of dots beyond `common`, if any may.
    fn reread_round(
        &self,
        turn: &Turn,
        shown: &[Shown],
        common: &Row,
        hides_some: impl Fn(&Page) -> bool,
    ) -> Option<Round> {
        let hides_records = |it: &&Shown| hides_some(it.page) && !it.row.without(common).is_empty();
        let hiding = SmallVec::<[_; 3]>::from_iter(shown.iter().filter(hides_records));
        let bytes = hiding.iter().map(|it| it.page.bytes()).max()?;
        // One that has hidden some twice has too many.
        let nodes = hiding.iter().map(|it| it.node);
        let nodes = nodes.filter(|node| !self.sharing.reread.contains(node));
        let request = ToReplica::Reread {
            key: self.read.key.clone(),
            page: self.read.page.from,
            unwanted: unwanted(&self.read, &self.known_dead),
            common: common.clone(),
        };
        Some(Round::new(turn, request, bytes, nodes, hiding.len()))
    }

    fn round_among_answerers(&self, turn: &Turn) -> Option<Box<Round>> {
        let records = self.all_records();
        if records.is_empty() || self.copies.len() == 1 {
            return None;
        }
        let shown = self.shown();
        let lacks_some = |it: &&Shown| {
            !records
                .iter()
                .all(|record| record.is_wholly_seen_by(&it.row))
        };
        let nodes = Vec::from_iter(shown.iter().filter(lacks_some).map(|it| it.node));
        let parcel = Parcel {
            records,
            ..Parcel::bare(self.read.key.clone(), Row::default().encode().into())
        };
        let (bytes, needed) = (parcel.bytes(), nodes.len());
        let request = ToReplica::Share(parcel);
        Some(Box::new(Round::new(
            turn,
            request,
            bytes,
            nodes.into_iter(),
            needed,
        )))
    }

    /// As in the first round, a read waits for nodes that are only slow, and a strict one for any that may be.
    fn must_give_up(&self, turn: &Turn, round: &Round) -> bool {
        let waits_for_the_silent = self.read.strict && !self.read.trusts_clocks;
        let is_hopeful = |it: &&Awaited| {
            turn.peers.may_yet_serve(it.node)
                && (waits_for_the_silent || turn.peers.link(it.node) != Standing::Silent)
                && (it.rests_until.is_none() || turn.now - round.began < READINESS_PATIENCE)
        };
        round.awaited.iter().filter(is_hopeful).count() < round.needed
            || (!self.read.strict && turn.now - round.began >= SLOW_REPLY_PATIENCE)
    }

    fn next_round(&self, turn: &mut Turn) -> Option<Round> {
        let may_be_in_part = self.copies.len() > 1 && self.read.key.space() == Space::Cart;
        if !may_be_in_part && self.copies.iter().all(|page| page.unsettled.is_none()) {
            return None;
        }
        let (merged, shown) = (self.merged.clone()?, self.shown());
        let majority = self.poll.owners.len() / 2 + 1;
        let voters = || shown.iter().filter(|it| it.votes);
        let common = seen_by(majority, voters().map(|it| it.row.seen()));

        let hides_unsettled = |page: &Page| page.unsettled.is_partial;
        if let Some(round) = self.reread_round(turn, &shown, &common, hides_unsettled) {
            return Some(round);
        }

        let mut records = self.unsettled_records();
        records.retain(|record| !record.is_wholly_seen_by(&common));
        // A read that asked for fewer than W copies has chosen to rely on fewer.
        let w = turn.settings.w.min(shown.len());
        let is_in_part = may_be_in_part && {
            let (dead, rows) = (merged.dead(), || shown.iter().map(|it| &it.row));
            let is_on_w = |dots: &Row, copies: &mut dyn Iterator<Item = Row>| {
                dots.without(&seen_by(w, copies)).is_empty()
            };
            !is_on_w(&dead, &mut rows().map(Row::dead))
                && !is_on_w(&merged.without(&dead), &mut rows().map(Row::seen))
        };
        if records.is_empty() && !is_in_part {
            return None;
        }

        let has_it_all = |it: &&Shown| {
            records
                .iter()
                .all(|record| record.is_wholly_seen_by(&it.row))
                && (!is_in_part || it.row.covers(&merged))
        };
        let holders = SmallVec::<[_; 3]>::from_iter(voters().filter(has_it_all).map(|it| it.node));
        let wanted = match records.is_empty() {
            true => w.min(self.poll.owners.len()),
            false => majority.max(w.min(self.poll.owners.len())),
        };
        let row = if is_in_part {
            &*merged
        } else {
            &Row::default()
        };
        let recent = self.copies.iter().flat_map(|page| &page.recent.records);
        let recent = recent.filter(|it| is_in_part && !it.is_wholly_seen_by(&common));
        let parcel = Parcel {
            records,
            recent: each_once(recent),
            ..Parcel::bare(self.read.key.clone(), row.encode().into())
        };
        let bytes = parcel.bytes();
        let others = self.poll.owners.iter().filter(|it| !holders.contains(it));
        turn.counters.reads_shared += 1;
        let mut round = Round::new(
            turn,
            ToReplica::Share(parcel),
            bytes,
            others.copied(),
            wanted.saturating_sub(holders.len()).max(1),
        );
        if is_in_part {
            round.shorten(&merged, voters());
        }
        Some(round)
    }

    fn shown(&self) -> SmallVec<[Shown<'_>; 3]> {
        let shown = self.answered.iter().filter_map(|asked| {
            let page = &self.copies[asked.copy.or(asked.hints)?];
            Some(Shown {
                node: asked.node,
                votes: self.poll.readiness(asked.node) == Readiness::Quorum
                    && self.poll.owners.contains(&asked.node),
                is_hint: asked.copy.is_none(),
                page,
                row: Row::decode(&page.row).ok()?,
            })
        });
        shown.collect()
    }

    pub(super) fn unsettled_records(&self) -> Vec<IdempotencyRecord> {
        each_once(self.copies.iter().flat_map(|page| &page.unsettled.records))
    }

    /// The unsettled ones, and the recent.
    pub(super) fn all_records(&self) -> Vec<IdempotencyRecord> {
        let lists = (self.copies.iter()).flat_map(|page| [&page.unsettled, &page.recent]);
        each_once(lists.flat_map(|list| &list.records))
    }

    /// The aliases that no copy may show yet. A degraded read has some too.
    pub(super) fn new_aliases(&self) -> Row {
        let among_records = idempotency::aliases_among(&self.unsettled_records());
        among_records.merge(&self.sharing.aliases)
    }

    /// The records that must go with the merged row to a replica that is behind. `None` if they are not all at hand.
    pub(super) fn records_for_repair(&self) -> Option<Vec<IdempotencyRecord>> {
        if self.sharing.shared.is_some() {
            return self.sharing.shared.clone();
        }
        let is_partial = self.copies.iter().any(|page| page.unsettled.is_partial);
        (!is_partial).then(|| self.unsettled_records())
    }

    /// Those at hand that need not go with a repair, since a majority has them. The replica that is behind may not be among it.
    pub(super) fn recent_for_repair(
        &self,
        unsettled: &[IdempotencyRecord],
    ) -> Vec<IdempotencyRecord> {
        let mut recent = self.all_records();
        recent.truncate(MAX_RECENT_CARRIED);
        recent.retain(|record| !unsettled.contains(record));
        recent
    }

    pub(super) fn hear_in_sharing(
        &mut self,
        turn: &Turn,
        from: NodeId,
        tag: u16,
        reply: serve::Reply,
    ) {
        let Some(round) = self.sharing.round.as_mut().filter(|it| it.tag() == tag) else {
            return;
        };
        match reply {
            serve::Reply::Shared(Shared { owners, aliases }) => {
                // An owner that does not vote may still lack the records of its predecessor.
                let counts = self.sharing.is_degraded || owners == Some(self.poll.owners.digest());
                round.replied(turn.now, from, counts);
                self.sharing.aliases = self.sharing.aliases.merge(&aliases);
            }
            serve::Reply::Reread(page) if let Ok(row) = Row::decode(&page.row) => {
                if round.replied(turn.now, from, true) && self.make_room_for(&page) {
                    self.reread(from, &row, page);
                }
            }
            _ => _ = round.replied(turn.now, from, false),
        }
    }

    fn reread(&mut self, from: NodeId, row: &Row, page: Page) {
        self.merged = Some(self.merged.take().unwrap_or_default().merge(row).into());
        for answered in self.answered.iter_mut().filter(|it| it.node == from) {
            match answered.copy {
                Some(_) => answered.copy = Some(self.copies.len()),
                None => answered.hints = Some(self.copies.len()),
            }
        }
        self.copies.push(page);
        self.sharing.reread.push(from);
    }

    pub(super) fn end_sharing(&self, peers: &mut Peers) {
        for awaited in self.sharing.round.iter().flat_map(|it| &it.awaited) {
            peers.stop_waiting(awaited.node, self.poll.waiter());
        }
    }
}

impl Awaited {
    fn is_prompt(&self, peers: &Peers) -> bool {
        self.rests_until.is_none() && peers.standing(self.node, Duty::Reading) == Standing::Prompt
    }
}

impl Round {
    fn new(
        turn: &Turn,
        request: ToReplica,
        bytes: usize,
        nodes: impl Iterator<Item = NodeId>,
        needed: usize,
    ) -> Self {
        let awaited = nodes.map(|node| Awaited {
            node,
            shorter: None,
            asked: None,
            rests_until: None,
        });
        Self {
            request,
            bytes,
            began: turn.now,
            awaited: awaited.collect(),
            needed,
        }
    }

    /// Tells its replies from those of the read's other rounds.
    fn tag(&self) -> u16 {
        u16::MAX - u16::from(matches!(self.request, ToReplica::Share(_)))
    }

    /// Leaves out of a `Share` what each of the `voters` has shown.
    fn shorten<'a>(&mut self, merged: &Row, voters: impl Iterator<Item = &'a Shown<'a>>) {
        let ToReplica::Share(parcel) = &self.request else {
            return;
        };
        for shown in voters {
            let Some(it) = self.awaited.iter_mut().find(|it| it.node == shown.node) else {
                continue;
            };
            let parcel = Parcel {
                records: parcel.records.clone(),
                recent: parcel.recent.clone(),
                ..Parcel::bare(
                    parcel.key.clone(),
                    merged.beyond(&shown.row).encode().into(),
                )
            };
            let bytes = parcel.bytes();
            it.shorter = Some((ToReplica::Share(parcel), bytes));
        }
    }

    /// Says whether the reply counts.
    fn replied(&mut self, now: Time, from: NodeId, is_able: bool) -> bool {
        let Some(place) = self.awaited.iter().position(|it| it.node == from) else {
            return false;
        };
        if is_able {
            self.awaited.remove(place);
            self.needed = self.needed.saturating_sub(1);
        } else {
            let it = &mut self.awaited[place];
            (it.asked, it.shorter, it.rests_until) = (None, None, Some(now + ASK_AGAIN_AFTER));
        }
        is_able
    }

    /// While enough of those that need only a part are prompt, the others are not sent the whole.
    fn send_due(&mut self, peers: &mut Peers, waiter: Waiter, now: Time) {
        let tag = Tag {
            id: waiter.id,
            round: self.tag(),
        };
        for it in &mut self.awaited {
            // It may have lost what it showed.
            if it
                .asked
                .take_if(|life| *life != peers.life(it.node))
                .is_some()
            {
                it.shorter = None;
            }
        }
        let parts = self
            .awaited
            .iter()
            .filter(|it| it.shorter.is_some() && it.is_prompt(peers));
        let do_parts_suffice = parts.count() >= self.needed;
        for it in &mut self.awaited {
            let is_due = it.asked.is_none()
                && it.rests_until.is_none_or(|until| now >= until)
                && (it.shorter.is_some() || !do_parts_suffice)
                && peers.link(it.node) != Standing::Silent;
            let (request, bytes) = match &it.shorter {
                Some((request, bytes)) => (request, *bytes),
                None => (&self.request, self.bytes),
            };
            if is_due
                && peers.request(it.node, tag, waiter, bytes, || {
                    Request::Replica(request.clone())
                })
            {
                it.asked = Some(peers.life(it.node));
            }
        }
    }
}

/// In the order of their ids.
fn each_once<'a>(all: impl Iterator<Item = &'a IdempotencyRecord>) -> Vec<IdempotencyRecord> {
    let mut records = Vec::from_iter(all.cloned());
    records.sort_by_key(|it| (it.request.id.0, it.allocation.spans.first().copied()));
    records.dedup();
    records
}

/// The dots that at least `count` of these rows have seen. The rows have only dead dots.
fn seen_by(count: usize, rows: impl Iterator<Item = Row>) -> Row {
    // The first has the dots of one row or more, the second those of two or more, and so on.
    let mut levels = vec![Row::default(); count];
    for mut rising in rows {
        for level in &mut levels {
            let again = rising.without(&rising.without(level));
            *level = level.merge(&rising);
            rising = again;
        }
    }
    levels.pop().unwrap_or_default()
}
