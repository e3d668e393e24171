//! Makes the nodes' copies for a backup look like one power cut.
//!
//! A node *cuts* its disk after the last batch that it has given to its writer. The writer then makes no later commit until
//! the [`Barrier`] is lifted, so nothing that the cut lacks is reported as on disk, even to the node itself. If no node lifts
//! its barrier until all have raised theirs, the cuts are what the disks would hold had the power failed at that moment.
//!
//! The protocols see only a disk that is slow for a round trip. Whatever keeps them right across a power cut does so here.

use std::sync::mpsc as blocking;
use std::thread;
use std::time::{Duration, Instant};

use cartwheel_disk::DiskError;
use cartwheel_storage::{Cut, Storage};
use tokio::sync::oneshot;

/// While it stands, the node's disk takes no commit beyond its cut. Dropping it lifts it.
pub struct Barrier {
    lifted: blocking::Sender<()>,
}

/// A cut, once the disk has got that far. It is closed if the node has no disk.
pub type PendingCut = oneshot::Receiver<Result<Cut, DiskError>>;

/// The writer's side of a barrier.
pub(crate) struct CutJob {
    cut: oneshot::Sender<Result<Cut, DiskError>>,
    lifted: blocking::Receiver<()>,
    lapses_at: Instant,
}

impl Barrier {
    pub(crate) fn new(life: Duration) -> (Self, PendingCut, CutJob) {
        let (lift, lifted) = blocking::channel();
        let (cut, pending) = oneshot::channel();
        let job = CutJob {
            cut,
            lifted,
            lapses_at: Instant::now() + life,
        };
        (Self { lifted: lift }, pending, job)
    }

    /// False if it had lapsed. The node may then have confirmed a write that its cut lacks, and that another's builds on.
    #[must_use]
    pub fn lift(self) -> bool {
        self.lifted.send(()).is_ok()
    }
}

impl CutJob {
    /// Returns once the barrier is lifted or has lapsed. The cut may take longer, and commits do not wait for that.
    pub(crate) fn run(self, storage: Storage) {
        let (noting, noted) = blocking::channel::<()>();
        let cutter = thread::Builder::new().name("disk-cut".into());
        // If the thread cannot start, both channels are closed.
        _ = cutter.spawn(move || _ = self.cut.send(storage.cut(|| drop(noting))));
        _ = noted.recv();
        let time_left = self.lapses_at.saturating_duration_since(Instant::now());
        _ = self.lifted.recv_timeout(time_left);
    }
}
