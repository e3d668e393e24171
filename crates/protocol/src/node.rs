//! The node: a thin router from events to the roles that handle them.

mod channel;
mod datacenters;
mod doors;
mod local_reads;
mod pairs;
mod repair;
mod volumes;
mod waking;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cartwheel_disk::{Batch, Disk, FinishedRead, Read, Urgency};
use cartwheel_ring::{Layout, Member, Members, NodeId, Order, Partition, Phase, Ring, SignedOrder};

pub use self::channel::Work;
use self::local_reads::TimedRead;
use self::waking::Held;
use crate::background::Background;
use crate::coordinator::{Coordinator, Unwanted};
use crate::expiry::WallClock;
use crate::gossip::{Gossip, RollCall, draft_order};
use crate::identity::{Claim, Departure, Gate, PauseDetector};
use crate::local::{Local, ReplyTo};
use crate::mending::{self, Backfills};
use crate::serve::{self, Serve};

use crate::message::Body;
use crate::parked::{Parked, Waiting};
use crate::pieces::Unfinished;
use crate::readiness::Readiness;
use crate::repair::Repair;
use crate::store::{Hold, StoreUnavailable};
use crate::time::millis;
use crate::timing::leases::{GRANTORS_TICK, LONGEST_STEP};
use crate::{
    Counters, Message, OldRows, Output, Pacing, Recovered, Recovery, Request, Settings, Status,
    Ticket, Time, Traffic, WrongMember, leases, status,
};

/// How often timers are looked at while requests are under way, while only background work is, and
/// otherwise. The last is also the beat of everything periodic.
const BUSY_TICK: Duration = millis(2);
const WORKING_TICK: Duration = millis(20);
const BEAT: Duration = millis(100);

pub struct Node {
    local: Local,
    coordinator: Coordinator,
    serve: Serve,
    backfills: Backfills,
    /// What is left of the last frame that was taken from the channel.
    work: VecDeque<Work>,
    unfinished: Unfinished,
    peers_lists: crate::serve::PeersLists,
    gossip: Gossip,
    background: Background,
    repair: Repair,
    parked: Parked,
    /// On the driver's clock.
    next_tick: Time,
    next_beat: Time,
    /// Background work also has a beat at this time on the work clock, unless there has been one by then.
    next_work_beat: Time,
    /// How far its work clock was behind the driver's, when that was last [made up for](Self::hasten_pulls_of_holders).
    clock_lag: Duration,
    pauses: PauseDetector,
    gate: Gate,
    /// The hypervisor's counter, as it was last read.
    generation: Option<u64>,
    started: Time,
    held: Vec<Held>,
    timed_reads: VecDeque<TimedRead>,
    is_serving_timed_reads: bool,
}

impl Node {
    /// `seed` must be fresh randomness at every start: the node's actors are drawn from it.
    /// This is the only call that waits for the device.
    pub fn new(settings: Settings, disk: Box<dyn Disk>, seed: u64, now: Time) -> Self {
        let mut local = Local::new(settings, seed, now);
        let disk = local
            .store
            .recovery(local.settings.cache_bytes, crate::message::Id(seed))
            .run(disk);
        local.open_disk(disk);
        let mut node = Self {
            coordinator: Coordinator::default(),
            serve: Serve::default(),
            backfills: Backfills::default(),
            work: VecDeque::new(),
            unfinished: Unfinished::default(),
            peers_lists: Default::default(),
            gossip: Gossip::new(&local),
            background: Background::default(),
            repair: Repair::default(),
            parked: Parked::default(),
            local,
            next_tick: now,
            next_beat: now,
            next_work_beat: now,
            clock_lag: Duration::ZERO,
            pauses: PauseDetector::new(now),
            gate: Gate::Open,
            generation: None,
            started: now,
            held: Vec::new(),
            timed_reads: VecDeque::new(),
            is_serving_timed_reads: false,
        };
        // A supervisor may start a replaced node for ever. Only a disk with rows on it is worth a new name.
        if node.local.settings.is_executor && node.local.has_handed_everything_over() {
            node.gate = Gate::Closed;
            node.local.outputs.push_back(Output::Left);
        }
        node.ask_who_holds();
        node.finish();
        node
    }

