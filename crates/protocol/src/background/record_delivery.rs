//! Delivering overdue idempotency records to every owner of their partition.
//!
//! Each owner is sent the partition's log in order, at its own pace, so one that is away holds up no other.
//! An entry is dropped once all have it on disk, or it has
//! expired. As in a handoff, only a node that takes itself for an owner
//! under the same ring accepts records, and any change of ring starts the count again.
//!
//! An entry is settled sooner, once a majority has confirmed it as voters, and the aliases that they found are in this node's rows.
//!
//! An owner that is catching up may have lost what it had confirmed. So it is **reminded**: it is sent the log again, with the
//! dormant entries woken (`store/dormant.rs`), and is told not to vote until it has all that was there before its run.
//!
//! An owner on an empty disk has lost even the records that every owner had, and so has one whose predecessor is gone or has lost a disk.
//! It is **refilled**: it is sent all of the partition's records, straight from their table, and does not vote until it has them.
//!
//! A large chunk is sent only after the owner has accepted an empty one, so an owner that is busy or not ready yet does
//! not have the same records sent to it again and again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId, Partition};

use super::pending_request::PendingRequest;
use crate::idempotency::IdempotencyRecord;
use crate::local::Local;
use crate::message::{Id, Meeting, RepairMessage, Verdict};
use crate::pacing::pacer::cost;
use crate::store::{CHUNK_RECORDS, Digest, Hold, Sequence, StoreUnavailable, read_all};
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::timing::background::BUSY;
use crate::timing::retries::DELIVERY_BACKOFF;
use crate::{Map, Time};

/// Of logs, and of refills. Not counting those to owners that are being left alone, which are sent no more.
const MAX_SHIPMENTS: usize = 32;
const MAX_PAGES: usize = 16;
/// How many partitions are looked at in one beat, so that a long outage costs little.
const CONSIDERED_PER_BEAT: usize = 1024;

/// When few refills are left, their pages share this many records. A hot cart makes several chunks in a round trip.
const RECORDS_IN_PAGES: usize = 4096;

/// A chunk with this many records is large.
pub(super) const LARGE_CHUNK_RECORDS: usize = 32;

/// One partition's log on its way to one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Route {
    partition: Partition,
    owner: NodeId,
}

/// A chunk of records that an owner has yet to confirm.
struct Shipment {
    request: PendingRequest,
    /// The records of a large chunk, until the owner has accepted the empty one.
    held_back: Vec<IdempotencyRecord>,
    cargo: Cargo,
}

/// A route carries one chunk from each at a time, so that a log which never ends holds up no refill.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Log,
    Table,
}

enum Cargo {
    /// The last of the log's entries before `end`.
    Log {
        entries: Vec<Sequence>,
        end: Sequence,
    },
    /// A page of a refill, and where the next begins.
    Page { next: Option<Bytes> },
}

/// A chunk that an owner has confirmed, and that counts once this node has kept the aliases that came back.
struct Receipt {
    shipment: Shipment,
    aliases: Vec<(Key, Row)>,
}

/// How far the records of a partition that this node has given up have been logged.
struct Bequest {
    partition: Partition,
    next: Bytes,
}

/// One run of an owner that has been catching up, and how much of the log its earlier runs may have had.
struct Reminder {
    run: Id,
    /// When it first asked, and where the log ended then.
    began: Time,
    logged: Sequence,
    /// Where the entries end whose writes may have counted on an earlier run, and as of when. Those can come a little later.
    until: Sequence,
    updated: Time,
}

/// The refills that have been asked for. They outlast a change of ring, since they can take longer than a ring stands.
#[derive(Default)]
struct Refills {
    /// The run of the owner that each is for, whether it has ended or not.
    runs: Map<Route, Id>,
    /// Where each goes on, until it has ended.
    next: BTreeMap<Route, Bytes>,
}

impl Refills {
    fn advance(&mut self, route: Route, next: Option<Bytes>) {
        match next {
            Some(next) => self.next.insert(route, next),
            None => self.next.remove(&route),
        };
    }
}

/// The background work of seeing records to their owners.
pub(super) struct RecordDelivery {
    deliveries: Deliveries,
    hold: Hold,
}

