//! Online backups: every node makes a copy of its own data directory, at nearly the same moment.
//!
//! Whatever moves between those moments could be in no copy: a row that is handed off, or the lines of a guest's cart that is
//! merged. So from before the first copy until after the last, every node holds back the deletes that end such moves.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use cartwheel_protocol::Node;
use cartwheel_runtime::{Stopped, check_name};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Admin;
use crate::api::{Accepted, Backup, Holdings, Prepared};

/// Holds what all the copies of one backup have in common, which names a cluster that is restored from them.
pub const BACKUP_ID_FILE: &str = "backup-id";
/// Says which writes the copies of one backup hold together.
pub const COVERAGE_FILE: &str = "coverage.txt";
/// Is in a copy until the command that leads the backup has said that it was made in time.
pub const UNCOUNTED_FILE: &str = "uncounted";
/// So many earlier attempts are remembered, so that two commands cannot keep taking each other's place.
const MOST_OVERTAKEN: usize = 16;
const COVERAGE_PATIENCE: Duration = Duration::from_millis(350);
/// So that a backup which is abandoned holds up no handoff for long.
const ROWS_KEPT_FOR: Duration = Duration::from_secs(30);
/// Less than a merge waits, so that such a backup fails none. The command renews it several times a second.
const MERGES_HELD_FOR: Duration = Duration::from_secs(4);
pub(crate) const DISK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// An order is repeated to see how far it has got. The number tells that from a later backup of the
/// same name, which must not be answered with the old copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub name: String,
    pub number: i64,
}

/// What a node remembers of backups.
#[derive(Default)]
pub(crate) struct Backups {
    latest: Option<(Attempt, Backup)>,
    /// The latest has been told that its copies are made.
    is_finished: bool,
    /// The latest's copy has lost its [`UNCOUNTED_FILE`], or is losing it.
    is_counted: bool,
    overtaken: VecDeque<Attempt>,
    hold: Hold,
    /// The hold has lapsed since the latest began, though another backup may have been prepared since.
    has_lapsed: bool,
}

/// Whether the node has held back its deletes since a backup was last prepared.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Hold {
    #[default]
    Broken,
    SoFar,
    ToTheEnd,
}

/// A backup's name becomes a folder's.
pub fn check_backup_name(name: &str) -> Result<(), String> {
    check_name("a backup's name", name)?;
    if name.starts_with('.') {
        Err("a backup's name must not start with '.'".into())
    } else {
        Ok(())
    }
}

impl Admin {
    /// Starts this attempt, unless it is the one last started, and says how far it has got. If it `is_counted`, the
    /// copy is fit to restore only once the attempt is [finished](Self::finish_backup).
    pub(crate) async fn back_up(
        self: &Arc<Self>,
        attempt: Attempt,
        is_counted: bool,
    ) -> Result<Backup, Stopped> {
        self.hold_for(ROWS_KEPT_FOR).await?;
        Ok(self.start_copy(attempt, is_counted))
    }

    /// Ends the hold, unless another backup needs it, and says how far this attempt has got. The `late` nodes' copies do not count.
    pub(crate) async fn finish_backup(
        self: &Arc<Self>,
        attempt: Attempt,
        late: &str,
    ) -> Result<Backup, Stopped> {
        let is_needed = {
            let backups = &mut *self.backups.lock().unwrap();
            backups.is_finished |= backups.latest.as_ref().is_some_and(|it| it.0 == attempt);
            backups.latest.is_some() && !backups.is_finished
        };
        if !is_needed {
            self.hold_for(Duration::ZERO).await?;
        }
        let backups = &mut *self.backups.lock().unwrap();
        let is_late = late.lines().any(|name| name == self.name);
        let Some((_, state)) = (backups.latest.as_mut()).filter(|it| it.0 == attempt && !is_late)
        else {
            let reason =
                "it has restarted, was not reached in time, or has begun another backup".into();
            return Ok(Backup::Failed { reason });
        };
        if let Backup::Saved { path, holdings, .. } = state.clone()
            && !std::mem::replace(&mut backups.is_counted, true)
        {
            *state = Backup::Checking;
            let (admin, held_back) = (
                self.clone(),
                backups.hold == Hold::ToTheEnd && !backups.has_lapsed,
            );
            tokio::task::spawn_blocking(move || {
                let state = match count(Path::new(&path)) {
                    Ok(()) => Backup::Saved {
                        path,
                        holdings,
                        held_back,
                    },
                    Err(error) => Backup::Failed {
                        reason: format!("cannot write {path}: {error}"),
                    },
                };
                admin.backups.lock().unwrap().latest = Some((attempt, state));
            });
        }
        Ok(state.clone())
    }

