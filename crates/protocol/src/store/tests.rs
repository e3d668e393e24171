use cartwheel_causal::{Assignment, Lane, Span, Timestamp};
use cartwheel_disk::{Disk, TryError, Visitor};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_ring::ClusterHasher;

use super::*;
use crate::{DEADLINE, Deadline};

#[derive(Default)]
struct Entries(std::collections::BTreeMap<Bytes, Bytes>);

impl Disk for Entries {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        Ok(self.0.get(key).cloned())
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        self.scan(from, until, visit).unwrap();
        Ok(())
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        let mut entries = self
            .0
            .iter()
            .filter(|(key, _)| (from..until).contains(&&key[..]));
        let _ = entries.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}

fn empty_store() -> Store {
    store_on(Entries::default())
}

fn store_on(disk: Entries) -> Store {
    let layout = Layout {
        datacenters: vec!["east".into()],
        replicas_per_dc: 1,
        partitions: 1,
        hasher: ClusterHasher::new([7; 16]),
    };
    let mut store = Store::new(layout, 1 << 20);
    store.adopt(
        store
            .recovery(1 << 20, crate::message::Id(1))
            .run(Box::new(disk)),
    );
    store
}

/// The deadline saw the mug. The owner's note has the pen too, and the hat came after the deadline.
#[test]
fn a_cart_of_format_5_expires_as_its_owners_note_says() {
    let (mut store, key) = (empty_store(), Key::new(Space::Cart, b"k").unwrap());
    let dot = |start| Span {
        lane: Lane(1),
        start,
        end: start + 1,
    };
    let [mug, pen, hat] =
        [(b"mug", 0), (b"pen", 2), (b"hat", 3)].map(|(item, place)| Row::live(item, dot(place)));
    let (timestamp, due) = (Timestamp(2), Timestamp(10));
    let old = (
        timestamp,
        Deadline::At(due),
        mug.seen(),
        Row::default(),
        Some(timestamp),
        true,
    );
    let value = &postcard::to_extend(&old, vec![b'D']).unwrap();
    let noted = mug.merge(&pen).merge(&Row::assigning(
        DEADLINE,
        Assignment { timestamp, value },
        dot(1),
    ));
    let row = noted.merge(&hat);
    let note = [&[1][..], &noted.seen().encode()].concat();
    let nameless = store.nameless(&key);
    store = store_on(Entries(
        [
            (
                layout::row(&store.layout, &nameless),
                layout::stored_row(Some(&key), &row.encode()),
            ),
            (layout::deadline(&store.layout, due, &nameless), note.into()),
        ]
        .into(),
    ));

    let row = store.row(&key).unwrap();
    let shown = Timeline::at(&row, Timestamp(11)).shown();
    assert_eq!(Vec::from_iter(shown.items()), [(&b"hat"[..], 1)]);
    assert_eq!(store.with_name(&store.nameless(&key)).unwrap(), key);
}

/// No story shows this, since a fallback that lets a row go has first given it to as many disks as any write asks for.
#[test]
fn a_row_is_not_let_go_before_a_batch_has_taken_it() {
    let mut store = empty_store();
    let key = Key::new(Space::Cart, b"k").unwrap();
    let (timestamp, value) = (Timestamp(1), &b"1"[..]);
    let dot = Span {
        lane: Lane(1),
        start: 0,
        end: 1,
    };
    let row = Row::assigning(b"mug", Assignment { timestamp, value }, dot);
    let parcel = Parcel::bare(key.clone(), row.encode().into());
    store.merge(&parcel, &row).unwrap();
    let digest = store.digest(&key).unwrap();
    assert!(
        store.release(&key, digest).unwrap().is_none(),
        "it was let go unsynced"
    );
    store.take_batch(|| 0).unwrap();
    assert!(store.release(&key, digest).unwrap().is_some());
}
