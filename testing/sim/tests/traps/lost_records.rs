//! An owner that may have lost idempotency records gets them again before it votes.

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, millis, remove, seconds};

use crate::cart_bound_for;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

fn add_once(item: &str) -> Write {
    Write {
        idempotency_key: Some(1),
        ..add(item, 1)
    }
}

fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = Read {
        r,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(host, key, read);
    cluster.says(read)
}

/// The record is on A and B, which is safe. C gets the dots by repair.
fn save_without_c(cluster: &mut Cluster, key: &Key) {
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.save(A, key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.take_held();
    cluster.release();
    cluster.settle();
}

/// The retry is on B and C, and A's copy of it is slow.
fn retry_without_a(cluster: &mut Cluster, key: &Key) {
    cluster.hold(|item| item.to == A && item.may_bring_write());
    cluster.save(C, key, add_once("mug"));
    let shown = read_strictly(cluster, C, key, 3);
    assert_eq!(shown, "1 mug", "a retry counts twice");
    cluster.finish();
}

#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_a_wipe() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    save_without_c(&mut cluster, &key);
    cluster.wipe(B);
    cluster.start(B);
    cluster.settle();
    retry_without_a(&mut cluster, &key);
}

fn save_on_every_owner(cluster: &mut Cluster, key: &Key) {
    let write = Write {
        w: 3,
        ..add_once("mug")
    };
    cluster.save(A, key, write);
    cluster.run_for(seconds(5));
}

#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_two_wipes() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    save_on_every_owner(&mut cluster, &key);
    for host in [B, C] {
        cluster.wipe(host);
        cluster.start(host);
        cluster.settle();
    }
    retry_without_a(&mut cluster, &key);
}

#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_two_owners_are_removed() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    save_on_every_owner(&mut cluster, &key);
    let owners = cluster.owners(&key);
    let kept = owners[0];
    for &dead in &owners[1..] {
        assert!(cluster.remove(dead, kept));
        cluster.settle();
    }
    let heir = cluster
        .owners(&key)
        .into_iter()
        .find(|it| *it != kept)
        .unwrap();
    cluster.hold(move |item| item.to == kept && item.may_bring_write());
    cluster.save(heir, &key, add_once("mug"));
    assert_eq!(read_strictly(&mut cluster, heir, &key, 3), "1 mug");
    cluster.finish();
}

/// Each loses its disk before its successor has its records.
#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_two_predecessors_are_wiped() {
    for wiped_after in [seconds(1), seconds(10)] {
        let mut cluster = cluster_of(2);
        let key = cart_bound_for(&cluster, &["a3", "b3"]);
        save_on_every_owner(&mut cluster, &key);
        let [a, b, kept] = cluster.owners(&key).try_into().unwrap();
        let [heir, _] = [a, b].map(|predecessor| {
            cluster.hold(move |it| it.from == predecessor && it.answers_pull());
            let heir = cluster.join(cluster.dc(predecessor));
            cluster.run_for(wiped_after);
            cluster.wipe(predecessor);
            cluster.take_held();
            cluster.release();
            cluster.start(predecessor);
            cluster.settle();
            heir
        });
        cluster.hold(move |item| item.to == kept && item.may_bring_write());
        cluster.save(heir, &key, add_once("mug"));
        assert_eq!(read_strictly(&mut cluster, heir, &key, 3), "1 mug");
        cluster.finish();
    }
}

#[test]
fn a_wiped_owner_does_not_vote_until_it_has_the_records_that_every_owner_had() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    save_on_every_owner(&mut cluster, &key);
    cluster.wipe(B);
    cluster.hold(|item| item.answers_pull());
    cluster.start(B);
    cluster.run_for(seconds(20));
    assert_eq!(read_strictly(&mut cluster, C, &key, 3), "refused");
    cluster.finish();
}

