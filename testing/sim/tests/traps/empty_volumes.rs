//! A disk that has given way to an empty one may come back, with the only copies of a renewal.

use cartwheel_ring::{Key, Step, Verb};
use cartwheel_sim::{Cluster, Host, cart, seconds};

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

#[test]
fn carts_are_destroyed_in_the_end_if_the_volumes_never_come_back() {
    let key = cart("k");
    let (mut cluster, holders) = renewed_in_a_cut(&key, true);
    let owner = cluster.owners(&key)[0];
    holders.into_iter().for_each(|host| cluster.wipe(host));
    cluster.heal();
    cluster.run_for(seconds(40));
    assert!(has_mug(&cluster, owner, &key));
    cluster.run_for(seconds(50));
    assert!(!has_mug(&cluster, owner, &key));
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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "a renewed cart was destroyed"]
    fn a_renewal_holds_however_late_both_its_volumes_come_back() {
        mount_late(true, 0, |cluster, _| cluster.run_for(seconds(90)));
    }

    #[test]
    #[should_panic = "a renewed cart was destroyed"]
    fn a_renewal_holds_although_every_node_restarts_while_both_its_volumes_are_away() {
        mount_late(true, 0, |cluster, _| {
            cluster.hosts().for_each(|host| cluster.restart(host));
        });
    }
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
