//! Sending a node's copy. Success means that its manifest and every chunk were read back, after the last deletion.
//!
//! No listing is taken for proof that something is there, or that it is not.

use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cartwheel_protocol::Timestamp;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Place;

use super::{Bucket, CHUNKS, Checked, MANIFEST, Manifest, OnDamage, Rows, chunks};
use crate::BACKUP_ID_FILE;

/// No node has this name.
const CUT: &str = "@cut";
const TAKEN: &str = "another backup has that name, and nothing was added to it. Choose a new name, or delete all that is under this one";

/// The copy is whole in the bucket.
pub struct Uploaded {
    /// Whether the data of deleted backups has been freed.
    pub pruned: Result<()>,
}

impl Bucket {
    /// Frees what no copy of this node needs, and sends this `copy`. No other call may be doing that for the same node.
    pub fn upload(
        &self,
        copy: &Path,
        name: &str,
        [cluster, node]: [&str; 2],
        holdings: Rows,
        now: impl Fn() -> Timestamp,
    ) -> Result<Uploaded> {
        let id = Bytes::from(fs::read(copy.join(BACKUP_ID_FILE))?);
        let place = self.place(&[CHUNKS, cluster, node]);
        self.wait(async {
            self.ensure_is_free(name, node, &id).await?;
            if self.is_a_folder {
                let place = place.clone();
                tokio::task::spawn_blocking(move || prepare_folder(&place)).await??;
            }
            let manifest = Manifest {
                node: node.into(),
                cluster: cluster.into(),
                holdings,
                files: chunks::survey(copy).await?,
            };
            // First, since the bucket may be full.
            let (record, pruned) = self.prune(&manifest, now()).await;
            if let Err(error) = &pruned {
                tracing::warn!("cannot free the data of deleted backups: {error:#}");
            }
            // Or the chunks of a first upload that fails would pass for an earlier release's.
            if record.is_new {
                self.record(name, &manifest, record.clone(), &now).await?;
            }
            chunks::keep(&self.store, &place, copy, &manifest.files).await?;
            self.record(name, &manifest, record, &now).await?;
            let holder = self.store.claim(&self.place(&[name, CUT]), &id).await?;
            ensure!(holder == id, TAKEN);
            let place = self.place(&[name, node, MANIFEST]);
            self.store.keep(&place, &Checked::encode(manifest)?).await?;
            Ok(Uploaded { pruned })
        })
    }

    /// Copies of two backups under one name would be restored as two clusters.
    async fn ensure_is_free(&self, name: &str, node: &str, id: &Bytes) -> Result<()> {
        let own = self.store.get(&self.place(&[name, node, MANIFEST])).await?;
        ensure!(own.is_none(), TAKEN);
        if let Some(holder) = self.store.get(&self.place(&[name, CUT])).await? {
            ensure!(holder == *id, TAKEN);
            return Ok(());
        }
        // Release 0.4.0 makes no claim.
        for other in self.list_folders(&[name]).await? {
            if let Some(manifest) = self.read_manifest(name, &other, OnDamage::Fail).await? {
                let theirs =
                    (manifest.files.iter()).find(|it| it.path == Path::new(BACKUP_ID_FILE));
                ensure!(
                    theirs.is_some_and(|it| it.chunks == [chunks::name_of(id)]),
                    TAKEN
                );
                break;
            }
        }
        Ok(())
    }
}

/// Makes the folder of a node's chunks private, whatever the umask, and deletes the drafts of puts that a crash cut short.
/// No listing shows those.
fn prepare_folder(place: &Place) -> Result<()> {
    let folder = LocalFileSystem::new().path_to_filesystem(place)?;
    let prepare = || -> std::io::Result<()> {
        // Nodes of other users may share the folders above it.
        folder.parent().map(fs::create_dir_all).transpose()?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&folder)?;
        // Release 0.4.0 left it open to all. Some mounts have no modes.
        if let Err(error) = fs::set_permissions(&folder, Permissions::from_mode(0o700)) {
            tracing::warn!(%error, "cannot make {} private", folder.display());
        }
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().contains('#') {
                _ = fs::remove_file(entry.path());
            }
        }
        // The store syncs only the folders that it makes. One that others own may not open.
        for above in folder.ancestors().flat_map(fs::File::open) {
            _ = above.sync_all();
        }
        Ok(())
    };
    prepare().with_context(|| format!("cannot make {}", folder.display()))
}
