//! A deadline that has missed a degraded write still holds, if the removals since show that its cart was never empty.

use cartwheel_checker::{OperationId, Write};
use cartwheel_protocol::{self as protocol, Level};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Revert, add, cart, expire, millis, remove, seconds, set};

use crate::amendments::lag;
use crate::missed_deadlines::nine_at;
use crate::neighbours;
use crate::renewals::{heal, renew};
use crate::sharing::add_once;

/// The cart has a mug, a hat and a minute. Gives an owner on the large side, and one on the small.
fn two_lines_and_a_cut(level: Level, key: &Key) -> (Cluster, [Host; 2]) {
    let (mut cluster, [large, _, small]) = nine_at(level, key);
    fill_and_cut(&mut cluster, [large, small], key);
    (cluster, [large, small])
}

fn fill_and_cut(cluster: &mut Cluster, [large, small]: [Host; 2], key: &Key) {
    cluster.save(large, key, add("mug", 1));
    cluster.save(large, key, add("hat", 1));
    renew(cluster, large, key, 60);
    cluster.run_for(seconds(2));
    let [d, e] = neighbours(cluster, small);
    cluster.isolate(&[small, d, e]);
}

fn take_out(cluster: &mut Cluster, via: Host, key: &Key, item: &str) {
    let read = cluster.read(via, key);
    cluster.save(via, key, remove(read, item));
}

fn after_the_deadline(mut cluster: Cluster, via: Host, key: &Key) -> String {
    heal(&mut cluster);
    cluster.run_for(seconds(70));
    cluster.shows(via, key)
}

/// The cart is never empty on that side.
fn swap_both_for_a_pen(cluster: &mut Cluster, via: Host, key: &Key) {
    take_out(cluster, via, key, "hat");
    cluster.save(via, key, add("pen", 1));
    take_out(cluster, via, key, "mug");
}

#[test]
fn a_cart_whose_lines_are_swapped_again_and_again_on_the_small_side_keeps_its_deadline() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    swap_both_for_a_pen(&mut cluster, small, &key);
    cluster.save(small, &key, add("cup", 1));
    take_out(&mut cluster, small, &key, "pen");
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

/// The small side's row shows the same dots as dead, whether or not the large side removes the mug.
#[test]
fn a_removal_that_the_other_side_repeats_still_spares_a_later_add() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, large, &key, "mug");
    swap_both_for_a_pen(&mut cluster, small, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

/// It has a trace, and no step.
#[test]
fn a_removal_that_knew_of_no_deadline_spares_a_later_add() {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine_at(Level::NEWEST, &key);
    cluster.save(large, &key, add("mug", 1));
    cluster.save(large, &key, add("hat", 1));
    cluster.run_for(seconds(2));
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    renew(&mut cluster, large, &key, 60);
    take_out(&mut cluster, small, &key, "mug");
    swap_both_for_a_pen(&mut cluster, large, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

#[test]
fn a_cart_whose_last_old_line_goes_after_the_heal_keeps_its_deadline() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, small, &key, "hat");
    cluster.mend_all();
    cluster.run_for(seconds(15));
    cluster.save(large, &key, add("pen", 1));
    take_out(&mut cluster, large, &key, "mug");
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn so_it_does_if_that_removals_home_has_missed_the_line_that_is_left() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, small, &key, "hat");
    cluster.mend_all();
    cluster.run_for(seconds(15));
    let read = cluster.read(small, &key);
    lag(&mut cluster, small);
    cluster.save(large, &key, add("pen", 1));
    cluster.save(small, &key, remove(read, "mug"));
    cluster.release();
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn a_cart_whose_only_line_is_set_and_then_swapped_on_the_small_side_keeps_its_deadline() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    let read = cluster.read(small, &key);
    cluster.save(small, &key, set(read, "mug", 5));
    swap_both_for_a_pen(&mut cluster, small, &key);
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn a_cart_that_gets_a_line_before_each_side_removes_an_old_one_keeps_its_deadline() {
    let key = cart("k");
    for swapped in [false, true] {
        let (mut cluster, mut sides) = two_lines_and_a_cut(Level::NEWEST, &key);
        let large = sides[0];
        sides.rotate_left(swapped.into());
        cluster.save(sides[0], &key, add("pen", 1));
        take_out(&mut cluster, sides[0], &key, "hat");
        take_out(&mut cluster, sides[1], &key, "mug");
        assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
    }
}

#[test]
fn so_does_one_in_which_a_side_sets_a_line_while_the_other_removes_the_rest() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    let read = cluster.read(small, &key);
    cluster.save(small, &key, set(read, "mug", 5));
    take_out(&mut cluster, large, &key, "hat");
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn a_line_that_one_request_removes_and_sets_again_stays_if_the_other_side_removes_the_rest() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, large, &key, "hat");
    let read = cluster.read(small, &key);
    let mut write: Write = remove(read, "mug");
    write.changes.extend(set(read, "mug", 5).changes);
    cluster.save(small, &key, write);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "5 mug", "a saved add is lost");
}

