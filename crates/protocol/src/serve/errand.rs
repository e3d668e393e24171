//! Which home a write is with.
//!
//! A write goes to its home twice: for an offer of dots, and with its delta. Every node that numbers a key's writes adds
//! an actor to its row for good, so all entries turn to the same few, in the same [order](super::route):
//!
//! 1. The first prompt owner. A write leaves one that is late only for one that has answered since.
//! 2. A stand-in, once the owners are all silent or have had [`OWNERS_PATIENCE`].
//! 3. Any other member, once those are all silent or have had [`STAND_INS_PATIENCE`].
//! 4. The entry itself, once no home has offered dots within [`PATIENCE`], or one says that it is stranded. The promises
//!    are about the nodes in the entry's reach, and no other home is sure to reach those.
//!
//! Lateness takes a write to the last two only while W nodes are prompt. So an overload takes it to neither.
//!
//! A write that takes turns can do so only at the key's [keeper](super::keepers), normally its owner in this data center. So it goes there before
//! all these, and stays unless that has been late for [`TURNS_PATIENCE`]. It also waits while turns [pass to another](super::keepers).
//!
//! A home may [refer](super::home) a write to another owner for its dots. It is still sent the delta.
//!
//! Only the offer that was last asked for is taken, so two runs from one memory snapshot take the same. The delta is then
//! the same at every home, and whichever saves it first will do.

use std::time::Duration;

use cartwheel_ring::{Key, NodeId, Partition};
use smallvec::SmallVec;

use super::peers::Life;
use super::route::{Reach, Route, STAND_INS, is_delayed};
use super::{
    Duty, Item, Number, Outcome, Peers, Request, Save, Standing, Tag, Turn, Unanswered, Waiter,
    Wake,
};
use crate::Time;
use crate::message::Id;
use crate::timing::serve::{
    ALARM_AFTER, ASK_AGAIN_AFTER, HUNG_PATIENCE, LATE_ANSWER, OWNERS_PATIENCE, PATIENCE,
    STAND_INS_PATIENCE, TURNS_PATIENCE,
};
use crate::timing::write::ANSWER_WITHIN;

pub(crate) struct Errand {
    /// Such a write waits longer for a home that it has asked for dots. Only those that follow it go elsewhere at once.
    pub is_for_busy_key: bool,
    pub takes_turn: bool,
    /// Once a keeper has been sent the delta.
    pub unanswered: Option<Unanswered>,
    /// Such a write does not age while its owners all limp. Hundreds of entries would otherwise take a flood of
    /// writes round the cluster, and leave holders that every read must ask.
    pub is_for_hot_key: bool,
    waiter: Waiter,
    partition: Partition,
    w: usize,
    visits: SmallVec<[Visit; 2]>,
    /// The home whose offer was taken, and its tag.
    taken: Option<(NodeId, Tag)>,
    referral: Option<Referral>,
    /// Where it was saved before, if it is going round again.
    last_home: Option<NodeId>,
    /// The same, until another keeper has been told that the write is no new one.
    turn_had_at: Option<NodeId>,
    /// Its age counts from here. That leaves out any wait for a prompt home's credit, which is only overload.
    began: Time,
    /// How long the owners of a hot key have all limped, as of when.
    limp: (Duration, Time),
    has_left: bool,
    rounds: u16,
    /// How often the delta has been sent.
    saves: u16,
    /// Whose credit it waits for, and when that was last looked at.
    blocked_at: Option<(NodeId, Time)>,
    /// Its last request said that it takes the home for the keeper.
    is_with_keeper: bool,
    /// When a change of keepers first kept it waiting, and when it was last turned back.
    put_off: Option<[Time; 2]>,
    has_lost_turn: bool,
}

#[derive(Clone, Copy)]
struct Referral {
    from: NodeId,
    to: NodeId,
}

/// One request to one home.
#[derive(Clone, Copy)]
struct Visit {
    home: NodeId,
    life: Life,
    tag: Tag,
    is_save: bool,
    /// Of a request for dots. If its decline came first, it would be numbered for nobody.
    bytes: usize,
    sent: Time,
    /// At best, going by what the home has said of this write.
    standing: Standing,
    is_stranded: bool,
}

/// An offer whose delta its home has turned back. A lost past may have saved that elsewhere, so its dots are declared dead only
/// once the edit is saved under others.
#[derive(Clone, Copy)]
pub(crate) struct Untaken(NodeId, Tag);

