//! Data centers are added and retired while the cluster serves, and no read misses a write.

use cartwheel_checker::{Change, Outcome, Read, Request, Write};
use cartwheel_protocol::{Kind, Reads, WrongChange, quorums};
use cartwheel_ring::Verb::{Add, Retire};
use cartwheel_ring::{Key, Step, Verb};
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, millis, remove, seconds};
use fastrand::Rng;

/// It takes the orders, and is in the one data center that always stays.
const A: Host = 0;

fn founded(datacenters: usize, shape: Shape, seed: u64) -> Cluster {
    let (r, w) = quorums(datacenters * shape.replicas_per_dc, None, None);
    Cluster::settled(
        Shape {
            datacenters,
            r,
            w,
            ..shape
        },
        seed,
    )
}

fn nine() -> Cluster {
    founded(3, Shape::default(), 0)
}

fn running_in(cluster: &Cluster, dc: usize) -> Vec<Host> {
    let hosts = cluster.hosts();
    hosts
        .filter(|it| cluster.dc(*it) == dc && cluster.node(*it).is_some())
        .collect()
}

fn open(cluster: &mut Cluster, dc: usize) {
    cluster.change_datacenters(Add, dc, A).unwrap();
    cluster.run_for(seconds(1));
    (0..3).for_each(|_| _ = cluster.join_with_care(dc));
}

#[track_caller]
fn run_to(cluster: &mut Cluster, step: Step) {
    assert!(
        cluster.run_until(seconds(60), |it| it.step_at(A) >= step),
        "no {step:?}"
    );
}

fn dismiss(cluster: &mut Cluster, dc: usize) {
    running_in(cluster, dc)
        .into_iter()
        .for_each(|it| assert!(cluster.leave(it, A)));
}

/// Shoppers, and perhaps a node or a link that fails every few seconds.
struct Shop {
    cluster: Cluster,
    rng: Rng,
    has_faults: bool,
    operations: Vec<cartwheel_checker::OperationId>,
}

impl Shop {
    fn new(datacenters: usize, shape: Shape, seed: u64, has_faults: bool) -> Self {
        let (cluster, rng) = (founded(datacenters, shape, seed), Rng::with_seed(seed));
        Self {
            cluster,
            rng,
            has_faults,
            operations: Vec::new(),
        }
    }

    fn any_host(&mut self, but_in: Option<usize>) -> Host {
        let suits = |it: &Host| {
            self.cluster.node(*it).is_some_and(|it| it.is_founded())
                && Some(self.cluster.dc(*it)) != but_in
        };
        self.rng
            .choice(Vec::from_iter(self.cluster.hosts().filter(suits)))
            .unwrap()
    }

    fn serve(&mut self, tenths: usize, but_in: Option<usize>) {
        for turn in 0..2 * tenths {
            let (host, key) = (self.any_host(but_in), cart(&self.rng.u8(..16).to_string()));
            // A read of all the founding owners is promised every write.
            let (r, w) = (
                self.cluster.layout().replicas() as u8,
                self.cluster.terms_at(host).w as u8,
            );
            let request = match turn % 2 {
                0 => Request::Write(Write {
                    w,
                    ..add(&self.operations.len().to_string(), 1)
                }),
                _ => Request::Read(Read {
                    r,
                    strict: self.rng.bool(),
                    ..Read::default()
                }),
            };
            self.operations
                .push(self.cluster.submit(host, &key, request));
            self.cluster.run_for(millis(50));
        }
    }

    fn serve_through_a_fault(&mut self) {
        let (host, tenths) = (self.any_host(None), self.rng.usize(5..40));
        match self.rng.u8(..6) {
            _ if !self.has_faults => {}
            0 => self.cluster.crash(host),
            3 => self.cluster.pause(host),
            4 if self.cluster.terms_at(host).replicas > 2 => self.cluster.wipe(host),
            1 => _ = self.cluster.isolate(&[host]),
            2 => {
                _ = self
                    .cluster
                    .isolate(&running_in(&self.cluster, self.cluster.dc(host)))
            }
            _ => {
                let side = Vec::from_iter(self.cluster.hosts().filter(|_| self.rng.bool()));
                self.cluster.isolate(&side);
            }
        }
        self.serve(tenths, None);
        self.cluster.heal();
        let calm = self.rng.usize(..50);
        self.serve(calm, None);
    }

