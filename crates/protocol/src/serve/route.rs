//! The order in which nodes are turned to for a partition. Every node of a data center has the same.

use cartwheel_ring::{NodeId, Owners, Partition};
use smallvec::SmallVec;

use super::{Item, Standing, Turn};
use crate::membership::View;

/// The neighbours of an owner that stand in for absent ones.
const STAND_INS: usize = 2;
/// If no stand-in answers, an alarm goes this far down the order.
const FURTHEST_ALARMED: usize = 12;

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
            self.raise_alarm(turn, needed);
        }
    }

    /// Probes every member, and has those do so that may soon be holders.
    pub fn raise_alarm(&self, turn: &mut Turn, needed: usize) {
        let few = self.few();
        let prompt = few
            .iter()
            .filter(|it| turn.peers.link(**it) == Standing::Prompt);
        let alarmed = if prompt.count() >= needed {
            few.len()
        } else {
            FURTHEST_ALARMED
        };
        turn.peers.probe_members();
        for node in self.all().take(alarmed) {
            if turn.peers.take_alarm(node) {
                turn.peers.send(node, Item::Alarm);
            }
        }
    }
}
