//! A write waits for nothing that it can do without. A stock client sends it again after three seconds, and an add then counts twice.

use cartwheel_checker::Write;
use cartwheel_sim::{Cluster, Host, SlowLink, add, cart, millis, object, put, seconds};

use crate::known_issues::{assert_saved_in_time, cluster_of};
use crate::{neighbours, nine};

fn throttled_streams() -> SlowLink {
    SlowLink {
        stream_bytes_per_second: Some(100),
        ..SlowLink::default()
    }
}

fn delay_links_of(cluster: &mut Cluster, host: Host, one_way_millis: u64) {
    let link = SlowLink {
        delay: millis(one_way_millis),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[host], link);
}

/// The home reports the whole line, whose units have as many issuers.
#[test]
fn a_reply_that_is_too_large_for_a_datagram_waits_for_no_stream() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = nine(&key);
    let [entry, _] = neighbours(&cluster, home);
    for _ in 0..150 {
        cluster.restart(home);
        cluster.settle();
        cluster.save(home, &key, add("mug", 1));
    }
    cluster.save(entry, &key, add("pen", 1));
    cluster.slow_link(&[home], &[entry], throttled_streams());
    let write = cluster.begin(entry, &key, add("mug", 1));
    assert_saved_in_time(&mut cluster, write);
}

/// One owner has stored the value. It is sent that again when the write turns out short, but by then its stream has stalled.
#[test]
fn a_short_write_does_not_wait_for_an_owner_that_has_confirmed_only_its_first_copy() {
    let key = object("k");
    let (mut cluster, [home, slow, dead]) = nine(&key);
    cluster.save(home, &key, put(None, "medium0"));
    cluster.crash(dead);
    let write = Write {
        w: 3,
        ..put(None, "medium1")
    };
    let write = cluster.begin(home, &key, write);
    cluster.run_for(millis(300));
    cluster.slow_links_of(&[slow], throttled_streams());
    assert_saved_in_time(&mut cluster, write);
}

/// Each write makes the nodes of a data center holders for other owners, which a member behind a slow link must acknowledge.
#[test]
fn a_short_write_does_not_wait_for_the_announcement_of_an_earlier_one() {
    let mut cluster = cluster_of(3);
    let first = cart("k");
    let owners = cluster.owners(&first);
    let (home, [far, _]) = (owners[0], neighbours(&cluster, owners[1]));
    let has_other_owners = |key: &_| {
        let its = cluster.owners(key);
        its != owners && !its.contains(&far)
    };
    let mut carts = (0..1000).map(|number| cart(&number.to_string()));
    let second = carts.find(has_other_owners).unwrap();
    delay_links_of(&mut cluster, far, 600);
    for host in cluster.hosts() {
        if host != far && cluster.dc(host) != cluster.dc(home) {
            cluster.crash(host);
        }
    }
    for host in neighbours(&cluster, home).into_iter().chain([home]) {
        cluster.restart(host);
        cluster.run_for(seconds(20));
    }
    cluster.begin(home, &first, add("mug", 1));
    cluster.run_for(millis(50));
    let write = cluster.begin(home, &second, add("pen", 1));
    assert_saved_in_time(&mut cluster, write);
}
