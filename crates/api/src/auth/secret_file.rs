//! Reading a file that holds secrets.

use std::fs::OpenOptions;
use std::io::Read;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, ensure};

/// A file's contents and permissions, as of one opening.
pub struct SecretFile {
    pub bytes: Vec<u8>,
    mode: u32,
}

impl SecretFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            // A pipe in the file's place would block for ever, and no later change would be seen.
            let mut file = OpenOptions::new()
                .read(true)
                .custom_flags(libc::O_NONBLOCK)
                .open(path)?;
            let metadata = file.metadata()?;
            ensure!(metadata.is_file(), "it is no regular file");
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(Self {
                bytes,
                mode: metadata.permissions().mode(),
            })
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The file's group may read it too: that is how Kubernetes hands one to a container.
    pub fn ensure_private(&self, path: &Path) -> anyhow::Result<()> {
        let name = path.display();
        ensure!(
            self.mode & 0o007 == 0,
            "{name} holds secrets and is open to every user; run `chmod 600 {name}`"
        );
        Ok(())
    }
}

pub fn read_private(path: &Path) -> anyhow::Result<Vec<u8>> {
    let file = SecretFile::read(path)?;
    file.ensure_private(path)?;
    Ok(file.bytes)
}
