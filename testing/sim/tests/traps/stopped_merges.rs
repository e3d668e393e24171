//! The sweep finishes a merge that has stopped halfway, and that no retry has found.

use std::cell::RefCell;

use cartwheel_causal::{Change, STRING_FIELD, Terms};
use cartwheel_protocol::Read;
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_sim::{Cluster, Host, cart, seconds};

use crate::merge_races::{Door, Errand, STEPS, login, run};
use crate::merges::{save, shown};
use crate::{neighbours, nine};

const GUEST: &str = "guest";
const ADA: &str = "ada";

fn add(cluster: &mut Cluster, host: Host, key: &str, item: &str, quantity: u32) {
    let field = item.as_bytes().into();
    let change = Change::Add { field, quantity };
    save(cluster, host, cart(key), None, change);
}

fn cluster() -> (Cluster, [Host; 3]) {
    let (mut cluster, owners) = nine(&cart(GUEST));
    cluster.run_for(seconds(2));
    (cluster, owners)
}

/// Lets a login make so many requests, and no more.
fn stop(cluster: &mut Cluster, host: Host, terms: Terms, steps: usize) {
    let (cluster, mut merge) = (&RefCell::new(cluster), login(terms));
    merge.strict = false;
    Errand::new(merge.run(&Door::new(cluster, host), 7 << 40)).advance(steps);
}

/// Gives the two carts once the sweep has nothing more to do.
fn in_the_end(cluster: &mut Cluster) -> [String; 2] {
    cluster.heal();
    cluster.run_for(seconds(90));
    let swept = cluster.counters().get("carts_swept");
    cluster.run_for(seconds(90));
    assert_eq!(cluster.counters().get("carts_swept"), swept);
    [GUEST, ADA].map(|key| shown(cluster, 0, key))
}

#[test]
fn a_merge_that_is_never_retried_ends_whole_or_not_at_all() {
    for (steps, takes_larger) in (0..STEPS).flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, [a, ..]) = cluster();
        add(&mut cluster, a, GUEST, "mug", 4);
        add(&mut cluster, a, ADA, "mug", 1);
        let terms = Terms {
            takes_larger,
            ..Terms::default()
        };
        stop(&mut cluster, a, terms, steps);
        add(&mut cluster, a, GUEST, "pen", 1);
        let due = match (steps, takes_larger) {
            (..4, _) => ["4 mug, 1 pen", "1 mug"],
            (_, false) => ["1 pen", "5 mug"],
            (_, true) => ["1 pen", "4 mug"],
        };
        assert_eq!(in_the_end(&mut cluster), due, "{steps}");
    }
}

/// Only the small side has the mugs, so the retry has nothing to move.
#[test]
fn a_merge_that_stopped_beyond_a_cut_is_finished_although_its_retry_missed_it() {
    let (mut cluster, [a, _, c]) = cluster();
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    add(&mut cluster, c, GUEST, "mug", 4);
    stop(&mut cluster, c, Terms::default(), STEPS - 1);
    assert_eq!(
        [GUEST, ADA].map(|key| shown(&mut cluster, c, key)),
        ["4 mug"; 2]
    );
    run(&mut cluster, a, &login(Terms::default())).unwrap();
    assert_eq!(in_the_end(&mut cluster), ["", "4 mug"]);
}

#[test]
fn a_half_moved_line_that_the_shopper_has_bought_leaves_the_guest() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 4);
    stop(&mut cluster, a, Terms::default(), STEPS - 1);
    {
        let order = Checkout::of_all(Read::of(cart(ADA)), [7; 16]);
        let cluster = &RefCell::new(&mut cluster);
        let door = Door::new(cluster, a);
        let taken = Errand::new(order.run(&door, 8 << 40)).finish().unwrap();
        assert_eq!(taken.found.decoded.quantity(b"mug"), 4);
    }
    assert_eq!(in_the_end(&mut cluster), ["", ""]);
}