    async fn hold_for(&self, how_long: Duration) -> Result<(), Stopped> {
        let was_held = (self.handle)
            .with_node(move |node, now| {
                let was_held = node.holds_merges(now);
                node.hold_merges(now, how_long.min(MERGES_HELD_FOR));
                node.keep_rows(now, how_long);
                was_held
            })
            .await?;
        let Backups {
            hold, has_lapsed, ..
        } = &mut *self.backups.lock().unwrap();
        *has_lapsed |= !was_held && *hold != Hold::ToTheEnd;
        *hold = match *hold {
            Hold::SoFar if !was_held => Hold::Broken,
            Hold::SoFar if how_long.is_zero() => Hold::ToTheEnd,
            hold => hold,
        };
        Ok(())
    }

    fn start_copy(self: &Arc<Self>, attempt: Attempt, is_counted: bool) -> Backup {
        let backups = &mut *self.backups.lock().unwrap();
        match (&backups.latest, check_backup_name(&attempt.name)) {
            (_, Err(reason)) => Backup::Failed { reason },
            (Some((last, state)), _) if *last == attempt => state.clone(),
            (Some((last, Backup::Running | Backup::Checking)), _) => Backup::Failed {
                reason: format!("the backup {} is still running", last.name),
            },
            _ if backups.overtaken.contains(&attempt) => Backup::Failed {
                reason: "another backup has begun since".into(),
            },
            _ => {
                if let Some((last, _)) = backups.latest.replace((attempt.clone(), Backup::Running))
                {
                    backups.overtaken.push_front(last);
                    backups.overtaken.truncate(MOST_OVERTAKEN);
                }
                (backups.is_finished, backups.is_counted, backups.has_lapsed) =
                    (false, false, false);
                let admin = self.clone();
                tokio::spawn(async move {
                    let failed = |error| Backup::Failed {
                        reason: format!("{error:#}"),
                    };
                    let state = admin
                        .save(&attempt, is_counted)
                        .await
                        .unwrap_or_else(failed);
                    tracing::info!(name = attempt.name, ?state, "backup finished");
                    admin.backups.lock().unwrap().latest = Some((attempt, state));
                });
                Backup::Running
            }
        }
    }

    async fn save(&self, attempt: &Attempt, is_counted: bool) -> anyhow::Result<Backup> {
        let path = std::path::absolute(self.backup_dir.join(&attempt.name).join(&self.name))?;
        // The node votes as soon as it has merged rows. The copy has only what is synced.
        self.wait_for_sync().await?;
        let (storage, target) = (self.handle.storage().clone(), path.clone());
        let id = format!("{:x}", attempt.number);
        let (copied, mut copying) = oneshot::channel::<()>();
        let fill = move |draft: &Path| {
            storage.backup(draft)?;
            drop(copied);
            // Damage that the scrub has yet to find is copied with the rest.
            cartwheel_storage::verify(draft).context("the copy is not sound")?;
            if is_counted {
                File::create(draft.join(UNCOUNTED_FILE))?;
            }
            fs::write(draft.join(BACKUP_ID_FILE), id)?;
            File::open(draft.join(BACKUP_ID_FILE))?.sync_all()?;
            Ok(File::open(draft)?.sync_all()?)
        };
        let writing = tokio::task::spawn_blocking(move || {
            create_whole(&target, fill)
                .with_context(|| format!("cannot write {}", target.display()))
        });
        loop {
            (self.handle)
                .with_node(|node, now| node.keep_rows(now, ROWS_KEPT_FOR))
                .await?;
            if timeout(ROWS_KEPT_FOR / 3, &mut copying).await.is_ok() {
                break;
            }
        }
        let started_at = self.started_at;
        let holdings = (self.handle)
            .with_node(move |node, _| holdings(node, started_at))
            .await?;
        self.backups.lock().unwrap().latest = Some((attempt.clone(), Backup::Checking));
        writing.await??;
        Ok(Backup::Saved {
            path: path.display().to_string(),
            holdings,
            held_back: false,
        })
    }

