//! A machine is paused, or put back to a snapshot, and must tell which.

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Revert, Shape, add, cart, millis, remove, seconds, set};

use crate::three;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// Three nodes, of which A has issued a dot for `key`. Calling it again gives the snapshot to go back to.
fn at_snapshot(key: &Key) -> Cluster {
    let (mut cluster, _) = three();
    cluster.save(
        A,
        key,
        Write {
            w: 3,
            ..add("pen", 1)
        },
    );
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

fn read_of(r: u8) -> Read {
    Read {
        r,
        ..Read::default()
    }
}

#[test]
fn a_reverted_node_issues_no_dot_twice_and_refuses_nothing() {
    // The second is too short to be more than a hiccup, but the peers object.
    for absence in [seconds(3), millis(600)] {
        let key = cart("k");
        let mut cluster = at_snapshot(&key);
        cluster.save(A, &key, add("mug", 1));
        cluster.run_for(absence);
        cluster.revert(A, at_snapshot(&key), Revert::ClockRunsOn);
        cluster.save(A, &key, add("tv", 1));
        cluster.finish();
        assert_eq!(cluster.shows(B, &key), "1 mug, 1 pen, 1 tv");
    }
}

#[test]
fn a_node_that_was_reverted_after_running_unheard_takes_new_actors_all_the_same() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.isolate(&[A]);
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    let seen = cluster.read_with(A, &key, read_of(1));
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.revert(A, at_snapshot(&key), Revert::ClockRunsOn);
    cluster.save(A, &key, add("mug", 1));
    cluster.save(B, &key, remove(seen, "mug"));
    assert_eq!(cluster.shows(B, &key), "1 mug, 1 pen");
}