    fn change(&mut self, verb: Verb, dc: usize) -> &mut Self {
        let before = self.cluster.terms_at(A).replicas;
        assert!(self.cluster.run_until(seconds(30), |it| {
            it.node(A)
                .unwrap()
                .status()
                .members
                .iter()
                .all(|it| it.reachable)
        }));
        match verb {
            Add => open(&mut self.cluster, dc),
            Retire => self.cluster.change_datacenters(verb, dc, A).unwrap(),
        }
        self.serve(10, None);
        let deadline = self.cluster.now() + seconds(300);
        while self.cluster.step_at(A) < Step::Done {
            assert!(
                self.cluster.now() < deadline,
                "stuck at {:?}",
                self.cluster.step_at(A)
            );
            self.serve_through_a_fault();
        }
        if verb == Retire {
            dismiss(&mut self.cluster, dc);
            self.serve(30, Some(dc));
        }
        self.cluster.settle();
        assert_eq!(
            self.cluster.terms_at(A).replicas.abs_diff(before),
            self.cluster.shape().replicas_per_dc
        );
        self
    }

    fn finish(&mut self) {
        self.cluster.finish();
        for id in self.operations.iter().filter(|_| !self.has_faults) {
            let is_whole = matches!(
                self.cluster.outcome(*id),
                Some(
                    Outcome::Saved { .. }
                        | Outcome::Shown {
                            degraded: false,
                            ..
                        }
                )
            );
            assert!(is_whole, "#{id} says {}", self.cluster.says(*id));
        }
    }
}

#[test]
fn no_request_fails_while_one_data_center_comes_and_another_goes() {
    Shop::new(3, Shape::default(), 0, false)
        .change(Add, 3)
        .change(Retire, 2)
        .finish();
}

#[test]
fn no_request_fails_while_one_data_center_grows_to_three_and_back() {
    let mut shop = Shop::new(1, Shape::default(), 0, false);
    shop.change(Add, 1)
        .change(Add, 2)
        .change(Retire, 1)
        .change(Retire, 2)
        .change(Add, 1)
        .finish();
}

#[test]
fn data_centers_come_and_go_while_nodes_die_and_links_are_cut() {
    for (seed, reads) in [(0, Reads::Quorum), (1, Reads::Local)] {
        let mut shop = Shop::new(
            3,
            Shape {
                reads,
                ..Shape::default()
            },
            seed,
            true,
        );
        shop.change(Add, 3)
            .change(Add, 4)
            .change(Retire, 2)
            .change(Retire, 1)
            .finish();
    }
}

#[test]
fn one_data_center_grows_to_three_and_back_while_nodes_die_and_links_are_cut() {
    for replicas_per_dc in [1, 3] {
        let mut shop = Shop::new(
            1,
            Shape {
                replicas_per_dc,
                ..Shape::default()
            },
            0,
            true,
        );
        shop.change(Add, 1)
            .change(Add, 2)
            .change(Retire, 1)
            .change(Retire, 2)
            .finish();
    }
}

#[test]
fn a_write_needs_one_more_disk_while_a_data_center_is_filled() {
    let (mut cluster, key) = (nine(), cart("ada"));
    open(&mut cluster, 3);
    run_to(&mut cluster, Step::First);
    cluster.hold(|item| item.is(Kind::Ready));
    cluster.run_for(seconds(10));
    let owners = cluster.owners(&key);
    cluster.crash(owners[2]);
    let on_three = cluster.save(owners[0], &key, add("mug", 1));
    cluster.crash(owners[3]);
    let on_two = cluster.save(owners[0], &key, add("pen", 1));
    assert_eq!(
        [on_three, on_two].map(|it| cluster.says(it)),
        ["saved", "saved (degraded)"]
    );
    cluster.finish();
}

