//! What the change feed keeps beside each commit of the [log of changed keys](super::changes).
//!
//! That log knows a key only by its hash, and a row loses its name with its last line. So while the feed has a reader, each batch
//! also lists the names of its carts, and what those held that expired. With no reader nothing is written.
//!
//! An entry's place says how many bytes came before it. It has its commit's name, which no older or newer disk has used.

mod fate;
#[cfg(test)]
mod model;
#[cfg(test)]
pub(super) mod stories;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_disk::{Disk, DiskError, Edit};
use cartwheel_expiry::Epitaph;
use cartwheel_ring::{Key, Space};
use serde::{Deserialize, Serialize};

pub use self::fate::{End, Fate};
use super::{RowId, Store, StoreUnavailable, layout};
use crate::Level;

/// An entry ends with whichever comes first. A reader decodes all of one to get any of its changes.
const CHANGES_PER_ENTRY: usize = 64;
const ENOUGH_ENTRY_BYTES: usize = 64 << 10;
/// What a new process keeps in memory, until it hears whether there is a reader. With more, its log begins with a gap.
const MAX_HELD_BYTES: usize = 4 << 20;
/// Leavers' changes are filed by stretches of so many places, and then by time. So they can go with their entries, or by their own age.
const STRETCH: u64 = 32 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct FeedEntry {
    pub name: u32,
    /// By this node's clock.
    pub time: Timestamp,
    pub changes: Vec<(Key, Fate)>,
}

/// The entries lie in `start..end`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedExtent {
    pub start: u64,
    pub end: u64,
    /// The place and name of the last.
    pub head: (u64, u32),
    /// They have every change since a start of the process.
    pub is_whole: bool,
    /// When the last reader will have been away too long.
    pub wanted_until: Timestamp,
}

#[derive(Default)]
pub struct FeedLog {
    /// With the batch in flight. `None` unless it is recording.
    written: Option<FeedExtent>,
    in_flight: Option<FeedExtent>,
    synced: Option<FeedExtent>,
    /// It is not recording, but keeps `filling` in case it begins to.
    is_holding: bool,
    filling: Vec<(Key, Fate)>,
    /// The size of that, and of the entries in the batch in flight.
    filling_bytes: usize,
    in_flight_bytes: usize,
    owes_an_entry: bool,
    /// The bytes that `filling` has filed apart. They take up places too.
    inherited_bytes: u64,
    pub(crate) clock: Timestamp,
    /// The rows that a new owner copies are no news.
    pub(crate) has_moved_in: bool,
    /// The one in force, once it has been told.
    pub(crate) level: Option<Level>,
    /// How long a change is kept.
    pub(crate) retention: Duration,
    /// This node is leaving, and another has the changes before this place.
    pub(crate) bequeathed_until: u64,
}

impl FeedLog {
    /// The part that is on disk, if it is recording.
    pub fn extent(&self) -> Option<FeedExtent> {
        self.synced
    }

    pub fn is_recording(&self) -> bool {
        self.written.is_some()
    }

    /// Whether changes would be lost if this node left now.
    pub fn awaits_an_heir(&self) -> bool {
        let has_more = |it: FeedExtent| self.bequeathed_until < it.end || !self.filling.is_empty();
        self.written.is_some_and(has_more)
    }

    /// Begins or ends keeping changes in memory. Recording then begins with those.
    pub(crate) fn hold(&mut self, holds: bool) {
        if !self.is_recording() {
            (self.is_holding, self.filling, self.filling_bytes) = (holds, Vec::new(), 0);
        }
    }

    #[inline]
    pub(crate) fn wants(&self, is_copied: bool) -> bool {
        (self.is_recording() || self.is_holding) && (self.has_moved_in || !is_copied)
    }

    fn note(&mut self, key: &Key, fate: Fate) {
        let fate = if key.has_name() { fate } else { Fate::Unlisted };
        self.filling_bytes += size_of::<(Key, Fate)>() + key.name().len() + fate.bytes();
        self.filling.push((key.clone(), fate));
        if self.filling_bytes > MAX_HELD_BYTES {
            self.hold(false);
        }
    }

    /// What it adds to the batches that have yet to be synced. An expiry is listed with its whole cart.
    pub(super) fn unsynced_bytes(&self) -> usize {
        (self.filling_bytes + self.in_flight_bytes) * usize::from(self.is_recording())
    }

