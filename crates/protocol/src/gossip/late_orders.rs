//! Keeping two removals of one name in order, although a clock is slow.
//!
//! A removal is numbered by its date, in milliseconds, and above the last removal of the name that its node knows of.
//! If it has missed one, only the dates say which came later. A date is no earlier than the last time that two machines agreed on,
//! and what has passed since.
//!
//! A node that has been alone since it started knows no such time. So it keeps each order until it has heard the
//! revocations of half of the cluster, and a time that two machines agree on. It then knows the number that a right
//! clock would have given. If a removal from before that has outranked the order, it gives the order again.
//!
//! Only a node that signs orders itself can do that. Any other order is also dated by the clock of the operator who signs it.

use std::collections::BTreeMap;

use cartwheel_causal::Timestamp;
use cartwheel_ring::NodeId;

use super::inquest::Inquest;
use crate::Time;
use crate::local::Local;

/// A further order is not checked.
const MAX_UNCHECKED: usize = 4096;

struct Order {
    /// The number that its date gave it, and the one that it was listed with, which may be higher.
    number: u64,
    listed: Option<u64>,
    given: Time,
    dated: Timestamp,
}

/// The removals that operators have ordered through this node, and that it has yet to check.
#[derive(Default)]
pub(super) struct UncheckedOrders {
    /// Begun anew with each order.
    pub inquest: Option<Inquest>,
    /// The agreed time when the last order was given.
    agreed_then: Timestamp,
    orders: BTreeMap<NodeId, Order>,
    /// The latest agreed time, and a moment by which it had come. That is in running time, since the driver
    /// takes it for a pause when a slow wall clock is put right.
    last_agreed: Option<(Timestamp, Time)>,
}

impl UncheckedOrders {
    /// The date of an order that is given at `now`.
    pub fn date(&self, local: &Local, now: Time) -> Timestamp {
        let since = |(time, at): (Timestamp, Time)| {
            Timestamp(time.0.saturating_add((local.now - at).as_millis() as u64))
        };
        let at_least = self.last_agreed.map(since).unwrap_or_default();
        local.wall_clock.at(now).max(at_least)
    }

    pub fn add(&mut self, local: &Local, name: NodeId, number: u64, listed: Option<u64>) {
        if self.orders.len() < MAX_UNCHECKED || self.orders.contains_key(&name) {
            let (given, dated) = (local.real_now, self.date(local, local.real_now));
            let order = Order {
                number,
                listed,
                given,
                dated,
            };
            self.orders.insert(name, order);
            self.inquest = Some(Inquest::new(local));
            self.agreed_then = local.agreement.time;
        }
    }

    /// Asks the witnesses that are due. Once enough have answered, returns the names to remove again, with their numbers.
    pub fn pursue(&mut self, local: &mut Local) -> Vec<(NodeId, u64)> {
        if local.agreement.time != self.last_agreed.unwrap_or_default().0 {
            self.last_agreed = Some((local.agreement.time, local.now));
        }
        let Some(inquest) = &mut self.inquest else {
            return Vec::new();
        };
        if !inquest.has_heard_half(local) {
            inquest.ask(local);
            return Vec::new();
        }
        if local.agreement.time <= self.agreed_then {
            return Vec::new();
        }
        let said = inquest.revocations(local);
        let again = |(name, order): (NodeId, Order)| {
            // The agreed time has truly come, so this is no later than the order was.
            let since = (local.real_now - order.given).as_millis() as u64;
            let true_date = local.agreement.time.0.saturating_sub(since);
            let number = (order.number).saturating_add(true_date.saturating_sub(order.dated.0));
            let records = said.iter().map(|(_, it)| it).filter(|it| it.id() == name);
            let records = records.chain(local.view.members().get(name));
            let highest = records.filter_map(|it| it.revoked_until).max()?;
            (order.listed < Some(highest) && highest < number).then_some((name, number))
        };
        self.inquest = None;
        let orders = std::mem::take(&mut self.orders);
        orders.into_iter().filter_map(again).collect()
    }
}