#[test]
fn an_entry_that_has_not_heard_of_a_new_data_center_gets_the_new_w() {
    let (mut cluster, key) = (nine(), cart("ada"));
    let entry = *cluster.strangers(&key).iter().find(|it| **it != A).unwrap();
    open(&mut cluster, 3);
    run_to(&mut cluster, Step::First);
    cluster.hold(|item| item.is(Kind::Ready));
    cluster.run_for(seconds(15));
    cluster.take_held();
    cluster.release();
    cluster.hold(move |item| {
        item.to == entry && (item.carries_news_of_members() || item.perhaps().is(Kind::Ready))
    });
    run_to(&mut cluster, Step::Done);
    cluster.run_for(seconds(1));
    cluster.owners(&key)[2..]
        .iter()
        .for_each(|it| cluster.crash(*it));
    assert_eq!(cluster.terms_at(entry).w, 2);
    let write = cluster.save(entry, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

/// The other two may have heard that the data center is gone, and need only each other for a write.
#[test]
fn two_of_four_owners_make_no_read_quorum_while_one_retires() {
    let (mut cluster, key) = (nine(), cart("ada"));
    open(&mut cluster, 3);
    run_to(&mut cluster, Step::Done);
    cluster.settle();
    cluster.change_datacenters(Retire, 2, A).unwrap();
    run_to(&mut cluster, Step::Second);
    cluster.hold(|item| item.is(Kind::Ready));
    cluster.run_for(seconds(5));
    let owners = cluster.owners(&key);
    cluster.isolate(&owners[..2]);
    assert_eq!(cluster.shows(owners[3], &key), "nothing (degraded)");
    cluster.finish();
}

#[test]
fn no_step_is_taken_while_those_who_have_not_heard_could_make_a_quorum() {
    let mut cluster = nine();
    cluster.isolate(&[4, 5]);
    open(&mut cluster, 3);
    cluster.isolate(&[4, 5]);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.step_at(A), Step::Ordered);
    cluster.finish();
    assert_eq!(cluster.terms_at(A).replicas, 4);
}

#[test]
fn the_last_two_owners_sync_before_the_third_is_retired() {
    let (mut cluster, key) = (nine(), cart("ada"));
    let [a, b, _] = cluster.owners(&key)[..] else {
        unreachable!()
    };
    cluster
        .hold(move |item| item.to == b && (item.carries_write() || item.perhaps().carries_rows()));
    cluster.save(a, &key, add("mug", 1));
    cluster.change_datacenters(Retire, 2, A).unwrap();
    cluster.run_for(seconds(20));
    assert!(cluster.stored(b, &key).is_empty());
    assert_eq!(cluster.step_at(A), Step::Second);
    cluster.finish();
    assert_eq!(cluster.terms_at(A).replicas, 2);
}

#[test]
fn the_last_owner_catches_up_before_the_second_is_retired() {
    let (mut cluster, key) = (founded(2, Shape::default(), 0), cart("ada"));
    let stayer = cluster.owners(&key)[0];
    let old = cluster.snapshot(stayer);
    cluster.save(A, &key, add("mug", 1));
    cluster.settle();
    cluster.hold(move |item| item.to == stayer && item.carries_rows());
    cluster.roll_back(old);
    cluster.start(stayer);
    cluster.run_for(seconds(5));
    cluster.change_datacenters(Retire, 1, A).unwrap();
    cluster.run_for(seconds(20));
    assert!(cluster.stored(stayer, &key).is_empty());
    assert_eq!(cluster.step_at(A), Step::Second);
    cluster.finish();
    assert_eq!(cluster.terms_at(A).replicas, 1);
}

#[test]
fn a_node_that_restarts_on_an_old_disk_is_ready_no_longer() {
    let (mut cluster, key) = (founded(2, Shape::default(), 0), cart("ada"));
    let stayer = cluster.owners(&key)[0];
    let laggard = *running_in(&cluster, 0)
        .iter()
        .rfind(|it| **it != stayer)
        .unwrap();
    let old = cluster.snapshot(stayer);
    cluster.save(A, &key, add("mug", 1));
    cluster.change_datacenters(Retire, 1, A).unwrap();
    run_to(&mut cluster, Step::Second);
    cluster.run_for(seconds(1));
    cluster.crash(laggard);
    cluster.run_for(seconds(20));
    cluster.hold(move |item| item.to == stayer && item.carries_rows());
    cluster.roll_back(old);
    cluster.start(stayer);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.step_at(stayer), Step::Second);
    cluster.start(laggard);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.step_at(laggard), Step::Second);
    cluster.finish();
}

#[test]
fn a_data_center_that_is_down_can_be_retired() {
    for datacenters in [2, 3] {
        let (mut cluster, key) = (founded(datacenters, Shape::default(), 0), cart("ada"));
        cluster.save(A, &key, add("mug", 1));
        let down = running_in(&cluster, 1);
        down.iter().for_each(|it| cluster.crash(*it));
        cluster.run_for(seconds(10));
        cluster.change_datacenters(Retire, 1, A).unwrap();
        // Half of the members might be retiring the other half.
        if datacenters == 2 {
            cluster.run_for(seconds(60));
            assert_eq!(cluster.step_at(A), Step::Ordered);
            down.iter().for_each(|it| assert!(cluster.remove(*it, A)));
        }
        run_to(&mut cluster, Step::Done);
        cluster.run_for(seconds(5));
        let w = cluster.terms_at(A).w as u8;
        let write = cluster.save(A, &key, Write { w, ..add("pen", 1) });
        assert_eq!(cluster.says(write), "saved");
        assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen");
        cluster.finish();
    }
}

