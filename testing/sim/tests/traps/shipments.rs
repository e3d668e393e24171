//! A node that moves in takes a large partition by the table, while writes go on among its rows.

use cartwheel_checker::Write;
use cartwheel_protocol::{Counters, Meaning};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, millis, seconds};

use crate::known_issues::add_once;
use crate::{beside, cart_bound_for};

const ROWS: usize = 3000;
const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// Three owners of a partition of about 2 MB, which makes several tables.
fn filled() -> (Cluster, Vec<Key>) {
    filled_with_cache(1 << 20)
}

fn filled_with_cache(cache_bytes: usize) -> (Cluster, Vec<Key>) {
    let shape = Shape {
        nodes_per_dc: 1,
        cache_bytes,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let first = cart_bound_for(&cluster, &["a2"]);
    let keys = Vec::from_iter((0..ROWS).map(|it| beside(&first, it)));
    let write = || Write {
        w: 3,
        ..add(&"mug".repeat(200), 1)
    };
    for write in Vec::from_iter(keys.iter().map(|key| cluster.begin(A, key, write()))) {
        cluster.wait(write);
    }
    cluster.run_for(seconds(3));
    (cluster, keys)
}

fn counted(cluster: &Cluster, host: Host, count: fn(&Counters) -> u64) -> u64 {
    cluster.node(host).map_or(0, |it| count(&it.counters()))
}

/// If the trees of `host` were wrong, its peers' would differ from them for ever.
fn assert_has_all(cluster: &mut Cluster, host: Host, keys: &[Key]) {
    cluster.settle();
    cluster.run_for(seconds(5));
    assert!((keys.iter()).all(|key| cluster.stored(host, key) == cluster.stored(B, key)));
    let scanned = counted(cluster, B, |it| it.rows_scanned);
    cluster.order_repair(host);
    cluster.run_for(seconds(5));
    assert_eq!(counted(cluster, B, |it| it.rows_scanned), scanned);
}

/// Adds to one of the keys every millisecond, until `has_ended`.
fn write_until(cluster: &mut Cluster, keys: &[Key], has_ended: impl Fn(&Cluster) -> bool) {
    let mut writes = Vec::new();
    for key in keys.iter().cycle().step_by(7).take(10_000) {
        writes.push(cluster.begin(B, key, add("pen", 1)));
        if cluster.run_until(millis(1), |it| has_ended(it)) {
            break;
        }
    }
    assert!(has_ended(cluster), "it never came to that");
    for write in writes {
        cluster.wait(write);
    }
}

fn votes(host: Host) -> impl Fn(&Cluster) -> bool {
    move |cluster| {
        counted(cluster, host, |it| it.rows_shipped) > 0
            && (cluster.node(host)).is_some_and(|it| it.status().catching_up == 0)
    }
}

#[test]
fn an_empty_disk_is_refilled_by_the_table_and_no_peer_reads_those_rows_again() {
    let (mut cluster, keys) = filled();
    let pulled = counted(&cluster, A, |it| it.keys_pulled);
    cluster.wipe(C);
    cluster.start(C);
    assert_has_all(&mut cluster, C, &keys);
    assert!(counted(&cluster, C, |it| it.rows_shipped) > ROWS as u64 * 9 / 10);
    assert!(counted(&cluster, A, |it| it.keys_pulled) - pulled < ROWS as u64 / 10);
}

/// Its peers' cursors are in its log, though they are no good any more.
#[test]
fn a_disk_that_is_refilled_among_writes_does_not_seem_to_have_been_put_back() {
    let (mut cluster, keys) = filled();
    cluster.wipe(C);
    cluster.start(C);
    write_until(&mut cluster, &keys, votes(C));
    assert_has_all(&mut cluster, C, &keys);
    assert_eq!(counted(&cluster, C, |it| it.log_forks), 0);
}

#[test]
fn a_joiner_keeps_the_writes_that_it_stores_among_the_rows_of_a_shipment() {
    let (mut cluster, keys) = filled();
    let joiner = cluster.join(0);
    write_until(&mut cluster, &keys, votes(joiner));
    assert_has_all(&mut cluster, joiner, &keys);
}

#[test]
fn a_shipment_goes_on_after_either_end_crashes_at_any_moment() {
    let (mut cluster, keys) = filled();
    for (victim, wait) in (0..12).map(|it| ([C, C, A][it % 3], 1 + 3 * it as u64)) {
        cluster.wipe(C);
        cluster.start(C);
        let has_begun = |it: &Cluster| counted(it, C, |it| it.fetched_bytes) > 600_000;
        assert!(cluster.run_until(seconds(20), |it| has_begun(it)));
        let write = cluster.begin(B, &keys[wait as usize], add("hat", 1));
        cluster.run_for(millis(wait));
        cluster.crash(victim);
        cluster.start(victim);
        cluster.wait(write);
        assert_has_all(&mut cluster, C, &keys);
    }
}

/// Both were empty when they took their cursors in each other's logs.
#[test]
fn two_disks_that_are_refilled_together_do_not_seem_to_have_been_put_back() {
    let (mut cluster, keys) = filled();
    cluster.hold(|item| item.from == A && item.means(Meaning::AnswersPull));
    for host in [B, C] {
        cluster.wipe(host);
        cluster.start(host);
    }
    cluster.run_for(seconds(3));
    cluster.release();
    write_until(&mut cluster, &keys, |it| votes(B)(it) && votes(C)(it));
    assert_has_all(&mut cluster, C, &keys);
    assert_eq!(
        [B, C].map(|it| counted(&cluster, it, |it| it.log_forks)),
        [0, 0]
    );
}

/// C's only table is on its disk, and C has not been told. It has found the carts that are returned to be missing.
fn in_a_fill() -> (Cluster, Vec<Key>, Vec<Key>) {
    let (mut cluster, keys) = filled_with_cache(16 << 20);
    cluster.wipe(C);
    cluster.hold_fills(C);
    cluster.start(C);
    assert!(cluster.run_until(seconds(20), |it| it.is_filling(C)));
    // A walk scans only the leaves that count some row.
    let first = cart_bound_for(&cluster, &["a2"]);
    for number in ROWS..ROWS + 300 {
        cluster.save(B, &beside(&first, number), add("hat", 1));
    }
    // The repair that follows a read would bring the row.
    cluster.hold_if_any(|item| item.to == C && item.means(Meaning::PushesRows));
    let missed = Vec::from_iter(keys.iter().step_by(100).cloned());
    cluster.read_any_copy();
    missed.iter().for_each(|key| _ = cluster.read(C, key));
    cluster.take_held();
    cluster.release();
    cluster.make_fills(C);
    (cluster, keys, missed)
}

fn lacking_mugs(cluster: &Cluster, keys: &[Key]) -> usize {
    let mug = "mug".repeat(200);
    let lacks = |key: &&Key| !cluster.row_on_disk(C, key).has_line(mug.as_bytes());
    keys.iter().filter(lacks).count()
}

/// Has writes replace shipped rows, and then lets the fill end, or C crash.
fn write_over_shipped_rows(mut cluster: Cluster, keys: &[Key], missed: &[Key], crashes: bool) {
    let has_vote = |it: &Cluster| it.node(C).unwrap().status().catching_up == 0;
    assert_eq!(lacking_mugs(&cluster, keys), 0);
    for key in missed {
        cluster.save(
            B,
            key,
            Write {
                w: 3,
                ..add("pen", 1)
            },
        );
    }
    assert!(lacking_mugs(&cluster, keys) > 0, "no row was replaced");
    assert!(!has_vote(&cluster), "it votes with rows that have shrunk");
    if crashes {
        cluster.crash(C);
        cluster.start(C);
    }
    cluster.end_fills(C);
    assert!(cluster.run_until(seconds(30), has_vote));
    // What it has merged reaches its disk, and nothing else does.
    let cuts = cluster.isolate(&[C]);
    cluster.run_for(millis(200));
    assert_eq!(lacking_mugs(&cluster, keys), 0);
    assert!((missed.iter()).all(|it| cluster.row_on_disk(C, it) == cluster.row_on_disk(B, it)));
    cuts.into_iter().for_each(|it| cluster.mend(it));
    assert_has_all(&mut cluster, C, keys);
}

#[test]
fn a_shipped_row_that_a_write_replaces_is_mended_before_the_node_votes() {
    for crashes in [false, true] {
        let (cluster, keys, missed) = in_a_fill();
        write_over_shipped_rows(cluster, &keys, &missed, crashes);
    }
}

/// The shipment ends with its source's session, and the fill goes on. New walks would find the rows on disk.
#[test]
fn no_walk_passes_over_a_shipped_row_that_a_write_may_yet_replace() {
    for crashes in [false, true] {
        let (mut cluster, keys, missed) = in_a_fill();
        cluster.restart(A);
        cluster.restart(B);
        cluster.run_for(seconds(15));
        write_over_shipped_rows(cluster, &keys, &missed, crashes);
    }
}

#[test]
fn a_row_whose_idempotency_key_is_remembered_comes_with_that() {
    let (mut cluster, keys) = filled();
    let keyed = Vec::from_iter(keys.iter().step_by(100));
    let writes = Vec::from_iter(keyed.iter().map(|_| add_once("pen")));
    for (key, write) in keyed.iter().zip(&writes) {
        cluster.save(A, key, write.clone());
    }
    cluster.run_for(seconds(3));
    cluster.wipe(C);
    cluster.start(C);
    assert_has_all(&mut cluster, C, &keys);
    assert!(counted(&cluster, C, |it| it.rows_shipped) > 0);
    assert_eq!(
        counted(&cluster, C, |it| it.receipts_fetched),
        keyed.len() as u64
    );
}
