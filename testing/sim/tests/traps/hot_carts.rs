//! A busy cart's row stays small.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use cartwheel_causal::Row;
use cartwheel_checker::{Change, Write};
use cartwheel_protocol::Traffic;
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Cpu, Host, Kind, Meaning, Shape, SlowLink, add, cart, millis, remove, seconds, set,
};

use crate::{neighbours, nine, three};

#[test]
fn adds_to_many_lines_through_many_coordinators_extend_a_few_runs() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let mut runs = Vec::new();
    for _ in 0..2 {
        for number in 0..450 {
            cluster.begin(number % 9, &key, add(&format!("item{}", number % 5), 1));
            cluster.run_for(millis(1));
        }
        cluster.finish();
        runs.push(cluster.stored(a, &key).run_count());
    }
    assert_eq!(runs[0], runs[1]);
    assert!(
        runs[0] <= 3 * 5 * 3,
        "three issuers, five lines, three runs each: {runs:?}"
    );
}

#[test]
fn setting_again_and_again_leaves_one_superseded_run_behind_one_live() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    for _ in 0..50 {
        cluster.save(a, &key, add("mug", 3));
        let seen = cluster.read(a, &key);
        cluster.save(a, &key, set(seen, "mug", 2));
    }
    cluster.finish();
    let row = cluster.stored(a, &key);
    let traces = row.traces_of_removals();
    assert_eq!([row.without(&traces).run_count(), row.run_count()], [2, 3]);
}

#[test]
fn retries_cost_a_hot_cart_nothing() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let keyed = |number| Write {
        idempotency_key: Some(number),
        ..add("mug", 1)
    };
    for batch in 0..20 {
        // Each batch repeats some of the last one's, and one of its own.
        let numbers = (20 * batch..20 * batch + 25).chain([20 * batch + 24]);
        let writes = Vec::from_iter(
            numbers.map(|number| cluster.begin(batch as usize % 9, &key, keyed(number))),
        );
        writes.into_iter().for_each(|write| _ = cluster.wait(write));
        cluster.run_for(millis(50));
    }
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "405 mug");
    let row = cluster.stored(a, &key);
    assert!(
        row.run_count() <= 3 && row.aliased_spans().count() == 0,
        "one run for each issuer: {row:?}"
    );
}

#[test]
fn nor_does_a_coordinator_that_is_cut_off_from_the_owners() {
    // One of these is the key's first fallback, and the other gets its dots from that one.
    for neighbour in 0..2 {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        let coordinator = neighbours(&cluster, owners[0])[neighbour];
        cluster.cut(&[coordinator], &owners);
        let mut sizes = Vec::new();
        for _ in 0..3 {
            for _ in 0..20 {
                cluster.save(coordinator, &key, add("mug", 1));
                cluster.run_for(millis(500));
            }
            let seen = cluster.read(owners[0], &key);
            cluster.save(owners[0], &key, remove(seen, "mug"));
            let row = cluster.stored(owners[0], &key);
            assert_eq!(row.shadows().run_count(), 1);
            sizes.push(row.without(&row.shadows()).run_count());
        }
        cluster.finish();
        assert!(sizes[0] <= 2 && sizes[2] == sizes[0], "{sizes:?} runs");
    }
}

/// Each merge walks all of the row's aliases, so a merge for each twin would cost their square.
#[test]
fn twins_that_come_together_are_merged_together() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [second, third] = neighbours(&cluster, c);
    cluster.isolate(&[c, second, third]);
    for number in 0..300 {
        for side in [a, c] {
            cluster.begin(
                side,
                &key,
                Write {
                    idempotency_key: Some(number),
                    ..add("mug", 1)
                },
            );
        }
    }
    cluster.run_for(seconds(10));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "300 mug");
    let merges = cluster.counters().get("twins_aliased");
    assert!((1..30).contains(&merges), "{merges} merges");

    let seen = cluster.read(a, &key);
    cluster.save(a, &key, set(seen, "mug", 300));
    cluster.finish();
    assert_eq!(cluster.stored(a, &key).aliased_spans().count(), 0);
}

