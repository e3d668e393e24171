//! In an outage a holding ends once enough voters have its writes, and every read still finds them.

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::{Level, Reads};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, millis, seconds};

use crate::holders::plainly;
use crate::{beside, cart_bound_for, neighbours};

struct Scene {
    cluster: Cluster,
    key: Key,
    /// The third is the one whose data center goes away.
    owners: [Host; 3],
    /// The neighbours of the first.
    stand_ins: [Host; 2],
}

impl Scene {
    fn new(shape: Shape, key: impl Fn(&Cluster) -> Key) -> Self {
        let mut cluster = Cluster::settled(shape, 0);
        let key = key(&cluster);
        cluster.run_for(seconds(10));
        let owners: [Host; 3] = cluster.owners(&key).try_into().unwrap();
        let stand_ins = neighbours(&cluster, owners[0]);
        Self {
            cluster,
            key,
            owners,
            stand_ins,
        }
    }

    fn in_an_outage() -> Self {
        let mut scene = Self::new(Shape::default(), |_| cart("k"));
        scene.begin_outage();
        scene
    }

    fn begin_outage(&mut self) {
        let away = self.owners[2];
        let [second, third] = neighbours(&self.cluster, away);
        self.cluster.isolate(&[away, second, third]);
        for entry in self.large_side() {
            (self.cluster).submit(entry, &self.key, Request::Read(plainly(3)));
        }
        self.cluster.run_for(seconds(10));
    }

    fn large_side(&self) -> Vec<Host> {
        let is_there = |it: &Host| self.cluster.dc(*it) != 2;
        self.cluster.hosts().filter(is_there).collect()
    }

    /// Only the processes, so that their machines vouch for their disks.
    fn restart_the_large_side(&mut self) {
        for host in self.large_side() {
            self.cluster.kill(host);
            self.cluster.start(host);
        }
    }

    /// The stand-ins lose their links for a moment, and save a mug alone.
    fn stall(&mut self) {
        let cut = self.cluster.isolate(&self.stand_ins);
        for entry in self.stand_ins {
            (self.cluster).submit(entry, &self.key, Request::Read(plainly(3)));
        }
        self.cluster.run_for(seconds(5));
        self.save_degraded(self.stand_ins[0], &self.key.clone(), 2);
        cut.into_iter().for_each(|it| self.cluster.mend(it));
    }

    fn save_degraded(&mut self, entry: Host, key: &Key, w: u8) {
        let write = self.cluster.save(entry, key, Write { w, ..add("mug", 1) });
        assert_eq!(self.cluster.says(write), "saved (degraded)");
    }

    fn held(&self) -> usize {
        let nodes = self.cluster.hosts().filter_map(|it| self.cluster.node(it));
        nodes.map(|it| it.status().held_partitions).sum()
    }

    fn run_until_nothing_is_held(&mut self) {
        self.cluster.run_for(seconds(10));
        assert_eq!(self.held(), 0);
    }

    /// What a read shows, and how many holders it has asked.
    fn read(&mut self, reader: Host, read: Read) -> (String, u64) {
        let before = self.cluster.counters().get("holders_asked");
        let read = self.cluster.read_with(reader, &self.key, read);
        let asked = self.cluster.counters().get("holders_asked") - before;
        (self.cluster.says(read), asked)
    }

    fn read_beside_a_late_owner(&mut self, reader: Host, late: Host) -> (String, u64) {
        self.cluster.pause(late);
        let before = self.cluster.counters().get("holders_asked");
        let read = Request::Read(strictly(2));
        let read = self.cluster.submit(reader, &self.key, read);
        self.cluster.run_for(millis(250));
        self.cluster.resume(late);
        self.cluster.wait(read);
        let asked = self.cluster.counters().get("holders_asked") - before;
        (self.cluster.says(read), asked)
    }

    /// From now on nobody can pull from the stand-ins.
    fn hold_hints(&mut self) {
        let stand_ins = self.stand_ins;
        (self.cluster).hold(move |it| stand_ins.contains(&it.from) && it.may_bring_rows());
    }

    /// The outage ends, and the third owner is kept from the rows. Gives what it alone then shows.
    fn read_of_the_third_owner(&mut self) -> String {
        let third = self.owners[2];
        (self.cluster).hold(move |it| it.to == third && it.may_bring_rows());
        self.cluster.mend_all();
        self.cluster.run_for(seconds(3));
        assert!(!self.cluster.holders(&self.key).contains(&third));
        self.read(third, plainly(1)).0
    }
}

