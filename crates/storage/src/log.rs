//! The log, which makes a commit durable with one write and one sync.
//!
//! It is two files that take turns, one for each buffer. A file is written over once
//! its buffer is in the tables, and grows in steps, ahead of need. So a sync has no file size or
//! block map to record, which makes it four times cheaper than after an append.
//!
//! Commits are numbered, and each is one record. A record starts on a page of its own, so that a
//! torn write cannot hurt an earlier one, and a reader can find every record after a damaged one.
//! The first page of a file is kept for an empty record, which no commit writes over. So a file with no record is damaged.
//!
//! ```text
//! checksum   u64   of the rest, seeded with the random salt in the file's name, so that a stored
//!                  value that looks like a record is never taken for one
//! number     u64
//! flushed    u64   the last commit that was known to be in the tables
//! file_bytes u64   the file's size, to tell if it is cut short
//! length     u64   of the changes
//! changes          each a kind (u8) and two strings, each with its length (u32); little-endian
//! ```
//!
//! One record is written at a time. So only the last can be torn, and a missing number is damage.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{iter, mem};

use bytes::{Buf, BufMut, Bytes};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::buffer::{Buffer, Change};
use crate::files::{self, PAGE};
use crate::patch;
use crate::sectors::BadSectors;

const HEADER_BYTES: usize = 40;
/// A file doubles as it grows, in steps of at most this, which is what one commit may wait for.
const MAX_GROWTH_BYTES: usize = 1 << 20;

/// Each such write is synced, so that no commit waits behind more than one.
const BLANKED_AT_ONCE: usize = 256 << 10;

const PUT: u8 = 1;
const DELETE: u8 = 2;
const DELETE_RANGE: u8 = 3;
/// From format 8 on. Its key's last value is in an earlier record of the same file.
const PATCH: u8 = 4;

/// A change as the log has it.
#[derive(Clone, Copy)]
pub enum Logged<'a> {
    Whole(Change<'a>),
    Patch { key: &'a [u8], patch: &'a [u8] },
}

pub struct Log {
    current: LogFile,
    other: LogFile,
    /// Where the next record goes in the current file.
    position: usize,
    last_commit: u64,
    scratch: Vec<u8>,
}

impl Log {
    /// Starts a log in `folder`, beside tables that hold every commit up to `last_commit`.
    pub fn create(folder: &Path, last_commit: u64) -> io::Result<()> {
        for _ in 0..2 {
            let path = folder.join(format!("commits-{:016x}.log", rand::random::<u64>()));
            OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(&path)?;
            // An empty record, so that the log can tell if the tables fall behind it.
            let header = Header {
                number: last_commit,
                flushed: last_commit,
            };
            LogFile::open(&path)?.write(0, header, iter::empty(), &mut Vec::new())?;
        }
        files::sync(folder)
    }

    /// Goes on from a whole log, once every commit in it is in the tables.
    pub fn resume(contents: &Contents, last_commit: u64) -> io::Result<Self> {
        let [current, other] = [0, 1].map(|file| LogFile::open(&contents.files[file]));
        let mut log = Self {
            current: current?,
            other: other?,
            position: PAGE,
            last_commit,
            scratch: Vec::new(),
        };
        if contents
            .records
            .last()
            .is_some_and(|newest| newest.file == 0)
        {
            log.switch_files();
        }
        Ok(log)
    }

    /// Writes the next commit, and syncs it.
    pub fn append<'a>(
        &mut self,
        changes: impl Iterator<Item = Logged<'a>> + Clone,
        flushed: u64,
    ) -> io::Result<()> {
        let header = Header {
            number: self.last_commit + 1,
            flushed,
        };
        self.position = self
            .current
            .write(self.position, header, changes, &mut self.scratch)?;
        self.last_commit += 1;
        Ok(())
    }

    /// Starts over in the other file, whose commits must all be in the tables.
    pub fn switch_files(&mut self) {
        mem::swap(&mut self.current, &mut self.other);
        self.position = PAGE;
    }

    /// The file that is not being written to.
    pub fn other_file(&self) -> PathBuf {
        self.other.path.clone()
    }

    /// Writes zeros over a file that is not in use, whose commits up to `flushed` are all in the tables. It leaves one
    /// empty record, as a new log has.
    pub fn blank(path: &Path, flushed: u64) -> io::Result<()> {
        let (mut file, mut scratch) = (LogFile::open(path)?, Vec::new());
        file.write(
            0,
            Header {
                number: flushed,
                flushed,
            },
            iter::empty(),
            &mut scratch,
        )?;
        for start in (PAGE..file.bytes).step_by(BLANKED_AT_ONCE) {
            let zeros = zeroed_pages(&mut scratch, BLANKED_AT_ONCE.min(file.bytes - start));
            file.file.write_all_at(zeros, start as u64)?;
            file.file.sync_data()?;
        }
        Ok(())
    }

    pub fn last_commit(&self) -> u64 {
        self.last_commit
    }

    /// Of both files.
    pub fn bytes(&self) -> usize {
        self.current.bytes + self.other.bytes
    }

    pub fn bytes_since_switch(&self) -> usize {
        self.position - PAGE
    }

    /// A file that was deleted or cut short while we held it open. Writes to it still succeed.
    pub fn lost_file(&self) -> io::Result<Option<&Path>> {
        for file in [&self.current, &self.other] {
            if !file.path.try_exists()? || (file.file.metadata()?.len() as usize) < file.bytes {
                return Ok(Some(&file.path));
            }
        }
        Ok(None)
    }
}

