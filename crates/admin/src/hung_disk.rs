//! Notices a disk whose sync neither ends nor fails, so that no operator is told that it works.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cartwheel_runtime::Stopped;

use crate::Admin;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Looks are counted, and not seconds, so that a pause of the process is not blamed on its disk.
const LOOKS_TO_CONCLUDE: u32 = 10;

impl Admin {
    pub(crate) fn disk_hangs(&self) -> bool {
        self.disk_hangs.load(Relaxed)
    }

    pub(crate) async fn watch_syncs(self: Arc<Self>) -> Result<(), Stopped> {
        // A batch, and how often the disk had failed by then.
        let (mut awaited, mut looks) = (None::<(u64, u64)>, 0u32);
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let oldest = self.handle.with_node(move |node, _| {
                let failures = node.counters().disk_failures;
                awaited
                    .filter(|(batch, then)| *then == failures && !node.is_synced(*batch))
                    .or(node.awaited_batch().map(|batch| (batch, failures)))
            });
            let oldest = oldest.await?;
            looks = match oldest.is_some() && oldest == awaited {
                true => looks.saturating_add(1),
                false => 0,
            };
            awaited = oldest;
            self.disk_hangs.store(looks >= LOOKS_TO_CONCLUDE, Relaxed);
            if looks == LOOKS_TO_CONCLUDE {
                tracing::error!(
                    "a sync of the disk hangs, and the node confirms no write until it ends"
                );
            }
        }
    }
}
