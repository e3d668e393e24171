//! `cartwheel export`.
//!
//! The records go to `FILE.partial`, and after each page `FILE.progress` says how much of that is good, and where the listing goes on.
//! A [second pass](super::revision) reads it back and writes `FILE.revised`, which is renamed when it is whole.

use std::fs::{self, File, TryLockError};
use std::io::{BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cartwheel_runtime::files::{IfExists, write_durably};
use serde::{Deserialize, Serialize};

use super::Gauge;
use super::cluster::{Cluster, ClusterOptions, Space};
use super::from_disks::FromDisks;
use super::revision::{Revision, Taking, revise};
use crate::settling::{Hearing, Writes};
use crate::text::count;

/// The arguments of `cartwheel export`.
#[derive(clap::Args)]
pub struct Export {
    /// The file to write. It must not exist. If an export to it was interrupted, that one is resumed
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    disks: FromDisks,
}

/// How far an export has got.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    cluster: String,
    /// The key space that is being listed, or `None` after the last.
    space: Option<Space>,
    cursor: u64,
    bytes: u64,
    records: usize,
    /// Some of it was made with `--allow-unsettled`.
    #[serde(default)]
    may_lack_writes: bool,
    #[serde(default)]
    hearing: Hearing,
}

/// What an export reports.
#[derive(Serialize)]
struct Exported {
    records: usize,
    /// The keys that were made, written to, deleted or expired between two passes.
    changed_since: usize,
    /// It was made with `--allow-unsettled`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_lack_writes: bool,
    /// The token is limited to some keys.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    limited: bool,
}

impl Export {
    pub fn run(self) -> Result<()> {
        ensure!(
            !self.file.exists(),
            "{} exists already; name another file, or delete it",
            self.file.display()
        );
        let [partial, progress] =
            ["partial", "progress"].map(|suffix| self.file.with_added_extension(suffix));
        if self.disks.is_chosen() {
            return self.run_on_disks(&partial, &progress);
        }
        let mut cluster = self.cluster.open()?;
        let may_lack_writes = self.cluster.allow_unsettled;
        // The file stays locked until it has its name.
        let (_file, records) = copy(&mut cluster, &partial, &progress, may_lack_writes)
            .context("the export stopped; run it again to resume")?;
        let revised = self.file.with_added_extension("revised");
        let revision = finish(&cluster, &partial, records, &revised)
            .inspect_err(|_| _ = fs::remove_file(&revised))?;
        let exported = Exported {
            records: revision.records,
            changed_since: revision.changed,
            may_lack_writes,
            limited: cluster.has_listed_only_some_keys(),
        };
        // First, so that no later export can take it for its own.
        fs::remove_file(&progress)?;
        cartwheel_storage::rename_synced(&revised, &self.file)?;
        fs::remove_file(&partial)?;
        self.cluster.connection.show(
            &exported,
            |Exported {
                 records,
                 changed_since,
                 limited,
                 ..
             }| {
                say!(
                    "Exported {} keys to {}, and read them back.",
                    count(*records),
                    self.file.display()
                );
                if *limited {
                    say!("The token is limited to some prefixes, so the file has no other keys.");
                }
                if may_lack_writes {
                    say!("It may lack writes that reads could not see.");
                }
                match changed_since {
                    0 if may_lack_writes => {}
                    0 => say!("All of them match the cluster."),
                    _ => say!(
                        "{} have changed since. Stop the writers first for an exact copy.",
                        count(*changed_since)
                    ),
                }
            },
        );
        Ok(())
    }

    fn run_on_disks(&self, partial: &Path, progress: &Path) -> Result<()> {
        ensure!(
            !progress.try_exists()?,
            "an export from a cluster to this file was interrupted; name another file, or delete {}",
            progress.display()
        );
        let scratch = std::path::absolute(partial)?.with_file_name("");
        let (file, mut records) = (create_private(partial)?, 0);
        let mut write = || -> Result<bool> {
            file.set_len(0)?;
            let mut lines = BufWriter::new(&file);
            let may_lack_writes =
                self.disks
                    .read(&scratch, self.cluster.allow_unsettled, |record| {
                        records += 1;
                        serde_json::to_writer(&mut lines, &record)?;
                        Ok(lines.write_all(b"\n")?)
                    })?;
            lines.flush().and_then(|()| file.sync_all())?;
            Ok(may_lack_writes)
        };
        let may_lack_writes = write().inspect_err(|_| _ = fs::remove_file(partial))?;
        cartwheel_storage::rename_synced(partial, &self.file)?;
        let exported = Exported {
            records,
            changed_since: 0,
            may_lack_writes,
            limited: false,
        };
        self.cluster.connection.show(&exported, |_| {
            say!(
                "Exported {} keys to {}.",
                count(records),
                self.file.display()
            );
        });
        Ok(())
    }
}