#[test]
fn a_merge_that_the_other_key_can_no_longer_take_is_given_up() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 4);
    stop(&mut cluster, a, Terms::default(), 4);
    let (field, value) = (STRING_FIELD.into(), "text".into());
    save(
        &mut cluster,
        a,
        cart(ADA),
        None,
        Change::Set { field, value },
    );
    assert_eq!(in_the_end(&mut cluster), ["4 mug", ""]);
    let mut other = login(Terms::default());
    other.cart = cart("bob");
    run(&mut cluster, a, &other).unwrap();
    assert_eq!(shown(&mut cluster, a, "bob"), "4 mug");
}

#[test]
fn moving_half_moved_lines_back_does_not_double_them() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 4);
    stop(&mut cluster, a, Terms::default(), STEPS - 1);
    let mut back = login(Terms::default());
    (back.cart, back.guest) = (cart(GUEST), cart(ADA));
    run(&mut cluster, a, &back).unwrap();
    assert_eq!(
        [GUEST, ADA].map(|key| shown(&mut cluster, a, key)),
        ["4 mug", ""]
    );
    assert_eq!(in_the_end(&mut cluster), ["4 mug", ""]);
}

fn plain_mugs() -> Terms {
    Terms {
        plain: [b"mug"[..].into()].into(),
        ..Terms::default()
    }
}

#[test]
fn a_half_moved_plain_number_that_comes_back_through_a_third_cart_counts_once() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 4);
    stop(&mut cluster, a, plain_mugs(), STEPS - 1);
    for (from, to) in [(ADA, "later"), ("later", GUEST)] {
        let mut onward = login(Terms::default());
        (onward.guest, onward.cart) = (cart(from), cart(to));
        run(&mut cluster, a, &onward).unwrap();
    }
    assert_eq!(shown(&mut cluster, a, GUEST), "8 mug");
    run(&mut cluster, a, &login(plain_mugs())).unwrap();
    assert_eq!(in_the_end(&mut cluster), ["", "4 mug"]);
}

#[test]
fn the_sweep_copies_a_plain_number_without_the_add_that_it_leaves_behind() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 4);
    stop(&mut cluster, a, plain_mugs(), STEPS - 2);
    assert_eq!(shown(&mut cluster, a, ADA), "");
    add(&mut cluster, a, GUEST, "mug", 1);
    assert_eq!(in_the_end(&mut cluster), ["1 mug", "4 mug"]);
}

#[test]
fn a_retry_leaves_the_guest_an_add_that_would_yield_to_its_own_first_copy() {
    let (mut cluster, [a, ..]) = cluster();
    add(&mut cluster, a, GUEST, "mug", 2);
    stop(&mut cluster, a, plain_mugs(), STEPS - 1);
    add(&mut cluster, a, GUEST, "mug", 8);
    run(&mut cluster, a, &login(plain_mugs())).unwrap();
    assert_eq!(in_the_end(&mut cluster), ["8 mug", "2 mug"]);
}

#[test]
fn the_sweep_leaves_its_details_with_a_line_that_was_set_after_its_merge_stopped() {
    let (mut cluster, [a, ..]) = cluster();
    let (field, value) = (cartwheel_causal::details_of(b"mug"), "899 cents".into());
    add(&mut cluster, a, GUEST, "mug", 4);
    let price = Change::Set {
        field: field.clone(),
        value,
    };
    save(&mut cluster, a, cart(GUEST), None, price);
    stop(&mut cluster, a, Terms::default(), 4);
    let (seen, set) = (
        crate::merges::read(&mut cluster, a, GUEST),
        Change::assigning_number(b"mug"[..].into(), 2),
    );
    save(&mut cluster, a, cart(GUEST), Some(&seen), set);
    assert_eq!(in_the_end(&mut cluster), ["2 mug", ""]);
    let priced = [GUEST, ADA].map(|it| {
        crate::merges::read(&mut cluster, a, it)
            .decoded
            .has_line(&field)
    });
    assert_eq!(priced, [true, false]);
}
