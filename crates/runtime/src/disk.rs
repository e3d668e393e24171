//! The disk work that blocks: syncing batches, cutting for a backup, opening the disk again after a failure, the scrub, erasing, and looking at the room that is left.

use std::io;
use std::sync::mpsc as blocking;
use std::task::{Context, Poll, ready};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use cartwheel_disk::{Batch, Disk, DiskError, TryError};
use cartwheel_protocol::{Recovered, Recovery};
use cartwheel_storage::Storage;
use tokio::sync::mpsc;

use crate::barrier::CutJob;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LAST_BACKOFF: Duration = Duration::from_secs(2);
/// A disk that has worked for this long is given the short backoff again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);
const SLOW_COMMIT: Duration = Duration::from_millis(25);
const RESERVE_INTERVAL: Duration = Duration::from_secs(1);
const RECLAIM_INTERVAL: Duration = Duration::from_secs(10);
const SCRUB_STEP_BYTES: u64 = 256 << 10;
/// A node that has just started has better things to do.
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(5);
/// A node that is restarted again and again must still erase.
const FIRST_ERASING_AFTER: Duration = Duration::from_secs(600);

/// How fast the disk is read through in search of damage.
#[derive(Debug, Clone, Copy)]
pub struct Scrub {
    /// Zero for no scrub.
    pub bytes_per_second: u64,
    pub rest_between_passes: Duration,
}

pub(crate) enum DiskEvent {
    /// It says whether flushes or compactions need more of the processor.
    Synced {
        is_behind: bool,
    },
    Failed(DiskError),
    Reopened(Recovered),
}

enum Job {
    Commit(Batch),
    Cut(CutJob),
    Reopen(Recovery),
    WriteNote(Box<dyn FnOnce() + Send>),
}

enum Report {
    Committed(Result<bool, DiskError>),
    Reopened(Recovered),
    UpkeepFailed,
}

/// Dropping it waits for the batch in flight.
pub(crate) struct DiskThreads {
    storage: Storage,
    /// One of each at the most, and a cut for each backup.
    jobs: blocking::Sender<Job>,
    reports: mpsc::UnboundedReceiver<Report>,
    is_reopening: bool,
    _scrubbing: blocking::Sender<()>,
    _erasing: blocking::Sender<()>,
    _reserving: blocking::Sender<()>,
    /// Last, so that the channels which end the threads are closed first.
    _threads: [Joined; 4],
}

impl DiskThreads {
    pub fn start(storage: &Storage, pace: Scrub) -> io::Result<Self> {
        let (reporter, reports) = mpsc::unbounded_channel();
        let (jobs, job_queue) = blocking::channel();
        let (_scrubbing, stop) = blocking::channel();
        let (_erasing, stop_erasing) = blocking::channel();
        let ((_reserving, stop_reserving), reserved) = (blocking::channel(), storage.clone());
        let worker = || Worker {
            storage: storage.clone(),
            reports: reporter.clone(),
        };
        let (writer, scrubber, eraser) = (worker(), worker(), worker());
        let _threads = [
            Joined::spawn("disk-writer", move || writer.write(&job_queue))?,
            Joined::spawn("disk-scrub", move || scrubber.scrub(pace, &stop))?,
            Joined::spawn("disk-eraser", move || eraser.erase(&stop_erasing))?,
            Joined::spawn("disk-reserve", move || {
                while rest(&stop_reserving, RESERVE_INTERVAL) {
                    reserved.tend_reserve();
                }
            })?,
        ];
        Ok(Self {
            storage: storage.clone(),
            jobs,
            reports,
            is_reopening: false,
            _scrubbing,
            _erasing,
            _reserving,
            _threads,
        })
    }

    pub fn commit(&self, batch: Batch) {
        self.jobs
            .send(Job::Commit(batch))
            .expect("the writer outlives its queue");
    }

    /// The cut has the batch in flight, and no later one.
    pub fn cut(&self, job: CutJob) {
        if !self.is_reopening {
            self.jobs
                .send(Job::Cut(job))
                .expect("the writer outlives its queue");
        }
    }

    /// The note is written before any later batch, and so before the node confirms anything.
    pub fn write_note(&self, write: impl FnOnce() + Send + 'static) {
        self.jobs
            .send(Job::WriteNote(Box::new(write)))
            .expect("the writer outlives its queue");
    }

