//! Links that turn very slow or very narrow, and are not cut.

use cartwheel_checker::Write;
use cartwheel_protocol::Traffic;
use cartwheel_sim::{SlowLink, add, cart, millis, object, put, seconds};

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
