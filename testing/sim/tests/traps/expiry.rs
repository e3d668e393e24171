//! While at most one clock is wrong, an expiry is never early, takes no later write, and stays once it has been shown.

use std::time::Duration;

use cartwheel_checker::{Change, Read, Request, Write};
use cartwheel_protocol::{Deadline, Reads, unexpired};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, DiskSpeed, Host, Item, Shape, add, cart, expire, millis, remove, seconds,
};

use crate::known_issues::cluster_of;
use crate::{neighbours, nine, three};

const DAY: i64 = 86_400_000;

/// Puts a mug in a cart, and has the cart expire.
pub fn mug_for(lifetime: Duration, cluster: &mut Cluster, via: Host, key: &Key) {
    cluster.save(via, key, add("mug", 1));
    let read = cluster.read_time(via, key);
    cluster.save(via, key, expire(read, Some(lifetime)));
}

/// Whether a host's disk says that the mug has expired.
fn hides_mug(cluster: &Cluster, host: Host, key: &Key) -> bool {
    unexpired(&cluster.stored(host, key)).quantity(b"mug") == 0
}

pub fn has_mug(cluster: &Cluster, host: Host, key: &Key) -> bool {
    cluster.stored(host, key).quantity(b"mug") > 0
}

#[test]
fn a_fast_clock_expires_nothing_early() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    mug_for(seconds(20), &mut cluster, b, &key);
    cluster.set_wall_clock(a, DAY);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.run_for(seconds(5));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_slow_clock_sets_no_early_deadline() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.set_wall_clock(a, -DAY);
    cluster.crash(c);
    mug_for(seconds(20), &mut cluster, a, &key);
    cluster.start(c);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.shows(b, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_third_clock_outvotes_a_fast_one_when_a_deadline_is_set() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.set_wall_clock(b, DAY);
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_lifetime_that_only_one_clock_saw_begin_is_counted_from_when_two_do() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.set_wall_clock(a, -DAY);
    cluster.save(a, &key, add("mug", 1));
    cluster.isolate(&[a]);
    let read = cluster.read_time(a, &key);
    cluster.mend_all();
    cluster.save(a, &key, expire(read, Some(seconds(20))));
    cluster.run_for(seconds(15));
    assert_eq!(cluster.shows(b, &key), "1 mug");
    cluster.run_for(seconds(40));
    assert_eq!(cluster.shows(b, &key), "nothing");
    cluster.finish();
}

/// The slow owner answers pings, so its clock is expected for as long as the read may wait.
#[test]
fn a_lifetime_gets_its_time_although_one_owners_clock_is_wrong_and_another_owner_is_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.set_wall_clock(b, -30_000);
    cluster.hold(move |item| item.to == c && item.asks_for_read());
    mug_for(seconds(20), &mut cluster, a, &key);
    let deadline = Deadline::of(&cluster.stored(a, &key));
    assert!(matches!(deadline, Some(Deadline::At(_))), "{deadline:?}");
    cluster.finish();
}

/// The cart is given a second by a node whose clock is out, and which reaches just one other. That is counted from the heal.
#[test]
fn a_lifetime_that_is_counted_late_takes_no_write_made_after_it_should_have_ended() {
    // With the smaller error, a slow read often gives the deadline a time after all.
    [2000, 6000].into_iter().for_each(count_a_lifetime_late);
}

fn count_a_lifetime_late(clock_error: i64) {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let [d, _] = neighbours(&cluster, c);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(millis(100));
    cluster.set_wall_clock(d, clock_error);
    cluster.isolate(&[c, d]);
    cluster.run_for(seconds(5));
    let read = cluster.read_time(d, &key);
    cluster.save(d, &key, expire(read, Some(seconds(1))));
    cluster.run_for(seconds(10));
    cluster.save(d, &key, add("pen", 1));
    cluster.save(a, &key, add("hat", 1));
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(a, &key), "1 hat, 1 pen");
    cluster.finish();
}

