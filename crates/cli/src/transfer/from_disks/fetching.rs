//! The copies of a backup in an object store, fetched to be read.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cartwheel_admin::bucket::Bucket;
use cartwheel_ring::{Key, SLOTS};
use tempfile::TempDir;

pub struct Fetched {
    /// It has a directory for each node.
    pub folder: TempDir,
    /// The nodes whose copies were left out, since they have no row where the keys lie.
    pub needless: Vec<String>,
    /// Those of the keys.
    pub partitions: Option<BTreeSet<u16>>,
}

/// Fetches `URL/NAME` into a folder in `beside`. With `keys`, it takes only the copies that may have one.
pub fn fetch(address: &Path, keys: Option<&[Key]>, beside: &Path) -> Result<Fetched> {
    let (bucket, [name]) = Bucket::above(address)?;
    let mut fetched = Fetched {
        folder: TempDir::with_prefix_in("cartwheel-backup-", beside)?,
        needless: Vec::new(),
        partitions: None,
    };
    let mut spare = None;
    for node in bucket.folders(&[&name])? {
        let Some(manifest) = bucket.manifest(&name, &node)? else {
            continue;
        };
        let partition_of = |key: &Key| {
            (u32::from(key.slot()) * u32::from(manifest.holdings.of) / u32::from(SLOTS)) as u16
        };
        fetched.partitions = keys.map(|it| it.iter().map(partition_of).collect());
        if (fetched.partitions.as_ref())
            .is_some_and(|it| it.is_disjoint(&manifest.holdings.partitions))
        {
            fetched.needless.push(node);
            spare = Some(manifest);
        } else {
            let to = fetched.folder.path().join(&node);
            (bucket.fetch(&name, &manifest, &to))
                .with_context(|| format!("cannot fetch the copy of {node}"))?;
        }
    }
    // Some copy must say who the members were.
    let is_empty = || Ok::<_, std::io::Error>(fetched.folder.path().read_dir()?.next().is_none());
    if let Some(manifest) = spare.filter(|_| is_empty().unwrap_or(true)) {
        bucket.fetch(&name, &manifest, &fetched.folder.path().join("spare"))?;
    }
    ensure!(!is_empty()?, "there is no backup at {}", address.display());
    Ok(fetched)
}
