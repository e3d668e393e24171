//! Bringing what a batch of keys will need into the processor's caches.
//!
//! Few slots are there, and each is two or three fetches from main memory, of which one gives the address of the next. A step that
//! works through its keys would wait for them all in turn. In a loop that does nothing else, those of several keys overlap.

use std::hint::black_box;

use smallvec::SmallVec;

use super::{Keyed, Store, layout};

/// What is to be done with the keys.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Use {
    Digests,
    Rows,
    Merges,
}

impl Store {
    /// It changes nothing, and reads no disk.
    pub fn warm(&self, keys: impl Iterator<Item = impl Keyed>, used_for: Use) {
        if keys.size_hint().1.is_some_and(|most| most < 2) {
            return;
        }
        let ids = SmallVec::<[_; 32]>::from_iter(keys.map(|it| self.id_of(it)));
        let slots = SmallVec::<[_; 32]>::from_iter(ids.iter().filter_map(|it| self.keys.peek(*it)));
        if used_for >= Use::Rows {
            let bytes = slots
                .iter()
                .flat_map(|it| [it.bytes().first(), it.bytes().last()]);
            let rows = || slots.iter().filter_map(|it| it.decoded());
            black_box(bytes.flatten().fold(0, |all, it| all ^ it));
            black_box(rows().map(|it| it.run_count()).sum::<usize>());
            rows().for_each(|it| {
                _ = black_box((
                    it.spans().next(),
                    it.last_field().map(|it| it.first().copied()),
                ))
            });
        }
        if used_for == Use::Merges {
            let branches = ids.iter().map(|it| {
                self.trees
                    .rows_near(it.partition, layout::position_in(&it.hash))
            });
            black_box(branches.fold(0, u32::wrapping_add));
        }
        black_box(slots);
    }
}
