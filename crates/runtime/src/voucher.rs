//! Where a machine keeps a node's [`Voucher`]: in a file that outlives the process, but not the boot.
//!
//! Only a node with an owner away has one. The file is in memory, so the node's own thread writes it, before it says anything further.

use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use cartwheel_protocol::Voucher;
use cartwheel_ring::NodeId;

/// A container's `/run` may be on a disk, so the file names the boot too.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) struct VoucherFile {
    path: PathBuf,
    boot: Option<String>,
    /// Whether the file may have a voucher.
    is_kept: bool,
    has_warned: bool,
}

impl VoucherFile {
    /// In the directory that systemd has given the service or the user, or else under `/run`.
    pub fn of(cluster_id: &str, name: &str) -> Self {
        let shared = || {
            Path::new(&env::var_os("XDG_RUNTIME_DIR").unwrap_or("/run".into())).join("cartwheel")
        };
        let directory = env::var_os("RUNTIME_DIRECTORY").map_or_else(shared, PathBuf::from);
        let NodeId(node) = NodeId::of(&format!("{cluster_id} {name}"));
        Self::at(
            directory.join(format!("{node:016x}.voucher")),
            fs::read_to_string(BOOT_ID).ok(),
        )
    }

    fn at(path: PathBuf, boot: Option<String>) -> Self {
        Self {
            path,
            boot,
            is_kept: false,
            has_warned: false,
        }
    }

    /// One that could not be erased proves nothing, so it is written again.
    pub fn read(&mut self) -> Option<Voucher> {
        let text = fs::read_to_string(&self.path).ok()?;
        let voucher = Voucher(text.strip_prefix(self.boot.as_deref()?)?.parse().ok()?);
        self.is_kept = self.write(voucher).is_ok();
        self.is_kept.then_some(voucher)
    }

    /// Fails only if the last voucher may still be there.
    pub fn keep(&mut self, voucher: Option<Voucher>) -> io::Result<()> {
        let outcome = voucher.map(|it| self.write(it));
        if let Some(Err(error)) = &outcome
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(
                %error,
                "cannot write {}; if this node and its partner restart together while their third owner is away, \
                 their keys cannot be read until it is back. Set RUNTIME_DIRECTORY to a directory that is kept in memory",
                self.path.display()
            );
        }
        let was_kept = std::mem::replace(&mut self.is_kept, matches!(outcome, Some(Ok(()))));
        match (was_kept && !self.is_kept).then(|| fs::remove_file(&self.path)) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn write(&self, Voucher(name): Voucher) -> io::Result<()> {
        let boot = (self.boot.as_ref())
            .ok_or_else(|| io::Error::other(format!("{BOOT_ID} cannot be read")))?;
        let directory = self.path.parent().expect("the file is in a directory");
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let draft = self.path.with_added_extension("new");
        fs::write(&draft, format!("{boot}{name}"))?;
        fs::rename(draft, &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voucher_outlives_its_process_but_not_a_boot_or_its_erasure() {
        let dir = tempfile::tempdir().unwrap();
        let file = |boot: &str| VoucherFile::at(dir.path().join("run/a"), Some(boot.into()));
        assert_eq!(file("first\n").read(), None);
        file("first\n").keep(Some(Voucher(7))).unwrap();
        assert_eq!(file("second\n").read(), None);
        let mut restarted = file("first\n");
        assert_eq!(restarted.read(), Some(Voucher(7)));
        restarted.keep(None).unwrap();
        assert_eq!(file("first\n").read(), None);
    }

    #[test]
    fn a_node_with_nowhere_to_keep_one_carries_on() {
        let in_the_way = tempfile::NamedTempFile::new().unwrap();
        let mut file = VoucherFile::at(in_the_way.path().join("a"), Some("first\n".into()));
        file.keep(Some(Voucher(7))).unwrap();
        file.keep(None).unwrap();
        assert_eq!(file.read(), None);
    }
}
