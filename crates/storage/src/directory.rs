//! A data directory: whose it is, and where things are in it.
//!
//! ```text
//! identity                    format version, cluster and node name, with a checksum
//! db-<fingerprint>/           the engine's files
//!     commits-<salt>.log      the two files of the log
//!     *.sst, MANIFEST-*, ...  RocksDB's tables
//!     inventory               which tables there should be
//! db-<fingerprint>.damaged/   the engine's files while they are being salvaged
//! db-<fingerprint>.partial/   their replacement until it is complete
//! db-<fingerprint>.unread-*/  what a salvage could not read in full, until the node has caught up
//! db-<fingerprint>.deleted/   one of those while it is being deleted
//! ```
//!
//! The fingerprint is a hash of the cluster and the node's name. A folder's name outlives damage to any file, so a
//! node that has lost its `identity` can still tell its own data from a stranger's.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use cartwheel_disk::DiskError;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{create_private, failed, list, rename, sync};

/// This build's.
pub const FORMATS: Formats = Formats { first: 8, last: 9 };
/// The earliest that a node runs on. A directory is relabelled and not rewritten, so it may hold entries of each since. The engine's
/// folder keeps the name that it has in this one.
const EARLIEST_FORMAT: u8 = 4;
const IDENTITY: &str = "identity";
const ENGINE_PREFIX: &str = "db-";

/// The formats that a node may write. A format is the version of everything in a data directory, the protocol's keys and rows included.
#[derive(Debug, Clone, Copy)]
pub struct Formats {
    /// What a new directory gets, and one of an earlier format.
    pub first: u8,
    /// How far it can be [raised](crate::Storage::raise_format).
    pub last: u8,
}

impl Formats {
    #[must_use]
    pub fn of_next_release(self) -> Self {
        Self {
            first: self.last,
            last: self.last + 1,
        }
    }

    fn check(self, found: u8, root: &Path) -> Result<(), OpenError> {
        let (dir, last) = (root.to_owned(), self.last);
        match found {
            ..EARLIEST_FORMAT => Err(OpenError::EarlierFormat { dir, found }),
            _ if found > last => Err(OpenError::LaterFormat { dir, found, last }),
            _ => Ok(()),
        }
    }
}

/// Whose data a directory holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Identity {
    pub cluster_id: String,
    pub node_name: String,
}

/// Why a data directory could not be opened. Only `Disk` is worth retrying; the others leave the
/// directory as it was.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data directory {dir} is in use by another node: stop that node, or choose another --data-dir"
    )]
    InUse { dir: PathBuf },
    #[error(
        "the data directory {dir} belongs to another cluster ({found}, not {expected}): \
         start with that cluster's file, or choose an empty --data-dir"
    )]
    OtherCluster {
        dir: PathBuf,
        found: String,
        expected: String,
    },
    #[error(
        "the data directory {dir} belongs to node {found}, not {expected}: \
         start with --name {found}, or choose an empty --data-dir"
    )]
    OtherNode {
        dir: PathBuf,
        found: String,
        expected: String,
    },
    #[error(
        "{dir} has format version {found}, and a node runs only on version {EARLIEST_FORMAT} or later: start a new \
         cluster with an empty --data-dir, and copy the data over. `cartwheel export --from-backup` reads versions 1 and 2"
    )]
    EarlierFormat { dir: PathBuf, found: u8 },
    #[error(
        "{dir} has format version {found}, and this build reads none after {last}, because an upgrade to a later release \
         was finished on it: run that release, or restore a backup from before the upgrade to an empty --data-dir"
    )]
    LaterFormat { dir: PathBuf, found: u8, last: u8 },
    #[error(
        "the data directory {dir} has lost its identity file, and holds the data of another node or cluster: \
         start with the name and cluster file it was made with, or choose an empty --data-dir"
    )]
    OtherOwner { dir: PathBuf },
    #[error("cannot use the data directory {dir} ({source}): check its permissions and free space")]
    Disk { dir: PathBuf, source: DiskError },
}

/// Refuses a data directory or a backup in a format that this build cannot read. It changes nothing.
pub fn check_format(root: &Path) -> Result<(), OpenError> {
    let dir = root.to_owned();
    match Label::read(root) {
        Ok(label) => label.map_or(Ok(()), |label| FORMATS.check(label.format, root)),
        Err(error) => Err(OpenError::Disk {
            dir,
            source: failed(error),
        }),
    }
}

