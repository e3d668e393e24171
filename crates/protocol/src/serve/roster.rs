//! A list of what concerns some nodes, in the order of its coming. There are nearly always three, and may be hundreds.

use std::ops::{Deref, DerefMut};

use cartwheel_ring::NodeId;
use smallvec::{Array, SmallVec};

use crate::Map;

/// A longer list has an index.
const SHORT: usize = 8;

pub(super) trait OfNode {
    fn node(&self) -> NodeId;
}

pub(super) struct Roster<A: Array> {
    entries: SmallVec<A>,
    first_places: Option<Box<Map<NodeId, usize>>>,
}

impl<A: Array<Item: Clone>> Clone for Roster<A> {
    fn clone(&self) -> Self {
        Self {
            entries: self.entries.clone(),
            first_places: self.first_places.clone(),
        }
    }
}

impl<A: Array<Item: OfNode>> Roster<A> {
    pub fn new() -> Self {
        Self {
            entries: SmallVec::new(),
            first_places: None,
        }
    }

    /// That of the node's first entry.
    pub fn place(&self, node: NodeId) -> Option<usize> {
        match &self.first_places {
            Some(places) => places.get(&node).copied(),
            None => self.entries.iter().position(|it| it.node() == node),
        }
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = &A::Item> {
        let first = self.place(node).unwrap_or(self.entries.len());
        self.entries[first..]
            .iter()
            .filter(move |it| it.node() == node)
    }

    pub fn push(&mut self, entry: A::Item) {
        self.entries.push(entry);
        if self.entries.len() > SHORT {
            let listed = self
                .first_places
                .as_ref()
                .map_or(0, |_| self.entries.len() - 1);
            let places = self.first_places.get_or_insert_default();
            for (place, entry) in self.entries.iter().enumerate().skip(listed) {
                places.entry(entry.node()).or_insert(place);
            }
        }
    }
}

impl<T, A: Array<Item = T>> Deref for Roster<A> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.entries
    }
}

/// No entry may be moved, or given another node.
impl<T, A: Array<Item = T>> DerefMut for Roster<A> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl OfNode for (u64, u64) {
        fn node(&self) -> NodeId {
            NodeId(self.0)
        }
    }

    #[test]
    fn a_nodes_entries_are_found_at_every_length() {
        let mut roster = Roster::<[_; 3]>::new();
        for serial in 0..40 {
            roster.push((serial * serial % 13, serial));
            for node in 0..14 {
                assert!(
                    roster
                        .of(NodeId(node))
                        .eq(roster.iter().filter(|it| it.0 == node))
                );
            }
        }
    }
}
