//! What a client's write adds to a cart's [records](super::records).

use cartwheel_causal::{
    Allocation, CannotLower, Change, Context, Lowering, Plan, Row, STRING_FIELD, Timestamp,
};

use super::emptyings::{Emptyings, emptied_at};
use super::records::{
    DATING, DEADLINE, FIELDS, IDLE, LAPSE, Lifetime, PAST, Pin, Record, SIGHTING, Sighting, Under,
    is_expiry_field,
};
use super::timeline::{Revivable, meets};
use super::{Clocks, Deadline};

/// When a read was made, and what it knew of the cart's past. A write with that read's context goes by it.
#[derive(Debug, Clone, Default)]
pub struct Moment {
    /// The time, if the read asked for it and reached the clocks of two machines.
    pub clocks: Option<Clocks>,
    /// Since when the cart has lived under its present deadline, if it has one.
    pub(super) since: Option<Timestamp>,
    /// The last deadline that has passed.
    pub(super) lapsed: Option<Timestamp>,
    /// The dots of the lines that the read showed.
    pub(super) shown: Row,
    /// Those that have certainly expired.
    pub(super) hidden: Row,
    /// All that the read hid, if it was degraded.
    pub(super) hidden_in_doubt: Option<Box<Row>>,
    /// `None` if the cart is not known to have been emptied.
    pub(super) emptyings: Option<Box<Emptyings>>,
    /// When it was emptied, if the deadline that the read showed was given before that.
    pub overtaken_at: Option<Timestamp>,
    pub(super) revivable: Option<Box<Revivable>>,
    /// The room that expired lines take until they are destroyed.
    pub hidden_bytes: usize,
    /// The row as it is stored, if the read hid lines that a merge has moved.
    pub(super) with_moves: Option<Box<Row>>,
}

impl Moment {
    pub fn at(clocks: Option<Clocks>) -> Self {
        Self {
            clocks,
            ..Self::default()
        }
    }

    /// The moment of a degraded read, which hides more than is `certain` to have expired.
    pub fn sure_only_of(self, certain: Self) -> Self {
        Self {
            hidden_in_doubt: Some(Box::new(self.hidden)),
            hidden: certain.hidden,
            ..self
        }
    }

    /// The dots that have certainly expired. Unless the read was degraded, it hid no others.
    pub fn hidden(&self) -> &Row {
        &self.hidden
    }

    /// Those, and any that a degraded read hid because they may have.
    pub fn all_hidden(&self) -> &Row {
        self.hidden_in_doubt.as_deref().unwrap_or(&self.hidden)
    }

    /// `shown`, the row that the read showed, with its moves and their lines as they are stored.
    pub fn revealing_moves(&self, shown: &Row) -> Row {
        match self.with_moves.as_ref().zip(shown.hidden_by_moves()) {
            Some((stored, hidden)) => stored.merge(&shown.without(&hidden)),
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
        // With no clocks it may be in time for any deadline that it has not seen pass.
        let now = self.clocks.map_or(Timestamp(0), |clocks| clocks.earliest);
        let after_lapse = self.lapsed.map(|time| Timestamp(time.0.saturating_add(1)));
        let agreed = self.clocks.filter(|clocks| clocks.agree);
        let emptied = self.emptyings.as_ref().and_then(|it| it.last());
        Lifetime {
            since: self.since.unwrap_or(now.max(after_lapse.unwrap_or(now))),
            until: deadline,
            covered: self.shown.clone(),
            hidden: self.hidden.clone(),
            given: agreed.map(|clocks| clocks.latest.max(emptied.unwrap_or_default())),
            is_ordered: agreed.is_some(),
            is_old: false,
            earliest_end: None,
        }
        .assigning()
    }

    /// The change that goes with emptying the cart, so that no deadline that is out of sight takes what is added later.
    /// It must come after any clear. There is none without two clocks.
    pub fn emptying(&self) -> Option<Change> {
        Some(Change::Graft(
            self.emptying_at(self.clocks?.earliest).into(),
        ))
    }

    pub(super) fn emptying_at(&self, time: Timestamp) -> Row {
        (self.emptyings.as_ref()).map_or(emptied_at(time), |it| it.with(time))
    }

    /// The change that puts a write under the deadline that the read showed, wherever that write is saved.
    pub fn sighting(&self) -> Change {
        let time = self.clocks.map(|clocks| clocks.latest);
        self.sighting_by(time).assigning()
    }

    /// The same for a write that would have been refused after that deadline, and so must not outlive it.
    pub fn sighting_before(&self, deadline: Deadline) -> Change {
        let time = self.clocks.map(|clocks| clocks.latest);
        let time = time.into_iter().chain(deadline.time()).min();
        self.sighting_by(time).assigning()
    }

    /// The change that gives a new string any deadline that turns up for the one in `shown`, which it replaces. There is
    /// none without two clocks, or if there are several strings, of which one may have dropped that deadline.
    pub fn inheriting(&self, shown: &Row) -> Option<Change> {
        let mut strings = shown.assignments(STRING_FIELD);
        let (string, _) = strings.next().filter(|_| strings.next().is_none())?;
        let mut line = Row::killing([string]);
        for (_, Sighting { covered, under, .. }) in Sighting::all_in(shown) {
            if let (Under::ThoseOf(earlier), true) = (under, meets(&covered, string)) {
                line = line.merge(&earlier.dead());
            }
        }
        let sighting = Sighting {
            by: Some(self.clocks?.latest),
            covered: Row::default(),
            under: Under::ThoseOf(line),
        };
        Some(sighting.assigning())
    }

    pub(super) fn sighting_by(&self, by: Option<Timestamp>) -> Sighting {
        Sighting {
            by,
            covered: Row::default(),
            under: self.overtaken_at.map_or(Under::Any, Under::AnyDespite),
        }
    }
}

/// Adds the records that a write needs, before it asks for dots.
pub fn prepare(plan: &mut Plan, context: &Context) {
    // As [`Moment::emptying`]. One clock is enough here, since a time that is too late only keeps lines.
    if let Some(time) = context.read_at.filter(|_| empties(plan, context)) {
        // A context does not say when its deadlines were given. If it has any, the write's look fills the gaps.
        let has_deadlines = [DEADLINE, IDLE, PAST].map(|field| context.has_field(field));
        let emptied = match has_deadlines.contains(&true) {
            true => emptied_at(time),
            false => Emptyings::of(&context.dots()).with(time),
        };
        plan.push(Change::Graft(emptied.into()));
    }
    if !context.last_field().is_some_and(is_expiry_field) {
        return;
    }
    let removes = removes_a_line(plan);
    if plan.assigned(DEADLINE).is_some() {
        for field in [DATING, IDLE, LAPSE] {
            plan.push(Change::Remove {
                field: field.into(),
            });
        }
    } else if (removes || plan.assigned(STRING_FIELD).is_some())
        && context.has_field(DEADLINE)
        && plan.assigned(SIGHTING).is_none()
        && leaves_a_line(plan, context)
    {
        plan.push(Sighting::default().assigning());
    }
    // A value that supersedes a hidden line may leave nothing of what the deadline saw, as a removal may.
    let assigns = (plan.fields()).any(|it| !is_expiry_field(it) && plan.assigned(it).is_some());
    if (assigns || removes || plan.clears()) && context.has_field(PAST) {
        let deadlines = dots_in(context, [PAST]);
        plan.push(Pin { deadlines }.assigning());
        plan.follows_an_expiry = true;
    }
}

pub(super) fn removes_a_line(plan: &Plan) -> bool {
    plan.removals().any(|field| !is_expiry_field(field))
}

/// The dots that a context has in some fields, all as dead.
pub(super) fn dots_in<'a>(context: &Context, fields: impl IntoIterator<Item = &'a [u8]>) -> Row {
    let others = context.without_fields(fields).dots();
    context.dots().without(&others).seen()
}

