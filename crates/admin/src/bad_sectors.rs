//! Decides when a disk may do without sectors that it cannot read, and when it may delete them.
//!
//! Reads that fail may work again, so the disk by itself only waits. Whatever it gives up must be on another node, and
//! only the other owners can say whether they have caught up. Two that cannot read theirs both go on waiting.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::NodeId;
use cartwheel_runtime::Stopped;

use crate::Admin;
use crate::report::Report;
use crate::roll_call::Order;

const INTERVAL: Duration = Duration::from_secs(1);
/// Each question goes to every member.
const REST_AFTER_ASKING: Duration = Duration::from_secs(4);

impl Admin {
    /// Runs for as long as the node does.
    pub(crate) async fn mind_bad_sectors(
        self: Arc<Self>,
        patience: Duration,
    ) -> Result<(), Stopped> {
        let storage = self.handle.storage().clone();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let originals = storage.kept_originals();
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
            } else if originals.is_empty() || !self.has_caught_up().await? {
                continue;
            } else if self.other_owners_vote().await? {
                let storage = storage.clone();
                let delete = move || storage.delete_originals(&originals);
                if let Ok(Err(error)) = tokio::task::spawn_blocking(delete).await {
                    tracing::warn!(%error, "cannot delete the original of a salvaged disk");
                }
            }
            tokio::time::sleep(REST_AFTER_ASKING).await;
        }
    }

    /// After a salvage, that takes a sync with every other owner.
    async fn has_caught_up(&self) -> Result<bool, Stopped> {
        let status = self.handle.with_node(|node, _| node.status()).await?;
        Ok(status.founded && status.disk_works && status.catching_up == 0)
    }

    /// Whether writes are saved on other nodes too, and each of this node's partitions has all its other owners, voting.
    /// One that is only up may have come back on an old disk, and be waiting for what is in the bad sectors.
    async fn other_owners_vote(self: &Arc<Self>) -> Result<bool, Stopped> {
        if self.handle.cluster().w < 2 {
            return Ok(false);
        }
        let roll = self.call_roll::<Report>(Order::Report).await?;
        self.handle
            .with_node(move |node, _| {
                let shared: Vec<_> = (node.layout().all_partitions())
                    .map(|partition| node.ring().owners(partition))
                    .filter(|owners| owners.contains(&node.id()))
                    .collect();
                let votes = |report: &Report| {
                    let vitals = &report.vitals;
                    report.members_digest == node.members().digest()
                        && vitals.founded
                        && vitals.disk_works
                        && vitals.backlog.catching_up == 0
                };
                let is_sound =
                    |id: &NodeId| *id == node.id() || roll.replies.get(id).is_some_and(votes);
                !shared.is_empty()
                    && shared.iter().all(|owners| {
                        owners.len() == node.layout().replicas() && owners.iter().all(is_sound)
                    })
            })
            .await
    }
}
