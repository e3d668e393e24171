//! Taking a write back out of this node's own copy, because its dots may have been issued twice.
//!
//! The rest of the row stays: it may hold saved writes that no other disk has.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Kind, Row};
use cartwheel_ring::{Key, Space};

use super::labels::Indexed;
use super::{Parcel, Store, StoreUnavailable};

/// The dots that one write has changed.
pub(crate) struct Footprint {
    pub key: Key,
    /// Its new dots.
    pub issued: Row,
    /// Those that it replaced or removed. Left as ended, they would end on every replica with nothing in their place.
    pub ended: Row,
}

impl Store {
    /// Makes a write's dots unseen, so that catching up brings back what the peers know of them. If it fails it has
    /// changed nothing.
    pub fn disown(&mut self, Footprint { key, issued, ended }: &Footprint) -> Result<(), StoreUnavailable> {
        let before = self.encoded_row(key)?;
        let old = self.decode(key, &before)?;
        let row = old.disowning(&issued.merge(ended));
        if key.space() == Space::Object {
            self.replace_values(&Parcel::bare(key.clone(), Bytes::new()), &old, &row);
        } else if old.has_detached_dots() {
            self.discard_labels(key, issued)?;
            self.suspect_garbage(key, &old.missing_labels().without(&row.missing_labels()));
        }
        let after = if row.is_empty() { Bytes::new() } else { row.encode().into() };
        self.replace(key, &before, after);
        Ok(())
    }

    /// Deletes the labels of some dots without waiting for the sweep, which would keep any whose dots came back
    /// meanwhile. These may be wrong for their dots. An entry that has other dots too is cut down to those.
    fn discard_labels(&mut self, key: &Key, dots: &Row) -> Result<(), StoreUnavailable> {
        let mut touched = BTreeMap::new();
        for span in dots.spans().filter(|span| span.lane.is_detached()) {
            for kind in [Kind::Units, Kind::Superseded] {
                self.scan_labels(key, kind, span, |entry, label| {
                    if entry.span.start >= span.end {
                        return ControlFlow::Break(());
                    }
                    touched.insert(entry.on_disk(key), (entry, label));
                    ControlFlow::Continue(())
                })?;
            }
        }
        let runs = touched.values().flat_map(|(_, label)| label.detached_runs());
        let mut indexes = self.indexes(key, runs.map(|run| run.field()))?;

        for (entry, label) in touched.values() {
            self.staging.set(entry.on_disk(key), None);
            indexes.values_mut().for_each(|index| index.retain(|other| other != entry));
            for run in label.without(dots).detached_runs() {
                let rest = Indexed { span: run.span, kind: run.kind() };
                self.staging.set(rest.on_disk(key), Some(run.to_row().encode().into()));
                indexes.entry(run.field().into()).or_default().push(rest);
            }
        }
        self.put_indexes(key, indexes);

        // What was kept for another row may have been among them.
        self.stop_awaiting_row(key);
        let is_cut = |kept: &Row| kept.without(dots) != *kept;
        if self.set_aside.get(key).is_some_and(|kept| is_cut(&kept.live) || is_cut(&kept.superseded)) {
            self.drop_remnant(key);
        }
        Ok(())
    }
}
