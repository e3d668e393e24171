//! A path that drops large datagrams, and says nothing, loses no size of message for ever.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_sim::{Cluster, Shape, SlowLink, Weather, add, cart, millis, seconds};

use crate::three;

fn narrow_every_path(cluster: &mut Cluster, largest_datagram: usize) -> usize {
    let all: Vec<_> = cluster.hosts().collect();
    cluster.slow_link(
        &all,
        &all,
        SlowLink { largest_datagram: Some(largest_datagram), ..SlowLink::default() },
    )
}

/// The simulator holds each write to two seconds, since a small MTU is no excuse.
#[test]
fn writes_and_reads_of_every_size_cross_a_narrow_path() {
    for largest_datagram in [1252, 972, 548, 260] {
        let (mut cluster, [a, b, _]) = three();
        narrow_every_path(&mut cluster, largest_datagram);
        for length in (100..1300).step_by(50) {
            let (key, item) = (cart(&length.to_string()), "x".repeat(length / 2));
            let mut write = add(&item, 1);
            write.changes.extend(add(&item.to_uppercase(), 1).changes);
            cluster.save(a, &key, write);
            assert!(cluster.shows(b, &key).ends_with(&item));
        }
        assert!(cluster.datagram_limit(a, b) <= largest_datagram);
        cluster.finish_slowly();
    }
}

#[test]
fn a_cluster_works_where_no_datagram_passes_and_goes_back_to_them() {
    let (mut cluster, [a, b, c]) = three();
    let fault = narrow_every_path(&mut cluster, 0);
    cluster.restart(c);
    cluster.run_for(seconds(20));
    cluster.save(c, &cart("ada"), add("mug", 1));
    assert_eq!(cluster.shows(a, &cart("ada")), "1 mug");

    cluster.mend_link(fault);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.datagram_limit(a, b), 1400);
    cluster.finish();
}

#[test]
fn paths_that_only_lose_a_packet_in_a_thousand_are_seldom_probed() {
    for (nodes_per_dc, gap) in [(3, millis(2)), (3, millis(50)), (20, millis(2))] {
        let mut cluster =
            Cluster::settled(Shape { nodes_per_dc, partitions: 64, audit: false, ..Shape::default() }, 0);
        cluster.set_weather(Weather { loss: 0.001, ..Weather::default() });
        let messages = Rc::new(Cell::new(0));
        let counted = messages.clone();
        cluster.tamper(move |_| counted.set(counted.get() + 1));
        let before = cluster.faults().get("probe of a path's MTU");
        for number in 0..3000 {
            let item = "x".repeat(1 + number * 37 % 300);
            cluster.begin(number % cluster.hosts().len(), &cart(&(number % 101).to_string()), add(&item, 1));
            cluster.run_for(gap);
        }
        let probes = cluster.faults().get("probe of a path's MTU") - before;
        println!(
            "{nodes_per_dc} nodes a data center, a write every {gap:?}: {probes} probes, {} messages",
            messages.get()
        );
        assert!(probes * 100 < messages.get());
    }
}

#[test]
fn second_tries_do_not_pile_up_on_a_slow_stream() {
    let (mut cluster, [a, b, c]) = three();
    let link =
        SlowLink { largest_datagram: Some(260), stream_bytes_per_second: Some(100), ..SlowLink::default() };
    cluster.slow_link(&[a], &[b, c], link);
    let acknowledged = Rc::new(Cell::new(0));
    let counted = acknowledged.clone();
    cluster.tamper(move |packet| counted.set(counted.get() + u64::from(packet.kind == "stored")));
    let write = |number: u32| add(&format!("{number}{}", "x".repeat(400)), 1);
    let writes: Vec<_> =
        (0..6).map(|number| cluster.begin(a, &cart(&number.to_string()), write(number))).collect();
    assert!(
        cluster.run_until(seconds(600), |cluster| writes.iter().all(|id| cluster.outcome(*id).is_some()))
    );

    cluster.run_for(seconds(3600));
    // A copy that comes very late is refused as a repeat.
    let copies = acknowledged.get() + cluster.counters().get("messages_repeated");
    // Only the tries of the first second or so, fewer than ten, should have been queued.
    assert!(copies < 6 * 2 * 10, "six writes to two owners arrived {copies} times");
    cluster.finish();
}
