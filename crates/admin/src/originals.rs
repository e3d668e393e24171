//! Looks after the folders that a salvage could not read in full.
//!
//! Each is read again and again, and whatever more it yields is merged into the node's rows. It is deleted once it has
//! been read in full, or once the node has caught up with all the other owners.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_protocol::OldDisk;
use cartwheel_runtime::Stopped;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::Admin;
use crate::api::AcceptedLoss;
use crate::saving::DISK_POLL_INTERVAL;

/// Each round may ask every member a question.
const SHORTEST_REST: Duration = Duration::from_secs(4);
/// A round that read for long is followed by a rest of so many times that.
const REST_FACTOR: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(600);

impl Admin {
    /// Runs for as long as the node does.
    pub(crate) async fn mind_originals(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            for original in self.handle.storage().kept_originals() {
                if let Err(error) = self.mind_original(original).await {
                    tracing::warn!(%error, "the original of a salvaged disk has to stay");
                }
            }
            sleep((REST_FACTOR * began.elapsed()).clamp(SHORTEST_REST, LONGEST_REST)).await;
        }
    }

    async fn mind_original(self: &Arc<Self>, original: PathBuf) -> Result<()> {
        let status = self.handle.with_node(|node, _| node.status()).await?;
        if !status.disk_works {
            return Ok(());
        }
        // After a salvage, catching up takes a sync with enough whole copies. Handing a partition over waits for its owners' votes.
        let has_caught_up = status.founded && status.catching_up + status.moving_out == 0;
        if self.read_again(&original).await? || has_caught_up && self.other_owners_vote().await? {
            let storage = self.handle.storage().clone();
            spawn_blocking(move || storage.delete_original(&original)).await??;
        }
        Ok(())
    }

    /// None if it could not be saved, or if the order is a repeat of one that still waits for the disk, and has the count.
    pub(crate) async fn accept_loss(&self) -> Result<Option<AcceptedLoss>, Stopped> {
        let Ok(_turn) = self.accepting_loss.try_lock() else {
            return Ok(None);
        };
        self.save(|node| {
            let partitions = node.accept_losses() as u64;
            if partitions > 0 {
                tracing::warn!(
                    partitions,
                    "an operator has given up the rows that a salvage could not read"
                );
            }
            AcceptedLoss { partitions }
        })
        .await
    }

    /// Says whether all of it has now been read.
    async fn read_again(&self, original: &Path) -> Result<bool> {
        let (storage, original) = (self.handle.storage().clone(), original.to_owned());
        let Some(reread) = spawn_blocking(move || storage.read_again(&original)).await?? else {
            return Ok(false);
        };
        let (recovery, failures) = (self.handle)
            .with_node(|node, _| (node.recovery(), node.counters().disk_failures))
            .await?;
        let open = move || anyhow::Ok((recovery.of_old_disk(reread.open()?)?, reread));
        let (disk, reread) = spawn_blocking(open).await??;
        self.take_back(disk, failures).await?;
        tracing::warn!("more of a salvaged disk could be read, and has been taken back");
        Ok(spawn_blocking(move || reread.finish()).await??)
    }

    /// Merges every row, and waits until they are synced. It fails if the node's disk has failed more than `failures` times.
    async fn take_back(&self, mut disk: OldDisk, failures: u64) -> Result<()> {
        const DISK_FAILED: &str = "the disk failed while rows were being taken back";
        loop {
            let load;
            (load, disk) = spawn_blocking(move || (disk.next_load(), disk)).await?;
            let Some(mut rows) = load? else { break };
            loop {
                let (is_merged, failed);
                (is_merged, failed, rows) = (self.handle)
                    .with_node(move |node, now| {
                        let is_merged = node.take_back(now, &mut rows);
                        (is_merged, node.counters().disk_failures, rows)
                    })
                    .await?;
                ensure!(failed == failures, DISK_FAILED);
                if is_merged {
                    break;
                }
                sleep(DISK_POLL_INTERVAL).await;
            }
        }
        ensure!(self.wait_for_sync().await? == failures, DISK_FAILED);
        Ok(())
    }
}
