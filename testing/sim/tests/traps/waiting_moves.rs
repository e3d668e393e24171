//! A join or a leave waits for absent owners, and the previous owner votes meanwhile.

use cartwheel_protocol::Kind;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Meaning, Shape, add, cart, seconds};

const A: Host = 0;
const B: Host = 1;
const THIRD_DATACENTER: [Host; 3] = [2, 5, 8];

/// Nine nodes or more, with carts in most partitions.
fn stocked(extra_nodes: [usize; 3]) -> (Cluster, Vec<Key>) {
    let shape = Shape {
        partitions: 64,
        extra_nodes,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let keys = Vec::from_iter((0..100).map(|number| cart(&number.to_string())));
    keys.iter()
        .for_each(|key| _ = cluster.save(A, key, add("mug", 1)));
    (cluster, keys)
}

#[track_caller]
fn assert_all_readable(cluster: &mut Cluster, keys: &[Key]) {
    for key in keys {
        assert_eq!(cluster.shows(A, key), "1 mug");
    }
}

fn owned(cluster: &Cluster, host: Host) -> usize {
    cluster.node(host).unwrap().status().owned_partitions
}

/// Nobody has noticed the outage yet.
#[test]
fn a_join_waits_out_an_outage_and_stops_no_reads() {
    for more_in_third in [0, 12] {
        let (mut cluster, keys) = stocked([0, 0, more_in_third]);
        let joiner = cluster.join_with_care(0);
        cluster.isolate(&Vec::from_iter(
            cluster.hosts().filter(|it| cluster.dc(*it) == 2),
        ));
        cluster.run_for(seconds(20));
        cluster.restart(joiner);
        cluster.run_for(seconds(20));
        assert_all_readable(&mut cluster, &keys);
        assert!(!cluster.node(joiner).unwrap().status().settled);
        assert_eq!(owned(&cluster, joiner), 0);
        cluster.finish();
        assert!(owned(&cluster, joiner) > 0);
    }
}

#[test]
fn a_joiner_that_takes_itself_for_a_founder_is_told_to_wait() {
    let (mut cluster, keys) = stocked([0; 3]);
    THIRD_DATACENTER
        .into_iter()
        .for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(20));
    cluster.lose_founding_notes();
    let joiner = cluster.join_with_care(0);
    cluster.run_for(seconds(20));
    assert_all_readable(&mut cluster, &keys);
    assert_eq!(owned(&cluster, joiner), 0);
    cluster.finish();
    assert!(owned(&cluster, joiner) > 0);
}

#[test]
fn a_leave_waits_out_an_outage_and_its_node_can_restart_meanwhile() {
    let (mut cluster, keys) = stocked([0; 3]);
    cluster.isolate(&THIRD_DATACENTER);
    cluster.run_for(seconds(20));
    assert!(cluster.leave(B, A));
    cluster.join_with_care(1);
    cluster.isolate(&THIRD_DATACENTER);
    cluster.run_for(seconds(10));
    assert_all_readable(&mut cluster, &keys);
    cluster.restart(B);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.node(B).unwrap().status().catching_up, 0);
    assert_all_readable(&mut cluster, &keys);
    cluster.finish();
    assert!(cluster.node(B).is_none());
}

#[test]
fn one_dead_member_holds_up_only_its_own_partitions() {
    let (mut cluster, keys) = stocked([0; 3]);
    cluster.crash(THIRD_DATACENTER[2]);
    let joiner = cluster.join_with_care(0);
    cluster.run_for(seconds(30));
    assert_all_readable(&mut cluster, &keys);
    let at_first = owned(&cluster, joiner);
    assert_eq!(
        cluster.node(joiner).unwrap().voting_partitions().count(),
        at_first
    );
    assert!(cluster.remove(THIRD_DATACENTER[2], A));
    cluster.finish();
    assert!(0 < at_first && at_first < owned(&cluster, joiner));
}

/// A joiner in each of two data centers waits out an outage of the third, with writes on both sides. They take the same partitions.
fn with_waiting_mirrors() -> (Cluster, [Host; 2]) {
    let (mut cluster, keys) = stocked([0; 3]);
    let joiners = [0, 1].map(|dc| cluster.join_with_care(dc));
    cluster.isolate(&THIRD_DATACENTER);
    cluster.run_for(seconds(20));
    for key in &keys {
        for entry in [A, THIRD_DATACENTER[0]] {
            cluster.save(entry, key, add("pen", 1));
        }
    }
    (cluster, joiners)
}

#[test]
fn moves_that_have_waited_out_an_outage_take_one_voter_at_a_time() {
    let (mut cluster, joiners) = with_waiting_mirrors();
    cluster.hold(move |it| it.is(Kind::Compare) && joiners.contains(&it.from));
    cluster.mend_all();
    cluster.run_for(seconds(60));
    assert_eq!(joiners.map(|it| owned(&cluster, it) > 0), [true, false]);
    cluster.release();
    cluster.finish();
}

