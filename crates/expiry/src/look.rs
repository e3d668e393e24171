//! What a write that made no read can learn from a read that its coordinator makes for it: a **look**.
//!
//! Such a write cannot say when it was made, or what else the cart holds by then. The look changes nothing about the lines that
//! it adds and removes. The records that it calls for go in an **escort**, which is a write of their own, because every attempt at
//! a client's write must need the same dots whatever its look has found.

use std::time::Duration;

use cartwheel_causal::{Change, Context, Plan, Row, STRING_FIELD, Timestamp};

use super::records::{
    DEADLINE, Lifetime, PAST, PIN, Pin, Record, SIGHTING, Sighting, Under, is_expiry_field,
};
use super::timeline::{Revivable, Timeline, union};
use super::writing::{dots_in, empties, removes_a_line};
use super::{Deadline, Moment};

/// What a look has found.
pub struct Look<'a> {
    pub shown: &'a Row,
    pub moment: &'a Moment,
    pub is_degraded: bool,
    pub took: Duration,
}

/// A write of records alone. Its context has only the records that it replaces.
pub struct Escort {
    pub changes: Vec<Change>,
    pub context: Context,
}

/// Whether a write could end a deadline, or undo an expiry, if its context is out of date.
pub fn is_worth_a_look(plan: &Plan) -> bool {
    (plan.clears() || removes_a_line(plan)) && plan.assigned(DEADLINE).is_none()
}

/// Whether a context was read from a cart that has, or has had, a deadline.
pub fn has_records(context: &Context) -> bool {
    context.last_field().is_some_and(is_expiry_field)
}

impl Look<'_> {
    /// Corrects a [prepared](super::prepare) write that has yet to be stored.
    pub fn correct(&self, plan: &mut Plan, mut context: Option<&mut Context>) -> Option<Escort> {
        let known = context.as_deref().cloned().unwrap_or_default();
        let mut emptied = known.read_at.filter(|_| empties(plan, &known));
        let (mut changes, mut replaced) = (Vec::new(), self.dots_in(PIN));

        // The cart has expired since the context was read. So the write is too late to drop that deadline, or to overtake it.
        let past = self.dots_in(PAST);
        if let (Some(context), Some(Timestamp(end))) = (&mut context, self.moment.lapsed)
            && !past.without(&dots_in(&known, [PAST])).is_empty()
        {
            **context = known.without(&past);
            emptied = emptied.map(|time| time.max(Timestamp(end.saturating_add(1))));
            changes.push(Pin { deadlines: past }.assigning());
        }
        let mut emptying = Row::default();
        if let Some(time) = emptied {
            emptying = self.moment.emptying_at(time);
        }

        let left = self.shown.merge(&removed_by(plan, &known));
        if self.keeps_the_deadline(plan, &left) {
            emptying = Row::default();
            let is_news = plan.assigned(SIGHTING).is_none()
                || !self.moment.shown.without(&known.dots()).is_empty();
            if is_news || self.moment.overtaken_at.is_some() {
                // A line may have come while the look was under way, so it counts as seen at the end.
                let by = self.end();
                if by.is_some_and(|by| Some(Deadline::At(by)) <= Deadline::of(self.shown)) {
                    replaced = replaced.merge(&self.dots_in(SIGHTING));
                }
                let sighting = Sighting {
                    covered: self.moment.shown.clone(),
                    ..self.moment.sighting_by(by)
                };
                changes.push(sighting.assigning());
            }
        } else if let Some(clocks) = self.moment.clocks {
            // A deadline may stay stored that no longer counts. Unless an emptying has overtaken it, an edit with an old context
            // could make it count again, for lines that were never under it. A degraded look may lack what the context has.
            if left.key_type().is_none() && (!self.is_degraded || empties(plan, &known)) {
                emptying = emptying.merge(&self.moment.emptying_at(clocks.earliest));
            }
            if let Some(spell) = self.revivable(&left.merge(&emptying)) {
                let time = spell.overtaken_near(clocks.earliest);
                emptying = emptying.merge(&self.moment.emptying_at(time));
            }
        }
        if emptied.is_some() || !emptying.is_empty() {
            plan.push(Change::Graft(emptying.into()));
        }
        (!changes.is_empty()).then(|| self.escort(changes, &replaced))
    }

    /// Whether the cart surely has a deadline, and a line that the write leaves. A clear drops the deadline, and a string says
    /// for itself whether it keeps one. A degraded look may show a line that has been removed.
    fn keeps_the_deadline(&self, plan: &Plan, left: &Row) -> bool {
        !self.is_degraded
            && !plan.clears()
            && plan.assigned(STRING_FIELD).is_none()
            && plan.fields().all(|field| field[..] != *DEADLINE)
            && Deadline::of(self.shown).is_some()
            && left.key_type().is_some()
    }

    /// As the cart is, or else as it will be once the write has `left` this.
    fn revivable(&self, left: &Row) -> Option<Revivable> {
        let after = || Timeline::at(left, Timestamp(0), &|_| Row::default()).revivable();
        (self.moment.revivable.as_deref().copied()).or_else(after)
    }

    /// This time had truly not passed when the look ended.
    fn end(&self) -> Option<Timestamp> {
        let took = self.took.as_millis() as u64 + 1;
        Some(Timestamp(self.moment.clocks?.latest.0.saturating_add(took)))
    }

    /// The record that dates the dots of a write which was saved before the look began, if they need one. It takes in
    /// the earlier records of its kind, and puts nothing under a deadline that the owners' notes would not.
    pub fn dating(&self, made: &Row) -> Option<Escort> {
        let deadline = Deadline::of(self.shown).filter(|it| *it != Deadline::Never)?;
        let (mut by, mut covered) = (self.moment.clocks?.latest, made.clone());
        let mut known = Vec::from_iter(Lifetime::all_in(self.shown).map(|(_, it)| it.covered));
        let mut replaced = Vec::new();
        for (dots, sighting) in Sighting::all_in(self.shown) {
            let Some(time) = sighting.by else { continue };
            if sighting.under == Under::None {
                (by, covered) = (by.max(time), covered.merge(&sighting.covered.dead()));
                replaced.push(dots);
            }
            known.push(sighting.covered);
        }
        let is_needed = !made.without(&union(known.into_iter())).is_empty();
        (is_needed && Deadline::At(by) <= deadline).then(|| {
            let sighting = Sighting {
                by: Some(by),
                covered: covered.without(&self.shown.dead()),
                under: Under::None,
            };
            self.escort(vec![sighting.assigning()], &Row::killing(replaced))
        })
    }

    fn escort(&self, changes: Vec<Change>, replaced: &Row) -> Escort {
        let context = Context::of(&self.shown.without(&self.shown.without(replaced)));
        Escort { changes, context }
    }

    fn dots_in(&self, field: &[u8]) -> Row {
        let part = self.shown.only_fields([field].into_iter());
        part.seen().without(&part.dead())
    }
}

/// The dots that a write ends before it makes any line of its own.
fn removed_by(plan: &Plan, context: &Context) -> Row {
    match plan.clears() {
        true => context.dots().seen(),
        false => dots_in(
            context,
            plan.removals_before_its_lines().map(|field| &field[..]),
        ),
    }
}

/// Makes an escort's sighting, if it has one, cover the lines of the write that it goes with.
pub fn cover(escort: &mut Plan, made: &Row) {
    if let Some(mut sighting) = escort
        .assigned(SIGHTING)
        .and_then(|it| Sighting::decode(it))
    {
        sighting.covered = sighting.covered.merge(made);
        escort.push(sighting.assigning());
    }
}
