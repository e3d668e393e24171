//! The node: a thin router from events to the roles that handle them.

use std::time::Duration;

use cartwheel_disk::{Batch, Disk};
use cartwheel_ring::{Key, Layout, Members, NodeId, Phase, Ring};

use crate::background::Background;
use crate::coordinator::Coordinator;
use crate::local::{Local, ReplyTo};
use crate::membership::{Gossip, RollCall};
use crate::message::Body;
use crate::pause::PauseDetector;
use crate::replica::Replica;
use crate::time::millis;
use crate::{
    Counters, Found, Message, Output, Pacing, Request, Settings, Status, Ticket, Time, Traffic, WrongMember,
    status,
};

/// How often timers are looked at while requests are under way, while only background work is, and
/// otherwise. The last is also the beat of everything periodic.
const BUSY_TICK: Duration = millis(2);
const WORKING_TICK: Duration = millis(20);
const BEAT: Duration = millis(100);

pub struct Node {
    local: Local,
    coordinator: Coordinator,
    replica: Replica,
    gossip: Gossip,
    background: Background,
    /// On the driver's clock.
    next_tick: Time,
    next_beat: Time,
    pauses: PauseDetector,
}

impl Node {
    /// `seed` must be fresh randomness at every start: the node's actors are drawn from it.
    pub fn new(settings: Settings, disk: Box<dyn Disk>, seed: u64, now: Time) -> Self {
        let mut local = Local::new(settings, seed, now);
        let is_newcomer = local.open_disk(disk);
        let mut node = Self {
            coordinator: Coordinator::default(),
            replica: Replica::default(),
            gossip: Gossip::new(&local, is_newcomer),
            background: Background::default(),
            local,
            next_tick: now,
            next_beat: now,
            pauses: PauseDetector::new(now),
        };
        node.finish();
        node
    }

    pub fn request(&mut self, now: Time, ticket: Ticket, request: Request) {
        self.begin(now);
        self.coordinator.start(&mut self.local, ticket, request);
        self.finish();
    }

    /// `from` is the sender's id as the transport authenticated it.
    pub fn receive(&mut self, now: Time, from: NodeId, traffic: Traffic, message: Message) {
        self.begin(now);
        self.route(ReplyTo { node: from, traffic }, message.0);
        self.finish();
    }

    /// Call at [`Node::next_tick`], after delivering the messages that are waiting. Sooner is harmless.
    pub fn tick(&mut self, now: Time) {
        if now < self.next_tick {
            return;
        }
        self.local.pacer.observe(now - self.next_tick);
        self.begin(now);
        let local = &mut self.local;
        self.coordinator.tick(local);
        if local.now >= self.next_beat {
            self.next_beat = local.now + BEAT;
            self.gossip.beat(local);
            self.replica.beat(local);
            self.background.beat(local);
        }
        self.background.tick(local);
        self.next_tick = now + (self.next_beat - local.now);
        self.finish();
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
        self.local.outputs.pop_front()
    }

    /// The changes to write and sync next. There is none while the last is still in flight; whatever
    /// arrives meanwhile shares the next sync.
    pub fn take_batch(&mut self) -> Option<Batch> {
        self.local.store.take_batch()
    }

    /// The batch in flight is on disk. Only this releases the acknowledgements that depend on it.
    pub fn batch_synced(&mut self, now: Time) {
        self.begin(now);
        self.local.batch_synced();
        self.finish();
    }

    /// The batch in flight could not be synced, or the disk was found damaged. The node lets go of it
    /// and confirms nothing until it is given another, but goes on coordinating.
    pub fn disk_failed(&mut self, now: Time) {
        self.begin(now);
        self.local.drop_disk();
        self.finish();
    }

    /// Takes up a disk after a failure, and trusts it no more than after a restart.
    pub fn replace_disk(&mut self, now: Time, disk: Box<dyn Disk>) {
        self.begin(now);
        self.local.drop_disk();
        self.local.open_disk(disk);
        self.finish();
    }

    /// Whether the driver should hold new requests back for now. It must keep delivering messages.
    pub fn is_backlogged(&self) -> bool {
        self.coordinator.in_flight() >= self.local.settings.max_in_flight
    }

    /// The round trip to the farthest data center that has replied, when nothing is queued.
    pub fn longest_round_trip(&self) -> Duration {
        self.local.liveness.longest_distance()
    }

