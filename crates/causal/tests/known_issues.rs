//! The open bugs of `docs/known-defects.md` that need only rows. Each test asks for the right answer, and is expected to fail.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Change, Plan, Row};

use self::cart::{Cart, add};

/// The checkout saw ten mugs, of which nine were taken off. Nobody who took one of those had seen the later forty.
#[test]
#[should_panic = "a lowering takes units that it did not see"]
fn a_checkout_from_before_many_lowerings_leaves_all_that_was_added_since() {
    let mut cart = Cart::default();
    let lower = |cart: &mut Cart, by| {
        let lowering = cart.row.lowering(&Plan::default(), b"mug", by);
        cart.write(1, &cart.row.clone(), &[lowering.unwrap().change]);
    };
    let ten_mugs = cart.write(1, &Row::default(), &[add("mug", 10)]);
    lower(&mut cart, 9);
    for _ in 0..8 {
        cart.write(1, &Row::default(), &[add("mug", 5)]);
        lower(&mut cart, 1);
    }
    cart.write(2, &ten_mugs, &[Change::Clear]);
    let left = cart.row.quantity(b"mug");
    assert_eq!(left, 32, "a lowering takes units that it did not see");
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
