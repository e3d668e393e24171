//! Merging rows and their receipts into this node's copies, whoever has brought them.

use std::cell::LazyCell;

use cartwheel_causal::{Dots, Row, Taking, Weight};
use cartwheel_ring::{Key, Partition};
use smallvec::SmallVec;

use super::{Standing, Turn};
use crate::expiry::{Evidence, Witness};
use crate::idempotency::{Receipt, Receipts};
use crate::store::{Merged, Parcel, StoreUnavailable};

/// So many spans and tags are left alone.
const FEW_BURIALS: usize = 24;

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
        let (all, copy) = (parcel.receipts.dots(), self.store.row(&parcel.key)?);
        let new = all
            .meets(copy.receipts())
            .then(|| all.without(copy.receipts()));
        drop(copy);
        match new {
            Some(new) => self.file_receipts(&parcel.key, &parcel.receipts.only(&new)),
            None => self.file_receipts(&parcel.key, &parcel.receipts),
        }
    }

    /// An edit's context brings up to sixteen receipts, and those that this copy has met their twins as they came. A dot may have
    /// been issued twice, so the values must be the same too. The write's own is filed regardless, for the aliases of its dots.
    pub fn file_receipts_of_a_write(
        &mut self,
        Parcel { key, receipts, .. }: &Parcel,
        delta: &Row,
    ) -> Result<Row, StoreUnavailable> {
        if receipts.is_empty() {
            return Ok(Row::default());
        }
        let id = self.store.id_of(key);
        let (copy, live) = (
            self.store.row(id)?,
            LazyCell::new(|| Dots::from_iter(delta.live_spans())),
        );
        let is_needed = |it: &&Receipt| {
            !copy.receipts().contains(it.dot) || it.is_among(&live) || !self.store.has_filed(id, it)
        };
        let needed = SmallVec::<[_; 2]>::from_iter(receipts.values().iter().filter(is_needed));
        drop(copy);
        match needed.len() == receipts.values().len() {
            true => self.file_receipts(key, receipts),
            false => {
                let needed = needed.into_iter().cloned().collect();
                self.file_receipts(key, &Receipts::new(needed, Dots::default()))
            }
        }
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
        let aliases = self
            .store
            .file_receipts(self.settings.level, key, receipts)?;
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

    pub fn reaches_most_owners(&self, partition: Partition) -> bool {
        let owners = self.view.ring().owners(partition);
        let in_reach = (owners.iter()).filter(|it| self.peers.link(**it) != Standing::Silent);
        in_reach.count() > owners.len() / 2
    }

    /// Takes the burials of this node's `row` for dead that have an attestation of some weight. Only an owner with its share of rows
    /// does, since a stand-in's owner may have such a dot live. Stand-ins get the result as they ask for the owners' rows.
    pub fn settle_burials(&mut self, key: &Key, row: &Row, least: Weight) {
        if row.burial_count() > FEW_BURIALS
            && let state = self.partitions.of(self.partition_of(key))
            && state.is_owner
            && state.has_moved_in()
        {
            let attested = row.attested_burials(least);
            let is_settled = !attested.is_empty() && self.keep_bare(key, &attested).is_ok();
            if is_settled {
                self.counters.burials_settled += 1;
                self.peers.arrears.note_settled(key, &attested);
            }
        }
    }

    /// Merges a row that needs no values: a cart's, or one in which nothing is live.
    pub fn keep_bare(&mut self, key: &Key, row: &Row) -> Result<Merged, StoreUnavailable> {
        self.keep(&Parcel::bare(key.clone(), row.encode().into()), row)
    }
}