    /// Call before each event, once its input is in hand, and before taking outputs. `entropy` must differ between two runs
    /// from one memory snapshot. Ids, actors and the nonces of steps are drawn from it.
    pub fn stir(&mut self, entropy: u64) {
        let pool = &mut self.local.entropy;
        *pool = fastrand::Rng::with_seed(pool.u64(..) ^ entropy);
    }

    pub fn request(&mut self, now: Time, ticket: Ticket, request: Request) {
        self.requests(now, [(ticket, request)]);
    }

    /// Takes on several as one event.
    pub fn requests(&mut self, now: Time, requests: impl IntoIterator<Item = (Ticket, Request)>) {
        self.begin(now);
        for (ticket, request) in requests {
            self.admit_request(ticket, request, self.local.now);
            self.let_go_of_failed_disk();
        }
        self.finish();
    }

    /// `from` is the sender's id as the transport authenticated it.
    pub fn receive(&mut self, now: Time, from: NodeId, traffic: Traffic, message: Message) {
        if message
            .claimed_sender()
            .is_some_and(|claimed| claimed != from)
        {
            self.local.counters.messages_forged += 1;
            return;
        }
        self.begin(now);
        if from != self.local.me {
            self.gossip.note_message(&self.local);
        }
        self.admit_message(
            ReplyTo {
                node: from,
                traffic,
            },
            message,
        );
        self.finish();
    }

    /// Call at [`Node::next_tick`], after delivering the messages that are waiting. Sooner is harmless.
    pub fn tick(&mut self, now: Time) {
        if now < self.next_tick {
            return;
        }
        self.local.pacer.observe(now - self.next_tick);
        self.begin(now);
        let is_beat = !self.gate.is_open() || self.local.now >= self.next_beat;
        if is_beat && !matches!(self.gate, Gate::Closing | Gate::Closed) {
            self.gossip.pursue_inquest(&mut self.local);
        }
        if !self.gate.is_open() {
            self.next_tick = now + BEAT;
            return self.finish();
        }
        let local = &mut self.local;
        local.peers.tick();
        self.coordinator.tick(local);
        let is_work_beat = is_beat || local.work_now >= self.next_work_beat;
        if is_work_beat {
            self.next_work_beat = local.work_now + BEAT;
        }
        if is_beat {
            self.next_beat = local.now + BEAT;

            self.gossip.beat(local);
            local.count_heads();
            self.backfills.beat(local.now);
            local.follow_level();
            let awaits_volumes = local.awaits_volumes();
            (local.store).sweep_receipts(|it| local.partitions.everywhere.through(it));
            local.store.undo_bales(local.pacer.is_strained());
            local.store.age_receipts(local.now, || {
                let is_missed = |it: &NodeId| {
                    *it != local.me
                        && local.real_now - local.contacts.last_heard(*it).max(self.started)
                            >= crate::timing::retries::LONG_ABSENCE
                };
                let misses_one = awaits_volumes || local.view.present().iter().any(is_missed);
                local.counters.receipt_ageing_put_off += u64::from(misses_one);
                misses_one
            });
            local.store.turn_old_records(local.now);
            self.serve.beat(&mut local.turn());
            leases::beat(local);

            self.background.beat(local);
            self.beat_pairs();
            self.beat_datacenters();
            self.beat_volumes();
            // A read can end without being made, as when the disk fails.
            self.resume();
        } else if is_work_beat {
            self.background.beat(local);
        }
        let local = &mut self.local;
        self.background.tick(local);
        let due = self
            .background
            .sweep(local, self.coordinator.room_for_sweeps());
        self.coordinator.sweep(local, due);
        self.next_tick = now + (self.next_beat - local.now);
        if self.hasten_pulls_of_holders() || is_work_beat || self.repair.is_busy() {
            self.advance_repair(is_work_beat);
        }
        self.finish();
    }

    /// Tells the node how long after 1970 `now` is by the wall clock. Call it before the first event, and again before any
    /// event at which the wall clock may have been set since.
    pub fn set_wall_clock(&mut self, now: Time, reading: Duration) {
        let new = WallClock {
            read_at: now,
            reading,
        };
        let old = std::mem::replace(&mut self.local.wall_clock, new);
        (self.local.agreement.offsets).follow(old, new, self.local.now);
    }

    /// Any event may bring this forward.
    pub fn next_tick(&self) -> Time {
        self.next_tick
    }