impl Untaken {
    pub fn decline(self, peers: &mut Peers, outcome: Outcome) {
        peers.send(self.0, Item::Decline(self.1, outcome));
    }
}

impl Errand {
    pub fn new(
        id: Id,
        since: Time,
        partition: Partition,
        w: usize,
        last_home: Option<NodeId>,
    ) -> Self {
        Self {
            is_for_busy_key: false,
            takes_turn: false,
            unanswered: None,
            is_for_hot_key: false,
            waiter: Waiter {
                since,
                id,
                is_at_home: false,
                count: 1,
            },
            partition,
            w,
            visits: SmallVec::new(),
            taken: None,
            referral: None,
            last_home,
            turn_had_at: last_home,
            began: since,
            limp: (Duration::ZERO, since),
            has_left: false,
            rounds: 0,
            saves: 0,
            blocked_at: None,
            is_with_keeper: false,
            put_off: None,
            has_lost_turn: false,
        }
    }

    pub fn has_been_only_to(&self, home: NodeId) -> bool {
        self.visits.iter().all(|it| it.home == home)
    }

    /// Whether the delta has gone only to `home`, and other entries of this data center would send theirs there too.
    /// That must have merged it too, which one that does not vote yet does not say.
    pub fn has_had_turn(&self, turn: &Turn, home: NodeId, has_voted: bool) -> bool {
        let mut owners = turn.view.ring().owners_in(turn.dc, self.partition);
        let is_there = |it: &NodeId| turn.peers.standing(*it, Duty::Untimed) != Standing::Silent;
        let is_kept = match self.is_with_keeper {
            // One whose disk has filled up meanwhile has given no later turn.
            true => {
                has_voted
                    || turn.peers.standing(home, Duty::Storing) <= Standing::Late
                    || turn.peers.keepers.is_passed_over(home)
            }
            false => has_voted && owners.find(is_there) == Some(home),
        };
        self.saves == 1 && is_kept && !self.has_lost_turn
    }

    /// Whether it is to take its turn, and no home is working on it or has its delta.
    pub fn is_before_turn(&self) -> bool {
        self.takes_turn
            && !self.has_lost_turn
            && self.saves == 0
            && (self.visits.is_empty() || self.taken.is_some())
    }

    /// Says whether it may go on waiting for a change of keepers.
    pub fn put_off(&mut self, now: Time) -> bool {
        let [first, _] = *self.put_off.get_or_insert([now, Time::default()]);
        self.has_lost_turn |= now - first >= OWNERS_PATIENCE;
        !self.has_lost_turn
    }

    pub fn lose_turn(&mut self) {
        self.has_lost_turn = true;
    }

    /// A home has done nothing, since it is not the keeper. The write rests while the two compare notes.
    pub fn turned_back(&mut self, turn: &mut Turn, home: NodeId, tag: Tag) {
        if !self.is_only_with(home, tag) {
            return self.turned_down(home, tag);
        }
        self.start_anew(turn.peers);
        turn.doubt_keeper(self.partition);
        self.put_off(turn.now);
        self.put_off = self.put_off.map(|[first, _]| [first, turn.now]);
    }

    pub fn rests_until(&self, now: Time) -> Option<Time> {
        (self.put_off.map(|[_, last]| last + ASK_AGAIN_AFTER)).filter(|until| now < *until)
    }

    /// Keeps the delta from going back to where its dots came from, if that has handed its turns over.
    pub fn leave_former_keeper(&mut self, peers: &mut Peers) {
        if (self.issuer()).is_some_and(|it| peers.keepers.former(self.partition).contains(&it)) {
            self.start_anew(peers);
        }
    }

    fn issuer(&self) -> Option<NodeId> {
        let stands_for =
            |home| (self.referral.filter(|it| it.to == home)).map_or(home, |it| it.from);
        self.taken
            .map(|(home, _)| stands_for(home))
            .or(self.last_home)
    }

    /// A home has given no dots, and has forgotten the request.
    pub fn refer(&mut self, turn: &Turn, (from, tag): (NodeId, Tag), to: NodeId) {
        if self.is_only_with(from, tag) && self.taken.is_none() {
            self.visits.pop();
            let is_an_owner = turn.view.ring().owners(self.partition).contains(&to);
            self.referral = is_an_owner.then_some(Referral { from, to });
        } else {
            self.turned_down(from, tag);
        }
    }

