//! Reverted nodes save an edit under the dot of a forgotten write, which has been removed. The edit must keep its line, and
//! nothing may come back without a revert.

use cartwheel_checker::{Change, OperationId, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Host, Kind, Revert, Shape, add, cart, millis, object, put, remove, seconds, set,
};

use crate::collisions::{keep_the_lost_past_from_a, revert_with_the_witness, snapshot_after};
use crate::known_issues::{A, B, C};
use crate::unseen_reverts::{at_snapshot, in_the_end, on_every_owner};

/// A and B have forgotten a mug, and its removal.
fn reverted(key: &Key) -> Cluster {
    let mut cluster = at_snapshot(key, 1);
    cluster.save(A, key, on_every_owner("mug"));
    let read = cluster.read(A, key);
    cluster.save(A, key, remove(read, "mug"));
    revert_with_the_witness(&mut cluster, || at_snapshot(key, 1));
    cluster
}

/// They are cut off from C, and save a set of the pens under the mug's dot.
fn strand_a_set(cluster: &mut Cluster, key: &Key) {
    cluster.isolate(&[C]);
    let read = cluster.read(A, key);
    cluster.save(A, key, set(read, "pen", 5));
}

fn with_a_stranded_set(key: &Key) -> Cluster {
    let mut cluster = reverted(key);
    strand_a_set(&mut cluster, key);
    cluster
}

fn assert_keeps_its_line(cluster: &mut Cluster, key: &Key) {
    assert_eq!(in_the_end(cluster, key), "5 pen", "a saved set is lost");
}

#[test]
fn a_set_that_reverted_nodes_save_under_a_removed_dot_keeps_its_line() {
    let key = cart("k");
    // After a short cut, the set's delta is the first to reach C.
    for cut in [0, 60].map(seconds) {
        let mut cluster = with_a_stranded_set(&key);
        cluster.run_for(cut);
        assert_keeps_its_line(&mut cluster, &key);
    }
}

/// Their logs end before C's cursors, as those of old disks would.
#[test]
fn a_set_keeps_its_line_although_the_reverted_nodes_restart_before_they_find_out() {
    let key = cart("k");
    let mut cluster = with_a_stranded_set(&key);
    [A, B].into_iter().for_each(|host| cluster.restart(host));
    assert_keeps_its_line(&mut cluster, &key);
}

/// By then their logs have gone past C's cursors. They then change the cart, so that it is in neither log's earlier life.
#[test]
fn a_set_keeps_its_line_although_the_reverted_nodes_restart_much_later() {
    let key = cart("k");
    let mut cluster = with_a_stranded_set(&key);
    for number in 0..10 {
        cluster.save(A, &cart(&format!("other {number}")), add("hat", 1));
    }
    [A, B].into_iter().for_each(|host| cluster.restart(host));
    cluster.run_for(seconds(5));
    cluster.save(A, &key, add("hat", 1));
    let cart = in_the_end(&mut cluster, &key);
    assert_eq!(cart, "1 hat, 5 pen", "a saved set is lost");
}

#[test]
fn a_set_keeps_its_line_although_a_read_is_the_first_to_merge_the_two_histories() {
    let key = cart("k");
    let mut cluster = reverted(&key);
    keep_the_lost_past_from_a(&mut cluster);
    cluster.run_for(seconds(4));
    strand_a_set(&mut cluster, &key);
    cluster.run_for(seconds(5));
    cluster.hold(|item| item.answers_pull() || item.perhaps().carries_write());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    let every_owner = Read {
        r: 3,
        ..Read::default()
    };
    cluster.read_with(A, &key, every_owner);
    cluster.run_for(seconds(1));
    assert!(cluster.counters().get("read_repairs") > 0);
    cluster.release();
    assert_keeps_its_line(&mut cluster, &key);
}

/// Only C has met both histories, and it restarts before any proof has reached it.
#[test]
fn a_set_keeps_its_line_although_the_node_that_set_it_aside_restarts() {
    let key = cart("k");
    let mut cluster = with_a_stranded_set(&key);
    cluster.hold(|item| {
        (item.to != C && item.perhaps().answers_pull()) || (item.to == C && item.is(Kind::Reverted))
    });
    cluster.mend_all();
    assert!(cluster.run_until(seconds(30), |it| !it.stored(C, &key).has_line(b"pen")));
    cluster.run_for(millis(100));
    cluster.restart(C);
    cluster.release();
    assert_keeps_its_line(&mut cluster, &key);
}