impl Default for RecordDelivery {
    fn default() -> Self {
        Self {
            deliveries: Deliveries::default(),
            hold: Hold::new(Urgency::Background),
        }
    }
}

/// The deliveries under one member list.
#[derive(Default)]
struct Deliveries {
    members: Digest,
    /// Where the entries that an owner has not confirmed begin.
    delivered: Map<Route, Sequence>,
    /// Where the last chunk ends that an owner confirmed while it did not vote. It counts toward no majority until all have that.
    unvouched: Map<Route, Sequence>,
    /// The same on the small side of a cut, where the owner may have been ousted unawares. These also count once the panel has
    /// denied that, since the last of them, because an owner that is missing may be down for long.
    doubted: Map<Route, Sequence>,
    last_doubt: Time,
    shipments: BTreeMap<(Route, Source), Shipment>,
    receipts: BTreeMap<(Route, Source), Receipt>,
    /// The owners that turned a chunk down or are stalled on one, and when to try them again.
    backoffs: Map<NodeId, Time>,
    bequest: Option<Bequest>,
    reminders: Map<NodeId, Reminder>,
    refills: Refills,
    /// The routes whose owner is waiting for dormant entries from before some place.
    to_wake: BTreeMap<Route, Sequence>,
    /// For each partition, the place after the last entry that was woken.
    woken: Map<Partition, Sequence>,
    last_considered: Option<Partition>,
    considerations_left: usize,
    /// The routes whose last chunk has been confirmed, and that go on before any other begins.
    continuing: Vec<Route>,
}

impl RecordDelivery {
    pub fn beat(&mut self, local: &mut Local) {
        self.deliveries.beat(local);
    }

    pub fn tick(&mut self, local: &mut Local) {
        // An empty disk's first few acquaintances are not the owners, though they may look it.
        if local.view.founded {
            self.deliveries.follow_ring(local);
            self.deliveries
                .shipments
                .retain(|_, shipment| shipment.request.advance(local).is_ok());
            self.deliveries.back_off_from_stalled(local);
            // A step that was cold is run again, and a failed disk is reported when the event ends.
            _ = local.attempt(&mut self.hold, |local| self.deliveries.ship_more(local));
        }
    }

    pub fn resume(&mut self, local: &mut Local) {
        if self.hold.is_ready() {
            self.tick(local);
        }
    }

    pub fn answered(
        &mut self,
        local: &mut Local,
        from: NodeId,
        id: Id,
        partition: Partition,
        verdict: &Verdict,
        meeting: Meeting,
    ) {
        self.deliveries.answered(
            local,
            Route {
                partition,
                owner: from,
            },
            id,
            verdict,
            meeting,
        );
        self.tick(local);
    }

    pub fn is_idle(&self) -> bool {
        self.deliveries.shipments.is_empty()
            && self.deliveries.receipts.is_empty()
            && self.deliveries.bequest.is_none()
            && self.deliveries.to_wake.is_empty()
    }

    /// Sees to it that an owner which is catching up gets the records that it may have lost. Returns those of the partitions
    /// in which it has yet to.
    pub fn remind(
        &mut self,
        local: &Local,
        owner: NodeId,
        run: Id,
        partitions: &[Partition],
    ) -> BTreeSet<Partition> {
        self.deliveries.remind(local, owner, run, partitions)
    }

    /// Sees to it that an owner gets all the records of those partitions that it is moving into, and in which no predecessor
    /// will give it them. Returns those in which it has yet to. The owner must just have been [reminded](Self::remind).
    pub fn refill(
        &mut self,
        local: &Local,
        owner: NodeId,
        run: Id,
        moving_in: &[Partition],
    ) -> Vec<Partition> {
        let (refills, mut owed) = (&mut self.deliveries.refills, Vec::new());
        for &partition in moving_in.iter().filter(|it| local.partitions.has(**it)) {
            let route = Route { partition, owner };
            if needs_refill(local, route) && refills.runs.insert(route, run) != Some(run) {
                refills.next.insert(route, Bytes::new());
            }
            owed.extend(refills.next.contains_key(&route).then_some(partition));
        }
        owed
    }

