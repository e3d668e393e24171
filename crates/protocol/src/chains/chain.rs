//! The decisions that wait for a step, with nothing of time or of choosing a witness.

use cartwheel_channel::{Channel, Fate, Position, SessionId};
use cartwheel_ring::NodeId;

pub(super) struct Chain<T> {
    /// `None` for a node that is its own witness.
    session: Option<SessionId>,
    /// The step under way, with the decisions that were made before it began.
    under_way: Option<(Position, Vec<T>)>,
    waiting: Vec<T>,
}

impl<T> Chain<T> {
    pub fn new(session: Option<SessionId>) -> Self {
        Self {
            session,
            under_way: None,
            waiting: Vec::new(),
        }
    }

    pub fn hold(&mut self, decision: T) {
        self.waiting.push(decision);
    }

    pub fn is_stepping(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn held(&self) -> usize {
        self.waiting.len() + self.under_way.as_ref().map_or(0, |(_, held)| held.len())
    }

    /// Another session would know nothing of the steps that a lost past has taken.
    pub fn is_over(&self, channel: &Channel, witness: NodeId) -> bool {
        channel.session(witness) != self.session
    }

    /// Begins a step for all that waits, unless one is under way. Says whether it did.
    pub fn begin(&mut self, channel: &mut Channel, witness: NodeId) -> bool {
        let begins = !self.is_stepping() && !self.waiting.is_empty();
        if begins {
            self.under_way = Some((channel.step(witness), std::mem::take(&mut self.waiting)));
        }
        begins
    }

    /// The decisions that may take effect, if the step has just been acknowledged. The chain must not be [over](Self::is_over).
    pub fn take_confirmed(&mut self, channel: &Channel) -> Option<Vec<T>> {
        let is_confirmed =
            |(step, _): &mut (Position, _)| channel.fate(*step) == Fate::Acknowledged;
        self.under_way.take_if(is_confirmed).map(|(_, held)| held)
    }

    /// The decisions that will never take effect.
    pub fn end(self) -> impl Iterator<Item = T> {
        let under_way = self.under_way.into_iter().flat_map(|(_, held)| held);
        under_way.chain(self.waiting)
    }
}
