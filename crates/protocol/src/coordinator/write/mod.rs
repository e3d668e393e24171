//! A write, stage by stage: get dots, then store the delta.
//!
//! The delta is fixed before anything is stored and is the same for every node, so sending it again, or
//! to another node, never applies a write twice.
//!
//! The writers of a batch share the allocation and the delta. One that turns out to have a twin goes round
//! again, before it is answered. One whose cart may be full leaves the batch for [`size_check`].

mod allocate;
mod allocations;
mod fanout;
mod holders;
mod marking;
mod records;
mod replicate;
mod search;
mod send_window;
mod sloppy_quorum;

use std::sync::Arc;

use cartwheel_causal::Row;
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use self::allocate::Allocating;
pub(super) use self::allocations::Allocations;
use self::records::RecordTally;
use self::replicate::Storing;
use self::search::Search;
use self::send_window::{SendWindows, Stream};
use self::sloppy_quorum::Verdict;
use super::convoy::Convoy;
use super::looking::Looks;
use super::recount::{Recount, Recounts};
use super::size_check::{self, Doubted, SizeChecks};
use super::writers::{self, Destination, WriteConvoys, Writer};
use super::{Progress, Unwanted};
use crate::local::Local;
use crate::marks::RelayNews;
use crate::message::{Decline, Grant, Id, ReplicaRequest, ReplicaResponse, Size, Stamp};
use crate::timing::write::{LINGER, RECHECK};
use crate::{Refusal, Reply, Time, Traffic, expiry};

/// What all of a coordinator's writes know of the replicas together.
#[derive(Default)]
pub(super) struct Replicas {
    search: Search,
    windows: SendWindows,
    pub recounts: Recounts,
    pub looks: Looks,
}