/// The records take two pages. The first owner to be wiped restarts while it gets them, and the others then get them from it.
#[test]
fn every_record_of_a_busy_cart_outlives_each_of_the_disks_that_first_had_it() {
    let unwatched = Shape {
        nodes_per_dc: 1,
        audit: false,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    let add_all = |cluster: &mut Cluster, host| {
        for number in 0..4500 {
            let write = Write {
                idempotency_key: Some(number),
                w: 3,
                ..add("mug", 1)
            };
            cluster.begin(host, &key, write);
            cluster.run_for(millis(1));
        }
        cluster.run_for(seconds(5));
    };
    add_all(&mut cluster, A);
    cluster.wipe(B);
    cluster.start(B);
    let has_begun = |cluster: &Cluster| cluster.node(B).unwrap().counters().receipts_fetched > 0;
    assert!(cluster.run_until(seconds(60), has_begun));
    cluster.restart(B);
    cluster.settle();
    for host in [A, C] {
        cluster.wipe(host);
        cluster.start(host);
        cluster.settle();
    }
    add_all(&mut cluster, C);
    assert_eq!(read_strictly(&mut cluster, C, &key, 3), "4500 mug");
}

/// A restarts as well, so it must find its dormant records on its disk.
#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_a_rollback() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let old = cluster.snapshot(B);
    save_without_c(&mut cluster, &key);
    cluster.roll_back(old);
    cluster.crash(A);
    cluster.start(A);
    cluster.start(B);
    cluster.settle();
    retry_without_a(&mut cluster, &key);
}

/// B alone was given the write. The others pull it, and B then loses its disk.
#[test]
fn a_record_outlives_the_disk_that_was_delivering_it() {
    for is_wiped in [true, false] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let old = cluster.snapshot(B);
        let is_slow = |item: &Item| item.carries_write();
        cluster.hold(move |item| is_slow(item) || item.pulls_rows());
        cluster.save(
            B,
            &key,
            Write {
                w: 1,
                ..add_once("mug")
            },
        );
        cluster.run_for(seconds(10));
        cluster.hold_if_any(is_slow);
        assert!(cluster.run_until(seconds(60), |cluster| cluster.holders(&key).len() == 3));
        match is_wiped {
            true => cluster.wipe(B),
            false => cluster.roll_back(old),
        }
        cluster.take_held();
        cluster.release();
        cluster.start(B);
        cluster.settle();
        retry_without_a(&mut cluster, &key);
    }
}

/// The same, but a read has shown the write by then.
#[test]
fn a_record_that_a_read_has_shown_outlives_the_disk_that_it_came_from() {
    for is_wiped in [true, false] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let old = cluster.snapshot(B);
        let is_slow =
            |item: &Item| item.pushes_rows() || (item.to == C && item.perhaps().shares_records());
        cluster.hold(move |item| is_slow(item) || item.perhaps().may_bring_rows());
        let on_b = Write {
            w: 1,
            ..add_once("mug")
        };
        cluster.save(B, &key, on_b);
        assert_eq!(read_strictly(&mut cluster, B, &key, 3), "1 mug");
        cluster.hold(move |item| is_slow(item) || item.pulls_rows());
        cluster.run_for(seconds(10));
        cluster.hold_if_any(is_slow);
        assert!(cluster.run_until(seconds(60), |cluster| cluster.holders(&key).len() == 3));
        match is_wiped {
            true => cluster.wipe(B),
            false => cluster.roll_back(old),
        }
        cluster.take_held();
        cluster.release();
        cluster.start(B);
        cluster.settle();
        retry_without_a(&mut cluster, &key);
    }
}

#[test]
fn a_wiped_owner_does_not_vote_while_its_records_are_on_their_way() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    save_without_c(&mut cluster, &key);
    cluster.wipe(B);
    cluster.hold(|item| item.answers_pull());
    cluster.start(B);
    cluster.run_for(seconds(10));
    cluster.isolate(&[A]);
    cluster.save(C, &key, add_once("mug"));
    assert_eq!(read_strictly(&mut cluster, C, &key, 2), "refused");
    cluster.finish();
}

/// A alone has the attempt, and shows it to a degraded read. Only that read's context can take the record any further.
#[test]
fn a_retry_does_not_bring_back_an_item_that_only_a_degraded_read_of_a_lost_disk_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 mug (degraded)");
    cluster.wipe(A);
    cluster.mend_all();
    cluster.save(B, &key, remove(seen, "mug"));
    cluster.save(C, &key, add_once("mug"));
    cluster.finish();
    let left = read_strictly(&mut cluster, B, &key, 3);
    assert_eq!(left, "nothing", "a removed item is back for good");
}

/// No disk is lost, but the only owner that was given the first attempt is still cut off.
#[test]
fn a_removal_after_a_degraded_read_takes_the_retry_too() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    let seen = cluster.read(A, &key);
    cluster.save(C, &key, add_once("mug"));
    cluster.save(B, &key, remove(seen, "mug"));
    assert_eq!(read_strictly(&mut cluster, B, &key, 2), "nothing");
    cluster.finish();
}
