//! The order in which nodes are turned to for a partition. Every node of a data center has the same.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition};
use smallvec::SmallVec;

use super::{Audience, Concern, Duty, Standing, Turn, Wake};
use crate::membership::View;
use crate::timing::serve::{
    ALARM_AFTER, HUNG_PATIENCE, OWNERS_PATIENCE, PROBE_PAUSE, STAND_INS_PATIENCE,
};
use crate::timing::write::ANSWER_WITHIN;

/// The neighbours of an owner that stand in for absent ones.
pub(crate) const STAND_INS: usize = 2;
/// An alarm goes to no more nodes than this that have yet to show that they answer.
const MOST_ALARMED_IN_DOUBT: usize = 12;

pub(super) type Few = SmallVec<[NodeId; 5]>;

#[derive(PartialEq)]
pub(super) enum Reach {
    Only(Few),
    Everybody,
}

/// The owners, nearest first, then the stand-ins of the nearest, and then everybody else.
pub(super) struct Route<'a> {
    view: &'a View,
    pub owners: Few,
    /// Whose neighbours follow the owners: the first owner in this data center, if there is one.
    anchor: NodeId,
    dc: usize,
    /// Hundreds of entries may be in the same trouble as this one, so it must not ask every member while the few are only slow.
    is_one_of_many: bool,
}

impl<'a> Route<'a> {
    pub fn of(turn: &Turn<'a>, partition: Partition) -> Self {
        Self::through(turn, &turn.view.ring().owners(partition))
    }

    pub fn through(turn: &Turn<'a>, owners: &Owners) -> Self {
        let (view, dc) = (turn.view, turn.dc);
        let mut owners = Few::from_slice(owners);
        let is_near = |node: &NodeId| view.dc_of(*node) == dc;
        let anchor = owners.iter().copied().find(is_near).unwrap_or(turn.me);
        owners.sort_by_key(|it| {
            (
                *it != turn.me,
                (!is_near(it)).then(|| turn.peers.distance(*it)),
            )
        });
        Self {
            view,
            owners,
            anchor,
            dc,
            is_one_of_many: false,
        }
    }

    /// For the entry of a request that many others may have too.
    pub fn for_one_of_many(self, turn: &Turn) -> Self {
        let is_one_of_many = turn.peers.is_large() && !self.owners.contains(&turn.me);
        Self {
            is_one_of_many,
            ..self
        }
    }

    /// Every member but the owners.
    pub fn others(&self) -> impl Iterator<Item = NodeId> {
        self.view
            .ring()
            .neighbours(self.dc, self.anchor, &self.owners)
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.owners.iter().copied().chain(self.others())
    }

    /// The owners and the stand-ins.
    pub fn few(&self) -> Few {
        self.all().take(self.owners.len() + STAND_INS).collect()
    }

    /// Which of the [others](Self::others) a write may turn to because nodes are late. One beyond the stand-ins must tell every
    /// member that it holds the write. In an overload that makes more nodes late, and each of their writes then finds further ones.
    /// On the small side of a cut every write is late. So in both it goes further only if the few are too slow for its bound, and only to
    /// outposts, which are not chosen again for a while.
    pub fn reach(&self, turn: &mut Turn, w: usize, age: Duration) -> Reach {
        let may_gain = age >= HUNG_PATIENCE || !turn.peers.is_on_a_small_side();
        if may_gain && turn.peers.are_most_calm(turn.view.present()) {
            return Reach::Everybody;
        }
        let mut nodes = Few::from_iter(self.others().take(STAND_INS));
        let will_do = |it: &&NodeId| turn.peers.stores_in_time(**it);
        if age >= STAND_INS_PATIENCE && self.owners.iter().chain(&nodes).filter(will_do).count() < w
        {
            let further = self.others().skip(STAND_INS);
            nodes.extend(turn.peers.outposts(self.anchor, w, further).iter().copied());
        }
        Reach::Only(nodes)
    }

    /// The [others](Self::others) within that reach.
    pub fn within(&self, reach: &Reach) -> impl Iterator<Item = NodeId> {
        let (all, only) = match reach {
            Reach::Everybody => (Some(self.others()), &[][..]),
            Reach::Only(nodes) => (None, &nodes[..]),
        };
        all.into_iter().flatten().chain(only.iter().copied())
    }

    /// Whether `w` nodes within that reach are prompt at storing.
    pub fn has_prompt(&self, turn: &mut Turn, w: usize, reach: &Reach) -> bool {
        let is_prompt = |it: &&NodeId| turn.peers.stores_promptly(**it);
        match reach {
            Reach::Only(nodes) => self.owners.iter().chain(nodes).filter(is_prompt).count() >= w,
            Reach::Everybody => turn.peers.has_prompt(w, self.view.present()),
        }
    }

    /// Some node is late. This finds out about those that would take its place, so that the waits for them run together.
    /// If fewer than `needed` owners are prompt, a write may have to be short, and so wait for every member.
    pub fn look_ahead(&self, turn: &mut Turn, needed: usize) {
        if turn.peers.is_congested() {
            return (self.owners.iter()).for_each(|node| turn.peers.probe(*node));
        }
        let few = self.few();
        few.iter().for_each(|node| turn.peers.probe(*node));
        let (peers, lately) = (&*turn.peers, turn.now.saturating_sub(PROBE_PAUSE));
        let is_prompt = |it: &&NodeId| peers.link(**it) == Standing::Prompt;
        // One behind a full link, or a cut that has just healed, is late too. But its answers keep coming.
        let may_be_lost = |it: &NodeId| {
            peers.link(*it) == Standing::Late
                && (!peers.is_large() || !peers.has_answered_since(*it, lately))
        };
        if self.owners.iter().filter(is_prompt).count() < needed
            && self.owners.iter().any(may_be_lost)
        {
            // If their disks are slow, further nodes must be alarmed in time too.
            if turn.peers.is_large() && self.owners.contains(&turn.me) {
                (few[self.owners.len()..].iter()).for_each(|node| turn.peers.try_disk(*node));
            }
            self.raise_alarm(turn, needed, Concern::Cut, PROBE_PAUSE);
        }
    }