    /// Adds the entries of a batch to its edits.
    pub(super) fn commit(&mut self, name: u32, edits: &mut Vec<Edit>) {
        let is_due = self.owes_an_entry || !self.filling.is_empty();
        let Some(extent) = self.written.as_mut().filter(|_| is_due) else {
            return;
        };
        self.filling.dedup();
        extent.end += std::mem::take(&mut self.inherited_bytes);
        let is_bequeathed = self.bequeathed_until == extent.end && self.filling.is_empty();
        let mut rest = std::mem::take(&mut self.filling).into_iter();
        self.in_flight_bytes = std::mem::take(&mut self.filling_bytes);
        while std::mem::take(&mut self.owes_an_entry) || rest.len() > 0 {
            let mut bytes = 0;
            let has_room = |(_, fate): &&(Key, Fate)| {
                let had_room = bytes < ENOUGH_ENTRY_BYTES;
                bytes += fate.bytes();
                had_room
            };
            let next = rest.as_slice().iter().take(CHANGES_PER_ENTRY);
            let count = next.take_while(has_room).count();
            let value = encode(&FeedEntry {
                name,
                time: self.clock,
                changes: rest.by_ref().take(count).collect(),
            });
            let key = layout::feed_entry(extent.end);
            extent.head = (extent.end, name);
            extent.end += (key.len() + value.len()) as u64;
            edits.push(Edit::Put { key, value });
        }
        if is_bequeathed {
            self.bequeathed_until = extent.end;
        }
        let (key, value) = (Bytes::from_static(&[layout::FEED]), encode(extent));
        edits.push(Edit::Put { key, value });
        self.in_flight = self.written;
    }

    pub(super) fn synced(&mut self) {
        self.synced = self.in_flight.take().or(self.synced);
        self.in_flight_bytes = 0;
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    let encoded = postcard::to_stdvec(value);
    encoded.expect("it can be written to memory").into()
}

impl Fate {
    /// The change that a [`Self::Inherited`] stands for, unless it is too old. It waits for the device.
    pub fn inherited(
        disk: &dyn Disk,
        time: Timestamp,
        number: u64,
    ) -> Result<Option<(Key, Self)>, DiskError> {
        let stored = match disk.get(&layout::feed_inherited(number / STRETCH, time.0, number))? {
            None => disk.get(&layout::old_feed_inherited(time.0, number))?,
            found => found,
        };
        let damage = |_| DiskError::Damaged("a change of the feed cannot be decoded".into());
        stored
            .map(|it| postcard::from_bytes(&it).map_err(damage))
            .transpose()
    }
}

impl FeedEntry {
    /// Visits the entries at these places. It waits for the device.
    pub fn scan(
        disk: &dyn Disk,
        places: std::ops::Range<u64>,
        mut visit: impl FnMut(u64, Self) -> ControlFlow<()>,
    ) -> Result<(), DiskError> {
        let [from, until] = [places.start, places.end].map(layout::feed_entry);
        let mut is_sound = true;
        disk.scan(&from, &until, &mut |key, value| {
            let place = key.last_chunk().copied().map(u64::from_be_bytes);
            let entry = place.zip(postcard::from_bytes(value).ok());
            is_sound = entry.is_some();
            entry.map_or(ControlFlow::Break(()), |(place, it)| visit(place, it))
        })?;
        let damage = || DiskError::Damaged("an entry of the feed cannot be decoded".into());
        is_sound.then_some(()).ok_or_else(damage)
    }
}

impl Store {
    /// Call before the new row is put. The old one is seldom needed, and is then decoded from its slot unless it is given.
    pub(super) fn list_change(
        &mut self,
        (key, id): (&Key, RowId),
        old: Option<&Arc<Row>>,
        new: &Row,
    ) {
        let stored = || self.keys.peek(id).map_or(&[][..], |it| it.bytes());
        let decoded = || Row::decode(stored()).unwrap_or_default().into();
        if key.space() == Space::Cart
            && let Some(fate) = Fate::of(
                || old.cloned().unwrap_or_else(decoded),
                new,
                self.feed.level,
            )
        {
            self.feed.note(key, fate);
        }
    }

    /// Lists an expiry that a read of this row is about to save, since no one copy may have all of its lines.
    pub(crate) fn list_expiry(&mut self, key: &Key, row: &Row, epitaph: Epitaph) {
        if self.feed.wants(false)
            && let Some(fate) = Fate::expired(row, epitaph)
        {
            self.feed.note(key, fate);
            self.force_batch();
        }
    }

