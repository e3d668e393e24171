//! `cartwheel backup` and `cartwheel restore`.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cartwheel_admin::api::{self, Outcomes, Prepared};
use cartwheel_admin::{
    BACKUP_ID_FILE, COVERAGE_FILE, UNCOUNTED_FILE, check_backup_name, create_whole,
};
use cartwheel_storage::{mark_restored, restored_as};
use serde_json::json;

use crate::client::{Client, Connection, encode, fetch_overview};
use crate::coverage::{Coverage, Covers, Witness};
use crate::text::table;

const POLL_INTERVAL: Duration = Duration::from_millis(300);
const SILENCE_PATIENCE: Duration = Duration::from_secs(3);
const AGREEMENT_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Backup {
    /// A new name, such as today's date. Each node writes NAME/NODE in its --backup-dir
    name: String,
    #[command(flatten)]
    connection: Connection,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        check_backup_name(&self.name).map_err(anyhow::Error::msg)?;
        let client = self.connection.open()?;
        let shape = fetch_overview(&client)?.shape;
        let before = prepare(&client)?;
        let (name, attempt) = (encode(&self.name), UNIX_EPOCH.elapsed()?.as_micros());
        let copies = make_copies(&client, (&name, attempt), &before)?;

        let witness = |(name, copy): (&String, &api::Backup)| Witness {
            name: name.clone(),
            before: before
                .nodes
                .iter()
                .find(|said| said.node == *name)
                .map(|said| said.outcome.clone()),
            after: if let api::Backup::Saved { holdings, .. } = copy {
                Some(*holdings)
            } else {
                None
            },
            held_back: matches!(
                copy,
                api::Backup::Saved {
                    held_back: true,
                    ..
                }
            ),
        };
        let witnesses: Vec<_> = copies.iter().map(witness).collect();
        let coverage = Coverage::of(&witnesses, &shape);
        let statement = coverage.describe();
        let path = format!("/v1/admin/backups/{name}/coverage?attempt={attempt}");
        let noted = client.send::<Outcomes<api::Accepted>>("PUT", &path, &[], statement.as_bytes());

        self.connection
            .show(&json!({"copies": copies, "coverage": coverage}), |_| {
                let rows = copies.iter().map(|(node, copy)| match copy {
                    api::Backup::Saved { path, .. } => [node.clone(), path.clone()],
                    api::Backup::Failed { reason } => [node.clone(), format!("failed: {reason}")],
                    api::Backup::Running | api::Backup::Checking => {
                        unreachable!("every copy was waited for")
                    }
                });
                say!(
                    "{}\n\n{statement}",
                    table(["NODE", "BACKUP, ON ITS OWN MACHINE"], rows)
                );
            });
        if !noted.is_ok_and(|noted| noted.nodes.iter().any(|said| said.outcome.accepted)) {
            eprintln!("No copy has recorded what the backup holds, so keep this output with them.");
        }
        ensure!(
            coverage.covers != Covers::SomeWrites,
            "the backup is incomplete. Keep it until you have a better one, and take another under a new name once the nodes named are up and have caught up"
        );
        eprintln!(
            "\nCopy these directories off their machines, and keep the cluster file with them."
        );
        Ok(())
    }
}

