//! A large disk, made once and shared by hard links.
//!
//! Twenty gigabytes would take hours to write through a node. So the rows and tree leaves that a node would
//! have written go straight into tables, in levels as uneven as compaction leaves them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use cartwheel_bench::{CartId, starting_items};
use cartwheel_causal::{Actor, Row, Span};
use cartwheel_protocol::StoredCarts;
use cartwheel_ring::{Key, Layout, Partition, SLOTS, Space};
use cartwheel_runtime::{ClusterFile, Secret};
use cartwheel_storage::{Identity, Options, Storage};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

/// What the engine aims for.
const TABLE_BYTES: u64 = 64 << 20;
/// Each level above the oldest repeats one in this many of the carts below it.
const LEVEL_RATIO: usize = 11;
/// The backlog for compaction repeats one cart in this many.
const BACKLOG_RATIO: usize = 20;
const SAMPLED_RANKS: u64 = 100_000;

/// The first ranks of the holiday workload, less those whose carts start empty.
pub struct Carts {
    seed: u64,
    pub ranks: u64,
    /// Their keys and rows, estimated from a sample.
    pub bytes: u64,
    layout: Layout,
    by_partition: Vec<Vec<u32>>,
}

impl Carts {
    pub fn of_at_least(bytes: u64, seed: u64) -> Result<Self> {
        // A hundredth more makes up for the sample's error.
        let ranks = bytes * SAMPLED_RANKS / sampled_sizes(seed).sum::<u64>() * 101 / 100;
        Self::of_ranks(ranks, seed, SLOTS)
    }

    /// About so many, in a cluster with so many partitions.
    pub fn numbering(keys: u64, seed: u64, partitions: u16) -> Result<Self> {
        let ranks = keys * SAMPLED_RANKS / sampled_sizes(seed).count() as u64;
        Self::of_ranks(ranks, seed, partitions)
    }

    fn of_ranks(ranks: u64, seed: u64, partitions: u16) -> Result<Self> {
        let mut by_partition = vec![Vec::new(); partitions.into()];
        for rank in 0..u32::try_from(ranks).context("too many carts")? {
            let slot = CartId::new(seed, rank.into()).partition();
            by_partition[slot / usize::from(SLOTS / partitions)].push(rank);
        }
        Ok(Self {
            seed,
            ranks,
            bytes: sampled_sizes(seed).sum::<u64>() * ranks / SAMPLED_RANKS,
            layout: Layout {
                partitions,
                ..with_hash_key(ClusterFile::generate(Vec::new())).layout()
            },
            by_partition,
        })
    }

    /// Fills one disk with all but one cart in a thousand, and another, which shares its tables, with all.
    pub fn fill_both(&self, lacking: &Path, whole: &Path) -> Result<()> {
        let (storage, partitions) = (open(lacking)?, Vec::from_iter(self.layout.all_partitions()));
        let import = |&partition: &Partition| {
            let most = self.stored(partition, |index| index % 1000 != 0);
            let rows_per_table = (TABLE_BYTES * self.ranks / self.bytes) as usize;
            (most.rows.chunks(rows_per_table)).try_for_each(|rows| storage.import(rows))?;
            Ok(most.leaves)
        };
        let leaves: Vec<_> = partitions.par_iter().map(import).collect::<Result<_>>()?;
        drop(storage);
        copy(lacking, whole)?;
        open(lacking)?.import(&leaves.concat())?;
        let storage = open(whole)?;
        partitions.par_iter().try_for_each(|&partition| {
            storage.import(&self.stored(partition, |index| index % 1000 == 0).rows)?;
            Ok(storage.import(&self.stored(partition, |_| true).leaves)?)
        })
    }

    /// Those of a partition whose places in it, from the coldest on, are picked.
    fn stored(&self, partition: Partition, is_picked: impl Fn(usize) -> bool) -> StoredCarts {
        let ranks = self.by_partition[partition.index()]
            .iter()
            .rev()
            .enumerate();
        let picked = ranks.filter(|(index, _)| is_picked(*index));
        let carts = picked.filter_map(|(_, &rank)| cart(self.seed, rank.into()));
        StoredCarts::new(&self.layout, partition, carts)
    }

    pub fn fill(&self, dir: &Path) -> Result<()> {
        let storage = open(dir)?;
        let leaves = self.import(&storage, 1)?;
        // Any write changes a leaf, so there is a newer copy of nearly every one.
        for _ in 0..2 {
            leaves
                .par_chunks(1 << 20)
                .try_for_each(|leaves| storage.import(leaves))?;
        }
        self.import(&storage, LEVEL_RATIO)?;
        self.import(&storage, LEVEL_RATIO * LEVEL_RATIO).map(drop)
    }

