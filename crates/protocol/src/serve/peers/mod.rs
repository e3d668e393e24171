//! All that the data path knows of other nodes: one record for each, and no more for any request.
//!
//! The channel says whether a peer answers. This adds whether it does its work, and what its last [`State`] said. A node
//! is its own peer too, and what it sends to itself stays in memory.

mod arrears;
mod blocked;
mod debts;
pub(super) mod failed_holders;
pub(super) mod following;
mod holders;
mod parting;
mod probes;
mod quorums;
mod roll;
mod warming;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cartwheel_channel::{Channel, Event, HANDFUL, SILENT, SMALL_ITEM_BYTES, Track, Verdict};
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use self::blocked::Backlog;
use self::blocked::Blocked;
use self::debts::Debts;
pub(crate) use self::debts::{Duty, Standing};
use self::failed_holders::{Companies, Company};
use self::following::{Following, Follows};
pub(crate) use self::holders::Holder;
use self::holders::KnownHolders;
use self::probes::NextSweep;
use self::quorums::KnownQuorums;
pub(crate) use self::quorums::Quorums;
use super::{Concern, CopyNews, Item, Reply, Request, State, Tag, ToReplica, Word};
use crate::message::Id;
use crate::partition_map::PartitionMap;
use crate::partition_set::PartitionSet;
use crate::timing::health::LONGEST_PRESUMED_ROUND_TRIP;
use crate::timing::serve::{
    ALARM_AFTER, CATCHING_UP_MEMORY, GIVE_UP, GIVE_UP_IF_BEHIND, GIVE_UP_IF_HEARD, HUNG_PATIENCE,
    LATE_ANSWER, LATE_WORK, LONG_ROUND_TRIP, LONGEST_FOUNDING, PROBE_PAUSE, REJOIN,
    SLOWNESS_MEMORY, VOTE_TRIAL,
};
use crate::timing::write::MICROS_PER_BYTE;
use crate::{Map, Time, item, pieces};

/// No time is promised for a value of over 64 KiB. This has room for the rest of its delta.
pub(super) const ORDINARY_BYTES: usize = 68 << 10;
/// What a request has beside its rows, at most.
const REQUEST_OVERHEAD: usize = 100;
/// Round trips that differ by less are mostly taken for equal, so that jitter does not change who is nearest.
const DISTANCE_STEP_MICROS: u128 = 4000;

pub(crate) struct Peers {
    pub channel: Channel,
    pub holders: KnownHolders,
    companies: Companies,
    quorums: KnownQuorums,
    pub keepers: super::Keepers,
    pub arrears: arrears::Arrears,
    pub pushed: super::Pushed,
    pub patches: super::read::patching::Patches,
    /// What each owner has said in the last round of a move that waits for a lull.
    pub restless: Map<NodeId, PartitionSet>,
    /// The caretakers that last made up a read's quorum, with the digest of the owners then.
    pub caretakers: PartitionMap<(u32, SmallVec<[NodeId; 2]>)>,
    following: Following,
    me: NodeId,
    /// How many there were at the end of the last turn.
    members: usize,
    now: Time,
    has_slow_disk: bool,
    /// With any peer. It may all have passed in this node's own queue, where the others' answers then wait too.
    last_round_trip: Duration,
    records: Map<NodeId, Box<Peer>>,
    /// Those that owe a timed reply, are not prompt at some duty, are waited for to give credit, or have just replied.
    debtors: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    /// Those whose last answer was slow, and when they were last timed again.
    laggards: BTreeSet<NodeId>,
    retimed: Time,
    /// The members that have yet to answer the roll, and are not silent.
    unheard: BTreeSet<NodeId>,
    /// Those that have [spoken before their records came](Self::note_unlisted).
    unlisted: BTreeSet<NodeId>,
    /// Those that have left, and [still have a session](parting).
    parting: BTreeSet<NodeId>,
    roll: Tag,
    /// A new node has been hearing of further members since the first of these, and expects more until the second.
    list_grows_since: Time,
    list_grows_until: Time,
    has_overlooked_a_voter: bool,
    /// How many members have said that they have never voted, and until when that shows a [founding](Self::is_founding).
    novices: (usize, Time),
    /// Counts the lives of all peers. Those with no record are in the first of these.
    lives: (Life, Life),
    loopback: VecDeque<Item>,
    /// The peers that have acknowledged something while work waits for their credit.
    unblocked: Vec<NodeId>,
    acknowledgers: Vec<NodeId>,
    has_changed: bool,
    /// How many members were found prompt at storing and how many were sought, if nothing has changed since.
    prompt_members: Option<(usize, usize)>,
    /// By audience: why it is to be probed, and when it may next be.
    concern: [Option<Concern>; 2],
    next_sweep: [NextSweep; 2],
    /// When every member may next be made to sync.
    next_search: Time,
    /// When it may next be judged whether most members are [calm](Self::are_most_calm), and until when they count as such.
    calm: (Time, Time),
    /// By the owner whose neighbours they are, with the end of their term.
    outposts: Map<NodeId, (Vec<NodeId>, Time)>,
    rejoins_until: Time,
    next_recall: Time,
    last_return: Time,
    /// When any peer last ceased to be silent, until the sweep has taken note.
    pub last_silence_ended: Option<Time>,
    /// The last of the silent that was called.
    recalled: NodeId,
    warming: warming::Warming,
}

