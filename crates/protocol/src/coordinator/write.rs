//! A write at its entry: it gets an offer of dots from the key's home, makes the delta, and has a home save that.
//!
//! The writers of a batch share the offer and the delta. One whose stamps are amended goes round again, before it is
//! answered, and so does one that ends lines which a merge has moved. One whose cart may be full leaves the batch for [`size_check`].

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Actor, Allocation, Field, Row, prefetch};
use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use super::convoy::Convoy;
use super::large_writes::TurnedBack;
use super::readers::Readers;
use super::recount::{self, Doubt, Recount};
use super::size_check::{self, Doubted, SizeCheck};
use super::writers::{self, Writer};
use super::{Desk, Progress, Unwanted};
use crate::local::Local;
use crate::message::Id;
use crate::serve::{
    self, Done, Due, Errand, Grant, Handover, Holder, Number, Offer, Options, Outcome, Save, Tag,
    Voter,
};
use crate::timing::serve::PATIENCE;
use crate::timing::write::REFUSE_AFTER;
use crate::{InTurn, Laggards, Level, Refusal, Reply, Saved, Ticket, Time, tally};

pub(super) struct Writing {
    convoy: Convoy,
    errand: Errand,
    /// Once every writer has its dots, with the size of the delta.
    save: Option<(Save, usize)>,
    /// The most copies that a stranded home has told of.
    confirmed: Option<usize>,
    /// Those that were known as it began, if all were and it needs a report. One may let go between the replicas' reports and the answer.
    holders: Option<Vec<Holder>>,
}

impl Writing {
    pub fn new(local: &mut Local, id: Id, convoy: Convoy) -> Self {
        let partition = local.partition_of(&convoy.route.key);
        let last_home = convoy.riders.first().and_then(|it| it.saved_by);
        let mut errand = Errand::new(id, convoy.since, partition, convoy.route.w, last_home);
        errand.takes_turn = convoy.riders.iter().any(|it| it.takes_turn);
        let is_reported = convoy.riders.iter().any(|it| it.report);
        let knows_holders = is_reported && local.peers.knows_holders(partition);
        // It will have to read its lines. The wait for a silent member's word is not to follow the write's own.
        if is_reported && !knows_holders {
            local.peers.follow_partition(partition);
        }
        Self {
            holders: knows_holders.then(|| local.peers.holders.of(partition)),
            convoy,
            errand,
            save: None,
            confirmed: None,
        }
    }

    pub fn hear(
        &mut self,
        local: &mut Local,
        desk: &mut Desk,
        home: NodeId,
        tag: Tag,
        reply: serve::Reply,
    ) -> Progress {
        prefetch(self);
        self.convoy.warm();
        self.convoy.riders.iter().for_each(Writer::warm);
        match reply {
            serve::Reply::Offer(offer) if self.can_use(&offer.grants) => {
                if self.errand.take_offer(home, tag) {
                    desk.busy_keys.note(
                        &self.convoy.route.key,
                        &offer,
                        local.peers.is_large(),
                        local.now,
                    );
                    self.take(local, desk, home, offer);
                }
            }
            serve::Reply::Large(bytes) if self.errand.take_offer(home, tag) => {
                let progress = self.end(local, desk);
                let (convoy, large) = (&mut self.convoy, &mut desk.large_writes);
                let writers = std::mem::take(&mut convoy.riders);
                let write = TurnedBack::Convoy(convoy.route.clone(), convoy.since, writers);
                large.wait(local, bytes, write);
                return progress;
            }
            serve::Reply::Referred(other) => self.errand.refer(&local.turn(), (home, tag), other),
            serve::Reply::Offer(_) | serve::Reply::Large(_) if self.save.is_some() => {}
            serve::Reply::Done(done) if self.save.is_some() => {
                (self.errand).end(&mut local.peers, Some((home, tag)), true);
                desk.write_convoys.arrived(local.now, &self.convoy);
                self.decline_untaken(local, Outcome::SavedWithOtherDots);
                self.answer(local, desk, home, done);
                return Progress::Done;
            }
            serve::Reply::Again(page)
                if let Some(writer) = self.convoy.riders.first()
                    && let Some((_, basis)) = &writer.turn
                    && let mut untaken = basis.0.untaken.clone()
                    && self
                        .errand
                        .start_over(&mut local.peers, (home, tag), &mut untaken) =>
            {
                desk.write_convoys.arrived(local.now, &self.convoy);
                let ticket = desk.looks.take_overtaken(local, writer);
                Readers::again(local, desk, ticket, basis, (home, page), untaken);
                return Progress::Done;
            }
            serve::Reply::Moved(spared) if self.errand.was_saving(home, tag) => {
                (self.convoy.riders.iter_mut()).for_each(|it| it.spare_moved(&spared.dead()));
                local.counters.writes_amended += self.convoy.riders.len() as u64;
                return self.go_round_again(local, desk);
            }
            serve::Reply::TooLate if self.errand.was_saving(home, tag) => {
                for writer in &mut self.convoy.riders {
                    local.counters.renewals_turned_back += u64::from(writer.void_renewal());
                }
                return self.go_round_again(local, desk);
            }
            serve::Reply::NotTheKeeper => {
                self.errand.turned_back(&mut local.turn(), home, tag);
                compare_rings(local, home);
            }
            serve::Reply::Stranded { copies, is_cut_off } => {
                self.confirmed = self.confirmed.max(Some(copies));
                self.errand.stranded(home, tag, is_cut_off);
            }
            // A node has room for all its own writes, so the delta is malformed.
            serve::Reply::Unable if home == local.me && self.errand.was_saving(home, tag) => {
                return self.refuse(local, desk);
            }
            _ => self.errand.turned_down(home, tag),
        }
        self.advance(local, desk)
    }

