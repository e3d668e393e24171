//! A merge that stops after its graft is repeated, with a read that shows that graft or one that does not.

use cartwheel_causal::{Assignment, Lane, Row, Span, Terms, Timestamp, Value, details_of};

fn cart(lane: u64, units: u64) -> Row {
    let span = Span {
        lane: Lane(lane << 20),
        start: 0,
        end: units,
    };
    match units {
        0 => Row::default(),
        _ => Row::live(b"n", span),
    }
}

#[test]
fn a_graft_that_is_fitted_again_changes_nothing() {
    let larger = Terms {
        takes_larger: true,
        ..Terms::default()
    };
    let plain = Terms {
        plain: [b"n"[..].into()].into(),
        ..Terms::default()
    };
    for (terms, own, expected) in [
        (&larger, 0, 3),
        (&larger, 1, 3),
        (&larger, 3, 3),
        (&larger, 5, 5),
        (&plain, 0, 3),
        (&plain, 1, 1),
    ] {
        let (guest, before) = (cart(1, 3), cart(2, own));
        let fitted = |shopper: &Row| terms.fit(&guest.graft(b"guest"), &guest, shopper);
        let after = before.merge(&fitted(&before));
        assert_eq!(after.quantity(b"n"), expected);
        assert_eq!(after.merge(&fitted(&after)), after);
    }
}

fn assigned(lane: u64, value: &str) -> Row {
    let (timestamp, value) = (Timestamp(lane), value.as_bytes());
    let dot = cart(lane, 1).spans().next().unwrap();
    Row::assigning(b"n", Assignment { timestamp, value }, dot)
}

#[test]
fn the_larger_quantity_shows_whatever_the_signs() {
    let terms = Terms {
        takes_larger: true,
        ..Terms::default()
    };
    for (guests, own) in (-3..4).flat_map(|a| (-3..4).map(move |b: i64| (a, b))) {
        let guest = assigned(1, &i64::to_string(&guests));
        let merged = |it: &Row| it.merge(&terms.fit(&guest.graft(b"guest"), &guest, it));
        let after = merged(&assigned(2, &own.to_string()));
        let shown = after.line(b"n").unwrap().value();
        assert_eq!(shown, Value::Number(own.max(guests)), "{guests} into {own}");
        assert_eq!(merged(&after), after);
    }
}

#[test]
fn a_copied_number_yields_to_the_shoppers_value_and_to_a_later_copy() {
    let terms = Terms {
        plain: [b"n"[..].into()].into(),
        ..Terms::default()
    };
    let copy = |guest: Row| terms.fit(&guest.graft(b"guest"), &guest, &Row::default());
    for (rival, expected) in [
        (assigned(1, "10001"), Value::Number(10001)),
        (assigned(1, "SW1"), Value::Bytes(b"SW1")),
        (copy(assigned(3, "10001")), Value::Number(10001)),
    ] {
        let both = Row::decode(&copy(assigned(2, "94110")).merge(&rival).encode()).unwrap();
        assert_eq!(both.line(b"n").unwrap().value(), expected);
    }
}

#[test]
fn max_brings_details_only_with_a_unit() {
    let terms = Terms {
        takes_larger: true,
        ..Terms::default()
    };
    let (details, timestamp, value) = (details_of(b"n"), Timestamp(1), &b"{}"[..]);
    let dot = cart(3, 1).spans().next().unwrap();
    let price = Row::assigning(&details, Assignment { timestamp, value }, dot);
    let guest = cart(1, 2).merge(&price);
    for (own, has_details) in [(0, true), (1, true), (2, false), (3, false)] {
        let sent = terms.fit(&guest.graft(b"guest"), &guest, &cart(2, own));
        assert_eq!(sent.has_line(&details), has_details, "beside {own}");
    }
}
