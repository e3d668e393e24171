//! Pulls that are many pages behind, at the lowest pace, while the writes go on.

use std::time::Duration;

use cartwheel_protocol::Pacing;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

const AWAY: usize = 2;

fn at_a_pace_of(bytes_per_second: u64) -> Cluster {
    let pacing = Pacing {
        floor_bytes_per_second: bytes_per_second,
        ceiling_bytes_per_second: bytes_per_second,
        ..Pacing::default()
    };
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 16,
        pacing,
        repair_interval: seconds(3600),
        watches_disks: false,
        audit: false,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

fn new_carts() -> impl Iterator<Item = Key> {
    (0..).map(|it: usize| cart(&it.to_string()))
}

/// Adds to a thousand carts a second, through so many hosts in turn.
fn shop(cluster: &mut Cluster, hosts: usize, time: Duration, keys: &mut impl Iterator<Item = Key>) {
    for (number, key) in keys.take(time.as_millis() as usize).enumerate() {
        cluster.begin(number % hosts, &key, add("mug", 1));
        cluster.run_for(millis(1));
    }
}

/// Shops until what the first host has now is known to be everywhere. Says how many seconds that took, if under a minute.
fn seconds_to_agree(
    cluster: &mut Cluster,
    hosts: usize,
    keys: &mut impl Iterator<Item = Key>,
) -> Option<usize> {
    let batch = (1..).find(|it| !cluster.node(0).unwrap().is_synced(*it));
    (1..60).find(|_| {
        shop(cluster, hosts, seconds(1), keys);
        let node = cluster.node(0).unwrap();
        (node.layout().all_partitions()).all(|it| node.everywhere_through(it) >= batch)
    })
}

/// Reading two logs as they grow would take 32 KB a second.
#[test]
fn a_rejoin_ends_although_the_floor_is_too_low_for_the_rate_of_writes() {
    let (mut cluster, mut keys) = (at_a_pace_of(24 << 10), new_carts());
    cluster.isolate(&[AWAY]);
    shop(&mut cluster, 2, seconds(6), &mut keys);
    cluster.mend_all();
    let took = [(); 3].map(|()| seconds_to_agree(&mut cluster, 3, &mut keys));
    assert!(
        matches!(took, [Some(..=35), Some(..=10), Some(..=3)]),
        "{took:?}"
    );
}

/// The owner that was away gets its rows only by pulls, which fetch half as many as are written.
#[test]
fn a_pull_ends_although_it_never_reaches_the_head_of_the_log() {
    let (mut cluster, mut keys) = (at_a_pace_of(48 << 10), new_carts());
    cluster.isolate(&[AWAY]);
    cluster.hold(|item| item.to == AWAY && item.carries_write());
    shop(&mut cluster, 2, seconds(6), &mut keys);
    cluster.mend_all();
    assert!(seconds_to_agree(&mut cluster, 2, &mut keys).is_some());
}

/// The pull has three pages. The last goes beyond its goal, and lists a row of the second again.
#[test]
fn a_row_that_changes_after_it_was_fetched_is_fetched_again() {
    let (mut cluster, key) = (at_a_pace_of(256 << 10), cart("3500"));
    cluster.cut(&[AWAY], &[1]);
    let cuts = cluster.isolate(&[AWAY]);
    cluster.hold_if_any(|item| item.to == AWAY && item.carries_write());
    shop(&mut cluster, 1, seconds(6), &mut new_carts());
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    while cluster.row_on_disk(AWAY, &key).is_empty() {
        cluster.run_for(millis(20));
    }
    cluster.save(0, &key, add("pen", 1));
    assert!(cluster.row_on_disk(AWAY, &cart("5999")).is_empty());
    cluster.run_for(seconds(10));
    assert!(cluster.row_on_disk(AWAY, &key).has_line(b"pen"));
}

#[test]
fn only_the_node_that_lacks_rows_says_that_it_is_behind_and_it_counts_the_outage() {
    let (mut cluster, mut keys) = (at_a_pace_of(16 << 10), new_carts());
    let behind = |cluster: &Cluster| {
        [0, 1, AWAY].map(|it| cluster.node(it).unwrap().status().behind.as_secs())
    };
    shop(&mut cluster, 3, seconds(1), &mut keys);
    cluster.run_for(seconds(60));
    assert_eq!(behind(&cluster), [0; 3]);

    cluster.isolate(&[AWAY]);
    shop(&mut cluster, 2, seconds(6), &mut keys);
    cluster.run_for(seconds(24));
    cluster.mend_all();
    cluster.run_for(seconds(8));
    let lags = behind(&cluster);
    assert!(matches!(lags, [0, 0, 30..=40]), "{lags:?}");
    assert!(!cluster.node(AWAY).unwrap().status().settled);

    cluster.run_for(seconds(120));
    assert_eq!(behind(&cluster), [0; 3]);
    assert!(cluster.node(AWAY).unwrap().status().settled);
}

#[test]
fn a_node_that_is_behind_says_how_long_it_needs_and_its_sources_say_that_they_are_sending() {
    let (mut cluster, mut keys) = (at_a_pace_of(16 << 10), new_carts());
    let status = |cluster: &Cluster, host| cluster.node(host).unwrap().status();
    shop(&mut cluster, 3, seconds(1), &mut keys);
    cluster.run_for(seconds(60));
    cluster.isolate(&[AWAY]);
    shop(&mut cluster, 2, seconds(12), &mut keys);
    cluster.mend_all();
    cluster.run_for(seconds(15));
    let is_sending = [0, 1, AWAY].map(|it| status(&cluster, it).is_sending);
    assert_eq!(is_sending, [true, true, false]);

    // It knows its pace once it has two pages.
    for _ in 0..60 {
        if status(&cluster, AWAY).time_left.is_none() {
            cluster.run_for(seconds(1));
        }
    }
    let (foreseen, since) = (status(&cluster, AWAY).time_left.unwrap(), cluster.now());
    while !status(&cluster, AWAY).behind.is_zero() {
        cluster.run_for(seconds(1));
    }
    let took = cluster.now() - since;
    assert!(
        took > seconds(10) && (took / 2..2 * took).contains(&foreseen),
        "{foreseen:?} were foreseen, and it took {took:?}"
    );
}
