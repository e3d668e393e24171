//! Joins and leaves during an outage.

use cartwheel_checker::Write;
use cartwheel_protocol::Pacing;
use cartwheel_ring::Phase;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

use crate::revocation::lists;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// The bytes that replay and repair move for 1,000 carts, which take ten writes a second for two minutes.
/// In an outage the third data center is cut off meanwhile. In churn a node joins the first, and one leaves the second.
fn bytes_moved(has_outage: bool, has_churn: bool) -> u64 {
    let mut cluster = Cluster::settled(
        Shape {
            partitions: 64,
            nodes_per_dc: 3,
            audit: false,
            ..Shape::default()
        },
        0,
    );
    let keys = Vec::from_iter((0..1000).map(|number| cart(&number.to_string())));
    for key in &keys {
        cluster.save(
            A,
            key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
    }
    cluster.settle();
    let moved = |cluster: &Cluster| {
        let counters = cluster.counters();
        counters.get("handoff_sent_bytes") + counters.get("fetched_bytes")
    };
    let before = moved(&cluster);
    if has_outage {
        cluster.isolate(&[C, C + 3, C + 6]);
    }
    cluster.run_for(seconds(10));
    let joiner = has_churn.then(|| cluster.join(0));
    if has_churn {
        assert!(cluster.leave(B + 3, A));
    }
    for key in keys.iter().cycle().take(1200) {
        cluster.begin(A, key, add("pen", 1));
        cluster.run_for(millis(100));
    }
    if let Some(joiner) = joiner {
        let phase = if has_outage {
            Phase::Leaving
        } else {
            Phase::Left
        };
        assert!(
            lists(&cluster, B, joiner, Phase::Active) && lists(&cluster, B, B + 3, phase),
            "the churn never happened"
        );
    }
    cluster.heal();
    cluster.settle();
    moved(&cluster) - before
}

#[test]
fn churn_during_an_outage_moves_no_more_than_twice_what_the_two_do_apart() {
    let apart = bytes_moved(true, false) + bytes_moved(false, true);
    let together = bytes_moved(true, true);
    assert!(
        together <= 2 * apart,
        "far more has moved than differs: {together} bytes, against {apart}"
    );
}

/// Its log has every row that it has fetched, and the other owners have them all.
#[test]
fn a_new_owner_does_not_list_its_rows_to_the_other_owners() {
    let shape = Shape {
        partitions: 64,
        repair_interval: seconds(60),
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    for number in 0..2000 {
        cluster.save(A, &cart(&number.to_string()), add("mug", 1));
    }
    cluster.run_for(seconds(30));
    let counts = |it: &Cluster| ["rows_fetched", "keys_pulled"].map(|name| it.counters().get(name));
    let before = counts(&cluster);
    cluster.join(0);
    assert!(cluster.leave(B, A));
    cluster.run_for(seconds(30));
    let [moved, listed] = [0, 1].map(|it| counts(&cluster)[it] - before[it]);
    assert!(moved > 500, "{moved} rows have moved");
    assert!(
        listed < moved / 10,
        "{listed} keys were listed, for {moved} rows"
    );
}

/// Its disk hangs first, so the crash takes rows that it had fetched.
#[test]
fn a_new_owner_that_crashes_fetches_again_only_what_it_had_not_saved() {
    let pacing = Pacing {
        floor_bytes_per_second: 100_000,
        ceiling_bytes_per_second: 100_000,
        ..Pacing::default()
    };
    let shape = Shape {
        partitions: 8,
        nodes_per_dc: 1,
        pacing,
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    for number in 0..2000 {
        cluster.save(A, &cart(&number.to_string()), add(&"m".repeat(1000), 1));
    }
    cluster.settle();
    let joiner = cluster.join(0);
    let rows = |it: &Cluster| it.node(joiner).map_or(0, |it| it.status().owned_rows);
    let fetched = |it: &Cluster| it.node(joiner).unwrap().counters().rows_fetched;
    let is_synced = |it: &Cluster| it.node(joiner).unwrap().status().unsynced_bytes == 0;
    assert!(cluster.run_until(seconds(60), |it| rows(it) > 400 && is_synced(it)));
    let saved = rows(&cluster);
    cluster.hang_disk(joiner);
    assert!(cluster.run_until(seconds(60), |it| rows(it) > saved + 100));
    let held = rows(&cluster);

    cluster.crash(joiner);
    cluster.mend_disk(joiner);
    cluster.start(joiner);
    assert!(cluster.run_until(seconds(60), |it| rows(it) > 0));
    let kept = rows(&cluster) - fetched(&cluster);
    assert!(
        (saved..held).contains(&kept),
        "it had saved {saved} rows of {held}, and has kept {kept}"
    );
    cluster.settle();
    assert!(rows(&cluster) > held, "the move was over before the crash");
    assert_eq!(fetched(&cluster), rows(&cluster) - kept);
}