struct Header {
    number: u64,
    flushed: u64,
}

struct LogFile {
    path: PathBuf,
    file: File,
    salt: u64,
    bytes: usize,
}

impl LogFile {
    fn open(path: &Path) -> io::Result<Self> {
        // Past the page cache, where the file system allows it: that saves a third of the cost.
        let file = match OpenOptions::new()
            .write(true)
            .custom_flags(OFlags::DIRECT.bits() as i32)
            .open(path)
        {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                OpenOptions::new().write(true).open(path)
            }
            opened => opened,
        }?;
        // Records will vouch for this size, which a crash in the middle of growing left unsynced.
        file.sync_data()?;
        let bytes = file.metadata()?.len() as usize / PAGE * PAGE;
        Ok(Self {
            path: path.into(),
            file,
            salt: salt_of(path),
            bytes,
        })
    }

    /// Returns where the record ends.
    fn write<'a>(
        &mut self,
        position: usize,
        header: Header,
        changes: impl Iterator<Item = Logged<'a>> + Clone,
        scratch: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let changes = changes.map(|change| match change {
            Logged::Whole(Change::Put { key, value }) => (PUT, [key, value]),
            Logged::Whole(Change::Delete { key }) => (DELETE, [key, &[]]),
            Logged::Whole(Change::DeleteRange { from, until }) => (DELETE_RANGE, [from, until]),
            Logged::Patch { key, patch } => (PATCH, [key, patch]),
        });
        let length: usize = changes
            .clone()
            .map(|(_, [first, second])| 9 + first.len() + second.len())
            .sum();
        let end = position + (HEADER_BYTES + length).next_multiple_of(PAGE);
        if end > self.bytes {
            self.grow(end + end.min(MAX_GROWTH_BYTES), scratch)?;
        }

        let record = zeroed_pages(scratch, end - position);
        let mut out = &mut record[8..];
        for field in [
            header.number,
            header.flushed,
            self.bytes as u64,
            length as u64,
        ] {
            out.put_u64_le(field);
        }
        for (kind, strings) in changes {
            out.put_u8(kind);
            for string in strings {
                out.put_u32_le(
                    string
                        .len()
                        .try_into()
                        .map_err(|_| ErrorKind::FileTooLarge)?,
                );
                out.put_slice(string);
            }
        }
        let checksum = xxh3_64_with_seed(&record[8..HEADER_BYTES + length], self.salt);
        record[..8].copy_from_slice(&checksum.to_le_bytes());

        self.file.write_all_at(record, position as u64)?;
        self.file.sync_data()?;
        Ok(end)
    }

    /// Writes real zeros: space that is merely reserved still costs a change of metadata on first use.
    fn grow(&mut self, bytes: usize, scratch: &mut Vec<u8>) -> io::Result<()> {
        self.file
            .write_all_at(zeroed_pages(scratch, bytes - self.bytes), self.bytes as u64)?;
        self.file.sync_data()?;
        self.bytes = bytes;
        Ok(())
    }
}

/// Direct writes must come from memory that is aligned to a page.
fn zeroed_pages(scratch: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    scratch.clear();
    scratch.shrink_to(bytes.max(MAX_GROWTH_BYTES / 4) + PAGE);
    scratch.resize(bytes + PAGE, 0);
    let start = scratch.as_ptr().addr().wrapping_neg() % PAGE;
    &mut scratch[start..start + bytes]
}

pub fn is_log(name: &str) -> bool {
    salt_in(name).is_some()
}

fn salt_in(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("commits-")?.strip_suffix(".log")?, 16).ok()
}

fn salt_of(path: &Path) -> u64 {
    path.file_name()
        .and_then(|name| salt_in(name.to_str()?))
        .expect("logs are picked by their names")
}

/// Every record that can be read in a folder, those left from earlier turns included.
pub struct Contents {
    files: Vec<PathBuf>,
    /// Those of commits, in order of number.
    records: Vec<Record>,
    /// The last commit that any record says was in the tables.
    known_flushed: u64,
    cut_short: bool,
    has_unreadable_file: bool,
    /// With the empty ones.
    readable_records: usize,
}

pub struct Record {
    pub number: u64,
    flushed: u64,
    file: usize,
    file_bytes: u64,
    changes: Bytes,
}

