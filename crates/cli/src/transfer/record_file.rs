//! Reading a file of JSON lines, as an export wrote it or as any editor has saved it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use super::cluster::BATCH_KEYS;
use super::record::Record;

/// A batch ends at about this size, even if it has few records.
const BATCH_BYTES: usize = 64 << 20;

/// A file of records, which may be far larger than memory.
pub struct RecordFile {
    path: PathBuf,
    /// It shares its position with the one that is read.
    file: File,
    text: BufReader<DecodeReaderBytes<File, Vec<u8>>>,
    lines_read: u64,
    bytes_read: usize,
}

impl RecordFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            file.metadata()?.is_file(),
            "{} must be an ordinary file, since it is read twice",
            path.display()
        );
        // Bytes that are not UTF-8 must come through, to be refused, and not be replaced.
        let text = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(file.try_clone()?);
        Ok(Self {
            path: path.into(),
            file,
            text: BufReader::new(text),
            lines_read: 0,
            bytes_read: 0,
        })
    }

    /// `None` at the end of the file.
    pub fn next_batch(&mut self) -> Result<Option<Vec<Record>>> {
        let (mut batch, end) = (Vec::new(), self.bytes_read + BATCH_BYTES);
        while batch.len() < BATCH_KEYS
            && self.bytes_read < end
            && let Some(record) = self.next_record()?
        {
            batch.push(record);
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// `None` at the end of the file.
    pub fn next_record(&mut self) -> Result<Option<Record>> {
        while let Some(line) = read_line(&mut self.text)? {
            self.lines_read += 1;
            self.bytes_read += line.len();
            if !line.trim_ascii().is_empty() {
                let (number, path) = (self.lines_read, self.path.display());
                let wrong = || format!("line {number} of {path} is not a record");
                return parse(&line).map(Some).with_context(wrong);
            }
        }
        Ok(None)
    }

    /// The number of the last record's line.
    pub fn line(&self) -> u64 {
        self.lines_read
    }

    /// From 0 to 1.
    pub fn progress(&mut self) -> io::Result<f64> {
        Ok(self.file.stream_position()? as f64 / self.file.metadata()?.len().max(1) as f64)
    }
}

fn parse(line: &[u8]) -> Result<Record> {
    ensure!(
        !line.starts_with(b"REDIS0"),
        "this is a dump of Redis: start a Redis on it, and import from there"
    );
    let line = str::from_utf8(line).context("the file must be saved as UTF-8")?;
    match serde_json::from_str(line) {
        _ if !line.trim_start().starts_with('{') => {
            bail!(
                "each line must be one JSON object, and this one begins {:?}",
                format!("{line:.20}")
            )
        }
        Err(error) if error.is_eof() => {
            bail!("it ends too soon: the file is cut short, or has a record on several lines")
        }
        // The parser has seen only this line.
        Err(error) => bail!(error.to_string().replace("at line 1 column", "at column")),
        Ok(record) => Ok(record),
    }
}

/// A line ends with LF, CR, or CR and LF.
fn read_line(text: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    loop {
        let buffer = text.fill_buf()?;
        if buffer.is_empty() {
            return Ok((!line.is_empty()).then_some(line));
        }
        let is_end = |byte: &u8| matches!(byte, b'\r' | b'\n');
        let length = buffer.iter().position(is_end).unwrap_or(buffer.len());
        line.extend(&buffer[..length]);
        let end = buffer.get(length).copied();
        text.consume(length + usize::from(end.is_some()));
        if end == Some(b'\r') && text.fill_buf()?.starts_with(b"\n") {
            text.consume(1);
        }
        if end.is_some() {
            return Ok(Some(line));
        }
    }
}