/// The forgotten write is a sibling, which has been replaced.
#[test]
fn a_put_that_reverted_nodes_save_under_a_removed_dot_is_kept() {
    for do_they_restart in [false, true] {
        let key = object("k");
        let snapshot = || {
            snapshot_after(|cluster| {
                let nothing = cluster.read(A, &key);
                cluster.save(A, &key, put(Some(nothing), "first"));
            })
        };
        let mut cluster = snapshot();
        let nothing = cluster.read(A, &object("k")) - 2;
        let sibling = cluster.save(A, &key, put(Some(nothing), "sibling"));
        cluster.save(C, &key, put(Some(sibling), "later"));
        revert_with_the_witness(&mut cluster, snapshot);
        cluster.isolate(&[C]);
        let read = cluster.read(A, &key);
        cluster.save(A, &key, put(Some(read), "second"));
        if do_they_restart {
            [A, B].into_iter().for_each(|host| cluster.restart(host));
        }
        let versions = in_the_end(&mut cluster, &key);
        assert_eq!(versions, "1 later, 1 second", "a saved put is lost");
    }
}

fn deletion(context: OperationId) -> Write {
    Write {
        w: 1,
        changes: vec![Change::Delete],
        ..put(Some(context), "")
    }
}

/// Each copy then has one live that the other has dead, as a stranded put would leave them.
#[test]
fn siblings_that_are_deleted_on_two_sides_of_a_split_stay_so_after_a_revert() {
    let key = object("other");
    let snapshot = || {
        let mut cluster = at_snapshot(&cart("k"), 1);
        let nothing = cluster.read(A, &key);
        let siblings = ["first", "second"].map(|it| cluster.save(A, &key, put(Some(nothing), it)));
        cluster.run_for(seconds(1));
        assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(A)));
        (cluster, siblings)
    };
    let (mut cluster, siblings) = snapshot();
    cluster.run_for(seconds(2));
    cluster.revert(A, snapshot().0, Revert::ClockRunsOn);
    cluster.run_for(seconds(60));
    cluster.isolate(&[C]);
    cluster.run_for(seconds(15));
    cluster.save(A, &key, deletion(siblings[0]));
    cluster.save(C, &key, deletion(siblings[1]));
    cluster.run_for(seconds(60));
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions, "nothing", "a deleted version is back");
}

/// The delete's context leaves out the dead dots, which are many. So it leaves the first version on C's old disk, and the second
/// looks stranded.
fn delete_beside_an_old_disk(mut cluster: Cluster, home: Host) {
    let key = object("doc");
    let put_everywhere = |cluster: &mut Cluster, key, context, value: &str| {
        let write = Write {
            w: 3,
            ..put(Some(context), value)
        };
        cluster.save(home, key, write)
    };
    let nothing = cluster.read(A, &key);
    let first = put_everywhere(&mut cluster, &key, nothing, "first");
    cluster.run_for(seconds(2));
    let old_disk = cluster.snapshot(C);
    for number in 0..80 {
        let sibling = put_everywhere(&mut cluster, &key, nothing, &number.to_string());
        if number % 2 == 1 {
            cluster.save(A, &key, deletion(sibling));
        }
    }
    put_everywhere(&mut cluster, &key, first, "second");
    cluster.run_for(seconds(5));
    let read = cluster.read(A, &key);
    cluster.isolate(&[C]);
    cluster.roll_back(old_disk);
    cluster.start(C);
    cluster.run_for(seconds(15));
    cluster.save(C, &key, deletion(read));
    cluster.run_for(seconds(60));
    assert!(cluster.stored(C, &key).has_contents());
    in_the_end(&mut cluster, &key);
    cluster.run_for(seconds(60));
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions, "nothing", "a deleted version is back");
}

#[test]
fn a_deleted_version_stays_so_although_it_looks_stranded_beside_an_old_disk() {
    delete_beside_an_old_disk(at_snapshot(&cart("other"), 1), C);
}