fn strictly(r: u8) -> Read {
    Read {
        strict: true,
        ..plainly(r)
    }
}

fn mug_for_free() -> (String, u64) {
    ("1 mug".into(), 0)
}

#[test]
fn a_holding_ends_in_an_outage_and_its_hints_stay() {
    let mut scene = Scene::in_an_outage();
    let [a, b, _] = scene.owners;
    scene.stall();
    assert!(scene.held() > 0);
    scene.run_until_nothing_is_held();
    assert_eq!(scene.cluster.holders(&scene.key).len(), 4);
    for (reader, late) in [(a, b), (b, a)] {
        assert_eq!(scene.read_beside_a_late_owner(reader, late), mug_for_free());
    }
    scene.cluster.finish();
}

#[test]
fn a_restart_in_an_outage_leaves_no_holder() {
    let mut scene = Scene::in_an_outage();
    scene.stall();
    scene.run_until_nothing_is_held();
    scene.restart_the_large_side();
    scene.run_until_nothing_is_held();
    assert_eq!(scene.read(scene.owners[0], strictly(2)), mug_for_free());
    scene.cluster.finish();
}

#[test]
fn owners_that_restart_in_turn_bring_no_holder_back() {
    let mut scene = Scene::in_an_outage();
    scene.stall();
    scene.run_until_nothing_is_held();
    for owner in [scene.owners[0], scene.owners[1]] {
        scene.cluster.restart(owner);
        scene.run_until_nothing_is_held();
    }
    assert_eq!(scene.cluster.counters().get("holdings_resumed"), 0);
}

#[test]
fn holdings_end_as_soon_on_nodes_whose_clocks_run_slow() {
    let mut scene = Scene::in_an_outage();
    scene.stall();
    assert!(scene.held() > 0);
    for _ in 0..100 {
        for host in scene.large_side() {
            (scene.cluster).note_starvation(host, millis(100), millis(100));
        }
        scene.cluster.run_for(millis(100));
    }
    assert_eq!(scene.held(), 0);
}

#[test]
fn no_fence_is_sent_before_an_upgrade_is_finished() {
    let level = Level::V13;
    let shape = Shape {
        level,
        ..Shape::default()
    };
    let mut scene = Scene::new(shape, |_| cart("k"));
    let fences = scene.cluster.count_if_any(|it| it.is(Kind::Fence));
    scene.begin_outage();
    scene.stall();
    scene.cluster.run_for(seconds(10));
    // They make do with backers, whoever restarts.
    for host in [scene.stand_ins[0], scene.stand_ins[1], scene.owners[0]] {
        scene.cluster.restart(host);
        scene.cluster.run_for(seconds(10));
        assert_eq!(scene.read(scene.owners[1], strictly(2)), mug_for_free());
    }
    assert!(scene.held() > 0 && fences.get() == 0);
    scene.cluster.finish();
}

#[test]
fn a_read_with_no_voter_to_spare_waits_for_a_late_backer() {
    let mut scene = Scene::in_an_outage();
    let [a, b, _] = scene.owners;
    scene.save_degraded(a, &scene.key.clone(), 3);
    scene.cluster.run_for(seconds(10));
    assert!(scene.held() > 0);
    assert_eq!(scene.read_beside_a_late_owner(b, a), mug_for_free());
}

#[test]
fn a_read_of_one_owner_finds_a_degraded_write_to_three_nodes() {
    for (follows_a_write_to_two, restarts) in [(false, false), (true, false), (true, true)] {
        let mut scene = Scene::in_an_outage();
        let [a, b, _] = scene.owners;
        if follows_a_write_to_two {
            let cut = scene.cluster.isolate(&[b]);
            scene.save_degraded(a, &beside(&scene.key, 1), 2);
            cut.into_iter().for_each(|it| scene.cluster.mend(it));
        }
        scene.save_degraded(a, &scene.key.clone(), 3);
        if restarts {
            scene.restart_the_large_side();
        }
        scene.cluster.run_for(seconds(15));
        assert_eq!(scene.read_of_the_third_owner(), "1 mug");
    }
}

