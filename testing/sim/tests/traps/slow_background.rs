//! Catching up, repair and handoff make headway on any link or disk that works at all, and send nothing twice.

use cartwheel_checker::{Read, Write};
use cartwheel_sim::{
    Bottleneck, Cluster, Count, DiskSpeed, Host, Kind, Shape, SlowLink, add, cart, millis, object,
    put, seconds,
};

use crate::{neighbours, nine, three};

/// A value of a mebibyte takes 21 seconds.
const THIN: SlowLink = SlowLink {
    delay: seconds(0),
    creep: seconds(0),
    bottleneck: None,
    stream_bytes_per_second: Some(50_000),
    largest_datagram: None,
};

/// Counts the background messages from one host to another that carry such a value.
fn count_large(cluster: &mut Cluster, from: Host, to: Host) -> Count {
    cluster.count(move |item| {
        (item.from, item.to) == (from, to) && item.is_background() && item.bytes() > 1 << 20
    })
}

fn is_catching_up(cluster: &Cluster, host: Host) -> bool {
    cluster.node(host).unwrap().status().catching_up > 0
}

#[test]
fn a_reply_that_takes_twenty_seconds_is_asked_for_once_and_used() {
    let (mut cluster, [a, b, c]) = three();
    cluster.save(a, &object("photo"), put(None, "large1"));
    cluster.settle();
    cluster.wipe(c);
    cluster.slow_link(&[a, b], &[c], THIN);
    let sent = count_large(&mut cluster, a, c);
    cluster.start(c);
    cluster.run_for(seconds(40));
    assert!(!is_catching_up(&cluster, c));
    assert_eq!(
        (sent.get(), cluster.counters().get("syncs_abandoned")),
        (1, 0)
    );
    cluster.finish_slowly();
}

#[test]
fn a_hint_that_takes_twenty_seconds_is_sent_once() {
    let key = object("photo");
    let (mut cluster, [a, b, c]) = nine(&key);
    let cuts = cluster.isolate(&[c]);
    cluster.save(a, &key, put(None, "large1"));
    cluster.run_for(seconds(5));
    let fallback = cluster
        .holders(&key)
        .into_iter()
        .find(|holder| ![a, b].contains(holder))
        .unwrap();

    // Repair from the other owners is slower still, so the hint is what brings the value.
    cluster.slow_link(&[fallback], &[c], THIN);
    cluster.slow_link(
        &[a, b],
        &[c],
        SlowLink {
            stream_bytes_per_second: Some(5000),
            ..THIN
        },
    );
    let sent = count_large(&mut cluster, fallback, c);
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.run_for(seconds(40));
    assert_eq!((cluster.holders(&key).len(), sent.get()), (3, 1));
    assert!(!cluster.stored(c, &key).is_empty());
    cluster.finish();
}

#[test]
fn background_work_ends_over_round_trips_of_twenty_seconds_and_fsyncs_of_twelve() {
    let key = cart("ada");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.crash(c);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    for owner in [a, c] {
        cluster.slow_links_of(
            &[owner],
            SlowLink {
                delay: seconds(10),
                ..SlowLink::default()
            },
        );
    }
    cluster.limp_disk(
        b,
        DiskSpeed {
            fsync: seconds(12),
            is_steady: true,
            ..DiskSpeed::default()
        },
    );
    cluster.finish_slowly();
}

#[test]
fn a_reply_that_is_really_lost_comes_again_unasked() {
    let (mut cluster, [a, _, c]) = three();
    cluster.save(a, &cart("ada"), add("mug", 1));
    cluster.run_for(seconds(1));
    cluster.wipe(c);
    cluster.hold(|item| item.answers_pull());
    cluster.start(c);
    assert!(cluster.run_until(seconds(5), |cluster| !cluster.held().is_empty()));
    cluster.take_held();
    cluster.release();
    cluster.run_for(seconds(5));
    assert!(!is_catching_up(&cluster, c));
    let counters = cluster.node(c).unwrap().counters();
    assert_eq!((counters.rows_fetched, counters.syncs_abandoned), (1, 0));
    cluster.finish();
}

