//! Machines that are put back to snapshots by a hypervisor which says so.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, Shape, add, cart, seconds};

fn at_snapshot(key: &Key) -> Cluster {
    let shape = Shape {
        nodes_per_dc: 2,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster
        .hosts()
        .for_each(|host| cluster.set_generation(host, 0));
    cluster.save(cluster.owners(key)[0], key, add("mug", 1));
    cluster.run_for(seconds(1));
    let is_quiet = |it: &Cluster| it.hosts().all(|host| it.can_snapshot_machine(host));
    assert!(cluster.run_until(seconds(1), is_quiet));
    cluster
}

/// The issuer's whole data center goes back, clocks and all, and then takes an add that is like one that it has forgotten.
#[test]
fn a_node_whose_generation_has_changed_issues_no_dot_again_although_its_witness_was_reverted_too() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    let owner = cluster.owners(&key)[0];
    cluster.save(owner, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    let reverted = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(owner)),
    );
    for host in reverted {
        cluster.revert(host, at_snapshot(&key), Revert::ClockGoesBack);
        cluster.set_generation(host, 1);
    }
    let write = cluster.begin(
        owner,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(owner, &key), "3 mug");
}
