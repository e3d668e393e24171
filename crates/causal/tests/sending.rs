//! What a merge sends from level 13, against the plain arithmetic of its terms.

mod cart;

use cart::{Cart, add, remove, set};
use cartwheel_causal::{Carts, Change, Plan, Row, Span, Terms, Value, details_of};
use proptest::collection::vec;
use proptest::prelude::*;

fn max() -> Terms {
    Terms {
        takes_larger: true,
        ..Terms::default()
    }
}

fn plain() -> Terms {
    Terms {
        plain: [b"mug"[..].into()].into(),
        ..Terms::default()
    }
}

fn sent(terms: &Terms, source: &str, guest: &Row, shopper: &Row) -> Row {
    let source = source.as_bytes();
    let carts = Carts {
        source,
        guest,
        shopper,
    };
    Row::decode(&terms.sending(&guest.graft(source), carts).encode()).unwrap()
}

fn price(value: &str) -> Change {
    Change::Set {
        field: details_of(b"mug"),
        value: value.to_owned().into(),
    }
}

fn with(actor: u64, changes: &[Change]) -> Row {
    Cart::default().write(actor, &Row::default(), changes)
}

fn shown<'a>(row: &'a Row, field: &[u8]) -> Option<Value<'a>> {
    row.line(field).map(|line| line.value())
}

fn mugs(row: &Row) -> Option<Value<'_>> {
    shown(row, b"mug")
}

fn price_in(row: &Row) -> Option<Value<'_>> {
    shown(row, &details_of(b"mug"))
}

/// The delta that clears what a read has shown.
fn clear(seen: &Row) -> Row {
    Cart::default().write(99, seen, &[Change::Clear])
}

#[derive(Debug, Clone, Copy)]
enum Edit {
    Add(u32),
    Set(i64),
    Lower(u32),
    /// With `max`, from a guest that has so many.
    Merge(u32),
}

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let edit = prop_oneof![
        3 => (1..5u32).prop_map(Edit::Add),
        1 => (-3..6i64).prop_map(Edit::Set),
        2 => (1..4u32).prop_map(Edit::Lower),
        2 => (1..7u32).prop_map(Edit::Merge),
    ];
    vec(edit, 1..7)
}

/// Makes the edits in turn, and checks each against a counter.
fn edit(cart: &mut Cart, actor: u64, edits: &[Edit]) -> i64 {
    let mut number = match cart.mugs() {
        Some(Value::Number(number)) => Some(number),
        _ => None,
    };
    for (place, edit) in edits.iter().enumerate() {
        let (seen, before) = (cart.row.clone(), number.unwrap_or(0));
        let (change, after) = match *edit {
            Edit::Add(by) => (add("mug", by), before + i64::from(by)),
            Edit::Set(to) => (set("mug", to), to),
            Edit::Lower(by) => {
                let lowering = seen.lowering(&Plan::default(), b"mug", by).unwrap();
                (lowering.change, before - i64::from(by))
            }
            Edit::Merge(units) => {
                let (source, guest) = (format!("{actor}-{place}"), with(7, &[add("mug", units)]));
                let graft = sent(&max(), &source, &guest, &seen);
                (Change::Graft(graft.into()), before.max(units.into()))
            }
        };
        cart.write(actor, &seen, &[change]);
        assert_eq!(cart.mugs(), Some(Value::Number(after)), "after {edit:?}");
        number = Some(after);
    }
    number.unwrap_or(0)
}

