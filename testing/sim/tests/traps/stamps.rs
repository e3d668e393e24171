//! A write that makes no read of its own neither outlives its cart's deadline nor ends it, and takes nothing under a wrong one.

use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_protocol::{Deadline, unexpired};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, expire, millis, remove, seconds, set};

use crate::expiry::mug_for;
use crate::known_issues::cluster_of;
use crate::renewals::{add_pen_and_renew, clear, heal, mug_and_a_cut};
use crate::{neighbours, nine};

const DAY: i64 = 86_400_000;

#[test]
fn an_add_that_only_one_owner_has_in_time_expires_with_its_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(millis(100));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    cluster.save(c, &key, add("pen", 1));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(30));
    assert_eq!(
        cluster.shows(a, &key),
        "nothing",
        "the pen has outlived its cart"
    );
}

#[test]
fn a_clear_with_a_context_from_before_the_deadline_brings_no_line_back() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    mug_for(seconds(1), &mut cluster, 0, &key);
    let read = cluster.read(0, &key);
    cluster.save(0, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(0, &key), "nothing");
    let changes = vec![Change::Clear];
    cluster.save(
        0,
        &key,
        Write {
            changes,
            ..remove(read, "")
        },
    );
    assert_eq!(cluster.shows(0, &key), "nothing", "the pen is back");
}

/// Nobody has read the cart since its deadline.
#[test]
fn a_removal_that_is_the_first_request_after_the_deadline_brings_no_line_back() {
    for removal in [clear, |read| remove(read, "mug")] {
        let key = cart("k");
        let (mut cluster, [a, ..]) = nine(&key);
        mug_for(seconds(1), &mut cluster, a, &key);
        let old = cluster.read(a, &key);
        cluster.save(a, &key, add("pen", 1));
        cluster.run_for(seconds(1));
        let began = cluster.now();
        cluster.save(a, &key, removal(old));
        let took = cluster.now() - began;
        assert_eq!(cluster.shows(a, &key), "nothing", "the pen is back");
        assert!(took < millis(500), "the removal has waited");
        cluster.run_for(seconds(30));
        assert_eq!(cluster.shows(a, &key), "nothing");
        cluster.finish();
    }
}

/// Nothing fails, and the cart is never empty. The mug was the only line when the first context was read.
#[test]
fn removing_the_only_line_of_an_old_context_leaves_the_deadline_over_later_lines() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let a = cluster.owners(&key)[0];
    cluster.run_for(seconds(2));
    mug_for(seconds(20), &mut cluster, a, &key);
    cluster.run_for(seconds(2));
    let old = cluster.read(a, &key);
    cluster.save(a, &key, add("pen", 1));
    cluster.save(a, &key, add("hat", 1));
    let new = cluster.read(a, &key);
    cluster.save(a, &key, remove(new, "hat"));
    cluster.save(a, &key, remove(old, "mug"));
    cluster.run_for(seconds(30));
    let shown = cluster.shows(a, &key);
    assert_eq!(shown, "nothing", "the cart has lost its deadline");
}

/// The context knows of no deadline, and the node that it is sent to has never held one.
#[test]
fn a_removal_with_a_context_from_before_the_deadline_was_given_brings_no_line_back() {
    for removal in [clear, |read| remove(read, "mug")] {
        let key = cart("k");
        let (mut cluster, [a, ..]) = nine(&key);
        let [other, _] = neighbours(&cluster, a);
        cluster.save(a, &key, add("mug", 1));
        let old = cluster.read(a, &key);
        let read = cluster.read_time(a, &key);
        cluster.save(a, &key, expire(read, Some(seconds(1))));
        cluster.save(a, &key, add("pen", 1));
        cluster.run_for(seconds(1));
        assert_eq!(cluster.shows(a, &key), "nothing");
        cluster.save(other, &key, removal(old));
        cluster.save(a, &key, add("hat", 1));
        assert_eq!(cluster.shows(a, &key), "1 hat");
        cluster.run_for(seconds(30));
        assert_eq!(cluster.shows(a, &key), "1 hat");
        cluster.finish();
    }
}

