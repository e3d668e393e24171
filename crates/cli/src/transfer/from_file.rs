//! Importing the JSON lines that an export wrote.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::Gauge;
use super::cluster::{BATCH_KEYS, Cluster};
use super::import::{Pass, Report, copy_and_verify};
use super::record::Record;

/// A batch ends at about this size, even if it has few records.
const BATCH_BYTES: u64 = 64 << 20;

/// A file of records, read a batch at a time.
pub struct RecordFile {
    path: PathBuf,
    reader: BufReader<File>,
    lines_read: u64,
    bytes_read: u64,
    bytes: u64,
}

impl RecordFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let metadata = file.metadata()?;
        anyhow::ensure!(
            metadata.is_file(),
            "{} must be an ordinary file, since it is read twice",
            path.display()
        );
        Ok(Self {
            path: path.into(),
            reader: BufReader::new(file),
            lines_read: 0,
            bytes_read: 0,
            bytes: metadata.len(),
        })
    }

    /// `None` at the end of the file.
    pub fn next_batch(&mut self) -> Result<Option<Vec<Record>>> {
        let (mut batch, mut line, end) = (Vec::new(), Vec::new(), self.bytes_read + BATCH_BYTES);
        while batch.len() < BATCH_KEYS
            && self.bytes_read < end
            && self.reader.read_until(b'\n', &mut line)? > 0
        {
            (self.lines_read, self.bytes_read) =
                (self.lines_read + 1, self.bytes_read + line.len() as u64);
            if !line.trim_ascii().is_empty() {
                let wrong = || {
                    format!(
                        "line {} of {} is not a record",
                        self.lines_read,
                        self.path.display()
                    )
                };
                batch.push(serde_json::from_slice(&line).with_context(wrong)?);
            }
            line.clear();
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// From 0 to 1.
    pub fn progress(&self) -> f64 {
        self.bytes_read as f64 / self.bytes.max(1) as f64
    }
}

pub fn import(cluster: &Cluster, path: &Path) -> Result<Report> {
    // A damaged file is found before anything is written.
    let mut file = RecordFile::open(path)?;
    while file.next_batch()?.is_some() {}

    // An earlier import may have left writes on fallbacks.
    cluster.wait_until_settled()?;
    copy_and_verify(|gauge: &mut Gauge| {
        cluster.settle_doubtful_writes()?;
        let (mut file, mut pass) = (RecordFile::open(path)?, Pass::default());
        while let Some(batch) = file.next_batch()? {
            for (record, outcome) in batch.iter().zip(cluster.reconcile_all(&batch)?) {
                pass.count(&record.name, outcome);
            }
            gauge.show(file.progress(), pass.to_string());
        }
        Ok(pass)
    })
}