fn edited(actor: u64, edits: &[Edit], details: &str) -> (Row, i64) {
    let mut cart = Cart::default();
    let number = edit(&mut cart, actor, edits);
    cart.write(actor, &Row::default(), &[price(details)]);
    (cart.row, number)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn max_shows_the_larger_quantity_and_later_edits_count_from_there(guests in edits(), own in edits(), later in edits()) {
        let ((guest, guests), (shopper, own)) = (edited(1, &guests, "guest's"), edited(2, &own, "hers"));
        let mut cart = Cart::default();
        cart.row = shopper.merge(&sent(&max(), "guest", &guest, &shopper));
        prop_assert_eq!(cart.mugs(), Some(Value::Number(guests.max(own))));
        if guests <= own {
            let details = cart.row.line(&details_of(b"mug")).unwrap();
            prop_assert_eq!((details.value(), details.has_hidden_writes()), (Value::Bytes(b"hers"), false));
        }
        prop_assert_eq!(cart.row.graft(b"ada").quantity(b"mug"), cart.row.quantity(b"mug"));
        let number = edit(&mut cart, 3, &later);
        if guests > 0 && own > 0 && number >= 0 {
            let retried = cart.row.merge(&sent(&max(), "guest", &guest, &cart.row));
            // A merge takes effect at one of its attempts.
            let outcomes = [number, number.max(guests)].map(|it| Some(Value::Number(it)));
            prop_assert!(outcomes.contains(&mugs(&retried)), "a retry leaves {:?}", mugs(&retried));
        }
        prop_assert_eq!(cart.row.merge(&clear(&cart.row)).live_spans().count(), 0);
    }

    #[test]
    fn the_guests_line_outlasts_a_removal_that_the_merge_missed(guests in edits(), own in edits(), is_plain: bool) {
        let ((guest, guests), (shopper, own)) = (edited(1, &guests, "guest's"), edited(2, &own, "hers"));
        let terms = if is_plain { plain() } else { max() };
        let merged = shopper.merge(&sent(&terms, "guest", &guest, &shopper));
        if is_plain {
            prop_assert_eq!(merged.line(b"mug"), shopper.line(b"mug"));
            prop_assert_eq!(price_in(&merged), price_in(&shopper));
        }
        let left = merged.merge(&clear(&shopper));
        if is_plain || own >= 0 {
            prop_assert_eq!(mugs(&left), Some(Value::Number(guests)));
        }
        prop_assert!(left.quantity(b"mug") >= guest.quantity(b"mug"));
        prop_assert_eq!(price_in(&left), Some(Value::Bytes(b"guest's")));
    }

    /// Each side merges some of four guests, in an order and on terms of its own, and may remove the line between them.
    #[test]
    fn merges_on_three_sides_leave_at_least_the_largest_guest(
        units in vec(1..4u32, 4),
        own in 0..4u32,
        sides in vec(vec((0..4usize, prop::bool::weighted(0.85)), 1..5), 3),
        is_own_removed: bool,
    ) {
        let guests = Vec::from_iter(units.iter().map(|it| with(1, &[add("mug", *it)])));
        let shopper = with(2, &[add("mug", own)]);
        let (mut all, mut largest) = (shopper.clone(), if is_own_removed { 0 } else { own });
        for merges in sides {
            let mut side = shopper.clone();
            for (guest, takes_larger) in merges {
                let terms = if takes_larger { max() } else { Terms::default() };
                side = side.merge(&sent(&terms, &guest.to_string(), &guests[guest], &side));
                largest = largest.max(units[guest]);
            }
            all = all.merge(&side);
        }
        if is_own_removed {
            all = all.merge(&clear(&shopper));
        }
        prop_assert!(all.quantity(b"mug") >= largest.into(), "{all:?}");
    }
}

#[test]
fn two_guests_that_are_merged_in_opposite_orders_do_not_take_each_others_units() {
    let (guest, shopper) = (with(1, &[add("mug", 1)]), with(2, &[add("mug", 1)]));
    let side = |order: [&str; 2]| {
        let merge = |cart: Row, source| cart.merge(&sent(&max(), source, &guest, &cart));
        order.into_iter().fold(shopper.clone(), merge)
    };
    let both = side(["a", "b"]).merge(&side(["b", "a"]));
    assert_eq!(both.merge(&clear(&shopper)).quantity(b"mug"), 2);
}

#[test]
fn a_unit_that_is_sent_with_no_ticket_has_none_from_another_merge() {
    let (guest, shopper) = (with(1, &[add("mug", 3)]), with(2, &[add("mug", 2)]));
    let after = |terms: [Terms; 2]| {
        let [one, other] = terms.map(|it| sent(&it, "guest", &guest, &shopper));
        shopper.merge(&one).merge(&other).quantity(b"mug")
    };
    assert_eq!(after([max(), Terms::default()]), 5);
    assert_eq!(after([max(), plain()]), 2);
}