#[test]
fn a_join_waits_for_a_dead_member_while_a_data_center_is_filled() {
    let mut shop = Shop::new(
        3,
        Shape {
            partitions: 64,
            ..Shape::default()
        },
        0,
        false,
    );
    shop.cluster.crash(8);
    shop.cluster.run_for(seconds(10));
    shop.cluster.join_with_care(0);
    open(&mut shop.cluster, 3);
    shop.serve(150, None);
    assert_eq!(shop.cluster.step_at(A), Step::First);
    shop.finish();
    assert_eq!(shop.cluster.terms_at(A).replicas, 4);
}

#[test]
fn an_addition_can_be_called_off_at_any_step() {
    for step in [Step::Ordered, Step::First, Step::Second] {
        let (mut cluster, key) = (nine(), cart("ada"));
        cluster.save(A, &key, add("mug", 1));
        open(&mut cluster, 3);
        run_to(&mut cluster, step);
        cluster.change_datacenters(Retire, 3, A).unwrap();
        cluster.run_for(seconds(20));
        dismiss(&mut cluster, 3);
        cluster.finish();
        assert_eq!(
            (cluster.step_at(A), cluster.terms_at(A).seats),
            (Step::Done, 3)
        );
    }
}

#[test]
fn of_two_orders_that_cross_one_is_followed() {
    let mut cluster = nine();
    cluster.change_datacenters(Retire, 2, 1).unwrap();
    cluster.change_datacenters(Retire, 1, 2).unwrap();
    cluster.finish();
    assert_eq!(
        (cluster.step_at(A), cluster.terms_at(A).seats),
        (Step::Done, 2)
    );
}

#[test]
fn an_order_that_makes_no_sense_changes_nothing() {
    let mut cluster = founded(1, Shape::default(), 0);
    assert_eq!(
        cluster.change_datacenters(Add, 0, A),
        Err(WrongChange::Exists("a".into()))
    );
    assert_eq!(
        cluster.change_datacenters(Retire, 0, A),
        Err(WrongChange::Last("a".into()))
    );
    assert_eq!(
        cluster.change_datacenters(Retire, 1, A),
        Err(WrongChange::Unknown("b".into()))
    );
    cluster.change_datacenters(Add, 1, A).unwrap();
    assert_eq!(
        cluster.change_datacenters(Add, 2, A),
        Err(WrongChange::Busy("b".into()))
    );

    let mut cluster = Cluster::settled(
        Shape {
            r: 3,
            ..Shape::default()
        },
        0,
    );
    assert_eq!(
        cluster.change_datacenters(Add, 3, A),
        Err(WrongChange::Quorums(2, 2))
    );
}

fn grow_to_three(cluster: &mut Cluster) {
    for dc in [1, 2] {
        open(cluster, dc);
        run_to(cluster, Step::Done);
        cluster.settle();
    }
    assert_eq!(cluster.terms_at(A).w, 2);
}

fn write_alone(cluster: &mut Cluster) {
    cluster.isolate(&[A]);
    cluster.start(A);
    cluster.run_for(seconds(10));
    let write = cluster.begin(A, &cart("ada"), add("mug", 1));
    assert!(!matches!(cluster.wait(write), Outcome::Saved { .. }));
}

#[test]
fn a_cluster_that_is_put_back_to_before_it_grew_has_its_old_w() {
    let mut cluster = founded(
        1,
        Shape {
            nodes_per_dc: 6,
            ..Shape::default()
        },
        0,
    );
    let founders = cluster.hosts();
    let old = Vec::from_iter(founders.clone().map(|it| cluster.snapshot(it)));
    grow_to_three(&mut cluster);
    cluster.hosts().for_each(|it| cluster.crash(it));
    old.into_iter().for_each(|it| cluster.roll_back(it));
    founders.for_each(|it| cluster.start(it));
    cluster.run_for(seconds(10));
    let write = cluster.begin_unrecorded(
        A,
        cartwheel_protocol::Request::Write(
            cartwheel_protocol::Write::of(
                cart("ada"),
                cartwheel_protocol::Edit::Cart(vec![cartwheel_causal::Change::Add {
                    field: b"mug"[..].into(),
                    quantity: 1,
                }]),
            )
            .into(),
        ),
    );
    cluster.run_for(seconds(5));
    assert!(
        matches!(cluster.take_unrecorded(), Some((id, cartwheel_protocol::Reply::Saved(saved))) if id == write && !saved.degraded)
    );
}