/// Whose a data directory is, and its format.
pub(crate) fn label_of(root: &Path) -> Result<(Identity, u8), DiskError> {
    let label = Label::demand(root)?;
    Ok((
        Identity {
            cluster_id: label.cluster,
            node_name: label.node,
        },
        label.format,
    ))
}

/// The folder of the engine's files in a data directory, which must be there.
pub(crate) fn engine_in(root: &Path) -> Result<PathBuf, DiskError> {
    let label = Label::demand(root)?;
    let folder = root.join(label.folder());
    if folder.is_dir() {
        Ok(folder)
    } else {
        Err(DiskError::Damaged(format!("{} is missing", label.folder())))
    }
}

/// What ends the identity of a cluster that was restored from another's backup, before that cluster's name.
pub const RESTORED_AS: &str = ", restored as ";

/// The name of the restored cluster that a data directory belongs to, if it belongs to one.
pub fn restored_as(root: &Path) -> Option<String> {
    let label = Label::read(root).ok()??;
    label
        .cluster
        .split_once(RESTORED_AS)
        .map(|(_, name)| name.to_owned())
}

/// Makes a fresh copy of a data directory that of a new cluster, which the cluster it came from will refuse.
pub fn mark_restored(root: &Path, name: &str) -> io::Result<()> {
    let old = Label::read(root)?.ok_or_else(|| io::Error::other("its identity file is damaged"))?;
    let new = old.restored_as(name);
    rename(&root.join(old.folder()), &root.join(new.folder()))?;
    new.write(root)
}

/// Finishes a [`mark_restored`] that a crash has cut short, if there was one.
pub fn finish_marking_restored(root: &Path, name: &str) -> io::Result<()> {
    match Label::read(root)
        .ok()
        .flatten()
        .map(|old| (old.restored_as(name), old))
    {
        Some((new, old))
            if root.join(new.folder()).is_dir() && !root.join(old.folder()).exists() =>
        {
            new.write(root)
        }
        _ => Ok(()),
    }
}

/// A data directory that this process has locked and found to be its own.
pub struct Directory {
    root: PathBuf,
    /// With the first format that it could have.
    label: Label,
    /// The one that its identity file has. It is locked while that is written.
    format: Mutex<u8>,
    lock: File,
}

impl Directory {
    /// A new directory gets its engine from `create` before it gets its identity. So one that has an identity and no
    /// engine has lost it.
    ///
    /// One of an earlier format is relabelled before anything else is written, so that builds that would misread it refuse it.
    pub fn claim(
        root: &Path,
        identity: &Identity,
        formats: Formats,
        create: impl FnOnce(&Path) -> Result<(), DiskError>,
    ) -> Result<Self, OpenError> {
        let dir = || root.to_owned();
        let disk = |error| OpenError::Disk {
            dir: dir(),
            source: failed(error),
        };

        create_private(root).map_err(disk)?;
        // The directory itself is the lock: it cannot be deleted from under us as a file could.
        let lock = File::open(root).map_err(disk)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse { dir: dir() },
            TryLockError::Error(error) => disk(error),
        })?;

        let directory = Self {
            root: dir(),
            label: Label::of(identity, formats.first),
            format: formats.first.into(),
            lock,
        };
        match Label::read(root).map_err(disk)? {
            Some(found) => {
                let was = found.format;
                formats.check(was, root)?;
                directory.label.expect(found, dir())?;
                if was >= formats.first {
                    *directory.format.lock() = was;
                    // The last start may have ended before its relabelling was durable.
                    sync(root).map_err(disk)?;
                } else {
                    directory.label.write(root).map_err(disk)?;
                    tracing::info!(
                        "the data directory had format {was}, and now has {}, which earlier builds refuse",
                        formats.first
                    );
                }
            }
            None if directory.holds_a_stranger().map_err(disk)? => {
                return Err(OpenError::OtherOwner { dir: dir() });
            }
            None => {
                if directory.is_new().map_err(disk)? {
                    create(&directory.engine())
                        .map_err(|source| OpenError::Disk { dir: dir(), source })?;
                }
                directory.label.write(root).map_err(disk)?;
            }
        }
        Ok(directory)
    }

    /// The folder of the engine's files.
    pub fn engine(&self) -> PathBuf {
        self.root.join(self.label.folder())
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where the engine's files go in another data directory of the same node.
    pub fn engine_under(&self, root: &Path) -> PathBuf {
        root.join(self.label.folder())
    }

    /// Makes `root` a data directory of the same node.
    pub fn replicate(&self, root: &Path) -> io::Result<()> {
        self.label.with_format(self.format()).write(root)
    }

    pub fn format(&self) -> u8 {
        *self.format.lock()
    }

    pub fn raise_format(&self, wanted: u8) -> io::Result<()> {
        let mut format = self.format.lock();
        if *format < wanted {
            self.label.with_format(wanted).write(&self.root)?;
            *format = wanted;
        }
        Ok(())
    }

    fn is_new(&self) -> io::Result<bool> {
        let is_a_trace = |name: &str| {
            name == IDENTITY || name.starts_with(ENGINE_PREFIX) && !name.ends_with(".partial")
        };
        Ok(list(&self.root, is_a_trace)?.is_empty())
    }

    fn holds_a_stranger(&self) -> io::Result<bool> {
        let ours = self.label.folder();
        Ok(!list(&self.root, |name| {
            name.starts_with(ENGINE_PREFIX) && !name.starts_with(&ours)
        })?
        .is_empty())
    }
}