#[test]
fn a_copy_that_gets_half_the_writes_asks_for_the_whole_row() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.hold(move |item| item.to == c && item.carries_write());
    let mut most = 0;
    for number in 0..300 {
        for home in [a, b] {
            cluster.begin(home, &key, add("mug", 1));
        }
        cluster.run_for(millis(25));
        for item in cluster.take_held().into_iter().filter(|_| number % 2 == 0) {
            cluster.deliver(item);
        }
        most = most.max(cluster.stored(c, &key).run_count());
    }
    cluster.run_for(seconds(1));
    assert!(
        cluster.counters().get("backfills") > 0 && most < 40,
        "{most} runs"
    );
    cluster.finish();
}

/// Lines that are only ever added to, so that nothing but the bound keeps their runs together.
const BUSY_LINES: usize = 10;
/// For the writes that have their dots, and have yet to come.
const GAPS_PER_ACTOR: usize = 2 * 64;

/// A cart that takes a thousand writes a second through every node of a cluster.
struct HotCart {
    cluster: Cluster,
    key: Key,
    owners: Vec<Host>,
    writes: usize,
    is_keyed: bool,
}

impl HotCart {
    fn in_cluster_of(nodes_per_dc: usize) -> Self {
        let shape = Shape {
            nodes_per_dc,
            audit: false,
            watches_disks: false,
            ..Shape::default()
        };
        let (cluster, key) = (Cluster::settled(shape, 0), cart("hot"));
        let mut hot = Self {
            owners: cluster.owners(&key),
            cluster,
            key,
            writes: 0,
            is_keyed: false,
        };
        hot.write_for(1000);
        hot
    }

    /// Asserts the bound of `docs/guarantees.md` all the while. It has neither the coordinators nor the writes in it.
    fn write_for(&mut self, milliseconds: usize) {
        for _ in 0..milliseconds {
            self.writes += 1;
            let coordinator = self.writes % self.cluster.hosts().len();
            let item = format!("item{}", self.writes / 7 % BUSY_LINES);
            if self.cluster.is_awake(coordinator) {
                self.cluster.begin(
                    coordinator,
                    &self.key,
                    Write {
                        idempotency_key: self.is_keyed.then_some(self.writes as u64),
                        ..add(&item, 1 + self.writes as u64 % 2)
                    },
                );
            }
            self.cluster.run_for(millis(1));
            if self.writes.is_multiple_of(100) {
                let row = self.row();
                let bound = row.actor_count() * (5 * BUSY_LINES + 2 * GAPS_PER_ACTOR);
                assert!(
                    row.run_count() <= bound,
                    "{} runs from {} actors",
                    row.run_count(),
                    row.actor_count()
                );
            }
        }
    }

    fn row(&self) -> Row {
        self.cluster.row_on_disk(self.owners[0], &self.key)
    }
}

#[test]
fn a_hot_cart_whose_owners_limp_grows_with_neither_its_coordinators_nor_its_writes() {
    for nodes_per_dc in [10, 40] {
        let mut hot = HotCart::in_cluster_of(nodes_per_dc);
        for _ in 0..15 {
            hot.owners
                .iter()
                .for_each(|owner| hot.cluster.pause(*owner));
            hot.write_for(800);
            hot.owners
                .iter()
                .for_each(|owner| hot.cluster.resume(*owner));
            hot.write_for(700);
        }
        hot.cluster.run_for(seconds(20));
        let row = hot.row();
        assert!(
            row.actor_count() <= 9,
            "an owner and two fallbacks in each data center: {}",
            row.actor_count()
        );
        assert!(
            row.encode().len() < 1024,
            "{} bytes in {} runs",
            row.encode().len(),
            row.run_count()
        );
    }
}

#[test]
fn coordinators_of_a_hot_cart_wait_for_issuers_that_are_all_overloaded() {
    let mut hot = HotCart::in_cluster_of(20);
    let everyone = Vec::from_iter(hot.cluster.hosts());
    for host in everyone {
        hot.cluster.slow_links_of(
            &[host],
            SlowLink {
                delay: millis(300),
                ..SlowLink::default()
            },
        );
    }
    hot.write_for(4000);
    hot.cluster.heal();
    hot.cluster.run_for(seconds(20));
    assert!(
        hot.row().actor_count() <= 9,
        "{} actors",
        hot.row().actor_count()
    );
    assert_eq!(hot.cluster.counters().get("refused_writes"), 0);
}

