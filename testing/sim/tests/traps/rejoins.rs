//! A data center that is cut off is left alone, so that nothing piles up to be let loose when it rejoins.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use cartwheel_checker::{Read, Request};
use cartwheel_ring::NodeId;
use cartwheel_sim::{Cluster, Host, Item, Kind, Shape, add, cart, millis, seconds};

/// A cluster whose data centers are large enough to be found down as a whole, and the hosts of the last one.
fn twenty_four() -> (Cluster, Vec<Host>) {
    with_data_centers_of(8)
}

fn with_data_centers_of(nodes_per_dc: usize) -> (Cluster, Vec<Host>) {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc,
            partitions: 64,
            ..Shape::default()
        },
        0,
    );
    // The first pulls.
    cluster.run_for(seconds(3));
    let last = cluster
        .hosts()
        .filter(|host| cluster.dc(*host) == 2)
        .collect();
    (cluster, last)
}

#[test]
fn idle_nodes_find_within_five_seconds_that_a_data_center_is_cut_off() {
    find_a_cut_while_idle(twenty_four());
}

/// It does not call every member after one lost ping, as a small one does.
#[test]
fn an_idle_large_cluster_finds_within_five_seconds_that_a_data_center_is_cut_off() {
    find_a_cut_while_idle(with_data_centers_of(16));
}

fn find_a_cut_while_idle((mut cluster, away): (Cluster, Vec<Host>)) {
    cluster.isolate(&away);
    // The silence begins with the first ping that happens to go there.
    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let (noted, side) = (asked.clone(), away.clone());
    cluster.watch(move |item| {
        if side.contains(&item.to) && !side.contains(&item.from) && item.pings() {
            noted.borrow_mut().insert(item.from);
        }
    });
    cluster.run_for(seconds(1));
    let askers = asked.take();
    cluster.run_for(seconds(4));
    assert!(askers.len() >= 8);
    for asker in askers.into_iter().map(|host| cluster.node(host).unwrap()) {
        assert!(
            away.iter()
                .all(|host| !asker.is_reachable(NodeId::of(cluster.name(*host))))
        );
    }
    cluster.finish();
}

/// Each link that carries a few unanswered messages is reset, and has to be made again at the rejoin.
#[test]
fn a_data_center_that_is_cut_off_is_sent_only_the_usual_gossip() {
    let (mut cluster, away) = twenty_four();
    let writers = Vec::from_iter(cluster.hosts().filter(|host| !away.contains(host)));
    cluster.isolate(&away);
    cluster.run_for(seconds(20));

    let mut count = |rule: fn(&Item) -> bool| {
        let side = away.clone();
        cluster
            .count(move |item| side.contains(&item.to) && !side.contains(&item.from) && rule(item))
    };
    let (all, pings, glances, probes) = (
        count(|_| true),
        count(|item| item.pings()),
        count(|item| item.is(Kind::Glance)),
        count(|item| item.is(Kind::Channel) && !item.perhaps().is_background()),
    );
    for number in 0..600 {
        cluster.begin(
            writers[number % writers.len()],
            &cart(&number.to_string()),
            add("mug", 1),
        );
        cluster.run_for(millis(50));
    }
    let pings = pings.get();
    // The channel probes each silent peer once a second, and a writer has waited for one owner there.
    assert_eq!(all.get(), pings + glances.get() + probes.get());
    assert!(probes.get() < 60 * writers.len(), "{} probes", probes.get());
    // In those 30 s each writer pings 100 members, of which about 35 are away, and three seeds.
    assert!(pings < 45 * writers.len(), "{pings} pings");
    cluster.finish();
}

#[test]
fn reads_do_not_wait_for_owners_that_come_back_later_than_their_data_centers() {
    let (mut cluster, away) = twenty_four();
    let key = cart("anna");
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(c, &key, add("mug", 1));
    cluster.cut(&[c], &[a, b]);
    let cuts = cluster.isolate(&away);
    for _ in 0..500 {
        cluster.submit(
            c,
            &key,
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
        );
        cluster.run_for(millis(20));
    }
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    for _ in 0..200 {
        let read = cluster.submit(
            c,
            &key,
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
        );
        cluster.run_for(millis(20));
        assert_eq!(cluster.says(read), "1 mug (degraded)");
        // Sweeps, leases and the status go by this.
        let is_reachable =
            |it| (cluster.node(c).unwrap()).is_reachable(cluster.node(it).unwrap().id());
        assert!(!is_reachable(a) && !is_reachable(b));
    }
    cluster.mend_all();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.finish();
}

/// Confirmations between owners, and the backers of holders, wait for such pulls.
#[test]
fn a_short_pull_does_not_wait_for_a_long_one_from_another_source() {
    for (long, short, puller) in [(0, 1, 2), (1, 0, 2)] {
        let mut shape = Shape {
            nodes_per_dc: 1,
            audit: false,
            ..Shape::default()
        };
        shape.pacing.floor_bytes_per_second = 32 << 10;
        shape.pacing.ceiling_bytes_per_second = 32 << 10;
        let mut cluster = Cluster::settled(shape, 0);
        let alone = || cartwheel_checker::Write {
            w: 1,
            ..add(&"mug".repeat(100), 1)
        };
        cluster.run_for(seconds(3));
        (0..2).for_each(|it| _ = cluster.isolate(&[it]));
        cluster.run_for(seconds(5));
        for number in 0..6000 {
            cluster.begin(long, &cart(&number.to_string()), alone());
            cluster.run_for(millis(1));
        }
        cluster.save(short, &cart("k"), alone());
        cluster.run_for(seconds(3));
        cluster.mend_all();
        cluster.cut(&[long], &[short]);
        cluster.cut(&[short], &[long]);
        let apart = [
            cluster.cut(&[short], &[puller]),
            cluster.cut(&[puller], &[short]),
        ];
        let fetched = |it: &Cluster| it.node(puller).unwrap().counters().rows_fetched;
        assert!(cluster.run_until(seconds(20), |it| fetched(it) > 0));
        apart.into_iter().for_each(|it| cluster.mend(it));
        cluster.run_for(seconds(8));
        assert!(
            fetched(&cluster) < 2000,
            "the long one's first page is over"
        );
        assert!(!cluster.stored(puller, &cart("k")).is_empty());
    }
}
