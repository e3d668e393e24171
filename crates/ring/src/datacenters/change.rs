//! An operator's order that a data center be added or retired, and how far it has got.
//!
//! It is a record in the member list, with no process behind it. So it is spread, stored and backed up as members are, and
//! nodes that agree on the list agree on the quorums. Its name says what is ordered, and is what the admission key signs.

use std::sync::Arc;

use crate::{Incarnation, Member, Order, Orders, Phase, SignedOrder};

/// No node's name has this.
const PREFIX: char = '@';

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    Add,
    Retire,
}

/// Each is begun only when enough members have taken up the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Nothing has changed, except that nodes may join a new data center.
    Ordered,
    /// The data center's owners are spares.
    First,
    /// A new data center counts toward N. The owners that outlast a retiring one sync with each other.
    Second,
    Done,
}

impl Step {
    pub const ALL: [Self; 4] = [Self::Ordered, Self::First, Self::Second, Self::Done];
}

/// They sort by their numbers.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Change {
    /// One more than that of any change which the node that took the order knew of.
    pub number: u32,
    pub verb: Verb,
    pub dc: String,
    pub step: Step,
    /// A new data center gets no partitions until it has so many nodes, since its first would otherwise own them all.
    pub nodes: u32,
}

impl Change {
    /// What is signed, together with the [name](Self::name).
    pub const ORDER: Order = Order {
        generation: 0,
        removal: None,
    };

    pub fn name(&self) -> String {
        let verb = if self.verb == Verb::Add {
            "add"
        } else {
            "retire"
        };
        format!("{PREFIX}{} {verb} {}", self.number, self.dc)
    }

    /// Whether a record claims to be no member's. It is worthless unless [`Self::of`] can read it.
    pub fn is_named_by(record: &Member) -> bool {
        record.name.starts_with(PREFIX)
    }

    pub fn of(record: &Member) -> Option<Self> {
        let (number, rest) = record.name.strip_prefix(PREFIX)?.split_once(' ')?;
        let change = Self {
            number: number.parse().ok()?,
            verb: if rest.starts_with("add") {
                Verb::Add
            } else {
                Verb::Retire
            },
            dc: record.dc.clone(),
            step: *Step::ALL.get(record.incarnation.term as usize)?,
            nodes: record.incarnation.revision,
        };
        (change.record(record.orders.dismissal.clone()) == *record).then_some(change)
    }

    /// Of two records of one change, the merge keeps the later step.
    pub fn record(&self, order: Option<Arc<SignedOrder>>) -> Member {
        Member {
            phase: Phase::Left,
            incarnation: Incarnation {
                term: self.step as u32,
                revision: self.nodes,
                ..Incarnation::default()
            },
            orders: Orders {
                dismissal: order,
                revocation: None,
            },
            ..Member::new(&self.name(), &self.dc)
        }
    }
}
