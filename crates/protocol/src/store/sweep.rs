//! Labels that the row does not use: those that have arrived ahead of it, and those whose dots have moved on.
//!
//! Clearing a cart of a million fields changes only its row, and notes which labels may now be garbage. The sweep
//! then deletes a few at a time. The note is on the disk, so a restart leaks nothing.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cartwheel_causal::{Field, Kind, LabelSet, Row};
use cartwheel_ring::Key;

use super::labels::{ENTRY_COST, Indexed};
use super::{Store, StoreUnavailable, layout};

/// One step of the sweep reads about this many bytes of labels.
const STEP_BYTES: usize = 64 << 10;
const ROOM_PER_RUN: usize = 4;

/// For each of some carts, which labels are on the disk beyond those that its row calls for.
#[derive(Default)]
pub(super) struct SpareLabels {
    /// Stored for a row that is still to come. The sweep leaves these carts alone.
    arrived: BTreeMap<Key, LabelSet>,
    /// To be deleted, except those that the row turns out to need.
    suspects: BTreeMap<Key, LabelSet>,
}

/// One step of the sweep, in one cart.
struct Search<'a> {
    key: &'a Key,
    needed: LabelSet,
    garbage: Vec<(Field, Indexed)>,
    room: usize,
}

impl Store {
    /// Stores labels that the row does not call for yet, so that a stripped row that does can be merged.
    pub fn keep_labels(&mut self, key: &Key, labels: &LabelSet) -> Result<(), StoreUnavailable> {
        let new = labels.without(&self.labels_not_needed(key)?);
        self.put_labels(key, &new, None)?;
        let new = LabelSet::of(new.runs().map(|run| run.to_row().nameless()));
        // The row may never come.
        self.suspect_garbage(key, &new);
        let arrived = self.spare.arrived.entry(key.clone()).or_default();
        *arrived = arrived.union(&new);
        Ok(())
    }

    /// The labels that the row has no further use for or has already, and those that are kept for a row to come.
    pub fn labels_not_needed(&mut self, key: &Key) -> Result<LabelSet, StoreUnavailable> {
        let passed = self.row(key)?.labels_passed();
        let kept = self.spare.arrived.get(key).into_iter().chain(self.set_aside.get(key));
        Ok(kept.fold(passed, |all, kept| all.union(kept)))
    }

    /// Whether some of a cart's labels are kept for a row other than the stored one.
    fn has_row_to_come(&self, key: &Key) -> bool {
        self.spare.arrived.contains_key(key) || self.set_aside.contains_key(key)
    }

    /// Whether the stored row would have all its labels on the disk after `incoming` was merged into it.
    pub fn has_labels_for(&mut self, key: &Key, incoming: &Row) -> Result<bool, StoreUnavailable> {
        Ok(!incoming.lacks_labels()
            || incoming.missing_labels().without(&self.labels_not_needed(key)?).is_empty())
    }

    /// No more rows are expected for the labels that have arrived, so any that are still unused may go.
    pub fn stop_awaiting_row(&mut self, key: &Key) {
        self.spare.arrived.remove(key);
    }

    /// Stores the labels that a merge has made a row need, which are in `incoming` unless they have arrived before it,
    /// and notes those that it needs no longer. If it fails it has changed nothing.
    pub(super) fn replace_labels(
        &mut self,
        key: &Key,
        incoming: &Row,
        old: &Row,
        new: &Row,
    ) -> Result<(), StoreUnavailable> {
        let [before, after] = [old, new].map(Row::missing_labels);
        let needed = (!self.has_row_to_come(key)).then_some(&after);
        self.put_labels(key, &incoming.detached_labels().within(&after).without(&before), needed)?;
        self.suspect_garbage(key, &before.without(&after));
        Ok(())
    }

    pub(super) fn suspect_garbage(&mut self, key: &Key, labels: &LabelSet) {
        if !labels.is_empty() {
            let suspects = self.spare.suspects.get(key).map(|suspects| suspects.union(labels));
            self.set_suspects(key, suspects.unwrap_or_else(|| labels.clone()));
        }
    }