    /// Lays as much on top as hours of writes would, so that compaction is busy at every level.
    pub fn add_backlog(&self, dir: &Path) -> Result<()> {
        self.import(&open(dir)?, BACKLOG_RATIO).map(drop)
    }

    /// Imports one cart in `step`, and returns the leaves that those would make.
    fn import(&self, storage: &Storage, step: usize) -> Result<Vec<(Bytes, Bytes)>> {
        let tables = (self.bytes / step as u64).div_ceil(TABLE_BYTES) as usize;
        let partitions = Vec::from_iter(self.layout.all_partitions());
        let import = |partitions: &[Partition]| {
            let (mut rows, mut leaves) = (Vec::new(), Vec::new());
            for &partition in partitions {
                let stored = self.stored(partition, |index| index % step == 0);
                rows.extend(stored.rows);
                leaves.extend(stored.leaves);
            }
            storage.import(&rows)?;
            Ok(leaves)
        };
        let leaves: Result<Vec<_>> = partitions
            .par_chunks(partitions.len().div_ceil(tables))
            .map(import)
            .collect();
        Ok(leaves?.into_iter().flatten().collect())
    }
}

/// Rows lie where the cluster's hash key puts them, so every image and every cluster on one has the same.
pub fn with_hash_key(cluster: ClusterFile) -> ClusterFile {
    ClusterFile {
        hash_key: Secret([0; 32]),
        ..cluster
    }
}

/// Of the keys and rows among the first ranks.
fn sampled_sizes(seed: u64) -> impl Iterator<Item = u64> {
    let carts = (0..SAMPLED_RANKS).filter_map(move |rank| cart(seed, rank));
    carts.map(|(key, row)| (key.name().len() + row.encode().len()) as u64)
}

/// As one write would leave it. An issuer has an actor for each partition.
fn cart(seed: u64, rank: u64) -> Option<(Key, Row)> {
    let key = Key::new(Space::Cart, &CartId::new(seed, rank).key()).ok()?;
    let lane =
        Actor::from_random(u64::from(key.slot()).wrapping_mul(0x9e37_79b9_7f4a_7c15)).lane(0);
    let line = |(item, start): ([u8; 16], u64)| {
        Row::live(
            &item,
            Span {
                lane,
                start,
                end: start + 1,
            },
        )
    };
    let row = starting_items(seed, rank)
        .zip(0..)
        .map(line)
        .reduce(|row, line| row.merge(&line))?;
    Some((key, row))
}

fn open(dir: &Path) -> Result<Storage> {
    let identity = Identity {
        cluster_id: "image".into(),
        node_name: "image".into(),
    };
    Ok(Storage::open(dir, identity, Options::default())?)
}

/// Makes `to` another image of the same.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    drop(open(to)?);
    install(from, to)
}

/// Replaces the engine's files in a data directory with an image's.
pub fn install(image: &Path, data_dir: &Path) -> Result<()> {
    engine_files(data_dir)?
        .iter()
        .try_for_each(fs::remove_file)?;
    let folder = engine_folder(data_dir)?;
    for from in engine_files(image)? {
        let to = folder.join(from.file_name().context("a file has a name")?);
        // Tables are never changed, only deleted.
        match from.extension().is_some_and(|kind| kind == "sst") {
            true => fs::hard_link(from, to)?,
            false => _ = fs::copy(from, to)?,
        }
    }
    Ok(())
}

/// Drops a stopped node's files from the page cache, as a reboot would.
pub fn evict(data_dir: &Path) -> Result<()> {
    for path in engine_files(data_dir)? {
        let file = File::open(path)?;
        file.sync_data()?;
        fadvise(file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Calls for a salvage, and loses no row.
pub fn damage(data_dir: &Path) -> Result<()> {
    Ok(fs::remove_file(engine_folder(data_dir)?.join("CURRENT"))?)
}

pub fn bytes_on_disk(data_dir: &Path) -> Result<u64> {
    Ok(engine_files(data_dir)?
        .iter()
        .filter_map(|path| Some(path.metadata().ok()?.len()))
        .sum())
}

fn engine_folder(data_dir: &Path) -> Result<PathBuf> {
    paths_in(data_dir)?
        .into_iter()
        .find(|path| path.is_dir())
        .context("the data directory has no engine")
}

fn engine_files(data_dir: &Path) -> Result<Vec<PathBuf>> {
    paths_in(&engine_folder(data_dir)?)
}

fn paths_in(folder: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(folder)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}
