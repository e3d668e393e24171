//! Reading and writing the files that an operator handles: keys, tokens, the cluster file.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{self, Path};

use tempfile::NamedTempFile;

/// What [`write_durably`] does with a file that is there already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IfExists {
    /// Fails with [`ErrorKind::AlreadyExists`].
    Refuse,
    /// The new file has the old one's owner, group and mode.
    Replace,
    Append,
}

/// Has `fill` write a file, and returns once the file and its name will outlast a power cut.
///
/// Only its owner can read a new file. A symbolic link is followed. Unless it is appended to, the file changes in one
/// step, and not at all if `fill` fails.
pub fn write_durably<T, E: From<io::Error>>(
    path: &Path,
    if_exists: IfExists,
    fill: impl FnOnce(&mut File) -> Result<T, E>,
) -> Result<T, E> {
    let (path, old) = match fs::metadata(path) {
        Ok(old) => (path.canonicalize()?, Some(old)),
        Err(error) if error.kind() == ErrorKind::NotFound => (path::absolute(path)?, None),
        Err(error) => return Err(error.into()),
    };
    let directory = (path.parent())
        .filter(|_| old.as_ref().is_none_or(|old| old.is_file()))
        .ok_or_else(|| io::Error::other("it is no regular file"))?;
    let fill_and_sync = |file: &mut File| -> Result<T, E> {
        let outcome = fill(file)?;
        file.sync_all()?;
        Ok(outcome)
    };
    let outcome = if if_exists == IfExists::Append {
        let mut options = OpenOptions::new();
        fill_and_sync(&mut options.append(true).create(true).mode(0o600).open(&path)?)?
    } else {
        let mut draft = NamedTempFile::new_in(directory)?;
        if let Some(old) = old.filter(|_| if_exists == IfExists::Replace) {
            fchown(&draft, Some(old.uid()), Some(old.gid())).map_err(|error| {
                io::Error::new(error.kind(), format!("its owner cannot be kept: {error}"))
            })?;
            draft.as_file().set_permissions(old.permissions())?;
        }
        let outcome = fill_and_sync(draft.as_file_mut())?;
        let named = match if_exists {
            IfExists::Replace => draft.persist(&path),
            _ => draft.persist_noclobber(&path),
        };
        named.map_err(|failure| failure.error)?;
        outcome
    };
    File::open(directory)?.sync_all()?;
    Ok(outcome)
}

/// The text of a file as any editor has saved it, with no byte-order mark, and `\n` at the end of each line.
pub fn text_of(bytes: &[u8]) -> String {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    text.replace("\r\n", "\n").replace('\r', "\n")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_write_that_fails_leaves_the_old_file_and_no_draft() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        fs::write(&path, "old").unwrap();
        let fail = |file: &mut File| {
            file.write_all(b"half")?;
            Err::<(), _>(io::Error::from(ErrorKind::StorageFull))
        };
        assert!(write_durably(&path, IfExists::Replace, fail).is_err());
        let refused = write_durably(&path, IfExists::Refuse, |file| file.write_all(b"new"));
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}
