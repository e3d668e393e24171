//! What a merge saves in the shopper's cart, from level 13.
//!
//! Every line is sent, whatever the merge has read there, since a line that it reads may already have been removed. The terms only
//! decide what **yields** to the shopper's own line for as long as that lasts:
//!
//! | | Is sent as |
//! |---|---|
//! | A quantity, with `max` | Its units, each with a [ticket](crate::lowering) that can take only one of the shopper's own |
//! | A `plain` field, a quantity below 1 that loses to hers, and the details of any line that loses | A [standby](crate::standby) |
//!
//! A ticket's dot is derived from its unit's, so a unit has one ticket however often it is sent. A merge that sends a unit with no
//! ticket ends that dot. Of two copies of a ticket the one with the [earlier view](View::of_a_merge) is kept.

use std::collections::BTreeMap;

use super::{copied, dots_for, raising};
use crate::by_field::ByField;
use crate::collisions::COLLIDED;
use crate::dots::Dots;
use crate::graft::ticket_for;
use crate::labels::{Kind, Label, Labels};
use crate::moves::among;
use crate::row::Stage;
use crate::standby::Standby;
use crate::view::View;
use crate::{Assignment, Line, Row, Span, Stamp, Terms, Value, details_of, is_item};

/// The two carts of a merge, as they were read.
#[derive(Clone, Copy)]
pub struct Carts<'a> {
    /// The guest's key.
    pub source: &'a [u8],
    pub guest: &'a Row,
    /// It may be empty unless the terms [depend on it](Terms::depend_on_the_shopper).
    pub shopper: &'a Row,
}

/// What the lines of a graft are worked out against. Each row is taken apart once for all of them.
struct Sides<'a> {
    graft: ByField<'a>,
    /// The same, without the dots that have ended in the shopper's cart.
    unended: ByField<'a>,
    guest: ByField<'a>,
    guests_lines: BTreeMap<&'a [u8], Line<'a>>,
    shopper: ByField<'a>,
    /// The shopper's cart, without what earlier attempts have brought of the graft.
    own: ByField<'a>,
}

/// One line of a graft.
struct Meeting<'a, 's> {
    field: &'a [u8],
    sides: &'s Sides<'a>,
}

/// The tickets that `max` gives to a line's units.
struct Tickets<'a> {
    field: &'a [u8],
    view: View,
    units: Dots,
    /// The guest's quantity, and the shopper's own.
    quantities: [u64; 2],
}

/// What is to be changed in a graft.
#[derive(Default)]
struct Changes<'a> {
    /// Its dots that are not sent as they are.
    unsent: Vec<Row>,
    instead: Vec<Row>,
    tickets: Vec<Tickets<'a>>,
}

impl Terms {
    /// What to save of a [graft](Row::graft). An earlier attempt may have saved some of it.
    pub fn sending(&self, graft: &Row, carts: Carts) -> Row {
        let (lines, tickets) = self.lines_and_tickets(graft, carts);
        let lines = carts.shopper.keeping_standbys_in_view(lines);
        lines.named_as_in(carts.guest, carts.source).merge(&tickets)
    }

