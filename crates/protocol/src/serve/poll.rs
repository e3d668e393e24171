//! Whom a read or a listing asks, and when it has heard enough.
//!
//! It must hear R voters, and every holder that was known as it began, or that holder's backer. It asks the fewest prompt
//! nodes that can give it that, and everybody if those are too few. If a holder is silent it asks every owner, since
//! one may have fetched what that holds. It heeds the holders that it hears of meanwhile too, since their word may have
//! been on a slow link. It has no quorum while [failed disks](super::peers::failed_holders) may have a write's every copy.
//!
//! A holder may let go of a row between the voters' answers and its own. Every owner has the row by then. So if a holder
//! has let go of any since it last said what it holds, a voter is asked again, in a new **round**.
//!
//! A holding may also end once W voters have its rows. So no vote counts that was cast before the holders were known.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition};
use smallvec::SmallVec;

use super::items::Tenure;
use super::peers::failed_holders::Hidden;
use super::peers::{Holder, Life};
use super::read::pushing::{self, Unsettled};
use super::roster::{OfNode, Roster};
use super::route::{Few, Route};
use super::{Duty, Peers, Request, Standing, Tag, ToReplica, Turn, Vote, Voter, Waiter};

use crate::Time;
use crate::message::Id;
use crate::pairs::Covering;
use crate::readiness::Readiness;
use crate::timing::serve::LATE_ANSWER;

/// In a large cluster, more than so many are asked only once an owner has voted or is silent. A founding leaves that many, and no voter.
const MOST_HOLDERS_AT_ONCE: usize = 12;
const REST_PER_HOLDER: Duration = Duration::from_micros(500);
/// How far down each data center's preference list to look for a previous owner.
const PREVIOUS_OWNERS_ASKED: usize = 4;
/// And for a caretaker, before a read is refused. One may be further down, if the members before it were full.
const CARETAKERS_SOUGHT: usize = 24;

#[derive(Clone)]
pub(crate) struct Poll {
    waiter: Waiter,
    partitions: SmallVec<[Partition; 1]>,
    pub owners: Owners,
    /// R, as it was under these owners.
    usual_r: usize,
    holders: Roster<[Holder; 0]>,
    /// The count of news of holders that it has followed.
    followed: u64,
    voices: Roster<[Voice; 3]>,
    /// When it last worked out whom to ask.
    asked_at: Time,
    round: u16,
    /// A voter must answer this round or a later one.
    needed_round: u16,
    /// Replies to any earlier one count for nothing.
    first_round: u16,
    is_idle: bool,
    covering: Covering,
    /// An owner or a caretaker has answered under another ring.
    pub has_met_another_ring: bool,
    /// The node has yet to hear from some who may hold its partitions.
    awaits_word: bool,
    /// Any answer soon is of more use than a better one later.
    pub is_hurried: bool,
    /// No holder is asked until an owner has voted or is silent, however few they are.
    pub puts_off_holders: bool,
    /// The R that its client has chosen.
    chosen_r: Option<usize>,
    hidden: Hidden,
    /// These go ahead of its first question to an owner that has been away.
    pub ahead: Vec<Unsettled>,
}

/// A node that the poll has turned to.
#[derive(Clone)]
struct Voice {
    node: NodeId,
    /// Its life when it was last asked, until it replies.
    awaited: Option<Life>,
    /// It is to be asked, whether or not the poll has a need of its own for that.
    is_due: bool,
    /// The round of its last reply.
    replied: Option<u16>,
    /// The best that it has claimed. Under another ring it is no voter.
    readiness: Readiness,
    /// The run and the round of its last answer.
    answered: Option<(Id, u16)>,
    /// As of that answer, unless it was under another ring.
    tenure: Option<Tenure>,
}

impl OfNode for Voice {
    fn node(&self) -> NodeId {
        self.node
    }
}

impl OfNode for Holder {
    fn node(&self) -> NodeId {
        self.node
    }
}

/// What a poll may yet come to.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Outlook {
    /// A node that is not silent owes it a reply.
    pub expects_reply: bool,
    /// That is a first reply, or one that a holder has made necessary.
    pub expects_first_reply: bool,
    /// An owner has not replied, and may be only slow.
    pub may_get_reply: bool,
}

