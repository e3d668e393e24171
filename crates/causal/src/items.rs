//! The names of a row's lines, sorted.
//!
//! They are most of a row's bytes and seldom change, so they are kept just as they are encoded, each after
//! its length. Decoding and encoding them is then one copy.

use std::cmp::Ordering;

use smallvec::SmallVec;

use crate::encoding::{Malformed, put, take};
use crate::row::State;

/// For each item of one list, its place in another.
pub(crate) type Renumbering = SmallVec<[State; 32]>;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Items {
    encoded: Vec<u8>,
    /// Where each name starts and ends.
    bounds: SmallVec<[(u32, u32); 2]>,
}

impl Items {
    pub fn one(item: &[u8]) -> Self {
        let mut items = Self::with_room(1, item.len() + 2);
        items.push(item);
        items
    }

    fn with_room(count: usize, bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), bounds: SmallVec::with_capacity(count) }
    }

    fn push(&mut self, item: &[u8]) {
        put(&mut self.encoded, item.len() as u64);
        let start = self.encoded.len() as u32;
        self.encoded.extend_from_slice(item);
        self.bounds.push((start, self.encoded.len() as u32));
    }

    pub fn len(&self) -> usize {
        self.bounds.len()
    }

    fn name(&self, (start, end): (u32, u32)) -> &[u8] {
        &self.encoded[start as usize..end as usize]
    }

    pub fn get(&self, state: State) -> Option<&[u8]> {
        self.bounds.get(state as usize).map(|bounds| self.name(*bounds))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.bounds.iter().map(|bounds| self.name(*bounds))
    }

    pub fn state_of(&self, item: &[u8]) -> Option<State> {
        self.bounds.binary_search_by(|bounds| self.name(*bounds).cmp(item)).ok().map(|index| index as State)
    }

    #[must_use]
    pub fn only(&self, is_kept: impl Fn(usize) -> bool) -> Self {
        let kept = || self.iter().enumerate().filter(|(index, _)| is_kept(*index)).map(|(_, item)| item);
        let mut items = Self::with_room(kept().count(), kept().map(|item| item.len() + 2).sum());
        kept().for_each(|item| items.push(item));
        items
    }

    /// The union of two lists, and where each one's items are in it.
    pub fn unite(&self, other: &Self) -> (Self, Renumbering, Renumbering) {
        // The usual cases: two copies with the same lines, and a write to lines that are there.
        let unchanged = || (0..self.len() as State).collect();
        if self.encoded == other.encoded {
            return (self.clone(), unchanged(), unchanged());
        }
        if other.len() <= 2
            && let Some(theirs) = other.iter().map(|item| self.state_of(item)).collect()
        {
            return (self.clone(), unchanged(), theirs);
        }

        let mut items = Self::with_room(self.len() + other.len(), self.encoded.len() + other.encoded.len());
        let (mut mine, mut theirs) =
            (Renumbering::with_capacity(self.len()), Renumbering::with_capacity(other.len()));
        loop {
            let (order, item) = match (self.get(mine.len() as State), other.get(theirs.len() as State)) {
                (None, None) => return (items, mine, theirs),
                (Some(a), None) => (Ordering::Less, a),
                (None, Some(b)) => (Ordering::Greater, b),
                (Some(a), Some(b)) => match a.cmp(b) {
                    Ordering::Greater => (Ordering::Greater, b),
                    order => (order, a),
                },
            };
            if order.is_le() {
                mine.push(items.len() as State);
            }
            if order.is_ge() {
                theirs.push(items.len() as State);
            }
            items.push(item);
        }
    }

    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    /// Takes `count` items from the front of `bytes`.
    pub fn decode(count: u64, bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let (all, mut last) = (*bytes, None);
        u32::try_from(all.len()).map_err(|_| Malformed)?;
        let mut bounds = SmallVec::with_capacity(count.min(1024) as usize);
        for _ in 0..count {
            let length = usize::try_from(take(bytes)?).map_err(|_| Malformed)?;
            let item = bytes.split_off(..length).ok_or(Malformed)?;
            if last.replace(item).is_some_and(|last| last >= item) {
                return Err(Malformed);
            }
            let end = all.len() - bytes.len();
            bounds.push(((end - length) as u32, end as u32));
        }
        Ok(Self { encoded: all[..all.len() - bytes.len()].to_vec(), bounds })
    }
}
