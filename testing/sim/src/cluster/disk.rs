//! A disk in memory, which takes every liberty that the [`Disk`] seam allows.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Edit, Fill, TryError, Visitor};
use fastrand::Rng;

pub type Entries = BTreeMap<Bytes, Bytes>;

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct VirtualDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// What reads see, which may include the batch in flight.
    entries: Entries,
    in_flight: Option<InFlight>,
    is_unreadable: bool,
    is_short_of_room: bool,
    is_salvaged: bool,
    has_unread_files: bool,
    /// The keys that batches have named since [`VirtualDisk::take_touched`]. None if any may have changed.
    touched: Option<Vec<Bytes>>,
}

enum InFlight {
    Hidden(Batch),
    /// Readable before it is synced, with what it replaced.
    Showing(Vec<(Bytes, Option<Bytes>)>),
}

impl VirtualDisk {
    pub fn holding(entries: Entries, is_salvaged: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            entries,
            is_salvaged,
            ..State::default()
        })))
    }

    pub fn begin(&self, batch: Batch, shows_early: bool) {
        let state = &mut *self.state();
        assert!(state.in_flight.is_none(), "two batches are in flight");
        for edit in &batch.edits {
            match (edit, &mut state.touched) {
                (Edit::Put { key, .. } | Edit::Delete { key }, Some(touched)) => {
                    touched.push(key.clone())
                }
                _ => state.touched = None,
            }
        }
        state.in_flight = Some(match shows_early {
            true => InFlight::Showing(apply(&mut state.entries, batch)),
            false => InFlight::Hidden(batch),
        });
    }

    /// The keys of the entries that may have changed since this was last called. None if any may have.
    pub fn take_touched(&self) -> Option<Vec<Bytes>> {
        self.state().touched.replace(Vec::new())
    }

    pub fn is_writing(&self) -> bool {
        self.state().in_flight.is_some()
    }

    /// Ends the batch in flight: all of it is on disk, or none.
    pub fn end(&self, lands: bool) {
        let state = &mut *self.state();
        // The first batch after a salvage holds the node's repairs.
        state.is_salvaged &= !lands;
        match state.in_flight.take() {
            Some(InFlight::Hidden(batch)) if lands => drop(apply(&mut state.entries, batch)),
            Some(InFlight::Showing(replaced)) if !lands => undo(&mut state.entries, &replaced),
            _ => {}
        }
    }

    /// What would survive a power cut now.
    pub fn synced(&self) -> Entries {
        let state = self.state();
        let mut entries = state.entries.clone();
        if let Some(InFlight::Showing(replaced)) = &state.in_flight {
            undo(&mut entries, replaced);
        }
        entries
    }

    /// What a salvage might leave: each entry missing, or as it was in `older`, by the given chance.
    pub fn salvage(&self, older: &Entries, chance: f64, rng: &mut Rng) -> Self {
        let mut entries = self.synced();
        entries.retain(|_, _| rng.f64() >= chance);
        let stale = older.iter().filter(|_| rng.f64() < chance);
        entries.extend(stale.map(|(key, value)| (key.clone(), value.clone())));
        Self::holding(entries, true)
    }

    pub fn is_unreadable(&self) -> bool {
        self.state().is_unreadable
    }

    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.state().is_unreadable = is_unreadable;
    }

    pub fn set_short_of_room(&self, is_short: bool) {
        self.state().is_short_of_room = is_short;
    }

    pub fn set_unread_files(&self, are_kept: bool) {
        self.state().has_unread_files = are_kept;
    }

    /// Reads as the ledger does, whatever trouble the node is having.
    pub fn look<T>(&self, read: impl FnOnce(&dyn Disk) -> T) -> T {
        let was_unreadable = std::mem::take(&mut self.state().is_unreadable);
        let result = read(self);
        self.set_unreadable(was_unreadable);
        result
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a run ends at its first panic")
    }

    fn check(&self) -> Result<(), DiskError> {
        match self.state().is_unreadable {
            true => Err(DiskError::Failed("simulated".into())),
            false => Ok(()),
        }
    }
}

impl Disk for VirtualDisk {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        Ok(self.get(key)?)
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        Ok(self.scan(from, until, visit)?)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.check()?;
        Ok(self.state().entries.get(key).cloned())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.check()?;
        let state = self.state();
        let entries = state
            .entries
            .range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let _ = entries
            .take_while(|(key, _)| *key < until)
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    /// The batch in flight goes over them, whether or not it lands.
    fn fill(&self, fill: &Fill) -> Result<(), DiskError> {
        self.check()?;
        let state = &mut *self.state();
        let notes = fill.notes.iter().map(|key| (*key, &[][..]));
        let all = fill.entries.iter().copied().chain(notes);
        for (key, value) in all.filter(|_| (fill.is_wanted)()) {
            let [key, value] = [key, value].map(Bytes::copy_from_slice);
            let is_shown = |(it, _): &(Bytes, _)| *it == key;
            if !matches!(&state.in_flight, Some(InFlight::Showing(it)) if it.iter().any(is_shown)) {
                state.entries.entry(key).or_insert(value);
            }
        }
        state.touched = None;
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        self.state().is_salvaged
    }

    fn is_full(&self) -> bool {
        self.state().is_short_of_room
    }

    fn has_unread_files(&self) -> bool {
        self.state().has_unread_files
    }
}

fn apply(entries: &mut Entries, batch: Batch) -> Vec<(Bytes, Option<Bytes>)> {
    let mut replaced = Vec::with_capacity(batch.edits.len());
    for edit in batch.edits {
        match edit {
            Edit::Put { key, value } => replaced.push((key.clone(), entries.insert(key, value))),
            Edit::Delete { key } => replaced.push((key.clone(), entries.remove(&key))),
            Edit::DeleteRange { from, until } => {
                replaced.extend(
                    entries
                        .extract_if(from..until, |_, _| true)
                        .map(|(key, old)| (key, Some(old))),
                );
            }
        }
    }
    replaced
}

fn undo(entries: &mut Entries, replaced: &[(Bytes, Option<Bytes>)]) {
    for (key, old) in replaced.iter().rev() {
        match old {
            Some(value) => entries.insert(key.clone(), value.clone()),
            None => entries.remove(key),
        };
    }
}
