//! Pulls: how rows reach the nodes that missed them, at a cost in proportion to what was missed.
//!
//! ```text
//! source                      puller
//! Notice   ->                          at most once a second, and only if the puller may lack something
//!                         <-  Pull     its cursors in the source's log
//! News     ->                          the keys that have changed since, and their digests
//!                         <-  Want     those that still differ a moment later
//! Rows     ->
//!                         <-  Release  once all that is on its disk
//! ```
//!
//! One exchange covers all the partitions that the two share, and the puller sets its pace. It all travels on the channel, so
//! nothing is timed or sent again. When a session ends, so does everything that was under way or confirmed in it, except the
//! cursors. A partition with no cursor gets one from a [walk] of Merkle trees.
//!
//! Owners pull from each other, and from any node that has hints or has lost a partition. Such a node lets go of a row once every
//! keeper has released it.
//!
//! `source`, `keepers`, `answers` and `release` are one end, and `puller`, `round`, `goal` and `fetches` the other.

mod answers;
mod fetches;
mod forerunners;
mod goal;
mod items;
mod keepers;
mod lag;
mod line;
mod puller;
mod release;
mod round;
mod shipment;
mod source;
mod walk;
mod walk_items;
mod walks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_channel::Channel;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, Layout, NodeId, Partition};
use smallvec::SmallVec;

use self::fetches::Claims;
pub(crate) use self::fetches::Load;
pub(crate) use self::items::RepairItem;
use self::items::{List, Pull, Want};
pub(crate) use self::walk_items::{Answer, Finding, Query, Sought};
pub(crate) use self::walks::{Errand, Walked};
use self::{lag::Lags, line::Line, puller::Puller, source::Source, walks::Walks};
use crate::membership::View;
use crate::message::Id;
use crate::pacing::links::on_channel;
use crate::pacing::pacer::cost;
use crate::pacing::{Links, Pacer};
use crate::partition_set::PartitionSet;
use crate::readiness::PartitionStates;
use crate::steps::Steps;
use crate::store::{Commit, Digest, Hold, RowId, Store, StoreUnavailable};
use crate::timing::background::{CLIENTS_FIRST, PULL_INTERVAL, STALLED_AFTER};
use crate::{Counters, Map, Time};

/// A sound peer has far fewer requests waiting for this node's device.
const MAX_UNANSWERED: usize = walks::MAX_REQUESTS + 64;
/// No further walk is answered in a turn that has scanned so many rows, since clients wait meanwhile.
const MAX_SCANNED: u64 = 1024;

/// All that pulls may touch.
pub(crate) struct Turn<'a> {
    pub me: NodeId,
    /// The work clock.
    pub now: Time,
    /// The clock of the node's other timers, for the times that it is given.
    pub slow_now: Time,
    pub real_now: Time,
    /// The life of the disk.
    pub run: Id,
    pub w: usize,
    pub level: crate::Level,
    pub layout: &'a Layout,
    pub view: &'a View,
    pub is_late: &'a dyn Fn(NodeId) -> bool,
    pub is_down: &'a dyn Fn(NodeId) -> bool,
    /// Whether a peer is down, and not only slow.
    pub is_away: &'a dyn Fn(NodeId) -> bool,
    pub store: &'a mut Store,
    pub partitions: &'a mut PartitionStates,
    pub channel: &'a mut Channel,
    pub pacer: &'a mut Pacer,
    pub links: &'a mut Links,
    pub counters: &'a mut Counters,
    pub entropy: &'a mut fastrand::Rng,
}