    /// Finds out what a write of this age must know, if it is to be saved in time on any `w` nodes: first who is silent, and
    /// then whose disks are prompt.
    pub fn prepare(&self, turn: &mut Turn, w: usize, age: Duration) {
        // Rounds are dear in a large cluster, and most writes that have had to leave a home or a witness are saved within another
        // pause. So it is given that, unless long links leave no time to spare.
        let is_far = |it: &NodeId| 3 * turn.peers.round_trip(*it) >= PROBE_PAUSE;
        let is_due = age >= ALARM_AFTER + PROBE_PAUSE
            || !turn.peers.is_large()
            || self.owners.iter().any(is_far);
        if is_due && age < ANSWER_WITHIN {
            self.raise_alarm(turn, w, Concern::Delay, age);
            if self.may_need_anybody(turn, w) && !turn.peers.has_prompt(w, self.view.present()) {
                turn.peers.recall_the_silent();
            }
        }
        if age >= OWNERS_PATIENCE {
            if self.may_need_anybody(turn, w) && !self.are_disks_only_slow(turn) {
                turn.counters.searches += u64::from(turn.peers.search(self.view.present()));
            }
            if turn.peers.is_large() && !turn.peers.is_congested() {
                let hopeful = self
                    .all()
                    .filter(|it| turn.peers.standing(*it, Duty::Storing) == Standing::Prompt);
                let hopeful = Few::from_iter(hopeful.take(w + STAND_INS));
                (hopeful.into_iter()).for_each(|node| turn.peers.try_disk(node));
            }
        }
    }

    /// Whether it is worth looking beyond the few. In a large cluster it is not while enough of them may do.
    fn may_need_anybody(&self, turn: &Turn, needed: usize) -> bool {
        let is_prompt = |it: &NodeId| match turn.peers.link(*it) {
            Standing::Late => !turn.peers.is_worth_a_sweep(*it),
            _ if self.is_one_of_many => turn.peers.standing(*it, Duty::Storing) < Standing::Stuck,
            _ => turn.peers.standing(*it, Duty::Storing) == Standing::Prompt,
        };
        let others = self.few().into_iter().filter(|it| *it != turn.me);
        !turn.peers.is_large()
            || others.filter(is_prompt).count() + usize::from(is_prompt(&turn.me)) < needed.max(2)
    }

    /// Whether some of the few may be late only because so many entries are turning to them.
    pub fn may_be_swamped(&self, turn: &Turn) -> bool {
        let is_swamped = |it: &NodeId| {
            turn.peers.link(*it) == Standing::Late && !turn.peers.is_worth_a_sweep(*it)
        };
        self.is_one_of_many && self.few().iter().any(is_swamped)
    }

    /// Whether the disks at hand are late but will still do in time, as when all are overloaded. A large cluster is then not searched.
    fn are_disks_only_slow(&self, turn: &Turn) -> bool {
        let (peers, few) = (&*turn.peers, self.few());
        let standing = |it: &NodeId| peers.standing(*it, Duty::Storing);
        let is_slow = |it: &NodeId| {
            standing(it) == Standing::Late
                && peers.has_stored_since(*it, turn.now.saturating_sub(OWNERS_PATIENCE))
        };
        peers.is_large()
            && few.iter().chain([&turn.me]).any(is_slow)
            && few.iter().all(|it| standing(it) != Standing::Stuck)
    }

    /// Has those that may soon be holders probe all whom they would tell. The trouble is of this `age`.
    fn raise_alarm(&self, turn: &mut Turn, needed: usize, concern: Concern, age: Duration) {
        if turn.peers.is_congested() {
            return;
        }
        let is_wide = self.may_need_anybody(turn, needed);
        if is_wide {
            turn.peers.probe_members(concern);
        }
        let audience = match is_wide || needed < 2 {
            true => Audience::Everybody,
            false => Audience::Followers,
        };
        let lately = turn.now.saturating_sub(age);
        let (mut sure, mut in_doubt) = (0, 0);
        let enough = self.owners.len().max(needed) + STAND_INS;
        let mut prompt = 0;
        for (place, node) in self.all().enumerate() {
            if !is_wide && place >= self.owners.len() + STAND_INS && prompt >= needed {
                break;
            }
            prompt += usize::from(turn.peers.standing(node, Duty::Storing) == Standing::Prompt);
            if turn.peers.link(node) != Standing::Prompt {
                continue;
            }
            let is_sure = turn.peers.has_answered_since(node, lately)
                && turn.peers.standing(node, Duty::Storing) == Standing::Prompt;
            if is_sure || in_doubt < MOST_ALARMED_IN_DOUBT {
                turn.peers.alarm(node, concern, audience);
            }
            if is_wide && turn.peers.is_large() && !is_sure && sure + in_doubt < enough {
                turn.peers.probe(node);
            }
            match is_sure {
                true => sure += 1,
                false => in_doubt += 1,
            }
            if sure == enough {
                break;
            }
        }
    }
}

/// Whether a write of this age is to be [prepared for](Route::prepare). Every age that matters is a multiple of the pause.
pub(super) fn is_delayed(turn: &Turn, wake: &mut Wake, age: Duration) -> bool {
    let into_pause = Duration::from_micros((age.as_micros() % PROBE_PAUSE.as_micros()) as u64);
    wake.by(turn.now + (PROBE_PAUSE - into_pause));
    age >= ALARM_AFTER
}
