//! The note of a node's covers on its disk, and how its machine vouches for that disk.
//!
//! Each note has a random name. Once it is on disk, the machine keeps a copy of the name, the **voucher**, where it outlives
//! the process but not the boot. A disk whose note has that name is no older copy. The voucher is erased before a cover ends, and
//! when the node may have been put back to a snapshot.
//!
//! While the disk changes, the note is given a new name every few seconds. So a copy that was taken during the same pair does not pass either.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use super::tie::Cover;
use crate::Time;
use crate::partition_set::PartitionSet;
use crate::steps::Steps;
use crate::store::Store;
use crate::timing::pairs::RENAME_NOTE;

/// What a machine keeps for a node until it is next booted, to show that the node's disk is the one that it last ran on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher(pub u64);

/// This is stored.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    /// Its own, and the one that the machine kept as it was written. The process may die before the machine has the new one.
    names: Vec<Voucher>,
    /// By partner, and by whether they are lasting.
    covers: Vec<((NodeId, bool), Steps)>,
}

impl Note {
    pub fn is_within(&self, partitions: u16) -> bool {
        self.covers(None).all(|(it, _)| it.0 < partitions)
    }

    fn is_vouched_for(&self, voucher: Option<Voucher>) -> bool {
        voucher.is_some_and(|it| self.names.contains(&it))
    }

    /// As a new run is to take them.
    pub(super) fn covers(
        &self,
        voucher: Option<Voucher>,
    ) -> impl Iterator<Item = (Partition, Cover)> {
        let is_vouched_for = self.is_vouched_for(voucher);
        (self.covers.iter()).flat_map(move |&((partner, was_lasting), ref partitions)| {
            let cover = Cover {
                partner,
                is_live: false,
                is_lasting: was_lasting && is_vouched_for,
            };
            partitions.partitions().map(move |it| (it, cover))
        })
    }
}

#[derive(Default)]
pub(super) struct NoteKeeper {
    is_outdated: bool,
    voucher: Option<Voucher>,
    /// The name of the last note, until that is on disk.
    unsynced: Option<Voucher>,
    /// The batch that has the last note.
    batch: u64,
    renamed: Time,
}

impl NoteKeeper {
    pub fn restored(note: &Note, voucher: Option<Voucher>) -> Self {
        Self {
            is_outdated: !note.covers.is_empty(),
            voucher: voucher.filter(|_| note.is_vouched_for(voucher)),
            ..Self::default()
        }
    }

    pub fn note_gain(&mut self) {
        self.is_outdated = true;
    }

    /// If a cover `has_ended`, no disk that still has it is to be vouched for.
    pub fn note_loss(&mut self, has_ended: bool) {
        if has_ended {
            (self.is_outdated, self.voucher, self.unsynced) = (true, None, None);
        }
    }

    pub fn beat(&mut self, now: Time, store: &Store) {
        if self.voucher.is_some()
            && store.synced_batch() > Some(self.batch)
            && now - self.renamed >= RENAME_NOTE
        {
            (self.is_outdated, self.renamed) = (true, now);
        }
    }

    pub fn save(
        &mut self,
        covers: impl Iterator<Item = (Partition, Cover)>,
        store: &mut Store,
        entropy: &mut fastrand::Rng,
    ) {
        if !std::mem::take(&mut self.is_outdated) || !store.is_open() {
            return;
        }
        let mut groups = BTreeMap::<_, PartitionSet>::new();
        for (partition, cover) in covers {
            groups
                .entry((cover.partner, cover.is_lasting))
                .or_default()
                .insert(partition);
        }
        let is_any_lasting = groups.keys().any(|(_, is_lasting)| *is_lasting);
        self.unsynced = is_any_lasting.then(|| Voucher(entropy.u64(..)));
        let note = Note {
            names: self.unsynced.into_iter().chain(self.voucher).collect(),
            covers: Vec::from_iter(groups.into_iter().map(|(it, all)| (it, all.steps()))),
        };
        store.put_covers(Some(&note).filter(|it| !it.covers.is_empty()));
        self.batch = store.latest_batch();
    }

    pub fn voucher(&mut self, store: &Store) -> Option<Voucher> {
        let synced = (self.unsynced).take_if(|_| store.is_open() && store.is_durable(self.batch));
        self.voucher = synced.or(self.voucher);
        self.voucher
    }
}