    /// Good until the node's next event.
    pub fn pause_detector(&self) -> PauseDetector {
        self.pauses
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        // Only now, so that all the events of a turn share a step.
        if self.local.outputs.is_empty() {
            self.end_turn();
        }
        let mut output = self.local.outputs.pop_front()?;
        if let Output::Send { to, message, .. } = &mut output {
            self.address(to, message);
        }
        Some(output)
    }

    /// The changes to write and sync next. There is none while the last is still in flight; whatever
    /// arrives meanwhile shares the next sync.
    pub fn take_batch(&mut self) -> Option<Batch> {
        if matches!(self.gate, Gate::Closed) {
            None
        } else {
            self.local.store.feed.clock = self.local.own_clock();
            (self.local.store).take_batch(|| self.local.entropy.u64(..))
        }
    }

    /// The batch in flight is on disk. Only this releases the acknowledgements that depend on it.
    pub fn batch_synced(&mut self, now: Time) {
        self.begin(now);
        self.local.batch_synced();
        if self.gate.is_open() {
            self.serve.resume(&mut self.local.turn());
        }
        self.finish();
    }

    /// The batch in flight could not be synced, or the disk was found damaged. The node lets go of it
    /// and confirms nothing until it is given another, but goes on coordinating.
    pub fn disk_failed(&mut self, now: Time) {
        self.begin(now);
        self.local.drop_disk();
        self.finish();
    }

    /// The next read to make somewhere else. Each must come back through [`Node::reads_finished`].
    pub fn take_read(&mut self) -> Option<Read> {
        self.local.store.take_read()
    }

    /// Takes up whatever was waiting for these.
    pub fn reads_finished(&mut self, now: Time, reads: impl IntoIterator<Item = FinishedRead>) {
        self.begin(now);
        reads
            .into_iter()
            .for_each(|read| self.local.store.read_finished(read));
        self.resume();
        self.finish();
    }

    /// What must be done with a disk that has been opened again, before [`Node::replace_disk`].
    pub fn recovery(&self) -> Recovery {
        self.local
            .store
            .recovery(self.local.settings.cache_bytes, self.local.run)
    }

    /// Takes up a disk after a failure, and trusts it no more than after a restart.
    pub fn replace_disk(&mut self, now: Time, disk: Recovered) {
        self.begin(now);
        self.local.drop_disk();
        // Some are halfway through a write, and count on what the last disk had.
        self.parked = Parked::default();
        self.local.open_disk(disk);
        self.finish();
    }

    /// Merges rows from a disk that this node once had, as it would a peer's. False if some must wait, for the device or for
    /// room: call it again.
    pub fn take_back(&mut self, now: Time, rows: &mut OldRows) -> bool {
        self.begin(now);
        let OldRows { unmerged, hold } = rows;
        if self.gate.is_open() && self.local.store.has_room_for_bulk() {
            _ = self.local.attempt(hold, |local| {
                unmerged.retain(|(parcel, row)| local.turn().keep(parcel, row).is_err());
                unmerged.is_empty().then_some(()).ok_or(StoreUnavailable)
            });
        }
        self.finish();
        unmerged.is_empty()
    }

    /// The number of the batch that will hold the latest change, unless that is synced already.
    pub fn awaited_batch(&self) -> Option<u64> {
        self.local.store.awaited_batch()
    }

    /// The numbers start over when the disk fails.
    pub fn is_synced(&self, batch: u64) -> bool {
        self.local.store.is_durable(batch)
    }

    /// How many more requests the node can take just now. The driver must keep delivering messages even if that is none.
    pub fn room(&self) -> usize {
        match self.gate {
            Gate::Checking(_) => 0,
            Gate::Contesting(_) if !self.local.name.is_ousted() => 0,
            _ => (self.local.settings.max_in_flight).saturating_sub(self.coordinator.in_flight()),
        }
    }

    /// How many requests wait for the credit of peers that are answering. Only overload makes those many.
    pub fn awaiting_credit(&self) -> usize {
        self.local.peers.backlog().counted
    }

    /// Whether it may just have been cut off. Its requests then all wait, however little it has to do.
    pub fn is_awaiting_a_cut(&self) -> bool {
        self.local.peers.is_awaiting_a_cut()
    }

    /// How many more wait for one slow peer. Those are to keep no others out.
    pub fn awaiting_one_peer(&self) -> usize {
        self.local.peers.backlog().left_out
    }

