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

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{NodeId, Space};
use smallvec::SmallVec;

use super::{ReadRepairs, Reading};
use crate::backoff::Backoff;
use crate::budget::Purpose;
use crate::health::Wait;
use crate::idempotency::{self, IdempotencyRecord};
use crate::local::Local;
use crate::membership::probe;
use crate::message::{ReplicaRequest, Shared, Size};
use crate::readiness::Readiness;
use crate::store::{MAX_RECENT_CARRIED, Page, Parcel};
use crate::timing::read::{
    ASK_AGAIN_AFTER, DEGRADE_AFTER, LONGEST_RESEND_PAUSE, READINESS_PATIENCE, RECHECK,
    SHARING_PATIENCE, SLOW_REPLY_PATIENCE, STOCK_PATIENCE,
};
use crate::timing::write::MICROS_PER_BYTE;
use crate::timing::{ACKNOWLEDGEMENT_LIFE, BUDGET_PAUSE};
use crate::{Found, Refusal, Time, Traffic};

/// One request, to several nodes, of which some number must do as it asks.
pub(super) struct Round {
    request: ReplicaRequest,
    /// Of the request or its reply, whichever is larger.
    bytes: usize,
    began: Time,
    awaited: SmallVec<[Awaited; 3]>,
    /// How many more.
    needed: usize,
}

struct Awaited {
    node: NodeId,
    /// What it is sent in place of the round's request, and the size of that.
    shorter: Option<(ReplicaRequest, usize)>,
    tries: u32,
    due: Time,
    /// It has replied, and cannot do it just now.
    is_unable: bool,
}

