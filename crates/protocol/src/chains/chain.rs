//! Both ends of a chain, with nothing of time or of choosing a witness.

use std::collections::VecDeque;

use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use crate::Map;
use crate::message::Id;

/// A further chain of one asker pushes out the one that it has used least lately.
const CHAINS_PER_ASKER: usize = 4;
/// Far more than a cluster has members. At that many, every chain is forgotten.
const MAX_ASKERS: usize = 1 << 17;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Step {
    /// From 1. None is skipped.
    number: u64,
    /// Drawn when the step begins, so it differs between two runs from an earlier snapshot.
    nonce: Id,
}

/// What a witness says to a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Ruling {
    Confirmed,
    /// It has confirmed another step of that number. If the asker still waits for this one, its history has forked.
    Forked,
    /// It has restarted, or forgotten the chain.
    Unknown,
}

/// The asker's end: the decisions that wait for a step.
#[cfg_attr(test, derive(Clone, Hash))]
pub(super) struct Chain<T> {
    confirmed: u64,
    /// The step under way, with the decisions that were made before it began.
    under_way: Option<(Step, Vec<T>)>,
    waiting: Vec<T>,
}

impl<T> Chain<T> {
    pub fn new() -> Self {
        Self {
            confirmed: 0,
            under_way: None,
            waiting: Vec::new(),
        }
    }

    pub fn hold(&mut self, decision: T) {
        self.waiting.push(decision);
    }

    pub fn under_way(&self) -> Option<Step> {
        self.under_way.as_ref().map(|(step, _)| *step)
    }

    pub fn held(&self) -> usize {
        self.waiting.len() + self.under_way.as_ref().map_or(0, |(_, held)| held.len())
    }

    /// Begins a step for all that waits, unless one is under way.
    pub fn begin(&mut self, nonce: impl FnOnce() -> Id) -> Option<Step> {
        if self.under_way.is_some() || self.waiting.is_empty() {
            return None;
        }
        let step = Step {
            number: self.confirmed + 1,
            nonce: nonce(),
        };
        self.under_way = Some((step, std::mem::take(&mut self.waiting)));
        Some(step)
    }

    /// The witness has confirmed `step`. Returns the decisions that may now take effect.
    pub fn confirm(&mut self, step: Step) -> Vec<T> {
        let Some((_, released)) = self.under_way.take_if(|(awaited, _)| *awaited == step) else {
            return Vec::new();
        };
        self.confirmed += 1;
        released
    }

    /// The decisions that will never take effect.
    pub fn end(self) -> impl Iterator<Item = T> {
        let under_way = self.under_way.into_iter().flat_map(|(_, held)| held);
        under_way.chain(self.waiting)
    }
}

/// The witness's end: the latest step of each chain that it has opened. It is in memory only.
#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(super) struct Register {
    /// The chain that was used last comes first.
    askers: Map<NodeId, VecDeque<(Id, Option<Step>)>>,
}

impl Register {
    /// `chain` must be fresh, so that a chain which has been forgotten is never known again.
    pub fn open(&mut self, asker: NodeId, chain: Id) {
        if self.askers.len() >= MAX_ASKERS {
            self.askers.clear();
        }
        let chains = self.askers.entry(asker).or_default();
        chains.truncate(CHAINS_PER_ASKER - 1);
        // Behind the one in use, which late copies of a request to open must not push out.
        chains.insert(chains.len().min(1), (chain, None));
    }

    pub fn rule(&mut self, asker: NodeId, chain: Id, step: Step) -> Ruling {
        let Some((chains, place)) = self.askers.get_mut(&asker).and_then(|chains| {
            let place = chains.iter().position(|(known, _)| *known == chain)?;
            Some((chains, place))
        }) else {
            return Ruling::Unknown;
        };
        let latest = chains[place].1;
        if latest.is_some_and(|latest| step != latest && step.number <= latest.number) {
            return Ruling::Forked;
        }
        chains.remove(place);
        chains.push_front((chain, Some(step)));
        Ruling::Confirmed
    }

    pub fn len(&self) -> usize {
        self.askers.values().map(VecDeque::len).sum()
    }

    #[cfg(test)]
    pub fn of(&self, asker: NodeId) -> Option<&VecDeque<(Id, Option<Step>)>> {
        self.askers.get(&asker)
    }
}