/// Closing alone would not do: a child process that is being started shares the lock.
impl Drop for Directory {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// What the identity file says. Every later format keeps these three lines and the checksum after
/// them, so that this build can refuse it by name.
#[derive(Clone)]
struct Label {
    format: u8,
    cluster: String,
    node: String,
}

impl Label {
    fn of(identity: &Identity, format: u8) -> Self {
        let one_line = |text: &str| text.escape_default().to_string();
        Self {
            format,
            cluster: one_line(&identity.cluster_id),
            node: one_line(&identity.node_name),
        }
    }

    fn with_format(&self, format: u8) -> Self {
        Self {
            format,
            ..self.clone()
        }
    }

    fn restored_as(&self, name: &str) -> Self {
        let origin = self
            .cluster
            .split_once(RESTORED_AS)
            .map_or(&self.cluster[..], |(origin, _)| origin);
        Self {
            cluster: format!("{origin}{RESTORED_AS}{name}"),
            ..self.clone()
        }
    }

    fn lines(&self) -> String {
        format!(
            "format {}\ncluster {}\nnode {}\n",
            self.format, self.cluster, self.node
        )
    }

    fn fingerprint(&self) -> String {
        format!("{:016x}", xxh3_64(self.lines().as_bytes()))
    }

    fn folder(&self) -> String {
        let named_after = self.with_format(self.format.min(EARLIEST_FORMAT));
        format!("{ENGINE_PREFIX}{}", named_after.fingerprint())
    }

    /// `None` if the file is missing or damaged.
    fn read(root: &Path) -> io::Result<Option<Self>> {
        match fs::read(root.join(IDENTITY)) {
            Ok(bytes) => Ok(Self::parse(&String::from_utf8_lossy(&bytes))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn demand(root: &Path) -> Result<Self, DiskError> {
        let label = Self::read(root).map_err(failed)?;
        label.ok_or_else(|| DiskError::Damaged("its identity file is wrong".into()))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        let mut field = |name| Some(lines.next()?.strip_prefix(name)?.to_owned());
        let label = Self {
            format: field("format ")?.parse().ok()?,
            cluster: field("cluster ")?,
            node: field("node ")?,
        };
        (field("checksum ")? == label.fingerprint()).then_some(label)
    }

    /// A crash leaves the old file or the new one.
    fn write(&self, root: &Path) -> io::Result<()> {
        let partial = root.join(IDENTITY).with_added_extension("partial");
        let mut file = File::create(&partial)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.write_all(format!("{}checksum {}\n", self.lines(), self.fingerprint()).as_bytes())?;
        file.sync_all()?;
        rename(&partial, &root.join(IDENTITY))
    }

    fn expect(&self, found: Self, dir: PathBuf) -> Result<(), OpenError> {
        if found.cluster != self.cluster {
            Err(OpenError::OtherCluster {
                dir,
                found: found.cluster,
                expected: self.cluster.clone(),
            })
        } else if found.node != self.node {
            Err(OpenError::OtherNode {
                dir,
                found: found.node,
                expected: self.node.clone(),
            })
        } else {
            Ok(())
        }
    }
}
