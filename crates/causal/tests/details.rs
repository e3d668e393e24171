//! Details that a removal spares last only as long as the units for which it spared them.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Allocation, Change, Context, Plan, Row, details_of};

use self::cart::{Cart, add, set};

/// A mug with its price, and two more that were added blindly, each with its delta.
fn three_mugs() -> (Cart, [Row; 3]) {
    let (mut cart, nothing) = (Cart::default(), Row::default());
    let (field, value) = (details_of(b"mug"), r#"{"cents":899}"#.into());
    let priced = cart.write(1, &nothing, &[add("mug", 1), Change::Set { field, value }]);
    let [second, third] = [2, 3].map(|actor| cart.write(actor, &nothing, &[add("mug", 1)]));
    (cart, [priced, second, third])
}

/// The delta of a checkout whose client has read `seen`, and whose node finds `found`.
fn checkout(seen: &Row, found: &Row) -> Row {
    let (mut plan, context) = (Plan::of([Change::Clear]), Context::of(seen));
    plan.spare_details(&context, found);
    let delta = plan.delta(Some(&context), &Allocation::default());
    assert_eq!(Row::decode(&delta.encode()).as_ref(), Ok(&delta));
    delta
}

fn store(row: &Row, delta: &Row) -> Row {
    let (row, had_collision) = row.merge_keeping_both(delta);
    assert!(!had_collision);
    row.ending_reprieves().unwrap_or(row)
}

fn assert_only_dead(row: &Row, dots: &Row) {
    assert_eq!(*row, dots.seen().merge(&row.shadows()));
}

fn shows(row: &Row) -> (u64, bool) {
    (row.quantity(b"mug"), row.has_line(&details_of(b"mug")))
}

#[test]
fn checkouts_that_each_spare_the_details_for_the_others_units_leave_nothing() {
    let (cart, [priced, second, third]) = three_mugs();
    let [one, other] = [second, third].map(|it| checkout(&priced.merge(&it), &cart.row));
    for (first, last) in [(&one, &other), (&other, &one)] {
        let row = store(&cart.row, first);
        assert_eq!(shows(&row), (1, true));
        assert_eq!(store(&cart.row, &row.beyond(&cart.row)), row);
        assert_eq!(store(&row, &cart.row), row);
        assert_only_dead(&store(&row, last), &cart.row);
    }
}

#[test]
fn details_are_spared_again_for_a_unit_that_came_after_the_first_checkout() {
    let (cart, [priced, second, third]) = three_mugs();
    let two_mugs = priced.merge(&second);
    let first = checkout(&priced, &two_mugs);
    let row = store(&cart.row, &first);
    let row = store(&row, &checkout(&two_mugs, &row));
    assert_eq!(shows(&store(&row, &first)), (1, true));
    assert_only_dead(&store(&row, &checkout(&third, &row)), &cart.row);
}

#[test]
fn spared_details_outlast_a_set_and_move_to_another_cart_as_any_do() {
    let (mut cart, [priced, ..]) = three_mugs();
    let details = details_of(b"mug");
    let brought = |row: &Row| row.graft(b"guest").only_fields([&details[..]].into_iter());
    let row = store(&cart.row, &checkout(&priced, &cart.row));
    assert_eq!(brought(&row), brought(&cart.row));
    let row = store(&row, &cart.write(2, &row, &[set("mug", 5)]));
    assert_eq!(shows(&row), (5, true));
}

/// Each of the other lines is a run of its own, between two that are removed.
#[test]
fn spared_details_outlast_the_tidying_of_a_long_cart() {
    let (mut cart, [priced, ..]) = three_mugs();
    cart.row = store(&cart.row, &checkout(&priced, &cart.row));
    let mut edits = vec![set("mug", 5)];
    for line in 0..2 * Row::FEW_RUNS {
        let item = format!("item{line}");
        cart.write(100 + line as u64, &Row::default(), &[add(&item, 1)]);
        edits.push(set(&item, 2));
    }
    cart.write(4, &cart.row.clone(), &edits);
    let spent = cart.row.long_superseded();
    assert!(!spent.is_empty());
    assert_eq!(shows(&store(&cart.row, &spent)), (5, true));
}

#[test]
fn a_copy_of_details_ends_with_the_units_that_it_was_made_for() {
    let (cart, [priced, second, third]) = three_mugs();
    let leaving = priced.merge(&second).seen();
    let row = store(
        &cart.row,
        &leaving.merge(&cart.row.details_for_what_stays(&leaving)),
    );
    assert_eq!(shows(&row), (1, true));
    assert_eq!(shows(&store(&row, &checkout(&third, &row))), (0, false));
}
