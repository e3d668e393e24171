//! On a path with a small MTU, messages that are meant for datagrams go by stream. The protocols must not mind.

use cartwheel_sim::{Cluster, SlowLink, add, cart, seconds};

use crate::three;

fn narrow_every_path(cluster: &mut Cluster, largest_datagram: usize) -> usize {
    let all: Vec<_> = cluster.hosts().collect();
    cluster.slow_link(
        &all,
        &all,
        SlowLink {
            largest_datagram: Some(largest_datagram),
            ..SlowLink::default()
        },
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
        cluster.finish_slowly();
    }
}

#[test]
fn a_cluster_works_when_every_message_goes_by_stream() {
    let (mut cluster, [a, _, c]) = three();
    let fault = narrow_every_path(&mut cluster, 0);
    cluster.restart(c);
    cluster.run_for(seconds(20));
    cluster.save(c, &cart("ada"), add("mug", 1));
    assert_eq!(cluster.shows(a, &cart("ada")), "1 mug");

    cluster.mend_link(fault);
    cluster.run_for(seconds(15));
    cluster.finish();
}

#[test]
fn second_tries_do_not_pile_up_on_a_slow_stream() {
    let (mut cluster, [a, b, c]) = three();
    let link = SlowLink {
        largest_datagram: Some(260),
        stream_bytes_per_second: Some(100),
        ..SlowLink::default()
    };
    cluster.slow_link(&[a], &[b, c], link);
    let acknowledged = cluster.count(|item| item.confirms_disk());
    let write = |number: u32| add(&format!("{number}{}", "x".repeat(400)), 1);
    let writes: Vec<_> = (0..6)
        .map(|number| cluster.begin(a, &cart(&number.to_string()), write(number)))
        .collect();
    assert!(cluster.run_until(seconds(600), |cluster| {
        writes.iter().all(|id| cluster.outcome(*id).is_some())
    }));

    cluster.run_for(seconds(3600));
    // A copy that comes very late is refused as a repeat.
    let copies = acknowledged.get() as u64 + cluster.counters().get("messages_repeated");
    // Only the tries of the first second or so, fewer than ten, should have been queued.
    assert!(
        copies < 6 * 2 * 10,
        "six writes to two owners arrived {copies} times"
    );
    cluster.finish();
}
