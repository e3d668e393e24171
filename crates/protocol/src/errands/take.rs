//! The lines that a checkout asks for, and the write that at last removes them and records that as a [`Taking`].

use cartwheel_causal::{Change, Context, Field, Row, Span, Taking, Timestamp};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{DEADLINE, is_expiry_field};

use super::checkout::Checkout;
use crate::{Edit, Found, Write};

/// All that a cart shows.
fn contents(cart: &Row) -> Row {
    let fields = cart.fields_under(&[]).filter(|it| !is_expiry_field(it));
    cart.only_fields(fields).stamped_as_in(cart)
}

pub fn time_of(found: &Found, own_time: Timestamp) -> Timestamp {
    found.moment.clocks.map_or(own_time, |it| it.latest)
}

impl Checkout {
    pub(super) fn lines_in(&self, cart: &Row) -> Row {
        let lines = self.selection.among(contents(cart), cart, &self.request);
        // Each record would otherwise repeat all that the cart has ever removed. The id of a line that was put back needs some of that.
        let dead = lines.dead();
        let is_put_back = |it: Span| lines.origin_of(it.first()) != it.first();
        match dead.run_count() <= Row::FEW_RUNS || lines.live_spans().any(is_put_back) {
            true => lines,
            false => lines.before(&dead).stamped_as_in(&lines),
        }
    }

    /// The write that removes `lines` with their `records`. A retry writes again, since the first attempt's may not have been saved.
    ///
    /// It is no clear. That would repeat another checkout's removal, without the record by which that one's retry gets its lines.
    pub(super) fn removal(&self, found: &Found, lines: &Row, mut records: Vec<Change>) -> Write {
        let cart = &*found.decoded;
        let mut fields = Vec::from_iter(lines.fields_under(&[]).map(Field::from_slice));
        let context = if Taking::has_answer_to(cart, &self.request) {
            Context::of(&lines.merge(&found.context().dead()))
        } else {
            let rest = contents(cart).without(&cart.and_twins(lines));
            let stored = found.moment.with_takings(cart);
            let spent = (found.moment.clocks).map(|it| Taking::in_the_way(stored, it.earliest));
            let taken = cart.and_twins(&Row::killing(lines.live_spans()));
            let news = cart
                .details_for_what_stays(&taken)
                .merge(&spent.unwrap_or_default());
            // A write has one graft.
            match records.iter_mut().find(|it| matches!(it, Change::Graft(_))) {
                Some(Change::Graft(graft)) => graft.merge_in(&news),
                _ => records.extend((!news.is_empty()).then(|| Change::Graft(news.into()))),
            }
            let keeps_its_deadline = || {
                Timeline::at(&stored.merge(&taken), time_of(found, Timestamp::default()))
                    .has_a_line_of_its_deadline()
            };
            if rest.has_contents() && (self.selection.is_partial() || keeps_its_deadline()) {
                fields.retain(|it| !rest.has_line(it));
                found.context()
            } else {
                // What has been added since it read its lines, and since any deadline, begins a new cart.
                fields.extend(cart.has_line(DEADLINE).then(|| DEADLINE.into()));
                found.context().without(&Row::killing(rest.live_spans()))
            }
        };
        let removals = fields.into_iter().map(|field| Change::Remove { field });
        Write {
            context: Some(context),
            w: self.w,
            takes_turn: true,
            ..Write::of(
                self.read.key.clone(),
                Edit::Cart(removals.chain(records).collect()),
            )
        }
    }
}
