//! A write is refused or waits, or a node never comes to vote, although enough nodes are in reach.

use std::time::Duration;

use cartwheel_checker::OperationId;
use cartwheel_sim::{Cluster, Cpu, Shape, SlowLink, add, cart, millis, seconds};

use super::{A, B, C, answer_to, at_snapshot, cluster_of, read_strictly, shape};

/// No message is lost.
#[test]
#[should_panic = "a write was refused with every node in reach"]
fn a_write_waits_for_a_link_that_has_suddenly_become_very_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.slow_links_of(
        &[B, C],
        SlowLink {
            delay: seconds(5),
            ..SlowLink::default()
        },
    );
    let answer = answer_to(&mut cluster, A, &key, add("mug", 1));
    assert_ne!(
        answer, "refused",
        "a write was refused with every node in reach"
    );
}

#[test]
#[should_panic = "the node has not caught up"]
fn a_node_on_which_an_event_takes_two_seconds_catches_up() {
    let (key, mut cluster) = (
        cart("k"),
        Cluster::settled(
            Shape {
                partitions: 1,
                ..shape(1)
            },
            0,
        ),
    );
    cluster.crash(C);
    cluster.save(A, &key, add("mug", 1));
    cluster.start(C);
    cluster.starve(
        C,
        Cpu {
            per_event: millis(2200),
            ..Cpu::default()
        },
    );
    cluster.run_for(seconds(7200));
    let status = cluster.node(C).unwrap().status();
    assert_eq!(status.catching_up, 0, "the node has not caught up");
}

pub fn assert_saved_in_time(cluster: &mut Cluster, write: OperationId) {
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    let write = cluster.operation(write);
    let took = Duration::from_nanos(write.end - write.start);
    assert!(took <= seconds(2), "the write took over 2 s: {took:?}");
}

/// It waits for the silence of the process that had its name, although it could pass the write on.
#[test]
#[should_panic = "the write took over 2 s"]
fn a_node_that_takes_its_name_at_a_new_address_saves_a_write_in_time() {
    let mut cluster = cluster_of(2);
    cluster.crash(B);
    let successor = cluster.replace(B);
    cluster.run_for(millis(200));
    let write = cluster.begin(successor, &cart("k"), add("mug", 1));
    assert_saved_in_time(&mut cluster, write);
}

/// The peers are back, behind a round trip of 4 s. The same write is saved over that link if they were never away.
pub fn write_as_peers_return(leave: fn(&mut Cluster), come_back: fn(&mut Cluster)) {
    let [control, answer] = [false, true].map(|were_away| {
        let mut cluster = cluster_of(1);
        if were_away {
            leave(&mut cluster);
            cluster.run_for(seconds(30));
            come_back(&mut cluster);
        }
        let link = SlowLink {
            delay: seconds(2),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[A], link);
        answer_to(&mut cluster, A, &cart("k"), add("mug", 1))
    });
    assert_eq!(control, "saved");
    assert_ne!(
        answer, "refused",
        "the peers were back and had no time to answer"
    );
}

#[test]
#[should_panic = "the peers were back and had no time to answer"]
fn a_write_just_after_a_heal_waits_for_a_slow_link() {
    write_as_peers_return(|cluster| _ = cluster.isolate(&[A]), Cluster::mend_all);
}

/// The owner cannot tell the jump from a revert, and does not vote until it has caught up.
#[test]
#[should_panic = "a read of every owner was degraded"]
fn a_read_of_every_owner_is_not_degraded_after_an_owners_clock_has_jumped() {
    let degraded = crate::catching_up::degraded_reads_after_a_jump(3);
    assert_eq!(degraded, 0, "a read of every owner was degraded");
}

/// The sleeper cannot tell the dead owner from a slow witness of a revert.
#[test]
#[should_panic = "the pause cost more than a round trip"]
fn a_pause_costs_a_read_only_a_round_trip_although_an_owner_dies_meanwhile() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.pause(A);
    cluster.crash(B);
    cluster.run_for(seconds(5));
    cluster.resume(A);
    let began = cluster.now();
    assert_eq!(read_strictly(&mut cluster, A, &key, 2), "1 pen");
    assert_pause_was_cheap(cluster.now() - began);
}

/// The dead member may have become a holder, so the sleeper waits until it is silent.
#[test]
#[should_panic = "the pause cost more than a round trip"]
fn a_pause_costs_a_read_only_a_round_trip_although_a_stranger_dies_meanwhile() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 3);
    let sleeper = cluster.owners(&key)[0];
    cluster.pause(sleeper);
    cluster.crash(crate::neighbours(&cluster, sleeper)[0]);
    cluster.run_for(seconds(5));
    cluster.resume(sleeper);
    let began = cluster.now();
    assert_eq!(read_strictly(&mut cluster, sleeper, &key, 2), "1 pen");
    assert_pause_was_cheap(cluster.now() - began);
}

