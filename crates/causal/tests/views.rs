//! Lowerings beside writes that are much older, or that have read only a part of the line.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Change, Plan, Row};

use self::cart::{Cart, add, remove, set};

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
fn lowerings_that_overdrew_a_line_long_ago_stop_at_zero() {
    let (mut cart, ten_mugs) = ten_mugs_and_many_rises(9);
    lower(&mut cart, 2, &ten_mugs, 9);
    let left = cart.row.quantity(b"mug");
    assert_eq!(left, 120, "an overdraft comes off later adds");
}

#[test]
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

#[test]
fn a_merge_brings_a_line_that_was_lowered_to_zero() {
    let mut guest = Cart::default();
    let two_mugs = guest.write(1, &Row::default(), &[add("mug", 2)]);
    lower(&mut guest, 1, &two_mugs, 2);
    let sum_in = |row: &Row| row.line(b"mug").and_then(|line| line.sum());
    let moved = sum_in(&guest.row.graft(b"guest"));
    assert_eq!(moved, sum_in(&guest.row), "the field is dropped");
}

/// The removal's read has all but the first ten mugs.
#[test]
fn a_removal_from_a_partial_copy_undoes_no_lowering_from_before_several_concurrent_sets() {
    let (mut cart, nothing) = (Cart::default(), Row::default());
    let ten_mugs = cart.write(1, &nothing, &[add("mug", 10)]);
    let mut partial = lower(&mut cart, 2, &ten_mugs, 1);
    let seen = cart.row.clone();
    partial = partial.merge(&lower(&mut cart, 2, &seen, 1));
    let eight_mugs = cart.row.clone();
    for _ in 0..4 {
        let mut side = cart.write(3, &nothing, &[add("mug", 2)]);
        side = side.merge(&lower(&mut cart, 2, &side, 1));
        partial = partial.merge(&lower(&mut cart, 2, &ten_mugs.merge(&partial), 1));
        partial = partial.merge(&cart.write(3, &side, &[set("mug", 1)]));
    }
    let removal = cart.write(3, &partial, &[remove("mug")]);
    let left = eight_mugs.merge(&removal).quantity(b"mug");
    assert_eq!(left, 8, "a saved lowering is lost");
}

/// Each `set` replaces a mug between two that the other side uses up.
#[test]
fn a_side_that_drains_units_between_many_sets_undoes_no_lowering_of_the_other() {
    let (mut cart, nothing) = (Cart::default(), Row::default());
    for _ in 0..10 {
        cart.write(1, &nothing, &[add("mug", 1)]);
        let between = cart.write(1, &nothing, &[add("mug", 1)]);
        cart.write(3, &between, &[set("mug", 0)]);
    }
    let mut other = cart.row.clone();
    for _ in 0..30 {
        cart.write(1, &nothing, &[add("mug", 5)]);
        let seen = cart.row.clone();
        lower(&mut cart, 1, &seen, 1);
    }
    let before = cart.row.quantity(b"mug");
    let no_sets = other.without(&Row::killing(other.assignments(b"mug").map(|it| it.0)));
    other = no_sets.merge(&lower(&mut cart, 2, &no_sets, 10));
    other = other.merge(&cart.write(2, &nothing, &[add("mug", 1)]));
    lower(&mut cart, 2, &other, 1);
    cart.write(3, &nothing, &[set("mug", 0)]);
    assert_eq!(cart.row.quantity(b"mug"), before - 10, "a lowering is lost");
}

/// Two hundred times, five more mugs and one off. Returns the row after each time too.
fn two_hundred_rises() -> (Cart, Vec<Row>) {
    let (mut cart, mut reads) = (Cart::default(), Vec::new());
    for rise in 0..200 {
        cart.write(1 + rise % 3, &Row::default(), &[add("mug", 5)]);
        let seen = cart.row.clone();
        lower(&mut cart, 1 + rise % 3, &seen, 1);
        reads.push(seen);
    }
    (cart, reads)
}

/// The checkout has read just what a lowering did, which then takes nothing. If that one is older than 32 others, and not among
/// the first twenty, it may count in full, as on a plain counter.
#[test]
fn a_lowering_is_exact_until_it_is_older_than_32_others_and_is_never_undone() {
    let (cart, reads) = two_hundred_rises();
    for (later, read) in (0..).zip(reads.iter().rev()) {
        let mut cart = cart.clone();
        cart.write(4, read, &[Change::Clear]);
        let may_count = u64::from((32..180).contains(&later));
        let left = cart.row.quantity(b"mug");
        assert!(
            (4 * later - may_count..=4 * later).contains(&left),
            "{left} after {later}"
        );
    }
}

/// The first checkout leaves wide views behind, so that the later lowerings have the narrowest.
#[test]
fn the_latest_lowerings_are_exact_although_older_ones_saw_more() {
    let (mut cart, reads) = two_hundred_rises();
    cart.write(
        4,
        &reads[199].without(&reads[199].bookkeeping()),
        &[Change::Clear],
    );
    let reads = Vec::from_iter((0..32).map(|_| {
        cart.write(1, &Row::default(), &[add("mug", 5)]);
        let seen = cart.row.clone();
        lower(&mut cart, 1, &seen, 1);
        seen
    }));
    for (later, read) in (0..).zip(reads.iter().rev()) {
        let mut cart = cart.clone();
        cart.write(4, read, &[Change::Clear]);
        assert_eq!(cart.row.quantity(b"mug"), 4 * later);
    }
}

/// The second lowering repeats the tickets of both attempts at the first, on a copy that has only one of them.
#[test]
fn a_lowering_that_widens_the_view_of_twins_does_not_make_both_count() {
    let mut cart = Cart::default();
    let five = cart.write(1, &Row::default(), &[add("mug", 5)]);
    let attempts = [2, 3].map(|actor| lower(&mut cart, actor, &five, 1));
    let spans = attempts
        .each_ref()
        .map(|it| Vec::from_iter(it.live_spans()));
    let four = cart.row.merge(&Row::aliasing(&[&spans[0], &spans[1]]));
    let second = lower(&mut cart, 1, &four, 1);
    for attempt in &attempts {
        assert_eq!(five.merge(attempt).merge(&second).quantity(b"mug"), 3);
    }
}

#[test]
fn what_a_copy_lacks_includes_the_wider_views_of_its_tickets() {
    let (cart, reads) = two_hundred_rises();
    for read in &reads {
        assert_eq!(read.merge(&cart.row.beyond(read)), cart.row);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "a lowering takes a later add"]
    fn a_lowering_that_is_older_than_32_others_takes_only_units_that_it_saw() {
        let (mut cart, reads) = two_hundred_rises();
        cart.write(4, &reads[99], &[Change::Clear]);
        let left = cart.row.quantity(b"mug");
        assert_eq!(left, 400, "a lowering takes a later add");
    }
}
