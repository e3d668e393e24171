//! How far this node has pulled from each peer.
//!
//! A **cursor** is a commit in a peer's [log](super::changes), and means "I have all that you had of this partition then". It
//! is stored in the batch that has those rows, or a later one. So a power cut keeps it good, and an old disk claims nothing
//! too new. Dropping any row of a partition drops its cursors.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};

use super::{Commit, RowId, Store, StoreUnavailable, layout};
use crate::partition_map::PartitionMap;
use crate::partition_set::{Groups, PartitionSet};
use crate::steps::Steps;

/// Those in one peer's log.
#[derive(Default)]
struct OfPeer {
    commits: Groups<Commit>,
    /// The rows that they leave out, since no other row is to wait for these.
    put_off: BTreeSet<RowId>,
}

#[derive(Default)]
pub(super) struct Cursors {
    peers: BTreeMap<NodeId, OfPeer>,
    unstored: BTreeSet<NodeId>,
    /// The last batch that dropped rows of each partition.
    dropped_in: PartitionMap<u64>,
    last_drop: Option<u64>,
}

impl Cursors {
    /// Whether no row has been dropped in that batch or a later one.
    pub fn has_kept_all(&self, partition: Partition, since: u64) -> bool {
        self.last_drop < Some(since) || self.dropped_in.get(partition) < Some(&since)
    }

    pub fn note_drop(&mut self, partition: Partition, batch: u64) {
        if self.dropped_in.get(partition) == Some(&batch) {
            return;
        }
        *self.dropped_in.get_or_insert_with(partition, || batch) = batch;
        self.last_drop = Some(batch);

        for (peer, cursors) in &mut self.peers {
            let has_any = cursors.commits.get(partition).is_some() || !cursors.put_off.is_empty();
            if has_any && cursors.forget(&PartitionSet::of(partition)) {
                self.unstored.insert(*peer);
            }
        }
    }
}

impl OfPeer {
    fn forget(&mut self, partitions: &PartitionSet) -> bool {
        let put_off = self.put_off.len();
        (self.put_off).retain(|row| !partitions.contains(&row.partition));
        !self.commits.remove(partitions).is_empty() || self.put_off.len() < put_off
    }
}

/// Cursors as they are stored and sent, the latest last.
pub(crate) fn by_commit(
    cursors: impl Iterator<Item = (Commit, PartitionSet)>,
) -> Vec<(Commit, Steps)> {
    let mut all = Vec::from_iter(cursors.map(|(commit, it)| (commit, it.steps())));
    all.sort_unstable_by_key(|(commit, _)| *commit);
    all
}

impl Store {
    /// A salvaged disk may have lost any row, so it keeps none.
    pub(super) fn restore_cursors(&mut self, is_salvaged: bool) -> Result<(), StoreUnavailable> {
        let tag = layout::CURSORS;
        if is_salvaged {
            (self.staging).drop_range(vec![tag].into(), vec![tag + 1].into());
            return Ok(());
        }
        let exists = |partition: &Partition| partition.0 < self.layout.partitions;
        self.staging.scan_all(tag, |entry, value| {
            let peer = NodeId(u64::from_be_bytes(*entry.last_chunk()?));
            let (groups, put_off): (Vec<(Commit, Steps)>, BTreeSet<RowId>) =
                postcard::from_bytes(value).ok()?;
            let mut commits = Groups::default();
            for (commit, steps) in groups {
                commits.insert(steps.partitions().take_while(exists).collect(), commit);
            }
            (put_off.iter().all(|row| exists(&row.partition)))
                .then(|| _ = self.cursors.peers.insert(peer, OfPeer { commits, put_off }))
        })
    }

    pub(super) fn store_cursors(&mut self) {
        for peer in std::mem::take(&mut self.cursors.unstored) {
            let is_needed =
                |it: &&OfPeer| it.commits.iter().next().is_some() || !it.put_off.is_empty();
            let value = self.cursors.peers.get(&peer).filter(is_needed).map(|it| {
                let groups = by_commit(it.commits.iter().map(|(it, all)| (*it, all.clone())));
                postcard::to_stdvec(&(groups, &it.put_off)).expect("it can be written to memory")
            });
            if value.is_none() {
                self.cursors.peers.remove(&peer);
            }
            (self.staging).set(layout::cursors(peer), value.map(Into::into));
        }
    }

    fn change_cursors(&mut self, peer: NodeId, change: impl FnOnce(&mut OfPeer) -> bool) {
        if change(self.cursors.peers.entry(peer).or_default()) && self.cursors.unstored.insert(peer)
        {
            self.force_batch();
        }
    }

    pub fn cursor(&self, peer: NodeId, partition: Partition) -> Option<Commit> {
        let cursors = self.cursors.peers.get(&peer)?;
        cursors.commits.get(partition).copied()
    }

    /// Those that some partitions have, each with the partitions that have it.
    pub fn cursors(
        &self,
        peer: NodeId,
        of: &PartitionSet,
    ) -> impl Iterator<Item = (Commit, PartitionSet)> {
        let all = self
            .cursors
            .peers
            .get(&peer)
            .into_iter()
            .flat_map(|it| it.commits.iter());
        all.filter(|(_, it)| it.meets(of))
            .map(move |(commit, it)| (*commit, it & of))
    }

    /// The batch that takes the next change.
    pub fn filling_batch(&self) -> u64 {
        self.staging.filling_batch()
    }

    /// This node has had each row that `peer` had at `commit`, at some time since the batch `since` was filling.
    pub fn set_cursor(&mut self, peer: NodeId, partition: Partition, commit: Commit, since: u64) {
        if self.cursors.has_kept_all(partition, since) {
            self.change_cursors(peer, |it| it.commits.set(partition, Some(commit)));
        }
    }

    pub fn set_cursors(
        &mut self,
        peer: NodeId,
        mut partitions: PartitionSet,
        commit: Commit,
        since: u64,
    ) {
        if self.cursors.last_drop >= Some(since) {
            partitions = partitions.only(|it| self.cursors.has_kept_all(it, since));
        }
        self.change_cursors(peer, |it| {
            let is_news = !partitions.is_within(&it.commits.with(|it| *it == commit));
            it.commits.insert(partitions, commit);
            is_news
        });
    }

    pub fn forget_cursors(&mut self, peer: NodeId, partitions: &PartitionSet) {
        self.change_cursors(peer, |it| it.forget(partitions));
    }

    pub fn retain_cursors(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        let peers = self.cursors.peers.keys().copied();
        for peer in Vec::from_iter(peers.filter(|it| !is_kept(*it))) {
            self.change_cursors(peer, |it| {
                *it = OfPeer::default();
                true
            });
        }
    }

    /// The rows that the cursors in a peer's log leave out.
    pub fn put_off(&self, peer: NodeId) -> impl Iterator<Item = RowId> {
        let cursors = self.cursors.peers.get(&peer);
        cursors.into_iter().flat_map(|it| &it.put_off).copied()
    }

    pub fn set_put_off(&mut self, peer: NodeId, row: RowId, is_put_off: bool) {
        self.change_cursors(peer, |it| match is_put_off {
            true => it.put_off.insert(row),
            false => it.put_off.remove(&row),
        });
    }
}