    pub fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        if let Some(progress) = self.await_keeper(local, desk) {
            return progress;
        }
        let only = self.required_owner(local, desk);
        let Convoy {
            route,
            riders,
            since,
            ..
        } = &mut self.convoy;
        if riders.is_empty() {
            return self.end(local, desk);
        }
        self.errand.is_for_busy_key = desk.busy_keys.contains(&route.key);
        self.errand.is_for_hot_key = desk.busy_keys.is_hot(&route.key, local.now);
        let claim = riders[0].turn.as_ref().map(|(claim, _)| claim.clone());
        if self.save.is_none()
            && riders.iter().any(Writer::may_wait_for_room)
            && let Some(room) = desk.large_writes.share(local, route, *since)
        {
            (riders.iter_mut()).for_each(|it| it.room = Some(room.clone()));
        }
        let waiting = || riders.iter().filter(|writer| writer.needs_dots());
        if waiting().next().is_some() {
            let level = local.settings.level;
            let may_be_referred =
                level >= Level::V14 && only.is_none() && claim.is_none() && !self.errand.has_left();
            let ask = || Number {
                claim,
                key: route.key.clone(),
                writes: waiting().map(Writer::wanted).collect(),
                options: Options {
                    with_dead: waiting().any(Writer::has_context),
                    only_if_ordinary: level >= Level::V14
                        && only.is_none()
                        && riders.iter().all(Writer::may_wait_for_room),
                    may_be_referred,
                },
                w: route.w,
            };
            let bytes = waiting().map(Writer::bytes_wanted).sum();

            (self.errand).number(&mut local.turn(), &mut desk.wake, only, bytes, ask);
        } else {
            if let Some((_, basis)) = riders[0].turn.as_ref().filter(|_| self.save.is_none()) {
                recount::tell_of_read(local, &basis.0.reading);
            }
            let (save, bytes) = self.save.get_or_insert_with(|| {
                if riders.iter().any(Writer::has_context) {
                    let is_cut_off = writers::is_cut_off(local, route);
                    riders.iter_mut().for_each(|it| it.flag_early(is_cut_off));
                }
                let delta = writers::pack(&route.key, local.settings.level, riders);
                let (bytes, reported) = (delta.bytes(), writers::fields_to_report(riders));
                (
                    Save {
                        claim,
                        delta,
                        w: serve::Quorum::new(route.w, route.is_lowered),
                        reported,
                        waited: Duration::ZERO,
                    },
                    bytes,
                )
            });
            (self.errand).save(&mut local.turn(), &mut desk.wake, *bytes, save);
        }