    /// The same in two parts, of which the second has only the tickets of `max`, live or dead.
    pub(crate) fn lines_and_tickets(&self, graft: &Row, carts: Carts) -> (Row, Row) {
        let (graft, twins) = graft.sparing_twins(carts.guest, carts.source);
        let units = graft.live_runs().filter(|it| it.0.kind == Kind::Units);
        let units = Dots::from_iter(units.map(|it| it.1).chain(graft.dead().spans()));
        let all_tickets = Row::killing(units.spans().map(ticket_for));
        let (mut unsent, mut instead, mut tickets) = (Vec::new(), Vec::new(), Row::default());
        if self.depend_on_the_shopper() {
            let paired = (!twins.is_empty()).then(|| carts.shopper.merge(&twins));
            let whole = paired.as_ref().unwrap_or(carts.shopper);
            let unended = &graft.without(&whole.ended());
            // A guest mostly has few of the shopper's lines.
            let items = graft.fields_under(&[]).filter(|it| is_item(it));
            let fields = Vec::from_iter(items.flat_map(|it| [it.into(), details_of(it)]));
            let [shopper, guest] = &[whole, carts.guest]
                .map(|row| row.only_fields(fields.iter().map(|it| &it[..]).chain([COLLIDED])));
            let guest = &guest.clone().stamped_as_in(carts.guest);
            let own = &shopper.before(&shopper.and_twins(&graft.merge(&all_tickets)));
            let sides = Sides {
                graft: ByField::of(&graft),
                unended: ByField::of(unended),
                guest: ByField::of(guest),
                guests_lines: lines_by_field(guest),
                shopper: ByField::of(shopper),
                own: ByField::of(own),
            };
            let (own_lines, mut changes) = (lines_by_field(own), Changes::default());
            for line in graft.lines().filter(|line| is_item(line.field)) {
                let (field, sides) = (line.field, &sides);
                let meeting = Meeting { field, sides };
                self.settle(line.value(), own_lines.get(field), &meeting, &mut changes);
            }
            tickets = Tickets::given(&changes.tickets, own, &graft);
            (unsent, instead) = (changes.unsent, changes.instead);
        }
        let unsent = Row::merge_all(&mut unsent);
        instead.extend([graft.without(&unsent), twins]);
        let lines = Row::merge_all(&mut instead);
        // A unit that has come already keeps the ticket that it came with.
        let sent = Row::killing(lines.live_spans().map(ticket_for));
        let tickets = among(carts.shopper, &sent).merge(&tickets);
        (lines, all_tickets.without(&tickets).merge(&tickets))
    }

    fn settle<'a>(
        &self,
        guests: Value,
        own_line: Option<&Line>,
        meeting: &Meeting<'a, '_>,
        changes: &mut Changes<'a>,
    ) {
        match (guests, own_line.map(|it| (it, it.value()))) {
            _ if self.plain.contains(meeting.field) => {
                let copy = meeting.copy(guests, changes);
                // An earlier attempt's copy is no line of hers.
                let hers = || {
                    meeting
                        .sides
                        .own
                        .part(meeting.field)
                        .without(&Row::killing(copy))
                };
                if own_line.is_some() && hers().has_contents() {
                    meeting.stand_by(&details_of(meeting.field), changes);
                }
            }
            (Value::Number(guests), Some((line, Value::Number(own)))) if self.takes_larger => {
                if guests > 0 && (own > 0 || meeting.has_brought_tickets()) {
                    changes.tickets.push(meeting.tickets(guests, own.max(0)));
                } else if guests <= own {
                    meeting.copy(Value::Number(guests), changes);
                } else {
                    let part = meeting.part(meeting.field);
                    changes.instead.push(raising(line, &part, guests, own));
                    changes.unsent.push(Row::killing(part.live_spans()));
                }
                if guests <= own {
                    meeting.stand_by(&details_of(meeting.field), changes);
                }
            }
            _ => {}
        }
    }
}

fn lines_by_field(row: &Row) -> BTreeMap<&[u8], Line<'_>> {
    row.lines().map(|line| (line.field, line)).collect()
}

impl Tickets<'_> {
    fn for_lowest(&self, count: u64) -> Row {
        let units = self.units.lowest(count);
        (self.view).given_to(self.field, &units.spans().map(ticket_for).collect())
    }

    /// Every unit gets one, unless they would then also take the units that pay what the shopper's `own` line owes.
    fn given(lines: &[Self], own: &Row, graft: &Row) -> Row {
        if lines.is_empty() {
            return Row::default();
        }
        let for_all = Vec::from_iter(lines.iter().map(|it| it.for_lowest(it.quantities[0])));
        let outcome = (own
            .merge(graft)
            .merge(&Row::merge_all(&mut for_all.clone())))
        .only_fields(lines.iter().map(|it| it.field));
        let outcome = BTreeMap::from_iter(outcome.items());
        let given = lines.iter().zip(for_all).map(|(line, for_all)| {
            let [guests, own] = line.quantities;
            match outcome.get(line.field).is_none_or(|it| *it < guests) {
                true => line.for_lowest(guests.min(own)),
                false => for_all,
            }
        });
        Row::merge_all(&mut Vec::from_iter(given))
    }
}

