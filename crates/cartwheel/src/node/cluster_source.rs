//! Which cluster file a node goes by, at its start and on SIGHUP.
//!
//! A restored data directory is a new cluster's, even if `--cluster` is the file of the cluster that it came from. The node
//! then derives the new cluster's file, and keeps it in the data directory. Once someone has changed that one, it counts.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cartwheel_protocol::StoppedCluster;
use cartwheel_runtime::{ClusterFile, check_name, succession};
use cartwheel_storage::{
    StoppedDisk, check_format, finish_marking_restored, mark_restored, restored_as,
};

use super::Args;

const OWN_FILE: &str = "cluster.toml";
/// What the node last wrote to its own file.
const AS_WRITTEN_FILE: &str = "cluster.as-written";

#[derive(Clone)]
pub struct ClusterSource {
    given: PathBuf,
    data_dir: PathBuf,
    restored_as: Option<String>,
}

impl ClusterSource {
    pub fn of(args: &Args) -> Self {
        Self {
            given: args.cluster.clone(),
            data_dir: args.data_dir.clone(),
            restored_as: args.restored_as.clone(),
        }
    }

    /// A node that was started without `--restored-as` may have saved writes while it looked for its cluster. If it has never
    /// found one, it takes those to the cluster that it is now given, or has been told of. Any other directory stays as it is.
    pub fn adopt_directory(&self) -> Result<()> {
        const FAILED: &str = "cannot relabel the data directory";
        let Some(name) = &(self.restored_as.clone()).or(succession::noted(&self.data_dir)) else {
            return Ok(());
        };
        finish_marking_restored(&self.data_dir, name).context(FAILED)?;
        if restored_as(&self.data_dir).as_ref() != Some(name)
            && check_name("--restored-as", name).is_ok()
            && check_format(&self.data_dir).is_ok()
            && let Ok(disk) = StoppedDisk::open(&self.data_dir)
            && StoppedCluster::may_be_founded(&disk).is_ok_and(|it| !it)
        {
            mark_restored(&self.data_dir, name).context(FAILED)?;
            tracing::warn!(
                name,
                "this node was in no cluster yet, and takes its writes to the restored one"
            );
        }
        Ok(())
    }

    pub fn load(&self) -> Result<ClusterFile> {
        let given = ClusterFile::load(&self.given)?;
        let label = restored_as(&self.data_dir);
        let name = label.as_ref().or(self.restored_as.as_ref());
        let Some(name) = name.filter(|name| given.restored_as.as_ref() != Some(name)) else {
            return Ok(given);
        };
        check_name("--restored-as", name).map_err(anyhow::Error::msg)?;
        let derived = given.into_restored(name);
        match label {
            Some(_) => self.own_file(derived),
            None => Ok(derived),
        }
    }

    fn own_file(&self, derived: ClusterFile) -> Result<ClusterFile> {
        let paths = [OWN_FILE, AS_WRITTEN_FILE].map(|name| self.data_dir.join(name));
        let read = |path: &PathBuf| path.exists().then(|| ClusterFile::load(path)).transpose();
        let file = paths[0].display();
        // Without it, an own file that differs may have been changed, and so must not be replaced.
        if read(&paths[1]).is_err() {
            derived.replace(&paths[1])?;
        }
        if let (Some(own), Some(written)) = (read(&paths[0])?, read(&paths[1])?) {
            if own == derived && written == derived {
                return Ok(own);
            }
            if own != derived && own != written && own.identity() == derived.identity() {
                tracing::warn!(%file, "this file has been changed, so it counts in place of --cluster");
                return Ok(own);
            }
        }
        paths.iter().try_for_each(|path| derived.replace(path))?;
        tracing::warn!(
            %file,
            "this data directory was restored as a new cluster, which never talks to the old one; give its nodes this file"
        );
        Ok(derived)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_note_of_what_was_written_stops_no_node() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let source = ClusterSource {
            given: PathBuf::new(),
            data_dir: folder.path().into(),
            restored_as: None,
        };
        let derived = ClusterFile::generate(vec!["east".into()]).into_restored("monday");
        source.own_file(derived.clone())?;
        std::fs::write(folder.path().join(AS_WRITTEN_FILE), "")?;
        assert!(source.own_file(derived.clone())? == derived);
        Ok(())
    }
}
