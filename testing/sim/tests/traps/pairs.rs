//! Restarts while the third owner is away, and the promises that make them safe.

use cartwheel_checker::{Read, Write};
use cartwheel_protocol::Kind;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, expire, millis, remove, seconds};

use crate::{cart_bound_for, neighbours, nine};

fn votes(cluster: &Cluster, host: Host, key: &Key) -> bool {
    let partition = cluster.layout().partition_of(key);
    (cluster.node(host)).is_some_and(|node| node.voting_partitions().any(|it| it == partition))
}

fn covers(cluster: &Cluster, host: Host, key: &Key) -> bool {
    (cluster.node(host)).is_some_and(|it| it.is_cover(cluster.layout().partition_of(key)))
}

#[track_caller]
fn await_all(
    cluster: &mut Cluster,
    hosts: &[Host],
    key: &Key,
    what: fn(&Cluster, Host, &Key) -> bool,
) {
    let is_so = |cluster: &Cluster| hosts.iter().all(|host| what(cluster, *host, key));
    assert!(
        cluster.run_until(seconds(30), is_so),
        "it never came to that"
    );
    // For the disks.
    cluster.run_for(millis(100));
}

#[track_caller]
fn assert_never_vote(cluster: &mut Cluster, hosts: &[Host], key: &Key) {
    let any_votes = |cluster: &Cluster| hosts.iter().any(|host| votes(cluster, *host, key));
    assert!(
        !cluster.run_until(seconds(30), any_votes),
        "a node voted before it had caught up"
    );
}

/// The owner in c is cut off, the other two are covers, and the cart has a mug that only they have.
fn paired(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, [a, b, c]) = nine(key);
    cluster.isolate(&[c]);
    cluster.save(a, key, add("mug", 1));
    await_all(&mut cluster, &[a, b], key, covers);
    (cluster, [a, b, c])
}

#[test]
fn an_owner_that_restarts_in_an_outage_votes_whatever_its_disk() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    let old_disk = cluster.snapshot(a);
    let faults: [&dyn Fn(&mut Cluster); 3] = [
        &|it| it.crash(a),
        &|it| it.roll_back(old_disk.clone()),
        &|it| it.wipe(a),
    ];
    for (mugs, fault) in (2..).zip(faults) {
        let write = cluster.save(b, &key, add("mug", 1));
        assert_eq!(cluster.says(write), "saved");
        fault(&mut cluster);
        cluster.start(a);
        await_all(&mut cluster, &[a, b], &key, covers);
        assert_eq!(cluster.shows(a, &key), format!("{mugs} mug"));
        assert_eq!(cluster.stored(a, &key), cluster.stored(b, &key));
    }
    cluster.finish();
}

#[test]
fn reads_go_on_while_a_partner_is_down_too() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    cluster.crash(a);
    for reader in [b, neighbours(&cluster, a)[0]] {
        assert_eq!(cluster.shows(reader, &key), "1 mug");
    }
    cluster.save(b, &key, add("mug", 1));
    assert_eq!(cluster.shows(b, &key), "2 mug");
    cluster.finish();
}

/// Fallbacks keep their hints while an owner is away, and miss the adds and removals that follow. So only the cover has those.
#[test]
fn strict_reads_go_on_through_a_cover_beside_fallbacks_that_lack_its_edits() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    let read = cluster.read(b, &key);
    cluster.save(b, &key, add("pen", 1));
    cluster.save(b, &key, remove(read, "mug"));
    cluster.crash(a);
    let fallbacks = neighbours(&cluster, a);
    let cuts = cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("hat", 1));
    cuts.into_iter().for_each(|it| cluster.mend(it));
    // Reads would not ask fallbacks whose hints the cover has pulled.
    cluster.hold(|item| item.answers_pull());
    for _ in 0..3 {
        cluster.run_for(seconds(3));
        for reader in [b, fallbacks[0], neighbours(&cluster, b)[0]] {
            let read = cluster.read_with(reader, &key, crate::sharing::strict(2));
            assert_eq!(cluster.says(read), "1 hat, 1 pen");
        }
    }
    cluster.finish();
}

#[test]
fn a_cover_that_is_cut_off_from_most_members_does_not_answer_alone() {
    let key = cart("k");
    let (mut cluster, [_, b, _]) = paired(&key);
    cluster.isolate(&[b]);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(b, &key), "1 mug (degraded)");
    cluster.finish();
}

#[test]
fn an_owner_that_died_before_an_outage_votes_by_the_survivor() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = paired(&key);
    [b, c].into_iter().for_each(|host| cluster.crash(host));
    cluster.mend_all();
    cluster.start(c);
    await_all(&mut cluster, &[c], &key, votes);
    assert_eq!(cluster.shows(c, &key), "1 mug");
    let write = cluster.save(a, &key, add("pen", 1));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

