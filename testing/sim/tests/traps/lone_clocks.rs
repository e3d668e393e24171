//! A machine that starts while it is cut off, or hears others only late, has little but its own clock, which may be slow.

use cartwheel_causal::{Change, details_of};
use cartwheel_checker::{Read, Write};
use cartwheel_protocol::Kind;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, expire, millis, seconds};

use crate::expiry::mug_for;
use crate::known_issues::{A, B, shape};
use crate::merges::save;
use crate::renewals::{heal, renew};
use crate::{looks, neighbours};

const HOUR: i64 = 3_600_000;

/// Each data center is one machine. Two of the first one's three nodes are returned, so they own only some of the carts.
fn mugs_for(lifetime: u64) -> (Cluster, [Host; 2], Vec<Key>) {
    let shape = Shape {
        nodes_per_machine: 3,
        ..shape(3)
    };
    let mut cluster = Cluster::settled(shape, 0);
    let keys = Vec::from_iter((0..12).map(|number| cart(&number.to_string())));
    for key in &keys {
        mug_for(seconds(lifetime), &mut cluster, B, key);
    }
    cluster.run_for(seconds(1));
    let [beside, third] = neighbours(&cluster, A);
    for host in [A, beside, third] {
        assert!(keys.iter().any(|key| cluster.owners(key).contains(&host)));
    }
    (cluster, [A, beside], keys)
}

/// Some nodes are down for 20 s, and take an add to each cart as soon as they have started in a cut.
fn add_after_a_boot(cluster: &mut Cluster, side: [Host; 2], keys: &[Key], item: &str, error: i64) {
    side.into_iter().for_each(|host| cluster.kill(host));
    cluster.run_for(seconds(20));
    cluster.set_wall_clock(A, error);
    cluster.isolate(&side);
    side.into_iter().for_each(|host| cluster.start(host));
    for key in keys {
        cluster.save(A, key, add(item, 1));
    }
    cluster.set_wall_clock(A, 0);
    heal(cluster);
}

fn assert_all_show(cluster: &mut Cluster, keys: &[Key], contents: &str) {
    let shown = Vec::from_iter(keys.iter().map(|key| cluster.shows(B, key)));
    assert_eq!(shown, vec![contents; keys.len()]);
}

#[test]
fn adds_after_the_deadline_stay_although_their_machine_started_in_a_cut_with_a_slow_clock() {
    // By the second clock, the carts have been born and have yet to expire.
    for error in [-HOUR, -19_000, 0] {
        let (mut cluster, side, keys) = mugs_for(15);
        add_after_a_boot(&mut cluster, side, &keys, "pen", error);
        assert_all_show(&mut cluster, &keys, "1 pen");
        keys.iter().for_each(|key| renew(&mut cluster, B, key, 15));
        add_after_a_boot(&mut cluster, side, &keys, "hat", error);
        assert_all_show(&mut cluster, &keys, "1 hat");
        cluster.finish();
    }
}

#[test]
fn the_next_deadline_takes_a_line_that_one_clock_stamped_and_those_that_follow_it() {
    let (mut cluster, side, keys) = mugs_for(3600);
    add_after_a_boot(&mut cluster, side, &keys, "pen", -HOUR);
    for key in &keys {
        renew(&mut cluster, B, key, 15);
        cluster.save(B, key, add("hat", 1));
    }
    cluster.run_for(seconds(16));
    assert_all_show(&mut cluster, &keys, "nothing");
    for key in &keys {
        cluster.save(B, key, add("cup", 1));
    }
    cluster.run_for(seconds(30));
    assert_all_show(&mut cluster, &keys, "1 cup");
    cluster.finish();
}

#[test]
fn adds_through_a_node_that_has_just_started_in_reach_of_others_expire_with_their_carts() {
    let (mut cluster, _, keys) = mugs_for(120);
    for key in &keys {
        cluster.restart(A);
        cluster.save(A, key, add("pen", 1));
    }
    cluster.run_for(seconds(120));
    assert_all_show(&mut cluster, &keys, "nothing");
    cluster.finish();
}

#[test]
fn a_unit_that_one_clock_stamped_outlives_a_checkout_beyond_the_cut_and_its_price_does_not() {
    let (mut cluster, ..) = mugs_for(3600);
    let side = [&[A][..], &neighbours(&cluster, A)].concat();
    let (field, value) = (details_of(b"mug"), "899 cents".into());
    for change in [looks::add(b"mug"), Change::Set { field, value }] {
        save(&mut cluster, B, cart("k"), None, change);
    }
    cluster.run_for(seconds(10));
    cluster.isolate(&side);
    side.into_iter().for_each(|host| cluster.restart(host));
    save(&mut cluster, A, cart("k"), None, looks::add(b"mug"));
    cluster.run_for(seconds(5));
    looks::edit(&mut cluster, B, vec![Change::Clear]);
    let owners = cluster.owners(&cart("k")).try_into().unwrap();
    assert!(!looks::has_price_in_the_end(&mut cluster, owners));
}

