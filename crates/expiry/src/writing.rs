//! What a client's write adds to a cart's [records](super::records).

use std::sync::Arc;

use cartwheel_causal::{
    Allocation, CannotLower, Change, Context, Dot, Lowering, Plan, Row, Sign, Stamp, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::footing::{Footing, Given};
use super::records::{
    DATING, DEADLINE, DESTROYED, FIELDS, IDLE, LAPSE, Lifetime, PAST, Record, is_expiry_field,
    is_involved,
};
use super::signs::settled;
use super::stamping::{birth_to_join, lines};
use super::steps::listed_traces;
use super::timeline::{Timeline, just_after};
use super::{Calm, Clocks, Deadline, Epitaph};

/// When a read was made, and what it knew of the cart's past. A write with that read's context goes by it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Moment {
    /// The time, if the read asked for it and reached the clocks of two machines.
    pub clocks: Option<Clocks>,
    /// This had truly come when the read began, even if it reached no clock.
    pub agreed_before: Timestamp,
    /// Since when the cart has lived under its present deadline, if it has one.
    pub(super) since: Option<Timestamp>,
    /// When the next of its deadlines passes, if it has any. For one that never does, it is the last time that there is.
    pub next_end: Option<Timestamp>,
    /// The latest of all its deadlines, whether or not they count.
    pub(super) last_until: Option<Deadline>,
    /// The last deadline that has passed.
    pub(super) lapsed: Option<Timestamp>,
    /// The dots of the lines that the read showed, and their births.
    pub(super) shown: Option<Box<(Row, Vec<Timestamp>)>>,
    /// Those of the births that the deadline which it showed is for, in order.
    pub(super) births_with_a_deadline: Vec<Timestamp>,
    /// The dots that have expired.
    pub(super) hidden: Row,
    /// That of a cart which a write begins.
    pub(super) new_birth: Timestamp,
    /// The earliest that a write which joins the cart takes.
    pub(super) rebirth: Timestamp,
    /// One of the deadlines that a new one replaces, if the cart seems empty and they are all blank.
    pub(super) blank: Option<Dot>,
    /// The signs and traces that are no news to a deadline.
    pub(super) settled: Option<Box<Row>>,
    /// The read was degraded, so a key that it has never seen may well exist.
    pub may_lack_the_cart: bool,
    /// An owner is out of reach.
    pub misses_an_owner: bool,
    /// A deadline is to be for no cart but those that the read showed, since its request may be older than any other.
    pub spares_unseen_carts: bool,
    /// The room that expired lines take until they are destroyed.
    pub hidden_bytes: usize,
    /// The row as it is stored, if the read hid lines that have been moved or checked out.
    pub(super) with_moves: Option<Box<Row>>,
    /// A [calm](Calm) cart, if all that only a deadline needs has yet to be worked out from it, and whether that is to list traces.
    pub(super) deferred: Option<(Arc<Row>, bool)>,
}

impl Moment {
    pub fn at(clocks: Option<Clocks>) -> Self {
        Self {
            clocks,
            ..Self::default()
        }
    }

    /// For a read that has asked for no clocks. Hardly any write gives a deadline by such a one.
    pub fn of_a_calm_cart(row: &Arc<Row>, calm: Calm) -> Self {
        Self {
            next_end: Some(calm.next_end),
            deferred: Some((row.clone(), false)),
            ..Self::default()
        }
    }

    /// Lets go of `row`, if it is deferred on that, for a message that has the row already.
    pub fn detach(&mut self, row: &Arc<Row>) -> Option<bool> {
        let deferred = self.deferred.take_if(|(it, _)| Arc::ptr_eq(it, row));
        deferred.map(|(_, lists_traces)| lists_traces)
    }

    /// Undoes [`Self::detach`], given what that returned.
    pub fn attach(&mut self, row: &Arc<Row>, detached: Option<bool>) {
        if let Some(lists_traces) = detached {
            self.deferred = Some((row.clone(), lists_traces));
        }
    }

    /// `None` unless it is deferred.
    fn worked_out(&self) -> Option<Self> {
        let (row, lists_traces) = self.deferred.as_ref()?;
        let mut whole = Self {
            agreed_before: self.agreed_before,
            may_lack_the_cart: self.may_lack_the_cart,
            misses_an_owner: self.misses_an_owner,
            spares_unseen_carts: self.spares_unseen_carts,
            ..Timeline::at(row, Timestamp(0)).moment(self.clocks)
        };
        if *lists_traces {
            whole.list_traces(row);
        }
        Some(whole)
    }

    /// A flag is settled only if each copy that was read says so. Otherwise later writes may still miss what it stands for.
    pub fn settle_by(&mut self, copies: &[Row]) {
        let Some(signs) = self.settled.as_deref_mut() else {
            return;
        };
        let flags = Sign::Flag.all_in(signs);
        for copy in copies.iter().filter(|_| !flags.is_empty()) {
            let lacked = flags.without(&settled(&copy.hiding_moves()));
            *signs = signs.without(&lacked);
        }
    }

