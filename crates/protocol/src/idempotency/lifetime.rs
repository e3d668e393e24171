//! The receipt of a write that [gives its cart a deadline](crate::Write::expires_in).
//!
//! Its last span is the deadline's dot, which a retry repeats if it finds the receipt. The lifetime is no part of the
//! fingerprint, since an attempt that saved its deadline apart is still a twin. It is a **mark** in the top two bytes of the
//! allocation's timestamp, which no clock reaches.

use std::time::Duration;

use cartwheel_causal::{Allocation, DEADLINE_FIELD, Row, Span, Timestamp};

use super::{KeyedRequest, Receipt};

const TIME_BITS: u32 = 48;
/// The largest prime that fits, so that two lifetimes share a mark only if they differ by a multiple of 65,521 s.
const MARKS: u128 = 65_521;

/// 0 stands for no lifetime.
pub(crate) fn mark_of(timestamp: Timestamp) -> u64 {
    timestamp.0 >> TIME_BITS
}

pub(crate) fn marked(timestamp: Timestamp, lifetime: Duration) -> Timestamp {
    let mark = 1 + (lifetime.as_millis() % MARKS) as u64;
    Timestamp(unmarked(timestamp).0 | mark << TIME_BITS)
}

pub(crate) fn unmarked(timestamp: Timestamp) -> Timestamp {
    Timestamp(timestamp.0 & ((1 << TIME_BITS) - 1))
}

/// The dots of an attempt that are aliases of another's. Its deadline is none: each attempt's has replaced other deadlines, and may be
/// all that shows its cart to have lived on. A write that ends one does not take over what the other stood for.
pub(crate) fn spans_of_changes(Allocation { spans, timestamp }: &Allocation) -> &[Span] {
    match spans.split_last() {
        Some((_, changes)) if mark_of(*timestamp) != 0 => changes,
        _ => spans,
    }
}

/// What the receipts under a write's idempotency key say of it.
#[derive(Debug, PartialEq)]
pub(crate) enum Earlier<'a> {
    /// It needs new dots.
    Nothing,
    Attempt(&'a Receipt),
    /// An attempt had its changes, and no deadline beside them.
    OnlyItsChanges,
    AnotherRequest,
}

impl<'a> Earlier<'a> {
    /// A receipt may come ahead of its write. Only a `copy` that has had the deadline can tell a retry what to save at that dot.
    pub fn of(
        receipts: &'a [Receipt],
        request: KeyedRequest,
        timestamp: Timestamp,
        copy: &Row,
    ) -> Self {
        let with_mark = |mark| {
            let is_twin = move |it: &&Receipt| {
                it.request == request && mark_of(it.allocation.timestamp) == mark
            };
            receipts.iter().filter(is_twin)
        };
        let has_deadline =
            |it: &&Receipt| (it.allocation.spans.last()).is_some_and(|dot| copy.has_seen(*dot));
        let mark = mark_of(timestamp);
        if let Some(attempt) = with_mark(mark).find(|it| mark == 0 || has_deadline(it)) {
            Self::Attempt(attempt)
        } else if with_mark(0).next().is_some() {
            Self::OnlyItsChanges
        } else if with_mark(mark).next().is_some()
            || receipts.iter().all(|it| it.request.id != request.id)
        {
            Self::Nothing
        } else {
            Self::AnotherRequest
        }
    }
}

/// What a retry saves in place of a new deadline: its first attempt's, and any that has replaced that. None may be confirmed yet.
pub(crate) fn stored_deadlines(copy: &Row) -> Row {
    let deadlines = copy.only_fields([DEADLINE_FIELD].into_iter());
    deadlines.without(&deadlines.dead())
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Dot, Lane};

    use super::*;

    #[test]
    fn a_receipt_answers_only_for_its_own_lifetime_and_beside_its_deadline() {
        let request = KeyedRequest::of_hashes([7; 16], 1);
        let dot = |counter| Dot {
            lane: Lane(1),
            counter,
        };
        let [day, week] = [1, 7].map(|days| marked(Timestamp(5), Duration::from_hours(24 * days)));
        let receipt = |timestamp| Receipt {
            dot: dot(9),
            request,
            allocation: Allocation {
                spans: [dot(0).span(), dot(1).span()].into_iter().collect(),
                timestamp,
            },
        };
        let (renewing, plain) = ([receipt(day)], [receipt(Timestamp(5))]);
        let (whole, behind) = (Row::killing([dot(1).span()]), Row::default());
        for (receipts, timestamp, copy, earlier) in [
            (&renewing, day, &whole, Earlier::Attempt(&renewing[0])),
            (&renewing, day, &behind, Earlier::Nothing),
            (&renewing, week, &whole, Earlier::AnotherRequest),
            (&renewing, Timestamp(6), &whole, Earlier::AnotherRequest),
            (&plain, day, &whole, Earlier::OnlyItsChanges),
            (&plain, Timestamp(6), &behind, Earlier::Attempt(&plain[0])),
        ] {
            assert_eq!(Earlier::of(receipts, request, timestamp, copy), earlier);
        }
        assert_eq!(unmarked(day), Timestamp(5));
    }
}
