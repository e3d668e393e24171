//! Copies in one data center share a machine, or a rack, only when there is no other.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{Member, Members, NodeId, Partition, Ring, SLOTS};

use crate::{layout, member};

/// Consecutive numbers share a machine, and consecutive machines a rack.
fn housed(
    dc: &str,
    count: usize,
    per_machine: usize,
    per_rack: usize,
) -> impl Iterator<Item = Member> {
    (0..count).map(move |number| Member {
        machine: (number / per_machine).to_string(),
        rack: Some((number / per_rack).to_string()),
        ..member(dc, number)
    })
}

/// How many machines and how many racks these nodes are on.
fn extent(members: &Members, nodes: &[NodeId]) -> [usize; 2] {
    let records = || nodes.iter().map(|node| members.get(*node).unwrap());
    [
        BTreeSet::from_iter(records().map(|member| &member.machine)).len(),
        BTreeSet::from_iter(records().map(|member| &member.rack)).len(),
    ]
}

#[test]
fn owners_are_on_as_many_machines_and_racks_as_there_are() {
    let layout = layout(&["east"], 3);
    for (count, per_machine, per_rack, expected) in [
        (200, 10, 40, [3, 3]),
        (200, 10, 100, [3, 2]),
        (200, 100, 200, [2, 1]),
        (200, 200, 200, [1, 1]),
        // The member that has a machine to itself owns everything, however full that makes it.
        (9, 8, 9, [2, 1]),
    ] {
        let members = Members::from_iter(housed("east", count, per_machine, per_rack));
        let ring = Ring::new(&layout, &members);
        for owners in layout
            .all_partitions()
            .map(|partition| ring.owners(partition))
        {
            assert_eq!(BTreeSet::from_iter(owners.iter()).len(), 3);
            assert_eq!(
                extent(&members, &owners),
                expected,
                "{per_machine} to a machine, {per_rack} to a rack"
            );
        }
    }
}

#[test]
fn keeping_owners_apart_leaves_the_load_even_and_most_mirrors_together() {
    let layout = layout(&["east", "west"], 2);
    let members = Members::from_iter(housed("east", 200, 10, 40).chain(housed("west", 200, 7, 49)));
    let ring = Ring::new(&layout, &members);
    let (mut loads, mut parted) = (BTreeMap::<NodeId, usize>::new(), 0);
    for owners in layout
        .all_partitions()
        .map(|partition| ring.owners(partition))
    {
        owners
            .iter()
            .for_each(|owner| *loads.entry(*owner).or_default() += 1);
        assert_eq!(ring.number_of(owners[0]), ring.number_of(owners[2]));
        parted += usize::from(ring.number_of(owners[1]) != ring.number_of(owners[3]));
    }
    let fullest = (loads.values().max().unwrap() * 200) as f64 / f64::from(SLOTS) / 2.0;
    let percent_parted = 100 * parted / usize::from(SLOTS);
    println!(
        "the fullest holds {fullest:.3} x the mean; {percent_parted}% of second owners are not mirrors"
    );
    assert!(fullest <= 1.21 && percent_parted < 33);
}

#[test]
fn fallbacks_keep_apart_from_the_holders_and_from_each_other() {
    let layout = layout(&["east"], 1);
    let members = Members::from_iter(housed("east", 12, 2, 4));
    let ring = Ring::new(&layout, &members);
    for partition in layout.all_partitions().step_by(64) {
        let mut holders = ring.owners(partition).to_vec();
        holders.extend(ring.fallbacks(0, partition, &holders, |_| true));
        assert_eq!(BTreeSet::from_iter(&holders).len(), 12);
        for copies in 1..=holders.len() {
            assert_eq!(
                extent(&members, &holders[..copies]),
                [copies.min(6), copies.min(3)]
            );
        }
    }
}

#[test]
fn a_member_that_is_out_of_reach_does_not_count_against_its_machine() {
    let layout = layout(&["east"], 1);
    let members = Members::from_iter(housed("east", 4, 2, 4));
    let ring = Ring::new(&layout, &members);
    let [holder, beside_holder, dead, beside_dead] =
        [0, 1, 2, 3].map(|number| member("east", number).id());
    for partition in layout.all_partitions().step_by(64) {
        let fallbacks =
            Vec::from_iter(ring.fallbacks(0, partition, &[holder], |node| node != dead));
        assert_eq!(fallbacks, [beside_dead, beside_holder]);
    }
}

#[test]
fn fallbacks_follow_the_preference_list_when_machines_make_no_difference() {
    let (layout, partition) = (layout(&["east"], 1), Partition(5));
    for per_machine in [1, 200] {
        let ring = Ring::new(
            &layout,
            &housed("east", 200, per_machine, per_machine).collect(),
        );
        let preferred = Vec::from_iter(ring.preference_list(0, partition));
        let looked_at = Cell::new(0);
        let mut fallbacks = ring.fallbacks(0, partition, &preferred[..1], |_| {
            looked_at.set(looked_at.get() + 1);
            true
        });
        assert_eq!((fallbacks.next(), looked_at.get()), (Some(preferred[1]), 1));
        assert!(fallbacks.eq(preferred[2..].iter().copied()));
    }
}

#[test]
fn a_move_to_another_machine_can_move_partitions_only_with_several_owners_in_a_data_center() {
    let listed = member("east", 1);
    let moved = Member {
        incarnation: listed.incarnation.succeeded_on(0),
        ..listed.clone()
    };
    assert!(!layout(&["east"], 1).may_move_partitions(&listed, &moved));
    // Although it names the same machine, it may have been on another meanwhile.
    assert!(layout(&["east"], 2).may_move_partitions(&listed, &moved));
    assert!(!layout(&["east"], 2).may_move_partitions(&moved, &listed));
}

#[test]
fn each_member_stands_in_for_two_that_are_on_other_machines() {
    let members = Members::from_iter(housed("east", 200, 40, 40));
    let ring = Ring::new(&layout(&["east"], 1), &members);
    let mut all = Vec::new();
    for anchor in housed("east", 200, 40, 40).map(|member| member.id()) {
        let mut few = Vec::from_iter(ring.neighbours(0, anchor, &[anchor]).take(2));
        all.extend(&few);
        few.push(anchor);
        assert_eq!(extent(&members, &few), [3, 3]);
    }
    all.sort();
    assert!(all.chunk_by(NodeId::eq).all(|same| same.len() == 2));
}
