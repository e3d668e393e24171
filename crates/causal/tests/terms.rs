//! A merge that stops after its graft is repeated, with a read that shows that graft or one that does not.

use cartwheel_causal::{Lane, Row, Span, Terms};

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