    /// Whether this node has given a partition up, and `owner` takes its place and has yet to get some of its records.
    pub fn owes_successor(&self, local: &Local, partition: Partition, owner: NodeId) -> bool {
        let route = Route { partition, owner };
        let is_unlogged =
            local.store.is_held_as_owner(partition) && !local.partitions.of(partition).is_owner;
        let is_undelivered = |end| {
            self.deliveries.members != local.view.digest() || self.deliveries.cursor(route) < end
        };
        (is_unlogged
            || local
                .store
                .bequest_end(partition)
                .is_some_and(is_undelivered))
            && is_successor(local, route)
    }

    /// Whether some owner that is in reach still lacks records that this node holds.
    pub fn is_behind(&self, local: &Local) -> bool {
        let is_owed = |route: Route, until: Sequence| {
            self.deliveries.cursor(route) < until && local.is_reachable(route.owner)
        };
        let is_any_owed = |(&partition, &until): (&Partition, &Sequence)| {
            local
                .view
                .ring()
                .owners(partition)
                .iter()
                .any(|&owner| is_owed(Route { partition, owner }, until))
        };
        let is_fallback = |partition| !local.partitions.of(partition).is_owner;
        given_up(local).next().is_some()
            || !self.deliveries.to_wake.is_empty()
            || local.store.has_unsafe_records()
            || local.store.awaiting().any(is_fallback)
            || local.store.overdue().iter().any(is_any_owed)
    }
}

impl Deliveries {
    fn beat(&mut self, local: &mut Local) {
        local.store.mark_overdue(local.now);
        self.backoffs.retain(|_, until| local.now < *until);
        if !self.doubted.is_empty() && local.is_backed_since(self.last_doubt) {
            self.doubted = Map::default();
        }
        self.considerations_left = CONSIDERED_PER_BEAT.min(local.store.overdue().len());
        if self.bequest.is_none() {
            self.bequest = given_up(local).next().map(|partition| Bequest {
                partition,
                next: Bytes::new(),
            });
        }
    }

    fn ship_more(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        while let Some(entry) = self.receipts.first_entry() {
            let aliases = entry.get().aliases.iter();
            read_all(aliases.map(|(key, aliases)| local.turn().keep_bare(key, aliases)))?;
            local.store.mark_progress();
            let ((route, _), Receipt { shipment, .. }) = entry.remove_entry();
            match shipment.cargo {
                Cargo::Log { entries, end } => {
                    self.advance(local, route, &entries, end);
                    self.continuing.push(route);
                }
                Cargo::Page { next } => self.refills.advance(route, next),
            }
        }
        self.ship_pages(local)?;
        while let Some(route) = self.continuing.pop_if(|_| local.pacer.has_credit()) {
            self.ship(local, route)
                .inspect_err(|_| self.continuing.push(route))?;
        }
        while self.considerations_left > 0
            && self.moving(Source::Log) < MAX_SHIPMENTS
            && local.pacer.has_credit()
        {
            let overdue = local.store.overdue();
            let after = self
                .last_considered
                .map_or(Bound::Unbounded, Bound::Excluded);
            let next = overdue
                .range((after, Bound::Unbounded))
                .next()
                .or(overdue.first_key_value());
            let Some((&partition, &end)) = next else {
                break;
            };
            let owners = local.view.ring().owners(partition);
            if owners.iter().filter(|it| !local.is_down(**it)).count() <= owners.len() / 2 {
                local.store.mark_stranded(partition, end, local.now);
            }
            for &owner in local.view.ring().owners(partition).iter() {
                self.ship(local, Route { partition, owner })?;
            }
            self.last_considered = Some(partition);
            self.considerations_left -= 1;
        }
        self.wake_dormant(local)?;
        self.bequeath(local)
    }