/// `a` reads its own copy before the deadline, and `b`'s after it. The deadline is moved in between, on `a` and `c`.
#[test]
fn a_read_that_began_before_the_deadline_expires_nothing() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    mug_for(millis(500), &mut cluster, a, &key);
    let seen = cluster.read_time(c, &key);
    cluster.set_wall_clock(a, DAY);
    cluster.hold(move |item| item.asks_for_read() || (item.to == b && item.may_bring_write()));
    cluster.submit_timed_read(
        a,
        &key,
        Read {
            r: 2,
            ..Read::default()
        },
    );
    cluster.save(c, &key, expire(seen, None));
    cluster.run_for(millis(500));
    let is_question_for_b = |item: &Item| item.asks_for_read() && (item.from, item.to) == (a, b);
    cluster
        .take_held()
        .into_iter()
        .filter(is_question_for_b)
        .for_each(|item| cluster.deliver(item));
    cluster.run_for(seconds(1));
    cluster.release();
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_degraded_read_expires_nothing() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.isolate(&[b, c]);
    let seen = cluster.read_time(b, &key);
    cluster.save(b, &key, expire(seen, None));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");
    cluster.finish();
}

#[test]
fn a_slow_clock_takes_no_write_made_after_the_deadline() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    mug_for(seconds(1), &mut cluster, b, &key);
    cluster.set_wall_clock(a, -DAY);
    cluster.save(b, &key, add("pen", 1));
    cluster.hold_if_any(|item| item.asks_for_read());
    cluster.run_for(seconds(1));
    cluster.save(b, &key, add("pot", 1));
    cluster.run_for(millis(100));
    cluster.release();
    assert_eq!(cluster.shows(b, &key), "1 pot");
    cluster.finish();
}

#[test]
fn an_owner_that_hears_of_a_deadline_after_it_has_passed_vouches_for_nothing() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    mug_for(millis(200), &mut cluster, b, &key);
    cluster.set_wall_clock(a, -DAY);
    cluster
        .hold_if_any(move |item| item.asks_for_read() || (item.to == c && item.may_bring_rows()));
    cluster.run_for(millis(200));
    cluster.save(c, &key, add("pot", 1));
    cluster.run_for(millis(50));
    let rows = cluster
        .take_held()
        .into_iter()
        .filter(|item| !item.perhaps().asks_for_read());
    rows.for_each(|item| cluster.deliver(item));
    cluster.release();
    assert_eq!(cluster.shows(b, &key), "1 pot");
    cluster.finish();
}

/// A salvage may keep a row as it is now, and its entry in the index as it was before the deadline.
#[test]
fn a_salvaged_disk_vouches_for_nothing_that_had_fallen_due() {
    for seed in 0..24 {
        let (key, [a, b, c]) = (cart("k"), [0, 1, 2]);
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                ..Shape::default()
            },
            seed,
        );
        mug_for(seconds(1), &mut cluster, b, &key);
        cluster.set_wall_clock(a, -DAY);
        cluster.run_for(millis(100));
        let before = cluster.snapshot(b);
        cluster.hold(|item| item.asks_for_read());
        cluster.run_for(seconds(1));
        cluster.save(c, &key, add("pot", 1));
        cluster.run_for(millis(100));
        cluster.damage(&before, 0.5);
        cluster.run_for(seconds(10));
        cluster.release();
        assert_eq!(cluster.shows(c, &key), "1 pot");
        cluster.finish();
    }
}

#[test]
fn a_deadline_that_reaches_every_owner_late_takes_what_its_writer_knew() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    let mut write = expire(cluster.read_time(a, &key), Some(millis(1)));
    write.changes.insert(0, Change::Add("pen".into(), 1));
    cluster.run_for(millis(10));
    cluster.save(a, &key, write);
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_line_that_one_owner_missed_expires_on_the_word_of_the_other_two() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    mug_for(millis(500), &mut cluster, a, &key);
    cluster.run_for(millis(50));
    cluster.hold(move |item| {
        (item.asks_for_read() && item.from != a) || (item.to == b && item.may_bring_write())
    });
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(millis(500));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_line_that_only_one_owner_in_reach_has_expires_for_every_read() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    mug_for(millis(500), &mut cluster, a, &key);
    cluster.run_for(millis(50));
    cluster.hold(move |item| {
        (item.perhaps().asks_for_read() && item.to == c) || (item.to == b && item.may_bring_write())
    });
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(millis(500));
    cluster.hold_if_any(move |item| item.asks_for_read() && item.to == c);
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.release();
    let timed = cluster.read_time(c, &key);
    assert_eq!(cluster.says(timed), cluster.shows(a, &key));
    cluster.finish();
}

