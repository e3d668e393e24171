//! Finds damage in data that nobody reads, while the other replicas still have it.
//!
//! It reads the table files from the device, past the page cache. A scan would be answered from RocksDB's cache, and would
//! skip blocks that newer ones hide. Indexes and filters are left to be checked as they are used:
//! they hold nothing that a salvage needs.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use cartwheel_disk::DiskError;

use crate::files::{PAGE, failed};
use crate::sectors;
use crate::table_file::{Block, data_end};
use crate::tables::Tables;

/// What one step of the scrub did.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u64,
    /// This step reached the end, and the next starts over.
    pub finished_pass: bool,
}

/// A pass covers the files that were in use when it began.
#[derive(Default)]
pub struct Scrub {
    remaining: Vec<Unchecked>,
}

struct Unchecked {
    path: PathBuf,
    size: usize,
    from: usize,
}

enum Checked {
    Sound { bytes: usize },
    Damaged,
}

impl Scrub {
    pub fn step(&mut self, tables: &Tables, budget_bytes: usize) -> Result<Scrubbed, DiskError> {
        if self.remaining.is_empty() {
            self.remaining = tables
                .files()?
                .into_iter()
                .map(|(path, size)| Unchecked {
                    path,
                    size,
                    from: 0,
                })
                .collect();
        }
        let mut done = 0;
        while let Some(mut file) = self.remaining.pop() {
            let checked = match file.check(budget_bytes - done) {
                Err(error) if error.kind() == ErrorKind::NotFound => Checked::Damaged,
                checked => checked.map_err(failed)?,
            };
            match checked {
                Checked::Sound { bytes } => {
                    done += bytes;
                    self.remaining
                        .extend((file.from < file.size).then_some(file));
                }
                // Compaction may have replaced it since the pass began.
                Checked::Damaged if tables.files()?.iter().all(|(path, _)| *path != file.path) => {}
                Checked::Damaged => {
                    let (path, from) = (file.path.display(), file.from);
                    return Err(DiskError::Damaged(format!(
                        "{path} is missing, or bad after byte {from}"
                    )));
                }
            }
            if done >= budget_bytes {
                break;
            }
        }
        Ok(Scrubbed {
            bytes: done as u64,
            finished_pass: self.remaining.is_empty(),
        })
    }
}

impl Unchecked {
    /// Checks the blocks that fit in the budget, and at least one.
    fn check(&mut self, budget_bytes: usize) -> io::Result<Checked> {
        let Some(end) = data_end(&self.path, self.size)? else {
            return Ok(Checked::Damaged);
        };
        let (start, mut window) = (self.from, budget_bytes.max(2 * PAGE));
        while self.from == start && start < end {
            let until = end.min(start.saturating_add(window));
            let bytes = sectors::read_from_device(&self.path, start..until)?;
            while let Some(block) = Block::at(&bytes[self.from - start..]) {
                self.from += block.bytes;
            }
            if until == end && self.from < end {
                return Ok(Checked::Damaged);
            }
            // If not even one block passed, it is either bad or larger than the window.
            window = window.saturating_mul(4);
        }
        let bytes = self.from - start;
        if self.from == end {
            self.from = self.size;
        }
        Ok(Checked::Sound { bytes })
    }
}
