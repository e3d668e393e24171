//! Reading files on a device whose reads may fail.
//!
//! A device that is away for a while fails a read just as a bad sector does, and may go on taking writes. So a read
//! that fails is an error, unless its page is among the [`BadSectors`] that the node has decided to do without.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, OFlags, fadvise};
use rustix::io::Errno;

use crate::files::PAGE;

/// More pages than this do not go bad one by one: the device is away, or should be replaced.
const MAX_BAD_PAGES: usize = 256;

#[derive(Debug, thiserror::Error)]
#[error("{path} gives an I/O error at byte {offset}")]
pub struct Unreadable {
    path: PathBuf,
    offset: usize,
}

/// Pages that are read as zeros if they fail, which no checksum passes. Each is a file's name and a page's number.
#[derive(Default)]
pub struct BadSectors(BTreeSet<(OsString, usize)>);

impl BadSectors {
    /// The pages of these files that fail. `None` if they are too many to be bad sectors.
    pub fn find(paths: &[PathBuf]) -> io::Result<Option<Self>> {
        let (bad, pages) = Self::search(paths)?;
        Ok((bad.len() <= MAX_BAD_PAGES.min(pages / 2)).then_some(bad))
    }

    /// The pages of these files that fail. If they are too many, that is an error as soon as the files are read.
    pub fn all_in(paths: &[PathBuf]) -> io::Result<Self> {
        Ok(Self::search(paths)?.0)
    }

    /// It stops once there are too many, and also says how many pages the files have.
    fn search(paths: &[PathBuf]) -> io::Result<(Self, usize)> {
        let (mut bad, mut pages) = (BTreeSet::new(), 0);
        for path in paths {
            drop_from_cache(path)?;
            let file = File::open(path)?;
            let size = file.metadata()?.len() as usize;
            pages += size.div_ceil(PAGE);
            let read = read_pages(
                |bytes, at| file.read_at(bytes, at),
                0..size,
                |page| {
                    bad.insert(place(path, page));
                    bad.len() <= MAX_BAD_PAGES
                },
            )?;
            if read.is_err() {
                break;
            }
        }
        Ok((Self(bad), pages))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Asks the device itself, since wrong bytes would stay in the page cache.
    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        drop_from_cache(path)?;
        self.read_range(path, 0..fs::metadata(path)?.len() as usize)
    }

    /// Returns less than was asked for only if the file ends.
    pub fn read_range(&self, path: &Path, range: Range<usize>) -> io::Result<Vec<u8>> {
        let file = File::open(path)?;
        self.read_with(|bytes, at| file.read_at(bytes, at), path, range)
    }

    fn read_with(
        &self,
        read_at: impl FnMut(&mut [u8], u64) -> io::Result<usize>,
        path: &Path,
        range: Range<usize>,
    ) -> io::Result<Vec<u8>> {
        let is_bad = |page| self.0.contains(&place(path, page));
        read_pages(read_at, range, is_bad)?.map_err(|offset| {
            let path = path.into();
            io::Error::other(Unreadable { path, offset })
        })
    }
}

/// Reads what the device holds, with no page given up. The page cache may have a sound copy of a page that has gone bad there.
pub fn read_from_device(path: &Path, range: Range<usize>) -> io::Result<Vec<u8>> {
    let none = BadSectors::default();
    let mut direct = File::options();
    direct.read(true).custom_flags(OFlags::DIRECT.bits() as i32);
    let read = (direct.open(path))
        .and_then(|file| none.read_with(|it, at| read_aligned(&file, it, at), path, range.clone()));
    match read {
        // The file system cannot bypass the cache. That may keep a run of pages of which only a part is dropped, so all go.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
            drop_from_cache(path)?;
            none.read_range(path, range)
        }
        read => read,
    }
}

/// A read that bypasses the cache must be of whole pages, into memory that begins with a page.
fn read_aligned(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    let skipped = offset as usize % PAGE;
    let length = (skipped + bytes.len()).next_multiple_of(PAGE);
    let mut memory = vec![0; length + PAGE];
    let start = memory.as_ptr().align_offset(PAGE);
    let pages = &mut memory[start..start + length];
    let read = file.read_at(pages, offset - skipped as u64)?;
    let count = read.saturating_sub(skipped).min(bytes.len());
    bytes[..count].copy_from_slice(&pages[skipped..skipped + count]);
    Ok(count)
}

fn drop_from_cache(path: &Path) -> io::Result<()> {
    _ = fadvise(File::open(path)?, 0, None, Advice::DontNeed);
    Ok(())
}

fn place(path: &Path, page: usize) -> (OsString, usize) {
    (path.file_name().unwrap_or_default().into(), page)
}

/// The bytes, or the offset of a page that failed and may not be skipped.
fn read_pages(
    mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<usize>,
    range: Range<usize>,
    mut may_skip: impl FnMut(usize) -> bool,
) -> io::Result<Result<Vec<u8>, usize>> {
    let mut bytes = vec![0; range.len()];
    let (mut filled, mut has_failed) = (0, false);
    while filled < bytes.len() {
        let offset = range.start + filled;
        let end_of_page = bytes.len().min(filled + PAGE - offset % PAGE);
        // A long read that fails does not say where.
        let end = if has_failed { end_of_page } else { bytes.len() };
        match read_at(&mut bytes[filled..end], offset as u64) {
            Ok(0) => bytes.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if Errno::from_io_error(&error) != Some(Errno::IO) => return Err(error),
            Err(_) if !has_failed => has_failed = true,
            Err(_) if may_skip(offset / PAGE) => filled = end_of_page,
            Err(_) => return Ok(Err(offset)),
        }
    }
    Ok(Ok(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads three pages of ones, of which the second fails so many times.
    fn read(mut failures: u32, may_skip: bool) -> Result<Vec<u8>, usize> {
        let read_at = |bytes: &mut [u8], offset| {
            if offset == PAGE as u64 && failures > 0 {
                failures -= 1;
                return Err(Errno::IO.into());
            }
            bytes[..PAGE].fill(1);
            Ok(PAGE)
        };
        read_pages(read_at, 0..3 * PAGE, |page| page == 1 && may_skip).unwrap()
    }

    #[test]
    fn only_a_page_that_was_given_up_and_still_fails_is_skipped() {
        assert!(read(u32::MAX, true) == Ok([[1; PAGE], [0; PAGE], [1; PAGE]].concat()));
        assert!(read(1, true) == Ok(vec![1; 3 * PAGE]));
        assert!(read(u32::MAX, false) == Err(PAGE));
    }
}
