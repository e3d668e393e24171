//! Nodes that mostly wait for a processor, and are told so by their kernels.

use std::time::Duration;

use cartwheel_checker::OperationId;
use cartwheel_protocol::Reads;
use cartwheel_sim::{Cluster, Cpu, Host, Kind, Shape, add, cart, millis, seconds};

const WINDOW: Duration = millis(100);

fn thirty() -> Cluster {
    let shape = Shape {
        nodes_per_dc: 10,
        partitions: 256,
        watches_disks: false,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.run_for(seconds(30));
    cluster
}

/// Each of `hosts` runs for one part in `sharers` of the time.
fn run_starved(cluster: &mut Cluster, hosts: &[Host], sharers: u32, time: Duration) {
    for _ in 0..time.as_millis() / WINDOW.as_millis() {
        for &host in hosts {
            cluster.note_starvation(host, WINDOW, WINDOW - WINDOW / sharers);
        }
        cluster.run_for(WINDOW);
    }
}

/// Thirty nodes share a processor on which an event takes a quarter of a millisecond.
#[test]
fn starved_nodes_make_no_holders() {
    let mut cluster = thirty();
    let hosts = Vec::from_iter(cluster.hosts());
    let cpu = Cpu {
        per_event: Duration::from_micros(30 * 250),
        ..Cpu::default()
    };
    hosts.iter().for_each(|it| cluster.starve(*it, cpu));
    run_starved(&mut cluster, &hosts, 30, WINDOW);
    let begin =
        |number: usize| cluster.begin(number % 30, &cart(&number.to_string()), add("mug", 1));
    let writes = Vec::from_iter((0..450).map(begin));
    run_starved(&mut cluster, &hosts, 30, seconds(25));
    assert!(writes.iter().all(|it| cluster.says(*it) == "saved"));
    assert_eq!(cluster.counters().get("episodes"), 0);
}

const NINETY: usize = 90;

/// Ninety nodes with processors of their own, which are slow in different degrees, so that some always look better than others.
/// They are sent `writes`, one each millisecond, and run for so many `windows` in all.
fn overloaded(writes: usize, windows: usize, are_told: bool) -> (Cluster, Vec<OperationId>) {
    let shape = Shape {
        nodes_per_dc: NINETY / 3,
        partitions: 512,
        reads: Reads::Quorum,
        watches_disks: false,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.run_for(seconds(30));
    for host in 0..NINETY {
        let cpu = Cpu {
            per_event: millis(1 + host as u64 * 7 % 11),
            ..Cpu::default()
        };
        cluster.starve(host, cpu);
    }
    let mut begun = Vec::new();
    for _ in 0..windows {
        for host in (0..NINETY).filter(|_| are_told) {
            cluster.note_load(host, WINDOW);
        }
        for _ in 0..WINDOW.as_millis() {
            if begun.len() < writes {
                let key = cart(&begun.len().to_string());
                let entry = cluster.owners(&key)[begun.len() % 3];
                begun.push(cluster.begin(entry, &key, add("mug", 1)));
            }
            cluster.run_for(millis(1));
        }
    }
    (cluster, begun)
}

/// With their clocks at the full rate, most of these writes still waited after 20 s, and there were 200 episodes.
#[test]
fn saturated_nodes_make_few_holders_and_soon_work_off_a_flood() {
    let (cluster, writes) = overloaded(3600, 150, true);
    assert!(writes.iter().all(|it| cluster.outcome(*it).is_some()));
    assert!(writes.iter().all(|it| cluster.says(*it) == "saved"));
    assert!(cluster.counters().get("episodes") < 20);
}

/// No kernel tells them, as when a hypervisor takes the time. When any two prompt members would do, about 80 episodes began.
#[test]
fn late_writes_in_an_overload_turn_short_only_for_prompt_stand_ins() {
    let (cluster, _) = overloaded(3600, 50, false);
    let episodes = cluster.counters().get("episodes");
    assert!((1..55).contains(&episodes), "{episodes} episodes");
}

/// Its clients' reads are dear until it votes, so it would stay saturated.
#[test]
fn a_saturated_joiner_moves_in_at_the_usual_pace() {
    let mut cluster = thirty();
    for number in 0..3000 {
        let key = cart(&number.to_string());
        cluster.begin(cluster.owners(&key)[0], &key, add(&"mug".repeat(80), 1));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(5));
    let joiner = cluster.join(0);
    cluster.run_until(seconds(5), |it| {
        (it.node(joiner)).is_some_and(|it| it.is_founded() && it.status().owned_partitions > 0)
    });
    for _ in 0..100 {
        cluster.note_saturation(joiner, WINDOW);
        cluster.run_for(WINDOW);
    }
    let status = cluster.node(joiner).unwrap().status();
    assert!(status.owned_partitions > 0);
    assert_eq!(status.catching_up, 0);
}

#[test]
fn a_starved_holder_is_known_within_two_seconds_of_a_heal() {
    let (key, mut cluster) = (cart("k"), thirty());
    let owners = cluster.owners(&key);
    let (holder, reader) = (owners[2], owners[0]);
    let everybody = Vec::from_iter(cluster.hosts());
    let away = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(holder)),
    );
    cluster.isolate(&away);
    cluster.save(holder, &key, add("mug", 1));
    cluster.run_for(seconds(20));
    run_starved(&mut cluster, &everybody, 100, seconds(2));
    cluster.hold_if_any(|item| item.is_background());
    cluster.mend_all();
    run_starved(&mut cluster, &everybody, 100, seconds(2));
    assert_eq!(cluster.shows(reader, &key), "1 mug");
}

#[test]
fn a_node_that_wakes_asks_many_silent_members_less_and_less_often() {
    let mut cluster = thirty();
    cluster.pause(0);
    cluster.run_for(seconds(3));
    cluster.isolate(&[0]);
    cluster.resume(0);
    cluster.run_for(seconds(9));
    let checks = cluster.sent(Kind::Check).messages;
    assert!(checks < 1000, "{checks} questions");
}
