//! The file that takes what connections must read ahead, when there is no memory for it.
//!
//! It has no name, so it ends with the process, and is never synced, so it seldom reaches the disk. One thread works on it, and a
//! disk that hangs holds up nothing else.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, mpsc};

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::Listeners;

/// The file is made of slots of this size.
pub const CHUNK_BYTES: usize = 16 << 10;
/// So many may wait in memory for the thread. A busy node seldom gives a connection a turn, so it must not wait for each.
const MOST_QUEUED: usize = 512;
const MOST_BYTES: usize = 2 << 30;
/// It does not grow into the last of the disk, which would make the node call that full.
const LEFT_FREE_BYTES: u64 = 2 << 30;

type Task = Box<dyn FnOnce(&mut Slots) + Send>;
pub type Fetch = oneshot::Receiver<io::Result<Bytes>>;

#[derive(Default)]
pub struct Overflow {
    folder: OnceLock<PathBuf>,
    thread: OnceLock<Option<mpsc::Sender<Task>>>,
    bytes: Arc<AtomicUsize>,
    /// Each has a clone for each chunk that waits for the thread, or that the file has not taken.
    queued: Arc<()>,
    failed: Arc<()>,
}

/// Why a chunk cannot be put in.
pub enum NoRoom {
    /// The thread is behind.
    Yet,
    /// The file takes no more.
    Left,
}

impl Listeners {
    /// Until this is called, a removal is refused if there is no memory to see whether its client has closed.
    pub fn overflow_into(&self, folder: &Path) {
        (self.meters().limits.budget.overflow).use_folder(folder);
    }
}

impl Overflow {
    pub fn use_folder(&self, folder: &Path) {
        _ = self.folder.set(folder.into());
    }

    /// The file's length.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn has_room(&self) -> Result<(), NoRoom> {
        let [queued, failed] = [&self.queued, &self.failed].map(|it| Arc::strong_count(it) - 1);
        match (self.folder.get()).and(self.thread.get_or_init(|| self.start()).as_ref()) {
            Some(_) if queued + failed < MOST_QUEUED => Ok(()),
            Some(_) if failed == 0 => Err(NoRoom::Yet),
            _ => Err(NoRoom::Left),
        }
    }

    /// Call if it has room.
    pub fn put(&self, chunk: Bytes) -> Filed {
        let thread = self.thread.get().and_then(Option::as_ref);
        let thread = thread.expect("it has room");
        let filed = Arc::new(Mutex::new(Place::Memory {
            chunk: chunk.clone(),
            _failure: None,
        }));
        let folder = self.folder.get().cloned().unwrap_or_default();
        let (place, sender) = (filed.clone(), thread.clone());
        let (queued, failed) = (self.queued.clone(), Arc::downgrade(&self.failed));
        _ = thread.send(Box::new(move |slots| {
            let outcome = match slots.put(&folder, &chunk) {
                Ok(index) => Place::File(Slot(index, sender)),
                Err(_) => Place::Memory {
                    chunk,
                    _failure: failed.upgrade(),
                },
            };
            *place.lock().unwrap() = outcome;
            drop(queued);
        }));
        Filed(filed)
    }

    fn start(&self) -> Option<mpsc::Sender<Task>> {
        let (sender, tasks) = mpsc::channel::<Task>();
        let mut slots = Slots {
            file: None,
            free: Vec::new(),
            bytes: self.bytes.clone(),
        };
        let thread = std::thread::Builder::new().name("read-ahead".into());
        let work = move || tasks.into_iter().for_each(|task| task(&mut slots));
        thread.spawn(work).ok().map(|_| sender)
    }
}

/// One whole chunk, until this is dropped.
pub struct Filed(Arc<Mutex<Place>>);

enum Place {
    Memory {
        chunk: Bytes,
        _failure: Option<Arc<()>>,
    },
    File(Slot),
}

struct Slot(usize, mpsc::Sender<Task>);

impl Filed {
    pub fn fetch(&self) -> Fetch {
        let (answer, fetch) = oneshot::channel();
        match &*self.0.lock().unwrap() {
            Place::Memory { chunk, .. } => _ = answer.send(Ok(chunk.clone())),
            &Place::File(Slot(index, ref thread)) => {
                _ = thread.send(Box::new(move |slots| _ = answer.send(slots.get(index))))
            }
        }
        fetch
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let index = self.0;
        _ = self.1.send(Box::new(move |slots| slots.release(index)));
    }
}

struct Slots {
    /// Present while any slot is in use.
    file: Option<File>,
    free: Vec<usize>,
    bytes: Arc<AtomicUsize>,
}

impl Slots {
    fn put(&mut self, folder: &Path, chunk: &[u8]) -> io::Result<usize> {
        let index = self.free.pop().map_or_else(|| self.grow(folder), Ok)?;
        let file = self.file.as_ref().expect("it has a slot");
        let written = file.write_all_at(chunk, (index * CHUNK_BYTES) as u64);
        written.inspect_err(|_| self.release(index)).map(|()| index)
    }

    fn grow(&mut self, folder: &Path) -> io::Result<usize> {
        let (bytes, disk) = (self.bytes.load(Relaxed), rustix::fs::statvfs(folder)?);
        if bytes >= MOST_BYTES || disk.f_bavail * disk.f_frsize < LEFT_FREE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.file.is_none() {
            self.file = Some(tempfile::tempfile_in(folder)?);
        }
        self.bytes.store(bytes + CHUNK_BYTES, Relaxed);
        Ok(bytes / CHUNK_BYTES)
    }

    fn get(&self, index: usize) -> io::Result<Bytes> {
        let (file, mut chunk) = (self.file.as_ref(), vec![0; CHUNK_BYTES]);
        (file.expect("it has a slot")).read_exact_at(&mut chunk, (index * CHUNK_BYTES) as u64)?;
        Ok(chunk.into())
    }

    fn release(&mut self, index: usize) {
        self.free.push(index);
        if self.free.len() * CHUNK_BYTES == self.bytes.load(Relaxed) {
            (self.file, self.free) = (None, Vec::new());
            self.bytes.store(0, Relaxed);
        }
    }
}
