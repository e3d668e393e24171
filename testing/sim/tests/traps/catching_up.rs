//! A node cannot tell that its disk is old, so it catches up before it answers or votes.

use cartwheel_checker::{Read, Write};
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

use crate::{beside, cart_bound_for, neighbours, nine, three};

/// Whether the owner that keeps its disk still remembers the previous owners. If it does not, the story also keeps
/// the leaver out of reach for a while, so that no sync with it happens by luck.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Guide {
    Votes,
    HasRestarted,
}

#[test]
fn a_node_that_restarts_alone_takes_writes_and_serves_no_reads() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    cluster.isolate(&[a]);
    cluster.restart(a);
    cluster.run_for(seconds(10));
    cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    assert_eq!(cluster.shows(a, &key), "refused");
    cluster.finish();
}

#[test]
fn an_old_disk_answers_after_one_sync_and_votes_only_after_two() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    let old = cluster.snapshot(a);
    cluster.isolate(&[c]);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(3));

    // Only b has the write now, and a can reach only c.
    cluster.roll_back(old);
    cluster.mend_all();
    cluster.isolate(&[b]);
    cluster.start(a);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(a, &key), "nothing (degraded)");
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 mug");
}

#[test]
fn an_acknowledgement_from_before_a_wipe_does_not_complete_a_write_after_the_sync() {
    for wait in [1000, 1500, 2500, 4000] {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine(&key);
        // One of these becomes the home, which so has no vote of its own.
        let stand_ins = neighbours(&cluster, c);
        cluster.hold(move |item| {
            (item.asks_for_dots() && [a, b, c].contains(&item.to))
                || (item.carries_write() && item.to != a)
                || item.perhaps().is_background()
        });
        let write = cluster.begin(stand_ins[0], &key, add("mug", 1));
        assert!(cluster.run_until(seconds(1), |it| it.holders(&key).contains(&a)));
        cluster.run_for(millis(50));
        assert_eq!(cluster.holders(&key), [a]);
        stand_ins.into_iter().for_each(|it| cluster.pause(it));
        // Nor does it hear of the restart.
        cluster.cut(&[a], &stand_ins);
        cluster.hold_if_any(|item| item.carries_write());

        cluster.wipe(a);
        cluster.start(a);
        cluster.run_for(millis(wait));
        cluster.hold_if_any(|item| item.may_bring_rows() || item.saves_at_home());
        let mut held = cluster.take_held().into_iter();
        let late = held.find(|item| item.to == b && item.carries_write());
        cluster.deliver(late.unwrap());
        cluster.run_for(millis(50));
        stand_ins.into_iter().for_each(|it| cluster.resume(it));
        cluster.run_for(millis(400));

        // If the write counts as saved, a and c must not agree that there is none.
        cluster.isolate(&[b]);
        let (saved, shown) = (cluster.says(write), cluster.shows(c, &key));
        assert!(saved != "saved" || shown != "nothing", "after {wait} ms");
        cluster.finish();
    }
}

/// Unlike a wipe, this leaves the owners' digest as it was. So only its age tells against the first acknowledgement.
#[test]
fn an_acknowledgement_from_before_a_rollback_does_not_complete_a_write_after_the_sync() {
    for wait in [2500, 4000] {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine(&key);
        // One of these becomes the home, which so has no vote of its own.
        let (stand_ins, old) = (neighbours(&cluster, c), cluster.snapshot(a));
        cluster.hold(move |item| {
            (item.asks_for_dots() && [a, b, c].contains(&item.to))
                || (item.carries_write() && item.to != a)
                || item.perhaps().is_background()
        });
        let write = cluster.begin(stand_ins[0], &key, add("mug", 1));
        assert!(cluster.run_until(seconds(1), |it| it.holders(&key).contains(&a)));
        cluster.run_for(millis(50));
        assert_eq!(cluster.holders(&key), [a]);
        // The home stores no copy, does not hear of the restart, and is not asked by the read.
        stand_ins.into_iter().for_each(|it| cluster.hang_disk(it));
        cluster.cut(&[a], &stand_ins);
        cluster.cut(&stand_ins, &[a, c]);
        cluster.hold_if_any(move |item| {
            item.carries_write()
                || item.saves_at_home()
                || (stand_ins.contains(&item.to) && item.is_gossip())
                || (stand_ins.contains(&item.from) && item.may_bring_rows())
        });

        cluster.roll_back(old);
        cluster.start(a);
        cluster.run_for(millis(wait));
        cluster.hold_if_any(|item| item.may_bring_rows() || item.saves_at_home());
        let mut held = cluster.take_held().into_iter();
        let late = held.find(|item| item.to == b && item.carries_write());
        cluster.deliver(late.unwrap());
        cluster.run_for(millis(450));

        cluster.isolate(&[b]);
        let (saved, shown) = (cluster.says(write), cluster.shows(c, &key));
        assert!(saved != "saved" || shown != "nothing", "after {wait} ms");
        cluster.finish();
    }
}

