//! A list of the tables in an engine's folder, which tells a salvage that one is gone.
//!
//! It is written after each flush, before the log lets go of those commits. It may lag behind a compaction, and then names
//! tables that are no longer needed. So it can raise a false alarm, but if all that it names is there, so is every commit up
//! to the one that it names.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::files;
use crate::seal::Seal;
use crate::sectors::BadSectors;

/// The file's name. As a flaw, it says that a salvage could not show that no table is missing.
pub const INVENTORY: &str = "inventory";

const COMMIT: &str = "commit ";

pub struct Inventory {
    /// The tables hold every commit up to this one. Zero in an inventory of format 4, which does not say.
    pub last_commit: u64,
    pub tables: Vec<String>,
    /// Release 0.4.0 writes none, and passes over it.
    pub seal: Option<Seal>,
}

pub fn is_table(name: &str) -> bool {
    name.ends_with(".sst")
}

pub fn write(
    folder: &Path,
    last_commit: u64,
    tables: impl IntoIterator<Item = PathBuf>,
    seal: Option<Seal>,
) -> io::Result<()> {
    let line = |table: PathBuf| format!("{}\n", table.file_name().unwrap_or_default().display());
    let names = String::from_iter(tables.into_iter().map(line));
    let seal = seal.map_or(String::new(), |it| format!("{it}\n"));
    let text = format!("{COMMIT}{last_commit}\n{names}{seal}");
    let partial = folder.join(INVENTORY).with_added_extension("partial");
    fs::write(&partial, format!("{}\n{text}", checksum(&text)))?;
    files::sync(&partial)?;
    files::rename(&partial, &folder.join(INVENTORY))
}

/// `None` if the list is missing, damaged or unreadable.
pub fn read(folder: &Path) -> Option<Inventory> {
    let bytes = BadSectors::default().read(&folder.join(INVENTORY)).ok()?;
    let (sum, text) = str::from_utf8(&bytes).ok()?.split_once('\n')?;
    let last_commit = text
        .lines()
        .find_map(|line| line.strip_prefix(COMMIT)?.parse().ok());
    (sum == checksum(text)).then(|| Inventory {
        last_commit: last_commit.unwrap_or(0),
        tables: text
            .lines()
            .filter(|line| is_table(line))
            .map(String::from)
            .collect(),
        seal: text.lines().find_map(Seal::parse),
    })
}

/// How many files are there that are tables, or say which there should be. It rises when one is put back.
pub fn count(folder: &Path) -> io::Result<usize> {
    let counts = |name: &str| is_table(name) || name == "CURRENT" || name.starts_with("MANIFEST");
    Ok(files::list(folder, counts)?.len() + usize::from(read(folder).is_some()))
}

fn checksum(text: &str) -> String {
    format!("{:016x}", xxh3_64(text.as_bytes()))
}