    fn remind(
        &mut self,
        local: &Local,
        owner: NodeId,
        run: Id,
        partitions: &[Partition],
    ) -> BTreeSet<Partition> {
        self.follow_ring(local);
        if !local.view.is_present(owner) {
            return BTreeSet::new();
        }
        let (now, end_of_log) = (local.now, local.store.end_of_log());
        match self.reminders.get_mut(&owner).filter(|it| it.run == run) {
            Some(it) if it.updated - it.began < ACKNOWLEDGEMENT_LIFE => {
                (it.until, it.updated) = (end_of_log, now)
            }
            Some(_) => {}
            None => {
                let reminder = Reminder {
                    run,
                    began: now,
                    logged: end_of_log,
                    until: end_of_log,
                    updated: now,
                };
                self.reminders.insert(owner, reminder);
                self.delivered.retain(|route, _| route.owner != owner);
                self.shipments.retain(|(route, _), _| route.owner != owner);
                self.receipts.retain(|(route, _), _| route.owner != owner);
            }
        }
        let Reminder { logged, until, .. } = self.reminders[&owner];
        let end = |partition| {
            self.woken
                .get(&partition)
                .map_or(logged, |it| logged.max(*it))
        };
        let awaiting = local
            .store
            .awaiting_before(|partition| end(partition).max(until));
        let mut owed = BTreeSet::new();
        for &partition in partitions {
            let route = Route { partition, owner };
            if !is_between_owners(local, route) {
                continue;
            }
            let is_dormant = local.store.shelf_for(partition, owner, until).is_some();
            let lacked = self.cursor(route)..end(partition);
            if is_dormant
                || awaiting.contains(&partition)
                || local.store.may_have_overdue(partition, lacked)
            {
                owed.insert(partition);
            }
            self.to_wake.extend(is_dormant.then_some((route, until)));
        }
        owed
    }

    fn ship_pages(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        let mut after = Bound::Unbounded;
        while !self.refills.next.is_empty()
            && self.moving(Source::Table) < MAX_PAGES
            && local.pacer.has_credit()
            && let Some((&route, from)) = (self.refills.next.range((after, Bound::Unbounded)))
                .find(|(route, _)| self.is_free(local, **route, Source::Table))
        {
            let count = CHUNK_RECORDS.max(RECORDS_IN_PAGES / self.refills.next.len());
            let page = local.store.record_page(route.partition, from, count)?;
            local.store.mark_progress();
            local.pacer.spend(cost::SCANNED * page.records.len() as i64);
            local.counters.records_refilled += page.records.len() as u64;
            match page.records.is_empty() {
                true => self.refills.advance(route, page.next),
                false => self.dispatch(local, route, page.records, Cargo::Page { next: page.next }),
            }
            after = Bound::Excluded(route);
        }
        Ok(())
    }

    fn is_free(&self, local: &Local, route: Route, source: Source) -> bool {
        !(self.shipments.contains_key(&(route, source))
            || self.backoffs.contains_key(&route.owner)
            || local.is_down(route.owner))
    }

    fn wake_dormant(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        while let Some((&Route { partition, owner }, &until)) = self.to_wake.first_key_value()
            && local.store.has_room()
            && local.pacer.has_credit()
        {
            let Some(shelf) = local.store.shelf_for(partition, owner, until) else {
                self.to_wake.pop_first();
                continue;
            };
            let count = local.store.wake(shelf, false, local.now)?;
            local.store.mark_progress();
            local.pacer.spend(cost::SCANNED * count as i64);
            local.counters.records_woken += count as u64;
            self.woken.insert(partition, local.store.end_of_log());
        }
        Ok(())
    }

    fn answered(
        &mut self,
        local: &mut Local,
        route: Route,
        id: Id,
        verdict: &Verdict,
        meeting: Meeting,
    ) {
        self.follow_ring(local);
        let is_awaited =
            |_: &_, shipment: &mut Shipment| shipment.request.is_answered_by(route.owner, id);
        let slots = (route, Source::Log)..=(route, Source::Table);
        let Some((slot, mut shipment)) = self.shipments.extract_if(slots, is_awaited).next() else {
            return;
        };
        shipment.request.answered(local);
        if matches!(verdict, Verdict::Busy) && !shipment.held_back.is_empty() {
            // Each asks again at its own moment, so that the owner gets them at an even pace.
            shipment
                .request
                .postpone(local.now + BUSY.first.mul_f64(local.rng.f64()));
            self.shipments.insert(slot, shipment);
        } else if !matches!(verdict, Verdict::Kept) {
            self.backoffs
                .insert(route.owner, local.now + DELIVERY_BACKOFF);
        } else if shipment.held_back.is_empty() {
            let owners = local.view.ring().owners(route.partition);
            if let Cargo::Log { end, .. } = shipment.cargo {
                if !meeting.votes {
                    self.unvouched.insert(route, end);
                } else if local.has_lost_most(&owners) {
                    self.doubted.insert(route, end);
                    self.last_doubt = local.now;
                }
            }
            let aliases = meeting.aliases;
            self.receipts.insert(slot, Receipt { shipment, aliases });
        } else {
            shipment.request = send(local, route, std::mem::take(&mut shipment.held_back));
            self.shipments.insert(slot, shipment);
        }
    }