/// It had 15 when writes went on to any member in the end.
#[test]
fn a_hot_cart_whose_owners_are_swamped_for_long_gains_no_actor_beyond_their_stand_ins() {
    let mut hot = HotCart::in_cluster_of(10);
    let cpu = Cpu {
        per_event: millis(40),
        ..Cpu::default()
    };
    let owners = hot.owners.clone();
    owners.iter().for_each(|it| hot.cluster.starve(*it, cpu));
    for _ in 0..400 {
        hot.write_for(7);
        hot.cluster.run_for(millis(93));
    }
    owners.iter().for_each(|it| hot.cluster.mend_cpu(*it));
    hot.cluster.run_for(seconds(20));
    let actors = hot.row().actor_count();
    assert!(actors <= 12, "{actors} actors");
}

#[test]
fn coordinators_that_are_cut_off_together_share_an_issuer() {
    let mut hot = HotCart::in_cluster_of(40);
    let ring = hot.cluster.node(0).unwrap().ring().clone();
    let preferred = ring.preference_list(0, hot.cluster.layout().partition_of(&hot.key));
    let last_twenty = Vec::from_iter(preferred.skip(20));
    let is_among_them = |host: &Host| last_twenty.contains(&hot.cluster.node(*host).unwrap().id());
    let island = Vec::from_iter(hot.cluster.hosts().filter(is_among_them));
    hot.cluster.isolate(&island);
    hot.write_for(3000);
    hot.cluster.mend_all();
    hot.cluster.run_for(seconds(20));
    assert!(
        hot.row().actor_count() <= 3 + 2,
        "{} actors",
        hot.row().actor_count()
    );
    assert_eq!(hot.cluster.counters().get("refused_writes"), 0);
}

#[test]
fn dots_that_are_declined_during_a_cut_are_buried_after_it() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let [impatient, _] = neighbours(&cluster, a);
    cluster.hold(move |item| item.from == a && item.grants_dots());
    let write = cluster.begin(impatient, &key, add("mug", 1));
    assert!(cluster.run_until(millis(10), |cluster| !cluster.held().is_empty()));
    cluster.cut(&[impatient], &[a]);
    cluster.wait(write);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.counters().get("allocations_voided"), 0);
    cluster.mend_all();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.counters().get("allocations_voided"), 1);
    cluster.finish();
}

#[test]
fn a_home_that_is_not_heard_numbers_one_write_and_holds_back_the_rest() {
    let mut hot = HotCart::in_cluster_of(40);
    let home = hot.owners[0];
    let entries = Vec::from_iter(
        hot.cluster
            .hosts()
            .filter(|host| !hot.owners.contains(host) && hot.cluster.dc(*host) == 0),
    );
    hot.cluster.run_for(millis(100));
    hot.cluster.hold(move |item| item.from == home);
    for &entry in entries.iter().cycle().take(3 * entries.len()) {
        hot.cluster.begin(entry, &hot.key, add("item0", 1));
    }
    hot.cluster.run_for(millis(5));
    assert_eq!(hot.cluster.node(home).unwrap().status().open_offers, 1);
}

/// Every unused dot splits a run for as long as its line stays, and that of a keyed write does so for good.
fn assert_stays_small_through(fault: impl Fn(&mut Cluster, Host)) {
    for is_keyed in [false, true] {
        let mut hot = HotCart::in_cluster_of(3);
        hot.is_keyed = is_keyed;
        let [second, third] = neighbours(&hot.cluster, hot.owners[0]);
        for round in 0..24 {
            fault(&mut hot.cluster, [hot.owners[0], second, third][round % 3]);
            hot.write_for([70, 120, 250, 600][round % 4]);
            hot.cluster.heal();
            hot.write_for(300);
        }
        hot.cluster.run_for(seconds(20));
        let (bytes, actors) = (hot.row().encode().len(), hot.row().actor_count());
        let figures = format!("{bytes} bytes, from {actors} actors; keyed: {is_keyed}");
        println!("{figures}");
        assert!(actors <= 9 && bytes < 1024, "{figures}");
    }
}

#[test]
fn a_hot_cart_stays_small_while_its_home_and_its_witnesses_keep_pausing() {
    assert_stays_small_through(Cluster::pause);
}

#[test]
fn a_hot_cart_stays_small_while_its_home_and_its_witnesses_flap() {
    assert_stays_small_through(|cluster, host| _ = cluster.isolate(&[host]));
}