impl Outlook {
    const OF_NEWS: Self = Self {
        expects_reply: true,
        expects_first_reply: true,
        may_get_reply: true,
    };
}

impl Poll {
    /// For partitions that all have these owners. The node must have [heard all](Peers::has_heard_all) members.
    pub fn new(turn: &mut Turn, id: Id, owners: Owners, partitions: &[Partition]) -> Self {
        let mut poll = Self {
            waiter: Waiter {
                since: turn.now,
                id,
                is_at_home: false,
                count: 1,
            },
            partitions: partitions.into(),
            owners,
            usual_r: turn.settings.r,
            holders: Roster::new(),
            followed: 0,
            voices: Roster::new(),
            asked_at: turn.now,
            round: 0,
            needed_round: 0,
            first_round: 0,
            is_idle: false,
            covering: Covering::Nothing,
            has_met_another_ring: false,
            awaits_word: !follow(turn, partitions),
            is_hurried: false,
            puts_off_holders: false,
            chosen_r: None,
            hidden: Hidden::Nothing,
            ahead: Vec::new(),
        };
        poll.follow_holders(turn);
        poll
    }

    pub fn with_r(self, chosen_r: Option<usize>) -> Self {
        Self { chosen_r, ..self }
    }

    /// Says whether the holders have just become known, so that it has begun anew and has no votes. Call [`Self::follow_holders`] next.
    pub fn follow_word(&mut self, turn: &mut Turn) -> bool {
        let has_come = self.awaits_word && follow(turn, &self.partitions);
        self.awaits_word &= !has_come;
        if has_come && !self.voices.is_empty() {
            self.end(turn.peers);
            self.round = self.round.saturating_add(1);
            self.first_round = self.round;
            (self.voices, self.covering) = (Roster::new(), Covering::Nothing);
        }
        has_come
    }

    /// Takes on the holders that are now known, unless they have been asked already.
    pub fn follow_holders(&mut self, turn: &mut Turn) {
        if self.awaits_word {
            return;
        }
        let r = self.chosen_r.unwrap_or(self.usual_r);
        let promised_w = ((turn.view.replicas() + 1).saturating_sub(r)).min(turn.settings.w);
        self.hidden =
            turn.hidden_by_failed_disks(&self.partitions, promised_w, |it| self.has_writes_of(it));
        let news = turn.peers.holders.news;
        if std::mem::replace(&mut self.followed, news) == news {
            return;
        }
        for holder in turn.peers.holders.of_any(&self.partitions) {
            let is_same = |it: &Holder| it.backer == holder.backer;
            if !turn.peers.unlisted().contains(&holder.node) && !turn.view.is_present(holder.node) {
                // It has gone, but may yet be listed again.
                self.followed = 0;
            } else if !self.holders.of(holder.node).any(is_same) && !self.has_turned_to(holder.node)
            {
                self.holders.push(holder);
            }
        }
    }

    /// How many votes make a quorum, for a client that has chosen `r` or has not.
    pub fn quorum(&self, r: Option<usize>) -> usize {
        r.unwrap_or(self.usual_r) + usize::from(self.owners.extra.votes)
    }

    /// Whether the only owner that counts toward N has voted, or its caretaker. It needs nobody's word, just as before it had spares.
    pub fn has_sole_owners_vote(&self, turn: &Turn) -> bool {
        turn.view.replicas() == 1
            && self
                .voters()
                .chain(self.caretakers(turn))
                .any(|it| !turn.view.is_spare(it))
    }

    pub fn waiter(&self) -> Waiter {
        self.waiter
    }

    /// Has further replies come under another id.
    pub fn go_on_as(&mut self, id: Id) {
        self.waiter.id = id;
    }

    /// What has been heard, for further rounds whose replies come under `id`.
    pub fn narrowed(&self, id: Id) -> Self {
        Self {
            waiter: Waiter {
                id,
                count: 1,
                ..self.waiter
            },
            partitions: SmallVec::new(),
            owners: self.owners.clone(),
            holders: Roster::new(),
            voices: self.voices.clone(),
            ahead: Vec::new(),
            ..*self
        }
    }

