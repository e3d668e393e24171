//! A machine is put back to a snapshot, and the only node that knows better is slow.

use std::time::Duration;

use cartwheel_checker::{Read, Request};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Revert, SlowLink, cart, millis, remove, seconds};

use crate::known_issues::{answer_to, read_strictly};
use crate::leases::{A, B, C};
use crate::neighbours;
use crate::unseen_reverts::at_snapshot;

#[test]
fn a_reverted_node_waits_for_a_slow_witness_that_another_has_heard_since_the_snapshot() {
    revert_behind_an_owner_that_was_down(seconds(3), true);
}

/// By the clock that has stepped, the peers have heard the dead owner during the pause.
#[test]
fn a_step_of_the_clock_by_more_than_an_owner_has_been_down_holds_up_no_read() {
    for nodes_per_dc in [1, 3] {
        let key = cart("k");
        let mut cluster = at_snapshot(&key, nodes_per_dc);
        let [a, _, c] = cluster.owners(&key).try_into().unwrap();
        cluster.crash(c);
        cluster.run_for(seconds(20));
        cluster.jump_clock(a, seconds(60));
        assert_reads_at_once(&mut cluster, a, &key);
    }
}

#[test]
fn a_member_that_came_back_during_a_pause_has_no_read_wait_for_an_owner_that_did_not() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let [other, _] = neighbours(&cluster, b);
    cluster.crash(c);
    cluster.isolate(&[other]);
    cluster.run_for(seconds(20));
    cluster.pause(a);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    cluster.resume(a);
    assert_reads_at_once(&mut cluster, a, &key);
}

/// That is a round trip for the check, and one for the read.
fn assert_reads_at_once(cluster: &mut Cluster, host: Host, key: &Key) {
    let woke = cluster.now();
    assert_eq!(read_strictly(cluster, host, key, 2), "1 pen");
    let took = cluster.now() - woke;
    assert!(took < millis(60), "the read took {took:?}");
}

/// B is unreachable at the snapshot. It comes back, saves a removal with A, and is slow when A is put back.
pub fn revert_behind_an_owner_that_was_down(back_for: Duration, is_heard_by_c: bool) {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = at_snapshot(&key, 1);
        // So that A and C make no pair, under which the removal would be degraded.
        cluster.hold(|item| item.to == C && item.is_background());
        cluster.isolate(&[B]);
        cluster.run_for(seconds(20));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.mend_all();
    if is_heard_by_c {
        cluster.cut(&[A], &[C]);
        cluster.run_for(seconds(3));
    }
    cluster.isolate(&[C]);
    cluster.release();
    cluster.run_for(back_for);
    let seen = cluster.read(B, &key);
    assert_eq!(
        answer_to(&mut cluster, B, &key, remove(seen, "pen")),
        "saved"
    );
    cluster.crash(A);
    let link = SlowLink {
        delay: millis(900),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[B], link);
    // A message that was still on its way would give the revert away.
    cluster.cut(&[B], &[A]);
    cluster.run_for(back_for / 3);
    cluster.mend_all();
    cluster.revert(A, at_snapshot(), Revert::ClockRunsOn);
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The first owner's neighbour is the removal's home, and is slow afterwards. No other owner has heard from the first since the snapshot.
#[test]
fn a_node_that_is_put_back_by_a_second_waits_for_a_slow_witness_that_shares_no_partition() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let [first, second, third] = cluster.owners(&key).try_into().unwrap();
    let [witness, _] = neighbours(&cluster, first);
    let others = Vec::from_iter(cluster.hosts().filter(|it| ![first, witness].contains(it)));
    cluster.cut(&[first], &others);
    cluster.isolate(&[third]);
    let seen = cluster.read(witness, &key);
    // With no disk to count on, the first owner hands the write back, after a second.
    cluster.hang_disk(witness);
    let answer = answer_to(&mut cluster, witness, &key, remove(seen, "pen"));
    assert_eq!(answer, "saved");
    cluster.crash(first);
    cluster.mend_disk(witness);
    let link = SlowLink {
        delay: millis(900),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[witness], link);
    cluster.hold(move |it| {
        let may_mend = it.perhaps().may_bring_write() && [first, third].contains(&it.to);
        may_mend || (it.from == second && it.answers_read())
    });
    cluster.run_for(millis(100));
    cluster.mend_all();
    cluster.revert(first, at_snapshot(&key, 3), Revert::ClockRunsOn);
    let strictly = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    let read = cluster.submit(first, &key, Request::Read(strictly));
    cluster.run_for(seconds(10));
    cluster.release();
    cluster.wait(read);
    let shown = cluster.says(read);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}
