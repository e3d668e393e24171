//! The nodes that one write is stored on, and when it is saved.
//!
//! A write is **full** when W voters of one ring have it on disk. Any other is **short**, and needs W copies whose nodes have
//! told its readers that they hold it. A write waits for voters that are only late. It becomes short when they cannot
//! make it full, or have had [`PATIENCE`] while others are prompt.
//!
//! A voter that has [promised](crate::pairs) counts only together with its partner.
//!
//! Lateness adds no copy. A stand-in gets one only in the place of a node that is silent or stuck, or for a write that is short.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition};
use smallvec::SmallVec;

use crate::serve::peers::Life;
use crate::serve::route::{Reach, Route, STAND_INS};
use crate::serve::{
    Acknowledgement, Audience, Duty, Keeping, Peers, Quorum, Spread, Standing, Turn, Voter,
};
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::timing::serve::{ASK_AGAIN_AFTER, HUNG_PATIENCE, LONG_ROUND_TRIP, PATIENCE};
use crate::{Level, Time};

#[derive(Clone)]
pub(super) struct Copies {
    pub asked: Quorum,
    pub w: usize,
    pub owners: Owners,
    /// The owners come first.
    pub targets: SmallVec<[Target; 3]>,
    /// When the first was sent, on the clock that counts pauses.
    began: Time,
    /// The home merged it as a voter, within [`ACKNOWLEDGEMENT_LIFE`]. A voter that confirms it and then loses its disk
    /// gets it back from there before it votes again. Otherwise only confirmations that came as soon make it full.
    is_kept: bool,
    pub is_short: bool,
    /// The home has failed to back it. That is final, since each change has every copy sent again.
    is_unbacked: bool,
    /// It only widens, for the same reason.
    audience: Audience,
}

/// A node that has the write, or is to.
#[derive(Clone)]
pub(super) struct Target {
    pub node: NodeId,
    life: Life,
    /// What it was last sent, and in which round.
    pub sent: Option<(Keeping, u16)>,
    sent_at: Time,
    /// It was unable, and is left alone until then.
    pub rests_until: Option<Time>,
    /// Its word that it has the write at least in memory.
    word: Option<Acknowledgement>,
    /// It is on its disk, and whether that was heard within [`ACKNOWLEDGEMENT_LIFE`].
    stored: Option<bool>,
    /// It has confirmed what it was last sent, and not only an earlier round.
    is_up_to_date: bool,
    is_announced: bool,
    has_rejected: bool,
    /// It was out of reach at some time since the write became short.
    was_away: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Saved {
    Full,
    Short,
}

impl Target {
    fn new(peers: &Peers, node: NodeId) -> Self {
        Self {
            node,
            life: peers.life(node),
            sent: None,
            sent_at: Time::default(),
            rests_until: None,
            word: None,
            stored: None,
            is_up_to_date: false,
            is_announced: false,
            has_rejected: false,
            was_away: false,
        }
    }

    pub fn has_stored(&self) -> bool {
        self.stored.is_some()
    }

    pub fn standing(&self, peers: &Peers) -> Standing {
        let at_best = if self.has_rejected {
            Standing::Silent
        } else if self.rests_until.is_some() {
            Standing::Stuck
        } else {
            Standing::Prompt
        };
        peers.standing(self.node, Duty::Storing).max(at_best)
    }

    fn partners(&self) -> impl Iterator<Item = NodeId> {
        self.word
            .iter()
            .flat_map(|it| &it.promised)
            .map(|(node, _)| *node)
    }

    /// Whether it had promised that node alone when it merged the write, and knew of no later run than the one which has confirmed.
    fn is_paired_with(&self, other: &Self) -> bool {
        (self.word.as_ref().zip(other.word.as_ref()))
            .is_none_or(|(own, theirs)| own.promised == [(other.node, Some(theirs.run))])
    }

