//! A large row may take long to travel, or may never get through a bad link. No other key waits for it.

use cartwheel_checker::{Change, Write};
use cartwheel_protocol::Pacing;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, seconds};

use crate::beside;

const NEIGHBOURS: usize = 12;

fn shape(nodes_per_dc: usize) -> Shape {
    Shape {
        nodes_per_dc,
        partitions: 32,
        max_cart_bytes: cartwheel_protocol::HIGHEST_MAX_CART_BYTES,
        audit: false,
        ..Shape::default()
    }
}

fn add_megabytes(megabytes: usize) -> Write {
    let line = |line| Change::Add(format!("{line:01000}"), 1);
    Write {
        changes: (0..1000 * megabytes).map(line).collect(),
        ..add("", 1)
    }
}

fn is_large(item: &Item) -> bool {
    item.bytes() > 2 << 20
}

/// Carts on both sides of `key` in its partition, and some in other partitions.
fn others(key: &Key) -> Vec<Key> {
    let pair = |number| [beside(key, number), cart(&format!("other {number}"))];
    (0..NEIGHBOURS).flat_map(pair).collect()
}

fn add_to_all(cluster: &mut Cluster, through: Host, keys: &[Key], item: &str) {
    for key in keys {
        cluster.save(through, key, add(item, 1));
    }
}

fn all_have(cluster: &Cluster, host: Host, keys: &[Key], item: &str) -> bool {
    keys.iter()
        .all(|key| cluster.stored(host, key).has_line(item.as_bytes()))
}

/// Node 2 is down, and has missed the large cart and its others.
fn missed(shape: Shape, key: &Key, megabytes: usize) -> Cluster {
    let mut cluster = Cluster::settled(shape, 0);
    cluster.crash(2);
    cluster.save(0, key, add_megabytes(megabytes));
    add_to_all(&mut cluster, 0, &others(key), "mug");
    cluster.run_for(seconds(10));
    cluster
}

#[test]
fn a_node_votes_everywhere_else_while_one_row_cannot_reach_it() {
    [true, false]
        .into_iter()
        .for_each(restart_behind_a_stuck_row);
}

fn restart_behind_a_stuck_row(has_cursors: bool) {
    let key = cart("k");
    let mut cluster = missed(shape(1), &key, 3);
    if !has_cursors {
        cluster.wipe(2);
    }
    cluster.hold(is_large);
    cluster.start(2);
    cluster.run_for(seconds(5));
    for _ in 0..30 {
        let status = cluster.node(2).unwrap().status();
        assert_eq!((status.catching_up, status.settled), (1, false));
        assert!(all_have(&cluster, 2, &others(&key), "mug"));
        cluster.run_for(seconds(1));
        cluster.take_held();
    }
    cluster.finish();
    assert!(cluster.stored(2, &key) == cluster.stored(0, &key));
}

#[test]
fn repair_mends_other_carts_while_one_row_cannot_arrive_and_the_node_is_not_settled() {
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape(1), 0));
    cluster.hold(|item| item.to == 2 && (is_large(item) || item.carries_write()));
    cluster.save(0, &key, add_megabytes(3));
    for item in ["mug", "pen"] {
        cluster.run_for(seconds(30));
        add_to_all(&mut cluster, 0, &others(&key), item);
        for _ in 0..30 {
            cluster.run_for(seconds(1));
            cluster.take_held();
            assert!(!cluster.node(2).unwrap().status().settled);
        }
        assert!(all_have(&cluster, 2, &others(&key), item));
    }
    assert!(cluster.stored(2, &key).is_empty());
    cluster.finish();
}

#[test]
fn hints_pass_one_that_cannot_be_handed_over() {
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape(2), 0));
    let (owners, fallback) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    let neighbours = Vec::from_iter((0..NEIGHBOURS).map(|number| beside(&key, number)));
    cluster.isolate(&owners);
    cluster.run_for(seconds(10));
    cluster.save(fallback, &key, add_megabytes(3));
    for item in ["mug", "pen"] {
        cluster.isolate(&owners);
        add_to_all(&mut cluster, fallback, &neighbours, item);
        cluster.run_for(seconds(10));
        cluster.hold(is_large);
        cluster.mend_all();
        cluster.run_for(seconds(30));
        cluster.take_held();
        assert!(all_have(&cluster, owners[0], &neighbours, item));
        assert_eq!(cluster.node(fallback).unwrap().status().hints, 1);
    }
    cluster.finish();
    assert_eq!(cluster.holders(&key).len(), 3);
}

#[test]
fn paying_for_a_large_row_stops_no_other_background_work() {
    let slow_pace = Pacing {
        floor_bytes_per_second: 200_000,
        ceiling_bytes_per_second: 200_000,
        ..Pacing::default()
    };
    let low_cap = Pacing {
        link_cap_bytes_per_second: 450_000,
        ..Pacing::default()
    };
    for pacing in [slow_pace, low_cap] {
        // The row costs 40 s of either, and the down payment 10 s.
        let key = cart("k");
        let mut cluster = missed(Shape { pacing, ..shape(1) }, &key, 8);
        cluster.crash(1);
        cluster.hold(|item| item.to == 2 && item.carries_write());
        cluster.start(2);
        let has_come =
            |cluster: &Cluster| cluster.node(2).unwrap().counters().fetched_bytes > 1 << 20;
        assert!(cluster.run_until(seconds(60), has_come));
        let neighbour = [beside(&key, 0)];
        cluster.save(
            0,
            &neighbour[0],
            Write {
                w: 1,
                ..add("pen", 1)
            },
        );
        cluster.run_for(seconds(30));
        assert!(all_have(&cluster, 2, &neighbour, "pen"));
        cluster.finish();
    }
}