    /// The same for one of its partitions, in which it is to go on asking. It awaits no reply under its old id.
    pub fn only(&self, id: Id, partition: Partition) -> Self {
        let mut poll = self.narrowed(id);
        (poll.partitions, poll.holders) = ([partition].into(), self.holders.clone());
        for voice in poll.voices.iter_mut() {
            (voice.awaited, voice.is_due) = (None, false);
        }
        poll
    }

    /// Call before it asks anybody.
    pub fn stand_for(&mut self, readers: usize) {
        self.waiter.count = readers.try_into().unwrap_or(u16::MAX);
    }

    pub fn first_partition(&self) -> Partition {
        self.partitions[0]
    }

    /// Whether it has met anything that may concern only some of its partitions.
    pub fn is_particular(&self) -> bool {
        self.hidden != Hidden::Nothing
            || self.has_met_another_ring
            || self.has_heard_a_caretaker()
            || self.newcomers().next().is_some()
    }

    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn is_holder(&self, node: NodeId) -> bool {
        self.holders.place(node).is_some()
    }

    pub fn has_turned_to(&self, node: NodeId) -> bool {
        self.voice(node).is_some()
    }

    pub fn has_replied(&self, node: NodeId) -> bool {
        self.voice(node).is_some_and(|it| it.replied.is_some())
    }

    pub fn readiness(&self, node: NodeId) -> Readiness {
        self.voice(node)
            .map_or(Readiness::WriteOnly, |it| it.readiness)
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        let voices = self
            .voices
            .iter()
            .filter(|it| it.readiness == Readiness::Quorum);
        voices.map(|it| it.node)
    }

    /// The [caretakers](crate::readiness::Caretaking) whose word counts as a vote, since nobody who may have their seats has cast one.
    pub fn caretakers(&self, turn: &Turn) -> impl Iterator<Item = NodeId> {
        // A silent successor will not do, since it may be a holder of short writes that the caretaker lacks.
        let has_no_vote = |node: NodeId| {
            self.voice(node)
                .is_some_and(|it| it.answered.is_some() && it.readiness < Readiness::Quorum)
        };
        let counts = move |voice: &&Voice| match voice.tenure {
            // One that has been removed is relieved by nobody.
            Some(Tenure::Caretaker(fellows)) if turn.view.is_present(voice.node) => {
                let mut successors = fellows.successors(&self.owners);
                // It may not have heard of an order.
                let dc = turn.view.dc_of(voice.node);
                turn.view.datacenters().may_have_caretakers(dc)
                    && successors.clone().next().is_some()
                    && successors.all(has_no_vote)
            }
            _ => false,
        };
        self.voices.iter().filter(counts).map(|it| it.node)
    }

    pub fn votes(&self, turn: &Turn) -> usize {
        self.voters().count() + self.caretakers(turn).count()
    }

    pub fn has_heard_a_caretaker(&self) -> bool {
        (self.voices.iter()).any(|it| matches!(it.tenure, Some(Tenure::Caretaker(_))))
    }

    /// The owners that have said that they are still moving in.
    fn newcomers(&self) -> impl Iterator<Item = NodeId> {
        let is_new =
            |it: &&Voice| it.tenure == Some(Tenure::None) && self.owners.contains(&it.node);
        self.voices.iter().filter(is_new).map(|it| it.node)
    }

    /// Whether it is short of `r` votes in a move, and so many owners have answered. A seat has no vote for a moment as it is handed over.
    pub fn awaits_newcomers(&self, turn: &Turn, r: usize) -> bool {
        self.newcomers().next().is_some()
            && turn.peers.has_met_a_voter()
            && self.votes(turn) < r
            && self
                .owners
                .iter()
                .filter(|it| self.has_replied(**it))
                .count()
                >= r
    }

    /// Whether no owner that has replied is being asked again.
    pub fn has_idle_owners(&self) -> bool {
        let mut voices = self.owners.iter().filter_map(|it| self.voice(*it));
        voices.all(|it| it.replied.is_none() || it.awaited.is_none() && !it.is_due)
    }

