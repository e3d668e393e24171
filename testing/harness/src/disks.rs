//! Disks that are wiped, old, damaged or full.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cartwheel_checker::{FaultKind, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::{Cluster, now};

const FILLER: &str = "filler";

/// A copy of a node's disk.
pub struct OldDisk {
    node: String,
    dir: PathBuf,
    taken: Time,
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBits,
    Truncate,
    Delete,
}

impl Cluster {
    /// Empties the disk of a node that is down.
    pub fn wipe(&mut self, name: &str) -> Result<()> {
        let dir = self.idle_disk(name)?;
        self.note_disk_lost(name, 0);
        empty(&dir)
    }

    /// Copies the disk of a node that is down.
    pub fn copy_disk(&mut self, name: &str) -> Result<OldDisk> {
        let taken = now();
        let dir = self.dir().join(format!("{name}.{taken}"));
        copy(&self.idle_disk(name)?, &dir)?;
        Ok(OldDisk {
            node: name.into(),
            dir,
            taken,
        })
    }

    /// Puts an old disk back in its node, which must be down.
    pub fn roll_back(&mut self, old: &OldDisk) -> Result<()> {
        let dir = self.idle_disk(&old.node)?;
        self.note_disk_lost(&old.node, old.taken);
        empty(&dir)?;
        copy(&old.dir, &dir)
    }

    /// Damages one file of a node, running or not, and says which. Each file is as likely to be
    /// hit as its share of the bytes in use.
    pub fn damage(&mut self, name: &str, damage: Damage, rng: &mut impl Rng) -> Result<PathBuf> {
        let mut files = self.files(name)?;
        // The engine's diary is large, and nothing reads it.
        files.retain(|(path, _)| {
            path.file_name()
                .is_some_and(|name| !name.as_encoded_bytes().starts_with(b"LOG"))
        });
        let (path, _) = files.choose_weighted(rng, |(path, _)| used_bytes(path))?;
        self.damage_file(name, path, damage, rng)?;
        Ok(path.clone())
    }

    pub fn damage_file(
        &mut self,
        name: &str,
        path: &Path,
        damage: Damage,
        rng: &mut impl Rng,
    ) -> Result<()> {
        self.note_disk_lost(name, 0);
        let file = File::options().write(true).open(path)?;
        let bytes = fs::read(path)?;
        // Damage to padding would test nothing.
        let used: Vec<_> = (0..bytes.len())
            .step_by(7)
            .filter(|&offset| bytes[offset] != 0)
            .collect();
        ensure!(!used.is_empty(), "{} is empty", path.display());
        let offsets: Vec<_> = used.choose_multiple(rng, 7).copied().collect();
        match damage {
            Damage::FlipBits => {
                for offset in offsets {
                    file.write_all_at(
                        &[bytes[offset] ^ (1 << rng.random_range(0..8))],
                        offset as u64,
                    )?;
                }
            }
            Damage::Truncate => file.set_len(offsets[0] as u64)?,
            Damage::Delete => fs::remove_file(path)?,
        }
        Ok(())
    }

    /// A node's files that are not empty, with their lengths.
    pub fn files(&self, name: &str) -> Result<Vec<(PathBuf, u64)>> {
        let (mut files, mut dirs) = (Vec::new(), vec![self.node(name).data_dir.clone()]);
        while let Some(dir) = dirs.pop() {
            for entry in fs::read_dir(dir)?.flatten() {
                match entry.metadata() {
                    Ok(found) if found.is_dir() => dirs.push(entry.path()),
                    Ok(found) if found.len() > 0 => files.push((entry.path(), found.len())),
                    _ => {}
                }
            }
        }
        files.sort();
        Ok(files)
    }

    /// Gives a node that has never run a small file system of its own, so that its disk can really
    /// fill. False if we may not mount one.
    pub fn mount_small_disk(&mut self, name: &str) -> Result<bool> {
        let dir = self.idle_disk(name)?;
        fs::create_dir(&dir)?;
        self.launcher.unmount_at_the_end(&dir)?;
        let mut mount = Command::new("mount");
        mount
            .args(["-t", "tmpfs", "-o", "size=512m,mode=700", "tmpfs"])
            .arg(dir)
            .stderr(Stdio::null());
        let mounted = mount.status().is_ok_and(|status| status.success());
        if mounted {
            self.small_disks.insert(name.into());
        } else {
            self.small_disks.remove(name);
        }
        Ok(mounted)
    }

    /// Takes all the room on a small disk; space that the node has reserved stays its own.
    pub fn fill_disk(&mut self, name: &str) -> Result<()> {
        ensure!(self.small_disks.contains(name), "{name} has no small disk");
        self.begin(FaultKind::DiskFailing(name.into()));
        let mut filler = File::create(self.node(name).data_dir.join(FILLER))?;
        let error = std::io::copy(&mut std::io::repeat(1), &mut filler)
            .err()
            .context("it never filled")?;
        ensure!(error.kind() == std::io::ErrorKind::StorageFull, error);
        Ok(())
    }