#[test]
fn a_deadline_that_is_replaced_while_a_sweep_gives_it_a_time_takes_nothing() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    cluster.isolate(&[a]);
    let untimed = cluster.read_time(a, &key);
    cluster.mend_all();
    cluster.hold_if_any(move |item| item.asks_for_read() && item.from != a);
    cluster.save(a, &key, expire(untimed, Some(seconds(60))));
    let read = cluster.read_time(a, &key);
    cluster.release();
    cluster.run_for(seconds(20));
    cluster.save(a, &key, expire(read, Some(seconds(21))));
    cluster.run_for(seconds(2));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(90));
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.finish();
}

#[test]
fn an_expiry_that_cannot_be_saved_is_shown_only_as_degraded() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    mug_for(millis(500), &mut cluster, a, &key);
    cluster.run_for(millis(50));
    cluster.hold(move |item| (item.asks_for_read() && item.from != a) || item.may_bring_write());
    cluster.run_for(millis(440));
    let read = cluster.submit(
        a,
        &key,
        Request::Read(Read {
            r: 2,
            ..Read::default()
        }),
    );
    cluster.run_for(millis(200));
    assert_eq!(cluster.says(read), "waiting");
    [b, c].into_iter().for_each(|host| cluster.crash(host));
    cluster.wait(read);
    assert_eq!(cluster.says(read), "nothing (degraded)");
    cluster.finish();
}

#[test]
fn a_read_that_finds_an_expiry_on_one_owner_saves_it_before_it_shows_it() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [first, second, slow] = [a, b, c].map(|it| neighbours(&cluster, it)[0]);
    mug_for(millis(500), &mut cluster, a, &key);
    cluster.run_for(millis(50));
    cluster.set_wall_clock(slow, -DAY);
    // Only one coordinator at a time gets its reads through, and neither they nor its writes reach every node.
    let allow_only = |cluster: &mut Cluster, from: Host, reads: Vec<Host>, stores: Vec<Host>| {
        cluster.hold(move |item| {
            if item.asks_for_read() {
                item.from != from || !reads.contains(&item.to)
            } else if item.carries_write() {
                !stores.contains(&item.to)
            } else {
                item.perhaps().may_bring_rows()
            }
        })
    };
    allow_only(&mut cluster, first, vec![a, b, c], vec![a]);
    cluster.run_for(millis(500));
    cluster.submit(
        first,
        &key,
        Request::Read(Read {
            r: 2,
            ..Read::default()
        }),
    );
    assert!(cluster.run_until(seconds(1), |cluster| hides_mug(cluster, a, &key)));
    cluster.crash(first);
    cluster.run_for(millis(30));

    allow_only(&mut cluster, second, vec![a, b], vec![a, b]);
    assert_eq!(cluster.shows(second, &key), "nothing");
    allow_only(&mut cluster, slow, vec![b, c], vec![b, c]);
    assert_eq!(cluster.shows(slow, &key), "nothing");
    cluster.finish();
}