/// A time in which a peer remembers what it has been asked: one session, with one life of its disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Life(u64);

/// A request that waits for credit. The oldest goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    pub since: Time,
    pub id: Id,
    /// This node is its home, and not its entry.
    pub is_at_home: bool,
    /// How many clients' requests it stands for.
    pub count: u16,
}

#[derive(Default)]
struct Peer {
    life: Life,
    /// As its last state had it.
    run: Option<Id>,
    version: super::Version,
    /// When that came, or it was last called for a later one.
    stated: Time,
    lacks_disk: bool,
    is_full: bool,
    /// The life in which it was last called by the roll, until it answers.
    called: Option<Life>,
    /// How often it has been. Only the answer to the last call counts.
    calls: u16,
    last_called: Time,
    follows: Follows,
    /// The scope of this node that it has said it does not read.
    excused_from: Option<Id>,
    /// It has been listed only lately, and has neither answered nor been found silent.
    is_stranger: bool,
    link: Standing,
    /// Its last round trip was [long](LONG_ROUND_TRIP).
    is_far: bool,
    late_since: Time,
    silent_since: Time,
    silence_ended: Option<Time>,
    known_since: Time,
    /// When it was last heard after a long time. It may be back behind a slow link.
    returned: Time,
    /// When it last became prompt again, or began another life.
    recovered: Option<Time>,
    /// When a packet last came from it, and when one last answered this node's.
    heard: Time,
    answered: Time,
    /// When the packet that it last answered was sent.
    reached: Time,
    /// The same of its last answer that later ones had long overtaken, and when that came. Its state may be behind such answers.
    straggler: Option<[Time; 2]>,
    debts: Debts,
    blocked: Blocked,
    /// Whether any request waits to see that it answers.
    is_probed: bool,
    next_probe: Time,
    next_hail: Time,
    /// By audience.
    next_alarm: [NextSweep; 2],
    /// While it is far: when it was last probed or alarmed for a request, and when it was last only timed.
    troubled: Time,
    retimed: Time,
    /// When it may next be made to sync.
    next_trial: Time,
    /// It has lately answered a read without a vote.
    catching_up_until: Time,
    next_vote_trial: Time,
    /// Until then it may have a command that has asked this node for its turn, and is not yet answered.
    has_turns_until: Time,
    /// As last judged.
    was_working: bool,
}

impl Peer {
    /// Whether it is heard from, however late, and leaves no read unanswered for long.
    fn is_working(&self, now: Time) -> bool {
        !(self.link == Standing::Silent || self.is_far || self.lacks_disk)
            && now - self.answered < PROBE_PAUSE
            && !self.debts.is_overdue_with_a_read(now)
    }
}

/// How peers stand.
impl Peers {
    pub fn new(me: NodeId, now: Time) -> Self {
        Self {
            channel: Channel::default(),
            holders: KnownHolders::default(),
            companies: Companies::default(),
            quorums: KnownQuorums::default(),
            keepers: Default::default(),
            arrears: Default::default(),
            pushed: Default::default(),
            patches: Default::default(),
            restless: Map::default(),
            caretakers: PartitionMap::default(),
            following: Following::default(),
            me,
            members: 0,
            now,
            has_slow_disk: false,
            last_round_trip: Duration::ZERO,
            records: Map::default(),
            debtors: BTreeSet::new(),
            silent: BTreeSet::new(),
            laggards: BTreeSet::new(),
            retimed: now,
            unheard: BTreeSet::new(),
            unlisted: BTreeSet::new(),
            parting: BTreeSet::new(),
            roll: Tag {
                id: Id(0),
                round: 0,
            },
            list_grows_since: now,
            list_grows_until: now,
            has_overlooked_a_voter: false,
            novices: (0, now + LONGEST_FOUNDING),
            lives: Default::default(),
            loopback: VecDeque::new(),
            unblocked: Vec::new(),
            acknowledgers: Vec::new(),
            has_changed: false,
            prompt_members: None,
            concern: [None; 2],
            next_sweep: Default::default(),
            next_search: now,
            calm: (now, now),
            outposts: Map::default(),
            rejoins_until: now,
            recalled: me,
            next_recall: now,
            last_return: now,
            last_silence_ended: None,
            warming: Default::default(),
        }
    }

    /// Whether it answers, whatever it does with its work.
    pub fn link(&self, node: NodeId) -> Standing {
        self.records
            .get(&node)
            .map_or(Standing::Prompt, |peer| peer.link)
    }

