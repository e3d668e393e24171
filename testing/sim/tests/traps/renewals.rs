//! A renewal that was saved holds, wherever it was saved, and a deadline takes only the cart that it was given to.

use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_protocol::falls_due;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, expire, lower, millis, remove, seconds};

use crate::expiry::{has_mug, mug_for};
use crate::{neighbours, nine, three};

const DAY: i64 = 86_400_000;

/// Gives a cart so many seconds more.
pub fn renew(cluster: &mut Cluster, via: Host, key: &Key, lifetime: u64) {
    let read = cluster.read_time(via, key);
    cluster.save(via, key, expire(read, Some(seconds(lifetime))));
}

/// The same, with a new pen. Its read makes do with any copy, or none.
pub fn add_pen_and_renew(cluster: &mut Cluster, via: Host, key: &Key, lifetime: u64) {
    cluster.read_any_copy();
    let mut write = expire(cluster.read_time(via, key), Some(seconds(lifetime)));
    write.changes.insert(0, Change::Add("pen".into(), 1));
    cluster.save(via, key, write);
}

pub fn clear(read: OperationId) -> Write {
    Write {
        changes: vec![Change::Clear],
        ..remove(read, "")
    }
}

pub fn heal(cluster: &mut Cluster) {
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(30));
}

/// Nine nodes, with a mug that has ten seconds to live, and the third data center cut off. Gives an owner on each side.
pub fn mug_and_a_cut(key: &Key) -> (Cluster, Host, Host) {
    let (mut cluster, [a, _, c]) = nine(key);
    mug_for(seconds(10), &mut cluster, a, key);
    cluster.run_for(millis(100));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    (cluster, a, c)
}

#[test]
fn renewals_on_the_small_side_of_a_cut_bring_back_what_the_large_side_has_hidden() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    for _ in 0..10 {
        cluster.run_for(seconds(4));
        renew(&mut cluster, small, &key, 10);
    }
    assert_eq!(cluster.shows(large, &key), "nothing");
    renew(&mut cluster, small, &key, 3600);
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 mug");
    cluster.finish();
}

/// A degraded read shows the five mugs after their deadline, beside a sixth. The next lowering is shown them as gone.
#[test]
fn a_late_renewal_undoes_no_lowering_that_saw_both_sides_of_the_deadline() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 4));
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(seconds(1));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    renew(&mut cluster, c, &key, 3600);
    let [f, g] = neighbours(&cluster, a);
    let second_cut = cluster.isolate(&[a, f, g]);
    cluster.run_for(seconds(12));
    cluster.save(a, &key, add("mug", 1));
    let read = cluster.read(a, &key);
    assert_eq!(cluster.says(read), "6 mug (degraded)");
    cluster.save(a, &key, lower(read, "mug", 3));
    second_cut.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.run_for(seconds(15));
    cluster.save(a, &key, add("mug", 3));
    let read = cluster.read(a, &key);
    assert_eq!(cluster.says(read), "3 mug");
    cluster.save(a, &key, lower(read, "mug", 1));
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "5 mug");
}

#[test]
fn a_new_cart_on_the_large_side_destroys_nothing_that_is_hidden() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    renew(&mut cluster, small, &key, 3600);
    cluster.run_for(seconds(15));
    add_pen_and_renew(&mut cluster, large, &key, 20);
    assert_eq!(cluster.shows(large, &key), "1 pen");
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_removal_ends_what_is_hidden() {
    for removal in [clear, |read| remove(read, "mug")] {
        let key = cart("k");
        let (mut cluster, large, small) = mug_and_a_cut(&key);
        renew(&mut cluster, small, &key, 3600);
        cluster.run_for(seconds(15));
        let read = cluster.read(large, &key);
        cluster.save(large, &key, removal(read));
        heal(&mut cluster);
        assert_eq!(cluster.shows(large, &key), "nothing");
        cluster.finish();
    }
}

#[test]
fn a_removal_after_the_deadline_brings_back_no_line_that_it_could_not_see() {
    for removal in [clear, |read| remove(read, "mug")] {
        let key = cart("k");
        let (mut cluster, large, small) = mug_and_a_cut(&key);
        cluster.save(large, &key, add("pen", 1));
        cluster.run_for(seconds(15));
        assert_eq!(cluster.shows(large, &key), "nothing");
        let read = cluster.read_time(small, &key);
        cluster.save(small, &key, removal(read));
        heal(&mut cluster);
        assert_eq!(cluster.shows(large, &key), "nothing");
        cluster.finish();
    }
}