    /// Whether nothing more is needed of it.
    fn is_done(&self, is_short: bool) -> bool {
        self.has_stored() && (self.is_announced || !is_short)
    }
}

impl Copies {
    pub fn new(turn: &Turn, owners: Owners, asked: Quorum) -> Self {
        let targets = owners
            .iter()
            .map(|it| Target::new(turn.peers, *it))
            .collect();
        Self {
            asked,
            w: asked.under(turn.view.datacenters()),
            owners,
            targets,
            began: turn.real_now,
            is_kept: false,
            is_short: false,
            is_unbacked: false,
            audience: Audience::Followers,
        }
    }

    pub fn merged(&mut self, turn: &Turn, from: NodeId, word: Acknowledgement, is_on_disk: bool) {
        let is_early = turn.real_now - self.began < ACKNOWLEDGEMENT_LIFE;
        self.is_kept |= from == turn.me && is_early && self.is_from_voter(from, &word);
        if let Some(target) = self.target_mut(from) {
            target.stored = target.stored.or(is_on_disk.then_some(is_early));
            target.word = Some(word);
            target.rests_until = None;
        }
    }

    pub fn confirmed(&mut self, from: NodeId, round: u16) {
        if let Some(target) = self.target_mut(from) {
            target.is_up_to_date |= target.sent.is_some_and(|(_, sent)| sent == round);
        }
    }

    pub fn announced(&mut self, from: NodeId, round: u16) {
        if let Some(target) = self.target_mut(from) {
            target.is_announced |= target.sent.is_some_and(|(_, sent)| sent == round);
        }
    }

    pub fn unable(&mut self, from: NodeId, now: Time) {
        if let Some(target) = self.target_mut(from) {
            (target.sent, target.rests_until) = (None, Some(now + 4 * ASK_AGAIN_AFTER));
        }
    }

    /// Has the node sent the delta anew.
    pub fn send_again(&mut self, node: NodeId) {
        if let Some(target) = self.target_mut(node) {
            target.sent = None;
        }
    }

    pub fn rejected(&mut self, from: NodeId) {
        if let Some(target) = self.target_mut(from) {
            target.has_rejected = true;
        }
    }

    pub fn is_rejected(&self) -> bool {
        self.targets.iter().any(|it| it.has_rejected)
    }

    pub fn note_sent(&mut self, place: usize, keeping: Keeping, round: u16, now: Time) {
        let target = &mut self.targets[place];
        (target.sent_at, target.is_up_to_date) = (now, false);
        (target.sent, target.is_announced) = (Some((keeping, round)), false);
    }

    pub fn is_from_voter(&self, from: NodeId, word: &Acknowledgement) -> bool {
        word.owners == Some(self.owners.digest()) && self.owners.contains(&from)
    }

    /// Those that have reported on it: the home, which does so at once, and the others that have it on disk.
    pub fn voters(&self, home: NodeId) -> impl Iterator<Item = Voter> {
        let reporters = self
            .targets
            .iter()
            .filter(move |it| it.has_stored() || it.node == home);
        reporters.filter_map(|&Target { node, ref word, .. }| {
            let word = word
                .as_ref()
                .filter(|word| self.is_from_voter(node, word))?;
            Some(Voter {
                node,
                run: word.run,
            })
        })
    }

    fn voting(&self) -> impl Iterator<Item = (&Target, &Acknowledgement)> {
        let stored = self.targets.iter().filter(|it| it.has_stored());
        let words = stored.filter_map(|it| Some((it, it.word.as_ref()?)));
        words.filter(|(it, word)| self.is_from_voter(it.node, word))
    }

    fn target_mut(&mut self, node: NodeId) -> Option<&mut Target> {
        self.targets.iter_mut().find(|it| it.node == node)
    }

    fn target(&self, node: NodeId) -> Option<&Target> {
        self.targets.iter().find(|it| it.node == node)
    }

    /// A node that has begun another life may have lost what it confirmed.
    pub fn forget_past_lives(&mut self, peers: &Peers) {
        for target in self
            .targets
            .iter_mut()
            .filter(|it| it.life != peers.life(it.node))
        {
            *target = Target::new(peers, target.node);
        }
    }

