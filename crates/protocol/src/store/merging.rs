//! Merging a delta, or another copy, into a stored row.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Absorbed, Dot, Row};
use cartwheel_expiry::Epitaph;
use cartwheel_expiry::records::DESTROYED;
use cartwheel_ring::{Key, Space};

use super::{Digest, Parcel, SetAside, Store, StoreUnavailable, layout, values_among};
use crate::expiry::{falls_due, is_involved};

type Values = Vec<(Dot, Bytes)>;

/// A copy, after a merge.
pub(crate) struct Merged {
    pub row: Arc<Row>,
    pub changed: bool,
    /// The two rows had different writes under the same dots, and those now have others.
    pub had_collision: bool,
    pub set_aside: Vec<SetAside>,
}

impl Store {
    /// `incoming` is the parcel's row, as [`Parcel::open`] gave it. Its receipts must have been [filed](Self::file_receipts).
    pub fn merge(&mut self, parcel: &Parcel, incoming: &Row) -> Result<Merged, StoreUnavailable> {
        self.merge_at(crate::Level::NEWEST, parcel, incoming)
    }

    /// The same, storing an object only in a form of that level.
    pub fn merge_at(
        &mut self,
        level: crate::Level,
        parcel: &Parcel,
        incoming: &Row,
    ) -> Result<Merged, StoreUnavailable> {
        let (key, id) = (&parcel.key, self.id_of(&parcel.key));
        let is_vacant = self.is_vacant(id);
        let (before, old): (Digest, _) = if is_vacant {
            Default::default()
        } else {
            let slot = self.slot(id)?;
            (slot.digest(), slot.row().clone())
        };
        let is_a_page = key.space() == Space::Object;
        let page = is_a_page.then(|| incoming.as_page_for(&old));
        let incoming = page.as_ref().unwrap_or(incoming);
        // Repair may bring news of deaths without the name, which this copy must keep for what is still live.
        let named = (!key.has_name()).then(|| self.with_name(key)).transpose()?;
        let key = named.as_ref().unwrap_or(key);
        let object = is_a_page
            .then(|| self.merged_object(level, parcel, &old, incoming))
            .transpose()?;
        let set_aside = match old.may_strand(incoming) {
            true => self.set_aside_stranded(level, (before, &old), (parcel, incoming))?,
            false => Vec::new(),
        };

        // Nothing fails from here on. The row changes in place, unless something still has it as it was.
        let is_indexed = [&*old, incoming]
            .iter()
            .any(|it| is_involved(it) || it.has_claims());
        let old_dues = is_indexed.then(|| falls_due(&old));
        let may_have_expired = old.last_field().max(incoming.last_field()) >= Some(DESTROYED);
        // Only its name tells that a row is an object's.
        let (is_object, is_listed) = (key.space() == Space::Object, self.feed.wants(is_vacant));
        let mut unslotted;
        let shared = match self.keys.decoded_mut(id).filter(|it| Arc::ptr_eq(it, &old)) {
            Some(in_its_slot) => in_its_slot,
            None => {
                unslotted = old.clone();
                &mut unslotted
            }
        };
        let old = (is_object || may_have_expired).then_some(old);
        let row = Arc::make_mut(shared);
        let (
            Absorbed {
                mut changed,
                had_collision,
            },
            moved,
        ) = match object {
            Some((merged, had_collision, moved)) => {
                let merged = merged.with_receipts(row.receipts().clone());
                let changed = std::mem::replace(row, merged) != *row;
                (
                    Absorbed {
                        changed,
                        had_collision,
                    },
                    moved,
                )
            }
            None => (row.absorb(incoming), Vec::new()),
        };
        if changed
            && self.feed.level >= Some(crate::Level::V13)
            && let Some(epitaph) = old.as_deref().and_then(Epitaph::of_an_old_sweep)
        {
            row.merge_in(&epitaph.saving());
        }
        if let Some(epitaph) = Epitaph::owed_by(row) {
            row.merge_in(&epitaph.saving());
            changed = true;
        }
        if let Some(mark) = row.sale_mark_owed() {
            row.merge_in(&mark);
            changed = true;
        }
        if !(row.receipts().is_empty() && incoming.receipts().is_empty()) {
            let receipts = row.receipts().or(&parcel.receipts.dots());
            changed |= receipts != *row.receipts();
            *row = std::mem::take(row).with_receipts(receipts);
            self.has_receipts = true;
        }
        let row = shared.clone();
        if !changed {
            return Ok(Merged {
                row,
                changed,
                had_collision,
                set_aside,
            });
        }
        if let Some(old_dues) = old_dues {
            self.index_merge(key, (&old_dues, old.as_deref()), &row);
        }
        if is_listed {
            self.list_change((key, id), old.as_ref(), &row);
        }
        if let Some(old) = old.as_ref().filter(|_| is_object) {
            self.replace_values(key, parcel.values.iter().chain(&moved), old, &row);
        }
        let digest = self.put_row((key, id), before, row.clone(), !is_vacant);
        self.changes.note(id, digest, self.staging.filling_batch());
        self.causes.note_change(id);
        Ok(Merged {
            row,
            changed: true,
            had_collision,
            set_aside,
        })
    }

