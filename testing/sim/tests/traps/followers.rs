//! In a large cluster a holder tells only the members that read its partitions, and no other read misses its writes either.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_checker::{Request, Write};
use cartwheel_protocol::{Found, Reads, Reply};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Meaning, Shape, SlowLink, add, cart, millis, seconds};

use crate::holders::plainly;

/// Thirty nodes whose scopes are known, and in one data center the key's owner, its two stand-ins and the other members.
struct Scene {
    cluster: Cluster,
    key: Key,
    usual: Vec<Host>,
    others: Vec<Host>,
    /// A member of another data center that has never read the key.
    reader: Host,
}

fn scene() -> Scene {
    scene_with(false)
}

fn scene_with(answers_unlisted: bool) -> Scene {
    let shape = Shape {
        answers_unlisted,
        nodes_per_dc: 10,
        partitions: 256,
        reads: Reads::Quorum,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.run_for(seconds(10));
    scene_in(cluster, key)
}

fn scene_in(cluster: Cluster, key: Key) -> Scene {
    let owners = cluster.owners(&key);
    let in_turn = |owner: Host| {
        let (node, dc) = (cluster.node(owner).unwrap(), cluster.dc(owner));
        let host_of = |id| {
            cluster
                .hosts()
                .find(|it| cluster.node(*it).is_some_and(|it| it.id() == id))
                .unwrap()
        };
        let anchor = [node.id()];
        Vec::from_iter(
            anchor
                .into_iter()
                .chain(node.ring().neighbours(dc, node.id(), &anchor))
                .take(10)
                .map(host_of),
        )
    };
    let (mut usual, reader) = (in_turn(owners[2]), in_turn(owners[0])[6]);
    let others = usual.split_off(3);
    Scene {
        cluster,
        key,
        usual,
        others,
        reader,
    }
}

impl Scene {
    /// Saves a mug on these nodes alone, and leaves them cut off from all but the reader.
    fn save_on(&mut self, side: &[Host], w: u8) {
        let cluster = &mut self.cluster;
        let rest = Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| !side.contains(it) && *it != self.reader),
        );
        cluster.cut(side, &rest);
        cluster.cut(&rest, side);
        cluster.fill_disk(self.reader);
        let write = cluster.save(side[0], &self.key, Write { w, ..add("mug", 1) });
        assert!(cluster.says(write).starts_with("saved"));
        assert!(
            cluster
                .holders(&self.key)
                .iter()
                .all(|it| side.contains(it))
        );
    }

    fn slow_down(&mut self, host: Host) {
        let link = SlowLink {
            delay: millis(500),
            ..SlowLink::default()
        };
        self.cluster.slow_link(&[host], &[self.reader], link);
    }

    fn read(&mut self, r: u8) -> (String, Duration) {
        let began = self.cluster.now();
        let read = self.cluster.read_with(self.reader, &self.key, plainly(r));
        (self.cluster.says(read), self.cluster.now() - began)
    }

    /// To whom the owner sends anything on its channel, as its data center is cut off and takes a write.
    fn told_in_a_cut(&mut self) -> BTreeSet<Host> {
        let (told, owner) = (Rc::new(RefCell::new(BTreeSet::new())), self.usual[0]);
        let seen = told.clone();
        self.cluster.watch(move |item| {
            seen.borrow_mut()
                .extend((item.from == owner && item.is(Kind::Channel)).then_some(item.to))
        });
        self.cluster
            .isolate(&[&self.usual[..], &self.others].concat());
        let write = self.cluster.save(owner, &self.key, add("mug", 1));
        assert_eq!(self.cluster.says(write), "saved (degraded)");
        told.take()
    }
}

#[test]
fn a_holder_tells_only_its_followers_and_a_new_reader_still_finds_the_write() {
    let mut scene = scene();
    let told = scene.told_in_a_cut();
    assert!(
        told.len() <= 12 && !told.contains(&scene.reader),
        "{told:?}"
    );
    let rest = Vec::from_iter(
        scene
            .cluster
            .hosts()
            .filter(|it| !scene.usual.contains(it) && *it != scene.reader),
    );
    scene.cluster.mend_all();
    scene.cluster.cut(&scene.usual, &rest);
    assert_eq!(scene.read(2).0, "1 mug");
    scene.cluster.finish();
}