#[test]
fn a_lone_node_on_an_empty_disk_saves_nothing_once_w_has_risen() {
    let mut cluster = founded(1, Shape::default(), 0);
    grow_to_three(&mut cluster);
    cluster.wipe(A);
    write_alone(&mut cluster);
}

#[test]
fn a_lone_node_on_a_disk_from_before_w_rose_saves_nothing() {
    let mut cluster = founded(1, Shape::default(), 0);
    let old = cluster.snapshot(A);
    grow_to_three(&mut cluster);
    cluster.roll_back(old);
    write_alone(&mut cluster);
}

/// They are most of the members that their disks list. The third, which is a seed, is out of reach, so only the note knows better.
#[test]
fn two_nodes_on_disks_from_before_w_rose_give_no_stale_strict_read() {
    let (key, mut cluster) = (cart("ada"), founded(1, Shape::default(), 0));
    let owner = cluster.owners(&key)[0];
    cluster.save(
        owner,
        &key,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    let founders = [owner, (owner + 1) % 3];
    let old = Vec::from_iter(founders.iter().map(|it| cluster.snapshot(*it)));
    grow_to_three(&mut cluster);
    let seen = cluster.read(A, &key);
    cluster.save(A, &key, remove(seen, "pen"));
    cluster.settle();
    founders.iter().for_each(|it| cluster.crash(*it));
    old.into_iter().for_each(|it| cluster.roll_back(it));
    cluster.isolate(&founders);
    founders.iter().for_each(|it| cluster.start(*it));
    cluster.run_for(seconds(10));
    let shown = crate::known_issues::read_strictly(&mut cluster, owner, &key, 1);
    assert_eq!(shown, "refused");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it has no vote"]
    fn one_of_four_owners_votes_after_a_restart_while_another_is_down() {
        let mut cluster = founded(
            2,
            Shape {
                replicas_per_dc: 2,
                ..Shape::default()
            },
            0,
        );
        let owners = cluster.owners(&cart("k"));
        cluster.crash(owners[3]);
        cluster.run_for(seconds(20));
        cluster.restart(owners[0]);
        cluster.run_for(seconds(60));
        assert_eq!(
            cluster.node(owners[0]).unwrap().status().catching_up,
            0,
            "it has no vote"
        );
    }

    #[test]
    #[should_panic = "was confirmed with w=2 when 1 disks had it"]
    fn a_lone_node_with_no_note_of_w_saves_nothing_once_that_has_risen() {
        let mut cluster = founded(1, Shape::default(), 0);
        let old = cluster.snapshot(A);
        grow_to_three(&mut cluster);
        cluster.roll_back(old);
        cluster.lose_founding_notes();
        write_alone(&mut cluster);
    }
}

fn of_many_partitions(datacenters: usize) -> Cluster {
    let shape = Shape {
        partitions: 64,
        ..Shape::default()
    };
    let mut cluster = founded(datacenters.min(3), shape, 0);
    for dc in 3..datacenters {
        open(&mut cluster, dc);
        run_to(&mut cluster, Step::Done);
        cluster.settle();
    }
    cluster
}

fn save(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let w = cluster.terms_at(host).w as u8;
    let write = cluster.save(host, key, Write { w, ..write });
    cluster.says(write)
}

fn shows_strictly(cluster: &mut Cluster, host: Host, key: &Key) -> String {
    let read = Read {
        r: cluster.terms_at(host).r as u8,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(host, key, read);
    cluster.says(read)
}

/// The read finds a request on one owner alone, and only one other is there to share it with.
#[test]
fn two_of_four_owners_read_a_cart_that_a_fallback_holds_too() {
    let (mut cluster, key) = (of_many_partitions(4), cart("ada"));
    let owners = cluster.owners(&key);
    let home = owners[0];
    // Reads ask the fallback of this write, since its backer stops.
    cluster.kill(owners[3]);
    cluster.isolate(&[owners[1]]);
    cluster.run_for(seconds(10));
    save(&mut cluster, owners[2], &key, add("mug", 1));
    cluster.kill(owners[2]);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    let mut swap = remove(cluster.read(home, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.store_only_on_coordinator(home, &key, Write { w: 3, ..swap });
    cluster.hold_if_any(move |it| it.from == home && it.may_bring_rows());
    cluster.mend_all();
    assert_eq!(shows_strictly(&mut cluster, home, &key), "1 pen");
    assert!(
        cluster
            .stored(owners[1], &key)
            .covers(&cluster.stored(home, &key))
    );
    cluster.finish();
}

fn stock(cluster: &mut Cluster) -> Vec<Key> {
    let keys = Vec::from_iter((0..60).map(|number| cart(&number.to_string())));
    for key in &keys {
        save(cluster, A, key, add("mug", 1));
    }
    keys
}

/// The moves to `slow` do not end, and only those and what `also` picks are held.
fn hold_moves(cluster: &mut Cluster, slow: &[Host], also: impl Fn(&Item) -> bool + 'static) {
    let slow = slow.to_vec();
    cluster.hold_if_any(move |it| slow.contains(&it.from) && it.is(Kind::Compare) || also(it));
}

/// No step is taken either.
fn stand_still(cluster: &mut Cluster, slow: &[Host]) {
    hold_moves(cluster, slow, |it| it.is(Kind::Ready));
    cluster.run_for(seconds(10));
}

/// A node joins each data center, and then the change is taken as far as `last`.
fn change_during_moves(datacenters: usize, verb: Verb, last: Step) {
    let mut cluster = of_many_partitions(datacenters);
    let keys = stock(&mut cluster);
    let joiners = Vec::from_iter((0..datacenters).map(|dc| cluster.join_with_care(dc)));
    stand_still(&mut cluster, &joiners);
    match verb {
        Add => open(&mut cluster, datacenters),
        Retire => (cluster.change_datacenters(verb, datacenters - 1, A)).unwrap(),
    }
    for (mugs, step) in (1..).zip(Step::ALL).filter(|(_, it)| *it <= last) {
        hold_moves(&mut cluster, &joiners, |_| false);
        run_to(&mut cluster, step);
        stand_still(&mut cluster, &joiners);
        assert_eq!(cluster.step_at(A), step);
        for key in &keys {
            let shown = shows_strictly(&mut cluster, A, key);
            assert_eq!(shown, format!("{mugs} mug"), "{datacenters}: {step:?}");
            save(&mut cluster, A, key, add("mug", 1));
        }
    }
    let votes = |it: &Host| cluster.node(*it).unwrap().voting_partitions().count();
    assert_eq!(joiners.iter().map(votes).sum::<usize>(), 0);
    cluster.finish();
}

#[test]
fn adding_a_data_center_during_moves_stops_no_reads() {
    (1..=3)
        .rev()
        .for_each(|it| change_during_moves(it, Add, Step::First));
}

/// From three or two, the last step waits for the moves, since a caretaker syncs with nobody.
#[test]
fn retiring_a_data_center_during_moves_stops_no_reads() {
    change_during_moves(4, Retire, Step::Done);
    change_during_moves(3, Retire, Step::Second);
    change_during_moves(2, Retire, Step::Second);
}

/// The write is full on two voters and a spare that has yet to vote. The spare's predecessor and the third voter lack it.
#[test]
fn the_previous_owner_of_a_spare_seat_makes_no_quorum() {
    let mut cluster = of_many_partitions(3);
    let keys = stock(&mut cluster);
    open(&mut cluster, 3);
    run_to(&mut cluster, Step::First);
    stand_still(&mut cluster, &[]);
    cluster.run_for(seconds(20));
    let joiner = cluster.join_with_care(3);
    stand_still(&mut cluster, &[joiner]);
    let moves = |it: &&Key| cluster.owners_at(A, it).contains(&joiner);
    let key = keys.iter().find(moves).unwrap();
    let [a, b, c, _] = cluster.owners_at(A, key)[..] else {
        unreachable!()
    };
    hold_moves(&mut cluster, &[joiner], move |it| {
        it.is(Kind::Ready) || it.to == c && (it.carries_write() || it.perhaps().carries_rows())
    });
    assert_eq!(save(&mut cluster, a, key, add("pen", 1)), "saved");
    [a, b].into_iter().for_each(|it| cluster.kill(it));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(c, key), "1 mug (degraded)");
    cluster.finish();
}
