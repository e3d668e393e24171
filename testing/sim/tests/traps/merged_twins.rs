//! Both sides of a split merge a guest, or check a cart out, and neither sees all that the other does.

use std::cell::RefCell;

use cartwheel_causal::{Change, Terms, Timestamp};
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Edit, Found, Read, Write};
use cartwheel_sim::{Cluster, Host, cart, seconds};

use crate::merge_races::{Door, Errand, STEPS, login, run};
use crate::merges::{read, save, shown, write};
use crate::nine;

const GUEST: &str = "guest";
const ADA: &str = "ada";

fn mugs(quantity: u32) -> Change {
    let field = b"mug"[..].into();
    Change::Add { field, quantity }
}

fn max() -> Terms {
    Terms {
        takes_larger: true,
        ..Terms::default()
    }
}

fn plain() -> Terms {
    Terms {
        plain: [b"mug"[..].into()].into(),
        ..Terms::default()
    }
}

/// Ada has so many mugs. Gives her read of them, and a host on the large side of a cut and one on the small.
fn split(own: u32) -> (Cluster, Found, [Host; 2]) {
    let (mut cluster, [large, _, small]) = nine(&cart(ADA));
    cluster.run_for(seconds(2));
    if own > 0 {
        save(&mut cluster, large, cart(ADA), None, mugs(own));
    }
    cluster.run_for(seconds(1));
    let seen = read(&mut cluster, large, ADA);
    let far = cluster
        .hosts()
        .filter(|it| cluster.dc(*it) == cluster.dc(small));
    cluster.isolate(&Vec::from_iter(far));
    cluster.run_for(seconds(5));
    (cluster, seen, [large, small])
}

fn send_to_the_guest(cluster: &mut Cluster, host: Host, change: Change) {
    let attempt = Write {
        idempotency_key: Some("click".into()),
        timestamp: Timestamp(cluster.wall_clock(host).as_millis() as u64),
        ..Write::of(cart(GUEST), Edit::Cart(vec![change]))
    };
    write(cluster, host, attempt);
}

fn merge(cluster: &mut Cluster, host: Host, [from, to]: [&str; 2], terms: Terms) {
    let merge = Merge {
        guest: cart(from),
        cart: cart(to),
        strict: false,
        ..login(terms)
    };
    run(cluster, host, &merge).expect("the merge failed");
}

fn check_out(cluster: &mut Cluster, host: Host, order: u8) -> Found {
    let checkout = Checkout::of_all(Read::of(cart(ADA)), [order; 16]);
    let random = cluster.now().as_micros() << 24;
    let cluster = &RefCell::new(cluster);
    let door = Door::new(cluster, host);
    let taken = Errand::new(checkout.run(&door, random)).finish();
    taken.expect("the checkout failed").found
}

fn after_the_heal(cluster: &mut Cluster, host: Host) -> String {
    cluster.heal();
    cluster.settle();
    shown(cluster, host, ADA)
}

#[test]
fn a_resent_write_that_both_sides_merge_counts_once_on_any_terms() {
    for change in [mugs(2), Change::assigning_number(b"mug"[..].into(), 2)] {
        for (terms, left) in [
            ([Terms::default(), Terms::default()], "5 mug"),
            ([max(), max()], "3 mug"),
            ([Terms::default(), plain()], "3 mug"),
        ] {
            let (mut cluster, _, hosts) = split(3);
            for (host, terms) in hosts.into_iter().zip(terms) {
                send_to_the_guest(&mut cluster, host, change.clone());
                merge(&mut cluster, host, [GUEST, ADA], terms);
            }
            assert_eq!(after_the_heal(&mut cluster, hosts[0]), left, "{change:?}");
        }
    }
}

/// A line keeps the time of only some of its adds, and the others get a later one's.
#[test]
fn a_resent_add_that_both_sides_merge_counts_once_on_a_line_that_has_been_busy_for_hours() {
    let (mut cluster, _, hosts @ [large, _]) = split(0);
    save(&mut cluster, large, cart(GUEST), None, mugs(1));
    for host in hosts {
        send_to_the_guest(&mut cluster, host, mugs(2));
    }
    cluster.run_for(seconds(2 * 3600));
    for _ in 0..5 {
        save(&mut cluster, large, cart(GUEST), None, mugs(1));
    }
    for host in hosts {
        merge(&mut cluster, host, [GUEST, ADA], Terms::default());
    }
    assert_eq!(after_the_heal(&mut cluster, large), "8 mug");
}

#[test]
fn a_resent_add_that_one_side_sold_does_not_come_back_through_two_merges() {
    let (mut cluster, _, hosts) = split(0);
    for host in hosts {
        send_to_the_guest(&mut cluster, host, mugs(2));
        merge(&mut cluster, host, [GUEST, "later"], Terms::default());
        merge(&mut cluster, host, ["later", ADA], Terms::default());
    }
    check_out(&mut cluster, hosts[0], 1);
    assert_eq!(after_the_heal(&mut cluster, hosts[0]), "");
}