    /// Lets steps uphold a deadline. Every write that the `row` which was read lacks must have a trace, if it ends a line.
    pub fn list_traces(&mut self, row: &Row) {
        if let Some((_, lists_traces)) = &mut self.deferred {
            return *lists_traces = true;
        }
        let signs = self.settled.get_or_insert_default();
        **signs = signs.merge(&listed_traces(row));
    }

    /// Has a deadline count the lines of a saved write among those that the read showed.
    pub fn include(&mut self, delta: &Row) {
        if let Some(whole) = self.worked_out() {
            *self = whole;
        }
        let (covered, births) = &mut **self.shown.get_or_insert_default();
        *covered =
            covered.merge(&Row::killing(lines(delta).map(|(dots, _)| dots)).without(&self.hidden));
        births.extend(lines(delta).map(|(_, it)| it.born.unwrap_or(it.made)));
        births.sort_unstable();
        births.dedup();
    }

    /// The dots that have expired.
    pub fn hidden(&self) -> &Row {
        &self.hidden
    }

    /// Whether the key's last cart to expire did so at just that time. `shown` is the row that the read showed.
    pub fn has_expired_at(&self, shown: &Row, end: Timestamp) -> bool {
        self.lapsed == Some(end) || Epitaph::saved_in(shown).is_some_and(|it| it.names(end))
    }

    /// A row in which the records of checkouts and their lines are as they are stored. `shown` is the row that the read showed.
    pub fn with_takings<'a>(&'a self, shown: &'a Row) -> &'a Row {
        self.with_moves.as_deref().unwrap_or(shown)
    }

    /// `shown`, the row that the read showed, with its moves and their lines as they are stored.
    pub fn revealing_moves(&self, shown: &Row) -> Row {
        match &self.with_moves {
            Some(stored) => {
                let hidden = shown.hidden_by_moves().unwrap_or_default();
                stored.merge(&shown.without(&hidden)).hiding_takings()
            }
            None => shown.clone(),
        }
    }

    /// Lowers a line of `shown`, the row that the read showed. A late renewal then finds the expired units as they were.
    pub fn lowering(
        &self,
        shown: &Row,
        earlier: &Plan,
        field: &[u8],
        amount: u32,
    ) -> Result<Lowering, CannotLower> {
        shown.lowering(earlier, field, amount)
    }

    /// The change that gives the cart this deadline, in place of those that the read saw. If the read showed no lines
    /// and the write makes none, it can only lengthen a deadline that is out of sight.
    pub fn assigning(&self, deadline: Deadline) -> Change {
        if let Some(whole) = self.worked_out() {
            return whole.assigning(deadline);
        }
        // With no clocks it may be in time for any deadline that it has not seen pass.
        let now = self.clocks.map_or(Timestamp(0), |clocks| clocks.earliest);
        let after_lapse = self.lapsed.map(just_after);
        let agreed = self.clocks.filter(|clocks| clocks.agree);
        let born_before = match self.spares_unseen_carts {
            true => Timestamp(0),
            false => now.max(self.agreed_before),
        };
        let (covered, births) = self.shown.as_deref().cloned().unwrap_or_default();
        let hidden = match &self.settled {
            Some(signs) => self.hidden.merge(signs),
            None => self.hidden.clone(),
        };
        let footing = match self.blank {
            Some(blank) => Footing::Renews(blank),
            None if self.may_lack_the_cart => Footing::FirstInAnOutage,
            None => Footing::First,
        };
        Lifetime {
            since: self.since.unwrap_or(now.max(after_lapse.unwrap_or(now))),
            covered: covered.into(),
            hidden: hidden.into(),
            given: agreed.map(|clocks| clocks.latest),
            is_ordered: agreed.is_some(),
            born_before,
            births: births.into(),
            footing,
            ..Lifetime::until(deadline)
        }
        .assigning()
    }

    /// The change that stamps a write which joins the cart in `shown`, or begins one if there is none. A write that would have
    /// been refused after a `deadline` must not outlive it. Without two clocks the stamp is left to the write's home.
    pub fn stamping(&self, shown: Option<&Row>, deadline: Option<Deadline>) -> Option<Change> {
        let latest = self.clocks?.latest;
        let made = latest.max(self.lapsed.map_or(latest, just_after));
        let is_blank = |row: &Row| {
            lines(row).all(|it| it.1.born.is_none()) && row.ended().is_empty() && !is_involved(row)
        };
        let has_the_deadline = |born| self.births_with_a_deadline.binary_search(&born).is_ok();
        let joined = shown.and_then(|row| birth_to_join(|| lines(row), has_the_deadline));
        let joined = joined.map(|born| born.max(self.rebirth));
        Some(Change::Stamp(Stamp {
            made: made.min(deadline.and_then(Deadline::time).unwrap_or(made)),
            born: (!(self.may_lack_the_cart && shown.is_some_and(is_blank)))
                .then(|| joined.unwrap_or(self.new_birth.max(made))),
            is_amended: false,
            name: None,
        }))
    }
}

