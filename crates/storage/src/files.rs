//! Small things that the file system makes hard to get right.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use cartwheel_disk::DiskError;

use crate::sectors::Unreadable;

/// The most that a disk tears or loses as one piece.
pub const PAGE: usize = 4096;

pub fn failed(error: io::Error) -> DiskError {
    match error.downcast::<Unreadable>() {
        Ok(unreadable) => DiskError::Unreadable(unreadable.to_string()),
        Err(error) => DiskError::Failed(error.to_string()),
    }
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

/// Copies a file, or a folder with all that it holds, and syncs the copy.
pub fn copy_synced(from: &Path, to: &Path) -> io::Result<()> {
    copy_while(from, to, &|| true)
}

pub fn copy_while(from: &Path, to: &Path, is_wanted: &dyn Fn() -> bool) -> io::Result<()> {
    if !is_wanted() {
        return Err(io::Error::other("the copy was called off"));
    }
    if from.is_dir() {
        create_private(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy_while(&from.join(&name), &to.join(name), is_wanted)?;
        }
    } else {
        // Not `fs::copy`, which would make a node's files as read-only as an archive's may be.
        io::copy(&mut File::open(from)?, &mut File::create(to)?)?;
    }
    sync(to)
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

pub fn parent_of(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}