    /// Makes a running node's every write to disk fail, until it is mended or restarted.
    pub fn fail_disk(&mut self, name: &str) -> Result<()> {
        self.begin(FaultKind::DiskFailing(name.into()));
        self.node(name).process()?.limit_file_size(Some(0))
    }

    /// Compiles C into a library for `LD_PRELOAD`.
    pub fn build_library(&self, name: &str, text: &str) -> Result<PathBuf> {
        let [source, library] = ["c", "so"].map(|it| self.dir().join(name).with_extension(it));
        fs::write(&source, text)?;
        let built = Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()?;
        ensure!(built.success(), "cc failed");
        Ok(library)
    }

    /// Allows [`Self::hang_reads`], [`Self::fail_reads`] and [`Self::hang_syncs`] from a node's next start.
    pub fn rig_reads(&mut self, name: &str) -> Result<()> {
        let library = self.build_library("rigged_reads", include_str!("rigged_reads.c"))?;
        let (switch, failing) = (self.hang_switch(name), self.fail_switch(name));
        let (garbling, syncs) = (self.garble_switch(name), self.sync_switch(name));
        let slowing = self.slow_switch(name);
        self.launcher.node_mut(name).environment.extend([
            format!("GARBLE_READS={}", garbling.display()),
            format!("HANG_SYNCS={}", syncs.display()),
            format!("SLOW_SYNCS={}", slowing.display()),
            format!("LD_PRELOAD={}", library.display()),
            format!("HANG_READS={}", switch.display()),
            format!("FAIL_READS={}", failing.display()),
        ]);
        Ok(())
    }

    /// No read of a rigged node's tables ends, until its disk is mended.
    pub fn hang_reads(&mut self, name: &str) -> Result<()> {
        self.begin(FaultKind::DiskFailing(name.into()));
        Ok(fs::write(self.hang_switch(name), "")?)
    }

    /// A rigged node's reads of its engine's files fail until its disk is mended: all, or those of one byte of one file.
    pub fn fail_reads(&mut self, name: &str, only: Option<(&Path, u64)>) -> Result<()> {
        self.begin(FaultKind::DiskFailing(name.into()));
        let mut order = String::new();
        if let Some((file, offset)) = only {
            // No new file may get its inode.
            fs::hard_link(file, self.dir().join(format!("{name}.bad")))?;
            order = format!("{} {offset}", file.metadata()?.ino());
        }
        let draft = self.dir().join(format!("{name}.draft"));
        fs::write(&draft, order)?;
        Ok(fs::rename(draft, self.fail_switch(name))?)
    }

    /// As [`Self::fail_reads`], but those reads give zeros and no error.
    pub fn garble_reads(&mut self, name: &str, only: Option<(&Path, u64)>) -> Result<()> {
        fs::write(self.garble_switch(name), "")?;
        self.fail_reads(name, only)
    }

    /// No sync of a rigged node's log ends, until its disk is mended.
    pub fn hang_syncs(&mut self, name: &str) -> Result<()> {
        self.begin(FaultKind::DiskFailing(name.into()));
        Ok(fs::write(self.sync_switch(name), "")?)
    }

    /// Each sync of a rigged node's other files and its folders takes half a second, for good.
    pub fn slow_file_syncs(&mut self, name: &str) -> Result<()> {
        Ok(fs::write(self.slow_switch(name), "")?)
    }

    fn slow_switch(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.slow"))
    }

    fn garble_switch(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.garble"))
    }

    fn sync_switch(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.sync"))
    }

    fn fail_switch(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.fail"))
    }

    fn hang_switch(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.hang"))
    }

    /// Undoes `fill_disk`, `fail_disk`, and whatever was done to a rigged node.
    pub fn mend_disk(&mut self, name: &str) -> Result<()> {
        for file in [
            self.node(name).data_dir.join(FILLER),
            self.hang_switch(name),
            self.fail_switch(name),
            self.garble_switch(name),
            self.sync_switch(name),
        ] {
            if file.exists() {
                fs::remove_file(file)?;
            }
        }
        if let Ok(process) = self.node(name).process() {
            process.limit_file_size(None)?;
        }
        self.end(|kind| matches!(kind, FaultKind::DiskFailing(node) if node == name));
        Ok(())
    }

    fn idle_disk(&self, name: &str) -> Result<PathBuf> {
        ensure!(
            !self.node(name).has_process(),
            "kill {name} before touching its disk"
        );
        Ok(self.node(name).data_dir.clone())
    }
}

fn used_bytes(path: &Path) -> usize {
    fs::read(path).map_or(0, |bytes| bytes.iter().filter(|&&byte| byte != 0).count())
}

/// Keeps the directory itself, which may be a mount point.
fn empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            fs::remove_dir_all(path)?
        } else {
            fs::remove_file(path)?
        }
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(
        Command::new("cp")
            .arg("-aT")
            .args([from, to])
            .status()?
            .success(),
        "cp failed"
    );
    Ok(())
}
