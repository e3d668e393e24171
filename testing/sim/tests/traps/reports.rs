//! The quantity that an add reports, as `HINCRBY` does, is a read.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, millis, remove, seconds};

use crate::{cart_bound_for, nine, three};

#[test]
fn an_old_disk_has_no_say_in_the_quantity_that_an_add_reports() {
    let key = cart("k");
    let (mut cluster, [a, _, old]) = nine(&key);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 40)
        },
    );
    let before_the_remove = cluster.snapshot(old);
    let seen = cluster.read(a, &key);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..remove(seen, "mug")
        },
    );
    cluster.run_for(seconds(3));

    let side: Vec<_> = cluster
        .hosts()
        .filter(|host| cluster.dc(*host) == cluster.dc(old))
        .collect();
    cluster.isolate(&side);
    cluster.roll_back(before_the_remove);
    cluster.start(old);
    // Whether it coordinates or only confirms.
    for coordinator in side {
        let added = cluster.save(
            coordinator,
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        assert_eq!(cluster.operation(added).reported, None);
    }
    cluster.finish();
}

#[test]
fn an_add_reports_what_the_owners_that_confirmed_it_know() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add("mug", 3));
    let seen = cluster.read(b, &key);
    cluster.save(b, &key, remove(seen, "mug"));
    cluster.save(b, &key, add("mug", 5));
    let added = cluster.save(c, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(6));
    cluster.finish();
}

/// Found on real nodes whose clocks all stepped at once. The owners were still checking with their peers, and the others were not.
#[test]
fn an_add_waits_for_stalled_owners_rather_than_report_only_itself() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let [coordinator, _] = crate::neighbours(&cluster, owners[0]);
    cluster.save(
        owners[0],
        &key,
        Write {
            w: 3,
            ..add("mug", 1000)
        },
    );
    owners.iter().for_each(|owner| cluster.pause(*owner));
    // These make the coordinator call all three down.
    for _ in 0..20 {
        cluster.begin(coordinator, &key, add("pen", 1));
        cluster.run_for(millis(25));
    }
    let added = cluster.begin(coordinator, &key, add("mug", 1));
    cluster.run_for(millis(300));
    owners.iter().for_each(|owner| cluster.resume(*owner));
    cluster.wait(added);
    assert_eq!(cluster.operation(added).reported, Some(1001));
    cluster.finish();
}

fn late_by(delay: u64) -> SlowLink {
    SlowLink {
        delay: millis(delay),
        ..SlowLink::default()
    }
}

/// Only two fallbacks have a mug. They are in reach, but what they send and get is late by so much. Also gives an owner.
fn a_mug_on_slow_fallbacks(key: &Key, delay: u64) -> (Cluster, Host) {
    let (mut cluster, [a, ..]) = nine(key);
    let fallbacks = crate::neighbours(&cluster, a);
    cluster.run_for(seconds(30));
    cluster.isolate(&fallbacks);
    cluster.run_for(seconds(10));
    cluster.save(fallbacks[0], key, add("mug", 1));
    cluster.hold(|item| item.is_background());
    cluster.mend_all();
    cluster.slow_links_of(&fallbacks, late_by(delay));
    cluster.run_for(seconds(15));
    (cluster, a)
}

#[test]
fn an_add_waits_for_slow_fallbacks_rather_than_leave_its_quantity_unknown() {
    let key = cart("k");
    let (mut cluster, owner) = a_mug_on_slow_fallbacks(&key, 600);
    let added = cluster.save(owner, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(2));
    cluster.finish();
}

/// A client that times out sends the add again.
#[test]
fn an_add_is_answered_in_time_and_with_no_quantity_if_fallbacks_are_too_slow_for_both() {
    let key = cart("k");
    let (mut cluster, owner) = a_mug_on_slow_fallbacks(&key, 1200);
    let began = cluster.now();
    let added = cluster.save(owner, &key, add("mug", 1));
    assert!(cluster.now() - began < seconds(2));
    assert_eq!(cluster.operation(added).reported, None);
    cluster.finish();
}

#[test]
fn an_add_that_two_restarted_owners_confirm_is_told_its_quantity_by_the_third() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [coordinator, _] = crate::neighbours(&cluster, b);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 40)
        },
    );
    cluster.slow_links_of(&[a], late_by(100));
    cluster.restart(b);
    cluster.restart(c);
    let added = cluster.save(coordinator, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(41));
    cluster.finish();
}

/// Only the new owners get further adds, and only the previous ones are fit to be read, until the held packets are released.
fn a_mug_and_three_new_owners() -> (Cluster, Key) {
    let shape = Shape {
        partitions: 64,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    cluster.save(0, &key, add("mug", 1));
    cluster.hold(|item| item.answers_pull());
    (0..3).for_each(|dc| _ = cluster.join(dc));
    cluster.run_for(seconds(2));
    (cluster, key)
}

#[test]
fn an_add_is_told_its_quantity_while_all_owners_are_new() {
    let (mut cluster, key) = a_mug_and_three_new_owners();
    for (host, quantity) in cluster.hosts().zip(2..) {
        let added = cluster.save(host, &key, add("mug", 1));
        let reported = cluster.operation(added).reported;
        assert_eq!(reported.expect("the add has no quantity"), quantity);
    }
}

#[test]
fn an_add_is_not_told_its_quantity_by_previous_owners() {
    let (mut cluster, key) = a_mug_and_three_new_owners();
    let ways = cluster.hosts().flat_map(|host| [(host, 2), (host, 3)]);
    for ((coordinator, w), quantity) in ways.zip(2..) {
        let added = cluster.save(coordinator, &key, Write { w, ..add("mug", 1) });
        let reported = cluster.operation(added).reported;
        assert!(
            reported.is_none_or(|it| it == quantity),
            "{reported:?} of {quantity}"
        );
    }
    cluster.release();
    cluster.settle();
    let added = cluster.save(0, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(26));
    cluster.finish();
}

/// `b` confirms both adds, but has just restarted and may not say what it has. `c` has missed the first.
#[test]
fn an_add_is_not_told_a_short_quantity_by_its_only_fit_owner() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add("mug", 40));
    cluster.crash(a);
    cluster.take_held();
    cluster.hold(|item| item.is_background());
    cluster.restart(b);
    let added = cluster.save(c, &key, add("mug", 1));
    let reported = cluster.operation(added).reported;
    assert!(reported.is_none_or(|it| it == 41), "the quantity is short");
}

