//! A disk that has given way to an empty one may come back, with the only copies of a renewal.

use cartwheel_protocol::Level;
use cartwheel_ring::{Key, Step, Verb};
use cartwheel_sim::{Cluster, Host, Shape, cart, seconds};

use crate::expiry::{has_mug, mug_for};
use crate::known_issues::cluster_of;
use crate::neighbours;
use crate::renewals::{heal, renew};

/// Only the two hosts that are returned have the renewal.
fn renewed_in_a_cut(key: &Key, on_an_owner: bool) -> (Cluster, [Host; 2]) {
    let mut cluster = cluster_of(3);
    let [a, _, c] = cluster.owners(key).try_into().unwrap();
    let [d, e] = neighbours(&cluster, c);
    let holders = [if on_an_owner { c } else { e }, d];
    mug_for(seconds(10), &mut cluster, a, key);
    cluster.run_for(seconds(1));
    cluster.isolate(&holders);
    cluster.read_any_copy();
    renew(&mut cluster, holders[0], key, 86_400);
    (cluster, holders)
}

/// The holders start on empty disks, `gap` seconds apart, and later on their own.
fn mount_late(on_an_owner: bool, gap: u64, meanwhile: impl Fn(&mut Cluster, &Key)) {
    let key = cart("k");
    let (mut cluster, holders) = renewed_in_a_cut(&key, on_an_owner);
    let disks = holders.map(|host| cluster.snapshot(host));
    holders.into_iter().for_each(|host| cluster.wipe(host));
    cluster.mend_all();
    for host in holders {
        cluster.start(host);
        cluster.run_for(seconds(gap));
    }
    cluster.run_for(seconds(5));
    meanwhile(&mut cluster, &key);
    cluster.run_for(seconds(25));
    for (host, disk) in holders.into_iter().zip(disks) {
        cluster.roll_back(disk);
        cluster.start(host);
        cluster.run_for(seconds(gap));
    }
    heal(&mut cluster);
    cluster.run_for(seconds(120));
    let shown = cluster.shows(cluster.owners(&key)[0], &key);
    assert_eq!(shown, "1 mug", "a renewed cart was destroyed");
    assert_eq!(awaited(&cluster), [0]);
    cluster.finish();
}

#[test]
fn a_renewal_holds_although_both_its_nodes_start_on_empty_volumes_for_a_while() {
    for (on_an_owner, gap) in [(true, 0), (true, 15), (false, 0), (false, 15)] {
        mount_late(on_an_owner, gap, |_, _| {});
    }
}

#[test]
fn owners_that_restart_wait_for_the_volumes_that_others_saw_go() {
    mount_late(false, 0, |cluster, key| {
        (cluster.owners(key).into_iter()).for_each(|owner| cluster.restart(owner));
    });
}

fn awaited(cluster: &Cluster) -> Vec<usize> {
    let nodes = cluster.hosts().filter_map(|host| cluster.node(host));
    let mut counts = Vec::from_iter(nodes.map(|node| node.awaited_volumes().len()));
    counts.dedup();
    counts
}

/// Adds a mug that expires at once, and says whether it is destroyed in the usual time.
fn is_sweeping(cluster: &mut Cluster) -> bool {
    let key = cart("brief");
    let owner = cluster.owners(&key)[0];
    mug_for(seconds(1), cluster, owner, &key);
    cluster.run_for(seconds(12));
    !has_mug(cluster, owner, &key)
}

#[test]
fn carts_are_destroyed_once_the_volumes_are_given_up_and_no_sooner() {
    let key = cart("k");
    let (mut cluster, holders) = renewed_in_a_cut(&key, true);
    let owner = cluster.owners(&key)[0];
    holders.into_iter().for_each(|host| cluster.wipe(host));
    cluster.heal();
    cluster.run_for(seconds(4000));
    assert!(has_mug(&cluster, owner, &key));
    assert_eq!(awaited(&cluster), [2]);

    // One that misses the order must not bring the wait back.
    let [away, _] = neighbours(&cluster, owner);
    cluster.crash(away);
    cluster.give_up_volumes();
    cluster.start(away);
    cluster.run_for(seconds(20));
    assert!(!has_mug(&cluster, owner, &key));
    assert_eq!(awaited(&cluster), [0]);
}

#[test]
fn a_node_that_was_away_does_not_take_two_replacements_for_one_loss() {
    let mut cluster = cluster_of(3);
    let [away, first, second] = [1, 4, 7];
    for host in [first, second] {
        cluster.crash(away);
        cluster.wipe(host);
        cluster.start(host);
        cluster.run_for(seconds(20));
    }
    cluster.start(away);
    cluster.run_for(seconds(20));
    assert_eq!(awaited(&cluster), [0]);
    assert!(is_sweeping(&mut cluster));
}

