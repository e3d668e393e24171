//! A cluster's own upkeep does not keep a thin link full.

use std::time::Duration;

use cartwheel_checker::{Request, Write};
use cartwheel_sim::{
    Bottleneck, Cluster, Host, Shape, SlowLink, add, cart, expire, millis, object, put, seconds,
};

use crate::holders::plainly;
use crate::known_issues::{A, B, C, cluster_of, read_strictly, shape};

/// Thirty nodes, of which ten are behind the link. Some writes have begun as it turned thin, and two nodes have restarted.
fn behind_a_thin_link(queue_millis: u64) -> (Cluster, [usize; 2]) {
    let shape = Shape {
        partitions: 32,
        ..shape(10)
    };
    let mut cluster = Cluster::settled(shape, 0);
    let far = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 8000,
            queue: millis(queue_millis),
        }),
        ..SlowLink::default()
    };
    let faults = cluster.slow_links_of(&far, link);
    for host in cluster.hosts() {
        cluster.begin(host, &cart(&host.to_string()), add("mug", 1));
    }
    cluster.run_for(seconds(3));
    cluster.restart(far[0]);
    cluster.restart(0);
    (cluster, faults)
}

#[test]
fn thirty_nodes_settle_across_a_thin_link_with_a_short_queue() {
    behind_a_thin_link(40).0.finish_slowly();
}

#[test]
fn thirty_nodes_settle_across_a_thin_link_with_a_long_queue() {
    behind_a_thin_link(1000).0.finish_slowly();
}

fn pings_per_node_and_second(cluster: &mut Cluster) -> usize {
    let pings = cluster.count(|it| it.pings());
    cluster.run_for(seconds(10));
    pings.get() / cluster.hosts().count() / 10
}

/// With no fault it is over three.
#[test]
fn nodes_ping_less_across_a_link_that_stays_full() {
    let (mut cluster, _) = behind_a_thin_link(40);
    cluster.run_for(seconds(200));
    let pings = pings_per_node_and_second(&mut cluster);
    assert!(pings < 3, "each node sends {pings} pings a second");
}

#[test]
fn nodes_that_have_slowed_their_upkeep_know_of_a_heal_within_two_seconds() {
    let (mut cluster, faults) = behind_a_thin_link(40);
    let silent = |cluster: &Cluster| {
        let of = |host: Host| cluster.node(host).unwrap().status().channel.silent_peers;
        cluster.hosts().map(of).sum::<usize>()
    };
    cluster.run_for(seconds(200));
    faults.into_iter().for_each(|it| cluster.mend_link(it));
    cluster.run_for(seconds(1));
    cluster.isolate(&Vec::from_iter(
        cluster.hosts().filter(|it| cluster.dc(*it) == 1),
    ));
    for host in cluster.hosts() {
        cluster.begin(host, &cart(&host.to_string()), add("pen", 1));
    }
    cluster.run_for(seconds(20));
    assert!(silent(&cluster) > 100);
    assert!(pings_per_node_and_second(&mut cluster) < 3);
    cluster.heal();
    cluster.run_for(seconds(2));
    assert_eq!(silent(&cluster), 0);
}

/// What a reader knows as its way to the holders comes back.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Reader {
    /// It has first read the key during the cut, and awaits their answers.
    Calling,
    /// It follows them, and they have not been able to tell it.
    Untold,
    /// It knows that they are holders, and has found them silent.
    Told,
}