#[test]
fn a_removal_that_knows_of_no_deadline_leaves_it_over_the_other_lines() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(5))));
    cluster.save(a, &key, add("pen", 1));
    cluster.save(a, &key, remove(old, "mug"));
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.run_for(seconds(5));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

/// The first attempt finds a deadline, and the second an expiry.
#[test]
fn a_retry_counts_once_though_its_cart_has_expired_since() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    let write = Write {
        changes: vec![Change::Remove("mug".into()), Change::Add("hat".into(), 1)],
        idempotency_key: Some(1),
        ..remove(old, "")
    };
    cluster.save(a, &key, add("pen", 1));
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(2))));
    for (via, shown) in [(a, "1 hat, 1 pen"), (b, "nothing")] {
        cluster.save(via, &key, write.clone());
        assert_eq!(cluster.shows(a, &key), shown);
        cluster.run_for(seconds(2));
    }
}

#[test]
fn a_removal_with_a_context_makes_no_read() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    mug_for(seconds(60), &mut cluster, a, &key);
    let read = cluster.read(a, &key);
    let reads = cluster.counters().get("reads");
    cluster.hold_if_any(|item| item.perhaps().asks_for_read());
    let removal = cluster.begin(a, &key, remove(read, "mug"));
    cluster.run_for(millis(200));
    assert_eq!(cluster.says(removal), "saved");
    assert!(cluster.take_held().is_empty() && cluster.counters().get("reads") == reads);
    cluster.release();
    cluster.finish();
}

#[test]
fn an_add_on_the_small_side_after_the_deadline_stays_though_one_clock_is_slow() {
    for slow in 0..3 {
        let key = cart("k");
        let (mut cluster, large, small) = mug_and_a_cut(&key);
        let [d, e] = neighbours(&cluster, small);
        cluster.set_wall_clock([small, d, e][slow], -DAY);
        cluster.save(small, &key, add("hat", 1));
        cluster.run_for(seconds(10));
        cluster.save(small, &key, add("pen", 1));
        heal(&mut cluster);
        assert!(cluster.shows(large, &key).contains("1 pen"));
        cluster.finish();
    }
}

#[test]
fn an_add_to_one_lone_node_after_the_deadline_stays_though_its_clock_is_set_back() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(seconds(1));
    cluster.isolate(&[c]);
    cluster.run_for(seconds(12));
    cluster.set_wall_clock(c, -DAY);
    cluster.save(
        c,
        &key,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.finish();
}

/// The pen joins the mug's cart, so the clear must end the deadline, although its context does not have that.
#[test]
fn an_add_brings_no_deadline_back_to_a_cart_that_was_emptied_out_of_sight() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    cluster.run_for(seconds(1));
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(20))));
    cluster.run_for(millis(100));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    cluster.save(a, &key, clear(old));
    cluster.save(c, &key, add("pen", 1));
    cluster.run_for(seconds(25));
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.finish();
}

#[test]
fn the_stamps_of_many_adds_take_little_room() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    cluster.run_for(seconds(3));
    for _ in 0..30 {
        cluster.save(small, &key, add("pen", 1));
        cluster.run_for(millis(100));
    }
    assert!(cluster.stored(small, &key).encode().len() < 400);
    cluster.run_for(seconds(10));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.finish();
}

