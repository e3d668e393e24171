//! A read that needs the device costs time to those who need that very copy, and nothing to anyone else.

use std::time::Duration;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, millis, object, put, seconds};

/// With a cache that holds only the last row used.
fn uncached(nodes_per_dc: usize, percent_cold: u8) -> Cluster {
    Cluster::settled(
        Shape {
            nodes_per_dc,
            percent_cold,
            cache_bytes: 0,
            ..Shape::default()
        },
        0,
    )
}

fn filled_carts(cluster: &mut Cluster, count: usize) -> Vec<Key> {
    let keys: Vec<_> = (0..count).map(|number| cart(&number.to_string())).collect();
    let writes: Vec<_> = keys
        .iter()
        .map(|key| {
            cluster.begin(
                0,
                key,
                Write {
                    w: 3,
                    ..add("mug", 1)
                },
            )
        })
        .collect();
    writes.into_iter().for_each(|write| _ = cluster.wait(write));
    evict(cluster);
    keys
}

/// A new key is found absent with no read of the device.
fn evict(cluster: &mut Cluster) {
    cluster.save(1, &cart(&format!("{:?}", cluster.now())), add("mug", 1));
    cluster.run_for(millis(50));
}

fn time_to<T>(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster) -> T) -> Duration {
    let began = cluster.now();
    work(cluster);
    cluster.now() - began
}

fn parked(cluster: &Cluster, host: Host) -> usize {
    cluster.node(host).unwrap().status().parked_requests
}

#[test]
fn a_coordinator_whose_reads_hang_goes_on_with_the_other_owners() {
    go_on_beside_own_hung_reads(millis(78));
}

fn go_on_beside_own_hung_reads(write_limit: Duration) {
    let mut cluster = uncached(1, 0);
    let keys = filled_carts(&mut cluster, 20);
    cluster.hang_reads(0);
    for (number, key) in keys.iter().enumerate() {
        let write = time_to(&mut cluster, |cluster| cluster.save(0, key, add("pen", 1)));
        let read = time_to(&mut cluster, |cluster| {
            assert_eq!(cluster.shows(0, key), "1 mug, 1 pen")
        });
        // Once the disk is known to be slow, only the round trips are left: two to the next home, one to its witness, and one to the third owner.
        let (write_limit, read_limit) = if number < 3 {
            (seconds(2), seconds(1))
        } else {
            (write_limit, millis(30))
        };
        assert!(
            write < write_limit && read < read_limit,
            "late: {write:?} and {read:?} for {number}"
        );
    }
    assert!(parked(&cluster, 0) > 0);
    cluster.finish();
}

#[test]
fn an_owner_whose_reads_hang_tells_coordinators_not_to_wait_for_it() {
    write_beside_an_owners_hung_reads(millis(65));
}

fn write_beside_an_owners_hung_reads(limit: Duration) {
    let mut cluster = uncached(3, 0);
    let key = filled_carts(&mut cluster, 100).remove(0);
    let sick = cluster.owners(&key)[0];
    let [via, _] = crate::neighbours(&cluster, sick);
    cluster.hang_reads(sick);
    cluster.shows(via, &key);
    cluster.run_for(seconds(1));
    let write = time_to(&mut cluster, |cluster| {
        cluster.save(via, &key, add("pen", 1))
    });
    // Two round trips of 12 ms to the next home, and one of 28 from there.
    assert!(write < limit, "late: {write:?}");
    cluster.finish();
}

