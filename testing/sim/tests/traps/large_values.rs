//! Large values cross a slow link once each, and wait for it in nobody's way.

use cartwheel_checker::{OperationId, Read, Request, Write};
use cartwheel_sim::{
    Bottleneck, Cluster, Count, DiskSpeed, Host, Kind, Meaning, Shape, SlowLink, add, cart, millis,
    object, put, seconds,
};

use crate::three;

/// 20 Mbit/s, for all that `from` sends to each other data center.
fn throttle(cluster: &mut Cluster, from: Host) {
    let bottleneck = Some(Bottleneck {
        bytes_per_second: 2_500_000,
        queue: millis(50),
    });
    for dc in (0..3)
        .filter(|dc| *dc != cluster.dc(from))
        .collect::<Vec<_>>()
    {
        let far = Vec::from_iter(cluster.hosts().filter(|host| cluster.dc(*host) == dc));
        cluster.slow_link(
            &[from],
            &far,
            SlowLink {
                bottleneck,
                ..SlowLink::default()
            },
        );
    }
}

/// Counts the items with some meaning that carry a large value.
fn count_large(cluster: &mut Cluster, meaning: Meaning) -> Count {
    cluster.count(move |item| item.means(meaning) && item.bytes() > 1 << 20)
}

fn begin_puts(cluster: &mut Cluster, host: Host, count: usize) -> Vec<OperationId> {
    (0..count)
        .map(|number| {
            cluster.begin(
                host,
                &object(&format!("{host}-{number}")),
                put(None, "large"),
            )
        })
        .collect()
}

#[test]
fn a_burst_of_large_puts_is_sent_once_and_degrades_nothing() {
    // Repair would take its share of the links.
    let shape = Shape {
        nodes_per_dc: 2,
        repair_interval: seconds(3600),
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.hold(|item| item.is_background());
    throttle(&mut cluster, 0);
    let sent = count_large(&mut cluster, Meaning::CarriesWrite);
    let writes = begin_puts(&mut cluster, 0, 90);
    // The links need 38 s.
    cluster.run_for(seconds(45));
    for write in writes {
        assert_eq!(cluster.says(write), "saved");
    }
    assert!(sent.get() <= 3 * 90, "{} were sent", sent.get());
    assert_eq!(
        cluster.faults().get("message dropped from a full stream"),
        0
    );
}

#[test]
fn small_writes_pass_large_ones() {
    let (mut cluster, [a, ..]) = three();
    throttle(&mut cluster, a);
    let large = begin_puts(&mut cluster, a, 40);
    cluster.run_for(seconds(1));
    let began = cluster.now();
    cluster.save(a, &cart("small"), add("mug", 1));
    cluster.save(a, &object("medium"), put(None, &"x".repeat(8000)));
    assert!(cluster.now() - began < seconds(1));
    assert_eq!(cluster.says(large[39]), "waiting");
}

#[test]
fn a_large_delta_that_is_lost_is_sent_again() {
    let (mut cluster, [a, ..]) = three();
    cluster.hold(|item| item.carries_write());
    let write = begin_puts(&mut cluster, a, 1)[0];
    cluster.run_for(millis(50));
    assert_eq!(cluster.take_held().len(), 2);
    cluster.release();
    cluster.wait(write);
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn large_writes_leave_room_in_a_slow_disks_buffer_and_are_not_refused_when_it_is_full() {
    let shape = Shape {
        datacenters: 1,
        nodes_per_dc: 9,
        replicas_per_dc: 9,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(
        Shape {
            audit: false,
            ..shape
        },
        0,
    );
    cluster.hosts().for_each(|host| cluster.hang_disk(host));
    let writes = Vec::from_iter(
        cluster
            .hosts()
            .flat_map(|host| begin_puts(&mut cluster, host, 8)),
    );
    cluster.run_for(seconds(3));
    let parked = |cluster: &Cluster| -> usize {
        let nodes = cluster.hosts().filter_map(|host| cluster.node(host));
        nodes.map(|node| node.status().parked_requests).sum()
    };
    let large = parked(&cluster);
    assert!(large > 0);
    cluster.begin(0, &cart("small"), add("mug", 1));
    cluster.run_for(seconds(3));
    assert_eq!(
        parked(&cluster),
        large,
        "no large one again, nor the small one"
    );

    cluster.hosts().for_each(|host| cluster.mend_disk(host));
    for write in writes {
        cluster.wait(write);
        assert_eq!(cluster.says(write), "saved");
    }
}

#[test]
fn a_large_page_is_sent_once_however_late_and_again_if_it_is_lost() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 2,
            ..Shape::default()
        },
        0,
    );
    let key = object("k");
    cluster.save(0, &key, put(None, "large"));
    cluster.settle();
    let (owners, reader) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    let slow = SlowLink {
        stream_bytes_per_second: Some(50_000),
        ..SlowLink::default()
    };
    let fault = cluster.slow_link(&owners, &[reader], slow);
    let sent = count_large(&mut cluster, Meaning::AnswersRead);
    let from_all = Read {
        r: 3,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(reader, &key, from_all.clone());
    assert_eq!(cluster.says(read), "1 large");
    assert_eq!(sent.get(), 3);

    cluster.mend_link(fault);
    cluster.run_for(seconds(5));
    cluster.hold(|item| item.answers_read());
    let read = cluster.submit(reader, &key, Request::Read(from_all));
    cluster.run_for(millis(20));
    assert!(!cluster.take_held().is_empty());
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 large");
    cluster.finish();
}

#[test]
fn copies_of_a_middling_page_do_not_pile_up_on_a_slow_stream() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 2,
            ..Shape::default()
        },
        0,
    );
    let key = cart("ada");
    for letter in ["x", "y", "z"] {
        cluster.save(0, &key, add(&letter.repeat(600), 1));
    }
    cluster.settle();
    let (owners, reader) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    let slow = SlowLink {
        stream_bytes_per_second: Some(100),
        ..SlowLink::default()
    };
    let fault = cluster.slow_link(&owners, &[reader], slow);
    let read = Request::Read(Read {
        r: 3,
        strict: true,
        ..Read::default()
    });
    let pages = cluster.count(|item| item.answers_read());
    let notes = cluster.count(|item| item.is(Kind::Answer));
    let reads: Vec<_> = (0..4)
        .map(|_| cluster.submit(reader, &key, read.clone()))
        .collect();
    cluster.run_for(seconds(60));

    let (pages, notes, questions) = (pages.get(), notes.get(), reads.len() * owners.len());
    assert!(
        pages <= 12 * questions && notes <= 15 * questions,
        "{pages} pages, {notes} notes"
    );
    cluster.mend_link(fault);
    cluster.finish();
}