/// A mug whose deadline is twenty seconds away, and a clear that came after that was given and could not see it.
fn mug_that_outlived_a_clear(key: &Key) -> (Cluster, Host) {
    let (mut cluster, [a, _, c]) = nine(key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    mug_for(seconds(20), &mut cluster, c, key);
    cluster.run_for(seconds(1));
    let read = cluster.read(a, key);
    cluster.save(a, key, clear(read));
    cluster.heal();
    cluster.settle();
    (cluster, a)
}

#[test]
fn an_add_that_makes_no_read_keeps_a_deadline_which_raced_with_a_delete() {
    let key = cart("k");
    let (mut cluster, a) = mug_that_outlived_a_clear(&key);
    let deadline = |cluster: &Cluster| Deadline::of(&unexpired(&cluster.stored(a, &key)));
    let before = deadline(&cluster);
    assert!(before.is_some());
    for item in ["pen", "hat"] {
        cluster.save(a, &key, add(item, 1));
        assert_eq!(deadline(&cluster), before, "the add has ended the deadline");
    }
    cluster.run_for(seconds(20));
    cluster.save(a, &key, add("cup", 1));
    assert_eq!(cluster.shows(a, &key), "1 cup");
    cluster.finish();
}

/// A pen has thirty seconds or so to live, and a hat was added after a clear which could not see it. Gives that clear's read too.
/// It showed an expiry, which the pen's renewal has undone.
fn hat_after_a_clear_that_missed_a_renewal(key: &Key) -> (Cluster, Host, Host, OperationId) {
    let (mut cluster, large, small) = mug_and_a_cut(key);
    cluster.run_for(seconds(3));
    add_pen_and_renew(&mut cluster, small, key, 70);
    cluster.run_for(seconds(10));
    let old = cluster.read(large, key);
    assert_eq!(cluster.says(old), "nothing");
    cluster.save(large, key, clear(old));
    cluster.save(large, key, add("hat", 1));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, key), "1 hat, 1 pen");
    (cluster, large, small, old)
}

#[test]
fn a_clear_after_the_deadline_does_not_hide_that_the_cart_was_emptied_before_it() {
    let key = cart("k");
    let (mut cluster, a, _, old) = hat_after_a_clear_that_missed_a_renewal(&key);
    let has_expired = (0..80).any(|_| {
        cluster.run_for(millis(500));
        cluster.shows(a, &key) == "1 hat"
    });
    assert!(has_expired);
    cluster.save(a, &key, clear(old));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(a, &key), "1 hat", "a saved add is lost");
    cluster.finish();
}

#[test]
fn a_degraded_clear_does_not_hide_that_the_cart_was_emptied_in_time() {
    let key = cart("k");
    let (mut cluster, large, small, old) = hat_after_a_clear_that_missed_a_renewal(&key);
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    cluster.run_for(seconds(40));
    cluster.save(small, &key, clear(old));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 hat", "a saved add is lost");
    cluster.finish();
}

fn edit(read: OperationId, changes: &[Change]) -> Write {
    Write {
        changes: changes.to_vec(),
        ..remove(read, "")
    }
}

/// Gives the cart a deadline in so many seconds.
fn give_deadline(cluster: &mut Cluster, via: Host, key: &Key, lifetime: u64) {
    let read = cluster.read_time(via, key);
    cluster.save(via, key, expire(read, Some(seconds(lifetime))));
    cluster.run_for(millis(100));
}

/// A cart that shows no deadline, though one is stored that its lines were never under, and an old read that showed another.
fn pen_beside_a_dropped_deadline(key: &Key, way: &str) -> (Cluster, Host, OperationId) {
    let (mut cluster, [a, ..]) = nine(key);
    cluster.save(a, key, add("mug", 1));
    give_deadline(&mut cluster, a, key, 1000);
    let old = cluster.read(a, key);
    cluster.run_for(millis(100));
    match way {
        "given to an empty cart" => {
            cluster.save(a, key, clear(old));
            cluster.run_for(millis(100));
            give_deadline(&mut cluster, a, key, 4);
        }
        _ => give_deadline(&mut cluster, a, key, 4),
    }
    match way {
        "cleared" => cluster.save(a, key, clear(old)),
        "removed" => cluster.save(a, key, remove(old, "mug")),
        _ => cluster.read(a, key),
    };
    cluster.run_for(millis(100));
    cluster.save(a, key, add("pen", 1));
    assert_eq!(Deadline::of(&unexpired(&cluster.stored(a, key))), None);
    (cluster, a, old)
}

