//! A write retried with its idempotency key applies once.

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Host, Item, Shape, add, cart, millis, object, put, remove, seconds, set,
};

use crate::{beside, cart_bound_for, neighbours, nine, three};

fn add_once(item: &str) -> Write {
    Write {
        idempotency_key: Some(1),
        ..add(item, 1)
    }
}

#[test]
fn a_first_attempt_that_hides_on_its_crashed_coordinator_is_not_doubled() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.hold(|item| item.carries_write());
    cluster.begin(a, &key, add_once("mug"));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.holders(&key) == [a]));
    cluster.crash(a);
    cluster.run_for(millis(20));
    cluster.take_held();
    cluster.release();

    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_paused_first_attempt_does_not_double_its_retry_whenever_it_was_paused() {
    for paused_after in 0..50 {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = nine(&key);
        let [first, _] = neighbours(&cluster, a);
        cluster.begin(first, &key, add_once("mug"));
        cluster.run_for(millis(paused_after));
        cluster.pause(first);
        cluster.save(b, &key, add_once("mug"));
        cluster.finish();
        assert_eq!(
            cluster.shows(b, &key),
            "1 mug",
            "paused after {paused_after} ms"
        );
    }
}

/// Found by random search: it went ahead on fallbacks, without waiting for owners that it still took for dead.
#[test]
fn a_node_that_wakes_from_a_pause_asks_the_owners_that_were_down_before_it() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [b, c].into_iter().for_each(|owner| cluster.crash(owner));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    cluster.pause(a);
    [b, c].into_iter().for_each(|owner| cluster.start(owner));
    cluster.run_for(seconds(5));

    let paused = cluster.begin(a, &key, add_once("mug"));
    cluster.save(b, &key, add_once("mug"));
    cluster.hold_if_any(move |item| {
        item.from == a && item.carries_write() && ![b, c].contains(&item.to)
    });
    cluster.resume(a);
    cluster.wait(paused);
    assert!(cluster.held().is_empty(), "it turned to a fallback");
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug, 1 pen");
}

#[test]
fn three_attempts_at_once_agree_however_they_are_spaced() {
    for seed in 0..200 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: 1,
            ..Default::default()
        };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, seed));
        for (coordinator, gap) in [(0, seed % 20), (1, seed / 20 * 3), (2, 0)] {
            cluster.begin(coordinator, &key, add_once("mug"));
            cluster.run_for(millis(gap));
        }
        cluster.finish();
        assert_eq!(cluster.shows(0, &key), "1 mug", "seed {seed}");
    }
}

/// Nine nodes, with the data center of the key's last owner cut off.
fn split(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners) = nine(key);
    let [second, third] = neighbours(&cluster, owners[2]);
    cluster.isolate(&[owners[2], second, third]);
    (cluster, owners)
}

#[test]
fn twins_from_two_sides_of_an_hour_long_split_count_once() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = split(&key);
    cluster.save(a, &key, add_once("mug"));
    cluster.save(c, &key, add_once("mug"));
    cluster.run_for(seconds(3600));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Killing one twin would fail the shopper who saw only that one.
#[test]
fn whichever_twin_a_shopper_saw_her_edit_replaces_both() {
    for side in [0, 2] {
        for (quantity, result) in [(0, "nothing"), (5, "5 mug")] {
            let key = cart("k");
            let (mut cluster, owners) = split(&key);
            cluster.save(owners[0], &key, add_once("mug"));
            cluster.save(owners[2], &key, add_once("mug"));
            let seen = cluster.read(owners[side], &key);
            cluster.finish();
            cluster.save(owners[1], &key, set(seen, "mug", quantity));
            // Nor does a third attempt undo the edit.
            cluster.save(owners[2], &key, add_once("mug"));
            cluster.finish();
            assert_eq!(cluster.shows(owners[1], &key), result);
        }
    }
}

