//! A line's details, such as its price. They are a value in a reserved field, which whatever removes the line removes too.
//!
//! But a removal leaves the units that it has not seen, and those were added at that price. So one that can see such a unit
//! spares the details. It gives their dots a **reprieve**, which names those units, and they end when all of those are dead.
//! No later removal could be relied on to end them: it may never have seen them, or spare them for the units of the first.
//!
//! A removal takes its turn, so in its own data center it sees every unit that comes before it. Any other unit has only the
//! details that were sent with it.
//!
//! ```text
//! reprieve = round:8 units        `units` is a row of dead dots; a merge keeps the later round
//! ```

use std::collections::BTreeMap;

use crate::dots::Dots;
use crate::labels::{Kind, Label};
use crate::row::Stage;
use crate::{Context, Field, Plan, Row, Span, Value};

/// Followed by an item's name: the details of that item's line.
const DETAILS: u8 = 0xFE;

pub fn details_of(item: &[u8]) -> Field {
    let mut field = Field::from_slice(&[DETAILS]);
    field.extend_from_slice(item);
    field
}

/// The item whose details a field holds.
pub fn item_detailed_by(field: &[u8]) -> Option<&[u8]> {
    field.strip_prefix(&[DETAILS])
}

impl Plan {
    /// Whether it is worth reading the cart for [`Self::spare_details`].
    pub fn may_remove_details(&self, context: &Context) -> bool {
        match self.clears() {
            true => context.possible_fields_under(DETAILS).next().is_some(),
            false => (self.removed_fields())
                .any(|field| item_detailed_by(field).is_some() && context.has_field(field)),
        }
    }

    /// Spares the details of each line that the write would leave in `cart` with none.
    pub fn spare_details(&mut self, context: &Context, cart: &Row) {
        if !self.may_remove_details(context) {
            return;
        }
        let left = cart.merge(&self.ending(context));
        let staying = (left.lines()).filter(|line| !matches!(line.value(), Value::Number(..=0)));
        let is_lost = |details: &Field| {
            cart.has_line(details) && !left.has_line(details) && self.assigned(details).is_none()
        };
        let bereft = staying.filter(|line| is_lost(&details_of(line.field)));
        let mut units = BTreeMap::from_iter(bereft.map(|line| (line.field, Vec::new())));
        for (label, span) in left.live_runs().filter(|it| it.0.kind.is_contents()) {
            units.entry(label.field).and_modify(|it| it.push(span));
        }
        let reprieving = |(label, span): (Label, Span)| {
            let units = units.get(item_detailed_by(label.field)?)?;
            Some(label.reprieved_for(units, span))
        };
        let assignments = cart.live_runs().filter(|it| it.0.kind == Kind::Assignment);
        let mut parts = Vec::from_iter(assignments.filter_map(reprieving));
        self.spared = (!parts.is_empty()).then(|| Box::new(Row::merge_all(&mut parts)));
    }
}

impl Label<'_> {
    /// The row that has these details at `dots`, until those `units` are dead.
    fn reprieved_for(self, units: &[Span], dots: Span) -> Row {
        let round = self.reprieve().map_or(0, |it| it.0.saturating_add(1));
        let units = Row::killing(units.iter().copied()).encode();
        let value = self.reprieved(&[&round.to_be_bytes()[..], &units].concat());
        Row::live_as(self.field, self.kind, &value, dots)
    }

    /// Its round, and its units.
    fn reprieve(self) -> Option<(u64, Dots)> {
        let (round, units) = self.split_off_reprieve()?.0.split_first_chunk()?;
        let units = Row::decode(units).ok()?.dots_from(Stage::Dead);
        Some((u64::from_be_bytes(*round), units))
    }
}

impl Row {
    /// This row with the details dead whose reprieves are over, if it has any.
    pub fn ending_reprieves(&self) -> Option<Self> {
        if !self.labels.may_have_standbys_or_reprieves() {
            return None;
        }
        self.labels.iter().find_map(Label::split_off_reprieve)?;
        let dead = self.with_twins(&self.dots_from(Stage::Dead));
        let is_over =
            |label: Label| (label.reprieve()).is_some_and(|it| it.1.without(&dead).is_empty());
        let over = Dots::from_iter(self.live_runs().filter(|it| is_over(it.0)).map(|it| it.1));
        (!over.is_empty()).then(|| self.merge(&Self::killing(self.with_twins(&over).spans())))
    }
}
