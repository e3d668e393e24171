//! A node's use of its [bucket](crate::bucket), and the age of its last backup.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_disk::Disk;
use cartwheel_protocol::{StoppedCluster, Timestamp};
use cartwheel_runtime::clock;
use cartwheel_runtime::files::{IfExists, write_durably};
use cartwheel_storage::StoppedDisk;
use tokio::sync::watch;
use url::Url;

use crate::api::Backup;
use crate::bucket::{Bucket, Rows};

/// In the data directory. It has the time of the last complete backup.
const LAST_BACKUP_FILE: &str = "last-backup";

pub(crate) struct Uploads {
    pub url: Url,
    pub cluster: String,
    pub node: String,
    pub partitions: u16,
    /// An upload counts on chunks that another's pruning might delete.
    pub turn: Mutex<()>,
    /// Its sender is dropped when the node stops.
    pub running: watch::Receiver<()>,
    /// The latest upload could not free the data of deleted backups.
    pub is_unpruned: AtomicBool,
}

impl Uploads {
    pub fn bucket(&self) -> Result<Bucket> {
        Ok(Bucket::open(&self.url)?.only_while(self.running.clone()))
    }

    /// Sends a copy to the bucket.
    pub fn send(&self, copy: &Path, name: &str) -> Result<Backup> {
        let (_turn, names) = (self.turn.lock().unwrap(), [&*self.cluster, &self.node]);
        let url = self.url.as_str().trim_end_matches('/');
        let path = format!("{url}/{name}/{}", self.node);
        let send =
            || (self.bucket()?).upload(copy, name, names, self.rows_in(copy)?, clock::timestamp);
        let uploaded = send().with_context(|| format!("cannot upload to {path}"))?;
        let unpruned = uploaded.pruned.err().map(|it| format!("{it:#}"));
        self.is_unpruned.store(unpruned.is_some(), Relaxed);
        Ok(Backup::Saved { path, unpruned })
    }

    fn rows_in(&self, copy: &Path) -> Result<Rows> {
        let prefixes =
            <dyn Disk>::prefixes_under(&StoppedDisk::open(copy)?, StoppedCluster::ROWS, 3)?;
        let partitions = prefixes.iter().filter_map(|it| it.last_chunk().copied());
        Ok(Rows {
            partitions: partitions.map(u16::from_be_bytes).collect(),
            of: self.partitions,
        })
    }
}

/// When the cut was made of the last backup that has a copy of this node, and that its command called complete.
pub(crate) struct LastBackup {
    file: PathBuf,
    /// 0 if there is none.
    time: AtomicU64,
}

impl LastBackup {
    pub fn in_directory(data_dir: &Path) -> Self {
        let file = data_dir.join(LAST_BACKUP_FILE);
        let time = fs::read_to_string(&file)
            .ok()
            .and_then(|it| it.parse().ok());
        let time = AtomicU64::new(time.unwrap_or(0));
        Self { file, time }
    }

    pub fn age(&self) -> Option<Duration> {
        let time = Some(self.time.load(Relaxed)).filter(|it| *it > 0)?;
        Some(Duration::from_millis(
            clock::timestamp().0.saturating_sub(time),
        ))
    }

    /// It waits for the device.
    pub fn note(&self, time: Timestamp) {
        if self.time.fetch_max(time.0, Relaxed) < time.0
            && let Err(error) =
                write_durably(&self.file, IfExists::Replace, |it| write!(it, "{}", time.0))
        {
            tracing::warn!("cannot note the time of the backup: {error:#}");
        }
    }
}
