//! A node's use of its [bucket](crate::bucket), and the age of its last backup.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_disk::Disk;
use cartwheel_protocol::{StoppedCluster, Timestamp};
use cartwheel_runtime::clock;
use cartwheel_runtime::files::{IfExists, write_durably};
use cartwheel_storage::StoppedDisk;
use url::Url;

use crate::bucket::{Bucket, Rows};

/// In the data directory. It has the time of the last complete backup.
const LAST_BACKUP_FILE: &str = "last-backup";

pub(crate) struct Uploads {
    pub url: Url,
    pub cluster: String,
    pub node: String,
    pub partitions: u16,
    /// An upload counts on chunks that a pruning might delete.
    pub turn: Mutex<()>,
}

impl Uploads {
    /// Moves a copy to the bucket, and gives its address there. The copy is deleted even if that fails.
    pub fn send(&self, copy: &Path, name: &str) -> Result<String> {
        let (_turn, names) = (self.turn.lock().unwrap(), [&*self.cluster, &self.node]);
        let address = format!(
            "{}/{name}/{}",
            self.url.as_str().trim_end_matches('/'),
            self.node
        );
        let sent = Bucket::open(&self.url).and_then(|bucket| {
            bucket.upload(copy, name, names, self.rows_in(copy)?)?;
            if let Err(error) = bucket.prune(names) {
                tracing::warn!("cannot delete the chunks of deleted backups: {error:#}");
            }
            Ok(())
        });
        _ = fs::remove_dir_all(copy);
        _ = copy.parent().map(fs::remove_dir);
        sent.with_context(|| format!("cannot upload to {address}"))?;
        Ok(address)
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
