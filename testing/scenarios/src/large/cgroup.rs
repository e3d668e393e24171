//! A limit on a node's memory that counts its page cache too.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Dropping it removes the group, if its processes have ended.
pub struct Cgroup(pub PathBuf);

impl Cgroup {
    /// With no parent given it goes inside our own group, which only version 1 allows.
    pub fn limited_to(bytes: u64, parent: Option<&Path>) -> Result<Self> {
        let parent = parent.map(PathBuf::from).or_else(own_group).context(
            "this machine has cgroup version 2: give --cgroup, a group whose children may limit memory",
        )?;
        let path = parent.join(format!("cartwheel-{:08x}", rand::random::<u32>()));
        fs::create_dir(&path)
            .with_context(|| format!("cannot make the cgroup {}", path.display()))?;
        let group = Self(path);
        fs::write(
            group.file(["memory.limit_in_bytes", "memory.max"])?,
            bytes.to_string(),
        )?;
        Ok(group)
    }

    /// The most that it has held, page cache included.
    pub fn peak_bytes(&self) -> Result<u64> {
        Ok(
            fs::read_to_string(self.file(["memory.max_usage_in_bytes", "memory.peak"])?)?
                .trim()
                .parse()?,
        )
    }

    /// By its name in either version.
    fn file(&self, names: [&str; 2]) -> Result<PathBuf> {
        let found = names
            .map(|name| self.0.join(name))
            .into_iter()
            .find(|path| path.exists());
        found.context("the cgroup does not control memory")
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.0);
    }
}

fn own_group() -> Option<PathBuf> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let (_, path) = groups
        .lines()
        .find_map(|line| line.split_once(":memory:"))?;
    Some(format!("/sys/fs/cgroup/memory{path}").into())
}
