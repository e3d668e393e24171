//! One write's part in [expiry]: its stamp, its deadline, and what its replicas correct of them.

use std::time::Duration;

use cartwheel_causal::{Allocation, Context, Dots, Plan, Row, Stamp, Timestamp};

use crate::expiry::{self, Given, RENEWAL_GRACE, Renewal, Review, Vouching, is_expiry_field};
use crate::idempotency::KeyedRequest;
use crate::serve::{Findings, Lifetime, Occasion, Stamped};
use crate::{DEADLINE, Level, Renewed, Time};

/// A moment at the entry, by its best guess at the time, and on the clock that counts pauses.
#[derive(Clone, Copy, Default)]
pub(super) struct Instant {
    pub time: Timestamp,
    pub real: Time,
    /// Other clocks bear `time` out.
    pub is_sure: bool,
    /// It is the word of one machine, which is cut off.
    pub is_lone: bool,
}

#[derive(Clone, Default)]
pub(super) struct Stamping {
    /// When it came to its entry.
    pub came: Instant,
    /// `None` for an object.
    occasion: Option<Occasion>,
    stamped: Option<Stamped>,
    given: Option<Given>,
    vouching: Option<Box<Vouching>>,
    cleared: Row,
    /// It is a clear that leaves a line, and so the deadline.
    spares_deadline: bool,
    /// The one in force.
    pub level: Option<Level>,
    empties: bool,
    /// Its lines have no dots from an issuer.
    is_graft: bool,
    is_reviewed: bool,
    /// Its review hears no second clock.
    pub is_on_one_node: bool,
    /// See [`Review::has_met_no_lag`].
    pub has_met_no_lag: bool,
    /// An owner has turned its renewal back.
    is_too_late: bool,
    /// The records that a correction has ended. They are no part of what the client wrote.
    ended: Row,
    /// The flags that go beside its delta until its review, and so need no round of their own.
    pub early_flags: Option<Box<Row>>,
    pub renewed: Option<Renewed>,
    /// Its home has stored an earlier attempt.
    pub is_retry: bool,
    /// What its lines are named after, if its home says so.
    pub request: Option<KeyedRequest>,
}

impl Stamping {
    /// Prepares the plan of a write to a cart.
    pub fn of(
        plan: &mut Plan,
        context: Option<&Context>,
        came: Instant,
        lifetime: Option<Duration>,
    ) -> Self {
        let mut ends_first = Row::default();
        if let Some(context) = context {
            expiry::prepare(plan, context);
            ends_first = expiry::ends_first(plan, context);
        }
        if lifetime.is_some() {
            plan.push(Renewal::placeholder());
        }
        Self {
            came,
            cleared: context.map_or_else(Row::default, |it| expiry::cleared(plan, it)),
            occasion: Some(Occasion {
                ends_first,
                lifetime: lifetime.map_or(Lifetime::None, Lifetime::Blind),
            }),
            stamped: plan.stamp.map(|stamp| Stamped {
                stamp,
                is_final: true,
                is_named: false,
                renewal: None,
            }),
            ..Self::default()
        }
    }

    /// Lets its home give it the lifetime even in an outage.
    pub fn vouch(&mut self, vouching: Option<Box<Vouching>>, level: Level) {
        if let Some(occasion) = self.occasion.as_mut().filter(|_| vouching.is_some())
            && let Lifetime::Blind(lifetime) = occasion.lifetime
            && level >= Level::V13
        {
            occasion.lifetime = Lifetime::VouchedFor(lifetime);
        }
        self.vouching = vouching;
    }

    /// A graft asks no home for dots, so which cart it joins is left to its merge's read, or else to its replicas and readers.
    pub fn stamp_graft(&mut self, plan: &Plan, empties: bool) {
        self.empties = empties;
        let has_lines = |it: &&Row| it.live_stamps().any(|it| !is_expiry_field(it.0));
        if let Some((graft, occasion)) = plan.graft().filter(has_lines).zip(self.occasion.as_mut())
        {
            (self.is_graft, occasion.ends_first) = (true, graft.ended());
            let read = plan.stamp.unwrap_or_default();
            let made = self.came.time.max(read.made);
            // A cart that it begins is born with it, and not with that read.
            let born = read.born.map(|born| {
                if born < read.made {
                    born
                } else {
                    born.max(made)
                }
            });
            let stamp = Stamp { made, born, ..read };
            self.stamped = Some(Stamped {
                stamp,
                is_final: false,
                is_named: false,
                renewal: None,
            });
        }
    }

