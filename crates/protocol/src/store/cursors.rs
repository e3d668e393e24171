//! How far this node has pulled from each peer.
//!
//! A **cursor** is a commit in a peer's [log](super::changes), and means "I have all that you had of this partition then". It
//! is stored in the batch that has those rows, or a later one. So a power cut keeps it good, and an old disk claims nothing
//! too new. Dropping any row of a partition drops its cursors.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};

use super::{Commit, RowId, Store, StoreUnavailable, layout};
use crate::Map;
use crate::steps::Steps;

/// Those in one peer's log.
#[derive(Default)]
struct OfPeer {
    commits: BTreeMap<Partition, Commit>,
    /// The rows that they leave out, since no other row is to wait for these.
    put_off: BTreeSet<RowId>,
}

#[derive(Default)]
pub(super) struct Cursors {
    peers: BTreeMap<NodeId, OfPeer>,
    unstored: BTreeSet<NodeId>,
    /// The last batch that dropped rows of each partition.
    dropped_in: Map<Partition, u64>,
}

impl Cursors {
    /// Whether no row has been dropped in that batch or a later one.
    pub fn has_kept_all(&self, partition: Partition, since: u64) -> bool {
        self.dropped_in.get(&partition) < Some(&since)
    }

    pub fn note_drop(&mut self, partition: Partition, batch: u64) {
        if self.dropped_in.insert(partition, batch) == Some(batch) {
            return;
        }
        for (peer, cursors) in &mut self.peers {
            (self.unstored).extend(cursors.forget(partition).then_some(*peer));
        }
    }
}

impl OfPeer {
    fn forget(&mut self, partition: Partition) -> bool {
        let put_off = self.put_off.len();
        self.put_off.retain(|row| row.partition != partition);
        self.commits.remove(&partition).is_some() || self.put_off.len() < put_off
    }
}

/// Cursors as they are stored and sent. Nearly all that are in one log are the same. They must come sorted by partition.
pub(crate) fn by_commit(
    cursors: impl Iterator<Item = (Partition, Commit)>,
) -> Vec<(Commit, Steps)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    cursors.for_each(|(partition, commit)| groups.entry(commit).or_default().push(partition));
    Vec::from_iter(groups.iter().map(|(it, all)| (*it, Steps::to(all))))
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
            let mut commits = BTreeMap::new();
            for (commit, steps) in groups {
                commits.extend(steps.partitions().take_while(exists).map(|it| (it, commit)));
            }
            (put_off.iter().all(|row| exists(&row.partition)))
                .then(|| _ = self.cursors.peers.insert(peer, OfPeer { commits, put_off }))
        })
    }

    pub(super) fn store_cursors(&mut self) {
        for peer in std::mem::take(&mut self.cursors.unstored) {
            let is_needed = |it: &&OfPeer| !it.commits.is_empty() || !it.put_off.is_empty();
            let value = self.cursors.peers.get(&peer).filter(is_needed).map(|it| {
                let groups = by_commit(it.commits.iter().map(|(it, commit)| (*it, *commit)));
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
        cursors.commits.get(&partition).copied()
    }

    /// The batch that takes the next change.
    pub fn filling_batch(&self) -> u64 {
        self.staging.filling_batch()
    }

    /// This node has had each row that `peer` had at `commit`, at some time since the batch `since` was filling.
    pub fn set_cursor(&mut self, peer: NodeId, partition: Partition, commit: Commit, since: u64) {
        if self.cursors.has_kept_all(partition, since) {
            self.change_cursors(peer, |it| {
                it.commits.insert(partition, commit) != Some(commit)
            });
        }
    }

    pub fn forget_cursor(&mut self, peer: NodeId, partition: Partition) {
        self.change_cursors(peer, |it| it.forget(partition));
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