    /// Whether every member has said what it holds, or is silent. Reads wait until then, after a start or a pause.
    pub fn has_heard_all(&self) -> bool {
        self.local.peers.has_heard_all()
    }

    /// Nothing is refused for being slow, so requests that wait for a hung disk could fill the node for good, and those of an
    /// overload would outlast it. This drops those that have stalled and whose clients have gone. It takes time in proportion to the requests under way.
    pub fn abandon(&mut self, now: Time, has_gone: &dyn Fn(Ticket) -> bool) {
        self.begin(now);
        if self.gate.is_open() {
            let is_full = self.room() == 0;
            (self.coordinator).abandon(&mut self.local, Unwanted { has_gone, is_full });
        }
        self.finish();
    }

    /// The round trip to the farthest data center that has replied, when nothing is queued.
    pub fn longest_round_trip(&self) -> Duration {
        self.local.detector.longest_distance()
    }

    /// What an operator must sign for a member to leave, or to be removed with a number of at least `removal`.
    pub fn draft_order(&self, name: &str, removal: Option<u64>) -> Order {
        draft_order(self.members(), name, removal)
    }

    /// Follows an order that an operator has signed, and passes it on.
    pub fn obey(&mut self, now: Time, name: &str, order: SignedOrder) -> Result<(), WrongMember> {
        if !self.local.settings.authority.is_genuine(name, &order) {
            return Err(WrongMember::Forged);
        }
        self.begin(now);
        let result = self.gossip.obey(&mut self.local, name, order);
        self.finish();
        result
    }

    /// Tells a member to hand everything over and exit. As for [`Self::remove`], this node must be able to sign the order.
    pub fn leave(&mut self, now: Time, name: &str) -> Result<(), WrongMember> {
        self.move_member(now, name, None)
    }

    /// The date by which to number a removal that is ordered now, in milliseconds since 1970. A slow clock does not lower it,
    /// unless this node has heard no other since it started.
    pub fn date_of_removal(&self, now: Time) -> u64 {
        self.gossip.date_of_removal(&self.local, now).0
    }

    /// Takes a member off the ring without waiting for it, and sets its [`Member::revoked_until`]. The driver enforces that.
    /// The name need not be listed.
    pub fn remove(&mut self, now: Time, name: &str, revoked_until: u64) -> Result<(), WrongMember> {
        self.move_member(now, name, Some(revoked_until))
    }

    /// Compares trees with every other replica now, not at the usual interval.
    pub fn start_repair(&mut self) {
        self.background.start_repair(&self.local);
    }

    /// Brings the writes that were saved more than `within` ago to all of their owners that are in reach. Gives the peers
    /// that this node still waits for, each with a number of partitions, or nothing if it has no disk or has yet to join.
    pub fn settle(&mut self, now: Time, within: Duration) -> Option<BTreeMap<NodeId, usize>> {
        let lacking =
            |local: &Local, time| (self.repair).lacking(&local.view, &local.partitions, time);
        self.background
            .settle(&mut self.local, &lacking, now, within)
    }

    /// The peers whose rows of that `moment` [settling](Self::settle) has yet to fetch. Unlike all that it awaits, this waits for no move.
    pub fn unheard_since(&self, moment: Time) -> Vec<NodeId> {
        self.background.unheard_since(&self.local, moment)
    }

    /// The partitions in which this node counts toward a read quorum.
    pub fn voting_partitions(&self) -> impl Iterator<Item = Partition> {
        let votes = |partition: &Partition| {
            self.local.partitions.of(*partition).readiness == Readiness::Quorum
        };
        self.layout().all_partitions().filter(votes)
    }

    /// Those that it owns no longer, and in which it counts toward a read quorum until its successor does.
    pub fn partitions_in_care(&self) -> impl Iterator<Item = Partition> {
        self.local.partitions.caretaking.partitions()
    }

    /// The last batch of which every other owner, as a voter, has all of the partition on disk. `None` unless this node votes.
    pub fn everywhere_through(&self, partition: Partition) -> Option<u64> {
        self.local.partitions.everywhere_through(partition)
    }

    /// Whether a salvage may have missed rows that no other member has.
    pub fn has_holes(&self) -> bool {
        self.local.partitions.may_have_holes()
    }