#[test]
fn an_edit_with_an_old_context_brings_back_no_deadline_that_was_dropped() {
    for way in ["cleared", "removed", "given to an empty cart"] {
        let key = cart("k");
        let (mut cluster, a, old) = pen_beside_a_dropped_deadline(&key, way);
        let changes = [Change::Add("hat".into(), 1), Change::Remove("mug".into())];
        cluster.save(a, &key, edit(old, &changes));
        cluster.run_for(seconds(30));
        let shown = cluster.shows(a, &key);
        assert_eq!(shown, "1 hat, 1 pen", "{way}");
    }
}

/// The clear has seen neither the pen nor the deadline, and the cart is never empty.
#[test]
fn a_clear_that_leaves_a_line_leaves_a_deadline_that_it_has_not_seen() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    give_deadline(&mut cluster, a, &key, 4);
    cluster.save(a, &key, add("pen", 1));
    cluster.save(a, &key, clear(old));
    assert!(Deadline::of(&unexpired(&cluster.stored(a, &key))).is_some());
    cluster.run_for(seconds(4));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_dropped_deadline_stays_so_though_no_read_is_answered() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    mug_for(seconds(1000), &mut cluster, a, &key);
    let old = cluster.read(a, &key);
    cluster.run_for(millis(100));
    give_deadline(&mut cluster, a, &key, 4);
    cluster.hold_if_any(|item| item.perhaps().asks_for_read());
    cluster.save(a, &key, clear(old));
    cluster.save(a, &key, add("pen", 1));
    let changes = [Change::Add("hat".into(), 1), Change::Remove("mug".into())];
    cluster.save(a, &key, edit(old, &changes));
    cluster.release();
    cluster.run_for(seconds(30));
    assert_eq!(
        cluster.shows(a, &key),
        "1 hat, 1 pen",
        "a saved add is lost"
    );
}

#[test]
fn nor_does_it_if_the_renewal_or_the_clear_was_on_the_small_side_of_a_cut() {
    for renews_there in [true, false] {
        let key = cart("k");
        let (mut cluster, [large, _, small]) = nine(&key);
        mug_for(seconds(1000), &mut cluster, large, &key);
        let old = cluster.read(large, &key);
        cluster.run_for(millis(100));
        if !renews_there {
            give_deadline(&mut cluster, large, &key, 20);
        }
        let [d, e] = neighbours(&cluster, small);
        cluster.isolate(&[small, d, e]);
        cluster.run_for(seconds(6));
        if renews_there {
            give_deadline(&mut cluster, small, &key, 14);
        }
        let via = if renews_there { large } else { small };
        cluster.save(via, &key, remove(old, "mug"));
        cluster.run_for(millis(100));
        cluster.save(via, &key, add("pen", 1));
        let changes = [Change::Add("hat".into(), 1), Change::Remove("mug".into())];
        cluster.save(large, &key, edit(old, &changes));
        heal(&mut cluster);
        cluster.run_for(seconds(30));
        let shown = cluster.shows(large, &key);
        assert!(shown.contains("1 pen"), "{renews_there}: {shown}");
    }
}

/// Only two machines are in reach, so nobody can tell which clock is right.
#[test]
fn nor_does_it_if_one_of_two_clocks_is_wrong() {
    for (error, cut_for) in [(-DAY, 6), (DAY, 6), (-DAY, 0), (DAY, 0)] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        mug_for(seconds(1000), &mut cluster, 0, &key);
        let old = cluster.read(0, &key);
        cluster.run_for(millis(100));
        give_deadline(&mut cluster, 0, &key, 20);
        cluster.set_wall_clock(1, error);
        cluster.isolate(&[2]);
        cluster.run_for(seconds(cut_for));
        cluster.save(0, &key, clear(old));
        cluster.run_for(millis(100));
        cluster.save(0, &key, add("pen", 1));
        let changes = [Change::Add("hat".into(), 1), Change::Remove("mug".into())];
        cluster.save(0, &key, edit(old, &changes));
        cluster.set_wall_clock(1, 0);
        heal(&mut cluster);
        assert_eq!(cluster.shows(0, &key), "1 hat, 1 pen", "{error}");
    }
}

