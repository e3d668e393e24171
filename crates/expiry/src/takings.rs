//! What a checkout has taken out of a cart. The cart keeps that for a while, so that a retry is given the same lines.
//!
//! ```text
//! taking = tag until:8 request:16 row
//! ```
//!
//! A taking is a value in a reserved field, and is saved in one delta with the removal. No context has its dot, so no client's write
//! ends it. The sweep does, or a later checkout.

use std::time::Duration;

use cartwheel_causal::{Change, Row, Span, TAKINGS_FIELD, Timestamp};

use super::records::later;

/// A retry may come after two minutes, and then take a while.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// Stored in front of a taking, which is thus never a whole number.
const TAG: u8 = b'k';

/// One attempt's, as a row has it.
pub struct Taking<'a> {
    dots: Span,
    until: Timestamp,
    /// A hash of the idempotency key.
    request: &'a [u8; 16],
    lines: &'a [u8],
}

impl<'a> Taking<'a> {
    /// The change that records that a request has taken these lines.
    pub fn recording(request: &[u8; 16], lines: &Row, now: Timestamp) -> Change {
        let until = later(now, KEPT_FOR).0.to_be_bytes();
        Change::Set {
            field: TAKINGS_FIELD.into(),
            value: [&[TAG][..], &until, request, &lines.encode()]
                .concat()
                .into(),
        }
    }

    fn all_in(cart: &'a Row) -> impl Iterator<Item = Self> {
        cart.assignments(TAKINGS_FIELD)
            .filter_map(|(dots, stored)| {
                let (until, rest) = stored.value.strip_prefix(&[TAG])?.split_first_chunk()?;
                let (request, lines) = rest.split_first_chunk()?;
                Some(Self {
                    dots,
                    until: Timestamp(u64::from_be_bytes(*until)),
                    request,
                    lines,
                })
            })
    }

    /// The lines that any attempt at a request has taken, and the change that saves the records of that again.
    pub fn recall(cart: &'a Row, request: &[u8; 16]) -> Option<(Row, Change)> {
        let attempts = Vec::from_iter(Self::all_in(cart).filter(|it| it.request == request));
        let lines = attempts.iter().filter_map(|it| Row::decode(it.lines).ok());
        let lines = lines.reduce(|all, more| all.merge(&more))?;
        let records = (cart.assignments(TAKINGS_FIELD))
            .filter(|(dots, _)| attempts.iter().any(|it| it.dots == *dots))
            .map(|(dots, stored)| Row::assigning(TAKINGS_FIELD, stored, dots));
        Some((
            lines,
            Change::Graft(Row::merge_all(&mut Vec::from_iter(records)).into()),
        ))
    }

    pub(crate) fn first_due(cart: &'a Row) -> Option<Timestamp> {
        Self::all_in(cart).map(|it| it.until).min()
    }

    /// The dots of those that no retry can need once `now` has truly come, as dead.
    pub fn spent(cart: &'a Row, now: Timestamp) -> Row {
        Row::killing(
            Self::all_in(cart)
                .filter(|it| it.until < now)
                .map(|it| it.dots),
        )
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Context, Lane, Plan};

    use super::*;
    use crate::timeline::{Timeline, falls_due};

    #[test]
    fn a_taking_outlasts_a_clear_and_is_swept_after_five_minutes() {
        let dot = |start| Span {
            lane: Lane(1),
            start,
            end: start + 1,
        };
        let (mug, request) = (Row::live(b"mug", dot(0)), [7; 16]);
        let allocation = Allocation {
            spans: [dot(1)].into(),
            ..Allocation::default()
        };
        let plan = Plan::of([
            Change::Clear,
            Taking::recording(&request, &mug, Timestamp(1000)),
        ]);
        let cart = plan.delta(Some(&Context::of(&mug)), &allocation);
        let clear =
            Plan::of([Change::Clear]).delta(Some(&Context::of(&cart)), &Allocation::default());
        let cart = cart.merge(&clear);
        assert_eq!(Taking::recall(&cart, &request).map(|it| it.0), Some(mug));
        assert_eq!(
            (cart.key_type(), Taking::recall(&cart, &[8; 16])),
            (None, None)
        );

        assert_eq!(falls_due(&cart), [Timestamp(301_000)]);
        let sweep = |time| Timeline::as_of(&cart, Timestamp(time)).destruction(Timestamp(time));
        assert_eq!(sweep(301_000), None);
        assert_eq!(cart.merge(&sweep(301_001).unwrap()), cart.seen());
    }
}