#[test]
fn a_holder_tells_a_crowd_within_half_a_minute_that_it_has_let_go() {
    let shape = Shape {
        nodes_per_dc: 30,
        partitions: 256,
        reads: Reads::Quorum,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.run_for(seconds(10));
    let mut scene = scene_in(cluster, cart("k"));
    for reader in scene.cluster.hosts() {
        scene.reader = reader;
        scene.read(2);
    }
    let (cluster, owner) = (&mut scene.cluster, scene.usual[0]);
    let side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(owner)),
    );
    let marked = |cluster: &Cluster| {
        let nodes = cluster.hosts().filter_map(|host| cluster.node(host));
        nodes
            .filter(|it| it.status().partitions_with_holders > 0)
            .count()
    };
    cluster.isolate(&side);
    let write = cluster.save(owner, &scene.key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.mend_all();
    cluster.run_for(seconds(2));
    assert!(marked(cluster) > 60);
    cluster.run_for(seconds(28));
    assert_eq!(marked(cluster), 0);
}

#[test]
fn a_member_is_told_for_as_long_as_it_reads_the_partition() {
    for (idle, is_told) in [(240, true), (620, false)] {
        let mut scene = scene();
        scene.read(2);
        scene.cluster.run_for(seconds(idle));
        assert_eq!(scene.told_in_a_cut().contains(&scene.reader), is_told);
    }
}

#[test]
fn a_slow_stranger_delays_no_degraded_write() {
    let mut scene = scene();
    let link = SlowLink {
        delay: millis(700),
        ..SlowLink::default()
    };
    scene.cluster.slow_links_of(&scene.others[2..3], link);
    let began = scene.cluster.now();
    scene.told_in_a_cut();
    assert!(scene.cluster.now() - began < millis(1900));
    scene.cluster.finish();
}

#[test]
fn only_a_first_read_waits_for_a_dead_node_to_fall_silent() {
    for dead in 0..3 {
        let mut scene = scene();
        scene
            .cluster
            .save(scene.usual[0], &scene.key, add("mug", 1));
        scene.cluster.crash(scene.usual[dead]);
        for limit in [seconds(2), millis(150)] {
            let (shown, took) = scene.read(2);
            assert!(shown == "1 mug" && took < limit, "{shown} after {took:?}");
        }
    }
}

/// As a Redis edit does. Its holders must begin to find out who is silent while the read still waits.
#[test]
fn a_write_that_follows_a_first_read_as_a_cut_begins_waits_for_no_second_silence() {
    let mut scene = scene();
    scene.reader = scene.others[2];
    let side = [&scene.usual[..], &scene.others].concat();
    scene.cluster.isolate(&side);
    let began = scene.cluster.now();
    assert_eq!(scene.read(2).0, "nothing (degraded)");
    scene.cluster.save(scene.reader, &scene.key, add("mug", 1));
    let took = scene.cluster.now() - began;
    assert!(took < seconds(2), "it took {took:?}");
}

/// It is the node's first request for the partition, so it must read its line once it is saved.
#[test]
fn a_first_add_as_a_cut_begins_is_told_its_quantity_after_one_silence() {
    for place in 0..7 {
        let mut scene = scene();
        let side = [&scene.usual[..], &scene.others].concat();
        scene.cluster.isolate(&side);
        let began = scene.cluster.now();
        let write = scene
            .cluster
            .save(scene.others[place], &scene.key, add("mug", 1));
        let took = scene.cluster.now() - began;
        assert!(took < seconds(2), "it took {took:?}");
        assert_eq!(scene.cluster.operation(write).reported, Some(1));
    }
}

#[test]
fn a_hurried_first_read_gets_the_owners_copies_although_a_stand_in_has_died() {
    let mut scene = scene();
    let cluster = &mut scene.cluster;
    cluster.save(scene.usual[0], &scene.key, add("mug", 1));
    cluster.crash(scene.usual[1]);
    let read = cartwheel_protocol::Read {
        is_hurried: true,
        ..cartwheel_protocol::Read::of(scene.key)
    };
    let began = cluster.now();
    let reply =
        cluster.ask_unrecorded(scene.reader, cartwheel_protocol::Request::Read(read.into()));
    assert!(cluster.now() - began < millis(600));
    let has_mug = |it: &Found| it.degraded && it.decoded.has_line(b"mug");
    assert!(matches!(reply, Some(Reply::Found(it)) if has_mug(&it)));
}

