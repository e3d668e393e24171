//! Edits that a merge has [stranded](Row::stranded_by), kept until it is known whether that was for a revert.
//!
//! The merge leaves no trace of them, so they go to the disk in its batch. `serve/reverts.rs` saves them again, or drops them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{Key, NodeId};

use super::{Digest, Fork, Parcel, Store, StoreUnavailable, layout};
use crate::{Level, Time};

/// Beyond either of these, an edit stays lost.
const MAX_EDITS: usize = 16_384;
const MAX_BYTES: usize = 32 << 20;

pub(crate) struct StrandedEdit {
    /// It has the edit under new dots.
    pub parcel: Parcel,
    /// The digest of a copy that had the edit, and the node whose copy had never met it.
    pub found_in: Digest,
    pub lacked_by: Option<NodeId>,
    /// When it was first looked at.
    pub since: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Stranded {
    /// By the digests of their parcels' rows.
    pub edits: BTreeMap<Digest, StrandedEdit>,
    bytes: usize,
    /// How many there has been no room for.
    pub overflows: u64,
    /// The disk says that this node has lately proved a revert.
    pub has_proof: bool,
    /// What peers' cursors have shown since this was last taken.
    pub forks: Vec<(NodeId, Fork)>,
}

/// An edit that a merge has set aside, and whether the stored copy was the one that had it.
#[derive(Clone, Copy)]
pub(crate) struct SetAside {
    pub edit: Digest,
    pub was_stored: bool,
}

impl Store {
    pub(super) fn restore_stranded(&mut self) -> Result<(), StoreUnavailable> {
        self.stranded.has_proof = self.staging.get(layout::REVERTED)?.is_some();
        self.staging.scan_all(layout::STRANDED, |entry, value| {
            let edit = StrandedEdit {
                parcel: postcard::from_bytes(value).ok()?,
                found_in: Digest::EMPTY,
                lacked_by: None,
                since: None,
            };
            self.stranded.bytes += edit.parcel.bytes();
            let id = Digest(u64::from_be_bytes(*entry.last_chunk()?));
            self.stranded.edits.insert(id, edit);
            Some(())
        })
    }

    /// Call before a merge of `parcel`, whose row is `incoming`, changes the row `stored`.
    pub(super) fn set_aside_stranded(
        &mut self,
        level: Level,
        (encoded, stored): (&[u8], &Row),
        (parcel, incoming): (&Parcel, &Row),
    ) -> Result<Vec<SetAside>, StoreUnavailable> {
        let mut found = Vec::new();
        if let Some((moved, dots)) = stored.stranded_by(incoming) {
            let key = self.with_name(&parcel.key)?;
            let values = self.stored_values(&key, dots)?;
            let edit = self.set_aside(level, &key, encoded, &moved, values);
            let was_stored = true;
            found.extend(edit.map(|edit| SetAside { edit, was_stored }));
        }
        if let Some((moved, dots)) = incoming.stranded_by(stored) {
            let values = values_among(&parcel.values, dots);
            let edit = self.set_aside(level, &parcel.key, &parcel.row, &moved, values);
            let was_stored = false;
            found.extend(edit.map(|edit| SetAside { edit, was_stored }));
        }
        Ok(found)
    }

    /// Keeps the edits that are `moved` out of the encoded `copy`, unless they lack a value.
    pub fn set_aside(
        &mut self,
        level: Level,
        key: &Key,
        copy: &[u8],
        moved: &Row,
        mut values: Vec<(Dot, Bytes)>,
    ) -> Option<Digest> {
        values.sort_unstable_by_key(|(dot, _)| *dot);
        let parcel = Parcel {
            values,
            ..Parcel::bare(key.clone(), moved.encode().into())
        };
        parcel.open()?;
        let [id, found_in] = [&parcel.row, copy].map(|it| Digest::of_row(&self.layout, key, it));
        let stranded = &mut self.stranded;
        if stranded.edits.contains_key(&id) {
            return Some(id);
        }
        if stranded.edits.len() >= MAX_EDITS || stranded.bytes >= MAX_BYTES {
            stranded.overflows += 1;
            return None;
        }
        if level >= Level::V13 {
            let value = postcard::to_stdvec(&parcel).expect("a parcel can be written to memory");
            self.staging.set(layout::stranded(id), Some(value.into()));
        }
        stranded.bytes += parcel.bytes();
        let edit = StrandedEdit {
            parcel,
            found_in,
            lacked_by: None,
            since: None,
        };
        stranded.edits.insert(id, edit);
        Some(id)
    }

    pub fn note_lack(&mut self, edit: Digest, by: NodeId) {
        (self.stranded.edits.entry(edit)).and_modify(|it| it.lacked_by = Some(by));
    }

    pub fn forget_stranded(&mut self, id: Digest) {
        if let Some(edit) = self.stranded.edits.remove(&id) {
            self.stranded.bytes -= edit.parcel.bytes();
            self.staging.set(layout::stranded(id), None);
        }
    }

    pub fn put_proof_of_revert(&mut self, has_proof: bool) {
        if std::mem::replace(&mut self.stranded.has_proof, has_proof) != has_proof {
            let value = has_proof.then(|| Bytes::from_static(&[1]));
            self.staging
                .set(Bytes::from_static(layout::REVERTED), value);
        }
    }
}

/// The values of those versions that move, each with its new dot. `values` are sorted.
pub(crate) fn values_among(values: &[(Dot, Bytes)], moves: Vec<(Dot, Dot)>) -> Vec<(Dot, Bytes)> {
    let value = |(from, to)| {
        let place = values.binary_search_by_key(&from, |(dot, _)| *dot).ok()?;
        Some((to, values[place].1.clone()))
    };
    moves.into_iter().filter_map(value).collect()
}