    fn start_anew(&mut self, peers: &mut Peers) {
        self.end(peers, None, false);
        (self.taken, self.last_home, self.saves) = (None, None, 0);
        (self.unanswered, self.referral) = (None, None);
    }

    /// Whether this was its last request, and no other home has been sent the delta.
    fn is_only_with(&self, home: NodeId, tag: Tag) -> bool {
        let is_last = (self.visits.last()).is_some_and(|it| (it.home, it.tag) == (home, tag));
        is_last && self.saves <= 1
    }

    /// For a write that is to have an errand, and has been waiting `since` then.
    pub fn prepare(turn: &mut Turn, key: &Key, w: usize, since: Time) {
        let age = turn.now - since;
        if age >= ALARM_AFTER {
            Route::of(turn, turn.partition_of(key))
                .for_one_of_many(turn)
                .prepare(turn, w, age);
        }
    }

    /// Whether a home may have numbered dots for it that are in no delta which has been sent.
    pub fn has_loose_dots(&self) -> bool {
        let is_sent = |it: &Visit| self.saves > 0 && self.taken == Some((it.home, it.tag));
        self.visits.iter().any(|it| !it.is_save && !is_sent(it))
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    /// Asks a home for dots, unless the write is to wait for the last. With `only`, no other home will do.
    pub fn number(
        &mut self,
        turn: &mut Turn,
        wake: &mut Wake,
        only: Option<NodeId>,
        bytes: usize,
        ask: impl FnOnce() -> Number,
    ) {
        self.grow_older(turn, wake);
        if turn.peers.is_list_growing() && !self.has_left {
            return self.began = turn.now;
        }
        let referred = self.referral.map(|it| it.to).filter(|it| {
            self.visits.is_empty() && turn.peers.standing(*it, Duty::Numbering) == Standing::Prompt
        });
        let home = match only.or(referred) {
            Some(only) => self.visit_to(turn.peers, only).is_none().then_some(only),
            None => (self.next_home(turn, bytes, Duty::Numbering))
                .filter(|it| self.is_worth_asking(turn, *it)),
        };
        if let Some(home) = home {
            self.visit(turn, home, bytes, || Request::Number(ask()));
        }
    }

    /// Whether this is the offer that the write waits for. If so, it is taken.
    pub fn take_offer(&mut self, home: NodeId, tag: Tag) -> bool {
        let last = self.visits.last().filter(|_| self.taken.is_none());
        let is_awaited = last.is_some_and(|it| (it.home, it.tag) == (home, tag));
        if is_awaited {
            self.taken = Some((home, tag));
        }
        is_awaited
    }

    /// Sends the delta to a home, unless the write is to wait for those that have it.
    pub fn save(&mut self, turn: &mut Turn, wake: &mut Wake, bytes: usize, save: &Save) {
        self.grow_older(turn, wake);
        let is_first = self.visits.iter().all(|it| !it.is_save);
        let issuer = self.issuer().filter(|it| {
            is_first
                && (turn.peers.link(*it) == Standing::Prompt
                    || (Peers::is_small(bytes) && turn.peers.link(*it) == Standing::Late))
        });
        if let Some(home) = issuer.or_else(|| self.next_home(turn, bytes, Duty::Untimed)) {
            if self.is_for_keeper(turn, home)
                && self.turn_had_at.take_if(|it| *it != home).is_some()
                && let Some(dots) = save.delta.row()
            {
                let key = save.delta.parcel.key.clone();
                turn.peers
                    .send(home, Item::Earlier(key, dots.clone().into()));
            }
            // The home would otherwise make it short at once, for a wait that no stand-in would have spared it.
            let waited = self.age(turn.now) * u32::from(!self.awaits_limping_owners(turn));
            let claim = save.claim.clone().filter(|_| self.saves == 0);
            let request = || {
                Request::Save(Box::new(Save {
                    waited,
                    claim,
                    ..save.clone()
                }))
            };
            self.visit(turn, home, bytes, request);
            if turn.peers.link(home) != Standing::Prompt && self.blocked_at.is_none() {
                wake.by(turn.now);
            }
        }
    }

    /// A home has an edit worked out again. Ends the errand and says so, unless the delta may be saved elsewhere.
    pub fn start_over(
        &mut self,
        peers: &mut Peers,
        (home, tag): (NodeId, Tag),
        untaken: &mut Vec<Untaken>,
    ) -> bool {
        let may = self.is_only_with(home, tag);
        if may {
            if let Some((issuer, offer)) = self.taken.take() {
                untaken.push(Untaken(issuer, offer));
                Untaken(issuer, offer).decline(peers, Outcome::Withdrawn);
            }
            self.end(peers, Some((home, tag)), false);
        }
        may
    }

    pub fn turned_down(&mut self, home: NodeId, tag: Tag) {
        if let Some(visit) = self.visit_mut(home, tag) {
            visit.standing = Standing::Silent;
        }
    }

    pub fn stranded(&mut self, home: NodeId, tag: Tag, is_cut_off: bool) {
        if let Some(visit) = self.visit_mut(home, tag) {
            visit.is_stranded = true;
            visit.standing = if is_cut_off {
                Standing::Silent
            } else {
                Standing::Late
            };
        }
    }

    pub fn was_saving(&mut self, home: NodeId, tag: Tag) -> bool {
        self.visit_mut(home, tag).is_some_and(|it| it.is_save)
    }

    pub fn is_turned_down(&self) -> bool {
        (self.visits.last()).is_some_and(|it| it.standing == Standing::Silent)
    }

    /// Lets go of every home but the one that has answered for good, if one has.
    pub fn end(&mut self, peers: &mut Peers, saver: Option<(NodeId, Tag)>, is_saved: bool) {
        if let Some((home, _)) = self.blocked_at.take() {
            peers.stop_waiting(home, self.waiter);
        }
        self.visits.dedup_by_key(|it| it.tag);
        for Visit {
            home,
            tag,
            life,
            bytes,
            ..
        } in self.visits.drain(..)
        {
            if saver == Some((home, tag)) || life != peers.life(home) {
                continue;
            }
            let outcome = match saver.filter(|_| is_saved) {
                None => Outcome::Unknown,
                Some(_) if self.taken == Some((home, tag)) => Outcome::SavedWithOffer,
                Some(_) => Outcome::SavedWithOtherDots,
            };
            peers.cancel(home, tag, &[Duty::Numbering, Duty::Untimed]);
            peers.send_behind(home, bytes, Item::Decline(tag, outcome));
        }
    }

    /// Whether a request to `home` is to say that it takes that for the keeper.
    fn is_for_keeper(&self, turn: &Turn, home: NodeId) -> bool {
        self.takes_turn
            && !self.has_lost_turn
            && self.saves == 0
            && turn.hands_turns_over()
            && turn.keeper_of(self.partition) == Some(home)
    }

    fn visit(
        &mut self,
        turn: &mut Turn,
        home: NodeId,
        bytes: usize,
        request: impl FnOnce() -> Request,
    ) {
        if let Some((home, _)) = self.blocked_at.take() {
            turn.peers.stop_waiting(home, self.waiter);
        }
        let offered = self.taken.filter(|(issuer, _)| *issuer == home);
        let tag = offered.map_or(
            Tag {
                id: self.waiter.id,
                round: self.rounds,
            },
            |(_, tag)| tag,
        );
        let is_keeper = self.is_for_keeper(turn, home);
        let mut is_save = false;
        let request = || {
            let request = request();
            is_save = matches!(request, Request::Save(_));
            match request {
                Request::Number(ask) if is_keeper => Request::NumberInTurn(ask),
                Request::Save(save) if is_keeper => Request::SaveInTurn(save),
                other => other,
            }
        };
        // Dots that wait at an entry are a gap in the row.
        if offered.is_some() && Peers::is_small(bytes) {
            turn.peers.follow_up(home, tag, request());
        } else if !turn.peers.request(home, tag, self.waiter, bytes, request) {
            self.blocked_at = Some((home, turn.now));
            return;
        }
        if let Some(left) = self.visits.last().filter(|it| it.home != home) {
            let is_as_referred = is_save && self.referral.is_some_and(|it| it.from == home);
            turn.counters.homes_left += u64::from(!is_as_referred);
            // A home that is paused then numbers nothing when it wakes.
            if !is_save && left.life == turn.peers.life(left.home) {
                (turn.peers).send_behind(
                    left.home,
                    left.bytes,
                    Item::Decline(left.tag, Outcome::Withdrawn),
                );
            }
        }
        self.rounds = self.rounds.wrapping_add(1);
        (self.has_left, self.is_with_keeper) = (true, is_keeper);
        if is_keeper && is_save {
            self.unanswered = Some(turn.peers.keepers.note_delta(home, self.partition));
        }
        self.saves = self.saves.saturating_add(is_save.into());
        self.visits.retain(|it| it.life == turn.peers.life(it.home));
        let (life, sent) = (turn.peers.life(home), turn.now);
        self.visits.push(Visit {
            home,
            life,
            tag,
            is_save,
            bytes: if is_save { 0 } else { bytes },
            sent,
            standing: Standing::Prompt,
            is_stranded: false,
        });
    }

    fn route<'a>(&self, turn: &Turn<'a>) -> Route<'a> {
        let route = Route::of(turn, self.partition);
        if self.is_for_busy_key {
            route.for_one_of_many(turn)
        } else {
            route
        }
    }

    /// The last one that this home still remembers.
    fn visit_to(&self, peers: &Peers, home: NodeId) -> Option<&Visit> {
        (self.visits.iter()).rfind(|it| it.home == home && it.life == peers.life(home))
    }

    fn visit_mut(&mut self, home: NodeId, tag: Tag) -> Option<&mut Visit> {
        (self.visits.iter_mut()).rfind(|it| (it.home, it.tag) == (home, tag))
    }

    fn age(&self, now: Time) -> Duration {
        now - (self.began + self.limp.0)
    }

    /// Owners that turn out silent or stuck did not limp, so that time counts after all, short of making every entry a home.
    fn note_limp(&mut self, turn: &Turn) {
        let (peers, owners) = (&*turn.peers, turn.view.ring().owners(self.partition));
        let limps = |it: &NodeId| {
            peers.standing(*it, Duty::Untimed) != Standing::Prompt || peers.is_recovering(*it)
        };
        let do_owners_work = self.has_working_owners(turn);
        let (total, as_of) = &mut self.limp;
        let passed = turn.now - std::mem::replace(as_of, turn.now);
        *total = match do_owners_work {
            true => *total + passed * owners.iter().all(limps).into(),
            false => (*total).min((turn.now - self.began).saturating_sub(STAND_INS_PATIENCE)),
        };
    }

    /// Whether a hot key's write is to go to no other home for lateness. That would wait for the same owners, and then make holders.
    fn is_held_to_owners(&self, turn: &Turn) -> bool {
        self.is_for_hot_key
            && turn.peers.is_large()
            && self.age(turn.now) < HUNG_PATIENCE
            && self.has_working_owners(turn)
    }

    /// Whether it is one of a crowd's writes, and has had to wait for all the owners at once.
    pub fn awaits_limping_owners(&self, turn: &Turn) -> bool {
        !self.limp.0.is_zero() && self.is_held_to_owners(turn)
    }

    /// Whether it is one of a crowd's writes, and some owner has lately been slow to answer.
    fn may_swamp_owners(&self, turn: &Turn) -> bool {
        let (peers, owners) = (&*turn.peers, turn.view.ring().owners(self.partition));
        let is_well = |it: &NodeId| {
            peers.standing(*it, Duty::Untimed) == Standing::Prompt
                && peers.has_been_steady(*it, HUNG_PATIENCE)
        };
        self.is_for_hot_key && peers.is_large() && !owners.iter().all(is_well)
    }

    /// To one of hundreds of entries, an owner with a long queue looks stuck. If its disk is, it makes the write short itself.
    fn has_working_owners(&self, turn: &Turn) -> bool {
        let at_worst = match turn.peers.is_large() {
            true => Standing::Stuck,
            false => Standing::Late,
        };
        let works = |it: &&NodeId| turn.peers.standing(**it, Duty::Storing) <= at_worst;
        let owners = turn.view.ring().owners(self.partition);
        owners.iter().filter(works).count() >= self.w
    }

    fn grow_older(&mut self, turn: &mut Turn, wake: &mut Wake) {
        if let Some((home, since)) = &mut self.blocked_at {
            let waited = turn.now - std::mem::replace(since, turn.now);
            if turn.peers.standing(*home, Duty::Untimed) == Standing::Prompt {
                self.began += waited;
            }
        }
        if self.is_for_hot_key {
            self.note_limp(turn);
        }
        let age = self.age(turn.now);
        // This node's own shipment prepares for all its writes at once, and an owner's for a whole crowd's.
        let is_shipped_here =
            (self.visits.last()).is_some_and(|it| it.is_save && it.home == turn.me);
        if is_delayed(turn, wake, age)
            && !is_shipped_here
            && !(self.is_held_to_owners(turn) && self.may_swamp_owners(turn))
        {
            self.route(turn).prepare(turn, self.w, age);
        }
    }

    /// Leaving a home may leave dots unused, and a node that is no owner adds an actor. The writes that an overload has kept waiting
    /// are all out of patience when it ends, and must not go to whichever node recovers first.
    fn is_worth_asking(&self, turn: &Turn, home: NodeId) -> bool {
        let peers = &*turn.peers;
        let present = self
            .visits
            .last()
            .filter(|it| it.standing != Standing::Silent && it.life == peers.life(it.home));
        let is_owed_patience = |it: &Visit| {
            let since = if peers.has_answered_since(it.home, it.sent + LATE_ANSWER) {
                it.sent
            } else {
                self.began + self.limp.0
            };
            self.is_for_busy_key
                && turn.now - since < OWNERS_PATIENCE
                && peers.standing(it.home, Duty::Numbering) != Standing::Silent
        };
        // A hot key's writes may wait while its owners all limp. Each batch that leaves one splits a run in every line.
        let owners = turn.view.ring().owners(self.partition);
        let limps = |&owner: &NodeId| {
            peers.standing(owner, Duty::Numbering) != Standing::Prompt
                || !peers.has_been_steady(owner, OWNERS_PATIENCE)
        };
        let is_there = |it: &NodeId| peers.standing(*it, Duty::Numbering) != Standing::Silent;
        if self.is_for_hot_key && owners.iter().all(|it| limps(it) && is_there(it)) {
            return present.is_none() && owners.contains(&home);
        }
        !present.is_some_and(|it| peers.is_recovering(it.home) || is_owed_patience(it))
            && (owners.contains(&home) || peers.has_steady(self.w, turn.view.present(), self.began))
    }

    /// The owner at which the write is to take its turn, while there is hope of that.
    pub fn keeper(&self, turn: &Turn, bytes: usize, duty: Duty) -> Option<NodeId> {
        if !self.takes_turn || (self.visits.iter()).any(|it| it.standing != Standing::Prompt) {
            return None;
        }
        let (peers, is_young) = (&*turn.peers, turn.now - self.began < OWNERS_PATIENCE);
        // One that it is with may be saving it, whatever the ring says now, and even if its disk has filled up.
        let present = (self.visits.last().filter(|_| self.is_with_keeper)).map(|it| it.home);
        let standing = |owner| match present == Some(owner) && peers.keepers.is_passed_over(owner) {
            true => peers.link(owner),
            false => peers.standing(owner, duty),
        };
        let is_hopeful = |&owner: &NodeId| match standing(owner) {
            _ if peers.is_clogged(owner, bytes) => false,
            Standing::Prompt => true,
            Standing::Silent => false,
            _ if peers.has_been_late_for(owner, TURNS_PATIENCE) => false,
            _ if owner == turn.me && turn.store.is_slow(turn.now) => false,
            // An old write may have waited in a long line, and must not leave it for a moment's lateness.
            _ => is_young || peers.link(owner) != Standing::Prompt,
        };
        let owners = turn.turn_givers(self.partition);
        let mut owners = present.into_iter().chain(owners);
        (owners.find(is_hopeful)).filter(|it| self.has_been_only_to(*it))
    }

    /// `None` if the write is to stay where it is.
    fn next_home(&self, turn: &mut Turn, bytes: usize, duty: Duty) -> Option<NodeId> {
        let (is_save, me, age) = (duty != Duty::Numbering, turn.me, self.age(turn.now));
        let visit = |peers: &Peers, home| {
            self.visit_to(peers, home)
                .filter(|it| it.is_save == is_save)
        };
        let standing = |peers: &Peers, home| {
            let said = visit(peers, home).map(|it| it.standing);
            let is_behind = peers.is_clogged(home, bytes)
                || (is_save
                    && (PATIENCE..ANSWER_WITHIN).contains(&age)
                    && !peers.was_alarmed(home, age));
            let at_best = said.max(is_behind.then_some(Standing::Late));
            peers.standing(home, duty).max(at_best.unwrap_or_default())
        };
        let last = self.visits.last().and_then(|it| visit(turn.peers, it.home));
        let present =
            last.filter(|it| it.home == me || standing(turn.peers, it.home) != Standing::Silent);
        if present.is_some_and(|it| standing(turn.peers, it.home) == Standing::Prompt)
            || (last.is_some() && turn.peers.are_founders_meeting())
        {
            return None;
        }
        if let Some(keeper) = self.keeper(turn, bytes, duty) {
            if turn.peers.link(keeper) != Standing::Prompt {
                self.route(turn).look_ahead(turn, self.w);
            }
            return visit(turn.peers, keeper).is_none().then_some(keeper);
        }
        // An owner comes first in its own route.
        if self.visits.is_empty()
            && turn.view.ring().owners(self.partition).contains(&me)
            && standing(turn.peers, me) == Standing::Prompt
        {
            return Some(me);
        }
        let route = self.route(turn);
        let is_held_to_owners =
            is_save && self.is_held_to_owners(turn) || self.awaits_limping_owners(turn);
        let is_late =
            age >= STAND_INS_PATIENCE && !is_held_to_owners && !route.may_be_swamped(turn);
        // However long a crowd's writes wait, each further home would be an actor in the row for good.
        let reach = is_late.then(|| match self.may_swamp_owners(turn) {
            true => Reach::Only(route.others().take(STAND_INS).collect()),
            false => route.reach(turn, self.w, age),
        });
        let reach = reach.filter(|it| route.has_prompt(turn, self.w, it));
        let may_be_home =
            (reach.iter()).any(|it| *it == Reach::Everybody || route.few().contains(&me));
        let is_last_resort =
            last.is_some_and(|it| it.is_stranded || (!is_save && age >= PATIENCE && may_be_home));
        if is_last_resort {
            let is_here = last.is_some_and(|it| it.home == me)
                || (is_save && visit(turn.peers, me).is_some());
            return (!is_here && (may_be_home || present.is_none())).then_some(me);
        }
        let is_better = |peers: &Peers, home| {
            standing(peers, home) == Standing::Prompt
                && visit(peers, home).is_none()
                && present.is_none_or(|it| match is_save && !self.is_for_hot_key {
                    true => peers.has_answered_since(home, it.sent + LATE_ANSWER),
                    // One that has just been late too has a crowd of its own to work off.
                    false if is_held_to_owners && !peers.has_been_steady(home, OWNERS_PATIENCE) => {
                        false
                    }
                    false => peers.outdoes(home, it.sent),
                })
        };
        if let Some(&owner) = route.owners.iter().find(|it| is_better(turn.peers, **it)) {
            return Some(owner);
        }

        route.look_ahead(turn, self.w);
        let (peers, few) = (&*turn.peers, route.few());
        let is_hopeful = |home: &NodeId| standing(peers, *home) != Standing::Silent;
        let is_patient = age < OWNERS_PATIENCE || is_held_to_owners;
        let homes = match is_patient && route.owners.iter().any(is_hopeful) {
            true => &route.owners,
            false => &few,
        };
        let mut better = homes.iter().copied().find(|it| is_better(peers, *it));
        let hopeful = homes.iter().copied().filter(is_hopeful);
        let hopeful = hopeful.min_by_key(|it| standing(peers, *it));
        // Each entry has outposts of its own, and a busy key cannot afford an actor for each.
        let has_gone_beyond = |it: &Reach| route.within(it).nth(STAND_INS).is_some();
        let reach = reach.map(|it| match self.is_for_busy_key && has_gone_beyond(&it) {
            true => Reach::Everybody,
            false => it,
        });
        if let Some(reach) = hopeful.map_or(Some(Reach::Everybody), |_| reach) {
            // However lately this write last moved, it must come to the same one as those of other entries.
            let has_answered = |home| {
                standing(peers, home) == Standing::Prompt
                    && visit(peers, home).is_none()
                    && peers.has_answered_since(home, self.began + LATE_ANSWER)
            };
            // This node can be a home even without a disk.
            let own = (is_save && may_be_home && visit(peers, me).is_none()).then_some(me);
            better = better
                .or_else(|| {
                    (route.within(&reach)).find(|it| is_better(peers, *it) || has_answered(*it))
                })
                .or(own);
        }
        // An earlier request for dots counts no longer, but a home that has the delta need not be sent it again.
        let must_go =
            |home: &NodeId| present.is_none() && !(is_save && visit(peers, *home).is_some());
        better.or(Some(hopeful.unwrap_or(me)).filter(must_go))
    }
}