    /// What [`Disk::get`] would be asked for if this key were used now. A driver can read that on
    /// another thread first, so that the node does not wait for the disk.
    pub fn cold_entry(&self, key: &Key) -> Option<Vec<u8>> {
        self.local.store.cold_entry(key)
    }

    /// This node's own copy of a key, whether it is an owner or not, with no values. For looking at only.
    pub fn own_copy(&mut self, key: &Key) -> Option<Found> {
        let decoded = self.local.store.row(key).ok();
        self.finish();
        decoded.map(|decoded| Found {
            row: decoded.encode().into(),
            decoded,
            values: Vec::new(),
            next: None,
            degraded: false,
            changed_at: self.local.change_times.of(key),
        })
    }

    /// Tells a member to hand everything over and exit.
    pub fn leave(&mut self, now: Time, name: &str) -> Result<(), WrongMember> {
        self.move_member(now, name, Phase::Leaving)
    }

    /// Takes a member off the ring without waiting for it.
    pub fn remove(&mut self, now: Time, name: &str) -> Result<(), WrongMember> {
        self.move_member(now, name, Phase::Removed)
    }

    /// Compares trees with every other replica now, not at the usual interval.
    pub fn start_repair(&mut self) {
        self.background.start_repair();
    }

    pub fn set_pacing(&mut self, pacing: Pacing) {
        self.local.pacer.retune(pacing);
    }

    pub fn id(&self) -> NodeId {
        self.local.me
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

    pub fn is_reachable(&self, member: NodeId) -> bool {
        self.local.liveness.is_reachable(member, self.local.now)
    }

    /// Asks each member of this data center for a sign of life.
    pub fn call_roll(&mut self, now: Time) -> RollCall {
        self.begin(now);
        let call = RollCall::begin(&mut self.local);
        self.finish();
        call
    }

    /// Those who gave one, this node first. `None` while some may still be about to.
    pub fn present_at(&self, call: RollCall) -> Option<Vec<NodeId>> {
        call.present(&self.local)
    }

    /// Takes time in proportion to the number of partitions and members.
    pub fn status(&self) -> Status {
        status::of(&self.local, self.coordinator.in_flight(), self.background.syncing())
    }

    pub fn counters(&self) -> Counters {
        let (cache_hits, cache_misses) = self.local.store.cache_hits_and_misses();
        let rows_scanned = self.local.store.rows_scanned();
        Counters { cache_hits, cache_misses, rows_scanned, ..self.local.counters.clone() }
    }

    fn move_member(&mut self, now: Time, name: &str, phase: Phase) -> Result<(), WrongMember> {
        self.begin(now);
        let result = self.gossip.move_member(&mut self.local, name, phase);
        self.finish();
        result
    }

    fn route(&mut self, from: ReplyTo, body: Body) {
        let local = &mut self.local;
        if body.is_reply() {
            local.liveness.replied(from.node, local.now);
        }
        match body {
            Body::Gossip(message) => self.gossip.receive(local, from.node, message),
            Body::Request(message) => self.replica.receive(local, from, message),
            Body::Response(message) => self.coordinator.receive(local, from, message),
            Body::Background(message) => self.background.receive(local, from, message),
        }
    }

    /// Time that passed while the node was not running is no evidence against its peers, and is not
    /// held against the requests under way either.
    fn begin(&mut self, now: Time) {
        let epoch = self.pauses.epoch();
        self.local.now += self.pauses.observe(self.local.real_now, now);
        self.local.real_now = self.local.real_now.max(now);
        if self.pauses.epoch() != epoch {
            self.local.liveness.forgive(self.local.now);
        }
    }

    fn finish(&mut self) {
        loop {
            // Before anything else is handled: an issuer that kept its actors but lost sight of its
            // rows would issue their dots again.
            if let Some(error) = self.local.store.take_failure() {
                self.local.drop_disk();
                self.local.outputs.push_back(Output::DiskFailed(error));
            }
            let Some(body) = self.local.loopback.pop_front() else { break };
            self.route(ReplyTo { node: self.local.me, traffic: Traffic::Request }, body);
        }
        if self.coordinator.in_flight() > 0 {
            self.next_tick = self.next_tick.min(self.local.real_now + BUSY_TICK);
        } else if self.background.has_work_under_way() {
            self.next_tick = self.next_tick.min(self.local.real_now + WORKING_TICK);
        }
        self.pauses.expect_event_by(self.next_tick.max(self.local.real_now));
    }
}