        let age = local.now - *since;
        if self.errand.is_for_hot_key && age >= PATIENCE && local.peers.is_large() {
            desk.busy_keys.keep_hot(&route.key, local.now);
        }
        if self.errand.awaits_limping_owners(&local.turn()) {
            desk.write_convoys.hold_behind(local.now, route);
        }
        if age < REFUSE_AFTER || route.is_in_reach(local, *since) {
            return Progress::UnderWay;
        }
        self.refuse(local, desk)
    }

    /// Call after each look. While this node is its home and has no complaint, only its shipment need follow other nodes.
    pub fn due(&self, local: &Local, desk: &Desk) -> Due {
        let (errand, mut due) = (&self.errand, desk.wake.end_look());
        due.ignores_news = self.save.is_some()
            && self.confirmed.is_none()
            && local.now - self.convoy.since < PATIENCE
            && errand.has_left()
            && errand.has_been_only_to(local.me)
            && !(errand.is_before_turn() || errand.is_turned_down());
        due
    }

    /// Keeps the write back while turns pass to another keeper. `None` if it may go on.
    fn await_keeper(&mut self, local: &mut Local, desk: &mut Desk) -> Option<Progress> {
        let first = self
            .convoy
            .riders
            .first()
            .filter(|_| self.errand.is_before_turn())?;
        let (route, now) = (&self.convoy.route, local.now);
        let partition = local.partition_of(&route.key);
        let edit = first.turn.as_ref().filter(|_| first.saved_by.is_none());
        // An add that goes round again has had its turn, and the handover may be waiting for its recount.
        let handover = match self.convoy.riders.iter().any(|it| it.first_doubt.is_some()) {
            true => Handover::Done(Time::default()),
            false => local.turn().seek_handover(partition),
        };
        let until = match handover {
            Handover::Awaited(asked) if self.errand.put_off(now) => {
                asked.into_iter().for_each(|it| compare_rings(local, it));
                now
            }
            Handover::Awaited(_) | Handover::PassedOver => {
                self.errand.lose_turn();
                return None;
            }
            Handover::Done(since)
                if edit.is_some_and(|(_, it)| it.0.reading.canvass.began < since) =>
            {
                if !desk.looks.take_outdated(now, first) {
                    local.reply(first.ticket, Reply::Refused(Refusal::Unavailable));
                }
                return Some(self.end(local, desk));
            }
            Handover::Done(_) => {
                self.errand.leave_former_keeper(&mut local.peers);
                self.errand.rests_until(now)?
            }
        };
        Errand::prepare(&mut local.turn(), &route.key, route.w, self.convoy.since);
        desk.wake.by(until);
        Some(Progress::UnderWay)
    }

    /// For writers whose delta has been turned back, and changed.
    fn go_round_again(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        let progress = self.end(local, desk);
        let again = std::mem::take(&mut self.convoy.riders);
        let Convoy { route, since, .. } = &self.convoy;
        (desk.write_convoys).send_again(local.now, route, *since, again);
        progress
    }

    fn refuse(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        let refusal = Refusal::Unconfirmed {
            confirmed: self.confirmed.unwrap_or(0),
            w: self.convoy.route.w,
        };
        for writer in &self.convoy.riders {
            local.counters.refused_writes += 1;
            local.reply(writer.ticket, Reply::Refused(refusal));
        }
        self.end(local, desk)
    }

    /// The owner that a size check must hear from. One that cannot answer in time is passed over.
    fn required_owner(&mut self, local: &mut Local, desk: &mut Desk) -> Option<NodeId> {
        while self.save.is_none()
            && let Some(first) = self.convoy.riders.first().filter(|it| it.needs_dots())
            && let SizeCheck::AskingOwners {
                ref owners,
                deadline,
                ..
            } = first.size_check
        {
            if local.now < deadline
                && local.peers.may_yet_serve(owners[0])
                && local.may_yet_answer(owners[0])
                && !self.errand.is_turned_down()
            {
                desk.wake.by(deadline);
                return Some(owners[0]);
            }
            self.errand.end(&mut local.peers, None, false);
            size_check::go_on_without_owner(local, &mut self.convoy.riders);
        }
        None
    }

    /// Whether an offer has what each writer that is waiting for dots asked for.
    fn can_use(&self, grants: &[Grant]) -> bool {
        let waiting = || {
            self.convoy
                .riders
                .iter()
                .filter(|writer| writer.needs_dots())
        };
        let fits = |(writer, grant): (&Writer, &Grant)| match grant {
            Grant::Dots(allocation, receipt) => writer.can_use(allocation, *receipt),
            Grant::DotsAndDeadlines(allocation, receipt, _) => {
                writer.renews() && writer.can_use(allocation, Some(*receipt))
            }
            Grant::KeyReused | Grant::NeedsARead => true,
            Grant::MayBeFull(fullness) => Some(fullness.total()) > writer.checked_up_to(),
        };
        !grants.is_empty() && grants.len() == waiting().count() && waiting().zip(grants).all(fits)
    }

    /// Gives each writer its dots, out of an offer that it [can use](Self::can_use).
    fn take(
        &mut self,
        local: &mut Local,
        desk: &mut Desk,
        issuer: NodeId,
        Offer {
            grants,
            stamps,
            dead,
            ..
        }: Offer,
    ) {
        let dead = dead.dead();
        let mut grants = grants.into_iter();
        let mut stamps = stamps.into_iter();
        let mut doubted = None;
        self.convoy.riders.retain_mut(|writer| {
            let stamped = writer.needs_dots().then(|| stamps.next()?).flatten();
            match writer.needs_dots().then(|| grants.next()).flatten() {
                Some(Grant::Dots(allocation, None)) if writer.is_unwanted() => {
                    local.counters.writes_withdrawn += 1;
                    writer.withdraw(&allocation);
                }
                Some(Grant::Dots(mut allocation, receipt)) => {
                    if writer.has_seen(&allocation) {
                        local.counters.dot_collisions += 1;
                        take_unused_actor(&mut allocation, local.entropy.u64(..));
                    }
                    writer.take_dots(allocation, receipt, stamped, &dead);
                }
                Some(Grant::DotsAndDeadlines(allocation, receipt, deadlines)) => {
                    writer.repeat_deadlines(*deadlines);
                    writer.take_dots(allocation, Some(receipt), stamped, &dead);
                }
                Some(Grant::KeyReused) => {
                    local.counters.refused_writes += 1;
                    local.reply(writer.ticket, Reply::Refused(Refusal::IdempotencyKeyReused));
                    return false;
                }
                Some(Grant::NeedsARead) => {
                    local.reply(writer.ticket, Reply::Refused(Refusal::NeedsARead));
                    return false;
                }
                Some(Grant::MayBeFull(fullness)) => {
                    let batch = doubted.get_or_insert_with(|| Doubted {
                        destination: self.convoy.route.clone(),
                        writers: Vec::new(),
                        since: self.convoy.since,
                        issuer,
                        fullness,
                    });
                    batch.fullness.has_text |= fullness.has_text;
                    batch.writers.push(writer.clone());
                    return false;
                }
                None => {}
            }
            true
        });
        if let Some(batch) = doubted {
            desk.size_checks.add(batch);
        }
    }

    /// Ends the write if all of its clients have gone, and it has yet to leave or has stalled. One that has left may still
    /// appear, like a refused one.
    pub fn abandon(&mut self, local: &mut Local, desk: &mut Desk, unwanted: Unwanted) -> Progress {
        let is_wanted = |it: &Writer| !unwanted.includes(Some(it.ticket));
        // Dots that it has asked for would be a gap for good. This node numbers no more writes while its own have stalled.
        // A busy key's home may also have numbered it twice, for a late witness.
        let has_loose_dots =
            self.errand.has_loose_dots() && !self.errand.has_been_only_to(local.me);
        let may_leave_a_gap = !unwanted.is_full
            && (has_loose_dots || desk.busy_keys.contains(&self.convoy.route.key));
        let must_go_on =
            self.errand.has_left() && (may_leave_a_gap || !self.convoy.is_stalled(local.now));
        if must_go_on || self.convoy.riders.iter().any(is_wanted) {
            return Progress::UnderWay;
        }
        self.convoy
            .riders
            .iter()
            .for_each(|writer| local.abandon(writer.ticket));
        self.end(local, desk)
    }

    fn end(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        self.errand.end(&mut local.peers, None, false);
        self.decline_untaken(local, Outcome::Unknown);
        desk.write_convoys.arrived(local.now, &self.convoy);
        Progress::Done
    }

    fn decline_untaken(&self, local: &mut Local, outcome: Outcome) {
        let untaken = self.convoy.riders.iter().flat_map(Writer::untaken);
        untaken.for_each(|it| it.decline(&mut local.peers, outcome));
    }

    /// Tells each writer that it is saved, unless it is amended.
    fn answer(&mut self, local: &mut Local, desk: &mut Desk, home: NodeId, mut done: Arc<Done>) {
        let report = (done.findings.known.is_some())
            .then(|| Arc::make_mut(&mut done).findings.known.take())
            .flatten();
        let Done {
            is_short,
            ref voters,
            has_passed_an_owner,
            turn,
            ref findings,
        } = *done;
        let convoy = &mut self.convoy;
        let owners = local.owners_of(&convoy.route.key);
        let degraded = is_short || (convoy.route.w > 1 && local.has_lost_most(&owners));
        let has_usual_w = convoy.route.w >= local.settings.w;
        local.counters.shared_writes += convoy.riders.len() as u64 - 1;

        let has_reported = |node| voters.iter().any(|it: &Voter| it.node == node);
        let holders = || (local.peers.holders).of(local.partition_of(&convoy.route.key));
        // In a silent holder's place, a read would only ask every owner.
        let is_heard = |it: &Holder| {
            it.is_covered_by(voters)
                || (!has_passed_an_owner && local.peers.link(it.node) == serve::Standing::Silent)
        };
        let may_miss_a_holder = report.is_some()
            && (self.holders.as_ref())
                .is_none_or(|first| !first.iter().chain(&holders()).all(is_heard));
        let fields = (self.save.take()).map_or_else(SmallVec::new, |(it, _)| it.reported);
        let mut reports = report.map_or_else(SmallVec::new, |it| {
            at_each_turn(it, &convoy.riders, &fields)
        });
        let known = reports.last().cloned();
        let may_lack_units = (has_usual_w && degraded) || known.is_none();
        let is_disputed = known
            .as_ref()
            .is_some_and(|it| !it.covers(&findings.objections));
        // Owners that are moving in report nothing, but make a read's quorum together with their caretakers.
        let may_have_caretakers = known.is_none()
            && local.peers.has_met_a_voter()
            && owners
                .iter()
                .filter(|it| !local.peers.is_absent(**it))
                .count()
                >= local.settings.r;
        let is_in_doubt = may_miss_a_holder
            || may_have_caretakers
            || (may_lack_units && (is_disputed || has_passed_an_owner));
        let laggards = Laggards::from_iter(owners.iter().copied().filter(|it| !has_reported(*it)));

        let has_had_turn = self.errand.takes_turn
            && self
                .errand
                .has_had_turn(&local.turn(), home, has_reported(home));
        let now = writers::instant(local);
        let doubt = || Doubt {
            turn: turn.map(|add| (home, add)),
            objections: findings.objections.clone(),
            unanswered: self.errand.unanswered.clone(),
        };
        let mut recounts = Vec::new();
        let (mut again, mut adds, mut in_turn) = (Vec::new(), Vec::new(), 0);
        for (place, writer) in convoy.riders.iter_mut().enumerate().rev() {
            let told = reports.pop();
            if writer.is_withdrawn {
                local.reply(writer.ticket, Reply::Refused(Refusal::Unwanted));
                continue;
            }
            writer.saved_by = Some(home);
            writer.doubt_dead(&findings.not_dead);
            let (ticket, wants_report) = (writer.ticket, writer.report);
            let was_told = writer.first_report.is_some() || writer.first_doubt.is_some();
            let has_kept_turn = has_had_turn && (turn.is_some() || !wants_report || was_told);
            local.counters.turns_lost += u64::from(writer.takes_turn && !has_kept_turn);
            writer.takes_turn &= has_kept_turn;
            if writer.amend(findings, told.as_deref(), now, degraded) {
                local.counters.writes_amended += 1;
                if !was_told {
                    writer.first_report = told.clone();
                    writer.first_doubt = (is_in_doubt && wants_report).then(|| doubt().into());
                }
                again.push(place);
                continue;
            }
            let (kept_turns, first_doubt) =
                (u64::from(writer.takes_turn), writer.first_doubt.take());
            let saved = writer.saved(
                told.as_ref().filter(|_| !was_told),
                degraded,
                has_usual_w,
                laggards.clone(),
            );
            local.counters.writes += 1;
            local.counters.renewals_without_reads += u64::from(saved.renewed.is_some());
            local.counters.degraded_writes += u64::from(saved.degraded);
            if let Some(doubt) = first_doubt.filter(|_| wants_report) {
                recounts.push((
                    *doubt,
                    saved.known.clone(),
                    vec![(ticket, *saved)],
                    kept_turns,
                ));
            } else if is_in_doubt && wants_report && !was_told {
                in_turn += kept_turns;
                adds.push((ticket, *saved));
            } else {
                local.reply(ticket, Reply::Saved(saved));
            }
        }
        if !adds.is_empty() {
            recounts.push((doubt(), known, adds, in_turn));
        }
        for (doubt, known, adds, in_turn) in recounts {
            let round_trip = recount::round_trip(&local.peers, &owners, local.settings.r);
            desk.recounts.arriving.push(Recount {
                objections: doubt.objections,
                key: convoy.route.key.clone(),
                known: adds
                    .iter()
                    .fold(known.unwrap_or_default(), |known, (_, add)| {
                        known.merge(&add.delta).into()
                    }),
                adds,
                fields: fields.clone(),
                turn: doubt.turn,
                in_turn,
                _unanswered: doubt.unanswered,
                until: recount::deadline(convoy.since, local.now, round_trip),
            });
        }
        let again = Vec::from_iter(again.into_iter().map(|it| convoy.riders.swap_remove(it)));
        (desk.write_convoys).send_again(local.now, &convoy.route, convoy.since, again);
    }
}

