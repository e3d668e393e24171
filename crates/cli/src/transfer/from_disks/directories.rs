//! Finds the nodes' directories, and sees that they belong together.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cartwheel_admin::{BACKUP_ID_FILE, BACKUP_TIME_FILE, COVERAGE_FILE};
use cartwheel_protocol::Timestamp;
use cartwheel_storage::{Elsewhere, StoppedDisk};

use super::first_formats::FirstFormats;

/// As in `MACHINE/NAME/NODE`.
const DEEPEST: usize = 3;

/// Gives at least one, and the time of their backup if they say.
pub fn open(
    given: &[PathBuf],
    mut bulk: BTreeMap<PathBuf, Elsewhere>,
) -> Result<(Vec<StoppedDisk>, Option<Timestamp>)> {
    let mut paths = BTreeSet::new();
    for folder in given {
        let found =
            find(folder, DEEPEST).with_context(|| format!("cannot read {}", folder.display()))?;
        ensure!(
            !found.is_empty(),
            "there is no backup or data directory in {}",
            folder.display()
        );
        paths.extend(found);
    }
    let said_in = |file| {
        BTreeSet::from_iter(
            paths
                .iter()
                .flat_map(|path| fs::read_to_string(path.join(file))),
        )
    };
    ensure!(
        said_in(BACKUP_ID_FILE).len() <= 1,
        "these directories are from several backups; give those of one"
    );
    said_in(COVERAGE_FILE)
        .iter()
        .for_each(|statement| eprintln!("{statement}"));

    // One machine's clock may have been ahead.
    let time = said_in(BACKUP_TIME_FILE)
        .iter()
        .filter_map(|it| it.parse().ok())
        .min();

    _ = rlimit::increase_nofile_limit(u64::MAX);
    let mut disks = BTreeMap::<String, (&Path, StoppedDisk)>::new();
    for path in &paths {
        let disk = StoppedDisk::open_with(path, bulk.remove(path))
            .with_context(|| format!("cannot read {}", path.display()))?;
        if !FirstFormats::ALL.contains(&disk.format) {
            cartwheel_storage::check_format(path)?;
        }
        let kind = |disk: &StoppedDisk| FirstFormats::ALL.iter().find(|it| **it == disk.format);
        if let Some((first_path, first)) = disks.values().next() {
            ensure!(
                first.identity.cluster_id == disk.identity.cluster_id && kind(first) == kind(&disk),
                "{} and {} are of different clusters; export each by itself",
                first_path.display(),
                path.display()
            );
        }
        if let Some((other, _)) = disks.insert(disk.identity.node_name.clone(), (path, disk)) {
            bail!(
                "{} and {} are of the same node; give only one",
                other.display(),
                path.display()
            );
        }
    }
    let disks = disks.into_values().map(|(_, disk)| disk);
    Ok((disks.collect(), time.map(Timestamp)))
}

fn find(folder: &Path, depth: usize) -> std::io::Result<Vec<PathBuf>> {
    let inside = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    if inside.iter().any(|it| it.file_name() == "identity") {
        return Ok(vec![folder.canonicalize()?]);
    }
    let mut found = Vec::new();
    for path in inside.iter().map(|it| it.path()) {
        let is_unfinished = path.extension().is_some_and(|it| it == "partial");
        if depth > 0 && path.is_dir() && !is_unfinished && !path.ends_with("lost+found") {
            found.append(&mut find(&path, depth - 1)?);
        }
    }
    Ok(found)
}