impl Turn<'_> {
    fn key_of(&self, row: RowId) -> Key {
        self.layout.key_at(row.partition, row.hash)
    }

    /// Whether this node pulls the partition. An owner that has not synced with anyone yet is about to fetch the same rows.
    fn keeps(&self, partition: Partition) -> bool {
        let state = self.partitions.of(partition);
        state.is_open_to_rows() || !state.is_owner && self.stand_ins(partition).contains(&self.me)
    }

    fn is_keeper(&self, partition: Partition) -> bool {
        self.partitions.of(partition).is_owner || self.keeps(partition)
    }

    /// Those of a peer's list that exist.
    fn set_of(&self, steps: &Steps) -> PartitionSet {
        (steps.partitions().take_while(|it| self.partitions.has(*it))).collect()
    }

    fn stand_ins(&self, partition: Partition) -> SmallVec<[NodeId; 2]> {
        self.view.ring().stand_ins(partition, self.view.replicas())
    }

    /// Whether this node has left, or has been removed or replaced.
    fn is_gone(&self) -> bool {
        (self.view.members().get(self.me)).is_some_and(|me| me.phase.is_gone())
    }

    /// Runs a step that reads the store, under the rule of `store/cold.rs`.
    fn attempt<T>(
        &mut self,
        hold: &mut Hold,
        step: impl FnOnce(&mut Self) -> Result<T, StoreUnavailable>,
    ) -> Result<T, StoreUnavailable> {
        if hold.is_waiting() {
            return Err(StoreUnavailable);
        }
        self.store.begin_run();
        let outcome = step(self);
        self.store.end_run(hold, outcome.is_err(), self.slow_now);
        outcome
    }
}

#[derive(Default)]
pub(crate) struct Repair {
    /// The life of the disk and the member list that all the rest is about.
    basis: Option<(Id, Digest)>,
    source: Source,
    peers: BTreeMap<NodeId, Peer>,
    lags: Lags,
    claims: Claims,
    walks: Walks,
    /// For the rows of overgrown leaves.
    growth: Option<Hold>,
    is_busy: bool,
    /// Where this node's own log ended at the last beat.
    logged: Option<u64>,
}

/// All that ends with a session.
struct Peer {
    line: Line,
    puller: Puller,
    unanswered: Vec<(Id, Question, Hold)>,
    /// When it last spoke, owed nothing or was called.
    checked: Time,
    /// Both are by the real clock, since an overload slows the other.
    away_since: Option<Time>,
    rests_until: Time,
}

/// A pull that this node wants for a reason of its own, and not on a notice.
pub(crate) struct Order {
    pub id: Id,
    /// The life of the source's disk. A pull from another does not count.
    pub run: Id,
    /// Nor does one from a log that lacks this.
    pub commit: Option<Commit>,
    pub partitions: PartitionSet,
}

enum Question {
    Pull(Pull),
    List(List),
    Want(Want),
    Walk(Query),
}