#[test]
fn a_renewal_after_the_deadline_brings_nothing_back() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    cluster.run_for(seconds(15));
    add_pen_and_renew(&mut cluster, small, &key, 3600);
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 pen");
    assert!(!has_mug(&cluster, large, &key));
    cluster.finish();
}

/// A mug with ten seconds to live, and a renewal that is saved on two fallbacks which reach nobody else.
fn renewal_on_fallbacks(key: &Key) -> (Cluster, Host, [Host; 2], [usize; 2]) {
    let (mut cluster, [a, _, c]) = nine(key);
    cluster.run_for(seconds(20));
    mug_for(seconds(10), &mut cluster, a, key);
    let fallbacks = neighbours(&cluster, c);
    let cuts = cluster.isolate(&fallbacks);
    add_pen_and_renew(&mut cluster, fallbacks[0], key, 3600);
    (cluster, a, fallbacks, cuts)
}

#[test]
fn a_renewal_that_only_fallbacks_have_holds() {
    let key = cart("k");
    let (mut cluster, a, ..) = renewal_on_fallbacks(&key);
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(a, &key), "nothing");
    assert!(cluster.node(a).unwrap().status().erasure_wait > seconds(40));
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn renewals_that_follow_each_other_on_fallbacks_hold_together() {
    let key = cart("k");
    let (mut cluster, a, [fallback, _], _) = renewal_on_fallbacks(&key);
    cluster.run_for(seconds(20));
    renew(&mut cluster, fallback, &key, 3600);
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_fallback_that_is_in_reach_is_waited_for_until_it_has_handed_its_renewal_over() {
    let key = cart("k");
    let (mut cluster, a, ..) = renewal_on_fallbacks(&key);
    cluster.hold(|item| item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(60));
    cluster.release();
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_renewal_holds_while_one_of_its_disks_is_lost_and_the_other_is_away() {
    let losses: [fn(&mut Cluster, Host, Host); 2] = [
        |cluster, lost, _| {
            cluster.wipe(lost);
            cluster.start(lost);
        },
        |cluster, lost, via| {
            cluster.crash(lost);
            assert!(cluster.remove(lost, via));
        },
    ];
    for lose in losses {
        let key = cart("k");
        let (mut cluster, a, [lost, away], _) = renewal_on_fallbacks(&key);
        cluster.crash(away);
        lose(&mut cluster, lost, a);
        cluster.mend_all();
        cluster.run_for(seconds(90));
        heal(&mut cluster);
        assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
        cluster.finish();
    }
}

/// The fallback is left out, being down, so the sweep must hear the owner that has the other copy.
#[test]
fn a_sweep_hears_every_owner_that_is_not_left_out() {
    for holder in 0..3 {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        cluster.run_for(seconds(20));
        mug_for(seconds(10), &mut cluster, owners[0], &key);
        let (owner, [fallback, _]) = (owners[holder], neighbours(&cluster, owners[holder]));
        cluster.isolate(&[owner, fallback]);
        renew(&mut cluster, owner, &key, 3600);
        cluster.crash(fallback);
        cluster
            .hold(move |item| item.from == owner && (item.carries_rows() || item.answers_read()));
        cluster.mend_all();
        cluster.run_for(seconds(60));
        cluster.release();
        heal(&mut cluster);
        assert_eq!(cluster.shows(owners[0], &key), "1 mug");
        cluster.finish();
    }
}

/// A fallback keeps its hint for the member that is down, and has given it to the other two owners.
#[test]
fn one_member_that_is_down_keeps_only_its_own_carts_from_being_destroyed() {
    let its_own = cart("k");
    let (mut cluster, [a, _, down]) = nine(&its_own);
    let mut keys = (0..).map(|number: u32| cart(&number.to_string()));
    let other = keys
        .find(|key| !cluster.owners(key).contains(&down))
        .unwrap();
    cluster.run_for(seconds(30));
    cluster.crash(down);
    cluster.run_for(seconds(10));
    cluster.save(
        a,
        &its_own,
        Write {
            w: 3,
            ..add("pen", 1)
        },
    );
    for key in [&its_own, &other] {
        mug_for(seconds(2), &mut cluster, a, key);
    }
    cluster.run_for(seconds(60));
    assert!(cluster.holders(&its_own).len() > 2 && has_mug(&cluster, a, &its_own));
    assert!(
        cluster
            .owners(&other)
            .iter()
            .all(|owner| !has_mug(&cluster, *owner, &other))
    );
    cluster.finish();
}

#[test]
fn a_renewal_holds_on_an_owner_that_goes_down_after_the_fallback_beside_it_has_lost_its_disk() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    mug_for(seconds(30), &mut cluster, a, &key);
    let [fallback, _] = neighbours(&cluster, c);
    cluster.isolate(&[c, fallback]);
    renew(&mut cluster, c, &key, 3600);
    cluster.wipe(fallback);
    cluster.start(fallback);
    cluster.hold(move |item| {
        item.from == c && (item.answers_pull() || item.perhaps().carries_write())
    });
    cluster.mend_all();
    cluster.run_for(seconds(25));
    cluster.crash(c);
    cluster.run_for(seconds(60));
    cluster.take_held();
    cluster.release();
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_deadline_is_saved_on_w_nodes_although_its_client_asks_for_fewer() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    mug_for(seconds(10), &mut cluster, a, &key);
    let read = cluster.read_time(a, &key);
    cluster.hold(|item| item.carries_write());
    let renewal = cluster.begin(
        a,
        &key,
        Write {
            w: 1,
            ..expire(read, None)
        },
    );
    cluster.run_for(millis(1500));
    assert_eq!(cluster.says(renewal), "waiting");
    cluster.release();
    cluster.finish();
}

#[test]
fn a_renewal_of_a_cart_that_is_out_of_sight_lengthens_its_deadline() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    mug_for(seconds(10), &mut cluster, c, &key);
    renew(&mut cluster, a, &key, 3600);
    cluster.run_for(seconds(40));
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_renewal_of_an_empty_cart_gives_no_deadline_and_leaves_no_name() {
    let (mut cluster, hosts @ [a, ..]) = three();
    let (used, unused) = (cart("a cart that is used"), cart("a cart that is not"));
    renew(&mut cluster, a, &used, 1);
    renew(&mut cluster, a, &unused, 3600);
    cluster.save(a, &used, add("mug", 1));
    cluster.run_for(seconds(20));
    assert_eq!(cluster.shows(a, &used), "1 mug");
    for host in hosts {
        assert_eq!(cluster.bytes_in_entries_with(host, unused.name()), 0);
    }
    cluster.finish();
}

#[test]
fn a_deadline_replaces_one_that_was_given_to_the_empty_cart() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    renew(&mut cluster, a, &key, 3600);
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_renewal_keeps_the_lines_that_it_was_shown_from_a_deadline_that_it_could_not_see() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(millis(100));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    renew(&mut cluster, c, &key, 2);
    cluster.run_for(seconds(10));
    renew(&mut cluster, a, &key, 3600);
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_renewal_that_is_read_just_before_the_deadline_and_saved_just_after_it_holds() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    mug_for(seconds(2), &mut cluster, a, &key);
    cluster.run_for(millis(1800));
    let read = cluster.read_time(b, &key);
    cluster.run_for(millis(2500));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.save(b, &key, expire(read, Some(seconds(3600))));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_cart_that_is_emptied_while_its_deadline_is_renewed_passes_that_deadline_to_no_later_cart() {
    let (mut cluster, hosts @ [a, ..]) = three();
    let (used, unused) = (
        cart("a cart that is used again"),
        cart("a cart that is not"),
    );
    for (key, lifetime) in [(&used, 2), (&unused, 3600)] {
        mug_for(seconds(3600), &mut cluster, a, key);
        let read = cluster.read(a, key);
        renew(&mut cluster, a, key, lifetime);
        cluster.save(a, key, clear(read));
    }
    cluster.save(a, &used, add("pen", 1));
    cluster.run_for(seconds(20));
    assert_eq!(cluster.shows(a, &used), "1 pen");
    for host in hosts {
        assert_eq!(cluster.bytes_in_entries_with(host, unused.name()), 0);
    }
    cluster.finish();
}

#[test]
fn a_cart_keeps_its_deadline_when_every_line_that_it_had_then_is_removed() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    mug_for(seconds(2), &mut cluster, a, &key);
    cluster.save(a, &key, add("pen", 1));
    let read = cluster.read(a, &key);
    cluster.save(a, &key, remove(read, "mug"));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_cart_that_expires_again_and_again_while_nothing_can_be_destroyed_stays_small() {
    let key = cart("k");
    let (mut cluster, large, _) = mug_and_a_cut(&key);
    cluster.run_for(seconds(10));
    for _ in 0..40 {
        mug_for(millis(100), &mut cluster, large, &key);
        cluster.run_for(millis(200));
        assert_eq!(cluster.shows(large, &key), "nothing");
    }
    let stored = cluster.stored(large, &key);
    assert!(has_mug(&cluster, large, &key) && falls_due(&stored).len() <= 10);
    assert!(stored.encode().len() < 2000, "{stored:?}");
    cluster.finish();
}

#[test]
fn two_nodes_on_one_machine_are_one_clock() {
    let shape = Shape {
        nodes_per_machine: 3,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, b, _] = cluster.owners(&key).try_into().unwrap();
    let [beside, _] = neighbours(&cluster, a);
    for error in [-DAY, DAY] {
        cluster.set_wall_clock(a, error);
        cluster.run_for(seconds(5));
        mug_for(seconds(3600), &mut cluster, beside, &key);
        cluster.run_for(seconds(20));
        assert_ne!(cluster.shows(beside, &key), "nothing");
    }
    assert_eq!(cluster.shows(b, &key), "2 mug");
    cluster.finish();
}

/// Both owners on the slow machine store a pen that came after the deadline, and one of them then moves to another.
#[test]
fn a_disk_that_moves_to_another_machine_is_no_second_clock() {
    let shape = Shape {
        nodes_per_dc: 2,
        nodes_per_machine: 2,
        replicas_per_dc: 2,
        r: 4,
        w: 3,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.save(
        1,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    renew(&mut cluster, 1, &key, 1);
    cluster.set_wall_clock(0, -DAY);
    cluster.hold(|item| item.asks_for_read());
    cluster.run_for(seconds(2));
    cluster.save(
        1,
        &key,
        Write {
            w: 6,
            ..add("pen", 1)
        },
    );
    cluster.crash(0);
    cluster.move_machine(0);
    cluster.start(0);
    cluster.run_for(seconds(20));
    cluster.release();
    assert_eq!(cluster.shows(1, &key), "1 pen");
    cluster.finish();
}

#[test]
fn a_node_that_has_yet_to_join_does_not_believe_its_own_clock() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    let joiner = cluster.join(0);
    cluster.set_wall_clock(joiner, -DAY);
    cluster.isolate(&[joiner]);
    cluster.read_any_copy();
    let mut write = expire(cluster.read_time(joiner, &key), Some(seconds(3600)));
    write.changes.insert(0, Change::Add("mug".into(), 1));
    heal(&mut cluster);
    cluster.save(joiner, &key, write);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_fast_clock_sets_no_late_deadline_while_the_third_owner_is_down() {
    for nodes_per_dc in [1, 3] {
        let shape = Shape {
            nodes_per_dc,
            ..Shape::default()
        };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        cluster.set_wall_clock(b, DAY);
        cluster.crash(c);
        cluster.run_for(seconds(5));
        mug_for(seconds(3), &mut cluster, a, &key);
        // With only two clocks in reach, its time is counted from when there are three.
        if nodes_per_dc == 1 {
            heal(&mut cluster);
        }
        cluster.run_for(seconds(3));
        assert_eq!(cluster.shows(a, &key), "nothing");
        cluster.finish();
    }
}

#[test]
fn a_node_with_a_slow_clock_hides_a_cart_that_cannot_be_destroyed() {
    let key = cart("k");
    let (mut cluster, large, _) = mug_and_a_cut(&key);
    cluster.set_wall_clock(large, -DAY);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.shows(large, &key), "nothing");
    cluster.finish();
}

fn fill(round: usize) -> Write {
    Write {
        changes: Vec::from_iter((0..240).map(|n| Change::Add(format!("{round}{n:0>200}"), 1))),
        ..add("", 1)
    }
}

#[test]
fn lines_that_cannot_be_destroyed_do_not_pile_up_without_end() {
    let shape = Shape {
        nodes_per_dc: 2,
        max_cart_bytes: 64 << 10,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.crash(c);
    cluster.run_for(seconds(10));
    for round in 0..10 {
        let write = cluster.begin(a, &key, fill(round));
        cluster.wait(write);
        renew(&mut cluster, a, &key, 1);
        cluster.run_for(seconds(2));
    }
    let bytes = cluster.stored(a, &key).cart_bytes();
    assert!(bytes < 5 * (64 << 10), "the row has {bytes} bytes");

    // The key shows nothing, so it still takes a small cart.
    cluster.save(a, &key, add("mug", 1));

    // A clear makes room, since it also ends what is hidden.
    let mut refill = clear(cluster.read(a, &key));
    refill.changes.extend(fill(10).changes);
    cluster.save(a, &key, refill);
    cluster.start(c);
    cluster.finish();
}

#[test]
fn a_deadline_that_a_clear_with_a_context_could_not_see_takes_no_later_add() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    mug_for(seconds(60), &mut cluster, c, &key);
    let (read, changes) = (cluster.read(a, &key), vec![Change::Clear]);
    cluster.save(
        a,
        &key,
        Write {
            changes,
            ..remove(read, "")
        },
    );
    cluster.save(a, &key, add("pen", 1));
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(70));
    assert_eq!(
        cluster.shows(a, &key),
        "1 pen",
        "the pen has expired with the old cart"
    );
}

/// The deadline was given after the read, so the clear is no sign that a later line belongs to another cart.
#[test]
fn a_clear_with_an_old_context_leaves_a_later_deadline_over_later_adds() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    let (read, changes) = (cluster.read(a, &key), vec![Change::Clear]);
    cluster.run_for(millis(100));
    mug_for(seconds(10), &mut cluster, a, &key);
    let clear = Write {
        changes,
        ..remove(read, "")
    };
    cluster.save(a, &key, clear);
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(20));
    assert_eq!(cluster.shows(a, &key), "nothing");
}

