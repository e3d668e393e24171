//! Which units keep their line's details when that is removed: those that came before the removal's turn.

use cartwheel_causal::{Change, details_of};
use cartwheel_protocol::{Edit, Level, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::looks::{add, edit, has_price_in_the_end, priced_mug, removals};
use crate::merges::{read, save};
use crate::missed_deadlines::nine_at;
use crate::neighbours;

fn begin_removal(cluster: &mut Cluster, host: Host, removal: Vec<Change>) {
    let write = Write {
        context: Some(read(cluster, host, "k").context()),
        has_old_context: true,
        ..Write::of(cart("k"), Edit::Cart(removal))
    };
    cluster.begin_unrecorded(host, Request::Write(write.into()));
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
        cluster.begin_unrecorded(a, Request::Write(add.into()));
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
        cluster.begin_unrecorded(a, Request::Write(add.into()));
        cluster.run_for(millis(20));
        cluster.release();
        cluster.run_for(seconds(60));
        assert!(!has_price_in_the_end(&mut cluster, owners));
    }
}

/// Its node hears nobody for so long, and the later unit was saved in full before that.
#[test]
fn a_unit_keeps_its_price_although_a_removals_look_finds_no_owner() {
    for (removal, stall) in removals().into_iter().zip([1000, 3000]) {
        let (mut cluster, owners @ [a, ..]) = priced_mug();
        let [entry, _] = neighbours(&cluster, a);
        let write = Write {
            context: Some(read(&mut cluster, entry, "k").context()),
            has_old_context: true,
            ..Write::of(cart("k"), Edit::Cart(removal))
        };
        save(&mut cluster, a, cart("k"), None, add(b"mug"));
        cluster.hold(move |item| item.to == entry || item.from == entry);
        cluster.begin_unrecorded(entry, Request::Write(write.into()));
        cluster.run_for(millis(stall));
        cluster.release();
        cluster.run_for(seconds(60));
        assert!(
            has_price_in_the_end(&mut cluster, owners),
            "the price is lost"
        );
    }
}

/// The add reaches the nearest other owner between the removal's look and its write, and the removal's home only later.
#[test]
fn a_unit_that_is_saved_in_another_data_center_before_a_removal_keeps_its_price() {
    for (removal, lead) in removals()
        .into_iter()
        .flat_map(|it| [0, 3].map(|lead| (it.clone(), lead)))
    {
        let (mut cluster, owners @ [a, _, c]) = priced_mug();
        let removal = Write {
            context: Some(read(&mut cluster, a, "k").context()),
            has_old_context: true,
            ..Write::of(cart("k"), Edit::Cart(removal))
        };
        crate::amendments::lag(&mut cluster, a);
        let add = Write::of(cart("k"), Edit::Cart(vec![add(b"mug")]));
        cluster.begin_unrecorded(c, Request::Write(add.into()));
        cluster.run_for(millis(lead));
        cluster.begin_unrecorded(a, Request::Write(removal.into()));
        cluster.run_for(millis(100));
        cluster.release();
        cluster.run_for(seconds(60));
        assert!(
            has_price_in_the_end(&mut cluster, owners),
            "the price is lost"
        );
    }
}

#[test]
fn a_line_that_one_request_removes_and_adds_again_has_no_details() {
    for removal in removals() {
        let (mut cluster, owners @ [a, ..]) = priced_mug();
        edit(&mut cluster, a, [removal, vec![add(b"mug")]].concat());
        assert!(
            !has_price_in_the_end(&mut cluster, owners),
            "the removed price is back"
        );
    }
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
fn a_unit_that_a_removal_could_not_see_has_only_the_details_that_were_sent_with_it() {
    for (is_before, is_on_small_side, sends_details) in
        (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0))
    {
        for removal in removals() {
            let (mut cluster, owners @ [a, _, c]) = priced_mug();
            let (adder, remover) = if is_on_small_side { (c, a) } else { (a, c) };
            cut_off(&mut cluster, c);
            for adds in [is_before, !is_before] {
                match adds {
                    true if sends_details => edit(&mut cluster, adder, priced(b"mug")),
                    true => save(&mut cluster, adder, cart("k"), None, add(b"mug")),
                    false => edit(&mut cluster, remover, removal.clone()),
                }
                cluster.run_for(millis(300));
            }
            cluster.heal();
            cluster.settle();
            for cart in owners.map(|host| read(&mut cluster, host, "k").decoded) {
                assert_eq!(cart.quantity(b"mug"), 1);
                let prices = cart.assignments(&details_of(b"mug")).count();
                assert_eq!(prices, usize::from(sends_details));
            }
        }
    }
}

#[test]
fn a_removal_has_a_date_only_while_an_earlier_release_may_correct_a_merge() {
    for (level, dates) in [(Level::V12, 1), (Level::V13, 0), (Level::NEWEST, 0)] {
        let (mut cluster, [a, ..]) = nine_at(level, &cart("k"));
        edit(&mut cluster, a, [priced(b"mug"), priced(b"pen")].concat());
        for removal in removals() {
            edit(&mut cluster, a, removal);
        }
        let row = read(&mut cluster, a, "k").decoded;
        let times = row.spans().filter(|it| it.lane.holds_a_time());
        assert_eq!(times.count(), dates, "{row:?}");
    }
}

#[test]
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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the removal is late"]
    fn a_removal_of_details_is_saved_in_time_as_every_owner_is_cut_off() {
        let (mut cluster, [a, ..]) = priced_mug();
        let side = neighbours(&cluster, a);
        let page = read(&mut cluster, side[0], "k");
        cluster.isolate(&side);
        let began = cluster.now();
        save(&mut cluster, side[0], cart("k"), Some(&page), Change::Clear);
        let took = cluster.now() - began;
        assert!(took <= seconds(2), "the removal is late: {took:?}");
    }

    /// Only clocks could tell this from a run in which the add comes last, and must not get the price.
    #[test]
    #[should_panic = "the price is lost"]
    fn a_unit_that_was_out_of_a_removals_reach_keeps_its_price() {
        let (mut cluster, owners @ [a, _, c]) = priced_mug();
        cut_off(&mut cluster, c);
        save(&mut cluster, c, cart("k"), None, add(b"mug"));
        edit(&mut cluster, a, vec![Change::Clear]);
        assert!(
            has_price_in_the_end(&mut cluster, owners),
            "the price is lost"
        );
    }

    #[test]
    #[should_panic = "the price is lost"]
    fn a_removal_with_no_owner_in_reach_leaves_a_later_unit_its_price() {
        let (mut cluster, owners @ [a, ..]) = priced_mug();
        let side = neighbours(&cluster, a);
        let page = read(&mut cluster, side[0], "k");
        save(&mut cluster, a, cart("k"), None, add(b"mug"));
        cluster.isolate(&side);
        save(&mut cluster, side[0], cart("k"), Some(&page), Change::Clear);
        assert!(
            has_price_in_the_end(&mut cluster, owners),
            "the price is lost"
        );
    }
}
