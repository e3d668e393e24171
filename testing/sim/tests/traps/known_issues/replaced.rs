//! A process that has been replaced is slow to find out.

use cartwheel_sim::{Cluster, seconds};

use super::shape;

/// If every member has moved, it must wait to be called. Whether a member does that is drawn every ten seconds, so the story is told many times.
#[test]
#[should_panic = "the replaced process is still running"]
fn a_replaced_process_exits_within_five_seconds_of_a_heal() {
    let exits = |have_moved: bool, seed: u64| {
        let (old, mut cluster) = (7, Cluster::settled(shape(3), seed));
        let rest = Vec::from_iter(cluster.hosts().filter(|it| *it != old));
        cluster.replace(old);
        cluster.isolate(&[old]);
        cluster.run_for(seconds(30));
        for host in rest.into_iter().filter(|_| have_moved) {
            cluster.crash(host);
            cluster.move_machine(host);
            cluster.start(host);
            cluster.run_for(seconds(5));
        }
        cluster.run_for(seconds(10));
        assert!(cluster.node(old).is_some());
        cluster.mend_all();
        cluster.run_until(seconds(5), |it| it.node(old).is_none())
    };
    assert!((0..5).all(|seed| exits(false, seed)));
    assert!(
        (0..200).all(|seed| exits(true, seed)),
        "the replaced process is still running"
    );
}
