//! A cart that every node reads and writes costs its owners little, and its relays change no answer.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_checker::{Read, Request};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, expire, millis, seconds};

use crate::holders::plainly;

/// Thirty nodes that have all just read a cart. The others are of one data center.
struct Scene {
    cluster: Cluster,
    key: Key,
    owners: Vec<Host>,
    stand_ins: [Host; 2],
    relay: Host,
    entry: Host,
}

fn scene() -> Scene {
    let shape = Shape {
        nodes_per_dc: 10,
        partitions: 256,
        reads: Reads::Quorum,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.run_for(seconds(10));
    let owners = cluster.owners(&key);
    cluster.save(owners[0], &key, add("mug", 1));
    for host in cluster.hosts().cycle().take(500) {
        cluster.submit(host, &key, Request::Read(plainly(2)));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(1));
    let node = cluster.node(owners[0]).unwrap();
    let host_of = |id| (cluster.hosts()).find(|it| cluster.node(*it).unwrap().id() == id);
    let anchor = [node.id()];
    let near = (node.ring()).neighbours(cluster.dc(owners[0]), node.id(), &anchor);
    let near = Vec::from_iter(near.filter_map(host_of));
    let mut scene = Scene {
        stand_ins: [near[0], near[1]],
        relay: near[2],
        entry: near[8],
        cluster,
        key,
        owners,
    };
    let relay = scene.relay;
    let asked = (scene.cluster).count(move |it| it.is(Kind::Proxy) && it.to == relay);
    assert_eq!((&scene.read().0[..], asked.get()), ("1 mug", 1));
    scene
}

impl Scene {
    fn read(&mut self) -> (String, Duration) {
        self.read_as(plainly(2))
    }

    fn read_as(&mut self, read: Read) -> (String, Duration) {
        let (began, cluster) = (self.cluster.now(), &mut self.cluster);
        let read = cluster.submit(self.entry, &self.key, Request::Read(read));
        cluster.wait(read);
        (cluster.says(read), cluster.now() - began)
    }

    fn part(&mut self, some: &[Host], others: &[Host]) {
        self.cluster.cut(some, others);
        self.cluster.cut(others, some);
    }

    fn cut_off_data_center(&mut self) {
        let (cluster, entry) = (&mut self.cluster, self.entry);
        let side = (cluster.hosts()).filter(|it| cluster.dc(*it) == cluster.dc(entry));
        cluster.isolate(&Vec::from_iter(side));
    }
}

#[test]
fn owners_are_asked_and_sent_a_crowded_cart_a_few_times_in_a_round_trip() {
    let Scene {
        mut cluster,
        key,
        owners,
        ..
    } = scene();
    let strangers = cluster.strangers(&key);
    let shop = |cluster: &mut Cluster, count| {
        for (number, &host) in strangers.iter().cycle().take(count).enumerate() {
            cluster.submit(host, &key, Request::Read(plainly(2)));
            cluster.begin(host, &key, add(&format!("item{}", number % 5), 1));
            cluster.run_for(Duration::from_micros(500));
        }
    };
    shop(&mut cluster, 500);
    let askers = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = askers.clone();
    cluster.watch(move |it| {
        seen.borrow_mut()
            .extend(it.is(Kind::Ask).then_some(it.from))
    });
    let questions = cluster.count(|it| it.is(Kind::Ask));
    let shipments = cluster.count(move |it| it.is(Kind::Store) && it.to == owners[0]);
    shop(&mut cluster, 1000);
    assert_eq!(askers.borrow().len(), 3);
    let counts = (questions.get(), shipments.get());
    assert!(counts.0 < 400 && counts.1 < 200, "{counts:?}");
    cluster.finish();
}

#[test]
fn a_relay_hides_no_holder_that_it_has_not_heard_of() {
    let mut scene = scene();
    let (holders, away) = (
        scene.stand_ins,
        [&scene.owners[..], &[scene.relay]].concat(),
    );
    scene.part(&holders, &away);
    scene.cluster.save(holders[0], &scene.key, add("pen", 1));
    assert_eq!(scene.read().0, "1 mug, 1 pen");
}

#[test]
fn a_relay_hides_no_holder_that_has_left_its_reach() {
    let mut scene = scene();
    let (holders, owners) = (scene.stand_ins, scene.owners.clone());
    scene.part(&holders, &owners);
    scene.cluster.save(holders[0], &scene.key, add("pen", 1));
    scene.part(&holders, &[scene.relay]);
    assert_eq!(scene.read().0, "1 mug, 1 pen");
}

#[test]
fn a_relay_that_has_lost_the_owners_degrades_no_read() {
    let mut scene = scene();
    let far = scene.owners[1..].to_vec();
    scene.part(&far, &[scene.relay]);
    for _ in 0..3 {
        assert_eq!(scene.read().0, "1 mug");
    }
}

#[test]
fn a_relay_that_dies_costs_a_read_little() {
    let mut scene = scene();
    scene.cluster.crash(scene.relay);
    let (shown, took) = scene.read();
    assert!(shown == "1 mug" && took < millis(250), "{shown}, {took:?}");
}

#[test]
fn a_cut_degrades_a_relayed_read_in_time_and_later_ones_stay_relayed() {
    let mut scene = scene();
    scene.cut_off_data_center();
    let (shown, took) = scene.read();
    assert!(shown.contains("degraded") && took < seconds(2), "{took:?}");
    scene.cluster.run_for(seconds(3));
    let before = scene.cluster.counters().get("relayed_reads");
    assert_eq!(scene.read().0, shown);
    assert_eq!(scene.cluster.counters().get("relayed_reads"), before + 1);
}

#[test]
fn a_relayed_read_shows_a_cart_until_its_deadline() {
    let mut scene = scene();
    let seen = scene.cluster.read_time(scene.entry, &scene.key);
    let renewal = expire(seen, Some(seconds(3)));
    scene.cluster.save(scene.entry, &scene.key, renewal);
    assert!(scene.read().0.contains("1 mug"));
    scene.cluster.run_for(seconds(4));
    assert!(!scene.read().0.contains("mug"));
    scene.cluster.finish();
}