    pub fn inherit_feed(&mut self, changes: Vec<(Timestamp, Key, Fate)>) -> Option<u64> {
        // A change is thus filed in its entry's stretch, or the one before.
        let end = (self.feed.written)
            .filter(|_| self.feed.inherited_bytes < STRETCH / 4)?
            .end;
        for (time, key, fate) in changes {
            let (time, number) = (time.min(self.feed.clock), end + self.feed.inherited_bytes);
            (self.feed.filling).push((self.layout.nameless(&key), Fate::Inherited(time, number)));
            let (name, change) = (
                layout::feed_inherited(number / STRETCH, time.0, number),
                encode(&(key, fate)),
            );
            self.feed.inherited_bytes += (name.len() + change.len()) as u64;
            self.staging.set(name, Some(change));
        }
        self.feed.owes_an_entry = true;
        self.force_batch();
        Some(end)
    }

    /// A salvaged log may have holes, so it begins again.
    pub(super) fn restore_feed(&mut self, is_salvaged: bool) -> Result<(), StoreUnavailable> {
        if is_salvaged {
            self.end_feed();
        } else if let Some(stored) = self.staging.get(&[layout::FEED])? {
            let extent = postcard::from_bytes(&stored)
                .map_err(|_| self.staging.damaged("the feed's extent cannot be decoded"))?;
            (self.feed.written, self.feed.synced) = (Some(extent), Some(extent));
        }
        Ok(())
    }

    /// Begins to record, if it does not, and drops the entries before a place. The next batch has an entry even if nothing has changed.
    pub fn keep_feed_from(&mut self, place: u64, wanted_until: Timestamp) {
        if !self.is_open() {
            return;
        }
        let is_whole = std::mem::take(&mut self.feed.is_holding);
        let extent = self.feed.written.get_or_insert(FeedExtent {
            is_whole,
            ..FeedExtent::default()
        });
        extent.wanted_until = wanted_until;
        if extent.start < place && place <= extent.head.0 {
            let from = std::mem::replace(&mut extent.start, place);
            (self.staging).drop_range(layout::feed_entry(from), layout::feed_entry(place));
            extent.is_whole = false;
        }
        let since = self
            .feed
            .clock
            .0
            .saturating_sub(self.feed.retention.as_millis() as u64);
        let first = (extent.start / STRETCH).saturating_sub(1);
        for stretch in first..=extent.end / STRETCH {
            let from = layout::feed_inherited(if stretch == first { 0 } else { stretch }, 0, 0);
            (self.staging).drop_range(from, layout::feed_inherited(stretch, since, 1));
        }
        let beyond = extent.end / STRETCH + 1;
        if beyond < since {
            let [from, until] = [beyond, since].map(|it| layout::old_feed_inherited(it, 0));
            self.staging.drop_range(from, until);
        }
        let remarks = vec![layout::FEED, u8::MAX];
        (self.staging).drop_range(remarks.into(), vec![layout::FEED + 1].into());
        self.feed.owes_an_entry = true;
        self.force_batch();
    }