    /// Whether a [cover](crate::pairs) has voted, and is to count twice since no other voter is prompt. It is not while the others are
    /// both only late: this node may have just been cut off with it.
    pub fn is_covered(&self, turn: &Turn) -> bool {
        let others = || {
            let others = (self.owners.iter()).filter(|it| self.readiness(**it) < Readiness::Quorum);
            others.map(|it| match self.has_replied(*it) {
                true => Standing::Silent,
                false => turn.peers.standing(*it, Duty::Reading),
            })
        };
        self.covering == Covering::Covers
            && !turn.may_be_reverted
            && others().all(|it| it != Standing::Prompt)
            && others().any(|it| it == Standing::Silent)
    }

    /// Takes a reply, which has no vote if the node was unable. Says how far it counts.
    pub fn hear(&mut self, from: NodeId, round: u16, vote: Option<&Vote>) -> Readiness {
        if round < self.first_round {
            return Readiness::WriteOnly;
        }
        let is_first = self.voice(from).is_none_or(|it| it.answered.is_none());
        let digest = self.owners.digest();
        let voice = self.voice_mut(from);
        (voice.awaited, voice.replied) = (None, Some(round));
        let Some(vote) = vote else {
            return Readiness::WriteOnly;
        };
        let at_most = if vote.owners == digest {
            Readiness::Quorum
        } else {
            Readiness::DegradedOnly
        };
        let readiness = vote.readiness.min(at_most);
        if readiness >= voice.readiness {
            (voice.readiness, voice.answered) = (readiness, Some((vote.run, round)));
        }
        voice.tenure = (vote.owners == digest).then_some(vote.tenure);
        let has_a_say = self.owners.contains(&from)
            || vote.readiness == Readiness::Quorum
            || matches!(vote.tenure, Tenure::Caretaker(_));
        self.has_met_another_ring |= vote.owners != digest && has_a_say;
        // A change of owners ends a cover, which may not have heard of it.
        self.covering = self.covering.max(if at_most == Readiness::Quorum {
            vote.covering
        } else {
            Covering::Doubted
        });
        let may_have_let_go = |it: &Holder| it.may_have_let_go(vote);
        if is_first && self.holders.of(from).any(may_have_let_go) {
            self.round = self.round.saturating_add(1);
            self.needed_round = self.round;
        }
        readiness
    }

    /// Has a further node asked.
    pub fn add(&mut self, node: NodeId) {
        self.voice_mut(node).is_due = true;
    }

    /// When every owner of a partition is new at once, only those they took over from can answer.
    pub fn add_previous_owners(&mut self, turn: &Turn) {
        for dc in 0..turn.view.count_dcs() {
            self.add_previous_owners_in(turn, dc, PREVIOUS_OWNERS_ASKED, |_| true);
        }
    }

    /// Asks those who may count in place of the owners that are still moving in. Says whether any had not been asked.
    pub fn add_caretakers(&mut self, turn: &Turn, may_be_refused: bool) -> bool {
        // In a founding all owners are new, and there is no caretaker.
        let may_seek_far =
            may_be_refused && turn.peers.has_met_a_voter() && !turn.peers.is_congested();
        self.seek_caretakers(turn, PREVIOUS_OWNERS_ASKED)
            || may_seek_far && self.seek_caretakers(turn, CARETAKERS_SOUGHT)
    }

    /// A search asks a dozen nodes, and a move may last for hours. So the partition's next read begins with those that counted.
    pub fn remember_caretakers(&self, turn: &mut Turn) {
        let found = (self.owners.digest(), self.caretakers(turn).collect());
        *(turn.peers.caretakers).get_or_insert_with(self.partitions[0], Default::default) = found;
    }

    /// Says whether any had not been asked.
    pub fn recall_caretakers(&mut self, turn: &Turn) -> bool {
        let known = (turn.peers.caretakers.get(self.partitions[0])).filter(|(owners, _)| {
            *owners == self.owners.digest() && self.newcomers().next().is_some()
        });
        let known = known.map_or(&[][..], |(_, nodes)| nodes);
        let will_do = |it: &NodeId| !self.has_turned_to(*it) && turn.peers.will_answer(*it);
        let due = Few::from_iter(known.iter().copied().filter(will_do));
        due.iter().for_each(|it| self.add(*it));
        !due.is_empty()
    }

