//! The clocks that one read has heard.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use super::{Clocks, Machine};
use crate::message::Id;

/// One replica's evidence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub clock: Timestamp,
    /// Tells one life of its disk from the next.
    pub run: Id,
}

/// The evidence that one read has collected, from each node once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witnesses {
    /// How many machines must say a thing for it to be believed.
    needed: usize,
    by_node: Vec<(NodeId, Machine, Box<Witness>)>,
}

impl Witnesses {
    pub fn needing(needed: usize) -> Self {
        Self {
            needed,
            by_node: Vec::new(),
        }
    }

    pub fn add(&mut self, node: NodeId, machine: Machine, witness: Box<Witness>) {
        self.by_node.retain(|(other, ..)| *other != node);
        self.by_node.push((node, machine, witness));
    }

    pub fn has_heard(&self, machine: Machine) -> bool {
        self.by_node.iter().any(|(_, other, _)| *other == machine)
    }

    pub fn run_of(&self, node: NodeId) -> Option<Id> {
        let witness = self.by_node.iter().find(|(other, ..)| *other == node);
        witness.map(|(.., witness)| witness.run)
    }

    /// The witnesses on each machine.
    fn by_machine(&self) -> impl Iterator<Item = impl Iterator<Item = &Witness>> {
        let all = &self.by_node;
        let is_first = |place: &usize| all[..*place].iter().all(|it| it.1 != all[*place].1);
        (0..all.len()).filter(is_first).map(move |place| {
            let beside = all.iter().filter(move |it| it.1 == all[place].1);
            beside.map(|(.., witness)| &**witness)
        })
    }

    /// `None` if too few machines have told the time. The read has taken `age`.
    pub fn clocks(&self, age: Duration) -> Option<Clocks> {
        let readings = self
            .by_machine()
            .filter_map(|beside| Some(beside.last()?.clock));
        Clocks::of(readings, self.needed.max(1), age)
    }
}