    /// Waits until all that the node has changed so far is synced, or its disk has failed. Returns how often that has failed.
    pub(crate) async fn wait_for_sync(&self) -> Result<u64, Stopped> {
        let (batch, failures_before) = (self.handle)
            .with_node(|node, _| (node.awaited_batch(), node.counters().disk_failures))
            .await?;
        loop {
            let (is_synced, failures) = (self.handle)
                .with_node(move |node, _| {
                    let is_synced = batch.is_none_or(|batch| node.is_synced(batch));
                    (is_synced, node.counters().disk_failures)
                })
                .await?;
            if is_synced || failures != failures_before {
                return Ok(failures);
            }
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn prepare_backup(&self) -> Result<Prepared, Stopped> {
        let started_at = self.started_at;
        self.hold_for(ROWS_KEPT_FOR).await?;
        self.backups.lock().unwrap().hold = Hold::SoFar;
        self.handle
            .with_node(move |node, _| {
                let status = node.status();
                Prepared {
                    holdings: holdings(node, started_at),
                    founded: status.founded,
                    votes_in: node.voting_partitions().map(|it| it.0).collect(),
                    catching_up: status.catching_up as u64,
                }
            })
            .await
    }

    /// Puts the text into this node's copy, if that is of this attempt.
    pub(crate) async fn note_coverage(&self, attempt: Attempt, text: String) -> Accepted {
        let path = match &self.backups.lock().unwrap().latest {
            Some((last, Backup::Saved { path, .. })) if *last == attempt => {
                Path::new(path).join(COVERAGE_FILE)
            }
            _ => return Accepted { accepted: false },
        };
        let write = tokio::task::spawn_blocking(move || {
            fs::write(&path, text)?;
            File::open(path)?.sync_all()
        });
        // A disk that hangs must not keep this node from answering other orders.
        let outcome = timeout(COVERAGE_PATIENCE, write).await;
        Accepted {
            accepted: matches!(outcome, Ok(Ok(Ok(())))),
        }
    }
}

fn count(copy: &Path) -> io::Result<()> {
    match fs::remove_file(copy.join(UNCOUNTED_FILE)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => File::open(copy)?.sync_all(),
    }
}

fn holdings(node: &Node, started_at: SystemTime) -> Holdings {
    let counters = node.counters();
    Holdings {
        started_micros: (started_at.duration_since(UNIX_EPOCH))
            .map_or(0, |it| it.as_micros() as u64),
        rows_released: counters.rows_released,
        disk_failures: counters.disk_failures,
        members_digest: node.members().digest(),
        revocations_digest: node.members().digest_of_revocations(),
        has_holes: node.has_holes(),
    }
}

/// Has `fill` create a directory beside `target`, then renames it, so that half a copy is never
/// taken for a whole one. `target` must be missing or empty.
pub fn create_whole(
    target: &Path,
    fill: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let is_free = fs::read_dir(target).map_or(true, |mut entries| entries.next().is_none());
    ensure!(
        is_free,
        "it already holds something, which is never overwritten"
    );
    let parent = target.parent().context("it has no parent directory")?;
    fs::create_dir_all(parent)?;
    let draft = target.with_added_extension("partial");
    _ = fs::remove_dir_all(&draft);
    fill(&draft).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
    fs::rename(&draft, target)?;
    Ok(File::open(parent)?.sync_all()?)
}