#[test]
fn a_large_keyed_put_is_sent_once_to_slow_disks() {
    let (mut cluster, owners) = three();
    owners.into_iter().for_each(|owner| {
        cluster.limp_disk(
            owner,
            DiskSpeed {
                fsync: millis(900),
                is_steady: true,
                ..DiskSpeed::default()
            },
        )
    });
    // A batch is then in flight, so the delta and the first probe share the next.
    cluster.begin(owners[0], &cart("small"), add("mug", 1));
    cluster.run_for(millis(50));
    let sent = count_large(&mut cluster, Meaning::CarriesWrite);
    cluster.save(
        owners[0],
        &object("k"),
        Write {
            idempotency_key: Some(1),
            ..put(None, "large")
        },
    );
    assert_eq!(sent.get(), 2);
    cluster.finish();
}

#[test]
fn a_link_so_full_of_streams_that_no_ping_passes_causes_no_refusal() {
    for seed in 0..8 {
        let mut cluster = Cluster::settled(Shape::default(), seed);
        let bottleneck = Some(Bottleneck {
            bytes_per_second: 17_000,
            queue: millis(30),
        });
        cluster.slow_links_of(
            &[0, 3, 6],
            SlowLink {
                bottleneck,
                ..SlowLink::default()
            },
        );
        let mut writes = Vec::new();
        for host in cluster.hosts() {
            writes.push(cluster.begin(
                host,
                &object(&format!("{host}")),
                Write {
                    w: 4,
                    ..put(None, "large")
                },
            ));
            cluster.run_for(millis(500));
        }
        cluster.run_for(seconds(15));
        assert!(
            writes
                .into_iter()
                .all(|write| cluster.says(write) != "refused"),
            "seed {seed}"
        );
    }
}
