//! Merging rows and their receipts into this node's copies, whoever has brought them.

use cartwheel_causal::{Row, Taking};
use cartwheel_ring::Key;

use super::Turn;
use crate::expiry::{Evidence, Witness};
use crate::idempotency::Receipts;
use crate::store::{Merged, Parcel, StoreUnavailable};

impl Turn<'_> {
    /// This node's evidence for a read.
    #[inline]
    pub fn witness(&self, evidence: Evidence) -> Option<Box<Witness>> {
        let run = self.run;
        (evidence != Evidence::None).then(|| {
            Box::new(Witness {
                clock: self.own_clock(),
                run,
            })
        })
    }

    /// Merges a parcel into this node's copy. A node keeps whatever it is sent, owner or not, and
    /// hands on later what is not its own.
    pub fn keep(&mut self, parcel: &Parcel, row: &Row) -> Result<Merged, StoreUnavailable> {
        let aliases = self.file_new_receipts(parcel)?;
        self.merge(parcel, row, &aliases)
    }

    /// The second half of [`Self::keep`]. The copy has the `aliases` already, unless a twin's dot was issued twice: it has then
    /// dropped them, and the other twin must move with them.
    pub fn merge(
        &mut self,
        parcel: &Parcel,
        row: &Row,
        aliases: &Row,
    ) -> Result<Merged, StoreUnavailable> {
        let paired = (!aliases.is_empty()).then(|| row.merge(aliases));
        let merged =
            self.store
                .merge_at(self.settings.level, parcel, paired.as_ref().unwrap_or(row))?;
        for it in merged.set_aside.iter().filter(|it| !it.was_stored) {
            self.store.note_lack(it.edit, self.me);
        }
        self.counters.dot_collisions += u64::from(merged.had_collision);
        self.partitions.note_rows(self.partition_of(&parcel.key));
        Ok(merged)
    }

    /// The first half of [`Self::keep`]. On a hot cart, most of the receipts that a read or a pull brings have come meanwhile.
    pub fn file_new_receipts(&mut self, parcel: &Parcel) -> Result<Row, StoreUnavailable> {
        if parcel.receipts.is_empty() {
            return Ok(Row::default());
        }
        let new = (parcel.receipts.dots()).without(self.store.row(&parcel.key)?.receipts());
        self.file_receipts(&parcel.key, &parcel.receipts.only(&new))
    }

    /// Gives the aliases between the receipts and their twins, which the copy then has.
    pub fn file_receipts(
        &mut self,
        key: &Key,
        receipts: &Receipts,
    ) -> Result<Row, StoreUnavailable> {
        if receipts.values().is_empty() {
            return Ok(Row::default());
        }
        let aliases = self.store.file_receipts(key, receipts)?;
        if !aliases.is_empty() {
            let note = Taking::noting_twins(&*self.store.row(key)?, &aliases);
            let merged = self.keep_bare(key, &aliases.merge(&note))?;
            self.counters.twins_aliased += u64::from(merged.changed);
        }
        Ok(aliases)
    }

    /// Whether a row that was sent unasked comes with all of its receipts that this node lacks.
    pub fn has_receipts_for(
        &mut self,
        parcel: &Parcel,
        row: &Row,
    ) -> Result<bool, StoreUnavailable> {
        let left_out = row.receipts().without(&parcel.receipts.dots());
        Ok(left_out.is_empty() || self.store.row(&parcel.key)?.receipts().includes(&left_out))
    }

    /// Merges a row that needs no values: a cart's, or one in which nothing is live.
    pub fn keep_bare(&mut self, key: &Key, row: &Row) -> Result<Merged, StoreUnavailable> {
        self.keep(&Parcel::bare(key.clone(), row.encode().into()), row)
    }
}