/// Nothing fails. The client keeps the context that each write gives back, which still names the ended deadline.
#[test]
fn an_edit_with_an_updated_context_brings_no_deadline_back_to_an_emptied_cart() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    mug_for(seconds(20), &mut cluster, a, &key);
    cluster.run_for(seconds(2));
    let read = cluster.read(a, &key);
    let mut updated = cluster.save(a, &key, remove(read, "mug"));
    for item in ["pen", "hat"] {
        let write = Write {
            context: Some(updated),
            ..add(item, 1)
        };
        updated = cluster.save(a, &key, write);
    }
    cluster.save(a, &key, remove(updated, "hat"));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(a, &key), "1 pen");
}

/// The clear comes first, so it has no deadline to end.
#[test]
fn a_deadline_that_is_given_after_its_cart_was_emptied_is_swept() {
    let (key, (mut cluster, hosts @ [a, ..])) = (cart("an unused cart"), three());
    cluster.save(a, &key, add("mug", 1));
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, clear(read));
    cluster.save(a, &key, expire(read, Some(seconds(3600))));
    assert!(cluster.bytes_in_entries_with(a, key.name()) > 0);
    cluster.run_for(seconds(20));
    for host in hosts {
        assert_eq!(cluster.bytes_in_entries_with(host, key.name()), 0);
    }
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "an empty key refused a cart that fits"]
    fn a_key_takes_a_cart_however_many_have_expired_on_it_in_an_outage() {
        let shape = Shape {
            nodes_per_dc: 2,
            max_cart_bytes: 64 << 10,
            ..Shape::default()
        };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        let [a, _, c] = cluster.owners(&key).try_into().unwrap();
        cluster.crash(c);
        cluster.run_for(seconds(10));
        for round in 0..10 {
            let answer = crate::known_issues::answer_to(&mut cluster, a, &key, fill(round));
            assert!(
                answer.starts_with("saved"),
                "an empty key refused a cart that fits"
            );
            renew(&mut cluster, a, &key, 1);
            cluster.run_for(seconds(2));
        }
    }
}