    /// Also says whether there was a collision, and gives the values that it moves.
    fn merged_object(
        &mut self,
        level: crate::Level,
        parcel: &Parcel,
        old: &Row,
        incoming: &Row,
    ) -> Result<(Row, bool, Values), StoreUnavailable> {
        let (mut row, mut had_collision) = old.merge_keeping_both(incoming);
        let mut moved = Vec::new();
        let rehashed = self.with_hashes_of_rivals(parcel, old, incoming, had_collision)?;
        if let Some((old, incoming)) = &rehashed {
            (row, had_collision) = old.merge_keeping_both(incoming);
            moved = self.moved_values(parcel, old, incoming)?;
        }
        row = row.bounding_hashes();
        if level < crate::Level::V13 {
            row = row.without_sums();
        }
        Ok((row.tidied(), had_collision, moved))
    }

    /// The values of the versions on either side that a collision moves, each with its new dot.
    fn moved_values(
        &mut self,
        parcel: &Parcel,
        old: &Row,
        incoming: &Row,
    ) -> Result<Values, StoreUnavailable> {
        let mut moved = self.stored_values(&parcel.key, &old.versions_moved_by(incoming))?;
        moved.extend(values_among(
            &parcel.values,
            &incoming.versions_moved_by(old),
        ));
        Ok(moved)
    }

    /// The values of stored versions that move, each with its new dot.
    pub(super) fn stored_values(
        &mut self,
        key: &Key,
        moves: &[(Dot, Dot)],
    ) -> Result<Values, StoreUnavailable> {
        let (key, mut values) = (self.nameless(key), Vec::new());
        for &(from, to) in moves {
            let value = self.staging.get(&layout::value(&self.layout, &key, from))?;
            let value = value.ok_or_else(|| self.staging.damaged("a live version has no value"))?;
            values.push((to, value));
        }
        Ok(values)
    }

    /// An object's values lie beside its row, one entry each, so a put costs the same however many
    /// siblings there are.
    pub(super) fn replace_values<'a>(
        &mut self,
        key: &Key,
        values: impl IntoIterator<Item = &'a (Dot, Bytes)>,
        old: &Row,
        new: &Row,
    ) {
        let key = &self.nameless(key);
        for dot in old
            .live_beyond(new)
            .into_iter()
            .flat_map(|span| span.dots())
        {
            self.staging
                .set(layout::value(&self.layout, key, dot), None);
        }
        let born = new.live_beyond(old);
        for (dot, value) in values {
            let at = born.partition_point(|span| span.bound() <= *dot);
            if born.get(at).is_some_and(|span| span.first() <= *dot) {
                self.staging
                    .set(layout::value(&self.layout, key, *dot), Some(value.clone()));
            }
        }
    }
}