    fn back_off_from_stalled(&mut self, local: &Local) {
        let stalled = self
            .shipments
            .iter()
            .filter(|(_, shipment)| shipment.request.is_stalled(local));
        self.backoffs
            .extend(stalled.map(|((route, _), _)| (route.owner, local.now + DELIVERY_BACKOFF)));
    }

    fn moving(&self, source: Source) -> usize {
        let slots = self.shipments.keys().filter(|it| it.1 == source);
        let continuing = self.continuing.iter().filter(|_| source == Source::Log);
        (slots.map(|(route, _)| route).chain(continuing))
            .filter(|route| !self.backoffs.contains_key(&route.owner))
            .count()
    }

    fn follow_ring(&mut self, local: &Local) {
        if self.members != local.view.digest() {
            let bequest = self
                .bequest
                .take()
                .filter(|bequest| !local.partitions.of(bequest.partition).is_owner);
            let mut refills = std::mem::take(&mut self.refills);
            refills
                .runs
                .retain(|route, _| is_between_owners(local, *route));
            refills
                .next
                .retain(|route, _| is_between_owners(local, *route));
            *self = Self {
                members: local.view.digest(),
                bequest,
                refills,
                ..Self::default()
            };
        }
    }

    fn cursor(&self, route: Route) -> Sequence {
        self.delivered.get(&route).copied().unwrap_or_default()
    }

    /// Sends an owner its next chunk, if it is due one.
    fn ship(&mut self, local: &mut Local, route: Route) -> Result<(), StoreUnavailable> {
        let partition = route.partition;
        let Some(&until) = local.store.overdue().get(&partition) else {
            return Ok(());
        };
        let from = self.cursor(route);
        if from >= until {
            self.advance(local, route, &[], from);
            return Ok(());
        }
        let is_successor = is_successor(local, route);
        let expired_before = local.store.expired_before().min(until);
        if from < expired_before && !self.shipments.contains_key(&(route, Source::Log)) {
            let chunk =
                local
                    .store
                    .undelivered_chunk(partition, from, expired_before, is_successor)?;
            local
                .pacer
                .spend(cost::SCANNED * chunk.records.len() as i64);
            local.counters.records_expired += chunk.records.len() as u64;
            self.advance(local, route, &chunk.entries, chunk.end);
            return Ok(());
        }
        if !self.is_free(local, route, Source::Log) {
            return Ok(());
        }
        let chunk = local
            .store
            .undelivered_chunk(partition, from, until, is_successor)?;
        local.pacer.spend(cost::SCANNED * chunk.scanned as i64);
        if chunk.records.is_empty() {
            self.advance(local, route, &chunk.entries, chunk.end);
            self.continuing.extend((chunk.end < until).then_some(route));
            return Ok(());
        }
        local.store.mark_progress();
        let (entries, end) = (chunk.entries, chunk.end);
        self.dispatch(local, route, chunk.records, Cargo::Log { entries, end });
        Ok(())
    }

    fn dispatch(
        &mut self,
        local: &mut Local,
        route: Route,
        records: Vec<IdempotencyRecord>,
        cargo: Cargo,
    ) {
        let is_large = records.len() >= LARGE_CHUNK_RECORDS;
        let (records, held_back) = if is_large {
            (Vec::new(), records)
        } else {
            (records, Vec::new())
        };
        let source = match cargo {
            Cargo::Log { .. } => Source::Log,
            Cargo::Page { .. } => Source::Table,
        };
        let request = send(local, route, records);
        let shipment = Shipment {
            request,
            held_back,
            cargo,
        };
        self.shipments.insert((route, source), shipment);
    }