#[test]
fn a_retry_across_a_split_does_not_undo_a_removal() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = split(&key);
    cluster.save(a, &key, add_once("mug"));
    let seen = cluster.read(a, &key);
    cluster.save(a, &key, remove(seen, "mug"));
    cluster.save(c, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "nothing");
}

#[test]
fn twin_puts_are_one_version() {
    let key = object("k");
    let (mut cluster, [a, b, c]) = split(&key);
    for side in [a, c] {
        cluster.save(
            side,
            &key,
            Write {
                idempotency_key: Some(1),
                ..put(None, "v")
            },
        );
    }
    cluster.finish();
    let seen = cluster.read(b, &key);
    assert_eq!(cluster.says(seen), "1 v");
    cluster.save(b, &key, put(Some(seen), "w"));
    assert_eq!(cluster.shows(a, &key), "1 w");
}

/// The first attempt is on a and b, and the retry on b and c. Only b can tell that they are twins.
#[test]
fn a_retry_counts_once_without_the_only_owner_that_has_both_attempts() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.hold(move |item| item.from != b && item.to != b && item.may_bring_write());
    cluster.save(a, &key, add_once("mug"));
    cluster.save(c, &key, add_once("mug"));
    assert_eq!(cluster.stored(b, &key).aliases().count(), 1);
    cluster.pause(b);
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_retry_does_not_bring_back_an_item_that_was_shown_from_a_memory_which_then_crashed() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.hold(|item| item.carries_write());
    cluster.hang_disk(a);
    cluster.begin(a, &key, add_once("mug"));
    // Long enough for the coordinator to hear from a peer, and so to begin storing its own copy.
    cluster.run_for(millis(500));
    let seen = cluster.read_with(
        a,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(seen), "1 mug");
    cluster.wipe(a);
    cluster.take_held();
    cluster.release();
    cluster.save(b, &key, remove(seen, "mug"));
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "nothing");
}

/// Each attempt is on a majority, but the one owner that they share has lost its disk in between.
#[test]
fn a_wiped_owner_does_not_vouch_for_having_met_no_twin() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.run_for(seconds(70 * 60));
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.take_held();
    cluster.release();
    cluster.wipe(b);
    cluster.start(b);
    cluster.settle();

    cluster.crash(a);
    cluster.save(c, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn the_record_of_a_write_at_w_3_outlives_two_disks() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.crash(a);
    cluster.save(
        b,
        &key,
        Write {
            w: 3,
            ..add_once("mug")
        },
    );
    cluster.run_for(seconds(5));
    for owner in [b, c] {
        cluster.wipe(owner);
    }
    for owner in [a, b, c] {
        cluster.start(owner);
    }
    cluster.settle();
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add_once("mug")
        },
    );
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 mug");
}

/// The owner on an old disk finds the partition empty, because the first attempt has yet to reach any other.
#[test]
fn two_reports_that_are_seconds_apart_are_no_majority() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    // An add of one item would read its quantity, and that read would share the record.
    let mut write = add_once("mug");
    write.changes.extend(add("pen", 1).changes);
    let [home, _] = neighbours(&cluster, b);
    cluster.hang_disk(home);
    let before = cluster.snapshot(a);
    // No other node takes the write on, so its entry becomes its home.
    let is_for_a_home = |item: &Item| item.asks_for_dots() || item.perhaps().saves_at_home();
    cluster.hold(move |item| is_for_a_home(item) || (item.to != a && item.carries_write()));
    let first = cluster.begin(home, &key, write.clone());
    assert!(cluster.run_until(millis(1900), |cluster| cluster.holders(&key) == [a]));
    cluster.run_for(millis(20));
    cluster.hold(move |item| is_for_a_home(item) || item.carries_write());
    cluster.roll_back(before);
    cluster.start(a);
    cluster.run_for(seconds(8));
    let is_kept_back = move |item: &Item| {
        is_for_a_home(item)
            || item.perhaps().is_background()
            || ([a, c].contains(&item.to) && item.carries_write())
    };
    let late = cluster
        .take_held()
        .into_iter()
        .filter(|it| !is_kept_back(it));
    late.for_each(|item| cluster.deliver(item));

    cluster.hold_if_any(is_kept_back);
    cluster.wait(first);
    cluster.run_for(seconds(10));
    cluster.take_held();
    // They would deliver the record.
    for stranger in cluster.strangers(&key) {
        cluster.wipe(stranger);
        cluster.start(stranger);
    }
    cluster.release();
    cluster.run_for(seconds(10));

    cluster.isolate(&[b]);
    cluster.save(c, &key, write);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
}

