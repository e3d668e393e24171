//! The partitions that this node shares with each of the other owners.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Domain, Layout, NodeId};
use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use crate::membership::View;
use crate::store::Digest;

/// A node asks this many peers for leases, at most. With mirrors it has only one peer in each other data center.
const MAX_GRANTORS: usize = 8;

/// The partitions that two nodes both own.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// Indexed by partition.
    pub partitions: FixedBitSet,
    /// Of those partitions and all their owners. A change elsewhere in the ring leaves it alone.
    pub digest: Digest,
}

/// One [`Share`] for each peer that has one.
#[derive(Default)]
pub(super) struct SharedPartitions {
    /// The member list that the rest was worked out from.
    members: Digest,
    shares: BTreeMap<NodeId, Arc<Share>>,
}

impl SharedPartitions {
    /// Works the shares out again if the member list has changed, and says whether it had.
    pub fn follow(&mut self, view: &View, layout: &Layout, me: NodeId) -> bool {
        if std::mem::replace(&mut self.members, view.digest()) == view.digest() {
            return false;
        }
        let mut shares = BTreeMap::<NodeId, (FixedBitSet, Vec<u8>)>::new();
        for partition in layout.all_partitions() {
            let owners = view.ring().owners(partition);
            for &peer in owners
                .iter()
                .filter(|owner| **owner != me && owners.contains(&me))
            {
                let (partitions, listing) = shares.entry(peer).or_default();
                partitions.grow_and_insert(partition.index());
                listing.extend(
                    partition
                        .0
                        .to_le_bytes()
                        .into_iter()
                        .chain(owners.digest().to_le_bytes()),
                );
            }
        }
        let share = |(partitions, listing): (_, Vec<u8>)| Share {
            partitions,
            digest: Digest(layout.hasher.hash64(Domain::Keys, [&listing[..]])),
        };
        self.shares = shares
            .into_iter()
            .map(|(peer, lists)| (peer, Arc::new(share(lists))))
            .collect();
        true
    }

    pub fn with(&self, peer: NodeId) -> Option<&Arc<Share>> {
        self.shares.get(&peer)
    }

    pub fn is_same(&self, peer: NodeId, digest: Digest) -> bool {
        self.with(peer).is_some_and(|share| share.digest == digest)
    }

    /// The peers with which this node shares most, and the digest of each share.
    pub fn closest_peers(&self) -> SmallVec<[(NodeId, Digest); MAX_GRANTORS]> {
        let mut shares = Vec::from_iter(&self.shares);
        shares.sort_by_cached_key(|(_, share)| Reverse(share.partitions.count_ones(..)));
        shares
            .into_iter()
            .take(MAX_GRANTORS)
            .map(|(peer, share)| (*peer, share.digest))
            .collect()
    }
}