/// A data center's link flaps, and then stays down while a write is saved there. Only the ways between its holders and one reader come back.
fn read_two_seconds_after_a_few_links_return(flaps: usize, kind: Reader, place: usize) -> String {
    let shape = Shape {
        partitions: 32,
        ..shape(10)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let (far, near): (Vec<_>, Vec<_>) = cluster.hosts().partition(|it| cluster.dc(*it) == 2);
    let cut_under_load = |cluster: &mut Cluster| {
        cluster.isolate(&far);
        for host in cluster.hosts() {
            cluster.begin(host, &cart(&host.to_string()), add("pen", 1));
        }
        cluster.run_for(seconds(3));
    };
    for _ in 0..flaps {
        cut_under_load(&mut cluster);
        cluster.mend_all();
        cluster.run_for(seconds(2));
    }
    cluster.run_for(seconds(if kind == Reader::Calling { 5 } else { 10 }));
    let reader = cluster.strangers(&key)[place];
    if kind >= Reader::Untold {
        cluster.read(reader, &key);
    }
    cut_under_load(&mut cluster);
    cluster.save(cluster.owners(&key)[2], &key, add("mug", 1));
    let holders = cluster.holders(&key);
    let rest = Vec::from_iter(far.iter().copied().filter(|it| !holders.contains(it)));
    let others = Vec::from_iter(near.iter().copied().filter(|it| *it != reader));
    let mend_a_few = |cluster: &mut Cluster| {
        cluster.mend_all();
        for (one, other) in [(&rest, &near), (&holders, &others)] {
            cluster.cut(one, other);
            cluster.cut(other, one);
        }
    };
    if kind == Reader::Told {
        mend_a_few(&mut cluster);
        cluster.run_for(seconds(20));
        cluster.isolate(&far);
    }
    assert_eq!(cluster.shows(reader, &key), "nothing");
    cluster.run_for(seconds(1));
    mend_a_few(&mut cluster);
    cluster.run_for(seconds(2));
    read_strictly(&mut cluster, reader, &key, 2)
}

/// A ping may find the way by luck, so several readers try.
fn assert_finds_the_write_despite_strain(kind: Reader, flaps: usize) {
    for flaps in [0, flaps] {
        let shown =
            [3, 4, 6, 7].map(|it| read_two_seconds_after_a_few_links_return(flaps, kind, it));
        assert_eq!(shown, ["1 mug"; 4], "after {flaps} flaps");
    }
}

#[test]
fn a_strained_reader_goes_on_calling_those_who_may_hold_its_key() {
    assert_finds_the_write_despite_strain(Reader::Calling, 20);
}

#[test]
fn a_strained_holder_tells_a_reader_within_two_seconds_of_its_return() {
    assert_finds_the_write_despite_strain(Reader::Untold, 12);
}

#[test]
fn a_strained_reader_finds_a_holder_within_two_seconds_of_its_return() {
    assert_finds_the_write_despite_strain(Reader::Told, 12);
}

#[test]
fn two_nodes_that_have_slowed_their_upkeep_find_each_other_for_a_write() {
    write_in_pairs_once_the_link_has_been_clear_for(seconds(25));
}

#[test]
fn two_nodes_whose_links_have_flapped_find_each_other_for_a_write() {
    let mut cluster = cluster_of(12);
    let flapping = Vec::from_iter(0..16);
    for flap in 0..=12 {
        cluster.mend_all();
        cluster.run_for(seconds(2));
        for &host in &flapping {
            cluster.isolate(&[host]);
            let key = cart(&format!("{flap} {host}"));
            cluster.submit(host, &key, Request::Read(plainly(2)));
        }
        cluster.run_for(seconds(3));
    }
    cluster.run_for(seconds(9));
    cluster.mend_all();
    flapping
        .chunks(2)
        .for_each(|pair| _ = cluster.isolate(pair));
    cluster.run_for(seconds(3));
    for &host in flapping.iter().step_by(2) {
        let write = cluster.begin(host, &cart(&format!("k{host}")), add("pen", 1));
        cluster.wait(write);
        let answer = cluster.says(write);
        assert!(answer.starts_with("saved"), "{answer}");
    }
}

fn write_in_pairs_once_the_link_has_been_clear_for(time: std::time::Duration) {
    let (mut cluster, faults) = behind_a_thin_link(40);
    cluster.run_for(seconds(60));
    faults.into_iter().for_each(|it| cluster.mend_link(it));
    cluster.run_for(time);
    let far = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    far.chunks(2).for_each(|pair| _ = cluster.isolate(pair));
    cluster.run_for(seconds(2));
    let begin = |host: &Host| cluster.begin(*host, &cart(&format!("k{host}")), add("pen", 1));
    let writes = Vec::from_iter(far.iter().map(begin));
    cluster.run_for(seconds(10));
    for write in writes {
        let answer = cluster.says(write);
        assert!(answer.starts_with("saved"), "{answer}");
    }
}

/// Each side names the other's nodes as unreachable. The nodes in between check on those, whose pongs name the first side's.
#[test]
fn nodes_that_reach_both_sides_of_a_cut_start_no_storm_of_pings() {
    let mut cluster = cluster_of(12);
    let side = |side| Vec::from_iter(cluster.hosts().filter(|it| it / 3 % 3 == side));
    let (one, other) = (side(0), side(1));
    cluster.cut(&one, &other);
    cluster.cut(&other, &one);
    cluster.run_for(seconds(20));
    let pings = pings_per_node_and_second(&mut cluster);
    assert!(pings < 10, "each node sends {pings} pings a second");
}

/// Large values keep the link busy for minutes. Its queue is so short that it drops every datagram meanwhile, and a sweep needs pongs.
#[test]
fn a_cart_is_swept_although_streams_leave_no_room_for_datagrams() {
    let [control, swept] = [&[][..], &[A, B, C]].map(|uploaders| {
        let (key, mut cluster) = (cart("k"), cluster_of(2));
        cluster.save(A, &key, add("mug", 1));
        let read = cluster.read_time(A, &key);
        cluster.save(A, &key, expire(read, Some(seconds(10))));
        let link = SlowLink {
            bottleneck: Some(Bottleneck {
                bytes_per_second: 16_000,
                queue: millis(20),
            }),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[A, A + 3], link);
        for &host in uploaders {
            let photo = Write {
                w: 3,
                ..put(None, &format!("large{host}"))
            };
            cluster.begin(host, &object(&format!("photo{host}")), photo);
        }
        cluster.run_for(seconds(90));
        cluster.counters().get("carts_swept")
    });
    assert!(control > 0);
    assert!(swept > 0, "the cart was not swept");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "waiting"]
    fn two_nodes_that_are_cut_off_just_as_a_full_link_clears_save_writes() {
        write_in_pairs_once_the_link_has_been_clear_for(seconds(0));
    }
}