#[test]
fn a_reply_that_waits_for_a_slow_disk_is_not_taken_for_lost() {
    let key = cart("ada");
    for is_reading in [false, true] {
        let (mut cluster, [a, _, c]) = three();
        cluster.save(a, &key, add("mug", 1));
        cluster.settle();
        cluster.wipe(c);
        if is_reading {
            cluster.hang_reads(a);
        } else {
            cluster.hang_disk(a);
            cluster.begin(a, &key, add("pen", 1));
        }
        let asked = cluster.count(move |item| {
            (item.from, item.to) == (c, a)
                && match is_reading {
                    true => item.pulls_rows(),
                    false => item.is(Kind::Compare),
                }
        });
        cluster.start(c);
        // By then it has asked once for each purpose.
        cluster.run_for(seconds(30));
        let at_first = asked.get();
        cluster.run_for(seconds(20));
        let abandoned = cluster.node(c).unwrap().counters().syncs_abandoned;
        assert_eq!((asked.get(), abandoned), (at_first, 0));
        cluster.finish();
    }
}

#[test]
fn a_stalled_peer_keeps_no_partition_from_being_fetched_from_another() {
    let key = cart("ada");
    let (mut cluster, [a, _, c]) = three();
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    cluster.wipe(c);
    cluster.hold(|item| item.answers_pull());
    cluster.start(c);
    assert!(cluster.run_until(seconds(5), |cluster| !cluster.held().is_empty()));

    // Its stream has stopped for good, and it goes on answering pings.
    let stalled = cluster.held()[0].from;
    cluster.hold(move |item| item.from == stalled && item.is_background());
    cluster.run_for(seconds(12));
    assert!(!cluster.stored(c, &key).is_empty());
    cluster.finish();
}

#[test]
fn an_owner_whose_disk_hangs_keeps_no_hint_from_the_others() {
    let key = cart("ada");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [coordinator, _] = neighbours(&cluster, a);
    cluster.hang_disk(b);
    cluster.begin(b, &cart("{ada}2"), add("pen", 1));
    cluster.run_for(seconds(3));
    // Nothing that the coordinator stores or shares arrives, so only a handoff can bring them the row.
    cluster.hold(move |item| item.pushes_rows() && [a, c].contains(&item.to));
    cluster.save(coordinator, &key, add("mug", 1));
    cluster.run_for(seconds(25));
    assert!(!cluster.stored(a, &key).is_empty() && !cluster.stored(c, &key).is_empty());
    cluster.finish();
}

#[test]
fn pings_do_not_keep_a_thin_link_full() {
    let (mut cluster, [a, ..]) = nine(&cart("ada"));
    let side = [[a].as_slice(), &neighbours(&cluster, a)].concat();
    let bottleneck = |bytes_per_second| {
        Some(Bottleneck {
            bytes_per_second,
            queue: seconds(1),
        })
    };
    let choke = cluster.slow_links_of(
        &side,
        SlowLink {
            bottleneck: bottleneck(1000),
            ..SlowLink::default()
        },
    );
    cluster.slow_links_of(
        &side,
        SlowLink {
            bottleneck: bottleneck(24_000),
            ..SlowLink::default()
        },
    );
    cluster.run_for(seconds(5));
    choke.into_iter().for_each(|fault| cluster.mend_link(fault));
    cluster.run_for(seconds(40));

    let dropped = cluster.faults().get("datagram dropped from a full link");
    cluster.run_for(seconds(10));
    assert_eq!(
        cluster.faults().get("datagram dropped from a full link"),
        dropped
    );
    cluster.finish_slowly();
}