/// The attempts are sent seconds apart, but the owner has been back for a long time when it gets the first.
#[test]
fn nor_does_it_for_an_attempt_that_waited_most_of_an_hour_at_a_paused_node() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [paused, _] = neighbours(&cluster, a);
    cluster.run_for(seconds(70 * 60));
    cluster.pause(paused);
    let first = cluster.begin(paused, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.take_held();
    cluster.release();
    cluster.wipe(b);
    cluster.start(b);

    cluster.run_for(seconds(58 * 60));
    cluster.crash(a);
    cluster.resume(paused);
    cluster.wait(first);
    cluster.run_for(seconds(5));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn owners_that_give_up_a_partition_hand_on_its_records() {
    let key = cart_bound_for(&three().0, &["a2", "b2", "c2"]);
    let (mut cluster, [a, ..]) = three();
    cluster.save(a, &key, add_once("mug"));
    cluster.run_for(seconds(1));
    let successors = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.settle();
    cluster.save(successors[0], &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 mug");
}

/// Seen on real nodes. The previous owners' rows and receipts are late. Until then the two attempts
/// have met nowhere, so the new owners do not vote. The retry's end takes no further write.
#[test]
fn a_retry_that_reaches_new_owners_before_the_records_do_brings_nothing_back() {
    let key = cart_bound_for(&three().0, &["a2", "b2", "c2"]);
    let (mut cluster, [a, ..]) = three();
    cluster.save(a, &key, add_once("mug"));
    let seen = cluster.read(a, &key);
    cluster.save(a, &key, remove(seen, "mug"));
    cluster.run_for(seconds(1));
    cluster.hold(|item| item.answers_pull());
    let successors = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(20));
    cluster.save(successors[0], &key, add_once("mug"));
    let strict = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    let before = cluster.counters().get("reads_with_caretakers");
    let early = cluster.read_with(successors[1], &key, strict.clone());
    assert_eq!(
        (
            &*cluster.says(early),
            cluster.counters().get("twins_aliased")
        ),
        ("nothing", 0)
    );
    assert_eq!(cluster.counters().get("reads_with_caretakers"), before + 1);
    let partition = cluster.layout().partition_of(&key);
    for host in successors {
        assert!(
            cluster
                .node(host)
                .unwrap()
                .voting_partitions()
                .all(|it| it != partition)
        );
    }

    cluster.release();
    cluster.run_for(seconds(1));
    let late = cluster.read_with(successors[1], &key, strict);
    assert_eq!(cluster.says(late), "nothing");
    cluster.finish();
}

#[test]
fn a_leaver_sends_each_record_once() {
    let key = cart("anna");
    let (mut cluster, [a, b, _]) = three();
    for number in 0..100 {
        cluster.save(a, &beside(&key, number), add_once("mug"));
    }
    cluster.run_for(seconds(1));
    let successor = cluster.join(0);
    cluster.settle();
    cluster.leave(a, b);
    cluster.settle();
    assert_eq!(cluster.counters().get("receipts_fetched"), 100);
    for number in 0..100 {
        cluster.save(successor, &beside(&key, number), add_once("mug"));
    }
    assert_eq!(cluster.counters().get("retries_recognised"), 100);
    cluster.finish();
}

#[test]
fn a_key_is_remembered_for_three_hours_through_restarts_and_then_forgotten() {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 1,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    // Just before a generation of records ends, which is when they are kept for the least time.
    cluster.run_for(seconds(189 * 60));
    cluster.save(0, &key, add_once("mug"));
    for _ in 0..3 {
        cluster.run_for(seconds(61 * 60));
        cluster.hosts().for_each(|owner| cluster.restart(owner));
    }
    cluster.save(1, &key, add_once("mug"));
    cluster.settle();
    assert_eq!(cluster.shows(2, &key), "1 mug");

    cluster.run_for(seconds(20 * 60));
    cluster.save(1, &key, add_once("mug"));
    assert_eq!(cluster.shows(2, &key), "2 mug");
}

#[test]
fn a_key_used_for_another_request_is_rejected() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add_once("mug"));
    let other = cluster.begin(b, &key, add_once("pen"));
    cluster.wait(other);
    assert_eq!(cluster.says(other), "rejected");
    cluster.save(b, &key, add_once("mug"));
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Found by random search: it took itself for the only owner, and so for a majority.
#[test]
fn a_node_that_has_yet_to_meet_the_cluster_does_not_double_a_retry() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add_once("mug"));
    cluster.wipe(b);
    cluster.start(b);
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_retry_after_a_partition_has_healed_finds_a_first_attempt_that_one_owner_knows_of() {
    let key = cart("k");
    let (mut cluster, [_, b, c]) = nine(&key);
    let [second, third] = neighbours(&cluster, c);
    cluster.isolate(&[c, second, third]);
    cluster.save(c, &key, add_once("mug"));
    cluster.run_for(seconds(10));
    cluster.mend_all();
    cluster.run_for(seconds(1));
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn an_attempt_that_turns_up_after_a_night_brings_no_bought_item_back() {
    attempt_turns_up_after(7, &[]);
}

#[test]
fn an_attempt_that_turns_up_after_a_night_of_full_disks_brings_no_bought_item_back() {
    attempt_turns_up_after(7, &[0, 1]);
}

#[test]
fn an_attempt_on_volumes_that_are_mounted_after_a_night_brings_no_bought_item_back() {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 1,
        ..Shape::default()
    };
    let (key, mut cluster, holders) = (cart("k"), Cluster::settled(shape, 0), [1, 2]);
    cluster.isolate(&[0]);
    cluster.save(1, &key, add_once("mug"));
    let disks = holders.map(|host| cluster.snapshot(host));
    holders.into_iter().for_each(|host| cluster.wipe(host));
    cluster.mend_all();
    holders.into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(60));
    cluster.save(0, &key, add_once("mug"));
    let seen = cluster.read(0, &key);
    cluster.save(0, &key, remove(seen, "mug"));
    cluster.run_for(seconds(7 * 3600));
    for (host, disk) in holders.into_iter().zip(disks) {
        cluster.roll_back(disk);
        cluster.start(host);
    }
    cluster.settle();
    assert_eq!(cluster.shows(0, &key), "nothing");
    cluster.finish();
}

mod known_issues {
    #[test]
    #[should_panic = "1 mug"]
    fn an_attempt_that_turns_up_after_five_days_brings_no_bought_item_back() {
        super::attempt_turns_up_after(120, &[]);
    }
}

fn attempt_turns_up_after(hours: u64, full: &[cartwheel_sim::Host]) {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 1,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.isolate(&[2]);
    let first = cluster.begin(
        2,
        &key,
        cartwheel_checker::Write {
            w: 1,
            ..add_once("mug")
        },
    );
    cluster.wait(first);
    assert!(cluster.stored(2, &key).has_line(b"mug"));
    cluster.crash(2);
    cluster.save(0, &key, add_once("mug"));
    let seen = cluster.read(0, &key);
    cluster.save(0, &key, remove(seen, "mug"));
    full.iter().for_each(|it| cluster.run_short_of_room(*it));
    cluster.run_for(seconds(hours * 3600));
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.shows(0, &key), "nothing");
    cluster.finish();
}
