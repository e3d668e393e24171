//! The sets of a request with text or details show together.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use cartwheel_causal::{Change, DEADLINE_FIELD, Plan, Row, Value};

use self::cart::{Cart, add, set};

fn with_a_note(mugs: i64) -> Vec<Change> {
    vec![set("mug", mugs), set("note", format!("for {mugs}"))]
}

/// None of the requests has seen another.
fn after(requests: &[Vec<Change>]) -> Cart {
    let mut cart = Cart::default();
    for (actor, changes) in (1..).zip(requests) {
        cart.write(actor, &Row::default(), changes);
    }
    assert_eq!(Row::decode(&cart.row.encode()).as_ref(), Ok(&cart.row));
    cart
}

#[test]
fn sets_that_came_with_text_yield_to_the_latest_and_the_largest_of_the_rest_shows() {
    let deadline = Change::Set {
        field: DEADLINE_FIELD.into(),
        value: "soon".into(),
    };
    let expiring = |mugs| vec![set("mug", mugs), deadline.clone()];
    let with_pens = |mugs| vec![set("mug", mugs), set("pen", 1)];
    for (requests, mugs) in [
        (vec![with_a_note(10), with_a_note(1)], 1),
        (vec![with_a_note(1), with_a_note(10)], 10),
        (vec![with_a_note(10), with_a_note(0)], 0),
        (vec![with_a_note(10), vec![set("mug", 1)]], 10),
        (
            vec![vec![set("mug", 5)], with_a_note(10), with_a_note(1)],
            5,
        ),
        (
            vec![with_a_note(10), with_a_note(1), vec![add("mug", 2)]],
            3,
        ),
        (vec![with_pens(10), with_pens(1)], 10),
        (vec![expiring(10), expiring(1)], 10),
    ] {
        let mut cart = after(&requests);
        assert_eq!(cart.mugs(), Some(Value::Number(mugs)), "{requests:?}");
        assert!(
            cart.row
                .line(b"mug")
                .unwrap()
                .values()
                .any(|it| *it == *b"10")
        );
        let brought = cart.row.graft(b"guest").quantity(b"mug");
        assert_eq!(brought, mugs.unsigned_abs(), "{requests:?}");
        let lowering = cart.row.lowering(&Plan::default(), b"mug", 1).unwrap();
        cart.write(1, &cart.row.clone(), &[lowering.change]);
        assert_eq!(cart.mugs(), Some(Value::Number(mugs - 1)), "{requests:?}");
    }
}

#[test]
fn of_two_requests_in_one_millisecond_one_shows_whole() {
    for (one, other) in (0..20).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let request = |mugs: i64| [set("mug", mugs), set("note", format!("#{}", 100 - mugs))];
        let write = |actor, mugs| Cart::default().write(actor, &Row::default(), &request(mugs));
        let row = write(1, one).merge(&write(2, other));
        let note = format!("#{}", 100 - row.quantity(b"mug"));
        assert_eq!(
            row.line(b"note").unwrap().value(),
            Value::Bytes(note.as_bytes())
        );
    }
}

#[test]
fn a_shoppers_quantity_does_not_yield_to_a_guests_later_zero() {
    let mut both = Cart::default();
    let [shopper, guest] = [5, 0].map(|mugs| both.write(1, &Row::default(), &with_a_note(mugs)));
    assert_eq!(shopper.merge(&guest.graft(b"guest")).quantity(b"mug"), 5);
}
