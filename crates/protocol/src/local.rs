//! The state that all of a node's roles share, and the ways they reach the outside.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cartwheel_causal::Timestamp;

use cartwheel_ring::{
    Absence, Awaits, Cause, Datacenters, Key, Member, Members, NodeId, Owners, Partition, Phase,
};
use smallvec::SmallVec;

use crate::expiry::{
    self, Agreement, Asked, Burdens, Clearance, DiskNews, Handover, Horizon, Machine, WallClock,
};
use crate::health::{FailureDetector, Health};
use crate::identity::{Contacts, Name, StoredName, WakeCheck};

use crate::item::{Item, track_of_sync};
use crate::leases::Leases;
use crate::membership::{Panel, View};
use crate::message::{Body, ForExpiry, Id};
use crate::pacing::{Links, Pacer};
use crate::pairs::{Pairs, Voucher};
use crate::readiness::PartitionStates;
use crate::serve::{Peers, Turn};
use crate::store::{Hold, Recovered, Store, StoreUnavailable};
use crate::timing::ACKNOWLEDGEMENT_LIFE;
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

pub(crate) struct Local {
    pub me: NodeId,
    /// An index into the view's data centers.
    pub dc: usize,
    pub settings: Settings,
    /// The clock that timers run on. It stands still while the node is paused.
    pub now: Time,
    /// The [work clock](crate::PauseDetector), for catching up and pulls. Saturation does not slow it.
    pub work_now: Time,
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
    /// The same moment on the work clock.
    pub work_began: Time,
    /// The run began on a disk that had never been part of a cluster.
    pub is_first_run: bool,
    /// The node founded the cluster in this run, and has yet to vote in any partition.
    pub is_founding: bool,
    /// The run began on a disk that listed no other member, and a seed that may be one has yet to answer.
    pub awaits_seeds: bool,
    /// The cluster file's R and W.
    pub configured_quorums: (usize, usize),

    pub name: Name,
    pub contacts: Contacts,
    /// It runs on [`Self::now`].
    pub peers: Peers,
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

