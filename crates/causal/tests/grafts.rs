//! Grafts: the same units never count twice, whichever states of the source they were made from.

mod cart;

use cartwheel_causal::{Change, Plan, Row, Span, Value};
use proptest::prelude::*;

use self::cart::{Cart, add, remove, set};

const GUEST: &[u8] = b"guest";

/// A cart after some writes, each of which saw those before it.
fn cart_after(changes: &[Change]) -> Cart {
    let mut cart = Cart::default();
    changes
        .iter()
        .for_each(|change| _ = cart.write(1, &cart.row.clone(), std::slice::from_ref(change)));
    cart
}

#[test]
fn a_zero_that_was_lowered_adds_up_with_a_negative_number() {
    let mut guest = cart_after(&[set("mug", 0)]);
    let seen = guest.row.clone();
    let lowering = seen.lowering(&Plan::default(), b"mug", 1).unwrap();
    guest.write(1, &seen, &[lowering.change]);
    let mut shopper = cart_after(&[set("mug", -2)]);
    shopper.row = shopper.row.merge(&guest.row.graft(GUEST));
    assert_eq!(shopper.mugs(), Some(Value::Number(-3)));
}

#[test]
fn a_graft_adds_what_the_source_shows() {
    let cases = [
        (
            "added units",
            vec![add("mug", 2), add("pen", 1), add("mug", 3)],
            Value::Number(9),
        ),
        (
            "a quantity that was set",
            vec![set("mug", 2)],
            Value::Number(6),
        ),
        (
            "a set and an add",
            vec![add("mug", 7), set("mug", 2), add("mug", 1)],
            Value::Number(7),
        ),
        (
            "adds on top of a negative number",
            vec![set("mug", -3), add("mug", 2), add("mug", 3)],
            Value::Number(6),
        ),
        (
            "a removed line",
            vec![add("mug", 2), remove("mug")],
            Value::Number(4),
        ),
        ("zero", vec![set("mug", 0)], Value::Number(4)),
        (
            "a later value that is no number",
            vec![add("pen", 1), set("mug", "blue")],
            Value::Bytes(b"blue"),
        ),
    ];
    for (case, changes, expected) in cases {
        let mut shopper = cart_after(&[set("mug", 4)]);
        shopper.row = shopper.row.merge(&cart_after(&changes).row.graft(GUEST));
        assert_eq!(shopper.mugs(), Some(expected), "{case}");
    }
}

#[test]
fn two_guests_that_have_the_same_dots_both_count() {
    let guest = cart_after(&[add("mug", 2)]).row;
    assert_eq!(
        guest
            .graft(b"one")
            .merge(&guest.graft(b"other"))
            .merge(&guest)
            .quantity(b"mug"),
        6
    );
}

#[test]
fn a_late_graft_does_not_bring_back_what_the_shopper_has_removed() {
    let graft = cart_after(&[add("mug", 2), set("pen", 1), set("note", "gift")])
        .row
        .graft(GUEST);
    let mut shopper = Cart::default();
    shopper.row = graft.clone();
    shopper.write(2, &graft, &[Change::Clear]);
    assert_eq!(shopper.row.merge(&graft).lines().count(), 0);
}

#[test]
fn a_graft_that_sees_more_concurrent_sets_or_twins_replaces_what_an_earlier_one_brought() {
    let unseen = Row::default();
    for (one, other, expected) in [(2, 5, 5), (5, 2, 5), (5, 5, 5)] {
        let mut guest = Cart::default();
        let first = guest.write(1, &unseen, &[set("mug", one)]);
        guest.write(2, &unseen, &[set("mug", other)]);
        assert_eq!(
            first
                .graft(GUEST)
                .merge(&guest.row.graft(GUEST))
                .quantity(b"mug"),
            expected
        );
    }
    let mut guest = Cart::default();
    let twins = [1, 2].map(|actor| guest.write(actor, &unseen, &[add("mug", 3)]));
    let spans = twins
        .each_ref()
        .map(|twin| Vec::<Span>::from_iter(twin.live_spans()));
    let aliased = guest.row.merge(&Row::aliasing(&[&spans[0], &spans[1]]));
    for twin in twins {
        assert_eq!(
            twin.graft(GUEST)
                .merge(&aliased.graft(GUEST))
                .quantity(b"mug"),
            3
        );
    }
}

/// What a cart keeps for good of each merge, after it has been cleared. The journal quotes these.
#[test]
fn a_merge_leaves_few_bytes_behind() {
    let added = [add("mug", 1), add("pen", 2), add("tea", 1), add("pot", 1)];
    let assigned = [set("mug", 1), set("pen", 2), set("tea", 1), set("pot", 1)];
    for (changes, most_bytes) in [(added, 10), (assigned, 19)] {
        let guest = cart_after(&changes).row;
        let mut grafts = Vec::from_iter((0..100_u8).map(|number| guest.graft(&[number])));
        let cleared = Row::killing(Row::merge_all(&mut grafts).live_spans());
        let bytes = cleared.encode().len() / 100;
        println!("{bytes} bytes for each merge");
        assert!(bytes <= most_bytes, "{bytes}");
    }
}

proptest! {
    /// Each graft has seen some of the guest's adds, as one made from a lagging replica has.
    #[test]
    fn grafts_together_count_once_each_unit_that_any_of_them_saw(
        adds in prop::collection::vec((0..3_u64, 0..3_usize, 1..5_u32), 1..12),
        views in prop::collection::vec(any::<u16>(), 1..5),
    ) {
        let (mut guest, items) = (Cart::default(), ["mug", "pen", "tea"]);
        let deltas: Vec<_> =
            adds.iter().map(|(actor, item, units)| guest.write(*actor, &Row::default(), &[add(items[*item], *units)])).collect();
        let seen_by = |view: u16| {
            let seen = deltas.iter().enumerate().filter(|(index, _)| view >> index & 1 == 1);
            Row::merge_all(&mut Vec::from_iter(seen.map(|(_, delta)| delta.clone())))
        };
        let grafted = Row::merge_all(&mut Vec::from_iter(views.iter().map(|view| seen_by(*view).graft(GUEST))));
        let seen_by_any = seen_by(views.iter().fold(0, |all, view| all | view));
        prop_assert_eq!(Vec::from_iter(grafted.items()), Vec::from_iter(seen_by_any.items()));
    }
}
