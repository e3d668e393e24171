//! A round of settling ends only when every owner that is here has what was saved before it began.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, Snapshot, add, cart, millis, seconds};

use crate::{neighbours, nine, three};

/// Asks again and again, as an export does. Gives the number of peers that `host` waits for in the end.
fn awaited_after_a_while(cluster: &mut Cluster, host: Host) -> usize {
    let mut awaited = 0;
    for step in 0..100 {
        awaited = cluster.peers_awaited(host, millis(101 * step));
        cluster.run_for(millis(100));
    }
    awaited
}

fn save_apart(cluster: &mut Cluster, side: &[Host], key: &Key) {
    cluster.isolate(side);
    let saved = cluster.save(side[0], key, add("mug", 1));
    assert_eq!(cluster.says(saved), "saved (degraded)");
}

#[test]
fn a_fallback_waits_until_the_owners_that_are_here_have_its_hints() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_apart(&mut cluster, &fallbacks, &key);
    cluster.crash(c);
    cluster.mend_all();
    // It owns nothing together with the owner beside it, so only its hint makes it wait for that one.
    cluster.isolate(&[a]);
    let without_two = awaited_after_a_while(&mut cluster, fallbacks[0]);
    cluster.mend_all();
    assert_eq!(awaited_after_a_while(&mut cluster, fallbacks[0]), 1);
    assert_eq!(
        without_two, 2,
        "it did not wait for an owner that lacked its hint"
    );
    assert!([a, b].iter().all(|it| cluster.holders(&key).contains(it)));
}

#[test]
fn an_owner_waits_until_it_has_what_only_another_owner_and_a_dead_fallback_had() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallback = neighbours(&cluster, a)[0];
    save_apart(&mut cluster, &[a, fallback], &key);
    cluster.crash(fallback);
    cluster.mend_all();
    for step in 0.. {
        assert!(step < 1000, "the round did not end");
        // The dead one may own other partitions together with this one.
        if cluster.peers_awaited_but(b, fallback, millis(11 * step)) == 0 {
            break;
        }
        cluster.run_for(millis(10));
    }
    assert!(cluster.holders(&key).contains(&b));
}

