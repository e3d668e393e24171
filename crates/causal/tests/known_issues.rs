//! The open bugs of `docs/known-defects.md` that need only rows. Each test asks for the right answer, and is expected to fail.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Change, Lane, Plan, Row, Span};

use self::cart::{Cart, add, set};

/// Ten mugs, of which `taken` are taken off, and then thirty times five more and one off. Returns the first ten too.
fn ten_mugs_and_many_rises(taken: u32) -> (Cart, Row) {
    let mut cart = Cart::default();
    let ten_mugs = cart.write(1, &Row::default(), &[add("mug", 10)]);
    for (added, by) in [(0, taken)].into_iter().chain([(5, 1); 30]) {
        cart.write(1, &Row::default(), &[add("mug", added)]);
        let seen = cart.row.clone();
        lower(&mut cart, 1, &seen, by);
    }
    (cart, ten_mugs)
}

fn lower(cart: &mut Cart, actor: u64, seen: &Row, by: u32) -> Row {
    let lowering = seen.lowering(&Plan::default(), b"mug", by);
    cart.write(actor, seen, &[lowering.unwrap().change])
}

/// Two lowerings take nine each of ten mugs. They should stop at zero, and add up as they do in Redis.
#[test]
#[should_panic = "an overdraft comes off later adds"]
fn lowerings_that_overdrew_a_line_long_ago_stop_at_zero() {
    let (mut cart, ten_mugs) = ten_mugs_and_many_rises(9);
    lower(&mut cart, 2, &ten_mugs, 9);
    let left = cart.row.quantity(b"mug");
    assert_eq!(left, 120, "an overdraft comes off later adds");
}

#[test]
#[should_panic = "a removal raises a quantity"]
fn an_old_checkout_that_saw_an_old_lowering_raises_no_quantity() {
    let (mut cart, ten_mugs) = ten_mugs_and_many_rises(1);
    let one_mug = ten_mugs.merge(&lower(&mut cart, 2, &ten_mugs, 9));
    let before = cart.row.quantity(b"mug");
    cart.write(2, &one_mug, &[Change::Clear]);
    assert!(
        cart.row.quantity(b"mug") <= before,
        "a removal raises a quantity"
    );
}

/// The first ten mugs have gaps between their dots, so the account of the side that uses them up remembers only two.
#[test]
#[should_panic = "a lowering is lost"]
fn a_side_that_drains_scattered_units_and_sets_the_line_undoes_no_lowering_of_the_other() {
    let dot = |it: u64| Span {
        lane: Lane(1),
        start: 2 * it,
        end: 2 * it + 1,
    };
    let mut other = Row::merge_all(&mut Vec::from_iter(
        (0..10).map(|it| Row::live(b"mug", dot(it))),
    ));
    let mut cart = Cart::default();
    cart.row = other.clone();
    for _ in 0..30 {
        cart.write(1, &Row::default(), &[add("mug", 5)]);
        let seen = cart.row.clone();
        lower(&mut cart, 1, &seen, 1);
    }
    other = other.merge(&lower(&mut cart, 2, &other, 10));
    other = other.merge(&cart.write(2, &Row::default(), &[add("mug", 1)]));
    lower(&mut cart, 2, &other, 1);
    cart.write(3, &Row::default(), &[set("mug", 0)]);
    assert_eq!(cart.row.quantity(b"mug"), 120, "a lowering is lost");
}

#[test]
#[should_panic = "the row grows with every merge"]
fn a_cart_that_is_cleared_keeps_nothing_of_the_guests_that_were_merged_into_it() {
    let mut shopper = Cart::default();
    let sizes = [0..50, 50..100].map(|guests| {
        for number in guests {
            let mut guest = Cart::default();
            guest.write(1, &Row::default(), &[add("mug", 1)]);
            shopper.row = shopper.row.merge(&guest.row.graft(&[number]));
            shopper.write(2, &shopper.row.clone(), &[Change::Clear]);
        }
        shopper.row.encode().len()
    });
    assert!(
        sizes[1] < sizes[0] + 50,
        "the row grows with every merge: {sizes:?} bytes"
    );
}

/// The removal's read has a `set` and the second lowering, and lacks the mugs that both lowerings took from.
#[test]
#[should_panic = "a saved lowering is lost"]
fn a_removal_that_sees_a_set_and_only_a_later_lowering_does_not_undo_an_earlier_one() {
    let (mut cart, nothing) = (Cart::default(), Row::default());
    let assigned = cart.write(1, &nothing, &[cart::set("mug", 1)]);
    cart.write(1, &nothing, &[add("mug", 4)]);
    let five = cart.row.clone();
    lower(&mut cart, 1, &five, 1);
    let four = cart.row.clone();
    let partial = assigned.merge(&lower(&mut cart, 2, &four, 1));
    let removal = cart.write(3, &partial, &[cart::remove("mug")]);
    let left = four.merge(&removal).quantity(b"mug");
    assert_eq!(left, 3, "a saved lowering is lost");
}