    /// Whether it has not answered promptly for so long, or is far.
    pub fn has_been_late_for(&self, node: NodeId, time: Duration) -> bool {
        (self.records.get(&node)).is_some_and(|it| {
            it.is_far || (it.link != Standing::Prompt && self.now - it.late_since >= time)
        })
    }

    /// A node with no disk is as good as silent.
    pub fn standing(&self, node: NodeId, duty: Duty) -> Standing {
        let cannot_read = node == self.me && self.has_slow_disk && duty != Duty::Untimed;
        let at_best = if cannot_read {
            Standing::Late
        } else {
            Standing::Prompt
        };
        match self.records.get(&node) {
            Some(peer) if peer.lacks_disk || peer.is_full && duty != Duty::Reading => {
                Standing::Silent
            }
            Some(peer) => {
                let at_best = if peer.is_far { Standing::Late } else { at_best };
                at_best.max(peer.link).max(peer.debts.standing(duty))
            }
            None => at_best,
        }
    }

    /// Whether it is silent, or has no disk. One that is only full still votes, and answers syncs.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.standing(node, Duty::Reading) == Standing::Silent
    }

    /// Whether it is silent only by round trips that are out of date. Its last answer took so long that the next may be on its way.
    /// A link that is full gives too few answers for the channel to believe that.
    pub fn may_be_only_far(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| {
            let took = (it.answered - it.reached).min(LONGEST_PRESUMED_ROUND_TRIP);
            it.is_far && !it.lacks_disk && self.now - it.answered < SILENT + 2 * took
        })
    }

    /// A search of a large cluster leaves most members untried, so there a node must have shown it.
    pub fn stores_promptly(&self, node: NodeId) -> bool {
        (!self.is_large() || self.has_stored_since(node, self.now.saturating_sub(SLOWNESS_MEMORY)))
            && self.standing(node, Duty::Storing) == Standing::Prompt
    }

    /// Whether so many of the members are prompt at storing. Only then is a write to so many promised any time.
    pub fn has_prompt(&mut self, count: usize, members: &[NodeId]) -> bool {
        let is_prompt = |it: &&NodeId| self.stores_promptly(**it);
        let known = (self.prompt_members).filter(|(_, sought)| *sought >= count);
        let seek = || (members.iter().filter(is_prompt).take(count).count(), count);
        let prompt = known.unwrap_or_else(seek);
        self.prompt_members.insert(prompt).0 >= count
    }

    pub fn has_been_steady(&self, node: NodeId, time: Duration) -> bool {
        let recovered = self.records.get(&node).and_then(|peer| peer.recovered);
        recovered.is_none_or(|at| self.now - at >= time)
    }

    /// Whether it was in reach when a write of this age raised its alarm. If not, it began to wait for the silent too late.
    /// In a large cluster the next nodes have had no alarm, so none would do better than one that was only late.
    pub fn was_alarmed(&self, node: NodeId, age: Duration) -> bool {
        let since_alarm = age.saturating_sub(2 * ALARM_AFTER);
        (self.is_large() || self.has_been_steady(node, since_alarm))
            && (self.records.get(&node)).is_some_and(|it| self.now - it.known_since >= since_alarm)
    }

    pub fn has_stored_since(&self, node: NodeId, since: Time) -> bool {
        self.records
            .get(&node)
            .is_some_and(|peer| peer.debts.has_stored_since(since))
    }

    /// Whether a request of this size would wait in a stream that is making no progress.
    pub fn is_clogged(&self, node: NodeId, bytes: usize) -> bool {
        let track = track_for(bytes + REQUEST_OVERHEAD);
        let patience = match track {
            Track::Quick => return false,
            Track::Medium => LONG_ROUND_TRIP,
            _ => HUNG_PATIENCE + Duration::from_micros((bytes * MICROS_PER_BYTE) as u64),
        };
        (self.channel.stalled_since(node, track)).is_some_and(|since| self.now - since >= patience)
    }

    /// Whether a read can count on it, and need ask no other in its place. Those that are late only by a queue are all late together,
    /// and asking more of them would lengthen it.
    pub fn will_answer(&self, node: NodeId) -> bool {
        let is_only_busy =
            |it: &Peer| it.debts.is_only_busy && it.link == Standing::Prompt && !it.is_far;
        match self.standing(node, Duty::Reading) {
            Standing::Late => {
                node != self.me && self.records.get(&node).is_some_and(|it| is_only_busy(it))
            }
            standing => standing == Standing::Prompt,
        }
    }

    /// Whether a read need not ask the holders that it backs. After a heal they are as far behind as it is, and more.
    pub fn will_back(&self, node: NodeId) -> bool {
        let is_working = |it: &Peer| node != self.me && it.is_working(self.now);
        self.will_answer(node) || self.records.get(&node).is_some_and(|it| is_working(it))
    }

    /// A peer with a long queue would otherwise look prompt whenever it had been left alone for a moment.
    pub fn answers_promptly(&self, node: NodeId) -> bool {
        let was_slow = |it: &Peer| {
            let took = it.debts.answers_in(self.now);
            took >= LATE_ANSWER && took >= self.round_trip(node) + LATE_ANSWER
        };
        self.standing(node, Duty::Reading) == Standing::Prompt
            && !self.records.get(&node).is_some_and(|it| was_slow(it))
    }

    pub fn owes(&self, node: NodeId, duty: Duty) -> bool {
        self.records
            .get(&node)
            .is_some_and(|peer| peer.debts.owes(duty))
    }

    pub fn life(&self, node: NodeId) -> Life {
        self.records
            .get(&node)
            .map_or(self.lives.0, |peer| peer.life)
    }

    pub fn run(&self, node: NodeId) -> Option<Id> {
        self.records.get(&node)?.run
    }

    /// A peer that has been asked nothing is prompt, but has shown nothing.
    pub fn has_answered_since(&self, node: NodeId, since: Time) -> bool {
        node == self.me
            || self
                .records
                .get(&node)
                .is_some_and(|peer| peer.answered >= since)
    }

    /// Whether it has shown that it would do better than another node, which has been awaited `since` then. Going to it leaves
    /// dots unused. One that has only just recovered has not: the other may have had the same trouble, and be about to answer.
    pub fn outdoes(&self, node: NodeId, since: Time) -> bool {
        self.has_answered_since(node, since + LATE_ANSWER)
            && self.now - since >= 3 * self.round_trip(node)
            && !self.is_recovering(node)
    }

    /// Whether its last answer waited in no queue. Nodes of a large cluster are asked too seldom for an overload to make them late.
    pub fn is_unqueued(&self, node: NodeId) -> bool {
        let waited =
            |peer: &Peer| peer.answered - peer.reached > self.round_trip(node) + LATE_ANSWER;
        !self.is_large()
            || !(self.channel.is_congested(self.now)
                || self.records.get(&node).is_some_and(|it| waited(it)))
    }

    /// Whether it may be beyond a cut, or one of whose links only some have come back.
    pub fn may_be_beyond_a_cut(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|peer| {
            peer.link != Standing::Prompt
                || peer.silence_ended.is_some_and(|at| self.now - at < REJOIN)
        })
    }

    /// When it last ceased to be silent, unless it is so again.
    pub fn silence_ended(&self, node: NodeId) -> Option<Time> {
        let peer = self.records.get(&node)?;
        peer.silence_ended.filter(|_| peer.link != Standing::Silent)
    }

    /// Whether it has only just begun to answer again, or to do so promptly.
    pub fn is_recovering(&self, node: NodeId) -> bool {
        !self.has_been_steady(node, LATE_WORK)
    }

    /// Whether so many of the members answer promptly, and have for a while. Then a delay is not an overload, or the end of one.
    pub fn has_steady(&self, count: usize, members: &[NodeId], since: Time) -> bool {
        let is_steady = |node: &&NodeId| {
            self.link(**node) == Standing::Prompt
                && !self.is_recovering(**node)
                // Most of a large cluster has not been asked.
                && (!self.is_large() || (self.has_answered_since(**node, since) && self.is_unqueued(**node)))
                && (self.standing(**node, Duty::Untimed) != Standing::Late
                    || self.now - since >= GIVE_UP)
        };
        members.iter().filter(is_steady).take(count).count() == count
    }

    /// Whether a node with a disk may be only slow. No request is refused for want of one that may.
    pub fn may_yet_serve(&self, node: NodeId) -> bool {
        self.records.get(&node).is_none_or(|peer| {
            let patience = if peer.heard > peer.silent_since {
                GIVE_UP_IF_HEARD
            } else {
                GIVE_UP
            };
            let own_delay = self
                .last_round_trip
                .saturating_sub(self.round_trip(node).max(LATE_WORK));
            match peer.link {
                Standing::Silent => {
                    self.now - peer.silent_since.max(peer.returned) < patience + 2 * own_delay
                }
                _ => !peer.lacks_disk,
            }
        })
    }

    /// As its last state had it.
    pub fn lacks_disk(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.lacks_disk)
    }

    /// As [`Self::may_yet_serve`], for a write that began `since` then. Word that a node has no disk may be older than that.
    pub fn may_yet_store(&self, node: NodeId, since: Time) -> bool {
        // A fresh answer may have overtaken its state. That backlog is taken to last while its round trips are long.
        let is_behind = |peer: &Peer| {
            peer.straggler.is_some_and(|[sent, came]| {
                sent < since
                    && since <= came
                    && (self.now - came < GIVE_UP || peer.is_far)
                    && self.now - since < GIVE_UP_IF_BEHIND
            })
        };
        let is_old_news = |peer: &Peer| {
            peer.link != Standing::Silent && (peer.reached < since || is_behind(peer))
        };
        self.may_yet_serve(node) && !self.is_full(node)
            || (node != self.me && self.records.get(&node).is_some_and(|it| is_old_news(it)))
    }

    /// Whether it is in reach, and has said that its disk is full.
    pub fn is_full(&self, node: NodeId) -> bool {
        (self.records.get(&node)).is_some_and(|it| it.is_full && it.link != Standing::Silent)
    }

    pub fn found_catching_up(&mut self, node: NodeId) {
        self.record(node).catching_up_until = self.now + CATCHING_UP_MEMORY;
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.records
            .get(&node)
            .is_some_and(|peer| self.now < peer.catching_up_until)
    }

    /// Whether a read that can do without an owner should ask it all the same, to see if it is still catching up.
    pub fn take_vote_trial(&mut self, node: NodeId) -> bool {
        let now = self.now;
        let is_due = |it: &&mut Box<Peer>| {
            (it.next_vote_trial..it.catching_up_until).contains(&now) && it.link == Standing::Prompt
        };
        let peer = self.records.get_mut(&node).filter(is_due);
        peer.map(|it| it.next_vote_trial = now + VOTE_TRIAL)
            .is_some()
    }

    /// For sorting, nearest first.
    pub fn distance(&self, node: NodeId) -> u128 {
        let round_trip = self.channel.round_trip(node);
        round_trip.map_or(u128::MAX, |it| it.as_micros() / DISTANCE_STEP_MICROS)
    }

    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.channel.round_trip(node).unwrap_or_default()
    }

    fn record(&mut self, node: NodeId) -> &mut Peer {
        let (life, known_since) = (self.lives.0, self.now);
        self.records.entry(node).or_insert_with(|| {
            Box::new(Peer {
                life,
                known_since,
                ..Peer::default()
            })
        })
    }
}