#[test]
fn replacements_day_after_day_hold_up_no_sweep_although_some_node_is_always_down() {
    let mut cluster = cluster_of(3);
    for day in 0..9 {
        let (down, dead) = (day, (day + 4) % 9);
        cluster.crash(down);
        cluster.crash(dead);
        cluster.run_for(seconds(10));
        cluster.wipe(dead);
        cluster.start(dead);
        cluster.run_for(seconds(20));
        cluster.crash((day + 1) % 9);
        cluster.start(down);
        cluster.run_for(seconds(20));
        assert_eq!(awaited(&cluster), [0], "day {day}");
    }
    heal(&mut cluster);
    assert!(is_sweeping(&mut cluster));
}

#[test]
fn a_renewal_holds_if_one_of_its_nodes_is_removed_and_the_other_is_mounted_late() {
    let key = cart("k");
    let (mut cluster, [late, removed]) = renewed_in_a_cut(&key, false);
    let (owner, disk) = (cluster.owners(&key)[0], cluster.snapshot(late));
    cluster.wipe(late);
    assert!(cluster.remove(removed, owner));
    cluster.mend_all();
    cluster.run_for(seconds(20));
    cluster.start(late);
    cluster.run_for(seconds(90));
    cluster.roll_back(disk);
    cluster.start(late);
    heal(&mut cluster);
    let shown = cluster.shows(owner, &key);
    assert_eq!(shown, "1 mug", "a renewed cart was destroyed");
    assert!(is_sweeping(&mut cluster));
}

#[test]
fn members_that_are_removed_together_leave_nothing_to_wait_for() {
    let mut cluster = cluster_of(3);
    [4, 7].into_iter().for_each(|host| cluster.crash(host));
    [4, 7]
        .into_iter()
        .for_each(|host| assert!(cluster.remove(host, 0)));
    heal(&mut cluster);
    cluster.wipe(1);
    heal(&mut cluster);
    assert!(is_sweeping(&mut cluster));
}

/// They were replaced long ago, and the disks that hold the renewal are the ones that are now missing.
#[test]
fn disks_from_before_a_replacement_are_not_taken_for_the_awaited_ones() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let holders = neighbours(&cluster, cluster.owners(&key)[2]);
    let ancient = holders.map(|host| cluster.snapshot(host));
    for host in holders {
        cluster.wipe(host);
        heal(&mut cluster);
    }
    holders.into_iter().for_each(|host| cluster.crash(host));
    ancient.into_iter().for_each(|disk| cluster.roll_back(disk));
    heal(&mut cluster);
    assert_eq!(awaited(&cluster), [2]);
}

#[test]
fn volumes_that_went_before_an_upgrade_was_finished_are_awaited_before_and_after() {
    let shape = Shape {
        level: Level::V12,
        ..Shape::default()
    };
    for comes_back_first in [true, false] {
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape.clone(), 0));
        let holders = neighbours(&cluster, cluster.owners(&key)[2]);
        let disks = holders.map(|host| cluster.snapshot(host));
        holders.into_iter().for_each(|host| cluster.wipe(host));
        heal(&mut cluster);
        assert!(!is_sweeping(&mut cluster));
        let listed = cluster.node(0).unwrap().members().all().count();
        assert_eq!(listed, 9, "the last release cannot list an absence");
        if !comes_back_first {
            cluster.finish_upgrade();
            cluster.run_for(seconds(1));
            cluster.hosts().for_each(|host| cluster.restart(host));
            heal(&mut cluster);
            assert_eq!(awaited(&cluster), [2]);
        }
        disks.into_iter().for_each(|disk| cluster.roll_back(disk));
        heal(&mut cluster);
        assert!(is_sweeping(&mut cluster));
    }
}

#[test]
fn disks_that_are_replaced_one_at_a_time_hold_up_no_sweep() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    for host in [b, c] {
        cluster.wipe(host);
        heal(&mut cluster);
        cluster.run_for(seconds(15));
    }
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.run_for(seconds(12));
    assert!(!has_mug(&cluster, a, &key));
    cluster.finish();
}

#[test]
fn a_renewal_holds_however_late_both_its_volumes_come_back() {
    mount_late(true, 0, |cluster, _| cluster.run_for(seconds(90)));
}

#[test]
fn a_renewal_holds_although_every_node_restarts_while_both_its_volumes_are_away() {
    mount_late(true, 0, |cluster, _| {
        cluster.hosts().for_each(|host| cluster.restart(host));
    });
}