impl Repair {
    /// `bytes` is the item's size. Merge the [loads](Self::loads) next, and then [advance](Self::advance).
    pub fn receive(&mut self, turn: &mut Turn, from: NodeId, mut item: RepairItem, bytes: usize) {
        self.follow(turn);
        self.is_busy = true;
        let has_ended = |peer: &Peer| peer.line.has_ended(turn.channel);
        let mut unanswered = Vec::new();
        if self.peers.get(&from).is_some_and(has_ended) {
            self.forget(turn, from);
        } else if matches!(item, RepairItem::Reset) {
            // Walks have their own track, so one that began after the reset may have overtaken it.
            let all = self
                .peers
                .remove(&from)
                .into_iter()
                .flat_map(|it| it.unanswered);
            unanswered.extend(all.filter(|(_, it, _)| matches!(it, Question::Walk(_))));
            self.forget(turn, from);
        }
        let peer = (self.peers.entry(from)).or_insert_with(|| Peer::new(from, turn.now));
        peer.unanswered.append(&mut unanswered);
        peer.checked = turn.now;
        if let RepairItem::Notice(..)
        | RepairItem::Pull(..)
        | RepairItem::List(..)
        | RepairItem::Want(..)
        | RepairItem::Walk(..) = item
        {
            if !turn.store.is_open()
                || peer.unanswered.len() >= MAX_UNANSWERED
                || !peer.line.complete(&mut item)
            {
                peer.line.reply(turn.channel, RepairItem::Reset);
                return self.forget(turn, from);
            }
        } else {
            turn.links.pay(turn.view.dc_of(from), on_channel(bytes));
        }
        let (line, hold) = (&mut peer.line, Hold::new(Urgency::Background));
        if matches!(item, RepairItem::Pull(..) | RepairItem::List(..))
            && let Some(id) = self.source.withdraw(turn.now, from)
        {
            line.reply(turn.channel, RepairItem::Withdrawn(id));
        }
        match item {
            RepairItem::Withdrawn(id) => peer.puller.withdraw(id),
            RepairItem::Notice(id, notice) => peer.puller.noticed(id, notice),
            RepairItem::Pull(id, pull) => peer.unanswered.push((id, Question::Pull(pull), hold)),
            RepairItem::List(id, list) => peer.unanswered.push((id, Question::List(list), hold)),
            RepairItem::News(id, news) => peer.puller.take_news(turn, line, id, news),
            RepairItem::Want(id, want) => peer.unanswered.push((id, Question::Want(want), hold)),
            RepairItem::Rows(id, rows) => {
                (peer.puller).take_rows(turn, line, &mut self.claims, id, rows)
            }
            RepairItem::Walk(id, query) => peer.unanswered.push((id, Question::Walk(query), hold)),
            RepairItem::Walked(id, answer) => self.walks.take_answer(turn, peer, id, answer),
            RepairItem::Release(id, release) => self.source.released(turn, from, id, &release),
            RepairItem::Reset => {}
        }
    }

    /// [Advance](Self::advance) next.
    pub fn order(&mut self, turn: &mut Turn, source: NodeId, order: Order) {
        self.follow(turn);
        let peer = (self.peers.entry(source)).or_insert_with(|| Peer::new(source, turn.now));
        peer.puller.order(order);
    }

    /// [Advance](Self::advance) next. There must be no other for that peer and partition.
    pub fn walk(&mut self, turn: &mut Turn, errand: Errand) {
        self.follow(turn);
        let Errand {
            peer, partition, ..
        } = errand;
        if turn.view.is_present(peer) && turn.partitions.of(partition).is_owner {
            (self.peers.entry(peer)).or_insert_with(|| Peer::new(peer, turn.now));
            return self.walks.add(errand);
        }
        self.walks.ended.push(Walked {
            peer,
            partition,
            is_finished: false,
        });
    }

    pub fn take_walked(&mut self) -> Vec<Walked> {
        std::mem::take(&mut self.walks.ended)
    }

    /// The peers that have long left a walk unanswered.
    pub fn stalled(&self) -> impl Iterator<Item = NodeId> {
        self.walks.stalled()
    }

    pub fn is_under_way(&self, source: NodeId, order: Id) -> bool {
        (self.peers.get(&source)).is_some_and(|it| it.puller.is_under_way(order))
    }

    /// Whether an order that ended in the last [`Self::advance`] brought all of a partition, but for the rows that are put off.
    pub fn has_pulled(&self, source: NodeId, order: Id, partition: Partition) -> bool {
        (self.fulfilled(source, order)).is_some_and(|it| it.pulled.contains(&partition))
    }

    fn fulfilled(&self, source: NodeId, order: Id) -> Option<&puller::Fulfilled> {
        (self.peers.get(&source)?.puller.fulfilled.as_ref()).filter(|it| it.order == order)
    }

    /// The peers that have something left to pull from this node, or it from them.
    pub fn unfinished(&self, store: &Store) -> impl Iterator<Item = NodeId> {
        let has_more = |(id, peer): &(&NodeId, &Peer)| {
            !peer.puller.is_idle() || store.put_off(**id).next().is_some()
        };
        (self.peers.iter().filter(has_more).map(|(id, _)| *id)).chain(self.source.unfinished())
    }

