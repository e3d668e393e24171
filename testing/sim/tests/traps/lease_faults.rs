//! Leases while a holder is removed, disks are lost, clocks step and messages come late.

use cartwheel_checker::Write;
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, add, cart, millis, seconds};

use crate::leases::{
    A, B, BESIDE_C, C, leave_no_fallback, reads_locally, reads_under_a_lease, three_leased,
    three_owners,
};

/// C is cut off from A, so that its only lease is from B, and no write that A coordinates reaches it.
pub fn leased_only_from_b(key: &Key) -> Cluster {
    let mut cluster = three_leased(key);
    cluster.cut(&[A], &[C]);
    cluster.cut(&[C], &[A]);
    cluster.run_for(seconds(4));
    assert!(reads_under_a_lease(&mut cluster, C, key));
    cluster
}

/// Three owners that may lease, of which none has served a read yet. The cart has a pen.
fn before_any_lease(key: &Key) -> Cluster {
    let mut cluster = Cluster::settled(three_owners(Reads::Local), 0);
    cluster.save(
        A,
        key,
        Write {
            w: 3,
            ..add("pen", 1)
        },
    );
    cluster
}

/// How much of a step the grantor takes for running time depends on when its next tick is due, so each phase is tried.
#[test]
fn a_step_of_the_grantors_clock_does_not_end_a_lease_before_the_holder_stops_using_it() {
    for phase in 0..10 {
        for step in [millis(125), seconds(3600)] {
            let key = cart("k");
            let mut cluster = leased_only_from_b(&key);
            cluster.run_for(millis(10 * phase));
            cluster.hold_if_any(|item| item.to == C && item.may_bring_rows());
            let write = cluster.begin(A, &key, add("mug", 1));
            cluster.run_for(millis(1));
            cluster.jump_clock(B, step);
            cluster.wait(write);
            assert_eq!(cluster.says(write), "saved");
            assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
        }
    }
}

#[test]
fn a_grantor_that_has_lost_its_disk_lends_no_vote_until_it_has_caught_up() {
    let key = cart("k");
    let mut cluster = leased_only_from_b(&key);
    cluster.hold_if_any(|item| ![A, B].contains(&item.to) && item.may_bring_rows());
    cluster.save(A, &key, add("mug", 1));
    cluster.wipe(B);
    cluster.take_held();
    cluster.hold_if_any(|item| item.carries_write());
    cluster.cut(&[A], &[B]);
    cluster.start(B);
    cluster.run_for(seconds(8));
    assert_eq!(cluster.shows(C, &key), "1 pen (degraded)");
    cluster.finish();
}

/// The snapshot has the epoch that B has since revoked, and C still remembers having synced in it.
#[test]
fn a_reverted_grantor_does_not_bring_back_an_epoch_that_it_had_revoked() {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = leased_only_from_b(&key);
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(B)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.hold(|item| item.to == C && item.may_bring_rows());
    cluster.save(A, &key, add("mug", 1));
    cluster.revert(B, at_snapshot(), Revert::ClockRunsOn);
    for _ in 0..20 {
        cluster.run_for(millis(100));
        assert_ne!(cluster.shows(C, &key), "1 pen");
    }
    cluster.finish();
}

/// With C gone, the write has no other reason to wait for it.
#[test]
fn a_write_waits_out_the_lease_of_a_holder_that_has_been_removed_and_has_not_heard() {
    let key = cart("k");
    let mut cluster = leased_only_from_b(&key);
    cluster.hold(|item| match item.to {
        C => !item.perhaps().grants_lease() && item.from != BESIDE_C,
        BESIDE_C => item.from != C,
        _ => false,
    });
    assert!(cluster.remove_alive(C, B));
    let has_heard = |cluster: &Cluster| cluster.owners_at(A, &key) == [A, B, BESIDE_C];
    assert!(cluster.run_until(millis(200), has_heard));
    let write = cluster.save(A, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    assert_ne!(cluster.shows(C, &key), "1 pen");
    cluster.finish();
}

#[test]
fn a_sync_that_began_in_an_earlier_epoch_does_not_count_for_the_next() {
    let key = cart("k");
    let mut cluster = before_any_lease(&key);
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.read(C, &key);
    cluster.run_for(millis(400));
    let old_replies = cluster.take_held();
    let epochs = cluster.counters().get("lease_epochs");
    cluster.save(A, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    assert!(cluster.counters().get("lease_epochs") > epochs);
    old_replies
        .into_iter()
        .for_each(|reply| cluster.deliver(reply));
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

/// B makes its acknowledgement, which names no holder, before it grants the lease. It sends it only afterwards.
#[test]
fn a_new_lease_syncs_a_write_that_is_still_waiting_for_the_grantors_fsync() {
    let key = cart("k");
    let mut cluster = before_any_lease(&key);
    cluster.cut(&[A], &[C]);
    leave_no_fallback(&mut cluster, &key);
    cluster.hang_disk(B);
    let write = cluster.begin(A, &key, add("mug", 1));
    cluster.run_for(millis(50));
    cluster.read(C, &cart("other"));
    cluster.run_for(seconds(1));
    cluster.mend_disk(B);
    cluster.wait(write);
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

/// C has the first attempt only from a sync.
#[test]
fn a_holder_counts_a_retried_write_once_although_it_has_no_record_of_the_first_attempt() {
    let key = cart("k");
    let add_once = || Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    let mut cluster = before_any_lease(&key);
    cluster.hold(|item| item.to == C && item.carries_write());
    cluster.save(A, &key, add_once());
    cluster.read(C, &cart("other"));
    cluster.run_for(seconds(1));
    assert!(reads_locally(&mut cluster, C, &key));
    cluster.save(B, &key, add_once());
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}
