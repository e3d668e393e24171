//! Work on many rows, which goes to the driver as a read does, and is done on another thread.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use cartwheel_disk::{Chore, Disk, DiskError, Read, Target, Urgency};

/// The outcome of a chore, once the driver has said that it is done.
pub(crate) struct Pending<T> {
    outcome: Arc<Mutex<Option<T>>>,
    is_done: Arc<AtomicBool>,
}

impl<T> Pending<T> {
    pub fn take(&self) -> Option<T> {
        let mut outcome = self.is_done.load(Relaxed).then(|| self.outcome.lock())?;
        outcome.as_mut().ok()?.take()
    }
}

impl<T> Clone for Pending<T> {
    fn clone(&self) -> Self {
        Self {
            outcome: self.outcome.clone(),
            is_done: self.is_done.clone(),
        }
    }
}

impl<T> fmt::Debug for Pending<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Pending")
    }
}

/// Whoever asks for chores bounds their number. They end with the life of the disk.
#[derive(Default)]
pub(super) struct Chores {
    queued: VecDeque<(Chore, Arc<AtomicBool>)>,
    with_driver: BTreeMap<u64, Arc<AtomicBool>>,
}

impl Chores {
    pub fn add<T: Send + 'static>(
        &mut self,
        is_long: bool,
        work: impl Fn(&dyn Disk) -> Result<T, DiskError> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (outcome, is_done) = (Arc::new(Mutex::new(None)), Arc::<AtomicBool>::default());
        let place = outcome.clone();
        let work = Arc::new(move |disk: &dyn Disk| {
            work(disk).map(|it| *place.lock().expect("nothing panics with it") = Some(it))
        });
        (self.queued).push_back((Chore { work, is_long }, is_done.clone()));
        Pending { outcome, is_done }
    }

    /// The next for the driver, which is to be known by `id`.
    pub fn take_read(&mut self, id: u64) -> Option<Read> {
        let (chore, is_done) = self.queued.pop_front()?;
        self.with_driver.insert(id, is_done);
        Some(Read {
            id,
            urgency: Urgency::Background,
            target: Target::Entry(Bytes::new()),
            enough_bytes: 0,
            chore: Some(chore),
        })
    }

    /// Says whether that read was a chore.
    pub fn finish(&mut self, id: u64) -> bool {
        let is_done = self.with_driver.remove(&id);
        is_done.map(|it| it.store(true, Relaxed)).is_some()
    }
}