/// The reader's own link flaps, which strains it. A probe may find the way by luck, so it comes back at several moments.
#[test]
fn a_strained_nodes_first_read_probes_the_silent_members_that_may_hold_its_key() {
    for phase in [1, 3, 5, 7] {
        let mut scene = scene();
        let (holder, reader) = (scene.usual[0], scene.reader);
        let (cluster, side) = (
            &mut scene.cluster,
            [&scene.usual[..], &scene.others].concat(),
        );
        let way = [(holder, reader), (reader, holder)].map(|(a, b)| cluster.cut(&[a], &[b]));
        for far in Vec::from_iter(cluster.hosts().filter(|it| !side.contains(it))) {
            let is_cut = |it: &Host| (*it, far) != (holder, reader);
            let near = Vec::from_iter(side.iter().copied().filter(is_cut));
            cluster.cut(&near, &[far]);
            cluster.cut(&[far], &near);
        }
        cluster.save(holder, &scene.key, add("mug", 1));
        let mut keys = (0..).map(|it: u32| cart(&it.to_string()));
        let own = keys
            .find(|it| cluster.owners(it).contains(&reader))
            .unwrap();
        for _ in 0..16 {
            let cut = cluster.isolate(&[reader]);
            cluster.submit(reader, &own, Request::Read(plainly(2)));
            cluster.run_for(seconds(3));
            cut.into_iter().for_each(|it| cluster.mend(it));
            cluster.run_for(seconds(2));
        }
        cluster.run_for(seconds(phase));
        way.into_iter().for_each(|it| cluster.mend(it));
        cluster.run_for(seconds(2));
        assert!(scene.read(2).0.starts_with("1 mug"));
    }
}

/// Another owner is dead already, so the read has no voter to spare.
#[test]
fn a_read_waits_for_one_silence_when_a_backer_dies_with_its_holders() {
    let mut scene = scene();
    let usual = scene.usual.clone();
    scene.cluster.crash(scene.cluster.owners(&scene.key)[1]);
    scene.save_on(&usual, 2);
    assert_eq!(scene.read(2).0, "1 mug");
    scene.cluster.run_for(seconds(3));
    scene.cluster.isolate(&usual);
    let (shown, took) = scene.read(2);
    assert!(
        shown.ends_with("(degraded)") && took < seconds(2),
        "{shown} after {took:?}"
    );
}

#[test]
fn a_restarted_member_reads_although_further_nodes_keep_joining() {
    let mut scene = scene();
    let cluster = &mut scene.cluster;
    cluster.restart(scene.reader);
    let has_heard_all = |it: &Cluster| it.node(scene.reader).unwrap().has_heard_all();
    for number in 0..12 {
        cluster.join(number % 3);
        cluster.run_for(millis(300));
    }
    assert!(cluster.run_until(millis(100), has_heard_all));
}

/// A dead owner's word is late, so the others are asked at once. They pull the write only afterwards.
#[test]
fn a_first_read_counts_no_vote_from_before_its_holders_were_known() {
    let mut scene = scene();
    let (holders, reader) = ([scene.usual[1], scene.usual[2]], scene.reader);
    scene.save_on(&holders, 2);
    let cluster = &mut scene.cluster;
    cluster.crash(scene.usual[0]);
    cluster.hold(move |it| it.from == reader && holders.contains(&it.to) && it.is(Kind::Roll));
    let answers = cluster.count(move |it| it.to == reader && it.answers_read());
    let read = cluster.submit(reader, &scene.key, Request::Read(plainly(2)));
    assert!(cluster.run_until(seconds(1), |_| answers.get() == 2));
    cluster.mend_all();
    let holds = |it: &Cluster, host| it.node(host).unwrap().status().held_partitions > 0;
    assert!(cluster.run_until(seconds(8), |it| {
        !holders.iter().any(|host| holds(it, *host))
    }));
    cluster.run_for(millis(100));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
}

