//! Whether a checkout was the last to empty a key, which the change feed tells long after the checkout's records have gone.
//!
//! The row keeps that as one number that only grows, the **sale mark**: a dead run of that length, which merges like any other.
//!
//! | Number | Means | Who saves it |
//! |---|---|---|
//! | Odd | A checkout took the last lines | The sweep, as it ends them and repeats all removals. Until then the answer shows it |
//! | Even | A line has outlived that sale | Any copy that shows a line which the checkout had not seen |
//!
//! A copy that has missed an earlier removal shows a line too. So the answer names every dot that its read had.

use super::Taking;
use crate::encoding::{put, take};
use crate::{Change, Lane, Row, Span, TAKINGS_FIELD};

/// Stored in front of an answer, with a [`Sale`].
const SALE_TAG: u8 = b's';
const LANE: Lane = Lane(Lane::EPITAPH.0 + 1);

/// What an answer that has emptied its cart says of that. Any other record has the default.
#[derive(Clone, Copy, Default)]
pub(super) struct Sale<'a> {
    number: u64,
    /// An encoded row.
    seen: &'a [u8],
}

impl<'a> Sale<'a> {
    /// Also gives the rest of the record.
    pub fn decode(stored: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let Some(mut rest) = stored.strip_prefix(&[SALE_TAG]) else {
            return Some((Self::default(), stored));
        };
        let (number, length) = (take(&mut rest).ok()?, take(&mut rest).ok()?);
        let (seen, rest) = rest.split_at_checked(length.try_into().ok()?)?;
        Some((Self { number, seen }, rest))
    }

    fn encode(self) -> Vec<u8> {
        let mut out = vec![SALE_TAG];
        put(&mut out, self.number);
        put(&mut out, self.seen.len() as u64);
        out.extend(self.seen);
        out
    }

    /// What must be saved as its record ends.
    pub fn mark(self) -> Option<Span> {
        mark(self.number)
    }
}

fn mark(number: u64) -> Option<Span> {
    let (lane, start, end) = (LANE, 0, number.min(Span::LIMIT));
    (start < end).then_some(Span { lane, start, end })
}

impl Taking<'_> {
    /// A request's first `answer`, as a sale if it gets `lines`, and leaves none but those that other checkouts have reserved.
    /// A read has `shown` the cart so.
    pub fn noting_a_sale(answer: Change, lines: &Row, shown: &Row, stored: &Row) -> Change {
        let rest = shown.without(&shown.and_twins(lines));
        let rest = rest.without(&stored.reserved_by_takings());
        match answer {
            Change::Set { field, value }
                if lines.key_type().is_some() && rest.key_type().is_none() =>
            {
                let sale = Sale {
                    number: stored.sale_number().saturating_add(1) | 1,
                    seen: &stored.seen().encode(),
                };
                let value = [&sale.encode()[..], &value].concat().into();
                Change::Set { field, value }
            }
            answer => answer,
        }
    }
}

impl Row {
    fn sales(&self) -> impl Iterator<Item = Sale<'_>> {
        let records = (self.last_field() >= Some(TAKINGS_FIELD)).then(|| Taking::all_in(self));
        records.into_iter().flatten().map(|it| it.sale)
    }

    fn sale_number(&self) -> u64 {
        let times = self.spans().take_while(|it| it.lane <= LANE);
        let saved = (times.last().filter(|it| it.lane == LANE)).map_or(0, |it| it.end);
        self.sales().map(|it| it.number).fold(saved, u64::max)
    }

    /// A row with only this one's sale mark. It is empty if no checkout is known to have emptied the key.
    #[must_use]
    pub fn sale_mark(&self) -> Self {
        Self::killing(mark(self.sale_number()))
    }

    /// Whether a checkout was the last to empty a key that shows no line. `None` if it has no sale mark.
    pub fn was_checked_out(&self) -> Option<bool> {
        let number = self.sale_number();
        (number > 0).then_some(number % 2 == 1)
    }

    /// The sale mark that a stored copy has yet to save, because one of its lines has outlived a sale.
    pub fn sale_mark_owed(&self) -> Option<Self> {
        let number = Some(self.sale_number()).filter(|it| it % 2 == 1)?;
        let sales = self.sales().filter(|it| it.number == number);
        let seen = sales.filter_map(|it| Self::decode(it.seen).ok());
        let seen = Self::merge_all(&mut Vec::from_iter(seen));
        let has_an_unseen_line = |row: &Self| row.without(&seen).key_type().is_some();
        (number < Span::LIMIT
            && has_an_unseen_line(self)
            && has_an_unseen_line(&self.hiding_moves()))
        .then(|| Self::killing(mark(number + 1)))
    }
}