    pub fn clears_a_deadline(&self) -> bool {
        !self.cleared.is_empty()
    }

    /// Has a clear leave the deadline, if it leaves a line of `cart`. Its review still drops that if the line has gone too.
    pub fn spare_deadline_in(&mut self, cart: &Row) -> bool {
        self.spares_deadline = !expiry::dots_of_lines(&cart.merge(&self.ends_first())).is_empty();
        if self.spares_deadline {
            self.cleared = Row::default();
        }
        self.spares_deadline
    }

    /// What to ask its home for.
    pub fn wanted(&self) -> Option<&Occasion> {
        self.occasion.as_ref().filter(|_| self.stamped.is_none())
    }

    /// The dots that it ends before it makes a line.
    pub fn ends_first(&self) -> Row {
        (self.occasion.as_ref()).map_or_else(Row::default, |it| it.ends_first.clone())
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.stamped.as_ref().map(|it| it.stamp)
    }

    /// What a home would offer a retry, if it had this `copy` with the `attempt`.
    pub fn of_a_retry(&self, copy: &Row, attempt: &Allocation) -> Stamped {
        let stamp = expiry::stamp_of_attempt(copy, attempt);
        Stamped {
            // Its lines have all ended, if they have none.
            stamp: stamp.unwrap_or(Stamp {
                made: self.came.time,
                ..Stamp::default()
            }),
            is_final: true,
            is_named: stamp.is_some_and(|it| it.name.is_some()),
            renewal: None,
        }
    }

    /// Completes the plan with what its home has offered.
    pub fn take(
        &mut self,
        offered: Option<Stamped>,
        plan: &mut Plan,
        context: Option<&Context>,
        allocation: &Allocation,
    ) {
        self.is_retry = offered.as_ref().is_some_and(|it| it.is_final);
        self.stamped = self.stamped.take().or(offered);
        if let Some(renewal) = self.stamped.as_mut().and_then(|it| it.renewal.as_mut()) {
            self.vouching.iter().for_each(|it| it.apply(renewal));
            plan.push(renewal.assigning());
        }
        self.given = expiry::complete(plan, context, allocation, self.stamp());
    }

    fn renewal(&self) -> Option<&Renewal> {
        self.stamped.as_ref()?.renewal.as_deref()
    }

    /// Whether it renews a deadline on the word of its home's copy alone.
    pub fn needs_a_second(&self) -> bool {
        !(self.is_reviewed || self.is_too_late || self.vouching.is_some())
            && self.renewal().is_some_and(|it| it.old_end.is_some())
    }

    /// Ends the deadline of such a write. A read is to give it another.
    pub fn void_renewal(&mut self, delta: &mut Row) {
        self.is_too_late = true;
        *delta = delta.merge(&Row::killing(delta.assignments(DEADLINE).map(|it| it.0)));
    }

    pub fn delta(&self, plan: &Plan, context: Option<&Context>, allocation: &Allocation) -> Row {
        // If any deadline may have passed, a clear spares them all, and its review drops those that have not.
        let latest = match self.came.is_sure && !self.spares_deadline {
            true => self.came.time,
            false => Timestamp(u64::MAX),
        };
        let mut delta = expiry::delta(plan, context, latest, allocation);
        delta = expiry::with_signs(delta.without_traces().unwrap_or(delta), context);
        if let Some(renewal) = self.renewal() {
            delta = delta.merge(&renewal.ending());
        }
        match &self.stamped {
            Some(it) => self.with_stamp(delta, it.stamp, allocation),
            None => delta,
        }
    }

    /// What the write has yet to save, if most owners may have missed it.
    pub fn flags(&self, delta: &Row, context: Option<&Context>, allocation: &Allocation) -> Row {
        let has_sent_them = self.is_reviewed || self.early_flags.is_some();
        if self.occasion.is_none() || has_sent_them {
            return Row::default();
        }
        let mut flags = expiry::flags(delta, context, allocation);
        if self.level >= Some(Level::V14) {
            flags.merge_in(&cartwheel_expiry::noting_ends(
                delta,
                allocation,
                self.came.time,
            ));
        }
        flags
    }