#[test]
fn a_first_read_waits_for_a_holder_whose_partner_has_lost_its_disk() {
    let mut scene = scene();
    let [holder, partner] = [scene.usual[1], scene.usual[2]];
    scene.save_on(&[holder, partner], 2);
    scene
        .cluster
        .hold(move |item| item.from == holder && item.may_bring_rows());
    scene.cluster.crash(partner);
    scene.cluster.wipe(partner);
    scene.cluster.mend_all();
    scene.cluster.start(partner);
    scene.cluster.run_for(seconds(30));
    scene.slow_down(holder);
    assert_eq!(scene.read(2).0, "1 mug");
}

/// The holders' word comes a moment after the read has begun.
#[test]
fn a_read_that_is_under_way_at_a_heal_heeds_a_holder_that_it_hears_of() {
    let key = cart("k");
    let (mut cluster, [reader, ..]) = crate::nine(&key);
    let side = crate::neighbours(&cluster, reader);
    cluster.isolate(&side);
    cluster.save(side[0], &key, add("mug", 1));
    cluster.run_for(seconds(20));
    let is_on_its_way = Rc::new(Cell::new(false));
    let seen = is_on_its_way.clone();
    cluster.hold(move |item| {
        let is_word = item.to == reader && item.announces_holder();
        seen.set(seen.get() || is_word);
        is_word || (side.contains(&item.from) && item.perhaps().may_bring_rows())
    });
    cluster.mend_all();
    assert!(cluster.run_until(seconds(20), |_| is_on_its_way.get()));
    let read = cluster.submit(reader, &key, Request::Read(plainly(2)));
    cluster.run_for(millis(1));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
}

#[test]
fn a_first_read_waits_for_the_one_holder_in_its_reach() {
    for second in [
        |scene: &Scene| scene.usual[2],
        |scene: &Scene| scene.others[3],
    ] {
        let mut scene = scene();
        let side = [scene.usual[1], second(&scene)];
        // The reader follows the second for another key's sake.
        let cluster = &mut scene.cluster;
        let other = (0..)
            .map(|n| cart(&format!("k{n}")))
            .find(|it| cluster.owners(it).contains(&side[1]));
        cluster.shows(scene.reader, &other.unwrap());
        cluster.run_for(seconds(1));
        cluster.cut(&side[1..], &[scene.reader]);
        scene.slow_down(side[0]);
        scene.save_on(&side, 2);
        assert_eq!(scene.read(2).0, "1 mug");
    }
}

#[test]
fn a_first_read_finds_a_write_to_one_stand_in() {
    let mut scene = scene();
    let stand_in = scene.usual[1];
    scene.slow_down(stand_in);
    scene.save_on(&[stand_in], 1);
    assert_eq!(scene.read(3).0, "1 mug");
}

#[test]
fn a_first_read_waits_for_a_holder_whose_partner_became_a_stand_in_beyond_a_cut() {
    let Scene {
        mut cluster,
        key,
        usual,
        others,
        reader,
    } = scene();
    cluster.cut(&others, &[reader]);
    cluster.leave(usual[2], usual[0]);
    cluster.run_for(seconds(20));
    let mut scene = Scene {
        reader,
        ..scene_in(cluster, key)
    };
    let newcomer = *scene.usual.iter().find(|it| others.contains(it)).unwrap();
    scene.slow_down(usual[1]);
    scene.save_on(&[usual[1], newcomer], 2);
    assert_eq!(scene.read(2).0, "1 mug");
}

/// Who joins, and what some members have heard of that.
#[derive(Clone, Copy, PartialEq)]
enum Joiner {
    Known,
    Unknown,
    /// It has the name of a member that has left, and they know only of that.
    ThoughtGone,
}

