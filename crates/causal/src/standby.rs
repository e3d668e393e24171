//! A **standby** is a value that a merge brings in case the shopper has none.
//!
//! A merge cannot leave a value out because its read showed her own: that may have been removed, or may expire, out of the read's
//! sight. So it always sends the value, which shows only while its field has no other, and while none of the units or values
//! that the merge read in that line is live. Of several standbys only the one with the lowest turn can show.
//! Details also wait for a `set` that has replaced those, since it leaves a line's details as they were.
//!
//! Its label has the turn with its bits flipped, so that of two copies the earlier is kept, and those **rivals** as a row of dead dots.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::dots::Dots;
use crate::labels::{Kind, Label};
use crate::row::{Stage, State};
use crate::{Row, Span, is_item, item_detailed_by};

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
        for (field, places) in self.labels.fields(first..states.end as usize) {
            let counted = places.filter(|place| counts[place - first] > 0);
            let labels = counted.filter_map(|it| Some((it, self.labels.get(it as State)?)));
            let (standbys, others): (Vec<_>, Vec<_>) = labels
                .filter(|it| it.1.kind == Kind::Assignment)
                .partition(|it| it.1.is_standby());
            let next = (standbys.iter())
                .filter_map(|(place, label)| Some((*place, Standby::of(*label)?, label.age())))
                .max_by_key(|(_, standby, age)| (!standby.turn, *age));
            let shown =
                next.filter(|it| others.is_empty() && !self.has_any_left(&it.1.rivals, field));
            let shown = shown.map(|it| it.0);
            for (place, _) in standbys.iter().filter(|it| Some(it.0) != shown) {
                counts[place - first] = 0;
            }
        }
    }

    /// Whether any of the rivals of a standby in this `field` still stands.
    fn has_any_left(&self, dots: &Self, field: &[u8]) -> bool {
        // A read shows lines that have expired as superseded too.
        let was_set = |item: &&[u8]| {
            let mut labels = (self.labels.states_of(item)).filter_map(|it| self.labels.get(it));
            labels.any(|it| it.kind == Kind::Assignment && !it.is_standby())
        };
        let line = item_detailed_by(field).filter(was_set);
        let replaced = line.and_then(|it| self.labels.state_of(Label::superseded(it)));
        let dots = self.with_twins(&Dots::from_iter(dots.spans()));
        let mut runs = dots.spans().flat_map(|span| self.runs_within(span));
        runs.any(|run| self.stage(run.state) == Stage::Live || Some(run.state) == replaced)
    }

    /// What to save of the `lines` that a merge brings to this cart. A standby that shows is the shopper's own value by now, so a value
    /// that would lose to it waits behind it.
    pub(crate) fn keeping_standbys_in_view(&self, lines: Self) -> Self {
        if !self.labels.iter().any(Label::is_standby) {
            return lines;
        }
        let shown = self.without(&self.waiting_standbys());
        let standbys = shown
            .live_runs()
            .filter(|it| it.0.is_standby() && is_item(it.0.field));
        let as_her_own = |(label, dots): (Label, Span)| {
            Self::live_as(
                label.field,
                label.kind,
                label.for_another_cart().value(),
                dots,
            )
        };
        let hers = Self::merge_all(&mut Vec::from_iter(standbys.map(as_her_own)));
        let is_a_value = |label: Label| label.kind == Kind::Assignment && !label.is_standby();
        let values = lines.rewrite(|run| is_a_value(lines.labels.get(run.state)?).then_some(run));
        let both = hers.merge(&values);
        let [hers, both] = [&hers, &both].map(|it| BTreeMap::from_iter(it.values()));
        let loses = |field| {
            hers.get(field)
                .is_some_and(|it| both.get(field) == Some(it))
        };
        let losers = values.live_runs().filter(|it| loses(it.0.field));
        let waiting = |(label, dots): (Label, Span)| {
            Standby::behind(self, label.field, &Self::default()).holding(label, dots)
        };
        let waiting = Self::merge_all(&mut Vec::from_iter(losers.map(waiting)));
        lines.before(&waiting).merge(&waiting)
    }

    /// The dots that its standbys of details wait for. They must not become dead, or be left out, while their line stays.
    pub(crate) fn awaited_by_details(&self) -> Dots {
        let details = self
            .labels
            .iter()
            .filter(|it| item_detailed_by(it.field).is_some());
        let rivals = Vec::from_iter(details.filter_map(Standby::of).map(|it| it.rivals));
        self.with_twins(&rivals.iter().flat_map(Self::spans).collect())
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