#[test]
fn an_add_that_is_saved_late_still_reads_its_line() {
    let key = cart("k");
    let (mut cluster, owner) = a_mug_on_slow_fallbacks(&key, 100);
    let hosts = Vec::from_iter(cluster.hosts());
    hosts.iter().for_each(|it| cluster.hang_disk(*it));
    let added = cluster.begin(owner, &key, add("mug", 1));
    cluster.run_for(millis(2500));
    hosts.iter().for_each(|it| cluster.mend_disk(*it));
    cluster.wait(added);
    assert_eq!(cluster.operation(added).reported, Some(2));
    cluster.finish();
}

#[test]
fn an_add_that_is_replaced_through_another_home_while_it_reads_its_line_is_not_counted_twice() {
    let key = cart("k");
    let (mut cluster, owner) = a_mug_on_slow_fallbacks(&key, 0);
    let far = cluster.owners(&key)[1];
    cluster.hold(move |item| item.from == owner && item.asks_for_read());
    let added = cluster.begin(owner, &key, add("mug", 1));
    cluster.run_for(millis(100));
    let seen = cluster.read(far, &key);
    assert_eq!(cluster.says(seen), "2 mug");
    cluster.save(
        far,
        &key,
        Write {
            w: 3,
            ..cartwheel_sim::set(seen, "mug", 50)
        },
    );
    cluster.release();
    cluster.wait(added);
    let reported = cluster.operation(added).reported;
    assert!(matches!(reported, Some(2 | 50)), "{reported:?}");
    cluster.finish();
}

/// One new owner is in reach, and has missed the second mug. So all that is known of the line is the previous owners' one mug.
#[test]
fn an_add_is_not_told_its_quantity_by_previous_owners_that_save_it() {
    for is_last_owner_in_reach in [false, true] {
        let (mut cluster, key) = a_mug_and_three_new_owners();
        let previous = *cluster.holders(&key).first().unwrap();
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let cuts = cluster.isolate(&[a]);
        cluster.save(b, &key, add("mug", 1));
        [b, c].into_iter().for_each(|owner| cluster.crash(owner));
        if is_last_owner_in_reach {
            cuts.into_iter().for_each(|cut| cluster.mend(cut));
        }
        for quantity in 3..6 {
            let added = cluster.save(previous, &key, add("mug", 1));
            let reported = cluster.operation(added).reported;
            assert!(
                reported.is_none_or(|it| it == quantity),
                "{reported:?} of {quantity}"
            );
            cluster.run_for(seconds(3));
        }
        cluster.finish();
    }
}

#[test]
fn an_add_is_told_its_quantity_while_one_owner_is_down_and_the_others_are_slow() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [via, _] = crate::neighbours(&cluster, a);
    cluster.save(via, &key, add("mug", 1));
    cluster.crash(a);
    let link = SlowLink {
        delay: millis(1000),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[b, c], link);
    cluster.run_for(seconds(10));
    let added = cluster.save(via, &key, add("mug", 1));
    let reported = cluster.operation(added).reported;
    assert_eq!(reported.expect("the add has no quantity"), 2);
}

/// The second mug is out of reach. The last new owner is too slow to confirm, so the add reads its line, and only previous owners are fit.
#[test]
fn an_add_is_not_told_its_quantity_by_a_read_of_previous_owners() {
    let (mut cluster, key) = a_mug_and_three_new_owners();
    let previous = *cluster.holders(&key).first().unwrap();
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.isolate(&[b, c]);
    cluster.save(b, &key, add("mug", 1));
    cluster.hang_disk(a);
    for quantity in 3..7 {
        let added = cluster.save(previous, &key, add("mug", 1));
        let reported = cluster.operation(added).reported;
        assert!(
            reported.is_none_or(|it| it == quantity),
            "{reported:?} of {quantity}"
        );
        cluster.run_for(seconds(3));
    }
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it was told nil"]
    fn an_add_is_told_its_quantity_although_another_data_center_removes_it_at_once() {
        let key = cart("k");
        let (mut cluster, owner) = a_mug_on_slow_fallbacks(&key, 0);
        let far = cluster.owners(&key)[1];
        cluster.hold(move |item| item.from == owner && item.asks_for_read());
        let added = cluster.begin(owner, &key, add("mug", 1));
        cluster.run_for(millis(100));
        let seen = cluster.read(far, &key);
        assert_eq!(cluster.says(seen), "2 mug");
        let removal = Write {
            w: 3,
            ..remove(seen, "mug")
        };
        cluster.save(far, &key, removal);
        cluster.release();
        cluster.wait(added);
        let reported = cluster.operation(added).reported;
        assert_eq!(reported.filter(|it| *it > 0).expect("it was told nil"), 2);
    }
}