    /// Nothing more is reported, not even of the batch in flight, until [`DiskEvent::Reopened`].
    pub fn reopen(&mut self, recovery: Recovery) {
        if !std::mem::replace(&mut self.is_reopening, true) {
            self.jobs
                .send(Job::Reopen(recovery))
                .expect("the writer outlives its queue");
        }
    }

    pub fn poll_event(&mut self, cx: &mut Context) -> Poll<DiskEvent> {
        loop {
            let event =
                match ready!(self.reports.poll_recv(cx)).expect("the writer outlives its queue") {
                    Report::Reopened(disk) => {
                        self.is_reopening = false;
                        DiskEvent::Reopened(disk)
                    }
                    _ if self.is_reopening => continue,
                    Report::Committed(Ok(is_behind)) => DiskEvent::Synced { is_behind },
                    Report::Committed(Err(error)) => DiskEvent::Failed(error),
                    // It may have met a disk that has been opened again since. Errors stick, so ask.
                    Report::UpkeepFailed => match self.storage.try_get(&[]) {
                        Ok(_) | Err(TryError::WouldWait) => continue,
                        Err(TryError::Disk(error)) => DiskEvent::Failed(error),
                    },
                };
            return Poll::Ready(event);
        }
    }
}

struct Worker {
    storage: Storage,
    reports: mpsc::UnboundedSender<Report>,
}

impl Worker {
    fn write(&self, jobs: &blocking::Receiver<Job>) {
        let (mut backoff, mut opened_at) = (FIRST_BACKOFF, Instant::now());
        for job in jobs {
            match job {
                Job::Commit(batch) => {
                    let began = Instant::now();
                    let outcome = self.storage.commit(&batch);
                    // The node's thread then frees the batch's bytes, and so can use that memory again at once.
                    drop(batch);
                    let outcome = outcome.map(|()| self.storage.is_behind());
                    _ = self.reports.send(Report::Committed(outcome));
                    if began.elapsed() > SLOW_COMMIT {
                        tracing::debug!(millis = began.elapsed().as_millis(), "a commit was slow");
                    }
                }
                Job::Cut(job) => job.run(self.storage.clone()),
                Job::WriteNote(write) => write(),
                Job::Reopen(recovery) => {
                    // A full disk may open and then fail again at once, so the backoff outlasts a success.
                    if opened_at.elapsed() > FORGIVEN_AFTER {
                        backoff = FIRST_BACKOFF;
                    }
                    loop {
                        if !rest_between_attempts(jobs, backoff) {
                            return;
                        }
                        backoff = LAST_BACKOFF.min(2 * backoff);
                        match self.storage.reopen() {
                            Ok(()) => break,
                            Err(error) => tracing::warn!(%error, "cannot open the disk yet"),
                        }
                    }
                    let recovered = recovery.run(Box::new(self.storage.clone()));
                    opened_at = Instant::now();
                    _ = self.reports.send(Report::Reopened(recovered));
                }
            }
        }
    }

    fn erase(&self, stop: &blocking::Receiver<()>) {
        let interval = self.storage.options().erasing_interval();
        let mut pause = interval.min(FIRST_ERASING_AFTER);
        loop {
            let step = pause.min(RECLAIM_INTERVAL);
            if !rest(stop, step) {
                return;
            }
            pause -= step;
            let outcome = if pause.is_zero() {
                pause = interval;
                self.storage.erase()
            } else {
                self.storage.reclaim()
            };
            if outcome.is_err() {
                _ = self.reports.send(Report::UpkeepFailed);
                pause = interval.min(FIRST_ERASING_AFTER);
            }
        }
    }

    fn scrub(&self, pace: Scrub, stop: &blocking::Receiver<()>) {
        let mut pause = FIRST_SCRUB_AFTER;
        while pace.bytes_per_second > 0 && rest(stop, pause) {
            pause = match self.storage.scrub(SCRUB_STEP_BYTES) {
                Ok(step) if step.finished_pass => pace.rest_between_passes,
                Ok(step) => {
                    Duration::from_secs_f64(step.bytes as f64 / pace.bytes_per_second as f64)
                }
                Err(_) => {
                    _ = self.reports.send(Report::UpkeepFailed);
                    LAST_BACKOFF
                }
            };
        }
    }
}