/// Sending.
impl Peers {
    /// Sends a request with about so many bytes of rows, if the peer has credit. If not, `waiter` is
    /// [given back](Self::next_unblocked) once it has.
    pub fn request(
        &mut self,
        to: NodeId,
        tag: Tag,
        waiter: Waiter,
        bytes: usize,
        request: impl FnOnce() -> Request,
    ) -> bool {
        let track = track_for(bytes + REQUEST_OVERHEAD);
        let has_credit = to == self.me || self.channel.credit(to, track) > 0;
        if !has_credit {
            self.record(to).blocked.insert(track, waiter);
            self.debtors.insert(to);
            return false;
        }
        let request = request();
        let duty = match (&request, track) {
            // An edit may wait for its turn.
            (Request::Number(ask) | Request::NumberInTurn(ask), Track::Quick)
                if ask.claim.is_none() =>
            {
                Duty::Numbering
            }
            (
                Request::Replica(ToReplica::Ship(_) | ToReplica::Store(_) | ToReplica::Sync),
                Track::Quick,
            ) => Duty::Storing,
            (Request::Replica(_), Track::Quick) => Duty::Reading,
            _ => Duty::Untimed,
        };
        self.owe(to, duty, tag);
        if to == self.me {
            self.loopback.push_back(Item::Request(tag, request));
            return true;
        }
        // Any other may have to stay behind an earlier item of its track.
        let may_go_ahead = matches!(request, Request::Replica(_));
        let bytes = encode(Item::Request(tag, request));
        // It may be smaller than it was taken for.
        if may_go_ahead
            && (bytes.len() <= SMALL_ITEM_BYTES || self.takes_pieces(to, bytes.len()))
            && self.channel.credit(to, Track::Quick) > 2 * bytes.len()
        {
            for piece in pieces::split(bytes, pieces::MOST_IN_FLOW) {
                self.channel.request(to, Track::Quick, &piece);
            }
        } else {
            self.channel.request(to, track, &bytes);
        }
        true
    }

