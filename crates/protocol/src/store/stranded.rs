//! Edits that a merge has [stranded](Row::stranded_by), kept until it is known whether that was for a revert.
//!
//! The merge leaves no trace of them, so they go to the disk in its batch. `serve/reverts.rs` saves them again, or drops them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use cartwheel_causal::{Actor, Dot, Lane, Row};
use cartwheel_disk::Edit;
use cartwheel_ring::{Key, NodeId};

use super::{Digest, Fork, Parcel, Store, StoreUnavailable, layout};
use crate::{Level, Time};

/// Beyond either of these, an edit stays lost.
const MAX_EDITS: usize = 16_384;
const MAX_BYTES: usize = 32 << 20;
/// A process has a few for each partition that it numbers. Edits under older ones stay lost.
const MAX_ACTORS: usize = 65_536;

pub(crate) struct StrandedEdit {
    /// It has the edit under new dots.
    pub parcel: Parcel,
    /// The first lane of the actor that gave it its old dots.
    pub issuer: Lane,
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
    /// The first lanes of the last actors that this node has drawn. They only tell whose edits a revert may have stranded.
    actors: VecDeque<(u64, Lane)>,
    pub(super) unstored: Vec<Edit>,
    /// How many it had drawn when the disk was opened, and, by the disk, when it lately proved a revert.
    pub drawn_earlier: u64,
    pub drawn_by_proof: Option<u64>,
    /// What peers' cursors have shown since this was last taken.
    pub forks: Vec<(NodeId, Fork)>,
}

impl Stranded {
    pub fn drawn(&self) -> u64 {
        self.actors.back().map_or(0, |(number, _)| number + 1)
    }

    /// Those that it still has of the first so many actors.
    pub fn actors_among(&self, drawn: u64) -> Vec<Lane> {
        let actors = self.actors.iter().take_while(|(number, _)| *number < drawn);
        actors.map(|(_, lane)| *lane).collect()
    }
}

/// An edit that a merge has set aside, and whether the stored copy was the one that had it.
#[derive(Clone, Copy)]
pub(crate) struct SetAside {
    pub edit: Digest,
    pub was_stored: bool,
}

impl Store {
    pub(super) fn restore_stranded(&mut self) -> Result<(), StoreUnavailable> {
        let proof = self.staging.get(layout::REVERTED)?;
        self.stranded.drawn_by_proof = proof.and_then(|it| postcard::from_bytes(&it).ok());
        self.staging.scan_all(layout::ACTORS, |entry, value| {
            let [number, lane] =
                [entry.last_chunk()?, value.last_chunk()?].map(|it| u64::from_be_bytes(*it));
            self.stranded.actors.push_back((number, Lane(lane)));
            Some(())
        })?;
        self.stranded.drawn_earlier = self.stranded.drawn();
        self.staging.scan_all(layout::STRANDED, |entry, value| {
            let (issuer, parcel) = postcard::from_bytes(value).ok()?;
            let edit = StrandedEdit {
                parcel,
                issuer,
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
        (digest, stored): (Digest, &Row),
        (parcel, incoming): (&Parcel, &Row),
    ) -> Result<Vec<SetAside>, StoreUnavailable> {
        let mut found = Vec::new();
        for edit in stored.stranded_by(incoming) {
            let key = self.with_name(&parcel.key)?;
            let values = self.stored_values(&key, &edit.versions)?;
            let (edit, was_stored) = (
                self.set_aside(level, &key, digest, (edit.issuer, &edit.moved), values),
                true,
            );
            found.extend(edit.map(|edit| SetAside { edit, was_stored }));
        }
        for edit in incoming.stranded_by(stored) {
            let (values, was_stored) = (values_among(&parcel.values, &edit.versions), false);
            let edit = self.set_aside(
                level,
                &parcel.key,
                self.digest_of(&parcel.key, &parcel.row),
                (edit.issuer, &edit.moved),
                values,
            );
            found.extend(edit.map(|edit| SetAside { edit, was_stored }));
        }
        Ok(found)
    }

    /// Keeps an edit of the copy with that digest, unless it lacks a value.
    pub fn set_aside(
        &mut self,
        level: Level,
        key: &Key,
        found_in: Digest,
        (issuer, moved): (Actor, &Row),
        mut values: Vec<(Dot, Bytes)>,
    ) -> Option<Digest> {
        values.sort_unstable_by_key(|(dot, _)| *dot);
        let parcel = Parcel {
            values,
            ..Parcel::bare(key.clone(), moved.encode().into())
        };
        parcel.open()?;
        let id = Digest::of_row(&self.layout, key, &parcel.row);
        let (stranded, issuer) = (&mut self.stranded, issuer.lane(0));
        if stranded.edits.contains_key(&id) {
            return Some(id);
        }
        if stranded.edits.len() >= MAX_EDITS || stranded.bytes >= MAX_BYTES {
            stranded.overflows += 1;
            return None;
        }
        if level >= Level::V13 {
            let value =
                postcard::to_stdvec(&(issuer, &parcel)).expect("a parcel can be written to memory");
            self.staging.set(layout::stranded(id), Some(value.into()));
        }
        stranded.bytes += parcel.bytes();
        let edit = StrandedEdit {
            parcel,
            issuer,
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

    /// It goes to the disk with the next batch, which is no later than its first write, and is worth none of its own.
    pub fn note_actor(&mut self, level: Level, actor: Actor) {
        let stranded = &mut self.stranded;
        let (number, lane) = (stranded.drawn(), actor.lane(0));
        stranded.actors.push_back((number, lane));
        let is_full = stranded.actors.len() > MAX_ACTORS;
        let oldest = stranded.actors.pop_front_if(|_| is_full);
        if level >= Level::V13 && stranded.unstored.len() < MAX_ACTORS {
            let (key, value) = (
                layout::actor(number),
                Bytes::copy_from_slice(&lane.0.to_be_bytes()),
            );
            stranded.unstored.push(Edit::Put { key, value });
            (stranded.unstored).extend(oldest.map(|(it, _)| Edit::Delete {
                key: layout::actor(it),
            }));
        }
    }

    pub fn put_proof_of_revert(&mut self, drawn: Option<u64>) {
        if std::mem::replace(&mut self.stranded.drawn_by_proof, drawn) != drawn {
            let encode = |it| postcard::to_stdvec(&it).expect("a number can be written to memory");
            (self.staging).set(
                Bytes::from_static(layout::REVERTED),
                drawn.map(encode).map(Bytes::from),
            );
        }
    }
}

/// The values of those versions that move, each with its new dot. `values` are sorted.
pub(crate) fn values_among(values: &[(Dot, Bytes)], moves: &[(Dot, Dot)]) -> Vec<(Dot, Bytes)> {
    let value = |&(from, to): &(Dot, Dot)| {
        let place = values.binary_search_by_key(&from, |(dot, _)| *dot).ok()?;
        Some((to, values[place].1.clone()))
    };
    moves.iter().filter_map(value).collect()
}