/// The pen's two copies are one line, so the cart may have been empty once the mug had gone.
#[test]
fn a_step_is_not_guarded_by_a_retried_add_whose_twin_the_other_side_removed() {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine_at(Level::NEWEST, &key);
    fill_and_cut(&mut cluster, [large, small], &key);
    for side in [large, small] {
        take_out(&mut cluster, side, &key, "hat");
        cluster.save(side, &key, add_once("pen"));
    }
    take_out(&mut cluster, large, &key, "pen");
    take_out(&mut cluster, small, &key, "mug");
    cluster.save(small, &key, add("cup", 1));
    take_out(&mut cluster, small, &key, "pen");
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 cup", "a saved add is lost");
}

/// The large side's renewal ends the step of its removal.
#[test]
fn a_step_is_not_guarded_by_a_line_that_was_removed_before_a_renewal() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, large, &key, "mug");
    renew(&mut cluster, large, &key, 60);
    swap_both_for_a_pen(&mut cluster, small, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

#[test]
fn a_cart_keeps_its_deadline_through_more_swaps_than_it_has_room_to_remember() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    swap_both_for_a_pen(&mut cluster, small, &key);
    let mut sizes = Vec::new();
    for _ in 0..2 {
        for [new, old] in [["cup", "pen"], ["pen", "cup"]].repeat(10) {
            cluster.save(small, &key, add(new, 1));
            take_out(&mut cluster, small, &key, old);
        }
        sizes.push(cluster.stored(small, &key).encode().len());
    }
    assert!(sizes[1] <= sizes[0] + 32, "the row grows: {sizes:?}");
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

/// The small side removes the mug at the old level, and so with no trace.
fn upgraded_in_a_split(then: impl FnOnce(&mut Cluster, Host, &Key)) {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::V12, &key);
    take_out(&mut cluster, small, &key, "mug");
    cluster.finish_upgrade();
    cluster.run_for(seconds(5));
    then(&mut cluster, large, &key);
    swap_both_for_a_pen(&mut cluster, large, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

#[test]
fn no_step_upholds_a_deadline_from_before_the_upgrade() {
    upgraded_in_a_split(|_, _, _| {});
}

#[test]
fn nor_one_that_is_given_before_every_member_has_been_heard_since() {
    upgraded_in_a_split(|cluster, via, key| renew(cluster, via, key, 60));
}

#[test]
fn nor_one_that_a_node_gives_after_a_restart_meanwhile() {
    upgraded_in_a_split(|cluster, via, key| {
        cluster.restart(via);
        cluster.run_for(seconds(10));
        renew(cluster, via, key, 60);
    });
}

#[test]
fn steps_uphold_a_deadline_that_is_given_after_an_upgrade() {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine_at(Level::V12, &key);
    cluster.finish_upgrade();
    cluster.run_for(seconds(20));
    fill_and_cut(&mut cluster, [large, small], &key);
    swap_both_for_a_pen(&mut cluster, small, &key);
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn a_cart_that_is_emptied_line_by_line_keeps_no_step() {
    let key = cart("k");
    let (mut cluster, [large, _]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, large, &key, "mug");
    take_out(&mut cluster, large, &key, "hat");
    assert_eq!(cluster.stored(large, &key).live_spans().count(), 0);
}

#[test]
fn no_removal_leaves_a_trace_until_the_upgrade_is_finished() {
    for level in [Level::V12, Level::V13, Level::NEWEST] {
        let key = cart("k");
        let (mut cluster, [large, _]) = two_lines_and_a_cut(level, &key);
        take_out(&mut cluster, large, &key, "mug");
        let has_one = cluster.stored(large, &key).has_traces_of_removals();
        assert_eq!(has_one, level >= Level::V13);
    }
}

#[test]
fn a_cart_that_had_a_removal_leaves_at_most_forty_bytes_as_it_expires() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine_at(Level::NEWEST, &key);
    cluster.save(a, &key, add("mug", 1));
    cluster.save(a, &key, add("hat", 1));
    take_out(&mut cluster, a, &key, "hat");
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(millis(100))));
    cluster.finish();
    cluster.run_for(seconds(60));
    assert!(cluster.stored(a, &key).has_traces_of_removals());
    let bytes = cluster.bytes_in_entries_with(a, &cluster.layout().hash_of(&key));
    assert!(bytes <= 40, "it has left {bytes} bytes");
}

