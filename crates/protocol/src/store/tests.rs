use cartwheel_causal::{Assignment, Lane, Span};
use cartwheel_disk::{Disk, TryError, Visitor};
use cartwheel_ring::ClusterHasher;

use super::*;

struct Empty;

impl Disk for Empty {
    fn try_get(&self, _: &[u8]) -> Result<Option<Bytes>, TryError> {
        Ok(None)
    }

    fn try_scan(&self, _: &[u8], _: &[u8], _: &mut Visitor<'_>) -> Result<(), TryError> {
        Ok(())
    }

    fn get(&self, _: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(None)
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut Visitor<'_>) -> Result<(), DiskError> {
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}

/// No story shows this, since a fallback that lets a row go has first given it to as many disks as any write asks for.
#[test]
fn a_row_is_not_let_go_before_a_batch_has_taken_it() {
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
            .run(Box::new(Empty)),
    );
    let key = Key::new(Space::Cart, b"k").unwrap();
    let (timestamp, value) = (Timestamp(1), &b"1"[..]);
    let dot = Span {
        lane: Lane(1),
        start: 0,
        end: 1,
    };
    let row = Row::assigning(b"mug", Assignment { timestamp, value }, dot);
    let parcel = Parcel::bare(key.clone(), row.encode().into());
    store.merge(&parcel, &row, || timestamp).unwrap();
    let digest = store.digest(&key).unwrap();
    assert!(
        store.release(&key, digest).unwrap().is_none(),
        "it was let go unsynced"
    );
    store.take_batch(|| 0).unwrap();
    assert!(store.release(&key, digest).unwrap().is_some());
}
