//! Links that turn very slow or very narrow, and are not cut.

use std::time::Duration;

use cartwheel_checker::Write;
use cartwheel_protocol::Traffic;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, millis, object, put, seconds};

use crate::known_issues::{cluster_of, read_strictly};
use crate::{neighbours, three};

/// Nothing but gossip has used the links meanwhile, and its first slow pong has only just come.
#[test]
fn a_read_finds_a_write_one_round_trip_after_links_have_become_very_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.run_for(seconds(40));
    let link = SlowLink {
        delay: millis(2500),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[&neighbours(&cluster, c)[..], &[c]].concat(), link);
    cluster.run_for(seconds(6));
    cluster.save(c, &key, add("mug", 1));
    let [reader, _] = neighbours(&cluster, a);
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

/// Whose links turn slow.
#[derive(Debug, Clone, Copy)]
enum Slowed {
    /// Those out of the data center that saves the write.
    Holders,
    /// The reader's alone. The write's nodes are cut off from all but the reader.
    Reader,
}

/// Whether a strict read misses a degraded write that is sent so long `after` links have turned slow, and has just been answered.
fn misses_a_write(
    nodes_per_dc: usize,
    slowed: Slowed,
    round_trip: Duration,
    after: Duration,
) -> bool {
    let shape = Shape {
        nodes_per_dc,
        audit: false,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let (side, rest): (Vec<Host>, Vec<Host>) =
        (cluster.hosts()).partition(|it| cluster.dc(*it) == cluster.dc(c));
    let reader = *rest
        .iter()
        .find(|it| **it != a && cluster.dc(**it) == cluster.dc(a))
        .unwrap();
    cluster.run_for(seconds(30));
    // An earlier fault must not have used up some ration.
    cluster.isolate(&[a]);
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.run_for(seconds(10));
    let link = SlowLink {
        delay: round_trip / 2,
        ..SlowLink::default()
    };
    match slowed {
        Slowed::Holders => {
            cluster.slow_link(&side, &rest, link);
            cluster.slow_link(&rest, &side, link);
        }
        Slowed::Reader => {
            let others = Vec::from_iter(rest.iter().copied().filter(|it| *it != reader));
            cluster.cut(&side, &others);
            cluster.cut(&others, &side);
            cluster.slow_links_of(&[reader], link);
        }
    }
    cluster.run_for(after);
    cluster.save(c, &key, add("mug", 1));
    read_strictly(&mut cluster, reader, &key, 2) == "nothing"
}

fn assert_found_after_one_round_trip(nodes_per_dc: usize) {
    for slowed in [Slowed::Holders, Slowed::Reader] {
        for round_trip in [2, 5, 8].map(seconds) {
            assert!(
                !misses_a_write(nodes_per_dc, slowed, round_trip, round_trip),
                "the read missed a saved write: {slowed:?}, {round_trip:?}"
            );
        }
    }
}

#[test]
fn links_that_turn_very_slow_soon_after_another_fault_hide_writes_for_one_round_trip_at_most() {
    assert_found_after_one_round_trip(3);
}

#[test]
fn links_of_a_large_cluster_that_turn_very_slow_hide_writes_for_one_round_trip_at_most() {
    assert_found_after_one_round_trip(12);
}

/// The members whose pongs show the change are few, and are not those that read the key.
#[test]
fn slow_pongs_from_a_few_of_many_members_speak_for_all_their_links() {
    let round_trip = seconds(8);
    assert!(
        !misses_a_write(40, Slowed::Holders, round_trip, round_trip),
        "the read missed a saved write"
    );
}

/// Their pongs come late, as if from behind slow links, just as the writer's data center is cut off from the third.
#[test]
fn members_that_were_only_paused_make_no_degraded_write_late() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let paused = neighbours(&cluster, c);
    cluster.run_for(seconds(30));
    paused.into_iter().for_each(|it| cluster.pause(it));
    cluster.run_for(seconds(5));
    paused.into_iter().for_each(|it| cluster.resume(it));
    cluster.isolate(&[[a, b], neighbours(&cluster, a), neighbours(&cluster, b)].concat());
    let began = cluster.now();
    cluster.save(c, &key, add("mug", 1));
    let took = cluster.now() - began;
    assert!(took < seconds(2), "the write took {took:?}");
}

/// A probe each second would take all that the stream carries, and whatever came next would wait behind them.
#[test]
fn probes_do_not_pile_up_behind_a_large_value_in_a_narrow_stream() {
    let (key, (mut cluster, [a, _, c])) = (object("k"), three());
    let link = SlowLink {
        stream_bytes_per_second: Some(100),
        ..SlowLink::default()
    };
    cluster.slow_link(&[a], &[c], link);
    let sent = cluster.count(move |it| (it.from, it.to, it.traffic) == (a, c, Traffic::Bulk));
    let on_all = Write {
        w: 3,
        ..put(None, "large")
    };
    cluster.begin(a, &key, on_all);
    cluster.run_for(seconds(200));
    assert!(sent.get() < 50, "{} packets", sent.get());
}
