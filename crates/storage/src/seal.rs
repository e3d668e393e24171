//! A hash of RocksDB's manifest, as far as that had been written. The [inventory](crate::inventory) keeps it.
//!
//! RocksDB takes a manifest that is cut short, or has a wrong length in one of its last records, for one that a crash
//! interrupted. It then deletes the tables that those records added. The log notices a flush that is lost so, but no import.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::sectors::BadSectors;

const PREFIX: &str = "manifest ";

/// A manifest only grows, so it stays true until RocksDB begins another.
pub struct Seal {
    name: String,
    bytes: usize,
    hash: u64,
}

/// Reads each byte of a manifest once.
#[derive(Default)]
pub struct Sealer {
    name: String,
    bytes: usize,
    hasher: Xxh3Default,
}

impl Sealer {
    /// `None` if RocksDB has just gone on to another manifest.
    pub fn seal(&mut self, folder: &Path) -> io::Result<Option<Seal>> {
        let name = fs::read_to_string(folder.join("CURRENT"))?.trim().into();
        if self.name != name {
            *self = Self {
                name,
                ..Self::default()
            };
        }
        let mut file = match File::open(folder.join(&self.name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut new = Vec::new();
        file.seek(SeekFrom::Start(self.bytes as u64))?;
        file.read_to_end(&mut new)?;
        // A compaction may have written a record that it has yet to sync.
        file.sync_data()?;
        self.hasher.update(&new);
        self.bytes += new.len();
        Ok(Some(Seal {
            name: self.name.clone(),
            bytes: self.bytes,
            hash: self.hasher.digest(),
        }))
    }
}

impl Seal {
    pub fn parse(line: &str) -> Option<Self> {
        let mut words = line.strip_prefix(PREFIX)?.split(' ');
        Some(Self {
            name: words.next()?.into(),
            bytes: words.next()?.parse().ok()?,
            hash: u64::from_str_radix(words.next()?, 16).ok()?,
        })
    }

    /// Whether its manifest is still the one in use, and has lost or changed what it had.
    pub fn is_broken_in(&self, folder: &Path) -> io::Result<bool> {
        let read = |name| BadSectors::default().read(&folder.join(name));
        Ok(read("CURRENT")?.trim_ascii() == self.name.as_bytes()
            && read(&self.name)?.get(..self.bytes).map(xxh3_64) != Some(self.hash))
    }
}

impl fmt::Display for Seal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{PREFIX}{} {} {:016x}", self.name, self.bytes, self.hash)
    }
}
