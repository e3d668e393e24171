//! What is left of a deadline whose cart may have been emptied out of its sight.
//!
//! A deadline is **shaken** by a [flag](super::signs) that it does not list. It then holds only while the cart has a line from when it
//! was given, or [steps](super::steps), to show that it has not been empty since. Otherwise it is an **orphan**, and takes no line that it did not see. If
//! there is also a drop that it does not list, it is **void**, and takes only what has been shown as expired. The dropped deadline may have
//! come later, and been longer. But one that most owners have saved can only have missed degraded ones, so it just waits for their noted end.
//!
//! Release 0.2.0 saved no signs, so the **footing** of one of its deadlines shakes that instead. Emptying a cart kills the
//! deadlines that it sees, whereas a renewal only supersedes them. So a renewal names the cart's first deadline, and if that is dead,
//! some checkout has missed it. A first deadline has nothing to name, so one that is given in an outage is never sure.

use cartwheel_causal::{Dot, Row, STRING_FIELD, Sign, Span, Timestamp};
use serde::{Deserialize, Serialize};

use super::Deadline;
use super::readings::SKEW;
use super::records::{Addendum, Lifetime, Record, later};
use super::signs::latest_noted_end;
use super::stamping::lines;
use super::steps::Past;
use super::timeline::just_after;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Footing {
    #[default]
    First,
    /// An owner that was out of reach may have had all of the cart's lines, and no deadline.
    FirstInAnOutage,
    /// The dot of the first deadline of those that have replaced each other. Under signs, only a blank one that replaces blank ones has this.
    Renews(Dot),
}

/// The deadline that a write gives. It may repeat others.
#[derive(Debug, Clone, Copy)]
pub struct Given {
    pub(super) dots: Span,
    pub(super) read_was_degraded: bool,
}

impl Given {
    /// What it has yet to list, now that its `delta` has been saved on these `copies`. A healthy cluster saves no addendum: one
    /// leaves a dead run for good, and a busy cart's renewals often race with a clear.
    pub(super) fn addendum(self, delta: &Row, copies: &Row) -> Option<Addendum> {
        let (_, own) = Lifetime::all_in(delta).find(|it| it.0 == self.dots)?;
        let drops = (own.drops_to_list(delta, copies))
            .filter(|_| self.read_was_degraded || own.has_missed(Sign::Flag, copies))?;
        let deadline = self.dots.first();
        Some(Addendum { deadline, drops })
    }
}

impl Lifetime {
    pub fn first(&self) -> Option<Dot> {
        match self.footing {
            Footing::Renews(first) => Some(first),
            Footing::First | Footing::FirstInAnOutage => None,
        }
    }

    fn was_missed(&self, row: &Row) -> bool {
        self.first().is_some_and(|first| row.is_dead(first))
    }

    fn has_missed(&self, sign: Sign, row: &Row) -> bool {
        let is_listed = |it: Span| self.hidden.covers(&Row::killing([it]));
        !(sign.spans_in(row).all(is_listed) || self.hidden.covers(&sign.in_force(row)))
    }

    pub fn is_shaken(&self, row: &Row) -> bool {
        self.footing == Footing::FirstInAnOutage
            || self.was_missed(row)
            || self.has_missed(Sign::Flag, row)
    }

    fn is_unsure(&self) -> bool {
        matches!(self.footing, Footing::FirstInAnOutage)
    }

    /// The drops in the `copies` that its `delta` is being saved on, if it has yet to list any of them.
    pub fn drops_to_list(&self, delta: &Row, copies: &Row) -> Option<Row> {
        let coming = self.coming_drops(delta, copies);
        let is_behind = self.has_missed(Sign::Drop, copies) || !coming.is_empty();
        let drops =
            (is_behind && !self.is_blank()).then(|| Sign::Drop.all_in(copies).merge(&coming))?;
        Some(Sign::Drop.only_on(&drops, copies, &Row::default()))
            .filter(|it| !self.hidden.covers(it))
    }

    /// Those on the deadlines whose lines have all ended, and whose flags it has missed. The removal's second round may yet drop them.
    /// They are worth an addendum only if its `delta` makes a line, since a shop's lone renewals meet them in a healthy cluster.
    fn coming_drops(&self, delta: &Row, copies: &Row) -> Row {
        if !self.has_missed(Sign::Flag, copies) || lines(delta).next().is_none() {
            return Row::default();
        }
        let (ended, flags) = (copies.ended(), Sign::Flag.all_in(copies));
        let late = Self::all_in(copies).filter(|(dots, it)| {
            let flag = Sign::Flag.on(&Row::killing([*dots]));
            !it.covered.is_empty()
                && it.covered.without(&ended).is_empty()
                && flags.covers(&flag)
                && !self.hidden.covers(&flag)
        });
        Sign::Drop.on(&Row::killing(late.map(|(dots, _)| dots)))
    }

    /// A string's deadline never is, since a login must end.
    pub fn is_void(&self, dots: Span, row: &Row) -> bool {
        self.has_missed_a_drop(dots, row) && self.end_of_what_it_missed(dots, row).is_none()
    }

    /// The latest that a dropped deadline was to end, if it has missed one and can tell.
    pub fn end_of_what_it_missed(&self, dots: Span, row: &Row) -> Option<Deadline> {
        let end = latest_noted_end(row)?;
        let was_degraded = self.is_unsure() || row.covers(&Sign::Flag.on(&Row::killing([dots])));
        (!was_degraded && !self.is_blank() && self.has_missed_a_drop(dots, row)).then_some(end)
    }

    fn has_missed_a_drop(&self, dots: Span, row: &Row) -> bool {
        let addenda = Addendum::all_in(row).filter(|(_, it)| it.deadline == dots.first());
        let listed = || {
            addenda.fold(Row::clone(&self.hidden), |all, (_, it)| {
                all.merge(&it.drops)
            })
        };
        (self.is_unsure() || self.has_missed(Sign::Flag, row))
            && !listed().covers(&Sign::Drop.in_force(row))
            && !row.has_line(STRING_FIELD)
    }

    /// Nor is it ever an orphan.
    pub fn is_orphan(&self, dots: Span, row: &Row, last_end: Option<Deadline>) -> bool {
        self.is_shaken(row)
            && !self.has_witness(row, last_end)
            && !Past::of(row).upholds(dots, self, last_end)
    }

    /// Whether the key has a string, or a line from when it was given. One from before the cart's `last_end` does not count.
    pub fn has_witness(&self, row: &Row, last_end: Option<Deadline>) -> bool {
        let is_witness =
            |made| later(made, SKEW) < self.born_before && last_end < Some(Deadline::At(made));
        let gone = || row.dead().merge(&row.hidden_by_moves().unwrap_or_default());
        // A line that has only a new value is still there, unless its write removed it first.
        let is_left = |seen: Row| {
            !seen.without(&row.ended()).is_empty()
                || !(seen.is_empty() || row.was_emptied_of(&seen))
        };
        lines(row).any(|(_, it)| is_witness(it.made))
            || is_left(self.covered.without(&gone()))
            || row.has_line(STRING_FIELD)
    }

    /// The birth for a write that knows of the checkout which missed this deadline, and joins what that has left.
    /// Even an orphan is for that cart.
    pub fn rebirth(&self, row: &Row) -> Option<Timestamp> {
        let births = self.births.iter().copied().map(just_after);
        (self.was_missed(row)).then(|| births.fold(self.born_before, Ord::max))
    }
}