    /// Gives those rows up, so that the node can vote. Returns in how many partitions.
    pub fn accept_losses(&mut self) -> usize {
        self.local.partitions.accept_losses(&mut self.local.store)
    }

    /// Replaces [`Settings::seeds`], when a name has gained or lost an address.
    pub fn set_seeds(&mut self, seeds: BTreeMap<usize, u64>) {
        self.gossip.follow_seeds(&seeds);
        self.local.settings.seeds = seeds;
    }

    /// The driver calls this once the disk has the level's label, and before it hands over any message of that level.
    pub fn raise_level(&mut self, level: crate::Level) {
        self.local.raise_level(level);
    }

    /// How much of its time the node has lately had nothing to do, from 0 to 1. Background work leaves clients some of that.
    pub fn set_idle_share(&mut self, share: f64) {
        self.local.pacer.set_idle_share(share);
    }

    pub fn set_pacing(&mut self, pacing: Pacing) {
        self.local.pacer.retune(pacing);
    }

    pub fn id(&self) -> NodeId {
        self.local.me
    }

    /// Why this process is no member, if it is not. It should then serve no clients.
    pub fn departure(&self) -> Option<Departure> {
        match self.local.phase() {
            _ if self.local.settings.is_executor || self.local.name.claim() == Claim::Lost => {
                Some(Departure::Replaced)
            }
            Phase::Left => Some(Departure::Left),
            Phase::Removed => Some(Departure::Removed),
            Phase::Active | Phase::Leaving => None,
        }
    }

    /// The process that is listed under this node's name, while this one is finding out whether that is running.
    /// Requests wait meanwhile, or are refused if this process is known to have lost the name.
    pub fn rival(&self) -> Option<&Member> {
        let listed = self.local.view.members().get(self.local.me);
        listed
            .filter(|_| self.local.name.claim() == Claim::Contested)
            .map(|listed| &**listed)
    }

    pub fn layout(&self) -> &Layout {
        &self.local.settings.layout
    }

    pub fn members(&self) -> &Members {
        self.local.view.members()
    }

    pub fn ring(&self) -> &Ring {
        self.local.view.ring()
    }

    /// As [`Status::founded`], and cheap.
    pub fn is_founded(&self) -> bool {
        self.local.view.founded
    }

    /// Whether the node has caught up on revocations since it last started, or was paused or cut off for long. Until then the
    /// transport may let a removed machine in.
    pub fn is_informed(&self) -> bool {
        self.gossip.is_informed()
    }

    pub fn is_reachable(&self, member: NodeId) -> bool {
        self.local.is_reachable(member)
    }

    /// Asks each member of this data center for a sign of life.
    pub fn call_roll(&mut self, now: Time) -> RollCall {
        self.begin(now);
        let call = RollCall::begin(&mut self.local);
        self.finish();
        call
    }

    /// Those who gave one, this node first. `None` while some may still be about to.
    /// A node that can save nothing names every member of its data center, since the fault is most likely its own.
    pub fn present_at(&self, call: RollCall) -> Option<Vec<NodeId>> {
        let everyone = || {
            [self.id()]
                .into_iter()
                .chain(self.local.dc_peers())
                .collect()
        };
        let present = call.present(&self.local)?;
        Some(if self.can_save_writes() {
            present
        } else {
            everyone()
        })
    }

    /// Whether W members are in reach and have disks, as far as this node has noticed.
    pub fn can_save_writes(&self) -> bool {
        let local = &self.local;
        let stores = |node: &&NodeId| match **node == local.me {
            true => local.store.is_open() && !local.store.is_full(),
            false => {
                local.is_reachable(**node) && local.peers.may_yet_store(**node, Time::default())
            }
        };
        let mut storing = local.view.present().iter().filter(stores);
        storing.nth(local.settings.w - 1).is_some()
    }

    /// Takes time in proportion to the number of partitions and members.
    pub fn status(&self) -> Status {
        status::of(
            &self.local,
            self.coordinator.in_flight(),
            self.parked.len(),
            &self.background,
            self.serve.load(),
            &self.repair,
        )
    }

