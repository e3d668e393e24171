//! The large rows that an entry is working on.
//!
//! A write of a few bytes has every owner load and store its whole row, and a read brings the row here. A client's read has reserved
//! memory for that. But writes, their looks and the sweep's reads do not know the size, so they go as if it were ordinary. Whoever first
//! meets a large row turns them back with its size, and they wait here for [`Room`].
//!
//! That wait is before any dots are given and no part of a request's age, so a flood of them makes no node look late.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use cartwheel_ring::Key;

use crate::Map;

/// What the rows in hand may have in all. A larger one goes alone.
const MOST_BYTES: usize = 16 << 20;

/// A row counts for as long as any request has a clone of this.
#[derive(Clone)]
pub(super) struct Room(#[expect(dead_code, reason = "only its count is read")] Arc<()>);

pub(super) struct LargeRows<T> {
    in_hand: Map<Key, (usize, Weak<()>)>,
    waiting: VecDeque<(Key, usize, T)>,
    /// The oldest and the newest take turns: so none waits for ever, and a lone request does not wait for another client's flood.
    is_newest_next: bool,
}

impl<T> Default for LargeRows<T> {
    fn default() -> Self {
        Self {
            in_hand: Map::default(),
            waiting: VecDeque::new(),
            is_newest_next: false,
        }
    }
}

impl<T> LargeRows<T> {
    pub fn wait(&mut self, key: Key, bytes: usize, request: T) {
        self.waiting.push_back((key, bytes, request));
    }

    /// The room that a key has already. There is none while others wait, or a busy key would never give it up.
    pub fn share(&self, key: &Key) -> Option<Room> {
        (!self.in_hand.is_empty() && self.waiting.is_empty()).then_some(())?;
        self.in_hand.get(key)?.1.upgrade().map(Room)
    }

    /// The next request for which there is room now.
    pub fn admit(&mut self) -> Option<(T, Room)> {
        let last = self.waiting.len().checked_sub(1)?;
        let place = if self.is_newest_next { last } else { 0 };
        self.in_hand.retain(|_, (_, room)| room.strong_count() > 0);
        let (key, bytes, _) = &self.waiting[place];
        let room = match self.in_hand.get(key).and_then(|(_, it)| it.upgrade()) {
            Some(shared) => shared,
            None => {
                let held: usize = self.in_hand.values().map(|(bytes, _)| bytes).sum();
                let room = (held == 0 || held + bytes <= MOST_BYTES).then(|| Arc::new(()))?;
                (self.in_hand).insert(key.clone(), (*bytes, Arc::downgrade(&room)));
                room
            }
        };
        self.is_newest_next ^= true;
        let (.., request) = self.waiting.remove(place)?;
        Some((request, Room(room)))
    }

    /// Takes out the requests that nobody waits for any more.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&T) -> bool) {
        self.waiting.retain(|(.., request)| is_wanted(request));
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Space;

    use super::*;

    fn key(name: char) -> Key {
        Key::new(Space::Cart, &[name as u8]).unwrap()
    }

    #[test]
    fn the_oldest_and_the_newest_take_turns_and_one_too_large_goes_alone() {
        let mut rows = LargeRows::default();
        for (name, mib) in [('a', 8), ('b', 40), ('c', 8), ('d', 8)] {
            rows.wait(key(name), mib << 20, name);
        }
        let rounds = [(); 3].map(|()| {
            let admitted = Vec::from_iter(std::iter::from_fn(|| rows.admit()));
            String::from_iter(admitted.iter().map(|it| it.0))
        });
        assert_eq!(rounds, ["ad", "b", "c"]);
    }

    #[test]
    fn a_busy_key_counts_once_and_gives_way_to_one_that_waits() {
        let mut rows = LargeRows::default();
        rows.wait(key('a'), MOST_BYTES, 'a');
        let first = rows.admit();
        let second = rows.share(&key('a'));
        rows.wait(key('b'), 1, 'b');
        drop(first);
        assert!(second.is_some() && rows.admit().is_none() && rows.share(&key('a')).is_none());
        drop(second);
        assert_eq!(rows.admit().map(|it| it.0), Some('b'));
    }
}