    fn seek_caretakers(&mut self, turn: &Turn, depth: usize) -> bool {
        let is_in_reach = |node| turn.peers.standing(node, Duty::Reading) != Standing::Silent;
        let mut added = 0;
        for newcomer in SmallVec::<[_; 3]>::from_iter(self.newcomers()) {
            added +=
                self.add_previous_owners_in(turn, turn.view.dc_of(newcomer), depth, is_in_reach);
        }
        added > 0
    }

    /// Those of the first partition, since an answer says how far beyond that it holds. Returns how many.
    fn add_previous_owners_in(
        &mut self,
        turn: &Turn,
        dc: usize,
        depth: usize,
        suits: impl Fn(NodeId) -> bool,
    ) -> usize {
        let (partition, ring) = (self.partitions[0], turn.view.ring());
        let depth = turn.settings.layout.replicas_per_dc + depth;
        let mut added = 0;
        for node in ring.preference_list(dc, partition).take(depth) {
            if !self.has_turned_to(node) && suits(node) {
                self.add(node);
                added += 1;
            }
        }
        added
    }

    /// Whether it expected no reply when it last asked.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Has those asked again that may do better now: owners that did not vote, holders that were unable, and perhaps the voters too.
    pub fn repeat(&mut self, even_voters: bool) {
        let even_voters = even_voters || self.awaits_round();
        self.round = self.round.saturating_add(1);
        for voice in self.voices.iter_mut().filter(|it| it.awaited.is_none()) {
            voice.is_due |= match self.owners.contains(&voice.node) {
                true => even_voters || voice.readiness < Readiness::Quorum,
                false => {
                    voice.answered.is_none()
                        || (self.has_met_another_ring && voice.tenure.is_none())
                }
            };
        }
    }

    /// Whether it lacks the word of some holder that is not silent, or of an owner in the place of one. Or failed disks may hide a write.
    pub fn awaits_holders(&self, peers: &Peers) -> bool {
        self.awaits_word
            || self.awaits_round()
            || self.hidden != Hidden::Nothing
            || (self.has_holders() && !self.wanted_for_holders(peers).is_empty())
    }

    /// Each look at a crowd of holders takes time for them all. So while any has yet to answer, there need be none before this.
    pub fn rests_until(&self, turn: &Turn) -> Option<Time> {
        let crowd = self.holders.len().checked_sub(MOST_HOLDERS_AT_ONCE + 1)?;
        let until = self.asked_at + (REST_PER_HOLDER * crowd as u32).min(LATE_ANSWER);
        let is_awaited = |it: &Voice| {
            (it.awaited.is_some() || it.is_due)
                && self.is_holder(it.node)
                && turn.peers.link(it.node) != Standing::Silent
        };
        (turn.now < until && self.voices.iter().rev().any(is_awaited)).then_some(until)
    }