    /// Whether an item that is too large for a datagram is to go as several, and not by stream.
    fn takes_pieces(&self, to: NodeId, bytes: usize) -> bool {
        (SMALL_ITEM_BYTES + 1..=pieces::MOST_IN_FLOW).contains(&bytes)
            && self.channel.has_quick_room(to)
    }

    /// Sends a request whatever the credit. There must be only one for each that did need credit.
    pub fn follow_up(&mut self, to: NodeId, tag: Tag, request: Request) {
        self.owe(to, Duty::Untimed, tag);
        self.send(to, Item::Request(tag, request));
    }

    /// Sends an item behind a request with so many bytes, which it must not overtake.
    pub fn send_behind(&mut self, to: NodeId, bytes: usize, item: Item) {
        match to == self.me {
            true => self.loopback.push_back(item),
            false => {
                _ = (self.channel).send(to, track_for(bytes + REQUEST_OVERHEAD), &encode(item))
            }
        }
    }

    pub fn is_small(bytes: usize) -> bool {
        track_for(bytes + REQUEST_OVERHEAD) == Track::Quick
    }

    /// For a peer whose request may end with this life of the disk. It could not tell that from a first state that named the next.
    pub fn show_state(&mut self, to: NodeId) {
        if to != self.me && !self.channel.has_sent_state(to) {
            self.channel.step(to);
        }
    }

    pub fn reply(&mut self, to: NodeId, tag: Tag, reply: Reply) {
        self.send(to, Item::Reply(tag, reply));
    }

