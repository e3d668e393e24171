//! A hash table of rows' ids, in which a lookup takes one line of the processor's cache, and that is known from the id alone.
//!
//! So a batch's lines can all be fetched ahead. A general table reads its control bytes first, and does not say where they are.

use cartwheel_causal::prefetch;

use super::RowId;

const LEAST_PLACES: usize = 8;

/// A value that has its own id. The default has none.
pub(super) trait Identified: Default {
    fn id(&self) -> Option<RowId>;
}

/// A value lies at the first place that was free, from its id's own on. At most five in eight are taken.
#[derive(Default)]
pub(super) struct SlotTable<T> {
    places: Vec<T>,
    len: usize,
}

impl<T: Identified> SlotTable<T> {
    /// No client can predict the end of a key's hash, and no cursor shows it.
    #[inline]
    fn own_place(&self, id: RowId) -> usize {
        let end = u64::from_le_bytes(*id.hash.last_chunk().expect("it has 12 bytes"));
        let mixed = end.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(mixed) * self.places.len() as u128) >> 64) as usize
    }

    /// Its place, or else the one that it would take.
    #[inline]
    fn find(&self, id: RowId) -> Result<usize, usize> {
        let mut place = self.own_place(id);
        while let Some(found) = self.places.get(place).and_then(T::id) {
            if found == id {
                return Ok(place);
            }
            place += 1;
            if place == self.places.len() {
                place = 0;
            }
        }
        Err(place)
    }

    #[inline]
    pub fn prefetch(&self, id: RowId) {
        let from_its_own = self.places[self.own_place(id)..].iter();
        from_its_own.take(2).for_each(prefetch);
    }

    #[inline]
    pub fn get(&self, id: RowId) -> Option<&T> {
        Some(&self.places[self.find(id).ok()?])
    }

    #[inline]
    pub fn get_mut(&mut self, id: RowId) -> Option<&mut T> {
        let place = self.find(id).ok()?;
        Some(&mut self.places[place])
    }

    /// Its id must be new.
    pub fn insert(&mut self, value: T) -> &mut T {
        if 8 * (self.len + 1) > 5 * self.places.len() {
            self.rebuild(self.places.len() / 2 * 3, |_| true);
        }
        self.place(value)
    }

    fn place(&mut self, value: T) -> &mut T {
        let id = value.id().expect("it is no free place");
        let place = self.find(id).expect_err("its id is new");
        self.len += 1;
        self.places[place] = value;
        &mut self.places[place]
    }

    /// It leaves room for as many again, if it has that.
    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        let kept = self.values().filter(|it| is_kept(it)).count();
        self.rebuild(self.places.len().min(4 * kept), is_kept);
    }

    fn rebuild(&mut self, places: usize, is_kept: impl Fn(&T) -> bool) {
        let free = std::iter::repeat_with(T::default).take(places.max(LEAST_PLACES));
        let old = std::mem::replace(&mut self.places, free.collect());
        self.len = 0;
        let kept = old
            .into_iter()
            .filter(|it| it.id().is_some() && is_kept(it));
        kept.for_each(|it| _ = self.place(it));
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.places.iter().filter(|it| it.id().is_some())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use cartwheel_ring::Partition;

    use super::*;

    impl Identified for Option<(RowId, u32)> {
        fn id(&self) -> Option<RowId> {
            self.map(|it| it.0)
        }
    }

    /// Ids that differ only in their partitions want the same place.
    #[test]
    fn it_agrees_with_an_ordinary_map() {
        let (mut table, mut model) = (SlotTable::<Option<_>>::default(), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for value in 0..50_000 {
            let (partition, hash) = (Partition(rng.u16(..4)), [rng.u8(..); 12]);
            let id = RowId { partition, hash };
            table.prefetch(id);
            let found = table.get(id).and_then(|it| Some(it.as_ref()?.1));
            assert_eq!(found, model.insert(id, value));
            match table.get_mut(id) {
                Some(old) => *old = Some((id, value)),
                None => _ = table.insert(Some((id, value))),
            }
            if rng.u32(..500) == 0 {
                let oldest = value.saturating_sub(rng.u32(..600));
                table.retain(|it| it.is_some_and(|it| it.1 > oldest));
                model.retain(|_, it| *it > oldest);
            }
            assert_eq!(table.values().count(), model.len());
        }
    }
}
