//! Rows of disk format 4 show what they showed, and can be written to.

mod cart;

use base64::prelude::*;
use cartwheel_causal::{Dot, Plan, Row, Span, Value};

use self::cart::{Cart, add, remove, set};

fn old_carts() -> impl Iterator<Item = (&'static str, i64, Cart)> {
    let lines = include_str!("format_4_rows.txt").lines();
    lines.filter(|line| !line.starts_with('#')).map(|line| {
        let words = Vec::from_iter(line.split(' '));
        let (mut cart, bytes) = (Cart::default(), BASE64_STANDARD.decode(words[2]).unwrap());
        cart.row = Row::decode(&bytes).unwrap();
        assert_eq!(cart.row.encode(), bytes, "{line}");
        (line, words[1].parse().unwrap(), cart)
    })
}

fn lower(cart: &mut Cart, actor: u64, seen: &Row) {
    let lowering = seen.lowering(&Plan::default(), b"mug", 1).unwrap();
    cart.write(actor, seen, &[lowering.change]);
}

#[test]
fn an_old_row_shows_what_it_showed_and_brings_that_to_a_merge() {
    for (line, mugs, cart) in old_carts() {
        assert_eq!(cart.mugs(), Some(Value::Number(mugs)), "{line}");
        let brought = cart.row.graft(b"guest").quantity(b"mug");
        assert_eq!(brought, cart.row.quantity(b"mug"), "{line}");
    }
}

#[test]
fn each_add_and_lowering_of_an_old_row_counts_for_just_its_amount() {
    for (line, mugs, mut cart) in old_carts() {
        for rises in 0..60 {
            let seen = cart.row.clone();
            lower(&mut cart, 5, &seen);
            assert_eq!(cart.mugs(), Some(Value::Number(mugs + rises - 1)), "{line}");
            cart.write(5, &Row::default(), &[add("mug", 2)]);
        }
    }
}

fn carts_of_a_node() -> impl Iterator<Item = (&'static str, i64, Cart)> {
    old_carts().filter(|(line, ..)| !line.starts_with("history"))
}

#[test]
fn concurrent_lowerings_of_an_old_row_both_count() {
    for (line, mugs, mut cart) in old_carts().filter(|it| it.1 > 1) {
        let seen = cart.row.clone();
        lower(&mut cart, 5, &seen);
        lower(&mut cart, 6, &seen);
        assert_eq!(cart.mugs(), Some(Value::Number(mugs - 2)), "{line}");
    }
}

#[test]
fn a_set_or_a_removal_leaves_nothing_of_the_lowerings_of_an_old_row() {
    for (line, _, old) in carts_of_a_node() {
        let mut lowered = old.clone();
        lower(&mut lowered, 5, &old.row);
        for cart in [old, lowered] {
            for (change, mugs) in [(remove("mug"), 0), (set("mug", 7), 7)] {
                let row = cart.row.merge(&cart.clone().write(5, &cart.row, &[change]));
                assert_eq!(
                    (row.quantity(b"mug"), row.bookkeeping()),
                    (mugs, Row::default()),
                    "{line}"
                );
            }
        }
    }
}

#[test]
fn the_first_lowering_of_an_old_row_brings_nothing_back_after_a_checkout() {
    for (line, _, mut cart) in old_carts() {
        let seen = cart.row.clone();
        cart.write(5, &seen, &[remove("mug")]);
        lower(&mut cart, 6, &seen);
        assert_eq!(cart.row.quantity(b"mug"), 0, "{line}");
    }
}

/// The row after each of some removals that saw the beginning of one lane, and no lowering.
fn after_old_removals(row: &Row) -> Vec<Row> {
    let units = Vec::from_iter(row.without(&row.bookkeeping()).live_spans());
    let removal = |(span, quarters): (&Span, u64)| {
        let (lane, counter) = (
            span.lane,
            span.start + (span.units() * quarters).div_ceil(4),
        );
        let seen = |it: &Span| it.within(Dot { lane, counter: 0 }, Some(Dot { lane, counter }));
        row.merge(&Row::killing(units.iter().filter_map(seen)))
    };
    Vec::from_iter(
        units
            .iter()
            .flat_map(|span| [1, 2, 3, 4].map(|it| (span, it)))
            .map(removal),
    )
}

#[test]
fn a_lowering_of_an_old_row_that_misses_a_removal_takes_no_more_than_its_amount() {
    for (line, _, behind) in old_carts().filter(|it| it.1 > 0) {
        for whole in after_old_removals(&behind.row) {
            let (mut cart, before) = (Cart::default(), whole.quantity(b"mug"));
            cart.row = whole;
            lower(&mut cart, 5, &behind.row);
            let after = cart.row.quantity(b"mug");
            assert!(
                (after..=after + 1).contains(&before),
                "{before} became {after}: {line}"
            );
        }
    }
}

#[test]
fn an_old_row_is_lowered_to_nothing_one_by_one() {
    for (line, _, old) in old_carts() {
        for row in after_old_removals(&old.row)
            .into_iter()
            .step_by(5)
            .chain([old.row])
        {
            let mut cart = Cart::default();
            cart.row = row;
            for left in (0..cart.row.quantity(b"mug")).rev() {
                let seen = cart.row.clone();
                lower(&mut cart, 5, &seen);
                assert_eq!(cart.row.quantity(b"mug"), left, "{line}");
            }
        }
    }
}

/// Two copies of a line that has had over ten rises. The second lacks an old removal, for which the first excuses tickets.
/// The first shows 27 mugs, where a model that forgets nothing has 24.
#[test]
fn the_first_lowering_of_an_old_row_on_a_copy_that_is_behind_takes_no_add() {
    let [whole, behind] = [
            "CBBtdWcDAQMCTAAABoDgqfqXt96bHgEB/v/qgrTkkPIwAQECARYYVAAAAAkRDBoxEDwAAAAJFj8wCRY6CRY4CRY6CRY6CRQ6CRY4CRQ6CkYoEgpEKBICAoDgqfqXt96bHgsQDAIBDggTBgEGAv7/6oK05JDyMCAEJgoBAxIBAQwB",
            "CBBtdWcDAQMCPwAAA4DgqfqXt96bHgH//+qCtOSQ8jADACoeEBAAAAAJEBggNgkUKAkUKAkUKAkWKgkWKAkWKgkWKgkUKgkWKAISgOCp+pe33pseFQwBEgEGCBoS///qgrTkkPIwCAQ+",
        ]
        .map(|it| Row::decode(&BASE64_STANDARD.decode(it).unwrap()).unwrap());
    let mut cart = Cart::default();
    cart.row = whole;
    assert_eq!(cart.row.quantity(b"mug"), 27);
    lower(&mut cart, 5, &behind);
    let mugs = cart.row.quantity(b"mug");
    assert!(mugs >= 26, "an old lowering takes a later add: {mugs}");
}