/// Asks until the nodes agree on who the members are, or it is plain that they will not soon.
fn prepare(client: &Client) -> Result<Outcomes<Prepared>> {
    let began = Instant::now();
    loop {
        let outcomes: Outcomes<Prepared> = client.send("POST", "/v1/admin/backups", &[], &[])?;
        let lists: HashSet<_> = outcomes
            .nodes
            .iter()
            .map(|said| said.outcome.holdings.members_digest)
            .collect();
        if lists.len() == 1 || began.elapsed() > AGREEMENT_PATIENCE {
            return Ok(outcomes);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns how each member's copy ended, also for those who were members only at the start or only later.
fn make_copies(
    client: &Client,
    (name, attempt): (&str, u128),
    before: &Outcomes<Prepared>,
) -> Result<BTreeMap<String, api::Backup>> {
    let path = format!("/v1/admin/backups/{name}?attempt={attempt}&counted=true");
    let prepared = before.nodes.iter().map(|said| said.node.clone());
    let mut copies = poll(client, (&path, ""), prepared.collect(), |state| {
        matches!(state, api::Backup::Running)
    })?;
    for name in &before.unreachable {
        copies.entry(name.clone()).or_default();
    }

    // A copy that is made from here on may have the end of a move whose beginning no other has.
    let (made, late): (Vec<_>, Vec<_>) = copies.keys().cloned().partition(|name| {
        matches!(
            copies[name],
            Some(api::Backup::Checking | api::Backup::Saved { .. })
        )
    });
    let path = format!("/v1/admin/backups/{name}/made?attempt={attempt}");
    let is_checking = |state: &_| matches!(state, api::Backup::Checking);
    let awaited = HashSet::from_iter(made.iter().cloned());
    let checked = poll(client, (&path, &late.join("\n")), awaited, is_checking)?;
    for (name, state) in checked {
        let copy = copies.entry(name.clone()).or_default();
        if made.contains(&name) {
            *copy = state;
        }
    }
    let ended = |copy| match copy {
        Some(ended @ (api::Backup::Saved { .. } | api::Backup::Failed { .. })) => ended,
        _ => api::Backup::Failed {
            reason: "unreachable".into(),
        },
    };
    Ok((copies.into_iter().map(|(name, copy)| (name, ended(copy)))).collect())
}

/// Repeats an order until no node is busy, and each of `awaited` has said so or fallen silent. Returns what each member said last.
fn poll(
    client: &Client,
    (path, body): (&str, &str),
    mut awaited: HashSet<String>,
    is_busy: impl Fn(&api::Backup) -> bool,
) -> Result<BTreeMap<String, Option<api::Backup>>> {
    let mut states = BTreeMap::from_iter(awaited.iter().map(|name| (name.clone(), None)));
    let mut last_busy = Instant::now();
    loop {
        let Outcomes::<api::Backup> { nodes, unreachable } =
            client.send("PUT", path, &[], body.as_bytes())?;
        for name in unreachable {
            states.entry(name).or_default();
        }
        for api::Outcome { node, outcome } in nodes {
            let state = states.entry(node.clone()).or_default();
            // A finished copy stays good, whatever becomes of its node.
            if matches!(state, Some(api::Backup::Saved { .. })) {
                continue;
            }
            if is_busy(&outcome) {
                awaited.insert(node);
                last_busy = Instant::now();
            } else {
                awaited.remove(&node);
            }
            *state = Some(outcome);
        }
        if awaited.is_empty() || last_busy.elapsed() > SILENCE_PATIENCE {
            return Ok(states);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[derive(clap::Args)]
pub struct Restore {
    /// One node's backup: the directory NAME/NODE. It is only read
    backup: PathBuf,
    /// The data directory to make. It must be missing or empty
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A name for the new cluster, the same on every machine [default: the backup's own id]
    #[arg(long = "as", value_name = "NAME")]
    name: Option<String>,
    // Gains a node that rejoins production with most of its rows; the time saved was not measured. Off because a
    // restore drill once took over production's names. Turn it on to put back a node of the live cluster whose disk is
    // gone. See journal/restoring.md.
    /// Make no new cluster: the node will call its old peers, and a process that still runs on this disk loses its name
    #[arg(long, conflicts_with = "name")]
    same_cluster: bool,
    // Gains whatever can still be read of a damaged copy; how much was not measured. Off because the restored cluster
    // may then lack saved writes. Turn it on when there is no sound backup. See journal/bug-restore-checks-nothing.md.
    /// Restore a copy that is damaged, or that its backup did not count, all the same. The node keeps what it can read of it
    #[arg(long)]
    salvage: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let (backup, data_dir) = (self.backup.display(), self.data_dir.display());
        let is_whole = self
            .backup
            .extension()
            .is_none_or(|extension| extension != "partial");
        ensure!(
            is_whole && self.backup.join("identity").is_file(),
            "{backup} is not a finished backup of one node; give the directory that is named after the node"
        );
        let is_uncounted = !self.same_cluster && self.backup.join(UNCOUNTED_FILE).try_exists()?;
        ensure!(
            !is_uncounted || self.salvage,
            "the backup did not count the copy {backup}, which may have been made too late. Leave it out, and remove its node \
             from the restored cluster. To use it all the same, and risk guests' carts that were merged meanwhile, add --salvage"
        );
        cartwheel_storage::check_format(&self.backup)?;
        let name = (!self.same_cluster)
            .then(|| self.name_of_new_cluster())
            .transpose()?;
        let mut damage = None;
        let fill = |draft: &Path| {
            copy_synced(&self.backup, draft)?;
            damage = cartwheel_storage::verify(draft).err();
            if let Some(damage) = &damage {
                ensure!(
                    self.salvage,
                    "the copy {backup} is not sound ({damage}). Fetch it again, or restore another backup. To keep \
                     what can be read of this one, and lose any write that only the rest held, add --salvage"
                );
            }
            for file in [BACKUP_ID_FILE, COVERAGE_FILE, UNCOUNTED_FILE] {
                _ = fs::remove_file(draft.join(file));
            }
            Ok(name
                .iter()
                .try_for_each(|name| mark_restored(draft, name))?)
        };
        create_whole(&std::path::absolute(&self.data_dir)?, fill)
            .with_context(|| format!("cannot restore to {data_dir}"))?;
        let unknown = |_| {
            "This copy does not say what its backup holds. Another of the backup's copies may."
                .into()
        };
        let statement = match damage {
            Some(damage) => format!(
                "This copy is not sound ({damage}), so the backup may lack writes that it once held."
            ),
            None if is_uncounted => {
                "The backup did not count this copy, so it may lack writes that it claims.".into()
            }
            None => fs::read_to_string(self.backup.join(COVERAGE_FILE)).unwrap_or_else(unknown),
        };
        say!("{statement}\n");
        match name {
            Some(name) => say!(
                "Restored {data_dir} as a node of a NEW cluster, {name}, which never talks to the old one.\n\
                 Start it with its old name, the old cluster file, and other restored nodes as seeds. A backup holds no\n\
                 credential, so it also needs --credential or the admission key. It writes the new\n\
                 cluster's file, with secrets of its own, to {data_dir}/cluster.toml: use that from then on.\n\
                 To put a node back into the cluster that it came from, restore with --same-cluster instead."
            ),
            None => say!(
                "Restored {data_dir}. Start the node on it, with the name, the cluster file and the credential that it had."
            ),
        }
        Ok(())
    }

    fn name_of_new_cluster(&self) -> Result<String> {
        // A plain copy of a data directory has no id.
        let id = || {
            fs::read_to_string(self.backup.join(BACKUP_ID_FILE)).unwrap_or_else(|_| "copy".into())
        };
        let name = self.name.clone().unwrap_or_else(id);
        cartwheel_runtime::check_name("the new cluster's name", &name)
            .map_err(anyhow::Error::msg)?;
        ensure!(
            restored_as(&self.backup).as_ref() != Some(&name),
            "the backup is of a cluster that was itself restored as {name}; choose another name with --as"
        );
        Ok(name)
    }
}

fn copy_synced(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        fs::create_dir(to)?;
        fs::set_permissions(to, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy_synced(&from.join(&name), &to.join(name))?;
        }
    } else {
        // Not `fs::copy`, which would make the node's files as read-only as an archive's may be.
        io::copy(&mut File::open(from)?, &mut File::create(to)?)?;
    }
    File::open(to)?.sync_all()
}
