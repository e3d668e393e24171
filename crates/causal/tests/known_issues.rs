//! The open bugs of `docs/known-defects.md` that need only rows. Each test asks for the right answer, and is expected to fail.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Change, Context, Plan, Row};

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

/// Each `set` replaces an account that no lowering has read, which leaves a gap in what is spent. The removal's read has all but
/// the first ten mugs.
#[test]
#[should_panic = "a saved lowering is lost"]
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

/// Each `set` replaces a mug between two that the other side uses up, so its account remembers only two of the ten.
#[test]
#[should_panic = "a lowering is lost"]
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

/// Each actor is one run of one issuer. A context travels in base64, and a request may have 8 MiB.
#[test]
#[should_panic = "the context is too long to send back"]
fn the_context_of_a_large_busy_cart_fits_a_request_after_restarts() {
    let adds = Vec::from_iter((0..20_000).map(|line| add(&format!("sku{line}"), 1)));
    let written_by = |actor| {
        let mut cart = Cart::default();
        for request in adds.chunks(1000).cycle().take(12 * 20) {
            cart.write(actor, &Row::default(), request);
        }
        cart.row
    };
    let row = std::thread::scope(|scope| {
        let runs = Vec::from_iter((1..=8).map(|actor| scope.spawn(move || written_by(actor))));
        let rows = runs.into_iter().map(|run| run.join().unwrap());
        rows.fold(Row::default(), |all, row| all.merge(&row))
    });
    let characters = Context::of(&row).encode().len() * 4 / 3;
    assert!(
        characters <= 8 << 20,
        "the context is too long to send back: {characters} characters"
    );
}

/// One issuer numbers every write to one line.
#[test]
#[should_panic = "the line has over five runs"]
fn a_line_that_is_raised_set_and_lowered_has_at_most_five_runs() {
    let [control, runs] = [false, true].map(|is_lowered| {
        let mut cart = Cart::default();
        for turn in 0..100 {
            if turn % 10 == 5 {
                cart.write(1, &cart.row.clone(), &[set("mug", 7)]);
            }
            cart.write(1, &Row::default(), &[add("mug", 3)]);
            if is_lowered {
                let seen = cart.row.clone();
                lower(&mut cart, 1, &seen, 1);
            }
        }
        cart.row.run_count()
    });
    assert!(control <= 5, "{control}");
    assert!(runs <= 5, "the line has over five runs: {runs}");
}

#[test]
#[should_panic = "the field is dropped"]
fn a_merge_brings_a_line_that_was_lowered_to_zero() {
    let mut guest = Cart::default();
    let two_mugs = guest.write(1, &Row::default(), &[add("mug", 2)]);
    lower(&mut guest, 1, &two_mugs, 2);
    let sum_in = |row: &Row| row.line(b"mug").and_then(|line| line.sum());
    let moved = sum_in(&guest.row.graft(b"guest"));
    assert_eq!(moved, sum_in(&guest.row), "the field is dropped");
}
