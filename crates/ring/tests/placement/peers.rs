//! How many peers a node shares its partitions with, and what follows when nodes fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cartwheel_ring::{Layout, Member, Members, NodeId, Phase, Ring};
use fastrand::Rng;

use crate::{join, layout, member};

const DATACENTERS: [&str; 3] = ["east", "central", "west"];

/// The members of each data center have the numbers from 0 up.
fn sized(sizes: [usize; 3]) -> Members {
    DATACENTERS
        .iter()
        .zip(sizes)
        .flat_map(|(dc, size)| (0..size).map(|n| member(dc, n)))
        .collect()
}

/// Placement between the two ends. Each data center's numbers are divided into groups of `size`, and a partition's
/// owner in a further data center is any member of its mirror's group. A size of 1 gives mirrors, and one group of all
/// the members is the same as having unrelated rings.
fn copysets(layout: &Layout, size: usize) -> Vec<Vec<NodeId>> {
    let (ring, mut rng) = (Ring::new(layout, &sized([200; 3])), Rng::with_seed(0));
    let owners = |partition| {
        let first = ring.owners(partition)[0];
        let group = ring.number_of(first).unwrap() as usize / size * size;
        let others = DATACENTERS[1..]
            .iter()
            .map(|dc| member(dc, group + rng.usize(..size)).id());
        Vec::from_iter([first].into_iter().chain(others))
    };
    layout.all_partitions().map(owners).collect()
}

fn owner_sets(layout: &Layout, members: &Members) -> Vec<Vec<NodeId>> {
    let ring = Ring::new(layout, members);
    layout
        .all_partitions()
        .map(|partition| ring.owners(partition).to_vec())
        .collect()
}

/// What follows from every partition's owners.
struct Spread {
    median_peers: usize,
    most_peers: usize,
    /// Of all that a node sends to other owners, the percentage that goes to its two busiest peers.
    percent_to_two_busiest: usize,
    /// The distinct sets of owners. A write is lost only if all of one set are.
    copysets: usize,
}

fn spread(story: &str, owner_sets: &[Vec<NodeId>]) -> Spread {
    let mut shared = BTreeMap::<NodeId, BTreeMap<NodeId, usize>>::new();
    for owners in owner_sets {
        for (owner, peer) in owners
            .iter()
            .flat_map(|owner| owners.iter().map(move |peer| (owner, peer)))
        {
            if owner != peer {
                *shared.entry(*owner).or_default().entry(*peer).or_default() += 1;
            }
        }
    }
    let mut peers = Vec::from_iter(shared.values().map(BTreeMap::len));
    peers.sort_unstable();
    let (mut busiest, mut all) = (0, 0);
    for by_peer in shared.values() {
        let mut counts = Vec::from_iter(by_peer.values().copied());
        counts.sort_unstable();
        busiest += counts.iter().rev().take(2).sum::<usize>();
        all += counts.iter().sum::<usize>();
    }
    let spread = Spread {
        median_peers: peers[peers.len() / 2],
        most_peers: peers[peers.len() - 1],
        percent_to_two_busiest: 100 * busiest / all,
        copysets: BTreeSet::from_iter(owner_sets).len(),
    };
    let Spread {
        median_peers,
        most_peers,
        percent_to_two_busiest,
        copysets,
    } = spread;
    println!(
        "| {story} | {median_peers} | {most_peers} | {percent_to_two_busiest}% | {copysets} |"
    );
    spread
}

#[test]
fn a_node_has_two_peers_in_equal_data_centers_and_mostly_talks_to_two_in_unequal_ones() {
    let layout = layout(&DATACENTERS, 1);
    println!("| Members | Peers, median | Most | Sent to the two busiest | Copysets |");
    let of = |sizes| spread(&format!("{sizes:?}"), &owner_sets(&layout, &sized(sizes)));
    for size in [3, 20, 200] {
        let equal = of([size; 3]);
        assert_eq!((equal.most_peers, equal.copysets), (2, size));
        assert!(of([size, size - 1, size]).median_peers <= 4);
    }
    assert!(of([200, 190, 210]).percent_to_two_busiest >= 90);
    for size in [2, 4, 10, 200] {
        spread(
            &format!("600, in groups of {size}"),
            &copysets(&layout, size),
        );
    }
}

#[test]
fn replacing_every_node_in_turn_leaves_the_mirrors_together() {
    let layout = layout(&DATACENTERS, 1);
    // Only the last ring is looked at, so those on the way are drawn small.
    let small = Layout {
        partitions: 1,
        ..layout.clone()
    };
    for (story, joins_first) in [
        ("each leaves first", false),
        ("each successor joins first", true),
    ] {
        let (mut members, mut rng) = (sized([200; 3]), Rng::with_seed(0));
        let mut old = Vec::from_iter(members.all().map(|(_, member)| member.clone()));
        rng.shuffle(&mut old);
        for leaver in old {
            let successor = Member::new(&format!("{:08x}", rng.u32(..)), &leaver.dc);
            if joins_first {
                join(&small, &mut members, successor.clone());
            }
            members.merge(Arc::new(Member {
                phase: Phase::Left,
                ..(*leaver).clone()
            }));
            if !joins_first {
                join(&small, &mut members, successor);
            }
        }
        let spread = spread(
            &format!("600, all replaced; {story}"),
            &owner_sets(&layout, &members),
        );
        assert!(spread.percent_to_two_busiest >= if joins_first { 95 } else { 100 });
    }
}

#[test]
fn a_dead_nodes_hints_are_spread_over_many_fallbacks() {
    let (layout, dead) = (layout(&DATACENTERS, 1), member("east", 7).id());
    let ring = Ring::new(&layout, &sized([200; 3]));
    let mut taken = BTreeMap::<NodeId, usize>::new();
    for partition in layout
        .all_partitions()
        .filter(|partition| ring.owners(*partition).contains(&dead))
    {
        let fallback = ring
            .fallbacks(0, partition, &[], |node| node != dead)
            .next()
            .unwrap();
        *taken.entry(fallback).or_default() += 1;
    }
    let (owned, most) = (
        taken.values().sum::<usize>(),
        *taken.values().max().unwrap(),
    );
    println!(
        "{} fallbacks take a dead node's {owned} partitions, and none more than {most}",
        taken.len()
    );
    assert!(most <= owned / 10);
}