    /// An owner that is cut off cannot know that it has been removed or replaced. So one alone needs another's word.
    fn votes_needed(&self) -> usize {
        let is_in_doubt =
            self.voting().next().is_some() && !self.voting().any(|(_, word)| word.is_vouched_for);
        self.w.max(if is_in_doubt {
            self.owners.len().min(2)
        } else {
            1
        })
    }

    /// The most votes that count together. `prospect` says whether a node has the write on disk or is expected to, and whether early.
    ///
    /// A voter may confirm, lose its disk, and vote again by a cover that has yet to get the write. That takes longer than early
    /// confirmations can lie apart. Nor can it happen if the cover is the home, or has synced from that since it merged the write.
    /// Any other cover would have known of the later run.
    fn votes(&self, home: NodeId, prospect: impl Fn(&Target) -> Option<bool>) -> usize {
        let voters = || {
            let may_vote = |it: &&Target| {
                (it.word.as_ref()).is_none_or(|word| self.is_from_voter(it.node, word))
            };
            self.targets[..self.owners.len()].iter().filter(may_vote)
        };
        // A write to one node is promised only to a read of all.
        if self.w == 1 || voters().all(|it| it.partners().next().is_none()) {
            return voters()
                .filter_map(prospect)
                .filter(|is_early| self.is_kept || *is_early)
                .count();
        }
        let of = |node: NodeId| self.target(node).and_then(&prospect);
        let is_early = |it: &&Target| {
            it.partners()
                .chain([it.node])
                .all(|node| of(node) == Some(true))
        };
        let early = voters().filter(is_early).count();
        let Some(own) =
            voters().find(|it| it.node == home && self.is_kept && prospect(it).is_some())
        else {
            return early;
        };
        let others = || voters().filter(|it| it.node != home && prospect(it).is_some());
        let counts_with_home = |it: &&Target| {
            own.partners().all(|node| node == it.node)
                && (it.partners().all(|node| node == home)
                    || others().any(|other| {
                        other.node != it.node
                            && it.is_paired_with(other)
                            && other.is_paired_with(it)
                    }))
        };
        early.max(1 + others().filter(counts_with_home).count())
    }

    /// While a data center comes or goes, a full write is on further owners. A spare needs no vote for that: it will have the
    /// write when it has one.
    fn has_extra_disks(&self, turn: &Turn, prospect: impl Fn(&Target) -> Option<bool>) -> bool {
        let is_idle_spare = |it: &&Target| {
            turn.view.is_spare(it.node)
                && (it.word.as_ref()).is_some_and(|word| !self.is_from_voter(it.node, word))
        };
        let spares = self.targets[..self.owners.len()]
            .iter()
            .filter(is_idle_spare);
        let spares = spares
            .filter_map(&prospect)
            .filter(|came_early| self.is_kept || *came_early);
        let extra = usize::from(self.owners.extra.disks);
        extra == 0 || self.votes(turn.me, &prospect) + spares.count() >= self.w + extra
    }

    pub fn verdict(&self, turn: &Turn) -> Option<Saved> {
        if self.has_extra_disks(turn, |it| it.stored)
            && self.votes(turn.me, |it| it.stored) >= self.votes_needed()
        {
            return Some(Saved::Full);
        }
        let keeping = self.keeping(turn);
        let is_held = |it: &&Target| {
            it.has_stored() && it.is_announced && it.sent.is_some_and(|(sent, _)| sent == keeping)
        };
        let is_backed = match keeping {
            Keeping::Holding {
                backer: Some(_), ..
            } => self.is_backed(turn) && self.target(turn.me).is_some_and(|it| it.word.is_some()),
            _ => true,
        };
        (self.is_short && is_backed && self.targets.iter().filter(is_held).count() >= self.w)
            .then_some(Saved::Short)
    }

    /// What the nodes are to take on. The home backs them if it votes, unless its own copy is late.
    pub fn keeping(&self, turn: &Turn) -> Keeping {
        if !self.is_short {
            return Keeping::Plain;
        }
        let w = match turn.settings.level >= Level::V14 {
            true => self.w as u8,
            false => Spread::UNKNOWN_W,
        };
        let audience = self.audience;
        Keeping::Holding {
            backer: (!self.is_unbacked).then_some(Voter {
                node: turn.me,
                run: turn.run,
            }),
            spread: Spread { audience, w },
        }
    }

