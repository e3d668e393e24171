//! `cartwheel backup` and `cartwheel restore`.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cartwheel_admin::api::{self, Outcomes, Prepared};
use cartwheel_admin::bucket::{Bucket, OnDamage, is_url};
use cartwheel_admin::{
    BACKUP_ID_CHECK_FILE, BACKUP_ID_FILE, BACKUP_TIME_FILE, COVERAGE_FILE, check_backup_name,
    create_whole,
};
use cartwheel_runtime::succession;
use cartwheel_storage::{copy_synced, mark_restored, restored_as};
use serde_json::json;

use crate::client::{Client, Connection, encode, fetch_overview};
use crate::coverage::{Coverage, Covers, Witness};
use crate::text::{table, warn};

const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// Polls are counted, and not seconds, so that a pause of the command is not taken for the nodes' silence.
const MOST_SILENT_POLLS: usize = 5;
const AGREEMENT_PATIENCE: Duration = Duration::from_secs(15);
/// A bucket may take longer to answer than a node waits.
const NOTING_PATIENCE: Duration = Duration::from_secs(10);
/// Each holds up the cluster's writes for a moment.
const MOST_CUTS: usize = 3;
const PAUSE_BETWEEN_CUTS: Duration = Duration::from_secs(1);
/// Backups of disk format 4 have this in a copy that was made too late to fit the others.
const UNCOUNTED_FILE: &str = "uncounted";

#[derive(clap::Args)]
pub struct Backup {
    /// A new name, such as today's date. Each node writes NAME/NODE in its --backup-dir, or under its --backup-url
    name: String,
    #[command(flatten)]
    connection: Connection,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        check_backup_name(&self.name).map_err(anyhow::Error::msg)?;
        let client = self.connection.open()?;
        let shape = fetch_overview(&client)?.shape;
        let (cut, mut witnesses) = cut(&client, &shape, &self.name)?;
        let name = encode(&self.name);
        let path = format!("/v1/admin/backups/{name}?cut={cut}");
        let copies = make_copies(&client, &path, &witnesses)?;
        for witness in &mut witnesses {
            let is_saved = matches!(copies[&witness.name], api::Backup::Saved { .. });
            witness.after.take_if(|_| !is_saved);
        }
        let coverage = Coverage::of(&witnesses, &shape);
        let statement = coverage.describe();
        let is_complete = coverage.covers != Covers::SomeWrites;
        let path = format!("/v1/admin/backups/{name}/coverage?cut={cut}&complete={is_complete}");
        let is_on_its_machine = |it: &api::Backup| matches!(it, api::Backup::Saved { path, .. } if !is_url(path.as_ref()));
        let are_on_machines = copies.values().any(is_on_its_machine);
        let heading = if are_on_machines {
            "BACKUP, ON ITS OWN MACHINE"
        } else {
            "BACKUP"
        };
        let noted = note_coverage(&client, &path, &statement, &copies);

        self.connection
            .show(&json!({"copies": copies, "coverage": coverage}), |_| {
                let rows = copies.iter().map(|(node, copy)| match copy {
                    api::Backup::Saved { path, .. } => [node.clone(), path.clone()],
                    api::Backup::Failed { reason } => [node.clone(), format!("failed: {reason}")],
                    api::Backup::Running => {
                        unreachable!("every copy was waited for")
                    }
                });
                say!("{}\n\n{statement}", table(["NODE", heading], rows));
            });
        for (node, copy) in &copies {
            if let api::Backup::Saved {
                unpruned: Some(why),
                ..
            } = copy
            {
                warn(format_args!(
                    "{node} could not free the data of deleted backups: {why}"
                ));
            }
        }
        if !noted {
            eprintln!("No copy has recorded what the backup holds, so keep this output with them.");
        }
        ensure!(
            is_complete,
            "the backup is incomplete. Keep it until you have a better one, and take another under a new name once the nodes named are up and have caught up"
        );
        match are_on_machines {
            true => eprintln!(
                "\nCopy these directories off their machines, and keep the cluster file with them."
            ),
            false => eprintln!(
                "\nKeep the cluster file safe too, since no backup can be restored without it."
            ),
        }
        Ok(())
    }
}