/// Only B heard from A after the snapshot, and only B has a write that A confirmed. `silence` may keep B from saying so.
fn revert_with_one_witness(
    before: impl Fn(&mut Cluster),
    silence: impl Fn(&mut Cluster),
) -> Cluster {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.cut(&[A], &[C]);
    before(&mut cluster);
    cluster.hold(|item| item.to == C && item.may_bring_write());
    let write = cluster.save(B, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.hold_if_any(|item| item.from == B && (item.may_bring_rows() || item.answers_read()));
    silence(&mut cluster);
    cluster.revert(A, at_snapshot(&key), Revert::ClockRunsOn);
    cluster
}

#[test]
fn a_reverted_node_does_not_vote_from_its_old_copy() {
    let mut cluster = revert_with_one_witness(|_| {}, |_| {});
    assert_ne!(cluster.shows(A, &cart("k")), "1 pen");
    cluster.finish();
}

/// Holding messages back counts as trouble at every node, which excuses a stale read after a revert. This story holds
/// none back and asserts nothing itself, so its planted bug shows that the simulator's judges allow no such read.
#[test]
fn a_read_after_a_revert_has_no_excuse_while_a_witness_is_healthy() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.isolate(&[B]);
    cluster.save(C, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.revert(A, at_snapshot(&key), Revert::ClockRunsOn);
    cluster.read(A, &key);
    cluster.finish();
}

/// The witness is further from the reverted node than the stale owner is.
#[test]
fn a_witness_that_was_unreachable_at_the_snapshot_is_waited_for() {
    let key = cart("k");
    let (reverted, witness, stale) = (C, B, A);
    let at_snapshot = || {
        let mut cluster = at_snapshot(&key);
        cluster.isolate(&[witness]);
        cluster.run_for(seconds(20));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(reverted)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.mend_all();
    cluster.cut(&[reverted], &[stale]);
    cluster.run_for(seconds(3));
    cluster.hold(move |item| item.to == stale && item.may_bring_write());
    cluster.save(witness, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    // Only its answer to the check can tell the node, once what it has already sent has arrived.
    cluster.hold(move |item| item.from == witness && !item.is(Kind::Checked));
    cluster.run_for(millis(50));
    cluster.mend_all();
    cluster.revert(reverted, at_snapshot(), Revert::ClockRunsOn);
    cluster.begin(reverted, &cart("other"), add("pen", 1));
    let has_acted =
        |cluster: &Cluster| cluster.node(reverted).unwrap().status().requests_in_flight > 0;
    assert!(cluster.run_until(seconds(1), has_acted));
    assert_eq!(
        cluster.node(reverted).unwrap().counters().reverts,
        1,
        "it acted before the witness answered"
    );
    let read = cluster.read_with(
        reverted,
        &key,
        Read {
            strict: true,
            ..read_of(2)
        },
    );
    assert_ne!(cluster.says(read), "1 pen");
    cluster.finish();
}

/// The contract's exception for memory snapshots.
#[test]
fn a_reverted_node_votes_while_its_only_witness_is_silent_and_stops_at_its_first_word() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(
        |_| {},
        |cluster| {
            cluster.isolate(&[B]);
            // A message that was still on its way would give the revert away.
            cluster.crash(A);
            cluster.run_for(millis(50));
        },
    );
    assert_eq!(cluster.shows(A, &key), "1 pen");
    cluster.save(A, &key, add("tv", 1));
    cluster.mend_all();
    assert!(cluster.run_until(seconds(1), |cluster| cluster.counters().get("reverts") == 1));
    assert_ne!(cluster.shows(A, &key), "1 pen, 1 tv");
    cluster.finish();
    assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen, 1 tv");
}

#[test]
fn a_revert_whose_only_witness_has_restarted_loses_no_write() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(|_| {}, |cluster| cluster.restart(B));
    cluster.save(A, &key, add("tv", 1));
    cluster.finish();
    assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen, 1 tv");
}

/// The pause has already cost the node its actors, so the writes that it has begun since have dots of their own.
/// The write is on three nodes, of which one has just stopped voting.
#[test]
fn a_late_witness_to_a_revert_undoes_no_write_that_is_under_way() {
    write_as_a_late_witness_speaks("saved (degraded)");
}

fn write_as_a_late_witness_speaks(answer: &str) {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(|_| {}, |cluster| _ = cluster.isolate(&[B]));
    let seen = cluster.read(A, &key);
    let write = cluster.begin(
        A,
        &key,
        Write {
            w: 3,
            ..set(seen, "pen", 5)
        },
    );
    cluster.run_for(millis(500));
    cluster.mend_all();
    cluster.wait(write);
    assert_eq!(
        (
            cluster.says(write).as_str(),
            cluster.counters().get("reverts")
        ),
        (answer, 1)
    );
    cluster.finish();
    assert_eq!(cluster.shows(A, &key), "1 mug, 5 pen");
}

/// As when an upgrade is undone. The process in the snapshot really did say nothing more.
#[test]
fn a_node_that_is_reverted_to_before_a_restart_does_not_vote_from_its_old_copy() {
    let restart = |cluster: &mut Cluster| {
        cluster.restart(A);
        cluster.mend_all();
        cluster.settle();
    };
    let mut cluster = revert_with_one_witness(restart, |_| {});
    assert_ne!(cluster.shows(A, &cart("k")), "1 pen");
    cluster.finish();
}

/// With no pause to ask about, the node can only be told by a peer that knows both of its lives.
#[test]
fn a_node_whose_clock_is_reverted_to_before_a_restart_is_told_so() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.restart(A);
    cluster.settle();
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.node(A).unwrap().counters().reverts, 1);
    cluster.finish();
}

/// Restarts all three together, so that neither peer has heard the life of A that is in the snapshot.
fn restart_everyone(cluster: &mut Cluster) {
    [A, B, C].into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(1));
    [A, B, C].into_iter().for_each(|host| cluster.start(host));
    cluster.mend_all();
    cluster.settle();
}

/// Found by random search. The peers took the old life for a new one, and had nothing to object to.
#[test]
fn a_node_that_is_reverted_to_a_life_that_no_peer_remembers_does_not_vote_from_its_old_copy() {
    let mut cluster = revert_with_one_witness(restart_everyone, |_| {});
    assert_ne!(cluster.shows(A, &cart("k")), "1 pen");
    cluster.finish();
}