    /// Asks whoever it must, to hear so many voters and the holders. `question` is told whether it is for a holder.
    pub fn ask(
        &mut self,
        turn: &mut Turn,
        votes: usize,
        question: impl Fn(bool) -> ToReplica,
    ) -> Outlook {
        // The owners must be asked again once the word has come. But if that is late, their copies may do for a hurried read,
        // and the wait for their silence is not to follow the wait for that.
        if self.awaits_word && !self.is_hurried && !turn.peers.is_word_late(&self.partitions) {
            return Outlook::OF_NEWS;
        }
        self.asked_at = turn.now;
        let route = Route::through(turn, &self.owners).for_one_of_many(turn);
        let mut wanted = self.wanted_for_holders(turn.peers);
        wanted.retain(|node| !self.has_replied(*node));
        if turn.peers.is_large()
            && (wanted.len() > MOST_HOLDERS_AT_ONCE || self.puts_off_holders)
            && self.voters().next().is_none()
            && self
                .owners
                .iter()
                .all(|it| turn.peers.standing(*it, Duty::Reading) != Standing::Silent)
        {
            wanted.clear();
        }
        self.probe_behind_late_backers(turn.peers);
        let is_short_of_voters = self.add_voters(turn.peers, &route, votes, &mut wanted);
        let first_replies = wanted.len();
        let further = self
            .voices
            .iter()
            .filter(|it| it.is_due || it.awaited.is_some());
        wanted.extend(further.map(|it| it.node));

        let awaits_fellows = self.hidden == Hidden::Unknown;
        let mut outlook = Outlook {
            expects_reply: awaits_fellows,
            expects_first_reply: awaits_fellows,
            may_get_reply: false,
        };
        for (place, node) in wanted.into_iter().enumerate() {
            if turn.peers.standing(node, Duty::Reading) != Standing::Silent
                || self.is_holder(node) && turn.peers.may_be_only_far(node)
            {
                outlook.expects_reply = true;
                outlook.expects_first_reply |= place < first_replies || !self.has_replied(node);
                self.put(turn, node, &question);
            }
        }
        if is_short_of_voters {
            let is_late = |it: &NodeId| turn.peers.standing(*it, Duty::Reading) != Standing::Prompt;
            if self.owners.iter().any(is_late) {
                route.look_ahead(turn, votes.min(turn.settings.w));
            }
            let is_in_doubt = |it: &NodeId| !self.has_replied(*it) && turn.peers.may_yet_serve(*it);
            outlook.may_get_reply = self.owners.iter().any(is_in_doubt);
        }
        if !is_short_of_voters && route.owners.first() == Some(&turn.me) {
            for &node in &route.owners[1..] {
                if !self.has_turned_to(node) && turn.peers.take_vote_trial(node) {
                    self.put(turn, node, &question);
                }
            }
        }
        if self.awaits_word {
            outlook = Outlook::OF_NEWS;
        }
        self.is_idle = !outlook.expects_reply;
        outlook
    }

    /// To be called when the read ends.
    pub fn end(&self, peers: &mut Peers) {
        for voice in self.voices.iter().filter(|it| it.is_due) {
            peers.stop_waiting(voice.node, self.waiter);
        }
    }

    fn put(&mut self, turn: &mut Turn, node: NodeId, question: impl Fn(bool) -> ToReplica) {
        let (life, waiter, is_holder) = (turn.peers.life(node), self.waiter, self.is_holder(node));
        let tag = Tag {
            id: waiter.id,
            round: self.round,
        };
        let is_owner = self.owners.contains(&node);
        if is_owner
            && !self.ahead.is_empty()
            && !self.has_turned_to(node)
            && let Some(returned) = pushing::returned(turn, node, self.has_holders())
        {
            (self.ahead.iter()).for_each(|it| _ = it.push(turn, node, returned));
        }
        let voice = self.voice_mut(node);
        if voice.awaited != Some(life) {
            let is_sent = (turn.peers).request(node, tag, waiter, 0, || {
                Request::Replica(question(is_holder))
            });
            (voice.awaited, voice.is_due) = (is_sent.then_some(life), !is_sent);
            turn.counters.holders_asked += u64::from(is_sent && is_holder && !is_owner);
        }
    }

    /// Says whether too few of them are prompt.
    fn add_voters(&self, peers: &Peers, route: &Route, votes: usize, wanted: &mut Few) -> bool {
        let standing = |node: &NodeId| peers.standing(*node, Duty::Reading);
        // Each holder that has yet to answer may call for a round.
        if self.awaits_round() && wanted.is_empty() {
            let may_answer_it = |it: &NodeId| {
                self.voice(*it)
                    .is_none_or(|it| it.replied < Some(self.needed_round))
            };
            let rank = |it: &NodeId| {
                (
                    standing(it),
                    self.readiness(*it) < Readiness::Quorum && self.has_replied(*it),
                )
            };
            wanted.extend(
                route
                    .owners
                    .iter()
                    .copied()
                    .filter(may_answer_it)
                    .min_by_key(rank),
            );
        }
        let missing = votes.saturating_sub(self.voters().count());
        let mut left = route.owners.clone();
        left.retain(|it| !self.has_replied(*it));
        let is_short = left.iter().filter(|it| peers.will_answer(**it)).count() < missing;
        if !is_short {
            // Those that are asked anyway come first, so that a read in a rejoin still asks only one node far away.
            left.sort_by_key(|it| {
                (
                    !peers.will_answer(*it),
                    !self.has_turned_to(*it) && !wanted.contains(it),
                    peers.is_catching_up(*it),
                    !peers.answers_promptly(*it),
                )
            });
            left.truncate(missing);
        }
        wanted.extend(left);
        is_short
    }