    /// The rows that have come, by source. No cursor passes one until it has been taken out.
    pub fn loads(&mut self) -> impl Iterator<Item = (NodeId, &mut Load)> {
        let all =
            (self.peers.iter_mut()).flat_map(|(id, it)| it.puller.loads().map(|it| (*id, it)));
        all.chain(self.walks.loads())
            .filter(|(_, load)| !load.rows.is_empty())
    }

    /// Does whatever can be done now. Call it at each beat, and while it [is busy](Self::is_busy) at each tick and read.
    pub fn advance(&mut self, turn: &mut Turn, is_beat: bool) {
        self.follow(turn);
        self.is_busy = false;
        if !turn.store.is_open() {
            return;
        }
        let ended = (self.peers.iter()).filter(|(_, it)| it.line.has_ended(turn.channel));
        for peer in Vec::from_iter(ended.map(|(id, _)| *id)) {
            self.forget(turn, peer);
        }
        self.source.follow_disk(turn);
        if is_beat {
            self.source.beat(turn);
            self.follow_writes(turn);
            self.lags.beat(turn, &self.peers);
        }
        for id in self.source.due(turn) {
            let peer = (self.peers.entry(id)).or_insert_with(|| Peer::new(id, turn.now));
            self.source.notify(turn, &mut peer.line);
            self.is_busy |= !self.source.awaits(id);
        }
        self.grow_trees(turn);
        let most_scanned = turn.store.rows_scanned() + MAX_SCANNED;
        // A long pull would take all the credit, while confirmations and backers wait for the short ones.
        let mut peers = SmallVec::<[_; 16]>::from_iter(&mut self.peers);
        peers.sort_by_key(|(_, it)| it.puller.is_far_behind());
        for (&id, peer) in peers {
            peer.answer(turn, most_scanned);
            if !peer.lets_clients_go_first(turn) {
                peer.puller.advance(turn, &mut peer.line, &mut self.claims);
            }
            let is_working =
                !peer.puller.is_idle() || !peer.unanswered.is_empty() || self.walks.awaits(id);
            if !is_working && !self.source.awaits(id) || (turn.is_away)(id) {
                peer.checked = turn.now;
                continue;
            }
            self.is_busy |= is_working;
            // A peer can take a request and then lose the session, which only a probe would show.
            if turn.now - peer.checked >= 2 * PULL_INTERVAL && !(turn.is_late)(id) {
                peer.checked = turn.now;
                turn.channel.call(id);
            }
        }
        self.walks.advance(turn, &mut self.peers);
        self.follow_forerunners(turn);
        self.source.release(turn);
        self.is_busy |= self.source.is_releasing() || !self.walks.is_idle();
    }

    /// The peers from which it has something to pull just now.
    pub fn sources(&self) -> impl Iterator<Item = NodeId> {
        let pulling = self.peers.iter().filter(|(_, it)| !it.puller.is_idle());
        pulling.map(|(id, _)| *id)
    }

    /// Moves the pulls by these keepers, and from these sources, on by time that the node's clock has lost.
    pub fn hasten(
        &mut self,
        turn: &mut Turn,
        lost: Duration,
        keepers: &BTreeSet<NodeId>,
        sources: &[NodeId],
    ) {
        self.follow(turn);
        if !keepers.is_empty() {
            self.source.follow_disk(turn);
            self.source.hasten(turn, lost, keepers);
        }
        if !sources.is_empty() {
            self.follow_writes(turn);
            turn.pacer.make_up_for(lost);
        }
        for (_, peer) in (self.peers.iter_mut()).filter(|(id, _)| sources.contains(id)) {
            peer.puller.hasten(lost);
        }
    }

    /// Each other owner's log grows about as this node's does.
    fn follow_writes(&mut self, turn: &mut Turn) {
        let head = turn.store.head().map(|it| it.place);
        if let Some((before, head)) = std::mem::replace(&mut self.logged, head).zip(head) {
            let others = turn.view.replicas().saturating_sub(1) as u64;
            turn.pacer.earn(head.saturating_sub(before) * others);
        }
    }

