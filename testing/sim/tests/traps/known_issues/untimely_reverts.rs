//! A machine is put back to a snapshot with its clock, so it sees no pause. A healthy witness is in reach all the while.

use cartwheel_checker::Read;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, add, cart, millis, seconds};

use super::{A, B, on_every_owner};
use crate::three;

/// Calling it again gives the snapshot to go back to.
fn at_snapshot(key: &Key) -> Cluster {
    let (mut cluster, _) = three();
    cluster.save(A, key, on_every_owner("pen"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

fn revert(cluster: &mut Cluster, past: Cluster) {
    cluster.expect_untimely_revert(A, &past);
    cluster.revert(A, past, Revert::ClockGoesBack);
}

#[test]
#[should_panic = "known issue: a read is stale until a reverted node hears from its witness"]
fn a_node_that_is_reverted_unseen_shows_a_write_that_is_on_every_owner() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.save(B, &key, on_every_owner("mug"));
    revert(&mut cluster, at_snapshot(&key));
    cluster.read_with(
        A,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    cluster.finish();
}

#[test]
#[should_panic = "known issue: a reverted node refuses the writes that it has begun"]
fn a_node_that_is_reverted_unseen_saves_its_first_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.save(A, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    revert(&mut cluster, at_snapshot(&key));
    let write = cluster.begin(A, &key, add("hat", 1));
    cluster.wait(write);
    cluster.finish();
}

#[test]
#[should_panic = "known issue: a write that is under way in a snapshot is made again"]
fn an_add_that_is_under_way_in_a_snapshot_counts_once_after_an_unseen_revert() {
    let key = cart("k");
    let in_mid_write = || {
        let mut cluster = at_snapshot(&key);
        let write = cluster.begin(A, &key, add("mug", 1));
        (cluster, write)
    };
    let (mut cluster, write) = in_mid_write();
    cluster.wait(write);
    cluster.run_for(millis(50));
    // Its first witness is silent, so it takes new dots under the other, which has not heard from it since.
    cluster.isolate(&[B]);
    cluster.restart(2);
    revert(&mut cluster, in_mid_write().0);
    cluster.run_for(seconds(3));
    cluster.finish();
}
