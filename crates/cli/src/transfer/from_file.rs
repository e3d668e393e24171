//! Importing the JSON lines that an export wrote.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use anyhow::{Result, bail, ensure};

use super::Gauge;
use super::cluster::{Cluster, Outcome, Renewed};
use super::import::{Examples, Pass, Report, copy_and_verify};
use super::record::Name;
use super::record_file::RecordFile;
use crate::settling::Writes;
use crate::text::{count, warn};

/// The hashes of so many keys take under 4 GB.
const MAX_KEYS: usize = 200_000_000;
/// The year 33658 in milliseconds, and 2001 in microseconds. An export can have such a deadline, so it is no error.
const SUSPICIOUSLY_LATE: u64 = 1_000_000_000_000_000;

pub fn import(cluster: &Cluster, path: &Path) -> Result<Report> {
    ensure!(
        path.extension().is_none_or(|it| it != "partial")
            || !path.with_extension("progress").exists(),
        "{} is an export that has not finished; run that export again",
        path.display()
    );
    let deleted = check(path)?;

    // An earlier import may have left writes on fallbacks.
    cluster.wait_until_settled(Writes::All)?;
    let mut expired = 0;
    let report = copy_and_verify(|gauge: &mut Gauge| {
        cluster.settle_doubtful_writes()?;
        let (mut file, mut pass) = (RecordFile::open(path)?, Pass::default());
        expired = 0;
        while let Some(batch) = file.next_batch()? {
            let (outcomes, clock) = (
                cluster.reconcile_all(&batch, Renewed::Keep)?,
                cluster.clock()?,
            );
            for (record, outcome) in batch.iter().zip(outcomes) {
                let is_gone =
                    outcome != Outcome::Renewed && record.contents.is_about_to_expire(&clock);
                expired += usize::from(is_gone);
                pass.count(&record.name, outcome);
            }
            gauge.show(file.progress()?, pass.to_string());
        }
        Ok(pass)
    })?;
    Ok(Report {
        deleted,
        expired,
        ..report
    })
}

/// Finds whatever is wrong with the file before anything is written. Returns the number of keys that it gives no contents.
fn check(path: &Path) -> Result<usize> {
    let (mut file, hasher) = (RecordFile::open(path)?, RandomState::new());
    let (mut hashes, mut empty, mut late) = (HashSet::new(), 0, Examples::default());
    while let Some(record) = file.next_record()? {
        let (name, line) = (&record.name, file.line());
        if !hashes.insert(hasher.hash_one(name))
            && let Some(first) = first_line_of(name, path)?.filter(|first| *first < line)
        {
            bail!(
                "lines {first} and {line} of {} both have the key {name}; give each key one line, with all that it holds",
                path.display()
            );
        }
        ensure!(
            hashes.len() <= MAX_KEYS,
            "{} has over {} keys; split it",
            path.display(),
            count(MAX_KEYS)
        );
        empty += usize::from(record.contents.is_empty());
        if record.contents.expires_at >= Some(SUSPICIOUSLY_LATE) {
            late.add(name);
        }
    }
    if hashes.is_empty() {
        warn(format_args!("{} holds no key", path.display()));
    }
    if late.count > 0 {
        warn(format_args!(
            "expires_at is in milliseconds, and so over 30,000 years away for {late}"
        ));
    }
    Ok(empty)
}

fn first_line_of(name: &Name, path: &Path) -> Result<Option<u64>> {
    let mut file = RecordFile::open(path)?;
    while let Some(record) = file.next_record()? {
        if record.name == *name {
            return Ok(Some(file.line()));
        }
    }
    Ok(None)
}
