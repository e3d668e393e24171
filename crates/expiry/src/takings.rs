//! What a checkout has taken out of a cart. The cart keeps that for a while, so that a retry is given the same lines.
//!
//! ```text
//! taking = tag until:8 request:16 row
//! ```
//!
//! A taking is a value in a reserved field, and is saved in one delta with the removal. No context has its dot, so no client's write
//! ends it. The sweep does, or a later checkout.
//!
//! Attempts at one request that see none of each other's records may take different lines, and nobody knows which answer the client
//! got. So only what they all took is the request's, and the sweep [puts the rest back](Taking::putting_back).

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_causal::{Assignment, Change, MOVES_FIELD, Row, Span, TAKINGS_FIELD, Timestamp};

use super::records::later;
use super::timeline::common;

/// A retry may come after two minutes, and then take a while.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// Stored in front of a taking, which is thus never a whole number.
const TAG: u8 = b'k';
/// Stands for the request in a record that has only [aliases](Taking::noting_twins).
const TWINS: &[u8; 16] = &[0; 16];
/// A checkout leaves so many bytes of old records to the sweep, which waits for those beyond a split.
const MOST_BYTES_LEFT: usize = 64 << 10;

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
        Change::Set {
            field: TAKINGS_FIELD.into(),
            value: encode(request, lines, later(now, KEPT_FOR)).into(),
        }
    }

    /// What to record of the lines that a read of `cart` shows. It names those that a merge has moved, so that they are not put back.
    pub fn beside_moves(lines: &Row, cart: &Row) -> Row {
        let moved = cart.hidden_by_moves().unwrap_or_default();
        lines.merge(&moved.superseded_in(MOVES_FIELD))
    }

    /// What to store with new `aliases`. A row drops those of dead dots, but two attempts that each took one twin took the same.
    pub fn noting_twins(cart: &'a Row, aliases: &Row) -> Row {
        let is_dead = |it: &Span| cart.is_dead(it.first());
        let dead = Row::killing(aliases.aliased_spans().filter(is_dead));
        let has_one = |it: &Self| {
            let taken = Row::killing(it.row().live_spans());
            dead.spans().any(|span| taken.has_seen_any(span))
        };
        let takings = Self::all_in(cart).filter(|it| !dead.is_empty() && has_one(it));
        takings
            .map(|it| it.until)
            .max()
            .map_or_else(Row::default, |until| {
                let (timestamp, value) = (until, &encode(TWINS, aliases, until)[..]);
                Row::assigning(
                    TAKINGS_FIELD,
                    Assignment { timestamp, value },
                    Span::named_after(value),
                )
            })
    }

    fn row(&self) -> Row {
        Row::decode(self.lines).unwrap_or_default()
    }

    /// The lines that any of these attempts has taken, and the dots of those that not all of them have.
    fn compare(cart: &'a Row, attempts: &[Self]) -> (Row, Row) {
        let each = Vec::from_iter(attempts.iter().map(Self::row));
        let twins = Self::all_in(cart).filter(|it| it.request == TWINS);
        let rows = twins.map(|it| it.row()).chain(each.iter().cloned());
        let all = Row::merge_all(&mut Vec::from_iter(rows));
        let live = Row::killing(all.live_spans());
        let missed = each.iter().map(|it| live.without(&all.and_twins(it)));
        let doubtful = Row::merge_all(&mut Vec::from_iter(missed));
        (all, doubtful)
    }

    /// The delta that gives the cart what only some attempts at a request have taken, unless it has that already.
    pub fn putting_back(cart: &'a Row) -> Option<Row> {
        let mut by_request = BTreeMap::<_, Vec<_>>::new();
        for it in Self::all_in(cart).filter(|it| it.request != TWINS) {
            by_request.entry(it.request).or_default().push(it);
        }
        let (mut due, mut twins) = (Row::default(), Row::default());
        for attempts in by_request.values().filter(|it| it.len() > 1) {
            let (all, doubtful) = Self::compare(cart, attempts);
            due = due.merge(&all.putting_back(&doubtful));
            // These may have been put back before they were known for twins.
            let each_twin = all.without(&all.dead());
            twins = twins.merge(&each_twin.putting_back(&Row::killing(all.aliased_spans())));
        }
        let surplus = common(&twins.without(&due), cart).seen();
        Some(due.merge(&surplus)).filter(|it| !cart.covers(it))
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

    /// The lines that every attempt at a request has taken, and the change that saves the records of that again.
    pub fn recall(cart: &'a Row, request: &[u8; 16]) -> Option<(Row, Change)> {
        let attempts = Vec::from_iter(Self::all_in(cart).filter(|it| it.request == request));
        attempts.first()?;
        let (all, doubtful) = Self::compare(cart, &attempts);
        let lines = all.before(&doubtful).stamped_as_in(&all);
        let records = (cart.assignments(TAKINGS_FIELD))
            .filter(|(dots, _)| attempts.iter().any(|it| it.dots == *dots))
            .map(|(dots, stored)| Row::assigning(TAKINGS_FIELD, stored, dots));
        Some((
            lines,
            Change::Graft(Row::merge_all(&mut Vec::from_iter(records)).into()),
        ))
    }

    pub(crate) fn first_due(cart: &'a Row) -> Option<Timestamp> {
        let until = Self::all_in(cart).map(|it| it.until).min()?;
        Some(Self::putting_back(cart).map_or(until, |_| Timestamp(0)))
    }

    /// The spent ones that a checkout ends, to make room.
    pub fn in_the_way(cart: &'a Row, now: Timestamp) -> Row {
        match cart.taken_bytes() > MOST_BYTES_LEFT {
            true => Self::spent(cart, now),
            false => Row::default(),
        }
    }

    /// The dots of those that no retry can need once `now` has truly come, as dead.
    pub(crate) fn spent(cart: &'a Row, now: Timestamp) -> Row {
        Row::killing(
            Self::all_in(cart)
                .filter(|it| it.until < now)
                .map(|it| it.dots),
        )
    }
}