/// Three owners that hold leases, of which the last has a slow clock. An expiry has reached only `reached`, and its
/// coordinator has crashed.
fn half_expired_under_leases(key: &Key, reached: &[usize]) -> (Cluster, [Host; 3]) {
    let mut cluster = Cluster::settled(
        Shape {
            reads: Reads::Local,
            ..Shape::default()
        },
        0,
    );
    let owners: [Host; 3] = cluster.owners(key).try_into().unwrap();
    let [first, _] = neighbours(&cluster, owners[0]);
    mug_for(seconds(2), &mut cluster, owners[0], key);
    cluster.set_wall_clock(owners[2], -DAY);
    owners
        .into_iter()
        .for_each(|owner| _ = cluster.read(owner, key));
    cluster.run_for(seconds(1));
    let reached = Vec::from_iter(reached.iter().map(|place| owners[*place]));
    let is_reached = reached.clone();
    cluster.hold(move |item| {
        if item.asks_for_read() {
            item.from != first
        } else if item.carries_write() {
            !is_reached.contains(&item.to)
        } else {
            item.perhaps().carries_rows()
        }
    });
    cluster.run_for(seconds(1));
    cluster.submit(
        first,
        key,
        Request::Read(Read {
            r: 2,
            ..Read::default()
        }),
    );
    assert!(cluster.run_until(seconds(1), |cluster| {
        reached.iter().all(|owner| hides_mug(cluster, *owner, key))
    }));
    cluster.crash(first);
    // The other copies are held as they arrive.
    cluster.run_for(millis(30));
    // From now on only the first owner's requests get through.
    cluster.hold(move |item| {
        if item.asks_for_read() || item.carries_write() {
            item.from != owners[0]
        } else {
            item.perhaps().carries_rows()
        }
    });
    (cluster, owners)
}

#[test]
fn a_lease_shows_no_cart_that_another_read_has_shown_as_expired() {
    for reached in [&[0][..], &[0, 1]] {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = half_expired_under_leases(&key, reached);
        assert_eq!(cluster.shows(a, &key), "nothing");
        assert_ne!(cluster.shows(c, &key), "1 mug");
        cluster.finish();
    }
}

#[test]
fn an_owner_shows_no_expiry_that_is_not_on_its_disk() {
    let (key, (mut cluster, owners)) = (cart("k"), three());
    mug_for(millis(500), &mut cluster, owners[0], &key);
    cluster.run_for(millis(100));
    let speed = DiskSpeed {
        fsync: seconds(3),
        is_steady: true,
        ..DiskSpeed::default()
    };
    owners
        .into_iter()
        .for_each(|owner| cluster.limp_disk(owner, speed));
    cluster.run_for(millis(900));
    for owner in owners {
        let read = cluster.submit(
            owner,
            &key,
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
        );
        cluster.run_for(millis(200));
        assert!(
            owners
                .iter()
                .all(|owner| !hides_mug(&cluster, *owner, &key))
        );
        assert_eq!(cluster.says(read), "waiting");
    }
    cluster.finish();
}

#[test]
fn carts_that_nobody_reads_are_swept_after_a_restart_although_one_clock_is_slow() {
    let (mut cluster, hosts) = three();
    let keys: Vec<Key> = (0..30).map(|number| cart(&number.to_string())).collect();
    keys.iter()
        .for_each(|key| mug_for(seconds(15), &mut cluster, hosts[0], key));
    cluster.run_for(seconds(1));
    cluster.set_wall_clock(hosts[1], -DAY);
    hosts.into_iter().for_each(|host| cluster.restart(host));
    cluster.run_for(seconds(50));
    assert!(
        keys.iter()
            .all(|key| hosts.iter().all(|host| !has_mug(&cluster, *host, key)))
    );
    cluster.finish();
}

#[test]
fn each_cart_is_swept_by_one_of_its_owners() {
    let (mut cluster, [a, ..]) = three();
    (0..30).for_each(|number| mug_for(seconds(5), &mut cluster, a, &cart(&number.to_string())));
    cluster.run_for(seconds(30));
    let counters = cluster.counters();
    assert_eq!(
        (counters.get("carts_swept"), counters.get("expiries")),
        (30, 30)
    );
    cluster.finish();
}

#[test]
fn other_owners_leave_a_cart_alone_while_its_sweep_is_slow() {
    let shape = Shape {
        nodes_per_dc: 1,
        round_trips: [millis(150); 3],
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    (0..60).for_each(|number| mug_for(seconds(5), &mut cluster, 0, &cart(&number.to_string())));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.counters().get("carts_swept"), 60);
    cluster.finish();
}

