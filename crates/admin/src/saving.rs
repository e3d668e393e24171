//! An operator's order is confirmed only once it is on a disk.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use cartwheel_api::http::Problem;
use cartwheel_protocol::{Node, Time};
use cartwheel_runtime::Stopped;
use tokio::time::{sleep, timeout};

use crate::Admin;
use crate::roll_call::Order;

pub(crate) const DISK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long an order may take to reach a disk.
pub(crate) const SAVING_PATIENCE: Duration = Duration::from_secs(12);
/// How long this node's own disk has before the others are asked, and the rest between two such questions.
const ASK_OTHERS_AFTER: Duration = Duration::from_secs(1);

impl Admin {
    /// Runs an order that changes the member list, and waits until that list is on this node's disk, or else on another's.
    pub(crate) async fn change_members<T: Send + 'static>(
        self: &Arc<Self>,
        order: impl FnOnce(&mut Node, Time) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let outcome = self.handle.with_node(order).await??;
        tokio::select! {
            Ok(Some(_)) = self.saved_members() => Ok(outcome),
            saved = self.wait_until_any_saves_members() => Ok(saved.map(|()| outcome)?),
            () = sleep(SAVING_PATIENCE) => Err(Problem::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "this node has taken the order, but no disk is known to have it, so it may be lost; give it to another node too",
            )),
        }
    }

    async fn wait_until_any_saves_members(self: &Arc<Self>) -> Result<(), Stopped> {
        loop {
            sleep(ASK_OTHERS_AFTER).await;
            let ours = self.handle.with_node(|node, _| node.members().digest());
            let ours = Some(ours.await?);
            let roll = self.call_roll::<Option<u64>>(Order::SaveMembers).await?;
            if roll.replies.values().any(|saved| *saved == ours) {
                return Ok(());
            }
        }
    }

    /// The digest of the member list as it is now, once that is on disk.
    pub(crate) async fn saved_members(&self) -> Result<Option<u64>, Stopped> {
        self.save(|node| node.members().digest()).await
    }

    /// What `work` gives, once all changes up to its own are on disk. None if the disk has failed, or is too slow.
    pub(crate) async fn save<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Result<Option<T>, Stopped> {
        let done = self.handle.with_node(|node, _| {
            let failures = node.counters().disk_failures;
            (work(node), node.status().disk_works, failures)
        });
        let (outcome, disk_works, failures) = done.await?;
        let synced = timeout(SAVING_PATIENCE, self.wait_for_sync()).await;
        Ok((disk_works && synced.ok().transpose()? == Some(failures)).then_some(outcome))
    }

    /// Waits until all that the node has changed so far is synced, or its disk has failed. Returns how often that has failed.
    pub(crate) async fn wait_for_sync(&self) -> Result<u64, Stopped> {
        let (batch, failures_before) = (self.handle)
            .with_node(|node, _| (node.awaited_batch(), node.counters().disk_failures))
            .await?;
        loop {
            let (is_synced, failures) = (self.handle)
                .with_node(move |node, _| {
                    let is_synced = batch.is_none_or(|batch| node.is_synced(batch));
                    (is_synced, node.counters().disk_failures)
                })
                .await?;
            if is_synced || failures != failures_before {
                return Ok(failures);
            }
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    }
}
