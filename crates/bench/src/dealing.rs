//! Which lane sends which carts' requests. No cart may fall to two, since each lane checks its carts against its own writes.
//!
//! Shards can be told different owners, as when a node is down or joining. So only the first deals by owner, and it leaves its deal
//! in the cluster for the others, and for any later run on the same carts.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use cartwheel_admin_client::Client;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::options::Load;
use crate::request::CartId;
use crate::ring::Ring;
use crate::workload::Ranks;

const PATIENCE_WITH_FIRST_SHARD: Duration = Duration::from_secs(120);

/// The carts of each of this shard's lanes. `node` is any of the cluster's.
pub fn deal(load: &Load, ring: &Ring, node: &Client) -> Result<Vec<Ranks>> {
    let (lanes, end) = (load.shard.count * load.threads, load.carts());
    let own = (0..load.threads).map(|thread| load.shard.index + load.shard.count * thread);
    if !load.by_owner {
        return Ok(own.map(|lane| Ranks::in_turn(lane, lanes, end)).collect());
    }
    let lane_of = shared_deal(load, ring, lanes, node)?;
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

/// Each partition's lane, as the first shard dealt them.
fn shared_deal(load: &Load, ring: &Ring, lanes: u64, node: &Client) -> Result<Vec<u64>> {
    #[derive(Deserialize)]
    struct Object {
        versions: Vec<Version>,
    }
    #[derive(Deserialize)]
    struct Version {
        value: String,
    }

    let path = format!("/v1/objects/bench-{}-deal-to-{lanes}", load.seed);
    let began = Instant::now();
    loop {
        match &node.get::<Object>(&path)?.versions[..] {
            [] if load.shard.index == 0 => {
                let lane_of = lanes_of_partitions(ring, lanes)?;
                node.send::<IgnoredAny>("PUT", &path, &[], &serde_json::to_vec(&lane_of)?)?;
                return Ok(lane_of);
            }
            [] if began.elapsed() < PATIENCE_WITH_FIRST_SHARD => {
                thread::sleep(Duration::from_millis(200));
            }
            [] => bail!("--by-owner needs shard 0 to start, with the same seed and threads"),
            [deal] => {
                return Ok(serde_json::from_slice(
                    &BASE64_STANDARD.decode(&deal.value)?,
                )?);
            }
            _ => bail!("this seed's carts were dealt twice; use a new --seed"),
        }
    }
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
    fn each_lane_has_few_owners_in_whatever_order_they_were_met() {
        let lane_of = lanes_of_partitions(&ring(0), 8).unwrap();
        for lane in 0..8 {
            let dealt = (0..PARTITIONS).filter(|&partition| lane_of[partition] == lane);
            assert_eq!(BTreeSet::from_iter(dealt.map(|it| it % 16)).len(), 2);
        }
        assert_eq!(lanes_of_partitions(&ring(3), 8).unwrap(), lane_of);
    }
}
