//! Requests are answered over links that lose one direction, or all datagrams.

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::{List, Place, Traffic};
use cartwheel_ring::{Partition, Space};
use cartwheel_sim::{
    Bottleneck, Cluster, Cpu, Host, Item, SlowLink, add, cart, millis, object, put, seconds,
};

use crate::known_issues::{
    A, B, C, add_once, assert_saved_in_time, cluster_of, shape, write_as_peers_return,
};

/// A hears the other owners. `DEL` and `HDEL` begin with such a read.
#[test]
fn the_read_before_a_removal_is_prompt_behind_a_cut_that_goes_one_way() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(a, &key, add("mug", 1));
    let is_far = |host: &usize| [b, c].map(|it| cluster.dc(it)).contains(&cluster.dc(*host));
    let (far, near): (Vec<_>, Vec<_>) = cluster.hosts().partition(is_far);
    cluster.cut(&near, &far);
    cluster.run_for(seconds(1));
    let began = cluster.now();
    assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");
    let took = cluster.now() - began;
    assert!(took < seconds(2), "the read before a removal took {took:?}");
}

/// Makes the links of `A` thin, with a short queue. Each of `uploaders` then keeps them full for minutes.
fn fill_links(cluster: &mut Cluster, uploaders: &[Host]) {
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 16_000,
            queue: millis(20),
        }),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[A], link);
    for &host in uploaders {
        let photo = Write {
            w: 3,
            ..put(None, &format!("large{host}"))
        };
        cluster.begin(host, &object(&format!("photo{host}")), photo);
    }
    cluster.run_for(seconds(5));
}

/// The simulator waits a minute for a listing.
#[test]
fn a_listing_is_answered_although_streams_leave_no_room_for_datagrams() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, add("mug", 1));
    fill_links(&mut cluster, &[A, B, C]);
    let partition = cluster.layout().partition_of(&key);
    let list = List {
        space: Space::Cart,
        from: Place::start_of(partition),
        until: Partition(partition.0 + 1),
        limit: 10,
        strict: true,
        of_every_owner: false,
    };
    assert_eq!(cluster.list(A, list).unwrap().keys.len(), 1);
}

/// Only the reader's node has the add and its idempotency record, so the read must share them with another owner.
#[test]
fn a_read_ends_its_second_round_although_streams_leave_no_room_for_datagrams() {
    let read_after = |has_add: bool, uploaders: &[Host]| {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let is_photo = |item: &Item| item.bytes() > 1000;
        cluster.hold_if_any(move |item| item.may_bring_rows() && !is_photo(item));
        if has_add {
            cluster.save(
                A,
                &key,
                Write {
                    w: 1,
                    ..add_once("mug")
                },
            );
        }
        fill_links(&mut cluster, uploaders);
        let read = Read {
            r: 2,
            strict: true,
            ..Read::default()
        };
        let read = cluster.submit(A, &key, Request::Read(read));
        cluster.run_until(seconds(60), |it| it.outcome(read).is_some());
        cluster.says(read)
    };
    assert_eq!(read_after(true, &[]), "1 mug");
    assert_eq!(read_after(false, &[A, B, C]), "nothing");
    assert_eq!(
        read_after(true, &[A, B, C]),
        "1 mug",
        "the second round got no answer"
    );
}

#[test]
fn writes_are_saved_in_time_although_only_streams_get_through() {
    let mut cluster = cluster_of(3);
    cluster.hold(|it| {
        !it.is_work()
            && !matches!(
                it.traffic,
                Traffic::Ordered | Traffic::Bulk | Traffic::Background
            )
    });
    let writes = Vec::from_iter((0..100).map(|number| {
        let write = cluster.begin(number % 9, &cart(&number.to_string()), add("mug", 1));
        cluster.run_for(millis(100));
        write
    }));
    for write in writes {
        assert_saved_in_time(&mut cluster, write);
    }
}

#[test]
fn a_write_just_after_its_peers_start_waits_for_a_slow_link() {
    write_as_peers_return(
        |cluster| [B, C].into_iter().for_each(|peer| cluster.crash(peer)),
        |cluster| [B, C].into_iter().for_each(|peer| cluster.start(peer)),
    );
}

/// The member's own writes are late, so it probes and alarms its peers, whose answers overflow its queue. At a pace that ignores
/// the round trip, that costs some 1,700 datagrams a run, and otherwise 700.
#[test]
fn a_starved_member_is_probed_less_as_its_queue_grows() {
    let dropped = |seed| {
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape(3), seed));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let [starved, _] = crate::neighbours(&cluster, c);
        cluster.starve(
            starved,
            Cpu {
                per_event: millis(16),
                ..Cpu::default()
            },
        );
        for number in 0..10 {
            cluster.begin(starved, &cart(&number.to_string()), add("mug", 1));
        }
        cluster.run_for(seconds(5));
        [b, c].into_iter().for_each(|owner| cluster.crash(owner));
        let write = cluster.begin(a, &key, add("mug", 1));
        assert!(cluster.run_until(seconds(100), |it| it.outcome(write).is_some()));
        let dropped = cluster.faults().get("datagram dropped from a full inbox");
        cluster.finish();
        dropped
    };
    let mean = (0..6).map(dropped).sum::<u64>() / 6;
    assert!(mean < 1100, "{mean} datagrams were dropped in a run");
}