    /// An owner has all the entries before `end`, the last of which are these.
    fn advance(&mut self, local: &mut Local, route: Route, entries: &[Sequence], end: Sequence) {
        self.delivered.insert(route, end);
        let owners = local.view.ring().owners(route.partition);
        let routes = || owners.iter().map(|&owner| Route { owner, ..route });
        let everywhere = routes().map(|it| self.cursor(it)).fold(end, Ord::min);

        let is_vouched = |it: &Route| {
            let end = self.unvouched.get(it).max(self.doubted.get(it));
            end.is_none_or(|end| *end <= everywhere)
        };
        let mut cursors = Vec::from_iter(routes().filter(is_vouched).map(|it| self.cursor(it)));
        cursors.sort_unstable_by(|a, b| b.cmp(a));
        let on_majority = cursors.get(owners.len() / 2).copied();
        let is_stuck = on_majority.is_none() && !owners.iter().all(|it| local.is_reachable(*it));
        let settled = on_majority.unwrap_or_default().max(everywhere);
        local.store.mark_settled(route.partition, settled, is_stuck);

        for &entry in entries.iter().filter(|entry| **entry < everywhere) {
            local.store.drop_undelivered(route.partition, entry);
        }
        local.store.mark_delivered(route.partition, everywhere);
    }

    /// Logs more of the records of a partition that this node has given up.
    fn bequeath(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        while let Some(Bequest { partition, next }) = &self.bequest
            && local.store.has_room()
            && local.pacer.has_credit()
        {
            let (partition, logged) = (
                *partition,
                local
                    .store
                    .log_for_successors(*partition, next, local.now)?,
            );
            local
                .pacer
                .spend(cost::SCANNED * logged.records.len() as i64);
            local.store.mark_progress();
            self.bequest = match logged.next {
                Some(next) => Some(Bequest { partition, next }),
                None => given_up(local)
                    .find(|other| *other > partition)
                    .map(|partition| Bequest {
                        partition,
                        next: Bytes::new(),
                    }),
            };
        }
        Ok(())
    }
}

fn send(
    local: &mut Local,
    Route { partition, owner }: Route,
    records: Vec<IdempotencyRecord>,
) -> PendingRequest {
    local.counters.records_delivered += records.len() as u64;
    let owners = local.view.ring().owners(partition).digest();
    PendingRequest::send(local, owner, |id| RepairMessage::Deliver {
        id,
        partition,
        owners,
        records,
    })
}

fn is_between_owners(local: &Local, Route { partition, owner }: Route) -> bool {
    let owners = local.view.ring().owners(partition);
    owners.contains(&owner) && owners.contains(&local.me)
}

/// Whether an owner that is moving in may lack records that this node has, and that no predecessor will give it.
fn needs_refill(local: &Local, route: Route) -> bool {
    let Route { partition, owner } = route;
    let has_lost_a_disk =
        |node| (local.view.members().get(node)).is_some_and(|it| it.incarnation.term > 1);
    let is_predecessor = |node: &NodeId| {
        *node != owner
            && local.view.is_present(*node)
            && local.view.dc_of(*node) == local.view.dc_of(owner)
    };
    // The member list does not say when a disk was lost, so it may have been during the move.
    let has_predecessor = || {
        let previous = local.partitions.previous_owners(partition);
        let mut predecessors = previous.names().iter().copied().filter(is_predecessor);
        predecessors.clone().next().is_some() && !predecessors.any(has_lost_a_disk)
    };
    is_between_owners(local, route)
        && local.store.has_held_records(partition)
        && (has_lost_a_disk(owner)
            || (local.partitions.of(partition).has_moved_in() && !has_predecessor()))
}

/// Whether a route's owner is in this node's data center. If the partition has no owner left there, all stand in.
fn is_successor(local: &Local, Route { partition, owner }: Route) -> bool {
    local.view.dc_of(owner) == local.dc
        || local
            .view
            .ring()
            .owners_in(local.dc, partition)
            .next()
            .is_none()
}

/// The partitions that this node no longer owns, and whose records it has yet to log for their new owners.
fn given_up(local: &Local) -> impl Iterator<Item = Partition> {
    local
        .store
        .held_as_owner()
        .filter(|partition| !local.partitions.of(*partition).is_owner)
}