/// The dots of the lines that a write makes, all as dead.
pub fn made_by(delta: &Row) -> Row {
    let records = Row::killing(delta.only_fields(FIELDS.into_iter()).live_spans());
    Row::killing(delta.live_spans()).without(&records)
}

/// Whether the cart is empty after one of the write's changes, as far as its writer knows.
pub(super) fn empties(plan: &Plan, context: &Context) -> bool {
    let removed = || plan.removals_before_its_lines().map(|field| &field[..]);
    let is_last = || {
        context
            .without_fields(removed().chain(FIELDS))
            .last_field()
            .is_none()
    };
    plan.clears() || (removed().any(|field| !is_expiry_field(field)) && is_last())
}

/// Whether the cart keeps its deadline and a line, as far as the writer knows.
fn leaves_a_line(plan: &Plan, context: &Context) -> bool {
    let removed = || plan.removed_fields().map(|field| &field[..]);
    let rest = context.without_fields(removed().chain(FIELDS));
    !plan.clears()
        && removed().all(|field| field != DEADLINE)
        && (rest.last_field().is_some() || plan.needs().next().is_some())
}

/// Once a write has its dots, makes its deadline or sighting cover whatever the writer will know to be live.
pub fn complete(plan: &mut Plan, context: Option<&Context>, allocation: &Allocation) {
    let lifetime = plan.assigned(DEADLINE).and_then(|it| Lifetime::decode(it));
    let sighting = plan.assigned(SIGHTING).and_then(|it| Sighting::decode(it));
    if lifetime.is_none() && sighting.is_none() {
        return;
    }
    let written = plan.delta(context, allocation);
    let made = made_by(&written);
    let left_of = |seen: Row| seen.without(&written).merge(&made);
    if let Some(lifetime) = lifetime {
        let covered = left_of(lifetime.covered.clone());
        plan.push(
            Lifetime {
                covered,
                ..lifetime
            }
            .assigning(),
        );
    }
    if let Some(sighting) = sighting {
        let seen = context.map(|context| context.without_fields(FIELDS).dots().seen());
        let covered = left_of(seen.unwrap_or_default()).merge(&sighting.covered);
        plan.push(
            Sighting {
                covered,
                ..sighting
            }
            .assigning(),
        );
    }
}

/// The write as a row. Even a clear spares the records of past expiries, since they also hide lines that it has not seen.
pub fn delta(plan: &Plan, context: Option<&Context>, allocation: &Allocation) -> Row {
    match context {
        Some(context) if plan.clears() && context.has_field(PAST) => {
            plan.delta(Some(&context.without_fields([PAST])), allocation)
        }
        // A read shows the oldest of them as dead, and leaves it to the next write to make them so.
        Some(context) if context.has_field(PAST) => plan
            .delta(Some(context), allocation)
            .merge(&context.burying(FIELDS.into_iter())),
        _ => plan.delta(context, allocation),
    }
}
