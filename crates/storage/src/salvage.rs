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
//! A read that fails stops the salvage, unless it was told of that [bad sector](BadSectors). If anything that may have held
//! entries was not read, the damaged folder is not deleted afterwards, but kept as an [original](crate::original).

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cartwheel_disk::DiskError;
use itertools::Itertools;

use crate::buffer::{Buffer, Change};
use crate::engine::{Engine, Options, Unflushed};
use crate::files::{self, failed};
use crate::inventory::{self, INVENTORY, Inventory, is_table};
use crate::log::{Contents, is_log};
use crate::original::{Flaws, LOG, put_away};
use crate::sectors::BadSectors;
use crate::table_blocks::sound_blocks;
use crate::table_file::{Block, Entry, is_whole};
use crate::tables::{MARK_KEY, Mark, Tables};

/// How much of each table is in memory during the merge.
const RUN_BYTES: usize = 32 << 10;

/// No file is named, since none is worth reading by itself before the next attempt.
const UNSTEADY: &str = "the device gives other bytes each time that it is read";

/// Opens the engine in `folder`, which is salvaged if it is damaged or gone.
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
            .and_then(|()| put_away(&damaged, folder))
            .map_err(failed)?;
        match Engine::open(folder, options, unflushed.last_commit) {
            Err(DiskError::Damaged(how)) => set_aside(folder, &how)?,
            opened => return opened,
        }
    } else if !exists(&damaged)? {
        set_aside(folder, "the engine's folder is gone")?;
    }
    let note = |flaws: Flaws| {
        // Until the new engine is in place, starting over costs only time.
        if flaws.have_lessened(&damaged).map_err(failed)? {
            return Err(DiskError::Unreadable(UNSTEADY.into()));
        }
        flaws.note_in(&damaged).map_err(failed)
    };
    rebuild(&damaged, folder, options, unflushed, bad, note)?;
    put_away(&damaged, folder).map_err(failed)?;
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

/// Fails if the file that a [`DiskError::Unreadable`] named still cannot be read from end to end. Opening the engine
/// would not show that, since it reads little.
pub fn read_again(folder: &Path, complaint: &str) -> Result<(), DiskError> {
    present_files(folder, |name| complaint.contains(name))
        .and_then(|paths| {
            (paths.iter()).try_for_each(|path| BadSectors::default().read(path).map(drop))
        })
        .map_err(failed)
}

pub fn find_bad_sectors(folder: &Path) -> Result<Option<BadSectors>, DiskError> {
    files_with_entries(folder)
        .and_then(|paths| BadSectors::find(&paths))
        .map_err(failed)
}

pub fn files_with_entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    present_files(folder, |name| is_table(name) || is_log(name))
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

/// `note` is told what could not be read, before `folder` appears.
pub fn rebuild(
    damaged: &Path,
    folder: &Path,
    options: &Options,
    unflushed: &Unflushed,
    bad: &BadSectors,
    note: impl FnOnce(Flaws) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    Engine::create(folder, options, |tables| {
        let paths = files::list(damaged, is_table).map_err(failed)?;
        check_room(damaged, &paths)?;
        let mut flaws = Flaws::default();
        let flushed = copy_tables(&paths, tables, options, bad, &mut flaws)?;

        let log = Contents::read(damaged, bad).map_err(failed)?;
        let has_no_sound_block =
            flaws.0.len() == paths.len() && flaws.0.values().all(|sound| *sound == 0);
        if has_no_sound_block && log.is_noise() {
            return Err(DiskError::Unreadable(
                "no file reads as it was written: mend the device, or replace it".into(),
            ));
        }
        note_missing_tables(damaged, options, flushed, &log, &paths, &mut flaws).map_err(failed)?;
        // A bad sector at the end of the log leaves no gap.
        if log.unbroken_after(flushed).is_err() || bad.len() > 0 {
            flaws.0.insert(LOG.into(), log.readable_records());
        }
        let records = log.worth_salvaging(flushed);
        let mut buffer = Buffer::default();
        records.iter().for_each(|record| record.replay(&mut buffer));
        (unflushed.changes.changes()).for_each(|change| buffer.apply(change));
        tables.flush(&buffer, None)?;
        note(flaws)?;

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

/// Asks the manifest if that is whole, and otherwise the inventory. If neither can say, that is a flaw itself.
fn note_missing_tables(
    damaged: &Path,
    options: &Options,
    flushed: u64,
    log: &Contents,
    present: &[PathBuf],
    flaws: &mut Flaws,
) -> io::Result<()> {
    // A manifest that was cut short opens too, but has an earlier mark than the tables themselves.
    let by_manifest = Tables::open_read_only(damaged, options)
        .ok()
        .filter(|tables| tables.mark().is_ok_and(|mark| mark.last_commit == flushed))
        .and_then(|tables| tables.files().ok());
    if by_manifest.is_some_and(|files| files.iter().all(|(path, _)| present.contains(path))) {
        return Ok(());
    }
    if let Some(Inventory {
        last_commit,
        tables: mut missing,
        ..
    }) = inventory::read(damaged)
    {
        missing.retain(|name| !present.contains(&damaged.join(name)));
        // One that is behind the tables says nothing of those since. After a crash in a flush, the log makes up for that.
        let in_log = log
            .unbroken_after(last_commit)
            .map_or(0, |it| it.len() as u64);
        if missing.is_empty() && last_commit + in_log >= flushed {
            return Ok(());
        }
        flaws.0.extend(missing.into_iter().map(|name| (name, 0)));
    }
    // A file that is put back may have a name that the inventory has yet to learn.
    (flaws.0).insert(INVENTORY.into(), inventory::count(damaged)?);
    Ok(())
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
    flaws: &mut Flaws,
) -> Result<u64, DiskError> {
    let sources: Vec<_> = paths
        .iter()
        .map(|path| readable_entries(path, bad, flaws))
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
        } = entry?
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
fn readable_entries<'a>(
    path: &'a Path,
    bad: &'a BadSectors,
    flaws: &mut Flaws,
) -> io::Result<impl Iterator<Item = Result<Entry, DiskError>> + use<'a>> {
    let bytes = bad.read(path)?;
    let blocks = sound_blocks(&bytes);
    let sound = blocks.iter().map(|it| it.len()).sum();
    let join = |run: Range<usize>, next: Range<usize>| match run.end == next.start
        && next.end - run.start <= RUN_BYTES
    {
        true => Ok(run.start..next.end),
        false => Err((run, next)),
    };
    let runs = blocks.into_iter().coalesce(join).collect_vec();
    if !is_whole(path, bytes.len(), sound) {
        let name = path.file_name().unwrap_or_default();
        flaws.0.insert(name.to_string_lossy().into(), sound);
    }
    let read = move |run: Range<usize>| {
        let bytes = bad.read_range(path, run.clone()).map_err(failed)?;
        let (mut done, mut entries) = (0, Vec::new());
        while done < run.len() {
            let block = Block::at(&bytes[done..]);
            let block = block.ok_or_else(|| DiskError::Unreadable(UNSTEADY.into()))?;
            entries.extend(block.entries());
            done += block.bytes;
        }
        Ok(entries)
    };
    Ok(runs.into_iter().map(read).flatten_ok())
}
