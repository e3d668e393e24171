//! What is left of a cart after attempts at one checkout have taken different lines.

use cartwheel_causal::{
    Allocation, Assignment, Change, Context, Lane, MOVES_FIELD, Plan, Row, Span, Taking, Timestamp,
    details_of,
};
use cartwheel_expiry::timeline::{Timeline, falls_due};

const ORDER: &[u8; 16] = &[7; 16];
/// When the records of a checkout at time 0 are spent.
const DUE: Timestamp = Timestamp(300_000);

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

fn write(actor: u64, count: u64, seen: &Row, changes: impl IntoIterator<Item = Change>) -> Row {
    let allocation = Allocation {
        spans: [dots(actor, count)].into(),
        ..Allocation::default()
    };
    Plan::of(changes).delta(Some(&Context::of(seen)), &allocation)
}

fn lowered(cart: &Row, by: u32, actor: u64) -> Row {
    let lowering = cart.lowering(&Plan::default(), b"mug", by).unwrap();
    cart.merge(&write(actor, by.into(), cart, [lowering.change]))
}

fn removal_of_mugs(seen: &Row) -> Row {
    let fields = [b"mug"[..].into(), details_of(b"mug")];
    write(0, 1, seen, fields.map(|field| Change::Remove { field }))
}

/// A copy that has had these lines, and an attempt at the order that took them.
fn attempt(actor: u64, lines: &Row, record: Change) -> Row {
    lines.merge(&write(actor, 1, lines, [Change::Clear, record]))
}

fn hiding(actor: u64, lines: &Row) -> Row {
    attempt(actor, lines, Taking::recording(ORDER, lines, Timestamp(0)))
}

fn ending(actor: u64, lines: &Row) -> Row {
    let record = Taking::recording_an_end(ORDER, lines, &Row::default(), Timestamp(0));
    attempt(actor, lines, record)
}

fn items(cart: &Row) -> Vec<(String, u64)> {
    let item = |(field, count): (&[u8], u64)| (field.escape_ascii().to_string(), count);
    cart.hiding_moves().items().map(item).collect()
}

fn order(cart: &Row) -> Vec<(String, u64)> {
    items(&Taking::recall(cart, ORDER).unwrap().0)
}

fn mugs(count: u64) -> Vec<(String, u64)> {
    vec![("mug".into(), count)]
}

fn destruction(cart: &Row, time: u64) -> Option<Row> {
    Timeline::as_of(cart, Timestamp(time)).destruction(Timestamp(time))
}

/// The cart once the sweep has ended its records, which changes nothing that it shows.
fn closed(cart: &Row) -> Row {
    let closed = cart.merge(&destruction(cart, 2 * DUE.0).unwrap());
    assert_eq!((items(&closed), closed.taken_bytes()), (items(cart), 0));
    Row::decode(&closed.encode()).unwrap()
}

#[test]
fn a_taking_outlasts_a_clear_and_is_swept_after_five_minutes() {
    let mug = Row::live(b"mug", dots(1, 1));
    for cart in [hiding(100, &mug), ending(100, &mug)] {
        let cart = cart.merge(&write(0, 1, &cart.hiding_moves(), [Change::Clear]));
        assert_eq!(Taking::recall(&cart, ORDER).unwrap().0, mug);
        assert_eq!(cart.hiding_moves().key_type(), None);
        assert_eq!(Taking::recall(&cart, &[8; 16]), None);

        assert_eq!(falls_due(&cart), [DUE]);
        assert_eq!(destruction(&cart, DUE.0), None);
        let swept = cart.merge(&destruction(&cart, DUE.0 + 1).unwrap());
        assert_eq!(swept, cart.seen());
    }
}

#[test]
fn a_checkout_ends_old_records_only_for_room() {
    for (bytes, are_ended) in [(1, false), (64 << 10, true)] {
        let cart = hiding(100, &assigned(b"note", &vec![b'x'; bytes], 1));
        let left = cart.merge(&Taking::in_the_way(&cart, Timestamp(DUE.0 + 1)));
        assert_eq!(!left.has_contents(), are_ended);
        assert_eq!(left.hiding_moves().key_type(), None);
    }
}

#[test]
fn what_one_attempt_alone_took_stays_as_it_was() {
    let price = details_of(b"mug");
    let both = Row::live(b"mug", dots(1, 2)).merge(&assigned(&price, b"{}", 2));
    let more = lowered(&Row::live(b"mug", dots(3, 5)), 2, 4);
    let more = more.merge(&assigned(b"card", b"4000000000000002", 5));
    let cart = hiding(100, &both).merge(&hiding(101, &both.merge(&more)));
    let left = [("card".into(), 4000000000000002), ("mug".into(), 3)];
    assert_eq!((items(&cart), order(&cart)), (left.into(), mugs(2)));
    assert!(cart.hiding_moves().has_line(&price) && closed(&cart).has_line(&price));
    assert_eq!(Taking::putting_back(&cart), None);
}

/// The removal's context is from before the attempt that took the mug.
#[test]
fn a_line_that_was_removed_as_well_as_taken_is_not_put_back() {
    let mug = Row::live(b"mug", dots(1, 1)).merge(&assigned(&details_of(b"mug"), b"{}", 2));
    let cart = hiding(100, &mug).merge(&hiding(101, &Row::default()));
    assert_eq!(items(&cart), mugs(1));
    for cart in [closed(&cart), cart] {
        let cart = cart.merge(&removal_of_mugs(&mug));
        assert_eq!(Taking::putting_back(&cart), None);
        assert_eq!(items(&cart), [], "a removed line is put back");
    }
}