    /// Call each time that its delta is sent. A write that knows of a deadline is to be reviewed before its own flags shake that.
    pub fn flag_early(
        &mut self,
        is_cut_off: bool,
        delta: &Row,
        context: Option<&Context>,
        allocation: &Allocation,
    ) {
        self.early_flags = None;
        if is_cut_off
            && context.is_some_and(|it| !it.last_field().is_some_and(is_expiry_field))
            && !expiry::is_involved(delta)
        {
            let flags = self.flags(delta, context, allocation);
            self.early_flags = (!flags.is_empty()).then(|| flags.into());
        }
    }

    /// Keeps the review from undoing a lone birth, if its replicas may have only the clock that was doubted.
    pub fn keep_lone_birth(&mut self, findings: &Findings, now: Instant, is_degraded: bool) {
        let is_cut_off = self.came.is_lone && (is_degraded || now.is_lone);
        let lag = Duration::from_millis(self.came.time.0.saturating_sub(findings.clock.0));
        if let Some(stamped) = self.stamped.as_mut().filter(|it| it.stamp.is_lone()) {
            stamped.is_final |= is_cut_off || self.is_on_one_node || lag >= RENEWAL_GRACE;
        }
    }

    /// Corrects a delta that has been saved, perhaps beside a new deadline. Says whether it must be saved again, which happens once at most.
    pub fn review(
        &mut self,
        (delta, deadline): (&mut Row, Option<(&Row, Given)>),
        allocation: &Allocation,
        findings: &Findings,
        now: Instant,
        flags: &Row,
    ) -> bool {
        let Some(occasion) = self.occasion.as_ref().filter(|_| !self.is_reviewed) else {
            return false;
        };
        self.is_reviewed = true;
        // That clock may run slow.
        let age = (now.real - self.came.real) * 9 / 8;
        let whole = deadline.map(|it| delta.merge(it.0));
        let review = Review {
            delta: &whole.as_ref().unwrap_or(delta).hiding_moves(),
            stamp: (self.stamped.as_ref()).and_then(|it| (!it.is_final).then_some(it.stamp)),
            renewal: self.renewal(),
            given: deadline.map(|it| it.1).or(self.given),
            ends_first: &occasion.ends_first,
            cleared: &self.cleared,
            empties: self.empties,
            has_met_no_lag: self.has_met_no_lag,
            outlines: findings
                .outlines
                .as_deref()
                .map(|it| (&it.before, &it.at_home)),
            clock: findings.clock,
            began: Timestamp(findings.clock.0.saturating_sub(age.as_millis() as u64)),
            at_entry: now.time,
        };
        let mut correction = review.correction();
        correction.ended.merge_in(flags);
        let is_amended = correction.stamp.is_some() || !correction.ended.is_empty();
        if let Some(saved) = self.early_flags.take() {
            correction.ended = correction.ended.merge(&saved);
        }
        let is_long_past = |end: Timestamp| {
            Duration::from_millis(now.time.max(findings.clock).0.saturating_sub(end.0))
                >= RENEWAL_GRACE
        };
        self.renewed = self.renewal().map(|renewal| match renewal.old_end {
            Some(end) if is_long_past(end) => Renewed::Late,
            _ if correction.needs_a_read || self.is_too_late => Renewed::InDoubt,
            _ => Renewed::InTime,
        });
        if let Some(stamp) = correction.stamp {
            *delta = self.with_stamp(std::mem::take(delta), stamp, allocation);
        }
        if !correction.ended.is_empty() {
            *delta = delta.merge(&correction.ended);
        }
        self.ended = correction.ended;
        is_amended
    }

    pub fn token(&self, delta: &Row) -> Row {
        match self.ended.is_empty() {
            true => delta.nameless(),
            false => delta.before(&self.ended).nameless(),
        }
    }

    fn with_stamp(&self, delta: Row, stamp: Stamp, Allocation { spans, .. }: &Allocation) -> Row {
        let issued = Dots::from_iter(spans.iter().copied());
        let is_named = self.stamped.as_ref().is_some_and(|it| it.is_named);
        let name = self
            .request
            .filter(|_| is_named)
            .and_then(|it| it.name_at(stamp.made));
        expiry::stamped(delta, Stamp { name, ..stamp }, |span| {
            self.is_graft || issued.is_empty() || issued.within(span).next().is_some()
        })
    }
}