/// A cart with no deadline saves no steps.
#[test]
fn a_cart_keeps_a_deadline_that_the_side_which_removed_its_line_had_not_heard_of() {
    let key = cart("k");
    let (mut cluster, [large, _, small]) = nine_at(Level::NEWEST, &key);
    cluster.save(large, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    renew(&mut cluster, small, &key, 60);
    cluster.save(small, &key, add("hat", 1));
    cluster.save(large, &key, add("pen", 1));
    take_out(&mut cluster, large, &key, "mug");
    let shown = after_the_deadline(cluster, large, &key);
    assert!(!shown.contains("hat"), "the hat has outlived its cart");
}

/// The small side gives a mug and a hat their first deadline, and adds a cup. Gives the owners, with that side's last.
fn first_deadline_on_the_small_side(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners @ [large, _, small]) = nine_at(Level::NEWEST, key);
    cluster.save(large, key, add("mug", 1));
    cluster.save(large, key, add("hat", 1));
    cluster.run_for(seconds(2));
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    renew(&mut cluster, small, key, 60);
    cluster.save(small, key, add("cup", 1));
    (cluster, owners)
}

#[test]
fn so_it_does_if_two_homes_there_take_turns_to_remove_lines() {
    let key = cart("k");
    let (mut cluster, [one, other, _]) = first_deadline_on_the_small_side(&key);
    take_out(&mut cluster, one, &key, "hat");
    cluster.save(one, &key, add("pen", 1));
    take_out(&mut cluster, other, &key, "mug");
    assert_eq!(after_the_deadline(cluster, one, &key), "nothing");
}

#[test]
fn an_add_stays_if_that_side_has_emptied_the_cart() {
    let key = cart("k");
    let (mut cluster, [large, ..]) = first_deadline_on_the_small_side(&key);
    take_out(&mut cluster, large, &key, "hat");
    take_out(&mut cluster, large, &key, "mug");
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 cup", "a saved add is lost");
}

/// The large side's home removes the mug on its own disk alone. It then saves a `retry`, and loses that disk.
fn retry_and_lose_the_disk(
    cluster: &mut Cluster,
    [home, small]: [Host; 2],
    key: &Key,
    retry: impl FnOnce(OperationId) -> Write,
) {
    let read = cluster.read(home, key);
    cluster.store_only_on_coordinator(home, key, remove(read, "mug"));
    cluster.run_for(millis(100));
    let first = cluster.stored(home, key).traces_of_removals();
    cluster.restart(home);
    cluster.hold_if_any(move |it| it.from == home && it.is_background());
    cluster.mend_all();
    let [d, e] = neighbours(cluster, small);
    cluster.isolate(&[small, d, e]);
    cluster.run_for(seconds(2));
    cluster.save(home, key, retry(read));
    cluster.crash(home);
    cluster.wipe(home);
    cluster.take_held();
    cluster.release();
    cluster.start(home);
    cluster.run_for(seconds(5));
    assert!(!(cluster.hosts()).any(|it| cluster.stored(it, key).covers(&first)));
}

#[test]
fn a_retried_removal_spares_a_later_add_although_its_first_attempt_is_lost() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    retry_and_lose_the_disk(&mut cluster, [large, small], &key, |it| remove(it, "mug"));
    swap_both_for_a_pen(&mut cluster, small, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

/// The second removal's step names only the cup, and the first's is lost.
#[test]
fn so_does_one_that_is_repeated_together_with_another() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    cluster.save(large, &key, add("cup", 1));
    retry_and_lose_the_disk(&mut cluster, [large, small], &key, |read| {
        let mut write = remove(read, "mug");
        write.changes.extend(remove(read, "cup").changes);
        write
    });
    swap_both_for_a_pen(&mut cluster, small, &key);
    let shown = after_the_deadline(cluster, large, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

#[test]
fn a_cart_that_was_never_empty_keeps_its_deadline_although_a_removals_first_attempt_is_lost() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    take_out(&mut cluster, small, &key, "hat");
    cluster.save(large, &key, add("pen", 1));
    retry_and_lose_the_disk(&mut cluster, [large, small], &key, |it| remove(it, "mug"));
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

#[test]
fn so_it_does_if_each_side_makes_its_removal_twice() {
    let key = cart("k");
    let (mut cluster, [large, small]) = two_lines_and_a_cut(Level::NEWEST, &key);
    cluster.save(large, &key, add("pen", 1));
    for (side, item) in [(large, "hat"), (small, "mug")] {
        let read = cluster.read(side, &key);
        (0..2).for_each(|_| _ = cluster.save(side, &key, remove(read, item)));
    }
    assert_eq!(after_the_deadline(cluster, large, &key), "nothing");
}

/// The mug and the hat have a minute, and their first owner has issued a trace.
fn at_snapshot(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners @ [home, ..]) = nine_at(Level::NEWEST, key);
    for item in ["mug", "hat", "cup"] {
        cluster.save(home, key, add(item, 1));
    }
    take_out(&mut cluster, home, key, "cup");
    renew(&mut cluster, home, key, 60);
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(home)));
    (cluster, owners)
}