/// A slow home has made its offer by the time that it hears that the write has left.
#[test]
fn a_hot_cart_stays_small_while_its_home_and_its_witnesses_keep_slowing() {
    assert_stays_small_through(|cluster, host| {
        let link = SlowLink {
            delay: millis(80),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[host], link);
    });
}

#[test]
fn a_write_to_a_hot_cart_waits_for_a_slow_home_that_it_has_asked() {
    let mut hot = HotCart::in_cluster_of(3);
    let link = SlowLink {
        delay: millis(80),
        ..SlowLink::default()
    };
    hot.cluster.slow_links_of(&[hot.owners[0]], link);
    hot.write_for(1000);
    hot.cluster.run_for(seconds(1));
    assert_eq!(hot.cluster.counters().get("allocations_voided"), 0);
}

/// Each read of a cart asks every fallback that holds one of its degraded writes, and each of those sends a row.
#[test]
fn overload_leaves_a_hot_cart_on_few_fallbacks() {
    let mut hot = HotCart::in_cluster_of(20);
    hot.write_for(1000);
    for host in hot.cluster.hosts() {
        let link = SlowLink {
            delay: millis(300),
            ..SlowLink::default()
        };
        hot.cluster.slow_links_of(&[host], link);
    }
    let mut replicas = BTreeSet::new();
    for _ in 0..20 {
        hot.write_for(200);
        let has_a_copy = |host: &Host| !hot.cluster.row_on_disk(*host, &hot.key).is_empty();
        replicas.extend(hot.cluster.hosts().filter(has_a_copy));
    }
    assert!(
        replicas.len() <= 12,
        "an owner and three fallbacks in each data center: {}",
        replicas.len()
    );
}

/// One cart of ten lines takes 500 writes a second through 60 nodes, whose processors cannot keep up for a while.
/// While nodes are only slow, no more than three in each data center may number its writes.
#[test]
fn overload_does_not_grow_a_hot_cart() {
    let (key, mut cluster) = (
        cart("hot"),
        Cluster::settled(
            Shape {
                watches_disks: false,
                nodes_per_dc: 20,
                audit: false,
                ..Shape::default()
            },
            0,
        ),
    );
    let write_for = |cluster: &mut Cluster, length: usize| {
        for number in 0..500 * length {
            let changes = vec![Change::Add(format!("item{}", number / 7 % 10), 1)];
            cluster.begin(
                number % 60,
                &key,
                Write {
                    changes,
                    ..add("", 1)
                },
            );
            cluster.run_for(millis(2));
        }
    };
    write_for(&mut cluster, 2);
    for _ in 0..2 {
        for host in cluster.hosts() {
            cluster.starve(
                host,
                Cpu {
                    per_event: millis(40),
                    ..Cpu::default()
                },
            );
        }
        write_for(&mut cluster, 15);
        cluster.hosts().for_each(|host| cluster.mend_cpu(host));
        write_for(&mut cluster, 5);
    }
    cluster.run_for(seconds(60));
    let row = cluster.row_on_disk(cluster.owners(&key)[0], &key);
    let (bytes, actors) = (row.encode().len(), row.actor_count());
    assert!(
        actors <= 9 && bytes < 4096,
        "the hot cart has grown for good: {bytes} bytes, from {actors} actors"
    );
}

/// A hot cart is patient, but not beyond the promise.
#[test]
fn writes_to_a_hot_cart_are_saved_within_two_seconds_whoever_falls_silent() {
    for fault in ["one owner", "all owners", "an island"] {
        let mut hot = HotCart::in_cluster_of(10);
        let is_near = |host: &Host| hot.cluster.dc(*host) == 0 && !hot.owners.contains(host);
        let writers = Vec::from_iter(hot.cluster.hosts().filter(is_near).take(4));
        hot.cluster.isolate(match fault {
            "one owner" => &hot.owners[..1],
            "all owners" => &hot.owners,
            _ => &writers,
        });
        let begin = |writer: &Host| hot.cluster.begin(*writer, &hot.key, add("item0", 1));
        let writes = Vec::from_iter(writers.iter().map(begin));
        hot.cluster.run_for(seconds(2));
        for write in writes {
            let answer = hot.cluster.says(write);
            assert!(answer.starts_with("saved"), "{fault}: {answer}");
        }
    }
}