    pub fn counters(&self) -> Counters {
        let (cache_hits, cache_misses) = self.local.store.cache_hits_and_misses();
        let rows_scanned = self.local.store.rows_scanned();
        let cold_reads = self.local.store.cold_reads();
        let channel = self.local.peers.channel.counters();
        Counters {
            channel_sessions: channel.sessions_begun,
            channel_overflows: channel.sessions_overflowed,
            channel_frames_sent: channel.frames_sent,
            channel_frames_resent: channel.frames_resent,
            channel_frames_repeated: channel.frames_repeated,
            channel_frames_refused: channel.frames_refused,
            channel_probes: channel.probes,
            cache_hits,
            cache_misses,
            cold_reads,
            rows_scanned,
            ..self.local.counters.clone()
        }
    }

    fn move_member(
        &mut self,
        now: Time,
        name: &str,
        removal: Option<u64>,
    ) -> Result<(), WrongMember> {
        self.begin(now);
        let result = self.gossip.move_member(&mut self.local, name, removal);
        self.finish();
        result
    }

    fn route(&mut self, from: ReplyTo, body: Body) {
        let body = match body {
            // A peer that hears nothing goes on probing, so that is no sign that its link has come back.
            Body::Channel(packet) if packet.is_empty() => {
                return self.receive_packet(from.node, packet);
            }
            body => body,
        };
        if self.is_read_too_soon(&body) || self.is_sync_too_soon(from.node, &body) {
            return self.hold_message(from, body);
        }
        if let Body::Serve(serve::Item::Request(_, serve::Request::Replica(request))) = &body
            && request.keys_asked().any(|key| self.must_ask_time_for(key))
        {
            return self.await_time(Held::Message(from, body.into()));
        }
        let local = &mut self.local;
        if let Body::Serve(item) = body {
            if let Some(item) = self.serve.receive(&mut local.turn(), from.node, item) {
                self.coordinator.receive(local, from.node, item);
            }
            return;
        }
        local.peers.note_message(from.node, None);
        local.detector.received(
            from.node,
            local.view.dc_of(from.node),
            body.is_reply(),
            local.now,
        );

        if let Some(urgency) = body.urgency() {
            return self.admit(Waiting {
                from,
                body,
                hold: Hold::new(urgency),
            });
        }
        match body {
            Body::Gossip(message) => self.gossip.receive(local, from, message),

            Body::Background(message) => {
                self.background.replied(local, from.node, message);
                self.advance_busy_repair();
            }
            Body::Request(_) | Body::Serve(_) => unreachable!("these have been handled"),
            Body::Lease(message) => leases::receive(local, from.node, message),
            Body::Channel(packet) => self.receive_packet(from.node, packet),

            Body::Wake(message) => self.receive_wake_message(from.node, &message),
        }
    }

    /// Serves a request that has just come, or parks it if it has to wait for the device and there is room.
    fn admit(&mut self, mut request: Waiting) {
        if self.serve(&mut request).is_ok() {
            return;
        }
        let local = &mut self.local;
        let urgency = request.hold.urgency();
        let has_room =
            self.parked.has_room(urgency) && local.store.has_room_to_wait(urgency, local.now);

        if has_room {
            local.counters.requests_parked += 1;
            self.parked.park(request);
        } else {
            local.counters.requests_not_parked += 1;
            if urgency == Urgency::Background {
                local.peers.hang_up(request.from.node);
            }
        }
    }

    /// Fails if the request has to wait for the device.
    fn serve(
        &mut self,
        Waiting { from, body, hold }: &mut Waiting,
    ) -> Result<(), StoreUnavailable> {
        let outcome = self.local.attempt(hold, |local| match &*body {
            Body::Request(request) => mending::receive(local, *from, request),
            Body::Background(request) => self.background.serve(local, *from, request),
            _ => unreachable!("only requests have an urgency"),
        });
        if hold.is_waiting() {
            return outcome;
        }
        Ok(())
    }

    /// Runs again whatever no longer has to wait for the device.
    fn resume(&mut self) {
        if !self.gate.is_open() {
            return;
        }
        for mut request in self.parked.take_ready() {
            self.let_go_of_failed_disk();
            if self.serve(&mut request).is_err() {
                self.parked.park(request);
            }
        }
        self.serve.resume(&mut self.local.turn());
        self.advance_busy_repair();
        self.local.store.drop_unheld_reads();
    }

