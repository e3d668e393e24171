//! The deadline that a write [gives its cart](crate::Write::expires_in), in the same delta as its changes.
//!
//! The changes go by their client's context, and the deadline by a [look](super::looking). It is for what the write leaves of
//! the cart that this showed, and for the write's own lines. A retry that finds its first attempt saves the stored deadlines again.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Allocation, Change, Context, Need, Plan, Row, Stamp, Timestamp};

use super::stamping::Instant;
use crate::expiry::{self, Clocks, DEADLINE, Deadline, Given, Moment};
use crate::{Found, Time};

#[derive(Clone)]
pub(super) struct Renewing {
    pub lifetime: Duration,
    fixed: Option<Deadline>,
    /// It assigns the deadline.
    plan: Plan,
    /// That of the look, if the deadline replaces those which it showed.
    pub context: Option<Context>,
    /// Those deadlines, as dead, if the write empties their cart.
    dropped: Row,
    shown: Arc<Row>,
    /// The look may have missed a later deadline, which would still count.
    pub is_degraded: bool,
    /// If it is saved after this, the cart may have been destroyed first.
    due: Option<Time>,
    pub is_late: bool,
    /// What it adds to the write's delta, once that has its dots.
    pub delta: Row,
    given: Option<Given>,
    is_retry: bool,
}

/// What a write does to its cart's lines.
pub(super) struct Changes<'a> {
    /// The dots that it ends before it makes a line.
    pub ends_first: &'a Row,
    /// Those that its client has seen, if it only removes.
    pub seen_by_a_removal: Option<Row>,
}

impl Renewing {
    /// With no look it replaces no deadline, and so can only lengthen the cart's life. `agreed` had truly come when it began.
    pub fn blind(lifetime: Duration, fixed: Option<Deadline>, agreed: Timestamp) -> Self {
        let mut moment = Moment::at(Some(Clocks {
            earliest: agreed,
            latest: agreed,
            agree: false,
        }));
        moment.may_lack_the_cart = true;
        Self {
            plan: assigning(&moment, lifetime, fixed),
            lifetime,
            fixed,
            context: None,
            dropped: Row::default(),
            shown: Arc::default(),
            is_degraded: true,
            due: None,
            is_late: false,
            delta: Row::default(),
            given: None,
            is_retry: false,
        }
    }

    /// Works the deadline out from a look. Says whether the write finds the cart empty, or empties it.
    pub fn go_by(&mut self, found: &Found, changes: Changes, came: Instant) -> bool {
        let (cart, lifetime) = (&*found.decoded, self.lifetime);
        (self.shown, self.is_degraded) = (found.decoded.clone(), found.degraded);
        let lines = expiry::dots_of_lines(cart);
        let left = lines.without(changes.ends_first);
        let mut moment = found.moment.clone();
        // A removal whose lines are gone may be a repeat that has no receipt in reach.
        if let Some(seen) = changes.seen_by_a_removal.filter(|_| left == lines) {
            let only_lengthens = match Deadline::of(cart) {
                None => lines.is_empty() || lines.without(&seen) != lines,
                Some(old) => time_left(old, came.time) < lifetime,
            };
            if !only_lengthens {
                self.plan = assigning(&Moment::at(moment.clocks), lifetime, self.fixed);
                return false;
            }
            moment.spares_unseen_carts = true;
        }
        let context = found.context();
        self.plan = assigning(&moment, lifetime, self.fixed);
        expiry::prepare(&mut self.plan, &context);
        self.context = Some(context);
        if left.is_empty() {
            self.dropped = Row::killing(cart.assignments(DEADLINE).map(|(dots, _)| dots));
        }
        self.due = (found.time_to_renew(came.time)).map(|left| came.real + left);
        left.is_empty()
    }

    /// Has it save these stored deadlines, and no new one.
    pub fn repeat(&mut self, deadlines: Row) {
        (self.delta, self.is_retry) = (deadlines, true);
        (self.context, self.due) = (None, None);
    }

    /// To be put after those of the changes.
    pub fn needs(&self) -> impl Iterator<Item = Need> {
        self.plan.needs()
    }

    /// Takes the last dot of the write's `allocation`, of whose others its `changes` have been made.
    pub fn take_dot(&mut self, changes: &Row, allocation: &Allocation, stamp: Option<Stamp>) {
        if self.is_retry {
            return;
        }
        let allocation = &Allocation {
            spans: allocation.spans.last().copied().into_iter().collect(),
            timestamp: allocation.timestamp,
        };
        let (plan, context) = (&mut self.plan, self.context.as_ref());
        plan.push(Change::Graft(changes.merge(&self.dropped).into()));
        self.given = expiry::complete(plan, context, allocation, stamp);
        plan.push(Change::Graft(self.dropped.clone().into()));
        let delta = expiry::delta(plan, context, Timestamp::default(), allocation);
        self.delta = expiry::with_signs(delta, context);
    }

    /// The deadline, if it replaces the cart's others. Otherwise the write's replicas are to review the changes as they would alone.
    pub fn to_review(&self) -> Option<(&Row, Given)> {
        Some((&self.delta, self.given?)).filter(|_| self.context.is_some())
    }

    pub fn note_saved(&mut self, now: Instant) {
        self.is_late = self.due.is_some_and(|due| due <= now.real);
    }

    /// The cart's deadline, once it has the whole write's `delta`.
    pub fn outcome(&self, delta: &Row) -> Option<Deadline> {
        let cart = expiry::unexpired(&self.shown.merge(delta));
        cart.key_type().and(Deadline::of(&cart))
    }
}

fn assigning(moment: &Moment, lifetime: Duration, fixed: Option<Deadline>) -> Plan {
    // One that has long passed would come before the cart's earlier deadlines.
    let just_passed =
        (moment.clocks).map(|it| Deadline::At(Timestamp(it.earliest.0.saturating_sub(1))));
    let fixed = fixed.and(fixed.max(just_passed));
    Plan::of([moment.assigning(fixed.unwrap_or(Deadline::after(lifetime, moment.clocks)))])
}

fn time_left(deadline: Deadline, now: Timestamp) -> Duration {
    match deadline {
        Deadline::At(end) => Duration::from_millis(end.0.saturating_sub(now.0)),
        Deadline::After(left) => left,
        Deadline::Never => Duration::MAX,
    }
}