    /// Followers are enough only if two of the nodes that a new reader calls will know of the write.
    pub fn choose_audience(&mut self, peers: &Peers, partition: Partition) {
        let is_unusual = |it: &Target| {
            it.standing(peers) != Standing::Silent && !peers.has_in_scope(it.node, partition)
        };
        if self.is_short && (self.w < 2 || self.targets.iter().any(is_unusual)) {
            self.audience = Audience::Everybody;
        }
    }

    fn is_backed(&self, turn: &Turn) -> bool {
        self.owners.contains(&turn.me)
            && self.target(turn.me).is_some_and(|own| match &own.word {
                Some(word) => self.is_from_voter(turn.me, word),
                // A busy home is late at storing, and still merges its own copy at once.
                None if own.sent.is_none() => own.standing(turn.peers) <= Standing::Late,
                None => own.standing(turn.peers) == Standing::Prompt,
            })
    }

    /// Whether so many of the owners that may vote stand at least this well that they can make it full.
    pub fn can_be_full(&self, turn: &Turn, at_worst: Standing) -> bool {
        let is_early = turn.real_now - self.began < ACKNOWLEDGEMENT_LIFE;
        let prospect = |it: &Target| {
            it.stored
                .or_else(|| (it.standing(turn.peers) <= at_worst).then_some(is_early))
        };
        self.has_extra_disks(turn, prospect) && self.votes(turn.me, prospect) >= self.votes_needed()
    }

    /// Decides whether a write that is not saved yet is short, and adds the nodes that it then needs.
    pub fn press(&mut self, turn: &mut Turn, entry: NodeId, age: Duration) {
        if age >= PATIENCE || !self.can_be_full(turn, Standing::Late) {
            self.look_further(turn, entry, age);
        }
        self.is_unbacked |= self.is_short && !self.is_backed(turn);
    }

    fn look_further(&mut self, turn: &mut Turn, entry: NodeId, age: Duration) {
        let route = Route::through(turn, &self.owners);
        let reach = &route.reach(turn, self.w, age);
        let has_better_nodes = route.has_prompt(turn, self.w, reach);
        let peers = &*turn.peers;
        self.is_short |= has_better_nodes || !self.can_be_full(turn, Standing::Stuck);
        if has_better_nodes && age >= PATIENCE {
            let is_prompt = |copies: &Self, node| match copies.target(node) {
                Some(it) if it.is_announced => true,
                Some(it) => {
                    it.standing(peers) == Standing::Prompt
                        && (it.is_up_to_date || turn.now - it.sent_at < LONG_ROUND_TRIP)
                }
                None => peers.stores_promptly(node),
            };
            // Only the entry's link has shown that it can carry this write.
            let has_failed =
                |it: &Target| !is_prompt(self, it.node) && turn.now - it.sent_at <= age - PATIENCE;
            if *reach == Reach::Everybody
                && self.targets[self.owners.len()..].iter().any(has_failed)
            {
                self.add(peers, [entry].into_iter(), 1);
            }
            _ = self.fall_back(turn, reach, |it, node| {
                is_prompt(it, node) && peers.was_alarmed(node, age)
            }) || self.fall_back(turn, reach, is_prompt);
        } else if age >= HUNG_PATIENCE {
            let works = |copies: &Self, node| {
                peers.standing(node, Duty::Storing) != Standing::Silent
                    && (copies
                        .target(node)
                        .is_some_and(|it| it.is_done(copies.is_short))
                        || peers.has_stored_since(node, turn.now.saturating_sub(age / 2)))
            };
            if self.is_short || !self.owners.iter().all(|it| works(self, *it)) {
                self.is_short |= self.fall_back(turn, reach, works);
            }
        }
    }