    /// Before any other use of the credit, since rows that have just come are still in memory.
    fn grow_trees(&mut self, turn: &mut Turn) {
        if turn.store.overgrown_leaves() == 0 || !turn.store.has_room() {
            self.growth = None;
            return;
        }
        self.is_busy = true;
        if turn.pacer.has_credit() {
            let (hold, mut read) = (self.growth.get_or_insert(Hold::new(Urgency::Background)), 0);
            _ = turn.attempt(hold, |turn| turn.store.grow_trees(&mut read));
            turn.pacer.spend(cost::SCANNED * read as i64);
        }
    }

    /// A time such that most owners of each stray have on disk every row that was here before it. Call it straight after a beat.
    pub fn handed_over_before(&self, partitions: &PartitionStates) -> Option<Time> {
        self.source.handed_over_before(partitions)
    }

    /// Whether `node` has confirmed that its disk has what this one had of the partition in that batch.
    pub fn is_kept_by(
        &self,
        states: &PartitionStates,
        node: NodeId,
        partition: Partition,
        batch: u64,
    ) -> bool {
        let kept = self
            .source
            .keepers(partition)
            .and_then(|it| it.kept_at(node));
        states.everywhere.extend(partition, kept) >= Some(batch)
    }

    /// The life of `node`'s disk, if it has confirmed that for each of these partitions and batches in that life.
    pub fn run_that_has(
        &self,
        states: &PartitionStates,
        node: NodeId,
        batches: &Map<Partition, u64>,
    ) -> Option<Id> {
        let has = |(&partition, &batch): (&Partition, &u64)| {
            self.is_kept_by(states, node, partition, batch)
        };
        self.source.run_of(node).filter(|_| batches.iter().all(has))
    }

    /// The keepers that may lack a row of a stray which was here at some time, once for each stray.
    pub fn lacking(&self, view: &View, partitions: &PartitionStates, time: Time) -> Vec<NodeId> {
        let is_current = self
            .basis
            .is_some_and(|(_, members)| members == view.digest());
        let mut nodes = Vec::new();
        for stray in partitions.strays().iter() {
            match self
                .source
                .lacking(partitions, stray, time)
                .filter(|_| is_current)
            {
                Some(lacking) => nodes.extend(lacking),
                None => nodes.extend(view.ring().owners(stray).iter()),
            }
        }
        nodes
    }

    /// The peers that have yet to pull what changed here while they were down.
    pub fn returning(&self) -> impl Iterator<Item = NodeId> {
        self.source.returning()
    }

    /// Those that have been away, and have not pulled all their partitions since.
    pub fn lagging(&self) -> impl Iterator<Item = NodeId> {
        self.source.lagging()
    }

    /// How many pulls have rows to fetch.
    pub fn pulling(&self) -> usize {
        self.peers
            .values()
            .filter(|it| it.puller.is_behind())
            .count()
    }

    /// At most how old the changes are that it is fetching from sources in reach.
    pub fn behind(&self, now: Time, is_reachable: impl Fn(NodeId) -> bool) -> Duration {
        let lacks_rows =
            |(id, peer): &(&NodeId, &Peer)| peer.puller.has_found_rows() && is_reachable(**id);
        let sources = self.peers.iter().filter(lacks_rows);
        (sources.map(|(id, _)| self.lags.behind(*id, now)).max()).unwrap_or_default()
    }

    pub fn time_left(&self, is_reachable: impl Fn(NodeId) -> bool) -> Option<Duration> {
        self.lags.time_left(is_reachable)
    }

