//! A line's details, such as its price. They are a value in a reserved field, which whatever removes the line removes too.
//!
//! But a removal leaves the units that it has not seen, and those were added at that price. So one that can see such a unit
//! spares the details. It gives their dots a **reprieve**, which names those units, and they end when all of those are dead.
//! No later removal could be relied on to end them: it may never have seen them, or spare them for the units of the first.
//!
//! Details that go to an order or another cart cannot stay too, and nor can those that have ended already. The line that stays then
//! gets a **copy**, with such a reprieve. A unit that no write could see has only the details that were sent with it.
//!
//! ```text
//! reprieve = round:8 units        `units` is a row of dead dots; a merge keeps the later round
//! ```

use std::collections::BTreeMap;

use crate::dots::Dots;
use crate::labels::{Kind, Label};
use crate::row::Stage;
use crate::{Context, Field, Plan, Row, Span, Value, is_item};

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
        let bereft = cart.bereft_by(&self.ending(context));
        let reprieving = |(label, span): (Label, Span)| {
            let units = bereft.get(item_detailed_by(label.field)?)?;
            (self.assigned(label.field).is_none()).then(|| label.reprieved_for(units, span))
        };
        let shown = cart.without(&cart.waiting_standbys());
        let assignments = shown.live_runs().filter(|it| it.0.kind == Kind::Assignment);
        let mut parts = Vec::from_iter(assignments.filter_map(reprieving));
        self.spared = (!parts.is_empty()).then(|| Box::new(Row::merge_all(&mut parts)));
    }

    /// The items of `cart` that the write leaves with no details, each followed by the field of those. One that it fills again is a new line.
    pub fn stripped_lines(&self, context: &Context, cart: &Row) -> Vec<Field> {
        if !self.may_remove_details(context) {
            return Vec::new();
        }
        let left = cart.merge(&self.ending(context));
        let is_lost = |details: &&[u8]| !left.has_line(details) && self.assigned(details).is_none();
        let is_refilled = |details: &&[u8]| {
            (self.effect(&details[1..])).is_some_and(|it| it.added > 0 || it.assigned.is_some())
        };
        let lost = (cart.fields_under(&[DETAILS]).filter(is_lost)).filter(|it| !is_refilled(it));
        Vec::from_iter(lost.flat_map(|details| [details[1..].into(), details.into()]))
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
    /// The items that `ending` leaves in this cart without the details that they had, each with its units.
    fn bereft_by(&self, ending: &Self) -> BTreeMap<Field, Vec<Span>> {
        let left = self.merge(ending);
        let left = left.ending_reprieves().unwrap_or(left);
        let is_lost = |details: &Field| self.has_line(details) && !left.has_line(details);
        let staying = (left.lines()).filter(|line| !matches!(line.value(), Value::Number(..=0)));
        let bereft = staying.filter(|line| is_lost(&details_of(line.field)));
        let mut units = BTreeMap::from_iter(bereft.map(|line| (line.field.into(), Vec::new())));
        for (label, span) in left.live_runs().filter(|it| it.0.kind.is_contents()) {
            units
                .get_mut(label.field)
                .into_iter()
                .for_each(|it: &mut Vec<_>| it.push(span));
        }
        units
    }

    /// Copies of the details that `ending` takes from the lines that stay in this cart. Every write that makes one gives it the same dot.
    #[must_use]
    pub fn details_for_what_stays(&self, ending: &Self) -> Self {
        if self.fields_under(&[DETAILS]).next().is_none() {
            return Self::default();
        }
        let bereft = self.bereft_by(ending);
        let copy = |(label, span): (Label, Span)| {
            let units = bereft.get(item_detailed_by(label.field)?)?;
            let dot = Span::named_after(&[&[DETAILS][..], &span.first().to_bytes()].concat());
            Some(label.for_another_cart().reprieved_for(units, dot))
        };
        let shown = self.without(&self.waiting_standbys());
        let assignments = shown.live_runs().filter(|it| it.0.kind == Kind::Assignment);
        Self::merge_all(&mut Vec::from_iter(assignments.filter_map(copy)))
    }

    /// The same for a removal that has been saved, and for the units that this cart lacked and its replicas have `reported`.
    #[must_use]
    pub fn details_for_latecomers(&self, reported: &Self) -> Self {
        let details = self.only_fields(self.fields_under(&[DETAILS]));
        let news = reported.without(self);
        let news = news.only_fields(
            news.fields_under(&[])
                .filter(|it| is_item(it) || it[0] == DETAILS),
        );
        (details.merge(&news)).details_for_what_stays(&reported.ended())
    }

    /// The dots that its reprieves wait for. They must not become dead while their line stays.
    pub(crate) fn awaited_by_reprieves(&self) -> Dots {
        let named = self.labels.iter().filter_map(Label::reprieve);
        self.with_twins(&named.fold(Dots::default(), |all, it| all.or(&it.1)))
    }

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
