//! Placement, at the size that the ring is meant for. Run with `--nocapture` to see the figures in the journal.

mod machines;
mod numbering;
mod peers;

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Layout, Member, Members, NodeId, NumberClaim, Phase, Ring, SLOTS};

fn layout(datacenters: &[&str], replicas_per_dc: usize) -> Layout {
    Layout {
        hasher: cartwheel_ring::ClusterHasher::new([0; 16]),
        datacenters: datacenters.iter().map(|dc| dc.to_string()).collect(),
        replicas_per_dc,
        partitions: SLOTS,
    }
}

/// A member that has claimed the number in its name.
fn member(dc: &str, number: usize) -> Member {
    let number_claim = Some(NumberClaim {
        earlier_claims: 0,
        number: number as u32,
    });
    Member {
        number_claim,
        ..Member::new(&format!("{dc}-{number}"), dc)
    }
}

/// Adds a member, which then claims its number.
fn join(layout: &Layout, members: &mut Members, joiner: Member) {
    members.merge(Arc::new(joiner.clone()));
    let claim = Ring::new(layout, members)
        .claim_for(&joiner)
        .expect("it had no claim");
    members.merge(Arc::new(claim));
}

fn owners(layout: &Layout, members: &Members) -> Vec<NodeId> {
    let ring = Ring::new(layout, members);
    layout
        .all_partitions()
        .map(|partition| ring.owners(partition)[0])
        .collect()
}

#[test]
fn two_hundred_members_share_evenly_and_move_little() {
    let layout = layout(&["east"], 1);
    let mut members: Members = (0..200).map(|number| member("east", number)).collect();
    let (mut before, mut moved, mut least, mut fullest) = (owners(&layout, &members), 0, 0, 0.0f64);
    for event in 0..60 {
        let changed = match event % 2 {
            0 => member("east", 200 + event),
            _ => Member {
                phase: Phase::Leaving,
                ..member("east", 3 * event)
            },
        };
        let id = changed.id();
        members.merge(Arc::new(changed));
        let after = owners(&layout, &members);
        moved += before
            .iter()
            .zip(&after)
            .filter(|(old, new)| old != new)
            .count();
        least += before
            .iter()
            .chain(&after)
            .filter(|owner| **owner == id)
            .count();

        let mut loads = BTreeMap::<NodeId, usize>::new();
        after
            .iter()
            .for_each(|owner| *loads.entry(*owner).or_default() += 1);
        fullest =
            fullest.max((loads.values().max().unwrap() * loads.len()) as f64 / f64::from(SLOTS));
        before = after;
    }
    let movement = moved as f64 / least as f64;
    println!("the fullest holds {fullest:.3} x the mean; {movement:.3} x the least possible moved");
    assert!(fullest <= 1.21 && movement <= 1.2);
}

#[test]
fn owners_are_distinct_members_spread_over_the_data_centers() {
    let datacenters = ["east", "central", "west"];
    for (replicas_per_dc, size) in [(1, 1), (1, 3), (2, 1), (2, 2), (2, 3), (3, 4)] {
        let layout = layout(&datacenters, replicas_per_dc);
        let members: Members = datacenters
            .iter()
            .flat_map(|dc| (0..size).map(|n| member(dc, n)))
            .collect();
        let ring = Ring::new(&layout, &members);
        for partition in layout.all_partitions() {
            let mut owners = ring.owners(partition).to_vec();
            owners.sort();
            owners.dedup();
            for dc in datacenters {
                let there = owners
                    .iter()
                    .filter(|owner| members.get(**owner).unwrap().dc == dc);
                assert_eq!(there.count(), replicas_per_dc.min(size));
            }
        }
    }
}

#[test]
fn mirrors_share_their_partitions_and_one_that_is_missing_parts_few_others() {
    let datacenters = ["east", "west"];
    let layout = layout(&datacenters, 1);
    let mut members: Members = datacenters
        .iter()
        .flat_map(|dc| (0..200).map(|n| member(dc, n)))
        .collect();
    let parted = |members: &Members| {
        let ring = Ring::new(&layout, members);
        layout
            .all_partitions()
            .map(|it| ring.owners(it))
            .filter(|owners| ring.number_of(owners[0]) != ring.number_of(owners[1]))
            .count()
    };
    assert_eq!(parted(&members), 0);
    members.merge(Arc::new(Member {
        phase: Phase::Leaving,
        ..member("west", 7)
    }));
    assert!((1..2 * usize::from(SLOTS) / 200).contains(&parted(&members)));
}

#[test]
fn member_lists_merge_to_the_same_in_any_order() {
    let removed = Member {
        phase: Phase::Removed,
        ..member("east", 1)
    };
    let moved = Member {
        incarnation: cartwheel_ring::Incarnation {
            revision: 7,
            ..Default::default()
        },
        peer_addr: "elsewhere".into(),
        ..member("east", 1)
    };
    let records = [
        member("east", 1),
        moved.clone(),
        removed.clone(),
        member("east", 2),
    ];
    let (forwards, backwards): (Members, Members) = (
        records.iter().cloned().collect(),
        records.into_iter().rev().collect(),
    );
    assert_eq!(forwards.digest(), backwards.digest());
    assert_eq!(
        **forwards.get(removed.id()).unwrap(),
        Member {
            phase: Phase::Removed,
            ..moved
        }
    );
}

#[test]
fn no_record_undoes_a_revocation_and_the_name_can_still_join_again() {
    let removed = Member {
        phase: Phase::Removed,
        revoked_until: Some(1000),
        ..member("east", 1)
    };
    let joined_again = Member {
        incarnation: cartwheel_ring::Incarnation {
            generation: 1,
            ..Default::default()
        },
        ..member("east", 1)
    };
    let records = [
        removed.clone(),
        joined_again.clone(),
        Member {
            revoked_until: Some(5),
            ..removed
        },
    ];
    let (forwards, backwards): (Members, Members) = (
        records.iter().cloned().collect(),
        records.into_iter().rev().collect(),
    );
    assert_eq!(forwards.digest(), backwards.digest());
    assert_ne!(
        forwards.digest(),
        Members::from_iter([joined_again.clone()]).digest()
    );
    assert_eq!(
        **forwards.get(joined_again.id()).unwrap(),
        Member {
            revoked_until: Some(1000),
            ..joined_again
        }
    );
}