/// The home removes the mug. It is then put back, beside a node that has heard nothing since, and removes the hat.
#[test]
fn a_node_that_is_reverted_unseen_gives_no_two_removals_one_trace() {
    let key = cart("k");
    let (mut cluster, [home, other, _]) = at_snapshot(&key);
    let [_, stranger] = neighbours(&cluster, other);
    let [first_cut, second_cut] = cluster.isolate(&[stranger]);
    let before = cluster.read(home, &key);
    take_out(&mut cluster, home, &key, "mug");
    cluster.run_for(millis(200));

    cluster.revert(home, at_snapshot(&key).0, Revert::ClockGoesBack);
    cluster.isolate(&[home, stranger]);
    [first_cut, second_cut]
        .into_iter()
        .for_each(|it| cluster.mend(it));
    cluster.save(home, &key, remove(before, "hat"));
    cluster.save(home, &key, add("pen", 1));
    cluster.save(home, &key, remove(before, "mug"));
    let shown = after_the_deadline(cluster, other, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

/// A removal of the hat has had its witness's step, and waits in line behind a renewal that no second owner has confirmed.
fn with_a_removal_in_line(key: &Key) -> (Cluster, [Host; 3], OperationId) {
    let (mut cluster, owners @ [home, ..]) = at_snapshot(key);
    cluster.save(home, key, add("jar", 1));
    let before = cluster.read(home, key);
    cluster.hold(move |item| item.to == home && item.confirms_disk());
    let renewal = protocol::Write {
        lifetime: Some(seconds(60)),
        ..protocol::Write::of(key.clone(), protocol::Edit::Cart(Vec::new()))
    };
    let [entry, _] = neighbours(&cluster, home);
    cluster.begin_unrecorded(entry, protocol::Request::Write(renewal.into()));
    cluster.run_for(millis(20));
    cluster.begin(entry, key, remove(before, "hat"));
    cluster.run_for(millis(20));
    assert!(cluster.run_until(millis(20), |it| it.can_snapshot_machine(home)));
    (cluster, owners, before)
}

/// In the lost past the mug goes together with the hat, under one trace.
#[test]
fn nor_does_one_whose_snapshot_has_a_removal_that_waits_for_its_turn() {
    let key = cart("k");
    let (mut cluster, [home, other, _], before) = with_a_removal_in_line(&key);
    let [_, stranger] = neighbours(&cluster, other);
    let cuts = cluster.isolate(&[stranger]);
    cluster.begin(home, &key, remove(before, "mug"));
    cluster.run_for(millis(20));
    cluster.release();
    cluster.run_for(millis(200));

    cluster.revert(home, with_a_removal_in_line(&key).0, Revert::ClockGoesBack);
    cluster.isolate(&[home, stranger]);
    cuts.into_iter().for_each(|it| cluster.mend(it));
    cluster.run_for(seconds(5));
    for item in ["hat", "jar"] {
        cluster.save(home, &key, remove(before, item));
    }
    cluster.save(home, &key, add("pen", 1));
    cluster.save(home, &key, remove(before, "mug"));
    let shown = after_the_deadline(cluster, other, &key);
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

mod known_issues {
    use super::*;

    /// Each side has forgotten whether the other's removal could have emptied the cart.
    #[test]
    #[should_panic = "has outlived its cart"]
    fn a_cart_keeps_its_deadline_however_many_lines_each_side_swaps() {
        let key = cart("k");
        let (mut cluster, sides) = two_lines_and_a_cut(Level::NEWEST, &key);
        for (side, [new, newer, old]) in sides
            .into_iter()
            .zip([["pen", "cup", "hat"], ["ink", "jar", "mug"]])
        {
            cluster.save(side, &key, add(new, 1));
            take_out(&mut cluster, side, &key, old);
            for [new, old] in [[newer, new], [new, newer]].repeat(8) {
                cluster.save(side, &key, add(new, 1));
                take_out(&mut cluster, side, &key, old);
            }
        }
        let shown = after_the_deadline(cluster, sides[0], &key);
        assert_eq!(shown, "nothing", "a line has outlived its cart");
    }
}