    /// Adds nodes until W of them suit. Says whether there are so many.
    fn fall_back(
        &mut self,
        turn: &Turn,
        reach: &Reach,
        suits: impl Fn(&Self, NodeId) -> bool,
    ) -> bool {
        let suiting = self.targets.iter().filter(|it| suits(self, it.node));
        let missing = self.w.saturating_sub(suiting.count());
        if missing == 0 {
            return true;
        }
        let route = Route::through(turn, &self.owners);
        let more = route
            .within(reach)
            .filter(|it| self.target(*it).is_none() && suits(self, *it));
        let more = SmallVec::<[_; 3]>::from_iter(more.take(missing));
        let has_enough = more.len() == missing;
        if has_enough {
            self.add(turn.peers, more.into_iter(), missing);
        }
        has_enough
    }

    /// Whether a short write can do without a node that may be beyond a cut. It would become a holder, and tell every member, as that heals.
    pub fn can_spare(&mut self, peers: &Peers, place: usize) -> bool {
        if !self.is_short {
            return false;
        }
        for target in &mut self.targets {
            target.was_away |= peers.may_be_beyond_a_cut(target.node);
        }
        let is_prompt = |it: &&Target| !it.was_away && it.standing(peers) == Standing::Prompt;
        self.targets[place].was_away && self.targets.iter().filter(is_prompt).count() >= self.w
    }

    pub fn needs_the_stuck(&self, turn: &Turn) -> bool {
        match self.is_short {
            true => {
                self.targets
                    .iter()
                    .filter(|it| it.is_announced || it.standing(turn.peers) <= Standing::Late)
                    .count()
                    < self.w
            }
            false => !self.can_be_full(turn, Standing::Late),
        }
    }

    /// Adds a stand-in for each node that is silent or stuck, and tells the nodes of a short write of each other. Says whether W nodes
    /// may yet have the write.
    pub fn make_up_numbers(&mut self, turn: &mut Turn) -> bool {
        let has_enough = self.add_stand_ins(turn);
        if self.is_short {
            let mut holders = SmallVec::<[_; 3]>::new();
            for place in 0..self.targets.len() {
                let is_spared = self.can_spare(turn.peers, place);
                let target = &self.targets[place];
                let holds = (target.sent).is_some_and(|(sent, _)| sent != Keeping::Plain);
                let is_due = !is_spared && target.standing(turn.peers) != Standing::Silent;
                holders.extend((holds || is_due).then_some(target.node));
            }
            turn.tell_company(self.w, &holders);
        }
        has_enough
    }

    fn add_stand_ins(&mut self, turn: &Turn) -> bool {
        let peers = &*turn.peers;
        let in_prospect = self
            .targets
            .iter()
            .filter(|it| it.is_done(self.is_short) || it.standing(peers) <= Standing::Late)
            .count();
        let missing = self.owners.len().max(self.w).saturating_sub(in_prospect);
        if missing == 0 {
            return true;
        }
        let route = Route::through(turn, &self.owners);
        let at_worst = |worst| {
            route
                .others()
                .filter(move |it| peers.standing(*it, Duty::Storing) <= worst)
        };
        // In a large cluster a spare copy is not worth a holder that every member must hear of.
        let reach = if peers.is_large() {
            STAND_INS
        } else {
            usize::MAX
        };
        let spares = (route.others().take(reach))
            .filter(|it| peers.standing(*it, Duty::Storing) <= Standing::Late);
        self.add(peers, spares, missing);
        let lacking = |copies: &Self| {
            let may_store = |it: &&Target| {
                it.is_done(copies.is_short) || it.standing(peers) != Standing::Silent
            };
            copies
                .w
                .saturating_sub(copies.targets.iter().filter(may_store).count())
        };
        self.add(peers, at_worst(Standing::Late), lacking(self));
        self.add(peers, at_worst(Standing::Stuck), lacking(self));
        lacking(self) == 0
    }

    pub fn add(&mut self, peers: &Peers, candidates: impl Iterator<Item = NodeId>, count: usize) {
        let wanted = self.targets.len() + count;
        for node in candidates.take_while(|_| count > 0) {
            if self.target(node).is_none() {
                self.targets.push(Target::new(peers, node));
            }
            if self.targets.len() == wanted {
                break;
            }
        }
    }
}