    fn set_suspects(&mut self, key: &Key, labels: LabelSet) {
        let encode = || postcard::to_stdvec(&labels).expect("a note can be written to memory").into();
        self.staging.set(layout::garbage(key), (!labels.is_empty()).then(encode));
        match labels.is_empty() {
            true => self.spare.suspects.remove(key),
            false => self.spare.suspects.insert(key.clone(), labels),
        };
    }

    pub(super) fn restore_suspects(&mut self) -> Result<(), StoreUnavailable> {
        // A note that makes no sense costs only space.
        self.staging.scan_all(layout::GARBAGE, |entry, labels| {
            self.spare.suspects.extend(Key::from_bytes(&entry[1..]).zip(postcard::from_bytes(labels).ok()));
            Some(())
        })
    }

    /// Whether [`Self::sweep`] has anything to do.
    pub fn has_garbage(&self) -> bool {
        self.next_to_sweep().is_some()
    }

    fn next_to_sweep(&self) -> Option<&Key> {
        self.spare.suspects.keys().find(|key| !self.has_row_to_come(key))
    }

    /// How many carts have labels that are waiting for the sweep.
    pub fn carts_to_sweep(&self) -> usize {
        self.spare.suspects.len()
    }

    /// One step. It adds to `deleted` even if it then fails.
    pub fn sweep(&mut self, deleted: &mut usize) -> Result<(), StoreUnavailable> {
        let mut room = STEP_BYTES;
        while room > 0 && self.has_room() {
            let Some(key) = self.next_to_sweep().cloned() else { break };
            *deleted += self.sweep_cart(&key, &mut room)?;
            self.mark_progress();
            room = room.saturating_sub(ENTRY_COST);
        }
        Ok(())
    }

    fn sweep_cart(&mut self, key: &Key, room: &mut usize) -> Result<usize, StoreUnavailable> {
        let needed = self.row(key)?.missing_labels();
        let suspects = self.spare.suspects[key].without(&needed);
        // A step walks both, so in a cart that is full of holes it does as much again to be worth that.
        let extra_room = ROOM_PER_RUN * (needed.run_count() + suspects.run_count());
        let mut search = Search { key, needed, garbage: Vec::new(), room: *room + extra_room };
        let rest = LabelSet {
            live: self.find_garbage(&mut search, Kind::Units, &suspects.live)?,
            superseded: self.find_garbage(&mut search, Kind::Superseded, &suspects.superseded)?,
        };

        *room = search.room.min(*room);

        let mut indexes = self.indexes(key, search.garbage.iter().map(|(field, _)| &field[..]))?;
        for (field, entry) in &search.garbage {
            self.staging.set(entry.on_disk(key), None);
            indexes.entry(field.clone()).or_default().retain(|other| other != entry);
        }
        self.put_indexes(key, indexes);
        // Progress is not written down, as the note may be long. Looking again after a restart does no harm.
        match rest.is_empty() {
            true => self.set_suspects(key, rest),
            false => _ = self.spare.suspects.insert(key.clone(), rest),
        }
        Ok(search.garbage.len())
    }

    /// Looks at the entries for `dots`, which are at the stage of that kind of label. Returns those that it had no room for.
    fn find_garbage(&mut self, search: &mut Search, kind: Kind, dots: &Row) -> Result<Row, StoreUnavailable> {
        let Search { key, needed, garbage, room } = search;
        for span in dots.spans() {
            if *room == 0 {
                return Ok(dots.starting_at(span.first()));
            }
            let mut rest = None;
            self.scan_labels(key, kind, span, |found, label| {
                *room = room.saturating_sub(label.label_bytes().max(ENTRY_COST));
                if found.span.start < span.end && !needed.touches(kind, found.span) {
                    garbage.extend(label.detached_runs().map(|run| (run.field().into(), found)));
                }
                let has_more = found.span.end < span.end;
                rest = (has_more && *room == 0).then_some(found.span.bound());
                if has_more && *room > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            if let Some(rest) = rest {
                return Ok(dots.starting_at(rest));
            }
            *room = room.saturating_sub(4 * ENTRY_COST);
        }
        Ok(Row::default())
    }
}