fn encode(request: &[u8; 16], lines: &Row, until: Timestamp) -> Vec<u8> {
    [&[TAG][..], &until.0.to_be_bytes(), request, &lines.encode()].concat()
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Context, Lane, Plan, details_of};

    use super::*;
    use crate::timeline::{Timeline, falls_due};

    const ORDER: &[u8; 16] = &[7; 16];

    fn dots(actor: u64, end: u64) -> Span {
        let lane = Lane(actor << 20);
        Span {
            lane,
            start: 0,
            end,
        }
    }

    fn assigned(field: &[u8], value: &[u8], actor: u64) -> Row {
        let timestamp = Timestamp(1);
        Row::assigning(field, Assignment { timestamp, value }, dots(actor, 1))
    }

    /// The cart after attempts at one order have taken these.
    fn after(attempts: [&Row; 2]) -> Row {
        let each = (100..).zip(attempts).map(|(actor, lines)| {
            let record = encode(ORDER, lines, Timestamp(9));
            assigned(TAKINGS_FIELD, &record, actor).merge(&lines.seen())
        });
        Row::merge_all(&mut Vec::from_iter(each))
    }

    fn swept(cart: &Row) -> Row {
        assert_eq!(falls_due(cart), [Timestamp(0)]);
        let cart = cart.merge(&Taking::putting_back(cart).unwrap());
        assert_eq!(falls_due(&cart), [Timestamp(9)]);
        Row::decode(&cart.encode()).unwrap()
    }

    #[test]
    fn a_line_that_the_other_attempt_saw_moved_is_not_put_back() {
        let mug = Row::live(b"mug", dots(1, 1));
        let retry = Taking::beside_moves(&Row::default(), &mug.superseded_in(MOVES_FIELD));
        assert_eq!(Taking::putting_back(&after([&mug, &retry])), None);
    }

    #[test]
    fn what_is_put_back_heeds_a_decrement_of_what_both_attempts_took() {
        for (added, by, left) in [(4, 1, Some(3)), (1, 2, None)] {
            let both = Row::live(b"mug", dots(1, 3));
            let lowering = both.lowering(&Plan::default(), b"mug", by).unwrap();
            let allocation = Allocation {
                spans: [dots(2, by.into())].into(),
                ..Allocation::default()
            };
            let more = both.merge(&Plan::of([lowering.change]).delta(None, &allocation));
            let cart = after([&both, &more.merge(&Row::live(b"mug", dots(3, added)))]);
            assert_eq!(
                Taking::putting_back(&cart).map(|it| it.quantity(b"mug")),
                left
            );
        }
    }

    #[test]
    fn what_one_attempt_alone_took_is_put_back_as_it_was() {
        let price = details_of(b"mug");
        let both = Row::live(b"mug", dots(1, 2)).merge(&assigned(&price, b"{}", 2));
        let more = Row::live(b"mug", dots(3, 5));
        let lowering = more.lowering(&Plan::default(), b"mug", 2).unwrap();
        let allocation = Allocation {
            spans: [dots(4, 2)].into(),
            ..Allocation::default()
        };
        let more = more.merge(&Plan::of([lowering.change]).delta(None, &allocation));
        let more = more.merge(&assigned(b"card", b"4000000000000002", 5));
        let cart = swept(&after([&both, &both.merge(&more)]));
        assert_eq!(
            Vec::from_iter(cart.items()),
            [(&b"card"[..], 4000000000000002), (b"mug", 3)]
        );
        assert!(cart.has_line(&price));
        let (order, _) = Taking::recall(&cart, ORDER).unwrap();
        assert_eq!(Vec::from_iter(order.items()), [(&b"mug"[..], 2)]);
    }

    #[test]
    fn twins_that_were_put_back_go_once_they_are_known() {
        let [one, other] = [1, 2].map(|actor| dots(actor, 1));
        let cart = swept(&after([&Row::live(b"mug", one), &Row::live(b"mug", other)]));
        let aliases = Row::aliasing(&[&[one], &[other]]);
        let cart = swept(&cart.merge(&Taking::noting_twins(&cart, &aliases)));
        let (order, _) = Taking::recall(&cart, ORDER).unwrap();
        assert_eq!([cart, order].map(|it| it.quantity(b"mug")), [0, 1]);
    }

    mod known_issues {
        use super::*;

        /// The removal's context is from before the attempt that took the mug.
        #[test]
        #[should_panic = "a removed line is put back"]
        fn a_line_that_was_removed_as_well_as_taken_is_not_put_back() {
            let (mug, field) = (Row::live(b"mug", dots(1, 1)), b"mug"[..].into());
            let removal = Plan::of([Change::Remove { field }])
                .delta(Some(&Context::of(&mug)), &Allocation::default());
            let cart = after([&mug, &Row::default()]).merge(&removal);
            assert_eq!(
                Taking::putting_back(&cart),
                None,
                "a removed line is put back"
            );
        }
    }

    #[test]
    fn a_checkout_ends_old_records_only_for_room() {
        for (bytes, are_ended) in [(1, false), (MOST_BYTES_LEFT, true)] {
            let cart = after([&assigned(b"note", &vec![b'x'; bytes], 1); 2]);
            assert_eq!(
                !Taking::in_the_way(&cart, Timestamp(10)).is_empty(),
                are_ended
            );
        }
    }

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
