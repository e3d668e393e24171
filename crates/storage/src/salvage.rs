//! Builds a sound engine from whatever can be read of a damaged one.
//!
//! This node may hold the only copy of a write, so nothing readable is given up. Every table block
//! that passes its checksum is merged by age, with no help from the manifest or from any index.
//! Over that go the log's readable records, and then the buffers if they are still in memory.
//!
//! It errs towards keeping. A key whose newest version is lost gets an older one, and a deleted
//! range comes back until compaction has really removed it: without the manifest, a range
//! tombstone cannot be told from one that reaches over newer data.
//!
//! The damaged folder is set aside, and only read, until the new one is whole. After a crash the
//! salvage starts over. So it needs room for a second copy.
//!
//! A read that fails stops the salvage, unless it was told of that [bad sector](BadSectors). If it was told of any,
//! the damaged folder is not deleted afterwards, but kept as an *original*.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cartwheel_disk::DiskError;
use itertools::Itertools;

use crate::buffer::{Buffer, Change};
use crate::engine::{Engine, Options, Unflushed};
use crate::files::{self, failed};
use crate::log::{Contents, is_log};
use crate::sectors::BadSectors;
use crate::table_file::{Block, Entry};
use crate::tables::{MARK_KEY, Mark, Tables};

/// How much of each table is in memory during the merge.
const RUN_BYTES: usize = 32 << 10;

/// A file in a damaged folder, which says that some of it was not read. It also ends the name of an original.
const UNREAD: &str = "unread";

/// Opens the engine in `folder`, which is created if there is none and salvaged if it is damaged.
pub fn open(
    folder: &Path,
    options: &Options,
    unflushed: &Unflushed,
    bad: &BadSectors,
) -> Result<Engine, DiskError> {
    let exists = |path: &Path| path.try_exists().map_err(failed);
    let damaged = aside(folder);
    if exists(folder)? {
        // Whoever gave the folder its name may have died before syncing that.
        files::sync_name(folder)
            .and_then(|()| put_away(folder))
            .map_err(failed)?;
        match Engine::open(folder, options, unflushed.last_commit) {
            Err(DiskError::Damaged(how)) => set_aside(folder, &how)?,
            opened => return opened,
        }
    } else if unflushed.last_commit > 0 && !exists(&damaged)? {
        set_aside(folder, "the engine's folder is gone")?;
    }
    if exists(&damaged)? {
        if bad.len() > 0 {
            let note = damaged.join(UNREAD);
            File::create(&note)
                .and_then(|_| files::sync_name(&note))
                .map_err(failed)?;
        }
        rebuild(&damaged, folder, options, unflushed, bad)?;
        put_away(folder).map_err(failed)?;
    } else {
        Engine::create(folder, options, |_| Ok(Mark::default()))?;
    }
    Engine::open(folder, options, 0)
}

/// Marks a closed engine as damaged, so that the next [`open`] salvages it.
pub fn set_aside(folder: &Path, how: &str) -> Result<(), DiskError> {
    tracing::error!(how, "the disk is damaged; salvaging what is readable");
    if !folder.try_exists().map_err(failed)? {
        // Someone deleted it all, which leaves nothing but what is in memory.
        return files::create_private(&aside(folder)).map_err(failed);
    }
    files::rename(folder, &aside(folder)).map_err(failed)
}

fn aside(folder: &Path) -> PathBuf {
    folder.with_added_extension("damaged")
}

/// Deletes the damaged folder that `folder` has replaced, if there is one and all of it was read.
fn put_away(folder: &Path) -> io::Result<()> {
    let damaged = aside(folder);
    if !damaged.join(UNREAD).try_exists()? {
        return files::remove_folder(&damaged);
    }
    let kept = folder.with_added_extension(format!("{UNREAD}-{:016x}", rand::random::<u64>()));
    tracing::warn!(
        folder = %kept.display(),
        "the files with bad sectors are kept until the node has caught up"
    );
    files::rename(&damaged, &kept)
}

/// The folders that were salvaged around bad sectors.
pub fn originals(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let ending = format!(".{UNREAD}-");
    files::list(files::parent_of(folder), |name| name.contains(&ending))
}

/// Fails if the file that a [`DiskError::Unreadable`] named still cannot be read from end to end. Opening the engine
/// would not show that, since it reads little.
pub fn read_again(folder: &Path, complaint: &str) -> Result<(), DiskError> {
    present_files(folder, |name| complaint.contains(name))
        .and_then(|paths| {
            (paths.iter()).try_for_each(|path| BadSectors::default().read(path).map(drop))
        })
        .map_err(failed)
}