/// One side of a split takes the line for a quantity, and the other for a value, which the removal has not seen.
#[test]
fn a_plain_copy_outlasts_the_removal_of_the_units_that_another_merge_brought() {
    let (guest, shopper) = (with(1, &[add("mug", 3)]), Row::default());
    let [units, copy] = [Terms::default(), plain()].map(|it| sent(&it, "guest", &guest, &shopper));
    let both = units.merge(&copy);
    assert_eq!(both.quantity(b"mug"), 3);
    assert_eq!(both.merge(&clear(&units)).quantity(b"mug"), 3);
    assert_eq!(both.merge(&clear(&copy)).quantity(b"mug"), 0);
}

#[test]
fn a_plain_field_yields_to_any_set_and_to_earlier_copies() {
    let copy = |source, value, shopper: &Row| {
        let mut guest = Cart::default();
        guest.write(1, &Row::default(), &[add("hat", 1)]);
        guest.write(1, &Row::default(), &[set("mug", value)]);
        sent(&plain(), source, &guest.row, shopper)
    };
    for (first, second) in [("94110", "SW1"), ("SW1", "94110"), ("A", "B"), ("B", "A")] {
        let expected = with(2, &[set("mug", first)]);
        let earlier = copy("a", first, &Row::default());
        for rival in [&expected, &earlier] {
            let both = rival.merge(&copy("b", second, &earlier));
            let retried = both.merge(&copy("a", first, &both));
            assert_eq!(mugs(&retried), mugs(&expected));
            assert!(!retried.line(b"mug").unwrap().has_hidden_writes());
            assert_eq!(mugs(&both.graft(b"ada")), mugs(&expected));
        }
        let left = earlier.merge(&copy("b", second, &earlier));
        let left = left.merge(&Cart::default().write(2, &earlier, &[remove("mug")]));
        assert_eq!(mugs(&left), mugs(&with(2, &[set("mug", second)])));
    }
}

#[test]
fn an_add_counts_on_top_of_a_copied_number() {
    let guest = with(1, &[set("mug", 5)]);
    let cart = sent(&plain(), "guest", &guest, &Row::default()).merge(&with(2, &[add("mug", 1)]));
    let retried = cart.merge(&sent(&plain(), "guest", &guest, &cart));
    assert_eq!([cart, retried].map(|it| it.quantity(b"mug")), [6, 6]);
}

/// The alias that a store makes from the receipts that come with the grafts of two twins.
fn paired(twins: [&Row; 2]) -> Row {
    let images = |guest: &Row| {
        let carts = Carts {
            source: b"guest",
            guest,
            shopper: &Row::default(),
        };
        carts.images_in(&guest.graft(b"guest"), guest.spans().next().unwrap())
    };
    Row::aliasing(&twins.map(images).each_ref().map(Vec::as_slice))
}

#[test]
fn twins_count_once_whichever_of_them_each_merge_has_seen() {
    let shopper = with(3, &[add("mug", 4)]);
    for change in [add("mug", 3), set("mug", 3)] {
        let [one, other] = [1, 2].map(|actor| with(actor, std::slice::from_ref(&change)));
        let dots: [Vec<Span>; 2] = [&one, &other].map(|it| it.spans().collect());
        let mut guests = vec![one.clone(), other.clone()];
        guests.push((one.merge(&other)).merge(&Row::aliasing(&[&dots[0], &dots[1]])));
        // Sets need no alias to count once.
        guests.extend(matches!(change, Change::Set { .. }).then(|| one.merge(&other)));
        for (terms, expected) in [(Terms::default(), 7), (max(), 4)] {
            for (first, second) in guests
                .iter()
                .flat_map(|a| guests.iter().map(move |b| (a, b)))
            {
                let cart = shopper.merge(&sent(&terms, "guest", first, &shopper));
                let cart = cart.merge(&sent(&terms, "guest", second, &cart));
                let cart = cart.merge(&paired([&one, &other]));
                assert_eq!(cart.quantity(b"mug"), expected);
                assert_eq!(cart.merge(&clear(&shopper)).quantity(b"mug"), 3);
            }
        }
    }
}

#[test]
fn a_twins_ticket_does_not_take_the_unit_that_it_came_with() {
    let [one, other] = [1, 2].map(|actor| with(actor, &[add("mug", 1)]));
    let shopper = with(3, &[add("mug", 2)]);
    let cart = shopper.merge(&sent(&max(), "guest", &one, &shopper));
    let cart = cart.merge(&clear(&shopper));
    let cart = cart.merge(&sent(&max(), "guest", &other, &cart));
    assert_eq!(cart.merge(&paired([&one, &other])).quantity(b"mug"), 1);
}

