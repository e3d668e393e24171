//! Which units came before the removal of their line's details, and so keep those.

use cartwheel_causal::{Change, details_of};
use cartwheel_protocol::{Edit, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::looks::{add, edit, has_price_in_the_end, priced_mug, removals};
use crate::merges::{read, save};
use crate::neighbours;

fn begin_removal(cluster: &mut Cluster, host: Host, removal: Vec<Change>) {
    let write = Write {
        context: Some(read(cluster, host, "k").context()),
        has_old_context: true,
        ..Write::of(cart("k"), Edit::Cart(removal))
    };
    cluster.begin_unrecorded(host, Request::Write(write));
}

#[test]
fn a_unit_that_reaches_a_removals_home_first_keeps_its_price() {
    add_while_a_removal_is_held(millis(20));
}

#[test]
fn a_unit_keeps_its_price_however_long_a_removal_takes_to_reach_its_home() {
    add_while_a_removal_is_held(millis(200));
}

fn add_while_a_removal_is_held(after: std::time::Duration) {
    for removal in removals() {
        let (mut cluster, owners @ [a, ..]) = priced_mug();
        let [entry, _] = neighbours(&cluster, a);
        begin_removal(&mut cluster, entry, removal);
        cluster.hold(move |item| item.from == entry && item.saves_at_home());
        cluster.run_until(seconds(1), |it| !it.held().is_empty());
        cluster.run_for(after);
        let add = Write::of(cart("k"), Edit::Cart(vec![add(b"mug")]));
        cluster.begin_unrecorded(a, Request::Write(add));
        cluster.run_for(millis(20));
        cluster.release();
        cluster.run_for(seconds(60));
        assert!(
            has_price_in_the_end(&mut cluster, owners),
            "the price is lost"
        );
    }
}

#[test]
fn a_removal_that_another_home_has_saved_leaves_a_later_unit_no_price_at_its_first() {
    for removal in removals() {
        let (mut cluster, owners @ [a, ..]) = priced_mug();
        let [entry, _] = neighbours(&cluster, a);
        begin_removal(&mut cluster, entry, removal);
        cluster.hold(move |item| item.to == a && item.saves_at_home());
        cluster.run_until(seconds(1), |it| !it.held().is_empty());
        cluster.hold(move |item| item.to == a || item.from == a);
        let is_answered = (0..200).any(|_| {
            cluster.run_for(millis(10));
            cluster.take_unrecorded().is_some()
        });
        assert!(is_answered);
        let add = Write::of(cart("k"), Edit::Cart(vec![add(b"mug")]));
        cluster.begin_unrecorded(a, Request::Write(add));
        cluster.run_for(millis(20));
        cluster.release();
        cluster.run_for(seconds(60));
        assert!(!has_price_in_the_end(&mut cluster, owners));
    }
}

#[test]
fn a_request_that_removes_a_line_and_adds_it_again_gives_its_details_no_date() {
    let (mut cluster, [a, ..]) = priced_mug();
    edit(&mut cluster, a, vec![Change::Clear, add(b"mug")]);
    edit(&mut cluster, a, vec![Change::Clear]);
    let row = read(&mut cluster, a, "k").decoded;
    let dates = row.spans().filter(|it| it.lane.holds_a_time());
    assert_eq!(dates.count(), 1, "{row:?} has more than the cart's date");
}

fn cut_off(cluster: &mut Cluster, owner: Host) {
    let [d, e] = neighbours(cluster, owner);
    cluster.isolate(&[owner, d, e]);
}

fn priced(item: &[u8]) -> Vec<Change> {
    let (field, value) = (details_of(item), "899 cents".into());
    vec![add(item), Change::Set { field, value }]
}

#[test]
fn a_later_checkout_of_another_line_changes_nothing_for_a_unit_beyond_a_cut() {
    for (is_before, is_on_small_side) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        for removal in removals() {
            let (mut cluster, owners @ [a, _, c]) = priced_mug();
            let (adder, remover) = if is_on_small_side { (c, a) } else { (a, c) };
            cut_off(&mut cluster, c);
            cluster.run_for(seconds(30));
            for adds in [is_before, !is_before] {
                match adds {
                    true => save(&mut cluster, adder, cart("k"), None, add(b"mug")),
                    false => edit(&mut cluster, remover, removal.clone()),
                }
                cluster.run_for(millis(300));
            }
            edit(&mut cluster, remover, priced(b"hat"));
            edit(&mut cluster, remover, vec![Change::Clear]);
            assert_eq!(has_price_in_the_end(&mut cluster, owners), is_before);
        }
    }
}

/// The first removal's context is older than the second price, so it leaves that.
#[test]
fn the_date_of_a_removal_in_an_earlier_cut_costs_no_unit_its_price() {
    let (mut cluster, owners @ [a, _, c]) = priced_mug();
    let seen = read(&mut cluster, a, "k");
    for change in priced(b"mug") {
        save(&mut cluster, a, cart("k"), None, change);
    }
    cut_off(&mut cluster, c);
    cluster.run_for(seconds(30));
    save(&mut cluster, a, cart("k"), Some(&seen), Change::Clear);
    cluster.heal();
    cluster.settle();
    let clear = Write {
        context: Some(read(&mut cluster, a, "k").context()),
        ..Write::of(cart("k"), Edit::Cart(vec![Change::Clear]))
    };
    let add = Write::of(cart("k"), Edit::Cart(vec![add(b"mug")]));
    cluster.hold(move |item| item.from == c && item.carries_rows());
    cluster.begin_unrecorded(c, Request::Write(add));
    cluster.run_for(millis(50));
    cluster.ask_unrecorded(a, Request::Write(clear));
    cluster.release();
    cluster.run_for(seconds(60));
    assert!(has_price_in_the_end(&mut cluster, owners));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the replaced price is back"]
    fn a_unit_beyond_a_cut_never_has_a_price_that_was_replaced() {
        let (mut cluster, [a, _, c]) = priced_mug();
        cut_off(&mut cluster, c);
        cluster.run_for(seconds(30));
        let (field, value) = (details_of(b"mug"), "950 cents".into());
        edit(&mut cluster, a, vec![Change::Set { field, value }]);
        save(&mut cluster, c, cart("k"), None, add(b"mug"));
        edit(&mut cluster, a, vec![Change::Clear]);
        cluster.heal();
        cluster.run_for(seconds(300));
        let bytes = cluster.bytes_in_entries_with(a, b"899 cents");
        assert_eq!(bytes, 0, "the replaced price is back");
    }

    #[test]
    #[should_panic = "it has left"]
    fn a_cart_that_is_checked_out_in_an_outage_leaves_at_most_forty_bytes() {
        let (mut cluster, [a, _, c]) = priced_mug();
        edit(&mut cluster, a, [priced(b"pen"), priced(b"hat")].concat());
        cut_off(&mut cluster, c);
        cluster.run_for(seconds(30));
        edit(&mut cluster, a, vec![Change::Clear]);
        cluster.heal();
        cluster.run_for(seconds(300));
        let bytes = cluster.bytes_in_entries_with(a, &cluster.layout().hash_of(&cart("k")));
        assert!(bytes <= 40, "it has left {bytes} bytes");
    }
}