#[test]
fn partners_that_are_both_killed_resume_again_and_again() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    for patience in [millis(500), seconds(10), seconds(10)] {
        [a, b].into_iter().for_each(|host| cluster.kill(host));
        [a, b].into_iter().for_each(|host| cluster.start(host));
        cluster.run_for(patience);
    }
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn partners_resume_if_only_one_has_lost_power() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    cluster.kill(a);
    cluster.restart(b);
    cluster.start(a);
    await_all(&mut cluster, &[a, b], &key, covers);
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn partners_that_have_both_lost_power_wait_for_the_third_owner() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    [a, b].into_iter().for_each(|host| cluster.restart(host));
    assert_never_vote(&mut cluster, &[a, b], &key);
    cluster.finish();
}

/// No machine is booted.
#[test]
fn disks_from_an_earlier_outage_do_not_resume() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = paired(&key);
    cluster.run_for(seconds(10));
    let old_disks = [a, b].map(|host| cluster.snapshot(host));
    cluster.heal();
    cluster.settle();
    cluster.save(c, &key, add("pen", 1));
    cluster.isolate(&[c]);
    old_disks.into_iter().for_each(|it| cluster.roll_back(it));
    [a, b].into_iter().for_each(|host| cluster.start(host));
    assert_never_vote(&mut cluster, &[a, b], &key);
    cluster.finish();
}

#[test]
fn disks_from_earlier_in_the_same_outage_do_not_resume() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    cluster.run_for(seconds(10));
    let old_disks = [a, b].map(|host| cluster.snapshot(host));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(3));
    old_disks.into_iter().for_each(|it| cluster.roll_back(it));
    [a, b].into_iter().for_each(|host| cluster.start(host));
    assert_never_vote(&mut cluster, &[a, b], &key);
    cluster.finish();
}

/// `b` hears most members throughout, so it would answer alone.
fn write_behind_a_covers_back(cluster: &mut Cluster, key: &Key, [a, b, c]: [Host; 3]) {
    cluster.mend_all();
    cluster.cut(&[b], &[a, c]);
    cluster.cut(&[a, c], &[b]);
    cluster.run_for(seconds(10));
    assert!(covers(cluster, b, key));
    for home in [a, c] {
        let write = cluster.save(home, key, add("pen", 1));
        assert_eq!(cluster.says(write), "saved (degraded)");
    }
    cluster.finish();
    assert!(!covers(cluster, a, key) && !covers(cluster, b, key));
}

#[test]
fn no_write_is_full_without_a_cover() {
    let key = cart("k");
    let (mut cluster, owners) = paired(&key);
    write_behind_a_covers_back(&mut cluster, &key, owners);
}

#[test]
fn a_partner_that_has_lost_its_disk_inherits_its_promise() {
    let key = cart("k");
    let (mut cluster, owners @ [a, ..]) = paired(&key);
    cluster.wipe(a);
    cluster.start(a);
    assert!(cluster.run_until(seconds(30), |it| votes(it, a, &key)));
    write_behind_a_covers_back(&mut cluster, &key, owners);
}

#[test]
fn a_promise_lasts_until_the_cover_is_off_the_partners_disk() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    let pleas = cluster.count(move |item| item.to == b && item.is(Kind::Free));
    cluster.hang_disk(b);
    cluster.mend_all();
    cluster.run_for(seconds(15));
    assert_eq!(pleas.get(), 1);
    let write = cluster.save(a, &key, add("pen", 1));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

#[test]
fn a_pair_parts_when_the_third_owner_is_back_and_another_can_form() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = paired(&key);
    cluster.heal();
    cluster.settle();
    cluster.crash(b);
    let write = cluster.save(a, &key, add("pen", 1));
    assert_eq!(cluster.says(write), "saved");
    await_all(&mut cluster, &[a, c], &key, covers);
    cluster.finish();
}

