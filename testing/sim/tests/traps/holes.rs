//! Rows that a salvage could not read are never taken for rows that do not exist.

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, seconds};

use crate::cart_bound_for;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// Three owners with a mug in a cart, which would pass to three joiners. The ledger is off, since every copy is to be lost.
fn three_with_a_mug() -> (Cluster, Key) {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 64,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    (cluster, key)
}

fn lose_tables(cluster: &mut Cluster, hosts: &[Host]) {
    hosts.iter().for_each(|host| cluster.lose_tables(*host));
    hosts.iter().for_each(|host| cluster.start(*host));
}

fn strictly(cluster: &mut Cluster, via: Host, key: &Key) -> String {
    let read = cluster.read_with(
        via,
        key,
        Read {
            strict: true,
            ..Read::default()
        },
    );
    cluster.says(read)
}

#[track_caller]
fn assert_stays_refused(cluster: &mut Cluster, via: Host, key: &Key) {
    for _ in 0..30 {
        cluster.run_for(seconds(2));
        let said = strictly(cluster, via, key);
        assert!(said.starts_with("refused"), "{said}");
    }
}

#[track_caller]
fn assert_comes_to_show(cluster: &mut Cluster, via: Host, key: &Key, shown: &str) {
    cluster.settle();
    assert_eq!(strictly(cluster, via, key), shown);
}

#[test]
fn owners_that_all_have_holes_take_writes_and_show_nothing_until_the_loss_is_accepted() {
    let (mut cluster, key) = three_with_a_mug();
    lose_tables(&mut cluster, &[A, B, C]);
    assert_stays_refused(&mut cluster, A, &key);
    assert!(cluster.shows(A, &key).starts_with("refused"));
    let status = cluster.node(A).unwrap().status();
    assert_eq!((status.holed_partitions, status.settled), (64, false));
    cluster.save(A, &key, add("pen", 1));

    cluster.accept_losses();
    assert_comes_to_show(&mut cluster, A, &key, "1 pen");
    [A, B, C].into_iter().for_each(|host| cluster.restart(host));
    assert_comes_to_show(&mut cluster, A, &key, "1 pen");
}

#[test]
fn one_whole_owner_does_not_fill_the_holes_of_two() {
    let (mut cluster, key) = three_with_a_mug();
    cluster.isolate(&[C]);
    cluster.save(A, &key, add("pen", 1));
    lose_tables(&mut cluster, &[A, B]);
    cluster.mend_all();
    assert_stays_refused(&mut cluster, C, &key);
}

#[test]
fn holes_that_were_filled_stay_so_although_the_files_are_kept() {
    let (mut cluster, key) = three_with_a_mug();
    for host in [A, B, C] {
        lose_tables(&mut cluster, &[host]);
        assert_comes_to_show(&mut cluster, host, &key, "1 mug");
    }
    [A, B, C].into_iter().for_each(|host| cluster.restart(host));
    assert_comes_to_show(&mut cluster, A, &key, "1 mug");
}

#[test]
fn a_previous_owner_helps_to_fill_holes_in_the_place_of_its_heir() {
    let (mut cluster, key) = three_with_a_mug();
    cluster.lose_tables(A);
    cluster.join(1);
    cluster.run_for(seconds(10));
    cluster.restart(B);
    cluster.start(A);
    assert_comes_to_show(&mut cluster, A, &key, "1 mug");
}

#[test]
fn a_previous_owner_that_has_dropped_its_rows_fills_no_holes() {
    let (mut cluster, key) = three_with_a_mug();
    let heirs = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.settle();
    heirs[1..].iter().for_each(|host| cluster.wipe(*host));
    lose_tables(&mut cluster, &heirs[..1]);
    heirs[1..].iter().for_each(|host| cluster.start(*host));
    assert_stays_refused(&mut cluster, A, &key);
}

#[test]
fn new_owners_wait_for_the_holes_of_leavers_until_the_files_are_given_up() {
    let (mut cluster, key) = three_with_a_mug();
    lose_tables(&mut cluster, &[A, B, C]);
    let [heir, ..] = [0, 1, 2].map(|dc| cluster.join(dc));
    assert_stays_refused(&mut cluster, heir, &key);
    assert!([A, B, C].into_iter().all(|host| cluster.leave(host, heir)));
    assert_stays_refused(&mut cluster, heir, &key);
    [A, B, C]
        .into_iter()
        .for_each(|host| cluster.delete_unread_files(host));
    assert_comes_to_show(&mut cluster, heir, &key, "nothing");
}

#[test]
fn heirs_keep_the_holes_of_owners_that_are_removed() {
    let (mut cluster, key) = three_with_a_mug();
    lose_tables(&mut cluster, &[A, B, C]);
    let heirs = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(20));
    for host in [A, B, C] {
        assert!(cluster.remove(host, heirs[0]));
        cluster.run_for(seconds(5));
    }
    heirs.into_iter().for_each(|host| cluster.restart(host));
    assert_stays_refused(&mut cluster, heirs[0], &key);
    cluster.accept_losses();
    assert_comes_to_show(&mut cluster, heirs[0], &key, "nothing");
}

#[test]
fn holes_outlast_the_wiping_of_one_owner_after_another() {
    let (mut cluster, key) = three_with_a_mug();
    lose_tables(&mut cluster, &[A, B, C]);
    for host in [A, B, C] {
        cluster.run_for(seconds(20));
        cluster.wipe(host);
        cluster.start(host);
    }
    assert_stays_refused(&mut cluster, A, &key);
}

/// If none did, the backup would claim every write.
#[test]
fn a_node_tells_a_backup_of_its_holes_from_its_start_until_they_are_filled() {
    let (mut cluster, key) = three_with_a_mug();
    let has_holes = |cluster: &Cluster, host| cluster.node(host).unwrap().has_holes();
    lose_tables(&mut cluster, &[A]);
    assert_comes_to_show(&mut cluster, A, &key, "1 mug");
    assert!(!has_holes(&cluster, A));

    lose_tables(&mut cluster, &[A, B, C]);
    for _ in 0..20 {
        assert!([A, B, C].iter().all(|host| has_holes(&cluster, *host)));
        cluster.run_for(seconds(1));
    }
    cluster.accept_losses();
    cluster.settle();
    assert!(![A, B, C].iter().any(|host| has_holes(&cluster, *host)));
}