    pub fn send(&mut self, to: NodeId, item: Item) {
        if to == self.me {
            return self.loopback.push_back(item);
        }
        let is_reply = matches!(item, Item::Reply(..));
        let bytes = encode(item);
        if is_reply && self.takes_pieces(to, bytes.len()) {
            for piece in pieces::split(bytes, pieces::MOST_IN_FLOW) {
                self.channel.send(to, Track::Quick, &piece);
            }
            return;
        }
        self.channel.send(to, track_for(bytes.len()), &bytes);
    }

    /// Sends an item only if no later one can overtake it, and says whether it has.
    pub fn send_if_quick(&mut self, to: NodeId, item: Item) -> bool {
        let bytes = encode(item);
        let is_quick = bytes.len() <= SMALL_ITEM_BYTES || self.takes_pieces(to, bytes.len());
        if is_quick {
            for piece in pieces::split(bytes, pieces::MOST_IN_FLOW) {
                self.channel.send(to, Track::Quick, &piece);
            }
        }
        is_quick
    }

    fn send_item(&mut self, to: NodeId, item: &item::Item) {
        let bytes = item.encode();
        self.channel.send(to, track_for(bytes.len()), &bytes);
    }

    fn note_debt(&mut self, node: NodeId, duty: Duty, tag: Tag) {
        let now = self.now;
        self.record(node).debts.add(duty, tag, now);
        self.debtors.insert(node);
    }

    fn owe(&mut self, node: NodeId, duty: Duty, tag: Tag) {
        self.note_debt(node, duty, tag);
        if node != self.me {
            self.channel.watch(node, true);
        }
    }

    /// To be shown every reply, whether or not its request is still under way.
    pub fn settle(&mut self, from: NodeId, tag: Tag, reply: &mut Reply) {
        if let Reply::Answers(answers) = reply {
            self.patches.apply(self.now, from, answers);
        }
        let duties: &[Duty] = match &*reply {
            Reply::Stranded { .. }
            | Reply::Word(Word {
                is_partial: true, ..
            }) => &[],
            Reply::Copy(news) | Reply::Word(Word { news, .. })
                if matches!(news, CopyNews::Merged(_) | CopyNews::Announced) =>
            {
                &[]
            }
            Reply::Copy(_) | Reply::Word(_) | Reply::Synced => &[Duty::Storing, Duty::Untimed],
            Reply::Offer(_) => &[Duty::Numbering, Duty::Untimed],
            Reply::Done(_) | Reply::Again(_) | Reply::Moved(_) | Reply::TooLate => &[Duty::Untimed],
            Reply::Present { has_moved_in } => {
                self.hear_present(from, tag, *has_moved_in);
                &[Duty::Untimed]
            }
            _ => &[Duty::Reading, Duty::Numbering, Duty::Storing, Duty::Untimed],
        };
        self.cancel(from, tag, duties);
    }

    /// The peer need not reply after all.
    pub fn cancel(&mut self, node: NodeId, tag: Tag, duties: &[Duty]) {
        if let Some(peer) = self.records.get_mut(&node) {
            _ = duties
                .iter()
                .any(|duty| peer.debts.settle(*duty, tag, self.now));
            self.debtors.extend(peer.debts.is_empty().then_some(node));
        }
    }

    /// For a request that has ended.
    pub fn stop_waiting(&mut self, node: NodeId, waiter: Waiter) {
        if let Some(peer) = self.records.get_mut(&node) {
            peer.blocked.remove(waiter);
        }
    }

    /// The requests that wait for peers which are answering. A peer whose credit is used up owes replies.
    pub fn backlog(&self) -> Backlog {
        let debtors = self.debtors.iter().map(|it| &self.records[it]);
        let answering = debtors.filter(|it| self.now - it.answered < 2 * PROBE_PAUSE);
        Backlog::of(answering.map(|it| &it.blocked))
    }

    /// Whether several peers that owe replies have stopped answering, and are not known to be silent, or only just are.
    pub fn is_awaiting_a_cut(&self) -> bool {
        let is_in_doubt = |it: &&Peer| match it.link {
            Standing::Silent => self.now - it.silent_since < 2 * PROBE_PAUSE,
            link => link == Standing::Late && self.now - it.heard >= LATE_ANSWER,
        };
        let debtors = self.debtors.iter().map(|it| &*self.records[it]);
        debtors.filter(is_in_doubt).nth(1).is_some()
    }

    pub fn next_unblocked(&mut self) -> Option<Waiter> {
        while let Some(&node) = self.unblocked.last() {
            for track in Track::ALL {
                if self.channel.credit(node, track) > 0
                    && let Some(waiter) = self.record(node).blocked.pop(track)
                {
                    return Some(waiter);
                }
            }
            self.unblocked.pop();
        }
        None
    }

    pub fn next_own_item(&mut self) -> Option<Item> {
        self.loopback.pop_front()
    }
}