/// Eight nodes send to the other seven through 24 kB/s, which their upkeep fills. Gives the time of the slowest write.
fn writes_across_a_thin_link(seed: u64) -> Duration {
    let shape = Shape {
        partitions: 8,
        audit: false,
        round_trips: [millis(40), millis(60), millis(80)],
        ..shape(5)
    };
    let mut cluster = Cluster::settled(shape, seed);
    let (near, far): (Vec<_>, Vec<_>) = cluster.hosts().partition(|it| it % 2 == 0);
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 24_000,
            queue: millis(1500),
        }),
        ..SlowLink::default()
    };
    cluster.slow_link(&near, &far, link);
    let mut writes = Vec::new();
    for number in 0..150 {
        let (host, key) = (number % 15, cart(&(number % 2).to_string()));
        let write = Write {
            w: 3,
            ..add("mug", 1)
        };
        writes.push(cluster.begin(host, &key, write));
        cluster.submit(host, &key, Request::Read(plainly(2)));
        cluster.run_for(millis(30));
    }
    let have_ended = |cluster: &Cluster| writes.iter().all(|it| cluster.outcome(*it).is_some());
    cluster.run_until(seconds(120), have_ended);
    assert!(
        writes
            .iter()
            .all(|it| cluster.says(*it).starts_with("saved"))
    );
    let took = |id| cluster.operation(id).end - cluster.operation(id).start;
    Duration::from_nanos(writes.into_iter().map(took).max().unwrap())
}

/// They took 16 to 56 s, with a median of 34, while frames went by datagram whenever one had got through.
#[test]
fn writes_cross_a_thin_link_that_stays_full_by_stream() {
    let mut times = Vec::from_iter((0..12).map(writes_across_a_thin_link));
    times.sort();
    assert!(
        times[6] <= seconds(25) && times[11] <= seconds(45),
        "{times:?}"
    );
}
