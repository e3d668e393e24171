//! A note, beside the cluster file, of the W that changes of data centers have set.
//!
//! The member list has that too, but goes with the disk. A lone node cannot tell a grown cluster from one that never grew.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use cartwheel_protocol::NotedW;

/// Each line has a cluster, a stage and a W. Lines are only added, so the nodes of a machine can share the file.
#[derive(Clone)]
pub struct QuorumNote {
    path: PathBuf,
    cluster: String,
}

impl QuorumNote {
    pub fn beside(cluster_path: &Path, cluster: String) -> Self {
        let path = cluster_path.with_added_extension("quorum");
        Self { path, cluster }
    }

    /// The latest line. One that a power cut has torn was never relied on.
    pub(crate) fn read(&self) -> io::Result<Option<NotedW>> {
        let text = match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => {
                return Err(io::Error::other(format!(
                    "{}: {error}",
                    self.path.display()
                )));
            }
            Ok(text) => text,
        };
        let parse = |line: &str| {
            let (_, numbers) = line.split_once(&format!("{} ", self.cluster))?;
            let (stage, w) = numbers.trim().split_once(' ')?;
            let (stage, w) = (stage.parse().ok()?, w.parse().ok()?);
            Some(NotedW { stage, w })
        };
        Ok(text.lines().filter_map(parse).max())
    }

    /// This waits for the device.
    pub(crate) fn add(&self, NotedW { stage, w }: NotedW) {
        let line = format!("{} {stage} {w}", self.cluster);
        if let Err(error) = self.append(&line) {
            let path = self.path.display();
            tracing::warn!(%error, "cannot note the cluster's W; add the line `{line}` to {path}");
        }
    }

    fn append(&self, line: &str) -> io::Result<()> {
        let mut file = OpenOptions::new()
            .append(true)
            .create(true)
            .open(&self.path)?;
        file.write_all(format!("\n{line}").as_bytes())?;
        file.sync_all()?;
        File::open(self.path.canonicalize()?.with_file_name(""))?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_stage_of_the_nodes_own_cluster_counts() {
        let dir = tempfile::tempdir().unwrap();
        let [own, other] = ["own", "other"]
            .map(|it| QuorumNote::beside(&dir.path().join("cluster.toml"), it.into()));
        assert_eq!(own.read().unwrap(), None);
        own.add(NotedW { stage: 11, w: 2 });
        own.add(NotedW { stage: 7, w: 3 });
        other.add(NotedW { stage: 15, w: 1 });
        assert_eq!(own.read().unwrap(), Some(NotedW { stage: 11, w: 2 }));
    }
}