/// A checkout's id is made of that name.
#[test]
fn a_resent_add_that_both_sides_merge_and_sell_has_one_name() {
    let (mut cluster, _, hosts) = split(0);
    let [one, other] = hosts.map(|host| {
        send_to_the_guest(&mut cluster, host, mugs(2));
        merge(&mut cluster, host, [GUEST, ADA], Terms::default());
        let sold = check_out(&mut cluster, host, 1 + host as u8).decoded;
        sold.oldest_writes()[&b"mug"[..]].2
    });
    assert!(one.is_some() && one == other);
}

#[test]
fn guests_that_the_sides_merge_in_opposite_orders_do_not_take_each_others_mugs() {
    let (mut cluster, seen, hosts @ [large, small]) = split(1);
    cluster.heal();
    for guest in ["a", "b"] {
        save(&mut cluster, large, cart(guest), None, mugs(1));
    }
    cluster.settle();
    let far = cluster
        .hosts()
        .filter(|it| cluster.dc(*it) == cluster.dc(small));
    cluster.isolate(&Vec::from_iter(far));
    for (host, guests) in hosts.into_iter().zip([["a", "b"], ["b", "a"]]) {
        for guest in guests {
            merge(&mut cluster, host, [guest, ADA], max());
        }
    }
    save(&mut cluster, large, cart(ADA), Some(&seen), Change::Clear);
    assert_eq!(after_the_heal(&mut cluster, large), "2 mug");
}

#[test]
fn a_line_that_only_one_attempt_at_a_checkout_took_returns_unless_it_is_removed() {
    for (is_removed, left) in [(false, "2 mug"), (true, "")] {
        let (mut cluster, _, hosts @ [large, small]) = split(1);
        save(&mut cluster, small, cart(ADA), None, mugs(2));
        let seen = read(&mut cluster, small, ADA);
        let sold = hosts.map(|host| check_out(&mut cluster, host, 1).decoded.quantity(b"mug"));
        assert_eq!(
            (sold, &*after_the_heal(&mut cluster, large)),
            ([1, 3], "2 mug")
        );
        if is_removed {
            save(&mut cluster, large, cart(ADA), Some(&seen), Change::Clear);
        }
        cluster.run_for(seconds(330));
        let found = read(&mut cluster, large, ADA);
        assert_eq!(found.decoded.taken_bytes(), 0, "the records have stayed");
        assert_eq!(shown(&mut cluster, large, ADA), left);
    }
}

#[test]
fn a_stopped_move_and_a_plain_move_back_leave_the_line_in_a_cart() {
    let mut has_stopped_halfway = false;
    for steps in 0..2 * STEPS {
        let (mut cluster, [host, ..]) = nine(&cart(ADA));
        cluster.run_for(seconds(2));
        save(&mut cluster, host, cart(GUEST), None, mugs(2));
        let first = login(Terms::default());
        {
            let cluster = &RefCell::new(&mut cluster);
            Errand::new(first.run(&Door::new(cluster, host), 1 << 40)).advance(steps);
        }
        cluster.run_for(seconds(2));
        let carts = [GUEST, ADA].map(|key| shown(&mut cluster, host, key));
        has_stopped_halfway |= carts == ["2 mug"; 2];
        merge(&mut cluster, host, [ADA, GUEST], plain());
        merge(&mut cluster, host, [GUEST, ADA], Terms::default());
        let carts = [GUEST, ADA].map(|key| shown(&mut cluster, host, key));
        assert_eq!(carts.concat(), "2 mug", "after {steps} steps");
    }
    assert!(has_stopped_halfway);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the resent add counts twice"]
    fn a_resent_add_that_both_sides_merge_counts_once_before_thousands_of_others() {
        let (mut cluster, _, hosts) = split(0);
        for host in hosts {
            send_to_the_guest(&mut cluster, host, mugs(2));
        }
        for number in 0..2100 {
            let (field, quantity) = (b"pen"[..].into(), 1);
            let add = Write {
                idempotency_key: Some(number.to_string().into()),
                ..Write::of(
                    cart(GUEST),
                    Edit::Cart(vec![Change::Add { field, quantity }]),
                )
            };
            write(&mut cluster, hosts[0], add);
        }
        for host in hosts {
            merge(&mut cluster, host, [GUEST, ADA], Terms::default());
        }
        let left = after_the_heal(&mut cluster, hosts[0]);
        assert!(left.ends_with(" mug, 2100 pen"), "{left}");
        assert_eq!(left, "2 mug, 2100 pen", "the resent add counts twice");
    }

    #[test]
    #[should_panic = "the units that paid the debt stay"]
    fn max_leaves_the_guests_quantity_if_a_debt_is_removed_beyond_a_cut() {
        let (mut cluster, [large, _, small]) = nine(&cart(ADA));
        cluster.run_for(seconds(2));
        let debt = Change::assigning_number(b"mug"[..].into(), -3);
        save(&mut cluster, large, cart(ADA), None, debt);
        save(&mut cluster, large, cart(GUEST), None, mugs(2));
        cluster.run_for(seconds(1));
        let seen = read(&mut cluster, large, ADA);
        let far = Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| cluster.dc(*it) == cluster.dc(small)),
        );
        cluster.isolate(&far);
        save(&mut cluster, small, cart(ADA), Some(&seen), Change::Clear);
        merge(&mut cluster, large, [GUEST, ADA], max());
        let left = after_the_heal(&mut cluster, large);
        assert_eq!(left, "2 mug", "the units that paid the debt stay");
    }
}
