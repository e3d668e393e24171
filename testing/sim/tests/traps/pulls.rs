//! Owners pull what they have missed by each other's logs, and learn what is on every disk.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

use crate::{beside, three};

/// Saves carts of one partition on all three owners.
fn stock(cluster: &mut Cluster, via: Host, count: usize) -> Vec<Key> {
    let keys = Vec::from_iter((0..count).map(|number| beside(&cart("k"), number)));
    for key in &keys {
        cluster.begin(
            via,
            key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        cluster.run_for(millis(2));
    }
    cluster.run_for(seconds(5));
    keys
}

/// Saves a write, and gives a batch that has it at `host`.
fn save_in_batch(cluster: &mut Cluster, host: Host, key: &Key) -> u64 {
    cluster.save(host, key, add("pen", 1));
    let node = cluster.node(host).unwrap();
    let last_synced = || (1..).find(|it| !node.is_synced(*it)).unwrap() - 1;
    node.awaited_batch().unwrap_or_else(last_synced)
}

fn is_everywhere(cluster: &Cluster, host: Host, key: &Key, batch: u64) -> bool {
    let partition = cluster.layout().partition_of(key);
    cluster.node(host).unwrap().everywhere_through(partition) >= Some(batch)
}

fn without_tree_repair() -> Cluster {
    let shape = Shape {
        nodes_per_dc: 1,
        repair_interval: seconds(3600),
        percent_cold: 50,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

#[test]
fn an_owner_that_was_cut_off_is_sent_what_it_missed_and_nothing_is_searched() {
    let mut cluster = without_tree_repair();
    let keys = stock(&mut cluster, 0, 500);
    cluster.isolate(&[2]);
    // Until it is found silent, writes wait for it in the channel.
    cluster.save(0, &cart("first"), add("mug", 1));
    cluster.run_for(seconds(5));
    for key in &keys[..5] {
        cluster.save(0, key, add("pen", 1));
    }
    // The log is not trimmed meanwhile.
    cluster.run_for(seconds(100));
    let before = cluster.counters();
    cluster.mend_all();
    cluster.run_for(seconds(10));
    assert!(
        keys[..5]
            .iter()
            .all(|key| cluster.stored(2, key).has_line(b"pen")),
        "it was not pulled"
    );
    let grown = |name| cluster.counters().get(name) - before.get(name);
    assert_eq!((grown("rows_fetched"), grown("rows_scanned")), (5, 0));
    cluster.finish();
}

#[test]
fn writes_in_flight_cause_no_fetch_and_are_soon_known_to_be_everywhere() {
    let (key, mut cluster) = (cart("k"), without_tree_repair());
    cluster.run_for(seconds(3));
    let mut batches = Vec::new();
    for _ in 0..500 {
        batches.push((cluster.now(), save_in_batch(&mut cluster, 0, &key)));
        let old = batches
            .iter()
            .rfind(|(at, _)| cluster.now() - *at > seconds(2));
        assert!(old.is_none_or(|(_, batch)| is_everywhere(&cluster, 0, &key, *batch)));
    }
    assert!(cluster.counters().get("keys_pulled") > 20);
    assert_eq!(cluster.counters().get("rows_fetched"), 0);
    cluster.finish();
}

#[test]
fn an_idle_cluster_pulls_nothing_and_its_logs_are_empty() {
    let (mut cluster, hosts) = three();
    stock(&mut cluster, 0, 100);
    cluster.run_for(seconds(60));
    let sent = cluster.count_if_any(|item| item.is_background());
    cluster.run_for(seconds(60));
    assert_eq!(sent.get(), 0);
    for host in hosts {
        assert!(cluster.node(host).unwrap().status().change_log_bytes < 200);
    }
}

#[test]
fn a_write_is_not_everywhere_while_an_owner_has_it_only_in_memory() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.run_for(seconds(3));
    cluster.hang_disk(c);
    let batch = save_in_batch(&mut cluster, a, &key);
    cluster.run_for(seconds(20));
    assert!(!is_everywhere(&cluster, a, &key, batch));
    cluster.finish();
    assert!(cluster.run_until(seconds(5), |it| is_everywhere(it, a, &key, batch)));
}

#[test]
fn nothing_is_everywhere_while_an_owner_does_not_vote() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    let batch = save_in_batch(&mut cluster, a, &key);
    cluster.run_for(seconds(5));
    assert!(is_everywhere(&cluster, a, &key, batch));
    cluster.cut(&[c], &[b]);
    cluster.restart(c);
    cluster.run_for(seconds(20));
    assert!(!is_everywhere(&cluster, a, &key, 0) && !is_everywhere(&cluster, c, &key, 0));
    cluster.finish();
}

/// The old disk's log grows past the place of the other owners' cursors.
#[test]
fn a_cursor_in_a_history_that_was_lost_passes_over_no_write() {
    let mut cluster = without_tree_repair();
    let keys = stock(&mut cluster, 0, 20);
    let alone = Write {
        w: 1,
        ..add("pen", 1)
    };
    let old_disk = cluster.snapshot(0);
    for key in &keys[..5] {
        cluster.save(0, key, add("cup", 1));
    }
    cluster.run_for(seconds(3));
    cluster.isolate(&[0]);
    cluster.roll_back(old_disk);
    cluster.start(0);
    for key in &keys[5..] {
        cluster.save(0, key, alone.clone());
    }
    cluster.mend_all();
    assert!(cluster.run_until(seconds(30), |it| is_everywhere(it, 0, &keys[0], 0)));
    assert!(cluster.counters().get("cursors_unknown") > 0);
    for host in [1, 2] {
        assert!(
            keys[5..]
                .iter()
                .all(|key| cluster.stored(host, key).has_line(b"pen"))
        );
    }
    cluster.finish();
}
