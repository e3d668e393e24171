//! A **standby** is a value that a merge brings in case the shopper has none.
//!
//! A merge cannot leave a value out because its read showed her own: that may have been removed, or may expire, out of the read's
//! sight. So it always sends the value, which shows only while its field has no other, and while none of the units or values
//! that the merge read in that line is live. Of several standbys only the one with the lowest turn can show.
//!
//! Its label has the turn with its bits flipped, so that of two copies the earlier is kept, and those **rivals** as a row of dead dots.

use std::ops::Range;

use crate::dots::Dots;
use crate::labels::{Kind, Label};
use crate::row::{Stage, State};
use crate::{Row, Span};

/// What a standby waits for.
pub(crate) struct Standby {
    /// One more than that of any standby that its merge read in the field.
    turn: u32,
    rivals: Row,
}

impl Standby {
    /// For a `field` of `cart`, to wait until its `line` has gone.
    pub fn behind(cart: &Row, field: &[u8], line: &Row) -> Self {
        let labels = cart.labels.states_of(field);
        let earlier = labels.filter_map(|state| Self::of(cart.labels.get(state)?));
        let is_rival = |label: &Label| {
            label.kind.is_contents() && !(label.field == field && label.is_standby())
        };
        let rivals = line.live_runs().filter(|it| is_rival(&it.0));
        Self {
            turn: (earlier.map(|it| it.turn.saturating_add(1)).max()).unwrap_or(0),
            rivals: Row::killing(rivals.map(|it| it.1)),
        }
    }

    fn of(label: Label) -> Option<Self> {
        let (order, rivals, _) = label.split_off_standby()?;
        Some(Self {
            turn: !u32::from_be_bytes(order),
            rivals: Row::decode(rivals).ok()?,
        })
    }

    /// The row that has this assignment at `dots`, as a standby.
    pub fn holding(&self, assignment: Label, dots: Span) -> Row {
        let value = assignment.standing_by((!self.turn).to_be_bytes(), &self.rivals.encode());
        Row::live_as(assignment.field, Kind::Assignment, &value, dots)
    }
}

impl Row {
    /// Sets to 0 the count of each standby that does not show. There is a count for each of these states.
    #[inline]
    pub(crate) fn discount_standbys(&self, states: Range<State>, counts: &mut [u64]) {
        let labels = states.clone().filter_map(|state| self.labels.get(state));
        if !self.labels.may_have_standbys_or_reprieves()
            || !labels.into_iter().any(Label::is_standby)
        {
            return;
        }
        let first = states.start as usize;
        for (_, places) in self.labels.fields(first..states.end as usize) {
            let counted = places.filter(|place| counts[place - first] > 0);
            let labels = counted.filter_map(|it| Some((it, self.labels.get(it as State)?)));
            let (standbys, others): (Vec<_>, Vec<_>) = labels
                .filter(|it| it.1.kind == Kind::Assignment)
                .partition(|it| it.1.is_standby());
            let next = (standbys.iter())
                .filter_map(|(place, label)| Some((*place, Standby::of(*label)?, label.age())))
                .max_by_key(|(_, standby, age)| (!standby.turn, *age));
            let shown = next.filter(|it| others.is_empty() && !self.has_live_among(&it.1.rivals));
            let shown = shown.map(|it| it.0);
            for (place, _) in standbys.iter().filter(|it| Some(it.0) != shown) {
                counts[place - first] = 0;
            }
        }
    }

    fn has_live_among(&self, dots: &Self) -> bool {
        let dots = self.with_twins(&Dots::from_iter(dots.spans()));
        let mut runs = dots.spans().flat_map(|span| self.runs_within(span));
        runs.any(|run| self.stage(run.state) == Stage::Live)
    }

    /// The dots of the standbys that do not show, as dead.
    pub(crate) fn waiting_standbys(&self) -> Self {
        if !self.labels.iter().any(Label::is_standby) {
            return Self::default();
        }
        let counts = self.counted_dots(0..self.labels.len() as State);
        let is_waiting = |state: State| {
            self.labels.get(state).is_some_and(Label::is_standby) && counts[state as usize] == 0
        };
        let waiting = self.runs.iter().filter(|run| is_waiting(run.state));
        Self::killing(waiting.map(|run| run.span))
    }
}