    pub pacer: Pacer,
    pub links: Links,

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
    /// Messages to handle before the present event ends: its own to itself, and those that have waited.
    pub loopback: VecDeque<(ReplyTo, Body)>,
    /// Replies that may leave once the batch with that number is synced.
    pub unsynced: UnsyncedReplies,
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
        let configured_quorums = (settings.r, settings.w);
        settings.w = settings.w.max(settings.noted_w.map_or(0, |it| it.w));
        let layout = &settings.layout;
        let view = View::new(layout, &settings.me.dc);
        // One that was added later gets its place when the node lists itself.
        let dc = (view.datacenters().index_of(&settings.me.dc)).unwrap_or_default();
        Self {
            me: settings.me.id(),
            dc,
            now,
            real_now: now,
            steady_now: now,
            work_now: now,
            wall_clock: WallClock::default(),
            agreement: Agreement::default(),
            horizon: Horizon::default(),
            run: Id(0),
            run_began: now,
            work_began: now,
            is_first_run: false,
            is_founding: false,
            awaits_seeds: false,
            configured_quorums,
            name,
            contacts: Contacts::new(&mut rng),
            peers: Peers::new(settings.me.id(), now).with_quorums(&settings),
            late_check: None,
            fenced_at: now,
            view,
            panel: Panel::default(),
            ring_changed_at: now,
            detector: FailureDetector::new(settings.me.id(), layout.datacenters.len()),
            store: Store::new(layout.clone(), settings.cache_bytes),
            partitions: PartitionStates::new(layout),
            leases: Leases::default(),

            pacer: Pacer::new(settings.pacing, now),
            links: Links::new(dc, layout.datacenters.len()),

            counters: Counters::default(),
            outputs: VecDeque::new(),
            unanswered: Map::default(),
            own_replies: Vec::new(),
            loopback: VecDeque::new(),
            unsynced: UnsyncedReplies::default(),

            entropy: fastrand::Rng::with_seed(rng.u64(..)),
            rng,
            settings,
        }
    }

    /// Lends the data path its parts.
    pub fn turn(&mut self) -> Turn<'_> {
        Turn {
            me: self.me,
            dc: self.dc,
            run: self.run,
            now: self.now,
            real_now: self.real_now,
            steady_now: self.steady_now,
            wall_clock: &self.wall_clock,
            may_be_reverted: self.late_check.is_some(),
            settings: &self.settings,
            view: &self.view,
            contacts: &self.contacts,
            store: &mut self.store,
            partitions: &mut self.partitions,
            leases: &mut self.leases,
            agreement: &mut self.agreement,
            peers: &mut self.peers,
            counters: &mut self.counters,
            entropy: &mut self.entropy,
        }
    }

    pub fn open_disk(&mut self, disk: Recovered) {
        (self.run, self.run_began) = (self.new_id(), self.now);
        self.work_began = self.work_now;
        let mut stored = self.store.adopt(disk);
        self.counters.rows_salvaged += stored.rows_salvaged;
        self.view.founded |= stored.founded;
        if stored.founded && !stored.is_traced {
            self.settings.level_rose.get_or_insert_default();
        }
        (self.is_first_run, self.is_founding) = (!self.view.founded, false);
        if stored
            .name
            .as_ref()
            .is_some_and(|name| name.cluster_id != self.settings.cluster_id)
        {
            stored.forget_addresses();
        }
        let datacenters = self.view.datacenters().clone();
        self.view.merge(&self.settings.layout, stored.members);

        // An ownership holds only under the ring that it was stored with; any ring since may have ended it.
        let is_same_ring = stored.members_digest == self.view.members().digest();

        let (stored_list, listed) = (
            self.view.digest(),
            self.view.members().get(self.me).cloned(),
        );

        if self.name.is_unread() && self.store.is_open() {
            self.read_name(stored.name.as_deref());
        }
        let me = self.reconcile_name();
        let absence = (listed.as_ref().zip(me.as_ref()))
            .and_then(|(listed, me)| Absence::between(listed, me))
            .and_then(|it| self.open_absence(it));
        let may_move =
            |(listed, me): (_, &Arc<Member>)| self.settings.layout.may_move_partitions(listed, me);
        let stored_list =
            Some(stored_list).filter(|_| !listed.as_deref().zip(me.as_ref()).is_some_and(may_move));
        (self.view).merge(&self.settings.layout, me.into_iter().chain(absence));
        for (_, record) in self.view.members().all() {
            self.horizon.volumes.follow(record, self.now);
            self.store.put_member(record);
        }
        self.awaits_seeds = self.view.founded && self.view.present() == [self.me];
        self.follow_datacenters(&datacenters);
        self.store_name();
        self.store_founded();
        self.outputs
            .extend(self.view.founded.then_some(Output::Founded));

        self.partitions = PartitionStates::new(&self.settings.layout);
        self.partitions.restore(
            stored.ownerships,
            stored.copy_notes,
            is_same_ring,
            &mut self.store,
        );
        if stored.covers.take_if(|_| !is_same_ring).is_some() {
            self.store.put_covers(None);
        }
        let (note, voucher) = (stored.covers.unwrap_or_default(), self.settings.voucher);
        self.partitions.pairs = Pairs::restored(note, voucher, self.view.ring(), self.me);
        self.partitions
            .follow(&self.view, self.dc, self.me, &mut self.store);
        (self.partitions).restore_heritage(stored.heritage, stored_list, &self.view);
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
        let listed = listed.map(|listed| &**listed);
        let mut record = self.name.reconcile(listed);
        if let Some(record) = &mut record {
            Arc::make_mut(record).awaits = self.name.awaits(listed, &self.settings.awaits);
        }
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
        self.store.is_open() && self.partitions.strays().is_empty()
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
        (self.run_began, self.work_began) = (self.now, self.work_now);
        (self.is_first_run, self.is_founding) = (false, false);
        self.fenced_at = self.now;
        self.late_check = None;
        self.partitions.distrust();
        self.give_voucher(None);
    }

    pub fn give_voucher(&mut self, voucher: Option<Voucher>) {
        if std::mem::replace(&mut self.settings.voucher, voucher) != voucher {
            self.outputs.push_back(Output::Voucher(voucher));
        }
    }

    /// Drops the messages that wait to be handled, now or after an fsync.
    pub fn drop_waiting_messages(&mut self) {
        self.loopback.clear();
    }

    /// Leaves behind every actor and id that a lost past may have used.
    pub fn draw_new_identifiers(&mut self, seed: u64) {
        self.rng = fastrand::Rng::with_seed(seed);
        self.entropy = fastrand::Rng::with_seed(self.rng.u64(..));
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

        self.partitions = PartitionStates::new(&self.settings.layout);
    }

    /// Takes in member records, moves to the ring they imply, and returns those that were news.
    pub fn accept(&mut self, records: impl IntoIterator<Item = Arc<Member>>) -> Vec<Arc<Member>> {
        let (mut has_dc_changed, mut records) = (false, Vec::from_iter(records));
        let (mut may_have_moved, mut absences) = (false, Vec::new());
        for record in records.iter().filter(|it| Absence::of(it).is_none()) {
            let listed = self.view.members().get(record.id());
            let may_move =
                |listed: &Arc<Member>| self.settings.layout.may_move_partitions(listed, record);
            if listed.is_none_or(may_move) {
                // Which partitions wait here depends on their owners elsewhere.
                has_dc_changed |= self
                    .view
                    .ring()
                    .postponed(self.dc, &Awaits::Anybody)
                    .next()
                    .is_some();
                has_dc_changed |= record.dc == self.settings.me.dc;
                self.ring_changed_at = self.now;
                may_have_moved = true;
            }
            if listed.is_some_and(|listed| fences(record, listed)) {
                self.fenced_at = self.now;
                self.horizon.doubt(self.now);
            }
            absences.extend(listed.and_then(|listed| Absence::between(listed, record)));
        }
        records.extend(absences.into_iter().filter_map(|it| self.open_absence(it)));
        if may_have_moved {
            self.partitions.drop_unconfirmed_inheritances();
        }
        let is_new_here = !self.view.founded || self.now - self.run_began < ACKNOWLEDGEMENT_LIFE;
        let ring_before = self.view.ring().clone();
        let ids = records.iter().map(|it| it.id());
        let strangers = BTreeSet::from_iter(ids.filter(|it| !self.view.is_present(*it)));
        let news = self.view.merge(&self.settings.layout, records);
        for record in &news {
            self.store.put_member(record);
            self.horizon.volumes.follow(record, self.now);
            if record.phase.is_gone() {
                match record.phase {
                    Phase::Left => self.peers.part_with(record.id()),
                    _ => self.peers.forget(record.id()),
                }
                self.detector.forget(record.id());

                self.horizon.forget(record.id());
            } else {
                let is_stranger = strangers.contains(&record.id());
                self.peers.meet(record.id(), is_stranger, is_new_here);
            }
        }
        if !news.is_empty() {
            self.follow_datacenters(ring_before.datacenters());
            self.turn().follow_ring(&ring_before);
        }
        if !news.is_empty() && self.store.is_open() {
            let lost_votes =
                (self.partitions).follow(&self.view, self.dc, self.me, &mut self.store);
            if !self.view.datacenters().may_have_caretakers(self.dc)
                || !self.view.is_present(self.me)
            {
                self.partitions.caretaking = Default::default();
            } else {
                for partition in lost_votes {
                    (self.partitions.caretaking).begin(partition, ring_before.owners(partition));
                }
            }
            self.counters.previous_owner_lists_overflowed +=
                self.partitions
                    .note_previous_owners(&ring_before, &self.view, self.me);
            if has_dc_changed {
                self.partitions.move_in_again(&mut self.store);
            }
        }
        self.counters.member_changes += news.len() as u64;
        news
    }

    /// Gives the record for the member list, if that may have one.
    fn open_absence(&mut self, absence: Absence) -> Option<Arc<Member>> {
        // What a member said on one disk does not hold for the next.
        self.horizon.forget(absence.member_id());
        if self.settings.level >= crate::Level::V13 {
            return Some(Arc::new(absence.record(false)));
        }
        self.horizon.volumes.open(absence, self.now);
        None
    }

    /// Call whenever the member list has changed.
    fn follow_datacenters(&mut self, before: &Datacenters) {
        self.panel.follow(&self.view, self.me);
        if self.view.datacenters() == before {
            return;
        }
        self.view.stepped_at = Some(self.now);
        let (now, settings) = (self.view.datacenters(), &mut self.settings);
        (settings.r, settings.w) = now.quorums((settings.r, settings.w));
        let (stage, w) = (now.stage(), settings.w);
        match settings.noted_w {
            // The member list is from an older disk.
            Some(noted) if noted.stage >= stage => settings.w = w.max(noted.w),
            _ if now.have_changed() => {
                settings.noted_w = Some(crate::NotedW { stage, w });
                self.outputs.extend(settings.noted_w.map(Output::NoteW));
            }
            _ => {}
        }
        self.dc = now.index_of(&settings.me.dc).unwrap_or_default();
        if now.names() != before.names() {
            self.links = Links::new(self.dc, now.names().len());
        }
        if now.names().starts_with(before.names()) {
            self.detector.make_room(now.names().len());
        } else {
            // It has heard of them out of order, so whatever it has noted under their indexes is wrong.
            self.detector = FailureDetector::new(self.me, now.names().len());
            if self.view.founded {
                self.catch_up_again();
            }
        }
    }

    /// Puts an earlier member list in the place of this node's. Only a node that owns nothing may.
    pub fn go_back_to(&mut self, list: &Members) {
        let later = std::mem::replace(
            &mut self.view,
            View::new(&self.settings.layout, &self.settings.me.dc),
        );
        self.view.founded = later.founded;
        self.horizon.volumes = expiry::Volumes::default();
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

    pub fn time(&self) -> expiry::Estimate {
        self.agreement
            .estimate(self.own_clock(), self.now, self.real_now)
    }

    pub fn machine_of(&self, node: NodeId) -> Option<Machine> {
        Machine::of(self.view.members(), node)
    }

    pub fn clocks_needed(&self) -> usize {
        expiry::clocks_needed(&self.view, self.view.replicas())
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

    /// Takes in a member's clock, and how far it has got with handing over, from the answer to a ping that was `sent` then.
    pub fn hear_for_expiry(
        &mut self,
        from: NodeId,
        sent: Time,
        asked: Option<Asked>,
        news: &ForExpiry,
    ) {
        let (Some(own), Some(theirs)) = (self.machine_of(self.me), self.machine_of(from)) else {
            return;
        };
        let (own, theirs) = ((own, self.own_clock()), (theirs, news.clock));
        let (needed, now) = (self.clocks_needed(), self.now);
        self.agreement
            .heard(own, theirs, sent, needed, now, self.real_now);
        let (handover, burdens) = match news.disk {
            DiskNews::Unreadable => return,
            DiskNews::Plain(handover) => (handover, Burdens::default()),
            DiskNews::Burdened(handover, burdens) => (handover, burdens),
        };
        if self.view.is_present(from) {
            self.horizon.heard(from, asked, handover, self.now);
            if let Some(asked) = asked {
                self.horizon.heard_burdens(from, asked.sent, burdens);
            }
        }
    }

    /// What this node's pongs tell of.
    pub fn news_for_expiry(&self) -> ForExpiry {
        let mut handover = self.handover();
        // So those wait too that have not seen the disks go. From level 13 the member list tells them.
        let must_tell = self.settings.level < crate::Level::V13 && self.awaits_volumes();
        if let Some(handover) = handover.as_mut().filter(|_| must_tell) {
            handover.done_before = Some(Time::default());
        }
        let burdens = Burdens {
            is_catching_up: !self.partitions.catching_up().is_empty(),
            holds_short_writes: self.horizon.holds_short_writes,
        };
        let are_of_use =
            self.settings.level >= crate::Level::V14 && !self.horizon.volumes.is_empty();
        ForExpiry {
            clock: self.own_clock(),
            disk: match handover {
                None => DiskNews::Unreadable,
                Some(handover) if are_of_use => DiskNews::Burdened(handover, burdens),
                Some(handover) => DiskNews::Plain(handover),
            },
        }
    }

    pub fn awaits_volumes(&self) -> bool {
        self.horizon.volumes.are_awaited(self.settings.w)
    }

    pub fn awaited_volumes(&self) -> impl Iterator<Item = &Absence> {
        let are_awaited = self.awaits_volumes();
        (self.horizon.volumes.suspects())
            .filter(move |it| are_awaited && it.cause == Cause::Replaced)
    }

    pub fn store_founded(&mut self) {
        (self.store).put_founded(self.view.founded, self.settings.are_removals_traced());
    }

    pub fn raise_level(&mut self, level: crate::Level) {
        if level > self.settings.level {
            let has_a_past = self.view.founded && !self.is_founding;
            self.settings.level = level;
            self.settings.level_rose = has_a_past.then(|| self.time().time);
            self.store_founded();
        }
    }

    /// Notes when every member has followed a rise of the level, and has handed over what it had saved before.
    pub fn follow_level(&mut self) {
        if self.settings.level >= crate::Level::V13
            && (self.settings.level_rose).is_some_and(|it| it < self.clearance(&[]).horizon)
        {
            self.settings.level_rose = None;
            self.store_founded();
        }
    }

    /// What a sweep may destroy of a key with these owners.
    pub fn clearance(&self, owners: &[NodeId]) -> Clearance {
        if !self.view.founded || self.awaits_volumes() {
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

    pub fn partition_of(&self, key: &Key) -> Partition {
        self.settings.layout.partition_of(key)
    }

    pub fn owners_of(&self, key: &Key) -> Owners {
        self.view.ring().owners(self.partition_of(key))
    }

    /// The members that keep a partition's rows beside its owners, while those are fewer than N. A row does not say how
    /// many copies its writes asked for, and that may be any number up to N.
    pub fn stand_ins(&self, partition: Partition) -> SmallVec<[NodeId; 2]> {
        let copies = self.view.replicas();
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

    /// The members that do not answer, or have no disk.
    pub fn absentees(&self) -> BTreeSet<NodeId> {
        let is_away = |it: &NodeId| !self.is_reachable(*it) || self.peers.is_absent(*it);
        self.view
            .present()
            .iter()
            .copied()
            .filter(is_away)
            .collect()
    }

    /// Whether a node may be only slow. No request is refused for want of one that may.
    pub fn may_yet_answer(&self, node: NodeId) -> bool {
        node == self.me
            || (self.detector.may_yet_answer(node, self.now) && self.view.is_present(node))
    }

    pub fn new_id(&mut self) -> Id {
        Id(self.entropy.u64(..))
    }

    pub fn send(&mut self, to: NodeId, traffic: Traffic, body: impl Into<Body>) {
        let body = body.into();
        if to == self.me {
            return self.loopback.push_back((
                ReplyTo {
                    node: to,
                    traffic: Traffic::Request,
                },
                body,
            ));
        }

        let message = match body {
            Body::Background(it) if it.is_on_channel() => {
                let item = Item::Sync(it).encode();
                self.peers.channel.send(to, track_of_sync(&item), &item);
                return;
            }
            body => Message::new(body),
        };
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
            }),
            None => self.answer(reply_to, body),
        }
    }

    /// Whether the node can take on more that must be synced before it is confirmed.
    pub fn can_write(&self) -> bool {
        self.store.has_room() && self.can_defer_replies() && !self.phase().is_gone()
    }

    pub fn can_defer_replies(&self) -> bool {
        const MAX_UNSYNCED_REPLIES: usize = 1 << 17;
        self.unsynced.len() < MAX_UNSYNCED_REPLIES
    }

    pub fn batch_synced(&mut self) {
        let Some(synced) = self.store.batch_synced() else {
            return;
        };
        self.counters.batches += 1;
        while let Some(UnsyncedReply { to, body, .. }) = self.unsynced.pop_synced(synced) {
            self.answer(to, body);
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