#[test]
fn a_line_has_the_name_of_its_first_write_in_either_cart() {
    let name = std::num::NonZeroU64::new(7);
    let stamp = cartwheel_causal::Stamp {
        name,
        ..Default::default()
    };
    for actor in 2..12 {
        let first = with(actor, &[add("mug", 1)]).stamping(|_, _, _| Some(stamp));
        let guest = first.merge(&with(1, &[add("mug", 1)]));
        for terms in [Terms::default(), max(), plain()] {
            let cart = sent(&terms, "guest", &guest, &Row::default());
            assert_eq!(cart.oldest_writes()[&b"mug"[..]].2, name);
        }
    }
}

#[test]
fn max_raises_a_line_that_is_further_below_zero_than_a_lane_has_dots() {
    for (own, guests) in [(-1 << 50, 3), (i64::MIN, 3), (-1 << 50, -7), (-1 << 40, 3)] {
        let mut cart = Cart::default();
        cart.write(1, &Row::default(), &[set("mug", own)]);
        cart.write(1, &Row::default(), &[add("mug", 5)]);
        let guest = with(7, &[set("mug", guests)]);
        for _retry in 0..2 {
            let graft = sent(&max(), "guest", &guest, &cart.row);
            cart.row = cart.row.merge(&graft);
            assert_eq!(cart.mugs(), Some(Value::Number(guests)), "from {own}");
        }
    }
}

/// A small guest takes little of a large line, so each view names all the earlier guests. Unchecked, 200 such merges make a row
/// that no node decodes.
#[test]
fn merges_with_max_overburden_a_cart_long_before_it_cannot_be_decoded() {
    let lines = |quantity| Vec::from_iter((0..1000).map(|it| add(&format!("i{it}"), quantity)));
    let (mut cart, guest) = (with(1, &lines(1000)), with(7, &lines(1)));
    let mut merges = 0;
    while !max().overburden(&guest.graft(merges.to_string().as_bytes()), &cart) {
        cart = cart.merge(&sent(&max(), &merges.to_string(), &guest, &cart));
        merges += 1;
        assert!(merges < 100, "nothing stops them");
    }
    assert!(merges >= 25, "{merges}");
    let cart = Row::decode(&cart.encode()).unwrap();
    assert!(cart.items().all(|(_, quantity)| quantity == 1000));
    assert!(cart.cart_bytes_at_most() < 12 << 20);

    let (last, next) = ((merges - 1).to_string(), merges.to_string());
    let [retry, next] = [last, next].map(|it| guest.graft(it.as_bytes()));
    assert!(!max().overburden(&retry, &cart) && !Terms::default().overburden(&next, &cart));
    let emptied = cart.merge(&clear(&cart));
    assert!(!max().overburden(&next, &emptied.merge(&with(2, &lines(1)))));
}

#[test]
fn a_guests_zero_does_not_hide_a_number_that_an_earlier_merge_copied() {
    let hers = sent(
        &plain(),
        "phone",
        &with(1, &[add("mug", 7)]),
        &Row::default(),
    );
    let zero = sent(
        &Terms::default(),
        "laptop",
        &with(2, &[set("mug", 0)]),
        &hers,
    );
    let both = hers.merge(&zero);
    assert_eq!(mugs(&both), Some(Value::Number(7)));
    assert_eq!(mugs(&both.merge(&clear(&hers))), Some(Value::Number(0)));
}

#[test]
fn a_set_brings_out_no_details_of_a_guest_who_lost() {
    for terms in [max(), plain()] {
        let (mut cart, guest) = (Cart::default(), with(2, &[add("mug", 1), price("for Bob")]));
        cart.write(1, &Row::default(), &[add("mug", 3)]);
        cart.row = cart.row.merge(&sent(&terms, "guest", &guest, &cart.row));
        cart.write(1, &cart.row.clone(), &[set("mug", 2)]);
        assert_eq!(
            (mugs(&cart.row), price_in(&cart.row)),
            (Some(Value::Number(2)), None)
        );
    }
}

