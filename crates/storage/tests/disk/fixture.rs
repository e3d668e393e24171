//! A data directory, what it should hold, and ways to hurt it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Edit};
use cartwheel_storage::{Identity, Options, Storage};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

pub const PAGE: u64 = 4096;

pub type Entries = BTreeMap<Bytes, Bytes>;

pub fn identity() -> Identity {
    Identity {
        cluster_id: "shop".into(),
        node_name: "east-1".into(),
    }
}

pub fn open(dir: &Path) -> Storage {
    open_with_buffer(dir, 1 << 20)
}

pub fn open_with_buffer(dir: &Path, write_buffer_bytes: usize) -> Storage {
    Storage::open(
        dir,
        identity(),
        Options {
            write_buffer_bytes,
            ..Options::default()
        },
    )
    .unwrap()
}

pub fn key(number: u32) -> Bytes {
    format!("row {number:08}").into()
}

/// About 150 bytes that compress a little.
pub fn value(number: u32, version: u32) -> Bytes {
    let noise = xxh3_64(&[number.to_le_bytes(), version.to_le_bytes()].concat());
    format!("{number} v{version} {noise:x};")
        .repeat(1 + noise as usize % 10)
        .into()
}

pub fn rows(numbers: impl IntoIterator<Item = u32>, version: u32) -> Batch {
    Batch {
        edits: numbers
            .into_iter()
            .map(|n| Edit::Put {
                key: key(n),
                value: value(n, version),
            })
            .collect(),
    }
}

pub fn apply(entries: &mut Entries, batch: &Batch) {
    for edit in batch.edits.iter().cloned() {
        match edit {
            Edit::Put { key, value } => _ = entries.insert(key, value),
            Edit::Delete { key } => _ = entries.remove(&key),
            Edit::DeleteRange { from, until } => {
                entries.retain(|key, _| !(&from..&until).contains(&key))
            }
        }
    }
}

pub fn everything(disk: &(impl Disk + ?Sized)) -> Result<Entries, DiskError> {
    let mut entries = Entries::new();
    disk.scan(b"", &[0xff; 16], &mut |key, value| {
        entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        ControlFlow::Continue(())
    })?;
    Ok(entries)
}

/// One whole pass. Returns the bytes checked.
pub fn scrub(storage: &Storage) -> Result<u64, DiskError> {
    let mut bytes = 0;
    loop {
        let step = storage.scrub(20_000)?;
        bytes += step.bytes;
        if step.finished_pass {
            return Ok(bytes);
        }
    }
}

pub struct Node {
    pub dir: TempDir,
    pub expected: Entries,
}

impl Node {
    pub fn new() -> Self {
        Self {
            dir: tempfile::tempdir().unwrap(),
            expected: Entries::new(),
        }
    }

    pub fn open(&self) -> Storage {
        open(self.dir.path())
    }

    pub fn commit(&mut self, storage: &Storage, batch: Batch) {
        storage.commit(&batch).unwrap();
        apply(&mut self.expected, &batch);
    }

    /// Puts a batch in a table of its own, with no copy left in the log, and returns that table.
    pub fn table_of(&mut self, batch: Batch) -> PathBuf {
        let storage = self.open();
        self.commit(&storage, batch);
        // A backup is just that, so the node carries on from one.
        let backup = tempfile::tempdir().unwrap();
        fs::remove_dir(&backup).unwrap();
        storage.backup(&backup).unwrap();
        drop(storage);
        self.dir = backup;
        self.files(".sst").pop().unwrap()
    }

    pub fn copy(&self) -> Self {
        Self {
            expected: self.expected.clone(),
            ..Self::copy_of(self.dir.path())
        }
    }

    pub fn copy_of(dir: &Path) -> Self {
        let copy = Self::new();
        for (path, bytes) in contents(dir) {
            let path = copy.dir.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        copy
    }

    /// The files whose names contain `part`.
    pub fn files(&self, part: &str) -> Vec<PathBuf> {
        let named = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().contains(part);
        files_in(self.dir.path())
            .into_iter()
            .filter(named)
            .collect()
    }

    /// The log file that holds `text`, and where.
    pub fn find_in_log(&self, text: &[u8]) -> (PathBuf, u64) {
        let find = |path: PathBuf| {
            let offset = fs::read(&path)
                .unwrap()
                .windows(text.len())
                .position(|window| window == text)?;
            Some((path, offset as u64))
        };
        self.files("commits-").into_iter().find_map(find).unwrap()
    }

    /// Starts, scrubs and reads as a node would, opening again if told to.
    pub fn recover(&self) -> (Storage, Entries) {
        let storage = self.open();
        if let Err(error) = scrub(&storage).and_then(|_| everything(&storage)) {
            assert!(matches!(error, DiskError::Damaged(_)), "{error}");
            storage.reopen().unwrap();
            scrub(&storage).unwrap();
        }
        let entries = everything(&storage).unwrap();
        (storage, entries)
    }

    /// The keys that `found` lacks. What it does hold must be right.
    pub fn lost(&self, found: &Entries) -> Vec<Bytes> {
        for (key, value) in found {
            assert_eq!(self.expected.get(key), Some(value), "{key:?}");
        }
        self.expected
            .keys()
            .filter(|key| !found.contains_key(*key))
            .cloned()
            .collect()
    }
}

pub fn files_in(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![path.into()];
    };
    let mut files: Vec<_> = entries
        .flat_map(|entry| files_in(&entry.unwrap().path()))
        .collect();
    files.sort();
    files
}

pub fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_in(dir)
        .iter()
        .map(|path| {
            (
                path.strip_prefix(dir).unwrap().into(),
                fs::read(path).unwrap(),
            )
        })
        .collect()
}

pub fn size(path: &Path) -> u64 {
    path.metadata().unwrap().len()
}

pub fn flip(path: &Path, offset: u64) {
    overwrite(
        path,
        offset,
        &[fs::read(path).unwrap()[offset as usize] ^ 1 << (offset % 8)],
    );
}

pub fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(bytes, offset)
        .unwrap();
}

pub fn truncate(path: &Path, size: u64) {
    File::options()
        .write(true)
        .open(path)
        .unwrap()
        .set_len(size)
        .unwrap();
}