/// What the node tells it.
impl Peers {
    /// Call as each event begins.
    pub fn begin(&mut self, now: Time, has_slow_disk: bool) {
        self.now = now;
        self.has_changed |=
            std::mem::replace(&mut self.has_slow_disk, has_slow_disk) != has_slow_disk;
    }

    /// Whether any peer's standing or life has changed since this was last asked. Every request is then to be looked at.
    pub fn take_change(&mut self) -> bool {
        self.prompt_members.take_if(|_| self.has_changed);
        std::mem::take(&mut self.has_changed)
    }

    /// Something else has changed that requests may be waiting for.
    pub fn note_change(&mut self) {
        self.has_changed = true;
    }

    /// Whether nothing waits for the node to act on it.
    pub fn is_quiet(&self) -> bool {
        !self.has_changed && self.loopback.is_empty()
    }

    /// To be told of every message, with its round trip if it is a packet that answers one of this node's.
    pub fn note_message(&mut self, from: NodeId, round_trip: Option<Duration>) {
        let now = self.now;
        let is_back = |it: &Peer| it.link == Standing::Silent && now - it.heard >= SILENT;
        if (!self.is_large() || self.is_strained())
            && self.records.get(&from).is_some_and(|it| is_back(it))
        {
            self.channel.hail(from);
        }
        let peer = self.record(from);
        let quiet_for = now - std::mem::replace(&mut peer.heard, now);
        let was_quiet = quiet_for >= LATE_WORK;
        if quiet_for >= GIVE_UP {
            peer.returned = now;
        }
        if was_quiet && round_trip.is_some() && peer.link != Standing::Prompt {
            peer.recovered = Some(now);
        }
        if let Some(took) = round_trip {
            let sent = now.saturating_sub(took);
            (peer.answered, peer.reached) = (now, peer.reached.max(sent));
            if peer.reached - sent > LONG_ROUND_TRIP {
                peer.straggler = Some([sent, now]);
            }
            let is_far = now - peer.reached > LONG_ROUND_TRIP;
            let has_moved = std::mem::replace(&mut peer.is_far, is_far) != is_far;
            if has_moved && !is_far {
                peer.recovered = Some(now);
            }
            let (was_probed, was_silent) = (
                std::mem::take(&mut peer.is_probed),
                peer.link == Standing::Silent,
            );
            self.last_round_trip = took;
            if took > LATE_WORK {
                self.laggards.insert(from);
            }
            self.has_changed |= was_probed || has_moved;
            // It was only presumed to be, so the channel will not say that it is back.
            if was_silent && self.channel.verdict(from) == Verdict::Prompt {
                self.judge(from, Standing::Prompt);
            }
        }
    }

    /// Call after each packet and each flush.
    pub fn follow_channel(&mut self) {
        while let Some((node, event)) = self.channel.poll_event() {
            self.follow(node, event);
        }
    }

