//! Owners pull what they have missed by each other's logs, and learn what is on every disk.

mod backlogs;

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

#[test]
fn a_restarted_owner_catches_up_by_its_cursors_even_if_its_sources_have_restarted_too() {
    for restarted in [&[][..], &[0], &[0, 1]] {
        let mut cluster = without_tree_repair();
        let keys = stock(&mut cluster, 0, 500);
        cluster.crash(2);
        for key in &keys[..5] {
            cluster.save(0, key, add("pen", 1));
        }
        cluster.run_for(seconds(100));
        restarted.iter().for_each(|host| cluster.restart(*host));
        let before = cluster.counters();
        cluster.start(2);
        assert!(
            cluster.run_until(seconds(10), |it| it.node(2).unwrap().status().catching_up
                == 0)
        );
        cluster.run_for(millis(50));
        assert!(
            keys[..5]
                .iter()
                .all(|key| cluster.stored(2, key).has_line(b"pen")),
            "it voted too soon"
        );
        let grown = |name| cluster.counters().get(name) - before.get(name);
        assert_eq!((grown("rows_fetched"), grown("rows_scanned")), (5, 0));
        cluster.finish();
    }
}

#[test]
fn repair_walks_no_tree_for_the_writes_that_are_in_flight() {
    let (mut cluster, _) = three();
    let keys = stock(&mut cluster, 0, 500);
    let before = cluster.counters();
    for key in keys.iter().cycle().take(5000) {
        cluster.begin(0, key, add("pen", 1));
        cluster.run_for(millis(5));
    }
    let grown = |name| cluster.counters().get(name) - before.get(name);
    assert!(grown("repairs") >= 6);
    assert_eq!(grown("rows_scanned"), 0);
}

#[test]
fn a_hint_that_comes_after_a_notice_is_not_let_go_on_its_release() {
    let key = cart("k");
    let (mut cluster, owners) = crate::nine(&key);
    let side = crate::neighbours(&cluster, owners[0]);
    cluster.isolate(&side);
    cluster.save(side[0], &key, add("mug", 1));
    let is_write = move |item: &cartwheel_sim::Item| {
        owners.contains(&item.to) && !item.is_background() && item.perhaps().is_work()
    };
    cluster.hold(move |item| item.releases() && side.contains(&item.to) || is_write(item));
    cluster.mend_all();
    cluster.run_for(seconds(15));
    let late = beside(&key, 1);
    cluster.save(side[0], &late, add("pen", 1));
    let holders = cluster.holders(&late);
    for item in cluster
        .take_held()
        .into_iter()
        .filter(|it| it.is_background())
    {
        cluster.deliver(item);
    }
    cluster.run_for(millis(50));
    assert!(
        side.iter()
            .all(|host| cluster.stored(*host, &key).is_empty())
    );
    let kept = side.iter().filter(|host| holders.contains(host));
    assert!(kept.clone().count() > 0);
    assert!(
        kept.clone()
            .all(|host| !cluster.stored(*host, &late).is_empty()),
        "it was let go"
    );
    cluster.finish();
}

fn has_all_once_it_votes(cluster: &mut Cluster, host: Host, keys: &[Key]) -> bool {
    let partition = cluster.layout().partition_of(&keys[0]);
    let votes = |it: &Cluster| {
        it.node(host)
            .unwrap()
            .voting_partitions()
            .any(|it| it == partition)
    };
    assert!(cluster.run_until(seconds(5), |it| !votes(it)));
    assert!(cluster.run_until(seconds(60), votes));
    cluster.run_for(millis(50));
    keys.iter()
        .all(|key| cluster.stored(host, key).has_line(b"mug"))
}

#[test]
fn a_salvaged_disk_keeps_no_cursor() {
    let mut cluster = without_tree_repair();
    let empty = cluster.snapshot(2);
    let keys = stock(&mut cluster, 0, 200);
    cluster.damage(&empty, 0.05);
    assert!(has_all_once_it_votes(&mut cluster, 2, &keys));
    cluster.finish();
}

#[test]
fn an_owner_that_gets_a_partition_back_has_no_cursor_for_the_rows_that_it_dropped() {
    let mut cluster = without_tree_repair();
    let keys = [crate::cart_bound_for(&cluster, &["a2"])];
    cluster.save(0, &keys[0], add("mug", 1));
    cluster.run_for(seconds(3));
    let successor = cluster.join(0);
    assert!(cluster.run_until(seconds(10), |it| it.stored(0, &keys[0]).is_empty()));
    assert!(cluster.remove(successor, 0));
    assert!(has_all_once_it_votes(&mut cluster, 0, &keys));
    cluster.finish();
}