#[test]
fn they_do_not_wait_for_a_full_disk_to_catch_up() {
    let (mut cluster, joiners) = with_waiting_mirrors();
    THIRD_DATACENTER
        .into_iter()
        .for_each(|it| cluster.run_short_of_room(it));
    cluster.mend_all();
    cluster.run_for(seconds(60));
    assert!(joiners.iter().any(|it| owned(&cluster, *it) > 0));
}

/// An open bug: with no outage to wait for, they take the same partitions at once, and leave those no voter.
#[test]
#[should_panic = "writes are degraded with every node in reach"]
fn joins_in_every_data_center_at_once_take_one_voter_at_a_time() {
    let (mut cluster, keys) = stocked([0; 3]);
    let joiners = [0, 1, 2].map(|dc| cluster.join_with_care(dc));
    cluster.hold(move |it| it.is(Kind::Compare) && joiners.contains(&it.from));
    cluster.run_for(seconds(20));
    let before = cluster.counters().get("degraded_writes");
    for key in &keys {
        cluster.save(A, key, add("pen", 1));
    }
    assert_eq!(
        cluster.counters().get("degraded_writes"),
        before,
        "writes are degraded with every node in reach"
    );
}

#[test]
fn they_also_wait_for_the_owners_to_catch_up_but_not_for_ever() {
    let (mut cluster, joiners) = with_waiting_mirrors();
    cluster.hold(|item| item.means(Meaning::PullsRows));
    cluster.mend_all();
    cluster.run_for(seconds(60));
    assert!(joiners.iter().all(|it| owned(&cluster, *it) == 0));
    cluster.run_for(seconds(3600));
    assert!(joiners.iter().all(|it| owned(&cluster, *it) > 0));
    cluster.release();
    cluster.finish();
}

#[test]
fn a_joiner_goes_on_waiting_when_it_hears_of_a_joiner_beyond_the_cut() {
    let (mut cluster, joiners) = with_waiting_mirrors();
    cluster.join_with_care(2);
    let sides = |it: &Cluster| Vec::from_iter(it.hosts().filter(|host| it.dc(*host) == 2));
    cluster.mend_all();
    cluster.isolate(&sides(&cluster));
    cluster.run_for(seconds(20));
    cluster.hold(|item| item.means(Meaning::PullsRows));
    cluster.mend_all();
    cluster.run_for(seconds(20));
    assert!(joiners.iter().all(|it| owned(&cluster, *it) == 0));
    cluster.release();
    cluster.finish();
}

/// Each change of the ring would begin their handover again.
#[test]
fn they_wait_for_the_hints_too() {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 16,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let joiner = cluster.join_with_care(0);
    cluster.isolate(&[2]);
    cluster.run_for(seconds(20));
    for number in 0..100 {
        cluster.save(A, &cart(&number.to_string()), add("pen", 1));
    }
    cluster.hold(move |it| it.means(Meaning::Releases) && it.to == joiner);
    cluster.mend_all();
    cluster.run_for(seconds(5));
    // Under a new member list, nobody remembers which owner has been away.
    cluster.join(1);
    cluster.run_for(seconds(60));
    assert!(cluster.node(joiner).unwrap().status().hints > 0);
    assert_eq!(owned(&cluster, joiner), 0);
    cluster.release();
    cluster.finish();
}

/// It cannot tell at first that it is no joiner.
#[test]
fn a_member_on_an_empty_disk_keeps_its_partitions_in_an_outage() {
    let (mut cluster, keys) = stocked([0; 3]);
    let before = owned(&cluster, B);
    cluster.isolate(&THIRD_DATACENTER);
    cluster.run_for(seconds(20));
    cluster.wipe(B);
    cluster.start(B);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.node(B).unwrap().voting_partitions().count(), before);
    assert_all_readable(&mut cluster, &keys);
    cluster.finish();
}

mod known_issues {
    use cartwheel_ring::{Step, Verb};
    use cartwheel_sim::{Cluster, cart, seconds};

    #[test]
    #[should_panic = "it counted only once the node was back"]
    fn a_data_center_is_added_while_one_node_is_down() {
        let (mut cluster, [asked, absent, _]) = crate::nine(&cart("ada"));
        cluster.crash(absent);
        cluster.change_datacenters(Verb::Add, 3, asked).unwrap();
        cluster.run_for(seconds(1));
        (0..3).for_each(|_| _ = cluster.join_with_care(3));
        let counts = |it: &Cluster| it.step_at(asked) >= Step::Second;
        let has_counted = cluster.run_until(seconds(120), counts);
        cluster.restart(absent);
        assert!(cluster.run_until(seconds(120), counts));
        assert!(has_counted, "it counted only once the node was back");
    }
}
