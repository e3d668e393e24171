//! Lines that a finished merge has left with the guest, because a silent owner might have removed the shopper's line that it counted on.
//!
//! If a majority had shown that line, only a write to a minority can have come first, and those leave [marks](minority_marks). So if
//! the line has since ended and there is no new mark, it ended after the merge. The **leftover** has then been delivered, and perhaps
//! bought. The next merge into that cart drops it. In any doubt it moves like any other line.
//!
//! The books are [`stub`]s in the guest's row.

use super::{Attempt, Receiver, claims_in};
use crate::graft::images_among;
use crate::moves::{Moves, among, meet, stub, stubs, with_stubs};
use crate::{Dots, Row, Sign, Span, details_of};

/// On a leftover's dots.
const LEFT: &str = "cartwheel left";
/// On the shopper's dots that stood in for it.
const COUNTED: &str = "cartwheel counted";
/// On a leftover's dots, once a merge into the guest's own cart has counted on those in turn.
const NEEDED: &str = "cartwheel needed";

/// This grows with each write that has ended a dot, and that most owners may have missed, unless the dot had a flag already.
fn minority_marks(cart: &Row) -> Row {
    Sign::Flag.all_in(cart).merge(&cart.date_of_minorities())
}

fn dots_of(row: &Row, item: &[u8]) -> Row {
    Row::killing(row.only_fields([item].into_iter()).live_spans())
}

impl Attempt {
    /// What the stubs of counted dots are about.
    fn subject(&self, leftover: &Row, marks: &Row) -> Vec<u8> {
        [&self.cart[..], &leftover.merge(marks).encode()].concat()
    }

    /// The stubs for the lines that are `staying`.
    pub(super) fn noting_leftovers(&self, cart: &Receiver, staying: &Row) -> Row {
        if !(self.are_removals_dated && cart.is_majority && staying.has_contents()) {
            return Row::default();
        }
        let own = cart.shown.before(&staying.graft(&self.guest));
        let marks = minority_marks(&cart.shown);
        let noting = |item| {
            let (left, counted) = (dots_of(staying, item), dots_of(&own, item));
            let is_sure = !counted.is_empty()
                && !claims_in(&cart.shown).any(|it| meet(&it.claim.dots, &counted))
                && !(counted.spans())
                    .any(|it| marks.covers(&Sign::Flag.on(&Row::killing([it.first().span()]))));
            let subject = is_sure.then(|| self.subject(&left, &marks))?;
            Some(stubs(LEFT, &[], &left).merge(&stubs(COUNTED, &subject, &counted)))
        };
        Row::merge_all(&mut Vec::from_iter(self.fitted(staying).filter_map(noting)))
    }

    /// For the receiving cart, which may have leftovers of its own that the terms count on.
    pub(super) fn needing_leftovers(&self, cart: &Receiver, lines: &Row) -> Row {
        let counted = Row::killing(cart.shown.only_fields(self.fitted(lines)).live_spans());
        stubs(NEEDED, &[], &with_stubs(LEFT, &counted, &cart.shown))
    }

    /// The delta that ends the delivered leftovers among `lines`, if there are any.
    pub(super) fn dropping_leftovers(
        &self,
        cart: &Receiver,
        guest: &Row,
        lines: &Row,
    ) -> Option<Row> {
        let left = with_stubs(LEFT, &Row::killing(lines.live_spans()), guest);
        if left.is_empty() || !cart.is_majority || self.is_degraded {
            return None;
        }
        let left = among(lines, &left.without(&with_stubs(NEEDED, &left, guest)));
        let (marks, ended) = (minority_marks(&cart.shown), cart.shown.ended().seen());
        let (dead, moved_on) = (
            cart.shown.dead(),
            cart.shown.hidden_by_moves().unwrap_or_default(),
        );
        let books = Dots::from_iter(guest.dead().spans());
        let is_delivered = |item: &&[u8]| {
            let subject = self.subject(&dots_of(&left, item), &marks);
            let counted =
                Row::killing(cart.shown.spans().flat_map(|span @ Span { lane, .. }| {
                    (books.within(stub(COUNTED, &subject, span))).map(move |it| Span { lane, ..it })
                }));
            // A line that has moved on may have come to this cart, and counted on the leftover.
            !counted.is_empty()
                && ended.covers(&counted)
                && !meet(&counted, &moved_on)
                && images_among(&self.shopper, &counted, &dead).is_empty()
        };
        let items = Vec::from_iter(left.lines().map(|it| it.field).filter(is_delivered));
        let dots = Row::killing(left.only_fields(items.iter().copied()).live_spans());
        let rest = lines.before(&guest.and_twins(&dots));
        let gone = items.iter().filter(|it| !rest.has_line(it));
        let ends = gone.fold(dots, |all, it| all.merge(&dots_of(lines, &details_of(it))));
        (!ends.is_empty()).then(|| ends.merge(&Moves::of(guest).sparing(&ends)))
    }
}
