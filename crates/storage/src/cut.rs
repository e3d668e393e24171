//! A node's disk as of one commit, kept aside until a backup knows whether it wants it.
//!
//! It is made of hard links within the data directory. So the engine waits for no backup volume, however slow that is.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::files::{self, build_folder, copy_while, failed, parent_of};
use crate::storage::BackupError;

const PREFIX: &str = "cut-";

/// A whole data directory. Dropping it deletes it, which waits for the device.
#[derive(Debug)]
pub struct Cut {
    pub(crate) folder: PathBuf,
}

impl Cut {
    pub(crate) fn begin_in(root: &Path) -> io::Result<Self> {
        let folder = root.join(format!("{PREFIX}{:016x}", rand::random::<u64>()));
        // Commits wait for this, so it syncs nothing.
        DirBuilder::new().mode(0o700).create(&folder)?;
        Ok(Self { folder })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Deletes those that a killed process has left.
    pub(crate) fn delete_all_in(root: &Path) -> io::Result<()> {
        let is_id = |id: &str| id.len() == 16 && u64::from_str_radix(id, 16).is_ok();
        files::list(root, |name| name.strip_prefix(PREFIX).is_some_and(is_id))?
            .iter()
            .try_for_each(|folder| files::remove_folder(folder))
    }

    /// Makes it `dir`, which must not exist. To restore, start the same node on that.
    ///
    /// On the same file system it shares its tables with the node's disk, and so shares any damage.
    pub fn move_to(self, dir: &Path) -> Result<(), BackupError> {
        self.move_while(dir, &|| true)
    }

    /// The same, but a copy to another file system fails soon after it is no longer wanted.
    pub fn move_while(self, dir: &Path, is_wanted: &dyn Fn() -> bool) -> Result<(), BackupError> {
        if dir.exists() {
            return Err(BackupError::Exists(dir.into()));
        }
        files::create_private(parent_of(dir)).map_err(failed)?;
        Ok(match files::rename(&self.folder, dir) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => build_folder(dir, |draft| {
                copy_while(&self.folder, draft, is_wanted).map_err(failed)
            }),
            moved => moved.map_err(failed),
        }?)
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        // If this fails, the node's next start clears up.
        _ = fs::remove_dir_all(&self.folder);
    }
}