/// The nodes go on answering pings, and everything else.
#[test]
fn a_write_to_a_hot_cart_is_saved_within_two_seconds_if_only_its_dots_or_its_steps_are_lost() {
    for lost in [Meaning::GrantsDots, Meaning::WitnessesStep] {
        let mut hot = HotCart::in_cluster_of(10);
        let writer = *hot.cluster.strangers(&hot.key).last().unwrap();
        let witness = Rc::new(Cell::new(None));
        let owners = hot.owners.clone();
        hot.cluster.run_for(millis(200));
        hot.cluster.hold(move |item| {
            let is_meant = item.to == writer && item.means(lost);
            is_meant
                && match lost {
                    Meaning::GrantsDots => owners.contains(&item.from),
                    _ => witness
                        .replace(witness.get().or(Some(item.from)))
                        .is_none_or(|it| it == item.from),
                }
        });
        let write = hot.cluster.begin(writer, &hot.key, add("item0", 1));
        hot.cluster.run_for(seconds(2));
        let answer = hot.cluster.says(write);
        assert!(answer.starts_with("saved"), "{lost:?}: {answer}");
    }
}

#[test]
fn a_cart_with_more_busy_lines_than_an_actor_has_lanes_loses_no_add() {
    let shape = Shape {
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let (mut cluster, key) = (Cluster::settled(shape, 0), cart("k"));
    let owner = cluster.owners(&key)[0];
    let items = Vec::from_iter((0..5000).map(|line| format!("sku{line}")));
    for _ in 0..14 {
        for items in items.chunks(1000) {
            let changes = Vec::from_iter(items.iter().map(|it| Change::Add(it.clone(), 1)));
            cluster.save(
                owner,
                &key,
                Write {
                    changes,
                    ..add("", 1)
                },
            );
        }
    }
    cluster.run_for(seconds(1));
    let row = cluster.row_on_disk(owner, &key);
    assert!(items.iter().all(|it| row.quantity(it.as_bytes()) == 14));
    assert_eq!(row.actor_count(), 2, "one, and its annex");
}

/// The delay creeps up, so the witness never falls silent. It only answers ever later.
#[test]
fn a_write_to_a_hot_cart_does_not_wait_for_a_witness_that_is_falling_behind() {
    let mut hot = HotCart::in_cluster_of(3);
    let owner = hot.owners[0];
    let write_for = |hot: &mut HotCart, writes: usize| {
        Vec::from_iter((0..writes).map(|_| {
            hot.cluster.run_for(millis(20));
            hot.cluster.begin(owner, &hot.key, add("mug", 1))
        }))
    };
    let link = SlowLink {
        delay: seconds(8),
        creep: seconds(4),
        ..SlowLink::default()
    };
    let witnesses = neighbours(&hot.cluster, owner);
    hot.cluster.slow_link(&witnesses, &[owner], link);
    for write in write_for(&mut hot, 300) {
        hot.cluster.wait(write);
        let write = hot.cluster.operation(write);
        let took = std::time::Duration::from_nanos(write.end - write.start);
        assert!(took <= seconds(2), "a write took {took:?}");
    }
}

/// No owner is slow. The nodes that can write are only not the cart's first fallbacks.
#[test]
fn writes_to_a_hot_cart_are_saved_within_two_seconds_however_far_down_the_healthy_nodes_are() {
    let mut late = Vec::new();
    for fault in [
        "a small island",
        "an island with an owner",
        "one way",
        "hung disks",
        "full disks",
        "hung owners",
    ] {
        let mut hot = HotCart::in_cluster_of(50);
        hot.cluster.run_for(millis(200));
        let ring = hot.cluster.node(0).unwrap().ring().clone();
        let preferred = ring.preference_list(0, hot.cluster.layout().partition_of(&hot.key));
        let host_of =
            |id| (hot.cluster.hosts()).find(|it| hot.cluster.node(*it).unwrap().id() == id);
        let near = Vec::from_iter(preferred.filter_map(host_of));
        let is_bad = |host: &Host| hot.cluster.dc(*host) < 2;
        let two_data_centers = Vec::from_iter(hot.cluster.hosts().filter(is_bad));
        let mut writers = near[46..].to_vec();
        match fault {
            "a small island" => _ = hot.cluster.isolate(&writers),
            "an island with an owner" => {
                writers.push(near[0]);
                hot.cluster.isolate(&writers);
            }
            "one way" => {
                let rest = Vec::from_iter(hot.cluster.hosts().filter(|it| !writers.contains(it)));
                hot.cluster.cut(&writers, &rest);
            }
            "hung disks" => (two_data_centers.iter()).for_each(|it| hot.cluster.hang_disk(*it)),
            "hung owners" => {
                (hot.owners.iter().chain(&near[1..4])).for_each(|it| hot.cluster.hang_disk(*it))
            }
            _ => (two_data_centers.iter()).for_each(|it| hot.cluster.fill_disk(*it)),
        }
        for _ in 0..2 {
            let began = hot.cluster.now();
            let begin = |writer: &Host| hot.cluster.begin(*writer, &hot.key, add("item0", 1));
            let writes = Vec::from_iter(writers.iter().map(begin));
            let is_done = |it: &Cluster| writes.iter().all(|write| it.outcome(*write).is_some());
            hot.cluster.run_until(seconds(30), is_done);
            let took = hot.cluster.now() - began;
            let answers = Vec::from_iter(writes.iter().map(|it| hot.cluster.says(*it)));
            if took >= seconds(2) || !answers.iter().all(|it| it.starts_with("saved")) {
                late.push(format!("{fault}: {answers:?} after {took:?}"));
            }
        }
    }
    assert!(late.is_empty(), "{late:#?}");
}

/// As behind a full link, which passes a ping now and then, so that nobody is out of reach.
#[test]
fn a_write_to_a_hot_cart_gets_its_dots_although_every_datagram_that_asks_for_them_is_lost() {
    let mut hot = HotCart::in_cluster_of(10);
    let writer = (hot.cluster.hosts().find(|it| !hot.owners.contains(it))).unwrap();
    hot.cluster.hold(move |item| {
        item.from == writer && item.traffic != Traffic::Ordered && item.is(Kind::Channel)
    });
    let write = hot.cluster.begin(writer, &hot.key, add("item0", 1));
    hot.cluster.run_for(seconds(1));
    assert_eq!(hot.cluster.says(write), "saved");
}

/// A node that wakes does in one turn all that has come meanwhile.
#[test]
fn the_writes_that_reach_a_home_in_one_turn_are_stored_as_one() {
    let mut hot = HotCart::in_cluster_of(20);
    let (home, cluster) = (hot.owners[0], &mut hot.cluster);
    cluster.run_for(seconds(1));
    let entries =
        Vec::from_iter((cluster.hosts()).filter(|it| *it != home && cluster.dc(*it) == 0));
    cluster.hold(|item| item.grants_dots());
    let writes = Vec::from_iter(entries.iter().map(|&entry| {
        let idempotency_key = (entry % 2 == 0).then_some(entry as u64);
        let write = Write {
            idempotency_key,
            ..add("mug", 1)
        };
        (entry, write.clone(), cluster.begin(entry, &hot.key, write))
    }));
    cluster.run_for(millis(10));
    let offers = cluster.take_held();
    let stores = cluster.count(|item| item.carries_write());

    cluster.jump_clock(home, seconds(1));
    offers.into_iter().for_each(|item| cluster.deliver(item));
    cluster.hold(|item| item.is(Kind::Checked));
    cluster.run_for(millis(10));
    cluster.release();
    cluster.run_for(millis(100));
    assert_eq!(stores.get(), 2, "one for each other owner");
    assert_eq!(cluster.node(home).unwrap().status().open_offers, 0);

    for (entry, write, id) in writes {
        assert_eq!(cluster.says(id), "saved");
        if write.idempotency_key.is_some() {
            cluster.save(entry, &hot.key, write);
        }
    }
    assert_eq!(hot.row().quantity(b"mug"), 19);
}

/// Each has made its offers by the time that a write would leave it, and the stand-ins are prompt.
#[test]
fn a_hot_cart_keeps_to_its_owners_while_all_their_offers_are_slow() {
    let mut hot = HotCart::in_cluster_of(10);
    (hot.owners.iter()).for_each(|owner| hot.cluster.slow_disk(*owner, millis(200)));
    for _ in 0..3 {
        hot.write_for(1500);
        let owners = hot.owners.clone();
        (hot.cluster).hold(move |item| owners.contains(&item.from) && item.grants_dots());
        hot.write_for(1500);
        hot.cluster.release();
    }
    hot.cluster.run_for(seconds(20));
    let (bytes, actors) = (hot.row().encode().len(), hot.row().actor_count());
    assert!(bytes < 1024, "{bytes} bytes, from {actors} actors");
}