/// When it was saved, three was no more than W.
#[test]
fn a_read_of_one_owner_finds_a_degraded_write_to_three_after_w_has_been_lowered() {
    let shape = Shape {
        r: 1,
        w: 3,
        ..Shape::default()
    };
    let mut scene = Scene::new(shape, |_| cart("k"));
    scene.begin_outage();
    scene.save_degraded(scene.owners[0], &scene.key.clone(), 3);
    scene.cluster.edit_quorums(2, 2);
    scene.restart_the_large_side();
    scene.cluster.run_for(seconds(15));
    assert_eq!(scene.read_of_the_third_owner(), "1 mug");
}

#[test]
fn a_write_to_three_keeps_no_holding_of_other_owners() {
    let mut scene = Scene::in_an_outage();
    let entry = scene.stand_ins[0];
    let mut keys = (0..).map(|it: u32| cart(&it.to_string()));
    let other = keys.find(|it| scene.cluster.owners(it).contains(&entry));
    scene.save_degraded(entry, &other.unwrap(), 3);
    let for_that_write = scene.held();
    scene.stall();
    assert!(scene.held() > for_that_write);
    scene.cluster.run_for(seconds(10));
    assert_eq!(scene.held(), for_that_write);
}

/// Both voters go back to disks from before the stall, and vote again once the third owner is there to sync with.
fn lose_both_voters_disks(before_that: impl Fn(&mut Scene)) {
    let mut scene = Scene::in_an_outage();
    let [a, b, c] = scene.owners;
    let old_disks = [a, b].map(|it| scene.cluster.snapshot(it));
    scene.stall();
    before_that(&mut scene);
    scene.hold_hints();
    for (owner, disk) in [a, b].into_iter().zip(old_disks) {
        scene.cluster.roll_back(disk);
        scene.cluster.start(owner);
    }
    scene.cluster.mend_all();
    for _ in 0..60 {
        scene.cluster.run_for(millis(200));
        let shown = scene.read(c, plainly(2)).0;
        assert_ne!(shown, "nothing", "the read missed a saved write");
    }
    assert_eq!(scene.read(c, strictly(2)).0, "1 mug");
    scene.cluster.finish();
}

#[test]
fn a_write_is_found_after_its_voters_lose_their_disks_between_pull_and_fence() {
    lose_both_voters_disks(|scene| {
        scene.cluster.hold(|it| it.is(Kind::Fence));
        assert!((scene.cluster).run_until(seconds(10), |it| it.held().len() == 4));
    });
}

#[test]
fn a_write_is_found_after_its_voters_lose_their_disks_after_the_fence() {
    lose_both_voters_disks(Scene::run_until_nothing_is_held);
}

#[test]
fn holders_that_restart_after_the_fence_have_not_forgotten_the_write() {
    lose_both_voters_disks(|scene| {
        scene.run_until_nothing_is_held();
        scene.hold_hints();
        for holder in scene.stand_ins {
            scene.cluster.restart(holder);
        }
    });
}

