//! The state that all of a node's roles share, and the ways they reach the outside.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_channel::Channel;
use cartwheel_ring::{Key, Member, Members, NodeId, Owners, Partition, Phase};
use smallvec::SmallVec;

use crate::budget::{Budget, Purpose};
use crate::chains::Chains;
use crate::expiry::{
    self, Agreement, Asked, Clearance, Evidence, Handover, Horizon, Machine, WallClock, Witness,
};
use crate::health::{DiskHealth, FailureDetector, Health};
use crate::idempotency::{IdempotencyId, IdempotencyRecord, Twins};
use crate::identity::{Contacts, Name, StoredName, WakeCheck};
use crate::issuer::Issuer;
use crate::leases::Leases;
use crate::marks::{self, Marks};
use crate::membership::{Panel, View};
use crate::message::{Body, ForExpiry, Id, ReplicaResponse};
use crate::pacing::{Links, Markers, Pacer};
use crate::readiness::PartitionStates;
use crate::readiness::Readiness;
use crate::store::{
    Hold, MAX_CARRIED, Merged, Parcel, Recovered, Store, StoreUnavailable, read_all,
};
use crate::timing::health::{IN_TIME, LAG};
use crate::timing::hot_keys;
use crate::timing::identity::FENCE_DELAY;
use crate::unsynced::{UnsyncedReplies, UnsyncedReply};
use crate::{
    Counters, Destination, Map, Message, Output, Refusal, Reply, Settings, Ticket, Time, Traffic,
};

/// Where a reply goes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ReplyTo {
    pub node: NodeId,
    pub traffic: Traffic,
}

impl ReplyTo {
    /// Whether a read has been sent before. Its first try never goes by stream.
    pub fn is_repeated_read(self) -> bool {
        matches!(self.traffic, Traffic::Hedge | Traffic::Ordered)
    }

    /// For a short reply, which is not worth a stream of its own, nor a wait behind large messages.
    pub fn by_datagram(self) -> Self {
        match self.traffic {
            Traffic::Ordered | Traffic::Bulk => Self {
                traffic: Traffic::Request,
                ..self
            },
            _ => self,
        }
    }
}

/// A request that is half done, and waits for the disk.
struct Resuming {
    batch: u64,
    from: ReplyTo,
    rest: Body,
    bytes: usize,
}

pub(crate) struct Local {
    pub me: NodeId,
    /// An index into the layout's data centers.
    pub dc: usize,
    pub settings: Settings,
    /// The clock that timers run on. It stands still while the node is paused.
    pub now: Time,
    /// The driver's clock, for the one thing that a pause must not hide: the age of an acknowledgement.
    pub real_now: Time,
    /// The clock by which leases are waited out. No one step of the machine's clock moves it far, so it may run slow.
    pub steady_now: Time,
    pub wall_clock: WallClock,
    pub agreement: Agreement,
    pub horizon: Horizon,
    /// Changes whenever the disk is opened or dropped. Nothing learnt about it outlives that.
    pub run: Id,
    pub run_began: Time,
    /// The run began on a disk that had never been part of a cluster.
    pub is_first_run: bool,
    /// The node founded the cluster in this run, and has yet to vote in any partition.
    pub is_founding: bool,
    /// The run began on a disk that listed no other member, and a seed that may be one has yet to answer.
    pub awaits_seeds: bool,
    /// When the node last finished catching up on a partition that had been written to. Catching up brings rows and
    /// no idempotency records, so it may lack any record from before then.
    pub memory_begins: Option<Time>,

    pub name: Name,
    pub contacts: Contacts,
    /// It runs on [`Self::now`].
    pub channel: Channel,
    /// A check that has let the gate open. This node's copies answer no read until it is over.
    pub late_check: Option<WakeCheck>,
    /// When the node last heard of a removal or a replacement, or may have.
    fenced_at: Time,
    pub view: View,
    pub panel: Panel,
    /// When the node last heard of something that may have moved partitions.
    pub ring_changed_at: Time,
    pub detector: FailureDetector,
    pub store: Store,
    pub partitions: PartitionStates,
    pub leases: Leases,
    pub chains: Chains,
    pub marks: Marks,
    pub pacer: Pacer,
    pub links: Links,
    pub markers: Markers,
    pub budget: Budget,
    pub counters: Counters,
    /// For choices that may repeat after a revert.
    pub rng: fastrand::Rng,
    /// For actors, ids and nonces, which may not. See [`Node::stir`](crate::Node::stir).
    pub entropy: fastrand::Rng,

