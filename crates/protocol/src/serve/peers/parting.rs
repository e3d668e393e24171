//! Letting go of a member that has left, and is still answering its last clients.
//!
//! A command whose session ends is sent again, and so loses its turn. So a keeper keeps its session with a leaver for as long as one
//! of that node's commands may be under way. In every other respect the leaver is forgotten at once.

use cartwheel_ring::NodeId;

use super::{Peers, Standing};
use crate::message::Id;
use crate::timing::write::ANSWER_WITHIN;

impl Peers {
    /// An entry has sent this node a command for its turn.
    pub fn note_turn(&mut self, entry: NodeId) {
        if entry != self.me {
            self.record(entry).has_turns_until = self.now + ANSWER_WITHIN;
        }
    }

    /// The member has left, having handed everything over.
    pub fn part_with(&mut self, node: NodeId) {
        let run = self.run(node);
        if run.is_none() || !self.may_await_a_turn(node) {
            return self.forget(node);
        }
        self.parting.insert(node);
        self.forget_after(node, Self::begin_life);
        self.record(node).run = run;
    }

    fn may_await_a_turn(&self, node: NodeId) -> bool {
        (self.records.get(&node))
            .is_some_and(|it| self.now < it.has_turns_until && it.link != Standing::Silent)
    }

    /// Whether a state is from the run that has left. It may be older than the news of that. Any other run ends the parting.
    pub(super) fn is_from_a_leaver(&mut self, node: NodeId, run: Id) -> bool {
        if self.run(node) != Some(run) {
            self.parting.remove(&node);
        }
        self.parting.contains(&node)
    }

    /// Call before a node counts as a member again.
    pub(super) fn end_parting(&mut self, node: NodeId) {
        if self.parting.contains(&node) {
            self.forget(node);
        }
    }

    pub(super) fn review_partings(&mut self) {
        let over = self
            .parting
            .iter()
            .filter(|it| !self.may_await_a_turn(**it));
        for node in Vec::from_iter(over.copied()) {
            self.forget(node);
        }
    }
}