#[test]
fn other_owners_take_over_from_one_whose_horizon_has_stopped() {
    let (mut cluster, hosts @ [a, ..]) = three();
    let keys: Vec<Key> = (0..30).map(|number| cart(&number.to_string())).collect();
    keys.iter()
        .for_each(|key| mug_for(seconds(5), &mut cluster, a, key));
    cluster.hold(move |item| item.pings() && item.from == a);
    cluster.run_for(seconds(50));
    assert!(
        keys.iter()
            .all(|key| hosts.iter().all(|host| !has_mug(&cluster, *host, key)))
    );
    cluster.release();
    cluster.finish();
}

#[test]
fn removing_the_last_line_drops_the_deadline() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    mug_for(seconds(1), &mut cluster, a, &key);
    let read = cluster.read(a, &key);
    cluster.save(a, &key, remove(read, "mug"));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.finish();
}

#[test]
fn a_read_that_finds_only_a_deadline_drops_it() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    let read = cluster.read_time(a, &key);
    cluster.save(a, &key, expire(read, Some(seconds(1))));
    cluster.save(a, &key, remove(read, "mug"));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.finish();
}

#[test]
fn a_deadline_that_overtakes_its_carts_lines_is_kept() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.store_only_on_coordinator(a, &key, add("mug", 1));
    let read = cluster.read_time(a, &key);
    cluster.save(b, &key, expire(read, Some(seconds(10))));
    assert_eq!(cluster.shows(b, &key), "nothing");
    assert!(Deadline::of(&cluster.stored(b, &key)).is_some());
    cluster.finish();
}

#[test]
fn a_deadline_waits_for_lines_that_are_only_on_a_node_that_is_down() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.run_for(seconds(10));
    cluster.store_only_on_coordinator(a, &key, add("mug", 1));
    let read = cluster.read_time(a, &key);
    cluster.crash(a);
    cluster.mend_all();
    cluster.save(b, &key, expire(read, Some(seconds(60))));
    cluster.run_for(seconds(30));
    cluster.start(a);
    cluster.run_for(seconds(40));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

fn three_that_read_all(w: usize) -> (Cluster, [Host; 3]) {
    let shape = Shape {
        nodes_per_dc: 1,
        r: 3,
        w,
        ..Shape::default()
    };
    (Cluster::settled(shape, 0), [0, 1, 2])
}

#[test]
fn a_majority_sweeps_though_clients_read_every_owner() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three_that_read_all(2));
    mug_for(seconds(2), &mut cluster, a, &key);
    cluster.crash(c);
    cluster.run_for(seconds(30));
    assert!(!has_mug(&cluster, a, &key) && !has_mug(&cluster, b, &key));
    cluster.start(c);
    cluster.finish();
}

#[test]
fn a_majority_does_not_sweep_if_one_owner_can_save_a_later_deadline() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three_that_read_all(1));
    mug_for(seconds(2), &mut cluster, a, &key);
    cluster.run_for(millis(200));
    let read = cluster.read_time(c, &key);
    cluster.isolate(&[c]);
    cluster.save(
        c,
        &key,
        Write {
            w: 1,
            ..expire(read, None)
        },
    );
    cluster.run_for(seconds(30));
    assert!(has_mug(&cluster, a, &key));
    cluster.finish();
}

/// No client can give a deadline a context: it always has that of a read which its node has just made.
#[test]
fn deadlines_do_not_pile_up_in_a_cart_that_is_live_or_has_expired() {
    for lifetime in [seconds(1000), seconds(1)] {
        let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
        mug_for(lifetime, &mut cluster, a, &key);
        cluster.run_for(seconds(2));
        let sizes = [(); 2].map(|()| {
            for _ in 0..50 {
                let read = cluster.read_time(a, &key);
                cluster.save(a, &key, expire(read, Some(seconds(1000))));
            }
            cluster.run_for(seconds(60));
            cluster.stored(b, &key).encode().len()
        });
        assert!(sizes[1] < sizes[0] + 20, "{sizes:?}");
    }
}