    /// For each holder that has yet to be heard: its backer if that will do, or else itself.
    fn wanted_for_holders(&self, peers: &Peers) -> Few {
        let has_answered = |node| self.voice(node).is_some_and(|it| it.answered.is_some());
        let is_in_reach = |node: &NodeId| peers.standing(*node, Duty::Reading) != Standing::Silent;
        let is_in_reach =
            |node: &NodeId| is_in_reach(node) && !peers.was_warming_up(*node, self.waiter.since);
        let waits_for_all = self.waits_for_late_backers(peers);
        let may_back = |Voter { node, run }| {
            self.owners.contains(&node)
                && !self.has_replied(node)
                && (waits_for_all || peers.will_back(node))
                && is_in_reach(&node)
                && peers.run(node).is_none_or(|it| it == run)
        };
        let mut wanted = Few::new();
        for holder in self.holders.iter().filter(|it| !has_answered(it.node)) {
            match holder.backer {
                Some(backer) if self.has_backed(backer) => {}
                Some(backer) if may_back(backer) => wanted.push(backer.node),
                _ if is_in_reach(&holder.node) || peers.may_be_only_far(holder.node) => {
                    wanted.push(holder.node)
                }
                _ => wanted.extend(
                    self.owners
                        .iter()
                        .copied()
                        .filter(|it| is_in_reach(it) && !self.has_replied(*it)),
                ),
            }
        }
        wanted
    }

    /// Whether it has no voter to spare. To ask the holders of a late one would make lateness add work, and spare no wait.
    fn waits_for_late_backers(&self, peers: &Peers) -> bool {
        let in_reach = self.owners.iter().filter(|it| !peers.is_absent(**it));
        self.has_holders() && !self.is_hurried && in_reach.count() <= self.quorum(self.chosen_r)
    }

    /// A backer and its holders may have died together, and the waits for their silence are to run together too.
    fn probe_behind_late_backers(&self, peers: &mut Peers) {
        for holder in self.holders.iter() {
            if let Some(Voter { node, .. }) = holder.backer
                && peers.link(node) == Standing::Late
                && !peers.will_back(node)
                && !self.has_replied(node)
                && !peers.is_congested()
            {
                peers.probe(holder.node);
            }
        }
    }

    fn has_backed(&self, Voter { node, run }: Voter) -> bool {
        let voter = self
            .voice(node)
            .filter(|it| it.readiness == Readiness::Quorum);
        voter
            .and_then(|it| it.answered)
            .is_some_and(|(answered_in, _)| answered_in == run)
    }

    /// Whether the holder or its backer has shown its copy.
    fn has_writes_of(&self, holder: &Holder) -> bool {
        let has_shown = |it: &Voice| {
            it.answered.is_some()
                && (it.readiness > Readiness::WriteOnly || self.is_holder(it.node))
        };
        self.voice(holder.node).is_some_and(has_shown)
            || holder.backer.is_some_and(|it| self.has_backed(it))
    }

    fn awaits_round(&self) -> bool {
        let is_recent = |it: &Voice| {
            it.readiness == Readiness::Quorum
                && it
                    .answered
                    .is_some_and(|(_, round)| round >= self.needed_round)
        };
        self.needed_round > 0 && !self.voices.iter().any(is_recent)
    }

    fn voice(&self, node: NodeId) -> Option<&Voice> {
        self.voices.of(node).next()
    }

    fn voice_mut(&mut self, node: NodeId) -> &mut Voice {
        let place = self.voices.place(node);
        let place = place.unwrap_or_else(|| {
            let (readiness, awaited, answered) = (Readiness::WriteOnly, None, None);
            self.voices.push(Voice {
                node,
                awaited,
                is_due: false,
                replied: None,
                readiness,
                answered,
                tenure: None,
            });
            self.voices.len() - 1
        });
        &mut self.voices[place]
    }
}

/// Says whether the holders of all these partitions are known.
fn follow(turn: &mut Turn, partitions: &[Partition]) -> bool {
    partitions
        .iter()
        .filter(|it| !turn.peers.follow_partition(**it))
        .count()
        == 0
}