#[test]
fn a_peer_that_missed_the_check_and_knows_only_a_later_life_makes_the_node_catch_up() {
    let mut cluster =
        revert_with_one_witness(restart_everyone, |cluster| _ = cluster.isolate(&[A]));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.node(A).unwrap().counters().reverts, 0);
    cluster.mend_all();
    cluster.hold(|item| item.from == A);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.node(A).unwrap().counters().reverts, 1);
    cluster.mend_all();
    cluster.finish();
}

/// Found by random search. The node asked every member that it knew of, which was nobody.
#[test]
fn a_node_that_is_reverted_to_before_it_found_its_cluster_keeps_the_writes_that_it_then_saves() {
    let key = cart("k");
    let at_snapshot = || {
        let (mut cluster, _) = three();
        cluster.isolate(&[A]);
        cluster.wipe(A);
        cluster.start(A);
        cluster.run_for(millis(50));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.mend_all();
    cluster.run_for(seconds(5));
    cluster.isolate(&[A]);
    cluster.revert(A, at_snapshot(), Revert::ClockRunsOn);
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.run_for(seconds(1));
    cluster.begin(A, &key, add("pen", 1));
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.finish();
    assert!(cluster.shows(B, &key).contains("1 mug"));
}

#[test]
fn a_long_pause_costs_no_vote_while_another_owner_is_down() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.crash(C);
    cluster.run_for(seconds(5));
    for is_clock_step in [false, true] {
        if is_clock_step {
            [A, B]
                .into_iter()
                .for_each(|host| cluster.jump_clock(host, seconds(3)));
        } else {
            cluster.pause(A);
            cluster.run_for(seconds(10));
            cluster.resume(A);
        }
        let woke = cluster.now();
        let read = cluster.read_with(
            A,
            &key,
            Read {
                strict: true,
                ..read_of(2)
            },
        );
        assert_eq!(cluster.says(read), "1 pen");
        assert!(cluster.now() - woke < millis(60));
        cluster.run_for(seconds(5));
    }
    cluster.finish();
}

#[test]
fn a_long_pause_costs_a_node_that_is_cut_off_none_of_its_degraded_reads() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.isolate(&[A]);
    cluster.pause(A);
    cluster.run_for(seconds(3));
    cluster.resume(A);
    assert_eq!(cluster.shows(A, &key), "1 pen (degraded)");
    cluster.finish();
}

#[test]
fn a_write_that_is_under_way_in_a_snapshot_is_not_made_again() {
    let key = cart("k");
    let (cluster, [owner, ..]) = crate::nine(&key);
    let [coordinator, _] = crate::neighbours(&cluster, owner);
    let at_snapshot = || {
        let (mut cluster, _) = crate::nine(&key);
        cluster.hold(move |item| item.from == coordinator && item.is(Kind::Channel));
        cluster.begin(coordinator, &key, add("mug", 1));
        assert!(cluster.run_until(millis(5), |cluster| {
            cluster.can_snapshot_machine(coordinator)
        }));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.release();
    cluster.run_for(seconds(5));
    cluster.revert(coordinator, at_snapshot(), Revert::ClockRunsOn);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(owner, &key), "1 mug");
    cluster.finish();
}

/// A runs on for so long, is reverted with its clock, and at once takes a burst of writes.
fn revert_unseen(absence: std::time::Duration, burst: usize) {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.run_for(absence);
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    for other in 0..burst {
        cluster.begin(A, &cart(&other.to_string()), add("tv", 1));
    }
    let write = Write {
        idempotency_key: Some(1),
        ..add("tv", 1)
    };
    let first = cluster.begin(A, &key, write.clone());
    cluster.begin(A, &key, add("hat", 1));
    let strict = cluster.read_with(
        A,
        &key,
        Read {
            strict: true,
            ..read_of(1)
        },
    );
    assert_eq!(
        [first, strict].map(|id| cluster.says(id)),
        ["refused", "refused"]
    );
    cluster.save(A, &key, write);
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "2 mug, 1 pen, 1 tv");
}

#[test]
fn peers_refuse_a_node_that_cannot_see_that_it_was_reverted() {
    revert_unseen(seconds(10), 0);
}

#[test]
fn they_refuse_it_even_once_it_has_used_up_the_numbers_of_its_lost_past() {
    revert_unseen(millis(10), 30);
}