/// What a read has learnt from its second round.
#[derive(Default)]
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
        local: &mut Local,
        repairs: &mut ReadRepairs,
    ) -> Option<Result<Found, Refusal>> {
        if self.sharing.is_degraded {
            return self.conclude_degraded(local, repairs);
        }
        let round = match self.sharing.round.take() {
            Some(round) if round.needed > 0 => Some(round),
            Some(ref round) if let ReplicaRequest::Share { parcel, .. } = &round.request => {
                self.sharing.shared = Some(parcel.records.clone());
                None
            }
            _ => self.next_round(local).map(Box::new),
        };
        let Some(mut round) = round else {
            self.sharing.shared.get_or_insert_default();
            return Some(Ok(self.finish(local, repairs, false)));
        };
        if self.must_give_up(local, &round) {
            local.counters.reads_not_shared += 1;
            return match self.read.strict {
                true => Some(Err(Refusal::OnlyDegraded)),
                false => self.conclude_degraded(local, repairs),
            };
        }
        round.send_due(local, self);
        self.sharing.round = Some(round);
        self.wake = local.now + RECHECK;
        None
    }

    /// Goes on with a read that has settled for a degraded answer.
    pub(super) fn conclude_degraded(
        &mut self,
        local: &mut Local,
        repairs: &mut ReadRepairs,
    ) -> Option<Result<Found, Refusal>> {
        self.sharing.is_degraded = true;
        let round = match self.sharing.round.take() {
            Some(round) if self.is_worth_waiting_for(local, &round) => Some(round),
            Some(round) if matches!(round.request, ReplicaRequest::Share { .. }) => None,
            Some(_) => self.round_among_answerers(local),
            None => (self.reread_answerers(local)).or_else(|| self.round_among_answerers(local)),
        };
        let Some(mut round) = round.filter(|it| !it.awaited.is_empty()) else {
            return Some(Ok(self.finish(local, repairs, true)));
        };
        round.send_due(local, self);
        self.sharing.round = Some(round);
        self.wake = local.now + RECHECK;
        None
    }

    /// For a degraded read. One that takes any copy has a write waiting behind it.
    fn is_worth_waiting_for(&self, local: &Local, round: &Round) -> bool {
        let is_hopeful = |it: &Awaited| !it.is_unable && !local.is_down(it.node);
        let patience = match !self.read.or_any_copy && round.awaited.iter().any(is_hopeful) {
            true => DEGRADE_AFTER,
            false => SHARING_PATIENCE,
        };
        !round.awaited.is_empty() && local.now - round.began < patience
    }

    /// Asks for the records of the dots that some owner's copy lacks. Fallbacks have few of a cart's dots, so to go by theirs too
    /// would fetch every record of an outage at each read.
    fn reread_answerers(&self, local: &Local) -> Option<Box<Round>> {
        let hides_some = |page: &Page| page.unsettled.is_partial || page.recent.is_partial;
        if !self.copies.iter().any(hides_some) || self.copies.len() == 1 || self.read.or_any_copy {
            return None;
        }
        let shown = self.shown();
        let whole = || shown.iter().filter(|it| !it.is_hint);
        let common = seen_by(whole().count(), whole().map(|it| it.row.seen()));
        let round = self.reread_round(local, &shown, &common, hides_some)?;
        (!round.awaited.is_empty()).then(|| Box::new(round))
    }

    /// Reads again the replicas that may be hiding records of dots beyond `common`, if any may.
    fn reread_round(
        &self,
        local: &Local,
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
        let request = ReplicaRequest::Reread {
            id: self.id,
            key: self.read.key.clone(),
            page: self.read.page.from,
            unwanted: self.unwanted(),
            common: common.clone(),
        };
        Some(Round::new(local, request, bytes, nodes, hiding.len()))
    }

    fn round_among_answerers(&self, local: &Local) -> Option<Box<Round>> {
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
        let (id, bytes, needed) = (self.id, parcel.bytes(), nodes.len());
        let request = ReplicaRequest::Share { id, parcel };
        Some(Box::new(Round::new(
            local,
            request,
            bytes,
            nodes.into_iter(),
            needed,
        )))
    }

    /// As in the first round, a read waits for nodes that are only slow, and a strict one for any that may be.
    fn must_give_up(&self, local: &Local, round: &Round) -> bool {
        let age = local.now - self.began;
        let waits_for_the_silent =
            self.read.strict && !(self.read.trusts_clocks && age >= STOCK_PATIENCE);
        let is_hopeful = |it: &&Awaited| {
            local.may_yet_answer(it.node)
                && (waits_for_the_silent || !local.is_down(it.node))
                && (!it.is_unable || local.now - round.began < READINESS_PATIENCE)
        };
        round.awaited.iter().filter(is_hopeful).count() < round.needed
            || (!self.read.strict && local.now - round.began >= SLOW_REPLY_PATIENCE)
    }

    fn next_round(&self, local: &mut Local) -> Option<Round> {
        let may_be_in_part = self.copies.len() > 1 && self.read.key.space() == Space::Cart;
        if !may_be_in_part && self.copies.iter().all(|page| page.unsettled.is_none()) {
            return None;
        }
        let (merged, shown) = (self.merged.clone()?, self.shown());
        let majority = self.owners.len() / 2 + 1;
        let voters = || shown.iter().filter(|it| it.votes);
        let common = seen_by(majority, voters().map(|it| it.row.seen()));

        let hides_unsettled = |page: &Page| page.unsettled.is_partial;
        if let Some(round) = self.reread_round(local, &shown, &common, hides_unsettled) {
            return Some(round);
        }

        let mut records = self.unsettled_records();
        records.retain(|record| !record.is_wholly_seen_by(&common));
        // A read that asked for fewer than W copies has chosen to rely on fewer.
        let w = local.settings.w.min(shown.len());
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
            true => w.min(self.owners.len()),
            false => majority.max(w.min(self.owners.len())),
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
        let (id, bytes) = (self.id, parcel.bytes());
        let others = self.owners.iter().filter(|it| !holders.contains(it));
        local.counters.reads_shared += 1;
        let mut round = Round::new(
            local,
            ReplicaRequest::Share { id, parcel },
            bytes,
            others.copied(),
            wanted.saturating_sub(holders.len()).max(1),
        );
        if is_in_part {
            round.shorten(local, &merged, voters());
        }
        Some(round)
    }

    fn shown(&self) -> SmallVec<[Shown<'_>; 3]> {
        let shown = self.asked.iter().filter_map(|asked| {
            let page = &self.copies[asked.copy.or(asked.hints)?];
            Some(Shown {
                node: asked.node,
                votes: asked.readiness == Readiness::Quorum && self.owners.contains(&asked.node),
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

    pub fn reread(&mut self, local: &Local, from: NodeId, page: Option<Page>) {
        let is_reread = |it: &&mut Box<Round>| matches!(it.request, ReplicaRequest::Reread { .. });
        let Some(round) = self.sharing.round.as_mut().filter(is_reread) else {
            return;
        };
        let copy = page.and_then(|page| Some((Row::decode(&page.row).ok()?, page)));
        if round.replied(local, from, copy.is_some())
            && let Some((row, page)) = copy
            && self.make_room_for(&page)
        {
            self.merged = Some(self.merged.take().unwrap_or_default().merge(&row).into());
            let asked = self.asked.iter_mut().filter(|asked| asked.node == from);
            for asked in asked {
                match asked.copy {
                    Some(_) => asked.copy = Some(self.copies.len()),
                    None => asked.hints = Some(self.copies.len()),
                }
            }
            self.copies.push(page);
            self.sharing.reread.push(from);
        }
    }

    pub fn shared(&mut self, local: &Local, from: NodeId, Shared { owners, aliases }: Shared) {
        let is_share = |it: &&mut Box<Round>| matches!(it.request, ReplicaRequest::Share { .. });
        if let Some(round) = self.sharing.round.as_mut().filter(is_share) {
            // An owner that does not vote may still lack the records of its predecessor.
            let counts = self.sharing.is_degraded || owners == Some(self.owners.digest());
            round.replied(local, from, counts);
            self.sharing.aliases = self.sharing.aliases.merge(&aliases);
        }
    }
}

impl Round {
    fn new(
        local: &Local,
        request: ReplicaRequest,
        bytes: usize,
        nodes: impl Iterator<Item = NodeId>,
        needed: usize,
    ) -> Self {
        let awaited = nodes.map(|node| Awaited {
            node,
            shorter: None,
            tries: 0,
            due: local.now,
            is_unable: false,
        });
        Self {
            request,
            bytes,
            began: local.now,
            awaited: awaited.collect(),
            needed,
        }
    }

    /// Leaves out of a `Share` what each of the `voters` has shown. If they are enough, the other owners are only a hedge.
    fn shorten<'a>(
        &mut self,
        local: &Local,
        merged: &Row,
        voters: impl Iterator<Item = &'a Shown<'a>>,
    ) {
        let ReplicaRequest::Share { id, parcel } = &self.request else {
            return;
        };
        let (mut shortened, mut patience) = (0, Duration::ZERO);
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
            let (id, bytes) = (*id, parcel.bytes());
            it.shorter = Some((ReplicaRequest::Share { id, parcel }, bytes));
            shortened += 1;
            patience = patience.max(local.detector.timeout(it.node, Wait::Network));
        }
        if shortened >= self.needed {
            for it in self.awaited.iter_mut().filter(|it| it.shorter.is_none()) {
                (it.tries, it.due) = (1, local.now + patience);
            }
        }
    }

    /// Says whether the reply counts.
    fn replied(&mut self, local: &Local, from: NodeId, is_able: bool) -> bool {
        let Some(place) = self.awaited.iter().position(|it| it.node == from) else {
            return false;
        };
        if is_able {
            self.awaited.remove(place);
            self.needed = self.needed.saturating_sub(1);
        } else {
            self.awaited[place].is_unable = true;
            self.awaited[place].due = local.now + ASK_AGAIN_AFTER;
        }
        is_able
    }

    fn send_due(&mut self, local: &mut Local, reading: &Reading) {
        let now = local.now;
        for it in self.awaited.iter_mut().filter(|it| now >= it.due) {
            // By then an owner could have restarted, lost what it showed from memory, and come to vote again.
            let (request, bytes) = match &it.shorter {
                Some((request, bytes))
                    if local.real_now - reading.really_began < ACKNOWLEDGEMENT_LIFE =>
                {
                    (request, *bytes)
                }
                _ => (&self.request, self.bytes),
            };
            let size = Size::of(bytes);
            it.due = now + BUDGET_PAUSE;
            if local.is_down(it.node) {
                probe(local, it.node);
            } else if it.tries == 0 || local.pay_for_resend(it.node, reading.id, Purpose::Retry) {
                let to_send = Duration::from_micros((bytes * MICROS_PER_BYTE) as u64);
                let pauses = Backoff {
                    first: 2 * local.detector.timeout(it.node, Wait::Network) + to_send,
                    doublings: if size == Size::Large { 16 } else { 6 },
                };
                // Copies that piled up in a slow stream would come so late that they were all refused. So a further try is
                // a hedge, which a stream that is behind drops. What is too large for that waits ever longer.
                it.due = match size {
                    Size::Small => now + pauses.pause(it.tries).min(LONGEST_RESEND_PAUSE),
                    _ => now + pauses.pause(it.tries + 2),
                };
                let traffic = match size {
                    Size::Small | Size::Medium if it.tries > 0 => Traffic::Hedge,
                    _ => size.traffic(),
                };
                it.tries += 1;
                local.ask(it.node, traffic, request.clone());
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