#[test]
fn a_cold_start_of_everything_ends_in_service() {
    let (key, (mut cluster, owners)) = (cart("k"), three());
    cluster.save(owners[0], &key, add("mug", 1));
    owners.into_iter().for_each(|owner| cluster.crash(owner));
    owners.into_iter().for_each(|owner| cluster.start(owner));
    cluster.run_for(seconds(4));
    assert_eq!(cluster.shows(owners[2], &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_restart_during_an_outage_ends_in_degraded_service_and_two_at_once_in_refusals() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    cluster.crash(c);
    cluster.restart(a);
    cluster.run_for(seconds(4));
    cluster.isolate(&[a]);
    assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");

    cluster.mend_all();
    cluster.restart(a);
    cluster.restart(b);
    cluster.run_for(seconds(4));
    cluster.save(a, &key, add("pen", 1));
    assert_eq!(cluster.shows(a, &key), "refused");
    cluster.start(c);
    cluster.run_for(seconds(4));
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_coordinator_on_an_old_ring_gets_only_degraded_answers() {
    let (mut cluster, [a, b, _]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.hold(move |item| item.to == a && item.is_gossip());
    cluster.join(0);
    cluster.run_for(millis(300));
    assert_ne!(cluster.owners_at(a, &key), cluster.owners_at(b, &key));

    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(
        [cluster.says(write), cluster.shows(a, &key)],
        ["saved (degraded)", "1 mug (degraded)"]
    );
    cluster.finish();
}

#[test]
fn new_owners_do_not_vote_on_the_word_of_predecessors_that_never_moved_in() {
    let (mut cluster, old) = three();
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.save(old[0], &key, add("mug", 1));
    cluster.hold(move |item| old.contains(&item.from) && item.may_bring_rows());
    let second = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(5));

    let third = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(1));
    old.into_iter()
        .chain(second)
        .for_each(|host| assert!(cluster.leave(host, third[0])));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.owners_at(third[0], &key), third);
    let strict = cluster.read_with(
        third[0],
        &key,
        Read {
            r: 2,
            strict: true,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(strict), "1 mug");
    for host in third {
        assert_eq!(
            cluster
                .node(host)
                .unwrap()
                .voting_partitions()
                .find(|it| *it == cluster.layout().partition_of(&key)),
            None
        );
    }
    cluster.finish();
    assert_eq!(cluster.shows(third[0], &key), "1 mug");
}

/// Found by random search. No reader would ask this node, so the write must not claim that they will.
#[test]
fn a_previous_owner_on_an_old_disk_does_not_confirm_a_write_as_an_owner() {
    let (mut cluster, [a, ..]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.run_for(millis(100));
    let old = cluster.snapshot(a);
    cluster.join(0);
    cluster.settle();
    cluster.roll_back(old);
    cluster.isolate(&[a]);
    cluster.start(a);
    let write = cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

/// With only two owners left, one of a write's two copies may be on the node that is leaving.
#[test]
fn a_wiped_owner_does_not_vote_without_a_leaver_that_nobody_replaces() {
    // At first the leave waits for the owner that was cut off. A little later the leaver takes nobody for absent.
    for leave_after_ms in [0, 500] {
        wipe_an_owner_while_another_leaves(Guide::Votes, leave_after_ms);
        wipe_an_owner_while_another_leaves(Guide::HasRestarted, leave_after_ms);
    }
}

fn wipe_an_owner_while_another_leaves(guide: Guide, leave_after_ms: u64) {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.isolate(&[a]);
    cluster.save(b, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    cluster.wipe(b);
    cluster.mend_all();
    cluster.hold(move |item| item.from == c && item.hands_off());
    cluster.run_for(millis(leave_after_ms));
    cluster.leave(c, c);
    if guide == Guide::HasRestarted {
        cluster.run_for(millis(500));
        cluster.isolate(&[c]);
        cluster.restart(a);
    }
    cluster.start(b);
    cluster.run_for(seconds(10));
    if guide == Guide::HasRestarted {
        assert_eq!(cluster.shows(a, &key), "refused");
        cluster.mend_all();
        cluster.run_for(seconds(10));
    }
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_row_that_was_released_is_fetched_again_though_the_disk_still_shows_it() {
    let (mut cluster, [a, b, _]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.hold(|item| item.hands_off());
    let newcomer = cluster.join(0);
    cluster.run_for(seconds(5));

    // The release waits behind a sync that takes seconds.
    cluster.slow_disk(a, seconds(60));
    let mut others = (0..).map(|number| cart(&format!("other {number}")));
    let other = others
        .find(|other| cluster.owners(other).contains(&a))
        .unwrap();
    cluster.save(b, &other, add("pen", 1));
    cluster.release();
    assert!(cluster.run_until(seconds(2), |cluster| {
        cluster.node(a).unwrap().counters().rows_released > 0
    }));

    cluster.leave(newcomer, a);
    cluster.save(a, &beside(&key, 0), add("pen", 1));
    cluster.run_for(seconds(2));
    let read = cluster.read_with(
        a,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 mug");
    cluster.finish();
}

/// So many join that the owner they replace is nowhere near them on the ring. It never hears of any of
/// them, and when they are all gone again it is an owner as before.
#[test]
fn an_owner_that_missed_a_whole_ring_does_not_vote_without_its_writes() {
    let (mut cluster, [a, b, c]) = three();
    let newcomers: Vec<_> = (0..30).map(|_| cluster.join(0)).collect();
    cluster.isolate(&[a]);
    cluster.run_for(seconds(15));

    let cuts = cluster.isolate(&[c]);
    let keys: Vec<_> = (0..20).map(|number| cart(&number.to_string())).collect();
    let writes: Vec<_> = keys
        .iter()
        .map(|key| cluster.save(b, key, add("mug", 1)))
        .collect();
    cluster.run_for(seconds(3));
    for &newcomer in &newcomers {
        cluster.crash(newcomer);
        cluster.remove(newcomer, b);
    }
    cluster.hold(|item| item.may_bring_rows());
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.run_for(seconds(10));
    cluster.mend_all();
    cluster.run_for(seconds(5));
    cluster.isolate(&[b]);
    for (key, write) in keys.iter().zip(writes) {
        let read = cluster.read(c, key);
        let (write, read) = (cluster.says(write), cluster.says(read));
        assert!(
            write.contains("degraded") || read.contains("degraded") || read == "1 mug",
            "{write}, then {read}"
        );
    }
}

/// The trees that an audit grows reach the disk over many batches. Rows under a leaf that was never stored
/// would be hidden from every sync.
#[test]
fn a_crash_while_regrown_trees_are_being_stored_hides_no_row() {
    for wait in [0, 5, 20, 60, 200, 1000] {
        let (mut cluster, [a, ..]) = three();
        (0..100).for_each(|number| _ = cluster.save(a, &cart(&number.to_string()), add("mug", 1)));
        cluster.run_for(seconds(1));
        cluster.isolate(&[a]);
        let same = cluster.snapshot(a);
        cluster.crash(a);
        cluster.damage(&same, 0.0);
        cluster.start(a);
        cluster.run_for(millis(wait));
        cluster.restart(a);
        assert_eq!(
            cluster.node(a).unwrap().status().owned_rows,
            100,
            "after {wait} ms"
        );
        cluster.finish();
    }
}

/// It replies to pings, so it is no suspect, but it can never be synced with.
#[test]
fn a_neighbour_with_a_broken_disk_does_not_keep_a_wiped_owner_empty() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    cluster.save(b, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    let [broken, _] = neighbours(&cluster, a);
    cluster.fail_reads(broken);
    cluster.restart(broken);
    cluster.wipe(a);
    cluster.start(a);
    cluster.run_for(seconds(30));
    assert!(cluster.holders(&key).contains(&a));
    cluster.finish();
}

#[test]
fn a_death_during_the_founding_leaves_reads_degraded_and_not_refused() {
    let mut cluster = Cluster::new(Shape::default(), 0);
    cluster.run_for(seconds(1));
    cluster.crash(8);
    cluster.run_for(seconds(5));
    for key in (0..20).map(|number| cart(&number.to_string())) {
        cluster.save(0, &key, add("mug", 1));
        assert_eq!(cluster.shows(0, &key), "1 mug (degraded)");
    }
    cluster.finish();
}

/// Its disk says that it has moved in, but that was before it was replaced. The write is with its replacement.
#[test]
fn an_old_disk_does_not_vouch_for_a_partition_that_it_has_lost_and_regained() {
    regain_a_partition_on_an_old_disk(Guide::Votes);
    regain_a_partition_on_an_old_disk(Guide::HasRestarted);
}

fn regain_a_partition_on_an_old_disk(guide: Guide) {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.run_for(millis(100));
    let old = cluster.snapshot(a);
    let newcomer = cluster.join(0);
    cluster.settle();
    cluster.hold(move |item| [a, c].contains(&item.to) && item.may_bring_write());
    let write = cluster.save(b, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.run_for(seconds(3));

    cluster.roll_back(old);
    cluster.wipe(b);
    cluster.take_held();
    cluster.hold(move |item| item.from == newcomer && item.hands_off());
    cluster.leave(newcomer, c);
    if guide == Guide::HasRestarted {
        cluster.run_for(millis(200));
        cluster.isolate(&[newcomer]);
        cluster.restart(c);
    }
    cluster.start(b);
    cluster.run_for(seconds(1));
    cluster.start(a);
    cluster.run_for(seconds(10));
    if guide == Guide::HasRestarted {
        assert_eq!(cluster.shows(c, &key), "refused");
        cluster.mend_all();
        cluster.run_for(seconds(10));
    }
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.finish();
}

/// The write that follows such a read would otherwise leave the mug for good.
#[test]
fn a_degraded_read_that_takes_any_copy_has_what_owners_that_are_catching_up_hold() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), crate::three());
    cluster.hold(move |item| item.may_bring_write() && (item.to == a || item.from == a));
    cluster.save(b, &key, add("mug", 1));
    cluster.restart(b);
    cluster.restart(c);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(a, &key), "nothing (degraded)");
    cluster.read_any_copy();
    assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");
}

/// The peers have started within what looks like a pause of 45 days, so they cannot vouch for it, and the three nodes catch up.
#[test]
fn writes_are_saved_in_time_while_their_coordinators_catch_up_after_a_jump_of_the_clock() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    cluster.hosts().for_each(|host| cluster.restart(host));
    cluster.settle();
    let jumped = [0, 5, 6];
    for host in jumped {
        cluster.jump_clock(host, seconds(45 * 86_400));
    }
    let mut has_caught_up_again = false;
    for number in 0..100 {
        for host in jumped {
            // The simulator panics at a write that takes over 2 s.
            cluster.begin(host, &cart(&(number % 7).to_string()), add("mug", 1));
        }
        cluster.run_for(millis(50));
        has_caught_up_again |= cluster.node(0).unwrap().status().catching_up > 0;
    }
    assert!(has_caught_up_again);
    cluster.finish();
}

/// Of the reads of `r` owners, through every node, in the five seconds after an owner's clock has jumped past its peers' starts.
pub fn degraded_reads_after_a_jump(r: u8) -> usize {
    let (key, mut cluster) = (cart("k"), Cluster::settled(Shape::default(), 0));
    cluster.save(0, &key, add("mug", 1));
    cluster.hosts().for_each(|host| cluster.restart(host));
    cluster.settle();
    let owner = cluster.owners(&key)[0];
    cluster.jump_clock(owner, seconds(86_400));
    let (mut degraded, mut has_caught_up_again) = (0, false);
    let ends = cluster.now() + seconds(5);
    while cluster.now() < ends {
        for host in cluster.hosts() {
            let read = Read {
                r,
                ..Read::default()
            };
            let read = cluster.read_with(host, &key, read);
            assert!(cluster.says(read).starts_with("1 mug"));
            degraded += usize::from(cluster.says(read) != "1 mug");
        }
        has_caught_up_again |= cluster.node(owner).unwrap().status().catching_up > 0;
    }
    assert!(has_caught_up_again);
    degraded
}

#[test]
fn a_quorum_read_is_not_degraded_after_an_owners_clock_has_jumped() {
    assert_eq!(degraded_reads_after_a_jump(2), 0);
}