    /// The peers that have acknowledged something, or begun another life, since this was last asked.
    pub fn take_acknowledgers(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.acknowledgers)
    }

    fn follow(&mut self, node: NodeId, event: Event) {
        match event {
            Event::Acknowledged => {
                self.acknowledgers.push(node);
                if !self.record(node).blocked.is_empty() {
                    self.unblocked.push(node);
                }
            }
            Event::Ended => {
                self.begin_life(node);
                self.found_catching_up(node)
            }
            Event::Judged(Verdict::Prompt) => self.judge(node, Standing::Prompt),
            Event::Judged(Verdict::Silent) => self.judge(node, Standing::Silent),
            Event::Judged(Verdict::Late) => {
                let peer = self.record(node);
                if peer.link != Standing::Silent || peer.answered > peer.silent_since {
                    self.judge(node, Standing::Late);
                }
            }
        }
    }

    fn judge(&mut self, node: NodeId, link: Standing) {
        if link != Standing::Silent
            && self.link(node) == Standing::Silent
            && self.must_warm_up(node)
        {
            return;
        }
        let now = self.now;
        let peer = self.record(node);
        let before = std::mem::replace(&mut peer.link, link);
        if before == Standing::Prompt {
            peer.late_since = now;
        }
        if before != link && link == Standing::Prompt {
            peer.recovered = Some(now);
        }
        if before != Standing::Silent && link == Standing::Silent {
            peer.silent_since = now;
            self.silent.insert(node);
            self.quorums.review(node);
            self.excuse_from_roll(node);
        } else if before == Standing::Silent && link != Standing::Silent {
            peer.debts.excuse(now);
            peer.silence_ended = Some(now);
            self.last_silence_ended = Some(now);
            self.silent.remove(&node);
            self.quorums.review(node);
            // All that waits for the others would cross a healed cut at once.
            if self.is_strained() {
                self.hail_two_more();
            } else if !self.is_large() {
                // Reads take detours for as long as only some links are back.
                if now - std::mem::replace(&mut self.last_return, now) >= REJOIN {
                    self.silent.iter().for_each(|it| self.channel.hail(*it));
                }
                self.recall_the_silent();
            } else if self.silent.len() > HANDFUL {
                self.rejoins_until = now + REJOIN;
            }
        }
        self.has_changed |= before != link;
    }

    pub fn take_state(
        &mut self,
        from: NodeId,
        State {
            run,
            has_disk,
            is_full,
            version,
            holdings,
            scope,
        }: State,
        company: Company,
    ) {
        if self.is_from_a_leaver(from, run) {
            return;
        }
        let peer = self.record(from);
        let had_disk = !peer.lacks_disk;
        let is_new_run = peer.run.replace(run).is_some_and(|earlier| earlier != run);
        self.has_changed |= std::mem::replace(&mut peer.lacks_disk, !has_disk) == has_disk;
        let was_full = std::mem::replace(&mut self.record(from).is_full, is_full);
        self.has_changed |= was_full != is_full;
        if is_new_run {
            self.begin_life(from);
            self.record(from).is_full = is_full;
            let peer = self.record(from);
            (peer.run, peer.lacks_disk) = (Some(run), !has_disk);
        }
        self.record(from).stated = self.now;
        self.record(from).version = version;
        self.keepers.note_room(from, is_full);
        self.holders.replace(from, (run, version), holdings);
        self.note_failure(from, (!has_disk).then_some(company), had_disk);
        self.take_scope(from, scope);
    }

    /// The peer has forgotten all that it was asked.
    fn begin_life(&mut self, node: NodeId) {
        self.lives.1.0 += 1;
        let (life, now) = (self.lives.1, self.now);
        let peer = self.record(node);
        (peer.recovered, peer.is_full) = (Some(now), false);
        (peer.life, peer.debts, peer.run, peer.lacks_disk) = (life, Debts::default(), None, false);
        peer.forget_excuses();
        self.has_changed = true;
        self.acknowledgers.push(node);
        self.call_again(node);
    }

    /// Takes these for silent until they answer.
    pub fn presume_silent(&mut self, absent: impl Iterator<Item = NodeId>) {
        absent.for_each(|node| self.judge(node, Standing::Silent));
    }

    /// Ends every session, as a restart would. Those that were silent are taken to be until they answer.
    pub fn reset(&mut self) {
        self.channel.reset();
        self.lives.1.0 += 1;
        self.lives.0 = self.lives.1;
        for peer in self.records.values_mut() {
            (peer.life, peer.debts) = (self.lives.0, Debts::default());
            peer.forget_excuses();
            if peer.link != Standing::Silent {
                peer.link = Standing::Prompt;
            }
        }
        self.acknowledgers.extend(self.records.keys());
        self.loopback.clear();
        self.has_changed = true;
    }

    /// Ends one session.
    pub fn hang_up(&mut self, node: NodeId) {
        self.channel.forget(node);
        self.judge(node, Standing::Prompt);
        self.begin_life(node);
        if node != self.me {
            self.channel.step(node);
        }
    }

    /// The member has gone for good.
    pub fn forget(&mut self, node: NodeId) {
        self.parting.remove(&node);
        self.forget_after(node, |peers, node| {
            peers.hang_up(node);
            peers.channel.forget(node);
        });
    }

    fn forget_after(&mut self, node: NodeId, end_its_life: fn(&mut Self, NodeId)) {
        self.quorums.forget(node);
        if node != self.me {
            self.strike_off_roll(node);
            self.laggards.remove(&node);
            end_its_life(self, node);
            self.holders.forget(node);
            self.note_failure(node, None, false);
            self.keepers.note_room(node, false);
            self.take_scope(node, None);
            // A request that began under the ring before may still turn to it.
            self.record(node).lacks_disk = true;
        }
    }

    /// Judges the peers that owe replies. It takes no time for the others.
    pub fn tick(&mut self) {
        self.prompt_members = None;
        self.arrears.tick(self.now);
        self.pushed.tick(self.now);
        self.patches.tick(self.now);
        self.end_warm_up();
        self.review_partings();
        self.time_laggards_again();
        self.review_interests();
        self.review_hails();
        self.review_companies();
        self.debtors.retain(|node| {
            let peer = &mut **self.records.get_mut(node).expect("a debtor has a record");
            let is_working = peer.is_working(self.now);
            let has_stopped = std::mem::replace(&mut peer.was_working, is_working) && !is_working;
            let Peer { debts, blocked, .. } = peer;
            self.has_changed |= has_stopped && self.holders.partitions() > 0;
            let round_trip = self.channel.round_trip(*node).unwrap_or_default();
            self.has_changed |= debts.judge(round_trip, self.now);
            if debts.is_empty() {
                self.channel.watch(*node, false);
            }
            debts.are_timed() || !debts.is_prompt() || !blocked.is_empty()
        });
    }
}

fn track_for(bytes: usize) -> Track {
    if bytes <= SMALL_ITEM_BYTES {
        Track::Quick
    } else if bytes <= ORDINARY_BYTES {
        Track::Medium
    } else {
        Track::Bulk
    }
}

fn encode(item: Item) -> Vec<u8> {
    item::Item::Serve(item).encode()
}