/// A row of 8 MB costs 80 s of it, and the down payment 20 s.
fn slow_pace() -> Pacing {
    Pacing {
        floor_bytes_per_second: 100_000,
        ceiling_bytes_per_second: 100_000,
        ..Pacing::default()
    }
}

/// Whether repair brings `host` some writes that it misses, within three rounds.
fn is_repaired(cluster: &mut Cluster, host: Host, keys: &[Key]) -> bool {
    cluster.hold(move |item| item.to == host && item.carries_write());
    let through = cluster.hosts().find(|it| *it != host).unwrap();
    add_to_all(cluster, through, keys, "pen");
    cluster.run_until(seconds(30), |it| all_have(it, host, keys, "pen"))
}

#[test]
fn repair_goes_on_while_a_second_large_row_waits_for_the_first_to_be_paid_for() {
    let (key, pacing) = (cart("k"), slow_pace());
    let large = [key.clone(), beside(&key, NEIGHBOURS)];
    let mut cluster = Cluster::settled(Shape { pacing, ..shape(1) }, 0);
    cluster.hold(|item| item.to == 2 && (is_large(item) || item.perhaps().carries_write()));
    for key in &large {
        cluster.save(0, key, add_megabytes(8));
    }
    cluster.restart(0);
    cluster.hold_if_any(|item| item.to == 2 && item.carries_write());
    let fetched = |cluster: &Cluster| cluster.node(2).unwrap().counters().fetched_bytes;
    assert!(cluster.run_until(seconds(60), |it| fetched(it) > 1 << 20));
    cluster.run_for(seconds(40));
    assert!(is_repaired(&mut cluster, 2, &others(&key)));
    assert!(fetched(&cluster) < 9_000_000, "the pace was exceeded");
    cluster.finish();
}

#[test]
fn paying_for_large_hints_stops_no_other_background_work() {
    let (key, pacing) = (cart("k"), slow_pace());
    let large = [key.clone(), beside(&key, NEIGHBOURS)];
    let mut cluster = Cluster::settled(Shape { pacing, ..shape(2) }, 0);
    let (owners, fallback) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    cluster.isolate(&owners);
    cluster.run_for(seconds(10));
    for key in &large {
        cluster.save(fallback, key, add_megabytes(8));
    }
    for stranger in cluster.strangers(&key) {
        match stranger == fallback {
            true => cluster.restart(stranger),
            false => cluster.crash(stranger),
        }
    }
    cluster.mend_all();
    let count = |cluster: &Cluster| {
        let has = |key: &&Key| !cluster.stored(owners[0], key).is_empty();
        large.iter().filter(has).count()
    };
    for _ in 0..60 {
        if count(&cluster) == 0 {
            cluster.run_for(seconds(1));
        }
    }
    let arrived = cluster.now();
    cluster.run_for(seconds(25));
    let neighbours = Vec::from_iter((0..NEIGHBOURS).map(|number| beside(&key, number)));
    assert!(is_repaired(&mut cluster, owners[0], &neighbours));
    cluster.run_for(seconds(55).saturating_sub(cluster.now() - arrived));
    assert_eq!(count(&cluster), 1, "the pace was exceeded");
    cluster.run_for(seconds(60));
    assert_eq!(count(&cluster), 2);
    cluster.finish();
}

/// The open bugs of `docs/known-issues.md` in large rows. Each story is expected to fail.
mod known_issues {
    use cartwheel_sim::SlowLink;

    use super::*;

    /// The row needs five minutes to cross. The other carts are too large for datagrams, and need two seconds in all.
    #[test]
    #[should_panic = "other carts waited for the large row"]
    fn repair_goes_on_while_a_large_row_crosses_a_slow_link() {
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape(1), 0));
        cluster.hold(|item| item.to == 2 && (is_large(item) || item.carries_write()));
        cluster.save(0, &key, add_megabytes(3));
        cluster.crash(1);
        let link = SlowLink {
            stream_bytes_per_second: Some(10_000),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[2], link);
        cluster.run_for(seconds(30));
        cluster.take_held();
        cluster.hold(|item| item.to == 2 && item.carries_write());
        cluster.run_for(seconds(60));

        let (others, item) = (others(&key), "x".repeat(1000));
        for key in &others {
            cluster.save(
                0,
                key,
                Write {
                    w: 1,
                    ..add(&item, 1)
                },
            );
        }
        cluster.run_for(seconds(60));
        assert!(cluster.stored(2, &key).is_empty());
        assert!(
            all_have(&cluster, 2, &others, &item),
            "other carts waited for the large row"
        );
    }
}