/// In one data center, the same three nodes own partitions in several orders.
#[test]
fn a_holder_forgets_no_fenced_write_whose_owners_differ_only_in_their_order() {
    let shape = Shape {
        datacenters: 1,
        nodes_per_dc: 5,
        replicas_per_dc: 3,
        partitions: 256,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let owners = cluster.owners(&cart("k"));
    let stand_ins = cluster.strangers(&cart("k"));
    let has_those = |key: &Key| cluster.owners(key).iter().all(|it| owners.contains(it));
    let keys = Vec::from_iter((0..200).map(|it| cart(&it.to_string())).filter(has_those));
    assert!(keys.iter().any(|it| cluster.owners(it) != owners));
    let old_disks = [owners[0], owners[1]].map(|it| cluster.snapshot(it));
    cluster.crash(owners[2]);
    cluster.isolate(&stand_ins);
    for key in &keys {
        cluster.save(stand_ins[0], key, add("mug", 1));
    }
    cluster.mend_all();
    cluster.run_for(seconds(15));
    let held = |it: &Cluster| it.node(stand_ins[0]).unwrap().status().held_partitions;
    assert_eq!(held(&cluster), 0);
    let (reader, holders) = (owners[2], stand_ins.clone());
    cluster.hold(move |it| holders.contains(&it.from) && it.may_bring_rows());
    old_disks.into_iter().for_each(|it| cluster.roll_back(it));
    owners.iter().for_each(|it| cluster.start(*it));
    cluster.run_for(seconds(10));
    for key in &keys {
        let read = cluster.read_with(reader, key, strictly(2));
        assert_eq!(cluster.says(read), "1 mug");
    }
}

#[test]
fn a_voter_that_has_yet_to_pull_a_write_ends_no_holding() {
    let mut scene = Scene::in_an_outage();
    let [_, b, c] = scene.owners;
    (scene.cluster).hold(move |it| [b, c].contains(&it.to) && it.may_bring_rows());
    scene.stall();
    scene.cluster.run_for(seconds(10));
    assert!(scene.held() > 0 && scene.cluster.holders(&scene.key).len() == 3);
    assert_eq!(scene.read(b, strictly(2)).0, "1 mug");
}

/// Nothing but their own probes shows the stand-ins that the voters are gone.
#[test]
fn a_degraded_read_beyond_a_new_cut_still_finds_a_fenced_write() {
    let mut scene = Scene::in_an_outage();
    let [a, b, c] = scene.owners;
    scene.stall();
    scene.run_until_nothing_is_held();
    scene.hold_hints();
    scene.cluster.mend_all();
    scene.cluster.isolate(&[a, b]);
    scene.cluster.run_for(seconds(2));
    assert_eq!(scene.read(c, plainly(2)).0, "1 mug (degraded)");
}

/// The third owner answers alone, under leases from the two that have pulled the write.
#[test]
fn a_holding_lasts_while_a_lessee_lacks_the_write() {
    let reads = Reads::Local;
    let shape = Shape {
        reads,
        ..Shape::default()
    };
    let mut scene = Scene::new(shape, |_| cart("k"));
    let c = scene.owners[2];
    scene.stall();
    let stand_ins = scene.stand_ins;
    scene.cluster.isolate(&stand_ins);
    let leased = |scene: &Scene| scene.cluster.counters().get("leased_reads");
    for _ in 0..10 {
        scene.read(c, plainly(2));
        scene.cluster.run_for(millis(300));
    }
    assert!(leased(&scene) > 0);
    (scene.cluster).hold(move |it| it.to == c && it.may_bring_rows());
    scene.cluster.mend_all();
    scene.cluster.run_for(seconds(10));
    assert_eq!(scene.cluster.holders(&scene.key).len(), 4);
    assert_eq!(scene.read(c, plainly(2)).0, "1 mug");
}

/// The second owner has promised the first, which is a cover and lacks the write.
#[test]
fn a_holding_lasts_while_a_cover_lacks_the_write() {
    let mut scene = Scene::in_an_outage();
    let [a, b, c] = scene.owners;
    scene.stall();
    (scene.cluster)
        .hold(move |it| it.is(Kind::Free) || it.to == a && it.perhaps().may_bring_rows());
    scene.cluster.mend_all();
    scene.cluster.run_for(seconds(15));
    assert_eq!(scene.cluster.holders(&scene.key).len(), 4);
    scene.cluster.cut(&[b, c], &[a]);
    assert_eq!(scene.read(a, strictly(2)).0, "1 mug");
}

#[test]
fn a_fenced_write_is_found_throughout_a_change_of_its_owners() {
    let mut scene = Scene::new(Shape::default(), |it| cart_bound_for(it, &["a4", "b4"]));
    scene.begin_outage();
    scene.stall();
    scene.run_until_nothing_is_held();
    let joiners = [0, 1].map(|dc| scene.cluster.join(dc));
    let reader = neighbours_of_the_second(&scene);
    for step in 0..100 {
        if step == 50 {
            scene.cluster.mend_all();
        }
        let shown = scene.read(reader, plainly(2)).0;
        assert_ne!(shown, "nothing", "the read missed a saved write");
        scene.cluster.run_for(millis(200));
    }
    assert_eq!(scene.cluster.owners(&scene.key)[..2], joiners);
    assert_eq!(scene.read(reader, strictly(2)).0, "1 mug");
    scene.cluster.finish();
    scene.run_until_nothing_is_held();
}

fn neighbours_of_the_second(scene: &Scene) -> Host {
    let suits = |it: &Host| scene.cluster.dc(*it) == 1 && *it != scene.owners[1];
    scene.cluster.hosts().find(suits).unwrap()
}