    pub fn end_feed(&mut self) {
        self.feed = FeedLog {
            level: self.feed.level,
            retention: self.feed.retention,
            ..FeedLog::default()
        };
        (self.staging).drop_range(vec![layout::FEED].into(), vec![layout::FEED + 1].into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::memory::Memory;

    fn write(store: &mut Store, name: &str) {
        let key = Key::new(Space::Cart, name.as_bytes());
        if store.feed.wants(false) {
            store.feed.note(&key.unwrap(), Fate::Emptied);
        }
    }

    fn names(disk: &Memory) -> String {
        let mut names = Vec::new();
        let visit = |_, entry: FeedEntry| {
            names.extend(entry.changes.iter().flat_map(|it| it.0.name()));
            ControlFlow::Continue(())
        };
        FeedEntry::scan(disk, 0..u64::MAX, visit).unwrap();
        String::from_utf8(names).unwrap()
    }

    #[test]
    fn names_reach_the_disk_only_for_a_reader_and_leave_it_with_the_reader() {
        let disk = Memory::default();
        let mut store = disk.open();
        write(&mut store, "a");
        store.feed.hold(true);
        write(&mut store, "b");
        disk.sync(&mut store, 1);
        assert_eq!(names(&disk), "");

        store.keep_feed_from(0, Timestamp(1));
        disk.sync(&mut store, 2);
        let mut store = disk.open();
        write(&mut store, "c");
        disk.sync(&mut store, 3);
        let extent = store.feed.extent().unwrap();
        assert_eq!((&*names(&disk), extent.is_whole), ("bc", true));

        store.keep_feed_from(extent.head.0, Timestamp(1));
        disk.sync(&mut store, 4);
        assert!(names(&disk) == "c" && !store.feed.extent().unwrap().is_whole);
        store.end_feed();
        disk.sync(&mut store, 5);
        assert!(names(&disk).is_empty() && !disk.open().feed.is_recording());
    }

    #[test]
    fn a_leavers_changes_count_as_bytes_of_the_list_and_go_with_it_or_by_their_age() {
        let disk = Memory::default();
        let mut store = disk.open();
        store.feed.retention = Duration::from_secs(1);
        store.feed.clock = Timestamp(5);
        let key = Key::new(Space::Cart, b"ada").unwrap();
        let change = (Timestamp(5), key, Fate::Expired(vec![0; 1 << 20].into()));
        let kept_from = |store: &mut Store, place| {
            store.keep_feed_from(place, Timestamp(1));
            disk.sync(store, 1);
            disk.entries().values().map(Bytes::len).sum::<usize>() >> 20
        };
        kept_from(&mut store, 0);
        for _ in 0..70 {
            store.inherit_feed(vec![change.clone()]).unwrap();
            disk.sync(&mut store, 1);
        }
        let extent = store.feed.extent().unwrap();
        assert_eq!((extent.end >> 20, kept_from(&mut store, 0)), (70, 70));
        assert_eq!(kept_from(&mut store, extent.head.0), 38);
        store.feed.clock = Timestamp(1006);
        assert_eq!(kept_from(&mut store, 0), 0);
    }

    #[test]
    fn a_leavers_change_that_was_filed_with_no_stretch_is_read_until_it_is_too_old() {
        let (disk, time) = (Memory::default(), Timestamp(1 << 40));
        let mut store = disk.open();
        store.feed.retention = Duration::from_secs(1);
        let change = (Key::new(Space::Cart, b"ada").unwrap(), Fate::Emptied);
        let name = [&b"b\xfe"[..], &time.0.to_be_bytes(), &7_u64.to_be_bytes()].concat();
        store.staging.set(name.into(), Some(encode(&change)));
        let remark = Bytes::from_static(b"b\xff\0");
        store.staging.set(remark.clone(), Some(encode(&change)));
        let mut read_after = |millis| {
            store.feed.clock = Timestamp(time.0 + millis);
            store.keep_feed_from(0, Timestamp(1));
            disk.sync(&mut store, 1);
            Fate::inherited(&disk, time, 7).unwrap()
        };
        assert_eq!(read_after(999), Some(change));
        assert_eq!(read_after(1001), None);
        assert_eq!(disk.get(&remark).unwrap(), None);
    }

    #[test]
    fn expired_carts_take_room_until_they_are_synced_and_have_an_entry_each() {
        let disk = Memory::default();
        let mut store = disk.open();
        store.keep_feed_from(0, Timestamp(1));
        let (mut listed, cart) = (0_u8, Fate::Expired(vec![0; 1 << 20].into()));
        while store.has_room() && listed < 100 {
            (store.feed).note(&Key::new(Space::Cart, &[listed]).unwrap(), cart.clone());
            listed += 1;
        }
        disk.apply(store.take_batch(|| 1).unwrap().edits);
        assert_eq!((listed, store.has_room()), (64, false));
        store.batch_synced();
        let mut sizes = Vec::new();
        let visit = |_, entry: FeedEntry| {
            sizes.push(entry.changes.len());
            ControlFlow::Continue(())
        };
        FeedEntry::scan(&disk, 0..u64::MAX, visit).unwrap();
        assert_eq!((sizes, store.has_room()), (vec![1; 64], true));
    }

    #[test]
    fn a_process_that_has_held_too_much_begins_with_a_gap() {
        let disk = Memory::default();
        let mut store = disk.open();
        store.feed.hold(true);
        (0..MAX_HELD_BYTES / 50).for_each(|_| write(&mut store, "a"));
        store.keep_feed_from(0, Timestamp(1));
        disk.sync(&mut store, 1);
        assert!(names(&disk).is_empty() && !store.feed.extent().unwrap().is_whole);
    }
}