#[test]
fn a_removed_node_can_still_hand_a_large_cart_over_a_long_link() {
    let key = cart("ada");
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let [a, b, _] = cluster.owners(&key)[..] else {
        unreachable!()
    };
    let cuts = cluster.isolate(&[a]);
    cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    assert!(cluster.remove(a, b));
    cluster.slow_links_of(
        &[a],
        SlowLink {
            delay: seconds(1),
            ..SlowLink::default()
        },
    );
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.start(a);
    cluster.finish_slowly();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// The cart's row takes 400 seconds to cross.
#[test]
fn a_removed_node_can_hand_a_large_cart_over_a_thin_link_too() {
    let (key, item) = (cart("ada"), "m".repeat(40_000));
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let [a, b, _] = cluster.owners(&key)[..] else {
        unreachable!()
    };
    let cuts = cluster.isolate(&[a]);
    cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add(&item, 1)
        },
    );
    assert!(cluster.remove(a, b));
    cluster.slow_links_of(
        &[a],
        SlowLink {
            stream_bytes_per_second: Some(100),
            ..THIN
        },
    );
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.start(a);
    cluster.run_for(seconds(5));
    // As in a large cluster, where its own pings seldom reach any one member.
    // Its steps get through, since the row's frame must follow any that it has taken.
    cluster.hold(move |item| {
        item.from == a
            && !item.is_background()
            && !item.answers_ping()
            && !item.perhaps().asks_witness()
    });
    assert!(cluster.run_until(seconds(500), |cluster| cluster.holders(&key).contains(&b)));
    cluster.finish_slowly();
    assert_eq!(cluster.shows(b, &key), format!("1 {item}"));
}

/// Pings alone are more than the link carries, so it drops nearly every answer that goes by datagram. Knocks cross by stream, so
/// no peer stays down. A member that is told again and again begins a round of syncs each time.
#[test]
fn a_start_is_announced_for_good_across_a_link_that_gossip_fills() {
    let shape = Shape {
        nodes_per_dc: 8,
        partitions: 16,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let (near, far): (Vec<_>, Vec<_>) = cluster.hosts().partition(|it| cluster.dc(*it) == 0);
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 2000,
            queue: seconds(1),
        }),
        ..SlowLink::default()
    };
    cluster.slow_link(&far, &near, link);
    cluster.run_for(seconds(5));
    near[..2].iter().for_each(|host| cluster.restart(*host));
    let told = cluster.count(|item| item.announces_start());
    cluster.run_for(seconds(60));
    let before = told.get();
    for host in &near[..2] {
        let waiting = cluster.node(*host).unwrap().status().members_untold;
        assert_eq!(waiting, 0, "a member has yet to be told");
    }
    cluster.run_for(seconds(60));
    assert_eq!(told.get(), before, "members are still being told");
    cluster.finish_slowly();
}

/// The link's queue is shorter than one packet of a stream, and large values keep it busy for minutes. Knocks are answered, so
/// nothing is refused.
#[test]
fn requests_cross_a_link_on_which_streams_leave_no_room_for_datagrams() {
    for is_full_both_ways in [false, true] {
        let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
        let link = SlowLink {
            bottleneck: Some(Bottleneck {
                bytes_per_second: 16_000,
                queue: millis(20),
            }),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[a], link);
        for host in if is_full_both_ways {
            vec![a, b, c]
        } else {
            vec![a]
        } {
            let photo = Write {
                w: 3,
                ..put(None, &format!("large{host}"))
            };
            cluster.begin(host, &object(&format!("photo{host}")), photo);
        }
        cluster.run_for(seconds(5));
        let write = cluster.begin(a, &key, add("mug", 1));
        let is_answered = cluster.run_until(seconds(40), |it| it.outcome(write).is_some());
        assert!(is_answered, "the write got no answer");
        assert!(cluster.says(write).starts_with("saved"));

        let (began, strict) = (cluster.now(), true);
        let read = cluster.read_with(
            a,
            &key,
            Read {
                r: 2,
                strict,
                ..Read::default()
            },
        );
        assert_eq!(cluster.says(read), "1 mug");
        assert!(cluster.now() - began < seconds(40));
        cluster.finish();
    }
}