/// Has each copy record what the backup holds. Says whether any has.
fn note_coverage(
    client: &Client,
    path: &str,
    statement: &str,
    copies: &BTreeMap<String, api::Backup>,
) -> bool {
    let (began, mut noted) = (Instant::now(), false);
    while let Ok(said) =
        client.send::<Outcomes<api::Accepted>>("PUT", path, &[], statement.as_bytes())
    {
        noted |= said.nodes.iter().any(|it| it.outcome.accepted);
        let is_in_a_bucket = |node| matches!(copies.get(node), Some(api::Backup::Saved { path, .. }) if is_url(path.as_ref()));
        let is_awaited =
            (said.nodes.iter()).any(|it| !it.outcome.accepted && is_in_a_bucket(&it.node));
        if !is_awaited || began.elapsed() > NOTING_PATIENCE {
            break;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    noted
}

/// Asks until the nodes agree on who the members are, or it is plain that they will not soon.
fn prepare(client: &Client, began: Instant) -> Result<Outcomes<Prepared>> {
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

/// Copies of two backups under one name would be restored as two clusters, and each would confirm writes.
fn ensure_is_new(name: &str, members: &Outcomes<Prepared>) -> Result<()> {
    let holders =
        (members.nodes.iter()).filter(|said| said.outcome.names_taken.iter().any(|it| it == name));
    let holders = Vec::from_iter(holders.map(|said| &*said.node));
    ensure!(
        holders.is_empty(),
        "there is already a backup called {name} on {}, so this one would be incomplete and mixed with it. Nothing \
         was copied. Choose a new name, or delete those copies",
        holders.join(", ")
    );
    Ok(())
}

/// Has the members cut their disks, and again if another cut might hold more. Returns the last cut's number.
fn cut(client: &Client, shape: &api::Shape, name: &str) -> Result<(i64, Vec<Witness>)> {
    let mut cuts_left = MOST_CUTS;
    let began = Instant::now();
    // Those who were late for a cut that could not do without them.
    let mut slow = HashSet::new();
    loop {
        let before = prepare(client, began)?;
        ensure_is_new(name, &before)?;
        // Writes wait for each node that is asked, so ask none that has just been silent.
        let names = before.nodes.iter().map(|said| &*said.node);
        let (late, prompt): (Vec<_>, Vec<_>) = names.partition(|name| slow.contains(*name));
        let names = [prompt, vec![""], late].concat().join("\n");
        let cut: api::Cut = client.send("POST", "/v1/admin/cuts", &[], names.as_bytes())?;
        cuts_left -= 1;
        let witnesses = Witness::all(&before, &cut.members);
        let is_the_best = match Coverage::of(&witnesses, shape).covers {
            Covers::EveryWrite => true,
            Covers::WritesNotDegraded => !before.unreachable.is_empty(),
            Covers::SomeWrites => {
                let late = witnesses
                    .iter()
                    .filter(|it| it.before.is_some() && it.after.is_none());
                slow.extend(late.map(|it| it.name.clone()));
                false
            }
        };
        if is_the_best || cuts_left == 0 {
            return Ok((cut.cut, witnesses));
        }
        std::thread::sleep(PAUSE_BETWEEN_CUTS);
    }
}

/// Repeats the order until each node that has a part in the cut has ended its copy, or fallen silent. Returns how every member's ended.
fn make_copies(
    client: &Client,
    path: &str,
    witnesses: &[Witness],
) -> Result<BTreeMap<String, api::Backup>> {
    let (mut copies, mut awaited) = (BTreeMap::new(), BTreeMap::new());
    for Witness { name, after, .. } in witnesses {
        awaited.extend(after.map(|_| (name, 0)));
        let reason = match after {
            Some(_) => "it fell silent while it made its copy".into(),
            None => "it is unreachable, or did not answer in time".into(),
        };
        copies.insert(name.clone(), api::Backup::Failed { reason });
    }
    loop {
        let said: Outcomes<api::Backup> = client.send("PUT", path, &[], &[])?;
        for api::Outcome { node, outcome } in said.nodes {
            match (awaited.get_mut(&node), outcome) {
                (None, _) => {}
                (Some(silent_for), api::Backup::Running) => *silent_for = 0,
                (Some(_), ended) => {
                    awaited.remove(&node);
                    copies.insert(node, ended);
                }
            }
        }
        awaited.retain(|_, silent_for| {
            *silent_for += 1;
            *silent_for <= MOST_SILENT_POLLS
        });
        if awaited.is_empty() {
            return Ok(copies);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[derive(clap::Args)]
pub struct Restore {
    /// One node's backup: the directory NAME/NODE, or URL/NAME/NODE in an object store. It is only read
    backup: PathBuf,
    /// The data directory to make. It must be missing or empty
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A name for the new cluster, the same on every machine [default: the backup's own id]
    #[arg(long = "as", value_name = "NAME")]
    name: Option<String>,
    // Gains a copy that no new node joins by mistake; there is nothing to measure. Off because a machine with no copy would
    // then strand its writes after a disaster. Turn it on whenever the original still runs. See journal/restoring.md.
    /// The original cluster goes on. New nodes that have its file are then not told to join this one
    #[arg(long, conflicts_with = "same_cluster")]
    drill: bool,
    // Gains a node that rejoins production with most of its rows; the time saved was not measured. Off because a
    // restore drill once took over production's names. Turn it on to put back a node of the live cluster whose disk is
    // gone. See journal/restoring.md.
    /// Make no new cluster: the node will call its old peers, and a process that still runs on this disk loses its name
    #[arg(long, conflicts_with = "name")]
    same_cluster: bool,
    // Gains whatever can still be read of a damaged copy; how much was not measured. Off because the restored cluster
    // may then lack saved writes. Turn it on when there is no sound backup. See journal/bugs/restore-checks-nothing.md.
    /// Restore a copy that is damaged, or that its backup did not count, all the same. The node keeps what it can read of it
    #[arg(long)]
    salvage: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        if !is_url(&self.backup) {
            let fetch = |draft: &Path| Ok(copy_synced(&self.backup, draft).map(|()| None)?);
            return self.restore(&self.backup, fetch);
        }
        let damage = RefCell::default();
        let on_damage = match self.salvage {
            true => OnDamage::Note(&damage),
            false => OnDamage::Fail,
        };
        let (bucket, [name, node]) = Bucket::above(&self.backup)?;
        let manifest = bucket.manifest(&name, &node, on_damage)?;
        let address = self.backup.display();
        let manifest = manifest.with_context(|| {
            format!("{address} is not a finished backup of one node; give URL/NAME/NODE")
        })?;
        let notes = tempfile::TempDir::with_prefix("cartwheel-backup-")?;
        bucket.fetch_notes(&name, &manifest, notes.path(), on_damage)?;
        self.restore(notes.path(), |draft| {
            bucket.fetch(&name, &manifest, draft, on_damage)?;
            Ok(damage.take())
        })
    }

    /// `copy` has at least the files at the top of the backup, and `fetch` makes a directory with all of it.
    /// That says what it found damaged.
    fn restore(
        &self,
        copy: &Path,
        fetch: impl FnOnce(&Path) -> Result<Option<String>>,
    ) -> Result<()> {
        let (backup, data_dir) = (self.backup.display(), self.data_dir.display());
        let is_whole = copy
            .extension()
            .is_none_or(|extension| extension != "partial");
        ensure!(
            is_whole && copy.join("identity").is_file(),
            "{backup} is not a finished backup of one node; give the directory that is named after the node"
        );
        let is_uncounted = !self.same_cluster && copy.join(UNCOUNTED_FILE).try_exists()?;
        ensure!(
            !is_uncounted || self.salvage,
            "the backup did not count the copy {backup}, which may have been made too late. Leave it out, and remove its node \
             from the restored cluster. To use it all the same, and risk guests' carts that were merged meanwhile, add --salvage"
        );
        cartwheel_storage::check_format(copy)?;
        let name = (!self.same_cluster)
            .then(|| self.name_of_new_cluster(copy))
            .transpose()?;
        let mut damage = None;
        let fill = |draft: &Path| {
            damage =
                fetch(draft)?.or_else(|| Some(cartwheel_storage::verify(draft).err()?.to_string()));
            if let Some(damage) = &damage {
                ensure!(
                    self.salvage,
                    "the copy {backup} is not sound ({damage}). Fetch it again, or restore another backup. To keep \
                     what can be read of this one, and lose any write that only the rest held, add --salvage"
                );
            }
            for file in [
                BACKUP_ID_FILE,
                BACKUP_ID_CHECK_FILE,
                BACKUP_TIME_FILE,
                COVERAGE_FILE,
                UNCOUNTED_FILE,
            ] {
                _ = fs::remove_file(draft.join(file));
            }
            if let Some(name) = &name {
                mark_restored(draft, name)?;
                succession::note(draft, Some(name.as_str()).filter(|_| !self.drill))?;
            }
            Ok(())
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
            None => fs::read_to_string(copy.join(COVERAGE_FILE)).unwrap_or_else(unknown),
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

    fn name_of_new_cluster(&self, copy: &Path) -> Result<String> {
        let id_file = copy.join(BACKUP_ID_FILE);
        let name = match (self.name.clone(), fs::read_to_string(&id_file)) {
            (Some(name), _) => name,
            // A plain copy of a data directory has no id.
            (None, Err(error)) if error.kind() == ErrorKind::NotFound => {
                ensure!(
                    !copy.join(COVERAGE_FILE).try_exists()?,
                    "{} is missing, so this node would not join the backup's others. Copy that file from any of them",
                    id_file.display()
                );
                "copy".into()
            }
            (None, id) => {
                let id = id.with_context(|| format!("cannot read {}", id_file.display()))?;
                let check_file = copy.join(BACKUP_ID_CHECK_FILE);
                ensure!(
                    !check_file.try_exists()?
                        || fs::read(&check_file)? == format!("{id}\n").as_bytes(),
                    "{} or {BACKUP_ID_CHECK_FILE} is damaged, so this node might not join the backup's others. Copy both \
                     files from any of them",
                    id_file.display()
                );
                id
            }
        };
        cartwheel_runtime::check_name("the new cluster's name", &name)
            .map_err(anyhow::Error::msg)?;
        ensure!(
            restored_as(copy).as_ref() != Some(&name),
            "the backup is of a cluster that was itself restored as {name}; choose another name with --as"
        );
        Ok(name)
    }
}
