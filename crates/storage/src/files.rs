//! Small things that the file system makes hard to get right.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use cartwheel_disk::DiskError;
use rustix::io::Errno;

/// The most that a disk tears or loses as one piece.
pub const PAGE: usize = 4096;

pub fn failed(error: io::Error) -> DiskError {
    DiskError::Failed(error.to_string())
}

/// Creates a folder that only its owner can enter, unless it exists, and makes its name durable.
pub fn create_private(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    create_private(parent_of(folder))?;
    DirBuilder::new()
        .mode(0o700)
        .recursive(true)
        .create(folder)?;
    sync_name(folder)
}

/// Makes a folder appear whole or not at all, by filling it under another name.
pub fn build_folder(
    folder: &Path,
    fill: impl FnOnce(&Path) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    let partial = folder.with_added_extension("partial");
    remove_folder(&partial)
        .and_then(|()| create_private(&partial))
        .map_err(failed)?;
    fill(&partial)
        .and_then(|()| {
            sync(&partial)
                .and_then(|()| rename(&partial, folder))
                .map_err(failed)
        })
        .inspect_err(|_| {
            // The disk may be full. If this fails too, the next attempt clears up.
            let _ = remove_folder(&partial);
        })
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

pub fn remove_folder(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub fn sync_name(path: &Path) -> io::Result<()> {
    sync(parent_of(path))
}

/// What `folder` holds under names that `wanted` accepts, in order of name.
pub fn list(folder: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&wanted) {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

/// Reads a whole file, as [`read_range`] does.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_range(path, 0..fs::metadata(path)?.len() as usize)
}

/// Reads what can be read. A bad sector comes back as zeros, which no checksum passes.
pub fn read_range(path: &Path, range: Range<usize>) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    read_around_bad_sectors(
        range,
        |bytes, offset| file.read_at(bytes, offset),
        || probe(parent_of(path)),
    )
}

/// What is given up here is gone for good, and a device that is away for a moment fails a read just as a
/// bad sector does. So a sector is bad only if it fails twice, and the device takes a `probe` after each.
fn read_around_bad_sectors(
    range: Range<usize>,
    mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<usize>,
    probe: impl Fn() -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.len()];
    let (mut filled, mut failed_at) = (0, None);
    while filled < bytes.len() {
        let offset = range.start + filled;
        match read_at(&mut bytes[filled..], offset as u64) {
            Ok(0) => bytes.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                probe()?;
                if failed_at.replace(offset) == Some(offset) {
                    filled += PAGE - offset % PAGE;
                }
            }
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

/// Succeeds if the device under `folder` is working.
fn probe(folder: &Path) -> io::Result<()> {
    let path = folder.join("probe");
    fs::write(&path, [0])
        .and_then(|()| sync(&path))
        .and_then(|()| fs::remove_file(&path))
}

fn parent_of(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads three pages of ones, of which the second fails so many times.
    fn read(mut failures: u32, probe: impl Fn() -> io::Result<()>) -> io::Result<Vec<u8>> {
        let read_at = |bytes: &mut [u8], offset| {
            if offset == PAGE as u64 && failures > 0 {
                failures -= 1;
                return Err(Errno::IO.into());
            }
            bytes[..PAGE].fill(1);
            Ok(PAGE)
        };
        read_around_bad_sectors(0..3 * PAGE, read_at, probe)
    }

    #[test]
    fn only_a_sector_that_keeps_failing_on_a_working_device_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let working = || probe(folder.path());
        assert!(read(u32::MAX, working).unwrap() == [[1; PAGE], [0; PAGE], [1; PAGE]].concat());
        assert!(read(1, working).unwrap() == [1; 3 * PAGE]);
        assert!(read(u32::MAX, || Err(Errno::IO.into())).is_err());
    }
}