/// For dots that a home has issued again, after a memory snapshot. The write would end them itself.
fn take_unused_actor(allocation: &mut Allocation, random: u64) {
    for span in &mut allocation.spans {
        span.lane = Actor::from_random(random).lane(span.lane.number());
    }
}

/// The report for each writer of a convoy. Those that want none count as first.
fn at_each_turn(mut report: Row, writers: &[Writer], fields: &[Field]) -> SmallVec<[Arc<Row>; 1]> {
    let mut new_units = Vec::new();
    for (place, writer) in writers.iter().enumerate() {
        if !writer.report {
            report = tally::after(&report, &writer.delta, fields);
        } else if place > 0 && writer.has_own_dots() && writer.saved_by.is_none() {
            // It is new, even if another home has sent it to this one, or this one takes nothing out.
            new_units.extend(tally::units(&writer.delta, fields).spans());
        }
    }
    if !new_units.is_empty() {
        report = tally::before(&report, &Row::killing(new_units));
    }
    let mut report = Arc::new(report);
    let next = |writer: &Writer| {
        if writer.report {
            report = tally::after(&report, &writer.delta, fields).into();
        }
        report.clone()
    };
    writers.iter().map(next).collect()
}

/// A ping has the hash of the member list, and whichever of the two is behind is then sent the news.
pub(super) fn compare_rings(local: &mut Local, with: NodeId) {
    if with != local.me && local.peers.keepers.may_compare_rings(local.now, with) {
        crate::membership::ping(local, with);
    }
}

/// Lets go of the key that an edit holds, which has come to no change.
pub(super) fn pass(local: &mut Local, ticket: Ticket, key: &Key, turn: &InTurn) {
    let_go(local, key, turn);
    local.reply(ticket, Reply::Saved(Saved::default().into()));
}

pub(super) fn let_go(local: &mut Local, key: &Key, turn: &InTurn) {
    for offer in &turn.basis.0.untaken {
        offer.decline(&mut local.peers, Outcome::Unknown);
    }
    let partition = local.partition_of(key);
    for owner in local.turn().turn_givers(partition) {
        local
            .peers
            .send(owner, serve::Item::Pass(key.clone(), Id(turn.job)));
    }
}
