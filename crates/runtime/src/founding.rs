//! A note, beside the cluster file, that the cluster has been founded.
//!
//! Wiped nodes whose seeds are down look just like a new cluster whose seeds are down. Only something
//! outside the data directory can tell them apart.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::Path;

use crate::ClusterFile;

/// A note that has yet to be written.
pub struct FoundingNote {
    file: File,
    cluster_id: String,
}

impl FoundingNote {
    /// `None` unless the cluster is surely new. A note that could not have been written proves nothing by
    /// being absent, and nor does an old file's: it may have been copied to a new machine.
    pub fn if_unwritten(cluster_path: &Path, cluster: &ClusterFile) -> Option<Self> {
        if cluster.is_old() {
            return None;
        }
        let path = cluster_path.with_added_extension("founded");
        let mut file = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)
            .ok()?;
        let mut text = String::new();
        file.read_to_string(&mut text).ok()?;
        let directory = path.canonicalize().ok()?.parent()?.to_owned();
        File::open(directory)
            .and_then(|directory| directory.sync_all())
            .ok()?;
        (!text.contains(&cluster.id)).then(|| Self {
            file,
            cluster_id: cluster.id.clone(),
        })
    }

    /// Whether the cluster has surely been founded before.
    pub fn is_written(cluster_path: &Path, cluster: &ClusterFile) -> bool {
        std::fs::read_to_string(cluster_path.with_added_extension("founded"))
            .is_ok_and(|text| text.contains(&cluster.id))
    }

    /// This waits for the device.
    pub(crate) fn write(mut self) -> io::Result<()> {
        self.file
            .write_all(format!("{}\n", self.cluster_id).as_bytes())?;
        self.file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_young_file_with_room_for_a_note_and_no_note_is_new() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("cluster.toml");
        let [first, second] = [(); 2].map(|()| ClusterFile::generate(vec!["east".into()]));
        FoundingNote::if_unwritten(&path, &first)
            .unwrap()
            .write()
            .unwrap();
        assert!(FoundingNote::if_unwritten(&path, &first).is_none());
        assert!(FoundingNote::if_unwritten(&path, &second).is_some());
        assert!(FoundingNote::if_unwritten(&dir.path().join("no/cluster.toml"), &second).is_none());
        for created in [0, 1000 * second.created] {
            let misdated = ClusterFile {
                created,
                ..second.clone()
            };
            assert!(FoundingNote::if_unwritten(&path, &misdated).is_none());
        }
    }
}