/// Only A's disk has the hat.
#[test]
fn a_reverted_node_keeps_the_saved_writes_beside_one_that_it_gives_up() {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                ..Shape::default()
            },
            0,
        );
        cluster.hold(|item| item.from == A && item.may_bring_write());
        cluster.save(
            A,
            &key,
            Write {
                w: 1,
                ..add("hat", 1)
            },
        );
        assert!(cluster.run_until(millis(50), |cluster| cluster.held().len() >= 2));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        cluster
    };
    let mut cluster = at_snapshot();
    cluster.run_for(seconds(3));
    cluster.revert(A, at_snapshot(), Revert::ClockGoesBack);
    let write = cluster.begin(A, &key, add("hat", 1));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.take_held();
    assert_eq!(cluster.holders(&key), [A]);
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "1 hat");
}

#[test]
fn a_write_that_a_reverted_node_gives_up_does_not_take_away_what_it_was_to_replace() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    let seen = cluster.read(B, &key);
    cluster.run_for(seconds(10));
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    let write = cluster.begin(A, &key, set(seen, "pen", 5));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "1 pen");
}

/// Only A's disk has the hat. When A took such a write back out of its own row, the hat went with it.
#[test]
fn a_write_that_a_reverted_node_gives_up_does_not_take_away_the_only_copy_of_a_value() {
    let key = cart("k");
    let at_snapshot = || {
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                ..Shape::default()
            },
            0,
        );
        cluster.hold(|item| item.from == A && item.may_bring_write());
        cluster.save(
            A,
            &key,
            Write {
                w: 1,
                ..add("hat", 1)
            },
        );
        let seen = cluster.read_with(A, &key, read_of(1));
        assert!(cluster.run_until(millis(50), |cluster| cluster.held().len() >= 2));
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
        (cluster, seen)
    };
    let (mut cluster, seen) = at_snapshot();
    cluster.run_for(seconds(3));
    cluster.revert(A, at_snapshot().0, Revert::ClockGoesBack);
    let write = cluster.begin(A, &key, set(seen, "hat", 5));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.take_held();
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "1 hat");
}

/// The write is refused before the node finds out. It has the mug's dot, so if it were on A's disk it would end the mug.
#[test]
fn a_write_that_is_refused_after_an_unseen_revert_ends_no_saved_write() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.isolate(&[A]);
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    let write = cluster.begin(A, &key, add("tv", 1));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.mend_all();
    cluster.finish();
    assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen");
}

/// B sent the message before it had heard anything that A has forgotten, so it shows no revert.
#[test]
fn a_late_message_does_not_let_a_reverted_node_store_a_dot_that_it_has_issued_twice() {
    let key = cart("k");
    let at_snapshot = || {
        let (mut cluster, _) = three();
        cluster.save(
            A,
            &key,
            Write {
                w: 3,
                ..add("pen", 1)
            },
        );
        cluster.run_for(seconds(1));
        cluster.hold(|item| item.from == B && item.to == A);
        assert!(cluster.run_until(seconds(5), |it| !it.held().is_empty()
            && it.can_snapshot_machine(A)));
        let late = cluster.take_held();
        cluster.release();
        (cluster, late)
    };
    let (mut cluster, late) = at_snapshot();
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.run_for(seconds(3));
    cluster.revert(A, at_snapshot().0, Revert::ClockGoesBack);
    cluster.isolate(&[A]);
    let write = cluster.begin(A, &key, add("tv", 1));
    cluster.run_for(millis(1));
    late.into_iter().for_each(|item| cluster.deliver(item));
    cluster.run_for(millis(100));
    cluster.mend_all();
    cluster.wait(write);
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "1 mug, 1 pen");
}

/// Found by random search. The first use of the dot reaches a disk after the second has been dropped.
#[test]
fn a_write_from_the_lost_past_may_arrive_after_an_unseen_revert() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.run_for(seconds(3));
    cluster.hold(|item| item.from == A && item.carries_write());
    cluster.begin(A, &key, add("mug", 1));
    assert!(cluster.run_until(millis(25), |cluster| cluster.held().len() == 2));
    let from_lost_past = cluster.take_held();
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    cluster.begin(A, &key, add("tv", 1));
    cluster.run_for(seconds(2));
    from_lost_past
        .into_iter()
        .for_each(|item| cluster.deliver(item));
    cluster.finish();
    assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen");
}

