//! Adds of one unit that race in one data center are each told a sum of their own.

use std::time::Duration;

use cartwheel_causal::Change;
use cartwheel_protocol::{Edit, Reply, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, cart, millis, seconds};

fn cluster() -> Cluster {
    let shape = Shape {
        watches_disks: false,
        partitions: 1,
        ..Shape::default()
    };
    Cluster::settled(shape, 1)
}

fn hosts_in(cluster: &Cluster, dc: usize) -> Vec<Host> {
    cluster.hosts().filter(|it| cluster.dc(*it) == dc).collect()
}

fn home_of(cluster: &Cluster, key: &Key) -> Host {
    let mut owners = cluster.owners(key).into_iter();
    owners.find(|it| cluster.dc(*it) == 0).unwrap()
}

fn add(key: &Key) -> Write {
    let (field, quantity) = (b"mug"[..].into(), 1);
    Write {
        report: true,
        takes_turn: true,
        ..Write::of(
            key.clone(),
            Edit::Cart(vec![Change::Add { field, quantity }]),
        )
    }
}

/// Sends them through each of a data center's nodes in turn, and gives the sums in the order of the adds.
fn race(cluster: &mut Cluster, adds: impl Iterator<Item = Write>, gap: Duration) -> Vec<u64> {
    let entries = hosts_in(cluster, 0).into_iter().cycle();
    let tickets = Vec::from_iter(adds.zip(entries).map(|(add, entry)| {
        // What reaches the home while it is busy is saved as one batch.
        let home = home_of(cluster, &add.key);
        if entry == home {
            cluster.run_for(gap / 8);
            cluster.pause(home);
            cluster.run_for(gap);
            cluster.resume(home);
        }
        cluster.begin_unrecorded(entry, Request::Write(add.into()))
    }));
    cluster.run_for(seconds(2));
    let mut sums = vec![0; tickets.len()];
    while let Some((ticket, reply)) = cluster.take_unrecorded() {
        let Reply::Saved(saved) = reply else {
            panic!("{reply:?}")
        };
        let place = tickets.iter().position(|it| *it == ticket).unwrap();
        sums[place] = saved.known.expect("a sum").quantity(b"mug");
    }
    sums
}

#[track_caller]
fn assert_counts_from(first: u64, mut sums: Vec<u64>) {
    sums.sort_unstable();
    assert_eq!(sums, Vec::from_iter((first..).take(sums.len())));
}

#[test]
fn adds_with_idempotency_keys_are_told_sums_of_their_own_even_beside_retries() {
    let (mut cluster, key) = (cluster(), cart("k"));
    let click = |number: u32| Write {
        idempotency_key: Some(number.to_string().into()),
        ..add(&key)
    };
    assert_eq!(race(&mut cluster, (0..1).map(click), millis(0)), [1]);
    // Every fourth is a retry of that one.
    let clicks = (1..=80).map(|it| if it % 4 == 0 { 0 } else { it });
    let sums = race(&mut cluster, clicks.clone().map(click), millis(0));
    let of_new_ones = sums.into_iter().zip(clicks).filter(|(_, click)| *click > 0);
    assert_counts_from(2, of_new_ones.map(|(sum, _)| sum).collect());
    assert!(cluster.counters().get("shared_writes") > 0);
}

#[test]
fn an_add_that_goes_round_again_for_a_new_deadline_stays_in_the_sums_of_later_ones() {
    let mut cluster = cluster();
    for round in 0..200 {
        let key = cart(&format!("k{round}"));
        let adds = (0..60).map(|number| Write {
            lifetime: (number == round % 3).then_some(seconds(3600)),
            ..add(&key)
        });
        let gap = Duration::from_micros(100 * round);
        assert_counts_from(1, race(&mut cluster, adds, gap));
    }
    assert!(cluster.counters().get("writes_amended") > 0);
}

#[test]
fn adds_are_told_sums_of_their_own_while_their_home_catches_up() {
    let mut cluster = cluster();
    let home = home_of(&cluster, &cart("k"));
    cluster.isolate(&hosts_in(&cluster, 2));
    cluster.hold(move |item| item.to == home && item.is_background());
    cluster.wipe(home);
    cluster.start(home);
    cluster.run_for(seconds(5));
    for round in 0..20 {
        let key = cart(&format!("k{round}"));
        let adds = (0..30).map(|_| add(&key));
        assert_counts_from(1, race(&mut cluster, adds, millis(round)));
    }
    assert!(cluster.counters().get("recounts") > 0);
}