/// No node that is asked for dots can read the row, but others can store the write.
/// Its witness is well, so it has not lost the actor that the row knows.
#[test]
fn dots_that_are_issued_without_the_row_have_another_actor() {
    let mut cluster = uncached(1, 0);
    let key = filled_carts(&mut cluster, 1).remove(0);
    (0..3).for_each(|host| cluster.hang_reads(host));
    let write = cluster.begin(0, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    cluster.heal();
    cluster.wait(write);
    cluster.finish();
    assert_eq!(cluster.counters().get("single_use_actors"), 0);
    assert_eq!(cluster.shows(0, &key), "2 mug");
}

#[test]
fn a_coordinator_issues_dots_without_its_row_as_the_last_resort() {
    let mut cluster = uncached(3, 0);
    let key = cart("k");
    let owners = cluster.owners(&key);
    let (via, beside) = (owners[0], crate::neighbours(&cluster, owners[0]));
    cluster.save(
        via,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.save(
        via,
        &crate::beside(&key, 1),
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    owners.iter().for_each(|owner| cluster.hang_reads(*owner));
    beside.into_iter().for_each(|host| cluster.crash(host));
    for _ in 0..3 {
        let write = cluster.begin(via, &key, add("mug", 1));
        cluster.run_for(seconds(2));
        assert_eq!(cluster.says(write), "saved (degraded)");
    }
    cluster.finish();
    assert_eq!(cluster.shows(via, &key), "4 mug");
}

#[test]
fn slow_reads_everywhere_cost_time_and_no_refusal() {
    let mut cluster = uncached(1, 0);
    let key = filled_carts(&mut cluster, 1).remove(0);
    cluster
        .hosts()
        .for_each(|host| cluster.slow_reads(host, seconds(3)));
    cluster.save(0, &key, add("pen", 1));
    let read = cluster.read_with(
        1,
        &key,
        Read {
            r: 2,
            strict: true,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 mug, 1 pen");
    cluster.finish();
}

/// The read holds the object's row while it waits for the value, and the puts use that copy of the row.
#[test]
fn a_row_that_was_read_for_one_request_does_not_undo_later_writes() {
    let (mut cluster, key) = (uncached(1, 0), object("k"));
    cluster.save(
        1,
        &key,
        Write {
            w: 3,
            ..put(None, "first")
        },
    );
    evict(&mut cluster);
    cluster.slow_reads(0, seconds(1));
    cluster.submit(
        0,
        &key,
        Request::Read(Read {
            r: 3,
            ..Read::default()
        }),
    );
    cluster.run_for(millis(1100));
    for value in ["second", "third"] {
        cluster.save(
            1,
            &key,
            Write {
                w: 3,
                ..put(None, value)
            },
        );
        evict(&mut cluster);
    }
    assert!(parked(&cluster, 0) > 0);
    assert_eq!(cluster.stored(0, &key), cluster.stored(1, &key));
    cluster.finish();
}

/// A page takes several rounds of reads, and nothing stays in memory from one to the next unless it is held.
#[test]
fn a_request_that_needs_many_reads_ends_though_nothing_is_cached() {
    let (mut cluster, key) = (uncached(1, 100), object("k"));
    for version in 0..40 {
        cluster.save(0, &key, put(None, &version.to_string()));
    }
    let read = cluster.submit(
        1,
        &key,
        Request::Read(Read {
            r: 2,
            ..Read::default()
        }),
    );
    cluster.run_for(seconds(1));
    assert_eq!(cluster.says(read).split(", ").count(), 40);
    cluster.finish();
}

#[test]
fn a_node_does_not_vote_while_fetched_rows_wait_for_its_disk() {
    [true, false].into_iter().for_each(catch_up_on_a_slow_disk);
}

fn catch_up_on_a_slow_disk(has_cursors: bool) {
    let mut cluster = uncached(1, 0);
    let key = filled_carts(&mut cluster, 1).remove(0);
    let old_disk = cluster.snapshot(0);
    if has_cursors {
        cluster.crash(0);
    }
    cluster.save(1, &key, add("pen", 1));
    cluster.run_for(seconds(20));
    if !has_cursors {
        // Until the logs have been trimmed.
        cluster.run_for(seconds(60));
        cluster.roll_back(old_disk);
    }
    cluster.slow_reads(0, seconds(5));
    cluster.start(0);
    assert!(cluster.run_until(
        seconds(120),
        |cluster| cluster.node(0).unwrap().status().catching_up == 0
    ));
    cluster.run_for(millis(20));
    assert_eq!(cluster.stored(0, &key), cluster.stored(1, &key));
    cluster.finish();
}

#[test]
fn requests_do_not_pile_up_behind_a_disk_that_hangs() {
    let mut cluster = uncached(1, 0);
    let keys = filled_carts(&mut cluster, 600);
    cluster.hang_reads(0);
    let parked_after = keys.chunks(200).map(|keys| {
        keys.iter()
            .for_each(|key| _ = cluster.begin(1, key, add("pen", 1)));
        cluster.run_for(seconds(3));
        parked(&cluster, 0)
    });
    let [first, _, last] = parked_after.collect::<Vec<_>>()[..] else {
        unreachable!()
    };
    assert!(first >= 200 && last < first + 50, "{first}, then {last}");
    cluster.finish();
}

/// They get no reply, so their sender cannot tell that they wait.
#[test]
fn the_repairs_that_follow_reads_do_not_pile_up_behind_a_disk_that_hangs() {
    let mut cluster = uncached(1, 0);
    let keys = filled_carts(&mut cluster, 600);
    cluster.hold(|item| item.to == 0 && item.may_bring_write());
    for key in &keys {
        cluster.save(1, key, add("pen", 1));
    }
    cluster.run_for(seconds(3));
    for key in &keys {
        cluster.read_with(
            1,
            key,
            Read {
                r: 3,
                ..Read::default()
            },
        );
    }
    cluster.run_for(seconds(3));
    let mut mends = cluster.take_held();
    mends.retain(|item| item.is(Kind::Mend));
    assert!(mends.len() > 500, "only {}", mends.len());
    cluster.hang_reads(0);
    for mends in mends.chunks(200) {
        mends.iter().for_each(|it| cluster.deliver(it.clone()));
        cluster.run_for(seconds(3));
        let parked = parked(&cluster, 0);
        assert!((150..250).contains(&parked), "{parked} are parked");
    }
    cluster.finish();
}

#[test]
fn a_partition_moves_and_is_let_go_though_every_read_is_cold() {
    let mut cluster = uncached(1, 100);
    filled_carts(&mut cluster, 600);
    cluster.join(0);
    cluster.finish();
    let released = cluster.node(0).unwrap().counters().rows_released;
    assert!(released > 100, "{released}");
}

/// How long it takes to read 200 carts at once, all of which the coordinator or its neighbour owns, as that owner's disk hangs.
fn burst_of_reads_beside_a_hung_disk(is_the_coordinators: bool) -> Duration {
    let mut cluster = uncached(2, 0);
    let mut keys = filled_carts(&mut cluster, 600);
    keys.retain(|key| cluster.owners(key).contains(&0));
    let neighbour = (cluster.hosts().skip(1)).find(|host| cluster.dc(*host) == cluster.dc(0));
    let via = if is_the_coordinators {
        0
    } else {
        neighbour.unwrap()
    };
    cluster.hang_reads(0);
    // An owner that knows its disk to be slow says so at once, and is not taken for dead.
    if !is_the_coordinators {
        cluster.shows(via, &keys[200]);
        cluster.run_for(seconds(1));
    }
    time_to(&mut cluster, |cluster| {
        let strict = || {
            Request::Read(Read {
                r: 2,
                strict: true,
                ..Read::default()
            })
        };
        let reads = keys[..200]
            .iter()
            .map(|key| cluster.submit(via, key, strict()));
        for read in Vec::from_iter(reads) {
            cluster.wait(read);
            assert_eq!(cluster.says(read), "1 mug");
        }
    })
}

#[test]
fn a_burst_of_reads_does_not_wait_for_its_coordinators_hung_disk() {
    let took = burst_of_reads_beside_a_hung_disk(true);
    assert!(took < seconds(1), "{took:?}");
}

#[test]
fn a_burst_of_reads_does_not_wait_for_another_owners_hung_disk() {
    let took = burst_of_reads_beside_a_hung_disk(false);
    assert!(took < seconds(1), "the reads were late: {took:?}");
}

#[test]
fn reads_ask_no_disk_twice_when_all_are_slow() {
    read_from_slow_disks(3 * 250);
}

fn read_from_slow_disks(most_questions: usize) {
    let mut cluster = uncached(2, 0);
    let mut keys = filled_carts(&mut cluster, 600);
    keys.retain(|key| !cluster.owners(key).contains(&0));
    (cluster.hosts()).for_each(|host| cluster.slow_reads(host, millis(400)));
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = asked.clone();
    cluster.watch(move |item| count.set(count.get() + item.keys_asked()));
    let reads = Vec::from_iter(keys[..250].iter().map(|key| {
        let read = Read {
            r: 2,
            ..Read::default()
        };
        cluster.run_for(millis(5));
        cluster.submit(0, key, Request::Read(read))
    }));
    reads.into_iter().for_each(|read| _ = cluster.wait(read));
    assert!(asked.get() <= most_questions, "{} questions", asked.get());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "late: "]
    fn a_coordinator_whose_reads_hang_saves_writes_in_60_ms() {
        go_on_beside_own_hung_reads(millis(60));
    }

    #[test]
    #[should_panic = "late: "]
    fn an_owner_whose_reads_hang_leaves_a_write_within_40_ms() {
        write_beside_an_owners_hung_reads(millis(40));
    }

    #[test]
    #[should_panic = "questions"]
    fn reads_do_not_go_to_three_disks_when_all_are_slow() {
        read_from_slow_disks(3 * 250 - 1);
    }
}