/// Recording the fast clock's time would put every deadline after it, where no true emptying could overtake one.
#[test]
fn an_emptying_beside_a_fast_clock_keeps_no_later_one_from_ending_a_deadline() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    mug_for(seconds(1000), &mut cluster, 0, &key);
    let first = cluster.read(0, &key);
    cluster.set_wall_clock(1, DAY);
    cluster.isolate(&[2]);
    cluster.run_for(seconds(6));
    cluster.save(0, &key, clear(first));
    cluster.set_wall_clock(1, 0);
    heal(&mut cluster);

    mug_for(seconds(1000), &mut cluster, 0, &key);
    let old = cluster.read(0, &key);
    cluster.run_for(millis(100));
    give_deadline(&mut cluster, 0, &key, 4);
    cluster.save(0, &key, clear(old));
    cluster.run_for(millis(100));
    cluster.save(0, &key, add("pen", 1));
    let changes = [Change::Add("hat".into(), 1), Change::Remove("mug".into())];
    cluster.save(0, &key, edit(old, &changes));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(0, &key), "1 hat, 1 pen");
}

/// Its context is from before the deadline was given, and it is sent after that has passed.
#[test]
fn a_clear_on_the_small_side_brings_back_no_line_that_has_expired_out_of_its_sight() {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine(&key);
    mug_for(seconds(1000), &mut cluster, large, &key);
    let old = cluster.read(large, &key);
    cluster.run_for(seconds(1));
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    cluster.run_for(seconds(6));
    cluster.save(large, &key, add("cup", 1));
    give_deadline(&mut cluster, large, &key, 2);
    cluster.save(large, &key, add("pen", 1));
    cluster.run_for(seconds(4));
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.save(small, &key, clear(old));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "nothing");
}

/// As on Redis, the deadline goes only if the cart is empty between two of the request's changes.
#[test]
fn a_request_that_replaces_every_line_keeps_the_deadline_unless_it_empties_the_cart_first() {
    let add_of = |item: &str| Change::Add(item.into(), 1);
    let removal_of = |item: &str| Change::Remove(item.into());
    for (changes, left) in [
        (vec![add_of("pen"), removal_of("mug")], "nothing"),
        (
            vec![add_of("pen"), removal_of("mug"), add_of("mug")],
            "nothing",
        ),
        (
            vec![removal_of("hat"), add_of("pen"), removal_of("mug")],
            "nothing",
        ),
        (vec![removal_of("mug"), add_of("pen")], "1 pen"),
        (vec![removal_of("mug"), add_of("mug")], "1 mug"),
        (
            vec![removal_of("mug"), add_of("pen"), removal_of("hat")],
            "1 pen",
        ),
    ] {
        for knows_the_deadline in [true, false] {
            let key = cart("k");
            let (mut cluster, [a, ..]) = nine(&key);
            cluster.save(a, &key, add("mug", 1));
            let mut read = cluster.read(a, &key);
            give_deadline(&mut cluster, a, &key, 4);
            if knows_the_deadline {
                read = cluster.read(a, &key);
            }
            cluster.save(a, &key, edit(read, &changes));
            cluster.run_for(seconds(10));
            let shown = cluster.shows(a, &key);
            assert_eq!(shown, left, "{changes:?}, {knows_the_deadline}");
        }
    }
}

#[test]
fn a_line_that_is_removed_and_added_again_beside_a_later_one_keeps_the_deadline() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    mug_for(seconds(4), &mut cluster, a, &key);
    cluster.save(a, &key, add("pen", 1));
    let read = cluster.read(a, &key);
    let changes = [Change::Remove("mug".into()), Change::Add("mug".into(), 2)];
    cluster.save(a, &key, edit(read, &changes));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

/// A mug with a deadline is changed while one owner is cut off. The deadline passes unread, and another owner loses its disk.
fn shown_after_a_cut_and_a_lost_disk(change: fn(OperationId) -> Write) -> String {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    cluster.run_for(seconds(5));
    mug_for(seconds(3), &mut cluster, a, &key);
    let read = cluster.read(a, &key);
    cluster.save(a, &key, change(read));
    cluster.run_for(seconds(4));
    cluster.crash(b);
    cluster.wipe(b);
    heal(&mut cluster);
    cluster.shows(a, &key)
}