#[test]
fn a_removal_that_was_not_shown_a_taken_line_does_not_end_it() {
    let side = hiding(100, &Row::live(b"mug", dots(1, 1)));
    let side = side.merge(&write(0, 1, &side.hiding_moves(), [Change::Clear]));
    assert_eq!(items(&side.merge(&hiding(101, &Row::default()))), mugs(1));
}

#[test]
fn a_retry_ends_no_line_that_a_later_attempt_may_lack() {
    let cart = hiding(100, &Row::live(b"mug", dots(1, 1)));
    let (lines, records) = Taking::recall(&cart, ORDER).unwrap();
    let cart = cart.merge(&write(0, 1, &lines, [Change::Clear, records]));
    assert_eq!(items(&cart.merge(&hiding(101, &Row::default()))), mugs(1));
}

#[test]
fn the_records_of_one_request_end_together() {
    let mug = Row::live(b"mug", dots(1, 1));
    let later = attempt(101, &mug, Taking::recording(ORDER, &mug, Timestamp(1000)));
    let cart = hiding(100, &Row::default()).merge(&later);
    assert_eq!(destruction(&cart, DUE.0 + 1), None);
    assert_eq!(items(&closed(&cart)), mugs(1));
}

#[test]
fn attempts_that_each_took_one_twin_took_the_same() {
    let [one, other] = [1, 2].map(|actor| dots(actor, 1));
    let cart = hiding(100, &Row::live(b"mug", one)).merge(&hiding(101, &Row::live(b"mug", other)));
    let cart = cart.merge(&Row::aliasing(&[&[one], &[other]]));
    assert_eq!((items(&cart), order(&cart)), (vec![], mugs(1)));
    assert!(!closed(&cart).has_contents());
}

#[test]
fn attempts_on_both_sides_of_an_upgrade_leave_each_doubtful_line_once() {
    let [mug, pen, hat] = [(b"mug", 1), (b"pen", 2), (b"hat", 3)]
        .map(|(field, actor)| Row::live(field, dots(actor, 1)));
    let cart = ending(100, &mug.merge(&pen)).merge(&hiding(101, &mug.merge(&hat)));
    let cart = cart.merge(&Taking::putting_back(&cart).unwrap());
    let left = [("hat".into(), 1), ("pen".into(), 1)];
    assert_eq!(
        (items(&closed(&cart)), order(&cart)),
        (left.into(), mugs(1))
    );
}

mod below_level_13 {
    use super::*;

    fn after([first, second]: [&Row; 2]) -> Row {
        ending(100, first).merge(&ending(101, second))
    }

    fn swept(cart: &Row) -> Row {
        assert_eq!(falls_due(cart), [Timestamp(0)]);
        let cart = cart.merge(&Taking::putting_back(cart).unwrap());
        assert_eq!(falls_due(&cart), [DUE]);
        Row::decode(&cart.encode()).unwrap()
    }

    #[test]
    fn a_line_that_the_other_attempt_saw_moved_is_not_put_back() {
        let (mug, nothing) = (Row::live(b"mug", dots(1, 1)), Row::default());
        let shown = mug.superseded_in(MOVES_FIELD);
        let retry = Taking::recording_an_end(ORDER, &nothing, &shown, Timestamp(0));
        let cart = ending(100, &mug).merge(&attempt(101, &nothing, retry));
        assert_eq!(Taking::putting_back(&cart), None);
    }

    #[test]
    fn what_is_put_back_heeds_a_decrement_of_what_both_attempts_took() {
        for (added, by, left) in [(4, 1, Some(3)), (1, 2, None)] {
            let both = Row::live(b"mug", dots(1, 3));
            let more = lowered(&both, by, 2).merge(&Row::live(b"mug", dots(3, added)));
            let put_back = Taking::putting_back(&after([&both, &more]));
            assert_eq!(put_back.map(|it| it.quantity(b"mug")), left);
        }
    }

    #[test]
    fn what_one_attempt_alone_took_is_put_back_as_it_was() {
        let price = details_of(b"mug");
        let both = Row::live(b"mug", dots(1, 2)).merge(&assigned(&price, b"{}", 2));
        let more = lowered(&Row::live(b"mug", dots(3, 5)), 2, 4);
        let more = more.merge(&assigned(b"card", b"4000000000000002", 5));
        let cart = swept(&after([&both, &both.merge(&more)]));
        let left = [("card".into(), 4000000000000002), ("mug".into(), 3)];
        assert_eq!((items(&cart), order(&cart)), (left.into(), mugs(2)));
        assert!(cart.has_line(&price));
    }

    #[test]
    fn twins_that_were_put_back_go_once_they_are_known() {
        let [one, other] = [1, 2].map(|actor| dots(actor, 1));
        let cart = swept(&after([&Row::live(b"mug", one), &Row::live(b"mug", other)]));
        let aliases = Row::aliasing(&[&[one], &[other]]);
        let cart = swept(&cart.merge(&Taking::noting_twins(&cart, &aliases)));
        assert_eq!((items(&cart), order(&cart)), (vec![], mugs(1)));
    }
}
