//! Online backups, which look like one power cut of the whole cluster.
//!
//! 1. *Prepare.* Each node says where it votes, once all that those votes rest on is synced.
//! 2. *Cut.* The node that leads has each raise a [`Barrier`], and then has them all lift it. Writes wait meanwhile, so the
//!    command has no part in this. A node takes part only if it raised its barrier in time, and that still stood when told to lift.
//!    Slow nodes go first, so that the others do not hold their writes while word travels to and from those.
//! 3. *Copy.* Each node that took part moves its cut to its backup directory and checks it, at its own pace. With a
//!    [bucket](crate::bucket), it checks the cut where it lies and sends it from there, so the next start deletes what a crash leaves.
//!
//! A node that takes no part makes no copy, and is to the backup as a disk that the power cut destroyed.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use cartwheel_protocol::{Node, Timestamp};
use cartwheel_ring::NodeId;
use cartwheel_runtime::{Barrier, PendingCut, Stopped, check_name, clock};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Admin;
use crate::api::{Accepted, Backup, Cut, Holdings, Prepared};
use crate::roll_call::Order;

/// Holds the number of the backup's cut, which names a cluster that is restored from its copies.
pub const BACKUP_ID_FILE: &str = "backup-id";
/// Holds the same and a line end, so that damage to either shows. Earlier releases wrote none.
pub const BACKUP_ID_CHECK_FILE: &str = "backup-id.check";
/// Holds the time of the cut, in milliseconds since 1970. Earlier releases wrote none.
pub const BACKUP_TIME_FILE: &str = "backup-time";
/// Says which writes the copies of one backup hold together.
pub const COVERAGE_FILE: &str = "coverage.txt";

/// A node whose disk takes longer than this to sync what it has is not prepared.
const SYNC_PATIENCE: Duration = Duration::from_secs(2);
/// A node has this long to raise its barrier, and two round trips: enough for TCP to resend one packet.
const CUT_PATIENCE: Duration = Duration::from_millis(350);
/// Its barrier lapses after twice the patience.
const MOST_CUT_PATIENCE: Duration = Duration::from_millis(650);
/// A node that goes first has this long.
const SLOW_PATIENCE: Duration = Duration::from_millis(1200);
/// Its barrier lapses after this long, which must be well before stock clients resend their writes, at two seconds.
const MOST_LIFE: Duration = Duration::from_millis(1500);
/// How long a cut waits to be given a name, and then for its disk.
const COPY_PATIENCE: Duration = Duration::from_secs(60);
/// A disk that hangs must not keep a node from obeying other orders.
const COVERAGE_PATIENCE: Duration = Duration::from_millis(350);
/// Beyond this a node forgets its oldest part that is not being copied, or else takes no new one.
const MOST_PARTS: usize = 8;
/// A node reports the names of no more of its old copies. It overwrites none in any case.
const MOST_NAMES: usize = 1000;
/// A backup directory that hangs must not keep a node out of the cut.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);
/// Where [`create_whole`] works, in a directory that exists.
const INNER_DRAFT: &str = "copy.partial";

/// A node's parts in the latest cuts, oldest first.
#[derive(Default)]
pub(crate) struct Backups(VecDeque<(i64, Part)>);

/// Dropping the sender of the backup's name discards the cut.
enum Part {
    Raised(Barrier, oneshot::Sender<String>),
    Lifted(oneshot::Sender<String>),
    /// With the backup's name, and about when it was cut.
    Named(Backup, String, Timestamp, Option<Noting>),
    Missed,
}

