//! `cartwheel backup` and `cartwheel restore`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cartwheel_admin::api::{self, Node, Outcomes};
use cartwheel_admin::{BACKUP_ID_FILE, create_whole};
use cartwheel_storage::{mark_restored, restored_as};

use crate::client::{Connection, encode, fetch_overview};
use crate::text::table;

#[derive(clap::Args)]
pub struct Backup {
    /// A new name, such as today's date. Each node writes NAME/NODE in its --backup-dir
    name: String,
    #[command(flatten)]
    connection: Connection,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let released = |node: &Node| Some((node.name.clone(), node.vitals.as_ref()?.done.rows_released));
        let released_before = fetch_overview(&client)?.nodes().filter_map(released).collect();
        let attempt = UNIX_EPOCH.elapsed()?.as_micros();
        let path = format!("/v1/admin/backups/{}?attempt={attempt}", encode(&self.name));
        let outcomes = loop {
            let outcomes: Outcomes<api::Backup> = client.send("PUT", &path, &[], &[])?;
            if !outcomes.nodes.iter().any(|said| matches!(said.outcome, api::Backup::Running)) {
                break outcomes;
            }
            std::thread::sleep(Duration::from_millis(300));
        };
        self.connection.show(&outcomes, |outcomes| {
            let replied = outcomes.nodes.iter().map(|said| match &said.outcome {
                api::Backup::Saved { path, .. } => [said.node.clone(), path.clone()],
                api::Backup::Failed { reason } => [said.node.clone(), format!("failed: {reason}")],
                api::Backup::Running => [said.node.clone(), "running".into()],
            });
            let silent = outcomes.unreachable.iter().map(|node| [node.clone(), "unreachable".into()]);
            say!("{}", table(["NODE", "BACKUP, ON ITS OWN MACHINE"], replied.chain(silent)));
        });
        check_complete(&released_before, &outcomes)?;
        eprintln!(
            "\nComplete. Copy these directories off their machines, and keep the cluster file with them."
        );
        Ok(())
    }
}

/// The nodes' copies are made moments apart. A write that was saved before is in one of them, unless it
/// was handed from a node that had yet to make its copy to owners that had made theirs.
fn check_complete(released_before: &HashMap<String, u64>, outcomes: &Outcomes<api::Backup>) -> Result<()> {
    let mut missing = outcomes.unreachable.clone();
    let mut handing_off = Vec::new();
    for said in &outcomes.nodes {
        match said.outcome {
            api::Backup::Saved { rows_released, .. }
                if released_before.get(&said.node) == Some(&rows_released) => {}
            api::Backup::Saved { .. } => handing_off.push(said.node.as_str()),
            _ => missing.push(said.node.clone()),
        }
    }
    ensure!(missing.is_empty(), "the backup is incomplete: it lacks {}", missing.join(", "));
    ensure!(
        handing_off.is_empty(),
        "the backup may lack writes that {} handed off meanwhile; take another after `cartwheel status --wait`",
        handing_off.join(", ")
    );
    Ok(())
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
    /// Make no new cluster: the node will call its old peers, and a process that still runs on this disk loses its name
    #[arg(long, conflicts_with = "name")]
    same_cluster: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let (backup, data_dir) = (self.backup.display(), self.data_dir.display());
        let is_whole = self.backup.extension().is_none_or(|extension| extension != "partial");
        ensure!(
            is_whole && self.backup.join("identity").is_file(),
            "{backup} is not a finished backup of one node; give the directory that is named after the node"
        );
        cartwheel_storage::check_format(&self.backup)?;
        let name = (!self.same_cluster).then(|| self.name_of_new_cluster()).transpose()?;
        let fill = |draft: &Path| {
            copy_synced(&self.backup, draft)?;
            _ = fs::remove_file(draft.join(BACKUP_ID_FILE));
            Ok(name.iter().try_for_each(|name| mark_restored(draft, name))?)
        };
        create_whole(&std::path::absolute(&self.data_dir)?, fill)
            .with_context(|| format!("cannot restore to {data_dir}"))?;
        match name {
            Some(name) => say!(
                "Restored {data_dir} as a node of a NEW cluster, {name}, which never talks to the old one.\n\
                 Start it with its old name, the old cluster file, and other restored nodes as seeds. It writes the new\n\
                 cluster's file, with secrets of its own, to {data_dir}/cluster.toml: use that from then on.\n\
                 To put a node back into the cluster that it came from, restore with --same-cluster instead."
            ),
            None => say!(
                "Restored {data_dir}. Start the node on it, with the name and the cluster file that it had."
            ),
        }
        Ok(())
    }

    fn name_of_new_cluster(&self) -> Result<String> {
        // A plain copy of a data directory has no id.
        let id = || fs::read_to_string(self.backup.join(BACKUP_ID_FILE)).unwrap_or_else(|_| "copy".into());
        let name = self.name.clone().unwrap_or_else(id);
        cartwheel_runtime::check_name("the new cluster's name", &name).map_err(anyhow::Error::msg)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_is_not_vouched_for_if_a_node_let_rows_go_meanwhile() {
        let outcome = api::Backup::Saved { path: String::new(), rows_released: 7 };
        let outcomes =
            Outcomes { nodes: vec![api::Outcome { node: "a".into(), outcome }], unreachable: Vec::new() };
        assert!(check_complete(&[("a".into(), 7)].into(), &outcomes).is_ok());
        assert!(check_complete(&[("a".into(), 6)].into(), &outcomes).is_err());
        assert!(check_complete(&HashMap::new(), &outcomes).is_err(), "it was not heard from before");
    }
}
