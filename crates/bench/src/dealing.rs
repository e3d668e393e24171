//! Which lane sends which carts' requests. Every shard works this out alone, and no cart may fall to two.

use std::collections::BTreeMap;
use std::thread;

use anyhow::{Result, ensure};

use crate::options::Load;
use crate::request::CartId;
use crate::ring::Ring;
use crate::workload::Ranks;

/// The carts of each of this shard's lanes.
pub fn deal(load: &Load, ring: &Ring) -> Result<Vec<Ranks>> {
    let (lanes, end) = (load.shard.count * load.threads, load.carts());
    let own = (0..load.threads).map(|thread| load.shard.index + load.shard.count * thread);
    if !load.by_owner {
        return Ok(own.map(|lane| Ranks::in_turn(lane, lanes, end)).collect());
    }
    let lane_of = lanes_of_partitions(ring, lanes)?;
    let pick = |lane| {
        let is_own = |&rank: &u64| lane_of[CartId::new(load.seed, rank).partition()] == lane;
        let dealt = (0..end).filter(is_own).collect();
        Ranks { lane, dealt, end }
    };
    Ok(thread::scope(|scope| {
        let pickers: Vec<_> = own.map(|lane| scope.spawn(move || pick(lane))).collect();
        pickers
            .into_iter()
            .map(|picker| picker.join().expect("picking does not panic"))
            .collect()
    }))
}

/// Gives each lane as many of the first data center's owners. Their mirrors own the same partitions in the others.
fn lanes_of_partitions(ring: &Ring, lanes: u64) -> Result<Vec<u64>> {
    let first = &ring.dcs[0];
    ensure!(
        !first.owners.is_empty(),
        "--by-owner needs the list of slots of {}, which gave none",
        first.name
    );
    let mut owned: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
    for (partition, &owner) in first.owners.iter().enumerate() {
        let name = &ring.nodes[usize::from(owner)].name;
        owned.entry(name).or_default().push(partition);
    }
    let mut lane_of = vec![0; first.owners.len()];
    for (owner, partitions) in (0..).zip(owned.values()) {
        let count = partitions.len() as u64;
        for (place, &partition) in (owner * count..).zip(partitions) {
            lane_of[partition] = place * lanes / (owned.len() as u64 * count);
        }
    }
    Ok(lane_of)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ring::{DataCenter, Node, PARTITIONS};

    /// Sixteen owners, listed in an order that goes by `turn`, as shards may have met them.
    fn ring(turn: usize) -> Ring {
        let node = |index: usize| Node {
            name: format!("east-{}", (index + turn) % 16),
            dc: 0,
            http: ([127, 0, 0, 1], 1).into(),
            redis: ([127, 0, 0, 1], 2).into(),
            advertised: Default::default(),
        };
        let owners = (0..PARTITIONS).map(|partition| ((partition + 16 - turn) % 16) as u16);
        Ring {
            nodes: (0..16).map(node).collect(),
            dcs: vec![DataCenter {
                owners: owners.collect(),
                ..DataCenter::default()
            }],
        }
    }

    #[test]
    fn by_owner_each_cart_falls_to_one_lane_and_a_lane_has_few_owners() {
        let mut all = Vec::new();
        for shard in 0..4 {
            let flags = format!("--by-owner --seed 7 --carts 5000 --threads 2 --shard {shard}/4");
            for ranks in deal(&Load::from_flags(&flags).unwrap(), &ring(shard)).unwrap() {
                let owner = |&rank: &u64| CartId::new(7, rank).partition() % 16;
                assert_eq!(BTreeSet::from_iter(ranks.dealt.iter().map(owner)).len(), 2);
                all.extend_from_slice(&ranks.dealt);
            }
        }
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..5000));
    }
}