#[test]
fn a_plain_line_that_is_sent_twice_keeps_its_details() {
    let guest = with(1, &[set("mug", 2), price("899")]);
    let first = sent(&plain(), "guest", &guest, &Row::default());
    let both = first.merge(&sent(&plain(), "guest", &guest, &first));
    assert_eq!(price_in(&both), Some(Value::Number(899)));
}

#[test]
fn a_guests_details_show_once_the_line_that_they_lost_to_has_expired() {
    let (hers, guest) = (
        with(1, &[add("mug", 3)]),
        with(2, &[add("mug", 1), price("899")]),
    );
    let cart = hers.merge(&sent(&plain(), "guest", &guest, &hers));
    let shown = cart.merge(&hers.superseded_in(b"mug"));
    assert_eq!(price_in(&shown), Some(Value::Number(899)));
}

#[test]
fn details_that_wait_do_not_pass_to_later_units() {
    let (mut cart, guest) = (Cart::default(), with(2, &[add("mug", 1), price("for Bob")]));
    cart.write(1, &Row::default(), &[add("mug", 3)]);
    cart.row = cart.row.merge(&sent(&plain(), "guest", &guest, &cart.row));
    let page = cartwheel_causal::Context::of(&cart.row).with_caveats(&cart.row);
    cart.write(1, &Row::default(), &[add("mug", 5)]);
    let mut removal = Plan::of([Change::Clear]);
    removal.spare_details(&page, &cart.row);
    let removal = removal.delta(Some(&page), &Default::default());
    let selection = cartwheel_causal::Selection {
        context: Some(page),
        ..Default::default()
    };
    let order = selection.among(cart.row.clone(), &cart.row, &[7; 16]);
    assert_eq!(
        (mugs(&order), price_in(&order)),
        (Some(Value::Number(3)), None)
    );
    for ending in [removal, Row::killing(order.live_spans())] {
        let left = cart.row.merge(&ending);
        assert_eq!(
            (mugs(&left), price_in(&left)),
            (Some(Value::Number(5)), None)
        );
    }
}

#[test]
fn a_line_that_only_one_side_copied_as_plain_keeps_its_details() {
    let guest = with(1, &[add("mug", 1), price(r#"{"cents":899}"#)]);
    let [units, copy] =
        [Terms::default(), plain()].map(|it| sent(&it, "guest", &guest, &Row::default()));
    let left = units.merge(&copy).merge(&clear(&units));
    assert!(
        mugs(&left).is_none() || price_in(&left).is_some(),
        "the price is lost"
    );
}

#[test]
fn the_details_of_a_plain_copy_show_once_and_end_with_it() {
    let guest = with(1, &[add("mug", 1), price(r#"{"cents":899}"#)]);
    let copy = sent(&plain(), "guest", &guest, &Row::default());
    let retried = copy.merge(&sent(&plain(), "guest", &guest, &copy));
    assert_eq!(retried, copy);
    assert!(!copy.line(&details_of(b"mug")).unwrap().has_hidden_writes());
    let moved = sent(&Terms::default(), "ada", &copy, &Row::default());
    assert_eq!(moved.assignments(&details_of(b"mug")).count(), 1);
    assert_eq!(copy.merge(&clear(&copy)).live_spans().count(), 0);
}

/// That is also what the two leave if neither sees the other.
#[test]
fn a_plain_merge_after_a_guests_zero_leaves_the_zero() {
    let guests = [with(2, &[set("mug", 0)]), with(1, &[add("mug", 7)])];
    let zero = sent(&Terms::default(), "laptop", &guests[0], &Row::default());
    let both = zero.merge(&sent(&plain(), "phone", &guests[1], &zero));
    assert_eq!(mugs(&both), Some(Value::Number(0)));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the zero hides her mugs"]
    fn a_guests_zero_does_not_hide_a_number_that_a_merge_out_of_sight_copied() {
        let nothing = &Row::default();
        let hers = sent(&plain(), "phone", &with(1, &[add("mug", 7)]), nothing);
        let zero = sent(
            &Terms::default(),
            "laptop",
            &with(2, &[set("mug", 0)]),
            nothing,
        );
        let both = hers.merge(&zero);
        assert_eq!(
            mugs(&both),
            Some(Value::Number(7)),
            "the zero hides her mugs"
        );
    }
}