    /// Whether it has stopped only to give clients a turn.
    pub fn is_in_a_hurry(&self) -> bool {
        self.is_busy && self.walks.has_slice_ready()
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// The sorted partitions that must be synced by tree before they can be pulled from each source.
    pub fn take_without_cursor(&mut self) -> impl Iterator<Item = (NodeId, Vec<Partition>)> {
        let all = self.peers.iter_mut();
        all.filter(|(_, peer)| !peer.puller.without_cursor.is_empty())
            .map(|(id, peer)| {
                peer.puller.without_cursor.sort_unstable();
                (*id, std::mem::take(&mut peer.puller.without_cursor))
            })
    }

    /// Whether a row that this node is to keep has been put off, by a source that is in reach.
    pub fn lacks_rows(
        &self,
        store: &Store,
        partitions: &PartitionStates,
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> bool {
        let sources = self.peers.keys().filter(|it| is_reachable(**it));
        (sources.flat_map(|it| store.put_off(*it))).any(|it| partitions.of(it.partition).is_owner)
    }

    fn follow(&mut self, turn: &mut Turn) {
        let basis = (turn.run, turn.view.digest());
        match self.basis.replace(basis) {
            Some(before) if before == basis => return,
            Some((run, _)) if run == turn.run => {
                for peer in self.peers.values_mut() {
                    peer.puller.follow_ring(turn, &mut peer.line);
                }
                // It would only fetch rows that this node must then hand back.
                self.walks.abandon(|peer, partition| {
                    !turn.view.is_present(peer) || !turn.partitions.of(partition).is_owner
                });
            }
            _ => {
                self.walks = Walks::default();
                for (id, mut peer) in std::mem::take(&mut self.peers) {
                    if turn.channel.session(id).is_some() {
                        peer.line.reply(turn.channel, RepairItem::Reset);
                    }
                }
            }
        }
        self.claims = Claims::default();
        (self.peers).retain(|id, peer| {
            turn.view.is_present(*id) || !peer.puller.is_idle() || !peer.unanswered.is_empty()
        });
        turn.store.retain_cursors(|peer| turn.view.is_present(peer));
        self.source = Source::new(turn);
    }

    fn forget(&mut self, turn: &mut Turn, peer: NodeId) {
        self.peers.remove(&peer);
        self.walks.abandon(|source, _| source == peer);
        self.claims.retain(|_, (asked, _)| *asked != peer);
        self.source.forget(turn, peer);
    }
}

impl Peer {
    fn new(id: NodeId, now: Time) -> Self {
        Self {
            line: Line::new(id),
            puller: Puller::default(),
            unanswered: Vec::new(),
            checked: now,
            away_since: None,
            rests_until: Time::default(),
        }
    }

    /// As a long cut heals, links replay their losses and reads mend all the busy rows. A node with many clients begins to pull
    /// once that is over.
    fn lets_clients_go_first(&mut self, turn: &Turn) -> bool {
        let now = turn.real_now;
        if (turn.is_away)(self.line.peer) {
            self.away_since.get_or_insert(now);
        } else if let Some(since) = self.away_since.take() {
            self.rests_until = now + CLIENTS_FIRST * u32::from(now - since >= STALLED_AFTER);
        }
        now < self.rests_until && turn.pacer.is_busy()
    }

    fn answer(&mut self, turn: &mut Turn, most_scanned: u64) {
        self.unanswered.retain_mut(|(id, question, hold)| {
            let must_wait = match question {
                Question::Walk(_) => {
                    turn.store.rows_scanned() >= most_scanned || !turn.pacer.has_time_to_walk()
                }
                _ => !turn.pacer.has_time(),
            };
            if must_wait {
                return true;
            }
            let answer = turn.attempt(hold, |turn| match question {
                Question::Pull(pull) => answers::news(turn, self.line.peer, pull)
                    .map(|news| RepairItem::News(*id, news)),
                Question::List(list) => {
                    answers::list(turn, list).map(|news| RepairItem::News(*id, news))
                }
                Question::Walk(query) => {
                    walk_items::answer(turn, query).map(|it| RepairItem::Walked(*id, it))
                }
                Question::Want(want) => {
                    answers::rows(turn, want).map(|rows| RepairItem::Rows(*id, rows))
                }
            });
            answer.map(|it| self.line.reply(turn.channel, it)).is_err()
        });
    }
}