/// Returns the file, and the number of records in it.
fn copy(
    cluster: &mut Cluster,
    partial: &Path,
    progress: &Path,
    may_lack_writes: bool,
) -> Result<(File, usize)> {
    let mut at = match fs::read(progress) {
        Err(error) if error.kind() == ErrorKind::NotFound => Checkpoint {
            hearing: Hearing::Quorum,
            cluster: cluster.id.clone(),
            space: Some(Space::Carts),
            cursor: 0,
            bytes: 0,
            records: 0,
            may_lack_writes,
        },
        read => serde_json::from_slice(&read?).with_context(|| {
            format!(
                "{} is damaged; delete it to start again",
                progress.display()
            )
        })?,
    };
    ensure!(
        may_lack_writes || !at.may_lack_writes,
        "it was begun with --allow-unsettled; give that again, or delete {} to start again",
        progress.display()
    );
    ensure!(
        at.cluster == cluster.id,
        "it was begun on another cluster; give that one's --addr, or delete {} to start again",
        progress.display()
    );
    // Also when it resumes, since the later passes vouch for what has been saved meanwhile.
    at.hearing = at.hearing.max(cluster.wait_until_settled(Writes::Saved)?);
    cluster.hearing = at.hearing;
    let mut file = create_private(partial)?;
    ensure!(
        file.metadata()?.len() >= at.bytes,
        "{} has been cut short; delete {} to start again",
        partial.display(),
        progress.display()
    );
    file.set_len(at.bytes)?;
    file.seek(SeekFrom::End(0))?;
    if at.records > 0 {
        eprintln!("Resuming after {} keys.", count(at.records));
    }

    let mut gauge = Gauge::new("Exporting")?;
    while let Some(space) = at.space {
        let keys = cluster.list(space, at.cursor)?;
        let mut lines = Vec::new();
        for record in cluster.read_all(&keys.names)? {
            serde_json::to_writer(&mut lines, &record)?;
            lines.push(b'\n');
            at.records += 1;
        }
        file.write_all(&lines).and_then(|()| file.sync_data())?;
        (at.bytes, at.cursor) = (at.bytes + lines.len() as u64, keys.next.unwrap_or_default());
        if keys.next.is_none() {
            at.space = (space == Space::Carts).then_some(Space::Objects);
        }
        save(&at, progress)?;
        gauge.show(keys.progress, format!("{} keys", count(at.records)));
    }
    Ok((file, at.records))
}

/// Makes the second pass, from the file of the first, and then the third.
fn finish(cluster: &Cluster, partial: &Path, records: usize, revised: &Path) -> Result<Revision> {
    let second = make_pass(cluster, partial, records, Taking::Changes, revised)?;
    let again = revised.with_added_extension("again");
    let third = make_pass(
        cluster,
        revised,
        second.records,
        Taking::OnlyGains(&second.dropped),
        &again,
    )
    .inspect_err(|_| _ = fs::remove_file(&again))?;
    fs::rename(again, revised)?;
    Ok(Revision {
        changed: second.changed.max(third.changed),
        ..third
    })
}

fn make_pass(
    cluster: &Cluster,
    partial: &Path,
    records: usize,
    taking: Taking,
    revised: &Path,
) -> Result<Revision> {
    let file = create_private(revised)?;
    file.set_len(0)?;
    let mut lines = BufWriter::new(&file);
    let revision = revise(cluster, partial, records, taking, &mut lines)?;
    lines.flush().and_then(|()| file.sync_all())?;
    Ok(revision)
}

/// An export holds every shopper's cart, so only its owner may read it. It is locked while it is open.
fn create_private(path: &Path) -> Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path);
    let file = file.with_context(|| format!("cannot write {}", path.display()))?;
    // Some network file systems have no locks, which is no reason to fail.
    ensure!(
        !matches!(file.try_lock(), Err(TryLockError::WouldBlock)),
        "another export is writing {}",
        path.display()
    );
    Ok(file)
}

fn save(checkpoint: &Checkpoint, path: &Path) -> Result<()> {
    write_durably(path, IfExists::Replace, |file| {
        Ok(file.write_all(&serde_json::to_vec(checkpoint)?)?)
    })
}