/// Adds the records that a write needs, before it asks for dots.
pub fn prepare(plan: &mut Plan, context: &Context) {
    if !context.last_field().is_some_and(is_expiry_field) {
        return;
    }
    // A value that supersedes a hidden line ends it unseen, as a removal does.
    let ends = |field: &[u8]| !is_expiry_field(field);
    let replaces = plan.removals().any(|it| ends(it))
        || plan
            .fields()
            .any(|it| ends(it) && plan.assigned(it).is_some());
    plan.follows_an_expiry = (replaces || plan.clears()) && context.has_field(PAST);
    if plan.assigned(DEADLINE).is_some() {
        for field in [DATING, IDLE, LAPSE] {
            plan.push(Change::Remove {
                field: field.into(),
            });
        }
    }
}

/// The dots of the lines that a write ends before it makes any of its own, as dead.
pub fn ends_first(plan: &Plan, context: &Context) -> Row {
    let mut removed = plan
        .removals_before_its_lines()
        .map(|field| &field[..])
        .peekable();
    if !plan.clears() && removed.peek().is_none() {
        return Row::default();
    }
    match plan.clears() {
        true => context.dots_but_in(FIELDS),
        false => context.dots_in(removed.filter(|it| !FIELDS.contains(it))),
    }
}

/// The dots of the deadlines that a write has seen, as dead, if it clears the cart.
pub fn cleared(plan: &Plan, context: &Context) -> Row {
    if !plan.clears() || !context.has_field(DEADLINE) {
        return Row::default();
    }
    context.dots_in([DEADLINE])
}

/// Once a write has its dots, makes its deadline name whatever the writer will know to be live.
pub fn complete(
    plan: &mut Plan,
    context: Option<&Context>,
    allocation: &Allocation,
    stamp: Option<Stamp>,
) -> Option<Given> {
    let mut lifetime = Lifetime::decode(plan.assigned(DEADLINE)?)?;
    let read_was_degraded = lifetime.footing == Footing::FirstInAnOutage;
    let written = plan.delta(context, allocation);
    let records = written.only_fields(FIELDS.into_iter());
    let made = Row::killing(written.live_spans()).without(&records);
    let stays_blank = lifetime.is_blank() && made.is_empty();
    let left = lifetime.covered.without(&written.ended());
    if left.is_empty() && !lifetime.covered.is_empty() {
        lifetime.births.clear();
    }
    let born = stamp
        .filter(|_| !made.is_empty())
        .map(|it| it.born.unwrap_or(it.made));
    let is_news = |born: &Timestamp| !lifetime.births.contains(born);
    lifetime.births.extend(born.filter(is_news));
    // No checkout out of sight can take a new line, and a write that drops the old deadlines itself renews none.
    if (read_was_degraded && !made.is_empty())
        || (!stays_blank && lifetime.first().is_some_and(|it| written.is_dead(it)))
    {
        lifetime.footing = Footing::First;
    }
    lifetime.covered = left.merge(&made).into();
    plan.push(lifetime.assigning());
    let (dots, _) = (records.assignments(DEADLINE)).find(|it| allocation.spans.contains(&it.0))?;
    Some(Given {
        dots,
        read_was_degraded,
    })
}

/// Such deadlines take no line. A drop on one would look like a checkout that came before the expiry.
fn has_only_blanks_since_an_expiry(context: &Context) -> bool {
    context.has_field(PAST)
        && !context.has_field(DEADLINE)
        && context.deadline == Some(Timestamp(u64::MAX))
}

/// The write as a row, without its stamp.
///
/// Even a clear spares the records of past expiries, since they also hide lines that it has not seen. So it spares them all
/// if a deadline of its context has passed by `now`.
pub fn delta(
    plan: &Plan,
    context: Option<&Context>,
    now: Timestamp,
    allocation: &Allocation,
) -> Row {
    let Some(context) = context.filter(|it| it.last_field().is_some_and(is_expiry_field)) else {
        return plan.delta(context, allocation);
    };
    if plan.clears() {
        let spares_all = context.deadline < Some(now) && plan.assigned(DEADLINE).is_none();
        let spares_idle =
            has_only_blanks_since_an_expiry(context) && plan.assigned(DEADLINE).is_none();
        let is_spared = |field: &&[u8]| {
            *field == PAST || (spares_all && *field != DESTROYED) || (spares_idle && *field == IDLE)
        };
        return plan.delta(
            Some(&context.without_fields(FIELDS.into_iter().filter(is_spared))),
            allocation,
        );
    }
    let delta = plan.delta(Some(context), allocation);
    match context.has_field(PAST) {
        // A read shows the oldest of them as dead, and leaves it to the next write to make them so.
        true => delta.merge(&context.burying(FIELDS.into_iter())),
        false => delta,
    }
}