/// Its quantity is a read.
#[test]
#[should_panic = "the pause cost more than a round trip"]
fn a_pause_costs_an_add_only_a_round_trip_although_an_owner_dies_meanwhile() {
    let mut cluster = at_snapshot(&cart("k"), 1);
    cluster.pause(A);
    cluster.crash(B);
    cluster.run_for(seconds(5));
    cluster.resume(A);
    let began = cluster.now();
    cluster.save(A, &cart("other"), add("mug", 1));
    assert_pause_was_cheap(cluster.now() - began);
}

fn assert_pause_was_cheap(took: Duration) {
    assert!(
        took < millis(700),
        "the pause cost more than a round trip: {took:?}"
    );
}

/// The write must wait for that member, or a strict read there would miss it.
#[test]
#[should_panic = "the write took over 2 s"]
fn a_degraded_write_is_saved_in_time_although_a_member_is_very_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let link = SlowLink {
        delay: millis(1500),
        creep: seconds(10),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&crate::neighbours(&cluster, c)[..1], link);
    cluster.run_for(seconds(40));
    [b, c].into_iter().for_each(|owner| cluster.crash(owner));
    let write = cluster.begin(a, &key, add("mug", 1));
    assert_saved_in_time(&mut cluster, write);
}

#[test]
#[should_panic = "the write took over 2 s"]
fn a_degraded_write_is_saved_in_time_although_a_further_member_dies_meanwhile() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let [further, _] = crate::neighbours(&cluster, c);
    [b, c].into_iter().for_each(|owner| cluster.crash(owner));
    let write = cluster.begin(a, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    cluster.crash(further);
    assert_saved_in_time(&mut cluster, write);
}

/// The peers have started within what looks like a pause of 45 days, so the node catches up. Only those processors count
/// that are fast enough without the jump.
#[test]
#[should_panic = "the jump made a write late"]
fn a_starved_node_saves_writes_in_time_after_a_jump_of_its_clock() {
    let slowest_write = |per_event: Duration, seed: u64, has_jump: bool| {
        let mut cluster = Cluster::settled(shape(3), seed);
        cluster.hosts().for_each(|host| cluster.restart(host));
        cluster.settle();
        cluster.starve(
            A,
            Cpu {
                per_event,
                ..Cpu::default()
            },
        );
        cluster.run_for(seconds(5));
        if has_jump {
            cluster.jump_clock(A, seconds(45 * 86_400));
        }
        let times = (0..50).map(|number| {
            cluster.run_for(millis(100));
            let began = cluster.now();
            cluster.save(A, &cart(&(number % 7).to_string()), add("mug", 1));
            cluster.now() - began
        });
        times.max().unwrap()
    };
    // The order in which messages queue decides, so the story is told several times.
    for (seed, per_event) in (0..8).flat_map(|seed| (7..=12).map(move |it| (seed, millis(it)))) {
        let [usual, took] = [false, true].map(|has_jump| slowest_write(per_event, seed, has_jump));
        assert!(
            usual > seconds(2) || took <= seconds(2),
            "the jump made a write late: {took:?}, against {usual:?}"
        );
    }
}

/// It must get the member list before it can begin to find the dead member silent.
#[test]
#[should_panic = "were healthy"]
fn a_node_that_has_just_started_on_an_empty_disk_takes_a_degraded_write_in_time() {
    for phase in (0..1000).step_by(50) {
        let audited = Shape {
            audit: true,
            ..shape(1)
        };
        let mut cluster = Cluster::settled(audited, 0);
        cluster.wipe(A);
        cluster.run_for(millis(1500 + phase));
        cluster.crash(C);
        cluster.start(A);
        cluster.save(B, &cart("k"), add("mug", 1));
    }
}

#[test]
#[should_panic = "the join hangs"]
fn a_join_ends_after_a_power_cut_although_one_stranger_leaves_and_another_stays_dead() {
    crate::newcomers::cut_the_power_in_a_join(|cluster, key| {
        let leaver = crate::neighbours(cluster, cluster.owners(key)[2])[0];
        assert!(cluster.leave(leaver, leaver));
        cluster.run_for(seconds(5));
    });
}

#[test]
#[should_panic = "the add has no quantity"]
fn an_add_is_told_its_quantity_although_its_owners_have_all_just_restarted() {
    let mut cluster = cluster_of(1);
    [A, B, C].into_iter().for_each(|it| cluster.restart(it));
    let added = cluster.save(A, &cart("k"), add("mug", 1));
    let reported = cluster.operation(added).reported;
    assert_eq!(reported.expect("the add has no quantity"), 1);
}
