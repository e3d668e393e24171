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
    DirBuilder::new().mode(0o700).recursive(true).create(folder)?;
    sync(parent_of(folder))
}

/// Makes a folder appear whole or not at all, by filling it under another name.
pub fn build_folder(
    folder: &Path,
    fill: impl FnOnce(&Path) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    let partial = folder.with_added_extension("partial");
    remove_folder(&partial).and_then(|()| create_private(&partial)).map_err(failed)?;
    fill(&partial)
        .and_then(|()| sync(&partial).and_then(|()| rename(&partial, folder)).map_err(failed))
        .inspect_err(|_| {
            // The disk may be full. If this fails too, the next attempt clears up.
            let _ = remove_folder(&partial);
        })
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync(parent_of(to))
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
    let mut bytes = vec![0; range.len()];
    let mut filled = 0;
    while filled < bytes.len() {
        let offset = range.start + filled;
        match file.read_at(&mut bytes[filled..], offset as u64) {
            Ok(0) => bytes.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => filled += PAGE - offset % PAGE,
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