#[test]
fn removing_a_dead_partner_ends_the_promise() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    assert!(cluster.remove(b, a));
    cluster.heal();
    cluster.settle();
    let write = cluster.save(a, &key, add("pen", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn an_owner_that_is_being_cut_off_promises_nobody() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.cut(&[a], &[c]);
    cluster.cut(&[c], &[a]);
    cluster.save(c, &key, add("mug", 1));
    cluster.run_for(seconds(20));
    cluster.crash(b);
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let write = cluster.save(c, &key, add("pen", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn a_joiner_whose_move_an_outage_interrupts_votes_by_a_cover() {
    let mut cluster = Cluster::settled(
        Shape {
            partitions: 32,
            ..Shape::default()
        },
        0,
    );
    let key = cart_bound_for(&cluster, &["a4"]);
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    let joiner = cluster.join(0);
    cluster.hold(move |item| item.to == joiner && item.carries_rows());
    await_all(&mut cluster, &[b, c], &key, covers);
    cluster.isolate(&[c]);
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.release();
    await_all(&mut cluster, &[joiner], &key, votes);
    assert_eq!(cluster.shows(joiner, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_partner_is_no_cover_until_it_has_the_writes_from_before_the_promise() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.hold(move |item| item.to == b && item.carries_rows());
    cluster.save(a, &key, add("mug", 1));
    cluster.isolate(&[c]);
    await_all(&mut cluster, &[a], &key, covers);
    cluster.run_for(seconds(3));
    cluster.crash(a);
    assert_ne!(cluster.shows(b, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_change_of_owners_ends_a_cover() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = paired(&key);
    cluster.crash(a);
    assert!(cluster.remove(c, b));
    assert!(!covers(&cluster, b, &key));
    cluster.finish();
}

/// A partner could confirm them, lose its disk, and vote by a cover that lacks them.
#[test]
fn hints_are_kept_until_a_pair_has_parted() {
    let key = cart("k");
    let (mut cluster, _) = paired(&key);
    let stand_ins = neighbours(&cluster, cluster.owners(&key)[0]);
    cluster.isolate(&stand_ins);
    cluster.save(stand_ins[0], &key, add("pen", 1));
    cluster.hold(|item| item.is(Kind::Free));
    cluster.mend_all();
    cluster.run_for(seconds(30));
    assert!(cluster.holders(&key).contains(&stand_ins[0]));
    cluster.finish();
}

#[test]
fn a_cover_tells_the_time_with_a_strangers_clock() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = paired(&key);
    cluster.crash(b);
    cluster.run_for(seconds(5));
    let read = cluster.read_time(a, &key);
    assert_eq!(cluster.says(read), "1 mug");
    cluster.finish();
}

#[test]
fn a_cover_that_hears_no_other_clock_says_so_once_a_deadline_has_passed_by_its_own() {
    for (lifetime, strict, answer) in [
        (6, false, "1 mug (degraded)"),
        (6, true, "refused"),
        (60, false, "1 mug"),
    ] {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = paired(&key);
        let read = cluster.read_time(a, &key);
        cluster.save(a, &key, expire(read, Some(seconds(lifetime))));
        let saved = cluster.now();
        cluster.crash(b);
        while cluster.now() - saved < millis(5850) {
            cluster.read(a, &key);
            cluster.run_for(millis(20));
        }
        cluster.hold(move |item| item.to == a && (item.answers_read() || item.is(Kind::Pong)));
        cluster.run_for(millis(150));
        let read = cluster.submit_timed_read(
            a,
            &key,
            Read {
                r: 2,
                strict,
                ..Read::default()
            },
        );
        cluster.wait(read);
        assert_eq!(cluster.says(read), answer);
    }
}

#[test]
fn a_pause_beside_a_restart_costs_a_partner_its_vote_only_for_a_moment() {
    for restarts_partner in [false, true] {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = paired(&key);
        let restarted = if restarts_partner {
            b
        } else {
            cluster.strangers(&key)[0]
        };
        cluster.run_for(seconds(5));
        cluster.kill(restarted);
        cluster.pause(a);
        cluster.run_for(millis(2500));
        cluster.resume(a);
        cluster.run_for(millis(1000));
        cluster.start(restarted);
        cluster.run_for(seconds(5));
        assert_eq!(cluster.node(a).unwrap().counters().reverts, 1);
        await_all(&mut cluster, &[a, b], &key, votes);
        assert_eq!(cluster.shows(a, &key), "1 mug");
        cluster.finish();
    }
}

/// A node with a promise lets no hint go, so pairs that form again and again keep a cluster from settling.
#[test]
fn an_owner_that_is_only_very_slow_makes_no_pairs_without_end() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 9,
            partitions: 8,
            ..Shape::default()
        },
        0,
    );
    let (far, near): (Vec<_>, Vec<_>) = cluster.hosts().partition(|it| cluster.dc(*it) == 2);
    cluster.slow_link(
        &near,
        &far,
        cartwheel_sim::SlowLink {
            delay: millis(2800),
            ..Default::default()
        },
    );
    cluster.run_for(seconds(240));
    let partings = cluster.count_if_any(|it| it.is(Kind::Free));
    cluster.run_for(seconds(240));
    assert_eq!(partings.get(), 0);
    cluster.finish_slowly();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it never came to that"]
    fn partners_vote_again_after_one_has_paused_and_the_other_was_wiped() {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = paired(&key);
        cluster.wipe(b);
        cluster.pause(a);
        cluster.run_for(millis(2500));
        cluster.start(b);
        cluster.run_for(millis(500));
        cluster.restart(b);
        cluster.resume(a);
        cluster.run_for(seconds(5));
        await_all(&mut cluster, &[a, b], &key, votes);
    }
}