    pub outputs: VecDeque<Output>,
    /// The requests that the coordinator has yet to answer, each with what its client is told if the node gives them all up.
    pub unanswered: Map<Ticket, Refusal>,
    /// How the node's own requests have ended during the present event. One that was abandoned has no reply.
    pub own_replies: Vec<(Ticket, Option<Reply>)>,
    /// As [`ForExpiry::deadline_held`].
    deadline_held: Timestamp,
    /// Messages to handle before the present event ends: its own to itself, and those that have waited.
    pub loopback: VecDeque<(ReplyTo, Body)>,
    /// Replies that may leave once the batch with that number is synced.
    pub unsynced: UnsyncedReplies,
    /// Requests that go on once a batch is durable, and the bytes of their deltas.
    resuming: VecDeque<Resuming>,
    resuming_bytes: usize,
}

impl Local {
    /// With no disk yet.
    pub fn new(mut settings: Settings, seed: u64, now: Time) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let name = if settings.is_executor {
            // Peers refuse the old name, and would send their replies to its holder.
            settings.me.name = format!("{}~{:08x}", settings.me.name, rng.u32(..));
            settings.me.phase = Phase::Removed;
            Name::of_executor(&settings.me)
        } else {
            Name::unread(&settings.me)
        };
        let layout = &settings.layout;
        let dc = layout
            .dc_index(&settings.me.dc)
            .expect("the driver has checked the data center");
        Self {
            me: settings.me.id(),
            dc,
            now,
            real_now: now,
            steady_now: now,
            wall_clock: WallClock::default(),
            agreement: Agreement::default(),
            horizon: Horizon::default(),
            run: Id(0),
            run_began: now,
            is_first_run: false,
            is_founding: false,
            awaits_seeds: false,
            memory_begins: None,
            name,
            contacts: Contacts::new(&mut rng),
            channel: Channel::default(),
            late_check: None,
            fenced_at: now,
            view: View::new(layout),
            panel: Panel::default(),
            ring_changed_at: now,
            detector: FailureDetector::new(settings.me.id(), layout.datacenters.len()),
            store: Store::new(layout.clone(), settings.cache_bytes),
            partitions: PartitionStates::new(layout),
            leases: Leases::default(),
            chains: Chains::default(),
            marks: Marks::default(),
            pacer: Pacer::new(settings.pacing, now),
            links: Links::new(dc, layout.datacenters.len()),
            markers: Markers::default(),
            budget: Budget::default(),
            counters: Counters::default(),
            outputs: VecDeque::new(),
            unanswered: Map::default(),
            own_replies: Vec::new(),
            deadline_held: Timestamp(0),
            loopback: VecDeque::new(),
            unsynced: UnsyncedReplies::default(),
            resuming: VecDeque::new(),
            resuming_bytes: 0,
            entropy: fastrand::Rng::with_seed(rng.u64(..)),
            rng,
            settings,
        }
    }

    pub fn open_disk(&mut self, disk: Recovered) {
        (self.run, self.run_began) = (self.new_id(), self.now);
        let mut stored = self.store.adopt(disk);
        self.counters.rows_salvaged += stored.rows_salvaged;
        self.view.founded |= stored.founded;
        (self.is_first_run, self.is_founding) = (!self.view.founded, false);
        if stored
            .name
            .as_ref()
            .is_some_and(|name| name.cluster_id != self.settings.cluster_id)
        {
            stored.forget_addresses();
        }
        if (stored.name.as_ref())
            .is_some_and(|name| name.record.machine != self.settings.me.machine)
        {
            self.store.distrust_notes();
        }
        self.view.merge(&self.settings.layout, stored.members);

        // An ownership holds only under the ring that it was stored with; any ring since may have ended it.
        let is_same_ring = stored.members_digest == self.view.members().digest();

        if self.name.is_unread() && self.store.is_open() {
            self.read_name(stored.name.as_deref());
        }
        let me = self.reconcile_name();
        self.view.merge(&self.settings.layout, me);
        for (_, record) in self.view.members().all() {
            self.store.put_member(record);
        }
        self.awaits_seeds = self.view.founded && self.view.present() == [self.me];
        let datacenters = self.settings.layout.datacenters.len();
        self.panel.follow(&self.view, self.me, datacenters);
        self.store_name();
        self.store.put_founded(self.view.founded);
        self.outputs
            .extend(self.view.founded.then_some(Output::Founded));

        self.partitions = PartitionStates::new(&self.settings.layout);
        self.partitions.restore(
            stored.ownerships,
            stored.copy_notes,
            is_same_ring,
            &mut self.store,
        );
        self.partitions
            .follow(&self.view, self.dc, self.me, &mut self.store);
        marks::hold_every_hint(self);
    }

    fn read_name(&mut self, stored: Option<&StoredName>) {
        let was_gone = self
            .view
            .members()
            .get(self.me)
            .is_some_and(|me| me.phase.is_gone());
        self.name = match stored {
            None => Name::new(&self.settings.me, self.rng.u32(..)),
            Some(stored) => Name::resumed(&self.settings.me, stored, was_gone),
        };
    }

    /// Returns the record that would make the member list tell the truth about this process, if there is one.
    pub fn reconcile_name(&mut self) -> Option<Arc<Member>> {
        let listed = self.view.members().get(self.me);
        let lists_another = listed.is_some_and(|listed| listed.is_later_than(self.name.record()));
        let record = self.name.reconcile(listed.map(|listed| &**listed));
        if lists_another && !self.name.is_unread() {
            // Another process has had the name, and may have confirmed writes.
            self.catch_up_again();
        }
        if lists_another || record.is_some() {
            self.store_name();
        }
        record
    }

    /// An executor leaves the disk as its last process had it.
    pub fn store_name(&mut self) {
        if !self.settings.is_executor {
            self.store
                .put_name(&self.name.stored(&self.settings.cluster_id));
        }
    }

    /// Whether the disk is readable, and holds nothing that is another node's to keep.
    pub fn has_handed_everything_over(&self) -> bool {
        self.store.is_open()
            && self.partitions.strays().is_empty()
            && self.store.has_handed_on_all_records()
    }

    /// What the member list has under this node's name. That is another process's record while the name is contested.
    pub fn own_record(&self) -> Arc<Member> {
        self.view
            .members()
            .get(self.me)
            .expect("a node lists itself")
            .clone()
    }

    /// Trusts the disk no more than after a restart.
    pub fn catch_up_again(&mut self) {
        self.run = self.new_id();
        self.run_began = self.now;
        (self.is_first_run, self.is_founding) = (false, false);
        self.fenced_at = self.now;
        self.late_check = None;
        self.partitions.distrust();
    }

    /// Drops the messages that wait to be handled, now or after an fsync.
    pub fn drop_waiting_messages(&mut self) {
        self.loopback.clear();
        self.resuming.clear();
        self.resuming_bytes = 0;
    }

    /// Leaves behind every actor and id that a lost past may have used.
    pub fn draw_new_identifiers(&mut self, seed: u64) {
        self.rng = fastrand::Rng::with_seed(seed);
        self.entropy = fastrand::Rng::with_seed(self.rng.u64(..));
        self.chains = Chains::default();
    }

    /// Whether another of these owners has lately taken this process for a member.
    pub fn is_vouched_for(&self, owners: &Owners) -> bool {
        owners
            .iter()
            .any(|owner| self.contacts.is_vouched_for_by(*owner, self.real_now))
    }

    /// Whether a process that this node has stopped vouching for may still rely on its word.
    pub fn is_fencing(&self) -> bool {
        self.now - self.fenced_at < FENCE_DELAY
    }

    pub fn drop_disk(&mut self) {
        if self.store.close() {
            self.counters.disk_failures += 1;
        }
        self.run = self.new_id();
        self.unsynced = UnsyncedReplies::default();
        self.resuming.clear();
        self.resuming_bytes = 0;
        self.partitions = PartitionStates::new(&self.settings.layout);
        // Its rows were the record of which dots had been issued.
        self.chains
            .issuers_mut()
            .for_each(|issuer| *issuer = Issuer::default());
    }

    /// Takes in member records, moves to the ring they imply, and returns those that were news.
    pub fn accept(&mut self, records: impl IntoIterator<Item = Arc<Member>>) -> Vec<Arc<Member>> {
        let (mut has_dc_changed, records) = (false, Vec::from_iter(records));
        for record in &records {
            let listed = self.view.members().get(record.id());
            let may_move =
                |listed: &Arc<Member>| self.settings.layout.may_move_partitions(listed, record);
            if listed.is_none_or(may_move) {
                has_dc_changed |= record.dc == self.settings.me.dc;
                self.ring_changed_at = self.now;
            }
            if let Some(listed) = listed.filter(|listed| fences(record, listed)) {
                self.fenced_at = self.now;
                self.horizon.doubt(self.now);
                // One that has only moved to another address has kept its records.
                if record.phase.is_gone() || record.incarnation.disk != listed.incarnation.disk {
                    self.partitions.note_ousted(record.id(), self.view.ring());
                }
            }
        }
        let ring_before = self.view.ring().clone();
        let news = self.view.merge(&self.settings.layout, records);
        for record in &news {
            self.store.put_member(record);
            if record.phase.is_gone() {
                self.channel.forget(record.id());
                self.detector.forget(record.id());
                self.budget.forget(record.id());
                self.markers.forget(record.id());
                self.horizon.forget(record.id());
            }
        }
        if !news.is_empty() {
            let datacenters = self.settings.layout.datacenters.len();
            self.panel.follow(&self.view, self.me, datacenters);
        }
        if !news.is_empty() && self.store.is_open() {
            self.partitions
                .follow(&self.view, self.dc, self.me, &mut self.store);
            self.counters.previous_owner_lists_overflowed += self
                .partitions
                .note_previous_owners(&ring_before, &self.view);
            if has_dc_changed {
                self.partitions.move_in_again(&mut self.store);
            }
        }
        self.counters.member_changes += news.len() as u64;
        news
    }

    /// Puts an earlier member list in the place of this node's. Only a node that owns nothing may.
    pub fn go_back_to(&mut self, list: &Members) {
        let later = std::mem::replace(&mut self.view, View::new(&self.settings.layout));
        self.view.founded = later.founded;
        for (id, _) in later.members().all() {
            self.store.delete_member(id);
        }
        self.accept(list.all().map(|(_, record)| record.clone()));
        self.counters.member_lists_taken_back += 1;
    }

    /// Runs a step that reads the store. If it fails because reads were cold, `hold` waits for them, and the
    /// caller must attempt it again with the same hold. `store/cold.rs` has the rule that a step must keep.
    pub fn attempt<T>(
        &mut self,
        hold: &mut Hold,
        step: impl FnOnce(&mut Self) -> Result<T, StoreUnavailable>,
    ) -> Result<T, StoreUnavailable> {
        if hold.is_waiting() {
            return Err(StoreUnavailable);
        }
        self.store.begin_run();
        let outcome = step(self);
        self.store.end_run(hold, outcome.is_err(), self.now);
        outcome
    }

    /// What this node's own wall clock says, which may be wrong.
    pub fn own_clock(&self) -> Timestamp {
        self.wall_clock.at(self.real_now)
    }

    /// This node's evidence for a read.
    #[inline]
    pub fn witness(
        &mut self,
        key: &Key,
        evidence: Evidence,
    ) -> Result<Option<Box<Witness>>, StoreUnavailable> {
        let notes = match evidence {
            Evidence::None => return Ok(None),
            _ if self.store.is_open() => self.store.notes(key)?,
            _ => Vec::new(),
        };
        let (clock, run) = (self.own_clock(), self.run);
        Ok(Some(Box::new(Witness { clock, run, notes })))
    }

    pub fn machine_of(&self, node: NodeId) -> Option<Machine> {
        Machine::of(self.view.members(), node)
    }

    pub fn clocks_needed(&self) -> usize {
        expiry::clocks_needed(&self.view, self.settings.layout.replicas())
    }

    /// How far this node has got with the rows that it holds for others. `None` if it cannot read its disk.
    pub fn handover(&self) -> Option<Handover> {
        let known = self
            .horizon
            .own_done_before
            .filter(|(run, _)| *run == self.run);
        let done_before = known.map_or(Time::default(), |(_, time)| time);
        self.store.is_open().then(|| Handover {
            run: self.run,
            now: self.now,
            done_before: Some(done_before).filter(|_| !self.partitions.strays().is_empty()),
        })
    }

    /// Takes in a member's clock, and how far it has got with handing over.
    pub fn hear_for_expiry(&mut self, from: NodeId, asked: Option<Asked>, news: &ForExpiry) {
        self.deadline_held = self.deadline_held.max(news.deadline_held);
        let (Some(own), Some(theirs)) = (self.machine_of(self.me), self.machine_of(from)) else {
            return;
        };
        let (own, theirs) = ((own, self.own_clock()), (theirs, news.clock));
        self.agreement
            .heard(own, theirs, self.clocks_needed(), self.now);
        if let Some(handover) = news.handover.filter(|_| self.view.is_present(from)) {
            self.horizon.heard(from, asked, handover, self.now);
        }
    }

    /// What this node's pongs tell of.
    pub fn news_for_expiry(&mut self) -> ForExpiry {
        if self.store.may_have_deadlines() {
            self.deadline_held = self.agreement.time;
        }
        ForExpiry {
            clock: self.own_clock(),
            handover: self.handover(),
            deadline_held: self.deadline_held,
        }
    }

    /// Whether any cart may have a deadline. A cluster that gives none makes no [looks](crate::expiry::Look).
    pub fn are_deadlines_in_use(&self) -> bool {
        const REMEMBERED_MILLIS: u64 = 600_000;
        let Timestamp(held) = self.deadline_held;
        self.store.may_have_deadlines()
            || (held > 0 && self.agreement.time.0.saturating_sub(held) < REMEMBERED_MILLIS)
    }

    /// What a sweep may destroy of a key with these owners.
    pub fn clearance(&self, owners: &[NodeId]) -> Clearance {
        if !self.view.founded {
            return Clearance::default();
        }
        let (members, spare) = (self.view.present(), self.settings.w - 1);
        let may_leave_out =
            |member| self.is_down(member) && !self.is_needed_to_destroy(member, owners);
        self.horizon
            .clearance(members, owners, spare, may_leave_out)
    }

    /// Whether a member may have the only copy of a renewal, however long ago it was cleared.
    pub fn is_needed_to_destroy(&self, member: NodeId, owners: &[NodeId]) -> bool {
        owners.contains(&member) && self.view.len() > owners.len()
    }

    /// Whether this node should treat itself as it would a slow peer.
    pub fn has_slow_disk(&self) -> bool {
        self.store.is_slow(self.now)
    }

    /// Merges a parcel into this node's copy. A node keeps whatever it is sent, owner or not, and
    /// hands on later what is not its own.
    pub fn keep(&mut self, parcel: &Parcel, row: &Row) -> Result<Merged, StoreUnavailable> {
        if !parcel.records.is_empty() || !parcel.recent.is_empty() {
            self.keep_carried(parcel, row)?;
        }
        let merged = self
            .store
            .merge(parcel, row, || self.wall_clock.at(self.real_now))?;
        self.counters.dot_collisions += u64::from(merged.had_collision);
        let partition = self.partition_of(&parcel.key);
        if merged.changed {
            marks::reserve_if_cut_off(self, &parcel.key, partition, row);
        }
        self.partitions.note_rows(partition);
        if self.partitions.of(partition).is_owner {
            for issuer in self.chains.issuers_mut() {
                issuer.forget_shown(&parcel.key, &merged.row);
            }
        }
        Ok(merged)
    }

    /// Keeps the records whose dots a parcel brings, and takes on seeing the unsettled ones to the owners. They share a batch with the
    /// dots, and the sender has them on disk meanwhile.
    fn keep_carried(&mut self, parcel: &Parcel, row: &Row) -> Result<(), StoreUnavailable> {
        let own = self.store.row(&parcel.key)?;
        let is_new =
            |record: &&IdempotencyRecord| record.is_seen_by(row) && !record.is_wholly_seen_by(&own);
        // First, since a step that finds a record cold is run again, and must not have logged any.
        let recent = Vec::from_iter(parcel.recent.iter().filter(is_new).cloned());
        if !recent.is_empty() && self.are_records_of(&parcel.key, &recent) {
            self.keep_records(self.partition_of(&parcel.key), &recent)?;
            self.store.note_recent(&recent);
        }
        let records = Vec::from_iter(parcel.records.iter().filter(is_new).cloned());
        if !records.is_empty() && self.are_records_of(&parcel.key, &records) {
            let partition = self.partition_of(&parcel.key);
            self.keep_records(partition, &records)?;
            self.store
                .log_undelivered(partition, &records, None, self.now);
            self.counters.records_carried += records.len() as u64;
        }
        Ok(())
    }

    pub fn are_records_of(&self, key: &Key, records: &[IdempotencyRecord]) -> bool {
        (records.iter()).all(|record| record.key == self.store.nameless(key))
    }

    /// Whether a key has more unsettled records than can go with its row, so that the row is to wait. It does not wait
    /// while they cannot be settled, since a saved write would then stay on too few disks.
    pub fn must_await_records(&self, key: &Key) -> bool {
        let unsettled = self.store.unsettled(key, &Row::default(), MAX_CARRIED);
        unsettled.is_partial && self.can_settle(key)
    }

    /// Whether a peer's row may have the twin of an attempt that a cut has stranded here. No record of the twin would come with
    /// it, if the other side has settled that.
    pub fn may_bring_unknown_twin(&self, key: &Key, row: &Row) -> bool {
        let mut stranded = self.store.stranded(key, self.now);
        stranded.any(|record| !record.is_wholly_seen_by(row))
    }

    /// Whether a peer's row is to wait until this node's own records have been settled, and have brought back their aliases.
    pub fn must_settle_before(&self, key: &Key, row: &Row) -> bool {
        self.may_bring_unknown_twin(key, row) && self.can_settle(key)
    }

    pub fn can_settle(&self, key: &Key) -> bool {
        let owners = self.owners_of(key);
        (self.store).can_settle(self.partition_of(key), &owners, &|it| self.is_reachable(it))
    }

    /// Merges a row that needs no values: a cart's, or one in which nothing is live.
    pub fn keep_bare(&mut self, key: &Key, row: &Row) -> Result<Merged, StoreUnavailable> {
        self.keep(&Parcel::bare(key.clone(), row.encode().into()), row)
    }

    /// As [`Self::keep_records`], for those that a delivery or a read brings. Only the node that has them in its log is sure to see
    /// them to the other owners, and it may lose its disk first. So a voter keeps those that are new to it dormant too.
    /// `holder` is that node, if it is known.
    pub fn keep_passed_on(
        &mut self,
        holder: Option<NodeId>,
        partition: Partition,
        records: &[IdempotencyRecord],
    ) -> Result<Vec<Twins>, StoreUnavailable> {
        if records.is_empty() || self.partitions.of(partition).readiness < Readiness::Quorum {
            return self.keep_records(partition, records);
        }
        read_all((records.iter()).map(|it| self.store.records(partition, it.request.id)))?;
        let mut new = Vec::new();
        for record in records {
            let known = self.store.records(partition, record.request.id)?;
            new.extend((!known.contains(record)).then_some(record));
        }
        let twins = self.keep_records(partition, records)?;
        let owners = self.view.ring().owners(partition);
        // Which owner lacks them is known only if there is just one other.
        let others = owners
            .iter()
            .filter(|it| **it != self.me && Some(**it) != holder);
        let absentee = match Vec::from_iter(others)[..] {
            [other] if holder.is_some() => *other,
            _ => self.me,
        };
        self.counters.records_dormant += new.len() as u64;
        for record in new {
            self.store.keep_dormant(partition, absentee, record);
        }
        Ok(twins)
    }

    /// Keeps some of a partition's idempotency records, makes aliases of any twins, and says which those are.
    /// Doing it again changes nothing.
    pub fn keep_records(
        &mut self,
        partition: Partition,
        records: &[IdempotencyRecord],
    ) -> Result<Vec<Twins>, StoreUnavailable> {
        if records.len() > 1 {
            // So that any that are cold are waited for together.
            read_all(
                records
                    .iter()
                    .map(|record| self.store.records(partition, record.request.id)),
            )?;
        }
        // Twins may come together, and then each must meet the others before any is stored.
        let mut attempts = Map::<IdempotencyId, Vec<IdempotencyRecord>>::default();
        let mut aliases_by_key = BTreeMap::<&Key, Vec<Row>>::new();
        let mut known_before_each = Vec::with_capacity(records.len());
        let mut twins = Vec::new();
        for record in records {
            let known = match attempts.entry(record.request.id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    unknown.insert(self.store.records(partition, record.request.id)?)
                }
            };
            let aliases = record.aliases_with(known);
            if !aliases.is_empty() {
                aliases_by_key
                    .entry(&record.key)
                    .or_default()
                    .push(aliases.clone());
                twins.push(Twins {
                    request: record.request,
                    aliases,
                });
            }
            known_before_each.push(known.clone());
            if !known.contains(record) {
                known.push(record.clone());
            }
        }
        read_all(aliases_by_key.keys().map(|key| self.store.row(key)))?;
        // One merge for each key: one for each record would cost a hot cart the square of its twins.
        for (key, mut aliases) in aliases_by_key {
            let merged = self.keep_bare(key, &Row::merge_all(&mut aliases))?;
            self.counters.twins_aliased += u64::from(merged.changed);
        }
        for (record, known) in records.iter().zip(known_before_each) {
            self.store.put_record(
                partition,
                record,
                known,
                self.partitions.of(partition).is_owner,
            );
        }
        Ok(twins)
    }

    pub fn partition_of(&self, key: &Key) -> Partition {
        self.settings.layout.partition_of(key)
    }

    pub fn owners_of(&self, key: &Key) -> Owners {
        self.view.ring().owners(self.partition_of(key))
    }

    /// The members that keep a partition's rows beside its owners, while those are fewer than N. A row does not say how
    /// many copies its writes asked for, and that may be any number up to N.
    pub fn stand_ins(&self, partition: Partition) -> SmallVec<[NodeId; 2]> {
        let copies = self.settings.layout.replicas();
        self.view.ring().stand_ins(partition, copies)
    }

    /// The other members in this data center.
    pub fn dc_peers(&self) -> impl Iterator<Item = NodeId> {
        self.view
            .present()
            .iter()
            .copied()
            .filter(|node| *node != self.me && self.view.dc_of(*node) == self.dc)
    }

    pub fn phase(&self) -> Phase {
        self.view
            .members()
            .get(self.me)
            .map_or(Phase::Active, |me| me.phase)
    }

    pub fn health(&self, node: NodeId) -> Health {
        if node == self.me {
            Health::Healthy
        } else {
            self.detector
                .health(node, || self.view.dc_of(node), self.now)
        }
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.health(node) == Health::Down
    }

    /// Whether the node's whole data center is down.
    pub fn is_cut_off(&self, node: NodeId) -> bool {
        self.detector.is_cut_off(self.view.dc_of(node))
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        node == self.me
            || self
                .detector
                .is_reachable(node, self.view.dc_of(node), self.now)
    }

    pub fn disk_health_mut(&mut self, node: NodeId) -> &mut DiskHealth {
        self.detector.disk_mut(node, self.view.dc_of(node))
    }

    /// Says whether the budget allows `request` to be sent again to `node`, which has not answered it. It then counts as sent.
    pub fn pay_for_resend(&mut self, node: NodeId, request: Id, purpose: Purpose) -> bool {
        if node == self.me {
            return true;
        }
        let members = self.view.present().len();
        let is_paid = self.budget.spend(node, purpose, members, self.now)
            || (!self.detector.is_awaited(node) && self.budget.lend(node, self.now));
        if is_paid {
            self.budget.keep_receipt(node, request, purpose, self.now);
        }
        self.counters.retries_postponed += u64::from(!is_paid);
        is_paid
    }

    /// To be shown every response, so that the resends which made up for a loss are refunded.
    pub fn claim_refund(&mut self, replier: ReplyTo, response: &ReplicaResponse) {
        if self.budget.has_receipts() {
            let ReplyTo { node, traffic } = replier;
            let prompt = IN_TIME.max(self.detector.distance(self.view.dc_of(node)) + LAG);
            let health = self.health(node);
            self.budget
                .answered(node, traffic, response, prompt, health, self.now);
        }
    }

    /// Says whether the budget allows any other retry or hedge to `node`, which then counts as sent.
    pub fn pay_for_retry(&mut self, node: NodeId) -> bool {
        self.pay(node, Purpose::Retry)
    }

    pub fn pay(&mut self, node: NodeId, purpose: Purpose) -> bool {
        let is_paid = node == self.me
            || self
                .budget
                .spend(node, purpose, self.view.present().len(), self.now);
        self.counters.retries_postponed += u64::from(!is_paid && purpose != Purpose::Ping);
        is_paid
    }

    /// Whether a node may be only slow. No request is refused for want of one that may.
    pub fn may_yet_answer(&self, node: NodeId) -> bool {
        node == self.me
            || (self.detector.may_yet_answer(node, self.now) && self.view.is_present(node))
    }

    /// Whether a hot key may pass the node over. That takes far more than being down, which a busy node often is.
    pub fn is_out_of_reach(&self, node: NodeId) -> bool {
        let round_trip = self.detector.round_trip(node).unwrap_or_default();
        self.detector.silence(node, self.now) >= hot_keys::PATIENCE + 2 * round_trip
            || !self.is_reachable(node)
            || !self.may_yet_answer(node)
    }

    /// Whether a read waits for it before it settles for a degraded answer.
    pub fn may_be_only_slow(&self, node: NodeId) -> bool {
        self.may_yet_answer(node)
            && (!self.is_down(node) || self.detector.may_be_queued(node, self.now))
    }

    /// For sorting nodes, nearest first: this one, then its data center, then the others by their round trips.
    pub fn distance(&self, node: NodeId) -> u64 {
        if node == self.me {
            return 0;
        }
        let dc = self.view.dc_of(node);
        if dc == self.dc {
            1
        } else {
            2 + self.detector.distance(dc).as_micros() as u64
        }
    }

    pub fn new_id(&mut self) -> Id {
        Id(self.entropy.u64(..))
    }

    pub fn send(&mut self, to: NodeId, traffic: Traffic, body: impl Into<Body>) {
        let body = body.into();
        let is_diverted = traffic == Traffic::Hedge
            && body.may_be_diverted()
            && self.detector.take_diversion(to, self.now);
        let traffic = if is_diverted {
            Traffic::Ordered
        } else {
            traffic
        };
        let timekeeper = &mut self.leases.timekeeper;
        if let Some(body) = timekeeper.withhold(to, traffic, body, self.real_now) {
            self.send_at_once(to, traffic, body);
        }
    }

    /// For an acknowledgement that has had its wait for the [timekeeper](crate::leases::timekeeper).
    pub fn send_at_once(&mut self, to: NodeId, traffic: Traffic, body: Body) {
        if to == self.me {
            return self.loopback.push_back((
                ReplyTo {
                    node: to,
                    traffic: Traffic::Request,
                },
                body,
            ));
        }
        self.counters.hedges += u64::from(traffic == Traffic::Hedge);
        let message = Message::new(body);
        self.outputs.push_back(Output::Send {
            to: Destination::Member(to),
            traffic,
            message,
        });
    }

    /// Sends a message that calls for a reply, so that silence counts against the receiver.
    pub fn ask(&mut self, to: NodeId, traffic: Traffic, body: impl Into<Body>) {
        if to != self.me {
            self.detector.asked(to, self.view.dc_of(to), self.now);
        }
        self.send(to, traffic, body);
    }

    /// The same, for a message whose reply waits for an fsync. Silence about that says nothing of a node whose disk is known to be slow.
    pub fn ask_disk(&mut self, to: NodeId, traffic: Traffic, body: impl Into<Body>) {
        let is_slow = self
            .detector
            .disk(to)
            .delay()
            .is_some_and(|delay| !delay.is_prompt());
        if is_slow {
            self.send(to, traffic, body)
        } else {
            self.ask(to, traffic, body)
        }
    }

    pub fn answer(&mut self, reply_to: ReplyTo, body: impl Into<Body>) {
        self.send(reply_to.node, reply_to.traffic, body);
    }

    /// Replies once everything changed so far is on disk, and never if that fails. This holds for a
    /// request that changed nothing too: what made it redundant may not be synced yet.
    pub fn reply_when_durable(&mut self, reply_to: ReplyTo, body: impl Into<Body>) {
        match self.store.awaited_batch() {
            _ if !self.store.is_open() => {}
            Some(batch) => self.unsynced.push(UnsyncedReply {
                batch,
                to: reply_to,
                body: body.into(),
                since: self.now,
            }),
            None => self.answer(reply_to, body),
        }
    }

    /// Handles `rest` as if `from` had sent it, once everything changed so far is on disk, and never if that fails.
    pub fn resume_when_durable(&mut self, from: ReplyTo, rest: impl Into<Body>, bytes: usize) {
        match self.store.awaited_batch() {
            Some(batch) => {
                self.resuming_bytes += bytes;
                self.resuming.push_back(Resuming {
                    batch,
                    from,
                    rest: rest.into(),
                    bytes,
                });
            }
            None => self.loopback.push_back((from, rest.into())),
        }
    }

    /// Whether the node can take on more that must be synced before it is confirmed.
    pub fn can_write(&self) -> bool {
        const MAX_RESUMING_BYTES: usize = 32 << 20;
        let has_room = self.store.has_room() && self.resuming_bytes < MAX_RESUMING_BYTES;
        has_room && self.can_defer_replies() && !self.phase().is_gone()
    }

    pub fn can_defer_replies(&self) -> bool {
        const MAX_UNSYNCED_REPLIES: usize = 1 << 17;
        self.unsynced.len() + self.resuming.len() < MAX_UNSYNCED_REPLIES
    }

    pub fn batch_synced(&mut self) {
        let Some(synced) = self.store.batch_synced() else {
            return;
        };
        self.counters.batches += 1;
        // A slow fsync releases many replies at once, and a thin link drops the last of them. So the answers to the
        // probes that a late write causes go last, or they could crowd out its acknowledgement every time.
        let mut less_urgent = Vec::new();
        while let Some(UnsyncedReply {
            to: reply_to, body, ..
        }) = self.unsynced.pop_synced(synced)
        {
            if reply_to.traffic == Traffic::Gossip {
                less_urgent.push((reply_to, body))
            } else {
                self.answer(reply_to, body)
            }
        }
        less_urgent
            .into_iter()
            .for_each(|(reply_to, body)| self.answer(reply_to, body));
        while let Some(Resuming {
            from, rest, bytes, ..
        }) = self.resuming.pop_front_if(|next| next.batch <= synced)
        {
            self.resuming_bytes -= bytes;
            self.loopback.push_back((from, rest));
        }
    }

    pub fn abandon(&mut self, ticket: Ticket) {
        if ticket.is_own() {
            return self.own_replies.push((ticket, None));
        }
        self.counters.requests_abandoned += 1;
        self.unanswered.remove(&ticket);
        self.outputs.push_back(Output::Abandoned(ticket));
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if ticket.is_own() {
            return self.own_replies.push((ticket, Some(reply)));
        }
        self.unanswered.remove(&ticket);
        self.outputs.push_back(Output::Reply { ticket, reply });
    }
}

/// Whether `news` ends the membership of the process that `listed` describes, without that process's help.
fn fences(news: &Member, listed: &Member) -> bool {
    let is_removed = news.phase == Phase::Removed && news.stage() > listed.stage();
    is_removed || (news.is_later_than(listed) && news.process_mark() != listed.process_mark())
}
