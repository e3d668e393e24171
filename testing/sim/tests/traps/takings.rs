//! What checkouts have taken has room of its own in a cart, but not without end.

use cartwheel_causal::{Change, TAKINGS_FIELD};
use cartwheel_protocol::{Edit, Reply, Request, Write};
use cartwheel_sim::{Cluster, Shape, cart};

const LIMIT: usize = 64 << 10;

fn add_after_taking(full_carts: u8) {
    let shape = Shape {
        max_cart_bytes: LIMIT,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let mut saves = |change| {
        let write = Write::of(cart("till"), Edit::Cart(vec![change]));
        let reply = cluster.ask_unrecorded(0, Request::Write(write.into()));
        matches!(reply, Some(Reply::Saved(_)))
    };
    for order in 0..full_carts {
        let (field, value) = (TAKINGS_FIELD.into(), vec![order; LIMIT].into());
        assert!(saves(Change::Set { field, value }));
    }
    let (field, quantity) = (b"mug"[..].into(), 1);
    assert!(
        saves(Change::Add { field, quantity }),
        "an empty cart is full"
    );
}

#[test]
fn a_cart_has_room_after_four_full_ones_were_taken_from_it() {
    add_after_taking(4);
}

mod known_issues {
    #[test]
    #[should_panic = "an empty cart is full"]
    fn a_cart_has_room_again_after_any_number_of_takes() {
        super::add_after_taking(5);
    }
}
