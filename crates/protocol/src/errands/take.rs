//! A checkout removes what it has read, and records that as a [`Taking`].

use cartwheel_causal::{Ballot, Change, Context, Field, Row, Selected, Taking, Timestamp};
use cartwheel_expiry::{DEADLINE, is_expiry_field};

use super::checkout::Checkout;
use crate::{Edit, Found, Write};

/// The lines that are the request's, and the write that takes them. A retry writes again, since the first attempt may not have been saved.
/// A first attempt saves its `bid`, or below level 13 ends the lines.
///
/// It is no clear. That would repeat another checkout's removal, without the record by which that one's retry gets its lines.
pub fn removal(
    checkout: &Checkout,
    found: &Found,
    own_time: Timestamp,
    bid: Option<Ballot>,
) -> (Row, Write) {
    let (cart, clocks) = (&*found.decoded, found.moment.clocks);
    let request = &checkout.request;
    let stored = found.moment.with_takings(cart);
    let (lines, emptied, context, records) = match Taking::recall(stored, request) {
        Some((lines, records)) => {
            let context = Context::of(&lines);
            let fields = Vec::from_iter(lines.fields_under(&[]).map(Field::from_slice));
            (lines, fields, context, vec![records])
        }
        None => {
            let lines = cart.only_fields(
                cart.fields_under(&[])
                    .filter(|field| !is_expiry_field(field)),
            );
            let Selected {
                lines,
                emptied,
                is_all,
            } = checkout.selection.among(lines.stamped_as_in(cart), request);
            let now = clocks.map_or(own_time, |it| it.latest);
            let mut records = Vec::from_iter(match bid {
                Some(_) => Taking::adding(stored, request, bid, &lines, now),
                None => Some(Taking::recording_an_end(request, &lines, cart, now)),
            });
            records.extend((is_all && cart.has_line(DEADLINE)).then(|| Change::Remove {
                field: DEADLINE.into(),
            }));
            let spent = clocks
                .map(|it| Taking::in_the_way(stored, it.earliest))
                .filter(|it| !it.is_empty());
            records.extend(spent.map(|it| Change::Graft(it.into())));
            (lines, emptied, found.context(), records)
        }
    };
    let removals = emptied.into_iter().map(|field| Change::Remove { field });
    let write = Write {
        context: Some(context),
        ..Write::of(
            checkout.read.key.clone(),
            Edit::Cart(removals.chain(records).collect()),
        )
    };
    (lines, write)
}