impl Scene {
    /// A node joins beside `leaver`, or in its place. All the gossip that would tell the `ignorant` is lost.
    fn join(&mut self, kind: Joiner, leaver: Host, ignorant: Vec<Host>) -> Host {
        let cluster = &mut self.cluster;
        let joiner = if kind == Joiner::ThoughtGone {
            cluster.leave(leaver, leaver);
            assert!(cluster.run_until(seconds(120), |it| it.node(leaver).is_none()));
            cluster.run_for(seconds(10));
            cluster.rejoin(leaver);
            leaver
        } else {
            cluster.join(cluster.dc(leaver))
        };
        let sample = ignorant[0];
        if kind != Joiner::Known {
            cluster.hold(move |it| {
                ignorant.contains(&it.to)
                    && (it.means(Meaning::CarriesNewsOfMembers)
                        || it.from == joiner && it.perhaps().means(Meaning::IsGossip))
            });
        }
        cluster.run_for(seconds(8));
        let listed = |host| cluster.node(host).unwrap().members().present().count();
        assert_eq!(listed(sample) == listed(joiner), kind == Joiner::Known);
        joiner
    }
}

fn read_through(joiner: Joiner) -> String {
    let mut scene = scene_with(true);
    let holders = [scene.usual[1], scene.usual[2]];
    scene.reader = scene.join(joiner, scene.reader, holders.to_vec());
    assert_eq!(scene.read(2).0, "nothing");
    scene.save_on(&holders, 2);
    scene.read(2).0
}

/// The reader is cut off from the other holder.
fn first_read_of_a_write_on(joiner: Joiner) -> String {
    let mut scene = scene_with(true);
    let holders = [
        scene.join(joiner, scene.others[4], vec![scene.reader]),
        scene.usual[1],
    ];
    scene.cluster.cut(&holders[1..], &[scene.reader]);
    scene.save_on(&holders, 2);
    scene.read(2).0
}

#[test]
fn a_holder_tells_a_reader_of_whose_join_it_has_not_heard() {
    assert_eq!(read_through(Joiner::Known), "1 mug");
    assert_eq!(read_through(Joiner::Unknown), "1 mug");
}

#[test]
fn a_first_read_asks_a_holder_of_whose_join_it_has_not_heard() {
    assert_eq!(first_read_of_a_write_on(Joiner::Known), "1 mug");
    assert_eq!(first_read_of_a_write_on(Joiner::Unknown), "1 mug");
}

#[test]
fn a_holder_tells_a_reader_of_whose_return_it_has_not_heard() {
    assert_eq!(read_through(Joiner::ThoughtGone), "1 mug");
}

#[test]
fn a_first_read_asks_a_holder_of_whose_return_it_has_not_heard() {
    assert_eq!(first_read_of_a_write_on(Joiner::ThoughtGone), "1 mug");
}

fn slow_down_disks(cluster: &mut Cluster, hosts: &[Host]) {
    for &host in hosts {
        let speed = cartwheel_sim::DiskSpeed {
            fsync: millis(2500),
            is_steady: true,
            ..Default::default()
        };
        cluster.limp_disk(host, speed);
    }
}

#[test]
fn slow_stand_ins_on_the_small_side_of_a_cut_hold_no_write_up() {
    let mut scene = scene();
    let (cluster, usual) = (&mut scene.cluster, &scene.usual);
    cluster.isolate(&[&usual[..], &scene.others].concat());
    slow_down_disks(cluster, &usual[1..]);
    cluster.save(usual[0], &scene.key, add("mug", 1));
}

#[test]
fn three_healthy_members_save_a_write_in_time_while_all_other_disks_are_slow() {
    let mut scene = scene();
    let (cluster, healthy) = (&mut scene.cluster, &scene.others[4..]);
    let slow = Vec::from_iter(cluster.hosts().filter(|it| !healthy.contains(it)));
    slow_down_disks(cluster, &slow);
    let write = cluster.begin(healthy[0], &scene.key, add("mug", 1));
    cluster.run_for(seconds(2));
    assert!(cluster.outcome(write).is_some());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the holder has told"]
    fn a_holder_tells_few_members_of_a_key_that_all_have_read() {
        let [control, told] = [false, true].map(|have_all_read| {
            let mut scene = scene();
            for host in scene.cluster.hosts().filter(|_| have_all_read) {
                scene.cluster.read(host, &scene.key);
            }
            scene.cluster.run_for(seconds(5));
            scene.told_in_a_cut().len()
        });
        assert!(control <= 15, "{control}");
        assert!(told <= 15, "the holder has told {told} members of 29");
    }
}
