//! Writes are saved in time however often a node's clock jumps in a cut.

use std::time::Duration;

use cartwheel_checker::OperationId;
use cartwheel_protocol::Traffic;
use cartwheel_sim::{Cluster, Host, Item, Kind, Shape, add, cart, millis, seconds};

use crate::known_issues::{A, B, C, assert_saved_in_time, shape};

fn is_datagram(item: &Item) -> bool {
    !item.is_work() && matches!(item.traffic, Traffic::Gossip | Traffic::Request)
}

/// Begins `count` writes, through each of `hosts` in turn.
fn write_steadily(
    cluster: &mut Cluster,
    hosts: &[Host],
    count: usize,
    gap: Duration,
) -> Vec<OperationId> {
    Vec::from_iter((0..count).map(|number| {
        let (host, key) = (hosts[number % hosts.len()], cart(&number.to_string()));
        let write = cluster.begin(host, &key, add("mug", 1));
        cluster.run_for(gap);
        write
    }))
}

/// Whether B takes itself for reverted, and refuses a write, when it gets what A had sent it during a cut.
/// C has restarted, so a jump of A's clock begins a new life.
fn refuses_after_a_heal(seed: u64, jumps: usize) -> bool {
    let shape = Shape {
        round_trips: [10, 12, 14].map(millis),
        ..shape(3)
    };
    let mut cluster = Cluster::settled(shape, seed);
    cluster.restart(C);
    cluster.settle();
    cluster.hold(|it| it.from == B || it.to == B);
    cluster.run_for(millis(2200));
    for step in 0..8 {
        if step < jumps {
            cluster.jump_clock(A, seconds(3600));
        }
        cluster.run_for(millis(70));
    }
    cluster.run_for(millis(1200));
    let is_queued = |it: &Item| (it.from, it.to) == (A, B) && !is_datagram(it);
    let is_late =
        |it: &Item| is_queued(it) || (it.from, it.to) == (A, B) && it.perhaps().is(Kind::Question);
    let queued = cluster.take_held().into_iter().filter(is_late);
    cluster.hold_if_any(is_queued);
    let mut writes = write_steadily(&mut cluster, &[A, B], 40, millis(5));
    queued.for_each(|it| cluster.deliver(it));
    cluster.release();
    writes.extend(write_steadily(&mut cluster, &[A, B], 100, millis(5)));

    let is_any_refused = writes.into_iter().any(|write| {
        cluster.wait(write);
        cluster.says(write) == "refused"
    });
    let reverts = cluster.node(B).unwrap().counters().reverts;
    assert!(
        !is_any_refused || reverts > 0,
        "a refusal had another cause"
    );
    is_any_refused
}

/// The order in which messages cross decides, so the story is told several times.
#[test]
fn writes_are_saved_after_a_heal_although_a_clock_jumped_many_times_in_the_cut() {
    for seed in 0..36 {
        assert!(!refuses_after_a_heal(seed, 1));
        assert!(
            !refuses_after_a_heal(seed, 8),
            "a node took late messages for a revert"
        );
    }
}

/// After each step the node checks with its peers, of which most have just been cut off.
#[test]
fn a_write_is_saved_in_time_although_the_clock_steps_again_and_again_in_a_new_cut() {
    let shape = Shape {
        round_trips: [40, 60, 80].map(millis),
        ..shape(3)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let strangers = cluster.strangers(&key);
    let coordinator = strangers[0];
    cluster.isolate(&[coordinator, *strangers.last().unwrap()]);
    let write = cluster.begin(coordinator, &key, add("mug", 1));
    for _ in 0..8 {
        cluster.run_for(millis(310));
        cluster.jump_clock(coordinator, seconds(30));
    }
    assert_saved_in_time(&mut cluster, write);
}