/// The same node numbers the versions, but with actors that it has drawn since.
#[test]
fn a_deleted_version_that_looks_stranded_stays_so_after_an_earlier_revert() {
    let mut cluster = with_a_stranded_set(&cart("k"));
    assert_keeps_its_line(&mut cluster, &cart("k"));
    delete_beside_an_old_disk(cluster, A);
}

/// How [`reverted_around_a_deleted_put`] ends.
#[derive(Clone, Copy, PartialEq)]
pub enum Revival {
    AfterThePut,
    /// The same, and the hypervisor says so.
    Announced,
    /// The client sends it again.
    BeforeThePut,
}

/// A and B save a second version in the place of the first, beyond a cut. It is later deleted through C, which is then on a disk that
/// has only the first, with a context that leaves that out. A and B are then put back.
/// C remembers what it has heard from them, so the heal proves that.
pub fn reverted_around_a_deleted_put(key: &Key, revival: Revival) -> Cluster {
    let is_put_again = revival == Revival::BeforeThePut;
    let show_generation = |cluster: &mut Cluster, generation| {
        for host in [A, B].into_iter().filter(|_| revival == Revival::Announced) {
            cluster.set_generation(host, generation);
        }
    };
    let put_second = |cluster: &mut Cluster, first| {
        cluster.save(A, key, put(Some(first), "second"));
        cluster.run_for(seconds(1));
    };
    let snapshot = |has_the_put: bool| {
        let shape = Shape {
            nodes_per_dc: 1,
            audit: false,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        show_generation(&mut cluster, 0);
        let nothing = cluster.read(A, key);
        let first = cluster.save(A, key, put(Some(nothing), "first"));
        cluster.run_for(seconds(2));
        let old_disk = cluster.snapshot(C);
        for number in 0..80 {
            let sibling = cluster.save(A, key, put(Some(nothing), &number.to_string()));
            if number % 2 == 1 {
                cluster.save(A, key, deletion(sibling));
            }
        }
        cluster.isolate(&[C]);
        cluster.run_for(seconds(5));
        if has_the_put {
            put_second(&mut cluster, first);
        }
        let can_snapshot = |it: &Cluster| it.can_snapshot_machine(A) && it.can_snapshot_machine(B);
        assert!(cluster.run_until(seconds(1), can_snapshot));
        (cluster, first, old_disk)
    };
    let (mut cluster, first, old_disk) = snapshot(true);
    cluster.mend_all();
    cluster.run_for(seconds(15));
    let read = cluster.read(A, key);

    cluster.hold(|item| item.is_background());
    cluster.roll_back(old_disk);
    cluster.start(C);
    cluster.run_for(seconds(2));
    cluster.isolate(&[C]);
    cluster.run_for(seconds(15));
    cluster.take_held();
    cluster.release();
    cluster.save(C, key, deletion(read));
    assert!(cluster.stored(C, key).has_contents());

    [A, B].into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(millis(50));
    for host in [A, B] {
        cluster.revert(host, snapshot(!is_put_again).0, Revert::ClockGoesBack);
    }
    show_generation(&mut cluster, 1);
    if is_put_again {
        put_second(&mut cluster, first);
    }
    cluster
}

/// Every disk has just the row that it has if the put is not made again, and must stay deleted.
#[test]
fn a_put_that_is_made_again_after_a_revert_is_kept_although_its_like_was_deleted() {
    let key = object("doc");
    let [once, mut again] = [Revival::AfterThePut, Revival::BeforeThePut]
        .map(|it| reverted_around_a_deleted_put(&key, it));
    for host in [A, B, C] {
        assert_eq!(once.stored(host, &key), again.stored(host, &key));
    }
    let versions = in_the_end(&mut again, &key);
    assert_eq!(versions, "1 second", "a saved put is lost");
}

/// The nodes number nothing more with their old actors, so the put cannot have been made again.
#[test]
fn a_deleted_version_stays_so_after_a_revert_that_the_hypervisor_announces() {
    let key = object("doc");
    let mut cluster = reverted_around_a_deleted_put(&key, Revival::Announced);
    let versions = in_the_end(&mut cluster, &key);
    assert_eq!(versions, "nothing", "a deleted version is back");
}