impl Contents {
    pub fn read(folder: &Path, bad: &BadSectors) -> io::Result<Self> {
        Self::of(files::list(folder, is_log)?, |path| bad.read(path))
    }

    pub fn of(
        files: Vec<PathBuf>,
        read: impl Fn(&Path) -> io::Result<Vec<u8>>,
    ) -> io::Result<Self> {
        let (mut records, mut cut_short) = (Vec::new(), false);
        for (file, path) in files.iter().enumerate() {
            let (bytes, salt) = (Bytes::from(read(path)?), salt_of(path));
            cut_short |= bytes.len() < 2 * PAGE;
            for start in (0..bytes.len()).step_by(PAGE) {
                if let Some(record) = Record::parse(bytes.slice(start..), salt, file) {
                    cut_short |= record.file_bytes > bytes.len() as u64;
                    records.push(record);
                }
            }
        }
        let has_unreadable_file =
            (0..files.len()).any(|file| records.iter().all(|record| record.file != file));
        let known_flushed = records.iter().map(|it| it.flushed).max().unwrap_or(0);
        let readable_records = records.len();
        // The empty record on a file's first page must not pass for the commit whose number it has.
        records.retain(|record| record.number > record.flushed);
        records.sort_by_key(|record| record.number);
        Ok(Self {
            files,
            records,
            known_flushed,
            cut_short,
            has_unreadable_file,
            readable_records,
        })
    }

    pub fn readable_records(&self) -> usize {
        self.readable_records
    }

    /// Whether both files are there, with no record in either.
    pub fn is_noise(&self) -> bool {
        self.files.len() == 2 && !self.cut_short && self.readable_records == 0
    }

    /// The commits that tables holding everything up to `flushed` lack, or what is wrong with them.
    pub fn unbroken_after(&self, flushed: u64) -> Result<&[Record], String> {
        if self.files.len() != 2 || self.cut_short {
            return Err("a file of the log is missing or cut short".into());
        }
        if self.has_unreadable_file {
            return Err("a file of the log has no readable record".into());
        }
        if self.known_flushed > flushed {
            return Err(format!(
                "the tables end at commit {flushed}, but once held {}",
                self.known_flushed
            ));
        }
        let records = &self.records[self.first_after(flushed)..];
        match iter::zip(flushed + 1.., records)
            .find(|(expected, record)| record.number != *expected)
        {
            Some((missing, _)) => Err(format!(
                "commit {missing} is unreadable, and later ones follow it"
            )),
            None => Ok(records),
        }
    }

    /// The commits to lay over damaged tables that seem to hold everything up to `flushed`.
    ///
    /// Commits that are in the tables already can make up for damage there, but only back to the
    /// first gap: a record before it might undo what the missing one wrote.
    pub fn worth_salvaging(&self, flushed: u64) -> &[Record] {
        let mut wanted = flushed.max(self.known_flushed);
        let mut start = self.first_after(wanted);
        while start > 0 && wanted > 0 && self.records[start - 1].number == wanted {
            (start, wanted) = (start - 1, wanted - 1);
        }
        &self.records[start..]
    }

    fn first_after(&self, number: u64) -> usize {
        self.records
            .partition_point(|record| record.number <= number)
    }
}

impl Record {
    fn parse(bytes: Bytes, salt: u64, file: usize) -> Option<Self> {
        let mut header = bytes.get(..HEADER_BYTES)?;
        let [checksum, number, flushed, file_bytes, length] = [(); 5].map(|()| header.get_u64_le());
        // Most pages fail these, which spares hashing whatever length their bytes happen to spell.
        if flushed > number || length >= file_bytes || !file_bytes.is_multiple_of(PAGE as u64) {
            return None;
        }
        let end = HEADER_BYTES + usize::try_from(length).ok()?;
        (xxh3_64_with_seed(bytes.get(8..end)?, salt) == checksum).then(|| Self {
            number,
            flushed,
            file,
            file_bytes,
            changes: bytes.slice(HEADER_BYTES..end),
        })
    }

    /// Lays its changes over those of the earlier records. If one of those was lost, a value that this patches stays as it was.
    pub fn replay(&self, buffer: &mut Buffer) {
        let mut rest = &self.changes[..];
        while let Ok(kind) = rest.try_get_u8() {
            let [key, second] = [(); 2].map(|()| {
                let length = rest.get_u32_le() as usize;
                rest.split_off(..length)
                    .expect("the record passed its checksum")
            });
            match kind {
                PUT => buffer.apply(Change::Put { key, value: second }),
                DELETE => buffer.apply(Change::Delete { key }),
                DELETE_RANGE => buffer.apply(Change::DeleteRange {
                    from: key,
                    until: second,
                }),
                PATCH => {
                    let old = buffer.get(key).flatten();
                    if let Some(value) = &old.and_then(|old| patch::apply(old, second)) {
                        buffer.apply(Change::Put { key, value });
                    }
                }
                _ => unreachable!("the record passed its checksum"),
            }
        }
    }
}
