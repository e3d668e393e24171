//! The folders that a salvage could not read in full.
//!
//! A read that fails, or gives wrong bytes, may work again. So such a folder is kept, as an *original*, with a note of how much
//! was read. If more can be read later it is salvaged once more, beside the running engine, for the node to merge.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use cartwheel_disk::{Disk, DiskError};

use crate::engine::{Engine, Options, Unflushed};
use crate::files::{self, failed};
use crate::inventory::{self, INVENTORY};
use crate::log::{Contents, is_log};
use crate::salvage;
use crate::sectors::BadSectors;
use crate::table_blocks::sound_blocks;
use crate::table_file::is_whole;

/// The name of the note. It also ends the name of an original.
const UNREAD: &str = "unread";
/// Stands for both files of the log.
pub const LOG: &str = "log";
/// The folder, in an original, that it is salvaged into once more.
const AGAIN: &str = "again";
/// Ends the name of an original that is being deleted.
const DELETED: &str = "deleted";

/// The files that were not read in full, and how much of each was: a table's sound bytes, or the log's records.
/// With the inventory goes its [count](inventory::count).
#[derive(Default)]
pub struct Flaws(pub BTreeMap<String, usize>);

impl Flaws {
    /// Leaves no note if there are none.
    pub fn note_in(&self, folder: &Path) -> io::Result<()> {
        let note = folder.join(UNREAD);
        if !self.0.is_empty() {
            let line = |(name, sound)| format!("{name} {sound}\n");
            fs::write(&note, String::from_iter(self.0.iter().map(line)))?;
            files::sync(&note)?;
        } else if note.try_exists()? {
            fs::remove_file(&note)?;
        }
        files::sync(folder)
    }

    /// `None` if the note is itself damaged.
    fn noted_in(folder: &Path) -> Option<Self> {
        let parse = |line: &str| {
            let (name, sound) = line.split_once(' ')?;
            Some((name.to_owned(), sound.parse().ok()?))
        };
        let note = fs::read_to_string(folder.join(UNREAD)).ok()?;
        let flaws = Self(note.lines().map(parse).collect::<Option<_>>()?);
        (!flaws.0.is_empty()).then_some(flaws)
    }

    /// Whether more of any of these files can be read now.
    pub fn have_lessened(&self, folder: &Path) -> io::Result<bool> {
        let is_flawed = |name: &str| self.0.contains_key(if is_log(name) { LOG } else { name });
        let bad = BadSectors::all_in(&files::list(folder, is_flawed)?)?;
        for (name, before) in &self.0 {
            let now = if name == LOG {
                Contents::read(folder, &bad)?.readable_records()
            } else if name == INVENTORY {
                inventory::count(folder)?
            } else if !folder.join(name).try_exists()? {
                0
            } else {
                let bytes = bad.read(&folder.join(name))?;
                let sound = sound_blocks(&bytes).iter().map(|it| it.len()).sum();
                // It may have lacked only the blocks that show that no data is missing.
                if is_whole(&folder.join(name), bytes.len(), sound) {
                    return Ok(true);
                }
                sound
            };
            if now > *before {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Deletes the `damaged` folder that `folder` has replaced, if there is one and all of it was read.
pub fn put_away(damaged: &Path, folder: &Path) -> io::Result<()> {
    if !damaged.join(UNREAD).try_exists()? {
        return files::remove_folder(damaged);
    }
    let kept = folder.with_added_extension(format!("{UNREAD}-{:016x}", rand::random::<u64>()));
    tracing::warn!(
        folder = %kept.display(),
        "the files that could not be read are kept until the node has caught up"
    );
    files::rename(damaged, &kept)
}

/// Deletes one that `folder` has replaced. It loses its name first, since half of it would pass for one that lacks tables.
pub fn delete(original: &Path, folder: &Path) -> io::Result<()> {
    finish_deleting(folder)?;
    if original.try_exists()? {
        files::rename(original, &folder.with_added_extension(DELETED))?;
    }
    finish_deleting(folder)
}

/// Clears up after a [`delete`] that was cut short.
pub fn finish_deleting(folder: &Path) -> io::Result<()> {
    files::remove_folder(&folder.with_added_extension(DELETED))
}

/// Those that `folder` has replaced.
pub fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let ending = format!(".{UNREAD}-");
    files::list(files::parent_of(folder), |name| name.contains(&ending))
}

/// An original that has been salvaged once more.
pub struct Reread {
    original: PathBuf,
    flaws: Flaws,
    options: Options,
}

impl Reread {
    /// `None` unless more can be read of the original than before.
    pub(crate) fn of(original: &Path, options: &Options) -> Result<Option<Self>, DiskError> {
        let again = original.join(AGAIN);
        files::remove_folder(&again).map_err(failed)?;
        if let Some(flaws) = Flaws::noted_in(original)
            && !flaws.have_lessened(original).map_err(failed)?
        {
            return Ok(None);
        }
        let bad = salvage::files_with_entries(original)
            .and_then(|paths| BadSectors::all_in(&paths))
            .map_err(failed)?;
        let mut flaws = Flaws::default();
        let note = |found| {
            flaws = found;
            Ok(())
        };
        salvage::rebuild(original, &again, options, &Unflushed::default(), &bad, note)?;
        Ok(Some(Self {
            original: original.into(),
            flaws,
            options: options.clone(),
        }))
    }

    pub fn open(&self) -> Result<Box<dyn Disk>, DiskError> {
        let engine = Engine::open(&self.original.join(AGAIN), &self.options, 0)?;
        Ok(Box::new(engine))
    }

    /// To be called once its rows are on the node's own disk. Says whether the original has now been read in full.
    pub fn finish(self) -> Result<bool, DiskError> {
        files::remove_folder(&self.original.join(AGAIN))
            .and_then(|()| self.flaws.note_in(&self.original))
            .map_err(failed)?;
        Ok(self.flaws.0.is_empty())
    }
}
