//! Online backups: every node makes a copy of its own data directory, at nearly the same moment.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cartwheel_runtime::check_name;

use crate::Admin;
use crate::api::Backup;

/// A backup's name becomes a folder's.
pub(crate) fn check_backup_name(name: &str) -> Result<(), String> {
    check_name("a backup's name", name)?;
    if name.starts_with('.') { Err("a backup's name must not start with '.'".into()) } else { Ok(()) }
}

impl Admin {
    /// Starts the backup of this name, unless it is the one last started, and says how far it has got.
    pub(crate) fn back_up(self: &Arc<Self>, name: String) -> Backup {
        let mut latest = self.latest_backup.lock().unwrap();
        match (&*latest, check_backup_name(&name)) {
            (_, Err(reason)) => Backup::Failed { reason },
            (Some((last, state)), _) if *last == name => state.clone(),
            (Some((last, Backup::Running)), _) => {
                Backup::Failed { reason: format!("the backup {last} is still running") }
            }
            _ => {
                *latest = Some((name.clone(), Backup::Running));
                let admin = self.clone();
                tokio::spawn(async move {
                    let failed = |error| Backup::Failed { reason: format!("{error:#}") };
                    let state = admin.save(&name).await.unwrap_or_else(failed);
                    tracing::info!(name, ?state, "backup finished");
                    *admin.latest_backup.lock().unwrap() = Some((name, state));
                });
                Backup::Running
            }
        }
    }

    async fn save(&self, name: &str) -> anyhow::Result<Backup> {
        let path = std::path::absolute(self.backup_dir.join(name).join(&self.name))?;
        let (storage, target) = (self.handle.storage().clone(), path.clone());
        tokio::task::spawn_blocking(move || {
            create_whole(&target, |draft| Ok(storage.backup(draft)?))
                .with_context(|| format!("cannot write {}", target.display()))
        })
        .await??;
        let rows_released = self.handle.with_node(|node, _| node.counters().rows_released).await?;
        Ok(Backup::Saved { path: path.display().to_string(), rows_released })
    }
}

/// Has `fill` create a directory beside `target`, then renames it, so that half a copy is never
/// taken for a whole one. `target` must be missing or empty.
pub fn create_whole(target: &Path, fill: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let is_free = fs::read_dir(target).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_free, "it already holds something, which is never overwritten");
    let parent = target.parent().context("it has no parent directory")?;
    fs::create_dir_all(parent)?;
    let draft = target.with_added_extension("partial");
    _ = fs::remove_dir_all(&draft);
    fill(&draft).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
    fs::rename(&draft, target)?;
    Ok(File::open(parent)?.sync_all()?)
}
