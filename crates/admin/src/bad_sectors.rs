//! Decides when a disk may do without sectors that it cannot read.
//!
//! Reads that fail may work again, so the disk by itself only waits. Whatever it gives up must be on another node, and
//! only the other owners can say whether they have caught up. Two that cannot read theirs both go on waiting.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_protocol::Node;
use cartwheel_ring::{NodeId, Partition};
use cartwheel_runtime::Stopped;
use serde::{Deserialize, Serialize};

use crate::Admin;
use crate::roll_call::Order;

const INTERVAL: Duration = Duration::from_secs(1);
/// Each question goes to every member.
const REST_AFTER_ASKING: Duration = Duration::from_secs(4);

/// Where a node votes, and under which member list.
#[derive(Serialize, Deserialize)]
pub(crate) struct Votes {
    members_digest: u64,
    /// In order.
    partitions: Vec<u16>,
}

impl Votes {
    pub fn of(node: &Node) -> Self {
        Self {
            members_digest: node.members().digest(),
            partitions: node.voting_partitions().map(|it| it.0).collect(),
        }
    }
}

impl Admin {
    /// Runs for as long as the node does.
    pub(crate) async fn mind_bad_sectors(
        self: Arc<Self>,
        patience: Duration,
    ) -> Result<(), Stopped> {
        let storage = self.handle.storage().clone();
        loop {
            tokio::time::sleep(INTERVAL).await;
            if storage.unreadable_for().is_some_and(|it| it >= patience) {
                if self.other_owners_vote().await? {
                    storage.give_up_bad_sectors();
                } else {
                    tracing::error!(
                        "the disk cannot be read, and may hold the only copy of a write, so the node gives up none \
                         of it: mend the device, or see \"A disk that cannot be read\" \
                         in the runbook"
                    );
                }
                tokio::time::sleep(REST_AFTER_ASKING).await;
            }
        }
    }

    /// Whether writes are saved on other nodes too, and each of this node's partitions has all its other owners, voting in it.
    /// One that is only up may have come back on an old disk, and be waiting for what is in the bad sectors.
    ///
    /// The disk may also have had the rows of a partition that it has lost, so every partition must have some voter.
    pub(crate) async fn other_owners_vote(self: &Arc<Self>) -> Result<bool, Stopped> {
        let datacenters = (self.handle).with_node(|node, _| node.ring().datacenters().clone());
        if self.shape(&datacenters.await?).w < 2 {
            return Ok(false);
        }
        let roll = self.call_roll::<Votes>(Order::Votes).await?;
        self.handle
            .with_node(move |node, _| {
                let digest = node.members().digest();
                let votes = |id: &NodeId, partition: Partition| {
                    roll.replies.get(id).is_some_and(|votes| {
                        votes.members_digest == digest
                            && votes.partitions.binary_search(&partition.0).is_ok()
                    })
                };
                let shared: Vec<_> = (node.layout().all_partitions())
                    .map(|partition| (partition, node.ring().owners(partition)))
                    .filter(|(_, owners)| owners.contains(&node.id()))
                    .collect();
                let has_a_voter = |it| node.ring().owners(it).iter().any(|id| votes(id, it));
                !shared.is_empty()
                    && node.layout().all_partitions().all(has_a_voter)
                    && shared.iter().all(|(partition, owners)| {
                        owners.len() == node.ring().datacenters().terms().seats
                            && (owners.iter()).all(|id| *id == node.id() || votes(id, *partition))
                    })
            })
            .await
    }
}