/// The mug has ten seconds, and its owners are all that there is. The fault comes after one, and the add 50 ms after the deadline.
fn after_a_late_add_to_one_node(fault: impl Fn(&mut Cluster)) -> String {
    let (mut cluster, key) = (Cluster::settled(shape(1), 0), cart("k"));
    mug_for(seconds(10), &mut cluster, B, &key);
    let due = cluster.now() + millis(10_050);
    cluster.run_for(seconds(1));
    fault(&mut cluster);
    cluster.run_for(due - cluster.now());
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    cluster.heal();
    cluster.run_for(seconds(20));
    cluster.shows(B, &key)
}

fn slow_down_pongs(cluster: &mut Cluster, by: u64) -> usize {
    let others = Vec::from_iter(cluster.hosts().filter(|it| *it != A));
    let delay = millis(by);
    cluster.slow_link(
        &others,
        &[A],
        SlowLink {
            delay,
            ..SlowLink::default()
        },
    )
}

#[test]
fn a_late_add_to_one_node_stays_although_every_pong_is_as_slow_as_its_clock() {
    let shown = after_a_late_add_to_one_node(|cluster| {
        let slowness = slow_down_pongs(cluster, 300);
        cluster.set_wall_clock(A, -250);
        cluster.run_for(millis(8500));
        // The add's witness is prompt again.
        cluster.hold(|item| item.to == A && item.is(Kind::Pong));
        cluster.mend_link(slowness);
    });
    assert_eq!(shown, "1 pen");
}

#[test]
fn so_it_does_on_a_node_that_has_had_only_very_slow_pongs_since_it_started() {
    let shown = after_a_late_add_to_one_node(|cluster| {
        slow_down_pongs(cluster, 700);
        cluster.set_wall_clock(A, -HOUR);
        cluster.restart(A);
    });
    assert_eq!(shown, "1 pen");
}

#[test]
fn so_it_does_on_a_node_that_is_in_reach_of_others_and_has_had_no_pong() {
    let shown = after_a_late_add_to_one_node(|cluster| {
        cluster.hold(|item| item.to == A && item.is(Kind::Pong));
        cluster.set_wall_clock(A, -5000);
        cluster.restart(A);
        cluster.run_for(millis(8900));
        cluster.save(A, &cart("other"), add("hat", 1));
    });
    assert_eq!(shown, "1 pen");
}

#[test]
fn so_it_does_on_a_node_whose_clock_has_been_set_back_a_little_since_its_last_pong() {
    let shown = after_a_late_add_to_one_node(|cluster| {
        cluster.run_for(millis(8800));
        cluster.hold_if_any(|item| item.to == A && item.is(Kind::Pong));
        cluster.set_wall_clock(A, -180);
    });
    assert_eq!(shown, "1 pen");
}

/// Its node and a neighbour tell the time at once, and the owners answer after a pen has come.
#[test]
fn a_lifetime_counts_from_the_end_of_a_slow_read() {
    let (mut cluster, key) = (Cluster::settled(shape(3), 0), cart("k"));
    cluster.save(B, &key, add("mug", 1));
    let (via, owners) = (cluster.strangers(&key)[0], cluster.owners(&key));
    let far = Vec::from_iter((owners.into_iter()).filter(|it| cluster.dc(*it) != cluster.dc(via)));
    let writer = far[0];
    cluster.hold(move |item| item.from == via && far.contains(&item.to) && item.asks_for_read());
    let read = cluster.submit_timed_read(
        via,
        &key,
        Read {
            r: 2,
            ..Read::default()
        },
    );
    cluster.run_for(millis(1200));
    cluster.save(writer, &key, add("pen", 1));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug, 1 pen");
    cluster.save(via, &key, expire(read, Some(seconds(1))));
    assert_eq!(cluster.shows(B, &key), "1 mug, 1 pen");
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(B, &key), "nothing");
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "1 pen"]
    fn an_add_that_came_in_time_expires_although_its_machine_started_in_a_cut() {
        let (mut cluster, side, keys) = mugs_for(300);
        add_after_a_boot(&mut cluster, side, &keys, "pen", 0);
        cluster.run_for(seconds(300));
        assert_all_show(&mut cluster, &keys, "nothing");
    }
}
