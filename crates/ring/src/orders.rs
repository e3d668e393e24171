//! An operator's orders that a member leave or be removed.
//!
//! The admission key signs each, and the member's record carries it. So any node can check it, whoever passes it on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Member, Phase};

/// What an operator wants of one name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The [generation](crate::Incarnation::generation) that is to go. So the order is no use against a name that has joined again.
    pub generation: u32,
    /// A removal's [number](Member::revoked_until). An order to leave has none.
    pub removal: Option<u64>,
}

impl Order {
    /// The bytes that are signed.
    pub fn statement(self, name: &str) -> Vec<u8> {
        let fields = ("cartwheel 2027 order", name, self);
        postcard::to_stdvec(&fields).expect("a vector takes any fields")
    }

    fn explains_phase_of(self, record: &Member) -> bool {
        self.generation == record.incarnation.generation
            && record.phase != Phase::Active
            && self.removal.is_some() == (record.phase == Phase::Removed)
    }

    fn explains_revocation_of(self, record: &Member) -> bool {
        self.removal.is_some() && self.removal == record.revoked_until
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: Vec<u8>,
}

/// The orders behind a record. They are evidence, and no part of what two lists must agree on.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// The one behind its phase.
    pub dismissal: Option<Arc<SignedOrder>>,
    /// The one behind its revocation, which may be from an earlier generation.
    pub revocation: Option<Arc<SignedOrder>>,
}

impl Orders {
    /// Those of `orders` that `record` follows from.
    pub fn behind<'a>(
        record: &Member,
        orders: impl Iterator<Item = &'a Arc<SignedOrder>> + Clone,
    ) -> Self {
        let latest = |explains: fn(Order, &Member) -> bool| {
            let fitting = orders.clone().filter(|it| explains(it.order, record));
            fitting.max_by_key(|it| it.order.removal).cloned()
        };
        Self {
            dismissal: latest(Order::explains_phase_of),
            revocation: latest(Order::explains_revocation_of),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<SignedOrder>> + Clone {
        self.dismissal.iter().chain(&self.revocation)
    }
}