/// A statement of coverage, and whether it could be written. A repeated order waits for the same write.
type Noting = (String, Shared<BoxFuture<'static, bool>>);

impl Backups {
    fn part_in(&mut self, cut: i64) -> Option<&mut Part> {
        let (_, part) = self.0.iter_mut().find(|(number, _)| *number == cut)?;
        Some(part)
    }

    fn make_room(&mut self) -> bool {
        let is_idle = |(_, part): &(_, Part)| !matches!(part, Part::Named(Backup::Running, ..));
        if self.0.len() >= MOST_PARTS
            && let Some(oldest) = self.0.iter().position(is_idle)
        {
            self.0.remove(oldest);
        }
        self.0.len() < MOST_PARTS
    }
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
    /// None if the disk is too slow.
    pub(crate) async fn prepare_backup(self: &Arc<Self>) -> Result<Option<Prepared>, Stopped> {
        let started_at = self.started_at;
        let prepared = self.handle.with_node(move |node, _| {
            let status = node.status();
            Prepared {
                holdings: holdings(node, started_at),
                founded: status.founded,
                votes_in: node.voting_partitions().map(|it| it.0).collect(),
                catching_up: status.catching_up as u64,
                names_taken: Vec::new(),
            }
        });
        let prepared = prepared.await?;
        // The node votes as soon as it has merged rows. A cut has only those that have gone to the disk.
        let synced = timeout(SYNC_PATIENCE, self.wait_for_sync());
        let (synced, names_taken) = tokio::join!(synced, self.names_taken());
        Ok(synced.ok().transpose()?.map(|_| Prepared {
            names_taken,
            ..prepared
        }))
    }

    async fn names_taken(self: &Arc<Self>) -> Vec<String> {
        let (backup_dir, node) = (self.backup_dir.clone(), self.name.clone());
        let list = spawn_blocking(move || {
            let backups = fs::read_dir(backup_dir).into_iter().flatten().flatten();
            let own = backups.filter(|it| !is_free(&it.path().join(&node)));
            let names = own.filter_map(|it| it.file_name().into_string().ok());
            names.take(MOST_NAMES).collect()
        });
        // This only spares the work. The upload itself keeps two backups from sharing a name.
        let admin = self.clone();
        let uploaded = spawn_blocking(move || {
            let names = (admin.uploads.as_ref()).and_then(|it| it.bucket().ok()?.folders(&[]).ok());
            names.into_iter().flatten().rev().take(MOST_NAMES).collect()
        });
        let names = async |list| -> Vec<String> {
            let names = timeout(LISTING_PATIENCE, list).await;
            names.ok().and_then(Result::ok).unwrap_or_default()
        };
        let (own, uploaded) = tokio::join!(names(list), names(uploaded));
        [own, uploaded].concat()
    }

    /// Has these members cut their disks as of one moment. The `slow` ones raise their barriers first.
    pub(crate) async fn lead_cut(
        self: Arc<Self>,
        slow: Vec<NodeId>,
        prompt: Vec<NodeId>,
    ) -> Result<Cut, Stopped> {
        // Drawn here, so that no repeated request can add a node to a cut that others have lifted. It fits any JSON parser.
        let cut = rand::random_range(1..1 << 53);
        let round_trip = (self.handle)
            .with_node(|node, _| node.longest_round_trip())
            .await?;
        let patience = MOST_CUT_PATIENCE.min(CUT_PATIENCE + 2 * round_trip);
        let raise = |life| Order::RaiseBarrier { cut, life };
        let first = self
            .call_only::<Holdings>(raise(MOST_LIFE), &slow, SLOW_PATIENCE)
            .await?;
        let mut raised = self
            .call_only(raise(2 * patience), &prompt, patience)
            .await?;
        let patience = if first.replies.is_empty() {
            patience
        } else {
            SLOW_PATIENCE
        };
        raised.replies.extend(first.replies);

        let members = [slow, prompt].concat();
        let is_late = |member: &NodeId| !raised.replies.contains_key(member);
        let late = members.iter().copied().filter(is_late).collect();
        let lift = Order::LiftBarrier { cut, late };
        let stood = self.call_only::<bool>(lift, &members, 2 * patience).await?;
        (raised.replies).retain(|member, _| stood.replies.get(member) == Some(&true));
        Ok(Cut {
            cut,
            members: raised.into(),
        })
    }

    /// None if the node takes no part.
    pub(crate) async fn raise_barrier(
        self: &Arc<Self>,
        cut: i64,
        life: Duration,
    ) -> Result<Option<Holdings>, Stopped> {
        if self.backups.lock().unwrap().part_in(cut).is_none() {
            let (barrier, pending) = self.handle.cut_disk(life.min(MOST_LIFE)).await?;
            let mut backups = self.backups.lock().unwrap();
            if !backups.make_room() {
                tracing::warn!("the node is still making so many backups that it begins no other");
                return Ok(None);
            }
            let (naming, name) = oneshot::channel();
            backups.0.push_back((cut, Part::Raised(barrier, naming)));
            tokio::spawn(self.clone().copy_once_named(cut, pending, name));
        }
        let started_at = self.started_at;
        (self.handle)
            .with_node(move |node, _| Some(holdings(node, started_at)))
            .await
    }

    /// Says whether this node has a part in the cut.
    pub(crate) fn lift_barrier(&self, cut: i64, late: &[NodeId]) -> bool {
        let mut backups = self.backups.lock().unwrap();
        let Some(part) = backups.part_in(cut) else {
            return false;
        };
        *part = match std::mem::replace(part, Part::Missed) {
            Part::Raised(barrier, naming) => {
                if barrier.lift() && !late.contains(&NodeId::of(&self.name)) {
                    Part::Lifted(naming)
                } else {
                    Part::Missed
                }
            }
            part => part,
        };
        matches!(part, Part::Lifted(_))
    }

    /// Begins to copy this node's part in a cut, unless it has, and says how far that has got.
    pub(crate) fn back_up(&self, cut: i64, name: String) -> Backup {
        if let Err(reason) = check_backup_name(&name) {
            return Backup::Failed { reason };
        }
        match self.backups.lock().unwrap().part_in(cut) {
            Some(Part::Named(state, ..)) => state.clone(),
            Some(part @ Part::Lifted(_)) => {
                let named = Part::Named(Backup::Running, name.clone(), clock::timestamp(), None);
                if let Part::Lifted(naming) = std::mem::replace(part, named) {
                    _ = naming.send(name);
                }
                Backup::Running
            }
            _ => Backup::Failed {
                reason: "it did not answer in time for the cut, or has restarted since".into(),
            },
        }
    }

    async fn copy_once_named(
        self: Arc<Self>,
        cut: i64,
        pending: PendingCut,
        name: oneshot::Receiver<String>,
    ) {
        let failed = |error| Backup::Failed {
            reason: format!("{error:#}"),
        };
        let state = self
            .clone()
            .copy(cut, pending, name)
            .await
            .unwrap_or_else(failed);
        tracing::info!(cut, ?state, "backup finished");
        match self.backups.lock().unwrap().part_in(cut) {
            Some(Part::Named(old, ..)) => *old = state,
            Some(part) => *part = Part::Named(state, String::new(), Timestamp(0), None),
            None => {}
        }
    }

    async fn copy(
        self: Arc<Self>,
        number: i64,
        pending: PendingCut,
        name: oneshot::Receiver<String>,
    ) -> anyhow::Result<Backup> {
        let time = clock::timestamp();
        let name = timeout(COPY_PATIENCE, name).await;
        let cut = (timeout(COPY_PATIENCE, pending).await)
            .context("its disk hangs")?
            .context("its disk has failed")??;
        // Even to discard the cut is to wait for the device.
        let copy = move || {
            let name = (name.ok().context("nobody asked for the copy in time")?.ok())
                .context("it did not answer in time for the cut")?;
            let is_wanted = || self.running.has_changed().is_ok();
            let finish = |copy: &Path| {
                // Damage that the scrub has yet to find is copied with the rest.
                cartwheel_storage::verify_while(copy, is_wanted)
                    .context("the copy is not sound")?;
                write_note(copy, BACKUP_TIME_FILE, &time.0.to_string())?;
                write_note(copy, BACKUP_ID_CHECK_FILE, &format!("{number:x}\n"))?;
                Ok(write_note(copy, BACKUP_ID_FILE, &format!("{number:x}"))?)
            };
            if let Some(uploads) = &self.uploads {
                return finish(cut.folder()).and_then(|()| uploads.send(cut.folder(), &name));
            }
            let path = std::path::absolute(self.backup_dir.join(&name).join(&self.name))?;
            let fill = |draft: &Path| {
                cut.move_while(draft, &is_wanted)?;
                finish(draft)
            };
            let shown = path.display().to_string();
            create_whole(&path, fill).with_context(|| format!("cannot write {shown}"))?;
            Ok(Backup::Saved {
                path: shown,
                unpruned: None,
            })
        };
        spawn_blocking(copy).await?
    }

    /// Puts the text into this node's copy of the cut, if it has made one.
    pub(crate) async fn note_coverage(
        self: &Arc<Self>,
        cut: i64,
        text: String,
        is_complete: bool,
    ) -> Accepted {
        let begin = |copy: String, name: String, time| {
            let (admin, text) = (self.clone(), text.clone());
            let write = spawn_blocking(move || {
                if is_complete {
                    admin.last_backup.note(time);
                }
                match &admin.uploads {
                    Some(it) => it
                        .bucket()?
                        .write(&[&name, &it.node, COVERAGE_FILE], text.into()),
                    None => Ok(write_note(Path::new(&copy), COVERAGE_FILE, &text)?),
                }
            });
            write.map(|it| matches!(it, Ok(Ok(())))).boxed().shared()
        };
        let write = match self.backups.lock().unwrap().part_in(cut) {
            Some(Part::Named(Backup::Saved { path, .. }, name, time, noting)) => {
                noting
                    .take_if(|(noted, write)| *noted != text || write.peek().is_some_and(|it| !it));
                let first = || (text.clone(), begin(path.clone(), name.clone(), *time));
                noting.get_or_insert_with(first).1.clone()
            }
            _ => return Accepted { accepted: false },
        };
        Accepted {
            accepted: timeout(COVERAGE_PATIENCE, write).await == Ok(true),
        }
    }
}

/// Deletes the copies that a node was making in its backup directory when it was killed. It waits for the device.
pub(crate) fn delete_drafts(backup_dir: &Path, node: &str, made_before: SystemTime) {
    for backup in fs::read_dir(backup_dir).into_iter().flatten().flatten() {
        let copy = backup.path().join(node);
        for draft in [copy.with_added_extension("partial"), copy.join(INNER_DRAFT)] {
            // A copy to another volume has a draft of its own.
            for draft in [draft.with_added_extension("partial"), draft] {
                if (draft.metadata().and_then(|it| it.modified())).is_ok_and(|it| it < made_before)
                {
                    _ = fs::remove_dir_all(draft);
                }
            }
        }
    }
}

fn write_note(copy: &Path, name: &str, text: &str) -> io::Result<()> {
    fs::write(copy.join(name), text)?;
    File::open(copy.join(name))?.sync_all()?;
    File::open(copy)?.sync_all()
}

fn holdings(node: &Node, started_at: SystemTime) -> Holdings {
    Holdings {
        started_micros: (started_at.duration_since(UNIX_EPOCH))
            .map_or(0, |it| it.as_micros() as u64),
        disk_failures: node.counters().disk_failures,
        members_digest: node.members().digest(),
        has_holes: node.has_holes(),
    }
}

/// A new volume has a `lost+found`.
fn is_free(folder: &Path) -> bool {
    let is_litter =
        |entry: fs::DirEntry| entry.file_name() == "lost+found" || entry.file_name() == INNER_DRAFT;
    fs::read_dir(folder).map_or(true, |mut entries| {
        entries.all(|it| it.is_ok_and(is_litter))
    })
}

/// Has `fill` create a directory beside `target`, then renames it, so that half a copy is never
/// taken for a whole one. `target` must be missing or empty.
///
/// One that exists may be a mount point or a link, which no rename can replace, so it is filled from within.
pub fn create_whole(
    target: &Path,
    fill: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    ensure!(
        is_free(target),
        "it already holds something, which is never overwritten"
    );
    let make = |draft: &Path, publish: &dyn Fn() -> io::Result<()>| {
        _ = fs::remove_dir_all(draft);
        let made = fill(draft).and_then(|()| Ok(publish()?));
        made.inspect_err(|_| _ = fs::remove_dir_all(draft))
    };
    if target.is_dir() {
        let draft = target.join(INNER_DRAFT);
        return make(&draft, &|| move_contents(&draft, target));
    }
    let parent = target.parent().context("it has no parent directory")?;
    let existing = (parent.ancestors()).position(Path::exists);
    fs::create_dir_all(parent)?;
    let draft = target.with_added_extension("partial");
    make(&draft, &|| fs::rename(&draft, target))?;
    // The name of each new folder is in the one above it.
    for folder in parent.ancestors().take(1 + existing.unwrap_or(0)) {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

/// The identity goes last, since it is what makes a copy count as finished.
fn move_contents(draft: &Path, target: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(draft)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|it| it.file_name() == "identity");
    for entry in entries {
        fs::rename(entry.path(), target.join(entry.file_name()))?;
        File::open(target)?.sync_all()?;
    }
    fs::remove_dir(draft)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_old_drafts_are_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let drafts = ["a/n.partial", "b/n.partial.partial", "c/n/copy.partial"];
        let all = [drafts, ["a/m.partial", "c/n", "d/n"]].concat();
        let make = |it: &&str| fs::create_dir_all(folder.path().join(it)).unwrap();
        all.iter().for_each(make);
        let left = || {
            Vec::from_iter(
                all.iter()
                    .filter(|it| folder.path().join(it).exists())
                    .copied(),
            )
        };
        delete_drafts(folder.path(), "n", UNIX_EPOCH);
        assert_eq!(left(), all);
        delete_drafts(folder.path(), "n", SystemTime::now() + COPY_PATIENCE);
        assert_eq!(left(), all[drafts.len()..]);
    }
}