/// An operator who sees "settled" may give up the next disk, which must then not have the only copy.
fn lose_the_only_hints(lose: impl Fn(&mut Cluster, Host, Snapshot)) {
    let shape = Shape {
        repair_interval: seconds(3600),
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let owner = cluster.owners(&key)[0];
    let fallback = neighbours(&cluster, owner)[0];
    let old_disk = cluster.snapshot(fallback);
    save_apart(&mut cluster, &[fallback, owner], &key);
    cluster.crash(fallback);
    cluster.run_for(seconds(20));
    cluster.hold(move |item| item.from == owner && item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(20));
    assert_eq!(cluster.holders(&key).len(), 2);

    lose(&mut cluster, fallback, old_disk);
    assert_owners_have_it_once_settled(&mut cluster, &key);
}

/// The rows of the one owner that has the write are being held.
fn assert_owners_have_it_once_settled(cluster: &mut Cluster, key: &Key) {
    let is_settled = |cluster: &Cluster| {
        let nodes = Vec::from_iter(cluster.hosts().filter_map(|host| cluster.node(host)));
        let digest = nodes[0].members().digest();
        (nodes.iter()).all(|node| node.status().settled && node.members().digest() == digest)
    };
    if !cluster.run_until(seconds(30), is_settled) {
        cluster.release();
        assert!(cluster.run_until(seconds(120), is_settled));
    }
    let holders = cluster.holders(key);
    assert!(
        cluster.owners(key).iter().all(|it| holders.contains(it)),
        "the cluster was settled while an owner lacked a saved write"
    );
}

#[test]
fn owners_are_not_settled_until_they_have_a_write_whose_hints_were_wiped() {
    lose_the_only_hints(|cluster, fallback, _| {
        cluster.wipe(fallback);
        cluster.start(fallback);
    });
}

#[test]
fn owners_are_not_settled_until_they_have_a_write_whose_hints_were_on_a_removed_node() {
    lose_the_only_hints(|cluster, fallback, _| {
        let via = neighbours(cluster, fallback)[0];
        assert!(cluster.remove(fallback, via));
    });
}

#[test]
fn owners_are_not_settled_until_they_have_a_write_whose_hints_were_rolled_back() {
    lose_the_only_hints(|cluster, fallback, old_disk| {
        cluster.roll_back(old_disk);
        cluster.start(fallback);
    });
}

/// It takes writes before it has moved in, so not all of its rows come from the other owners.
#[test]
fn owners_are_not_settled_until_they_have_a_write_that_only_an_owner_that_was_moving_in_had() {
    let arrivals: [fn(&mut Cluster) -> Host; 2] = [
        |cluster| cluster.join(0),
        |cluster| {
            cluster.wipe(0);
            cluster.start(0);
            0
        },
    ];
    for arrive in arrivals {
        let shape = Shape {
            repair_interval: seconds(3600),
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        let mut keys = (0..).map(|number| cart(&format!("k{number}")));
        for key in keys.by_ref().take(100) {
            cluster.save(0, &key, add("pen", 1));
        }
        cluster.run_for(seconds(2));
        let owner = arrive(&mut cluster);
        cluster.hold(move |item| {
            [item.from, item.to].contains(&owner) && item.is_background() && item.carries_rows()
        });
        cluster.run_for(seconds(20));

        let is_its_own = |key: &Key| cluster.owners_at(owner, key).contains(&owner);
        let key = keys.find(is_its_own).unwrap();
        let is_beside = |host: &Host| *host != 0 && cluster.dc(*host) == cluster.dc(owner);
        let fallback = cluster.hosts().find(is_beside).unwrap();
        save_apart(&mut cluster, &[fallback, owner], &key);
        cluster.hold(move |item| [item.from, item.to].contains(&owner) && item.carries_rows());
        cluster.crash(fallback);
        cluster.run_for(seconds(20));
        cluster.mend_all();
        cluster.run_for(seconds(20));
        assert_eq!(cluster.holders(&key).len(), 2);

        cluster.wipe(fallback);
        cluster.start(fallback);
        cluster.run_for(seconds(30));
        cluster.hold(move |item| item.from == owner && item.carries_rows());
        for item in cluster.take_held().into_iter().filter(|it| it.to == owner) {
            cluster.deliver(item);
        }
        assert_owners_have_it_once_settled(&mut cluster, &key);
    }
}

/// The restarted owner cannot vote until the third is back.
#[test]
fn a_lost_disk_leaves_no_node_waiting_for_an_owner_that_cannot_vote() {
    let (mut cluster, [down, restarted, third]) = nine(&cart("k"));
    cluster.crash(down);
    cluster.restart(restarted);
    cluster.run_for(seconds(30));
    let [lost, _] = neighbours(&cluster, third);
    cluster.crash(lost);
    assert!(cluster.remove(lost, third));
    cluster.run_for(seconds(60));
    assert!(!cluster.node(third).unwrap().status().lacks_rows);
}

#[test]
fn a_round_of_settling_ends_although_another_client_keeps_asking_for_a_new_one() {
    let (mut cluster, [a, ..]) = three();
    let has_ended = (1..=600).any(|step| {
        cluster.run_for(millis(99));
        cluster.peers_awaited(a, millis(0));
        cluster.run_for(millis(1));
        cluster.peers_awaited(a, millis(100 * step)) == 0
    });
    assert!(has_ended, "the export's round never ends");
}

/// Nothing fails here, and nothing moves. One write in ten is sent through two nodes at once.
#[test]
fn a_healthy_cluster_is_settled_although_retries_keep_racing() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let mut was_settled = false;
    for step in 0..2000 {
        let key = cart(&format!("k{}", step / 20));
        let write = Write {
            idempotency_key: Some(step as u64),
            ..add("mug", 1)
        };
        if step % 10 == 0 {
            cluster.begin((step + 4) % 9, &key, write.clone());
        }
        cluster.begin(step % 9, &key, write);
        cluster.run_for(millis(5));
        let mut nodes = cluster.hosts().filter_map(|host| cluster.node(host));
        was_settled |= step >= 200 && nodes.all(|node| node.status().settled);
    }
    assert!(was_settled, "the nodes were never settled together");
}

#[test]
fn a_cluster_with_a_data_center_drained_is_settled_under_keyed_writes_after_a_restart() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let (staying, west): (Vec<_>, Vec<_>) =
        cluster.hosts().partition(|host| cluster.dc(*host) != 2);
    for host in west {
        assert!(cluster.leave(host, host));
    }
    for key in 0..500 {
        cluster.begin(0, &cart(&format!("k{key}")), add("mug", 1));
    }
    cluster.settle();
    cluster.restart(1);
    cluster.settle();
    let mut settled = 0;
    for step in 0..2000 {
        let write = Write {
            idempotency_key: Some(step as u64),
            ..add("mug", 1)
        };
        cluster.begin(staying[step % 6], &cart(&format!("k{}", step % 500)), write);
        cluster.run_for(millis(5));
        let mut nodes = staying.iter().filter_map(|host| cluster.node(*host));
        settled += usize::from(step >= 200 && nodes.all(|node| node.status().settled));
    }
    assert_eq!(settled, 1800, "the nodes were often not settled");
}