#[test]
fn an_edit_that_was_shown_the_deadline_expires_though_one_owner_was_away_and_another_lost_its_disk()
{
    let shown = shown_after_a_cut_and_a_lost_disk(|read| set(read, "mug", 5));
    assert_eq!(shown, "nothing", "the mug has outlived its cart");
}

/// The two sides empty the cart between them, and neither can tell. The hat is added beside a pen that still shows, under a deadline.
/// The removal may be part of the hat's request, or be repeated after it.
#[test]
fn an_add_beside_a_line_that_was_removed_out_of_sight_outlives_the_deadline_that_its_side_showed() {
    let shown = [true, false].map(|is_one_request| {
        let key = cart("k");
        let (mut cluster, [large, _, small]) = nine(&key);
        mug_for(seconds(20), &mut cluster, large, &key);
        let old = cluster.read(large, &key);
        cluster.save(large, &key, add("pen", 1));
        cluster.run_for(millis(100));
        let [d, e] = neighbours(&cluster, small);
        cluster.isolate(&[small, d, e]);
        cluster.run_for(seconds(5));
        let read = cluster.read(large, &key);
        cluster.save(large, &key, remove(read, "pen"));
        cluster.run_for(seconds(1));
        if is_one_request {
            let changes = [Change::Remove("mug".into()), Change::Add("hat".into(), 1)];
            cluster.save(small, &key, edit(old, &changes));
        } else {
            cluster.save(small, &key, remove(old, "mug"));
            cluster.save(small, &key, add("hat", 1));
            cluster.save(small, &key, remove(old, "mug"));
        }
        heal(&mut cluster);
        cluster.shows(large, &key)
    });
    assert_eq!(shown, ["1 hat"; 2]);
}

#[test]
fn an_add_on_nodes_that_know_of_no_deadline_expires_with_its_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(millis(100));
    let fallbacks = neighbours(&cluster, c);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("pen", 1));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(30));
    assert_eq!(
        cluster.shows(a, &key),
        "nothing",
        "the pen has outlived its cart"
    );
}

#[test]
fn an_add_expires_with_a_lifetime_that_only_one_clock_saw_begin() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(0, &key, add("mug", 1));
    cluster.isolate(&[0]);
    let read = cluster.read_time(0, &key);
    cluster.mend_all();
    cluster.save(0, &key, expire(read, Some(seconds(20))));
    cluster.save(0, &key, add("pen", 1));
    cluster.run_for(seconds(60));
    let shown = cluster.shows(0, &key);
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}

/// Only the third owner is in reach of the removal, and the deadline was given without it.
#[test]
fn a_removal_that_cannot_see_an_expiry_brings_no_line_back() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.read(a, &key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(2))));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.save(c, &key, remove(old, "mug"));
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.shows(a, &key), "nothing", "the pen is back");
}

#[test]
fn an_add_expires_though_one_owner_was_away_and_another_lost_its_disk() {
    let shown = shown_after_a_cut_and_a_lost_disk(|_| add("pen", 1));
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}

#[test]
fn a_request_that_empties_a_cart_and_fills_it_takes_no_deadline_that_is_out_of_sight() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    give_deadline(&mut cluster, small, &key, 20);
    let read = cluster.read(large, &key);
    let changes = [Change::Clear, Change::Add("pen".into(), 1)];
    cluster.save(large, &key, edit(read, &changes));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 pen");
    cluster.finish();
}

/// Both writes have the context of one read, which showed the mug and its deadline.
#[test]
fn removing_the_only_line_of_a_context_on_the_small_side_leaves_the_deadline_over_a_later_line() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    cluster.run_for(seconds(4));
    let read = cluster.read(small, &key);
    cluster.save(small, &key, set(read, "pen", 5));
    cluster.save(small, &key, remove(read, "mug"));
    heal(&mut cluster);
    let shown = cluster.shows(large, &key);
    assert_eq!(shown, "nothing", "the pen has outlived its cart");
}
