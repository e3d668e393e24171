//! The order in which nodes are turned to for a partition. Every node of a data center has the same.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition};
use smallvec::SmallVec;

use super::{Concern, Duty, Standing, Turn, Wake};
use crate::membership::View;
use crate::timing::serve::{ALARM_AFTER, OWNERS_PATIENCE, PROBE_PAUSE};
use crate::timing::write::ANSWER_WITHIN;

/// The neighbours of an owner that stand in for absent ones.
const STAND_INS: usize = 2;
/// An alarm goes to no more nodes than this that have yet to show that they answer.
const MOST_ALARMED_IN_DOUBT: usize = 12;

pub(super) type Few = SmallVec<[NodeId; 5]>;

/// The owners, nearest first, then the stand-ins of the nearest, and then everybody else.
pub(super) struct Route<'a> {
    view: &'a View,
    pub owners: Few,
    /// Whose neighbours follow the owners: the first owner in this data center, if there is one.
    anchor: NodeId,
    dc: usize,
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

    /// Some node is late. This finds out about those that would take its place, so that the waits for them run together.
    /// If fewer than `needed` owners are prompt, a write may have to be short, and so wait for every member.
    pub fn look_ahead(&self, turn: &mut Turn, needed: usize) {
        let few = self.few();
        few.iter().for_each(|node| turn.peers.probe(*node));
        let count = |nodes: &[NodeId], standing| {
            nodes
                .iter()
                .filter(|it| turn.peers.link(**it) == standing)
                .count()
        };
        if count(&self.owners, Standing::Prompt) < needed && count(&self.owners, Standing::Late) > 0
        {
            self.raise_alarm(turn, needed, Concern::Cut, PROBE_PAUSE);
        }
    }

    /// Finds out what a write of this age must know, if it is to be saved in time on any `w` nodes: first who is silent, and
    /// then whose disks are prompt.
    pub fn prepare(&self, turn: &mut Turn, w: usize, age: Duration) {
        if age < ANSWER_WITHIN {
            self.raise_alarm(turn, w, Concern::Delay, age);
            if !turn.peers.has_prompt(w, self.view.present()) {
                turn.peers.recall_the_silent();
            }
        }
        if age >= OWNERS_PATIENCE {
            turn.counters.searches += u64::from(turn.peers.search(self.view.present()));
        }
    }

    /// Probes every member, and has those do so that may soon be holders. The trouble is of this `age`.
    fn raise_alarm(&self, turn: &mut Turn, needed: usize, concern: Concern, age: Duration) {
        turn.peers.probe_members(concern);
        let lately = turn.now.saturating_sub(age);
        let (mut sure, mut in_doubt) = (0, 0);
        let enough = self.owners.len().max(needed) + STAND_INS;
        for node in self.all() {
            if turn.peers.link(node) != Standing::Prompt {
                continue;
            }
            (turn.peers).alarm(node, concern, self.view.present().len());
            match turn.peers.has_answered_since(node, lately)
                && turn.peers.standing(node, Duty::Storing) == Standing::Prompt
            {
                true => sure += 1,
                false => in_doubt += 1,
            }
            if sure == enough || in_doubt == MOST_ALARMED_IN_DOUBT {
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