/// Among the files that hold entries.
pub fn find_bad_sectors(folder: &Path) -> Result<Option<BadSectors>, DiskError> {
    present_files(folder, |name| is_table(name) || is_log(name))
        .and_then(|paths| BadSectors::find(&paths))
        .map_err(failed)
}

/// The engine's files, whether or not they have been set aside.
fn present_files(folder: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    for folder in [folder, &aside(folder)] {
        if folder.try_exists()? {
            return files::list(folder, wanted);
        }
    }
    Ok(Vec::new())
}

fn is_table(name: &str) -> bool {
    name.ends_with(".sst")
}

fn rebuild(
    damaged: &Path,
    folder: &Path,
    options: &Options,
    unflushed: &Unflushed,
    bad: &BadSectors,
) -> Result<(), DiskError> {
    Engine::create(folder, options, |tables| {
        let paths = files::list(damaged, is_table).map_err(failed)?;
        check_room(damaged, &paths)?;
        let flushed = copy_tables(&paths, tables, options, bad)?;

        let log = Contents::read(damaged, bad).map_err(failed)?;
        let records = log.worth_salvaging(flushed);
        let mut buffer = Buffer::default();
        let changes = records
            .iter()
            .flat_map(|record| record.changes())
            .chain(unflushed.changes.changes());
        changes.for_each(|change| buffer.apply(change));
        tables.flush(&buffer, None)?;

        tracing::warn!(
            tables = paths.len(),
            commits = records.len(),
            bad_sectors = bad.len(),
            "salvaged the disk"
        );
        Ok(Mark {
            last_commit: 0,
            salvaged: true,
        })
    })
}

/// Saves filling the disk to the brim, again at each retry, only to find out.
fn check_room(folder: &Path, tables: &[PathBuf]) -> Result<(), DiskError> {
    let needed: u64 = tables
        .iter()
        .map(|path| Ok(path.metadata()?.len()))
        .sum::<io::Result<_>>()
        .map_err(failed)?;
    let disk = rustix::fs::statvfs(folder).map_err(|error| failed(error.into()))?;
    if disk.f_bavail * disk.f_frsize < needed {
        let mib = needed.div_ceil(1 << 20);
        return Err(DiskError::Failed(format!(
            "salvaging needs {mib} MiB of free space: make room, and it will go on"
        )));
    }
    Ok(())
}

/// Copies the newest readable version of each key, and returns the last commit they say they hold.
fn copy_tables(
    paths: &[PathBuf],
    tables: &Tables,
    options: &Options,
    bad: &BadSectors,
) -> Result<u64, DiskError> {
    let sources: Vec<_> = paths
        .iter()
        .map(|path| readable_entries(path, bad))
        .try_collect()
        .map_err(failed)?;
    let merged = sources.into_iter().kmerge_by(|a, b| match (a, b) {
        (Ok(a), Ok(b)) => (&a.key, Reverse(a.sequence)) < (&b.key, Reverse(b.sequence)),
        _ => a.is_err() && b.is_ok(),
    });
    let newest = merged.dedup_by(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a.key == b.key));

    let (mut buffer, mut mark) = (Buffer::default(), Mark::default());
    for entry in newest {
        let Entry {
            key,
            value: Some(value),
            ..
        } = entry.map_err(failed)?
        else {
            continue;
        };
        if key == MARK_KEY {
            mark = Mark::decode(&value).unwrap_or_default();
            continue;
        }
        buffer.apply(Change::Put {
            key: &key,
            value: &value,
        });
        if buffer.bytes() >= options.write_buffer_bytes {
            tables.flush(&std::mem::take(&mut buffer), None)?;
        }
    }
    tables.flush(&buffer, None)?;
    Ok(mark.last_commit)
}

/// Finds a table's sound blocks now, and reads them again, a run at a time, as the merge asks.
fn readable_entries(
    path: &Path,
    bad: &BadSectors,
) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
    let bytes = bad.read(path)?;
    let join = |run: Range<usize>, next: Range<usize>| {
        if next.end - run.start <= RUN_BYTES {
            Ok(run.start..next.end)
        } else {
            Err((run, next))
        }
    };
    let runs: Vec<_> = Block::all_in(&bytes)
        .map(|(place, _)| place)
        .coalesce(join)
        .collect();
    let read = move |run| {
        let bytes = bad.read_range(path, run)?;
        Ok(Block::all_in(&bytes)
            .flat_map(|(_, block)| block.entries())
            .collect_vec())
    };
    Ok(runs.into_iter().map(read).flatten_ok())
}