impl<'a> Meeting<'a, '_> {
    fn part(&self, field: &[u8]) -> Row {
        self.sides.graft.part(field)
    }

    fn standby(&self, field: &[u8]) -> Standby {
        let Sides { shopper, own, .. } = self.sides;
        Standby::behind(shopper.row, field, &own.part(self.field))
    }

    /// Sends the values of the line, or of its details, as standbys.
    fn stand_by(&self, field: &[u8], changes: &mut Changes) {
        let (part, standby) = (self.part(field), self.standby(field));
        for (label, dots) in part.live_runs() {
            if label.kind == Kind::Assignment {
                changes.instead.push(standby.holding(label, dots));
            } else if !self.sides.own.row.has_line(field) {
                // Units that were added beside a text do not show, and are kept.
                continue;
            }
            changes.unsent.push(Row::killing([dots]));
        }
    }

    /// Sends what the line shows as a standby. Gives its dot, if that is not in the graft.
    fn copy(&self, value: Value, changes: &mut Changes) -> Option<Span> {
        let Value::Number(units) = value else {
            self.stand_by(self.field, changes);
            return None;
        };
        let part = self.part(self.field);
        let (number, timestamp) = copied(self.sides.guests_lines.get(self.field).cloned(), units);
        let (bits, value) = (number.cast_unsigned(), number.to_string());
        let dot = dots_for("cartwheel plain", &part, bits, Some(timestamp.0), 1);
        let value = value.as_bytes();
        let label = Labels::of_assignment(None, self.field, Assignment { timestamp, value });
        // A checkout knows the copy by the name of the line's oldest write.
        let guest = &self.sides.guest;
        let original = guest.part(self.field).stamped_as_in(guest.row);
        let name = (original.oldest_writes().get(self.field)).and_then(|it| it.2);
        let stamp = name.map(|_| Stamp {
            name,
            ..Stamp::default()
        });
        let standby =
            |label: Label| (self.standby(self.field).holding(label, dot)).stamping(|_, _, _| stamp);
        changes.instead.extend(label.iter().map(standby));
        // Another merge may be bringing the line as a quantity.
        (changes.instead).push(Row::killing(part.live_spans()).superseded_in(self.field));
        self.copy_details(dot, changes);
        Some(dot)
    }

    /// A removal that sees only such a quantity takes the details, and leaves the `copy`. So that has standbys of them.
    fn copy_details(&self, copy: Span, changes: &mut Changes) {
        let field = details_of(self.field);
        if self.sides.shopper.row.has_seen_any(copy) {
            return;
        }
        let part = self.part(&field);
        for (label, dots) in part.live_runs().filter(|it| it.0.kind == Kind::Assignment) {
            let original = Row::live(&field, dots);
            let dot = dots_for("cartwheel plain details", &original, copy.lane.0, None, 1);
            (changes.instead).push(self.standby(&field).holding(label, dot));
        }
    }

    /// Whether an earlier attempt has.
    fn has_brought_tickets(&self) -> bool {
        let (part, shopper) = (self.part(self.field), self.sides.shopper.row);
        let tickets = part.live_spans().map(ticket_for);
        (tickets.flat_map(|it| shopper.runs_within(it)))
            .any(|run| shopper.stage(run.state) == Stage::Live)
    }

    fn tickets(&self, guests: i64, own: i64) -> Tickets<'a> {
        let (field, sides) = (self.field, self.sides);
        let books = sides.own.books(field);
        let untaken = books.units.without(&books.taken(std::iter::empty()).0);
        let seen = sides.own.row.with_twins(&untaken.or(&books.assigned()));
        // A ticket for a unit that she has removed would take another.
        let units = sides.unended.part(field);
        let units = units.live_runs().filter(|it| it.0.kind == Kind::Units);
        Tickets {
            field,
            view: View::of_a_merge(seen, sides.shopper.books(field).ranks()),
            units: units.map(|it| it.1).collect(),
            quantities: [guests, own].map(i64::unsigned_abs),
        }
    }
}
