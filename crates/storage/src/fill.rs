//! Adding entries as finished tables, past the log and the buffers.

use std::fs;
use std::path::{Path, PathBuf};

use cartwheel_disk::{DiskError, Fill};
use rocksdb::{PerfContext, PerfMetric, PerfStatsLevel};

use crate::files::{self, failed};
use crate::tables::{Tables, classify, in_bulk};

/// The end of the name of a table that is being written.
const DRAFT: &str = "import";

type Entry<'a> = (&'a [u8], &'a [u8]);

impl Tables {
    /// No buffer may be flushed meanwhile. Its entries would be hidden by these, which count as newer than any table.
    pub fn fill(&self, fill: &Fill) -> Result<(), DiskError> {
        let notes = Vec::from_iter(fill.notes.iter().map(|key| (*key, &[][..])));
        self.import(&[&self.unheard_of(fill.entries)?, &notes])
    }

    /// Those that the tables know nothing of. An imported table does not say how old it is, so a salvage would take an older
    /// tombstone for a newer. Tombstones cannot be seen, only counted, so all entries between two keys go with one.
    fn unheard_of<'a>(&self, mut entries: &[Entry<'a>]) -> Result<Vec<Entry<'a>>, DiskError> {
        let (Some((first, _)), Some((last, _))) = (entries.first(), entries.last()) else {
            return Ok(Vec::new());
        };
        let (mut bounds, mut unheard) = (in_bulk(), Vec::with_capacity(entries.len()));
        bounds.set_iterate_upper_bound([last, &[0][..]].concat());
        rocksdb::perf::set_perf_stats(PerfStatsLevel::EnableCount);
        let (mut stored, mut counts) = (self.db.raw_iterator_opt(bounds), PerfContext::default());
        counts.reset();
        stored.seek(first);
        while !entries.is_empty() {
            let key = stored.key();
            let gap = entries.partition_point(|(it, _)| key.is_none_or(|key| *it < key));
            let gap = entries.split_off(..gap).expect("they were counted");
            if counts.metric(PerfMetric::InternalDeleteSkippedCount) == 0 {
                unheard.extend_from_slice(gap);
            }
            if entries.first().is_some_and(|(it, _)| Some(*it) == key) {
                entries = &entries[1..];
            }
            counts.reset();
            stored.next();
        }
        stored.status().map(|()| unheard).map_err(classify)
    }

    /// Adds a table of each sorted list, all together, at the oldest level where it overlaps nothing.
    pub fn import(&self, lists: &[&[Entry]]) -> Result<(), DiskError> {
        let lists = Vec::from_iter(lists.iter().filter(|it| !it.is_empty()));
        let draft = |_| {
            self.folder()
                .join(format!("{}.{DRAFT}", rand::random::<u64>()))
        };
        let paths: Vec<PathBuf> = lists.iter().map(draft).collect();
        if paths.is_empty() {
            return Ok(());
        }
        let mut drafts = paths.iter().zip(lists);
        let written = drafts.try_for_each(|(path, entries)| self.write_table(path, entries));
        let imported = written.and_then(|()| self.ingest(&paths));
        paths.iter().for_each(|it| _ = fs::remove_file(it));
        imported
    }
}

/// A crash may have left some, whose contents would never be erased.
pub fn delete_drafts(folder: &Path) -> Result<(), DiskError> {
    let drafts = files::list(folder, |name| name.ends_with(DRAFT));
    (drafts.and_then(|all| all.iter().try_for_each(fs::remove_file))).map_err(failed)
}
