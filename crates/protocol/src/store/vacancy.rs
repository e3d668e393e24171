//! Taking in a stretch of rows of which this node has few or none, as an empty disk does.
//!
//! One scan shows which it has. The others are then not looked for one by one, and do not push the clients' rows out of the cache.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cartwheel_ring::{KeyHash, Partition};

use super::{HashRange, RowId, Store, StoreUnavailable, layout};

/// With more rows than this in it, a stretch is not worth the scan.
const MAX_OCCUPIED: usize = 256;

pub(super) struct Vacancy {
    partition: Partition,
    stretch: HashRange,
    pub occupied: BTreeSet<KeyHash>,
}

impl Store {
    /// Makes merges into a stretch cheaper, until [`Self::forget_vacancy`].
    pub fn find_vacancy(
        &mut self,
        partition: Partition,
        stretch: HashRange,
    ) -> Result<(), StoreUnavailable> {
        let mut occupied = BTreeSet::new();
        self.scan_latest(partition, stretch, |row| {
            occupied.insert(*row.hash);
            match occupied.len() > MAX_OCCUPIED {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        self.vacancy = (occupied.len() <= MAX_OCCUPIED).then_some(Vacancy {
            partition,
            stretch,
            occupied,
        });
        Ok(())
    }

    pub fn forget_vacancy(&mut self) {
        self.vacancy = None;
    }

    /// Whether the key is known to have no row, and no slot that says so.
    #[inline]
    pub(super) fn is_vacant(&self, id: RowId) -> bool {
        self.vacancy.as_ref().is_some_and(|it| {
            it.partition == id.partition
                && it.stretch.contains(layout::position_in(&id.hash))
                && !it.occupied.contains(&id.hash)
                && self.keys.peek(id).is_none()
        })
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Lane, Row, Span};
    use cartwheel_ring::{Key, Space};

    use super::*;
    use crate::store::Parcel;
    use crate::store::memory::Memory;

    #[test]
    fn rows_that_fill_a_vacancy_replace_nothing_and_stay_out_of_the_cache() {
        let key = |name: &str| Key::new(Space::Cart, name.as_bytes()).unwrap();
        let add = |store: &mut Store, name: &str, item: &str, start: u64| {
            let (lane, end) = (Lane(1), start + 1);
            let row = Row::live(item.as_bytes(), Span { lane, start, end });
            let parcel = Parcel::bare(key(name), row.encode().into());
            store.merge(&parcel, &row).unwrap();
        };
        let disk = Memory::default();
        let mut store = disk.open();
        store.adopt(
            store
                .recovery(1 << 20, crate::message::Id(0))
                .run(Box::new(disk.clone())),
        );
        add(&mut store, "synced", "mug", 0);
        disk.sync(&mut store, 0);
        add(&mut store, "unsynced", "mug", 0);
        store.keys.clear();
        assert!(store.row(&key("read")).unwrap().is_empty());

        store.find_vacancy(Partition(0), HashRange::ALL).unwrap();
        add(&mut store, "twice", "mug", 0);
        assert!(store.keys.peek(store.id_of(&key("twice"))).is_none());
        add(&mut store, "read", "mug", 0);
        for name in ["synced", "unsynced", "read", "twice"] {
            add(&mut store, name, "pen", 1);
            let row = store.row(&key(name)).unwrap();
            assert!(row.has_line(b"mug") && row.has_line(b"pen"), "{name}");
        }
        assert_eq!(store.row_count(Partition(0)), 4);
    }

    #[test]
    fn a_deleted_cart_that_fills_a_vacancy_stays_deleted_and_counts_once() {
        let (disk, key) = (Memory::default(), Key::new(Space::Cart, b"sold").unwrap());
        let mut store = disk.open();
        let (lane, start, end) = (Lane(1), 0, 1);
        let add = Row::live(b"mug", Span { lane, start, end });
        let delete = Row::killing([Span { lane, start, end }]);

        store.find_vacancy(Partition(0), HashRange::ALL).unwrap();
        for (key, row) in [(store.nameless(&key), delete), (key.clone(), add)] {
            let parcel = Parcel::bare(key, row.encode().into());
            store.merge(&parcel, &row).unwrap();
        }
        assert!(!store.row(&key).unwrap().has_line(b"mug"));
        assert_eq!(store.row_count(Partition(0)), 1);
    }
}
