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

use super::{copied, dots_for, raising};
use crate::dots::Dots;
use crate::graft::ticket_for;
use crate::labels::{Kind, Label, Labels};
use crate::moves::among;
use crate::standby::Standby;
use crate::view::View;
use crate::{Assignment, Line, Row, Stamp, Terms, Value, details_of, is_item};

/// The two carts of a merge, as they were read.
#[derive(Clone, Copy)]
pub struct Carts<'a> {
    /// The guest's key.
    pub source: &'a [u8],
    pub guest: &'a Row,
    /// It may be empty unless the terms [depend on it](Terms::depend_on_the_shopper).
    pub shopper: &'a Row,
}

/// One line of a graft.
struct Meeting<'a> {
    field: &'a [u8],
    graft: &'a Row,
    carts: Carts<'a>,
    /// The shopper's cart, without what earlier attempts have brought of the graft.
    own: &'a Row,
}

/// What is to be changed in a graft.
#[derive(Default)]
struct Changes {
    /// Its dots that are not sent as they are.
    unsent: Vec<Row>,
    instead: Vec<Row>,
    tickets: Vec<Row>,
}

impl Terms {
    /// What to save of a [graft](Row::graft). An earlier attempt may have saved some of it.
    pub fn sending(&self, graft: &Row, carts: Carts) -> Row {
        let (lines, tickets) = self.lines_and_tickets(graft, carts);
        lines.named_as_in(carts.guest, carts.source).merge(&tickets)
    }

    /// The same in two parts, of which the second has only the tickets of `max`, live or dead.
    pub(crate) fn lines_and_tickets(&self, graft: &Row, carts: Carts) -> (Row, Row) {
        let (graft, twins) = graft.sparing_twins(carts.guest, carts.source);
        let units = graft.live_runs().filter(|it| it.0.kind == Kind::Units);
        let units = Dots::from_iter(units.map(|it| it.1).chain(graft.dead().spans()));
        let all_tickets = Row::killing(units.spans().map(ticket_for));
        let mut changes = Changes::default();
        if self.depend_on_the_shopper() {
            let shopper = &carts.shopper.merge(&twins);
            let own = &shopper.before(&shopper.and_twins(&graft.merge(&all_tickets)));
            let carts = Carts { shopper, ..carts };
            for line in graft.lines().filter(|line| is_item(line.field)) {
                let (field, graft) = (line.field, &graft);
                let meeting = Meeting {
                    field,
                    graft,
                    carts,
                    own,
                };
                self.settle(line.value(), &meeting, &mut changes);
            }
        }
        let unsent = Row::merge_all(&mut changes.unsent);
        changes.instead.extend([graft.without(&unsent), twins]);
        let lines = Row::merge_all(&mut changes.instead);
        // A unit that has come already keeps the ticket that it came with.
        let sent = Row::killing(lines.live_spans().map(ticket_for));
        changes.tickets.push(among(carts.shopper, &sent));
        let tickets = Row::merge_all(&mut changes.tickets);
        (lines, all_tickets.without(&tickets).merge(&tickets))
    }

    fn settle(&self, guests: Value, meeting: &Meeting, changes: &mut Changes) {
        let own = meeting.own.line(meeting.field);
        match (guests, own.as_ref().map(Line::value)) {
            _ if self.plain.contains(meeting.field) => {
                meeting.copy(guests, changes);
                if own.is_some() {
                    meeting.stand_by(&details_of(meeting.field), changes);
                }
            }
            (Value::Number(guests), Some(Value::Number(own))) if self.takes_larger => {
                if guests > 0 && (own > 0 || meeting.has_brought_tickets()) {
                    changes.tickets.push(meeting.tickets(guests, own.max(0)));
                } else if guests <= own {
                    meeting.copy(Value::Number(guests), changes);
                } else {
                    let part = meeting.part(meeting.field);
                    (changes.instead).push(raising(meeting.field, &part, guests, own));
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

impl Meeting<'_> {
    fn part(&self, field: &[u8]) -> Row {
        self.graft.only_fields([field].into_iter())
    }

    fn standby(&self, field: &[u8]) -> Standby {
        let line = self.own.only_fields([self.field].into_iter());
        Standby::behind(self.carts.shopper, field, &line)
    }

    /// Sends the values of the line, or of its details, as standbys.
    fn stand_by(&self, field: &[u8], changes: &mut Changes) {
        let (part, standby) = (self.part(field), self.standby(field));
        for (label, dots) in part.live_runs() {
            if label.kind == Kind::Assignment {
                changes.instead.push(standby.holding(label, dots));
            } else if !self.own.has_line(field) {
                // Units that were added beside a text do not show, and are kept.
                continue;
            }
            changes.unsent.push(Row::killing([dots]));
        }
    }

    /// Sends what the line shows as a standby.
    fn copy(&self, value: Value, changes: &mut Changes) {
        let Value::Number(units) = value else {
            return self.stand_by(self.field, changes);
        };
        let part = self.part(self.field);
        let (number, timestamp) = copied(self.carts.guest.line(self.field), units);
        let (bits, value) = (number.cast_unsigned(), number.to_string());
        let dot = dots_for("cartwheel plain", &part, bits, Some(timestamp.0), 1);
        let value = value.as_bytes();
        let label = Labels::of_assignment(None, self.field, Assignment { timestamp, value });
        // A checkout knows the copy by the name of the line's oldest write.
        let original = self.carts.guest.only_fields([self.field].into_iter());
        let original = original.stamped_as_in(self.carts.guest);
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
    }

    /// Whether an earlier attempt has.
    fn has_brought_tickets(&self) -> bool {
        let tickets = Row::killing(self.part(self.field).live_spans().map(ticket_for));
        among(self.carts.shopper, &tickets).live_spans().count() > 0
    }

    fn tickets(&self, guests: i64, own: i64) -> Row {
        let (field, part) = (self.field, self.part(self.field));
        let line = self.own.only_fields([field].into_iter());
        let books = line.books(field);
        let untaken = books.units.without(&books.taken(std::iter::empty()).0);
        let seen = line.with_twins(&untaken.or(&books.assigned()));
        let view = View::of_a_merge(seen, self.carts.shopper.books(field).ranks());
        // A ticket for a unit that she has removed would take another.
        let units = part.without(&self.carts.shopper.ended());
        let units = units.live_runs().filter(|it| it.0.kind == Kind::Units);
        let units = Dots::from_iter(units.map(|it| it.1));
        let tickets = |count: i64| {
            let units = units.lowest(count.unsigned_abs());
            view.given_to(field, &units.spans().map(ticket_for).collect())
        };
        // Tickets would also take the units that pay what her line owes.
        let all = tickets(guests);
        match line.merge(&part).merge(&all).quantity(field) < guests.unsigned_abs() {
            true => tickets(guests.min(own)),
            false => all,
        }
    }
}