#[test]
fn a_node_that_was_cut_off_after_an_unseen_revert_finds_out_from_the_first_message_that_comes() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    (0..2).for_each(|_| {
        _ = cluster.save(
            A,
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        )
    });
    cluster.run_for(millis(50));
    let [_, inward] = cluster.isolate(&[A]);
    cluster.revert(A, at_snapshot(&key), Revert::ClockGoesBack);
    cluster.run_for(seconds(20));
    cluster.mend(inward);
    cluster.run_for(seconds(2));
    cluster.mend_all();
    cluster.save(A, &key, add("tv", 1));
    cluster.finish();
    assert_eq!(cluster.shows(B, &key), "2 mug, 1 pen, 1 tv");
}

/// Found by random search. The message recalls what A had heard from a life of B that A no longer remembers.
#[test]
fn a_late_message_from_many_restarts_ago_is_no_proof_of_a_revert() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.hold(|item| item.from == B && item.to == A);
    cluster.save(B, &key, add("mug", 1));
    let late = cluster.take_held();
    assert!(!late.is_empty());
    cluster.release();
    for _ in 0..8 {
        cluster.restart(B);
        cluster.settle();
    }
    late.into_iter().for_each(|item| cluster.deliver(item));
    cluster.finish();
    assert_eq!(cluster.counters().get("reverts"), 0);
}

#[test]
fn a_hiccup_costs_no_actor_and_no_vote_even_with_a_member_down() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.crash(C);
    for _ in 0..10 {
        cluster.pause(A);
        cluster.run_for(millis(1500));
        cluster.resume(A);
        let woke = cluster.now();
        let write = cluster.save(A, &key, add("pen", 1));
        assert_eq!(cluster.says(write), "saved");
        assert!(cluster.now() - woke < millis(50));
    }
    assert_eq!(cluster.stored(B, &key).run_count(), 1);
    cluster.finish();
}

#[test]
fn a_long_pause_costs_a_round_trip_when_every_member_answers() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key);
    cluster.pause(A);
    cluster.run_for(seconds(10));
    cluster.resume(A);
    let woke = cluster.now();
    let read = cluster.read_with(
        A,
        &key,
        Read {
            strict: true,
            ..read_of(3)
        },
    );
    assert_eq!(cluster.says(read), "1 pen");
    assert!(cluster.now() - woke < millis(60));
}

#[test]
fn a_node_that_wakes_cut_off_takes_writes() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = crate::nine(&key);
    let [beside, _] = crate::neighbours(&cluster, a);
    cluster.pause(a);
    cluster.run_for(seconds(10));
    cluster.isolate(&[a, beside]);
    cluster.resume(a);
    let woke = cluster.now();
    cluster.save(a, &key, add("mug", 1));
    assert!(cluster.now() - woke < seconds(2));
    cluster.finish();
}

/// Streams are three seconds behind datagrams, so a peer that has restarted hears a node's old life after its new one.
#[test]
fn nodes_that_restart_behind_slow_streams_do_not_keep_making_each_other_catch_up() {
    let shape = Shape {
        repair_interval: seconds(2),
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.hold(|item| item.is_background());
    let (mut late, mut doubts) = (std::collections::VecDeque::new(), Vec::new());
    for tenth in 0..450 {
        if (50..104).contains(&tenth) && tenth % 3 == 0 {
            cluster.restart(tenth / 3 % 9);
        }
        cluster.run_for(millis(100));
        late.push_back(cluster.take_held());
        if late.len() > 30 {
            let due = late.pop_front().unwrap();
            due.into_iter().for_each(|item| cluster.deliver(item));
        }
        doubts.push(cluster.counters().get("reverts"));
    }
    // The last message from before a restart came at 13.4 s.
    assert!(doubts[149] > 0);
    assert_eq!(doubts[149], doubts[449], "the doubts went on");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "saved (degraded)"]
    fn a_late_witness_to_a_revert_degrades_no_write_that_is_on_every_owner() {
        write_as_a_late_witness_speaks("saved");
    }
}
