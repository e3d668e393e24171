//! A node with no cursors reads little more than it lacks, votes as its partitions fill, and may use the link that others leave idle.

use cartwheel_checker::Write;
use cartwheel_protocol::Pacing;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, seconds};

use crate::beside;

fn cluster_of(nodes_per_dc: usize, partitions: u16, pacing: Pacing) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        partitions,
        pacing,
        audit: false,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

fn fill(cluster: &mut Cluster, via: Host, keys: impl Iterator<Item = Key>, item: &str) {
    for keys in Vec::from_iter(keys).chunks(2000) {
        let begin = |key| {
            cluster.begin(
                via,
                key,
                Write {
                    w: 3,
                    ..add(item, 1)
                },
            )
        };
        for write in Vec::from_iter(keys.iter().map(begin)) {
            cluster.wait(write);
        }
    }
    cluster.run_for(seconds(3));
}

fn catching_up(cluster: &Cluster, host: Host) -> Option<usize> {
    let status = cluster.node(host).unwrap().status();
    status.founded.then_some(status.catching_up)
}

/// Each of the tree's 256 branches has 160 rows, and finding one row in a branch would take twice that.
#[test]
fn an_old_disk_that_lacks_one_row_in_a_thousand_costs_under_two_hundred_reads_for_each() {
    const ROWS: usize = 41_000;
    let (key, mut cluster) = (cart("k"), cluster_of(1, 1, Pacing::default()));
    fill(&mut cluster, 0, (0..ROWS).map(|it| beside(&key, it)), "mug");
    let old = cluster.snapshot(2);
    let missed = Vec::from_iter((0..ROWS).step_by(1000).map(|it| beside(&key, it)));
    fill(&mut cluster, 0, missed.iter().cloned(), "pen");
    // The logs are trimmed meanwhile.
    cluster.run_for(seconds(45));

    cluster.roll_back(old);
    let before = cluster.counters();
    cluster.start(2);
    cluster.run_for(seconds(30));
    let grown = |name| cluster.counters().get(name) - before.get(name);
    assert!(
        missed
            .iter()
            .all(|it| cluster.stored(2, it).has_line(b"pen"))
    );
    assert_eq!(grown("rows_fetched"), 41);
    let scanned = grown("rows_scanned");
    assert!(
        (41..41 * 200).contains(&scanned),
        "{scanned} rows were read"
    );
}

#[test]
fn an_empty_disk_votes_in_its_first_partitions_while_it_fetches_the_others() {
    let (floor_bytes_per_second, ceiling_bytes_per_second) = (100_000, 100_000);
    let pacing = Pacing {
        floor_bytes_per_second,
        ceiling_bytes_per_second,
        ..Pacing::default()
    };
    let mut cluster = cluster_of(1, 8, pacing);
    let keys = (0..4000).map(|number| cart(&number.to_string()));
    fill(&mut cluster, 0, keys, &"m".repeat(1000));
    cluster.wipe(2);
    cluster.start(2);
    assert!(cluster.run_until(seconds(60), |it| {
        catching_up(it, 2).is_some_and(|it| it <= 6)
    }));
    let rows = cluster.node(2).unwrap().status().owned_rows;
    assert!(
        rows < 2000,
        "it fetched {rows} rows before it voted in a quarter of them"
    );
    cluster.finish_slowly();
    assert_eq!(cluster.node(2).unwrap().counters().rows_fetched, 4000);
}

/// Its own share of a link is 11 KB a second, at which its rows would take three minutes.
#[test]
fn a_node_that_refills_alone_borrows_the_cap_of_its_data_center() {
    const CAP: u64 = 400_000;
    let pacing = Pacing {
        link_cap_bytes_per_second: CAP,
        ..Pacing::default()
    };
    let (key, mut cluster) = (cart("k"), cluster_of(16, 16, pacing));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    fill(
        &mut cluster,
        a,
        (0..2000).map(|it| beside(&key, it)),
        &"m".repeat(1000),
    );
    cluster.run_for(seconds(15));
    cluster.wipe(c);
    cluster.start(c);
    let mut before = 0;
    for _ in 0..6 {
        cluster.run_for(seconds(5));
        let fetched = cluster.node(c).unwrap().counters().fetched_bytes;
        let rate = (fetched - std::mem::replace(&mut before, fetched)) / 5;
        assert!(rate <= CAP / 2, "it fetched {rate} bytes a second");
    }
    assert_eq!(
        catching_up(&cluster, c),
        Some(0),
        "it has fetched {before} bytes"
    );
    cluster.finish();
}

/// The mug is on all three. If C counted its walk of A, its answers would be from a copy with no mug.
#[test]
fn a_walk_whose_source_loses_its_disk_does_not_count() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), crate::three());
    fill(&mut cluster, a, [key.clone()].into_iter(), "mug");
    cluster.isolate(&[b]);
    cluster.wipe(c);
    cluster.hold(|item| item.answers_pull());
    cluster.start(c);
    assert!(cluster.run_until(seconds(20), |it| !it.held().is_empty()));
    cluster.wipe(a);
    cluster.take_held();
    cluster.release();
    cluster.start(a);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(c, &key), "refused");
    cluster.finish();
}

/// Its planted bug blinds pulls, so that only the trees can tell.
#[test]
fn a_replica_that_missed_writes_has_only_those_fetched_within_three_rounds_of_repair() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), crate::three());
    fill(&mut cluster, a, (0..200).map(|it| beside(&key, it)), "mug");
    cluster.isolate(&[c]);
    // Until it is found silent, writes wait for it in the channel.
    cluster.save(a, &cart("first"), add("mug", 1));
    cluster.run_for(seconds(5));
    let missed = [0, 1, 2].map(|it| beside(&key, it));
    (missed.iter()).for_each(|it| _ = cluster.save(a, it, add("pen", 1)));
    cluster.run_for(seconds(3));

    cluster.heal();
    cluster.run_for(3 * cluster.shape().repair_interval);
    assert!(
        missed
            .iter()
            .all(|it| cluster.stored(c, it).has_line(b"pen"))
    );
    assert_eq!(cluster.node(c).unwrap().counters().rows_fetched, 3);
    cluster.finish();
    // Each side walks for itself, so the others may have fetched the same three.
    for host in cluster.hosts() {
        let counters = cluster.node(host).unwrap().counters();
        assert!(
            counters.rows_fetched <= 3,
            "only the rows that differ are sent"
        );
        assert_eq!(counters.rows_mended, if host == c { 3 } else { 0 });
    }
}