impl Replicas {
    /// Learns what it can from any response, whether or not its write is still under way.
    pub fn observe(&mut self, local: &mut Local, from: NodeId, response: &ReplicaResponse) {
        match *response {
            ReplicaResponse::Stored {
                id,
                ref acknowledgement,
                ..
            } => {
                let stamp = acknowledgement.stamp;
                note_confirmation(local, from, stamp);
                if stamp.size != Size::Small {
                    self.windows.acknowledged(
                        local,
                        Stream {
                            to: from,
                            size: stamp.size,
                        },
                        id,
                    );
                }
            }
            ReplicaResponse::Declined {
                id,
                reason: Decline::Moved,
            } => {
                for size in [Size::Medium, Size::Large] {
                    self.windows
                        .acknowledged(local, Stream { to: from, size }, id);
                }
            }
            ReplicaResponse::Probed { stamp, can_write } => {
                self.windows.probe_answered(local.now, from, stamp);
                if can_write {
                    note_confirmation(local, from, stamp);
                } else {
                    let now = local.now;
                    local.disk_health_mut(from).found_unable(stamp.sent, now);
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.windows.tick(local);
        self.recounts.tick(local);
    }
}

fn note_confirmation(local: &mut Local, from: NodeId, stamp: Stamp) {
    // A large message's delay says more about the message than about the node.
    if stamp.size != Size::Large {
        let now = local.now;
        local.disk_health_mut(from).confirmed(stamp.sent, now);
    }
}

#[expect(
    clippy::large_enum_variant,
    reason = "every write ends in the largest, and is boxed whole"
)]
enum Stage {
    Allocating(Allocating),
    Storing(Storing),
}

pub(super) struct Writing {
    id: Id,
    convoy: Convoy<Destination, Writer>,
    stage: Stage,
    answered: Option<Time>,
    records: RecordTally,
    /// On the clock that counts pauses.
    began: Time,
    pub wake: Time,
}

impl Writing {
    pub fn new(
        local: &mut Local,
        allocations: &Allocations,
        mut convoy: Convoy<Destination, Writer>,
    ) -> Self {
        let id = local.new_id();
        let escorts = Vec::from_iter(convoy.riders.iter_mut().filter_map(|it| it.escort.take()));
        convoy.riders.extend(escorts.into_iter().map(|it| *it));
        let stage = match convoy.riders.iter().any(Writer::needs_dots) {
            true => Stage::Allocating(Allocating::new(convoy.since, &convoy.riders[0].size_check)),
            false => store(local, id, &convoy, None, allocations),
        };
        let records = RecordTally::default();
        Self {
            id,
            convoy,
            stage,
            answered: None,
            records,
            began: local.real_now,
            wake: local.now,
        }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    /// Whether an issuer's answer has what each writer that is waiting for dots asked for.
    pub fn can_use(&self, grants: &[Grant]) -> bool {
        let waiting = || {
            self.convoy
                .riders
                .iter()
                .filter(|writer| writer.needs_dots())
        };
        let fits = |(writer, grant): (&Writer, &Grant)| match grant {
            Grant::Dots(allocation) => writer.can_use(allocation),
            Grant::KeyReused => true,
            Grant::MayBeFull(fullness) => Some(fullness.total()) > writer.checked_up_to(),
        };
        !grants.is_empty() && grants.len() == waiting().count() && waiting().zip(grants).all(fits)
    }

    pub fn cancel_allocations(&mut self, local: &mut Local, allocations: &mut Allocations) {
        if let Stage::Allocating(allocating) = &mut self.stage {
            allocating.cancel_all(local, allocations);
        }
    }

    /// The dots of this request have been chosen.
    pub fn await_step(&mut self, local: &mut Local, allocations: &mut Allocations, request: Id) {
        if let Stage::Allocating(allocating) = &mut self.stage {
            allocating.await_step(local, allocations, request);
        }
    }

    /// Gives each writer its dots, out of grants that it [can use](Self::can_use), and begins to store them.
    pub fn take_grants(
        &mut self,
        local: &mut Local,
        size_checks: &mut SizeChecks,
        allocations: &Allocations,
        issuer: NodeId,
        grants: Vec<Grant>,
        issuers_dead: &Row,
    ) {
        let issuers_dead = (!issuers_dead.is_empty()).then(|| Arc::new(issuers_dead.dead()));
        let mut grants = grants.into_iter();
        let mut doubted = None;
        for mut writer in std::mem::take(&mut self.convoy.riders) {
            match writer.needs_dots().then(|| grants.next()).flatten() {
                Some(Grant::Dots(allocation)) => {
                    let riders = &self.convoy.riders;
                    let with = |ticket| riders.iter().find(|it| it.ticket == ticket);
                    if let Some(escorted) = writer.escorts.and_then(with) {
                        expiry::cover(&mut writer.plan, &escorted.made());
                    }
                    writer.take_dots(allocation, issuers_dead.clone());
                    self.convoy.riders.push(writer);
                }
                Some(Grant::KeyReused) => {
                    local.counters.refused_writes += 1;
                    local.reply(writer.ticket, Reply::Refused(Refusal::IdempotencyKeyReused));
                }
                Some(Grant::MayBeFull(fullness)) => {
                    let batch = doubted.get_or_insert_with(|| Doubted {
                        destination: self.convoy.route.clone(),
                        writers: SmallVec::new(),
                        since: self.convoy.since,
                        issuer,
                        fullness,
                    });
                    batch.writers.push(writer);
                }
                None => self.convoy.riders.push(writer),
            }
        }
        if let Some(batch) = doubted {
            size_checks.add(batch);
        }
        if !self.convoy.riders.is_empty() {
            self.stage = store(local, self.id, &self.convoy, Some(issuer), allocations);
        }
    }

    pub fn answered(&mut self, local: &mut Local, from: NodeId, answer: ReplicaResponse) {
        match (&mut self.stage, answer) {
            (Stage::Allocating(allocating), ReplicaResponse::Declined { reason, .. }) => {
                allocating.declined(from, reason)
            }
            (
                Stage::Storing(storing),
                ReplicaResponse::Stored {
                    acknowledgement,
                    row,
                    is_marked,
                    objection,
                    records,
                    not_dead,
                    ..
                },
            ) => {
                if let Some(report) = records {
                    let is_owner = storing.fanout.is_from_owner(from, &acknowledgement);
                    self.records
                        .add(from, is_owner, local.real_now - self.began, report);
                }
                storing.fanout.stored(local, from, acknowledgement);
                storing.reported(row);
                if !not_dead.is_empty() {
                    storing.not_dead = storing.not_dead.merge(&not_dead.dead());
                }
                storing.is_marked |= is_marked;
                if let Some(objection) = objection {
                    storing.objections = storing.objections.merge(&objection);
                }
            }
            (
                Stage::Storing(storing),
                ReplicaResponse::Buffered {
                    acknowledgement, ..
                },
            ) => storing.fanout.buffered(local, from, acknowledgement),
            (
                Stage::Storing(storing),
                ReplicaResponse::Confirmed {
                    acknowledgement, ..
                },
            ) => storing.fanout.confirmed(local, from, acknowledgement),
            (Stage::Storing(storing), ReplicaResponse::Declined { reason, .. }) => {
                storing.declined(local.now, from, reason, &self.convoy.riders)
            }
            _ => {}
        }
    }

    pub fn marked(&mut self, from: NodeId, news: Option<RelayNews>) {
        if let Stage::Storing(storing) = &mut self.stage {
            storing.fanout.marked(from, news);
        }
    }

    pub fn advance(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        allocations: &mut Allocations,
        replicas: &mut Replicas,
    ) -> Progress {
        match &mut self.stage {
            Stage::Allocating(..) if self.convoy.riders.is_empty() => {
                convoys.arrived(local.now, &self.convoy);
                Progress::Done
            }
            Stage::Allocating(allocating) => {
                if allocating.give_up_on_required_owner(local, allocations) {
                    size_check::go_on_without_owner(local, &mut self.convoy.riders);
                    let Some(writer) = self.convoy.riders.first() else {
                        convoys.arrived(local.now, &self.convoy);
                        return Progress::Done;
                    };
                    *allocating = Allocating::new(self.convoy.since, &writer.size_check);
                }
                let key = &self.convoy.route.key;
                let waiting = || {
                    self.convoy
                        .riders
                        .iter()
                        .filter(|writer| writer.needs_dots())
                };
                let is_hot = allocations.is_hot(key);
                let message = |id, chain| ReplicaRequest::Allocate {
                    id,
                    key: key.clone(),
                    writes: waiting().map(Writer::wanted).collect(),
                    with_dead: waiting().any(Writer::has_context),
                    chain,
                    is_hot,
                };
                self.wake =
                    allocating.advance(local, allocations, self.id, &self.convoy.route, message);
                if std::mem::take(&mut allocating.wants_search) {
                    replicas.search.widen(local);
                }
                Progress::UnderWay
            }
            Stage::Storing(storing) => {
                let tally = storing.advance(local, replicas);
                self.wake = storing.fanout.wake;
                if self.answered.is_none() {
                    // A twin's dots were saved and marked in its first round, so reads find it already.
                    let are_twins = self.convoy.riders.iter().all(|it| it.stored_on.is_some());
                    let degraded = match storing.fanout.verdict(local, &tally) {
                        Verdict::Wait => {
                            // It will be degraded, so its mark need not wait for whatever else it does.
                            if tally.saved_on >= tally.w && tally.owners_in_prospect < tally.w {
                                storing.mark(local);
                            }
                            return Progress::UnderWay;
                        }
                        Verdict::Saved => false,
                        Verdict::Degraded if storing.mark(local) || are_twins => true,
                        Verdict::Degraded => {
                            self.wake = self.wake.min(local.now + RECHECK);
                            return Progress::UnderWay;
                        }
                        Verdict::Refused => {
                            storing.fanout.call_off(replicas);
                            let refusal = Refusal::Unconfirmed {
                                confirmed: tally.saved_on,
                                w: tally.w,
                            };
                            return self.refuse(local, convoys, refusal);
                        }
                    };
                    convoys.arrived(local.now, &self.convoy);
                    local.counters.shared_writes += self.convoy.riders.len() as u64 - 1;
                    let is_on_too_few = degraded || self.convoy.route.w < local.settings.w;
                    replicas.looks.date(local, &self.convoy, is_on_too_few);
                    answer_writers(
                        local,
                        &mut replicas.recounts,
                        convoys,
                        &mut self.convoy,
                        storing,
                        &self.records,
                        degraded,
                    );
                    self.answered = Some(local.now);
                }
                let has_lingered = self
                    .answered
                    .is_some_and(|answered| local.now - answered >= LINGER);
                if has_lingered
                    || (sloppy_quorum::is_finished(&tally) && !storing.fanout.awaits_holders(local))
                {
                    storing.fanout.call_off(replicas);
                    let owners = local.owners_of(&self.convoy.route.key);
                    let replicas = local.settings.layout.replicas();
                    // Owners that are on the small side of a cut may have been ousted unawares.
                    let are_safe = !local.has_lost_most(&owners)
                        && (self.records).are_safe(replicas, tally.w, self.began, local.real_now);
                    let aliases = Some(self.records.aliases())
                        .filter(|it| are_safe && !it.is_empty())
                        .map(|it| Box::new((self.convoy.route.key.clone(), it)));
                    let reporters = self.records.reporters();
                    let absentee = owners.iter().copied().find(|it| !reporters.contains(it));
                    for &node in reporters {
                        local.send(
                            node,
                            Traffic::Request,
                            ReplicaRequest::RecordsVerdict {
                                write: self.id,
                                are_safe,
                                absentee,
                                aliases: aliases.clone(),
                            },
                        );
                    }
                    return Progress::Done;
                }
                Progress::UnderWay
            }
        }
    }

    /// Ends the write if it has stalled and all of its clients have gone. It may still appear, like a refused one.
    pub fn abandon(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        allocations: &mut Allocations,
        replicas: &mut Replicas,
        unwanted: Unwanted,
    ) -> Progress {
        // An escort is wanted for as long as its writer is.
        let is_wanted = |it: &Writer| !unwanted.includes(it.escorts.or(Some(it.ticket)));
        if self.answered.is_some()
            || !self.convoy.is_stalled(local.now)
            || self.convoy.riders.iter().any(is_wanted)
        {
            return Progress::UnderWay;
        }
        let has_dots = match &self.stage {
            Stage::Allocating(allocating) => allocating.has_chosen(),
            Stage::Storing(_) => true,
        };
        // Its dots would be a gap for good.
        if has_dots && !unwanted.is_full && allocations.is_hot(&self.convoy.route.key) {
            return Progress::UnderWay;
        }
        match &mut self.stage {
            Stage::Allocating(allocating) => allocating.cancel_all(local, allocations),
            Stage::Storing(storing) => storing.fanout.call_off(replicas),
        }
        convoys.arrived(local.now, &self.convoy);
        self.convoy
            .riders
            .iter()
            .for_each(|writer| local.abandon(writer.ticket));
        Progress::Done
    }

    fn refuse(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        refusal: Refusal,
    ) -> Progress {
        convoys.arrived(local.now, &self.convoy);
        for writer in self.convoy.riders.drain(..) {
            local.counters.refused_writes += 1;
            local.reply(writer.ticket, Reply::Refused(refusal));
        }
        Progress::Done
    }
}

fn store(
    local: &mut Local,
    id: Id,
    Convoy {
        route,
        riders,
        since,
        ..
    }: &Convoy<Destination, Writer>,
    issuer: Option<NodeId>,
    allocations: &Allocations,
) -> Stage {
    let report = writers::fields_to_report(riders);
    let mut storing = Storing::new(
        local,
        id,
        *since,
        writers::pack(local, &route.key, riders),
        route.w,
        report,
        allocations.is_hot(&route.key),
    );
    if let Some(stored_on) = riders
        .first()
        .and_then(|writer| writer.stored_on.as_deref())
    {
        storing.fanout.add_known_fallbacks(local.now, stored_on);
    }
    // The delta confirms the grant, so a fallback that issued its dots gets it too.
    if let Some(issuer) = issuer.filter(|issuer| *issuer != local.me) {
        storing.fanout.add_known_fallbacks(local.now, &[issuer]);
    }
    Stage::Storing(storing)
}

/// Tells each writer of a batch that it is saved, unless it has a twin.
fn answer_writers(
    local: &mut Local,
    recounts: &mut Recounts,
    convoys: &mut WriteConvoys,
    convoy: &mut Convoy<Destination, Writer>,
    storing: &mut Storing,
    records: &RecordTally,
    degraded: bool,
) {
    let known = storing.take_known();
    let has_usual_w = convoy.route.w >= local.settings.w;
    let may_lack_units = (has_usual_w && degraded) || !storing.has_a_report;
    let objections = std::mem::take(&mut storing.objections);
    let is_in_doubt = known.as_ref().is_some_and(|known| {
        let is_disputed = storing.has_a_report && !known.covers(&objections);
        storing.is_marked
            || (may_lack_units && (is_disputed || storing.fanout.has_passed_a_slow_owner(local)))
    });
    let reported = known.as_ref().filter(|_| storing.has_a_report);
    let (mut twins, mut adds) = (SmallVec::new(), Vec::new());
    for mut writer in convoy.riders.drain(..) {
        writer.doubt_dead(&storing.not_dead);
        let aliases = writer
            .request
            .map(|request| records.aliases_of(request))
            .unwrap_or_default();
        if aliases.is_empty() {
            let (ticket, wants_report) = (writer.ticket, writer.report);
            let saved = writer.saved(reported, degraded, has_usual_w, storing.fanout.laggards());
            local.counters.writes += 1;
            local.counters.degraded_writes += u64::from(saved.degraded);
            if is_in_doubt && wants_report {
                adds.push((ticket, saved));
            } else {
                local.reply(ticket, Reply::Saved(saved));
            }
        } else {
            local.counters.twins_stored_again += 1;
            writer.store_again(&aliases, storing.fanout.acknowledged().collect(), degraded);
            twins.push(writer);
        }
    }
    if let Some(known) = known.filter(|_| !adds.is_empty()) {
        let (key, since) = (convoy.route.key.clone(), convoy.since);
        recounts.arriving.push(Recount {
            objections,
            key,
            adds,
            known,
            since,
        });
    }
    convoys.send_again(local.now, &convoy.route, convoy.since, twins);
}
