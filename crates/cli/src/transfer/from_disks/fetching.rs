//! The copies of a backup in an object store, fetched to be read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cartwheel_admin::bucket::{Bucket, OnDamage};
use cartwheel_ring::{Key, SLOTS};
use cartwheel_storage::Elsewhere;
use tempfile::TempDir;

pub struct Fetched {
    /// It has a directory for each node.
    pub folder: TempDir,
    /// What each of those directories lacks.
    pub bulk: BTreeMap<PathBuf, Elsewhere>,
    /// The nodes whose copies were left out, since they have no row where the keys lie.
    pub needless: Vec<String>,
    /// Those of the keys.
    pub partitions: Option<BTreeSet<u16>>,
}

/// Fetches `URL/NAME` into a folder in `beside`. With `keys`, it takes only the copies that may have one.
pub fn fetch(address: &Path, keys: Option<&[Key]>, beside: &Path) -> Result<Fetched> {
    let (bucket, [name]) = Bucket::above(address)?;
    let bucket = Arc::new(bucket);
    let mut fetched = Fetched {
        bulk: BTreeMap::new(),
        folder: TempDir::with_prefix_in("cartwheel-backup-", beside)?,
        needless: Vec::new(),
        partitions: None,
    };
    let (mut needed, mut spare) = (Vec::new(), None);
    for node in bucket.folders(&[&name])? {
        let Some(manifest) = bucket.manifest(&name, &node, OnDamage::Fail)? else {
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
            needed.push(manifest);
        }
    }
    // Some copy must say who the members were.
    needed.extend(spare.filter(|_| needed.is_empty()));
    ensure!(
        !needed.is_empty(),
        "there is no backup at {}",
        address.display()
    );
    let folder = fetched.folder.path().canonicalize()?;
    for (place, manifest) in needed.into_iter().enumerate() {
        let (node, to) = (manifest.node.clone(), folder.join(place.to_string()));
        let bulk = (bucket.clone().fetch_frame(&name, manifest, &to))
            .with_context(|| format!("cannot fetch the copy of {node}"))?;
        fetched.bulk.insert(to, bulk);
    }
    Ok(fetched)
}