/// Sleeps on a channel that is silent. False if it is closed, which means stop.
fn rest(stop: &blocking::Receiver<()>, time: Duration) -> bool {
    stop.recv_timeout(time) != Err(blocking::RecvTimeoutError::Disconnected)
}

/// As [`rest`], for the writer while the node has no disk.
fn rest_between_attempts(jobs: &blocking::Receiver<Job>, time: Duration) -> bool {
    match jobs.recv_timeout(time) {
        Ok(Job::WriteNote(write)) => {
            write();
            true
        }
        Ok(_) => unreachable!("a node without a disk yields no batch, and makes no cut"),
        Err(error) => error == blocking::RecvTimeoutError::Timeout,
    }
}

/// A thread that is waited for when this is dropped.
pub(crate) struct Joined(Option<JoinHandle<()>>);

impl Joined {
    pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<Self> {
        Ok(Self(Some(
            thread::Builder::new().name(name.to_owned()).spawn(work)?,
        )))
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        _ = self.0.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use cartwheel_disk::Edit;
    use cartwheel_protocol::{Node, Settings, Time};
    use cartwheel_ring::Member;
    use cartwheel_storage::{Identity, Options};

    use super::*;
    use crate::{Barrier, ClusterFile};

    fn storage_in(dir: &tempfile::TempDir) -> Storage {
        let identity = Identity {
            cluster_id: "shop".into(),
            node_name: "east-1".into(),
        };
        Storage::open(dir.path(), identity, Options::default()).unwrap()
    }

    /// Otherwise the node would take it for word of its next batch, and confirm writes too soon.
    #[tokio::test]
    async fn a_batch_that_was_in_flight_when_the_disk_failed_is_never_reported() {
        let dir = tempfile::tempdir().unwrap();
        let no_scrub = Scrub {
            bytes_per_second: 0,
            rest_between_passes: Duration::ZERO,
        };
        let storage = storage_in(&dir);
        let settings = Settings::new(
            Member::new("east-1", "east"),
            ClusterFile::generate(vec!["east".into()]).layout(),
        );
        let node = Node::new(settings, Box::new(storage.clone()), 0, Time::default());
        let mut disk = DiskThreads::start(&storage, no_scrub).unwrap();
        let batch = || Batch {
            edits: vec![Edit::Put {
                key: "cart".into(),
                value: "mug".into(),
            }],
        };

        disk.commit(batch());
        disk.reopen(node.recovery());
        disk.reopen(node.recovery());
        assert!(matches!(
            poll_fn(|cx| disk.poll_event(cx)).await,
            DiskEvent::Reopened(_)
        ));
        disk.commit(batch());
        assert!(matches!(
            poll_fn(|cx| disk.poll_event(cx)).await,
            DiskEvent::Synced { .. }
        ));
    }

    #[tokio::test]
    async fn no_commit_beyond_a_cut_is_reported_while_its_barrier_stands() {
        let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let no_scrub = Scrub {
            bytes_per_second: 0,
            rest_between_passes: Duration::ZERO,
        };
        let mut disk = DiskThreads::start(&storage_in(&dir), no_scrub).unwrap();
        let put = |value: &'static str| Batch {
            edits: vec![Edit::Put {
                key: "cart".into(),
                value: value.into(),
            }],
        };
        let synced = async |disk: &mut DiskThreads| {
            assert!(matches!(
                poll_fn(|cx| disk.poll_event(cx)).await,
                DiskEvent::Synced { .. }
            ));
        };

        let (barrier, cut, job) = Barrier::new(Duration::from_secs(3600));
        disk.commit(put("in flight"));
        disk.cut(job);
        synced(&mut disk).await;
        disk.commit(put("later"));
        let cut = cut.await.unwrap().unwrap();
        let early = tokio::time::timeout(Duration::from_millis(200), synced(&mut disk));
        assert!(early.await.is_err() && barrier.lift());
        synced(&mut disk).await;
        std::fs::remove_dir(&copy).unwrap();
        cut.move_to(copy.path()).unwrap();
        assert_eq!(
            storage_in(&copy).get(b"cart").unwrap().unwrap(),
            "in flight"
        );

        let (forgotten, cut, job) = Barrier::new(Duration::from_millis(10));
        disk.cut(job);
        disk.commit(put("last"));
        synced(&mut disk).await;
        assert!(!forgotten.lift());
        cut.await.unwrap().unwrap();
    }
}
