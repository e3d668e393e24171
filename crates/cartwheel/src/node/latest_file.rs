//! The cluster file, through the rotations of its secrets.

use std::sync::{Arc, Mutex};

use cartwheel_runtime::ClusterFile;

use super::cluster_source::ClusterSource;

/// The cluster file with the secrets that were read last. A process may run its node more than once, and each run must
/// begin with these. Clones share it.
#[derive(Clone)]
pub struct LatestClusterFile {
    source: ClusterSource,
    file: Arc<Mutex<ClusterFile>>,
}

impl LatestClusterFile {
    pub fn new(source: ClusterSource, file: ClusterFile) -> Self {
        Self {
            source,
            file: Arc::new(Mutex::new(file)),
        }
    }

    pub fn get(&self) -> ClusterFile {
        self.file.lock().unwrap().clone()
    }

    /// Reads the file again, which blocks. If it cannot be used, the log says why, and nothing changes.
    pub fn reload(&self) -> Option<ClusterFile> {
        let known = self.get();
        match self.source.load() {
            Ok(file) if file.identity() == known.identity() => {
                *self.file.lock().unwrap() = file.clone();
                return Some(file);
            }
            Ok(file) => tracing::error!(
                found = file.identity(),
                "the cluster file is another cluster's; ignoring it"
            ),
            Err(error) => tracing::error!(%error, "keeping the secrets as they were"),
        }
        None
    }
}