#[test]
fn a_new_data_center_does_not_wait_for_volumes() {
    let (mut cluster, [asked, b, c]) = crate::nine(&cart("k"));
    cluster.run_for(seconds(120));
    [b, c].into_iter().for_each(|host| cluster.wipe(host));
    [b, c].into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(15));
    cluster.change_datacenters(Verb::Add, 3, asked).unwrap();
    cluster.run_for(seconds(1));
    (0..3).for_each(|_| _ = cluster.join_with_care(3));
    assert!(cluster.run_until(seconds(40), |it| it.step_at(asked) >= Step::Second));
}

/// They start on empty disks five seconds apart, while no row travels, and well after the old deadline on their own.
fn go_in_turn(cluster: Cluster, key: &Key, hosts: [Host; 2], is_first_removed: bool) {
    go_in_turn_from(cluster, key, hosts, is_first_removed, |_| {});
}

/// `mount` may give the first another disk than an empty one.
fn go_in_turn_from(
    mut cluster: Cluster,
    key: &Key,
    hosts: [Host; 2],
    is_first_removed: bool,
    mount: impl FnOnce(&mut Cluster),
) {
    let mut mount = Some(mount);
    let disks = hosts.map(|host| cluster.snapshot(host));
    let held = key.clone();
    cluster.hold(move |item| item.carries_rows_of(&held));
    cluster.mend_all();
    for (place, host) in hosts.into_iter().enumerate() {
        cluster.wipe(host);
        mount.take().into_iter().for_each(|it| it(&mut cluster));
        match place == 0 && is_first_removed {
            true => assert!(cluster.remove(host, hosts[1])),
            false => cluster.start(host),
        }
        cluster.run_for(seconds(5));
    }
    // What the old disks had sent is lost with their links.
    let lagging = Vec::from_iter(cluster.hosts().filter(|it| !hosts.contains(it)));
    lagging.iter().for_each(|host| cluster.crash(*host));
    cluster.take_held();
    cluster.release();
    lagging.iter().for_each(|host| cluster.start(*host));
    cluster.run_for(seconds(90));
    for (host, disk) in hosts.into_iter().zip(disks).skip(is_first_removed.into()) {
        cluster.roll_back(disk);
        cluster.start(host);
    }
    heal(&mut cluster);
    let shown = cluster.shows(hosts[1], key);
    assert_eq!(shown, "1 mug", "a renewed cart was destroyed");
    assert!(is_sweeping(&mut cluster));
}

#[test]
fn a_renewal_holds_although_its_owners_go_in_turn_while_the_third_lags() {
    for is_first_removed in [false, true] {
        let (key, mut cluster) = (cart("k"), cluster_of(3));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        mug_for(seconds(30), &mut cluster, a, &key);
        cluster.run_for(seconds(1));
        cluster.isolate(&[c]);
        cluster.run_for(seconds(3));
        renew(&mut cluster, a, &key, 86_400);
        go_in_turn(cluster, &key, [a, b], is_first_removed);
    }
}

#[test]
fn a_degraded_renewal_holds_although_its_fallback_goes_and_then_its_owner() {
    let key = cart("k");
    let (cluster, [owner, fallback]) = renewed_in_a_cut(&key, true);
    go_in_turn(cluster, &key, [fallback, owner], false);
}

#[test]
fn refills_that_overlap_need_no_order_if_they_share_no_partition() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let owner = cluster.owners(&key)[0];
    let [other, _] = neighbours(&cluster, owner);
    mug_for(seconds(86_400), &mut cluster, owner, &key);
    cluster.run_for(seconds(1));
    cluster.hold(move |item| item.to == owner && item.carries_rows_of(&key));
    for host in [owner, other] {
        cluster.wipe(host);
        cluster.start(host);
        cluster.run_for(seconds(15));
        assert_eq!(awaited(&cluster), [0]);
    }
    cluster.release();
    heal(&mut cluster);
    assert!(is_sweeping(&mut cluster));
}

/// A node that is down keeps the first disk's absence open, so that its return looks like the end of a mistake.
#[test]
fn a_renewal_holds_although_its_owner_goes_back_to_the_disk_that_it_had_replaced() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let ([down, _], replaced) = (neighbours(&cluster, c), cluster.snapshot(a));
    cluster.crash(down);
    cluster.wipe(a);
    cluster.start(a);
    cluster.run_for(seconds(20));
    mug_for(seconds(30), &mut cluster, a, &key);
    cluster.run_for(seconds(1));
    cluster.isolate(&[c]);
    cluster.run_for(seconds(3));
    renew(&mut cluster, a, &key, 86_400);
    go_in_turn_from(cluster, &key, [a, b], false, |cluster| {
        cluster.roll_back(replaced);
        cluster.start(down);
    });
}
