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

/// The sizes of so many rows are remembered. Each gets room so many times before its size is asked again.
const MOST_KNOWN: usize = 512;
const USES_OF_A_SIZE: u8 = 16;

/// A row counts for as long as any request has a clone of this.
#[derive(Clone)]
pub(super) struct Room(#[expect(dead_code, reason = "only its count is read")] Arc<()>);

struct Known {
    bytes: usize,
    room: Weak<()>,
    uses_left: u8,
}

pub(super) struct LargeRows<T> {
    /// Those that have room, and some that have had it.
    known: Map<Key, Known>,
    waiting: VecDeque<(Key, usize, T)>,
    /// The oldest and the newest take turns: so none waits for ever, and a lone request does not wait for another client's flood.
    is_newest_next: bool,
}

impl<T> Default for LargeRows<T> {
    fn default() -> Self {
        Self {
            known: Map::default(),
            waiting: VecDeque::new(),
            is_newest_next: false,
        }
    }
}

impl<T> LargeRows<T> {
    pub fn wait(&mut self, key: Key, bytes: usize, request: T) {
        self.waiting.push_back((key, bytes, request));
    }

    /// Room for a key that is known to be large, which spares its request being turned back. There is none while others wait, or
    /// a busy key would never give its room up.
    pub fn share(&mut self, key: &Key) -> Option<Room> {
        (!self.known.is_empty() && self.waiting.is_empty()).then_some(())?;
        let known = self.known.get(key)?;
        if let Some(room) = known.room.upgrade() {
            return Some(Room(room));
        }
        let (bytes, uses_left) = (known.bytes, known.uses_left.checked_sub(1)?);
        self.make_room(key, bytes, uses_left)
    }

    /// The next request for which there is room now.
    pub fn admit(&mut self) -> Option<(T, Room)> {
        let last = self.waiting.len().checked_sub(1)?;
        let place = if self.is_newest_next { last } else { 0 };
        let (key, bytes) = (self.waiting[place].0.clone(), self.waiting[place].1);
        let shared = self.known.get(&key).and_then(|it| it.room.upgrade());
        let room = (shared.map(Room)).or_else(|| self.make_room(&key, bytes, USES_OF_A_SIZE))?;
        self.is_newest_next ^= true;
        let (.., request) = self.waiting.remove(place)?;
        Some((request, room))
    }

    fn make_room(&mut self, key: &Key, bytes: usize, uses_left: u8) -> Option<Room> {
        let has_room = |it: &Known| it.room.strong_count() > 0;
        if self.known.len() >= MOST_KNOWN {
            self.known.retain(|_, it| has_room(it));
        }
        let in_hand = self.known.values().filter(|it| has_room(it));
        let held: usize = in_hand.map(|it| it.bytes).sum();
        let new = (held == 0 || held + bytes <= MOST_BYTES).then(|| Arc::new(()))?;
        let known = Known {
            bytes,
            room: Arc::downgrade(&new),
            uses_left,
        };
        self.known.insert(key.clone(), known);
        Some(Room(new))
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