    /// Time that passed while the node was not running is no evidence against its peers, and is not
    /// held against the requests under way either.
    fn begin(&mut self, now: Time) {
        let epoch = self.pauses.epoch();
        let previous = self.local.real_now;
        let [running, working] = self.pauses.observe(previous, now);
        if self.gate.lets_channel_run() {
            self.local.now += running;
            self.local.work_now += working;
        }
        self.local.steady_now += running.min(LONGEST_STEP);
        self.local.real_now = previous.max(now);
        (self.local.peers).begin(self.local.now, self.local.has_slow_disk());
        if self.pauses.epoch() != epoch {
            self.woke(previous);
            self.local.detector.reset_after_pause(self.local.now);

            self.local.panel.reset_after_pause(self.local.now);
        }
    }

    /// Before anything else is handled: an issuer that kept its actors but lost sight of its rows would issue
    /// their dots again.
    fn let_go_of_failed_disk(&mut self) {
        if let Some(error) = self.local.store.take_failure() {
            self.local.drop_disk();
            self.local.outputs.push_back(Output::DiskFailed(error));
        }
    }

    fn finish(&mut self) {
        if self.gate.is_open() {
            self.serve_timed_events();
        }
        self.deliver_loopback();
        self.advance_gate();
        self.deliver_loopback();
        self.local.turn().update_leases();
        self.save_pairs();
        if self.background.is_in_a_hurry(&self.local) && self.gate.is_open() {
            self.next_tick = self.next_tick.min(self.local.real_now);
        }
        let awaits_time = self.local.leases.timekeeper.is_awaited();
        if awaits_time || self.coordinator.in_flight() > 0 || self.serve.is_busy() {
            self.next_tick = self.next_tick.min(self.local.real_now + BUSY_TICK);
        } else if !self.local.leases.granted.is_empty() {
            self.next_tick = self.next_tick.min(self.local.real_now + GRANTORS_TICK);
        } else if self.background.has_work_under_way() || self.repair.is_busy() {
            self.next_tick = self.next_tick.min(self.local.real_now + WORKING_TICK);
        }
        self.pauses
            .expect_event_by(self.next_tick.max(self.local.real_now));
    }

    /// Handles all that the node has said to itself, and all that follows from a change in its peers.
    fn deliver_loopback(&mut self) {
        let mut has_advanced = false;
        loop {
            self.let_go_of_failed_disk();
            let local = &mut self.local;
            if !self.gate.is_open() {
                break;
            } else if let Some((from, body)) = local.loopback.pop_front() {
                self.route(from, body);
            } else if let Some(item) = local.peers.next_own_item() {
                let (node, traffic) = (local.me, Traffic::Request);
                self.route(ReplyTo { node, traffic }, Body::Serve(item));
            } else if let Some(waiter) = local.peers.next_unblocked() {
                match waiter.is_at_home {
                    true => self.serve.go_on_saving(&mut local.turn(), waiter.id),
                    false => self.coordinator.go_on(local, waiter.id),
                }
            } else {
                local.peers.meet_quorums(&local.view, &mut local.settings);
                let has_changed = local.peers.take_change();
                if std::mem::replace(&mut has_advanced, true) && !has_changed {
                    break;
                }
                self.serve.advance(&mut local.turn(), has_changed);
                self.coordinator.review(local, has_changed);
                for key in self.serve.take_ragged_keys() {
                    self.backfills.ask(local, key);
                }
                continue;
            }
            has_advanced = false;
        }
    }

    /// Does once what all the events of a turn can share, and sends what has come of them.
    fn end_turn(&mut self) {
        while self.gate.is_open() {
            let have_reads_left = self.coordinator.end_turn(&mut self.local);
            self.serve.end_turn(&mut self.local.turn());
            if self.local.peers.is_quiet() && !have_reads_left {
                leases::timekeeper::ask_time(&mut self.local);
                self.flush_channel();
                if self.local.peers.is_quiet() {
                    break;
                }
            }
            self.finish();
        }
        if matches!(self.gate, Gate::Checking(_)) {
            self.flush_channel();
        }
    }

    /// Asks every member what it holds, as a run begins.
    fn ask_who_holds(&mut self) {
        self.serve.advance(&mut self.local.turn(), false);
        self.call_roll_of_holders();
    }

    fn call_roll_of_holders(&mut self) {
        (self.local.peers).presume_silent(self.local.detector.unreachable(self.local.now));
        let id = self.local.new_id();
        self.local.peers.call_roll(id, self.local.view.present());
    }
}
