//! A checkout with a context, on a copy that may lack writes of the page and may have others.

mod cart;

use cart::{Cart, add, remove, set};
use cartwheel_causal::{
    Carts, Change, Context, Line, Plan, Row, Selection, Signer, Taking, Terms, Timestamp, Value,
    details_of,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn price(cents: u32) -> Change {
    let (field, value) = (details_of(b"mug"), format!("{{{cents}}}").into());
    Change::Set { field, value }
}

fn take(page: &Row, copy: &Row) -> Row {
    take_with(Context::of(page).with_caveats(page), copy)
}

/// The context goes through the shopper's hands.
fn take_with(context: Context, copy: &Row) -> Row {
    let signer = Signer::new([7; 32]);
    let signed = signer.sign_context(b"ada", &context);
    let selection = Selection {
        context: Some(signer.verify_context(b"ada", signed.as_bytes()).unwrap()),
        ..Selection::default()
    };
    selection.among(copy.only_fields(copy.fields_under(&[])), copy, &[0; 16])
}

fn line(row: &Row) -> [Option<Value<'_>>; 2] {
    [&b"mug"[..], &details_of(b"mug")].map(|it| row.line(it).as_ref().map(Line::value))
}

/// The cart after each write, which has seen all before it.
fn history<const N: usize>(writes: [&[Change]; N]) -> [Row; N] {
    let mut cart = Cart::default();
    writes.map(|changes| {
        cart.write(1, &cart.row.clone(), changes);
        cart.row.clone()
    })
}

#[test]
fn a_copy_that_lacks_a_set_does_not_sell_what_that_replaced() {
    let [copy, page] = history([&[add("mug", 5), add("pen", 1)], &[set("mug", 2)]]);
    assert_eq!(
        Vec::from_iter(take(&page, &copy).items()),
        [(&b"pen"[..], 1)]
    );
}

#[test]
fn nor_does_it_once_another_checkout_has_the_set() {
    let mut cart = Cart::default();
    let five = cart.write(1, &Row::default(), &[add("mug", 5)]);
    let two = cart.write(1, &five, &[set("mug", 2)]);
    let one = cart.write(2, &Row::default(), &[add("mug", 1)]);
    let page = cart.row.merge(&Row::killing(two.live_spans()));
    assert_eq!(take(&page, &five.merge(&one)).quantity(b"mug"), 0);
}

#[test]
fn units_are_sold_at_the_price_that_was_seen() {
    let mut cart = Cart::default();
    let page = cart.write(1, &Row::default(), &[add("mug", 2), price(899)]);
    let mut replaced = cart.clone();
    cart.write(1, &Row::default(), &[add("mug", 1), price(999)]);
    assert_eq!(line(&take(&page, &cart.row)), line(&page));
    replaced.write(1, &page, &[add("mug", 1), price(999)]);
    assert_eq!(line(&take(&page, &replaced.row)), [None, None]);
}

#[test]
fn what_is_left_of_a_plain_line_is_sold() {
    let [first, page] = history([&[set("mug", 2), price(899)], &[add("mug", 1)]]);
    let mut cart = Cart::default();
    cart.row = page.clone();
    cart.write(1, &first, &[remove("mug")]);
    assert_eq!(cart.mugs(), Some(Value::Number(1)));
    assert_eq!(take(&page, &cart.row).quantity(b"mug"), 1);
}

/// Her page has the later of two sets, which another device then removes.
#[test]
fn the_context_that_her_own_edit_returns_buys_no_more_than_she_expects() {
    let edits = [
        (add("mug", 1), 3, 0),
        (price(5), 2, 0),
        (set("mug", 4), 4, 4),
    ];
    for (edit, expected, after_the_removal) in edits {
        let (mut cart, nothing) = (Cart::default(), &Row::default());
        cart.write(1, nothing, &[set("mug", 5), price(899)]);
        let later = cart.write(2, nothing, &[set("mug", 2), price(899)]);
        let page = cart.row.clone();
        let own = cart.write(3, &page, &[edit]);
        let context = Context::of(&page).with_caveats(&page).updated(&own);
        let sold = |cart: &Cart| take_with(context.clone(), &cart.row).quantity(b"mug");
        assert_eq!(sold(&cart), expected);
        cart.write(2, &later, &[remove("mug")]);
        assert_eq!(sold(&cart), after_the_removal);
    }
}

#[derive(Debug, Clone)]
enum Edit {
    Changes(Vec<Change>),
    Lower(u32),
    /// From a guest who has three mugs with a price, and whether she may have been merged before.
    Merge(Terms, bool),
}

fn own_edit() -> impl Strategy<Value = Vec<Change>> {
    prop_oneof![
        4 => changes(),
        1 => Just(vec![Change::Clear]),
        1 => (1..4u32).prop_map(|it| vec![Change::Clear, add("mug", it)]),
    ]
}

fn changes() -> impl Strategy<Value = Vec<Change>> {
    prop_oneof![
        3 => (1..4u32).prop_map(|it| vec![add("mug", it)]),
        1 => (1..4u32, 0..3u32).prop_map(|(n, cents)| vec![add("mug", n), price(cents)]),
        2 => (-2..6i64).prop_map(|it| vec![set("mug", it)]),
        1 => (1..6i64, 0..3u32).prop_map(|(n, cents)| vec![set("mug", n), price(cents)]),
        1 => "gift|plain".prop_map(|it| vec![set("mug", it)]),
        1 => Just(vec![remove("mug")]),
        2 => Just(vec![remove("mug"), Change::Remove { field: details_of(b"mug") }]),
    ]
}

fn edit() -> impl Strategy<Value = Edit> {
    let terms = (0..3).prop_map(|it| Terms {
        takes_larger: it == 1,
        plain: (it == 2).then(|| b"mug"[..].into()).into_iter().collect(),
        items: None,
    });
    prop_oneof![
        7 => changes().prop_map(Edit::Changes),
        2 => (1..4u32).prop_map(Edit::Lower),
        2 => (terms, any::<bool>()).prop_map(|(terms, again)| Edit::Merge(terms, again)),
    ]
}

/// The copy that has the deltas whose bits are set.
fn copy_of(deltas: &[Row], bits: u8) -> Row {
    let some = deltas.iter().enumerate().filter(|it| bits >> it.0 & 1 == 1);
    some.fold(Row::default(), |row, it| row.merge(it.1))
}

/// Each edit has read the earlier ones whose bits are set.
fn deltas(edits: &[(Edit, u8)]) -> Vec<Row> {
    let guest = &Cart::default().write(99, &Row::default(), &[add("mug", 3), price(7)]);
    let (mut cart, mut deltas) = (Cart::default(), Vec::new());
    for (actor, (edit, bits)) in (1..).zip(edits) {
        let shopper = &copy_of(&deltas, *bits);
        let changes = match edit {
            Edit::Changes(changes) => changes.clone(),
            Edit::Lower(by) => {
                let lowering = shopper.lowering(&Plan::default(), b"mug", *by);
                Vec::from_iter(lowering.map(|it| it.change))
            }
            Edit::Merge(terms, is_repeated) => {
                let source = &[if *is_repeated { 0 } else { actor as u8 }];
                let carts = Carts {
                    source,
                    guest,
                    shopper,
                };
                vec![Change::Graft(
                    terms.sending(&guest.graft(source), carts).into(),
                )]
            }
        };
        deltas.push(cart.write(actor, shopper, &changes));
    }
    deltas
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn no_copy_sells_more_than_the_page_showed_or_at_another_price(
        edits in vec((edit(), any::<u8>()), 1..6),
    ) {
        let deltas = deltas(&edits);
        let copies = Vec::from_iter((0..1 << deltas.len()).map(|it| copy_of(&deltas, it)));
        let whole = copies.last().unwrap();
        let all = take(whole, whole);
        prop_assert_eq!(line(&all)[0], line(whole)[0]);
        for page in &copies {
            let [seen, seen_price] = line(page);
            for copy in &copies {
                let taken = take(page, copy);
                let [sold, price] = line(&taken);
                let is_fewer = (1..page.quantity(b"mug")).contains(&taken.quantity(b"mug"))
                    || (sold == Some(Value::Number(0)) && page.quantity(b"mug") > 0);
                prop_assert!(
                    sold.is_none() || ((sold == seen || is_fewer) && price == seen_price),
                    "{sold:?} at {price:?}, not {seen:?} at {seen_price:?}\npage {page:?}\ncopy {copy:?}"
                );
            }
        }
    }

    /// One side of a cut has checked out what it had, and the other has gone on editing.
    #[test]
    fn a_fresh_context_buys_all_that_shows_beside_what_was_sold(
        edits in vec((edit(), any::<u8>()), 1..6),
        sold_bits: u8,
    ) {
        let deltas = deltas(&edits);
        let sold = copy_of(&deltas, sold_bits);
        let record = Taking::recording(&[1; 16], &take(&sold, &sold), Timestamp(0));
        let record = Cart::default().write(50, &Row::default(), &[record]);
        let page = copy_of(&deltas, u8::MAX).merge(&record).hiding_moves().into_owned();
        let contents = page.only_fields([&b"mug"[..], &details_of(b"mug")].into_iter());
        let selection = Selection {
            context: Some(Context::of(&page).with_caveats(&page)),
            ..Selection::default()
        };
        let taken = selection.among(contents, &page, &[0; 16]);
        prop_assert_eq!(line(&taken)[0], line(&page)[0], "{:?}", page);
    }

    #[test]
    fn with_no_rival_an_updated_context_buys_all_that_shows(
        mut edits in vec((edit(), any::<u8>()), 1..6),
        own in vec(own_edit(), 1..4),
    ) {
        // After a merge, her edit can bring out a guest's value that she has not seen.
        edits.retain(|it| !matches!(it.0, Edit::Merge(..)));
        let mut cart = Cart::default();
        cart.row = copy_of(&deltas(&edits), u8::MAX);
        let mut context = Context::of(&cart.row).with_caveats(&cart.row);
        for changes in &own {
            context.update(&cart.write(50, &cart.row.clone(), changes));
        }
        let taken = take_with(context, &cart.row);
        prop_assert_eq!(line(&taken)[0], line(&cart.row)[0], "{:?}", cart.row);
    }
}
